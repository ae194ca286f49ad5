# F104: a shard with other rules for committed heights got work

**Found by** model-run tests of the core and of operations.

**How it showed.** After the change at height 3, an operator shortened `1,2@3` to `2` and restarted a shard. It executed as on a chain that began with rules 2, and every later root was wrong.

**Cause.** The leader and the shard compared only the version at the block's height. A shard stores nothing, so no check of a log or a genesis saw its schedule.

**Fix.** The leader selects only shards whose schedule equals its own up to the block's height. The build in an attempt [covers the whole schedule](f102-mixed-schedules-commit-wrong-root.md), so a
shard that has restarted with another one refuses it. From protocol 7 on, the leader answers such a shard's status with `ChainRules`, and the shard exits with status 78 like any other node.
`kiroa cluster update` refuses the edit; see [F110](f110-published-schedule-is-ignored.md).

A separate build alone was not enough: the shards with the wrong schedule could be the most common ones, or the only healthy ones.

**Tests.** `p1_shard_with_other_rules_for_an_earlier_height_gets_no_work` and `shard_with_other_rules_for_a_committed_height_exits`.
