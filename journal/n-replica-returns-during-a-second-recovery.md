# A replica that returns during a second recovery stops commits

**Found by** a model-run test of repeated recoveries.

**How it showed.** A cluster had recovered once. `kiroa recover` then trusted an old disk and a lagging one. The third replica returned with later blocks while the lagging one caught up. Every election refused with `follow different recoveries`, although the clocks were correct.

**Cause.** The return ends the adoption. Only one log has the new recovery's epoch by then, which is also what [a wrong clock](n-wrong-clock-orders-recoveries.md) leaves.

**Open.** The logs do not tell the two cases apart, so no rule on them can fix it. The coordinator that won the recovery could remember which epoch it superseded. That was not built: it would not outlast a restart, and it would discard acknowledged blocks that the refusal preserves. Stopping the returned replica ends the stall.

**Test.** `replica_that_returns_during_the_catch_up_of_a_second_recovery_stops_no_election` is expected to fail.
