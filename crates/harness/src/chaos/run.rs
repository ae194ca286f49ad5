//! The steps of a chaos run.

use std::{collections::VecDeque, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use kiroa_client::ClientError;
use kiroa_types::Topology;
use tokio::{
    sync::{oneshot, watch},
    task::JoinSet,
    time::Instant,
};

use super::{
    FaultKind, Findings,
    history::{Event, Operation, Recorder},
    injector::{Injector, Progress, StallError},
    observer::Observer,
};
use crate::{
    BlockLine, BlockRecord, Measurement, Report, RunArguments, Session, TestCluster, run_blocking,
};

/// The number of recent blocks whose latencies determine when a fault lands.
const LATENCY_WINDOW: usize = 16;

/// The faults of a run.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Faults")]
pub struct ChaosArguments {
    /// The kinds of faults, separated by commas [default: all that the cluster must tolerate].
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    faults: Vec<FaultKind>,
    /// Number of faults of each kind.
    #[arg(long, default_value_t = 1, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=100_000))]
    pub(super) count: usize,
    /// Minimum time for which a node stays dead, paused or cut off. The fault then lasts until one
    /// more block has committed.
    #[arg(long, default_value = "500ms", value_name = "DURATION", value_parser = crate::parse_duration)]
    pub(super) fault_duration: Duration,
    /// Minimum time between the starts of two faults. Each also waits for the recovery from the previous one.
    #[arg(long, default_value = "0s", value_name = "DURATION", value_parser = crate::parse_duration)]
    pub(super) fault_interval: Duration,
    /// Seed of the faults' order, targets and times within a block.
    #[arg(long, default_value_t = 1, value_name = "SEED")]
    pub(super) fault_seed: u64,
    /// Age of the disk of replica-old-disk.
    #[arg(long, default_value_t = 200, value_name = "BLOCKS", value_parser = clap::value_parser!(u64).range(..=1_000_000_000))]
    pub(super) disk_age: u64,
    /// Number of blocks before the first fault and after the last, each followed by a measurement
    /// of memory.
    #[arg(long, default_value_t = 40, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(..=1_000_000_000))]
    pub(super) settle_blocks: u64,
    /// Write the client history to this file, also if the run fails.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl ChaosArguments {
    fn select_kinds(&self, topology: Topology) -> Result<Vec<FaultKind>> {
        for kind in &self.faults {
            if let Some(flag) = kind.find_missing_flag(topology) {
                bail!("the fault {kind} needs at least {flag}");
            }
        }
        let mut kinds = match self.faults.is_empty() {
            true => FaultKind::value_variants().to_vec(),
            false => self.faults.clone(),
        };
        kinds.retain(|kind| kind.find_missing_flag(topology).is_none());
        Ok(kinds)
    }
}

fn record_block(recorder: &Recorder, record: &BlockRecord) {
    let (commit, height) = (&record.commit, record.get_height());
    recorder.record_event_at(commit.accepted_at, Event::Submission { height });
    let result = Event::Result {
        scheduled_us: recorder.convert_time(record.scheduled_at),
        header: BlockLine::from(&commit.result.header),
        coordinator: commit.coordinator,
        send_count: commit.send_count,
    };
    recorder.record_event_at(commit.received_at, result);
}

/// Submits blocks until `stop` is dropped.
async fn submit_blocks(
    session: Arc<Session>,
    recorder: Recorder,
    progress: watch::Sender<Progress>,
    stop: oneshot::Receiver<()>,
) -> Result<Measurement> {
    let mut latencies = VecDeque::new();
    let result = session.measure_load_until(stop, |record| {
        record_block(&recorder, record);
        latencies.push_front(record.get_latency());
        latencies.truncate(LATENCY_WINDOW);
        let mut sorted = Vec::from(latencies.clone());
        sorted.sort();
        progress.send_replace(Progress {
            height: record.get_height(),
            scheduled_at: record.scheduled_at,
            latency: record.get_latency(),
            typical_latency: sorted[sorted.len() / 4],
        });
    });
    let result = result.await;
    if let Err(error) = &result
        && let Some(error) = error.downcast_ref::<ClientError>()
    {
        let height = Some(progress.borrow().height + 1);
        recorder.record_error(Instant::now(), Operation::Submit, height, error);
    }
    result
}

/// Runs the load, the queries and the faults side by side, and then removes the cluster.
async fn measure_faults(
    session: &Arc<Session>,
    mut cluster: TestCluster,
    arguments: &ChaosArguments,
    recorder: &Recorder,
) -> Result<Measurement> {
    let kinds = arguments.select_kinds(session.client.topology())?;
    let observer = Observer {
        client: session.client.clone(),
        recorder: recorder.clone(),
    };
    let mut observers = JoinSet::new();
    for index in 0..session.client.topology().coordinator_count {
        observers.spawn(observer.clone().poll_status(index));
    }
    let block_set = session.block_set.clone();
    observers.spawn((observer.clone()).issue_queries(block_set, arguments.fault_seed));
    let (progress_sender, progress) = watch::channel(Progress {
        height: 0,
        scheduled_at: Instant::now(),
        latency: Duration::ZERO,
        typical_latency: Duration::ZERO,
    });
    let (stop, stopped) = oneshot::channel();
    // Killing a process or deleting a disk blocks this thread, so the load needs its own task.
    let load = submit_blocks(session.clone(), recorder.clone(), progress_sender, stopped);
    let load = tokio::spawn(load);
    let load_arguments = session.arguments.load;
    let mut injector = Injector::new(
        &mut cluster,
        arguments,
        load_arguments,
        recorder.clone(),
        progress,
    );
    let injection = injector.inject_faults(&kinds).await;
    let faults = injector.marks;
    drop(stop);
    if let Err(error) = injection {
        if error.is::<StallError>() {
            let message = format!("{error:#}");
            recorder.record_event(Event::Stall { message });
        }
        load.abort();
        // A failed load is the cause of the injector's error.
        return Err(load.await.ok().and_then(Result::err).unwrap_or(error));
    }
    let measurement = load.await??;
    observers.shutdown().await;
    (observer.audit_results(measurement.records.len() as u64)).await;
    if let Err(error) = cluster.supervisor.check_running() {
        let message = error.to_string();
        recorder.record_event(Event::Exit { message });
    }
    Ok(Measurement {
        faults,
        ..measurement
    })
}

/// Performs a run and publishes its report. Fails if the history violates a promise.
pub async fn run_chaos(mut run: RunArguments, arguments: ChaosArguments) -> Result<()> {
    ensure!(
        !run.blocks.no_verify && run.blocks.expected.is_none(),
        "chaos always runs the reference, so it takes neither --no-verify nor --expected"
    );
    ensure!(
        u64::from(run.warmup_blocks) <= arguments.settle_blocks,
        "--warmup-blocks {} exceeds --settle-blocks {}, which would hide faults",
        run.warmup_blocks,
        arguments.settle_blocks
    );
    run.load.interval.take_if(|interval| interval.is_zero());
    arguments.select_kinds(run.cluster.parse_settings()?.0)?;
    run.cluster.is_fault_control_enabled = true;
    let (session, cluster) = Session::start_cluster(run).await?;
    let (session, recorder) = (Arc::new(session), Recorder::new());
    let measurement = measure_faults(&session, cluster, &arguments, &recorder).await;

    // The run ends with its faults, usually long before the last generated block.
    let (block_set, height) = (session.block_set.clone(), recorder.find_highest_height());
    eprintln!("checking the history against the reference up to height {height}");
    let expected = run_blocking(move || block_set.compute_expected_lines(height)).await?;
    let base = BlockLine::from(&session.client.cluster().config.base);
    let history = recorder.build_history([base].into_iter().chain(expected));
    if let Some(path) = &arguments.history {
        history.write_file(path)?;
    }
    let findings = Findings::new(&history);
    let verdict = findings.check_promises();
    match measurement {
        Ok(measurement) => {
            let mut report = Report::new(&session, &measurement, findings.verified_block_count);
            report.chaos = Some(findings);
            session.publish_report(&report, &measurement)?;
            verdict
        }
        Err(error) => {
            (findings.violations.iter()).for_each(|violation| eprintln!("{violation}"));
            Err(error)
        }
    }
}
