# F23: no commit for minutes after restarts of all shards

- **Found by** a model-run test of backups and operations.
- **Symptom.** Under a backlog, the coordinator started one backup every 8 s, for up to 32 blocks, before the
  lowest could execute.
- **Cause.** Backups for lost assignments emptied the token bucket. Each further one waited for a backoff that
  only an executed block resets.
- **Fix.** A backup is free if the stragglers' hosts report that they lack the assignment, since it repeats no
  work.
  If the plan waits for a later block with such a host, the chain is retried: repairing one block for each poll
  still took up to 30 s.
- **Tests.** `backups_for_lost_assignments_need_no_credit`,
  `chain_is_retried_once_a_later_block_has_lost_its_assignment`.
- **Cost.** The chain's unexecuted blocks are repeated. After many restarts the retry still waits for its backoff
  of up to 8 s.
