//! Prints the suspicions, elections and late blocks of fixed faults, to compare two builds.
//!
//! The arguments are the number of seeds for each row, and optionally a part of the rows' names.
//! With 0 seeds, it prints the trace of seed 0 instead.
//! Processor times are scaled so that a block of about 100 transactions costs what 20,000 do.

use std::{process::ExitCode, time::Duration};

use kiroa_protocol::JobClass;
use kiroa_simulator::{
    Coverage, DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet,
    Phase, Scenario, TrafficProfile, Workload, run_scenario, trace_scenario,
};
use kiroa_types::{NodeId, Partitioning, Topology};

const SCALE: u32 = 200;
const SLOT: Duration = Duration::from_millis(300);
const ONSET: Duration = Duration::from_secs(4);
const PHASE_DURATION: Duration = Duration::from_secs(16);

fn build_scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    let topology = Topology {
        coordinator_count: 2,
        shard_count: 8,
        partitioning: Partitioning::new(2).expect("2 is a power of two"),
        replica_count: 3,
    };
    let mut scenario = Scenario::new(seed, topology);
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 400,
        idle_account_count: 0,
        max_transactions: 200,
        min_fee: 0,
        chain_probability: 0.1,
        sweep_probability: 0.01,
    });
    scenario.hardware.verification_time *= SCALE;
    scenario.hardware.execution_time *= SCALE / 4;
    scenario.options.shard.verification_chunk_transactions = 1;
    scenario.options.link.max_control_bytes = 300;
    scenario.latency = Duration::from_micros(667);
    (scenario.client.interval, scenario.client.window) = (SLOT, 16);
    scenario.client.leader_poll_interval = Some(Duration::from_millis(25));
    (
        scenario.client.upload_probability,
        scenario.client.query_probability,
    ) = (1.0, 0.0);
    scenario.client.unplaced_run_probability = 0.0;
    let mut phase = Phase {
        duration: PHASE_DURATION,
        latency_limit: Some(LatencyLimit {
            start: Duration::ZERO,
            max_latency: PHASE_DURATION,
            is_between_commits: false,
        }),
        faults,
        ..Phase::default()
    };
    phase.noise.tail_delay = 0.01;
    scenario.phases.push(phase);
    scenario
}

fn list_rows() -> Vec<(&'static str, Vec<Fault>)> {
    let (leader, crash) = (
        NodeSet::ActiveCoordinator,
        FaultKind::Crash(DiskOutcome::Intact),
    );
    let [executor, shard] = [0, 1].map(|id| NodeSet::from(NodeId::Shard(id)));
    let start_fault =
        |nodes: &NodeSet, kind| Fault::new(ONSET, Fault::WHOLE_PHASE, nodes.clone(), kind);
    let starve_all = |slowdown| {
        Fault::new(
            Duration::ZERO,
            Fault::WHOLE_PHASE,
            NodeSet::All,
            FaultKind::Starve(slowdown),
        )
    };
    // The nodes are paused in turn and for unequal times, but their jobs are not slower.
    let pause_all = |max_pause_ms: u64| {
        let nodes = build_scenario(0, Vec::new())
            .topology
            .list_nodes()
            .zip(1_u64..);
        let pauses = nodes.flat_map(move |(node, index)| {
            (0..PHASE_DURATION.as_millis() as u64 / (2 * max_pause_ms)).map(move |round| {
                let hash = (index * 1000 + round)
                    .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                    .rotate_left(29)
                    .wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let [offset, length] = [hash >> 48, hash >> 32].map(|it| it % max_pause_ms);
                let start = Duration::from_millis(2 * max_pause_ms * round + offset);
                Fault::new(
                    start,
                    Duration::from_millis(length + 1),
                    node,
                    FaultKind::Pause,
                )
            })
        });
        Vec::from_iter(pauses)
    };
    let add_fault = |faults: Vec<Fault>, fault| [faults, vec![fault]].concat();
    let delay = |milliseconds| {
        FaultKind::affect_links(
            NodeSet::All,
            FrameFilter::All,
            FrameAction::Delay(Duration::from_millis(milliseconds)),
        )
    };
    let hang = FaultKind::StallJobs(Some(JobClass::Critical));
    vec![
        ("no fault", Vec::new()),
        ("all at half speed", vec![starve_all(2)]),
        ("all pause up to 20 ms", pause_all(20)),
        ("all pause up to 60 ms", pause_all(60)),
        ("all pause up to 250 ms", pause_all(250)),
        (
            "the same, leader killed",
            add_fault(pause_all(250), start_fault(&leader, crash.clone())),
        ),
        (
            "the same, shard killed",
            add_fault(pause_all(250), start_fault(&shard, crash.clone())),
        ),
        ("leader killed", vec![start_fault(&leader, crash.clone())]),
        (
            "leader paused",
            vec![start_fault(&leader, FaultKind::Pause)],
        ),
        ("leader 100 ms late", vec![start_fault(&leader, delay(100))]),
        ("shard killed", vec![start_fault(&shard, crash)]),
        ("shard 25 ms late", vec![start_fault(&shard, delay(25))]),
        (
            "shard starved",
            vec![start_fault(&shard, FaultKind::Starve(20))],
        ),
        ("shard hung", vec![start_fault(&shard, hang.clone())]),
        (
            "shard cut from the client",
            vec![start_fault(&shard, FaultKind::CutClient)],
        ),
        (
            "executor paused",
            vec![start_fault(&executor, FaultKind::Pause)],
        ),
        ("executor hung", vec![start_fault(&executor, hang)]),
    ]
}

fn print_row(name: &str, faults: &[Fault], seed_count: u64) {
    let (mut coverage, mut latencies, mut violation_count) = (Coverage::default(), Vec::new(), 0);
    for seed in 0..seed_count {
        let report = run_scenario(&build_scenario(seed, faults.to_vec()));
        violation_count += u64::from(report.violation.is_some());
        coverage.merge_counts(report.coverage);
        latencies.extend(report.block_latencies);
    }
    latencies.sort_unstable();
    let [suspicions, backups, retries, elections] = [
        "shard_suspicions",
        "backup_slices",
        "attempt_retries",
        "elections",
    ]
    .map(|name| coverage.get_count(&format!("node.{name}")));
    let late_count = latencies.iter().filter(|&&it| it > SLOT).count();
    let [median, max] = [latencies.get(latencies.len() / 2), latencies.last()]
        .map(|it| it.map_or(0, Duration::as_millis));
    // Each run starts with one election.
    let elections = elections.saturating_sub(seed_count);
    println!(
        "| {name} | {suspicions} | {backups} | {retries} | {elections} | {late_count} of {} | {median} | {max} | {violation_count} |",
        latencies.len()
    );
}

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let Some(Ok(seed_count)) = arguments.next().map(|text| text.parse::<u64>()) else {
        eprintln!("usage: measure_failure_handling SEED_COUNT [NAME_PART]");
        return ExitCode::from(2);
    };
    let name_part = arguments.next().unwrap_or_default();
    println!(
        "| fault | suspicions | backups | retries | elections | blocks over 300 ms | median, ms | slowest, ms | violations |"
    );
    for (name, faults) in list_rows()
        .iter()
        .filter(|(name, _)| name.contains(&name_part))
    {
        match seed_count {
            0 => drop(trace_scenario(
                &build_scenario(0, faults.clone()),
                &mut std::io::stdout(),
            )),
            _ => print_row(name, faults, seed_count),
        }
    }
    ExitCode::SUCCESS
}
