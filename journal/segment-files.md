# Segment files in place of checkpoint files

## Problem

A checkpoint was one file that a start had to load and hash whole, so a partition had to fit in memory, at 67 to 80 bytes a
key. Genesis, import and export held a partition in memory too. [Paging](trie-paging.md) needs files from which one bucket can
be read, and which are replaced a few megabytes at a time.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| adopting a merged segment | A new file name, then the manifest, then the removal of the old file. | Renaming over the old name, as the prototype did: a segment that divides needs several renames, which are not atomic. Nor could a start tell an older copy of a file from the current one. |
| when the manifest is written | At every step, with the truncation of the log. | Once a checkpoint: the old files would have to stay, which doubles the disk, and a start would replay up to two rounds. The manifest has about 30 bytes a segment, so 250 KB a step at 300 million keys. |
| the stripes of a directory | Derived from the shallowest segment. | A segment count in the manifest and in transfers. It needed a second kind of request for peers with another count. |
| what a transfer sends | Each file merged to the source's committed height, in the file's format. | The stored files, as designed. The receiver would need the source's whole unmerged log, a fifth of the state or more, and one read for each compact entry of a resident source. The price is that the source hashes what it sends. |
| large segments in a transfer | Divided by key range. | Fragments, which made the source keep a piece for each receiver. |
| the log hold | Each request holds from its height for 60 s. | A session for each receiver: an export and a restarted receiver have no stable identity. Change feed requests do not hold. |
| pace of a paged state's merges | 5 bytes for each byte of log. | Merging each segment at a fixed age: after a genesis all have the same age, so the whole state would be merged in one burst. |
| bucket hashes | A separate, optional log entry. | A field of `Commit`, as designed. A peer's hashes may be of other buckets, and a replayed run has none. |
| upgrade | Each old segment becomes a file at its own height, and the old log is replayed as it is. | Loading the state and writing it again, which needs the memory that the limit denies. |
| genesis | One pass into bins, which spill to 32 spool files. | One pass for each part of the key space: a synthetic genesis derives every key in each pass. One spool file: it would double the disk until the end. |
| export | Rebuilds about 128 MB of segments, at least one stripe, at a time. | One segment at a time: a table for one stripe with the keys of one segment has the cost of ground keys. |
| reads without io_uring | 64 threads behind a channel. | A nested `rayon` pool: a waiting worker runs other tasks, while its caller may hold a stripe's lock. |

The queue depth of 128 and the 64 threads are the prototype's measured points (105,000 and 128,000 reads a second, at 3.6 and 12 µs of
processor time each). They were not tuned again.

## Measurements

`cargo run --release -p kiroa-storage --example measure_replica -- DIRECTORY RECORD_COUNT BLOCK_COUNT MEMORY_BYTES`, with blocks of 20,000
uniform credits. These are single runs on a shared machine at a load average of 100 to 400, so the sizes hold and the times
are only rough upper bounds. No run on an idle machine exists yet.

| | 50 million keys, limit 350 MB | 16 million keys, limit 110 MB |
|---|---|---|
| segment files | 42.4 bytes a key | 42.3 |
| index in memory | 3.6 bytes a key | 3.1 |
| log; merged | 98; 543 bytes a change | 97; 463 |
| genesis; its peak memory | 33 s; 315 MB | 7.0 s; 128 MB |
| start without log; with log | 1.85 s; 4.1 s with 492 MB (serial syncs) | 0.14 s; 0.42 s with 60 MB |
| transfer, beside blocks on the same four cores | 54 s | 46 s |
| peak memory with blocks, under glibc's allocator | 730 MB | 247 MB |

## Wrong guesses

- **A sync of a clean file is free.** A start syncs every file, because the directory may be a fresh copy. Each sync took about 2 ms, since it
  flushes the device, which would be 16 s for the 8,192 files of 300 million keys. With up to 32 at once, a start with 256 files went from 0.81 s (under `strace`) to 0.14 s.
  `syncfs` was rejected, because it waits for other programs' writes.
- **The list of segments can be published with the manifest.** A transfer could then ask the store for half of a segment that it had not divided yet.
  The list now follows the installation.
- **A resident start need not read the indexes.** It ignored a flipped bit there, so whether a directory was damaged depended on the memory limit.

## Pieces in flight

A transfer requested a piece only once the previous one had arrived. A piece of 3.2 MB took 46 ms, of which the source merged for 18, so 13.2 GB needed over 190 s.

| option | result |
|---|---|
| The source prepares the next piece while it sends one | Saves the 18 ms, but one source then spends most of a core on it, and every commit needs that source. Not built. |
| Several cursors, one for each part of the key space | The manifest of a transfer would have gaps. Not built. |
| **Three requests in flight, for the prefixes that the last two pieces predict** | Chosen. They go to the peer with the fewest, so each source does half. The cursor, the files and the messages are unchanged, and a wrong prediction only wastes two pieces. |

With it, 13.2 GB were loaded after 130 s under sustained load, and the replica voted after 155 s (one run). No test commits blocks while early pieces are in flight.

## Left open

- A merge hashes all of its records, on one thread. That dominates the profile, and bounds both the merge rate and a transfer's.
- A start reads the whole retained log, not only the part that it replays. That is why the higher `max_retained_bytes` can lengthen it.
- Any damage merges every segment, which takes minutes for a large paged state, and a clean stop waits for it.
- Segments divide but do not join, except when a stripe is paged out.
