# Review of the code and its assumptions

A reading of the code by a model that did not write it, with a test for each suspected failure. A separate
black-box check ran against the binary at the same time; its findings are marked \*.

## Findings

| finding | evidence | fix |
|---|---|---|
| An election could lose committed blocks (P3). | A directed scenario: the best log was at height 11 with height 28 committed, and the cluster refused every block as `StalePartition`. | A quorum repeats its promises in one more round; see below. |
| Query credentials could stop all commits (also \*). | With 4,096 waiting `StreamResults` calls, `SubmitBlocks` got `busy`: both shared the coordinator's waiters. | Separate limits for queries and commands, and for each client role. |
| Query credentials could hold a 256 KiB request, or a response, on each of 131,072 streams. | 2,250 unfinished calls were all accepted. | At most 2,048 open calls. |
| Forwarded slices queued verification jobs without a bound (P5). | Seed 3239, beyond the 3,000 of the test suite. Every resubmission is forwarded again. | From 1,024 jobs on, a slice is verified when it is assigned. |
| `fallocate` can fail with `EINTR`, which `rustix` does not retry, so the node would stop. | Its manual page; not reproduced, and no test. | `retry_on_intr`. |
| \* Receipts were reported as gone although two replicas held them. | The replica that answered had copied a peer's state. | The coordinator asks the other usable replicas. |
| \* An export could omit acknowledged blocks. | Replicas serve only up to their last logged header. | It reaches the height that a coordinator reports. |
| \* The procedure for two lost disks failed after a restart. | Intact partitions stayed unverified, or had logged different headers. | Trust one replica of each partition. Without a coordinator, the export takes a logged block whose header another partition has. |
| \* The procedure for a new host name stopped the cluster. | It restarted a second replica before it started the new one. | The other order, with a test. |
| \* Some final errors had no trailers, and the API page said to retry those. | A block above 65 MiB, for one. | That one is `invalid_request`; the page now states the rule of both clients. |

## The election

With replicas A, B and C, a leader and a standby:

1. A promises the standby's epoch. B's promise waits for its fsync.
2. A restarts with an old disk. B and C confirm the old epoch, so the leader admits A.
3. B's promise arrives. The standby counts it with A's, and B records the new `log_epoch`.
4. The leader goes on committing with A and C. B's log, which lacks those blocks, is now the best.

The rule that only the promising incarnations may adopt kept the standby from becoming active, but not B
from aligning its log. The window closes once the standby finds A unreachable, so safety rested on a
timeout. 100,000 random seeds had missed it: their replicas forget a promise only after the takeover.

The same incarnations now answer a directive issued after the last promise. A later incarnation therefore
starts when the whole quorum has promised, and no older epoch can be confirmed for it. The cost is 1 ms
and one round trip for each election. Incarnation vectors, exchanged between replicas, would avoid the
round but add state to the protocol; they were not built.

## Checked without a finding

| area | what was compared or argued |
|---|---|
| Electing again without a log | The remaining replicas are a voting majority of that same election, so they are a quorum by themselves. |
| Handover to a standby | It changes only when elections start. |
| Forwarding | A slice is named by a random upload id, which only the block parsed from the same buffer carries. Only a first attempt uses it, and a cached verdict is reused only for equal bytes. |
| fsync and rename | Sealed files are synced, renamed, then the directory is synced. Opening syncs the directory before it trusts a name. Frames that may have missed an fsync are written again. |
| TLS | Only a TLS 1.3 suite is offered. With `send_tls13_tickets = 0` rustls permits no resumption. The role is the certificate's first DNS name. rcgen's default validity is 1975 to 4096, which a test now fixes. |
| HTTP/2 | hyper limits header lists to 16 KiB and a stream's send buffer to 400 KiB by default. The block reader checks the length before it allocates. |
| Simplex | `verify` may return `false` only permanently, and both it and `propose` may be cancelled. `Inline` checks the parent and the height. The example follows these rules. |
| Ed25519 | The 126-bit weights hash every challenge and response. A point that does not decode has weight 0, and a zero digit is never added. The search by offset is itself a group test. The field arithmetic was not re-derived; it rests on the comparison with `ed25519-zebra` on every backend. |
| `unsafe` | The trie's workers cannot outlive a section's guard, and a buffer's mapping covers its length. SIMD code is reached only after its feature check. `storage` has none. |

