//! The steps of a measured run: set up, submit, verify, report.

use std::{
    collections::BTreeMap,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use kiroa_client::Client;
use kiroa_types::{Block, Header, NodeId};
use kiroa_workload::WorkloadConfig;
use rayon::prelude::*;
use tokio::time::Instant;

use crate::{
    BlockLine, BlockRecord, BlockSet, BlockSetArguments, ClusterArguments, LoadArguments,
    TestCluster, convert_to_ms, create_progress_bar, drive_load,
    external_feeders::{derive_scheduled_times, observe_fed_blocks},
    html,
    monitor::{Monitor, NodeHistory, TraceEvent},
    report::Report,
    run_blocking,
};

/// The arguments of every measured run.
#[derive(Clone, Debug, clap::Args)]
pub struct RunArguments {
    /// Print the report as one JSON object.
    #[arg(long)]
    pub json: bool,
    /// Also write the report to this file, as a self-contained HTML page.
    #[arg(long, value_name = "FILE")]
    pub(crate) report: Option<PathBuf>,
    /// Also write the time at which each node reached each stage of each block to this CSV file.
    #[arg(long, value_name = "FILE")]
    pub(crate) events: Option<PathBuf>,
    /// Leave this many initial blocks out of the latency and throughput figures.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub(crate) warmup_blocks: u32,
    /// Once the cluster is up, wait for a line on standard input. Use it to attach a profiler, or to
    /// start several runs together.
    #[arg(long)]
    pub(crate) wait_for_input: bool,
    #[command(flatten)]
    pub(crate) blocks: BlockSetArguments,
    #[command(flatten)]
    pub(crate) load: LoadArguments,
    #[command(flatten)]
    pub(crate) cluster: ClusterArguments,
}

/// An injected fault, for the report.
#[derive(Clone, Debug)]
pub(crate) struct FaultMark {
    pub(crate) started_at: Instant,
    pub(crate) duration: Duration,
    pub(crate) description: String,
}

/// The raw observations of one run.
#[derive(Debug)]
pub struct Measurement {
    pub(crate) started_at: Instant,
    /// `started_at` on the wall clock, which the nodes' trace events use.
    pub(crate) started_unix_time_us: u64,
    /// In height order.
    pub(crate) records: Vec<BlockRecord>,
    pub(crate) nodes: BTreeMap<NodeId, NodeHistory>,
    /// The caller adds the faults that it injected.
    pub(crate) faults: Vec<FaultMark>,
}

impl Measurement {
    /// Iterates over the trace events of the run's blocks, each with its node, its block and its
    /// time in milliseconds after the block's scheduled time.
    pub(crate) fn iter_events(
        &self,
    ) -> impl Iterator<Item = (NodeId, &BlockRecord, TraceEvent, f64)> {
        let first_height = self.records.first().map_or(0, BlockRecord::get_height);
        self.nodes.iter().flat_map(move |(&node, history)| {
            history.events.iter().filter_map(move |event| {
                let record = self
                    .records
                    .get(event.height.checked_sub(first_height)? as usize)?;
                let event_us = event.unix_time_us as f64;
                let event_ms = (event_us - self.started_unix_time_us as f64) / 1e3;
                let scheduled_ms = convert_to_ms(record.scheduled_at - self.started_at);
                Some((node, record, *event, event_ms - scheduled_ms))
            })
        })
    }

    fn format_events(&self) -> String {
        let lines = self.iter_events().map(|(node, _, event, time_ms)| {
            let (height, stage) = (event.height, kiroa_api::format_stage(event.stage));
            format!(
                "{height},{node},{stage},{time_ms:.2},{}\n",
                event.node_unix_time_us
            )
        });
        "height,node,stage,time_ms,node_unix_time_us\n".to_owned() + &String::from_iter(lines)
    }
}

/// Prepared blocks and a client of the cluster that will run them.
pub struct Session {
    pub(crate) arguments: RunArguments,
    pub(crate) client: Client,
    pub(crate) block_set: Arc<BlockSet>,
    /// The committed height before the run.
    pub(crate) initial_height: usize,
    /// The time from creating a temporary cluster until it was healthy.
    pub(crate) startup_time: Option<Duration>,
    /// Whether `kiroa feed` processes submit all blocks but the first.
    is_fed: bool,
}

impl RunArguments {
    fn choose_batch_count(&self, shard_count: u16) -> usize {
        if self.load.preload {
            shard_count.into()
        } else {
            1
        }
    }

    async fn prepare_blocks(
        &self,
        config: WorkloadConfig,
        committed: Option<Header>,
        is_fed: bool,
    ) -> Result<Arc<BlockSet>> {
        let arguments = self.blocks.clone();
        ensure!(
            self.warmup_blocks < arguments.generation.blocks,
            "--warmup-blocks {} leaves none of the {} blocks",
            self.warmup_blocks,
            arguments.generation.blocks
        );
        let block_count = arguments.generation.blocks as usize;
        let initial_height = committed.map_or(0, |header| header.version.height as usize);
        let last_height = initial_height + block_count;
        eprintln!(
            "preparing blocks of {} transactions up to height {last_height}",
            config.transaction_count
        );
        let prepare = move || match committed {
            _ if is_fed => BlockSet::describe(arguments, config, last_height),
            Some(header) if initial_height > 0 && arguments.expected.is_some() => {
                BlockSet::prepare_continuation(arguments, config, &header, block_count)
            }
            _ => BlockSet::prepare(arguments, config, last_height),
        };
        run_blocking(prepare).await.map(Arc::new)
    }
}

impl Session {
    /// Generates the blocks and starts a temporary cluster.
    pub(crate) async fn start_cluster(arguments: RunArguments) -> Result<(Self, TestCluster)> {
        let (topology, _) = arguments.cluster.parse_settings()?;
        let batch_count = arguments.choose_batch_count(topology.shard_count);
        let config = arguments.blocks.generation.build_config(batch_count);
        let block_set = arguments.prepare_blocks(config, None, false).await?;
        eprintln!(
            "starting {} nodes over {} accounts",
            topology.list_nodes().count(),
            config.account_count
        );
        let shared_set = block_set.clone();
        let base = run_blocking(move || shared_set.compute_base()).await?;
        let (options, started_at) = (arguments.load.get_client_options(), Instant::now());
        let cluster =
            TestCluster::start(&arguments.cluster, &block_set.genesis, base, options).await?;
        let session = Self {
            arguments,
            client: cluster.client.clone(),
            block_set,
            initial_height: 0,
            startup_time: Some(started_at.elapsed()),
            is_fed: false,
        };
        Ok((session, cluster))
    }

    /// Measures a temporary cluster, which fails if a node exits, and removes the cluster.
    pub async fn measure_temporary_cluster(arguments: RunArguments) -> Result<(Self, Measurement)> {
        let (session, mut cluster) = Self::start_cluster(arguments).await?;
        let measurement = tokio::select! {
            measurement = session.measure_load(|_| ()) => measurement?,
            error = cluster.wait_for_exit() => return Err(error),
        };
        Ok((session, measurement))
    }

    /// Generates the blocks that continue the running cluster of `directory`. Its genesis and its
    /// committed blocks must come from the same workload.
    pub async fn attach_cluster(
        arguments: RunArguments,
        directory: &Path,
        is_fed: bool,
    ) -> Result<Self> {
        let client = Client::open(directory, arguments.load.get_client_options())?;
        let batch_count = if is_fed {
            1
        } else {
            arguments.choose_batch_count(client.topology().shard_count)
        };
        let generation = &arguments.blocks.generation;
        let config = generation.build_cluster_config(client.cluster(), batch_count)?;
        let header = client.wait_until_ready().await?.committed;
        let committed = header.version;
        let initial_height = usize::try_from(committed.height)?;
        let block_set = arguments
            .prepare_blocks(config, Some(header), is_fed)
            .await?;
        let base = client.cluster().config.base.version;
        let history = block_set
            .blocks
            .get(base.height as usize..initial_height)
            .unwrap_or_default();
        let hashes: Vec<_> = history.par_iter().map(Block::compute_hash).collect();
        // If the history is not in memory, only the expected roots can reveal another one.
        ensure!(
            is_fed
                || arguments.blocks.expected.is_some()
                || hashes
                    .iter()
                    .fold(base, |version, hash| version.derive_child(hash))
                    == committed,
            "the cluster's {initial_height} committed blocks do not come from the same --workload, --transactions and --batches"
        );
        Ok(Self {
            arguments,
            client,
            block_set,
            initial_height,
            startup_time: None,
            is_fed,
        })
    }

    /// Performs the timed run, and passes each committed block to `observe_record`.
    pub async fn measure_load(
        &self,
        observe_record: impl FnMut(&BlockRecord),
    ) -> Result<Measurement> {
        (self.measure_load_until(std::future::pending::<()>(), observe_record)).await
    }

    /// Like [`Self::measure_load`], but takes no further block once `stop` completes.
    pub(crate) async fn measure_load_until(
        &self,
        stop: impl Future,
        mut observe_record: impl FnMut(&BlockRecord),
    ) -> Result<Measurement> {
        let (block_set, first_height) = (self.block_set.clone(), self.initial_height as u64 + 1);
        let blocks = match self.is_fed {
            true => run_blocking(move || block_set.generate_block(first_height)).await?,
            false => block_set.get_blocks_above(self.initial_height).to_vec(),
        };
        let (block_count, load) = (self.arguments.blocks.generation.blocks, self.arguments.load);
        if self.arguments.wait_for_input {
            eprintln!("waiting for a line on standard input");
            run_blocking(|| Ok(std::io::stdin().read_line(&mut String::new())?)).await?;
        }
        eprintln!("submitting {block_count} blocks");
        let progress = create_progress_bar("committing blocks", block_count.into());
        self.client.prepare_uploads().await?;
        let monitor = Monitor::start(&self.client).await;
        let (started_at, unix_time) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let (mut records, mut last_record) = (Vec::new(), None);
        let mut handle_record = |record| {
            progress.inc(1);
            observe_record(&record);
            records.push(record);
        };
        let stream = stream::iter(blocks).map(Ok).take_until(stop);
        let result = drive_load(&self.client, stream, load, |record| {
            handle_record(last_record.insert(record).clone());
            Ok(())
        });
        let mut result = result.await;
        if let Some(first) = last_record.filter(|_| self.is_fed) {
            let (client, fed_count) = (&self.client, block_count - 1);
            result =
                observe_fed_blocks(client, first, fed_count, load.interval, handle_record).await;
        }
        result.with_context(|| format!("the run failed after {} blocks", records.len()))?;
        let mut measurement = Measurement {
            started_at,
            started_unix_time_us: unix_time.as_micros() as u64,
            records,
            nodes: monitor.finish().await?,
            faults: Vec::new(),
        };
        if self.is_fed && load.interval.is_none() {
            derive_scheduled_times(&mut measurement);
        }
        Ok(measurement)
    }

    /// Verifies the results, which fails on the first wrong one, and computes the figures.
    pub async fn build_report(&self, measurement: &Measurement) -> Result<Report> {
        let headers = measurement
            .records
            .iter()
            .map(|record| &record.commit.result.header);
        let lines: Vec<_> = headers.map(BlockLine::from).collect();
        let block_set = self.block_set.clone();
        eprintln!("verifying the results");
        let verified_count = run_blocking(move || block_set.verify_results(&lines)).await?;
        Ok(Report::new(self, measurement, verified_count))
    }

    /// Writes `report` in the formats that the arguments select.
    pub fn publish_report(&self, report: &Report, measurement: &Measurement) -> Result<()> {
        let mut output = std::io::stdout().lock();
        match self.arguments.json {
            true => writeln!(output, "{}", serde_json::to_string(report)?)?,
            false => write!(output, "{report}")?,
        }
        if let Some(path) = &self.arguments.events {
            std::fs::write(path, measurement.format_events())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        if let Some(path) = &self.arguments.report {
            std::fs::write(path, html::render_page(report, measurement))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}
