use kiroa_state_service::DurableBlock;
use kiroa_types::{
    BuildId, ClusterMembers, Hash, LayoutPhase, PartitionTarget, SubtreeRoot, VoterAnswer,
};

use super::*;
use crate::{CopyProgress, KnownVersion, plan_export};

const HISTORY_ID: HistoryId = HistoryId(Hash::ZERO);
const OTHER_ROOT: SubtreeRoot = SubtreeRoot::Internal(Hash([7; 32]));
const SHARD: NodeId = NodeId::Shard(0);

/// Returns the genesis header, and one header for each byte of `chain`.
fn list_headers(chain: &str) -> Vec<Header> {
    let state_root = fold_roots(&[SubtreeRoot::Empty]).unwrap();
    let mut headers = vec![Header::from_genesis_root(state_root)];
    for byte in chain.bytes() {
        let (parent, block_hash) = (headers[headers.len() - 1], Hash::digest(&[byte]));
        headers.push(Header {
            version: parent.version.derive_child(&block_hash),
            block_hash,
            ..parent
        });
    }
    headers
}

/// Returns an unverified voter of three whose log has `chain`, up to `committed_height` with headers.
fn create_log(log_epoch: u64, chain: &str, committed_height: usize) -> ReplicaEvidence {
    let (headers, subtree_root) = (list_headers(chain), SubtreeRoot::Empty);
    let (committed, logged) = headers.split_at(committed_height + 1);
    ReplicaEvidence {
        incarnation: 1,
        configured_history_id: HISTORY_ID,
        history_id: HISTORY_ID,
        voting_status: VotingStatus::Unverified,
        min_tolerance: 1,
        is_detached: false,
        is_log_stalled: false,
        unreadable_segment: None,
        promised_epoch: log_epoch,
        record: Some(MembershipRecord::new(log_epoch, 0, VoterSet::new(0..3))),
        headers: Vec::from_iter(committed.iter().map(|&header| CommittedHeader {
            header,
            subtree_root,
        })),
        blocks: Vec::from_iter(logged.iter().map(|header| DurableBlock {
            version: header.version,
            block_hash: header.block_hash,
            subtree_root,
            receipts_root: header.receipts_root,
            builds: vec![BuildId(1)],
        })),
    }
}

fn create_empty_replica() -> ReplicaEvidence {
    ReplicaEvidence {
        voting_status: VotingStatus::Empty,
        record: None,
        headers: Vec::new(),
        ..create_log(0, "", 0)
    }
}

/// Returns the log `abc` in which build 2 has given block `b` another outcome.
fn create_rebuilt_log(log_epoch: u64) -> ReplicaEvidence {
    let mut evidence = create_log(log_epoch, "abc", 0);
    evidence.blocks[1].builds = vec![BuildId(2)];
    evidence.blocks[1].subtree_root = OTHER_ROOT;
    evidence
}

fn create_survey(partitions: &[&[ReplicaEvidence]]) -> Survey {
    let targets = vec![PartitionTarget::new(0..3); partitions.len()];
    let mut survey = Survey::new(HISTORY_ID, &targets);
    for (partition, &replicas) in (0..).zip(partitions) {
        for (replica, evidence) in (0..).zip(replicas) {
            survey.add_evidence(NodeId::State { partition, replica }, evidence.clone());
        }
    }
    survey
}

fn create_plan(partitions: &[&[ReplicaEvidence]]) -> Result<Plan, PlanError> {
    plan_recovery(&create_survey(partitions), 1)
}

#[track_caller]
fn assert_chain(partitions: &[&[ReplicaEvidence]], chain: &str) {
    let plan = create_plan(partitions).unwrap();
    assert_eq!(plan.header, list_headers(chain)[chain.len()]);
    assert_eq!(plan.objections, []);
}

#[test]
fn prefix_ends_before_a_missing_or_rival_block() {
    for (other_chain, expected) in [("abcd", "abcd"), ("abc", "abc"), ("abxd", "ab")] {
        let [first, second] = [create_log(1, "abcd", 1), create_log(1, other_chain, 2)];
        assert_chain(&[&[first], &[second]], expected);
    }
}

