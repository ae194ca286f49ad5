//! An exhaustive search of the rules of a split at small bounds. Quorums, majorities and electable
//! records are decided by [`kiroa_types::MembershipRecord`].
//!
//! It builds on `replication_model`, which shows that an election or an admission acts as one step
//! on one quorum. Further abstractions:
//! - The parents are one partition, because only the first has the seal and every election needs it.
//! - Each leader owns one epoch, in either layout, and never steps down. Its blocks conflict with the
//!   others' blocks.
//! - A commit ends the pause. Once any leader knows the origin, all do.
//! - Restarts are unlimited, and each has any disk that a leader may have written, or an empty one.

mod model;
mod state;

use stateright::{Checker, Model};

use crate::{
    model::{Rule, SplitModel},
    state::Action,
};

/// Returns a model with three leaders, one block and one pending record, whose replicas all vote.
fn create_model(
    parent_count: usize,
    child_partition_count: usize,
    child_count: usize,
) -> SplitModel {
    SplitModel {
        parent_count,
        child_partition_count,
        child_count,
        child_voter_count: child_count,
        leader_count: 3,
        block_count: 1,
        pending_record_count: 1,
        removed_rule: None,
    }
}

fn find_loss(model: &SplitModel, removed_rule: Option<Rule>) -> Option<Vec<Action>> {
    let model = SplitModel {
        removed_rule,
        ..model.clone()
    };
    let checker = model.checker().spawn_dfs().join();
    println!(
        "{} states without {removed_rule:?}",
        checker.unique_state_count()
    );
    // Otherwise the rules could be safe because the split never completes.
    if removed_rule.is_none() {
        checker.assert_any_discovery(model::COMPLETION);
    }
    checker
        .discovery(model::SAFETY)
        .map(|path| path.into_actions())
}

/// Asserts that no schedule of `model` loses a commit, and that one does without any of `rules`.
fn assert_safe_only_with(model: SplitModel, rules: &[Rule]) {
    assert_eq!(find_loss(&model, None), None);
    for &rule in rules {
        assert!(
            find_loss(&model, Some(rule)).is_some(),
            "no commit is lost without {rule:?}"
        );
    }
}

#[test]
fn split_of_a_sole_replica_loses_no_commit() {
    let model = SplitModel {
        leader_count: 4,
        block_count: 2,
        pending_record_count: 2,
        ..create_model(1, 2, 1)
    };
    assert_safe_only_with(
        model,
        &[
            Rule::Seal,
            Rule::CompleteChildren,
            Rule::SealedEpochCommitsNothing,
        ],
    );
}

#[test]
fn seal_on_three_parents_loses_no_commit() {
    assert_safe_only_with(create_model(3, 1, 1), &[Rule::DurableSeal]);
}

#[test]
fn restored_child_loses_no_commit() {
    assert_safe_only_with(create_model(1, 1, 3), &[Rule::NoAdmissionAfterSeal]);
}

#[test]
fn move_of_a_child_before_the_seal_loses_no_commit() {
    let model = SplitModel {
        child_voter_count: 1,
        pending_record_count: 2,
        ..create_model(1, 1, 2)
    };
    assert_safe_only_with(model, &[Rule::OnlyOriginIsElectable]);
}
