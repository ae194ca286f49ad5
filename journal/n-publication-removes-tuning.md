# A publication removed the halt height

**Found by.** A model-run test of the operator's procedures.

**Symptom.** After a key rotation and a restart, a halted cluster committed again. Nothing had reported the loss of the
setting.

**Cause.** The manual said to edit the hosts' `cluster.toml`, which every publication replaces. No command brought
tuning from the original directory to the bundles.

**Fix.** Tuning is edited in the original directory, and `kiroa cluster update` writes it to the bundles. Nodes report
the tuning that they started with, and `kiroa cluster wait` fails with both lists while it differs from the directory's.
An edit of a host's copy is still replaced, but `wait` then names it before a restart drops it.

**Tests.** `update_puts_a_halt_height_into_the_bundles_and_later_changes_keep_it`,
`wait_names_a_halt_height_that_the_directory_lacks`.

**Cost.** `wait` fails until every node has restarted with a changed halt height; [other differences](n-wait-with-per-host-tuning.md) are only printed.
