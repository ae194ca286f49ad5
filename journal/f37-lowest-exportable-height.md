# F37: the lowest height that an export named could not be exported

- **Found by** a model-run test of backups.
- **Symptom.** `height 1 is not retained; the lowest is 343`, then `height 343 is not retained; the lowest is
  361`.
- **Cause.** The error described only the partition that failed first.
- **Fix.** It names the lowest height that every exported partition retains, and ignores a replica that lags
  below it.
- **Tests.** `lowest_height_is_retained_by_every_exported_partition`, `lowest_height_that_an_export_names_can_be_exported`.
- **Cost.** None.
