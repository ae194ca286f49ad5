# A clean stop gets no token while another partition prevents an election

- **Found by** a model-run test of the core.
- **Symptom.** Partition 0 had no quorum when the leader and a replica of partition 1 failed. A second replica of partition 1 then
  restarted cleanly and needed an operator, although a standby ran throughout.
- **Cause.** Only a leader names token holders, and an election needs a quorum of every partition.
- **Open.** A candidate cannot name them safely. It cannot tell a failed leader from one that is cut off together with partition 0.
  That leader confirms its epoch there, and can admit a replica of partition 1 without the erasure of a token that it never named.
  A copy of the disk could then vote with that token. Erasing at every peer before each admission was
  [tried and removed](f47-clean-stop-without-holders.md), because it stopped commits after more common failures.
- **Tests.** `replica_restarts_cleanly_while_another_partition_prevents_an_election` is expected to fail.
  `leader_names_holders_while_another_partition_has_no_quorum` is its control.
