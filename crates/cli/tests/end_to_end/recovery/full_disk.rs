//! A write or an fsync fails. Every test proves P3.

use std::{fs, io::Read, os::unix::fs::symlink, process::Stdio};

use kiroa_types::NodeId;

use super::{FIRST_SEGMENT, REPLICATED, count_written_bytes, name_replica};
use crate::fixture::{Fixture, Process, wait_until};

const NODE: NodeId = name_replica(0, 0);

#[test]
fn failed_log_write_stops_the_only_replica_without_acknowledging_its_block() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    fixture.submit_prefix(3);
    fixture.wait_for_logged_header(NODE, 3);
    let log_bytes = count_written_bytes(&fixture.stop_and_read_files(NODE)[FIRST_SEGMENT]);
    let mut command = fixture.create_limited_node(NODE, log_bytes);
    let mut node = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut submit = fixture.start_piped_submit();
    submit.write_bytes(fixture.vector.blocks[3].as_bytes());

    let mut log = String::new();
    node.0
        .stderr
        .take()
        .unwrap()
        .read_to_string(&mut log)
        .unwrap();
    assert!(
        log.contains(&format!("log-{:016x}: File too large", 4096 + log_bytes)),
        "{log}"
    );
    assert_eq!(node.0.wait().unwrap().code(), Some(1));
    fixture.wait_for_refusal("state-0-0 does not answer");
    let status = fixture.create_command("status").output().unwrap().stdout;
    assert!(status.starts_with(b"committed height  3\n"));

    fixture.supervisor.start_node(NODE).unwrap();
    fixture.vector.assert_line(&submit.read_line(), 4);
    fixture.submit_prefix(fixture.vector.blocks.len());
}

#[test]
fn full_disk_or_failed_fsync_stops_one_replica_which_rejoins_after_the_repair() {
    // A write to `/dev/full` finds no space. `/dev/null` accepts writes but cannot be synced.
    for (device, operation, cause) in [
        ("/dev/full", "write", "No space left on device"),
        ("/dev/null", "sync", "Invalid argument"),
    ] {
        let tuning =
            "--set storage.min_checkpoint_log_bytes=20480 --set storage.checkpoint_log_percent=0";
        let mut fixture = Fixture::create("dense", &format!("{REPLICATED} {tuning}"));
        fixture.start_all_nodes();
        // The genesis has 32 segments, so this is the first file of a merge.
        let path = fixture.get_data_path(NODE, "segment-0000000000000020");
        symlink(device, &path).unwrap();
        fixture.submit_prefix(10);
        let mut exits = Vec::new();
        wait_until("the replica stops", || {
            exits = fixture.supervisor.collect_exits().unwrap();
            !exits.is_empty()
        });
        assert_eq!(
            (exits.len(), exits[0].0, exits[0].1.code()),
            (1, NODE, Some(1))
        );
        let error = format!("cannot {operation} {}: {cause}", path.display());
        assert!(fixture.read_log(NODE).contains(&error));

        fs::remove_file(path).unwrap();
        fixture.supervisor.start_node(NODE).unwrap();
        fixture.assert_replica_rejoins(NODE, name_replica(0, 1));
    }
}
