# F102: the change to rules 2 committed a wrong root

**Found by** model-run tests of the core and of operations, which followed "Change an existing chain" under load.

**How it showed.** Two of three shards had restarted with `1,2@1000000`, and the third paused in mid-block. Its backup applied the first host's program to a longer list of keys, and a
transaction executed on a stale value. With `coordinator.overlap = none` no fault was needed: relocated values were bound to other keys, and 29 of 30 roots were wrong.

**Cause.** The ledger's declarations depend on the future part of its schedule, because those of a preloaded batch cannot depend on its height. The cluster compared only the executable
and the version at the block's height, so it took both kinds of shard for one build. Programs and relocations refer to keys by position, and only their lengths were checked.

**Fix.** Two independent layers.

1. A build is now the digest of the executable and its whole schedule (`BuildId::bind_rules`), so the rules for mixed builds cover attempts, backups, chains, retries and adoption. The shard
   computes it, so it also holds under protocol 6 and under a coordinator of `71430b70`. The default schedule keeps the executable's digest.
2. From protocol 7 on, a summary has a digest of the slice's declared keys, modes and order. The coordinator returns it with the program, and a host with another digest fails the slice. A
   relocation has the digest of its transactions. This also covers a runtime whose declarations are not deterministic.

| option | verdict |
|---|---|
| Declarations that ignore the schedule | It changes what rules 1 declare, and does nothing for other runtimes. |
| A digest in each serial request and reply | Not needed. A host sends a request only after it has checked its program, so all hosts of a slice number their cells alike. |
| A digest of the summary | A chain's summary is grouped by fingerprint, so it hides the order of keys, which numbers those cells. |
| Send a backup its program only after its own summary | One more round trip for each backup, and a restarted shard can still get its predecessor's program. |
| Compare the digests at the coordinator | Hosts load protocol 7 at different times, so copies of one summary differ in form. For the same reason a relocation has a digest only if its program had one. |

**Cost.** During the rolling restart only the shards of the most common schedule work, as during an upgrade. The digest reads about 170 bytes for each transfer, and adds 12 bytes to a message.

**Tests.** `p1_shards_with_different_schedules_share_no_block`, `p2_backup_that_declares_other_keys_refuses_the_program` and `p2_slice_that_declares_other_keys_refuses_a_relocation`.

**The simulator** ran only rules 1, with one schedule. One seed in eight now ends with this procedure under faults, and its earlier phases are unchanged. Without both layers, 12 of the first 150 such seeds
stopped with a divergence. `relocated_transactions_get_the_reference_inputs_p2` then failed at each of 12 seeds, at two of them with wrong inputs; with only the digests, none had a wrong input. A scenario that only dropped the summaries of
one schedule's shards found no wrong input in 24 runs, because a chain's program seldom has the length that other keys need.
