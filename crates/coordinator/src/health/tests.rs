use kiroa_types::Rules;

use super::*;
use crate::test_support::{EPOCH, create_replicas};

fn create_health(build: Build, shard_count: u16) -> Health {
    Health::new(build, shard_count, &CoordinatorOptions::default())
}

fn report_build(health: &mut Health, id: u16, build: u64, rules: Rules) {
    let build = Build {
        runtime: String::new(),
        id: BuildId(build),
        rules,
        has_compact_records: false,
    };
    let status = ShardStatus {
        epoch: EPOCH,
        build,
        ..ShardStatus::default()
    };
    health.record_status(id, status, &create_replicas(Default::default()));
}

#[test]
fn suspected_shards_work_if_no_other_remains() {
    let mut health = create_health(Build::default(), 2);
    health.detector.record_failure(Timestamp::ZERO, 0, "test");
    assert_eq!(health.select_shards(1).shards, [1]);
    health
        .detector
        .record_reachability(Timestamp::ZERO, 1, false);
    assert_eq!(health.select_shards(1).shards, [0]);
}

#[test]
fn p1_block_runs_on_one_build_that_has_its_rules() {
    let build = Build {
        runtime: String::new(),
        id: BuildId(2),
        rules: Rules::default().with_version(3, 2),
        has_compact_records: false,
    };
    let mut health = create_health(build, 4);
    (0..3).for_each(|id| report_build(&mut health, id, 1, Rules::default()));
    assert_eq!(health.select_shards(2).shards, [0, 1, 2]);
    assert_eq!(health.select_shards(3).shards, [3]);
}

#[test]
fn p1_shard_with_other_rules_for_an_earlier_height_gets_no_work() {
    let rules: Rules = "1,2@3".parse().unwrap();
    let build = Build {
        rules: rules.clone(),
        ..Build::default()
    };
    let mut health = create_health(build, 3);
    (0..2).for_each(|id| report_build(&mut health, id, 1, "2".parse().unwrap()));
    report_build(&mut health, 2, 2, rules);
    assert_eq!(health.select_shards(10).shards, [2]);
    (health.detector).record_reachability(Timestamp::ZERO, 2, false);
    assert_eq!(health.select_shards(10).shards, []);
    let problem = health.find_problem(10);
    assert!(matches!(problem, Some(ApiError::RulesUnavailable { .. })));
}

#[test]
fn p5_evidence_ends_with_its_epoch() {
    let mut health = create_health(Build::default(), 2);
    let replicas = create_replicas(Default::default());
    let create_status = |revision| ShardStatus {
        revision,
        ..ShardStatus::default()
    };
    health.record_status(0, create_status(900), &replicas);
    health.detector.record_failure(Timestamp::ZERO, 0, "test");
    health.clear_evidence();
    health.record_status(0, create_status(4), &replicas);
    assert_eq!(health.get_status(0).map(|status| status.revision), Some(4));
    assert_eq!(health.select_shards(1).shards, [0, 1]);
}

#[test]
fn added_shard_gets_work_once_every_other_one_knows_of_it() {
    let mut health = create_health(Build::default(), 2);
    let replicas = create_replicas(Default::default());
    health.set_members(&[0, 1, 2], true);
    let mut report_count = |id, count| {
        let status = ShardStatus {
            shard_id_count: Some(count),
            ..ShardStatus::default()
        };
        health.record_status(id, status, &replicas);
        (health.select_shards(1).shards, health.needs_status(id))
    };
    assert_eq!(report_count(0, 2), (vec![0, 1], true));
    assert_eq!(report_count(1, 3), (vec![0, 1], false));
    assert_eq!(report_count(2, 3), (vec![0, 1], false));
    assert_eq!(report_count(0, 3), (vec![0, 1, 2], false));
}

#[test]
fn busy_shard_gets_no_work_but_counts_as_usable() {
    let mut health = Health::new(Build::default(), 4, &Default::default());
    let now = Timestamp::from_secs(1);
    let latencies = BTreeMap::from_iter((0..4).map(|id| (id, now * (id == 3).into())));
    (0..2).for_each(|_| {
        health
            .detector
            .record_block(now, Timestamp::ZERO, &latencies, true)
    });
    health.detector.record_failure(now, 0, "test");
    let selection = health.select_shards(1);
    assert_eq!(selection.shards, [1, 2]);
    assert_eq!(health.list_usable_shards(&selection), [1, 2, 3]);
}
