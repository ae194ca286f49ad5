//! "Memory": replicas whose records do not fit `storage.memory_bytes`.

use std::{fs::File, os::unix::fs::FileExt};

use super::*;
use crate::{fixture::run_successfully, uploads::start_cluster_with_accounts};

/// The smallest setting leaves the store 8 MiB, and the records take 26 MB in memory.
const ACCOUNT_COUNT: usize = 400_000;
const LAYOUT: &str =
    "--coordinators 1 --shards 2 --partitions 1 --replicas 3 --set storage.memory_bytes=234881024";

fn start_paged_cluster(block_count: usize) -> Fixture {
    let block_flags = "--workload uniform --transactions 200";
    start_cluster_with_accounts(ACCOUNT_COUNT, block_count, block_flags, LAYOUT)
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
    let entries = fs::read_dir(fixture.cluster.get_data_directory(node)).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.to_string_lossy().contains("/segment-"));
    // A merge may replace a file meanwhile. The second half of each has only records.
    for file in paths
        .iter()
        .flat_map(|path| File::options().write(true).open(path))
    {
        let half_length = file.metadata().unwrap().len() / 2;
        file.write_all_at(&vec![0; half_length as usize], half_length)
            .unwrap();
        file.sync_data().unwrap();
    }
    fixture.submit_prefix(10);
    wait_until("the segments are restored", || {
        fixture.read_metric(node, "repaired_segments") > Some(0)
            && fixture.read_metric(node, "damaged_files") == Some(0)
    });
    assert_eq!(fixture.read_metric(node, "catch_up_snapshots"), Some(0));
    fixture.assert_replica_rejoins(node, name_replica(0, 1));
}
