# F48: catch-up dropped every slow reply

**Found by** model-run tests of storage and of replication.

**How it showed.** Catch-up never ended if replies took over 250 ms beside a peer that refused quickly, or if one piece took over 8.25 s.

**Cause.** A timeout voided its request, and all peers shared one latency.

**Fix.** A late reply of the same epoch counts if it is still the next piece, or has a missing record. Each peer has its own latency, and the timer restarts while a message from that peer is arriving.

**Test.** `catch_up_ends_although_every_reply_arrives_after_its_timeout` fails without the fix. See also `quick_refusal_of_one_peer_does_not_shorten_the_timeout_of_another`.

**Cost.** None. Requests are still repeated until the first fragment arrives: at 1.6 Mbit/s a state of 3.3 MB took 19 MB.
