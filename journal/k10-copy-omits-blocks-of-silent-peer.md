# K10: a copy omitted the old blocks that only a silent peer had

**Found by** a model-run review of [the fix for a transfer that waited for a hung peer](snapshot-transfer-waits-for-hung-peer.md), whose cost it was.

**Symptom.** A replica copied a state while the only peer with some retained blocks was silent for 2.5 s. The state was complete, but those receipts depended on that peer for good.

**Cause.** The transfer must not wait, because commits may need the replica, and nothing asked again after it.

**Fix.** The transfer records the heights that it has skipped without every peer's answer. The loaded replica asks each peer for them once a second until that peer has answered, and
retains each block whose header equals its own in a file, like a restored one. The blocks are listed in `salvage` only once they have arrived, so a gap is never reported as damage or as retained.

**Rejected.** Listing the gap in `salvage` as lost blocks, which would survive a restart. Usually no peer has those blocks, so most transfers beside a stopped peer would raise the damage alert, and
other transfers and exports would take them for retained. Deriving the gap at each start: with retention by time or size, a replica cannot tell omitted blocks from those that it has expired, and would fetch those again.

**Second fix.** The gap was only in memory, so a restart forgot it, and only its last 16,384 blocks were fetched, because each became a file. The receiver now writes every skipped range
to `salvage`, apart from the lost blocks, and the range stays there until each peer has answered for it. That replaced the transfer's own list of incomplete polls. A child of a split also
asks its parents. The blocks of one answer share a file.

**Tests.** `replaced_replica_fetches_the_blocks_of_a_silent_peer_once_it_answers`, `replaced_replica_fetches_the_blocks_of_a_silent_peer_after_a_restart` and
`replaced_replica_stores_any_number_of_omitted_blocks_in_few_files`.

**Cost.** One small request a second to a silent peer, and one to each peer after a transfer that has skipped blocks. `salvage` has version 2, and is rewritten for each answer.
The fix [needs a start under protocol 7](salvage-version-2-prevents-going-back.md).
