# Frequent resubmissions postponed the retry that would use them

- **Found by** the simulator, with seed 71026615. It was not shown on real processes.
- **Symptom.** A client crashed, and left a manifest without a run. Its successor resubmitted the block with other
  runs about every 300 ms, and nothing committed for the remaining 30 s.
- **Cause.** To [reset the backoff](resubmission-waits-for-backoff.md), each such resubmission restarted the attempt's
  watch. The first poll of a watch comes after up to 1 s, so there was no poll, and thus no retry.
- **Fix.** Only the first such resubmission restarts the watch of an attempt. Each still resets the backoff of retries.
- **Tests.** `frequent_resubmissions_with_other_runs_do_not_postpone_the_retry` and
  `manifest_without_a_run_is_retried_despite_frequent_resubmissions`.
- **Cost.** None.
