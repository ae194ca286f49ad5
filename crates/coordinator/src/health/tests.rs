use kiroa_types::Rules;

use super::*;
use crate::test_support::{EPOCH, create_replicas};

const SHARD_COUNT: u16 = 8;

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn compare_block(health: &mut Health, get_latency: impl Fn(u16) -> u64) {
    let latencies = (0..SHARD_COUNT).map(|id| (id, milliseconds(get_latency(id))));
    let latencies: BTreeMap<_, _> = latencies.collect();
    health.compare_shards(Timestamp::ZERO, &latencies, Duration::ZERO);
}

/// Probes from `start` until shard 3, which answers after `latency`, returns or 20 s pass.
fn measure_return(health: &mut Health, start: Timestamp, latency: Duration) -> Option<Duration> {
    (0..200)
        .map(|round| PROBE_INTERVAL * round)
        .find(|&offset| {
            let (now, selection) = (start + offset, health.select_shards(1));
            for id in health.start_probes(now, &selection) {
                let latency = if id == 3 { latency } else { milliseconds(3) };
                health.record_probe_reply(now + latency, (id, now), &selection);
            }
            health.is_trusted(3)
        })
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
fn shard_that_lags_twice_gets_no_work() {
    let mut health = Health::new(Build::default(), SHARD_COUNT);
    let get_latency = |id| if id == 3 { 43 } else { 18 };
    compare_block(&mut health, get_latency);
    assert!(health.is_trusted(3));
    compare_block(&mut health, get_latency);
    assert_eq!(health.select_shards(1).shards, [0, 1, 2, 4, 5, 6, 7]);
}

#[test]
fn shard_that_lags_under_a_backlog_keeps_its_slices_and_returns_at_once() {
    let mut health = Health::new(Build::default(), SHARD_COUNT);
    let latencies = (0..SHARD_COUNT).map(|id| (id, milliseconds(if id == 3 { 900 } else { 100 })));
    let (latencies, backlog_latency) = (latencies.collect(), milliseconds(1000));
    let return_times = [2000, 4000].map(milliseconds).map(|now| {
        (0..2).for_each(|_| health.compare_shards(now, &latencies, backlog_latency));
        assert!(health.is_busy(3) && !health.is_trusted(3) && !health.take_shard_loss());
        let return_time = measure_return(&mut health, now, milliseconds(3));
        health.take_shard_loss();
        health.compare_shards(now + backlog_latency, &latencies, backlog_latency);
        assert!(health.is_trusted(3), "the block started before the return");
        return_time
    });
    assert_eq!(return_times, [Some(PROBE_INTERVAL); 2]);
}

#[test]
fn no_shard_is_suspected_when_all_are_slow() {
    let mut health = Health::new(Build::default(), SHARD_COUNT);
    for _ in 0..5 {
        compare_block(&mut health, |id| 500 * u64::from(id + 1));
    }
    assert_eq!(health.suspicion_count(), 0);
}

#[test]
fn only_prompt_probes_end_a_suspicion_and_a_flapping_shard_waits_longer() {
    let mut health = Health::new(Build::default(), SHARD_COUNT);
    health.suspect_shard(Timestamp::ZERO, 3, "test");
    let mut now = Timestamp::ZERO;
    assert_eq!(measure_return(&mut health, now, milliseconds(28)), None);
    now += Duration::from_secs(20);
    let delays = [(); 3].map(|()| {
        health.suspect_shard(now, 3, "test");
        let delay = measure_return(&mut health, now, milliseconds(4)).unwrap();
        now += delay + PROBE_INTERVAL;
        delay
    });
    assert!(
        delays[0] == PROBE_INTERVAL && delays[2] > delays[1],
        "{delays:?}"
    );
}

/// Every twentieth probe of shard 1 takes 40 ms, and it needs 8 s of probes to return.
#[test]
fn late_probes_prevent_a_return_only_if_the_control_has_none() {
    for is_control_late in [false, true] {
        let mut health = Health::new(Build::default(), 2);
        health.suspect_shard(Timestamp::ZERO, 1, "test");
        let evidence = &mut health.shards.get_mut(&1).unwrap().evidence;
        (0..10).for_each(|_| evidence.return_backoff.advance());
        for round in 0..130 {
            let (now, selection) = (PROBE_INTERVAL * round, health.select_shards(1));
            for id in health.start_probes(now, &selection) {
                let is_late = (id == 1 || is_control_late) && round % 20 == u32::from(id) * 19;
                let latency = milliseconds(if is_late { 40 } else { 3 });
                health.record_probe_reply(now + latency, (id, now), &selection);
            }
        }
        assert_eq!(health.is_trusted(1), is_control_late);
    }
}

#[test]
fn work_returns_to_a_suspected_shard_that_is_faster_than_the_control() {
    let mut health = Health::new(Build::default(), 2);
    health.suspect_shard(Timestamp::ZERO, 0, "test");
    let selection = health.select_shards(1);
    assert_eq!(health.start_probes(Timestamp::ZERO, &selection), [0, 1]);
    health.record_probe_reply(milliseconds(3), (0, Timestamp::ZERO), &selection);
    health.compare_controls(PROBE_INTERVAL);
    assert_eq!(health.select_shards(1).shards, [0]);
}

#[test]
fn suspected_shards_work_if_no_other_remains() {
    let mut health = Health::new(Build::default(), 2);
    health.suspect_shard(Timestamp::ZERO, 0, "test");
    health.record_reachability(Timestamp::ZERO, 1, false);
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
    let mut health = Health::new(build, 4);
    (0..3).for_each(|id| report_build(&mut health, id, 1, Rules::default()));
    assert_eq!(health.select_shards(2).shards, [0, 1, 2]);
    assert_eq!(health.select_shards(3).shards, [3]);
}

#[test]
fn p5_evidence_ends_with_its_epoch() {
    let mut health = Health::new(Build::default(), 2);
    let replicas = create_replicas(Default::default());
    let create_status = |revision| ShardStatus {
        revision,
        ..ShardStatus::default()
    };
    health.record_status(0, create_status(900), &replicas);
    health.suspect_shard(Timestamp::ZERO, 0, "test");
    health.clear_evidence();
    health.record_status(0, create_status(4), &replicas);
    assert_eq!(health.get_status(0).map(|status| status.revision), Some(4));
    assert!(health.is_trusted(0));
}

#[test]
fn added_shard_gets_work_once_every_other_one_knows_of_it() {
    let mut health = Health::new(Build::default(), 2);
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
