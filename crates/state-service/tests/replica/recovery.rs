//! The installation of a new history.

use kiroa_protocol::JobClass;
use kiroa_state_service::{
    Installation, RecoveryRequest, ReplicaEvidence, ReplicaRequest, ReplicaResponse,
};
use kiroa_types::{MembershipRecord, VoterSet};

use crate::cluster::Cluster;

fn send_step(cluster: &mut Cluster, index: usize, request: RecoveryRequest) -> ReplicaEvidence {
    match cluster.send_request(index, ReplicaRequest::Recovery(request)) {
        Ok(ReplicaResponse::Evidence(evidence)) => *evidence,
        response => panic!("expected evidence, found {response:?}"),
    }
}

/// Returns the installation of a new history at the watermark of replica 0, its only source.
fn create_installation(cluster: &mut Cluster) -> Installation {
    let source = send_step(cluster, 0, RecoveryRequest::GetEvidence);
    let target = *source.headers.last().unwrap();
    Installation {
        incarnation: source.incarnation,
        history_id: source.history_id.derive_child([1; 16]),
        target,
        adopted: Vec::new(),
        headers: vec![target.header],
        record: MembershipRecord::new(0, target.get_height(), VoterSet::new(0..3)),
        sources: [0].into(),
        shared_height: 0,
        interim_record: None,
    }
}

fn install_history(cluster: &mut Cluster, index: usize, installation: &Installation) {
    let incarnation = cluster.nodes[index].incarnation;
    send_step(cluster, index, RecoveryRequest::Detach { incarnation });
    let installation = Installation {
        incarnation,
        ..installation.clone()
    };
    send_step(
        cluster,
        index,
        RecoveryRequest::Install(installation.into()),
    );
}

#[test]
fn history_is_installed_on_a_source_and_on_a_lagging_and_an_empty_replica() {
    for block_count in [5, 300] {
        let mut cluster = Cluster::create_voting(3);
        cluster.nodes[1].is_isolated = true;
        cluster.commit_blocks(block_count);
        cluster.nodes[1].is_isolated = false;
        cluster.nodes[2].disk.wipe_contents();
        cluster.restart_node(2);
        let installation = create_installation(&mut cluster);
        for index in 0..3 {
            install_history(&mut cluster, index, &installation);
            cluster.advance_time(2000);
        }
        for index in 0..3 {
            cluster.restart_node(index);
            let evidence = send_step(&mut cluster, index, RecoveryRequest::GetEvidence);
            assert_eq!(
                (evidence.history_id, evidence.record.as_ref()),
                (installation.history_id, Some(&installation.record))
            );
            assert_eq!(evidence.headers.last(), Some(&installation.target));
            assert!(evidence.is_detached);
        }
    }
}

#[test]
fn p3_read_error_during_an_installation_does_not_discard_its_only_source() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(5);
    let installation = create_installation(&mut cluster);
    let disk = cluster.nodes[0].disk.clone();
    disk.set_unreadable("manifest", 0, true);
    install_history(&mut cluster, 0, &installation);
    cluster.advance_time(2000);
    disk.set_unreadable("manifest", 0, false);
    cluster.advance_time(1000);
    let evidence = send_step(&mut cluster, 0, RecoveryRequest::GetEvidence);
    assert_eq!(evidence.history_id, installation.history_id);
    assert_eq!(evidence.headers.last(), Some(&installation.target));
}

#[test]
fn p3_checkpoint_step_from_before_an_installation_changes_no_file_after_it() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.storage.min_checkpoint_log_bytes = 1;
    cluster.start_nodes();
    cluster.run_heartbeats(1000);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.commit_blocks(5);
    cluster.run_heartbeats(1000);
    cluster.nodes[0].deferred_classes.clear();
    let step = cluster.nodes[0].deferred_jobs.pop().unwrap();
    let installation = create_installation(&mut cluster);
    install_history(&mut cluster, 0, &installation);
    cluster.advance_time(2000);
    let (files, now) = (cluster.nodes[0].disk.export_files(), cluster.now);
    cluster.get_endpoint(0).handle_completion(now, step());
    assert!(cluster.nodes[0].disk.export_files() == files);
    cluster.restart_node(0);
    let evidence = send_step(&mut cluster, 0, RecoveryRequest::GetEvidence);
    assert_eq!(evidence.history_id, installation.history_id);
    assert_eq!(evidence.headers.last(), Some(&installation.target));
}

#[test]
fn p3_lagging_replica_has_its_interim_record_until_it_has_copied_the_blocks() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[1].is_isolated = true;
    cluster.commit_blocks(5);
    cluster.nodes[1].is_isolated = false;
    let mut installation = create_installation(&mut cluster);
    let interim_record = MembershipRecord::new(0, 0, VoterSet::new(0..3));
    installation.interim_record = Some(interim_record.clone());
    // The source serves no block before its own installation.
    for (index, expected_record) in [(1, &interim_record), (0, &installation.record)] {
        install_history(&mut cluster, index, &installation);
        cluster.advance_time(2000);
        let evidence = send_step(&mut cluster, 1, RecoveryRequest::GetEvidence);
        assert_eq!(evidence.record.as_ref(), Some(expected_record));
    }
}

/// Until the publication, a replica of the old history can still reach the installed one.
#[test]
fn p3_replica_serves_catch_up_only_to_peers_with_the_history_on_its_disk() {
    for is_peer_empty in [false, true] {
        for is_installed in [false, true] {
            let mut cluster = Cluster::create_voting(3);
            cluster.nodes[1].is_isolated = true;
            cluster.commit_blocks(5);
            cluster.advance_time(100);
            if is_installed {
                let installation = create_installation(&mut cluster);
                install_history(&mut cluster, 0, &installation);
            }
            if is_peer_empty {
                cluster.nodes[1].disk.wipe_contents();
                cluster.restart_node(1);
            }
            (cluster.nodes[1].is_isolated, cluster.nodes[2].is_isolated) = (false, true);
            cluster.run_heartbeats(3000);
            let expected_height = if is_installed { 0 } else { 5 };
            assert_eq!(cluster.get_metric(1, "durable_height"), expected_height);
        }
    }
}

#[test]
fn empty_replica_copies_from_an_installed_voter_that_is_no_source() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.run_heartbeats(100);
    cluster.nodes[2].disk.wipe_contents();
    cluster.nodes[2].is_isolated = true;
    cluster.restart_node(2);
    let installation = create_installation(&mut cluster);
    assert_eq!(installation.sources, [0].into());
    install_history(&mut cluster, 0, &installation);
    install_history(&mut cluster, 1, &installation);
    cluster.advance_time(1000);
    (cluster.nodes[0].is_isolated, cluster.nodes[2].is_isolated) = (true, false);
    install_history(&mut cluster, 2, &installation);
    cluster.advance_time(5000);
    let evidence = send_step(&mut cluster, 2, RecoveryRequest::GetEvidence);
    assert_eq!(evidence.record, Some(installation.record));
}
