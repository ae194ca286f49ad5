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
    let mut config = Cluster::open(directory.path()).unwrap().config;
    config.protocol_version = protocol_version;
    fs::write(directory.path().join("cluster.toml"), config.to_toml()).unwrap();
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
    let (directory, record) = (create_cancelled_decrease(7), create_sole_voter_record());
    assert!(!has_quorum(&directory, &record, &[3, 4]));
    assert!(has_quorum(&directory, &record, &[1, 2, 3, 4]));
}

#[test]
#[should_panic(expected = "known issue: protocol 6 awaits no leaving replica")]
fn p3_old_disk_has_no_quorum_after_a_cancelled_decrease_under_protocol_6() {
    let (directory, record) = (create_cancelled_decrease(6), create_sole_voter_record());
    assert!(!has_quorum(&directory, &record, &[3]));
    assert!(
        !has_quorum(&directory, &record, &[3, 4]),
        "known issue: protocol 6 awaits no leaving replica"
    );
}

#[test]
#[should_panic(expected = "known issue: a moved replica is not awaited")]
fn p3_old_disk_has_no_quorum_after_a_move_during_an_increase() {
    let (directory, record) = (create_cluster(1), create_sole_voter_record());
    set_replica_count(&directory, 3);
    // Replicas 0 and 2 have committed the later blocks. Replica 1 has not received any.
    assert!(!has_quorum(&directory, &record, &[1]));
    apply_change(&directory, |editor| {
        let node: NodeId = "state-0-2".parse().unwrap();
        editor.move_node(node, Some("d"), None).unwrap();
    });
    assert!(
        !has_quorum(&directory, &record, &[1, 3]),
        "known issue: a moved replica is not awaited"
    );
}

#[test]
#[should_panic(expected = "known issue: the survivor of a recovery is exempt until `wait`")]
fn p3_old_disk_has_no_quorum_between_a_recovery_and_the_completion_of_the_change() {
    let record = create_sole_voter_record();
    let completed_directory = create_cluster(3);
    apply_change(&completed_directory, start_recovered_history);
    apply_change(&completed_directory, ClusterEditor::complete_replica_change);
    assert!(!has_quorum(&completed_directory, &record, &[]));

    let directory = create_cluster(3);
    apply_change(&directory, start_recovered_history);
    assert!(
        !has_quorum(&directory, &record, &[]),
        "known issue: the survivor of a recovery is exempt until `wait`"
    );
}

#[test]
#[should_panic(expected = "known issue: learners of an increase count as lost in the recovery")]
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
    assert!(
        !has_quorum_during_increase(directory),
        "known issue: learners of an increase count as lost in the recovery"
    );
}
