//! A partition without another replica is stale, lost or damaged. Every test proves P3: the
//! cluster refuses blocks instead of starting a second history.

use kiroa_types::NodeId;

use super::{FIRST_SEGMENT, Files, count_written_bytes, name_replica};
use crate::{
    fixture::{Fixture, assert_refused, encode_block_file, run_successfully, wait_until},
    snapshot::{ExportedFile, create_export_command},
};

const LAYOUT: &str = "--shards 1 --partitions 2";
const NODE: NodeId = name_replica(1, 0);
const OTHER_NODE: NodeId = name_replica(0, 0);

/// Commits the blocks up to `height`, and returns a copy of the data directory of each partition.
fn copy_directories_at(fixture: &mut Fixture, height: usize) -> [Files; 2] {
    fixture.submit_prefix(height);
    [OTHER_NODE, NODE].map(|node| {
        fixture.wait_for_logged_header(node, height);
        let files = fixture.stop_and_read_files(node);
        fixture.supervisor.start_node(node).unwrap();
        fixture.wait_for_admission(node);
        files
    })
}

/// Asserts that status and submission name the node, both heights and the way to recover, both
/// under the coordinator that saw the commits and after a restart of every node.
fn assert_partition_refused(fixture: &mut Fixture, height: usize) {
    let cause = format!("state-1-0 is at height {height}, but height 8 is committed");
    for _ in 0..2 {
        fixture.wait_for_refusal(&cause);
        let mut submit = fixture.create_submit(&encode_block_file(&fixture.vector.blocks[8..]));
        let output = assert_refused(&mut submit, &cause);
        assert!(output.stdout.is_empty());
        assert!(String::from_utf8_lossy(&output.stderr).contains("run `kiroa recover`"));
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        fixture
            .supervisor
            .start_nodes(fixture.list_nodes())
            .unwrap();
    }
}

#[test]
fn stale_partition_is_refused_until_its_current_disk_returns() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    let [_, old_files] = copy_directories_at(&mut fixture, 3);
    let [_, current_files] = copy_directories_at(&mut fixture, 8);
    fixture.restart_with_files(NODE, &old_files);
    assert_partition_refused(&mut fixture, 3);
    fixture.restart_with_files(NODE, &current_files);
    fixture.wait_until_healthy();
    fixture.assert_height(8);
    fixture.submit_prefix(fixture.vector.blocks.len());
}

#[test]
fn lost_partition_is_refused_and_recovered_from_a_backup_by_resubmission() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    fixture.submit_prefix(4);
    let backup = ExportedFile::export_from(&fixture);
    assert_eq!(backup.get_height(), 4);
    fixture.submit_prefix(8);
    fixture.wait_for_logged_header(OTHER_NODE, 8);
    fixture.restart_with_files(NODE, &Files::new());
    assert_partition_refused(&mut fixture, 0);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    backup.assert_import_continues(LAYOUT);
}

#[test]
fn cluster_restored_from_old_copies_is_detected_by_the_client_and_accepts_resubmission() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    let old_directories = copy_directories_at(&mut fixture, 3);
    fixture.submit_prefix(8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for (node, files) in [OTHER_NODE, NODE].into_iter().zip(&old_directories) {
        fixture.stop_and_replace_files(node, files);
    }
    fixture.start_all_nodes();
    let mut submit = fixture.create_submit(&encode_block_file(&fixture.vector.blocks[8..]));
    let cause = "the cluster has committed height 3, but the client saw height 8";
    assert_refused(submit.args(["--acknowledged-height", "8"]), cause);
    fixture.submit_prefix(fixture.vector.blocks.len());
}

#[test]
fn damage_in_the_middle_of_the_log_is_not_taken_for_a_torn_tail() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    let [_, intact_files] = copy_directories_at(&mut fixture, 8);
    let offset = count_written_bytes(&intact_files[FIRST_SEGMENT]) / 2 / 4096 * 4096;
    let flip_bit: fn(&mut [u8]) = |page| page[100] ^= 1;
    for (damage_page, cause) in [
        (flip_bit, "has a wrong checksum"),
        (|page| page.fill(0), "is incomplete, but was synced"),
    ] {
        let mut files = intact_files.clone();
        damage_page(&mut files.get_mut(FIRST_SEGMENT).unwrap()[offset..offset + 4096]);
        fixture.stop_and_replace_files(NODE, &files);
        fixture.assert_start_refused(NODE, cause);
        fixture.assert_start_refused(NODE, "kiroa snapshot import");
    }
    fixture.wait_for_refusal("state-1-0 does not answer");
}

#[test]
fn copy_of_a_killed_replica_is_refused_until_its_log_has_arrived() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    fixture.submit_prefix(8);
    let complete_files = fixture.stop_and_read_files(NODE);
    let mut files = complete_files.clone();
    let length = count_written_bytes(&files[FIRST_SEGMENT]) / 2;
    files.get_mut(FIRST_SEGMENT).unwrap().truncate(length);
    fixture.stop_and_replace_files(NODE, &files);
    fixture.assert_start_refused(NODE, "the copy is incomplete");
    fixture.restart_with_files(NODE, &complete_files);
    fixture.wait_until_healthy();
    fixture.submit_prefix(fixture.vector.blocks.len());
}

#[test]
fn export_of_restarted_sole_replicas_advises_a_coordinator_and_succeeds_with_one() {
    // No replica logs the last header, which would prove its commit without a coordinator.
    let layout = format!("{LAYOUT} --set replica.watermark_flush_delay=3600s");
    let mut fixture = Fixture::start("dense", &layout);
    fixture.submit_prefix(8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    // The second export needs that header in the log.
    let path = fixture.cluster.directory.join("cluster.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    assert!(config.contains("3600s"), "{config}");
    std::fs::write(path, config.replace("3600s", "20ms")).unwrap();
    fixture.supervisor.start_nodes([OTHER_NODE, NODE]).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { fixture.open_client() });
    for node in [OTHER_NODE, NODE] {
        wait_until("the restarted replica has loaded its state", || {
            let diagnostics = runtime.block_on(client.get_diagnostics(node, None));
            diagnostics.is_ok_and(|it| it.sum_values("committed_height") > 0)
        });
    }
    let mut export = create_export_command(&fixture);
    assert_refused(
        export.args(["--timeout", "1s"]),
        "start the missing nodes and a coordinator",
    );
    fixture
        .supervisor
        .start_nodes([NodeId::Coordinator(0), NodeId::Shard(0)])
        .unwrap();
    run_successfully(&mut fixture.create_command("status --wait 120s"));
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 8);
}
