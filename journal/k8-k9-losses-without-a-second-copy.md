# K8 and K9: losses that only a second copy prevents

Both were documented limits. A model-run review of the repairs checked whether any design removes them.

**K8: a sole replica's log file is deleted, and it crashes before it has written the file again.** From the deletion on, the blocks exist only in an unlinked file and in memory, and a crash ends both.
Noticing the deletion sooner, for example with inotify, shortens the window of 0.5 s. It cannot close it, because writing the data again takes time and the crash may come at once.
A second name for each file is no second copy: deleting the directory's files removes it too. The start is refused, and never opens at an earlier height.

**K9: a sole replica's paged bucket is damaged, or no replica has a retained block intact.** Memory holds only the hash of a paged bucket, which verifies its records but cannot produce them. The log has only the keys that
changed since the file was written. For a block, the header holds only digests of its receipts, and the replicas do not store the transactions that would produce them again. So the bytes exist nowhere in the cluster.
Parity in the files would correct a flipped bit or a bad sector, at the cost of a new format and more writes, but not a lost file or device. That is what a second replica or a backup is for. The replica refuses
the affected reads and names the damage; it gives no wrong answer.
