//! `kiroa devnet`.

use std::{
    convert::Infallible,
    env,
    fs::{self, File},
    io::{self, BufReader, Write},
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use kiroa_config::{Cluster, DEFAULT_BASE_PORT};
use kiroa_gateway::GatewayClient;
use kiroa_ledger::GenesisRecords;
use kiroa_sequencer::{RulesChange, find_rules_change};
use kiroa_types::{BlockReader, Hash, Header, Rules, Runtime, StateVersion};
use rustix::process::{Pid, Signal};
use tokio::{
    process::{Child, Command},
    signal::unix::{SignalKind, signal},
    time::{Instant, sleep},
};

use super::{
    gateway::ServerArguments,
    sequencer::{BLOCK_LOG_NAME, BlockArguments},
};
use crate::layout::parse_rules;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// Before the network has served, a component that fails this often ends it. The first failures
/// may come from the ports and locks of a network that was just killed.
const MAX_START_FAILURES: u32 = 10;
/// The tuning of a new cluster, before the user's. One thread checks fewer payments than the base load.
const ASSIGNMENTS: [&str; 2] = ["storage.is_feed_enabled=true", "threads.bulk_count=4"];

/// Run a development network on this machine: a cluster, a sequencer and a gateway
///
/// It creates the cluster unless the directory has one, and prints the gateway's URL once that
/// serves. It restarts any process that ends. Ctrl-C, SIGTERM or the death of this process ends
/// them all. The logs are in DIRECTORY/logs.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The directory of the cluster, the block log and the gateway's index
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The genesis file. An existing network needs none, and refuses another one
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// For a new network: the port of the first node. The other nodes and the mempool take the next ones
    #[arg(long, default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    /// For a new network: the number of shards
    #[arg(long, default_value_t = 2)]
    shards: u16,
    /// For a new network: the number of state partitions
    #[arg(long, default_value_t = 2)]
    partitions: u16,
    /// For a new network: the ledger's rules, such as 1,2@1000 [default: those of
    /// DIRECTORY/blocks.bin.checksums, or of the genesis]
    #[arg(long, value_name = "SCHEDULE", value_parser = parse_rules)]
    rules: Option<Rules>,
    /// For a new network: override a default option; see docs/configuration.md
    #[arg(long = "set", value_name = "SECTION.NAME=VALUE")]
    assignments: Vec<String>,
    #[command(flatten)]
    server: ServerArguments,
    #[command(flatten)]
    block: BlockArguments,
    #[arg(from_global)]
    log_json: bool,
}

