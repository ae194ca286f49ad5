# `kiroa_damaged_files` can be 0 before every deleted segment is repaired

- **Found by** repeated runs of F17's case on shared cores.
- **Symptom.** Every segment of a running sole replica is deleted. It is stopped as soon as it has found damage and reports no damaged file.
  Its start is then refused in 9 of 40 runs, at `40eeb65` and at `246bfe3`, and in 1 of 48 if that report must last for 0.5 s.
- **Cause.** The gauge counted only the damage that had been found so far.
- **Fix.** [One repair for all files](one-repair-for-all-files.md). The same case then passed 16 of 16 runs. With 0.9 s added to each
  `fdatasync`, a stop during the repair took 12.5 s and kept every block; with the earlier limit of 5 s, the start was refused.
- **Test.** `sole_replica_restarts_as_soon_as_deleted_segments_are_reported_as_repaired`.
