//! Loading, standing and disk failures.

use kiroa_protocol::{JobClass, ReadRefusal, VotingStatus};

use crate::leader::create_epoch;
use crate::{
    cluster::{Cluster, Node},
    leader::list_keys,
};

#[test]
fn replica_reports_loading_and_refuses_reads_until_it_is_admitted() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.restart_node(0);
    cluster.leader.is_admitting = false;
    cluster.start_epoch(create_epoch(2), cluster.leader.get_committed());
    let attempt = cluster.announce_next_block();
    assert_eq!(cluster.probe_status(0).voting_status, VotingStatus::Loading);
    cluster.send_read(0, &attempt, 0, &list_keys());

    cluster.release_jobs(0);
    let status = cluster.take_statuses(0).pop().unwrap();
    assert_eq!(status.voting_status, VotingStatus::Unverified);
    assert_eq!(
        (status.promised_epoch, status.get_log_epoch()),
        (create_epoch(2), 0)
    );
    cluster.send_read(0, &attempt, 1, &list_keys());
    let replies = cluster.take_read_replies(0, &attempt);
    assert_eq!(replies, [Err(ReadRefusal::NotCaughtUp)]);
    assert_eq!(cluster.get_metric(0, "refused_reads"), 2);

    cluster.leader.is_admitting = true;
    cluster.publish_live_attempts();
    let status = cluster.take_statuses(0).pop().unwrap();
    assert_eq!(
        (status.voting_status, status.get_log_epoch()),
        (VotingStatus::Voting, create_epoch(2))
    );
}

#[test]
fn restarted_replica_is_unverified() {
    let mut cluster = Cluster::create_voting(1);
    cluster.restart_node(0);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
}

#[test]
fn admission_of_an_earlier_incarnation_does_not_apply() {
    let mut cluster = Cluster::create_voting(1);
    let phase = kiroa_protocol::Phase::Lead(cluster.create_leadership(0));
    cluster.restart_node(0);
    cluster.send_phase(cluster.leader.get_node(), 0, phase);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
}

#[test]
fn p3_power_loss_keeps_every_block_that_was_reported_durable() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(5);
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    let before = cluster.take_statuses(0).pop().unwrap();
    assert_eq!(cluster.probe_versions(0), [(attempt.version, true)]);
    cluster.restart_node(0);
    let after = cluster.probe_status(0);
    assert_eq!(after.versions, before.versions);
    assert_eq!(after.headers, cluster.leader.headers[5..]);
    let epoch = create_epoch(2);
    cluster.send_phase(
        cluster.leader.get_node(),
        0,
        kiroa_protocol::Phase::Elect { epoch },
    );
    assert_eq!(
        cluster.take_statuses(0).pop().unwrap().headers,
        cluster.leader.headers
    );
    assert_eq!(
        (after.promised_epoch, after.get_log_epoch()),
        (create_epoch(2), create_epoch(2))
    );
}

#[test]
fn foreign_directory_stops_the_node_and_stays_unchanged() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].disk = cluster.nodes[1].disk.copy_contents();
    let files = cluster.nodes[0].disk.export_files();
    cluster.restart_node(0);
    cluster.assert_stopped(0, "has node name state-0-1");
    assert_eq!(cluster.nodes[0].disk.export_files(), files);
}

#[test]
fn damaged_sole_replica_stops_and_names_the_recovery() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0]
        .disk
        .corrupt_bit("segment-0000000000000000", 100);
    cluster.restart_node(0);
    cluster.assert_stopped(0, "kiroa snapshot import");
}

#[test]
fn p3_damaged_sole_voter_with_a_spare_keeps_its_files() {
    for name in ["segment-0000000000000000", "manifest", "extent"] {
        let mut cluster = Cluster::create_voting(1);
        cluster.commit_blocks(3);
        cluster.spares = [1].into();
        let disk = cluster.nodes[0].disk.clone();
        let complete_files = disk.export_files();
        let mut files = complete_files.clone();
        files.remove(name).unwrap();
        disk.replace_files(files.clone());
        cluster.restart_node(0);
        cluster.advance_time(10_000);
        assert!(disk.export_files() == files, "{name}");
        cluster.assert_stopped(0, "kiroa snapshot import");

        disk.replace_files(complete_files);
        cluster.restart_node(0);
        assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    }
}

