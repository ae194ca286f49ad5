# F29, K6: an old disk voted by a token that `recover` left unerased

**Found by.** The simulator, then a model-run test of the operator's tools.

**Symptom.** A replica was trusted while its token holder was paused. A copy from its clean stop later redeemed the
token, and acknowledged blocks were replaced.

**Cause.** Only the manual required unreachable replicas to be stopped.

**Fix.** The evidence lists the holders that have not erased a token. Without `--accept-data-loss`, `recover` refuses
the disk unless each one's port refuses connections. The same rule covers a peer that has not reported the move or
revocation of a trusted replica, because trust bypasses the admission rule of F1.

**Tests.** `recover_refuses_a_disk_with_a_token_until_its_holder_is_stopped`,
`recover_refuses_a_replica_with_a_revoked_key_until_the_silent_peer_is_stopped`.

**Remains.** A firewall that rejects connections looks like a stopped
node. A stopped peer that returns without the revocation can still accept the old process.

**Cost.** In these two cases, a peer whose host is off needs the flag.
