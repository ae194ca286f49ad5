# F76: a refused start had already changed files

**Found by.** A model-run test of storage.

**Symptom.** With a damaged header 150 below the committed one, the node truncated its log and then exited with 78.

**Cause.** Recovery checked 64 headers before it repaired the log, and the replica 256 afterwards. An earlier
format's `identity` was also upgraded before any check.

**Fix.** Recovery checks all 256 first, and the upgrade follows it.

**Tests.** `refused_start_changes_no_file_whichever_required_header_is_damaged`,
`refused_start_does_not_upgrade_the_directory`.

**Cost.** None.
