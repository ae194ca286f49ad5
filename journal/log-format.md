# Log format and replay

## Problem

The log's fsync is on the commit path of every block, and recovery must never take damage for a torn
tail. All figures are from a 32-core virtual machine with ext4, while other builds were running.

## Writing

Four processes each wrote and synced a file every 10 ms, 100 times. Median `pwrite` plus `fdatasync` in
ms, two rounds (a Python script; p99 was 4 to 8 ms for every option):

| file | 4 KiB | 4 KiB, `O_DIRECT` | 280 KiB | 280 KiB, `O_DIRECT` |
|---|---|---|---|---|
| extended by each write | 1.89, 1.72 | 1.48, 1.57 | 2.71, 2.14 | 2.23, 1.99 |
| `fallocate` first | 1.57, 1.58 | 1.52, 1.20 | 2.05, 2.05 | 2.21, 1.98 |
| overwritten | 1.34, 1.22 | 1.32, 1.18 | 1.73, 1.82 | 1.62, 1.78 |

Overwriting gains 0.3 to 1.0 ms and `fallocate` 0.1 to 0.7 ms. On an overwritten file `O_DIRECT` adds at
most 0.1 ms, which is within the noise, and it would make catch-up read recent blocks from the disk.
So writes are buffered, segments are reused, and new ones after the first are allocated. Filling new
segments with zeros was not tried: it doubles the bytes written to a disk that all partitions share.

A block of one transaction spends a third of its time in this sync, and its frame is one page. So a
frame of up to 32 KiB that reaches unwritten space is followed by 256 KiB of zeros, and the next 64 such
frames overwrite. `kiroa bench --accounts 5000000 --blocks 200 --transactions 1 --interval 8ms`,
alternating:

| `storage.log_fill_bytes` | staged to logged, p50 in ms | commit p50 in ms |
|---|---|---|
| 0 | 1.0, 1.0, 1.0 | 3.6, 3.6, 3.6 |
| 256 KiB | 0.8, 0.7, 0.8 | 3.2, 3.4, 3.6 |

Large frames are not followed by zeros. They would gain about 0.35 ms (four processes, 120 KiB: 1.2 ms
against 0.8 to 0.9), but their sync runs beside hashing, which takes longer. That
[no longer holds](prepared-keys.md#results), so a frame with only commits is now followed by zeros for the next block.

## Torn tail or damage

| option | weakness |
|---|---|
| a checksum for each frame; stop at the first bad one | damage anywhere silently drops everything after it |
| also a synced position in each frame | a flipped bit in the last synced frame still looks torn |
| a bad frame is torn only if it has a zero sector | receipts of successful transactions are zeros, and a reused segment has no zeros |
| a position tag and checksum in each sector, and the synced position | 1.6% more bytes |

The last is used; the others were rejected on paper. A sector is current, stale or zero, and anything
else is damage. The tag is also what makes reuse of a segment safe without erasing it.

Two more cases shaped recovery. After a failed fsync Linux keeps the data readable but marks it clean,
so recovery writes the frames after the last recorded synced position again before it reports them as
durable. And the first version repaired the tail before it read the recent headers; the test that flips
random bits and requires a failed open to change nothing found that.

## Replay

`cargo run --release -p kiroa-storage --example measure_replica -- DIRECTORY 12500000 1000`: one
partition of 12.5 million keys, 1,000 blocks of 20,000 changes (159 MB of log), files in the page cache.
The load average was 65 to 95. The two versions ran alternately.

| replay | recovery without log | recovery with 1,000 blocks |
|---|---|---|
| one block at a time, parallel within it | 2.95, 0.60, 0.22 s | 5.51, 5.38, 5.97 s |
| 8 MiB of blocks at a time, each stripe on its own | 0.20, 0.24, 0.33 s | 1.45, 0.95, 3.00 s |

I expected loading to dominate. It was the serial parse and the join of 32 threads after every block.
The first column runs the same code in both rows, so it shows the noise.

A checkpoint is due after as much log as its own size. That writes as many checkpoint bytes as log
bytes, and leaves up to about 4,800 such blocks to replay, which extrapolates to 4 to 13 s. Halving
`checkpoint_log_percent` halves the replay and doubles the checkpoint traffic.

In the same six runs, with a block committed every 15 to 25 ms, an unpaced checkpoint took 1.3 to 5.0 s
into a new file and 0.7 to 3.9 s into the reused one. A transfer, without a network and with its final
recovery, took 2.4 to 10.9 s.

## Replay in place

The extrapolation above was too slow for a goal of 5 million keys a second, so it was measured on a real
state node: 12.5 million keys (a checkpoint of 513 MB) and 7,500 blocks of 5,000 transactions (756 MB of
log, about the bound of 1.5 checkpoints, all of it replayed). Time from the start of the process to
`loaded state`, with files in the page cache, at high priority and a load average of 70 to 190. The rows
of each group ran alternately.

| replay | threads | time | CPU |
|---|---|---|---|
| no log | 8 | 0.39, 0.37, 0.43 s | 1.7, 1.6, 2.0 s |
| no log | 2 | 0.81, 0.76, 0.95 s | 1.4, 1.2, 1.6 s |
| each entry resolved into a write set, then applied | 8 | 6.10, 6.09, 6.15 s | 37, 35, 36 s |
| counters changed in place | 8 | 2.36, 2.56, 2.55 s | 12, 13, 13 s |
| the same | 2 | 6.70, 6.45, 6.43 s | 12, 12, 12 s |
| | | | |
| counters changed in place | 8 | 2.47, 2.01, 2.27 s | 12.5, 12.6, 13.5 s |
| **also numbers parsed without branches, into preallocated lists** | 8 | 2.35, 2.01, 2.03 s | 11.3, 12.2, 12.4 s |
| also batches of 2 MiB instead of 8 (rejected) | 8 | 3.44, 2.95, 2.49 s | 13.0, 14.5, 13.9 s |

A third of the old time was the search for an entry's neighbours, which bisected a bucket that was not
prefetched. An entry that adds to a counter needs neither neighbours nor an undo value, and changes no
rank, so it is now applied with one prefetched lookup. Smaller batches were meant to save page faults,
and lost more in joins.

With 8 threads a node loads about 30 million keys a second without a log, and 5.3 to 6.2 million with the
longest one. With 2 threads the longest log gives 1.9 million; `storage.checkpoint_log_percent` shortens
it in proportion.

## Mutations

| removed | detected by the crash tests |
|---|---|
| the directory sync after a rotation | yes |
| the sync of a segment before its rotation | yes |
| the log sync before a manifest | yes |
| the directory sync before a manifest | only after adding a checkpoint without appends; rotations had hidden it |
| the directory sync at the start of `open` | only after adding a kill, a restart and a power loss around an empty replica's promise; bootstrap and recovery sync again, which had hidden it |
