# F33: `replica.retained_version_count` above 255 had no effect

- **Found by** a model-run test of request histories.
- **Symptom.** With the setting at 1,000, a query 300 heights back got `not_retained`.
- **Cause.** The coordinator took the version from its 256 recent headers.
- **Fix.** It asks a replica for an older header first, within the same request timeout.
- **Test.** `records_below_the_recent_headers_are_queried_at_the_header_that_a_replica_returns`.
- **Cost.** Such a query takes one more round trip, whose reply includes the height's receipts.
