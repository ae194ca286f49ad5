# A preloaded block never committed after its manifest had lost its runs

- **Found by** a model-run test of the core.
- **Symptom.** A block was proposed as a manifest, whose runs a shard's restart had lost. Every submission of the
  same block by references to preloaded batches got `run_unavailable` after 5 s.
- **Cause.** `Session::replace_block` always kept a manifest and discarded the references.
- **Fix.** The references become the session's alternative, which applies once an attempt has ended without a run.
  The manifest then is the alternative, so its sender gets no error about batches that it did not name. An
  attempt of the manifest does not count as a failure of the batches' shard.
- **Tests.** `preloaded_batches_replace_a_manifest_whose_runs_are_lost`.
- **Cost.** None. If both the runs and a batch are missing, the error is still `run_unavailable`.
