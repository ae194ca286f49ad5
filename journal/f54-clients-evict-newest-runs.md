# F54: the clients evicted the runs of their newest proposal

- **Found by** a model-run test of the clients.
- **Symptom.** After 1 GiB of abandoned proposals at one height, no client could supply a run of the next one.
- **Cause.** At their bound, both clients evicted from the highest height, in the order of addresses or
  digests.
- **Fix.** They evict the oldest block or run of the height that holds the most bytes.
- **Tests.** `abandoned_proposals_are_evicted_before_later_blocks`, and the Python test of the same name.
- **Cost.** None.
