# An interrupted `cluster wait` could not be repeated

- **Found by** a model-run test of membership changes. `wait` ended between `cluster.toml` and the bundles, and each repetition failed with `has revision 1`.
- **Cause.** It wrote bundles only while the directory had an incomplete change of the replicas. Any other interrupted command left the same state.
- **Fix.** If a bundle has an earlier revision than the directory, `wait` commits an empty change, which completes any interrupted one.
- **Rejected.** Only rewriting the bundles would omit the certificates that the interrupted change had not issued.
- **Test.** `wait_completes_a_revision_that_an_interruption_kept_from_a_bundle`.
