//! Runs that go straight from clients to shards, `kiroa feed` and `kiroa replay`.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{BufRead, BufReader},
    net::TcpListener,
    path::PathBuf,
    process::{Command, Stdio},
    time::Duration,
};

use kiroa_api::proto::{SubmitRequest, coordinator_client::CoordinatorClient};
use kiroa_client::{ApiError, Client, ClientOptions, Commit, Submission, SubmitOptions};
use kiroa_protocol::api::{BlockContent, ManifestRun};
use kiroa_types::{Block, BlockContext, BlockReader, NodeId, RunCutter};
use serde_json::json;
use tempfile::TempDir;

use crate::{
    fixture::{
        Fixture, POLL_INTERVAL, Process, TIMEOUT, Vector, assert_refused, create_command,
        encode_block_file, parse_lines, run_successfully, wait_until,
    },
    snapshot::ExportedFile,
};

/// Blocks of 70 KB, which is above the size that goes through the coordinator.
const BLOCK_FLAGS: &str = "--workload skewed --transactions 400";

/// Starts a cluster whose vector has `block_count` generated blocks.
fn start_cluster(block_count: usize, init_arguments: &str) -> Fixture {
    start_cluster_with_blocks(block_count, BLOCK_FLAGS, init_arguments)
}

pub(crate) fn start_cluster_with_blocks(
    block_count: usize,
    block_flags: &str,
    init_arguments: &str,
) -> Fixture {
    start_cluster_with_accounts(5000, block_count, block_flags, init_arguments)
}

pub(crate) fn start_cluster_with_accounts(
    account_count: usize,
    block_count: usize,
    block_flags: &str,
    init_arguments: &str,
) -> Fixture {
    let directory = TempDir::new().unwrap();
    let files = "--genesis genesis.json --blocks blocks.bin";
    let [_, lines] = [
        format!(
            "generate {files} --accounts {account_count} --block-count {block_count} {block_flags}"
        ),
        format!("reference {files} --json"),
    ]
    .map(|arguments| run_successfully(create_command(&arguments).current_dir(&directory)));
    let reader = BlockReader::new(File::open(directory.path().join("blocks.bin")).unwrap());
    let vector = Vector {
        directory: PathBuf::new(),
        blocks: reader.unwrap().map(Result::unwrap).collect(),
        expected: [vec![json!(null)], parse_lines(&lines)].concat(),
    };
    let genesis_path = directory.path().join("genesis.json");
    let mut fixture = Fixture::create_with_genesis(vector, &genesis_path, init_arguments);
    fixture.start_all_nodes();
    fixture
}

pub(crate) fn create_listener(node: NodeId) -> (NodeId, TcpListener) {
    (node, TcpListener::bind("127.0.0.1:0").unwrap())
}

/// Creates a client bundle whose connections to some nodes reach `listeners`.
pub(crate) fn create_cut_off_bundle(
    fixture: &Fixture,
    listeners: &[(NodeId, TcpListener)],
) -> PathBuf {
    let bundle = TempDir::new_in(&fixture.directory).unwrap().keep();
    let credentials = fixture.cluster.get_credentials_directory();
    std::os::unix::fs::symlink(credentials, bundle.join("credentials")).unwrap();
    let mut config = fixture.cluster.config.clone();
    for (node, listener) in listeners {
        config.nodes.get_mut(node).unwrap().port = listener.local_addr().unwrap().port();
    }
    fs::write(bundle.join("cluster.toml"), config.to_toml()).unwrap();
    bundle
}

/// Opens a client whose connections to some nodes reach `listeners`, which never answer.
pub(crate) fn open_cut_off_client(
    fixture: &Fixture,
    listeners: &[(NodeId, TcpListener)],
) -> Client {
    let bundle = create_cut_off_bundle(fixture, listeners);
    Client::open(bundle, ClientOptions::default()).unwrap()
}

async fn commit_block(fixture: &Fixture, client: &Client, height: usize) -> Commit {
    let (blocks, mut commits) = client.start_submitter(SubmitOptions::default());
    let block = fixture.vector.blocks[height - 1].clone();
    blocks.send(block.into()).await.unwrap();
    let commit = commits.recv().await.unwrap().unwrap();
    let (header, expected) = (commit.result.header, &fixture.vector.expected[height]);
    assert_eq!(json!(header.block_hash), expected["block_hash"]);
    assert_eq!(json!(header.state_root), expected["state_root"]);
    commit
}

