//! The signals that the manual's procedures and alerts rely on.

use std::{fs, os::unix::fs::FileExt};

use kiroa_config::Cluster;
use kiroa_types::NodeId;

use crate::fixture::{Fixture, assert_refused, run_successfully, wait_until};

const MANUAL: &str = include_str!("../../../../../docs/operations.md");
const REPLICATED: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas 3";
const HALT_TABLE: &str = "\n[tuning.coordinator]\nhalt_height = 1\n";

fn get_replica(replica: u16) -> NodeId {
    NodeId::State {
        partition: 0,
        replica,
    }
}

#[test]
fn wait_names_a_halt_height_that_the_directory_lacks() {
    let mut fixture = Fixture::create(
        "tiny",
        "--coordinators 1 --shards 1 --partitions 1 --replicas 1",
    );
    let path = fixture.cluster.directory.join("cluster.toml");
    let original = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        original.replace("\n[tuning.coordinator]\n", HALT_TABLE),
    )
    .unwrap();
    fixture.start_all_nodes();
    run_successfully(&mut fixture.create_command("cluster wait --timeout 120s"));
    fs::write(path.with_extension("new"), original).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
    wait_until("`cluster wait` names the setting", || {
        let output = fixture
            .create_command("cluster wait --timeout 1s")
            .output()
            .unwrap();
        let expected = "coordinator-0 runs with the tuning [coordinator.halt_height=1 ";
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected)
    });
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    run_successfully(&mut fixture.create_command("cluster wait --timeout 120s"));
}

#[test]
fn update_puts_a_halt_height_into_the_bundles_and_later_changes_keep_it() {
    let fixture = Fixture::create("tiny", "--hosts 127.0.0.2,127.0.0.3,127.0.0.4");
    let path = fixture.cluster.directory.join("cluster.toml");
    let original = fs::read_to_string(&path).unwrap();
    fs::write(
        &path,
        original.replace("\n[tuning.coordinator]\n", HALT_TABLE),
    )
    .unwrap();
    for (revision, change) in [(1, "cluster update"), (2, "credentials rotate query")] {
        run_successfully(&mut fixture.create_command(change));
        let config = Cluster::open(fixture.cluster.get_host_bundle("127.0.0.2"))
            .unwrap()
            .config;
        assert_eq!(config.revision, revision);
        assert!((config.tuning.format_assignments()).contains("coordinator.halt_height=1 "));
    }
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("halt_height", "halt_hieght")).unwrap();
    assert_refused(&mut fixture.create_command("cluster update"), "halt_hieght");
}

#[test]
fn damage_at_a_start_is_reported_until_its_files_are_deleted() {
    let mut fixture = Fixture::start("tiny", REPLICATED);
    fixture.submit_prefix(1);
    let node = get_replica(2);
    assert_eq!(
        fixture.read_metric(node, "quarantined_files").unwrap_or(0),
        0
    );
    fixture.supervisor.kill_node(node).unwrap();
    let directory = fixture.cluster.get_data_directory(node);
    let manifest = fs::File::options()
        .write(true)
        .open(directory.join("manifest"));
    manifest.unwrap().write_all_at(&[0xa5; 8], 20).unwrap();
    fixture.supervisor.start_node(node).unwrap();
    wait_until("the metrics report the damage", || {
        fixture.read_metric(node, "found_damage") == Some(1)
            && fixture.read_metric(node, "quarantined_files") > Some(0)
            && fixture.read_metric(node, "loaded_states") > Some(0)
    });
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("damaged.") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    wait_until("the gauge is clear", || {
        fixture.read_metric(node, "quarantined_files") == Some(0)
    });
}

/// One replica returns while another is down, and the other after its demotion.
#[test]
fn restarted_replica_logs_a_line_that_the_upgrade_procedure_names() {
    let section = MANUAL.split_once("\n## Upgrade").unwrap().1;
    let messages = Vec::from_iter(
        (section.split('`').skip(1).step_by(2)).filter(|text| text.contains("voting")),
    );
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.supervisor.kill_node(get_replica(2)).unwrap();
    wait_until("the leader has lost the replica", || {
        fixture.get_status()["replicas"][2]["standing"] == "unreachable"
    });
    fixture.submit_prefix(4);
    fixture.supervisor.stop_nodes([get_replica(1)]).unwrap();
    for node in [get_replica(1), get_replica(2)] {
        let path = fixture.supervisor.get_log_path(node).unwrap();
        let offset = fs::read(&path).unwrap().len();
        fixture.supervisor.start_node(node).unwrap();
        wait_until("the replica logs a documented line", || {
            let log = fs::read_to_string(&path).unwrap();
            messages
                .iter()
                .any(|message| log[offset..].contains(message))
        });
    }
}

#[test]
fn wait_names_other_tuning_of_a_host_and_succeeds() {
    let fixture = Fixture::start(
        "tiny",
        "--coordinators 1 --shards 1 --partitions 1 --replicas 1",
    );
    let mut config = fixture.cluster.config.clone();
    config
        .tuning
        .apply_assignment("link.probe_delay=2ms")
        .unwrap();
    let path = fixture.cluster.directory.join("cluster.toml");
    fs::write(path.with_extension("new"), config.to_toml()).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
    let output = fixture
        .create_command("cluster wait --timeout 120s")
        .output()
        .unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && errors.contains("link.probe_delay=2ms"),
        "{errors}"
    );
}
