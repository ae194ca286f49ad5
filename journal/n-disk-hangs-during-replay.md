# A disk that hung during a replay kept its vote

- **Found by** a model-run test of the core, on the release program of `71430b70`.
- **Symptom.** A demoted replica returned, was promoted at once, and its disk hung while it replayed the fetched blocks. It stayed `voting`, over 150 blocks behind, and the status called the partition redundant.
- **Cause.** A replay may take any time, so `Log::is_stalled` ignored it, and no probe ran. An empty voter has no `Log` at all.
- **Fix.** [One measure of progress](f125-voters-are-judged-by-progress.md). A replay advances while its log grows.
- **Test.** `replica_is_not_ready_during_its_replay_and_is_stalled_if_that_hangs`, and the second case of `replica_whose_reads_replay_or_load_hang_is_demoted_so_that_a_second_one_may_restart`.
