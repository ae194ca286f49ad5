//! An exhaustive search of the rules of replication at small bounds. Quorums, majorities and valid
//! sets are decided by [`kiroa_types::MembershipRecord`] and [`kiroa_types::VoterSet`].
//!
//! The model abstracts as follows:
//! - Each leader owns one epoch and never steps down. Its blocks conflict with the others' blocks.
//! - A replica handles a request at any later time, or never. The leader acts on the answer at any
//!   later time, even after that replica has restarted.
//! - Restarts are unlimited, and each has an old or empty disk. One with an intact disk would only
//!   disable actions.
//! - An old disk is any that a leader may have written, which includes every real backup.
//! - Adoption is one atomic write. The refusals of faults beyond the fault model are omitted.

mod actions;
mod model;
mod state;
mod transitions;

use stateright::{Checker, Model};

use crate::{
    model::{ReplicationModel, Rule},
    state::{Action, Disk, Position, State, Step},
};

/// Returns a model with one block and no change, whose replicas all vote.
fn create_model(replica_count: usize, leader_count: usize) -> ReplicationModel {
    let tolerance = (replica_count as u8 - 1) / 2;
    ReplicationModel {
        partition_count: 1,
        replica_count,
        voter_count: replica_count,
        tolerance,
        next_tolerance: tolerance,
        leader_count,
        block_count: 1,
        change_count: 0,
        removed_rule: None,
    }
}

fn find_loss(model: &ReplicationModel, removed_rule: Option<Rule>) -> Option<Vec<Action>> {
    let model = ReplicationModel {
        removed_rule,
        ..model.clone()
    };
    let checker = model
        .checker()
        .symmetry_fn(State::compute_representative)
        .spawn_dfs()
        .join();
    println!(
        "{} states without {removed_rule:?}",
        checker.unique_state_count()
    );
    let mut paths = checker.discoveries().into_values();
    paths.next().map(|path| path.into_actions())
}

/// Asserts that no schedule of `model` loses a commit, and that one does without any of `rules`.
fn assert_safe_only_with(model: ReplicationModel, rules: &[Rule]) {
    assert_eq!(find_loss(&model, None), None);
    for &rule in rules {
        assert!(
            find_loss(&model, Some(rule)).is_some(),
            "no commit is lost without {rule:?}"
        );
    }
}

#[test]
fn three_voters_with_two_leaders_lose_no_commit() {
    let rules = [
        Rule::QuorumInequality,
        Rule::RepeatedPromises,
        Rule::DiscardedAcknowledgements,
        Rule::ConfirmedAdmission,
    ];
    assert_safe_only_with(create_model(3, 2), &rules);
}

#[test]
fn three_voters_with_three_leaders_lose_no_commit() {
    assert_safe_only_with(create_model(3, 3), &[Rule::QuorumInequality]);
}

#[test]
fn four_voters_with_two_leaders_lose_no_commit() {
    assert_safe_only_with(create_model(4, 2), &[Rule::ConfirmedAdmission]);
}

#[test]
fn demotion_loses_no_commit() {
    let model = ReplicationModel {
        change_count: 1,
        ..create_model(3, 2)
    };
    assert_safe_only_with(model, &[Rule::RecordInAdmission, Rule::MinVoterCount]);
}

#[test]
fn promotion_or_move_loses_no_commit() {
    let model = ReplicationModel {
        voter_count: 2,
        change_count: 1,
        ..create_model(3, 2)
    };
    assert_safe_only_with(model, &[Rule::JointRecords, Rule::RequiredHeight]);
}

#[test]
fn increase_of_the_tolerance_loses_no_commit() {
    let model = ReplicationModel {
        voter_count: 1,
        tolerance: 0,
        change_count: 1,
        ..create_model(3, 2)
    };
    assert_safe_only_with(model, &[Rule::MinTolerance]);
}

#[test]
fn change_beside_a_lagging_partition_loses_no_commit() {
    let model = ReplicationModel {
        partition_count: 2,
        voter_count: 1,
        block_count: 2,
        change_count: 1,
        ..create_model(2, 2)
    };
    assert_safe_only_with(model, &[Rule::SeparateRecords]);
}

/// Applies each action of `schedule` that is enabled, and returns whether a commit is then lost.
fn is_commit_lost(model: &ReplicationModel, schedule: &[Action]) -> bool {
    let mut state = model.init_states()[0];
    for &action in schedule {
        let mut enabled_actions = Vec::new();
        model.list_actions(&state, &mut enabled_actions);
        if enabled_actions.contains(&action) {
            model.apply_action(&mut state, action);
        }
    }
    model
        .properties()
        .iter()
        .any(|property| !(property.condition)(model, &state))
}

/// Five voters have 13 million states, so this replays the one schedule that needs the rule.
#[test]
fn three_voters_that_are_restored_during_one_round_confirm_no_deposed_leader() {
    let [deposed, successor] = [0, 1].map(|leader| move |step| Action::Leader(leader, step));
    let sync_replica = |replica, height| Step::SyncReplica {
        replica,
        position: Position {
            height,
            sequence: 0,
        },
    };
    let confirm_epoch = |replica| Step::ConfirmEpoch { replica };
    let disk = Disk {
        epoch: 1,
        ..Disk::default()
    };
    let schedule = [
        // Replicas 0 to 2 elect the successor and commit a block.
        &[0, 1, 2].map(|replica| successor(Step::CollectPromise { replica }))[..],
        &[0, 1, 2].map(|replica| successor(Step::ConfirmPromise { replica, disk })),
        &[Step::SelectPrefix, Step::ProposeBlock].map(successor),
        &[0, 1, 2].map(|replica| successor(sync_replica(replica, 0))),
        &[0, 1, 2].map(|replica| successor(sync_replica(replica, 1))),
        &[successor(Step::CommitBlock)],
        // The deposed leader begins the round for replica 0.
        &[
            Action::RestoreDisk(0),
            deposed(Step::ObserveRestart { replica: 0 }),
            Action::RestoreDisk(1),
        ],
        &[0, 1, 3, 4].map(confirm_epoch).map(deposed),
        // The successor readmits replica 1, so that replica 2 may lose its disk.
        &[successor(Step::ObserveRestart { replica: 1 })],
        &[2, 3, 4].map(confirm_epoch).map(successor),
        &[Step::AdmitReplicas, sync_replica(1, 1)].map(successor),
        &[Action::RestoreDisk(2)],
        &[confirm_epoch(2), Step::AdmitReplicas, sync_replica(0, 0)].map(deposed),
    ]
    .concat();
    let mut model = create_model(5, 2);
    assert!(!is_commit_lost(&model, &schedule));
    model.removed_rule = Some(Rule::KnownIncarnations);
    assert!(is_commit_lost(&model, &schedule));
}
