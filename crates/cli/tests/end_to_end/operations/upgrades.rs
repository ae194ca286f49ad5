//! Rolling upgrades, and `kiroa cluster finalize-upgrade`.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use kiroa_client::{Client, ClientOptions};
use kiroa_config::{Cluster, ClusterEditor};
use kiroa_node::{STARTUP_EXIT_CODE, Supervisor, SupervisorOptions};
use kiroa_types::{Block, BlockReader, NodeId, PROTOCOL_VERSION};
use serde_json::Value;
use tempfile::TempDir;

use crate::fixture::{
    Fixture, PROGRAM, PipedSubmit, Vector, assert_refused, create_command, parse_lines,
    run_successfully, wait_until,
};

const HOST_COUNT: u16 = 3;
const BLOCKS_PER_STEP: usize = 30;
const STEP_COUNT: usize = 10;
const BLOCK_INTERVAL: Duration = Duration::from_millis(30);

/// Returns the program that the environment `variable` names.
fn get_program(variable: &str) -> PathBuf {
    let path = env::var_os(variable).unwrap_or_else(|| panic!("set {variable}, as .ci/run does"));
    fs::canonicalize(path).unwrap()
}

fn create_program_command(program: &Path, arguments: &str, directory: &Path) -> Command {
    let (subcommand, rest) = arguments.split_once(' ').unwrap_or((arguments, ""));
    let mut command = Command::new(program);
    command
        .args([subcommand, "--dir"])
        .arg(directory)
        .args(rest.split_whitespace());
    command
}

/// Generates blocks in `directory`, with the results of the reference.
fn generate_vector(directory: &Path) -> Vector {
    let files = "--genesis genesis.json --blocks blocks.bin";
    let block_count = STEP_COUNT * BLOCKS_PER_STEP;
    let generate = format!(
        "generate {files} --workload skewed --accounts 5000 --transactions 200 --block-count {block_count}"
    );
    run_successfully(create_command(&generate).current_dir(directory));
    let mut reference = create_command(&format!("reference --json {files}"));
    let mut expected = parse_lines(&run_successfully(reference.current_dir(directory)));
    expected.retain(|line| line["height"] != 0);
    expected.insert(0, Value::Null);
    let reader = BlockReader::new(fs::File::open(directory.join("blocks.bin")).unwrap());
    Vector {
        directory: directory.to_owned(),
        blocks: reader.unwrap().map(Result::unwrap).collect(),
        expected,
    }
}

fn list_host_nodes(fixture: &Fixture, host: u16) -> Vec<NodeId> {
    let mut nodes = fixture.list_nodes();
    nodes.retain(|&node| {
        let (NodeId::Coordinator(index)
        | NodeId::Shard(index)
        | NodeId::State { replica: index, .. }) = node;
        index == host
    });
    nodes
}

fn create_supervisor(fixture: &Fixture, program: &Path, directory: &Path) -> Supervisor {
    let options = SupervisorOptions {
        program: Some(program.to_owned()),
        log_directory: Some(fixture.directory.path().join("logs")),
        ..SupervisorOptions::default()
    };
    Supervisor::new(directory, options).unwrap()
}

/// Copies the directory of `fixture` without its data.
fn copy_directory(fixture: &Fixture, name: &str) -> PathBuf {
    let (source, path) = (
        &fixture.cluster.directory,
        fixture.directory.path().join(name),
    );
    fs::create_dir(&path).unwrap();
    let files = ["cluster.toml", "credentials"].map(|name| source.join(name));
    run_successfully(Command::new("cp").arg("-a").args(files).arg(&path));
    path
}

fn publish_config(source: &Path, fixture: &Fixture) {
    let partial_path = fixture.cluster.directory.join("cluster.toml.new");
    fs::copy(source.join("cluster.toml"), &partial_path).unwrap();
    fs::rename(partial_path, fixture.cluster.directory.join("cluster.toml")).unwrap();
}

fn read_directory_version(fixture: &Fixture, node: NodeId) -> u8 {
    fs::read(fixture.cluster.get_data_directory(node).join("identity")).unwrap()[8]
}

/// A cluster whose nodes run the old build, under the fixture's supervisor, or the next one.
struct MixedCluster {
    next_supervisor: Supervisor,
    fixture: Fixture,
}

