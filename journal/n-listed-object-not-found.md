# A store's "not found" made a backup discard intact objects

- **Found by** reading the backup's code, in a model-run test of the operator's tools.
- **Cause.** A listed object that a read did not find counted as damaged. The writer then quarantined its log from the end, object by object, or deleted a base with its parts.
- **Fix.** Only the writer removes objects, so for it that answer is an error of the store. It repeats the step, and only a listing shows a loss.
  The log's end and a base's index are also read twice before they count as damaged.
- **Rejected.** For a restore the answer stays damage: the object may have expired since its listing, and other bases must remain usable.
- **Test.** `listed_index_that_is_not_found_is_no_damage_to_the_writer`, for the read that the log's end shares. No test has a server that lists an object and answers 404.
- **Cost.** If the store never returns a base's index, the operator must delete it. [Other objects](n-backup-keeps-unreadable-base.md) are replaced.
