# K6: `--trust-disk` left a token unerased

**Found by** the simulator, in 15 of its first 2,500 seeds with clean stops.

**How it showed.** A replica started with `--trust-disk` while its token holder was paused. A copy from its clean stop later redeemed the token, and acknowledged blocks were replaced. A moved replica could also vote beside its old process.

**Cause.** Only `kiroa recover` had the checks of [F29](f29-unerased-token.md).

**Fix.** The flag now only requests trust. The replica votes once each holder has erased its token and each peer has confirmed its last revocation, or the ports of the others refuse connections. It logs the peers that it waits for. It never trusts a peer's copy that has not caught up.

**Tests.** `p3_trust_at_the_start_waits_for_the_holder_of_a_token`, `p3_trust_at_the_start_waits_until_every_peer_has_the_move`, `trust_disk_waits_until_the_holder_of_a_token_is_stopped`.

**Cost.** If such a peer's host is off, the operator needs `kiroa recover --accept-data-loss`.
