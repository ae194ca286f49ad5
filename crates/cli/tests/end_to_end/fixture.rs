//! Test vectors, commands and clusters of child processes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    fs::{self, File},
    io::{BufRead, BufReader, Lines, Write},
    path::{Path, PathBuf},
    process::{ChildStdout, Command, Stdio},
    thread,
    time::Instant,
};

use kiroa_api::proto::NodeDiagnostics;
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{Cluster, PortReservation};
use kiroa_node::{Supervisor, SupervisorOptions};
use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockReader, NodeId};
use serde_json::Value;
use tempfile::TempDir;

pub(crate) use crate::process::{POLL_INTERVAL, Process, TIMEOUT, assert_refused, wait_until};

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_kiroa");

/// Returns `kiroa` with `arguments`, which are separated by spaces.
pub(crate) fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command
        .args(arguments.split_whitespace())
        .stdin(Stdio::null());
    command
}

pub(crate) fn parse_lines(text: &[u8]) -> Vec<Value> {
    text.lines()
        .map(|line| serde_json::from_str(&line.unwrap()).unwrap())
        .collect()
}

/// Runs `command`, which must succeed, and returns its standard output.
#[track_caller]
pub(crate) fn run_successfully(command: &mut Command) -> Vec<u8> {
    let output = command.output().unwrap();
    assert!(
        output.status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

/// Lists the process ids of the direct children of the process `pid`.
pub(crate) fn list_children(pid: impl Display) -> Vec<String> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten();
    let lists =
        tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("children")).ok());
    lists
        .collect::<String>()
        .split_whitespace()
        .map(str::to_owned)
        .collect()
}

/// Returns the diagnostics of the running `node`, which may miss the 2 s timeout of a single call.
pub(crate) async fn get_diagnostics(client: &Client, node: NodeId) -> NodeDiagnostics {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match client.get_diagnostics(node, None).await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            result => return result.unwrap(),
        }
    }
}

pub(crate) fn encode_block_file<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> Vec<u8> {
    let mut bytes = BLOCK_FILE_MAGIC.to_vec();
    blocks
        .into_iter()
        .for_each(|block| bytes.extend(block.as_bytes()));
    bytes
}

/// A directory of `testdata/vectors`.
pub(crate) struct Vector {
    pub(crate) directory: PathBuf,
    pub(crate) blocks: Vec<Block>,
    /// Indexed by height.
    pub(crate) expected: Vec<Value>,
}

impl Vector {
    pub(crate) fn load(name: &str) -> Self {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../testdata/vectors")
            .join(name);
        let reader = BlockReader::new(File::open(directory.join("blocks.bin")).unwrap());
        Self {
            blocks: reader.unwrap().map(Result::unwrap).collect(),
            expected: parse_lines(&fs::read(directory.join("expected.jsonl")).unwrap()),
            directory,
        }
    }

    /// Asserts that `line`, from `kiroa submit --json`, is the expected one of `height`.
    #[track_caller]
    pub(crate) fn assert_line(&self, line: &Value, height: usize) {
        for field in ["height", "block_hash", "state_root", "receipts_root"] {
            assert_eq!(
                line[field], self.expected[height][field],
                "{field} at height {height}"
            );
        }
        assert!(line["latency_ms"].as_f64().unwrap() > 0.0);
    }
}

/// `kiroa submit` reading from a pipe, so that a test decides when each block is submitted.
pub(crate) struct PipedSubmit {
    process: Process,
    lines: Lines<BufReader<ChildStdout>>,
}

impl PipedSubmit {
    /// Runs `command`, which must be `kiroa submit --json --blocks -`.
    pub(crate) fn start(mut command: Command) -> Self {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut submit = Self {
            process: Process(child),
            lines,
        };
        submit.write_bytes(BLOCK_FILE_MAGIC);
        submit
    }

    pub(crate) fn write_bytes(&mut self, bytes: &[u8]) {
        self.process
            .0
            .stdin
            .as_mut()
            .unwrap()
            .write_all(bytes)
            .unwrap();
    }

    pub(crate) fn read_line(&mut self) -> Value {
        serde_json::from_str(&self.lines.next().expect("submit ended early").unwrap()).unwrap()
    }

