# An interleaved block never got `behind_client`

- **Found by** a model-run test of the API.
- **Symptom.** After a cluster lost acknowledged blocks, a feeder's next block timed out again and again.
- **Cause.** The block waited for its lost predecessor, and only the machine compares `acknowledged_height`.
- **Fix.** A block whose `acknowledged_height` is above the committed height goes to the machine, which confirms its epoch
  and refuses it.
- **Test.** `interleaved_block_above_lost_blocks_gets_behind_client`.
- **Cost.** None.

## The permits that streams share

A review suspected a deadlock: all streams share 256 MiB of permits for requests in the machine, and a block that others
wait for may need some. There is none. A block takes its permit only after its predecessor has gone to the machine. The
machine answers every request within the request timeout, which frees the permit, and the simulator's rule `responses`
checks that. The semaphore is first in, first out, and a stream waits with one block at a time. So a resubmission waits for
about one request timeout for each 256 MiB that is held or queued before it.
