# A faulty source stopped a join

- **Found by** model-run tests of the operator's tools and of earlier leads. A validator that answered with the next height's header aborted the join.
  A backup that swapped a leaf with its empty sibling made it refuse honest sources. A second validator was useless once its retention had passed.
- **Cause.** `fetch_header` did not compare the height, and the log cache asserted on the answer. A leaf folds alike from either side. Only the validator in use had its log copied.
- **Fix.** Answers of another height are unusable, and the assertion is an error. A leaf must be in its piece's range. A thread for each validator holds and copies its log from the start.
- **Rejected.** Sharing write sets among sources does not suffice, because the failed one lacks the later blocks, and it lets one source spoil another's pieces.
- **Tests.** `header_of_another_height_is_refused`, `leaf_is_valid_only_in_the_range_of_its_key`, `join_continues_from_its_second_validator_after_that_has_dropped_the_blocks`.
- **Cost.** A join downloads and stores each validator's log, at most one object a second for one that is not in use.
