# One query for a restored version made other queries time out

**Found by** a model-run test of retained versions, after `ac37aa3c`. No release has the bug.

**How it showed.** Three paged replicas with 3,000 reads a second restarted, and one client asked for a record 50 heights below. Long after it had left, queries at the latest height failed after 10 s.

**Cause.** The [restoration](n-split-drops-retained-versions.md) read the buckets of all 50 blocks in one job, which kept the queries' turn at the disk. Each retry waited for its lock in another of the three query threads.

**Fix.** A restoration runs in steps, each of which undoes one block or hashes one stripe, and its lookup joins the end of the queue after each. A store has one restoration at a time.
Another lookup that needs one is refused as `Overloaded`, which the coordinator repeats. A restoration ends if pruning has removed its progress.

| rejected | why |
|---|---|
| one step for each question of the coordinator | its questions are up to 250 ms apart and rotate among the replicas, so even a resident store would miss the timeout |
| letting every such lookup take steps | a query at the latest height would wait for a step of each |

**Test.** `restoration_runs_in_steps_and_no_other_query_waits_for_it`.

**Cost.** A query waits for at most one step. `GetSubtreeRoot` at a copied height can be refused as retryable during another restoration.

**Remains.** A restoration continues after its client has left, so that a retry succeeds. Until it ends, it shares the disk with the blocks like any one query.
