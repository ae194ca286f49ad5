# K39: an empty replica on a slow link received its state several times

**Found by** an independent check, and examined by a model-run test of storage.

**How it showed.** At 1.6 Mbit/s, a state of 3.4 MB took 7.1 to 8.6 times its bytes.

**Causes and fixes.**

| cause | fix |
|---|---|
| Only whole fragments counted as progress, and one took 1.3 s. So requests timed out while their replies arrived, and each was served. | The transport reports a frame whose bytes arrive for over 100 ms. The link acknowledges that with a sequence that no frame has, which older nodes ignore. |
| A reply that took long cancelled the early requests to its peer, which were then repeated. | Only a pause in its arrival does. |
| The shards' path probes, 32 KiB each, took over half of the link. | A replica that answers 20 ms or more after a majority gets no probe for 16 times its delay, while a majority of the others is reachable. |

**Fourth cause.** Runs still received 2.0 to 2.8 times the state. The bytes of each connection showed a second peer starting 250 ms after the first. A receiver sees only whole TLS records of 16 KiB,
and the first report of a slow frame needs two. Beside the first probes that took over 400 ms, so the request timed out. Under protocol 7, a peer now announces a reply of that size in a
small message, and the receiver allows it the pause of any transfer. Test: `large_reply_whose_first_bytes_are_late_is_not_requested_from_a_second_peer`.

**What remains.** A peer that takes over 250 ms to build its first piece is still hedged, and nothing cancels the second reply. Later timeouts follow the measured latency.

**Wrong guess.** The first two fixes left 4.3 times the bytes. The replica's own sent bytes, 8 MB of probe replies, showed the third cause.

**Rejected.** Scaling the permitted pause with the time of recent fragments: the first fragment has no estimate. Probes without padding for that replica: it would then count as fast.

**Tests.** `only_a_frame_that_arrives_slowly_is_reported_before_its_end`, `both_ends_see_a_transfer_while_the_bytes_of_one_frame_arrive_for_seconds` and
`replica_that_answers_late_is_spared_for_a_multiple_of_its_delay`.

**Cost.** One small frame every 100 ms during a slow transfer.
