# F80: invalid tuning, a revoked admin and an older file were mishandled

**Found by.** Model-run tests of operations and of the operator's tools.

**Symptom.** A misspelled tuning key passed `cluster wait` and stopped the node at its next start. `wait` and `status`
failed after `revoke admin`. `up` started a removed node from an older file.

**Cause.** The reload and the editor did not parse the tuning. The client chose its role by a file's existence. `up`
lacked the nodes' check for a successor.

**Fix.** Both check the tuning. `wait` and `status` use the query key if the admin's is revoked. `up` uses
`Cluster::open_successor`.

**Tests.** `unknown_tuning_fails_the_reload_and_every_change`,
`wait_and_status_use_the_query_key_after_the_admin_is_revoked`,
`removal_waits_for_no_lookup_and_an_older_file_does_not_undo_it`.

**Cost.** None.
