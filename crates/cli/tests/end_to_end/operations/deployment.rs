//! A cluster on three loopback hosts, each with a copy of its bundle, under continuous load.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::BufReader,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use kiroa_config::Cluster;
use kiroa_types::{Block, BlockReader, NodeId};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::fixture::{
    Fixture, PipedSubmit, Process, Vector, create_command, encode_block_file, get_diagnostics,
    list_children, parse_lines, run_successfully, wait_until,
};

const GENERATE: &str = "generate --accounts 200 --workload skewed --transactions 40";

/// Submits one block at a time through a single `kiroa submit`.
struct Load {
    committed_count: Arc<AtomicUsize>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<Vec<(Block, Value)>>,
}

impl Load {
    fn start(mut submit: PipedSubmit) -> Self {
        let (committed_count, is_stopped) =
            (Arc::<AtomicUsize>::default(), Arc::<AtomicBool>::default());
        let (count, is_stopping) = (committed_count.clone(), is_stopped.clone());
        let thread = thread::spawn(move || {
            let mut command = create_command(&format!("{GENERATE} --block-count 20000 --blocks -"));
            let mut generator = Process(command.stdout(Stdio::piped()).spawn().unwrap());
            let blocks = BlockReader::new(BufReader::new(generator.0.stdout.take().unwrap()));
            let commit_block = |block: Block| {
                thread::sleep(Duration::from_millis(20));
                submit.write_bytes(block.as_bytes());
                let line = submit.read_line();
                count.fetch_add(1, Ordering::Relaxed);
                (block, line)
            };
            (blocks.unwrap().map(Result::unwrap))
                .take_while(|_| !is_stopping.load(Ordering::Relaxed))
                .map(commit_block)
                .collect()
        });
        Self {
            committed_count,
            is_stopped,
            thread,
        }
    }
}

pub(super) struct Deployment {
    load: Option<Load>,
    supervisors: BTreeMap<String, Process>,
    /// The copy of each bundle, by the bundle's path below `bundles`.
    copies: BTreeMap<String, PathBuf>,
    subnet: String,
    up_arguments: &'static str,
    pub(super) fixture: Fixture,
}

impl Deployment {
    /// Starts 2 coordinators, 2 shards and 3 replicas on hosts 1 to 3, and the load.
    pub(super) fn start() -> Self {
        Self::start_with("--partitions 1", "")
    }

    /// As [`Self::start`], with further arguments for `kiroa init` and `kiroa up`.
    pub(super) fn start_with(init_arguments: &str, up_arguments: &'static str) -> Self {
        let subnet = format!(
            "127.{}.{}",
            rand::random_range(1..255),
            rand::random::<u8>()
        );
        let genesis = NamedTempFile::new().unwrap();
        run_successfully(
            create_command(&format!("{GENERATE} --force --genesis")).arg(genesis.path()),
        );
        let layout =
            format!("--shards 2 {init_arguments} --hosts {subnet}.1,{subnet}.2,{subnet}.3");
        let mut deployment = Self {
            load: None,
            supervisors: BTreeMap::new(),
            copies: BTreeMap::new(),
            subnet,
            up_arguments,
            fixture: Fixture::create_with_genesis(Vector::load("tiny"), genesis.path(), &layout),
        };
        (1..=3).for_each(|index| deployment.install_host(index));
        deployment.fixture.wait_until_healthy();
        let mut submit = create_command("submit --json --blocks - --dir");
        submit.arg(deployment.install_bundle("client"));
        deployment.load = Some(Load::start(PipedSubmit::start(submit)));
        deployment.wait_for_commits();
        deployment
    }

    pub(super) fn format_host(&self, index: u8) -> String {
        format!("{}.{index}", self.subnet)
    }

    /// Returns a new copy of `bundle`, which no later change reaches.
    pub(super) fn copy_bundle(&self, bundle: &str) -> PathBuf {
        let name = format!("copy-{}", rand::random::<u64>());
        let copy = self.fixture.directory.path().join(name);
        let source = self.fixture.cluster.directory.join("bundles").join(bundle);
        run_successfully(Command::new("cp").arg("-a").arg(source).arg(&copy));
        copy
    }

    /// Returns a new copy of `bundle`, which [`Self::distribute_bundles`] updates.
    pub(super) fn install_bundle(&mut self, bundle: &str) -> PathBuf {
        let copy = self.copy_bundle(bundle);
        self.copies.insert(bundle.to_owned(), copy.clone());
        copy
    }

