# `finalize_block` could report a gap from a deposed leader's status

- **Found by** a model-run reading of the clients. It was not reproduced.
- **Symptom.** The final error `height_gap` for a block whose parent is committed.
- **Cause.** The client took the committed height from a status, which a deposed leader still answers.
- **Fix.** It queries the parent's result, whose refusal the coordinator confirms with a quorum.
- **Test.** `finalizing_a_block_whose_parent_lost_commits_nothing` covers the true gap. No test holds a deposed leader at that moment.
- **Cost.** One query before that error.
