# Rules are part of the stored chain

**Problem.** After heights 10 and 11 committed under rules `1,2@10`, a program with rules 1 opened the same disks, or
imported their snapshot, and committed height 12. Only the coordinator's memory knew the schedule.

The options were compared on paper; only the last was built.

| option | verdict |
|---|---|
| A rules field in `Header` | It travels everywhere by itself, but changes five stored formats and the struct that consensus programs build. An adopted block gets its header from the next coordinator, so the log record would need the version too. |
| The leader's schedule in the membership record | The election's check is exact and small. But a replica fetches committed blocks before it syncs the later record, so its stored schedule can be wrong for blocks that it holds. A start would refuse the right program, and an export would record wrong rules. |
| Equal schedules in the handshake | It ends the rollout of a scheduled change one node at a time. |
| **Each node accepts only blocks of its own rules, and the manifest stores its program's schedule** | Chosen. One invariant covers starts, transfers, exports and recoveries, and elections do not change. |

**Costs.**

- State nodes need the new program before the scheduled height, not only coordinators and shards.
- A logged block counts even if it is uncommitted, because a replica cannot know that it was not acknowledged.
- A released directory has no rules, and nothing in it shows them, so its first start is trusted.

The first design stopped a replica at any block of other rules. One outdated leader would then have stopped every upgraded
replica, so an uncommitted block only makes them ignore that leader, whose lease expires.
