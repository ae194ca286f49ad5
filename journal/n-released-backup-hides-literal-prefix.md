# One run of `71430b70` hid a backup at a literal S3 prefix

- **Found by** a model-run test of the operator's tools, as a regression of [the literal prefix](f157-backup-location.md).
- **Symptom.** A backup at `s3://backups/chain~1` had heights 5 to 10. Its host went back to `71430b70` for one run, which began another at `chain%7E1`. The new program then used that one without a message, and listed only 15 to 20.
- **Cause.** The literal prefix is a new stored form, and was written under protocol 6.
- **Fix.** A new backup gets it only under protocol 7, from which no host goes back, or if a policy forbids the encoded one. A location with objects below both forms is refused with their names.
- **Tests.** `prefix_has_the_form_of_its_backup_and_a_new_one_is_literal_from_protocol_7_on`, `prefix_is_refused_if_both_forms_have_objects`.
- **Cost.** Up to two more requests at a start, only for such a prefix.
