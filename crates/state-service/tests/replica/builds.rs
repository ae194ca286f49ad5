//! The builds that a version is attributed to, and the copies of backup slices.

use kiroa_protocol::{Body, JobClass, Phase, VotingStatus};
use kiroa_types::{BuildId, NodeId, UpdateListBuilder};

use crate::{
    cluster::Cluster,
    leader::{Attempt, create_epoch, create_key, list_keys},
};

/// Returns whether the first version is durable, and its builds.
fn probe_builds(cluster: &mut Cluster, index: usize) -> (bool, Vec<u64>) {
    let report = cluster.probe_status(index).versions.remove(0);
    let builds = report.builds.iter().map(|build| build.0);
    (report.is_durable, builds.collect())
}

fn execute_with_build(cluster: &mut Cluster, build: u64, is_final: bool) -> Attempt {
    cluster.leader.build = BuildId(build);
    cluster.execute_block(cluster.leader.get_committed(), 0, is_final)
}

fn alter_output(attempt: &mut Attempt) {
    let mut updates = UpdateListBuilder::default();
    updates.push_credit(&create_key(9), 1);
    attempt.contributions[1].updates = updates.finish();
}

fn send_backup_copy(cluster: &mut Cluster, attempt: &Attempt, slice: usize) {
    let message = attempt.create_message(Body::Output(attempt.contributions[slice].pack(None)));
    cluster.send_message(NodeId::Shard(1 - slice as u16), 0, message);
}

#[test]
fn second_build_of_a_durable_version_is_reported_once_it_is_durable() {
    let mut cluster = Cluster::create_voting(1);
    execute_with_build(&mut cluster, 1, true);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    execute_with_build(&mut cluster, 2, true);
    assert_eq!(probe_builds(&mut cluster, 0), (true, vec![1]));
    cluster.release_jobs(0);
    let status = cluster.take_statuses(0).pop().unwrap();
    assert_eq!(status.versions[0].builds, [BuildId(1), BuildId(2)]);
    cluster.restart_node(0);
    assert_eq!(probe_builds(&mut cluster, 0), (true, vec![1, 2]));
}

#[test]
fn builds_of_a_proposal_are_reported_at_once_and_logged_with_it() {
    let mut cluster = Cluster::create_voting(1);
    for build in [1, 2, 1] {
        execute_with_build(&mut cluster, build, false);
    }
    assert_eq!(probe_builds(&mut cluster, 0), (false, vec![1, 2]));
    cluster.leader.live_attempts.attempts[0].is_final = true;
    cluster.publish_live_attempts();
    cluster.restart_node(0);
    assert_eq!(probe_builds(&mut cluster, 0), (true, vec![1, 2]));
}

#[test]
fn catch_up_carries_every_build() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].is_isolated = true;
    execute_with_build(&mut cluster, 1, true);
    let attempt = execute_with_build(&mut cluster, 2, true);
    cluster.nodes[0].is_isolated = false;
    cluster.start_epoch(create_epoch(4), attempt.version);
    assert_eq!(probe_builds(&mut cluster, 0), (true, vec![1, 2]));
}

#[test]
fn p1_second_build_with_another_output_stops_the_node() {
    let mut cluster = Cluster::create_voting(1);
    execute_with_build(&mut cluster, 1, true);
    cluster.leader.build = BuildId(2);
    let mut attempt = cluster.announce_next_block();
    alter_output(&mut attempt);
    cluster.send_output(0, &attempt);
    cluster.assert_stopped(0, "results disagree");
}

#[test]
fn first_copy_of_a_slice_counts_and_equal_copies_change_nothing() {
    let mut cluster = Cluster::create_voting(1);
    let attempt = cluster.announce_next_block();
    send_backup_copy(&mut cluster, &attempt, 0);
    cluster.send_output(0, &attempt);
    send_backup_copy(&mut cluster, &attempt, 1);
    cluster.commit_block(&attempt);
    cluster.assert_current(0);
}