impl Arguments {
    /// Returns `subcommand` of the running program, which dies with this thread.
    fn create_command(&self, subcommand: &str) -> Result<Command> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0(env::current_exe()?).arg(subcommand);
        command.arg("--dir").arg(&self.directory);
        command.args(self.log_json.then_some("--log-json"));
        command.stdin(Stdio::null()).stdout(Stdio::null());
        kiroa_node::bind_to_parent(command.as_std_mut());
        Ok(command)
    }

    fn read_genesis(&self, path: &Path) -> Result<GenesisRecords> {
        let context = || format!("cannot use {}", path.display());
        let file = File::open(path).with_context(context)?;
        GenesisRecords::read(file, path, &self.directory).with_context(context)
    }

    /// Returns whether `genesis` and the block file give the lineage of `base`; `None` if the file
    /// lacks one of the blocks.
    fn compare_lineage(&self, genesis: &GenesisRecords, base: StateVersion) -> Option<bool> {
        let root = kiroa_reference::compute_genesis_root(genesis);
        let mut version = Header::from_genesis_root(root).version;
        let file = File::open(self.directory.join(BLOCK_LOG_NAME)).ok();
        let reader = file.and_then(|file| BlockReader::new(BufReader::new(file)).ok());
        let mut blocks = reader.into_iter().flatten();
        for height in 1..=base.height {
            let block = blocks
                .next()?
                .ok()
                .filter(|it| it.context().height == height)?;
            version = version.derive_child(&block.compute_hash());
        }
        Some(version == base)
    }

    /// Refuses a genesis at `path` that is not that of `cluster`. A restored cluster has no genesis
    /// digest, so it stores a copy of the genesis that gives its lineage.
    fn check_genesis(&self, cluster: &Cluster, path: &Path) -> Result<()> {
        let own_path = cluster.get_genesis_path();
        if cluster.config.genesis_digest != Hash::ZERO {
            let digest = self.read_genesis(path)?.get_digest();
            ensure!(
                digest == cluster.config.genesis_digest,
                "{} has a network with another genesis than {}; its own is {}",
                self.directory.display(),
                path.display(),
                own_path.display()
            );
            return Ok(());
        }
        let mut copy = tempfile::NamedTempFile::new_in(&self.directory)?;
        let context = || format!("cannot use {}", path.display());
        io::copy(&mut File::open(path).with_context(context)?, &mut copy)?;
        let genesis =
            GenesisRecords::read(copy.reopen()?, path, &self.directory).with_context(context)?;
        if own_path.exists() && self.read_genesis(&own_path)?.get_digest() == genesis.get_digest() {
            return Ok(());
        }
        let base = cluster.config.base.version;
        match self.compare_lineage(&genesis, base) {
            Some(true) => {}
            Some(false) => bail!(
                "{} and {} do not give the lineage of the restored height {}: one is damaged or of another chain. With the checksums and an index that has that height, --genesis is not needed",
                path.display(),
                self.directory.join(BLOCK_LOG_NAME).display(),
                base.height
            ),
            None => bail!(
                "cannot check {}: {} lacks an intact block between height 1 and the restored height {}. Use a complete copy. With an index that has that height, --genesis is not needed",
                path.display(),
                self.directory.join(BLOCK_LOG_NAME).display(),
                base.height
            ),
        }
        copy.as_file().sync_all()?;
        copy.persist(&own_path)?;
        Ok(())
    }

    /// Returns the schedule of a new cluster, unless it is that of the genesis at `genesis_path`.
    fn select_rules(&self, genesis_path: &Path) -> Result<Option<Rules>> {
        let log_path = self.directory.join(BLOCK_LOG_NAME);
        if !log_path.exists() {
            return Ok(self.rules.clone());
        }
        let change = find_rules_change(&log_path)
            .with_context(|| format!("cannot use the block log {}", log_path.display()))?;
        let Some(RulesChange {
            height: height @ 2..,
            is_recorded,
        }) = change
        else {
            return Ok(self.rules.clone());
        };
        let logged_rules = Rules::default().with_version(height, 2);
        let rules = match &self.rules {
            Some(rules) => rules.clone(),
            None if is_recorded => logged_rules.clone(),
            None => self.read_genesis(genesis_path)?.ledger().get_rules(),
        };
        ensure!(
            rules.get_version(height) == 2 && (!is_recorded || rules == logged_rules),
            "{} has a block of rules 2 at height {height}, and none before; pass the chain's schedule, such as --rules {logged_rules}",
            log_path.display()
        );
        Ok(Some(rules))
    }

    async fn prepare_cluster(&self) -> Result<()> {
        let directory = &self.directory;
        if directory.join("cluster.toml").exists() {
            let cluster = Cluster::open(directory)?;
            return (self.genesis.iter()).try_for_each(|path| self.check_genesis(&cluster, path));
        }
        let genesis = self.genesis.as_ref();
        let genesis = genesis.context("a new network needs --genesis")?;
        let mut command = self.create_command("init")?;
        command.arg("--genesis").arg(genesis);
        let rules = self.select_rules(genesis)?;
        command.args(rules.map(|it| format!("--rules={it}")));
        command.args([
            format!("--base-port={}", self.base_port),
            format!("--shards={}", self.shards),
            format!("--partitions={}", self.partitions),
        ]);
        let assignments = self.assignments.iter().map(String::as_str);
        let assignments = ASSIGNMENTS.into_iter().chain(assignments);
        command.args(assignments.map(|it| format!("--set={it}")));
        let status = command.status().await?;
        ensure!(status.success(), "cannot create the cluster");
        Ok(())
    }

    /// Lists the components in the order in which they stop.
    fn list_components(&self, log_directory: &Path) -> Result<Vec<Component>> {
        let (server, block) = (&self.server, &self.block);
        let create_component = |name| -> Result<_> {
            Ok(Component {
                name,
                command: self.create_command(name)?,
                log_path: log_directory.join(format!("{name}.log")),
                process: None,
                due_at: Instant::now(),
                failure_count: 0,
            })
        };
        let mut gateway = create_component("gateway")?;
        gateway.command.args([
            format!("--listen={}", server.listen),
            format!("--max-request-rate={}", server.max_request_rate),
            format!("--max-transaction-rate={}", server.max_transaction_rate),
        ]);
        let mut sequencer = create_component("sequencer")?;
        sequencer.command.args([
            format!("--block-interval={}ns", block.block_interval.as_nanos()),
            format!(
                "--fee-recipient={}",
                block.fee_recipient.unwrap_or_default()
            ),
        ]);
        let mut nodes = create_component("up")?;
        nodes.command.arg("--log-dir").arg(log_directory);
        Ok(vec![gateway, sequencer, nodes])
    }
}

