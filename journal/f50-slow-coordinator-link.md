# F50: a backlog of whole blocks on slow coordinator links committed nothing

- **Found by** a model-run stress test.
- **Symptom.** At 100 Mbit/s the links carried five times the file, and no block committed.
- **Cause.** Every arriving or resubmitted block was forwarded, so the lowest block's programs waited behind 256
  MiB and its attempt was retried.
- **Fix.** A link with 16 MiB pending gets no run of an arriving block. With 32 MiB on every link, no attempt
  but the lowest adds runs. Retries wait for transfers, as for F49.
- **Tests.** `blocks_commit_on_slow_links_with_few_repeated_reads` covers the retries. The two bounds on bytes
  have `links_that_deliver_nothing_hold_at_most_two_of_four_large_blocks`.
- **Cost.** Behind a full link, a block's verification starts with its attempt instead of during its upload.
