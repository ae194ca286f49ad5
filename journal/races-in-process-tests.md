# Tests of processes that failed intermittently

Found by repeating the suites with random delays in `fsync`, in `writev` and at the start of each node.

| Test | Cause | Fix |
|---|---|---|
| `refused_export_names_the_lowest_height_above_a_lost_block` | With a slow disk, block 2 shared the damaged log frame of block 3. | Block 3 has its own frame. |
| `lowest_height_that_an_export_names_can_be_exported` | Pipelined blocks shared a frame, so both logs were truncated to the same height. | Each block is submitted alone, also in `export_fails_at_once_without_permission_or_for_a_height_that_is_not_retained`. |
| `interleaved_block_does_not_follow_a_rival_of_its_waiting_parent` | The rival rightly won if the client's first block committed before its second one arrived. | Such a round must commit the rival's child, and does not count towards the 10 refusals. |
| `coordinator_that_outlives_a_recovery_waits_for_a_given_up_height` | The standby took over between two calls that one coordinator had to see. | The standby is stopped until the leader is paused. |

`pause_node` also returned before the process had stopped. It now waits for that, in Rust and Python.

One test failed with `EAGAIN` when it created a thread, while other test runs shared the machine. With the thread pools of
32 cores, 12 end-to-end tests have up to 8,700 threads, and 32 API tests have 44,000 memory mappings. The default limits are
32,768 and 65,530, so CI runs at most 16 tests at once.