impl MixedCluster {
    /// Restarts the nodes of `host`, and waits as the manual says.
    fn restart_host(&mut self, host: u16, is_next: bool) {
        let nodes = list_host_nodes(&self.fixture, host);
        self.fixture.supervisor.stop_nodes(nodes.clone()).unwrap();
        self.next_supervisor.stop_nodes(nodes.clone()).unwrap();
        let supervisor = match is_next {
            true => &mut self.next_supervisor,
            false => &mut self.fixture.supervisor,
        };
        let count_admissions = |supervisor: &Supervisor| {
            let replicas = nodes.iter().filter(|it| matches!(it, NodeId::State { .. }));
            let logs = replicas.map(|&it| fs::read_to_string(supervisor.get_log_path(it).unwrap()));
            Vec::from_iter(
                logs.map(|it| it.unwrap().matches("admitted as a voting replica").count()),
            )
        };
        let previous_counts = count_admissions(supervisor);
        supervisor.start_nodes(nodes.clone()).unwrap();
        wait_until("the restarted replicas vote", || {
            supervisor.check_running().unwrap();
            count_admissions(supervisor)
                .iter()
                .zip(&previous_counts)
                .all(|(new, old)| new > old)
        });
        run_successfully(&mut self.fixture.create_command("cluster wait --timeout 120s"));
    }

    /// Runs `step` while one client submits the next blocks, whose results it then checks.
    fn run_under_load(
        &mut self,
        submit: &mut PipedSubmit,
        height: &mut usize,
        step: impl FnOnce(&mut Self),
    ) {
        let blocks: Vec<Block> = self.fixture.vector.blocks[*height..][..BLOCKS_PER_STEP].to_vec();
        thread::scope(|scope| {
            scope.spawn(|| {
                for block in &blocks {
                    submit.write_bytes(block.as_bytes());
                    thread::sleep(BLOCK_INTERVAL);
                }
            });
            step(self);
        });
        for _ in 0..BLOCKS_PER_STEP {
            *height += 1;
            self.fixture
                .vector
                .assert_line(&submit.read_line(), *height);
        }
        self.next_supervisor.check_running().unwrap();
    }
}

#[test]
#[ignore = "needs a build with the feature next-protocol, which .ci/run makes"]
fn two_builds_commit_together_and_each_host_can_go_back_until_the_upgrade_is_finalized() {
    check_upgrade(
        PROGRAM.as_ref(),
        &get_program("KIROA_NEXT_PROGRAM"),
        PROTOCOL_VERSION,
    );
}

#[test]
#[ignore = "needs the program of the last release, which .ci/run builds"]
fn last_release_upgrades_one_host_at_a_time_and_each_host_can_go_back() {
    check_upgrade(
        &get_program("KIROA_PREVIOUS_PROGRAM"),
        PROGRAM.as_ref(),
        PROTOCOL_VERSION - 1,
    );
}

/// Creates a cluster with one replica whose nodes will run the last release.
fn create_released_cluster(arguments: &str) -> Fixture {
    let (old_program, vector) = (get_program("KIROA_PREVIOUS_PROGRAM"), Vector::load("dense"));
    let mut init = Command::new(&old_program);
    (init.args(["init", "--genesis"])).arg(vector.directory.join("genesis.json"));
    let layout = format!("--shards 1 --partitions 1 --coordinators 1 {arguments}");
    let mut fixture = Fixture::create_with_command(vector, init, &layout);
    let supervisor = create_supervisor(&fixture, &old_program, &fixture.cluster.directory);
    fixture.supervisor = supervisor.with_process_groups();
    fixture
}

/// Only the bundle gets the increase, so the nodes are like those of a restored host.
#[test]
#[ignore = "needs the program of the last release, which .ci/run builds"]
fn p3_client_refuses_a_cached_leader_of_the_last_release_from_before_an_increase() {
    let mut fixture = create_released_cluster("");
    fixture.start_all_nodes();
    let (bundle, runtime) = (
        copy_directory(&fixture, "bundle"),
        tokio::runtime::Runtime::new().unwrap(),
    );
    let options = ClientOptions {
        timeout: Duration::from_secs(1),
        ..ClientOptions::default()
    };
    let clients = [(); 2].map(|()| Client::open(&bundle, options).unwrap());
    for client in &clients {
        wait_until("the client has found the leader", || {
            runtime.block_on(client.wait_until_ready()).is_ok()
        });
    }
    run_successfully(&mut create_program_command(
        PROGRAM.as_ref(),
        "cluster set-replicas 3",
        &bundle,
    ));
    let mut config = Cluster::open(&bundle).unwrap().config;
    (config.revision, config.min_tolerance) = (config.revision + 1, 1);
    fs::write(bundle.join("new.toml"), config.to_toml()).unwrap();
    fs::rename(bundle.join("new.toml"), bundle.join("cluster.toml")).unwrap();
    wait_until("the clients have the increase", || {
        clients.iter().all(|it| it.get_config().min_tolerance == 1)
    });

    wait_until("the clients name the cause", || {
        let errors = [
            runtime
                .block_on(clients[0].get_result(0))
                .expect_err("the restored host has answered"),
            runtime
                .block_on(clients[1].commit_block(fixture.vector.blocks[0].clone()))
                .expect_err("the restored host has acknowledged a block"),
        ];
        errors
            .iter()
            .all(|it| it.to_string().contains("restore of a whole host"))
    });
}