/// A child process that is restarted whenever it ends.
struct Component {
    name: &'static str,
    command: Command,
    log_path: PathBuf,
    process: Option<Child>,
    due_at: Instant,
    /// Exits with an error code, and panics, which abort; a kill does not count.
    failure_count: u32,
}

impl Component {
    fn poll_process(&mut self) -> Result<()> {
        if let Some(process) = &mut self.process
            && let Some(status) = process.try_wait()?
        {
            let (component, log) = (self.name, self.log_path.display());
            tracing::warn!(component, %status, %log, "a process exited; restarting it");
            let has_failed =
                status.code().is_some() || status.signal() == Some(Signal::ABORT.as_raw());
            self.failure_count = self.failure_count.saturating_add(has_failed.into());
            (self.process, self.due_at) = (None, Instant::now() + RESTART_DELAY);
        }
        if self.process.is_none() && self.due_at <= Instant::now() {
            let mut options = File::options();
            let log = options.create(true).append(true).open(&self.log_path)?;
            self.process = Some(self.command.stderr(log).spawn()?);
        }
        Ok(())
    }

    async fn stop_process(&mut self) -> Result<()> {
        if let Some(process) = &mut self.process
            && let Some(pid) = process.id().and_then(|id| Pid::from_raw(id as i32))
        {
            rustix::process::kill_process(pid, Signal::TERM)?;
            rustix::process::kill_process(pid, Signal::CONT)?;
            process.wait().await?;
        }
        Ok(())
    }
}

/// Returns once the gateway at `url` serves and reaches the mempool.
async fn wait_until_serving(url: String) -> Result<()> {
    let client = GatewayClient::new(&url)?;
    loop {
        match client.get_account(&[0; 32], None).await {
            Ok(account) if account.pending_nonce.is_some() => {
                // The network keeps running if nobody reads its output.
                writeln!(io::stdout(), "gateway {url}").ok();
                return Ok(());
            }
            _ => sleep(RESTART_DELAY).await,
        }
    }
}

async fn supervise_components(components: &mut [Component], url: String) -> Result<Infallible> {
    let start = tokio::spawn(wait_until_serving(url));
    loop {
        for component in &mut *components {
            component.poll_process()?;
            if component.failure_count >= MAX_START_FAILURES && !start.is_finished() {
                let log = fs::read_to_string(&component.log_path)?;
                let cause = log.lines().last().unwrap_or_default();
                let path = component.log_path.display();
                bail!(
                    "`kiroa {}` cannot start; {path} ends with: {cause}",
                    component.name
                );
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// One thread spawns every child, because the kernel kills a child when that thread ends.
#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    arguments.prepare_cluster().await?;
    // Otherwise another network, with this directory or address, would pass for this one.
    let log_directory = arguments.directory.join("logs");
    fs::create_dir_all(&log_directory)?;
    let lock = File::open(&log_directory)?;
    lock.try_lock()
        .with_context(|| format!("another devnet runs in {}", arguments.directory.display()))?;
    let address = arguments.server.listen;
    ensure!(address.port() > 0, "--listen needs a port above 0");
    wait_for_free_address(address).await?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut components = arguments.list_components(&log_directory)?;
    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        Err(error) = supervise_components(&mut components, format!("http://{address}")) => Err(error),
    };
    for component in &mut components {
        component.stop_process().await?;
    }
    result
}

async fn wait_for_free_address(address: std::net::SocketAddr) -> Result<()> {
    let deadline = Instant::now() + RESTART_DELAY * MAX_START_FAILURES;
    while let Err(cause) = std::net::TcpListener::bind(address) {
        ensure!(
            Instant::now() < deadline,
            "cannot listen on {address}: {cause}"
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
