# What messages cost, and which wakeups were removed

## Problem

At base load, messages and wakeups took 11 of 28 µs a transaction.

## Profile

16 shards, 4 partitions of 3 replicas and 2 coordinators on four cores of a busy virtual machine, with 1.5 ms injected, in a
build without link-time optimization. The I/O threads took 11.9 of 40.1 µs a transaction:

| part | µs a transaction |
|---|---|
| kernel, of which switches and wakeups 1.8 | 4.2 |
| tokio | 1.2 |
| libc, of which `memmove` 0.5 | 0.9 |
| rustls and the cipher | 0.9 |
| B-trees | 0.8 |
| allocator | 0.6 |
| transport | 0.4 |
| link layer | 0.3 |

I expected copies or system calls to stand out. No function of user space does: each wakeup runs a little of everything,
probably with cold caches, so the cost follows the number of wakeups. Counting system calls showed four sources that did no work.

1. A replica defers its work to a pass, with a timeout that is already due. The driver armed a `timerfd` for 1 ns, sent the
   acknowledgement alone, slept, and woke for the pass.
2. Half of all messages are control traffic, and 288 a block are heartbeat rounds. Each status was acknowledged by a timer 15 ms later.
3. With late messages, each small message had a copy, which was delivered and acknowledged again.
4. With only `--inject-tail-delay`, the 99% of frames that get no delay also passed the injector's timer. This one was an
   error of the measurement: a cluster without fault injection never paid it.

## Changes

1. A machine's due timeout runs right after each batch of inputs. `Endpoint::poll_effect` does it, so the simulator does too.
2. A status that answers a round travels with the heartbeat's acknowledgement and has no sequence. The heartbeat's probes recover
   it, because the answer to a probe repeats it. Neither has a copy. A status with receipts stays an ordinary message, since the
   next one does not replace it.
3. The second arrival of a sequence on the other connection is dropped.
4. A frame without a delay skips the injector's queue.
5. `Verified`, and a heartbeat without live attempts, have no copy, since no block waits for them.

Changes 2 and 3 made the simulator draw other timings, which exposed three delays: the later blocks of a burst each waited for their
own backup, prompt verifications displaced the samples of delays, and [a late block of a promotion](membership-records.md#the-late-block-of-a-promotion).

System calls of all I/O threads for each block, with blocks of 4,200 every 300 ms; one run each. "After" has changes 1 to 4.

| fault | build | `writev` | `recv` | `epoll_wait` | `timerfd_settime` | sleeps |
|---|---|---|---|---|---|---|
| 1.5 ms each way | before | 1,390 | 1,606 | 2,533 | 1,591 | 2,281 |
| | after | 1,199 | 1,470 | 2,184 | 1,240 | 1,955 |
| 1% of frames 2 s late | before | 2,682 | 2,933 | 3,416 | 3,817 | 1,734 |
| | after | 1,881 | 2,147 | 1,640 | 503 | 1,429 |

Most of the last row's drop in `epoll_wait` and `timerfd_settime` is change 4. `--inject-latency` still costs each frame a
second wakeup, so a figure with it overstates the cost of a real network.

In the production layout with late messages, on the same machines with AVX2 and with 16 equal slices; one run of 60 base blocks each.
"After" also has the disk engine and a third of the routine path probes. The frames are from traces on two sets of machines.

| | frames a block | of those, for heartbeats and statuses of replicas | CPU of coordinators, shards, replicas, µs a transaction |
|---|---|---|---|
| before | 3,041 | 1,101 | 3.7, 21.6, 19.9 |
| after changes 2, 3 and 5 | 2,037 | 399 | 2.4, 21.3, 15.3 |

## Not built

| option | reason |
|---|---|
| Delay every acknowledgement | One that no frame carries costs a timer's wakeup more, and outputs have no reply. An earlier trial gained nothing. |
| Encode and decode without copies | All of `memmove` in the I/O threads is 0.5 µs, and four of its six copies are in or around rustls. |
| An epoll loop in place of tokio | At most 1.2 µs, for a second runtime beside the API's. |
| Hold the acknowledgement of a read request for its reply | About 0.16 µs, calculated, for one more timer. |
| Both copies of a small message in one write | It would cover the injected delay, but no lost packet or stalled connection. |
| Serialize a large message once for all its fragments | The suspicion was wrong. Its fields are byte strings, which `take_fragment` skips without copying, and a peak block has only six fragments. |
| One message for each host | Every replica of the production layout has its own machine. |

What remains is the number of messages: about 25 for each slice, with an acknowledgement, which [capacities](shard-capacities.md)
reduce, and 144 frames a block for each coordinator's rounds.
