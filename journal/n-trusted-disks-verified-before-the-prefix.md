# Trusted disks counted as verified before they held the adopted prefix

**Found by** a model-run test of elections, as a gap in [an earlier fix](n-election-excludes-the-only-current-replica.md).

**How it showed.** Two old disks were trusted. The current replica returned with acknowledged blocks above its watermark, and served them slowly. The next election left it out, and other blocks committed at those heights.

**Cause.** A trusted replica became verified at the leader's watermark. During an adoption, that is below the prefix.

**Fix.** Its log must also have recorded the leader's epoch, which it does after the whole prefix.

**Test.** `p3_trusted_disk_stays_assumed_until_it_holds_the_adopted_prefix`.

**Cost.** None. A commit needed that epoch already.
