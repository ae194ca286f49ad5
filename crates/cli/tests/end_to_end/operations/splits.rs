//! "Split the partitions" of docs/operations.md.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt};

use kiroa_client::{ApiError, ClientError};
use kiroa_types::NodeId;

use super::deployment::Deployment;
use crate::{
    feed::assert_reference_states,
    fixture::{Fixture, assert_refused, parse_lines, run_successfully, wait_until},
    uploads::start_cluster_with_accounts,
};

const FEED: &str = "--set storage.is_feed_enabled=true";
const BLOCKS: &str = "--workload uniform --transactions 40";

const fn name_replica(partition: u16, replica: u16) -> NodeId {
    NodeId::State { partition, replica }
}

impl Fixture {
    /// Runs `action` while the vector's blocks commit, each with the expected result. The last ones
    /// commit afterwards.
    fn run_under_load(&mut self, action: impl FnOnce(&mut Self)) {
        let (mut submit, blocks) = (self.start_piped_submit(), self.vector.blocks.clone());
        let is_finished = AtomicBool::new(false);
        let lines = thread::scope(|scope| {
            let load = scope.spawn(|| {
                let commit_block = |(index, block): (usize, &kiroa_types::Block)| {
                    thread::sleep(Duration::from_millis(if is_finished.load(Relaxed) {
                        0
                    } else {
                        50
                    }));
                    wait_until("the action ends", || {
                        index + 5 < blocks.len() || is_finished.load(Relaxed)
                    });
                    submit.write_bytes(block.as_bytes());
                    submit.read_line()
                };
                Vec::from_iter(blocks.iter().enumerate().map(commit_block))
            });
            action(self);
            is_finished.store(true, Relaxed);
            load.join().unwrap()
        });
        (1..)
            .zip(&lines)
            .for_each(|(height, line)| self.vector.assert_line(line, height));
    }

    fn has_logged(&self, node: NodeId, text: &str) -> bool {
        let path = self.supervisor.get_log_path(node).unwrap();
        fs::read_to_string(path).is_ok_and(|log| log.contains(text))
    }

    /// Asserts that an export with `arguments` has the root of `height`.
    #[track_caller]
    fn assert_export(&self, arguments: &str, height: usize) {
        let path = self
            .directory
            .path()
            .join(format!("{}.snapshot", rand::random::<u64>()));
        let mut command =
            crate::fixture::create_command(&format!("snapshot export --json {arguments}"));
        command
            .arg("--dir")
            .arg(&self.cluster.directory)
            .arg("--file")
            .arg(path);
        let summary = parse_lines(&run_successfully(&mut command)).remove(0);
        assert_eq!(
            summary["state_root"],
            self.vector.expected[height]["state_root"]
        );
    }
}

#[test]
fn partitions_split_onto_the_same_hosts_and_onto_new_ones_while_a_host_is_lost_p1() {
    let mut deployment = Deployment::start();
    let names = deployment.run_command("cluster split");
    assert_eq!(names.lines().count(), 6);
    deployment.publish_revision();
    deployment.distribute_bundles(|_| true);

    let hosts = [4, 5, 6]
        .map(|index| deployment.format_host(index))
        .join(",");
    deployment.run_command(&format!("cluster split --partitions 4 --hosts {hosts}"));
    deployment.distribute_bundles(|_| true);
    deployment.destroy_host(1);
    let [lost_host, new_host] = [1, 7].map(|index| deployment.format_host(index));
    deployment.run_command(&format!("cluster replace-host {lost_host} {new_host}"));
    (4..=7).for_each(|index| deployment.install_host(index));
    deployment.publish_revision();

    let config = &deployment.fixture.cluster.config;
    assert_eq!(
        (config.targets.len(), config.list_state_nodes().len()),
        (4, 12)
    );
    deployment.destroy_host(4);
    deployment.wait_for_commits();
    deployment.verify_results();
}

