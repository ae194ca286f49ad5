# Unconfirmed leads

Model-run tests of `71430b70` left the first three groups, and tests of the later fixes the rest. None has a script. They come from reading, unless they say "seen once".

## The core

- A candidate or an adopting leader never withholds its lease. One with an older `cluster.toml` that loses a voter during its election may block the standby.
- Not tried: mixed builds, `[zones]` on separate hosts, and toggling the feed during a history.

## The clients and the gateway

- Not tried: the consensus and runtime examples, custom Rust client programs, and a power loss under the index.

## The operator's tools

- Not tried: real upgrades between protocols, migrations, systemd, and S3 over TLS.

## After the fixes

- In the simulator, 128 pending whole blocks of 8 transactions on links of 100 Mbit/s replaced a leader as slow, in several runs. Links of 1,750 Mbit/s did not.
- With five replicas, one dead and SIGTERM to the other four, the only demotion goes to a live replica, so commits wait for the dead one (7 of 7 runs). The documents permit that wait, and `71430b70` has it too.
- Not tried: the refusal of `kiroa replay` on a chain of rules 1, and a recovery over a slow link.

## After the fixes to `61c90f66`

- A small congestion window can delay the probes of a bulk connection by seconds after a pause.
- An election does not wait again for a witness that returns within 2 s of the last wait for it.
- Profile 15 of the recorder, seed 7214, went 10.9 s without a commit (seen once).

## After the fixes to `1f5e66e6`

- A read of a backup's scrubber that hangs may stop all scrubbing without an error, because it has no timeout of its own.
- The mempool does not count the fees owed to the fee recipient as pending credits, so it may drop a transaction whose fee they would pay.
- Heartbeats to a lagging child of a split carry its missing headers, which may load its link further.
- In history seed 882005, a coordinator hung in `execv` beside the recorder's thread pauser (seen once).
- `check_history.py` considers only the number of retained versions. Under `--paged` their byte limit comes first, so it reports a true `not_retained` as a violation (seed 882003).

## After the fixes to `06279b78`

- Three passing histories (seeds 94024, 95024 and 95029) had 8 s without a commit while a majority ran, on an overloaded host.
- Lagging children of a split fell to 1 or 2 blocks a second, even after the load had ended.
- A running replica does not repair an intact `identity` of format 4 that is copied into its directory of format 5.
- A backup's hold on the log lapses if the write of `head` hangs, or if the replica that holds it is lost.

## Tests that became looser or narrower

Second readers compared the tests that the fixes changed with their earlier forms, by reading. They judged the others as strict or stricter, but one only skimmed the commits on memory, slow links and
the quorum rule. Three tests of the block log are [strict again](n-block-log-recovery.md), and so are [several others](strict-tests.md).

| test | verdict |
|---|---|
| the simulator's excuse for an exit after a read failure | As strict, but it still excuses the exit when a healthy peer has the range. A second reading agrees: only a clean stop at the input of the failed read is excused. |
| `committed_outputs_yield_...` | As strict for the new rule, but it calls `evict_outputs` itself, and uncommitted outputs have no bound in bytes. |