#[test]
fn prefix_ends_before_a_block_without_a_common_build_p1() {
    let (original, rebuilt) = (create_log(1, "abc", 0), [create_rebuilt_log(1)]);
    assert_chain(&[std::slice::from_ref(&original), &rebuilt], "a");
    // An older log shows that build 2 gave partition 0 the same outcome.
    let mut older = create_log(0, "abc", 0);
    older.blocks[1].builds.push(BuildId(2));
    assert_chain(&[&[original, older], &rebuilt], "abc");
}

#[test]
fn different_outcomes_are_a_dispute_only_in_logs_of_the_best_epoch_p1() {
    assert_chain(&[&[create_rebuilt_log(1), create_log(2, "abc", 0)]], "abc");
    let plan = create_plan(&[&[create_rebuilt_log(2), create_log(2, "abc", 0)]]).unwrap();
    assert_eq!(plan.header.version.height, 1);
    assert_eq!(plan.objections, [Objection::DisputedBlock(2)]);
}

#[test]
fn best_log_has_the_highest_epoch_and_then_the_highest_height() {
    let logs = [(1, "axyz"), (2, "abc"), (2, "ab")];
    let logs = logs.map(|(epoch, chain)| create_log(epoch, chain, 1));
    assert_chain(&[&logs, &[create_log(2, "abcd", 0)]], "abc");
}

#[test]
fn stale_partition_ends_the_prefix_at_its_last_committed_block() {
    for (stale_chain, expected_height) in [("a", 1), ("abc", 3), ("abxyz", 2)] {
        let result = create_plan(&[
            &[create_log(2, "abcd", 4)],
            &[create_log(1, stale_chain, 1)],
        ]);
        assert!(
            matches!(result, Err(PlanError::StalePartition { partition: 1, height, .. })
                if height == expected_height),
            "{result:?}"
        );
    }
}

#[test]
fn known_version_above_the_chain_or_beside_it_is_an_objection_p3() {
    for (chain, is_lost) in [
        ("a", false),
        ("abc", false),
        ("x", true),
        ("abx", true),
        ("abcd", true),
    ] {
        let mut survey = create_survey(&[&[create_log(1, "abc", 2)]]);
        let version = list_headers(chain)[chain.len()].version;
        survey
            .known_versions
            .push(KnownVersion::new(SHARD, version));
        let expected = is_lost.then_some(Objection::LostVersion {
            node: SHARD,
            height: version.height,
            selected_height: 3,
        });
        let objections = plan_recovery(&survey, 1).unwrap().objections;
        assert_eq!(objections, Vec::from_iter(expected), "{chain}");
    }
}

#[test]
fn silent_replica_is_an_objection_unless_the_others_are_a_quorum_p3() {
    let silent_node = NodeId::State {
        partition: 0,
        replica: 2,
    };
    for voting_status in [VotingStatus::Unverified, VotingStatus::Voting] {
        let log = ReplicaEvidence {
            voting_status,
            is_detached: true,
            ..create_log(1, "ab", 1)
        };
        let mut survey = create_survey(&[&[log.clone(), log]]);
        survey.silent_nodes.push(silent_node);
        let expected =
            (voting_status != VotingStatus::Voting).then_some(Objection::SilentNode(silent_node));
        let objections = plan_recovery(&survey, 1).unwrap().objections;
        assert_eq!(objections, Vec::from_iter(expected));
    }
}

#[test]
fn rival_watermark_below_the_recent_headers_is_a_conflict() {
    let mut current = create_log(2, "abcd", 4);
    current.headers.drain(..3);
    let mut survey = create_survey(&[&[current, create_log(1, "ax", 2)]]);
    assert_eq!(survey.list_missing_heights(), [2].into());
    survey.older_headers.insert(2, list_headers("ab")[2]);
    let result = plan_recovery(&survey, 1);
    assert!(matches!(
        result,
        Err(PlanError::ConflictingHeaders { height: 2, .. })
    ));
}

#[test]
fn outcome_that_lacks_the_committed_root_is_not_installed_p1() {
    let committed = [create_log(2, "ab", 2)];
    let result = create_plan(&[&committed, &[create_rebuilt_log(1)]]);
    assert_eq!(result, Err(PlanError::WrongRoot(2)));
    let plan = create_plan(&[&committed, &[create_rebuilt_log(1), create_log(1, "ab", 2)]]);
    assert_eq!(plan.unwrap().partitions[1].sources, [1].into());
}

