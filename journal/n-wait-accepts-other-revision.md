# `kiroa cluster wait` confirmed a revocation that no node had

- **Found by** a model-run review of the operator's tools, and then reproduced.
- **Symptom.** After `credentials revoke` in an older copy of the cluster directory, `wait` succeeded although the nodes lacked the change.
- **Cause.** It compared only revisions. Each copy counts its own, so an equal or higher one can lack the revocation.
- **Fix.** Nodes report `kiroa_config_digest`, over the node names and credential records of the loaded file. `wait` requires that
  of the directory's current file. Addresses and tuning are left out, because they can be edited for one host.
- **Test.** `wait_fails_if_the_nodes_have_an_equal_or_higher_revision_without_the_revocation`.
- **Cost.** `wait` fails on an outdated bundle, where it used to succeed.
