# A connection that stalled at a proxy ended `kiroa submit`

**Found by** a model-run test of the API limits.

**How it showed.** Nothing committed for 60 s on a healthy cluster. The fix for slow links had introduced this.

**Cause.** A ping closed a connection for blocks only after the timeout of the whole operation.

**Fix.** It does after a quarter of that timeout, and at least 5 s. Such a stall costs 15 s by default, against 5 s at `d1c0908`, and a ping that waits longer on a slow link closes its connection again.

**Test.** `block_commits_after_its_connection_has_stalled_at_a_proxy`.
