//! Builders that the scenario tests share.

use std::{fs::File, io::BufWriter, ops::Range, path::PathBuf, time::Duration};

use kiroa_ledger::Genesis;
use kiroa_simulator::{
    Coverage, Fault, FaultKind, NodeSet, Phase, Scenario, Workload, run_scenario, trace_scenario,
};
use kiroa_types::{Block, BlockReader, NodeId, Partitioning, Topology};

/// The number of seeds with which each named scenario runs.
pub(crate) const SEED_COUNT: u64 = 8;

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) fn build_topology(
    coordinator_count: u16,
    shard_count: u16,
    partition_count: usize,
    replica_count: u16,
) -> Topology {
    Topology {
        coordinator_count,
        shard_count,
        partitioning: Partitioning::new(partition_count).unwrap(),
        replica_count,
    }
}

pub(crate) const fn name_replica(partition: u16, replica: u16) -> NodeId {
    NodeId::State { partition, replica }
}

pub(crate) fn create_fault(
    times_ms: Range<u64>,
    nodes: impl Into<NodeSet>,
    kind: FaultKind,
) -> Fault {
    Fault::new(
        millis(times_ms.start),
        millis(times_ms.end - times_ms.start),
        nodes,
        kind,
    )
}

/// Returns a scenario that starts healthy and then has `faults` for `duration`.
pub(crate) fn build_scenario(
    topology: Topology,
    duration: Duration,
    faults: Vec<Fault>,
) -> Scenario {
    let mut scenario = Scenario::new(0, topology);
    scenario.phases.push(Phase {
        duration,
        faults,
        ..Phase::default()
    });
    scenario
}

/// Gives a scenario with one partition a memory limit at which all records are on disk.
pub(crate) fn page_records(scenario: &mut Scenario) {
    let Workload::Generated(traffic) = &mut scenario.workload else {
        panic!("the scenario has fixed blocks");
    };
    traffic.idle_account_count = 600;
    let storage = &mut scenario.options.replica.storage;
    (storage.memory_bytes, storage.segment_count) = (10_000, Some(8));
    storage.max_piece_bytes = 2 << 10;
}

/// Returns the scenario of `seed` without paging, client crashes and mixed rules, which are drawn separately.
/// A regression seed reaches its case only without them, and mixed rules exclude some checks of P2.
pub(crate) fn draw_base_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::draw_resident(seed);
    scenario.are_rules_mixed = false;
    for phase in &mut scenario.phases {
        (phase.faults).retain(|fault| fault.kind != FaultKind::CrashClient);
    }
    scenario
}

/// Writes the trace of `scenario` to a file that is named after the current test.
fn write_trace(scenario: &Scenario) -> PathBuf {
    let name = format!("{}.log", std::thread::current().name().unwrap());
    let path = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join(name);
    trace_scenario(scenario, &mut BufWriter::new(File::create(&path).unwrap()));
    path
}

/// Runs `scenario`, which may break no promise.
pub(crate) fn assert_run_passes(scenario: &Scenario) -> Coverage {
    let report = run_scenario(scenario);
    if let Some(violation) = report.violation {
        let path = write_trace(scenario);
        panic!(
            "seed {}: {violation}; see {}",
            scenario.seed,
            path.display()
        );
    }
    report.coverage
}

/// Runs `scenario` with several seeds. None may break a promise, and each of `counters` must occur.
pub(crate) fn assert_scenario_passes(mut scenario: Scenario, counters: &[&str]) -> Coverage {
    let mut coverage = Coverage::default();
    for seed in 0..SEED_COUNT {
        scenario.seed = seed;
        coverage.merge_counts(assert_run_passes(&scenario));
    }
    assert_counters_occur(&coverage, counters);
    coverage
}

/// Checks a known issue that delays blocks. Every run must pass with `known_bound` as its limit on
/// latency and progress. The panic message begins with "within the known bound" only if they do, and
/// one of `seeds` breaks the scenario's own limit.
pub(crate) fn assert_no_known_delay(
    mut scenario: Scenario,
    seeds: Range<u64>,
    known_bound: Duration,
) {
    /// An early delay does not end the check of the bound before this many seeds.
    const MIN_SEED_COUNT: usize = 100;
    let mut bounded_scenario = relax_limits(&scenario, known_bound);
    let mut first_delay = None;
    for (index, seed) in seeds.enumerate() {
        if first_delay.is_some() && index >= MIN_SEED_COUNT {
            break;
        }
        (scenario.seed, bounded_scenario.seed) = (seed, seed);
        if let Some(violation) = run_scenario(&scenario).violation {
            assert_run_passes(&bounded_scenario);
            first_delay.get_or_insert(format!("{violation}, with seed {seed}"));
        }
    }
    if let Some(description) = first_delay {
        panic!("within the known bound: {description}");
    }
}

fn relax_limits(scenario: &Scenario, known_bound: Duration) -> Scenario {
    let mut bounded_scenario = scenario.clone();
    bounded_scenario.progress_timeout = scenario.progress_timeout.max(known_bound);
    for phase in &mut bounded_scenario.phases {
        if let Some(limit) = &mut phase.latency_limit {
            limit.max_latency = known_bound;
        }
    }
    bounded_scenario
}

pub(crate) fn assert_counters_occur(coverage: &Coverage, counters: &[&str]) {
    let absent: Vec<_> = counters
        .iter()
        .filter(|name| coverage.get_count(name) == 0)
        .collect();
    assert!(
        absent.is_empty(),
        "{absent:?} never occurred: {coverage:#?}"
    );
}

pub(crate) fn locate_vector(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../testdata/vectors", name]
        .iter()
        .collect()
}

pub(crate) fn load_vector(name: &str) -> (Genesis, Vec<Block>) {
    let directory = locate_vector(name);
    let blocks = BlockReader::new(File::open(directory.join("blocks.bin")).unwrap()).unwrap();
    (
        Genesis::load(directory.join("genesis.json")).unwrap(),
        blocks.map(Result::unwrap).collect(),
    )
}
