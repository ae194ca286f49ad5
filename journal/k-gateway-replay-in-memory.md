# A gateway that builds its index on a restored cluster holds the whole state in memory

- **Found by** a model-run review of [that feature](f143-gateway-after-restore.md).
- **Cause.** Proofs need the state root of every block below the base. The gateway took them from the reference executor, which holds every record, and kept a header for each height.
- **Fix.** `PagedReference` keeps the records in pages of 4 KiB of an unnamed file, and only the tree above them in memory. It loads the genesis in passes of 4 million records. The headers go to a second such file.
- **Rejected.** The header hashes in `blocks.bin.checksums` may be lost, and nothing confirms them. Tree nodes in a database would cost about nine random writes for each payment.
- **Tests.** `results_equal_those_in_memory_with_a_tenth_of_the_records_bytes` and `restore_brings_back_the_state_the_blocks_and_the_index`.
- **Result.** With 12 million accounts and 200,000 payments, the replay peaks at 207 MB instead of 1,235 MB. It took 51 s instead of 20, in one run each on four overloaded cores.
- **Cost.** An update hashes its whole page, about 70 records instead of 6. Each pass derives the whole genesis. Memory still grows by about 2 bytes for each record.