async fn upload_block(client: &Client, block: &Block) {
    let upload = async {
        while !client.upload_block(block).await {
            client.prepare_uploads().await.unwrap();
        }
    };
    tokio::time::timeout(TIMEOUT, upload).await.unwrap();
}

/// The block has more bytes than the client uploads at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_block_reaches_its_shard_as_runs_of_at_most_max_run_bytes() {
    let block_flags = "--workload outputs-80 --transactions 6000";
    let fixture = start_cluster_with_blocks(1, block_flags, "--shards 1 --partitions 1");
    let (client, block) = (fixture.open_client(), &fixture.vector.blocks[0]);
    let run_count = block.as_bytes().len().div_ceil(1 << 20);
    assert!(run_count > 16);
    upload_block(&client, block).await;
    assert!(commit_block(&fixture, &client, 1).await.is_preloaded);
    let diagnostics = client.get_diagnostics(NodeId::Shard(0), Some(0)).await;
    let events = diagnostics.unwrap().trace_events;
    let executed_count = events.iter().filter(|it| it.stage == "executed").count();
    assert!(executed_count >= run_count, "{events:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_that_several_senders_preloaded_commit_as_one_block() {
    let block_flags = format!("{BLOCK_FLAGS} --batches 3");
    let fixture = start_cluster_with_blocks(1, &block_flags, "--shards 1 --partitions 1");
    let options = ClientOptions {
        preload_timeout: TIMEOUT,
        ..ClientOptions::default()
    };
    let (block, mut references) = (fixture.vector.blocks[0].clone(), Vec::new());
    for batch in Vec::from_iter(block.iter_batches()).into_iter().rev() {
        let sender = Client::open(&fixture.cluster.directory, options).unwrap();
        references.insert(0, sender.preload_batch(0, batch).await.unwrap());
    }
    let (submissions, mut commits) = fixture
        .open_client()
        .start_submitter(SubmitOptions::default());
    let references = Some(references);
    submissions
        .send(Submission { block, references })
        .await
        .unwrap();
    let commit = commits.recv().await.unwrap().unwrap();
    assert!(commit.is_preloaded);
    assert_eq!(
        json!(commit.result.header.state_root),
        fixture.vector.expected[1]["state_root"]
    );
}

/// A late batch moves to another shard, so only the root is required of each block.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn block_with_a_batch_on_each_of_three_shards_commits_by_reference() {
    let block_flags = format!("{BLOCK_FLAGS} --batches 3");
    let mut fixture = start_cluster_with_blocks(50, &block_flags, "--shards 3 --partitions 2");
    let options = ClientOptions {
        preload_timeout: TIMEOUT,
        ..ClientOptions::default()
    };
    let client = Client::open(&fixture.cluster.directory, options).unwrap();
    let (submissions, mut commits) = client.start_submitter(SubmitOptions::default());
    for (height, block) in (1..).zip(fixture.vector.blocks.clone()) {
        fixture.wait_until_healthy();
        let submission = client.preload_block(block, &[0, 1, 2]).await;
        let references = submission.references.iter().flatten();
        let shards = BTreeSet::from_iter(references.map(|reference| reference.shard));
        submissions.send(submission).await.unwrap();
        let commit = commits.recv().await.unwrap().unwrap();
        assert_eq!(
            json!(commit.result.header.state_root),
            fixture.vector.expected[height]["state_root"]
        );
        if commit.is_preloaded && shards.len() == 3 {
            return;
        }
    }
    panic!("no block committed by reference to three shards");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_of_a_silent_shard_is_preloaded_on_one_that_answers() {
    let block_flags = format!("{BLOCK_FLAGS} --batches 3");
    let fixture = start_cluster_with_blocks(1, &block_flags, "--shards 3 --partitions 1");
    let listeners = [create_listener(NodeId::Shard(1))];
    let options = ClientOptions {
        preload_timeout: TIMEOUT,
        ..ClientOptions::default()
    };
    let client = Client::open(create_cut_off_bundle(&fixture, &listeners), options).unwrap();
    let block = fixture.vector.blocks[0].clone();
    let submission = client.preload_block(block, &[0, 1, 2]).await;
    let references = submission.references.as_ref().unwrap();
    assert!(references.iter().all(|it| it.shard != 1), "{references:?}");
    let header = client.commit_block(submission).await.unwrap().header;
    assert_eq!(
        json!(header.state_root),
        fixture.vector.expected[1]["state_root"]
    );
}

