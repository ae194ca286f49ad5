//! Bad input gets an error that names the cause, and changes nothing.

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
};

use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockContext, NodeId, limits::MAX_BLOCK_BYTES};

use crate::fixture::{
    Fixture, Vector, assert_refused, encode_block_file, parse_lines, run_successfully,
};

const SMALL_CLUSTER: &str = "--shards 2 --partitions 1";
const STATE_NODE: NodeId = NodeId::State {
    partition: 0,
    replica: 0,
};

fn read_tree(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|entry| read_tree(&entry.unwrap().path()))
            .collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

/// Asserts that the state node refuses to start, and leaves its data directory as it was.
#[track_caller]
fn assert_start_refused(fixture: &Fixture, cause: &str) {
    let data_directory = fixture.cluster.get_data_directory(STATE_NODE);
    let files = read_tree(&data_directory);
    assert_refused(&mut fixture.create_command("node --name state-0-0"), cause);
    assert!(
        read_tree(&data_directory) == files,
        "the data directory changed"
    );
}

fn create_stopped_cluster() -> Fixture {
    let mut fixture = Fixture::start("tiny", SMALL_CLUSTER);
    fixture.submit_prefix(2);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture
}

#[test]
fn invalid_block_files_are_refused_before_their_valid_first_block_is_submitted() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    let blocks = &fixture.vector.blocks;
    let whole = encode_block_file(blocks);
    let append_block = |batch_prefix: &[u8]| {
        [
            &encode_block_file(&blocks[..1]),
            &blocks[1].as_bytes()[..40],
            &1u32.to_le_bytes(),
            batch_prefix,
        ]
        .concat()
    };
    let too_many_transactions = [4u32.to_le_bytes(), 500_001u32.to_le_bytes()].concat();
    for (content, cause) in [
        (whole[..whole.len() - 1].to_vec(), "truncated"),
        (encode_block_file([&blocks[0], &blocks[2]]), "height gap"),
        (
            append_block(&(MAX_BLOCK_BYTES as u32).to_le_bytes()),
            "bytes, above the limit",
        ),
        (
            append_block(&too_many_transactions),
            "transactions, above the limit",
        ),
        (whole[BLOCK_FILE_MAGIC.len()..].to_vec(), "not a block file"),
    ] {
        assert!(
            assert_refused(&mut fixture.create_submit(&content), cause)
                .stdout
                .is_empty()
        );
        fixture.assert_height(0);
    }
}

#[test]
fn truncated_pipe_fails_after_the_complete_blocks_are_committed() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    let mut submit = fixture.start_piped_submit();
    submit.write_bytes(fixture.vector.blocks[0].as_bytes());
    submit.write_bytes(&fixture.vector.blocks[1].as_bytes()[..50]);
    let (is_success, lines) = submit.finish();
    assert_eq!((is_success, lines.len()), (false, 1));
    fixture.assert_height(1);
}

#[test]
fn file_that_starts_above_the_next_height_is_refused() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    let content = encode_block_file(&fixture.vector.blocks[1..]);
    assert_refused(
        &mut fixture.create_submit(&content),
        "must have height 1, not 2",
    );
    fixture.assert_height(0);
}

#[test]
fn conflicting_block_is_refused_and_its_successors_are_not_committed() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    fixture.submit_prefix(3);
    let mut blocks = fixture.vector.blocks.clone();
    let context = BlockContext {
        height: 2,
        fee_recipient: [7; 32],
    };
    blocks[1] =
        Block::from_batches(context, &blocks[1].iter_batches().collect::<Vec<_>>()).unwrap();
    let output = assert_refused(
        &mut fixture.create_submit(&encode_block_file(&blocks)),
        "conflicting block at height 2",
    );
    assert_eq!(parse_lines(&output.stdout).len(), 1);
    fixture.assert_height(3);
    fixture.submit_prefix(blocks.len());
}

#[test]
fn cluster_below_the_acknowledged_height_refuses_blocks() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    let mut submit = fixture.create_submit(&encode_block_file(&fixture.vector.blocks));
    assert_refused(
        submit.args(["--acknowledged-height", "5"]),
        "the client saw height 5",
    );
    fixture.assert_height(0);
}

