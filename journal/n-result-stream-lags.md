# A result stream falls behind unpaced blocks

**Found by.** A model-run test of the clients.

**Symptom.** After 4,000 unpaced blocks of one payment, a subscriber was 2,982 blocks behind. A longer run ended with `not_retained`.
With 5 ms of latency between the nodes, it read 43 results a second, which exceeds the 300 ms cadence.

**Cause.** Since `23370f6`, the leader confirms its epoch before each answer from an earlier commit, and streams request one height at a time.

**State.** Open. That fix stays, because without it a cut-off leader returns given-up blocks. One confirmation could cover every
height of a stream that was committed before it; this was not tried.

**Test.** `test_result_stream_is_as_fast_as_unpaced_commits` is expected to fail.
