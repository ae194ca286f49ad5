//! `kiroa recover`: its interruption, its publication, and the growth of its first record.

use std::{
    fs,
    process::{Command, Stdio},
};

use kiroa_api::proto::{RecoverRequest, state_client::StateClient};
use kiroa_client::{ApiError, ClientError};
use kiroa_config::{Cluster, ClusterConfig};
use kiroa_node::STARTUP_EXIT_CODE;
use kiroa_protocol::VotingStatus;
use kiroa_recovery::{Survey, plan_recovery};
use kiroa_state_service::{RecoveryRequest, ReplicaEvidence};
use kiroa_types::NodeId;

use super::{Files, REPLICATED, name_replica, rival_histories::start_node_from};
use crate::fixture::{Fixture, Process, assert_refused, run_successfully, wait_until};

const REPLICAS: [NodeId; 3] = [name_replica(0, 0), name_replica(0, 1), name_replica(0, 2)];

impl Fixture {
    fn read_config(&self) -> ClusterConfig {
        Cluster::open(&self.cluster.directory).unwrap().config
    }

    /// Runs `kiroa recover --yes` with `flags`, which must start a new history.
    #[track_caller]
    pub(super) fn recover_cluster(&self, flags: &str) {
        let old_id = self.read_config().history_id;
        let output = run_successfully(&mut self.create_command(&format!("recover --yes {flags}")));
        let output = String::from_utf8_lossy(&output);
        assert!(
            self.read_config().history_id.is_child_of(old_id),
            "{output}"
        );
    }

    /// Restarts every node but `missing_node`, and recovers even if that gives up blocks.
    pub(super) fn recover_without_replica(&mut self, missing_node: NodeId) {
        self.restart_without_nodes(&[missing_node]);
        self.recover_cluster("--accept-data-loss");
    }

    fn restart_without_nodes(&mut self, missing_nodes: &[NodeId]) {
        let mut nodes = self.list_nodes();
        self.supervisor.kill_nodes(nodes.clone()).unwrap();
        nodes.retain(|node| !missing_nodes.contains(node));
        self.supervisor.start_nodes(nodes).unwrap();
    }

    /// Waits until `node`, and no other, exits because its disk has another history.
    pub(super) fn wait_for_history_refusal(&mut self, node: NodeId) {
        wait_until("the replica exits", || {
            let exits = self.supervisor.collect_exits().unwrap();
            let codes = Vec::from_iter(exits.iter().map(|(node, it)| (*node, it.code())));
            codes == [(node, Some(STARTUP_EXIT_CODE.into()))]
        });
        let log = self.read_log(node);
        assert!(log.lines().last().unwrap().contains("history"), "{log}");
    }

    #[tokio::main(flavor = "current_thread")]
    async fn send_step(&self, node: NodeId, step: &RecoveryRequest) -> Option<ReplicaEvidence> {
        let client = self.open_client();
        let request = RecoverRequest {
            payload: postcard::to_stdvec(step).unwrap().into(),
            generation: 0,
        };
        let mut service = StateClient::new(client.get_channel(node).unwrap());
        let response = service.recover(request).await.ok()?;
        Some(postcard::from_bytes(&response.get_ref().payload).unwrap())
    }

    /// Repeats `step` until the evidence of `node` satisfies `is_finished`, and returns it.
    fn run_step(
        &self,
        node: NodeId,
        step: &RecoveryRequest,
        is_finished: impl Fn(&ReplicaEvidence) -> bool,
    ) -> ReplicaEvidence {
        let mut evidence = None;
        wait_until(&format!("{node} finishes {step:?}"), || {
            evidence = self.send_step(node, step).filter(&is_finished);
            evidence.is_some()
        });
        evidence.unwrap()
    }

    /// Detaches `replicas` as `kiroa recover` does, and stops after `installation_count` of them.
    pub(super) fn interrupt_recovery(&self, replicas: &[NodeId], installation_count: usize) {
        let config = self.read_config();
        let mut survey = Survey::new(
            config.history_id,
            &self.read_config().list_members().targets,
        );
        for &node in replicas {
            let ReplicaEvidence { incarnation, .. } =
                self.run_step(node, &RecoveryRequest::GetEvidence, |it| {
                    !it.headers.is_empty()
                });
            let step = RecoveryRequest::Detach { incarnation };
            survey.add_evidence(node, self.run_step(node, &step, |it| it.is_detached));
        }
        let history_id = config.history_id.derive_child(rand::random());
        let stages = plan_recovery(&survey, 1)
            .unwrap()
            .list_installations(history_id);
        for (node, installation) in stages.into_iter().flatten().take(installation_count) {
            let step = RecoveryRequest::Install(installation.into());
            self.run_step(node, &step, |it| {
                it.history_id == history_id && it.record.is_some()
            });
        }
    }
}

