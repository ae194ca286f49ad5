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

**Cost.** One more kind of file in format 3. The kept files are not scrubbed, and a refused `export --height` names
the start of the log as the lowest height, although the kept blocks export too.
