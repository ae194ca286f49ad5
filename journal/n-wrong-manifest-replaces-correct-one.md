# A manifest with a wrong transaction count replaced a correct one

- **Found by** a model-run test of the core.
- **Symptom.** A queued final block whose runs were on every shard got `run_unavailable`, and a rival could take its height.
- **Cause.** The block hash does not cover a whole batch's count, and any later manifest with that hash replaced the runs.
- **Fix.** Until shards confirm a block, a resubmission with other runs is only an alternative, which applies after
  an attempt lacked one of the present runs. Two manifests with different totals take turns.
- **Test.** `contradicting_manifests_take_turns_until_shards_confirm_one`.
- **Cost.** A queued block that is resubmitted with another cut first spends one attempt on its old runs. Only the
  latest alternative is kept, so a correct manifest between two wrong ones must be sent again.
