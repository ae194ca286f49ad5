# A resumed base had parts of two chains

- **Found by** a model-run test of the operator's tools. A part was ahead of the log when old disks made the cluster commit other blocks. The base was completed, and did not restore.
- **Cause.** A part has the heights of its segments, but not their headers.
- **Fix.** None of its own: the check before a base's completion now fails, and the base is discarded with a warning and written again. The log has only the cluster's chain, so the backup continues.
- **Rejected.** Extending the log before each part writes a log object each second, and stops a backup that has nothing wrong in its log.
- **Test.** `base_without_its_root_is_never_completed`, with a forged part instead of a rollback.
- **Cost.** The base waits until the cluster has reached its highest segment again, and one `--once` fails.
