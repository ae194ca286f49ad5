# Redials of dead nodes

## Problem

Each node redialed each dead peer every 50 ms on two connections. With a zone of a 226-node cluster killed on five cores, 1 of 28
blocks committed; with the same zone paused, blocks kept committing.

## Options

| option | result |
|---|---|
| Backoff alone | Not built: a restarted node would wait up to the whole backoff for the peers that dial it. |
| Both ends dial, and one connection wins | Not built: it needs a tie-break beside the rule that the newest connection replaces an older one. |
| An unauthenticated request to dial | Not built: a stranger could undo the backoff. |
| Backoff from 50 ms to 4 s, and an authenticated request from a node that starts (chosen) | 114 nodes on four cores: 28 of 28 blocks, 728 refused dials a second. |

The request is a TLS handshake with the ALPN `kiroa/dial` and no data. It adds half to the handshakes of a node's start. Only
a refusal backs off beyond 1 s: a silent host may be a network partition, whose end no node reports.

With 226 nodes, a development build on four cores of a machine with a load average above 400 had only 72 of 96 replicas voting
after 120 s, before any fault. A release build of `59e7a6b` on 32 cores was healthy after 5.4 s, and committed 28 of 28 blocks
with a zone killed, the slowest in 38 ms, on 10.3 cores and with 3,497 refused dials a second. That is one run, and it was not
limited to five cores.
The run with 114 nodes was not repeated without the change.

## Two assumptions about Linux

Both were checked on Linux 7.3 with `CONFIG_HZ=250`.

- **`TCP_USER_TIMEOUT` closes a connection whose live peer does not read.** With 3 s, the writer got `ETIMEDOUT` after 3.5 s.
  It stays. Between nodes the link layer resends on the next connection, and a timeout is not reported as a disconnect. A client
  loses the bytes of an upload to a node that is paused for over 5 s, and treats that as any retryable error. Without the
  option, a dead host would hold an upload for the 15 minutes of TCP's retransmissions.
- **`TCP_RTO_MIN_US` refuses less than two ticks.** 4,000 µs gave `EINVAL`, 4,001 became 8,000, and 10,000 became 12,000. With
  `CONFIG_HZ=100`, our 10 ms was therefore refused in silence, which left 200 ms. The value is now at least two ticks, and
  only `ENOPROTOOPT` is ignored. No such kernel was available to run.
