# Backups, restores and joins

## Problem

A backup was an export that an operator had to schedule: a full copy each time, with local space for twice the state, and every later
block had to be executed again. Three killed exports left 308 MiB of temporary files. A new validator needed such a file, which only admin
credentials could produce, and could check it only at the end.

## The base

| option | for | against |
|---|---|---|
| upload an export | verified against the root when it is taken | space for twice the state on the backup's host (420 GB at 5 billion keys), and an interruption starts over |
| compact the last base and the log | no load on the cluster after the first base | reads the whole backup for each base, and one damaged object ends all later bases |
| **copy each segment at the replica's current height** | no local disk; each part is final, so a base resumes from the listing | the root is checked only by a restore |

The third is what a transfer between replicas and the first half of an export already do. The second half of the export, which advances or
reverts each segment, became `snapshot/rebuild.rs` and serves both. Because write sets can be undone, a base also restores heights below it, so
a damaged base falls back to the next one in either direction.

## The log

The change feed would have needed `storage.is_feed_enabled`, which makes the replicas' log four times larger (3.2 against 0.8 MB a block). The
backup reads the encoded write sets with the export's calls instead, and so gets its failover among replicas and the hold on the log.

A first plan stored each partition's write set. That ties a backup to the partition count, and a rebuild of 128 MiB of records would parse
its partition's whole log: 1,600 passes over a sixteenth of the log at 5 billion keys and 16 partitions. Entries are sorted by key, so
a write set is cut by the first key byte by re-encoding 256 gaps. A pass then reads a 256th of the log, at any partition count.

The listing is the catalog: names carry heights and key ranges. A manifest would have been one object whose damage loses everything. Only
`head` is replaced, because without it a lost end of the log would restore an earlier height silently.

## Pieces of a join

A header hash covers the state root of one height and no earlier header, so only roots at that height can check a piece.

| option | result |
|---|---|
| proofs from the source | a replica retains 64 versions, about 20 s; a backup has none |
| roots of 256 ranges in every log record | changes the log format and the commit path |
| a base at one height with its range roots | only the heights of bases could be joined |
| **the partition roots, which every stored header already has** | any height of any source; a piece is as large as a partition |

Accidental damage is still found for each object or segment by its checksum, but a lie costs a partition's download: a quarter of the state by default. So the first
option was added where it works. The siblings in the proofs of 256 keys are the roots of 256 ranges, which needs no new call. The backup asks for them once for each log
object, and a join asks a validator for its target. Asking for every height would make replicas hash old versions continuously.

Work is kept for each first key byte, so a resumed join loses at most a 256th. A validator's blocks above the target are stored too,
because it drops them after 1,024 blocks, long before a large state has arrived.

Query credentials were not widened to read segments: such a call holds the log and takes a core. The role `backup` is opt-in and has 16 calls.

## Figures

`benchmarks/backup.sh` on an idle 32-core machine, alternating, 50 million keys, 200 blocks; each run with a backup completed one base and began the next:

| | p50 | p99 | slowest |
|---|---|---|---|
| without | 32.9, 33.9, 34.0 | 58.2, 41.5, 45.9 | 67.7, 42.5, 53.8 |
| with | 33.9, 34.2, 35.0 | 40.1, 41.9, 43.1 | 45.3, 55.9, 45.9 |

The p99 of 200 blocks varies more between runs than with the backup; p50 rises by about 1 ms. A restore took 12.6 to 15.2 s and 327 MB. With 10 million
keys that were partly paged, it took 218 MB. Larger states, logs of hours, and the rate of a remote S3 server were not measured.

## Wrong guesses

- The S3 test took 129 s, and later hung. SeaweedFS answers but does not close a connection, and the test's HTTP helper read to the end.
- The backup first treated any problem of the leader as an outage, so it failed its steps during a mere stall.
- A test waited for the log to be dropped by polling with an export, whose requests held the log.
- A join asked each replica for its heights once, for 1 s, as an export does beside a leader. On a loaded machine it then failed at once. It now waits, as every other call does, and so does `--once` for a leader.
- Checking the leader's partitions before each log object did not suffice for a split: a base that was being read asked the retired parents for the whole timeout, and the log
  stood still for 36 s. The export's source now fails as soon as every replica has failed once and the children lead.

## The rules schedule

A state stores the rules only up to its height, so the first version made the operator repeat `--rules`, and refused a state of other
rules. We thought that this refusal made a mistake harmless. It did not cover a change scheduled above the restored height: a chain with
`1,2@15`, restored at 10 as the manual says, acknowledged blocks 15 to 20 with other roots.

| option | result |
|---|---|
| default to the state's rules | Rejected: it has the same hole, and a program would adopt rules that it may implement differently. |
| the whole schedule in each base's settings | Not enough: a base can be a day older than the schedule. |
| the settings also in `head`, which every log interval rewrites (chosen) | A restore has the current schedule, tuning and clients. |

`kiroa join` takes no settings from its untrusted sources, because no header hash covers future heights. It says which rules it assumes.
