# Leads in elections and recovery

A model-run reading of the code raised each of these.

| lead | result |
|---|---|
| `adopt_build` stops a replica with a false divergence | Not found. It compares a confirmed version with the outcome of a log from the best log's epoch on. Those logs agree, because the last epoch that executed anything is aligned on a majority and used one build for each height. Any other version is confirmed only by that outcome, by a peer that has confirmed it, or by the committed root and receipts. The last way skips the write set's digest, so two builds with equal roots and different write sets can stop a replica. They do disagree, and would stop commits within one epoch too. |
| An election adopts blocks above `halt_height` | Required. A coordinator without the halt logged them and may have acknowledged them, so dropping them would break P3. No new block is taken, and `export --height` still returns to the halt height. |
| `recover` probes a moved peer at its new address | Safe. A refused port counts only if the trusted replica has the same generation of that peer as the command. It then rejects the old process, and stores that revocation outside its data directory. For a peer that lacks the replica's own move, `kiroa cluster move` has required that one of the two moves was stored by the other replica. A moved shard or coordinator is revoked, so no node can ask it. |
| `recover` exits with 0 while the election is refused | Fixed. It waits for a coordinator's decision, and fails if that is a refusal. Test: `recover_names_the_height_that_any_node_knows_and_passes_it_only_with_its_flag`. |
| `--accept-data-loss` for a silent node also passes a known height | It lets the disks be trusted, which an export needs. No flag overrides the election, which still refuses a known version. Test: `empty_replica_and_recover_wait_for_a_silent_shard_unless_the_loss_is_accepted`. |
| Trust lasts as long as the process, so a much later export may read only that log | Fixed. It ends once a leader has admitted the replica. Test: `p3_trust_lets_no_export_select_the_log_after_an_admission`. |
| The restarts for a divergence leave no voter to export from | Only the coordinators need them. The procedure now says so, and names `--trust-disk` for replicas that have restarted. |
| A collected height outlives its evidence | Fixed. A candidate keeps asking, so a node's restart withdraws its version, and all versions end once another coordinator has won. The version of a node that no longer answers stays on purpose. Test: `collected_versions_end_when_another_coordinator_wins`. |
| A replica keeps its admission height after a failed replacement | Safe. Every load forgets the admission, so the next heartbeat sets a new height, and the replica must also reach the height of the state that it gave up. Test: `only_a_voter_votes_after_a_replacement_without_an_admission`. |
| "Copied from a peer" is lost at a restart | Fixed. A copy records no `log_epoch` until it has reached the watermark of its admission, so its disk shows what it is. Test: `p3_copy_of_a_peer_is_recognized_after_a_restart_until_it_is_admitted`. |
