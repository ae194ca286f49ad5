# K25: a repair dropped intact blocks, and old headers stayed damaged

**Found by.** A documented limit, listed by a model-run review.

**Symptom.** One flipped bit in the log removed every retained block up to that segment's end, which with one
replica had no other source. Old headers that no peer had stayed damaged although the log held them.

**Cause.** Recovery needs a log without a gap, so the repair moved its start past the damage and deleted the files
before it. Headers were requested only from peers.

**Fix.** Those files stay until the retention policy ends them, and the file `salvage` lists their committed blocks
from the index in memory. Reads fall back to it, and only a block whose own sectors are damaged is lost; peers
still serve that one. No start depends on these files. Headers of retained blocks are restored from the log. A
header that neither a log nor a peer has is gone: other partitions have the header, but not this partition's root
at its height.

**Tests.** `repair_of_the_log_loses_only_the_damaged_block_until_the_others_expire`,
`power_loss_at_every_operation_of_a_repair_leaves_the_damage_or_every_other_block`,
`old_headers_are_restored_from_the_retained_log_without_a_peer`.

**Second fix.** The damaged block stayed lost on that replica, so repairs of all replicas in turn could lose its receipts, and a
refused `export --height` named the start of the log. Each pass now reads the salvaged blocks. The replica requests the unreadable
ones from its peers in turn, and stores each in a file `block-HEIGHT` if its header equals the replica's own. Rewriting the
damaged sectors was rejected: a peer's record can have another length, and the sector may be bad. A missing segment no longer
counts as expired. The export reads the salvaged blocks before it names a height. Without a peer, the block's receipts and write
set are in no other file, and only their digests remain.

**Tests.** `lost_block_is_restored_only_with_its_own_header_and_expires_with_its_segment`,
`repaired_replicas_restore_every_lost_block_that_a_peer_has`, `refused_export_names_the_lowest_height_above_a_lost_block`.

**Cost.** Two more kinds of file in format 3. A block that no peer has costs one request a second until it expires.

A model-run test of the core then found that later damage in the salvaged files was neither counted nor named. A pass now does
both, until the block is restored or expires: `damage_in_a_salvaged_segment_is_counted_once_and_named_until_its_repair`.
