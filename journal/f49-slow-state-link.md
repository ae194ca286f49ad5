# F49: one block never committed on a slow link to a state node

- **Found by** a model-run stress test.
- **Symptom.** At 10 Mbit/s, a block of 3.5 MB caused 117 MB of traffic and no commit.
- **Cause.** Shards repeated a read every second and the coordinator retried every 8 s, although the first
  copies were still queued.
- **Fix.** A machine sees the bulk data in transit on its links. A shard repeats no read to a replica while the
  request or a fragmented reply is in transit, and reports its oldest transfer unless a majority of that
  partition is idle. The retry timeout restarts while data moves that was queued before the last change. A
  transfer counts only from its first acknowledgement: counting it from the start delayed recovery from dropped
  data, which a cadence test showed.
- **Tests.** `blocks_commit_on_slow_links_with_few_repeated_reads`,
  `retry_waits_for_a_transfer_that_began_before_the_last_change`.
- **Cost.** One field of the shard status. A retry that is needed waits for an older transfer. Below about 2
  Mbit/s a fragment takes over 1 s, and retries depend on the backoff again. Replies below 256 KiB do not count
  as in transit.
