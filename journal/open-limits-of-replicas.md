# Limits of replicas that stay open

Model-run tests and reviews of storage and of splits found these. Each has an expected-failure test. The obstacles come from reading the code; none of these fixes was built.

| limit | what its test shows | obstacle |
|---|---|---|
| [starved queries](k20-starvation-by-niceness.md) | `queries_get_the_share_of_a_core_that_signature_checks_get`: only the default niceness, without a busy program | A higher priority lets a flood of queries delay blocks further. A thread cannot lower its niceness without a privilege, so it cannot follow the load. |
| a child with slow syncs | `split_finishes_while_the_syncs_of_the_children_take_over_1_second`: 800 ms finishes, 1,200 ms does not | The seal pauses commits until every child has synced, which [a failing disk must not prolong](failing-child-throttles-the-parents.md). A seal with a majority of each child needs another safety argument. |
| a distant child | `split_finishes_while_the_round_trip_to_the_children_takes_over_1_second`: 900 ms finishes, 1,200 ms does not | Such a node counts as unresponsive everywhere. |
| a slow first copy | `split_finishes_although_the_first_copy_is_slower_than_the_commits` | The blocks must be copied too, so only a throttle of the commits ends it. An empty replica reports no height from which the leader could derive a rate. |
| damaged logs of a majority | `majority_that_starts_with_different_damaged_log_records_is_repaired` | The damaged replicas may hold the only copies of an acknowledged block, so they may not copy the third. The frames of two logs differ, so no peer can supply the damaged bytes. |
| proposals in one partition | `proposals_within_the_window_fit_the_pool_if_all_their_keys_are_in_one_partition`: 1.9 times the pool with two partitions | A replica could report a window of 0 when it is full. A burst is admitted before that report, and its proposals would then time out instead of getting `busy`. |
| queues of reads and links | `parked_reads_fit_the_pool`, `unacknowledged_replies_fit_the_pool`, under a leader without a window | Refusing what the window has admitted causes retries. |
| unread feed answers | `unread_responses_of_many_clients_fit_the_pool` | [A refusal lets one client lock out the others](n-memory-pool-starves-others.md). |
| a large index | `store_stays_within_a_limit_that_barely_holds_its_index`: 1.4 times the limit | With less for the overlay, each merge writes a segment for a few changes. |
| salvaged and recent blocks | `blocks_above_the_checkpoint_and_salvaged_ones_take_less_than_10_bytes_each`: 229 and 634 bytes | The list in memory is also the stored form of `salvage`. |
| the first query of an old version | `first_query_of_an_old_version_after_a_restart_reads_no_more_than_one_of_the_latest`: 93 buckets for one key, 49 heights back | A proof needs the hashes of that version, so every later change is undone first. |
| a hung query | `hung_query_of_a_paged_replica_blocks_no_other_while_blocks_run` | If an overdue query lost its turn, [slow disks](queries-starve-blocks-on-a-slow-disk.md) would serve more queries before a block. Retries of the hung one would also take the other two threads. |
| a rewrite of every segment | `repair_of_the_end_of_the_log_or_of_a_missing_small_file_keeps_intact_segments`; `extent` is not among its cases | [Files of another state have valid checksums](k25-repair-rewrites-every-segment.md). |

A simulated child with a tenth of a core finishes its copy under load: `split_finishes_under_load_if_the_children_are_starved_or_wait_less_than_1_second`. The simulator has no niceness.
