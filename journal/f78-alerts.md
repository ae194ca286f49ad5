# F78: three alerts disagreed with their conditions

**Found by.** Model-run tests of operations and of the tools.

**Symptom.** Damage found at a start raised no alert. `KiroaNoCommits` was silent with every coordinator down.
`KiroaSlowCommits` fired at a p99 of 277 ms.

**Cause.** Only a loaded state counted damage. The commit counter has no series without a coordinator. The quantile was
interpolated between 256 and 512 ms.

**Fix.** A quarantine counts as found damage. Prometheus sees no increase that precedes the first scrape, so the alert
also uses the new gauge `kiroa_quarantined_files`. `KiroaNoCommits` also fires without the series. The histograms have a
bucket at 300 ms.

**Tests.** `damage_at_a_start_is_reported_until_its_files_are_deleted`,
`threshold_of_the_slow_commit_alert_is_a_bucket_bound`, and three cases in `monitoring/alerts_test.yml`.

**Cost.** One directory listing for each scrape, and one more bucket.
