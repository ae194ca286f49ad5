# `kiroa chaos` reported a stall on a slow disk

**Found by** repeating the tests with delays in `fsync`.

**How it showed.** With 110 ms for each `fdatasync`, `replica_faults_and_lost_disks` failed with `the cluster did not recover from a fault`, although the cluster kept pace with the blocks.

**Cause.** A fault ended only when a block committed within `--interval`. A pipeline can keep pace with a higher latency, and then no block did, even before the first fault.

**Fix.** If no block of the run has committed within the interval, only the latency above that of the fastest counts. The limit is unchanged for every other run.

**Test.** `backlog_drains_above_the_interval_only_if_no_block_was_within_it`. The tests of `kiroa chaos` now pass with that delay.

**Cost.** None. A host that cannot sustain the blocks' rate still fails the run.

**Reverted.** The rule had no upper bound: a run that was slow from its first block counted as recovered at any latency, so a regression of every block passed. It also changed a limit after a failure. A fault again ends only when a block commits within `--interval`; on a slow disk, pass a longer one.