/// P4.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_supplies_the_runs_that_restarted_shards_lost() {
    let mut fixture = start_cluster(3, "--shards 3 --partitions 2");
    let client = fixture.open_client();
    for height in 1..=3 {
        upload_block(&client, &fixture.vector.blocks[height - 1]).await;
        for shard in (0..3).filter(|_| height == 2).map(NodeId::Shard) {
            fixture.supervisor.restart_node(shard).unwrap();
        }
        fixture.wait_until_healthy();
        assert!(commit_block(&fixture, &client, height).await.is_preloaded);
    }
}

/// P4: the lost runs exceed the budget of backups, which would then wait for up to 8 s each.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_commits_after_every_shard_lost_its_runs() {
    let init_arguments = "--shards 4 --partitions 2";
    let block_flags = "--workload uniform --transactions 2000";
    let mut fixture = start_cluster_with_blocks(260, block_flags, init_arguments);
    let client = fixture.open_client();
    upload_block(&client, &fixture.vector.blocks[0]).await;
    let (sender, mut commits) = client.start_submitter(SubmitOptions::default());
    let blocks = fixture.vector.blocks.clone();
    tokio::spawn(async move {
        for block in blocks {
            sender.send(block.into()).await.unwrap();
        }
    });
    for (height, expected) in fixture.vector.expected.iter().enumerate().skip(1) {
        let header = commits.recv().await.unwrap().unwrap().result.header;
        assert_eq!(json!(header.state_root), expected["state_root"]);
        if height == 100 {
            // Both waits only make the loss larger. The result does not depend on them.
            let shards = [0, 1, 2, 3].map(NodeId::Shard);
            tokio::time::sleep(Duration::from_millis(100)).await;
            fixture.supervisor.kill_nodes(shards).unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
            fixture.supervisor.start_nodes(shards).unwrap();
        }
    }
}

#[tokio::test]
async fn client_avoids_the_shards_that_it_cannot_reach() {
    let fixture = start_cluster(2, "--shards 3 --partitions 1");
    let shards = [0, 1, 2].map(NodeId::Shard).map(create_listener);
    let client = open_cut_off_client(&fixture, &shards[..1]);
    upload_block(&client, &fixture.vector.blocks[0]).await;
    assert!(commit_block(&fixture, &client, 1).await.is_preloaded);

    let client = open_cut_off_client(&fixture, &shards);
    client.prepare_uploads().await.unwrap();
    assert!(!client.upload_block(&fixture.vector.blocks[1]).await);
    assert!(!commit_block(&fixture, &client, 2).await.is_preloaded);
}

/// The nodes still reach the leader, so only the client's report can cause the election.
#[tokio::test]
async fn client_that_cannot_reach_the_leader_makes_the_standby_take_over() {
    let fixture = start_cluster(1, "--shards 2 --partitions 1 --coordinators 2");
    let leader = fixture.find_active_coordinator();
    let client = open_cut_off_client(&fixture, &[create_listener(leader)]);
    let commit = commit_block(&fixture, &client, 1).await;
    assert_ne!(NodeId::Coordinator(commit.coordinator), leader);
}

fn start_feeder(fixture: &Fixture, index: u16, arguments: &str) -> Process {
    let mut command = fixture.create_command(&format!(
        "feed --feeder-index {index} --feeder-count 3 {arguments}"
    ));
    let mut feeder = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut log = BufReader::new(feeder.0.stderr.as_mut().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("feeding")));
    feeder
}

