//! "Upgrade", with the files in `testdata/releases`.

use std::sync::Arc;

use kiroa_config::Cluster;
use kiroa_storage::{MemoryDisk, Opened, ReplicaConfig};

use super::*;
use crate::fixture::{Vector, create_command, encode_block_file, run_successfully};

const RELEASES: [&str; 4] = ["adf248b", "d1c0908", "3e42cad", "71430b70"];
const LAYOUT: &str = "--shards 1 --partitions 2 --replicas 1";
const STORED_HEIGHT: usize = 5;

fn get_release_path(release: &str, name: &str) -> PathBuf {
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/releases");
    releases.join(release).join(name)
}

fn import_snapshot(release: &str) -> Fixture {
    let mut command = create_command("snapshot import --file");
    command.arg(get_release_path(release, "state.snapshot"));
    command.arg("--header");
    command.arg(get_release_path(release, "header.json"));
    Fixture::create_with_command(Vector::load("tiny"), command, LAYOUT)
}

impl Fixture {
    /// Gives the cluster the id and the data directories in `directory`.
    fn adopt_stored_cluster(&mut self, directory: &Path) {
        let stored_id = fs::read_to_string(directory.join("cluster_id")).unwrap();
        let path = self.cluster.directory.join("cluster.toml");
        let config = fs::read_to_string(&path).unwrap();
        let own_id = self.cluster.config.cluster_id.to_string();
        fs::write(path, config.replace(&own_id, stored_id.trim())).unwrap();
        self.cluster = Cluster::open(&self.cluster.directory).unwrap();
        for node in self.cluster.config.list_state_nodes() {
            self.stop_and_replace_files(node, &read_files(&directory.join(node.to_string())));
        }
    }

    /// Asserts that the cluster starts at the stored height, and keeps the later blocks through a restart.
    fn assert_chain_continues(&mut self) {
        self.start_all_nodes();
        self.assert_height(STORED_HEIGHT);
        let content = encode_block_file(&self.vector.blocks[STORED_HEIGHT..]);
        run_successfully(&mut self.create_submit(&content));
        self.supervisor.kill_nodes(self.list_nodes()).unwrap();
        self.start_all_nodes();
        self.assert_height(self.vector.blocks.len());
    }
}

#[test]
fn data_directories_of_each_release_continue_with_the_expected_roots() {
    for release in RELEASES {
        let mut fixture = Fixture::create("tiny", LAYOUT);
        fixture.adopt_stored_cluster(&get_release_path(release, "used"));
        fixture.assert_chain_continues();
        fixture.submit_prefix(fixture.vector.blocks.len());

        let mut fixture = import_snapshot(release);
        fixture.adopt_stored_cluster(&get_release_path(release, "imported"));
        fixture.assert_chain_continues();
    }
}

#[test]
fn replicas_of_a_release_keep_their_members_and_refill_an_empty_one() {
    let mut fixture = Fixture::create("tiny", REPLICATED);
    fixture.adopt_stored_cluster(&get_release_path("3e42cad", "replicated"));
    fixture.stop_and_replace_files(name_replica(0, 1), &Files::new());
    fixture.assert_chain_continues();
}

/// Returns the distinct contents of the directory of `node` after a power loss at each disk operation
/// of its migration.
fn interrupt_migration(fixture: &mut Fixture, node: NodeId) -> Vec<Files> {
    let NodeId::State { partition, replica } = node else {
        panic!("{node} is not a replica");
    };
    let files = fixture.stop_and_read_files(node);
    let config = &fixture.cluster.config;
    let identity = kiroa_node::get_storage_identity(config, partition, replica);
    let config = ReplicaConfig::new(identity, config.initial_replica_count, Default::default());
    let mut results = Vec::new();
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        disk.replace_files(files.clone());
        disk.fail_after(operation_count);
        let result =
            kiroa_storage::open(Arc::new(disk.clone()), &config, &Default::default(), None);
        disk.lose_power(operation_count);
        results.push(disk.export_files());
        match result {
            Ok(Opened::Recovered(_)) => break,
            Err(kiroa_storage::StorageError::Io { .. }) => {}
            other => panic!("expected a state or the injected failure, found {other:?}"),
        }
    }
    results.sort();
    results.dedup();
    results
}

