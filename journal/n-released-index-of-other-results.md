# An upgraded gateway keeps an index of other results

- **Found by** a model-run test of the clients.
- **Symptom.** `71430b70` had continued an index on a cluster that was rebuilt with other rules. After the upgrade, the gateway still reported 10 where the cluster had 1,010.
- **Cause.** [A start](f141-index-of-other-results.md) compared only the last headers. That suffices for an index that was checked at each start, but that release compared only the lineage.
- **Fix.** The start compares the stored header of every height that has no numbered write, 32 at a time. It does so before any write, also if a stripe was moved away.
- **Rejected.** A binary search: the wrong heights can be any range, with right ones before and after it.
- **Test.** `index_that_the_last_release_continued_after_other_results_is_refused`.
- **Cost.** The first start after the upgrade makes one request for each height. A restored cluster has no header below its base, so those heights are not compared.