#[test]
fn split_completes_after_a_kill_of_the_leader_a_parent_or_a_child_at_each_step_p3() {
    let steps = [
        "admitting a replica node=state-1-1000",
        "sealing the partitions",
    ];
    for (step, replica) in steps.into_iter().flat_map(|step| {
        [None, Some(name_replica(0, 0)), Some(name_replica(1, 1000))].map(|it| (step, it))
    }) {
        let layout = "--coordinators 2 --shards 1 --partitions 1 --replicas 3";
        let mut fixture = start_cluster_with_accounts(2000, 100, BLOCKS, layout);
        fixture.run_under_load(|fixture| {
            let leader = fixture.find_active_coordinator();
            let children = fixture.change_cluster("split");
            fixture.supervisor.start_nodes(children).unwrap();
            wait_until(step, || {
                (0..2).any(|it| fixture.has_logged(NodeId::Coordinator(it), step))
            });
            let victim = replica.unwrap_or(leader);
            fixture.supervisor.kill_node(victim).unwrap();
            // The parent is lost for good.
            if !fixture.cluster.config.is_parent(victim) {
                fixture.supervisor.start_node(victim).unwrap();
            }
            fixture.wait_for_change();
        });
    }
}

#[test]
fn split_completes_after_a_kill_of_every_node_at_the_seal_p3() {
    let layout = "--coordinators 1 --shards 1 --partitions 2 --replicas 1";
    let mut fixture = start_cluster_with_accounts(2000, 100, BLOCKS, layout);
    fixture.run_under_load(|fixture| {
        let children = fixture.change_cluster("split");
        fixture.supervisor.start_nodes(children).unwrap();
        wait_until("the seal", || {
            fixture.has_logged(NodeId::Coordinator(0), "sealing the partitions")
        });
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        fixture
            .supervisor
            .start_nodes(fixture.list_nodes())
            .unwrap();
        fixture.wait_for_change();
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_receipts_proofs_and_exports_span_two_splits_and_a_restart() {
    let layout = format!("--coordinators 1 --shards 2 --partitions 1 --replicas 3 {FEED}");
    let mut fixture = start_cluster_with_accounts(2000, 40, BLOCKS, &layout);
    let client = fixture.open_client();
    let subscriber = tokio::spawn(client.stream_changes(1).take(40).try_collect::<Vec<_>>());
    tokio::task::block_in_place(|| {
        fixture.submit_prefix(10);
        let children = fixture.change_cluster("split");
        // The parents answer until the children have taken over.
        fixture.submit_prefix(15);
        fixture.assert_export("", 15);
        fixture.supervisor.start_nodes(children).unwrap();
        fixture.wait_for_change();
        fixture.submit_prefix(25);
        fixture.complete_change("split");
        fixture.restart_every_node();
        run_successfully(&mut fixture.create_command("get config --height 25"));
        // Each resubmission returns the retained receipts.
        fixture.submit_prefix(40);
        fixture.assert_export("", 40);
        fixture.assert_export("--height 5", 5);
    });
    let blocks = subscriber.await.unwrap().unwrap();
    assert_reference_states(&fixture, &blocks);
    let replayed: Vec<_> = client
        .stream_changes(1)
        .take(40)
        .try_collect()
        .await
        .unwrap();
    assert!(replayed == blocks);
    for block in &blocks {
        let result = client
            .get_result(block.header.version.height)
            .await
            .unwrap();
        assert_eq!(result.receipts.as_ref(), Some(&block.receipts));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retained_heights_have_proofs_and_roots_after_a_split_or_the_move_of_a_sole_replica() {
    let layout = "--coordinators 1 --shards 1 --partitions 1 --replicas 1 \
                  --set replica.retained_version_count=4";
    let mut fixture = start_cluster_with_accounts(2000, 12, BLOCKS, layout);
    tokio::task::block_in_place(|| {
        fixture.submit_prefix(12);
        for change in ["move state-0-0", "split"] {
            fixture.complete_change(change);
            let create_query = |height: usize| {
                let root = fixture.vector.expected[height]["state_root"]
                    .as_str()
                    .unwrap();
                fixture.create_command(&format!(
                    "get config --height {height} --trusted-root {root}"
                ))
            };
            for height in [11, 8] {
                run_successfully(&mut create_query(height));
            }
            assert_refused(&mut create_query(7), "retained");
        }
        fixture.assert_export("--height 3 --split --partition 1", 3);
    });
    let (client, child) = (fixture.open_client(), name_replica(0, 1000));
    assert_eq!(client.get_subtree_root(child, 9).await.unwrap().0.height, 9);
    let result = client.get_subtree_root(child, 7).await;
    assert!(
        matches!(
            result,
            Err(ClientError::Api(ApiError::NotRetained { height: 7 }))
        ),
        "{result:?}"
    );
}

#[test]
fn paged_partition_splits_under_load_and_its_children_restart_p1() {
    // The smallest setting leaves the store 8 MiB, and each half takes 13 MB in memory.
    let layout = "--coordinators 1 --shards 1 --partitions 1 --replicas 1 --set storage.memory_bytes=234881024";
    let mut fixture = start_cluster_with_accounts(400_000, 100, BLOCKS, layout);
    fixture.run_under_load(|fixture| fixture.complete_change("split"));
    for partition in [0, 1] {
        wait_until("the child has read cold keys", || {
            fixture.read_metric(name_replica(partition, 1000), "bucket_reads") > Some(0)
        });
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(100);
    run_successfully(&mut fixture.create_command("get config"));
    fixture.assert_export("", 100);
}

#[test]
fn parents_that_lose_their_majority_are_recovered_and_then_split() {
    let mut fixture = Fixture::start(
        "tiny",
        "--coordinators 1 --shards 1 --partitions 1 --replicas 3",
    );
    fixture.submit_prefix(3);
    let children = fixture.change_cluster("split");
    // The split waits for the first child.
    let (learners, last_learner) = (&children[1..], children[5]);
    fixture.supervisor.start_nodes(learners.to_vec()).unwrap();
    wait_until("a child has a state", || {
        fixture.read_metric(last_learner, "committed_height") == Some(3)
    });
    fixture
        .supervisor
        .kill_nodes([name_replica(0, 1), name_replica(0, 2)])
        .unwrap();
    run_successfully(&mut fixture.create_command("recover --yes"));
    fixture.submit_prefix(5);
    fixture.supervisor.kill_nodes(learners.to_vec()).unwrap();
    for &node in learners {
        fs::remove_dir_all(fixture.cluster.get_data_directory(node)).unwrap();
    }
    fixture.supervisor.start_nodes(children).unwrap();
    fixture.wait_for_change();
    fixture.submit_prefix(7);
}

#[test]
fn split_is_repeatable_and_excludes_other_changes_of_the_replicas() {
    let mut fixture = Fixture::start(
        "tiny",
        "--coordinators 1 --shards 1 --partitions 1 --replicas 1",
    );
    let assert_refusal = |fixture: &Fixture, arguments: &str, cause: &str| {
        assert_refused(
            &mut fixture.create_command(&format!("cluster {arguments}")),
            cause,
        );
    };
    assert_refusal(&fixture, "split --partitions 4", "--partitions must be 2");
    let successor = fixture.change_cluster("move state-0-0");
    assert_refusal(&fixture, "split", "the replicas are changing");
    fixture.supervisor.start_nodes(successor).unwrap();
    fixture.wait_for_change();

    let children = fixture.change_cluster("split");
    assert_eq!(children, [name_replica(0, 1000), name_replica(1, 1000)]);
    assert_eq!(fixture.change_cluster("split"), children);
    assert_refusal(&fixture, "set-replicas 3", "a split is in progress");
    assert_refusal(
        &fixture,
        "move state-0-1",
        "leaves when the split is complete",
    );
    assert_refusal(&fixture, "wait --timeout 1s", "state-1-1000");
    // A child whose host is lost is moved like any replica.
    assert_eq!(
        fixture.change_cluster("move state-1-1000"),
        [name_replica(1, 1001)]
    );
    fixture
        .supervisor
        .start_nodes([children[0], name_replica(1, 1001)])
        .unwrap();
    fixture.wait_for_change();
    assert_eq!(fixture.change_cluster("split --partitions 2").len(), 2);
    fixture.submit_prefix(3);
}
