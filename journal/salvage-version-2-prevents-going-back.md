# A repair prevented a host from going back to `71430b70`

**Found by** a model-run test of upgrades, after `53db0d33`. No release has the bug.

**How it showed.** An upgraded replica repaired a flipped bit in its log before the upgrade was finalized. `71430b70` then exited with `salvage has format version 2, but this build reads version 1`.

**Cause.** Every write of `salvage` used version 2, which adds the [skipped heights and their pack files](k10-copy-omits-blocks-of-silent-peer.md).

**Fix.** A list without either is written in version 1, and a transfer records skipped heights only under directory format 5. Pack files are written only for recorded heights.

**Rejected.** Appending the new fields to version 1, whose decoder ignores trailing bytes. The earlier build would report every packed block as damaged, and never remove the pack files.

**Test.** `repair_and_transfer_write_salvage_in_version_1_while_the_cluster_uses_protocol_6`.

**Cost.** Until its first start under protocol 7, a replica does not ask again for the blocks that its transfer has skipped, as in `71430b70`.
