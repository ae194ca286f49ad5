# Naming the stage and the node of a slow block

**Problem.** A block of 753 ms appeared in no log line, and a stalled disk logged nothing. Every node already kept the
times of its stages, but only `kiroa bench` joined them.

| who finds the stage | result |
|---|---|
| each node logs its own slow stages | Rejected: one block gives up to 30 lines, and a paused node or a slow link shows on no single clock. |
| the coordinator, from the messages that it gets anyway | Rejected: it sees no shard between the plan and the replicas' reports, which is half of a block. |
| every status message carries stage times | Rejected: it costs every block for the sake of a rare one. |
| the coordinator calls `GetDiagnostics` | Rejected: node credentials deliberately permit no API call. |
| after a slow commit, the coordinator's driver asks every driver with one frame (chosen) | Nothing in the state machines, and no cost for a fast block. |

A reply holds ages, not times, so it needs no common clock. The coordinator counts them from the moment at which it sent the
request. Events thus appear one transit time early and never late, so dropping those after the commit keeps every event that the
commit awaited. The midpoint of the round trip would be more exact, but can move the deciding fsync behind the commit.
`kiroa trace` uses midpoints, and widens the cutoff by their error instead.

The longest step is the largest gap between the completions of two stages. A graph of the stages' dependencies would be more
exact where two branches overlap, but would have to follow every change of the pipeline.

A proposal's commit includes the wait for consensus, so its time counts from a new stage, `finalized`. Recording `received` again
was the first idea; it would also have restarted the time of a resubmitted block, and hidden the slowest ones.

The first version counted from the arrival that the committing coordinator had accepted. With every shard paused for 0.9 s, the
client measured 897 ms, `kiroa trace` 58 ms, and nothing was logged: the failovers that matter most were invisible. A refused submission
is now an event too, and the time counts from the first event on any node. A new leader cannot know whether a block was slow, so it
collects the events of each block that arrived before its first commit. The start uses the latest time that a reply permits, or else
a paused node's late reply would make a fast block slow.

The stage names what the block waited for, which is not always the culprit: a paused replica shows as `prefetched` on a shard.