#[test]
fn recovery_is_repeated_after_an_interruption_at_any_step_p3() {
    let layout = "--shards 1 --partitions 2 --replicas 3";
    let [sources, lagging_nodes, missing_nodes] =
        [0, 1, 2].map(|replica| [0, 1].map(|partition| name_replica(partition, replica)));
    for (installation_count, is_restarted) in [(0, false), (1, true), (3, false), (4, true)] {
        let mut fixture = Fixture::start("dense", layout);
        fixture.submit_prefix(3);
        fixture.supervisor.kill_nodes(lagging_nodes).unwrap();
        fixture.submit_prefix(8);
        fixture.restart_without_nodes(&missing_nodes);
        fixture.interrupt_recovery(&[sources, lagging_nodes].concat(), installation_count);
        if is_restarted {
            fixture.restart_without_nodes(&missing_nodes);
        }
        fixture.recover_cluster("");
        fixture.assert_height(8);
        fixture.submit_prefix(10);
        fixture.supervisor.check_running().unwrap();
    }
}

/// No replica has logged the header of height 4, so the first run must not commit that block.
#[test]
fn recover_names_a_detached_replica_whose_peers_continue_without_it() {
    for (installation_count, advice) in [
        (0, "restart state-0-2\n"),
        (1, "restart state-0-2 with an empty data directory"),
    ] {
        let mut fixture = Fixture::start("dense", REPLICATED);
        fixture.submit_prefix(3);
        fixture.interrupt_recovery(&[REPLICAS[2]], installation_count);
        fixture.submit_prefix(6);
        assert_refused(&mut fixture.create_command("recover --yes"), advice);
        match installation_count {
            0 => fixture.supervisor.kill_node(REPLICAS[2]).unwrap(),
            _ => fixture.stop_and_replace_files(REPLICAS[2], &Files::new()),
        }
        fixture.supervisor.start_node(REPLICAS[2]).unwrap();
        fixture.assert_replica_rejoins(REPLICAS[2], REPLICAS[0]);
    }
}

#[test]
fn recovery_is_repeated_after_the_only_source_of_a_partition_has_lost_its_disk() {
    let layout = "--shards 1 --partitions 2 --replicas 3 --set replica.watermark_flush_delay=1h";
    let [sources, lagging_nodes, missing_nodes] =
        [0, 1, 2].map(|replica| [0, 1].map(|partition| name_replica(partition, replica)));
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(3);
    for node in lagging_nodes {
        wait_until("the replica has height 3", || {
            fixture.read_metric(node, "durable_height") == Some(3)
        });
    }
    fixture.supervisor.kill_nodes(lagging_nodes).unwrap();
    fixture.submit_prefix(4);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let replicas = [sources, lagging_nodes].concat();
    fixture.supervisor.start_nodes(replicas.clone()).unwrap();
    fixture.interrupt_recovery(&replicas, sources.len());
    fixture.stop_and_replace_files(sources[1], &Files::new());
    fixture.restart_without_nodes(&missing_nodes);
    fixture.recover_cluster("");
    fixture.assert_height(3);
    fixture.submit_prefix(10);
}

#[test]
fn sole_survivor_continues_and_its_copy_cannot_elect_after_the_partition_has_grown_p3() {
    let [survivor, lost_nodes @ ..] = REPLICAS;
    let mut fixture = recover_with_sole_survivor();
    let copy = fixture.stop_and_read_files(survivor);
    fixture.supervisor.start_node(survivor).unwrap();
    for node in lost_nodes {
        fixture.restart_with_files(node, &Files::new());
    }
    run_successfully(&mut fixture.create_command("cluster wait"));
    assert_eq!(fixture.read_config().min_tolerance, 1);
    fixture.supervisor.kill_node(survivor).unwrap();
    fixture.submit_prefix(8);
    fixture.stop_and_replace_files(survivor, &copy);
    fixture.restart_without_nodes(&lost_nodes);
    fixture.wait_for_refusal("has no quorum");
    fixture.supervisor.start_nodes(lost_nodes).unwrap();
    fixture.assert_height(8);
}

