//! One of three replicas returns with a bad disk. Every test proves P3.

use kiroa_types::NodeId;

use super::{FIRST_SEGMENT, Files, REPLICATED, count_written_bytes, name_replica};
use crate::fixture::{Fixture, assert_refused, wait_until};

const NODE: NodeId = name_replica(0, 0);
const PEERS: [NodeId; 2] = [name_replica(0, 1), name_replica(0, 2)];

fn start_at_height(height: usize, tuning: &str) -> Fixture {
    let fixture = Fixture::start("dense", &format!("{REPLICATED} {tuning}"));
    fixture.submit_prefix(height);
    fixture
}

#[test]
fn replica_with_an_empty_disk_copies_a_peers_state() {
    let mut fixture = start_at_height(6, "");
    fixture.restart_with_files(NODE, &Files::new());
    fixture.assert_replica_rejoins(NODE, PEERS[0]);
    assert!(fixture.read_log(NODE).contains("it must come from a peer"));
}

#[test]
fn replica_with_a_fresh_copy_of_its_bundle_catches_up_from_the_genesis() {
    let mut fixture = Fixture::create("dense", REPLICATED);
    let bundle_files = fixture.stop_and_read_files(NODE);
    fixture.start_all_nodes();
    fixture.submit_prefix(6);
    fixture.restart_with_files(NODE, &bundle_files);
    fixture.assert_replica_rejoins(NODE, PEERS[0]);
}

#[test]
fn replica_with_an_old_disk_catches_up_from_a_peers_log() {
    let mut fixture = start_at_height(2, "");
    let old_files = fixture.stop_and_read_files(NODE);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(9);
    fixture.restart_with_files(NODE, &old_files);
    fixture.assert_replica_rejoins(NODE, PEERS[0]);
    assert!(!fixture.read_log(NODE).contains("copying a snapshot"));
}

#[test]
fn replica_with_a_disk_older_than_every_log_copies_a_peers_state() {
    let tuning = "--set storage.retained_block_count=0 --set storage.log_segment_bytes=4096 \
        --set storage.min_checkpoint_log_bytes=4096 --set storage.checkpoint_log_percent=0";
    let mut fixture = start_at_height(2, tuning);
    fixture.supervisor.kill_node(NODE).unwrap();
    // The second checkpoint begins after height 5, so it releases the blocks up to there.
    for height in [5, 9] {
        fixture.submit_prefix(height);
        let line = format!("completed a checkpoint version={height}/");
        wait_until("the peers complete a checkpoint", || {
            PEERS
                .iter()
                .all(|&peer| fixture.read_log(peer).contains(&line))
        });
    }
    // A shard keeps its outputs for an unreachable replica for a while; they would close the gap.
    fixture.supervisor.restart_node(NodeId::Shard(0)).unwrap();
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.assert_replica_rejoins(NODE, PEERS[0]);
    assert!(fixture.read_log(NODE).contains("copying a snapshot"));
}

#[test]
fn replica_repairs_a_corrupt_segment_and_keeps_a_corrupt_log_while_it_copies_a_peers_state() {
    for name in ["segment-0000000000000000", FIRST_SEGMENT] {
        let mut fixture = start_at_height(6, "");
        fixture.wait_for_logged_header(NODE, 6);
        let mut files = fixture.stop_and_read_files(NODE);
        let bytes = files.get_mut(name).unwrap();
        let offset = count_written_bytes(bytes).min(bytes.len()) / 2;
        bytes[offset] ^= 1;
        fixture.restart_with_files(NODE, &files);
        fixture.assert_replica_rejoins(NODE, PEERS[0]);
        assert!(
            fixture
                .read_log(NODE)
                .contains(&format!("{name} is damaged"))
        );
        let quarantined = fixture
            .stop_and_read_files(NODE)
            .remove(&format!("damaged.{name}"));
        assert!(quarantined == files.remove(name).filter(|_| name == FIRST_SEGMENT));
    }
}

#[test]
fn foreign_disk_is_refused_unchanged_and_the_emptied_directory_rejoins() {
    let mut fixture = start_at_height(6, "");
    let peer_files = fixture.stop_and_read_files(PEERS[1]);
    fixture.supervisor.start_node(PEERS[1]).unwrap();
    fixture.wait_for_promotion(PEERS[1]);
    let other_cluster_files = start_at_height(3, "").stop_and_read_files(NODE);
    for (files, cause) in [
        (
            peer_files,
            "has node name state-0-2, but the configuration has state-0-0",
        ),
        (other_cluster_files, "has cluster id"),
    ] {
        fixture.stop_and_replace_files(NODE, &files);
        fixture.assert_start_refused(NODE, cause);
    }
    fixture.submit_prefix(8);
    fixture.restart_with_files(NODE, &Files::new());
    fixture.assert_replica_rejoins(NODE, PEERS[0]);
}

#[test]
fn transfer_continues_after_two_crashes_among_its_segments() {
    let mut fixture = Fixture::start("dense", &format!("{REPLICATED} --set storage.step_bytes=1"));
    fixture.stop_and_replace_files(NODE, &Files::new());
    // A directory in place of one of the 32 files ends the process at a known position of the transfer.
    for name in ["segment-0000000000000010", "segment-0000000000000018"] {
        let path = fixture.get_data_path(NODE, name);
        std::fs::create_dir(&path).unwrap();
        let mut command = fixture.create_limited_node(NODE, 1 << 30);
        assert_refused(&mut command, &format!("{name}: Is a directory"));
        std::fs::remove_dir(path).unwrap();
    }
    fixture.submit_prefix(6);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.assert_replica_rejoins(NODE, PEERS[0]);
    let log = fixture.read_log(NODE);
    assert!(log.contains("continuing an interrupted transfer") && !log.contains("restarting"));
}
