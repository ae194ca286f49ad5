# K40, K6: the simulated operator and its tests had become weaker

**Found by** a model-run review of the tests.

**How it showed.** Two of three variants of the foreign-disk regression were lost when its seeds became a scenario. The operator also never trusted a disk with an unused token, which hid [K6](k06-trust-disk-checks-no-peer.md).

**Fix.** The variants with an old copy and with a foreign copy of the replica's own disk are scenarios too. The operator now passes `--trust-disk` whatever tokens exist.

**Tests.** `disk_error_after_recovery_from_a_foreign_disk_keeps_the_state`, `disk_error_after_recovery_from_a_foreign_copy_of_the_own_disk_keeps_the_state`.

**Cost.** None.
