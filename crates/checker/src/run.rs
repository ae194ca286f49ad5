//! The commands that record a history: with a schedule on a local cluster, or on a running one.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{executor::block_on, future::try_join_all};
use tokio::{io::AsyncWriteExt, process::Child, time::sleep};

use crate::{
    block::{BlockReader, FILE_MAGIC},
    cluster::{CLIENT, Cluster, Layout, create_command, run_command},
    generator::Generator,
    history::{Event, Recorder},
    load::{Client, Load},
    model::Rules,
    observer::Observer,
    schedule::{Schedule, TimedFault},
};

/// Covers the restart of a voter that every commit needs.
const DEGRADED_LATENCY_LIMIT: Duration = Duration::from_secs(3);
/// The name of the workload that [`Generator`] writes.
const OWN_WORKLOAD: &str = "checker";
const GENERATOR_BUFFER_BYTES: usize = 8 << 20;

#[derive(clap::Args)]
struct ClientArguments {
    /// The maximum number of submitted blocks without a result
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..))]
    max_pending: u64,
    /// Read the change feed from every replica; `run` turns on storage.is_feed_enabled
    #[arg(long = "feed")]
    is_feed_enabled: bool,
}

#[derive(clap::Args)]
pub(crate) struct RunArguments {
    schedule: Schedule,
    /// The seed of the faults and the blocks
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of episodes [default: 5 for short, status, restarts, degraded and interruptions, otherwise 20]
    #[arg(long)]
    episodes: Option<u64>,
    /// A workload of `kiroa generate`, or `checker` for that of the `ledger` command
    #[arg(long, default_value = "adversarial")]
    workload: String,
    /// The ledger's rules: 1, 2 or 1,2@HEIGHT
    #[arg(long, default_value = "1")]
    rules: Rules,
    /// The number of accounts, except with the workload `checker`
    #[arg(long, default_value_t = 2000)]
    accounts: u64,
    /// The number of transactions in each block
    #[arg(long, default_value_t = 1200)]
    transactions: u32,
    /// The time between two blocks in a paced episode
    #[arg(long, default_value = "300ms")]
    interval: humantime::Duration,
    /// How long a block may be pending in the schedules single and progress
    #[arg(long, default_value = "1s")]
    latency_limit: humantime::Duration,
    #[command(flatten)]
    clients: ClientArguments,
    #[command(flatten)]
    layout: Layout,
}

#[derive(clap::Args)]
pub(crate) struct RecordArguments {
    /// The directory or client bundle of a cluster at height 0
    #[arg(long = "dir")]
    directory: PathBuf,
    /// The cluster's genesis file
    #[arg(long)]
    genesis: PathBuf,
    /// The schedule of a chain that changes its rules, such as 1,2@1000 [default: that of the genesis]
    #[arg(long)]
    rules: Option<Rules>,
    /// The block file or pipe, which is submitted to its end
    #[arg(long)]
    blocks: PathBuf,
    /// The client that submits
    #[arg(long, default_value = "command")]
    client: Client,
    /// The time between two blocks [default: peak load]
    #[arg(long)]
    interval: Option<humantime::Duration>,
    /// How long a block may be pending [default: no limit]
    #[arg(long)]
    latency_limit: Option<humantime::Duration>,
    #[command(flatten)]
    clients: ClientArguments,
    /// Apply the status rule; the client's links must have no fault
    #[arg(long)]
    check_status: bool,
}

/// Runs `script` while `observer` polls the cluster.
async fn observe_script(
    observer: &Observer,
    script: impl Future<Output = Result<()>>,
) -> Result<()> {
    tokio::select! {
        result = script => result,
        Err(error) = observer.poll_cluster() => Err(error),
    }
}

/// Records which of the timed rules apply from `start` until now.
fn record_requirements(
    recorder: &Recorder,
    start: Instant,
    latency_limit: Option<humantime::Duration>,
    is_status_required: bool,
) -> Result<()> {
    let progress = latency_limit.map(|limit| Event::ProgressRequired {
        limit_ms: limit.as_secs_f64() * 1e3,
    });
    let mut events = progress
        .into_iter()
        .chain(is_status_required.then_some(Event::StatusRequired));
    events.try_for_each(|event| recorder.record_event(start, event))
}

impl RecordArguments {
    pub(crate) async fn record_history(
        &self,
        program: &Path,
        directory: &Path,
        recorder: Arc<Recorder>,
    ) -> Result<()> {
        fs::copy(&self.genesis, directory.join("genesis.json"))
            .with_context(|| format!("cannot copy {}", self.genesis.display()))?;
        if let Some(schedule) = self.rules {
            recorder.record_event(Instant::now(), Event::Rules { schedule })?;
        }
        let blocks = tokio::fs::File::open(&self.blocks)
            .await
            .with_context(|| format!("cannot read {}", self.blocks.display()))?;
        let observer = Observer::new(
            program,
            &self.directory,
            self.clients.is_feed_enabled,
            recorder,
        )?;
        let mut load = Load::new(
            &observer,
            BlockReader::open(blocks).await?,
            directory,
            self.clients.max_pending,
        )?;
        let script = async {
            observer.wait_until_healthy().await?;
            let start = Instant::now();
            let result = load
                .submit_blocks(
                    self.client,
                    self.interval.map(Into::into),
                    std::future::pending(),
                )
                .await;
            record_requirements(
                &observer.recorder,
                start,
                self.latency_limit,
                self.check_status,
            )?;
            result?;
            observer.query_all_results().await
        };
        observe_script(&observer, script).await
    }
}