#[test]
fn bench_verifies_the_blocks_of_external_feeders_with_and_without_a_schedule() {
    let fixture = start_cluster(16, "--shards 3 --partitions 2");
    let paced = format!(
        "--interval 20ms --cache {}",
        fixture.directory.path().join("cache").display()
    );
    for (last_height, schedule) in [(8, ""), (16, paced.as_str())] {
        let arguments = format!("--blocks 8 {BLOCK_FLAGS} {schedule}");
        let feeders = [0, 1, 2].map(|index| start_feeder(&fixture, index, &arguments));
        let mut bench =
            fixture.create_command(&format!("bench --json --external-feeders {arguments}"));
        let report = parse_lines(&run_successfully(&mut bench)).remove(0);
        assert_eq!(report["verified_block_count"], 8);
        for mut feeder in feeders {
            assert!(feeder.0.wait().unwrap().success());
        }
        fixture.assert_height(last_height);
    }
}

/// Feeder 0 has height 3, and another client commits a rival at height 1 or 2.
#[test]
fn feeder_does_not_follow_a_rival_of_an_earlier_block() {
    let cache = TempDir::new().unwrap();
    let cached = format!("--cache {}", cache.path().display());
    for (rival_index, flags) in [(1, ""), (0, &cached), (1, &cached)] {
        let fixture = start_cluster(3, "--shards 1 --partitions 1");
        let mut feeder = start_feeder(&fixture, 0, &format!("--blocks 3 {BLOCK_FLAGS} {flags}"));
        let mut blocks = fixture.vector.blocks[..2].to_vec();
        blocks[rival_index] = derive_other_chain(&blocks).remove(rival_index);
        run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks)));
        let log = std::io::read_to_string(feeder.0.stderr.take().unwrap()).unwrap();
        assert_eq!(fixture.get_status()["committed_height"], 2);
        assert!(log.contains("a rival is final at its height"), "{log}");
        assert!(!feeder.0.wait().unwrap().success());
    }
}

/// Returns the flag with the lineage of `blocks`, which follow the base of `fixture`.
pub(crate) fn format_lineage_flag(fixture: &Fixture, blocks: &[Block]) -> String {
    let hashes = blocks.iter().map(Block::compute_hash);
    let base = fixture.cluster.config.base.version;
    let version = hashes.fold(base, |parent, hash| parent.derive_child(&hash));
    format!("--trusted-lineage {}", version.lineage)
}

pub(crate) fn create_replay(fixture: &Fixture, arguments: &str, files: &[&[u8]]) -> Command {
    let mut command = fixture.create_command(&format!("replay --json {arguments} --blocks"));
    let directory = TempDir::new_in(&fixture.directory).unwrap().keep();
    for (index, content) in files.iter().enumerate() {
        let path = directory.join(format!("{index}.bin"));
        fs::write(&path, content).unwrap();
        command.arg(path);
    }
    command
}

#[test]
fn replay_from_two_processes_skips_committed_blocks_and_joins_overlapping_files() {
    let fixture = start_cluster(9, "--shards 2 --partitions 2");
    fixture.submit_prefix(2);
    let [late, early, empty] =
        [4..9, 0..6, 0..0].map(|range| encode_block_file(&fixture.vector.blocks[range]));
    let flag = format_lineage_flag(&fixture, &fixture.vector.blocks);
    let run_replay = |arguments: &str| {
        let arguments = format!("{flag} {arguments}");
        let mut replay = create_replay(&fixture, &arguments, &[&late, &empty, &early]);
        parse_lines(&run_successfully(&mut replay)).remove(0)
    };
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(run_replay("--feeder-count 2")["height"], 8));
        assert_eq!(run_replay("--feeder-count 2 --feeder-index 1")["height"], 9);
    });
    fixture.assert_height(9);
    assert_eq!(
        run_replay("")["state_root"],
        fixture.vector.expected[9]["state_root"]
    );
}

#[test]
fn replay_names_a_gap_a_truncated_file_and_another_chain() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    fixture.submit_prefix(2);
    let [first, later] = [0..2, 3..5].map(|range| encode_block_file(&fixture.vector.blocks[range]));
    let foreign = encode_block_file(&Vector::load("tiny").blocks);
    let truncated = &encode_block_file(&fixture.vector.blocks[..1]);
    for (files, arguments, cause) in [
        (&[&first[..], &later][..], "", "no file has height 3"),
        (&[&foreign], "", "belongs to another chain"),
        (
            &[&truncated[..truncated.len() - 1]],
            "",
            "truncated inside a batch",
        ),
        (&[&first], "--feeder-index 1", "is not below --feeder-count"),
    ] {
        assert_refused(&mut create_replay(&fixture, arguments, files), cause);
    }
    fixture.assert_height(2);
}

