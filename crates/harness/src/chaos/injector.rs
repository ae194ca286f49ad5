//! Execution of fault scripts on a running cluster.

use std::{collections::BTreeMap, fs, ops::Range, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use kiroa_client::ClusterStatus;
use kiroa_protocol::api::Standing;
use kiroa_types::NodeId;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use super::{
    ChaosArguments, FaultKind,
    faults::Step,
    history::{Event, Recorder},
};
use crate::{FaultMark, LoadArguments, TestCluster};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A fault begins after this part of a typical block's latency.
const MID_BLOCK_FRACTIONS: Range<f64> = 0.05..0.95;
/// A fault's description names at most this many targets.
const MAX_NAMED_TARGETS: usize = 4;

/// The last acknowledged block.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub(super) height: u64,
    pub(super) scheduled_at: Instant,
    pub(super) latency: Duration,
    /// The lower quartile of the recent blocks' latencies.
    pub(super) typical_latency: Duration,
}

/// The cluster did not reach an awaited state within the timeout.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct StallError(String);

pub(super) struct Injector<'a> {
    cluster: &'a mut TestCluster,
    arguments: &'a ChaosArguments,
    load: LoadArguments,
    recorder: Recorder,
    /// Closed once the load has ended.
    progress: watch::Receiver<Progress>,
    random: ChaCha8Rng,
    leader: NodeId,
    /// The height that a saved disk cannot hold.
    saved_disk_height: u64,
    pub(super) marks: Vec<FaultMark>,
}

impl<'a> Injector<'a> {
    pub(super) fn new(
        cluster: &'a mut TestCluster,
        arguments: &'a ChaosArguments,
        load: LoadArguments,
        recorder: Recorder,
        progress: watch::Receiver<Progress>,
    ) -> Self {
        Self {
            cluster,
            arguments,
            load,
            recorder,
            progress,
            random: ChaCha8Rng::seed_from_u64(arguments.fault_seed),
            leader: NodeId::Coordinator(0),
            saved_disk_height: 0,
            marks: Vec::new(),
        }
    }

    /// Injects each of `kinds` the configured number of times, one fault at a time.
    pub(super) async fn inject_faults(&mut self, kinds: &[FaultKind]) -> Result<()> {
        let mut schedule = kinds.repeat(self.arguments.count);
        schedule.shuffle(&mut self.random);
        self.record_settled_memory().await?;
        for (index, &kind) in schedule.iter().enumerate() {
            let next_start = Instant::now() + self.arguments.fault_interval;
            let describe_fault = || format!("fault {} of {} ({kind})", index + 1, schedule.len());
            self.inject_fault(kind).await.with_context(describe_fault)?;
            sleep_until(next_start).await;
        }
        self.record_settled_memory().await
    }

