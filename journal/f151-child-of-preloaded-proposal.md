# A child of a preloaded proposal got `batch_unavailable`

- **Found by** a model-run test of the clients, after a restart of the shard and the sole replica.
- **Cause.** Only final blocks kept their preloaded batches. After the error, the client sent the child whole, although the missing batch was the parent's.
- **Fix.** Proposals and final blocks share one preparation, which keeps the batches until their height commits and sends a manifest.
- **Cost.** A preloaded proposal stays in the client's memory, within the bound of 1 GiB on all held blocks.
- **Test.** `child_of_a_preloaded_proposal_executes_after_its_shard_and_replica_restart`.
