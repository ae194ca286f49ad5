# `kiroa_damaged_files` can be 0 before every deleted segment is repaired

- **Found by** repeated runs of F17's case on shared cores.
- **Symptom.** Every segment of a running sole replica is deleted. It is stopped as soon as it has found damage and reports no damaged file.
  Its start is then refused in 9 of 40 runs, at `40eeb65` and at `246bfe3`, and in 1 of 48 if that report must last for 0.5 s.
- **Cause.** Probably, the gauge counts only the damage that has been found so far. This is not confirmed.
- **Open.** No fix was tried.
- **Test.** `missing_spare_segment_stops_replica.py` in `tests/known_issues` fails in some runs.
