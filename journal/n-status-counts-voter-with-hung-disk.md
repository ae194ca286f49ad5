# `kiroa status` counted a voter whose disk was known to hang

- **Found by** a model-run test of the core, on the release program of `71430b70`.
- **Symptom.** The disks of two of five replicas hung. One had to stay in the voter set and was shown as `voting`, so no replica was named as a single point of failure, and a clean stop of a healthy one stopped commits.
  With two of three disks of an idle cluster hung, the status exited 0.
- **Cause.** The leader had the report `is_log_stalled`, but its status ignored it.
- **Fix.** A voter that has reported it for the 2 s of a demotion has no standing, like one that does not answer, and counts in no majority of the status.
- **Rejected.** Using it in `find_problem`, which admits blocks: a slow disk would then refuse them. A new standing: released clients do not know it.
- **Test.** `status_counts_no_voter_whose_disk_hangs`.
- **Cost.** Such a voter is printed as `unreachable`.
