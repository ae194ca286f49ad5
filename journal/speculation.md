# Speculation on real processes

The coordinator and the simulator had proposals from the start, but only one short process test used
them. `crates/cli/tests/end_to_end/speculation.rs` now compares rivals, chains, abandonment, the limit,
restarts and failover with the reference, and searches the data directories for the hashes of proposals.

## Findings

**A chain of more than 8 proposals never executed.** An attempt started only within `pipeline_depth`
heights of the commit watermark. A final block waits there for a commit; a proposal waited for a commit
that consensus could not decide without its result. The call failed after the client's 60 s. The simulator
missed it, because its client may finalize a proposal that has no result and does not require an answer.

| option | assessment |
|---|---|
| refuse the proposal with `busy` | a second limit, which a tuning option would change |
| exempt proposals from `pipeline_depth` (chosen) | one limit of 16; shards and replicas already accept 32 live sessions |

**The client retried `busy` until its timeout.** That suits a submission, but only the caller can free a
proposal, and it was waiting. `speculate_block` now returns it.

**Every caller needed the same fallback** from `Finalize` to a submission after `unknown_version`, so it
became `finalize_block`.

## The cost of finalizing

`crates/cli/examples/measure_speculation.rs` alternates submission with speculation and finalization: 80
`uniform` blocks of 20,000, 5 million accounts, 16 shards, 4 partitions, release nodes and a development
build of the client. The 32-core machine had a load average of 63 to 88 from other work. The last root
equalled the reference's in each run. Milliseconds, as median (minimum to maximum):

| run | submit | speculate | finalize |
|---|---|---|---|
| 1 | 20.8 (15.5 to 35.8) | 21.7 (16.4 to 40.7) | 4.1 (3.4 to 13.5) |
| 2 | 26.1 (16.5 to 39.8) | 28.8 (17.6 to 41.0) | 4.4 (3.8 to 10.3) |
| 3 | 31.8 (25.1 to 74.3) | 33.2 (23.5 to 65.2) | 6.1 (3.4 to 14.5) |

A block adds about 0.8 MB to the four logs. One write and `fdatasync` of 0.88 MB, measured after runs 2
and 3, had medians of 3.6 and 1.8 ms. Finalizing is 1 to 4 ms above that; the difference was not broken
down. That it executes nothing is tested without a clock: `finalizing_needs_no_shard` kills every shard first.

Speculating is no faster than submitting, although it writes nothing. That is consistent with the log
write running beside the trie update. The gain is that the work happens during the vote.
