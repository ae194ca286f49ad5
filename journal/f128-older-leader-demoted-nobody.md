# F128: a leader with an older `cluster.toml` demoted nobody

- **Found by** a model-run test of earlier leads.
- **Symptom.** A change had reached only the leader's host, which then failed. The standby never demoted that host's replica, and the clean restart of a second one stopped commits.
- **Cause.** An older target would revert the operator's change, so such a leader changed nothing.
- **Fix.** It derives a target from the record itself: its tolerance, and as many of its own members as it has voters, or `2 * tolerance + 1`. It keeps the revision, and adds and drops no member.
- **Wrong guess.** A member whose address it lacked counted as silent after 2 s. A model-run test of the fix showed that it thus demoted a healthy successor, and the loss of its own host then stopped commits. It now keeps such a voter.
- **Rejected.** Not raising the record's revision for a change without replicas: `cluster wait` reads it, and a real change has the same race. Using the spares of the older file: one may have been removed since, and a quorum awaits no replica that a later record omits.
- **Test.** `leader_with_an_older_revision_demotes_and_promotes_and_keeps_the_revision`, `leader_with_an_older_revision_demotes_no_voter_whose_address_it_lacks`.
- **Limit.** With two or four replicas, a demoted one votes again only under the current file, because the record does not have the target's size.
- **Open.** A successor whose address the leader lacks gets no blocks. If the other replica with the current file is then lost, its only source lacks that address too, and no election ends. `71430b70` has this too.
  Such a leader now [hands over](outdated-leader-keeps-its-role.md) if a standby has the change.
