# A damaged `cluster.toml` undid a revocation

**Found by.** A model-run test of the fixes of F38 and F40.

**Symptom.** With one changed digit, a client, or a node without stored revocations, accepted a revoked key. A raised
digit revoked a healthy replica, or made nodes refuse every later revision. After `cluster remove` of an earlier
build, running nodes refused the file and so every later revocation.

**Cause.** The file had no checksum. The earlier `remove` deletes the node's record, which looked like a lost revocation.

**Fix.** The first line is a checksum of the parsed `revision` and `[credentials]`, which nodes and both clients verify.
It is a comment, so earlier builds read the file, and a file without it is accepted. A node keeps the loaded
revocation of a removed node whose record is gone, and revoking a removed node revokes every generation.

**Rejected.** A checksum of the hosts, and a required final newline: both refuse files that were edited by hand, and
neither protects a revocation.

**Tests.** `flipped_bit_changes_no_revision_and_no_revocation`,
`edits_of_tuning_addresses_and_formatting_keep_the_file_valid`,
`removal_that_deleted_the_record_holds_back_no_later_revocation`,
`test_client_refuses_a_file_whose_revocation_is_damaged`.

**Cost.** A file that an earlier build wrote has no checksum until its next change.
