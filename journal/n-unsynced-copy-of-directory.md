# A node acknowledged blocks on copied files that were not synced

**Found by.** A model-run test of the operator's procedures, with power losses on a loop device.

**Symptom.** After a sole replica's move, or a start from bundles that `rsync` had copied, a power loss within the kernel's
write-back time left `identity`, `manifest` or the checkpoint empty. The acknowledged blocks were lost.

**Cause.** A start synced only the directory and the last log segment, and relied on the other files after reading them.

**Fix.** It syncs every file of the state before it uses any. Every node also syncs `cluster.toml`, its credentials, its revocations and their
directories when it starts or reloads. `syncfs` was
rejected, because it waits for every other writer on the volume.

**Test.** `unsynced_copy_of_a_directory_survives_a_power_loss_after_its_start_p3`. No test in the suite covers the cluster
directory, which has no simulated disk.

**Cost.** One sync for each file at a start, which writes nothing if the file is clean.