#[test]
fn p1_differing_copy_stops_the_node_before_and_after_the_output_is_complete() {
    for is_complete in [false, true] {
        let mut cluster = Cluster::create_voting(1);
        let mut attempt = cluster.announce_next_block();
        cluster.send_contribution(0, &attempt, 1);
        if is_complete {
            cluster.send_contribution(0, &attempt, 0);
        }
        alter_output(&mut attempt);
        send_backup_copy(&mut cluster, &attempt, 1);
        cluster.assert_stopped(0, "different outputs for slice 1");
    }
}

#[test]
fn dropped_output_is_missing_and_backup_copies_replace_it() {
    let mut cluster = Cluster::create_voting(1);
    let attempt = cluster.announce_next_block();
    let mut invalid = attempt.clone();
    invalid.contributions[1].receipts.clear();
    cluster.send_output(0, &invalid);
    assert_eq!(cluster.probe_status(0).missing_slices, [(0, vec![0, 1])]);
    (0..2).for_each(|slice| send_backup_copy(&mut cluster, &attempt, slice));
    assert_eq!(cluster.probe_versions(0), [(attempt.version, true)]);
}

/// Returns a cluster that logged block 1 with build 1, and whose next epoch adopts it with build 2.
fn adopt_with_another_build() -> (Cluster, kiroa_protocol::Outcome) {
    let mut cluster = Cluster::create_voting(1);
    let version = execute_with_build(&mut cluster, 1, true).version;
    let outcome = cluster.probe_status(0).versions[0].outcome.unwrap();
    cluster.leader.adopted_builds = vec![kiroa_protocol::AdoptedBuild {
        version,
        build: BuildId(2),
        outcome: None,
    }];
    cluster.start_epoch(create_epoch(4), version);
    assert_eq!(cluster.probe_status(0).get_log_epoch(), create_epoch(2));
    (cluster, outcome)
}

#[test]
fn p3_adopted_build_is_logged_before_the_new_log_epoch() {
    let (mut cluster, outcome) = adopt_with_another_build();
    cluster.leader.adopted_builds[0].outcome = Some(outcome);
    cluster.publish_live_attempts();
    cluster.restart_node(0);
    assert_eq!(cluster.probe_status(0).get_log_epoch(), create_epoch(4));
    assert_eq!(probe_builds(&mut cluster, 0), (true, vec![1, 2]));
}

#[test]
fn p1_adopted_build_with_another_outcome_stops_the_node() {
    let (mut cluster, mut outcome) = adopt_with_another_build();
    outcome.write_set_digest.0[0] ^= 1;
    cluster.leader.adopted_builds[0].outcome = Some(outcome);
    cluster.publish_live_attempts();
    cluster.assert_stopped(0, "results disagree");
}

#[test]
fn p3_admitted_replica_votes_only_after_its_disk_proves_the_commit() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.watermark_flush_delay = std::time::Duration::from_secs(600);
    cluster.start_nodes();
    let attempt = execute_with_build(&mut cluster, 1, true);
    cluster.nodes[0].is_isolated = true;
    execute_with_build(&mut cluster, 2, true);
    cluster.commit_block(&attempt);
    cluster.nodes[0].is_isolated = false;
    cluster.restart_node(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.publish_live_attempts();
    assert_eq!(cluster.get_metric(0, "committed_height"), 1);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    cluster.release_jobs(0);
    cluster.assert_current(0);
    cluster.restart_node(0);
    assert_eq!(cluster.get_metric(0, "committed_height"), 1);
}

/// Returns a cluster in which only replica `index` logged block 1 in epoch 2, from a build with
/// another output if `is_different`. The others logged it in epoch 4, without that replica.
fn log_with_two_builds(index: usize, is_different: bool) -> (Cluster, Attempt) {
    let mut cluster = Cluster::create_voting(3);
    let mut first = cluster.announce_next_block();
    if is_different {
        alter_output(&mut first);
    }
    cluster.send_output(index, &first);
    assert_eq!(cluster.probe_versions(index), [(first.version, true)]);
    cluster.nodes[index].is_isolated = true;
    cluster.start_epoch(create_epoch(4), cluster.leader.get_committed());
    let second = execute_with_build(&mut cluster, 2, true);
    (cluster, second)
}

