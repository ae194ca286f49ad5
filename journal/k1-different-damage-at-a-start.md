# K1: replicas that started with different damage emptied their partition

**Found by** a model-run review; it was a known issue with an expected-failure test.

**Symptom.** Each of three stopped replicas had a flipped bit in another segment file. All moved their files aside, although every record was intact on two.

**Cause.** A start knew only two results: the whole state, or none.

**Fix.** `DamagedDirectory` reads the manifest and the log of a refused directory, and lists the damaged buckets. The replica asks its peers for them with the
request of a running repair, and serves its own intact ones meanwhile. A peer that lacks the version in memory replays its log over the stored range. The replica
writes new segment files, and ordinary recovery adopts them only if the state has the root of its last commit. No message or stored form is new.

A peer can serve the heights from that of its file to the end of its log. So the replica asks for its committed version, and then for the version of its damaged file.

**Rejected.** Copying the peer's file: its height may be outside the replica's log. Starting with the damaged stripe paged: the replay needs the damaged bucket, and a paged
stripe never becomes resident.

**Tests.** `replicas_that_start_with_different_damaged_segments_repair_each_other` is now a normal test.
`starting_replicas_with_different_damaged_buckets_of_one_segment_repair_each_other`, `start_repairs_a_segment_from_peers_that_have_pruned_its_version`,
`start_repairs_a_segment_with_an_unreadable_sector_beside_unverified_peers`, `p1_start_keeps_its_files_if_a_peers_records_do_not_give_its_root`.
Three tests of the quarantine now damage the log, because a damaged segment is repaired.

**Second fix.** At most 64 segments were repaired, because all copies were in memory until the last had arrived. They are now written in batches of 64, and the last batch opens the
directory. Beside verified peers, more than one batch is still left to a transfer, which is cheaper. Test: `starting_replicas_repair_each_other_whatever_the_number_of_damaged_segments`.

**What remains.** A damaged log, manifest or recent header is not repaired at a start. Nor is a range whose only intact copy is outside both
versions. If that holds for a majority, the replicas keep their files and wait, and the operator needs `kiroa recover` or a backup.

**Cost.** After a failed load, the replica reads the log again and every segment file. A repair that no peer supplies delays the transfer by up to 5 s.
