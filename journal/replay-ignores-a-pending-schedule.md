# A replay committed blocks under a pending schedule

- **Found by** a model-run reading of `kiroa replay`.
- **Symptom.** `1,2@11` was published, and no node had restarted. A replay with `--rules 1` passed its check, the nodes restarted by themselves, and it committed other roots than the chain's with exit status 0.
- **Cause.** It compared only the schedule that the leader runs.
- **Fix.** It also compares the pending schedule of every coordinator that answers. One that is published during the replay is still not checked before its blocks commit.
- **Test.** `replay_refuses_a_pending_schedule_that_the_chain_lacks`.
- **Cost.** A silent coordinator delays the start by the timeout of one call.
