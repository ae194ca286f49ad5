# A log with given-up blocks took the recovered epoch

**Found by** a model-run test of the clients.

**How it showed.** A replica was paused while a recovery gave up its heights 4 to 20, and resumed at height 400. Until a peer refused it, `GetResult` and the feed returned given-up blocks, and the resubmission of an acknowledged block got `conflicting_block`.

**Cause.** A log took the leader's epoch once it held `start`. That says nothing about committed blocks above `start`, and a heartbeat's headers reach back only 256 blocks. Coordinators, the feed and `kiroa recover` all rely on the log epoch.

**Fix.** In any epoch, a log whose watermark is above `start` aligns only after a header from the leader or a peer has proved that watermark. This also covers a copy of given-up blocks, which has no log epoch and became a voter. Three related gaps are closed:

- A replica that follows a leader after a recovery answers no queries or client requests until it has that proof or has aligned.
- It forgets the headers above its watermark when it promises a recovery's epoch. They could commit a given-up block later.
- It exits at its admission if the `start` of an epoch after a recovery conflicts with one of its recent blocks. It used to ignore that leader and keep serving.

**Tests.** `crates/state-service/tests/replica/recovery.rs`. `prefix_of_the_recovered_chain_catches_up` is the control; the other four fail without the fix.

**Cost.** A replica that missed an election and is over 256 blocks behind may align one round trip to a peer later.
