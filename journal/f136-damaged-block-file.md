# One flipped bit in `blocks.bin` deletes blocks or replays another chain

This entry has the design for the block file; F137, F138 and F139 refer to it.

- **Found by** a model-run test of the gateway and sequencer.
- **Symptom.** In a rebuild, a flipped bit in a batch length made the sequencer truncate the file there. One in a signature was replayed. Either way 2 of 20 committed payments remained.
- **Cause.** The file has no checksum. Any block that reached the end of the file counted as an interrupted append, and blocks were committed while the file was still being read.
- **Fix.** The format is fixed, so `blocks.bin.checksums` has each block's end offset and hash, synced after the block and before its submission, and its header hash and rules
  version. A start checks all uncommitted blocks before it writes or commits anything. It removes only bytes after the last recorded block, and keeps them.
- **Without checksums**, as in a file of the last release or a rebuild from `blocks.bin` alone, the contents are the evidence. The mempool admits only valid
  signatures, so an invalid one is damage. A damaged length contradicts the lengths around it, and an interrupted append does not.
- **Same mistake.** A history page checked the id, which excludes the signatures. It now verifies them.
- **Rejected.**
  - Checksums inside the blocks, as a pseudo-transaction: every count, index and receipt would change.
  - Refusing a file without checksums: a rebuild from `blocks.bin` alone is documented.
  - Checking while replaying: after a refusal at block 5, the next start has 4 recorded blocks, and takes block 5 for an interrupted append.
  - Exempting one unrecorded block from the signature check, for the tests that append one: those tests would then depend on where a stop fell.
- **Limit.** Without checksums, nothing shows damage to a fee recipient or a timestamp, or lost last blocks. A higher batch count in the last block looks like an interrupted append; its bytes are kept.
- **Tests.** `flipped_bit_or_truncation_of_either_file_gives_the_same_chain_or_a_refusal`, `flipped_bit_in_a_length_or_transaction_is_refused_without_checksums`,
  `rebuild_refuses_a_damaged_signature_and_keeps_the_file`, `history_and_proof_name_a_block_file_with_a_flipped_bit`.
- **Changed tests.** `Devnet::append_block` appended a block with forged transactions, which is now damage. It commits the block with `kiroa submit`; the assertions are
  unchanged. The two unit tests of the log were rewritten for the new interface.
- **Cost.** A second sync and 128 bytes for each block. With the calls of F144, the median of 150 sequential payments went from 55.5–56.2 to 57.7–58.1 ms (three alternating
  runs on a shared machine, an optimized debug build against the released one). The first start hashes the whole file. A rebuild reads it twice. A page verifies up to 1,000 signatures.