impl RunArguments {
    pub(crate) async fn record_history(
        &self,
        program: &Path,
        directory: &Path,
        recorder: Arc<Recorder>,
    ) -> Result<()> {
        let schedule = self.rules;
        recorder.record_event(Instant::now(), Event::Rules { schedule })?;
        let genesis_path = directory.join("genesis.json");
        let (reader, _generator) = match self.workload.as_str() {
            OWN_WORKLOAD => (self.start_own_generator(&genesis_path).await?, None),
            _ => {
                let mut process = self.start_generate_command(program, &genesis_path).await?;
                let pipe = process.stdout.take();
                let pipe = pipe.context("`kiroa generate` has no pipe")?;
                (BlockReader::open(pipe).await?, Some(process))
            }
        };
        let is_feed_enabled = self.clients.is_feed_enabled;
        let cluster = Cluster::start(
            program,
            directory,
            self.layout,
            self.rules,
            is_feed_enabled,
            recorder.clone(),
        )
        .await?;
        let observer = Observer::new(program, &directory.join(CLIENT), is_feed_enabled, recorder)?;
        let mut load = Load::new(&observer, reader, directory, self.clients.max_pending)?;
        load.is_submitter_down = cluster.is_submitter_down.clone();
        let result = observe_script(&observer, self.run_episodes(&cluster, &observer, load)).await;
        cluster.stop_nodes().await?;
        result
    }

    /// Writes the genesis, and returns a process that writes blocks to its standard output.
    async fn start_generate_command(&self, program: &Path, genesis_path: &Path) -> Result<Child> {
        let Self {
            seed,
            accounts,
            transactions,
            rules,
            ..
        } = self;
        let flags = format!(
            "--seed {seed} --accounts {accounts} --transactions {transactions} --rules {rules}"
        );
        let create_generator = || {
            let mut command = create_command(program);
            command.arg("generate").args(flags.split(' '));
            command.args(["--batches", "4", "--workload", &self.workload]);
            command
        };
        run_command(create_generator().arg("--genesis").arg(genesis_path)).await?;
        Ok(create_generator()
            .args(["--blocks", "-", "--block-count", "1000000"])
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?)
    }

    /// Writes the genesis, and generates blocks until the returned reader is dropped.
    async fn start_own_generator(&self, genesis_path: &Path) -> Result<BlockReader> {
        let (mut generator, genesis) = Generator::create_chain(self.seed, self.rules)?;
        fs::write(genesis_path, genesis)?;
        let (reader, mut writer) = tokio::io::duplex(GENERATOR_BUFFER_BYTES);
        let transaction_count = self.transactions as usize;
        std::thread::spawn(move || {
            let mut bytes = FILE_MAGIC.to_vec();
            while block_on(writer.write_all(&bytes)).is_ok() {
                bytes = generator.generate_block(transaction_count);
            }
        });
        BlockReader::open(reader).await
    }

    async fn run_episodes(
        &self,
        cluster: &Cluster,
        observer: &Observer,
        mut load: Load<'_>,
    ) -> Result<()> {
        observer.wait_until_healthy().await?;
        cluster.restart_nodes().await?;
        observer.wait_until_healthy().await?;
        for index in 0..self
            .episodes
            .unwrap_or(self.schedule.get_default_episode_count())
        {
            let (leader, _) = observer
                .await_recovery("a coordinator is active", observer.wait_for_leader(None))
                .await??;
            let episode = self
                .schedule
                .draw_episode(self.seed, index, self.layout, &leader);
            let (height, fault_count) = (observer.get_acknowledged_height(), episode.faults.len());
            eprintln!(
                "episode {index} from height {height}: {:?} client, paced: {}, {fault_count} faults",
                episode.client, episode.is_paced
            );
            let faults = async {
                observer
                    .await_recovery(
                        "the episode's first commit",
                        observer.wait_for_height(height + 1),
                    )
                    .await?;
                self.apply_faults(cluster, &observer.recorder, &episode.faults)
                    .await
            };
            load.submit_blocks(
                episode.client,
                episode.is_paced.then_some(*self.interval),
                faults,
            )
            .await?;
            observer.wait_until_healthy().await?;
        }
        cluster.restart_nodes().await?;
        observer.query_all_results().await
    }

    async fn apply_faults(
        &self,
        cluster: &Cluster,
        recorder: &Recorder,
        faults: &[TimedFault],
    ) -> Result<()> {
        let start = Instant::now();
        let apply_fault = async |(fault, delay, duration): &TimedFault| {
            sleep(*delay).await;
            cluster.apply_fault(fault, *duration).await
        };
        try_join_all(faults.iter().map(apply_fault)).await?;
        let latency_limit = match self.schedule {
            Schedule::Single | Schedule::Progress => Some(self.latency_limit),
            Schedule::Degraded => Some(DEGRADED_LATENCY_LIMIT.into()),
            _ => None,
        };
        record_requirements(
            recorder,
            start,
            latency_limit,
            self.schedule == Schedule::Status,
        )
    }
}
