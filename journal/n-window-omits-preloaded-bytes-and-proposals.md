# The window missed the size of preloaded blocks and the slices of proposals

- **Found by** a model-run test of the core, and a model's reading of the window.
- **Symptom.** Twelve preloaded blocks of 63 MiB started within a window of 448 MiB. Sixteen proposals of 256 slices
  started together, which can overflow a link's queue of 4,096 messages.
- **Cause.** A reference to a batch states no size, and the window used an estimate. Proposals had no window.
- **Fix.** A preloaded block counts as 64 MiB until shards have confirmed its size. Proposals have their own
  1,024 slices, which they leave when they execute or 1 s after their start.
- **Tests.** `final_preloaded_blocks_stay_within_the_pipeline_bytes`, whose blocks had wrongly stayed proposals and are
  now final, and `unexecuted_proposals_are_bounded_in_slices`. Both fail without the fix.
- **Cost.** At most seven unconfirmed preloaded blocks start at once. With `pipeline_bytes` of 64 MiB or less, preloaded
  blocks do not overlap.
- **Failed attempt.** The first window held every unexecuted proposal. A model-run test of that fix filled it with descendants
  of a proposal that had lost a batch, so no rival started. Now a proposal that waits for its parent takes no room from one
  that does not, and none stays for over 1 s: `proposals_that_cannot_execute_leave_the_window`.
