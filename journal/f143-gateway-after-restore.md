# After a restore, no index can be built or continued

- **Found by** a model-run test that followed the manual.
- **Symptom.** The gateway advised a new index, and then refused to build one. An index below the restored height never started. The devnet called the chain's genesis another one.
- **Cause.** The gateway needs the header of each height, and a restored cluster has none below its base. It has no genesis digest either.
- **Fix.** The gateway executes the block file from the genesis with the reference executor, and uses those headers if the last one equals the base. That also proves the genesis,
  which `kiroa devnet` copies into a restored directory. The advice is now to move an index away. docs/gateway.md has the procedure.
- **Rejected.** Indexing during that execution, which would halve the work: a wrong genesis or file would reach the index before the base could refute it. Checking only
  the lineage would need no state in memory, but proofs need each block's state root.
- **Test.** `restore_brings_back_the_state_the_blocks_and_the_index`.
- **Cost.** Only for an index below the base: [a copy of the state on disk](k-gateway-replay-in-memory.md), and two executions of its missing blocks.
