//! "Damaged files", for replicas that keep running.

use std::{fs::File, ops::RangeInclusive, os::unix::fs::FileExt, thread};

use kiroa_protocol::RECENT_HEADER_COUNT;
use kiroa_types::{Block, BlockContext, Hash};

use super::*;
use crate::fixture::{encode_block_file, run_successfully};

/// Checkpoints follow every few blocks, so that the headers reach their file, and passes are short.
/// The log retains few blocks, so that it cannot supply old headers.
const FREQUENT_SCRUBBING: &str = "--set storage.min_checkpoint_log_bytes=1 \
    --set storage.checkpoint_log_percent=0 --set replica.scrub_step_interval=1ms \
    --set replica.scrub_pass_interval=50ms --set storage.retained_block_count=4 \
    --set storage.log_segment_bytes=16384";
const SLOT_BYTES: usize = 256;

/// After this many blocks, the first headers are no longer in memory.
const BLOCK_COUNT: u64 = RECENT_HEADER_COUNT as u64 + 10;

impl Fixture {
    pub(super) fn submit_empty_blocks(&self, heights: RangeInclusive<u64>) {
        let create_block = |height| {
            let context = BlockContext {
                height,
                fee_recipient: Hash::ZERO.0,
            };
            Block::from_batches(context, &[] as &[&[u8]]).unwrap()
        };
        let blocks = Vec::from_iter(heights.map(create_block));
        run_successfully(&mut self.create_submit(&encode_block_file(&blocks)));
    }

    fn read_headers(&self, node: NodeId) -> Vec<u8> {
        fs::read(self.get_data_path(node, "headers")).unwrap()
    }

    /// Commits [`BLOCK_COUNT`] blocks, and waits until the logs of `nodes` have released the first ones.
    ///
    /// A header reaches its file with a checkpoint. Of three consecutive checkpoints, the second
    /// covers the first blocks, and has released their segments when the third files its header.
    fn commit_and_release_blocks(&self, nodes: &[NodeId]) {
        let mut first_height = 1;
        for height in BLOCK_COUNT - 2..=BLOCK_COUNT {
            self.submit_empty_blocks(first_height..=height);
            first_height = height + 1;
            for &node in nodes {
                self.wait_for_filed_header(node, height as usize);
            }
        }
    }

    pub(super) fn wait_for_filed_header(&self, node: NodeId, height: usize) {
        wait_until("the header is in its file", || {
            self.read_headers(node).len() > height * SLOT_BYTES
        });
    }

    /// Overwrites the hash in the log record of block `height`, and waits for the repair of the log.
    fn corrupt_block(&self, node: NodeId, height: usize) {
        let path = self.get_data_path(node, FIRST_SEGMENT);
        let (bytes, block_hash) = (
            fs::read(&path).unwrap(),
            self.vector.blocks[height - 1].compute_hash(),
        );
        let offset = bytes.windows(32).position(|it| it == block_hash.0).unwrap();
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0; 32], offset as u64).unwrap();
        let description = format!("the retained block of height {height} is unreadable");
        wait_until("the log is repaired", || {
            self.read_log(node).contains(&description)
        });
    }

    /// Flips a bit of the header of `height` in the header file of `node`.
    fn corrupt_header(&self, node: NodeId, height: usize) {
        let offset = height * SLOT_BYTES + 5;
        let file = File::options()
            .write(true)
            .open(self.get_data_path(node, "headers"));
        (file
            .unwrap()
            .write_all_at(&[self.read_headers(node)[offset] ^ 1], offset as u64))
        .unwrap();
    }
}

#[test]
fn replicas_with_damaged_headers_fill_a_replaced_third_and_are_repaired_under_load() {
    let mut fixture = Fixture::start("dense", &format!("{REPLICATED} {FREQUENT_SCRUBBING}"));
    let nodes = [0, 1, 2].map(|replica| name_replica(0, replica));
    fixture.commit_and_release_blocks(&nodes[..2]);
    fixture.stop_and_replace_files(nodes[2], &Files::new());
    fixture.corrupt_header(nodes[0], 2);
    fixture.corrupt_header(nodes[1], 4);
    fixture.supervisor.start_node(nodes[2]).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| fixture.submit_empty_blocks(BLOCK_COUNT + 1..=2 * BLOCK_COUNT));
        for node in &nodes[..2] {
            wait_until("the replica is repaired", || {
                fixture
                    .read_log(*node)
                    .contains("repaired the damaged files")
            });
        }
    });
    fixture.wait_for_admission(nodes[2]);
    let [first, second, third] =
        nodes.map(|node| fixture.read_headers(node)[..5 * SLOT_BYTES].to_vec());
    assert!(first == second && second == third);
}

