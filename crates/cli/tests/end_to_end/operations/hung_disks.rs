//! Replicas that answer heartbeats while their disks hang.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kiroa_types::NodeId;
use tempfile::TempDir;
use tonic_health::pb::health_check_response::ServingStatus;

use super::{
    moves::get_replica,
    readiness::{PORT_OFFSET, get_grpc_status, get_http_status},
};
use crate::fixture::{
    Fixture, Process, Vector, assert_refused, create_command, run_successfully, wait_until,
};

const SYNCS: &str = "HUNG_SYNCS";
const READS: &str = "HUNG_READS";

fn format_layout(replica_count: u16) -> String {
    format!(
        "--coordinators 1 --shards 1 --partitions 1 --replicas {replica_count} \
         --set health.port_offset={PORT_OFFSET}"
    )
}

impl Fixture {
    /// Returns the file whose existence makes the `calls` of `replica` hang.
    fn locate_hang_file(&self, replica: u16, calls: &str) -> PathBuf {
        self.directory.path().join(format!("{calls}-{replica}"))
    }

    fn start_hang(&self, replica: u16, calls: &str) {
        fs::write(self.locate_hang_file(replica, calls), "").unwrap();
    }

    fn start_on_faulty_disk(&self, replica: u16, library: &Path) -> Process {
        let mut command = self.create_command(&format!("node --name {}", get_replica(replica)));
        command.envs([SYNCS, READS].map(|it| (it, self.locate_hang_file(replica, it))));
        Process(command.env("LD_PRELOAD", library).spawn().unwrap())
    }

    /// Starts every node, and the first `faulty_count` replicas on disks that can hang.
    fn start_with_faulty_disks(&mut self, faulty_count: u16) -> (PathBuf, Vec<Process>) {
        let library = self.compile_library("operations/hung_disk.c");
        let indexes = 0..faulty_count;
        let processes = indexes
            .clone()
            .map(|it| self.start_on_faulty_disk(it, &library));
        let (processes, mut nodes) = (processes.collect(), self.list_nodes());
        nodes.retain(|&node| indexes.clone().all(|it| get_replica(it) != node));
        self.supervisor.start_nodes(nodes).unwrap();
        self.wait_until_healthy();
        (library, processes)
    }

    /// Waits until the status names exactly the `expected` replicas as single points of failure.
    #[track_caller]
    fn wait_for_critical_replicas(&self, expected: &[u16]) {
        wait_until(&format!("the critical replicas are {expected:?}"), || {
            let status = self.poll_status();
            let failures = status["single_points_of_failure"].as_array();
            let nodes = (failures.into_iter().flatten())
                .filter_map(|failure| failure["name"].as_str()?.parse().ok())
                .filter(|node| matches!(node, NodeId::State { .. }));
            nodes.eq(expected.iter().copied().map(get_replica))
        });
    }

    /// Checks everything that must tell an operator that replica 0 of three is of no use, and that the
    /// cluster then survives a restart of replica 1.
    #[track_caller]
    fn assert_first_replica_is_demoted(&mut self) {
        self.wait_for_voters(&[1, 2]);
        self.wait_for_critical_replicas(&[1, 2]);
        let mut wait = self.create_command("cluster wait --timeout 100ms");
        assert_refused(&mut wait, "has not reached its target");
        wait_until("the replica is not ready", || {
            get_http_status(self, get_replica(0), "/readyz") == Some(503)
                && get_grpc_status(self) == Some(ServingStatus::NotServing.into())
        });
        self.supervisor.stop_nodes([get_replica(1)]).unwrap();
        self.supervisor.start_node(get_replica(1)).unwrap();
    }
}

#[test]
fn replica_whose_syncs_or_load_hang_is_demoted_and_not_ready() {
    let mut fixture = Fixture::create("tiny", &format_layout(3));
    let (library, processes) = fixture.start_with_faulty_disks(1);
    fixture.start_hang(0, SYNCS);
    fixture.assert_first_replica_is_demoted();
    fixture.submit_prefix(1);
    fs::remove_file(fixture.locate_hang_file(0, SYNCS)).unwrap();
    fixture.wait_until_healthy();

    drop(processes);
    fixture.start_hang(0, SYNCS);
    let _process = fixture.start_on_faulty_disk(0, &library);
    fixture.assert_first_replica_is_demoted();
    fixture.submit_prefix(2);
    wait_until("the replica is loading", || {
        fixture.poll_status()["replicas"][0]["standing"] == "loading"
    });
}

