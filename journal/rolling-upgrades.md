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

## Wrong guesses

- The test first waited for every shard to be usable. While builds are mixed, only the shards of the most common build are.