    /// Closes the pipe, and returns whether the command succeeds and its remaining lines.
    pub(crate) fn finish(mut self) -> (bool, Vec<Value>) {
        self.process.0.stdin.take();
        let lines = self
            .lines
            .map(|line| serde_json::from_str(&line.unwrap()).unwrap())
            .collect();
        (self.process.0.wait().unwrap().success(), lines)
    }
}

/// With the default pools on 32 cores, a cluster has up to 1,400 threads, and concurrent tests come
/// near `kernel.pid_max`.
pub(crate) const THREAD_FLAGS: &str =
    "--set threads.critical_count=3 --set threads.bulk_count=2 --set threads.background_count=2";

/// A cluster over the genesis of a vector.
pub(crate) struct Fixture {
    pub(crate) vector: Vector,
    pub(crate) cluster: Cluster,
    pub(crate) supervisor: Supervisor,
    pub(crate) directory: TempDir,
    _ports: PortReservation,
}

impl Fixture {
    /// Runs `kiroa init` with `init_arguments`, without starting a node.
    pub(crate) fn create(vector_name: &str, init_arguments: &str) -> Self {
        let vector = Vector::load(vector_name);
        let genesis_path = vector.directory.join("genesis.json");
        Self::create_with_genesis(vector, &genesis_path, init_arguments)
    }

    pub(crate) fn create_with_genesis(
        vector: Vector,
        genesis_path: &Path,
        init_arguments: &str,
    ) -> Self {
        let mut command = create_command("init");
        command.arg("--genesis").arg(genesis_path);
        Self::create_with_command(vector, command, init_arguments)
    }