/// Returns a cluster that has recovered with `state-0-0` alone, and has committed height 6.
fn recover_with_sole_survivor() -> Fixture {
    let [survivor, lost_nodes @ ..] = REPLICAS;
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(4);
    fixture.wait_for_logged_header(survivor, 4);
    fixture.supervisor.kill_nodes(lost_nodes).unwrap();
    fixture.recover_cluster("");
    fixture.submit_prefix(6);
    fixture
}

#[test]
fn p3_copy_of_a_sole_survivor_cannot_elect_before_the_change_is_complete() {
    let [survivor, lost_nodes @ ..] = REPLICAS;
    let mut fixture = recover_with_sole_survivor();
    let copy = fixture.stop_and_read_files(survivor);
    fixture.supervisor.start_node(survivor).unwrap();
    for node in lost_nodes {
        fixture.restart_with_files(node, &Files::new());
    }
    fixture.wait_until_healthy();
    fixture.supervisor.kill_node(survivor).unwrap();
    fixture.submit_prefix(8);
    assert_eq!(fixture.read_config().min_tolerance, 0);
    fixture.stop_and_replace_files(survivor, &copy);
    fixture.restart_without_nodes(&lost_nodes);
    fixture.wait_for_refusal("state-0-0 has restarted and is not verified, state-0-1 does not");
    fixture.supervisor.start_nodes(lost_nodes).unwrap();
    fixture.assert_height(8);
}

#[test]
fn p3_copy_from_before_the_first_election_is_refused_after_every_node_has_restarted() {
    let ([survivor, lost_nodes @ ..], coordinator) = (REPLICAS, NodeId::Coordinator(0));
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(4);
    fixture.wait_for_logged_header(survivor, 4);
    let coordinators = fixture
        .list_nodes()
        .into_iter()
        .filter(|it| matches!(it, NodeId::Coordinator(_)));
    let coordinators = Vec::from_iter(coordinators);
    fixture
        .supervisor
        .kill_nodes(coordinators.iter().copied().chain(lost_nodes))
        .unwrap();
    fixture.recover_cluster("");
    let copy = fixture.stop_and_read_files(survivor);
    fixture
        .supervisor
        .start_nodes(coordinators.into_iter().chain([survivor]))
        .unwrap();
    fixture.submit_prefix(6);
    let has_record = || {
        let cluster = kiroa_config::Cluster::open(&fixture.cluster.directory).unwrap();
        cluster
            .read_first_commit(coordinator)
            .unwrap()
            .is_some_and(|it| it.height > 4)
    };
    wait_until("the coordinator has recorded a later block", has_record);

    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.stop_and_replace_files(survivor, &copy);
    fixture.restart_without_nodes(&lost_nodes);
    fixture.wait_for_refusal("state-0-0 is at height 4, but height");
}

#[test]
fn restarted_sole_survivor_continues_after_a_decrease_or_another_recovery() {
    for command in ["cluster set-replicas 1", "recover --yes"] {
        let mut fixture = recover_with_sole_survivor();
        fixture.restart_without_nodes(&REPLICAS[1..]);
        fixture.wait_for_refusal("state-0-0 has restarted and is not verified");
        run_successfully(&mut fixture.create_command(command));
        fixture.assert_height(6);
        fixture.submit_prefix(8);
    }
}

#[test]
fn recovery_names_the_decrease_that_keeps_a_survivor_with_the_highest_index() {
    let [lost_nodes @ .., survivor] = REPLICAS;
    let subnet = rand::random_range(1..255);
    let hosts = [1, 2, 3].map(|it| format!("127.{subnet}.0.{it}")).join(",");
    let mut fixture = Fixture::start("dense", &format!("{REPLICATED} --hosts {hosts}"));
    fixture.submit_prefix(4);
    fixture.wait_for_logged_header(survivor, 4);
    fixture.supervisor.kill_nodes(lost_nodes).unwrap();
    let output = run_successfully(&mut fixture.create_command("recover --yes"));
    let output = String::from_utf8_lossy(&output);
    let advice = output.lines().find(|it| it.contains("set-replicas"));
    assert!(advice.unwrap().contains("--hosts"), "{output}");
    // With host bundles, the command returns before the nodes have loaded the new history.
    wait_until("the nodes run the new history", || {
        let output = fixture.create_command("status").output();
        output.unwrap().status.success()
    });
    fixture.submit_prefix(6);
    fixture.restart_without_nodes(&lost_nodes);
    let host = &fixture.read_config().nodes[&survivor].host;
    for command in [&format!("set-replicas 1 --hosts {host}"), "wait"] {
        run_successfully(&mut fixture.create_command(&format!("cluster {command}")));
    }
    assert_eq!(fixture.read_config().list_state_nodes(), [survivor]);
    fixture.submit_prefix(8);
}

