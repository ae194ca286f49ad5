# The gateway accepts an index of other results or another genesis

- **Found by** a model-run test of the gateway.
- **Symptom.** It reported 10 where the cluster had 1,010, and balances of accounts that only another genesis had.
- **Cause.** A start compared the lineage, which covers no result. If one stripe lacked the genesis, it compared nothing, and imported over what was there.
- **Fix.** Each stripe stores the header hash of its highest block, and a start compares every stripe with the cluster. An old index is compared by its stored header. A stripe
  without a complete genesis is emptied, and so are the rejections if no stripe has one.
- **Rejected.** Comparing only the header: two schedules can differ in earlier statuses and end with equal roots.
- **Tests.** `index_of_other_results_is_refused`, `interrupted_import_leaves_nothing_for_another_genesis`.
- **Cost.** The end of an import is synced.
