# With two builds, a missing run repeated elections

- **Found by** a model-run test of the fixes of F6 and F7.
- **Symptom.** During a rolling upgrade, a manifest whose run had not arrived caused 6 to 8 elections before its
  sender got `run_unavailable`.
- **Cause.** The last shards of the block's build were suspected although they only waited for the sender. The retry
  selected the other build, which ends the epoch, and then the same happened in the other direction.
- **Fix.** While all stragglers await runs from a sender, shards of another build do not count as spare, and the last
  shards of the block's build are not suspected.
- **Test.** `run_that_its_sender_has_not_supplied_does_not_move_the_block_to_another_build`.
- **Cost.** A sender that reaches only shards of the other build must use `ForwardRun`, or submit the whole block after
  `run_unavailable`.
