# The testers' scripts at 35b3bfb5

A model-run check, by an author of none of the fixes, of the scripts of known and earlier bugs that failed or ended in a set-up error on a release build of `35b3bfb5`.
None shows a new bug. It leaves out the failures of F20, F46 and F47.

| id | script | result | verdict | evidence |
|---|---|---|---|---|
| F59 | `unreadable_sector_exits_at_every_start.py` | set-up error | outdated script | It required a quarantine, but a start now [repairs a segment file](k1-different-damage-at-a-start.md). The copy passes 3 of 3 with and without `--log`. With `--log`, `d1c0908` exits at all 5 starts. |
| F64 | `one_of_two_replicas_is_never_refilled.py` | set-up error | outdated script | The same cause. The copy passes 3 of 3 with and without `--log`. With `--log`, `d1c0908` commits nothing, even after `kiroa recover`. |
| F114 | `backup_never_completes_upload_longer_than_30_seconds.py` | set-up error | outdated S3 mock | The mock answered HeadObject with 501. The backup sends it because [a listing may be incomplete](n-incomplete-listing-deletes-base.md). The copy passes 3 of 3, with 18 MB in 49 s; `71430b70` aborts 3 uploads and has no base after 100 s. |
| F157 | `s3_prefix_is_percent_encoded.py` | set-up error | outdated S3 mock | The same cause. The copy passes 3 of 3; `71430b70` writes `z%C3%BCrich/chain%7E1/head`. |
| K13 | `migrated_directory_takes_other_rules.py` | set-up error | fixed | `KIROA_3E42CAD` was unset. With it, the unchanged script passes 3 of 3; `71430b70` acknowledges 21 wrong header hashes. |
| F126 | `restarted_paged_replica_never_catches_up.py` | fails | [open](f126-restarted-paged-replica-lags.md) | The lag grew from 35 to 147 blocks in 102 s. The README and [known issues](../docs/known-issues.md#memory-and-overload) state it. |
| K19 | `lagging_replica_exceeds_memory_limit.py --large-block` | fails | open | It peaked at 374 MiB with a limit of 224. [Operations](../docs/operations.md#memory) allows 600 bytes more for each change of one block, here 858 MiB. The README and known issues state the excess. |
| K19 | `lagging_replica_exceeds_memory_limit.py` | fails | open, within the same bound | It peaked at 235 and 231 MiB with a limit of 224; `76f4faac` at 228. Its blocks have about 120,000 changes, which allows 69 MiB more. While the lag grew from 30 to 351 blocks, samples of resident memory stayed between 198 and 214 MiB, and the peak rose from 221 to 231. Longer runs were not made. |
| K8 | `sole_replica_loses_blocks_of_deleted_log_file.py` | fails | inherent | The start is refused with status 78, and advises a restore. [Storage](../docs/storage.md#scrubbing) states both windows. |
| K17 | `k17_power_loss_with_one_host_down_stops_commits.py` | fails | inherent | One voter is silent, and the others have restarted before its demotion. [Protocol](../docs/protocol.md#what-remains-inherent) states that wait, and names a power cut. |
| K18 | `k18_returned_replica_cannot_replace_lost_voter.py` | fails | inherent | The returned replica is no voter, so there is no quorum. The same list states that wait. |
| K30 | `k30_thief_of_issuer_key_takes_authority.py` | fails | a ledger rule | [Administration](../docs/administration.md#change-an-existing-chain) states that the thief of asset 0's issuer key can take the authority. |
| K33 | `k33_exchange_avoids_minimum_fee.py` | fails | a ledger rule | [Administration](../docs/administration.md#exchange-assets-atomically) states that each leg costs the minimum of the fee's asset. |

Each script that fails passed one run with `--control`. K19 has one control for both forms.

## Changes

### F59 and F64

The check of the set-up also accepts the log line of a repair. That alone would no longer test the quarantine and the copy of a peer's state, which F64 is about.
So `--log` damages the first log file, which a start cannot repair, and still requires the quarantine. Run both forms.

Both bugs were fixed before `71430b70`, which passes both forms. `d1c0908` has no segment files, so only `--log` runs on it.

In both scripts:

```diff
+import sys
+IS_LOG = "--log" in sys.argv
+EXPECTED_MESSAGES = ["moving the damaged files aside"] + ["repaired the damaged segments"] * (not IS_LOG)
```

In `storage/unreadable_sector_exits_at_every_start.py`:

```diff
-    path, offset = locate_checkpoint_byte(cluster.get_data_directory(NODE), OFFSET)
+    directory = cluster.get_data_directory(NODE)
+    path, offset = (min(directory.glob("log-*")), 4200) if IS_LOG else locate_checkpoint_byte(directory, OFFSET)
@@
-            if "moving the damaged files aside" not in cluster.read_log(NODE):
+            if not any(it in cluster.read_log(NODE) for it in EXPECTED_MESSAGES):
```

In `replication/one_of_two_replicas_is_never_refilled.py`:

```diff
-        segment = min(cluster.get_data_directory("state-0-1").glob("segment-*"))
+        segment = min(cluster.get_data_directory("state-0-1").glob("log-*" if IS_LOG else "segment-*"))
@@
-        if "moving the damaged files aside" not in cluster.read_log("state-0-1"):
+        if not any(it in cluster.read_log("state-0-1") for it in EXPECTED_MESSAGES):
```

### F114 and F157

The scripts are unchanged. In `limits/libraries/local_cluster.py`, the mock answers HEAD as it does GET, without the body:

```diff
-    """PutObject, GetObject and ListObjectsV2 of the bucket `bucket`, in memory."""
+    """PutObject, HeadObject, GetObject and ListObjectsV2 of the bucket `bucket`, in memory."""
@@
-        self.wfile.write(body)
+        if self.command != "HEAD":
+            self.wfile.write(body)
+
+    def do_HEAD(self):
+        self.do_GET()
```