#[test]
fn p1_copy_from_an_earlier_epoch_is_committed_and_read_only_with_the_committed_outcome() {
    for case in 0..16 {
        let [is_different, is_sending_roots, is_restarted, is_start] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (mut cluster, attempt) = log_with_two_builds(0, is_different);
        cluster.leader.is_sending_roots = is_sending_roots;
        cluster.commit_block(&attempt);
        if is_start {
            cluster.leader.best_log_epoch = create_epoch(4);
            cluster.start_epoch(create_epoch(6), attempt.version);
        }
        cluster.nodes[0].is_isolated = false;
        if is_restarted {
            cluster.restart_node(0);
        }
        cluster.peer_filter = Box::new(|_, message| *message = None);
        let reader = cluster.announce_next_block();
        cluster.send_read(0, &reader, 0, &list_keys());
        let is_confirmed = is_sending_roots && !is_different;
        assert_eq!(
            cluster.get_metric(0, "committed_height"),
            u64::from(is_confirmed)
        );
        cluster.peer_filter = Box::new(|_, _| ());
        cluster.run_heartbeats(2000);
        if !is_restarted {
            cluster.assert_read_answered(0, &reader);
        }
        cluster.assert_current(0);
        cluster.restart_node(0);
        cluster.publish_live_attempts();
        cluster.assert_current(0);
    }
}

#[test]
fn p1_adoption_replaces_the_copy_of_an_older_log() {
    let (mut cluster, attempt) = log_with_two_builds(0, true);
    let outcome = cluster.probe_status(1).versions[0].outcome;
    cluster.nodes[0].is_isolated = false;
    cluster.leader.best_log_epoch = create_epoch(4);
    cluster.leader.adopted_builds = vec![kiroa_protocol::AdoptedBuild {
        version: attempt.version,
        build: BuildId(2),
        outcome,
    }];
    cluster.start_epoch(create_epoch(6), attempt.version);
    cluster.run_heartbeats(500);
    cluster.restart_node(0);
    let status = cluster.probe_status(0);
    assert_eq!(status.get_log_epoch(), create_epoch(6));
    assert_eq!(status.versions[0].outcome, outcome);
}

#[test]
fn p1_peer_serves_no_record_that_it_has_not_confirmed_in_the_requests_epoch() {
    for has_promised in [false, true] {
        let (mut cluster, attempt) = log_with_two_builds(1, true);
        let outcome = cluster.probe_status(2).versions[0].outcome;
        cluster.nodes[0].disk = Cluster::create_voting(1).nodes[0].disk.copy_contents();
        cluster.restart_node(0);
        cluster.nodes[1].is_isolated = false;
        let (leader, epoch) = (cluster.leader.get_node(), create_epoch(6));
        if has_promised {
            cluster.send_phase(leader, 1, Phase::Elect { epoch });
        }
        cluster.leader.live_attempts.epoch = epoch;
        (cluster.leader.start, cluster.leader.best_log_epoch) = (attempt.version, create_epoch(4));
        for index in [2, 0] {
            let phase = Phase::Lead(cluster.create_leadership(index));
            cluster.send_phase(leader, index, phase);
        }
        assert_eq!(cluster.probe_status(0).versions[0].outcome, outcome);
    }
}

#[test]
fn p1_root_or_receipts_that_differ_from_the_commit_of_the_same_epoch_stop_the_node() {
    for is_root_different in [false, true] {
        let mut cluster = Cluster::create_voting(1);
        cluster.leader.is_sending_roots = true;
        let mut attempt = cluster.announce_next_block();
        match is_root_different {
            true => alter_output(&mut attempt),
            false => attempt.contributions[0].receipts[0].1 = vec![9].into(),
        }
        cluster.send_output(0, &attempt);
        cluster.commit_block(&attempt);
        cluster.assert_stopped(0, "results disagree");
        assert_eq!(cluster.get_metric(0, "committed_height"), 0);
    }
}

#[test]
fn p1_replica_whose_base_has_another_root_than_the_leaders_never_votes() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.leader.is_sending_roots = true;
    let base = cluster.leader.get_committed();
    cluster.leader.counters.get_mut(&base).unwrap()[0] += 1;
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.restart_node(0);
    cluster.start_epoch(create_epoch(2), base);
    cluster.release_jobs(0);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    cluster.publish_live_attempts();
    cluster.assert_stopped(0, "results disagree");
}