#[test]
fn repeated_recovery_writes_the_bundles_that_the_first_run_has_left_unchanged() {
    let host = format!("127.{}.0.1", rand::random_range(1..255));
    let fixture = Fixture::create("dense", &format!("{REPLICATED} --hosts {host}"));
    let bundle = fixture.cluster.directory.join("bundles/hosts").join(host);
    let copy = fixture.directory.path().join("host");
    run_successfully(Command::new("cp").arg("-a").arg(&bundle).arg(&copy));
    let mut nodes = fixture.list_nodes();
    nodes.retain(|&node| node != REPLICAS[2]);
    let _processes = Vec::from_iter(nodes.iter().map(|&it| start_node_from(&copy, it)));
    fixture.wait_for_refusal("state-0-2 does not answer");
    fixture.recover_cluster("");
    let history_id = fixture.read_config().history_id;
    let [bundled_path, copied_path] = [bundle, copy].map(|it| it.join("cluster.toml"));
    fs::copy(&copied_path, &bundled_path).unwrap();
    let output = run_successfully(&mut fixture.create_command("recover"));
    assert!(String::from_utf8_lossy(&output).contains("Copy the bundles"));
    assert_eq!(fixture.read_config().history_id, history_id);
    fs::copy(&bundled_path, &copied_path).unwrap();
    wait_until("the nodes run the new history", || {
        let output = fixture.create_command("status").output();
        output.unwrap().status.success()
    });
    fixture.submit_prefix(4);
}

#[test]
fn three_of_five_replicas_continue_after_a_restart() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1 --replicas 5");
    fixture.submit_prefix(4);
    fixture.restart_without_nodes(&REPLICAS[..2]);
    fixture.recover_cluster("");
    fixture.assert_height(4);
    fixture.submit_prefix(6);
}

#[test]
fn recover_refuses_a_majority_that_is_only_paused_p3() {
    let fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(4);
    fixture.wait_for_logged_header(REPLICAS[0], 4);
    for &node in &REPLICAS[1..] {
        fixture.supervisor.pause_node(node).unwrap();
    }
    let cause = "state-0-1 is not known to be stopped";
    assert_refused(&mut fixture.create_command("recover --yes"), cause);
    fixture.supervisor.resume_node(REPLICAS[1]).unwrap();
    fixture.submit_prefix(6);
}

#[test]
fn recover_refuses_a_lagging_replica_while_one_current_replica_is_only_paused_p3() {
    let [paused, stopped, lagging] = REPLICAS;
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(3);
    fixture.supervisor.kill_node(lagging).unwrap();
    fixture.submit_prefix(8);
    fixture.supervisor.pause_node(paused).unwrap();
    let others = [NodeId::Coordinator(0), NodeId::Shard(0)];
    fixture.supervisor.kill_node(stopped).unwrap();
    fixture.supervisor.kill_nodes(others).unwrap();
    fixture.supervisor.start_nodes(others).unwrap();
    fixture.supervisor.start_node(lagging).unwrap();
    let cause = "nothing was changed: state-0-0 is not known to be stopped";
    assert_refused(&mut fixture.create_command("recover --yes"), cause);
    fixture.supervisor.resume_node(paused).unwrap();
    fixture.supervisor.start_node(stopped).unwrap();
    fixture.assert_height(8);
}

#[test]
fn client_and_unused_data_directory_of_the_old_history_are_refused() {
    let mut fixture = Fixture::create("dense", REPLICATED);
    let unused_files = fixture.stop_and_read_files(REPLICAS[2]);
    fixture.start_all_nodes();
    fixture.submit_prefix(4);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { fixture.open_client() });
    runtime.block_on(client.get_result(4)).unwrap();
    fixture.recover_without_replica(REPLICAS[2]);
    let result = runtime.block_on(client.get_result(4));
    assert!(
        matches!(result, Err(ClientError::Api(ApiError::OtherHistory { .. }))),
        "{result:?}"
    );
    fixture.stop_and_replace_files(REPLICAS[2], &unused_files);
    fixture.assert_start_refused(REPLICAS[2], "history");
}

