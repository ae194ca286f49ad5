# A rebuild removed a committed last block that had a zeroed sector

- **Found by** a model-run test of [the recovery of the block log](n-block-log-recovery.md).
- **Symptom.** The checksums were copied before the last block, as the manual advises. One sector of that block was zeroed, and the rebuilt network lacked its 40 payments.
- **Cause.** Both files equal those of a power loss during the append, and only the files were consulted.
- **Fix.** The cluster differs: a block is appended only after its parent has committed. If the cluster lacks the parent, zeroed sectors count as damage, and the start is refused with the offset at which to truncate.
- **Test.** `damage_after_an_earlier_copy_of_the_checksums_is_refused`, which had left out this case.
- **Cost.** A rebuild from files that a power loss has really torn needs that truncation.
- **What remains.** A cluster that was restored at exactly the parent, or a new one if the block is the first, equals the original after a power loss. Refusing that too would need an operator after every torn append.
