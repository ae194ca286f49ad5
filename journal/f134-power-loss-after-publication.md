# A power loss after a publication left empty files

- **Found by** a model-run test of operations. On ext4 with `noauto_da_alloc`, every host had an empty `cluster.toml`, and no node started.
- **Cause.** The manual's `rsync` renamed files that it had not synced. A node syncs them only at its next reload, and one that is down never does.
- **Fix.** The command has `--fsync`, so each file is the old one or the new one. An operator's script must add that flag.
- **Rejected.** A node's own copy of the last valid files would let it start with revoked keys.
- **Test.** `test_power_loss_after_a_publication_leaves_whole_files` runs the manual's command on a loop device. It skips without the permission to mount.