    /// Runs `command`, which creates a cluster and takes the layout flags of `kiroa init`.
    pub(crate) fn create_with_command(
        vector: Vector,
        mut command: Command,
        init_arguments: &str,
    ) -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), PortReservation::new(40).unwrap());
        let path = directory.path().join("cluster");
        let arguments = format!(
            "--base-port {} --set coordinator.min_slice_transactions=1 {THREAD_FLAGS} {init_arguments}",
            ports.base_port
        );
        run_successfully(
            command
                .args(arguments.split_whitespace())
                .arg("--dir")
                .arg(&path),
        );
        let options = SupervisorOptions {
            program: Some(PROGRAM.into()),
            log_directory: Some(directory.path().join("logs")),
            ..SupervisorOptions::default()
        };
        Self {
            vector,
            cluster: Cluster::open(&path).unwrap(),
            supervisor: Supervisor::new(&path, options)
                .unwrap()
                .with_process_groups(),
            directory,
            _ports: ports,
        }
    }

    pub(crate) fn start(vector_name: &str, init_arguments: &str) -> Self {
        let mut fixture = Self::create(vector_name, init_arguments);
        fixture.start_all_nodes();
        fixture
    }

    pub(crate) fn list_nodes(&self) -> Vec<NodeId> {
        self.cluster.config.list_nodes()
    }

    /// Starts every node and waits until all take part.
    pub(crate) fn start_all_nodes(&mut self) {
        self.supervisor.start_nodes(self.list_nodes()).unwrap();
        self.wait_until_healthy();
    }

    /// Waits until every node has answered, every replica votes and every shard is usable. No node
    /// may exit meanwhile.
    pub(crate) fn wait_until_healthy(&mut self) {
        let shard_count = self.cluster.config.list_shards().len();
        // A new leader counts a shard as usable until its first connection attempt has failed.
        let mut silent_nodes = BTreeSet::from_iter(self.list_nodes().iter().map(NodeId::to_string));
        wait_until("the cluster is healthy", || {
            self.supervisor.check_running().unwrap();
            let output = self.create_command("status --json").output().unwrap();
            output.status.success() && {
                let status = &parse_lines(&output.stdout)[0];
                let mut replicas = status["replicas"].as_array().unwrap().iter();
                let reports = status["nodes"].as_array().unwrap().iter();
                for report in reports.filter(|report| !report["versions"].is_null()) {
                    silent_nodes.remove(report["node"].as_str().unwrap());
                }
                silent_nodes.is_empty()
                    && status["usable_shards"].as_array().unwrap().len() == shard_count
                    && replicas.all(|replica| replica["standing"] == "voting")
            }
        });
    }

    /// Returns a command with `--dir` after the first word of `arguments`.
    pub(crate) fn create_command(&self, arguments: &str) -> Command {
        let (subcommand, rest) = arguments.split_once(' ').unwrap_or((arguments, ""));
        let mut command = create_command(subcommand);
        command
            .arg("--dir")
            .arg(&self.cluster.directory)
            .args(rest.split_whitespace());
        command
    }

    pub(crate) fn open_client(&self) -> Client {
        Client::open(&self.cluster.directory, ClientOptions::default()).unwrap()
    }

    /// Returns the sum of the samples of `name`, or `None` if `node` does not answer.
    #[tokio::main(flavor = "current_thread")]
    pub(crate) async fn read_metric(&self, node: NodeId, name: &str) -> Option<u64> {
        let diagnostics = self.open_client().get_diagnostics(node, None).await;
        Some(diagnostics.ok()?.sum_values(name))
    }

    pub(crate) fn get_status(&self) -> Value {
        parse_lines(&run_successfully(
            &mut self.create_command("status --json --wait 120s"),
        ))
        .remove(0)
    }

    pub(crate) fn find_active_coordinator(&self) -> NodeId {
        self.get_status()["coordinator"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    }

    /// Asserts that the cluster is ready at exactly `height` of the vector.
    #[track_caller]
    pub(crate) fn assert_height(&self, height: usize) {
        let status = self.get_status();
        assert_eq!(status["committed_height"], height);
        assert_eq!(
            status["state_root"],
            self.vector.expected[height]["state_root"]
        );
    }

    /// Compiles the C file at `path` in this test's directory, and returns the library for `LD_PRELOAD`.
    pub(crate) fn compile_library(&self, path: &str) -> PathBuf {
        let source = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("tests/end_to_end")
            .join(path);
        let library = self.directory.path().join(source.file_stem().unwrap());
        let mut command = Command::new("cc");
        command.args(["-shared", "-fPIC", "-o"]).arg(&library);
        run_successfully(command.arg(source).arg("-ldl"));
        library
    }

    pub(crate) fn remove_admin_key(&self) {
        fs::remove_file(self.cluster.get_credentials_directory().join("admin.key")).unwrap();
    }

    /// Returns `kiroa submit` for a regular file with `content`.
    pub(crate) fn create_submit(&self, content: &[u8]) -> Command {
        let path = self.directory.path().join("blocks.bin");
        fs::write(&path, content).unwrap();
        let mut command = self.create_command("submit --json --blocks");
        command.arg(path);
        command
    }

    /// Submits the vector's blocks from height 1 to `last_height` and checks every line.
    #[track_caller]
    pub(crate) fn submit_prefix(&self, last_height: usize) {
        let content = encode_block_file(&self.vector.blocks[..last_height]);
        let lines = parse_lines(&run_successfully(&mut self.create_submit(&content)));
        assert_eq!(lines.len(), last_height);
        (1..)
            .zip(&lines)
            .for_each(|(height, line)| self.vector.assert_line(line, height));
    }

    pub(crate) fn start_piped_submit(&self) -> PipedSubmit {
        PipedSubmit::start(self.create_command("submit --json --blocks -"))
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("exits of nodes: {:?}", self.supervisor.collect_exits());
            print_logs(&self.directory.path().join("logs"));
        }
    }
}

/// Prints the logs in `directory`. A summary comes first, because CI truncates long output: the
/// last lines that report an error or an exit, and the last line of each log.
pub(crate) fn print_logs(directory: &Path) {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let logs = BTreeMap::from_iter(entries.map(|entry| {
        let log = fs::read_to_string(entry.path()).unwrap_or_default();
        (entry.file_name().display().to_string(), log)
    }));
    let markers = ["error: ", "ERROR", "panicked", "exited"];
    for (name, log) in &logs {
        let errors = log
            .lines()
            .rev()
            .filter(|line| markers.iter().any(|it| line.contains(it)));
        errors
            .take(2)
            .for_each(|line| eprintln!("{name}: {line:.300}"));
    }
    for (name, log) in &logs {
        eprintln!(
            "{name} ends with: {:.200}",
            log.lines().last().unwrap_or_default()
        );
    }
    for (name, log) in &logs {
        eprintln!("--- {name}\n{log}");
    }
}
