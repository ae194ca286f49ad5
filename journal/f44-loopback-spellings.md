# F44: some spellings of a loopback host listened on every interface

**Found by.** A model-run test of the operator's tools.

**Symptom.** Nodes with the hosts `localhost.`, `LOCALHOST` or `::ffff:127.0.0.1` bound the wildcard address.

**Cause.** The listener did not normalize the host as the placement does.

**Fix.** Both use `normalize_host`.

**Tests.** `every_spelling_of_a_loopback_host_listens_on_it_and_a_name_on_both_families`.

**Cost.** None.
