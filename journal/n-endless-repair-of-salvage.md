# A paged replica repaired an intact `salvage` file forever

**Found by** a model-run test of the fixes for damage. After one repair of its log, a paged replica rewrote its whole state at every scrub pass. `71430b70` did the same.

**Cause.** The scrubber compares the file with the list in memory. That list kept each block's `bucket_hashes`, which the file does not store, so the two never matched.

**Fix.** A block loses that field when it is salvaged; it is never replayed.

**Test.** `salvaged_block_with_bucket_hashes_equals_its_stored_form`.
