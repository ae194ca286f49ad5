# A join took the schedule of a silent validator's bundle

- **Found by** a model-run test of the operator's tools. A validator with `1,2@30` restarted as the join began, and the joiner's bundle was older than that schedule.
- **Symptom.** The join waited for the validator, succeeded with rules 1, and the new cluster acknowledged other header hashes from height 30 on.
- **Cause.** The sources were asked for the schedule once, before anything else. After 5 s of silence the bundle's schedule counted as the validator's.
- **Fix.** A bundle's schedule can contradict another claim, but is never selected. The sources are asked after the header has been found, and again after the download. So a validator that supplies anything is heard,
  and so is a schedule that is published meanwhile.
- **Rejected.** Waiting for every validator lets one silent source stop a join that the others can serve.
- **Test.** `join_takes_no_schedule_from_the_bundle_of_a_silent_validator`.
- **Cost.** A silent validator delays a join without `--rules` by 5 s twice. The second refusal comes after the download, which the repetition keeps.
