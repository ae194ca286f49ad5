//! The quorum rule under the targets that the editor writes, when replica 0 returns with a disk from
//! its time as the sole voter. Each partition has grown since, and has committed later blocks.

use std::fs;

use kiroa_config::{
    Cluster, ClusterEditor, ClusterSpec, Hosts, Tuning, build_topology, write_cluster,
};
use kiroa_types::{Hash, Header, MembershipRecord, NodeId, VoterAnswer, VoterSet};
use tempfile::TempDir;

fn create_cluster(replica_count: u16) -> TempDir {
    let spec = ClusterSpec {
        runtime: "test".to_owned(),
        rules: Default::default(),
        topology: build_topology(1, 1, 1, replica_count).unwrap(),
        hosts: Hosts {
            shared: ["a", "b", "c"].map(Into::into).into(),
            ..Hosts::default()
        },
        base_port: 7400,
        base: Header::from_genesis_root(Hash::ZERO),
        genesis_digest: Hash::ZERO,
        genesis_file: None,
        tuning: Tuning::default(),
        clients: Default::default(),
    };
    let directory = TempDir::new().unwrap();
    write_cluster(directory.path(), &spec, &|_, _| Ok(())).unwrap();
    directory
}

/// Returns the revision that has the change.
fn apply_change(directory: &TempDir, change: impl FnOnce(&mut ClusterEditor)) -> u64 {
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    change(&mut editor);
    editor.commit_changes().unwrap().config.revision
}

fn set_replica_count(directory: &TempDir, replica_count: u16) -> u64 {
    apply_change(directory, |it| {
        it.set_replica_count(replica_count, &[]).unwrap();
    })
}

fn set_protocol_version(directory: &TempDir, protocol_version: u16) {
    let mut config = Cluster::open(directory.path()).unwrap().config;
    config.protocol_version = protocol_version;
    fs::write(directory.path().join("cluster.toml"), config.to_toml()).unwrap();
}

/// Publishes a recovery whose first record has replica 0 as its sole voter.
fn start_recovered_history(editor: &mut ClusterEditor) {
    editor.start_history(editor.config().history_id.derive_child([1; 16]), 0);
}

fn create_sole_voter_record() -> MembershipRecord {
    MembershipRecord::new(1, 0, VoterSet::new([0]))
}

/// Returns whether replica 0 has a quorum of `record` under the current `cluster.toml`, if
/// `empty_replicas` answer without a log and all others are silent.
fn has_quorum(directory: &TempDir, record: &MembershipRecord, empty_replicas: &[u16]) -> bool {
    let config = Cluster::open(directory.path()).unwrap().config;
    let min_tolerance = config.min_tolerance;
    let get_answer = |replica| match replica {
        0 => VoterAnswer::Unverified { min_tolerance },
        _ if empty_replicas.contains(&replica) => VoterAnswer::Empty { min_tolerance },
        _ => VoterAnswer::Silent,
    };
    let target = &config.list_members().targets[0];
    target.classify_quorum(record, get_answer).is_some()
}

/// Returns a cluster whose replicas 1 and 2 are leaving, and whose replicas 3 and 4 are new.
fn create_cancelled_decrease(protocol_version: u16) -> TempDir {
    let directory = create_cluster(1);
    set_protocol_version(&directory, protocol_version);
    set_replica_count(&directory, 3);
    apply_change(&directory, ClusterEditor::complete_replica_change);
    set_replica_count(&directory, 1);
    set_replica_count(&directory, 3);
    let config = Cluster::open(directory.path()).unwrap().config;
    assert_eq!(config.targets[0].replicas, [0, 3, 4].into());
    directory
}

#[test]
fn p3_old_disk_has_no_quorum_after_a_cancelled_decrease() {
    for protocol_version in [6, 7] {
        let directory = create_cancelled_decrease(protocol_version);
        let record = create_sole_voter_record();
        assert!(!has_quorum(&directory, &record, &[3]));
        assert!(!has_quorum(&directory, &record, &[3, 4]));
        assert!(has_quorum(&directory, &record, &[1, 2, 3, 4]));
    }
}

#[test]
fn p3_old_disk_has_no_quorum_after_a_move_or_removal_during_an_increase() {
    for (protocol_version, is_moved) in [(6, true), (6, false), (7, true), (7, false)] {
        let (directory, mut record) = (create_cluster(1), create_sole_voter_record());
        set_protocol_version(&directory, protocol_version);
        set_replica_count(&directory, 3);
        // Replicas 0 and 2 have committed the later blocks. Replica 1 has not received any.
        assert!(!has_quorum(&directory, &record, &[1]));
        let revision = apply_change(&directory, |editor| {
            let node: NodeId = "state-0-2".parse().unwrap();
            if is_moved {
                editor.move_node(node, Some("d"), None).unwrap();
            } else {
                editor.add_spare(0, Some("d"), None).unwrap();
                editor.remove_node(node).unwrap();
            }
        });
        assert!(!has_quorum(&directory, &record, &[1, 3]));
        assert!(has_quorum(&directory, &record, &[1, 2, 3]));
        // Replica 2 may exit once this record is durable.
        record.config_revision = revision;
        assert!(has_quorum(&directory, &record, &[1, 3]));
        // Only protocol 7 tells a later revision from that of the removal.
        apply_change(&directory, |_| {});
        let is_removal_stored = protocol_version == 7;
        assert_eq!(has_quorum(&directory, &record, &[1, 3]), is_removal_stored);
    }
}

#[test]
fn p3_old_disk_has_no_quorum_between_a_recovery_and_the_completion_of_the_change() {
    let (directory, installed_record) = (create_cluster(3), create_sole_voter_record());
    let record = MembershipRecord {
        config_revision: apply_change(&directory, start_recovered_history),
        learners: [1, 2].into(),
        ..create_sole_voter_record()
    };
    // The first election cannot tell the survivor from a copy that precedes it.
    assert!(has_quorum(&directory, &installed_record, &[]));
    assert!(!has_quorum(&directory, &record, &[]));
    assert!(has_quorum(&directory, &record, &[1, 2]));
    apply_change(&directory, ClusterEditor::complete_replica_change);
    assert!(!has_quorum(&directory, &installed_record, &[]));
}

#[test]
fn p3_old_disk_from_during_an_increase_has_no_quorum_in_a_recovered_history() {
    let has_quorum_during_increase = |directory: TempDir| {
        let record = MembershipRecord {
            config_revision: set_replica_count(&directory, 3),
            learners: [1, 2].into(),
            ..create_sole_voter_record()
        };
        has_quorum(&directory, &record, &[])
    };
    assert!(!has_quorum_during_increase(create_cluster(1)));

    let directory = create_cluster(1);
    apply_change(&directory, start_recovered_history);
    assert!(!has_quorum_during_increase(directory));
}
