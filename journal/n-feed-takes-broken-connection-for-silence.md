# Rust's feed took a broken connection for a silent peer

**Found by.** A model-run test of the clients.

**Symptom.** When proxies closed idle connections to both voting peers at their next use, 23 of 60 streams returned a given-up block.

**Cause.** The check repeated only a call that had failed slowly.

**Fix.** It also repeats a call whose connection broke. Only a new connection that fails at once ends the wait for a peer before 5 s.

**Tests.** `peers_whose_connections_broke_are_asked_on_new_ones`.

**Cost.** Without a majority, a peer that accepts connections and fails every call delays an answer as a silent one does.
