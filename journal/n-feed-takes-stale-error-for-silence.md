# Python's feed took a stale connection error for a silent peer

**Found by.** A model-run test of the clients.

**Symptom.** After an outage of their own link, 38 of 60 subscribers got a given-up block, although both voting peers were reachable.

**Cause.** A channel repeats its last error until it has reconnected. The check counted that as silence, and accepted the sole answer.

**Fix.** If no majority has confirmed an answer, each peer whose channel failed is asked on a new one, as is each probe. None of 60 subscribers then got that block.

**Tests.** `test_peers_whose_channels_fail_are_asked_on_new_connections`.

**Cost.** Without a majority, each answer takes one more connection attempt to each stopped peer.
