# F5: a readmitted replica voted before its disk proved a commit

**Found by** a model-run test of replication.

**How it showed.** A block that had been retried across a shard upgrade was truncated after its acknowledgement, with one lost disk.

**Cause.** A replica voted once its watermark in memory reached the admission height. Its record could name only the old build, and the header waited for the next flush. After a crash the election found no common build, and took that for an uncommitted block.

**Fix.** The replica forces that flush, and votes only after the header is synced. A replica that joins an active epoch needs no adopted builds: the committing majority keeps the build or the header. Every load of a state voids the admission, and after a failed replacement the replica must also reach the replacement's height, which bounds all that it acknowledged.

**Test.** `p3_admitted_replica_votes_only_after_its_disk_proves_the_commit` fails without the fix. `p3_failed_replacement_ends_the_vote_and_voids_the_earlier_admission` covers the fallback to the old state. No test reaches the fallback to an empty directory.

One of the original cases needed an admission while the other partition was down, which [is unsafe](n-admission-by-another-partition.md). A variant restarts that partition first. It lost the block in 4 of 4 runs of `d1c0908`, and in 0 of 4 of `40eeb65`.

**Cost.** At most one more fsync for each admission, and one heartbeat after a load.
