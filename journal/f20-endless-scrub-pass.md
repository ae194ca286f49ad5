# F20: a scrub pass never ended under load

**Found by.** A model-run test of storage.

**Symptom.** At 9.6 MB/s of log no pass completed, so a damaged `identity` stayed and the restart failed.

**Cause.** Each step read the log's current end, which moved faster than the cursor.

**Fix.** The cursor holds the end of the log from when its log stage began, which also bounds the stage of the
spares.

**Tests.** `pass_ends_while_the_log_grows_faster_than_it_is_checked`.

**Cost.** None.
