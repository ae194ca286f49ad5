# A flipped bit in a list of tables rejects committed payments

- **Found by** a model-run test of the gateway. `71430b70` has it too.
- **Symptom.** After one bit of a table's id had flipped in a compacted stripe, 141 of 2,000 committed payments were `rejected` with `nonce_used`. Another flip ended the gateway with a panic.
- **Cause.** `lsm-tree` 3.1.14 stores a checksum of its manifest but does not verify it, and deletes a table that the manifest omits. After a compaction, the [numbered keys](f140-index-with-a-gap.md) are all in one table.
- **Fix.** Before a database is opened, each manifest is compared with its checksum. The error names the file, and nothing is changed.
- **Limit.** A stripe that an earlier build opened with such damage has lost the table, and has a valid manifest again.
- **Test.** `store_with_a_flipped_bit_in_a_manifest_is_refused_unchanged`.