    /// Runs `kiroa up` on a copy of the bundle of host `index`, and waits until it has read the copy.
    pub(super) fn install_host(&mut self, index: u8) {
        let host = self.format_host(index);
        let mut command = create_command(&format!("up {} --dir", self.up_arguments));
        command.arg(self.install_bundle(&format!("hosts/{host}")));
        let logs = self.fixture.directory.path().join("logs");
        command.stderr(File::create(logs.join(format!("{host}.log"))).unwrap());
        let mut up = Process(command.arg("--log-dir").arg(logs).spawn().unwrap());
        wait_until("`kiroa up` starts a node", || {
            assert_eq!(up.0.try_wait().unwrap(), None, "`kiroa up` on {host} ended");
            !list_children(up.0.id()).is_empty()
        });
        self.supervisors.insert(host, up);
    }

    /// Kills every process of host `index`, which gets no further bundle.
    pub(super) fn destroy_host(&mut self, index: u8) {
        let host = self.format_host(index);
        self.supervisors.remove(&host);
        self.copies.remove(&format!("hosts/{host}"));
    }

    /// Runs `kiroa` with `arguments` on the cluster directory, and returns its output.
    #[track_caller]
    pub(super) fn run_command(&mut self, arguments: &str) -> String {
        let output = run_successfully(&mut self.fixture.create_command(arguments));
        self.fixture.cluster = Cluster::open(&self.fixture.cluster.directory).unwrap();
        String::from_utf8(output).unwrap().trim().to_owned()
    }

    /// Does what the `rsync --checksum` of docs/operations.md does, but overwrites each file that
    /// differs in place instead of renaming a copy.
    pub(super) fn distribute_bundles(&self, is_selected: impl Fn(&str) -> bool) {
        for (bundle, copy) in self.copies.iter().filter(|(bundle, _)| is_selected(bundle)) {
            let source = self.fixture.cluster.directory.join("bundles").join(bundle);
            let list_files = |directory: &Path| {
                let entries = fs::read_dir(directory.join("credentials")).unwrap();
                entries.map(|entry| Path::new("credentials").join(entry.unwrap().file_name()))
            };
            for file in list_files(copy).filter(|file| !source.join(file).exists()) {
                fs::remove_file(copy.join(file)).unwrap();
            }
            for file in [PathBuf::from("cluster.toml")]
                .into_iter()
                .chain(list_files(&source))
            {
                let [source, target] = [&source, copy].map(|it| it.join(&file));
                if fs::read(&source).ok() != fs::read(&target).ok() {
                    fs::copy(source, target).unwrap();
                }
            }
        }
    }

    /// Distributes the bundles, and waits until the nodes have loaded them and blocks commit.
    #[track_caller]
    pub(super) fn publish_revision(&mut self) {
        self.distribute_bundles(|_| true);
        self.run_command("cluster wait --timeout 120s");
        self.fixture.wait_until_healthy();
        self.wait_for_commits();
    }

    #[track_caller]
    pub(super) fn wait_for_commits(&self) {
        let load = self.load.as_ref().unwrap();
        let count_commits = || load.committed_count.load(Ordering::Relaxed);
        let expected_count = count_commits() + 15;
        wait_until("further blocks commit", || {
            assert!(!load.thread.is_finished(), "the load has failed");
            count_commits() >= expected_count
        });
    }

    /// Returns a value for each node that changes when the node restarts.
    #[tokio::main(flavor = "current_thread")]
    pub(super) async fn list_incarnations(&self) -> BTreeMap<NodeId, u64> {
        let (client, mut incarnations) = (self.fixture.open_client(), BTreeMap::new());
        for node in self.fixture.list_nodes() {
            let diagnostics = get_diagnostics(&client, node).await;
            incarnations.insert(node, diagnostics.incarnation);
        }
        incarnations
    }

    /// Stops the load, and compares the result of every block with the reference.
    pub(super) fn verify_results(mut self) {
        let load = self.load.take().unwrap();
        load.is_stopped.store(true, Ordering::Relaxed);
        let (blocks, lines): (Vec<_>, Vec<_>) = load.thread.join().unwrap().into_iter().unzip();
        let path = self.fixture.directory.path().join("blocks.bin");
        fs::write(&path, encode_block_file(&blocks)).unwrap();
        let mut command = create_command("reference --json --genesis");
        command
            .arg(self.fixture.cluster.get_genesis_path())
            .arg("--blocks")
            .arg(path);
        self.fixture.vector.expected = parse_lines(&run_successfully(&mut command));
        self.fixture.vector.expected.insert(0, Value::Null);
        for (height, line) in (1..).zip(&lines) {
            self.fixture.vector.assert_line(line, height);
        }
    }
}