fn derive_other_chain(blocks: &[Block]) -> Vec<Block> {
    Vec::from_iter(blocks.iter().map(|block| {
        let context = BlockContext {
            fee_recipient: [7; 32],
            ..*block.context()
        };
        Block::from_batches(context, &Vec::from_iter(block.iter_batches())).unwrap()
    }))
}

#[test]
fn replay_takes_a_file_without_overlap_only_up_to_a_trusted_lineage() {
    let trusted = Fixture::start("dense", "--shards 1 --partitions 1");
    trusted.submit_prefix(8);
    let status = parse_lines(&run_successfully(
        &mut trusted.create_command("status --json"),
    ));
    let flag = format!(
        "--trusted-lineage {}",
        status[0]["lineage"].as_str().unwrap()
    );
    drop(trusted);
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    fixture.submit_prefix(3);
    let blocks = &fixture.vector.blocks;
    let other_blocks = derive_other_chain(blocks);
    let create_command = |arguments: &str, files: [&[Block]; 2]| {
        let [first, second] = files.map(encode_block_file);
        create_replay(&fixture, arguments, &[&first, &second])
    };
    for files in [
        [&other_blocks[3..], &[]],
        [&blocks[..3], &other_blocks[3..]],
        [&blocks[2..5], &other_blocks[5..]],
        [&other_blocks[3..6], &other_blocks[5..]],
    ] {
        assert_refused(
            &mut create_command("", files),
            "may belong to another chain",
        );
        assert_refused(&mut create_command(&flag, files), "no height from 3 to");
        fixture.assert_height(3);
    }
    for _ in 0..2 {
        run_successfully(&mut create_command(&flag, [&blocks[3..5], &blocks[5..]]));
        fixture.assert_height(8);
    }
}

#[test]
fn replay_compares_every_file_with_the_cluster_and_with_the_files_that_it_overlaps() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    fixture.submit_prefix(3);
    let blocks = &fixture.vector.blocks;
    let other_blocks = derive_other_chain(blocks);
    let (other_chain, different_chains) = ("belongs to another chain", "different chains");
    let early_fork = [&other_blocks[..1], &blocks[1..]].concat();
    for (files, cause) in [
        (vec![&early_fork[..]], other_chain),
        (vec![&other_blocks[..2]], other_chain),
        (vec![&other_blocks[..2], &other_blocks[3..]], other_chain),
        (vec![&blocks[..], &other_blocks[1..]], other_chain),
        (vec![&other_blocks[3..7], &blocks[6..]], different_chains),
        (
            vec![&blocks[..], &blocks[4..5], &other_blocks[6..7]],
            different_chains,
        ),
    ] {
        let files = Vec::from_iter(files.into_iter().map(encode_block_file));
        let files = Vec::from_iter(files.iter().map(Vec::as_slice));
        assert_refused(&mut create_replay(&fixture, "", &files), cause);
        fixture.assert_height(3);
    }
    let files = [&blocks[..2], &blocks[1..]].map(encode_block_file);
    let flag = format_lineage_flag(&fixture, &fixture.vector.blocks);
    run_successfully(&mut create_replay(&fixture, &flag, &[&files[0], &files[1]]));
    fixture.assert_height(blocks.len());
}

/// The cluster has another block 1. The file begins with block 2, which is equal and has transactions.
#[test]
fn replay_refuses_a_file_that_forks_below_its_overlap() {
    let blocks = Vector::load("dense").blocks;
    let committed = [remove_transactions(&blocks[0]), blocks[1].clone()];
    assert!(committed[1].transaction_count() > 0);
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let [own, late, whole] = [&committed[..], &blocks[1..], &blocks[..]].map(encode_block_file);
    run_successfully(&mut fixture.create_submit(&own));
    let imported = start_imported_cluster(&committed);
    for (fixture, files) in [
        (&fixture, &[&late[..]][..]),
        (&fixture, &[&own, &late]),
        (&imported, &[&whole]),
    ] {
        assert_refused(
            &mut create_replay(fixture, "", files),
            "may belong to another chain",
        );
        assert_eq!(fixture.get_status()["committed_height"], 2);
    }
}