#[test]
fn status_names_a_damaged_header_that_no_peer_can_supply() {
    let layout = format!("--shards 1 --partitions 1 {FREQUENT_SCRUBBING}");
    let fixture = Fixture::start("dense", &layout);
    fixture.commit_and_release_blocks(&[name_replica(0, 0)]);
    fixture.corrupt_header(name_replica(0, 0), 2);
    let expected = "headers is damaged: the header of height 2 is invalid";
    wait_until("the status names the damage", || {
        let damage = &fixture.get_status()["replicas"][0]["damage"];
        damage
            .as_str()
            .is_some_and(|damage| damage.contains(expected))
    });
    let text = fixture.create_command("status").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&text).contains(expected));
}

const SHORT_PASSES: &str =
    "--set replica.scrub_step_interval=1ms --set replica.scrub_pass_interval=50ms";

#[test]
fn refused_export_names_the_lowest_height_above_a_lost_block() {
    let fixture = Fixture::start(
        "dense",
        &format!("--shards 1 --partitions 1 {SHORT_PASSES}"),
    );
    let node = name_replica(0, 0);
    // Separate frames keep the damage from reaching another block.
    for height in [2, 3, 8] {
        fixture.submit_prefix(height);
        fixture.wait_for_logged_header(node, height);
    }
    fixture.corrupt_block(node, 3);
    let mut export = crate::snapshot::create_export_command(&fixture);
    crate::fixture::assert_refused(export.args(["--height", "1"]), "the lowest is 3");
    let exported = crate::snapshot::ExportedFile::export_with(&fixture, "--height 3");
    assert_eq!(exported.get_height(), 3);
}

#[test]
fn sole_replica_restarts_as_soon_as_deleted_segments_are_reported_as_repaired() {
    // A pass is slower than a checkpoint, so a repair ends before the pass has seen every segment.
    // No block is retained: the next pass would name a lost one, and the gauge would be 0 only until then.
    let tuning = "--set storage.log_segment_bytes=16384 --set replica.scrub_pass_interval=50ms \
        --set replica.scrub_step_interval=100ms --set storage.retained_block_count=0";
    let mut fixture = Fixture::start("dense", &format!("--shards 1 --partitions 1 {tuning}"));
    let node = name_replica(0, 0);
    (1..=8).for_each(|height| fixture.submit_prefix(height));
    fixture.wait_for_logged_header(node, 8);
    let mut segments = fixture.list_segments(node);
    segments.sort();
    assert!(segments.len() > 4);
    segments
        .iter()
        .step_by(2)
        .for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the repair is reported as finished", || {
        fixture.read_metric(node, "found_damage") > Some(0)
            && fixture.read_metric(node, "damaged_files") == Some(0)
    });
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(8);
}

const SOLE_REPLICA: &str = "--shards 1 --partitions 1";

#[test]
fn stop_of_a_sole_replica_repairs_deleted_files_that_no_pass_has_found() {
    let (mut fixture, node) = (Fixture::start("dense", SOLE_REPLICA), name_replica(0, 0));
    fixture.submit_prefix(8);
    for name in read_files(&fixture.cluster.get_data_directory(node)).keys() {
        fs::remove_file(fixture.get_data_path(node, name)).unwrap();
    }
    fixture.supervisor.stop_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(8);
}

#[test]
fn sole_replica_keeps_a_deleted_current_segment_through_a_crash_after_the_next_block() {
    let (mut fixture, node) = (Fixture::start("dense", SOLE_REPLICA), name_replica(0, 0));
    fixture.submit_prefix(7);
    fs::remove_file(fixture.list_segments(node).into_iter().max().unwrap()).unwrap();
    fixture.submit_prefix(8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(8);
}

#[test]
fn recovery_undoes_the_commits_that_a_repair_of_the_log_has_salvaged() {
    let layout = format!("--shards 1 --partitions 2 {SHORT_PASSES}");
    let mut fixture = Fixture::start("dense", &layout);
    let [node, stale_node] = [0, 1].map(|partition| name_replica(partition, 0));
    // Separate frames keep the damage from reaching another block.
    for height in [1, 2, 4] {
        fixture.submit_prefix(height);
        fixture.wait_for_logged_header(node, height);
    }
    fixture.wait_for_logged_header(stale_node, 4);
    let old_files = fixture.stop_and_read_files(stale_node);
    fixture.supervisor.start_node(stale_node).unwrap();
    fixture.submit_prefix(8);
    fixture.wait_for_logged_header(node, 8);
    fixture.corrupt_block(node, 2);
    // A running shard would still deliver its queued outputs to the old disk.
    fixture.supervisor.kill_node(NodeId::Shard(0)).unwrap();
    fixture.restart_with_files(stale_node, &old_files);
    fixture.supervisor.start_node(NodeId::Shard(0)).unwrap();
    fixture.wait_for_refusal("state-1-0");
    fixture.recover_cluster("--accept-data-loss");
    fixture.assert_height(4);
    fixture.submit_prefix(10);
}
