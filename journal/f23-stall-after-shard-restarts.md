# F23: no commit for minutes after restarts of all shards

- **Found by** a model-run test of backups and operations.
- **Symptom.** Under a backlog, the coordinator started one backup every 8 s, for up to 32 blocks, before the
  lowest could execute.
- **Cause.** Backups for lost assignments emptied the token bucket. Each further one waited for a backoff that
  only an executed block resets.
- **Fix.** A backup is free if the stragglers' hosts report that they lack the assignment, since it repeats no
  work.
- **Tests.** `backups_for_lost_assignments_need_no_credit`.
- **Cost.** None. The blocks of a chain are still repaired one poll at a time, which took up to 10 s in the
  script.
