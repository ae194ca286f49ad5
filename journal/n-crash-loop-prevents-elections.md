# A crash loop of one replica prevents every election while a shard is silent

- **Open.** Found by a model-run test of the core, on the release program of `71430b70`. No fix has been tried.
- **Symptom.** Four replicas restart after a power loss, one shard is silent, and one replica crashes once a second. The other three are a quorum, but no leader emerged in 30 s and about 45 epochs. If that replica stays down, one leads after 3 s. The generated units restart after 200 ms.
- **Cause.** An unverified quorum waits 2 s for silent witnesses. A restarted replica reports its promise without an incarnation, so `Election::observe_status` (`is_epoch_shared`) steps down, and `Witnesses::start_requests` (`crates/coordinator/src/election/witnesses.rs`) begins the 2 s again. `request_confirmation` also restarts them for any new promiser, even one that the quorum does not need.
- **Same mistake,** from reading. `admit_replicas` shares that timer among all replicas, and a demoted replica or a spare can be the one that crashes.
- **Suggested fix.** Measure each witness's silence across elections.
- **Test.** `tests/known_issues/scripts/history/crash_loop_restarts_wait_for_silent_shard.py`: 3 of 3 runs; its control 0 of 2.