#[test]
fn damaged_replica_with_peers_moves_its_files_aside_and_copies_a_snapshot() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.nodes[0]
        .disk
        .corrupt_bit("log-0000000000000000", 100);
    cluster.restart_node(0);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Empty);
    let files = cluster.nodes[0].disk.export_files();
    assert!(files.contains_key("damaged.log-0000000000000000"));
    cluster.run_heartbeats(300);
    cluster.assert_current(0);
}

#[test]
fn wiped_sole_replica_never_loads_the_genesis_again() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(1);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.run_heartbeats(1000);
    let status = cluster.probe_status(0);
    assert_eq!(
        (status.voting_status, status.headers),
        (VotingStatus::Empty, vec![])
    );
}

#[test]
fn p3_failed_fsync_stops_the_node_without_an_acknowledgement() {
    let mut cluster = Cluster::create_voting(1);
    cluster.take_statuses(0);
    cluster.nodes[0].disk.fail_next_sync();
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.assert_stopped(0, "cannot sync");
    assert_eq!(cluster.take_statuses(0), []);
}

#[test]
fn p3_full_disk_stops_the_node_without_an_acknowledgement() {
    let mut cluster = Cluster::create_voting(1);
    cluster.take_statuses(0);
    let disk = &cluster.nodes[0].disk;
    disk.set_capacity(Some(disk.count_used_bytes()));
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.assert_stopped(0, "cannot write");
    assert_eq!(cluster.take_statuses(0), []);
}

#[test]
fn replica_with_an_unreadable_sector_moves_its_files_aside_and_copies_a_snapshot() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.nodes[0]
        .disk
        .set_unreadable("log-0000000000000000", 100, true);
    cluster.restart_node(0);
    cluster.advance_time(499);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Loading);
    cluster.advance_time(1);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Empty);
    cluster.run_heartbeats(300);
    cluster.assert_current(0);
}

#[test]
fn read_error_at_a_start_discards_no_state_that_the_partition_needs() {
    for faulty_count in [2, 3] {
        let mut cluster = Cluster::create_voting(3);
        cluster.commit_blocks(3);
        for node in &mut cluster.nodes[..faulty_count] {
            node.endpoint = None;
            node.disk.set_unreadable("manifest", 0, true);
        }
        (0..faulty_count).for_each(|index| cluster.restart_node(index));
        cluster.advance_time(10_000);
        for index in 0..faulty_count {
            cluster.assert_stopped(index, "manifest");
            cluster.nodes[index]
                .disk
                .set_unreadable("manifest", 0, false);
            cluster.restart_node(index);
            assert_eq!(cluster.get_voting_status(index), VotingStatus::Unverified);
        }
    }
}

#[test]
fn p3_unreadable_state_is_discarded_only_if_every_majority_has_a_verified_peer() {
    // A peer is verified, unverified or silent.
    for (peers, is_damage, is_discarded) in [
        ("v", false, true),
        ("vv", false, true),
        ("vvv-", false, true),
        ("u", false, false),
        ("uu", false, false),
        ("vu", false, false),
        ("vvuu", false, false),
        ("u", true, true),
        ("uu", true, true),
        ("-", true, false),
        ("v-", true, false),
        ("vv--", true, false),
    ] {
        let mut cluster = Cluster::create_voting(peers.len() + 1);
        cluster.commit_blocks(3);
        for (index, peer) in (1..).zip(peers.chars()) {
            match peer {
                'u' => cluster.restart_node(index),
                '-' => cluster.nodes[index].endpoint = None,
                _ => {}
            }
        }
        match is_damage {
            true => cluster.nodes[0].disk.corrupt_bit("manifest", 100),
            false => cluster.nodes[0].disk.set_unreadable("manifest", 0, true),
        }
        cluster.restart_node(0);
        cluster.advance_time(20_000);
        let files = cluster.nodes[0].disk.export_files();
        let case = format!("{peers} {is_damage}");
        assert_eq!(
            files.contains_key("damaged.manifest"),
            is_discarded,
            "{case}"
        );
        let has_stopped = cluster.nodes[0].error.is_some();
        assert_eq!(has_stopped, !is_discarded && !is_damage, "{case}");
    }
}

