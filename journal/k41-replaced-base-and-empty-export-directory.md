# `restore --list` failed on a replaced base, and an export left a directory

- **Found by** an independent check. A base that lost its only part was replaced, but its index stayed. An interrupted `export --split` left an empty directory.
- **Cause.** Only the retention deleted indexes. The export created its directory first.
- **Fix.** The backup deletes an unusable base once another one covers its height. The export creates its unnamed files in the nearest existing directory, and its own at the end.
- **Rejected.** Ignoring the damage in `--list` would hide it where no backup runs. A signal handler would not cover a kill.
- **Tests.** `single_run_replaces_a_damaged_base_and_the_list_succeeds_again`, `failed_split_export_leaves_no_directory`.
