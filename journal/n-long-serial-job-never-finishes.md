# A long serial job was retried without end

- **Found by** a model's reading of the monitor.
- **Symptom.** In a unit test, a serial job of 1 s lost its executor after two polls, every time. Only the backoff of
  retries gives a job more time, and it ends at 8 s.
- **Cause.** A computing executor counted as lost after a fixed number of polls.
- **Fix.** Each successor may compute twice as long as the replaced executor did, until a block executes.
- **Tests.** `serial_job_of_any_length_finishes_after_retries_of_bounded_total_length` fails without it.
  `blocks_commit_if_every_job_of_every_shard_is_slow` covers the cluster, and passed before through the backoff.
- **Cost.** If several executors hang in turn, each is replaced later than the one before.
