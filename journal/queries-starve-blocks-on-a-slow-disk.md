# Queries stop commits on a slow disk (open)

**Found by** the simulator's backlog phase: with queries, 6 of 1,500 seeds committed nothing for 30 s. The phase has skipped seeds with queries
since, so the random seeds do not cover this.

**How it shows.** Disks complete 5 reads a second, and a client sends about 45 queries a second. In 7 of 7 seeds, at most one block commits
before 30 s pass without one. Without the queries, the same seeds commit their 18 blocks.

**Cause.** Nothing bounds the queries by the disk's rate, and their reads have no lower priority than those of blocks. The simulated disk serves
reads strictly in order; this was not measured on a real disk.

**Not fixed.** Limit the query rate.

**Test.** The expected failure `blocks_commit_while_queries_saturate_slow_disks` runs each seed without queries first. No test shows the same on a slow link.
