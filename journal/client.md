# The client: failover and the upload of a block

## Noticing a dead coordinator

A paused coordinator keeps its connections open, so a client needs another signal. A request timeout
would have to exceed the slowest healthy block, and would add to the 500 ms takeover. Instead, while a
request waits, the client polls the other coordinators every 20 ms and moves to the first that leads a
higher epoch. An idle client does not poll. Only this design was built.

With 2 coordinators, 3 replicas and a 2,000-transaction block every 50 ms, three SIGSTOPs of the active
coordinator gave worst block latencies of 603, 523 and 477 ms (load average 89). Three SIGKILLs, after
which `kiroa up` restarted the process, left no block above 250 ms.

## A conflict in the middle of a pipeline

Blocks do not name their parent. If a file conflicts at a committed height, a pipelined client could
send the first new height before the refusal arrives, and that block would commit. The first fix was
in the Rust client, which held new heights back until its replays were answered. That left every other
client exposed, and missed conflicts with another client's uncommitted block.

The server now does it. Naming the previous block's hash in each request was considered and is not
enough: block N can match while N-1 conflicts. Instead the stream asks the machine whether the block
is now final and uncommitted, which it answers at once, and otherwise waits for the block's result
before it reads the next one. New blocks stay pipelined; replays go one at a time.

## From the scheduled time to `received`

The goal was 2 ms for 3.5 MB, including TLS, parsing and hashing. **It is missed: the median is about
5 ms and the best blocks take 3.5 ms.** Runs of 60 blocks, alternating, at a load average of 25 to 50:

| version | p50 of three runs, ms | own gain in CPU time, by `perf` |
|---|---|---|
| tonic's encoder, 1 MiB frames, 32 MiB windows | 5.5, 6.3, 6.8 | |
| `Block::parse` loads 2 KiB ahead | 5.3, 5.4, 5.9 | parsing 1.3 ms to 0.2 ms |
| and the request body refers to the block instead of copying it | 5.0, 5.1, 6.2 | client `memmove` 0.9 ms to 0.4 ms |

Parsing follows 20,000 length prefixes, each of which depends on the one before, so it paid about one
cache miss for each.

No gain above the noise: frames of 64 KiB or 256 KiB, a 256 KiB TLS write buffer on the client, and
turning off mimalloc's purging. The last was a wrong guess: the page zeroing in the first profile came
from warm-up (see [allocator-huge-pages.md](allocator-huge-pages.md)), not from purging.

What remains runs on one thread at each end: encryption, the socket, decryption, about 1 ms of
`memmove` on the coordinator, then the hash. Going lower needs several connections, or preloading,
which takes the block off this path.

The upload now overlaps with the fan-out; see [submission-path.md](submission-path.md).