#[test]
fn up_follows_a_recovery_and_starts_the_excluded_replica_once_it_is_empty() {
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(4);
    for node in REPLICAS {
        fixture.wait_for_logged_header(node, 4);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let child = fixture.create_command("up").stdout(Stdio::null()).spawn();
    let mut up = Process(child.unwrap());
    fixture.wait_until_healthy();
    fixture.interrupt_recovery(&REPLICAS[..2], 0);
    fixture.recover_cluster("--exclude state-0-2");
    fixture.submit_prefix(6);
    let directory = fixture.cluster.get_data_directory(REPLICAS[2]);
    fs::rename(directory, fixture.directory.path().join("old-data")).unwrap();
    fixture.wait_until_healthy();
    assert_eq!(up.0.try_wait().unwrap(), None);
}

#[test]
fn up_restarts_the_parent_of_a_split_once_it_is_empty() {
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(4);
    // The children's hosts do not run, so the split stays in progress.
    fixture.change_cluster("split --hosts 127.0.0.2,127.0.0.3,127.0.0.4");
    fixture.wait_for_logged_header(REPLICAS[0], 4);
    fixture
        .supervisor
        .kill_nodes(REPLICAS[1..].to_vec())
        .unwrap();
    fixture.recover_cluster("--accept-data-loss");
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let log_path = fixture.directory.path().join("up.log");
    let mut command = fixture.create_command("up --host 127.0.0.1");
    let _up = Process(
        command
            .stderr(fs::File::create(&log_path).unwrap())
            .spawn()
            .unwrap(),
    );
    wait_until("the absent parents have exited", || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.matches("a leaving replica exited").count() == 2
    });
    for &node in &REPLICAS[1..] {
        let directory = fixture.cluster.get_data_directory(node);
        fs::rename(directory, fixture.directory.path().join(node.to_string())).unwrap();
    }
    wait_until("the parent has copied a state", || {
        fixture.read_metric(REPLICAS[2], "committed_height") == Some(4)
    });
}

#[test]
fn recover_names_a_detached_child_of_a_split() {
    let fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(3);
    // The other children do not run, so the split stays in progress.
    run_successfully(&mut fixture.create_command("cluster split"));
    let child = name_replica(0, 1000);
    let _process = start_node_from(&fixture.cluster.directory, child);
    let evidence = fixture.run_step(child, &RecoveryRequest::GetEvidence, |it| {
        it.voting_status != VotingStatus::Loading
    });
    let incarnation = evidence.incarnation;
    let step = RecoveryRequest::Detach { incarnation };
    fixture.run_step(child, &step, |it| it.is_detached);
    let mut recover = fixture.create_command("recover --yes");
    assert_refused(&mut recover, "restart state-0-1000");
}

/// It could otherwise copy the old history until its host gets the bundle, and exit with it.
#[test]
fn recovery_detaches_an_empty_replica_that_it_does_not_name() {
    let host = format!("127.{}.0.1", rand::random_range(1..255));
    let layout = format!("--shards 1 --partitions 2 --replicas 3 --hosts {host}");
    let fixture = Fixture::create("dense", &layout);
    let bundle = fixture.cluster.directory.join("bundles/hosts").join(host);
    let copy = fixture.directory.path().join("host");
    run_successfully(Command::new("cp").arg("-a").arg(&bundle).arg(&copy));
    let empty_node = name_replica(1, 2);
    fs::remove_dir_all(copy.join("data").join(empty_node.to_string())).unwrap();
    // Without a coordinator, the empty replica starts no copy.
    let mut nodes = fixture.read_config().list_state_nodes();
    nodes.retain(|&node| node != REPLICAS[2]);
    let _processes = Vec::from_iter(nodes.iter().map(|&it| start_node_from(&copy, it)));
    for node in nodes {
        fixture.run_step(node, &RecoveryRequest::GetEvidence, |_| true);
    }
    let output = run_successfully(&mut fixture.create_command("recover --yes"));
    let output = String::from_utf8_lossy(&output);
    assert!(output.contains("directories: state-0-2.\n"), "{output}");
    let evidence = fixture.send_step(empty_node, &RecoveryRequest::GetEvidence);
    assert!(evidence.is_some_and(|it| it.is_detached && it.headers.is_empty()));
}
