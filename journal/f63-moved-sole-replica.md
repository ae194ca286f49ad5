# F63: moving the only replica under `kiroa up` stopped the cluster

**Found by.** A model-run test of operations.

**Symptom.** `up` started the node before its directory was copied. Clients ended with `stale_partition`, and the copy
went into the directory of a running node.

**Cause.** A sole replica without state kept running and reported that it was empty.

**Fix.** If its earlier credentials are revoked and its directory has neither a manifest nor a marker, it exits with
78 before it writes, and `up` retries. The manual asks for a copy under another name, since a start cannot tell that a
copy is in progress.

**Tests.** `moved_sole_replica_writes_nothing_until_its_directory_has_followed`.

**Cost.** After a key revocation, a sole replica that loses its disk exits with that error, so clients time out
instead of getting `stale_partition`.
