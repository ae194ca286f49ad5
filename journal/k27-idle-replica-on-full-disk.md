# K27: an idle replica on a full disk looked healthy

**Found by.** A model-run test of full disks.

**Symptom.** `kiroa status` showed a voting replica and no problem, until a write stopped the node.

**Cause.** A replica overwrites its files in turn, so only a write that needs new space fails.

**Fix.** `kiroa status` names each replica whose volume has less than a log segment free, from its metrics. The replica keeps
voting: stopping it early, or refusing its start, would end commits and exports that still work. A trial allocation was
rejected, because it takes the last space from the log.

**Test.** `replica_without_space_for_a_log_segment_is_named`, on metrics; no test fills a real volume.

**Cost.** None. A quota that `statvfs` does not report is not seen.