/// Starts the stored cluster `name` of `release` once for each state that a power loss during its
/// migration can leave.
fn assert_migration_survives_power_losses(release: &str, name: &str, layout: &str) {
    let create_fixture = || {
        let mut fixture = Fixture::create("tiny", layout);
        fixture.adopt_stored_cluster(&get_release_path(release, name));
        fixture
    };
    // Every fixture has the stored cluster's id, so the cases of one fit all.
    let mut fixture = create_fixture();
    let nodes = Vec::from_iter(fixture.cluster.config.list_state_nodes());
    let node_cases = Vec::from_iter(
        nodes
            .iter()
            .map(|&node| interrupt_migration(&mut fixture, node)),
    );
    let case_count = node_cases.iter().map(Vec::len).max().unwrap();
    assert!(case_count > 2, "no crash fell between two writes");
    for index in 0..case_count {
        let mut fixture = create_fixture();
        for (&node, cases) in nodes.iter().zip(&node_cases) {
            fixture.stop_and_replace_files(node, &cases[index % cases.len()]);
        }
        fixture.assert_chain_continues();
    }
}

#[test]
fn cluster_of_adf248b_continues_after_a_power_loss_at_each_write_of_the_migration() {
    assert_migration_survives_power_losses("adf248b", "used", LAYOUT);
}

#[test]
fn cluster_of_d1c0908_continues_after_a_power_loss_at_each_write_of_the_migration() {
    assert_migration_survives_power_losses("d1c0908", "used", LAYOUT);
}

#[test]
fn cluster_of_3e42cad_continues_after_a_power_loss_at_each_write_of_the_migration() {
    assert_migration_survives_power_losses("3e42cad", "used", LAYOUT);
}

#[test]
fn cluster_of_71430b70_continues_after_a_power_loss_at_each_write_of_the_migration() {
    assert_migration_survives_power_losses("71430b70", "used", LAYOUT);
}

#[test]
fn replicas_of_3e42cad_continue_after_a_power_loss_at_each_write_of_the_migration() {
    assert_migration_survives_power_losses("3e42cad", "replicated", REPLICATED);
}

#[test]
fn snapshot_of_each_release_is_imported_and_continues() {
    for release in RELEASES {
        import_snapshot(release).assert_chain_continues();
    }
}

#[test]
fn new_cluster_is_refused_over_the_data_directory_of_each_release() {
    for release in RELEASES {
        for mut fixture in [Fixture::create("tiny", LAYOUT), import_snapshot(release)] {
            let node = name_replica(0, 0);
            let mut files = read_files(&get_release_path(release, "used/state-0-0"));
            files.extend(fixture.stop_and_read_files(node));
            fixture.stop_and_replace_files(node, &files);
            fixture.assert_start_refused(node, "is beside files of an earlier start");
        }
    }
}

/// The checkpoints of 0.1.0 have height 2, and only that release logged block 2 without its old values.
#[test]
fn every_height_that_the_files_of_a_release_determine_is_exported() {
    for (release, lowest_height) in RELEASES.into_iter().zip([2, 1, 1, 1]) {
        let mut fixture = Fixture::create("tiny", LAYOUT);
        fixture.adopt_stored_cluster(&get_release_path(release, "used"));
        fixture.start_all_nodes();
        for height in 1..lowest_height {
            let mut export = crate::snapshot::create_export_command(&fixture);
            export.args(["--height", &height.to_string()]);
            crate::fixture::assert_refused(&mut export, "this partition can export is 2");
        }
        for height in lowest_height..=STORED_HEIGHT {
            let arguments = format!("--height {height}");
            let exported = crate::snapshot::ExportedFile::export_with(&fixture, &arguments);
            assert_eq!(exported.get_height(), height);
            fs::remove_file(exported.path).unwrap();
        }
    }
}
