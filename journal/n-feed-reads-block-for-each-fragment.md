# Subscribers stalled on one large block

**Found by.** A model-run test of the clients.

**Symptom.** On loopback, none of 8 subscribers got a block with 63 MB of changes within 120 s.

**Cause.** The replica read, encoded and hashed the whole block for each fragment. The clients took that time for a slow link, so their fragments stayed small.

**Fix.** The node keeps a fragmented block for 30 s, by log epoch and height. A first fragment still comes from the log.

**Tests.** `test_replica_does_not_read_a_block_again_for_each_fragment`, `block_is_kept_for_its_log_epoch_until_its_eviction_or_expiry`.

**Cost.** A replica holds its newest fragmented block, and up to 128 MiB of others. Subscribers whose current blocks exceed that together evict each other.