#[test]
fn paged_replica_whose_reads_hang_is_demoted_and_not_ready() {
    let directory = TempDir::new().unwrap();
    let [genesis, blocks] = ["genesis", "blocks"].map(|name| directory.path().join(name));
    let mut generate = create_command(
        "generate --accounts 400000 --signers 30000 --transactions 100 --block-count 40 --genesis",
    );
    run_successfully(generate.arg(&genesis).arg("--blocks").arg(&blocks));
    let layout = format!(
        "{} --set storage.memory_bytes={}",
        format_layout(3),
        224 << 20
    );
    let mut fixture = Fixture::create_with_genesis(Vector::load("tiny"), &genesis, &layout);
    let _processes = fixture.start_with_faulty_disks(1);
    fixture.start_hang(0, READS);
    run_successfully(fixture.create_command("submit --blocks").arg(&blocks));
    fixture.assert_first_replica_is_demoted();
    assert_eq!(fixture.get_status()["committed_height"], 40);
    fs::remove_file(fixture.locate_hang_file(0, READS)).unwrap();
    fixture.wait_until_healthy();
}

#[test]
fn status_counts_no_voter_whose_disk_hangs() {
    let mut fixture = Fixture::create("tiny", &format_layout(5));
    let _processes = fixture.start_with_faulty_disks(3);
    // A tolerance of two needs four voters, so one of these stays a voter.
    (0..2).for_each(|replica| fixture.start_hang(replica, SYNCS));
    fixture.wait_for_critical_replicas(&[2, 3, 4]);
    fixture.submit_prefix(1);
    fixture.start_hang(2, SYNCS);
    wait_until("the status fails", || {
        let output = fixture.create_command("status").output().unwrap();
        let text = [output.stdout, output.stderr].concat();
        !output.status.success()
            && String::from_utf8_lossy(&text).contains("state-0-2 answers, but makes no progress")
    });
}

#[test]
fn recover_finds_no_quorum_while_a_block_waits_for_two_hung_disks() {
    let mut fixture = Fixture::create("tiny", &format_layout(3));
    let _processes = fixture.start_with_faulty_disks(2);
    fixture.submit_prefix(1);
    (0..2).for_each(|replica| fixture.start_hang(replica, SYNCS));
    let mut submit = fixture.start_piped_submit();
    submit.write_bytes(fixture.vector.blocks[1].as_bytes());
    wait_until("the leader reports a stall and two hung disks", || {
        let status = fixture.poll_status();
        let standings = [0, 1].map(|index| &status["replicas"][index]["standing"]);
        fixture.read_metric(NodeId::Coordinator(0), "coordinator_stalled") == Some(1)
            && standings.iter().all(|it| *it != "voting")
    });
    // Without an answer on its input, the command ends after it has shown the plan.
    let mut recover = fixture.create_command("recover");
    let output = assert_refused(&mut recover, "nothing was changed");
    assert!(!String::from_utf8_lossy(&output.stdout).contains("every partition has a quorum"));
    let output = run_successfully(&mut fixture.create_command("recover --yes"));
    assert!(String::from_utf8_lossy(&output).contains("directories: state-0-0, state-0-1."));
}

#[test]
fn export_from_a_verified_quorum_stops_waiting_for_a_hung_load() {
    let mut fixture = Fixture::create("tiny", &format_layout(3));
    let (library, processes) = fixture.start_with_faulty_disks(1);
    fixture.submit_prefix(2);
    wait_until("a replica knows the commit", || {
        fixture.read_metric(get_replica(1), "committed_height") == Some(2)
    });
    drop(processes);
    fixture.start_hang(0, SYNCS);
    let _process = fixture.start_on_faulty_disk(0, &library);
    wait_until("the replica is loading", || {
        fixture.poll_status()["replicas"][0]["standing"] == "loading"
    });
    fixture.wait_for_voters(&[1, 2]);
    (fixture.supervisor.kill_node(NodeId::Coordinator(0))).unwrap();
    let exported = crate::snapshot::ExportedFile::export_with(&fixture, "--timeout 10s");
    assert_eq!(exported.get_height(), 2);
}