#[test]
#[ignore = "needs the program of the last release, which .ci/run builds"]
fn restore_needs_the_schedule_if_an_outdated_bundle_contradicts_a_node_of_the_last_release() {
    let mut fixture = create_released_cluster("--rules 1,2@12");
    let old_program = get_program("KIROA_PREVIOUS_PROGRAM");
    let (directory, bundle) = (
        fixture.cluster.directory.clone(),
        copy_directory(&fixture, "stale"),
    );
    let text = fs::read_to_string(directory.join("cluster.toml")).unwrap();
    fs::write(
        directory.join("cluster.toml"),
        text.replace("1,2@12", "1,2@18"),
    )
    .unwrap();
    run_successfully(&mut create_program_command(
        &old_program,
        "cluster update",
        &directory,
    ));
    fixture.start_all_nodes();

    let build_command = |arguments: &str| {
        let mut command = create_command(arguments);
        command.current_dir(fixture.directory.path());
        command
    };
    let files = "--file state.snapshot --header header.json";
    for arguments in [
        "backup --once --to backup",
        &format!("snapshot export {files}"),
    ] {
        run_successfully(build_command(arguments).arg("--dir").arg(&bundle));
    }
    for arguments in ["restore --from backup", &format!("snapshot import {files}")] {
        let mut command = build_command(&format!("{arguments} --dir new"));
        assert_refused(
            &mut command,
            "asked has rules 1,2@18; pass the chain's schedule",
        );
    }
}

/// Upgrades a cluster of `old_program` and `old_protocol` under the load of that program's client.
fn check_upgrade(old_program: &Path, next_program: &Path, old_protocol: u16) {
    let (next_protocol, vector_directory) = (old_protocol + 1, TempDir::new().unwrap());
    let old_format = kiroa_types::get_directory_version(old_protocol) as u8;
    let vector = generate_vector(vector_directory.path());
    let layout =
        format!("--shards {HOST_COUNT} --partitions 2 --replicas {HOST_COUNT} --coordinators 2");
    let mut init = Command::new(old_program);
    (init.args(["init", "--genesis"])).arg(vector_directory.path().join("genesis.json"));
    let mut fixture = Fixture::create_with_command(vector, init, &layout);
    let directory = fixture.cluster.directory.clone();
    fixture.supervisor = create_supervisor(&fixture, old_program, &directory).with_process_groups();
    fixture.start_all_nodes();
    let [admin_directory, stale_directory] =
        ["admin", "stale"].map(|it| copy_directory(&fixture, it));
    let create_finalize = |arguments: &str| {
        create_program_command(
            next_program,
            &format!("cluster finalize-upgrade {arguments}"),
            &admin_directory,
        )
    };
    let mut submit = PipedSubmit::start(create_program_command(
        old_program,
        "submit --json --timeout 120s --blocks -",
        &directory,
    ));
    let mut stale_supervisor = create_supervisor(&fixture, old_program, &stale_directory);
    let mut cluster = MixedCluster {
        next_supervisor: create_supervisor(&fixture, next_program, &directory),
        fixture,
    };
    let (mut height, replica) = (
        0,
        NodeId::State {
            partition: 0,
            replica: 0,
        },
    );

    // Host 0 goes back while another has the next build, and host 1 after all had it.
    for (host, is_next) in [
        (0, true),
        (1, true),
        (0, false),
        (2, true),
        (0, true),
        (1, false),
    ] {
        cluster.run_under_load(&mut submit, &mut height, |it| {
            it.restart_host(host, is_next)
        });
    }
    wait_until("the finalization names an old node", || {
        let output = create_finalize("--timeout 0s").output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains(&format!(
            "state-0-1 runs a build of protocol {old_protocol}"
        ))
    });
    cluster.run_under_load(&mut submit, &mut height, |it| it.restart_host(1, true));
    assert_eq!(
        read_directory_version(&cluster.fixture, replica),
        old_format
    );
    wait_until("the status shows the unfinished upgrade", || {
        let mut status = create_program_command(next_program, "status", &directory);
        let output = status.output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(&format!(
            "using protocol {old_protocol} until the upgrade is finalized"
        ))
    });

    // A shard goes back after the finalization, before any host has it.
    assert_eq!(
        run_successfully(&mut create_finalize("--timeout 120s")),
        format!("protocol {next_protocol}\n").as_bytes()
    );
    let shard = NodeId::Shard(2);
    cluster.next_supervisor.stop_nodes([shard]).unwrap();
    stale_supervisor.start_node(shard).unwrap();
    wait_until("the old shard has its connections", || {
        cluster
            .fixture
            .read_metric(shard, "transport_missing_connections")
            == Some(0)
    });
    cluster.run_under_load(&mut submit, &mut height, |it| {
        publish_config(&admin_directory, &it.fixture)
    });
    wait_until("the old shard is refused", || {
        let log = fs::read_to_string(stale_supervisor.get_log_path(shard).unwrap()).unwrap();
        log.contains(
            &format!("the peer uses protocol {next_protocol} and reads 6 to {next_protocol}, but this node uses {old_protocol} and reads 6 to {old_protocol}"),
        )
    });
    stale_supervisor.kill_node(shard).unwrap();
    cluster.next_supervisor.start_node(shard).unwrap();
    run_successfully(
        &mut cluster
            .fixture
            .create_command("cluster wait --timeout 120s"),
    );

    cluster.run_under_load(&mut submit, &mut height, |it| it.restart_host(0, true));
    assert_eq!(
        read_directory_version(&cluster.fixture, replica),
        old_format + 1
    );
    cluster.run_under_load(&mut submit, &mut height, |it| {
        it.next_supervisor.stop_nodes([replica]).unwrap();
        fs::remove_dir_all(stale_directory.join("data")).unwrap();
        std::os::unix::fs::symlink(directory.join("data"), stale_directory.join("data")).unwrap();
        for (directory, cause) in [
            (
                &directory,
                format!("cluster.toml has protocol {next_protocol}, but this build supports 6 to {old_protocol}"),
            ),
            (
                &stale_directory,
                format!("has format version {}, but this build reads version {old_format}", old_format + 1),
            ),
        ] {
            let mut command = create_program_command(
                old_program,
                &format!("node --name {replica}"),
                directory,
            );
            let output = assert_refused(&mut command, &cause);
            assert_eq!(output.status.code(), Some(STARTUP_EXIT_CODE.into()));
        }
        it.next_supervisor.start_node(replica).unwrap();
        it.fixture.wait_until_healthy();
    });
    assert_eq!(submit.finish(), (true, Vec::new()));
    cluster.fixture.assert_height(STEP_COUNT * BLOCKS_PER_STEP);
}

