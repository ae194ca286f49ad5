//! Stops, admissions and membership records.

use std::time::Duration;

use kiroa_protocol::{JobClass, Phase, VotingStatus};
use kiroa_state_service::{RecoveryRequest, ReplicaRequest, ReplicaResponse};
use kiroa_storage::Disk;
use kiroa_types::{MembershipRecord, VoterSet};

use crate::{cluster::Cluster, leader::create_epoch};

/// Sends replica 0 the record that demotes replica 2, and returns it.
fn send_demotion(cluster: &mut Cluster) -> MembershipRecord {
    let mut leadership = cluster.create_leadership(0);
    leadership.record.sequence = 2;
    leadership.record.required_height = cluster.leader.get_committed().height;
    leadership.record.set = VoterSet {
        voters: [0, 1].into(),
        tolerance: 1,
    };
    let record = leadership.record.clone();
    cluster.send_phase(cluster.leader.get_node(), 0, Phase::Lead(leadership));
    record
}

#[test]
fn p3_record_is_synced_only_after_the_blocks_up_to_its_required_height() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical, JobClass::Background];
    cluster.commit_blocks(3);
    let record = send_demotion(&mut cluster);
    assert_eq!(cluster.probe_status(0).record.unwrap().sequence, 0);
    cluster.release_jobs(0);
    cluster.run_heartbeats(500);
    cluster.restart_node(0);
    assert_eq!(cluster.probe_status(0).record, Some(record));
}

#[test]
fn p3_admitted_replica_is_verified_only_after_it_has_synced_the_record() {
    let mut cluster = Cluster::create_voting(3);
    cluster.restart_node(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    send_demotion(&mut cluster);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    cluster.release_jobs(0);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
}

#[test]
fn stop_beside_a_silent_voter_waits_for_its_demotion_or_the_timeout() {
    for is_demoted in [false, true] {
        let mut cluster = Cluster::create_voting(3);
        assert_eq!(
            cluster.send_request(2, ReplicaRequest::Stop),
            Ok(ReplicaResponse::Done)
        );
        let now = cluster.now;
        cluster
            .get_endpoint(0)
            .handle_request(now, 0, ReplicaRequest::Stop);
        cluster.run_heartbeats(3900);
        assert_eq!(cluster.nodes[0].responses, []);
        match is_demoted {
            true => drop(send_demotion(&mut cluster)),
            false => cluster.run_heartbeats(100),
        }
        assert_eq!(cluster.nodes[0].responses, [Ok(ReplicaResponse::Done)]);
        cluster.take_statuses(0);
        cluster.commit_blocks(1);
        assert_eq!(cluster.take_statuses(0), []);
    }
}

#[test]
fn removed_replica_exits() {
    let mut cluster = Cluster::create_voting(3);
    let mut leadership = cluster.create_leadership(0);
    leadership.is_removed = true;
    cluster.send_phase(cluster.leader.get_node(), 0, Phase::Lead(leadership));
    cluster.assert_stopped(0, "was removed");
}

#[test]
fn log_write_that_does_not_finish_is_reported() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    assert!(!cluster.probe_status(0).is_stalled);
    cluster.advance_time(1000);
    assert!(cluster.probe_status(0).is_stalled);
    let response = cluster.send_request(0, ReplicaRequest::Recovery(RecoveryRequest::GetEvidence));
    assert!(matches!(response, Ok(ReplicaResponse::Evidence(it)) if it.is_log_stalled));
    cluster.release_jobs(0);
    assert!(!cluster.probe_status(0).is_stalled);
}

#[test]
fn replica_is_not_ready_while_it_could_not_log_its_demotion() {
    let is_ready = |cluster: &mut Cluster| {
        kiroa_protocol::Machine::is_ready(cluster.get_endpoint(0).machine())
    };
    let mut cluster = Cluster::create_voting(3);
    cluster.run_heartbeats(1000);
    assert!(is_ready(&mut cluster));
    cluster.advance_time(1000);
    assert!(!is_ready(&mut cluster), "without heartbeats");
    cluster.run_heartbeats(100);
    assert!(is_ready(&mut cluster));

    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.run_heartbeats(1100);
    assert!(!is_ready(&mut cluster), "with a hung write");
    cluster.release_jobs(0);
    cluster.run_heartbeats(100);
    assert!(is_ready(&mut cluster));
}

#[test]
fn p3_promise_reports_the_watermark_of_the_last_leader_although_the_log_lacks_it() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical, JobClass::Background];
    cluster.commit_blocks(3);
    let status = cluster.probe_status(0);
    assert_eq!(status.announced_version, None);
    let epoch = create_epoch(4);
    cluster.send_phase(cluster.leader.get_node(), 0, Phase::Elect { epoch });
    assert_eq!(cluster.get_metric(0, "durable_height"), 0);
    let expected = (status.promised_epoch, cluster.leader.get_committed());
    assert_eq!(cluster.probe_status(0).announced_version, Some(expected));
}

/// With no retained version, the store would be pruned to a version whose header is not logged.
#[test]
fn p3_stop_of_a_sole_replica_repairs_deleted_files_right_after_a_commit() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.retained_version_bytes = 0;
    cluster.start_nodes();
    cluster.commit_blocks(3);
    let disk = &cluster.nodes[0].disk;
    for name in disk.list_files().unwrap() {
        disk.remove_file(&name).unwrap();
    }
    assert_eq!(
        cluster.send_request(0, ReplicaRequest::Stop),
        Ok(ReplicaResponse::Done)
    );
    cluster.restart_node(0);
    assert_eq!(cluster.get_metric(0, "durable_height"), 3);
}

#[test]
fn repair_is_reported_as_running_until_the_stop_has_finished_it() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.scrub_pass_interval = Duration::from_millis(200);
    cluster.start_nodes();
    cluster.commit_blocks(3);
    cluster.nodes[0].disk.remove_file("identity").unwrap();
    let is_repairing = |cluster: &mut Cluster| {
        let response = cluster.send_request(0, ReplicaRequest::GetRepairStatus);
        matches!(
            response,
            Ok(ReplicaResponse::RepairStatus {
                is_running: true,
                ..
            })
        )
    };
    assert!(!is_repairing(&mut cluster));
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.advance_time(200);
    cluster.nodes[0].deferred_classes.push(JobClass::Log);
    let scrub_job = cluster.nodes[0].deferred_jobs.pop().unwrap();
    let now = cluster.now;
    cluster.get_endpoint(0).handle_completion(now, scrub_job());
    cluster
        .get_endpoint(0)
        .handle_request(now, 0, ReplicaRequest::Stop);
    assert!(is_repairing(&mut cluster));
    cluster.release_jobs(0);
    assert_eq!(cluster.nodes[0].responses, [Ok(ReplicaResponse::Done)]);
    assert!(!is_repairing(&mut cluster));
}