#[test]
fn first_record_takes_empty_replicas_only_to_keep_the_tolerance() {
    let (log, empty) = (create_log(1, "ab", 1), create_empty_replica());
    for (replicas, expected_voters, expected_tolerance) in [
        (vec![&log], vec![0], 0),
        (vec![&empty, &empty, &log], vec![0, 2], 1),
        (vec![&log, &empty, &log], vec![0, 2], 1),
        (vec![&log, &log, &log, &log], vec![0, 1, 2, 3], 1),
    ] {
        let plan = create_plan(&[&Vec::from_iter(replicas.into_iter().cloned())]).unwrap();
        let set = &plan.partitions[0].record.set;
        assert_eq!(set.voters, BTreeSet::from_iter(expected_voters));
        let min_tolerance = plan.get_min_tolerance();
        assert_eq!(min_tolerance, expected_tolerance);
        assert!(set.has_quorum(|_| VoterAnswer::Unverified { min_tolerance }));
    }
}

#[test]
fn sources_are_installed_first_and_get_every_header_that_they_lack() {
    let logs = [
        create_log(1, "a", 1),
        create_log(1, "abcd", 1),
        create_log(1, "abcd", 3),
    ];
    let stages = create_plan(&[&logs])
        .unwrap()
        .list_installations(HISTORY_ID);
    let (installation, headers) = (&stages[0][0].1, list_headers("abcd"));
    assert_eq!(installation.headers, headers[2..4]);
    assert_eq!(installation.adopted, [(headers[4].version, BuildId(1))]);
    let names = stages.map(|it| Vec::from_iter(it.iter().map(|(node, _)| node.to_string())));
    assert_eq!(names, [vec!["state-0-1", "state-0-2"], vec!["state-0-0"]]);
}

#[test]
fn disk_of_an_interrupted_recovery_is_a_source_until_it_follows_a_leader() {
    let create_plan = |log_epoch| {
        let installed = ReplicaEvidence {
            history_id: HISTORY_ID.derive_child([1; 16]),
            ..create_log(log_epoch, "abc", 3)
        };
        create_plan(&[&[installed, create_log(5, "a", 1)]])
    };
    assert_eq!(create_plan(0).unwrap().header.version.height, 3);
    assert!(matches!(
        create_plan(1),
        Err(PlanError::ReplacedHistory { .. })
    ));
}

#[test]
fn installed_log_keeps_the_rank_of_the_log_that_it_adopted_p3() {
    let plan = create_plan(&[&[create_log(5, "abc", 1)]]).unwrap();
    let installed = ReplicaEvidence {
        history_id: HISTORY_ID.derive_child([1; 16]),
        record: Some(plan.partitions[0].record.clone()),
        ..create_log(0, "abc", 1)
    };
    for (log_epoch, chain, expected) in [(5, "ab", "abc"), (4, "axyz", "abc"), (6, "ax", "ax")] {
        let logs = [installed.clone(), create_log(log_epoch, chain, 1)];
        assert_chain(&[&logs], expected);
    }
}

#[test]
fn lagging_voter_keeps_its_shared_blocks_and_its_rank_p3() {
    for (lagging, expected_height) in [
        (create_log(4, "ab", 0), 2),
        (create_log(4, "abx", 0), 2),
        (create_rebuilt_log(4), 1),
    ] {
        let plan = create_plan(&[&[create_log(5, "abcd", 0), lagging]]).unwrap();
        let [_, installations] = plan.list_installations(HISTORY_ID.derive_child([1; 16]));
        let installation = &installations[0].1;
        let record = installation.interim_record.as_ref().unwrap();
        assert_eq!(
            (installation.shared_height, record.sequence),
            (expected_height, 4)
        );
    }
}