/// Block 3 is empty. The second file starts with it or after it, so no block shows its chain.
#[test]
fn replay_commits_files_without_evidence_with_the_lineage_that_its_refusal_prints() {
    for first_index in [2, 3] {
        let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
        fixture.submit_prefix(3);
        let blocks = &fixture.vector.blocks;
        let base = fixture.cluster.config.base.version;
        let expected =
            (blocks.iter()).fold(base, |it, block| it.derive_child(&block.compute_hash()));
        let [first, second] = [&blocks[..2], &blocks[first_index..]].map(encode_block_file);
        assert_refused(
            &mut create_replay(&fixture, "", &[&first, &second]),
            &format!("lineage {} at height {}", expected.lineage, expected.height),
        );
        fixture.assert_height(3);
        let flag = format!("--trusted-lineage {}", expected.lineage);
        run_successfully(&mut create_replay(&fixture, &flag, &[&first, &second]));
        fixture.assert_height(blocks.len());
    }
}

/// Starts a cluster from a snapshot of the genesis of `dense` after `blocks`.
fn start_imported_cluster(blocks: &[Block]) -> Fixture {
    let mut original = Fixture::start("dense", "--shards 1 --partitions 1");
    let lines = run_successfully(&mut original.create_submit(&encode_block_file(blocks)));
    original.vector.expected.splice(1.., parse_lines(&lines));
    let import = ExportedFile::export_from(&original).create_command("import");
    let mut fixture =
        Fixture::create_with_command(Vector::load("dense"), import, "--shards 1 --partitions 1");
    drop(original);
    fixture.start_all_nodes();
    fixture
}

fn remove_transactions(block: &Block) -> Block {
    Block::from_batches(*block.context(), &[] as &[&[u8]]).unwrap()
}

/// The file starts at height 1, and the cluster has first none and then two of its blocks.
#[test]
fn replay_refuses_a_file_of_another_genesis() {
    let source = Fixture::start("dense", "--shards 1 --partitions 1");
    source.submit_prefix(4);
    let header_path = source.directory.path().join("header.json");
    let status = source.get_status();
    fs::write(&header_path, status.to_string()).unwrap();
    let header_flag = format!("--header {}", header_path.display());
    let hash_flag = format!(
        "--trusted-header-hash {}",
        status["header_hash"].as_str().unwrap()
    );
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 1");
    let blocks = &source.vector.blocks[..4];
    for height in [0, 2] {
        run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks[..height])));
        for (flag, cause) in [
            ("", "may belong to another chain"),
            (&hash_flag, "may belong to another chain"),
            (&header_flag, "has the trusted lineage"),
        ] {
            let mut replay = create_replay(&fixture, flag, &[&encode_block_file(blocks)]);
            assert_refused(&mut replay, cause);
            assert_eq!(fixture.get_status()["committed_height"], height);
        }
    }
}

#[test]
fn replay_takes_no_overlap_of_only_empty_blocks_as_evidence() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let mut blocks = fixture.vector.blocks[..5].to_vec();
    let mut other_blocks = derive_other_chain(&blocks);
    for index in [1, 3] {
        blocks[index] = remove_transactions(&blocks[index]);
        other_blocks[index] = blocks[index].clone();
    }
    run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks[..2])));
    for files in [
        [&other_blocks[1..], &[]],
        [&blocks[..4], &other_blocks[3..]],
    ] {
        let [first, second] = files.map(encode_block_file);
        let mut replay = create_replay(&fixture, "", &[&first, &second]);
        assert_refused(&mut replay, "may belong to another chain");
        assert_eq!(fixture.get_status()["committed_height"], 2);
    }
    run_successfully(&mut create_replay(
        &fixture,
        &format_lineage_flag(&fixture, &blocks),
        &[&encode_block_file(&blocks)],
    ));
    assert_eq!(fixture.get_status()["committed_height"], 5);
}

