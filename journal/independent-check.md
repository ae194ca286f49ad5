# The independent check

## Method

A model that had not seen the source wrote a gRPC client, a fault driver and a history checker in
Python, from the documents and `kiroa.proto` alone. It verified proofs itself, and each run had to
reject 20 planted violations. A second one read the code ([review](review.md)).

On one machine it ran 31 fault scenarios on six commits: 997 faults and 20,561 blocks, most with 20,000
transactions, 16 shards and 3 million keys. It saw no wrong root, receipt or proof, no block lost by a
running cluster, and no wedged node. It could not observe reads between nodes, only their effects.

## Findings

| finding | outcome |
|---|---|
| Query credentials could fill the pending-request limit and stop all commits. | Each role has its own limit. |
| After a disk replacement, retained receipts were reported as gone. | The coordinator asks the other replicas. |
| An export just after a restart silently had an old height. | It reaches the coordinator's committed height. |
| The procedure for two lost disks failed after a restart. Its first correction exported height 11 although 12 was acknowledged and on disk. | The export selects the common prefix of the trusted logs. |
| The procedure for a new host name stopped the cluster. | The new replica starts first. |
| Some refusals had no error kind; several delays and retention limits were undocumented. | Fixed or documented. |

No finding was in the block path. The simulator drives
the state machines and never follows a manual, so it could not have found those in the procedures.

The check itself was wrong several times, for example in taking a local gRPC cancellation for the
server's. Those corrections have had no second review.

## Repeat on commit `ad81a16`

On one 8-core machine, all 7 scenarios (212 faults, 2,928 blocks), 207 procedure checks and 187 of 188
guard checks passed. The other one could not run, because that machine lacked the vectors. On three
hosts and a client, 20 power losses, a one-way partition and a pause gave 25,256 events over 672 blocks,
with no violation and at most 5.9 s between two commits.
