# A crash loop of one replica prevented every election while a shard was silent

- **Found by** a model-run test of the core, on the release program of `71430b70`.
- **Symptom.** Four replicas restarted after a power loss, one shard was silent, and one replica crashed once a second. The other three were a quorum, but no leader emerged in 30 s and about 45 epochs.
- **Cause.** An unverified quorum waits 2 s for silent witnesses. Each restart of the replica began a new election or a new request, and with it the 2 s. Admissions shared that timer.
- **Fix.** Each witness has its own timer, from the first time that a quorum awaits it until it answers. The timers are dropped after 2 s in which no quorum has waited.
- **Rejected.** Measuring a witness's silence at all times: after a partition, shards and replicas return together, and the quorum would not wait for evidence that is about to arrive.
- **Test.** `crash_loop_of_one_replica_does_not_prolong_the_wait_for_a_silent_shard`.
