# A gateway takes the rules from a deposed coordinator

- **Found by** a model-run test of the gateway.
- **Symptom.** During the rolling restart for rules 2, the old leader was cut off from the other nodes. The gateway then served wrong header hashes, commitments and proofs, and refused its own index at the next start.
  `71430b70` has the wrong hashes too.
- **Cause.** Any coordinator answers `GetRuntime`, so the client never left the deposed one, and under load the gateway made no other call to it.
- **Fix.** `Client::confirm_runtime` accepts a schedule only if it gives the rules digest of a committed block at or above the height. That comes from an active coordinator's status, or else from the block's result,
  whose wait finds the successor. Proofs use the schedule that the index has confirmed, and need no coordinator.
- **Rejected.** The digest in the feed's answers: `BlockChanges` cannot get a field without breaking its readers. A result for every block: each needs a round to a quorum.
- **Test.** `gateway/gateway_takes_rules_from_deposed_coordinator.py`.
- **Cost.** One status call for each block, concurrent with the existing call. It was not measured.

## The first block of rules 2 lacks its timestamp (open)

- **Symptom.** In 5 of 22 devnets whose nodes restarted by themselves at the scheduled height, that block had `timestamp_ms` 0.
- **Cause.** The coordinator reports its old schedule just before that restart.
- **Withdrawn.** The sequencer also heeded its own `cluster.toml`. A model-run test of the sequencer showed that a refused or unpublished schedule then put a timestamp into a block of rules 1,
  which [prevents a rebuild without checksums](sequencer-postponed-rules.md). A fix needs the coordinator to report the schedule that it has accepted.
- **Test.** `gateway/first_block_of_rules_2_has_no_timestamp.py`, an expected failure that depends on the race.
