# Seven failing seeds after demotion by progress

**Found by** a sweep of 16,000 simulator seeds at `7ea1eb7c`, and by other runs of seeds. No trace points to the demotion by progress or to the new priorities of links.
Most of these seeds take another course at `bfc8cd1e`, so the rates below are those of a seed's scenario with other random draws at that commit.

| seed | symptom | cause in | state |
|---|---|---|---|
| 57005721 | not recovered 30 s after healing | the coordinator | fixed |
| 57007670 | a block misses 300 ms without a fault | the shard | [fixed](commit-frees-the-empty-batch.md) |
| 56000490 | no block for 30 s on slow disks | the trie | fixed |
| 57012217 | no block for 30 s | the drawn scenario | corrected |
| 56000263 | a replica stops | the checker | corrected |
| 57008595 | no block for 30 s on slow links | the links | [fixed](copies-fill-a-slow-bulk-link.md) |
| 57001305 | a block misses 300 ms | the links | open |

## 57005721: each backup without credit doubled the wait for the next

All shards restarted while one of them hosted every slice of many planned blocks. It got its assignments and runs again, but not its programs, so each slice needed a backup.
The token bucket was empty. Each backup then took one step of the backoff of retries, which only an executed block resets, and a block of 14 slices took 22 s.

**Fix.** The backups of the stalled slices of one poll share one step, because their alternative is a retry, which repeats more for one step.
Resetting the backoff whenever a slice finishes was rejected: the slices of a retry finish too, so retries would lose their backoff.

**Test.** `stalled_slices_of_one_shard_get_their_backups_together_without_credit`. Without the fix, 2 of its first 4 seeds commit nothing for 30 s.
Dropping the programs on a link does not reach the case, because the shard then counts as unreachable and its backups are free. Neither does a chain, which is retried.

**Cost.** Without credit, a stalled block can repeat all its stalled slices at once.

## 57007670: a commit freed a batch that was also preloaded for a later block

A shard stores a run once for each digest. Equal batches, here empty ones, were preloaded for several blocks, and the first commit freed the only copy.
Each later block waited for one or two polls, and a burst added those waits up.

**Tried.** The store counted the further uploads of a preloaded batch, and a commit used one of them. The scenario then failed in none of 300 runs instead of 4.
But a shard cannot tell a second block from a repeated call, whose batch then stayed until its eviction. `preloaded_batch_is_verified_once_ahead_of_its_block_and_freed_with_it`
forbids that, so the change was withdrawn. The uploads would need an identifier, or the shard could keep the empty batch for good.

**Test.** `equal_batches_that_are_preloaded_for_successive_blocks_need_no_backup` had 83 backups, and none with that change. A shard now [builds the empty batch](commit-frees-the-empty-batch.md).

## 56000490: a restored version read a bucket for each top node

A query [restored a version](n-split-drops-retained-versions.md) on a disk of 30 reads a second, and took 17 s. It hashed 64 top nodes for each stripe. In a small store
those lie within buckets, so each read its bucket even without a change. The simulated disk serves a job's reads before any later ones.

**Fix.** A restored version has the top level of the oldest retained one, whose nodes have stored hashes. The seed then passes, as do 3564 and 3654.

A second cause remained. A query took the limits on restored versions at its arrival, and waited for its turn at the disk. Meanwhile versions were pruned for their size, and
it restored them with 55 to 77 reads, again after each pruning. A query now restores nothing if the oldest version has changed since its arrival, and is refused as retryable.

**Tests.** `restored_version_of_a_small_store_reads_only_the_buckets_of_its_changes`, and `blocks_commit_while_queries_saturate_slow_disks` for the second cause.

## 57012217: the restarts for new rules fell into the next phase

The height of new rules is counted from the client's highest block, but the phase that should pass it counted from the acknowledged one. With a backlog it ended too early.
The forgotten replicas then restarted together in the next phase, in which the third hung in its load. Two unverified voters and a silent one are no quorum, so the wait was right.

**Correction.** That phase now also requires the client's window of blocks. No limit or check has changed.

**Test.** `forgotten_nodes_restart_before_a_later_phase_despite_a_backlog`.

## 56000263: the checker did not expect a documented stop

A voter of a recovered history lost its disk before its host had the new `cluster.toml`. It copied a replica that the recovery had not reached, and so joined the replaced history.
With the new file it stopped and asked the operator to move its data directory away, which is right. The checker expected that only of a disk that the operator had emptied.

**Correction.** It now expects that stop if a replica starts on an empty disk with the file of a replaced history. The former rule also excused a replica that restarted with the new file.

**Test.** `voter_that_is_wiped_with_an_outdated_configuration_stops_and_rejoins`.

## 57008595: repetitions filled the bulk links of the shards

The bulk links carry 24 kbit/s, and the scenario failed in 48 of 200 runs. [Copies of heartbeats and lost hedges](copies-fill-a-slow-bulk-link.md) took most of that rate.

**Wrong guess.** That the padded probes of the direct route filled the link. Without them 25 of 100 runs failed, with three ways to pace them 22 or 23, and with no change 23.

## 57001305: a new leader kept a slow relay (open)

Among 51 lasting link faults, a new leader reached two replicas through one relay of 500 kbit/s. Its heartbeats were up to 390 ms late, and reads waited for the commits that they announce.
That is the [known issue of slow routes](slow-routes-to-two-replicas.md), whose partial fix followed the sweep. With it the scenario fails in 1 of 200 runs, whose trace was not read.

**Test.** `blocks_commit_in_time_if_most_routes_to_two_replicas_are_slow` is expected to fail.

## A second sweep, at `8ac82392`

The question was whether 50,000 new seeds keep every promise after these fixes. They take 12 core-hours, so they ran on separate machines. Of seeds 58000000 to 58050000, 45,996 passed and four failed.
The ranges 58008000..58010000 and 58024000..58026000 did not end within 480 s, twice the usual time, and printed no failure. Some seeds may run far longer than others; which ones is not known.

| seed | symptom | state |
|---|---|---|
| 58007796 | P3: a recovery starts at height 43, although 45 has committed | the checker was [corrected](recovery-beside-absent-children.md) |
| 58005346, 58037231 | no block for 30 s with bulk links of 24 kbit/s | [fixed](copies-fill-a-slow-bulk-link.md) |
| 58049940 | a block misses 300 ms while a coordinator has 2 Mbit/s | open: [K59](k58-k60-cadence-cases.md) |
