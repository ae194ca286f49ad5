# F52: a hung disk on the only holder of the prefix blocked the election

**Found by** a model-run test of the core.

**How it showed.** No coordinator became active if that disk hung between its promise and its alignment.

**Cause.** Only a replica that had aligned its log could be left out of the next election.

**Fix.** Every admitted replica that holds the start with the best `log_epoch` can be left out, if the others are a voting majority.

**Test.** `election_leaves_out_the_only_holder_of_the_prefix_if_its_disk_hangs` fails without the fix.

**Cost.** None.
