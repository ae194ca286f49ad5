# F106: two read errors discarded the only current replica

**Found by** a model-run test of leads from reading the code.

**Symptom.** Blocks 6 to 20 were on two of three replicas. After a restart of all, one of those had an old disk, and two reads of the other's
manifest failed. It moved its intact files aside, and a rival replaced block 6. Two more errors at a later start deleted those files.

**Cause.** `is_state_redundant` accepted peers that merely answered. A replica that gives up its files is a lost disk, so this added a second fault
to one that nobody had detected. Damage was quarantined without asking the peers at all, and each quarantine deleted the previous one.

**Fix.** One rule for every failed load, `Redundancy`. The files go only if every majority has a verified peer, and after a read error only
when a load 500 ms later fails too. A quarantine takes new names, and includes the files of a replacement, which were deleted before.

**One exception.** After a restart of all replicas none is verified, and an election needs the answer of the damaged one. So for damage, which is a lost
disk whatever the replica does, peers with a state suffice. One of them must also hold the last commit in any intact frame of the damaged log. Within the
fault model one always does. If none does, there is an old disk too, and the partition waits for the operator. The last acknowledged block can lack a
logged commit, so with both faults that block can still be lost.

**That loss is beyond the fault model.** It needs two faulty disks of three, and has a twin with one that must succeed: the block was logged only on the damaged replica, and never
acknowledged. `acknowledged_block_beside_an_old_disk_has_the_files_of_an_unacknowledged_one` reproduces both, and finds every file of the three replicas equal. Requiring a peer to hold the last
*logged* block would stop the twin until an operator acts, and under load some replica is usually one block ahead. A shard, coordinator or client that knows the commit still
prevents the election, and the block stays in the quarantine.

**Rejected.** Verified peers in every case: one flipped bit in a log and a power loss would stop a partition of three until an operator acts. Comparing
heights: it needs a new message, and says nothing about the lineage. Exiting after 10 s with damage too: the peers' loads can take minutes.

**Tests.** `p3_unreadable_state_is_discarded_only_if_every_majority_has_a_verified_peer` replaces a test that required the faulty rule.
`p3_damaged_replica_keeps_its_files_beside_unverified_peers_that_lack_its_last_commit`,
`quarantine_survives_a_power_loss_at_every_operation_and_keeps_the_earlier_one`. Two tests now wait for the 500 ms.

**Cost.** A permanent read error in the log or manifest, together with a restart of all replicas, needs an operator. Quarantines use disk space until they are deleted.
A recovery leaves out a damaged replica that still has its files, where it used to refill it.