#[test]
fn query_credentials_can_read_but_cannot_submit() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    fixture.remove_admin_key();
    assert_refused(
        &mut fixture.create_submit(&encode_block_file(&fixture.vector.blocks)),
        "query",
    );
    fixture.assert_height(0);
    let records = parse_lines(
        &fixture
            .create_command("get config --json")
            .output()
            .unwrap()
            .stdout,
    );
    assert_eq!(
        records[0]["state_root"],
        fixture.vector.expected[0]["state_root"]
    );
}

#[test]
fn restart_does_not_read_the_genesis() {
    let mut fixture = create_stopped_cluster();
    fs::write(fixture.cluster.get_genesis_path(), "not JSON").unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(2);
}

#[test]
fn wrong_genesis_is_refused() {
    let fixture = Fixture::create("tiny", SMALL_CLUSTER);
    let other_genesis = Vector::load("dense").directory.join("genesis.json");
    fs::write(
        fixture.cluster.get_genesis_path(),
        fs::read(other_genesis).unwrap(),
    )
    .unwrap();
    assert_start_refused(&fixture, "genesis");
}

#[test]
fn data_directory_of_another_cluster_is_refused() {
    let (fixture, other) = (
        Fixture::create("tiny", SMALL_CLUSTER),
        create_stopped_cluster(),
    );
    let data_directory = fixture.cluster.get_data_directory(STATE_NODE);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(other.cluster.get_data_directory(STATE_NODE), data_directory).unwrap();
    assert_start_refused(&fixture, "cluster");
}

#[test]
fn changed_partition_count_is_refused() {
    let mut fixture = Fixture::start("tiny", "--shards 1 --partitions 2");
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let mut config = fixture.cluster.config.clone();
    config.topology = kiroa_config::build_topology(1, 1, 1, 1).unwrap();
    config.targets.truncate(1);
    let nodes = Vec::from_iter(config.topology.list_nodes());
    config.nodes.retain(|node, _| nodes.contains(node));
    fs::write(
        fixture.cluster.directory.join("cluster.toml"),
        config.to_toml(),
    )
    .unwrap();
    assert_start_refused(&fixture, "partition");
}

#[test]
fn cluster_of_another_runtime_is_refused() {
    let fixture = Fixture::create("tiny", SMALL_CLUSTER);
    let mut config = fixture.cluster.config.clone();
    config.runtime = "key-value-store".to_owned();
    let path = fixture.cluster.directory.join("cluster.toml");
    fs::write(path, config.to_toml()).unwrap();
    let cause = "names the runtime \"key-value-store\"";
    assert_start_refused(&fixture, cause);
    assert_refused(&mut fixture.create_command("node --name shard-0"), cause);
}

#[test]
fn port_in_use_is_refused() {
    let fixture = Fixture::create("tiny", SMALL_CLUSTER);
    let address = fixture.cluster.get_address(STATE_NODE).unwrap().to_string();
    let _listener = TcpListener::bind(&address).unwrap();
    assert_start_refused(&fixture, &address);
}

#[test]
fn second_process_on_a_data_directory_is_refused_and_the_first_continues() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    assert_refused(
        &mut fixture.create_command("node --name state-0-0"),
        "another process",
    );
    fixture.submit_prefix(2);
}

#[test]
fn init_never_overwrites_a_cluster() {
    let fixture = Fixture::create("tiny", SMALL_CLUSTER);
    let files = read_tree(&fixture.cluster.directory);
    let mut init = fixture.create_command("init --genesis");
    assert_refused(
        init.arg(fixture.vector.directory.join("genesis.json")),
        "already exists",
    );
    assert!(
        read_tree(&fixture.cluster.directory) == files,
        "the cluster directory changed"
    );
}

#[test]
fn largest_flag_values_mean_no_limit() {
    let fixture = Fixture::start("tiny", SMALL_CLUSTER);
    let path = fixture.directory.path().join("block.bin");
    fs::write(&path, encode_block_file(&fixture.vector.blocks[..1])).unwrap();
    let (blocks, max) = (format!("--blocks {}", path.display()), u64::MAX);
    let lineage_flag = crate::uploads::format_lineage_flag(&fixture, &fixture.vector.blocks[..1]);
    for arguments in [
        format!("replay {blocks} {lineage_flag} --timeout {max}s"),
        format!("submit {blocks} --timeout {max}s"),
        format!("submit {blocks} --max-pending {max}"),
        format!("submit {blocks} --interval {max}s"),
        format!("status --wait {max}s"),
        format!("receipts --height 1 --timeout {max}s"),
        format!("get config --timeout {max}s"),
    ] {
        run_successfully(&mut fixture.create_command(&arguments));
    }
}
