# Faults on real processes

## Design

The simulator does not run sockets, threads, file systems or large states, and it has no real time.
`kiroa chaos` covers those.

- **One fault at a time, each until its recovery.** Overlapping random faults, which the simulator has,
  would leave no way to attribute a slow block to a kind. Waiting for recovery instead of a fixed period
  packs a shard fault into three blocks. `combined` is the one scripted overlap.
- **A fault lasts until a later block commits.** Otherwise a cluster that merely waited for the repair
  would pass.
- **Mid-block timing.** The first version drew an offset from recent latencies, and 9 of 12 faults landed
  inside a block. It now checks that the block is still pending, and otherwise tries the next: 90 of 90.
- **Rejoining needs a block from after the repair.** A coordinator's status lists a replica as voting
  until a heartbeat to it times out.
- **An old disk is a real rollback.** Keeping a replica down for 200 blocks would only test lag, and
  copying a gigabyte would disturb every fsync. The directory is moved aside instead, and the replica
  votes from a second disk before the first returns.
- **Linear checks, no search.** Heights order all writes, so each rule is one pass over the history.

## What failed

No history had a wrong root, a lost block or a bad proof. These cost progress or time:

| finding | cause | fix | effect |
|---|---|---|---|
| No takeover if the coordinator reaches replicas but no shard, or its planning hangs | Its heartbeats renewed the lease; the simulator exempted coordinators from these faults | It withholds the renewal; the exemption is gone | no progress → 776 ms |
| 27 of 6,000 seeds stalled after that fix | Shards that cannot deliver to the coordinator still count as usable when no other is left | Those count as lost for the lease | 2 of 6,000 |
| The other 2 | One shard cannot deliver to this coordinator and the only other hangs | Two timeouts in a row while any shard is out of reach also withhold the lease | 0 of 8,000 |
| Losing 15 shards sent a block up to 17 times; so did CPU starvation, 12 times | Each link timed out at its own moment and caused a retry | Backoff from the second retry on | 10 faults: 153 → 24 retries; slowest block of a fault, median 312 → 204 ms, maximum 361 → 289 ms |
| A stalled connection cost 94 ms | See [hedging](hedging.md) | | 22 ms |
| Healthy shards stayed unused for up to 12.8 s after a busy moment | Each renewal of a quarantine doubled it: 0.5 s became 8 s within 1.5 s | Only a failure after a release doubles it | not measured apart |
| With `--preload`, a paused shard delayed a block by 1,036 ms | The client waited for its 1 s preload timeout | The timeout is two thirds of the interval | 120 ms, in a run at raised priority |

For the takeover, two other designs were rejected on paper. Stepping down drops the pending blocks even
if the cause ends a moment later or no standby is better off. Handing over after any two timeouts would
move an overloaded cluster from one coordinator to the other, restarting its slow block each time.

Seeds 514630, 515506, 518746 and 519651, which once failed the progress check, pass on the commit before
these changes. A test now drops every packet of a connection with a socket filter; the dialer detects it
and reconnects, both when idle and with data in flight.

## Short runs

50 million keys and 20,000 transactions every 300 ms, at raised priority beside a load average of 70 to
120, every root verified. These are single runs on successive commits; `benchmarks/faults.sh` has the
full lengths.

| faults | count | slowest block | longest rejoin |
|---|---|---|---|
| shard killed, paused, cut off (skewed) | 10 each | 177, 158, 150 ms | 0.4 s |
| one replica of every partition killed, paused, cut off | 1 each | 105, 45, 59 ms | 1.4 s |
| active coordinator killed, paused | 1 each | 501, 265 ms | 0.3 s |
| replica with an empty disk | 1 | 59 ms | 6.6 s |
| replica with a disk 200 blocks old (150 ms interval) | 1 | 42 ms | 2.2 s |
| the only replica, the only coordinator restarted (normal priority) | 6 each | 743, 117 ms | 0.6 s |

A shard fault costs about 110 ms until the link's timeout, and then one execution. A coordinator fault
costs the 400 ms lease.

## Noise, and one open question

- At normal priority beside a load average of 120 to 185, the old-disk run had blocks of 5 s and rejoins
  of 29.5 s. Its blocks took 106 to 128 ms before and around the first fault, against 29 ms at raised
  priority, so it measured the wait for cores. Its history was still correct.
- With six clusters side by side at normal priority, three of four 80-block runs with late messages or
  stalls had a block of 154 to 164 ms. Heights 44 and 50 were slow in all three, in every stage, so the
  cause was shared: other work, or the two shorter runs that ended at about that time.
- About one block in 400 reaches the coordinator 50 to 130 ms late, with or without faults. In the one
  case with a history, the client sent it on time, and two other requests on that connection were held
  equally long. A thread that sleeps 1 ms saw no such delay in another run. The cause is not known; the
  machine's TCP congestion control, BBR, is an untested suspect.
- One run failed its `exit` rule: a paused shard received SIGHUP at the moment that the shell which had
  started the run in the background ended. Nothing in Kiroa sends that signal.