#[test]
fn finalization_needs_every_node_and_a_node_stops_at_a_protocol_that_it_lacks() {
    let mut fixture = Fixture::start("tiny", "--shards 2 --partitions 1");
    let directory = fixture.cluster.directory.clone();
    fixture.supervisor.kill_node(NodeId::Shard(1)).unwrap();
    assert_refused(
        &mut fixture.create_command("cluster finalize-upgrade --timeout 0s"),
        "shard-1",
    );
    assert_eq!(
        Cluster::open(&directory).unwrap().config,
        fixture.cluster.config
    );
    fixture.supervisor.start_node(NodeId::Shard(1)).unwrap();
    let output =
        run_successfully(&mut fixture.create_command("cluster finalize-upgrade --timeout 120s"));
    assert_eq!(output, format!("protocol {PROTOCOL_VERSION}\n").as_bytes());
    fixture.submit_prefix(2);

    let mut editor = ClusterEditor::open(&directory).unwrap();
    editor.raise_protocol_version(PROTOCOL_VERSION + 1);
    let finalized = editor.commit_changes().unwrap();
    let mut exits = Vec::new();
    wait_until("every node has exited", || {
        exits.extend(fixture.supervisor.collect_exits().unwrap());
        exits.len() == fixture.list_nodes().len()
    });
    assert!(
        exits
            .iter()
            .all(|(_, status)| status.code() == Some(STARTUP_EXIT_CODE.into()))
    );
    assert_refused(
        &mut fixture.create_command("node --name shard-0"),
        "install the later build",
    );

    // Neither an edit nor a later revision of an older copy undoes it.
    let (path, line) = (
        directory.join("cluster.toml"),
        format!("protocol = {}\n", PROTOCOL_VERSION + 1),
    );
    fs::write(&path, finalized.config.to_toml().replace(&line, "")).unwrap();
    assert_refused(
        &mut fixture.create_command("node --name shard-0"),
        "checksum",
    );
    fixture.cluster.config.revision = finalized.config.revision + 1;
    fs::write(&path, fixture.cluster.config.to_toml()).unwrap();
    let error = finalized.open_successor().unwrap_err();
    assert!(error.to_string().contains("was finalized"), "{error}");
}
