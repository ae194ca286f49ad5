//! The verdicts on two elections of one epoch number.

use std::sync::Arc;

use kiroa_types::{MembershipRecord, Partitioning, RecordPosition, Topology, VoterSet};

use super::*;
use crate::{Scenario, oracle::Oracle, report::violation, runtime::ObservedLedger};

const EPOCH: u64 = 3 << 16;

/// Returns a checker with layouts 0 and 1. `origin_epoch` is that of the split, if its seal is durable.
pub(crate) fn create_checker(origin_epoch: Option<u64>) -> Checker {
    let layouts = [1, 2].map(|count| Partitioning::new(count).unwrap());
    let topology = Topology {
        coordinator_count: 1,
        shard_count: 1,
        partitioning: layouts[0],
        replica_count: 1,
    };
    let runtime = Arc::new(ObservedLedger {
        log: Arc::default(),
        is_reference: true,
        has_mock_signatures: true,
        has_compact_form: true,
        has_changed_rules: false.into(),
        version_2_height: 0.into(),
    });
    let genesis = Scenario::new(0, topology).workload.build_genesis();
    let oracle = Oracle::new(runtime, &genesis, layouts.into());
    let partitions = [(0, 0), (1, 0), (1, 1)].map(|(layout, index)| PartitionId { layout, index });
    let nodes = partitions.map(|it| it.get_node(it.get_replica_indexes().start));
    let mut checker = Checker::new(topology, &nodes, oracle, false);
    if let Some(epoch) = origin_epoch {
        for &child in &partitions[1..] {
            let origin = RecordPosition { epoch, sequence: 1 };
            checker.get_history_mut(child).set_origin(origin);
        }
    }
    checker
}

/// Returns the verdict on coordinator 0 leading `EPOCH` with each incarnation in its layout.
fn check_elections(origin_epoch: Option<u64>, elections: [(u64, u16); 2]) -> CheckResult {
    let mut checker = create_checker(origin_epoch);
    let leadership = Leadership {
        start: checker.oracle.base().version,
        best_log_epoch: 0,
        adopted_builds: Vec::new(),
        headers: Vec::new(),
        committed_roots: Vec::new(),
        rules: checker.oracle.get_rules(),
        record: MembershipRecord::new(EPOCH, 0, VoterSet::new([0])),
        is_removed: false,
        admitted_incarnation: None,
        is_status_requested: false,
        requested_receipts: None,
        is_lease_withheld: false,
        live_attempts: LiveAttempts {
            epoch: EPOCH,
            ..LiveAttempts::default()
        },
    };
    elections.into_iter().try_for_each(|(incarnation, layout)| {
        checker.record_coordinator_exit(0);
        let id = HeartbeatId {
            incarnation,
            sequence: 0,
        };
        checker.check_leadership(0, id, layout, &leadership)
    })
}

fn create_rejection() -> CheckResult {
    Err(violation!("P3", "two processes lead epoch {EPOCH}"))
}

#[test]
fn p3_two_leaders_of_one_epoch_in_one_layout_are_rejected() {
    for origin_epoch in [None, Some(EPOCH - 1), Some(EPOCH)] {
        for layout in [0, 1] {
            let verdicts = [1, 2].map(|incarnation| {
                check_elections(origin_epoch, [(1, layout), (incarnation, layout)])
            });
            let expected = [Ok(()), create_rejection()];
            assert_eq!(verdicts, expected, "{origin_epoch:?}, layout {layout}");
        }
    }
}

#[test]
fn p3_two_layouts_share_an_epoch_number_only_after_the_seal() {
    for (origin_epoch, expected) in [
        (None, create_rejection()),
        (Some(EPOCH + 1), create_rejection()),
        (Some(EPOCH), create_rejection()),
        (Some(EPOCH - 1), Ok(())),
    ] {
        for elections in [[(1, 0), (2, 1)], [(1, 1), (2, 0)]] {
            let verdict = check_elections(origin_epoch, elections);
            assert_eq!(verdict, expected, "{origin_epoch:?}, {elections:?}");
        }
    }
}
