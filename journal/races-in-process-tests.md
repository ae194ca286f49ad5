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
32,768 and 65,530, so CI runs at most 10 such tests at once.

## A host that started during a copy

**Symptom.** In one CI run, the two nodes of a replacement host never listened, in `partitions_split_onto_the_same_hosts_and_onto_new_ones_while_a_host_is_lost_p1`. The fixture printed no log of `kiroa up`, and CI cut off the nodes' logs. It now prints the errors and the last line of every log first.

**Cause.** The test started `kiroa up` and at once published the bundles. That rewrote every file in place, also the unchanged ones, which the manual's `rsync --checksum` skips. A node read an empty key and exited with status 78. `kiroa up` took that for a failed first start and ended the host. The other new hosts had only replicas, which it restarts.

**Reproduction.** About 60 runs on overloaded cores all passed, because the nodes then start after the copy. With 30 ms between the truncation and the write of each of that host's files, 3 of 6 runs failed with the message of CI.

**Wrong guess.** nextest's `LEAK` suggested an inherited descriptor. It only means that the load's `kiroa submit` outlived the panic.

**Fix.** `kiroa up` ends its nodes after a failed first start only if `cluster.toml` and the credentials have the modification times of its own start. A real `rsync` needs that too, because a new certificate can arrive before its key. The fixture skips equal files, still overwrites the others in place, and waits until `kiroa up` has read its bundle.

## Later failures under load

A loop ran single tests 11,695 times, at about two for each core beside other builds, on five builds from `70b27b13` to `a8bf2e1b`. They were 8,334 end-to-end tests, 1,422 Python tests, 30 runs of the checker and 1,909 other tests. In 7,423 runs, a preloaded library delayed process starts, `fsync`, `rename`, `unlink`, `listen`, `writev` and file copies at random by up to 400 ms.

Eight runs failed. Five are in the table, all with those delays. Two paired an older program or package with newer tests or documents. In one, another program had a reserved port, probably a cluster with fixed ports on the same machine. The last build passed its 514 runs. The tests of known issues, except the two of overload, ran three times with one failure.

| Test | Cause | Fix |
|---|---|---|
| `spare_replaces_a_silent_replica_which_is_then_removed` | In the product: each brief loss of one of the two remaining voters restarted the silent replica's 60 s. Two of them postponed the spare beyond the test's 120 s. | An interruption of the majority only pauses the 60 s. The 2 s before a demotion still restart. |
| `test_waiting_streams_do_not_hold_back_their_predecessor` | Each block's predecessor had to arrive within 5 s, of which the test sleeps 2. | With a long `request_timeout`, the defect is a deadlock. That alone changed nothing, as a run with the old window showed: the wait had its own constant, and now follows the setting. |
| `test_fault_near_peak_throughput_delays_no_block_beyond_its_slot` | It recognized its known issue, a growing backlog, only if the 600 blocks ran out within the 60 s of the wait. On slower cores the wait ends first. | It accepts either. After that timeout `kiroa chaos` first waits for one more block, so a stall has another message and still fails the test; no run has taken that branch yet. The test can also time out while the nodes rejoin, and is now a benchmark outside CI. |
| `payment_that_cannot_pay_is_refused_but_not_rejected` | In the product: the gateway reported a payment before the sequencer had that block's result, so the mempool refused the recipient's next payment with `fee_unpaid`. | A submission carries the gateway's height, and the mempool waits for it. It failed 3 of 53 runs before, and 0 of 71 after. |
