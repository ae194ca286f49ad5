# A rescue export selected the blocks that a recovery had given up

**Found by.** A model-run test of the change that lets a recovered cluster ignore given-up blocks.

**Symptom.** Beside a disk with given-up blocks up to height 20, the export ended there without a warning, and lacked the
acknowledged blocks 11 to 15 of the recovered cluster. `recover` named height 20 as committed.

**Cause.** Both took the highest committed header of any disk, which assumes that all disks have one history.

**Fix.** Without an active coordinator, a replica whose log precedes a recovery that a peer's log follows supplies no height, header
or block, also with `--height`. `recover` may still trust it to complete a majority. Each remaining disk's watermark is also
compared with the selected logs, so a rival among their recent headers needs `--accept-data-loss`.

**What remains.** If the only survivor of a partition has given-up blocks and another partition has the recovered ones, the export
fails its check of the root. `--height` exports the last common block.

**Test.** `export_leaves_out_the_disk_with_given_up_blocks`.

**Cost.** None, except one request to each replica with `--height` and no coordinator.

For a given-up history that had a recovery of its own, see [two recovered histories](n-export-of-two-recovered-histories.md).
