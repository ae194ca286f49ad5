# A shard got no work for up to 42 s after repeated moves or rotations

- **Found by** a model-run test of the operator's tools, in which a node once did not rejoin for 60 s. That run left no log.
- **Symptom.** In about 600 random moves, rotations and revocations on a busy host, every replica and coordinator returned.
  The cluster was whole again only after up to 42 s. In the inspected cases, a connected shard had stayed suspected.
- **Cause.** Repeated disconnections raise a shard's return delay to 8 s, or 80 probes, and any late probe restarted it.
  On such a host the working shard's probes are late as often.
- **Fix.** A late probe restarts the delay only if it is also clearly slower than the trusted shards' slowest recent probe.
- **Test.** `late_probes_prevent_a_return_only_if_the_control_has_none`. The [failure detector](strict-tests.md#the-failure-detector) has since replaced that rule and its test. About 400 further changes took at most 12 s.
- **Cost.** A flapping shard can return if a working one has paused for as long within 8 s.