## Changed fault tests

| change | verdict |
|---|---|
| The disk search accepts either half of a lineage. | As strict: 128 bits still identify the version, and the check that a proposal is absent became stricter. |
| The simulated client acts on older answers, and preloads no block without batches. | As strict: these change only the client, and the final drain now includes replaced blocks. |
| Commits are checked when they are decided. | Stricter. |
| Trusted disks are exempt from catching up, and imported clusters may answer `NotRetained`. | Only in the new scenarios: an intact disk, and heights below the base. |
| Damage and full-disk tests locate the log's end without its zero fill; one starts its checkpoint after 20 KiB instead of 32 KiB. | As strict: the fault hits the same data, and the assertions are the same. |
| A stalled checkpoint defers one job instead of two. | As strict for checkpoints; pruning is no longer background work. |
| Two process tests moved to `recovery/` and `speculation.rs`. | Their replacements assert at least as much. |
| The transfer crash test waits 600 ms of virtual time instead of 200. | A longer limit. The old one was below the link's probe interval of 250 ms; the assertions are the same. |
| The export test accepted height 0. | **Weaker**: it hid the export finding. Restored, with a lower bound on the height. |

A second model, which wrote none of these changes, checked them again:

| change | verdict |
|---|---|
| The zeroed-sector test, and three tests in `recovery/`, use the log's written length. | As strict: the omitted bytes are zero fill, and the assertions are the same. |
| The full-disk checkpoint starts after 20 KiB. | As strict: the same write and sync fail, with the same assertions. |
| The lost-partition test waited for the logged header before its backup. | **Weaker**: it avoided the export finding. The wait is removed, and the backup must have height 4. |
| The export-height test. | Restored in full, and stricter by its lower bound. |
| A stalled checkpoint defers one job. | As strict for checkpoints. It no longer covers a stalled prune, which is now a critical job. |
| A new epoch's attempt causes no retry (simulator). | Unsound: 3 of 600 seeds retried because the 55 ms stall let the link's 60 ms timeout expire. With that timeout at 2 s none does, and the fence mutation still fails the test (3 retries, before 1). |

Some process tests depended on getting CPU time. With 12 tests on 2 cores, the two preloading tests failed 4 of 12
runs: an attempt timed out after about 150 ms, its shard was quarantined, and the client resubmitted the block whole,
as designed. Tests that assert which shard works (these two, the per-shard report and two forwarding tests) now set
both shard timeouts to 60 s and keep their assertions; the two then passed 48 of 48 runs. The API tests, which do not
retry, all raise these and the request timeout, each of which expired under heavier load.

That load also found a defect: the coordinator reported receipts as gone when the replicas that held them were briefly
unusable or had not answered within six rounds. It now waits up to half the request timeout for a voting replica,
unless that replica has already been silent for as long.

After the fixes of the findings, `kiroa simulate --seeds 0..20000` passed.

## Open

- Without a coordinator, an export omits durable blocks whose header no replica has logged. The operations page says so.
- Admin credentials can make a coordinator buffer one block on each of their streams.
- Anyone who reaches a port can occupy its 1,024 handshakes for 5 s each, which delays reconnections.
- Queries within their limits still share the coordinator's lock and the replicas' background threads with other work.
- A log sector's tag repeats after 1 TiB. A stale sector would pass only if it was never overwritten and its file is reused at exactly that distance.
- With 36 API tests at once on 2 cores, the test of one long stream failed 2 of 6 runs with a retryable "no quorum", probably because a replica missed the fixed response window of 1 s.
