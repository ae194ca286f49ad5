//! "Memory": replicas whose records do not fit `storage.memory_bytes`.

use std::{fs::File, os::unix::fs::FileExt};

use super::*;
use crate::{
    fixture::{Vector, create_command, encode_block_file, get_diagnostics, run_successfully},
    snapshot::ExportedFile,
    uploads::start_cluster_with_accounts,
};

/// The smallest setting leaves the store 8 MiB, and the records take 26 MB in memory.
const ACCOUNT_COUNT: usize = 400_000;
const LAYOUT: &str =
    "--coordinators 1 --shards 2 --partitions 1 --replicas 3 --set storage.memory_bytes=234881024";

fn start_paged_cluster(block_count: usize) -> Fixture {
    let block_flags = "--workload uniform --transactions 200";
    start_cluster_with_accounts(ACCOUNT_COUNT, block_count, block_flags, LAYOUT)
}

/// Overwrites records in the segment files of `node` that begin at or below `max_prefix`.
fn destroy_records(fixture: &Fixture, node: NodeId, max_prefix: u64) {
    let entries = fs::read_dir(fixture.cluster.get_data_directory(node)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.to_string_lossy().contains("/segment-"));
    // A merge may replace a file meanwhile. The second half of each has only records.
    for file in paths
        .iter()
        .flat_map(|path| File::options().read(true).write(true).open(path))
    {
        let mut first_prefix = [0; 8];
        file.read_exact_at(&mut first_prefix, 16).ok();
        if u64::from_le_bytes(first_prefix) > max_prefix {
            continue;
        }
        let half_length = file.metadata().unwrap().len() / 2;
        file.write_all_at(&vec![0; half_length as usize], half_length)
            .unwrap();
        file.sync_data().unwrap();
    }
}

#[test]
fn paged_replicas_commit_prove_restart_and_fill_an_empty_disk() {
    let mut fixture = start_paged_cluster(30);
    let [first, second, third] = [0, 1, 2].map(|replica| name_replica(0, replica));
    fixture.submit_prefix(10);
    for node in [first, second, third] {
        wait_until("the replica has read cold keys", || {
            fixture.read_metric(node, "bucket_reads") > Some(0)
        });
    }
    run_successfully(&mut fixture.create_command("get config --height 9"));
    for node in [first, second, third] {
        fixture.supervisor.kill_node(node).unwrap();
    }
    fixture
        .supervisor
        .start_nodes([first, second, third])
        .unwrap();
    fixture.submit_prefix(20);
    fixture.wait_for_promotion(second);
    fixture.wait_for_promotion(third);
    fixture.restart_with_files(first, &Files::new());
    fixture.assert_replica_rejoins(first, second);
}

#[test]
fn p2_damaged_segments_of_a_paged_replica_are_restored_from_its_peers() {
    let mut fixture = start_paged_cluster(20);
    let node = name_replica(0, 0);
    fixture.wait_for_admission(node);
    destroy_records(&fixture, node, u64::MAX);
    fixture.submit_prefix(10);
    wait_until("the segments are restored", || {
        fixture.read_metric(node, "repaired_segments") > Some(0)
            && fixture.read_metric(node, "damaged_files") == Some(0)
    });
    assert_eq!(fixture.read_metric(node, "catch_up_snapshots"), Some(0));
    fixture.assert_replica_rejoins(node, name_replica(0, 1));
}

#[test]
fn recovery_names_the_destroyed_segment_of_its_only_source() {
    let mut fixture = start_paged_cluster(1);
    let [source, receiver, _] = [0, 1, 2].map(|replica| name_replica(0, replica));
    fixture.wait_until_healthy();
    fixture.submit_prefix(1);
    fixture.wait_for_logged_header(source, 1);
    for replica in [1, 2] {
        fixture.stop_and_replace_files(name_replica(0, replica), &Files::new());
    }
    fixture.supervisor.kill_node(source).unwrap();
    // The first stripe is paged, so the start does not read its records.
    destroy_records(&fixture, source, 0);
    fixture.supervisor.start_nodes([source, receiver]).unwrap();
    assert_refused(
        &mut fixture.create_command("recover --yes --accept-data-loss"),
        "state-0-1 cannot copy its partition: state-0-0 cannot read segment-",
    );
}

/// Asserts that no running replica of `fixture` has ever had more than `limit_bytes` of memory.
fn assert_peak_memory(fixture: &Fixture, limit_bytes: u64, activity: &str) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for node in fixture.cluster.config.list_state_nodes() {
        let call = async { get_diagnostics(&fixture.open_client(), node).await };
        let peak_bytes = runtime.block_on(call).peak_resident_bytes;
        println!("{activity}: {node} had {} MiB", peak_bytes >> 20);
        assert!(
            (1..=limit_bytes).contains(&peak_bytes),
            "{activity}: {node} had {peak_bytes} bytes"
        );
    }
}

#[test]
fn memory_stays_within_its_limit_in_genesis_load_transfer_export_and_import() {
    // The records alone would take more than the limit.
    const LIMIT_BYTES: u64 = 256 << 20;
    let setting = format!("--set storage.memory_bytes={LIMIT_BYTES}");
    let layout = format!("--shards 2 --partitions 1 --replicas 3 {setting}");
    let block_flags = "--workload uniform --signers 100000 --transactions 2000";
    let mut fixture = start_cluster_with_accounts(4_000_000, 40, block_flags, &layout);
    assert_peak_memory(&fixture, LIMIT_BYTES, "genesis");
    fixture.submit_prefix(30);
    assert_peak_memory(&fixture, LIMIT_BYTES, "load");
    let node = name_replica(0, 0);
    fixture.wait_until_healthy();
    fixture.restart_with_files(node, &Files::new());
    fixture.wait_for_admission(node);
    assert_peak_memory(&fixture, LIMIT_BYTES, "transfer");
    let exported = ExportedFile::export_with(&fixture, "");
    assert_peak_memory(&fixture, LIMIT_BYTES, "export");

    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let vector = Vector {
        directory: PathBuf::new(),
        blocks: fixture.vector.blocks.clone(),
        expected: fixture.vector.expected.clone(),
    };
    let layout = format!("--shards 2 --partitions 1 --replicas 1 {setting}");
    let mut imported =
        Fixture::create_with_command(vector, exported.create_command("import"), &layout);
    imported.start_all_nodes();
    let content = encode_block_file(&imported.vector.blocks[30..]);
    run_successfully(&mut imported.create_submit(&content));
    imported.assert_height(40);
    assert_peak_memory(&imported, LIMIT_BYTES, "import");
}

#[test]
fn node_whose_index_exceeds_its_memory_exits_without_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut generate =
        create_command("generate --genesis genesis.json --accounts 3000000 --signers 2");
    run_successfully(generate.current_dir(&directory));
    let genesis_path = directory.path().join("genesis.json");
    let fixture = Fixture::create_with_genesis(Vector::load("tiny"), &genesis_path, LAYOUT);
    let mut node = fixture.create_command("node --name state-0-0");
    let output = assert_refused(&mut node, "raise it by at least");
    assert_eq!(output.status.code(), Some(STARTUP_EXIT_CODE.into()));
}
