# The checker rejected an old disk that was copied during a recovery

**Found by** simulator seed 55012119: "state-0-0 has stored MembershipRecord { epoch: 0, sequence: 262144, required_height: 23, ... }, which no leader has issued".

**Cause.** The check was wrong. A lagging voter stores an [interim record](recovery-as-a-new-history.md) until it has copied the blocks of the new history. The seed copied the disk in that interval and restored it
after the history was published. The replica reported the record as unverified, which is correct. The checker started each history with the first record only, so it knew no interim record.

No block was at risk. The interim record has the voters and the tolerance of the first record and no higher position, and every voter has the first record before the publication. So the copy is an ordinary old disk.
`71430b70` writes interim records too. `f0e76f52` was suspected, but it changes neither the installation nor the checker, which failed at the restored replica's first status.

**Fix.** The checker stores each replica's interim record at the publication.

- It accepts that record only from that replica, only after a disk loss, and only in a status that precedes the verification. The status acknowledges nothing.
- It now also requires that the record differs from the first one only by a lower sequence or required height.

| option | verdict |
|---|---|
| Accept every record of epoch 0, or every record of a faulty disk | It would hide invented records. |
| Add interim records to the partition's records | One can have the position of the first record, and a verified replica could report it unnoticed. |
| Copy no disk during an installation | It removes a fault that a backup can cause. |

**Test.** `p3_disk_copied_during_an_installation_returns_as_an_old_disk` fails with the same message under the previous check. It requires the counter `check.interim_record`, and that the replica is verified again.
