# A result stream fell behind unpaced blocks

- **Found by** a model-run test of the clients.
- **Symptom.** After 4,000 unpaced blocks of one payment, a subscriber was 2,982 blocks behind, or 3,592 with 5 ms of latency between the nodes. A longer run ended with `not_retained`.
- **Cause.** Since `23370f6`, the leader confirmed its epoch before each answer from an earlier commit, and streams request one height at a time.
- **Fix.** Only a stream's first result from a leader needs a new heartbeat round, which shows that no recovery preceded the stream. Its later requests have `is_continuation`, for which a confirmation from the last second suffices. With 5 ms of latency, the subscriber is now 0 blocks behind.
- **Tests.** `results_of_a_stream_share_a_heartbeat_round`, `only_a_continuation_uses_an_earlier_confirmation_and_only_a_recent_one`.
- **Cost.** `GetResultRequest` has one more field. A leader serves its open streams for up to a second after it is cut off. A Rust client of an earlier release still pays a round for each height.
- **Second find.** A result below the coordinator's last 256 costs a round trip to a replica. With 5 ms of latency, a subscriber that started 300 blocks behind read 55 results a second while 740 committed.
- **Second fix.** `ReadAhead` requests up to 16 later heights, for `StreamResults` and in the Rust client. A call without a result ends that for 16 heights, so a stream that has caught up makes one further call in 17 at the client, and none at the node.
  We had rejected this, because one stream could occupy all 64 running queries; the streams of one client now read at most 32 results ahead at a node.
- **Tests.** `stream_reads_ahead_only_while_it_has_a_backlog`, `result_stream_with_a_backlog_requests_later_heights_before_it_is_polled`. For `StreamResults`, `test_result_stream_with_a_backlog_has_concurrent_requests_at_the_coordinator` and a benchmark beside it.