#[test]
fn read_error_that_ends_before_the_peers_answer_discards_no_state() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.nodes[0].disk.set_unreadable("manifest", 0, true);
    cluster.nodes[1].is_isolated = true;
    cluster.restart_node(0);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Loading);
    cluster.nodes[0].disk.set_unreadable("manifest", 0, false);
    cluster.nodes[1].is_isolated = false;
    // The load is repeated after 500 ms.
    cluster.run_heartbeats(500 + 300);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "found_damage"), 0);
}

#[test]
fn replica_with_an_invalid_base_snapshot_keeps_it_until_a_peer_supplies_the_state() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    let mut files = cluster.nodes[0].disk.export_files();
    files.retain(|name, _| name == "identity");
    let names = ["bootstrap", "base.snapshot"];
    files.extend(names.map(|name| (name.to_owned(), Vec::new())));
    cluster.nodes[0].disk.replace_files(files);
    let find_files = |cluster: &Cluster| {
        let files = cluster.nodes[0].disk.export_files();
        names.map(|name| files.contains_key(name))
    };
    cluster.restart_node(0);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Empty);
    assert_eq!(find_files(&cluster), [true; 2]);
    cluster.run_heartbeats(300);
    cluster.assert_current(0);
    assert_eq!(find_files(&cluster), [false; 2]);
}

#[test]
fn p5_load_is_repeated_until_a_read_error_ends() {
    for replica_count in [1, 3] {
        let mut cluster = Cluster::create_voting(replica_count);
        cluster.commit_blocks(3);
        for node in &mut cluster.nodes {
            node.endpoint = None;
            node.disk.set_unreadable("manifest", 0, true);
        }
        (0..replica_count).for_each(|index| cluster.restart_node(index));
        cluster.advance_time(3000);
        for node in &cluster.nodes {
            node.disk.set_unreadable("manifest", 0, false);
        }
        cluster.advance_time(20_000);
        for index in 0..replica_count {
            assert_eq!(cluster.nodes[index].error, None);
            assert_eq!(cluster.get_voting_status(index), VotingStatus::Unverified);
            assert_eq!(cluster.get_metric(index, "found_damage"), 0);
        }
    }
}

#[test]
fn sole_replica_with_a_permanent_read_error_stops_and_keeps_its_files() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(3);
    cluster.nodes[0].disk.set_unreadable("manifest", 0, true);
    cluster.restart_node(0);
    let files = cluster.nodes[0].disk.export_files();
    cluster.advance_time(10_000);
    cluster.assert_stopped(0, "cannot read memory/manifest");
    assert!(files.contains_key("manifest") && cluster.nodes[0].disk.export_files() == files);
}

#[test]
fn replicas_that_start_with_different_damaged_segments_repair_each_other() {
    let mut cluster = Cluster::create_stopped(2);
    cluster.options.storage.segment_count = Some(2);
    cluster.start_nodes();
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.endpoint = None;
        node.disk.corrupt_bit(&format!("segment-{index:016x}"), 100);
    }
    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.run_heartbeats(3000);
    let is_quarantined = |node: &Node| node.disk.export_files().contains_key("damaged.manifest");
    assert!(!cluster.nodes.iter().any(is_quarantined));
    (0..2).for_each(|index| cluster.assert_current(index));
}

#[test]
fn start_repairs_a_segment_with_an_unreadable_sector_beside_unverified_peers() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    (cluster.nodes[0].disk).set_unreadable("segment-0000000000000000", 100, true);
    (0..3).rev().for_each(|index| cluster.restart_node(index));
    cluster.advance_time(1000);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    assert_eq!(cluster.get_metric(0, "durable_height"), 3);
}
