# `kiroa recover` reported a quorum while two of three disks hung

- **Found by** a reading of `is_necessary`, after a model-run test had seen the command exit with 0 once. That run was not repeated.
- **Symptom.** With a pending block, the command printed `every partition has a quorum`, exited with 0, and the cluster took no blocks.
- **Cause.** It lets the leader overrule its survey, and read only the status's `problem`. There a stalled block or a missing shard precedes a hung partition.
- **Fix.** The leader must also report a standing for a majority of each partition's voters, and a hung voter has none.
- **A second fault** appeared in the reading: a stalled replica is no voter of the plan, so it was not detached. A stalled majority could resume and commit until its coordinators had the new history.
  Every replica that answers is now detached before the last survey. Only the voters' disks are awaited.
- **Test.** `recover_finds_no_quorum_while_a_block_waits_for_two_hung_disks`. Only [the test of an empty replica](recover-omits-replicas.md) checks that detachment.
- **Cost.** After an interrupted recovery, those replicas need a restart too.