#[test]
fn later_objection_stops_a_recovery_unless_every_objection_is_accepted() {
    let mut survey = create_survey(&[&[create_log(1, "ab", 2)]]);
    let confirmed = plan_recovery(&survey, 1).unwrap();
    let lost_version = list_headers("abc")[3].version;
    survey.known_versions = vec![KnownVersion::new(SHARD, lost_version)];
    let plan = plan_recovery(&survey, 1).unwrap();
    let change = plan.find_unconfirmed_change(&confirmed, Consent::ShownObjections);
    assert!(change.unwrap().contains("height 3"));
    assert_eq!(
        plan.find_unconfirmed_change(&confirmed, Consent::AnyObjection),
        None
    );
    let shorter = create_plan(&[&[create_log(1, "a", 1)]]).unwrap();
    let change = shorter.find_unconfirmed_change(&confirmed, Consent::AnyObjection);
    assert_eq!(change.unwrap(), "the replicas now end at height 1");
}

#[test]
fn blocks_of_another_history_never_count_whatever_their_epoch() {
    let current_id = HISTORY_ID.derive_child([1; 16]);
    let sibling_id = HISTORY_ID.derive_child([2; 16]);
    for (other_id, expected_objection_count) in [(HISTORY_ID, 0), (sibling_id, 1)] {
        let mut survey = Survey::new(current_id, &[PartitionTarget::new(0..3)]);
        let logs = [
            (current_id, create_log(1, "a", 1)),
            (other_id, create_log(9, "abc", 3)),
        ];
        for (replica, (history_id, log)) in (0..).zip(logs) {
            let evidence = ReplicaEvidence {
                history_id,
                configured_history_id: history_id,
                ..log
            };
            survey.add_evidence(
                NodeId::State {
                    partition: 0,
                    replica,
                },
                evidence,
            );
        }
        let plan = plan_recovery(&survey, 1).unwrap();
        assert_eq!(
            (plan.header.version.height, plan.list_voters().len()),
            (1, 1)
        );
        assert_eq!(plan.objections.len(), expected_objection_count);
    }
}

#[test]
fn voter_that_is_detached_or_whose_log_write_hangs_is_no_part_of_a_quorum() {
    for (is_detached, is_log_stalled) in [(false, false), (true, false), (false, true)] {
        let mut logs = [(); 3].map(|()| create_log(1, "a", 1));
        (logs[0].is_detached, logs[0].is_log_stalled) = (is_detached, is_log_stalled);
        let has_quorum = create_survey(&[&logs]).has_quorum(0);
        assert_eq!(has_quorum, !is_detached && !is_log_stalled);
    }
}

fn name_replica(partition: u16, replica: u16) -> NodeId {
    NodeId::State { partition, replica }
}

fn create_verified_log(chain: &str, committed_height: usize) -> ReplicaEvidence {
    ReplicaEvidence {
        voting_status: VotingStatus::Voting,
        ..create_log(1, chain, committed_height)
    }
}

#[test]
fn half_of_four_voters_being_empty_is_no_quorum_as_in_an_election() {
    let log = ReplicaEvidence {
        record: Some(MembershipRecord::new(1, 0, VoterSet::new(0..4))),
        ..create_log(1, "a", 1)
    };
    for (third, expected) in [(log.clone(), true), (create_empty_replica(), false)] {
        let replicas = [log.clone(), log.clone(), third, create_empty_replica()];
        assert_eq!(create_survey(&[&replicas]).has_quorum(0), expected);
    }
}

#[test]
fn absent_children_are_an_objection_unless_a_quorum_of_the_first_parent_has_no_seal_p3() {
    let members = ClusterMembers {
        revision: 1,
        coordinators: vec![0],
        shards: vec![0],
        targets: vec![PartitionTarget::new([1000]); 2],
        parents: vec![PartitionTarget::new(0..3)],
        min_tolerance: 0,
    };
    let children = vec![name_replica(0, 1000), name_replica(1, 1000)];
    for (parent_count, expected) in [(1, Some(Objection::UnknownLayout(children))), (2, None)] {
        let answers =
            (0..parent_count).map(|it| (name_replica(0, it), create_verified_log("a", 1)));
        let survey = Survey::from_answers(HISTORY_ID, &members, answers);
        let objections = plan_recovery(&survey, 1).unwrap().objections;
        assert_eq!(objections, Vec::from_iter(expected.clone()));
        let objections = plan_export(&survey, u64::MAX).unwrap().objections;
        assert_eq!(objections.first(), expected.as_ref());
    }
}

