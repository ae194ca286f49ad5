# A replay committed blocks under a pending schedule

- **Found by** a model-run reading of `kiroa replay`.
- **Symptom.** `1,2@11` was published, and no node had restarted. A replay with `--rules 1` passed its check, the nodes restarted by themselves, and it committed other roots than the chain's with exit status 0.
- **Cause.** It compared only the schedule that the leader runs.
- **Fix.** It also compares the pending schedule of every coordinator that answers.
- **Second find.** A model-run test of that fix passed it with a standby that already ran the schedule, and with one that no node had loaded yet. No check before the start covers every case.
  The replay now also checks a later revision of its own `cluster.toml`, and at its end compares the rules of its last block with the checked ones. A schedule that arrives meanwhile still commits its blocks, but the command fails.
- **Test.** `replay_refuses_a_pending_schedule_that_the_chain_lacks`, `replay_fails_if_a_schedule_is_published_while_it_waits`.
- **Cost.** A silent coordinator delays the start by the timeout of one call.