#[test]
fn replay_compares_the_files_with_each_other_below_the_snapshot() {
    let fixture = start_imported_cluster(&Vector::load("dense").blocks[..4]);
    let blocks = &fixture.vector.blocks;
    let mut other_blocks = derive_other_chain(blocks);
    other_blocks[3] = blocks[3].clone();
    let [early, late, foreign] =
        [&blocks[..2], &blocks[1..], &other_blocks[1..]].map(encode_block_file);
    assert_refused(
        &mut create_replay(&fixture, "", &[&early, &foreign]),
        "different chains",
    );
    fixture.assert_height(4);
    let flag = format_lineage_flag(&fixture, &blocks[4..]);
    run_successfully(&mut create_replay(&fixture, &flag, &[&early, &late]));
    fixture.assert_height(blocks.len());
}

/// The feeder has the odd heights. Another client takes height 2, which no feeder ever sends.
#[test]
fn feeder_of_a_replay_does_not_follow_a_rival_block() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let mut blocks = derive_other_chain(&fixture.vector.blocks[..3]);
    blocks[0] = fixture.vector.blocks[0].clone();
    let flag = format_lineage_flag(&fixture, &blocks);
    let arguments = format!("{flag} --feeder-count 2 --feeder-index 1");
    let mut replay = create_replay(&fixture, &arguments, &[&encode_block_file(&blocks)]);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_refused(&mut replay, "a rival is final at its height"));
        wait_until("the feeder commits height 1", || {
            fixture.get_status()["committed_height"] == 1
        });
        fixture.submit_prefix(2);
    });
    fixture.assert_height(2);
}

/// Leaves the state of a submitter that died between the manifest of `height` and its uploads.
#[tokio::main(flavor = "current_thread")]
async fn submit_manifest_without_runs(fixture: &Fixture, height: usize) {
    let (client, block) = (fixture.open_client(), &fixture.vector.blocks[height - 1]);
    let runs = RunCutter::new(2, 1).cut_block(block);
    let runs = (runs.iter()).map(|run| ManifestRun::describe(run, Some(0)).unwrap());
    let (context, runs) = (*block.context(), runs.collect());
    let request = SubmitRequest {
        block: Some(BlockContent::Manifest { context, runs }.into()),
        acknowledged_height: context.height - 1,
        ..SubmitRequest::default()
    };
    let channel = client.get_channel(NodeId::Coordinator(0)).unwrap();
    let submit_until_stalled = async {
        loop {
            let requests = futures::stream::iter([request.clone()]);
            let mut coordinator = CoordinatorClient::new(channel.clone());
            let _results = coordinator.submit_blocks(requests).await;
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Ok((_, status)) = client.get_status().await
                && let Some(ApiError::Stalled { .. }) = status.problem
            {
                return;
            }
        }
    };
    (tokio::time::timeout(TIMEOUT, submit_until_stalled).await).unwrap();
    client.wait_until_ready().await.unwrap();
}

#[test]
fn submit_and_replay_complete_the_block_of_an_interrupted_submitter() {
    let fixture = start_cluster(4, "--shards 2 --partitions 1");
    submit_manifest_without_runs(&fixture, 1);
    fixture.submit_prefix(2);
    submit_manifest_without_runs(&fixture, 3);
    let content = encode_block_file(&fixture.vector.blocks);
    let arguments = format_lineage_flag(&fixture, &fixture.vector.blocks) + " --timeout 60s";
    run_successfully(&mut create_replay(&fixture, &arguments, &[&content]));
    fixture.assert_height(4);
}

#[test]
fn halted_cluster_refuses_every_feeder_and_returns_committed_results() {
    let fixture = Fixture::start(
        "dense",
        "--shards 1 --partitions 1 --set coordinator.halt_height=3",
    );
    let [all, committed] =
        [&fixture.vector.blocks[..], &fixture.vector.blocks[..3]].map(encode_block_file);
    let flag = format_lineage_flag(&fixture, &fixture.vector.blocks);
    std::thread::scope(|scope| {
        for index in 0..3 {
            let arguments = format!("{flag} --feeder-count 3 --feeder-index {index}");
            let mut replay = create_replay(&fixture, &arguments, &[&all]);
            scope.spawn(move || assert_refused(&mut replay, "no block above height 3"));
        }
    });
    fixture.submit_prefix(3);
    let line = run_successfully(&mut create_replay(&fixture, "", &[&committed]));
    assert_eq!(parse_lines(&line)[0]["height"], 3);
}
