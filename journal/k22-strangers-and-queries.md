# K22: what strangers and query clients can still do

**Found by** a model-run review of the resources that they share with blocks and peers.

**How it showed.** In unit tests only. Once as many addresses as the budget had one handshake each, every new connection evicted that of the highest address, so strangers could lock out a peer or admin there. A query client could leave 64 feed responses of any size unread: 4 GiB with the ledger, and 100 GiB with the largest blocks of another runtime.

**Cause.** A tie between groups was decided by their keys, and a feed response had the weight of a 2 MiB one.

**Fix.** The oldest of equal groups loses. A response adds its size to its client's limit.

**Tests.** `newest_connection_outlasts_older_groups_of_its_size`, `unread_responses_of_one_client_are_bounded_in_bytes`.

**Not changed.** A proof's lock and the query replies on a replica's link are bounded by the 2,048 running keys, so they delay blocks but cannot stop them. That delay remains a known issue.

**Cost.** A client with many stalled subscribers of large blocks gets `busy` sooner.