    async fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        let topology = self.cluster.client.topology();
        let script = kind.draw_script(topology, self.leader, &mut self.random);
        let targets = match script.targets.len() {
            ..=MAX_NAMED_TARGETS => {
                let names: Vec<_> = script.targets.iter().map(NodeId::to_string).collect();
                names.join(", ")
            }
            count => format!("{count} nodes"),
        };
        let description = format!("{kind}: {targets}");
        self.perform_step(Step::AwaitMidBlock).await?;
        let started_at = Instant::now();
        self.recorder.record_event(Event::Fault { kind, targets });
        for step in script.steps.into_iter().chain([Step::Rejoin]) {
            self.perform_step(step).await?;
        }
        let interval = self.load.interval.unwrap_or(Duration::MAX);
        let is_drained = |last: Progress| last.latency < interval;
        if let Err(error) = self
            .wait_for_progress("the backlog drains", is_drained)
            .await
        {
            // If blocks no longer commit, that is the failure to report.
            if error.is::<StallError>() {
                let height = self.progress.borrow().height;
                self.wait_for_height(height + 1).await?;
            }
            return Err(error);
        }
        self.recorder.record_event(Event::Recovery);
        let duration = started_at.elapsed();
        tracing::info!(?duration, "recovered from {description}");
        self.marks.push(FaultMark {
            started_at,
            duration,
            description,
        });
        Ok(())
    }

    async fn perform_step(&mut self, step: Step) -> Result<()> {
        let supervisor = &mut self.cluster.supervisor;
        match step {
            Step::Kill(nodes) => supervisor.kill_nodes(nodes)?,
            Step::Start(nodes) => supervisor.start_nodes(nodes)?,
            Step::Pause(nodes) => {
                (nodes.iter()).try_for_each(|&node| supervisor.request_pause(node))?
            }
            Step::Resume(nodes) => {
                (nodes.iter()).try_for_each(|&node| supervisor.resume_node(node))?
            }
            Step::BlockPeers {
                nodes,
                inbound,
                outbound,
            } => {
                let client = &self.cluster.client;
                let block_node = |&node| client.block_peers(node, &inbound, &outbound);
                try_join_all(nodes.iter().map(block_node)).await?;
            }
            Step::DeleteDisk(node) => fs::remove_dir_all(self.get_disk_paths(node).0)?,
            Step::SaveDisk(node) => {
                let (current, saved) = self.get_disk_paths(node);
                fs::rename(current, saved)?;
                self.saved_disk_height = self.find_unsubmitted_height();
            }
            Step::RestoreDisk(node) => {
                let (current, saved) = self.get_disk_paths(node);
                fs::rename(saved, current)?;
            }
            Step::AgeDisk => {
                let height = self.saved_disk_height + self.arguments.disk_age;
                self.wait_for_height(height).await?
            }
            Step::Hold => sleep(self.arguments.fault_duration).await,
            Step::RequireCommit => self.wait_for_height(self.find_unsubmitted_height()).await?,
            Step::Rejoin => {
                let started_at = Instant::now();
                self.wait_until_rejoined().await?;
                let duration_us = started_at.elapsed().as_micros() as u64;
                self.recorder.record_event(Event::Rejoin { duration_us });
            }
            Step::AwaitMidBlock => self.wait_for_mid_block().await,
        }
        Ok(())
    }

    /// Returns at a random moment between a block's submission and its result. If the block is
    /// faster than that, it tries an earlier moment of the next one.
    async fn wait_for_mid_block(&mut self) {
        let mut fraction = self.random.random_range(MID_BLOCK_FRACTIONS);
        loop {
            let last = *self.progress.borrow();
            let height = self.find_unsubmitted_height();
            let next_block_at = self.load.interval.map_or_else(Instant::now, |interval| {
                last.scheduled_at + interval * height.saturating_sub(last.height) as u32
            });
            sleep_until(next_block_at + last.typical_latency.mul_f64(fraction)).await;
            if self.progress.borrow().height < height {
                return;
            }
            fraction /= 2.0;
        }
    }

    /// Returns the data directory of `node` and the path of its saved copy.
    fn get_disk_paths(&self, node: NodeId) -> (PathBuf, PathBuf) {
        let current = self.cluster.client.cluster().get_data_directory(node);
        (current.clone(), current.with_extension("saved"))
    }

    /// Returns a height that the client has not submitted yet.
    fn find_unsubmitted_height(&self) -> u64 {
        let last = *self.progress.borrow();
        let pending_count = match self.load.interval {
            Some(interval) => last.scheduled_at.elapsed().div_duration_f64(interval) as u64,
            None => self.load.max_pending as u64,
        };
        last.height + pending_count + 1
    }

    /// Sleeps for one poll interval. Fails if a node has exited, the load has ended, or `goal` is
    /// overdue.
    async fn poll_cluster(&mut self, goal: &str, started_at: Instant) -> Result<()> {
        if let Err(error) = self.cluster.supervisor.check_running() {
            let message = error.to_string();
            self.recorder.record_event(Event::Exit { message });
            bail!(error);
        }
        if self.progress.has_changed().is_err() {
            bail!("the blocks ran out before the faults ended; raise --blocks");
        }
        let timeout = self.load.timeout;
        if started_at.elapsed() > timeout {
            let status = self.cluster.client.get_status().await;
            let message = format!("waited {timeout:?} until {goal}; last status: {status:?}");
            bail!(StallError(message));
        }
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    async fn wait_for_progress(
        &mut self,
        goal: &str,
        is_reached: impl Fn(Progress) -> bool,
    ) -> Result<()> {
        let started_at = Instant::now();
        while !is_reached(*self.progress.borrow()) {
            self.poll_cluster(goal, started_at).await?;
        }
        Ok(())
    }

    /// The timeout applies to each block.
    async fn wait_for_height(&mut self, height: u64) -> Result<()> {
        let acknowledged_height = self.progress.borrow().height;
        for next_height in acknowledged_height + 1..=height {
            let goal = format!("height {next_height} commits");
            self.wait_for_progress(&goal, |last| last.height >= next_height)
                .await?;
        }
        Ok(())
    }

    /// Waits until every coordinator answers, every shard is usable, and every replica votes and
    /// holds a block that is submitted from now on. A status from before the fault cannot satisfy
    /// the last condition.
    async fn wait_until_rejoined(&mut self) -> Result<()> {
        let (started_at, height) = (Instant::now(), self.find_unsubmitted_height());
        let client = self.cluster.client.clone();
        let topology = client.topology();
        let is_complete = |status: &ClusterStatus| {
            status.problem.is_none()
                && status.committed.version.height >= height
                && status.usable_shards.len() == usize::from(topology.shard_count)
                && status.replicas.iter().all(|replica| {
                    replica.standing == Some(Standing::Voting) && replica.durable_height >= height
                })
        };
        loop {
            let indexes = 0..topology.coordinator_count;
            let calls = indexes.map(|index| client.get_coordinator_status(index));
            if let Ok(statuses) = try_join_all(calls).await
                && let Some(index) = statuses.iter().position(is_complete)
            {
                self.leader = NodeId::Coordinator(index as u16);
                return Ok(());
            }
            (self.poll_cluster("every node takes part", started_at)).await?;
        }
    }

    /// Records every node's memory after the configured number of blocks without a fault.
    async fn record_settled_memory(&mut self) -> Result<()> {
        let height = self.progress.borrow().height + self.arguments.settle_blocks;
        self.wait_for_height(height).await?;
        self.wait_until_rejoined().await?;
        let client = &self.cluster.client;
        let measure_node = |node: NodeId| async move {
            let diagnostics = client.get_diagnostics(node, None).await?;
            anyhow::Ok((node.to_string(), diagnostics.resident_bytes))
        };
        let answers = join_all(client.topology().list_nodes().map(measure_node)).await;
        let resident_bytes = answers.into_iter().collect::<Result<BTreeMap<_, _>>>()?;
        self.recorder.record_event(Event::Memory { resident_bytes });
        Ok(())
    }
}