#[test]
fn absent_children_of_a_sealed_parent_are_an_objection_that_needs_new_consent_p3() {
    let members = ClusterMembers {
        revision: 1,
        coordinators: vec![0],
        shards: vec![0],
        targets: vec![PartitionTarget::new([1000]); 2],
        parents: vec![PartitionTarget::new(0..3)],
        min_tolerance: 0,
    };
    let create_plan = |log: &ReplicaEvidence| {
        let answers = (0..3).map(|it| (name_replica(0, it), log.clone()));
        plan_recovery(&Survey::from_answers(HISTORY_ID, &members, answers), 1).unwrap()
    };
    let mut log = create_verified_log("a", 1);
    let confirmed = create_plan(&log);
    assert_eq!(confirmed.objections, []);
    // The seal is logged between the first survey and the detachment.
    let record = log.record.as_mut().unwrap();
    let successor = record.get_position();
    (record.phase, log.is_detached) = (LayoutPhase::Sealed { successor }, true);
    let plan = create_plan(&log);
    let expected = [0, 1].map(|it| Objection::AbsentChild(name_replica(it, 1000)));
    assert_eq!(plan.objections, expected);
    let change = plan.find_unconfirmed_change(&confirmed, Consent::ShownObjections);
    assert_eq!(change, Some(expected[0].to_string()));
}

#[test]
fn export_from_verified_replicas_needs_a_quorum_unless_it_has_its_height_p3() {
    for (replica_count, max_height, expected) in [
        (1, u64::MAX, Some(Objection::NoQuorum(0))),
        (1, 2, None),
        (2, u64::MAX, None),
    ] {
        let survey = create_survey(&[&vec![create_verified_log("ab", 2); replica_count]]);
        let objections = plan_export(&survey, max_height).unwrap().objections;
        assert_eq!(objections, Vec::from_iter(expected));
    }
}

#[test]
fn export_below_a_durable_block_is_an_objection_unless_that_height_was_requested_p3() {
    let survey = create_survey(&[&vec![create_verified_log("ab", 1); 3]]);
    let expected = Objection::UndecidedBlocks {
        committed_height: 1,
        durable_height: 2,
    };
    assert_eq!(
        plan_export(&survey, u64::MAX).unwrap().objections,
        [expected]
    );
    assert_eq!(plan_export(&survey, 1).unwrap().objections, []);
}

#[test]
fn copy_is_stalled_after_20_seconds_without_a_received_byte_or_a_write() {
    let mut progress = CopyProgress::default();
    for (second, byte_count, is_detached, is_stalled) in [
        (0, 0, true, false),
        (19, 0, true, false),
        (30, 5, true, false),
        (40, 5, true, false),
        (90, 5, false, false),
        (99, 5, true, false),
        (100, 5, true, true),
    ] {
        let evidence = ReplicaEvidence {
            is_detached,
            ..create_empty_replica()
        };
        let now = std::time::Duration::from_secs(second);
        let result = progress.record_sample(now, name_replica(0, 2), &evidence, byte_count);
        assert_eq!(result.is_err(), is_stalled, "second {second}");
    }
}

/// A child of a split has no root for the old heights that it has copied.
#[test]
fn replica_without_its_root_at_the_rollback_height_cannot_undo_commits() {
    let create_plan = |roots: [SubtreeRoot; 2]| {
        let mut logs = [(); 2].map(|()| create_log(1, "abc", 3));
        (0..2).for_each(|index| logs[index].headers[1].subtree_root = roots[index]);
        let mut survey = create_survey(&[&logs, &[create_log(1, "a", 1)]]);
        for (replica, log) in (0..).zip(&logs) {
            (survey.rollback_headers).insert(name_replica(0, replica), log.headers[1]);
        }
        plan_recovery(&survey, 1)
    };
    let result = create_plan([SubtreeRoot::UNKNOWN; 2]);
    assert!(
        matches!(result, Err(PlanError::StalePartition { height: 1, .. })),
        "{result:?}"
    );
    let result = create_plan([SubtreeRoot::UNKNOWN, SubtreeRoot::Empty]);
    assert!(
        matches!(result, Err(PlanError::StalePartition { node, .. }) if node == name_replica(0, 0)),
        "{result:?}"
    );
}
