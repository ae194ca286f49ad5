//! What a replica reports while it is behind its leader.

use kiroa_protocol::{JobClass, Machine, VotingStatus};

use crate::{cluster::Cluster, paging::create_paged_cluster};

/// Returns whether replica 0 reports a stall, and whether it is ready.
fn probe_progress(cluster: &mut Cluster) -> (bool, bool) {
    let is_stalled = cluster.probe_status(0).is_stalled;
    (is_stalled, cluster.get_endpoint(0).machine().is_ready())
}

#[test]
fn hung_job_is_a_stall_only_once_its_block_has_committed() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.run_heartbeats(3000);
    assert_eq!(probe_progress(&mut cluster), (false, true));
    cluster.commit_block(&attempt);
    cluster.run_heartbeats(1100);
    assert_eq!(probe_progress(&mut cluster), (true, false));
    cluster.release_jobs(0);
    assert_eq!(probe_progress(&mut cluster), (false, true));
}

#[test]
fn replica_is_not_ready_during_its_replay_and_is_stalled_if_that_hangs() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    cluster.options.catch_up_reply_bytes = 1 << 20;
    cluster.start_nodes();
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(40);
    cluster.run_heartbeats(2000);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.nodes[0].is_isolated = false;
    cluster.run_heartbeats(500);
    assert_eq!(probe_progress(&mut cluster), (false, false));
    cluster.run_heartbeats(1500);
    assert_eq!(probe_progress(&mut cluster), (true, false));
    cluster.release_jobs(0);
    cluster.run_heartbeats(500);
    assert!(cluster.get_metric(0, "catch_up_replays") > 0);
    assert_eq!(probe_progress(&mut cluster), (false, true));
}

#[test]
fn load_is_stalled_only_while_its_disk_completes_no_call() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.restart_node(0);
    cluster.run_heartbeats(1100);
    assert_eq!(probe_progress(&mut cluster), (true, false));
    // The job reads the disk, but has not completed.
    let _completion = cluster.nodes[0].deferred_jobs.pop().unwrap()();
    assert_eq!(probe_progress(&mut cluster), (false, false));
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Loading);
}

#[test]
fn reads_of_an_unfinished_job_are_progress() {
    let mut cluster = create_paged_cluster(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    cluster.commit_blocks(1);
    cluster.run_heartbeats(1100);
    assert!(cluster.probe_status(0).is_stalled);
    let jobs = std::mem::take(&mut cluster.nodes[0].deferred_jobs);
    let _completions = Vec::from_iter(jobs.into_iter().map(|job| job()));
    assert!(!cluster.probe_status(0).is_stalled);
}
