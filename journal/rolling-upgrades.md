# Rolling upgrades

## Problem

The protocol version was part of the TLS ALPN identifier, so nodes of two versions had no connection, and the handshake's failure named no cause. A state node also
converted its directory at its first start, so no host could go back. Each of the three releases needed a stop of the whole cluster.

## Who decides the version

| option | why not, or why |
|---|---|
| each connection uses the highest common version | Two upgraded hosts would use new messages and formats while a third may still go back. Fragments are encoded before their route is known, and a relay may have another version than both ends. |
| the leader decides, in a membership record | It needs no operator's copy. But shards and standbys store no record, a recovery would have to carry it, and an old binary would learn of it only after it had loaded its disk. |
| **a key in `cluster.toml`** | Publication, `cluster wait`, the checksum and the refusal of older copies exist. An old binary stops before it touches a file. |

A node writes the version of its own file and reads every version that it has. So hosts may load the finalization in any order, and no connection is renegotiated.
Reconnecting all peers at the finalization would have been simpler, but a closed connection makes the coordinator suspect a shard or start a takeover.

The handshake carries the written version and the readable range. It is the fence for a host that goes back between the command's check and the publication.
Such a node may still get a frame through a relay that lacks the finalization; the relay encodes it again in its own version, and an undecodable message is a lost one.

## The second build

| option | cost |
|---|---|
| the last release's binary | It has protocol 5, which is not supported. |
| one binary with a hidden flag | Free, but the "old" node could decode everything, so the test could not fail. |
| a patch that is applied in CI | It breaks with every edit near its lines, and a second source tree compiles every dependency again. |
| **a Cargo feature** | About 40 lines in the product's source; CI compiles the workspace's libraries once more, and no dependency. |

The stand-in moves the message to the front of each frame, behind a tag, and has directory format 5.

The test fails if the next build sends its frames before the finalization: its replicas are then never admitted.

## Figures

`benchmarks/upgrade.py` on an idle 32-core machine: 50 million keys, 16 shards, 4 partitions of 3 replicas, 2 coordinators, one node at a time, 260 blocks of 20,000
transactions every 300 ms. The restarts and the finalization took about 120 blocks.

| run | p50 | p99 | slowest |
|---|---|---|---|
| 1 | 41.3 | 64.4 | 70.2 |
| 2 | 42.4 | 62.4 | 95.8 |
| 3 | 45.5 | 79.7 | 83.3 |

A block is in flight for a seventh of its interval, so these runs need not include a leader's stop during a block. Separate machines were not measured.

## Wrong guesses

- The test first waited for every shard to be usable. While builds are mixed, only the shards of the most common build are.

At `1aeb69ed`, three more upgrades under base load had slowest blocks of 139, 266 and 116 ms, against 70 to 96 earlier. Each came while the coordinators
restarted, and no other block took over 82 ms. The two series ran on different machines and did not alternate, and the cause of the difference was not established.
