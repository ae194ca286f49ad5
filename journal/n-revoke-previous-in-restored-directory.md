# `revoke --previous` revoked nothing in a restored cluster directory

**Found by.** A model-run test of the operator's tools.

**Symptom.** The directory was restored from before a rotation, with the current `cluster.toml`. `revoke --previous admin` succeeded,
and the old key still committed blocks.

**Cause.** The command revoked the generations below the directory's certificate, which was the old one.

**Fix.** It fails unless that certificate has the latest generation, and says to rotate first. Revoking by `cluster.toml` alone was
rejected: an interrupted rotation leaves the same files, and its holder has only the old key.

**Test.** `revocation_of_previous_keys_fails_if_the_directory_lacks_the_latest_certificate`.

**Cost.** One more rotation in such a directory.
