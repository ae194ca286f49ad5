# Queries stopped commits on a slow disk

**Found by** the simulator's backlog phase: with queries, 6 of 1,500 seeds committed nothing for 30 s. With disks of 5 reads a second and about 45 queries a second, 7 of 7 seeds stopped.

**Cause.** A replica started up to 256 queries at once, and their reads preceded those of blocks. A node has three query threads, so a real disk suffers less; that was not measured.

**Fix.** A paged replica runs one query of its coordinators at a time while it has a final block or a disk job, and four otherwise.

**Wrong guesses.** Limiting only the lookups of keys, and then all queries, still left a seed stopped. The simulated disk started a block's job only when it was idle, so one query and one merge in turn
excluded it for good. A real disk thread issues its reads beside theirs. The job now waits only for the previous disk job, and its reads queue behind all earlier ones. With only that correction, seed 0 stops at height 0.

**Cost.** While blocks are in progress, a paged replica answers fewer queries a second.

**Test.** `blocks_commit_while_queries_saturate_slow_disks`. The drawn backlogs on slow disks now include seeds with queries; those on slow links do not.
