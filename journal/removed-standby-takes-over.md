# A removed standby took over

## How it showed

CI at `f7049cc5` failed `no_block_is_late_while_shards_and_standbys_join_and_leave`: in seed 4, block 30 took over 300 ms. No release has the bug.

## Cause

Each node disconnects a removed node 2 s after it has itself loaded the revision. The removed standby first lost the leader, one replica of each partition and two of six shards,
while the others still answered. That matches the rule for [a lost zone](zone-takeover.md) of `ba66d765`, so it deposed a healthy leader. It exited 147 ms later, and the former leader waited for the lease.
The rule is the only cause of a takeover that rests on the standby's own links to the leader instead of the report of a replica, a client or the leader.

## Fix

The rule does not apply while the standby's `cluster.toml` lacks it, or is older than a replica's membership record. The second condition covers a standby that gets the revision late or never.

Cost: a standby with an outdated `cluster.toml` replaces the leader of a lost zone only after the lease or a client's report, as in `71430b70`.

## Test

`removed_standby_starts_no_election_while_its_peers_disconnect_it` removes the standby in 64 seeds for each of two skews. Without the fix, it takes over in 7 seeds at 400 ms and in 4 at 3 s.
