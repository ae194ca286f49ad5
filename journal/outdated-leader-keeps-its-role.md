# A leader that had missed a move kept its role (narrowed)

- **Found by** a model-run test of membership changes, as the open part of [F128](f128-older-leader-demoted-nobody.md).
- **Symptom.** The standby's host had missed a move, and the standby led after a restart of the leader. The new replica got no blocks, and the loss of another one stopped commits.
- **Cause.** The returned coordinator had the current file, but nothing gave it the role back.
- **Fix.** A coordinator is outdated if a record of a later revision has a voter that its file lacks. Such a leader probes its standbys as [a starved one](starved-leader.md) does, and any answer wins.
  An outdated standby answers no probe, so two of them do not alternate. The handover keeps its backoff, in case the successor cannot commit. It needs protocol 7, and no new message.
- **Regression.** In a model-run test on processes, the outdated coordinator was 50 ms nearer, and took the role back from the "slow" leader: 11 elections in 30 s. An outdated standby now ignores the leader's latency
  (`standby_that_lacks_a_voter_does_not_replace_a_more_distant_leader`). A standby whose answer takes over 75 ms still gets no handover.
- **Rejected.** Withholding the lease: an outdated standby would take over too.
- **Tests.** `leader_that_lacks_a_voter_hands_over_before_another_replica_is_lost` and `outdated_leader_hands_over_to_a_slower_standby_under_a_backlog_and_backs_off`.
- **Cost.** One election, about a second after a current standby answers. An outdated standby no longer replaces a starved or slow leader.
- **Open.** Without a running coordinator that has the change, nothing can tell the leader or its host's replica the new address, because records carry none.
  `older_leader_stops_commits_without_one_replica.py` now shows that case and is expected to fail. Its former case is its control, and passes.
