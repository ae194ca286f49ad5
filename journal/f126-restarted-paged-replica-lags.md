# F126: a restarted paged replica falls ever further behind

**Fixed for a short downtime, open for a long one.** Found by a model-run test of storage.

**Cause.** Three voters each read a third of a block's buckets and share them, so they sustain more than one disk reads. A fetched block comes without buckets, and a paged store hashes every block.
A lagging replica therefore read every bucket alone: 2,900 a second, which is its disk's limit and 2.3 of the load's 3.3 blocks. The earlier guess that it also read its share of the current blocks was wrong.

**Fix.** The peers send their buckets to demoted voters too. A replica that lags by over 8 blocks holds the messages in an eighth of its pool, and imports those of a block when its hashing is within 8 blocks of it.
When that part is full it drops the new messages, since the old ones are needed first. It then passes the held blocks almost without reads. An import is checked against the hash tree as before, and no message changes.

**Measured.** Three replicas with 320 MiB and 3,000 reads a second each, 9 million accounts, 4,200 cold keys a second; debug builds on a busy machine:

| build | downtime | lag after the start | result |
|---|---|---|---|
| before | 10 s | 34 blocks | 142 after 101 s |
| learners get buckets, and import them on arrival | 10 s | 35 | 135 after 101 s. It imported 289,000, but the cache held 36 blocks and evicted each just before its use. |
| deferred imports | 10 s | 35, in two runs | votes after 44 and 45 s |
| deferred imports | 30 s | 102 | 169 after 101 s |

**What remains.** The pool's eighth held the buckets of about 22 blocks. With a lag of L blocks, that spares 22 / L of the reads, and this load needs 31%, so the computed limit is a lag of about 70 blocks.
The buckets of preloaded batches have no height, so they are still imported on arrival. These options for the rest were not built:

| option | obstacle |
|---|---|
| Peers send the buckets with the records | They have evicted and changed them, so they would read each again and undo its changes. |
| Peers send their logged bucket hashes | Only a load can apply hashes without the buckets (`LoadingTable`), and a live store would need the same path. It is the most promising one. |
| Copy a state instead | The replica lags again by the time of the copy and its load. |

**Tests.** `lagging_replica_imports_the_buckets_of_a_block_only_when_it_approaches_that_block`, `only_reachable_demoted_learners_get_buckets_and_no_share_of_the_keys`, and the script `restarted_paged_replica_never_catches_up`.
`paged_replica_never_catches_up_after_long_downtime` is expected to fail. Both scripts run only with `-m benchmark`.

**Regression.** At first every learner got buckets. In a model-run test of paged state, they took a new replica's link of 2 MB/s from its first copy, which needed 98 s or more instead of 61 to 67.
A peer does not know which learner has a state, so it now sends them only to those that it has seen vote.
That copy still takes over 100 s, as at `76f4faac`. The builds that needed 61 to 67 s all [dropped heartbeats](heartbeats-fill-a-slow-link.md), which was withdrawn; the link between the two was not traced.

**Cost.** A demoted replica receives about 290 bytes for each cold key, even if it was emptied. A peer that has restarted since the demotion sends it none.
