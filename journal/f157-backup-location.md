# An old bundle claimed a new location, and an S3 prefix was percent-encoded

- **Found by** model-run tests of the manual and the libraries. A backup that reached no node wrote a `head` of its history. `s3://bucket/chain~1` wrote to `chain%7E1`.
- **Cause.** `head` was written at the start, to show that the location is writable. `Path::from` encodes.
- **Fix.** The lock shows that now, and has no history. `head` precedes the first log object. A prefix is literal, unless objects exist at its encoded form.
- **Rejected.** Moving existing objects would break the last release, and preferring the literal form would let an old copy hide a running backup.
- **Tests.** `bundle_of_a_cluster_that_does_not_answer_claims_no_location`, `prefix_has_the_form_of_its_backup_and_a_new_one_is_literal_from_protocol_7_on`.
- **Cost.** Release 71430b70 does not find a backup that a later one has begun at such a prefix, which [hid one](n-released-backup-hides-literal-prefix.md).
