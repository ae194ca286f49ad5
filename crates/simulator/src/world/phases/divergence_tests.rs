//! A divergence that a client was told of outlasts every restart (C8).

use std::sync::Arc;

use kiroa_protocol::{Body, Frame, Message};
use kiroa_types::{Divergence, Partitioning, Topology};

use super::*;
use crate::{
    DiskOutcome, FaultKind, Scenario,
    unexpected::{UnexpectedMessage, alter_duplicate},
    world::NodeInput,
};

impl World<'_> {
    /// Follows one output with another shard's copy that differs, as a defective backup's would.
    /// Returns after the replica has handled both.
    fn inject_different_output(&mut self) -> CheckResult {
        loop {
            let (time, event) = self.queue.pop_event().unwrap();
            let copy = match &event {
                Event::Input {
                    node,
                    input: NodeInput::Frame { sender, bytes, .. },
                    ..
                } if let Some(Message::Session(envelope)) =
                    Frame::decode(bytes).unwrap().message
                    && let (_, Body::Output(_)) = envelope.inspect_content()
                    && let NodeId::Shard(shard) = self.nodes[*sender].id =>
                {
                    let ends = (NodeId::Shard(shard ^ 1), self.nodes[*node].id);
                    Some(alter_duplicate(ends, &envelope))
                }
                _ => None,
            };
            self.queue.push_event(time, event);
            let Some(copy) = copy else {
                self.handle_next_event()?;
                continue;
            };
            self.inject_message(time + millis(1) / 100, copy)?;
            return self.run_for(millis(1));
        }
    }

    /// Returns a divergence that a majority of some partition would have after a power loss.
    fn find_durable_divergence(&self) -> Option<Divergence> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (&node, replica) in &self.checker.replicas {
            let disk = Arc::new(replica.disk.copy_synced_contents());
            let cluster_id = self.checker.build_identity(node).cluster_id;
            let stored = kiroa_storage::read_divergence(disk, cluster_id).unwrap();
            (copies.entry(get_partition(node)).or_default()).extend(stored);
        }
        let majority = usize::from(self.scenario.topology.replica_count) / 2 + 1;
        let copies = copies.into_values().find(|it| it.len() >= majority)?;
        copies.into_iter().max_by_key(|it| it.height)
    }

    fn crash_nodes(&mut self, nodes: impl Into<NodeSet>, outcome: DiskOutcome) -> CheckResult {
        let downtime = self.random.draw_delay(millis(500));
        let fault = Fault::new(Duration::ZERO, downtime, nodes, FaultKind::Crash(outcome));
        self.start_fault(&fault, None)
    }

    fn check_divergence_survives(&mut self) -> CheckResult {
        self.initialize_cluster()?;
        self.wait_for_commits(3, "before the divergence")?;
        self.checker.is_divergence_injected = true;
        (self.network.noise.loss, self.network.noise.reordering) = (0.02, 0.05);
        while self.checker.coverage.get_count("stop.divergence") == 0 {
            self.inject_different_output()?;
            self.run_for(millis(10))?;
        }
        if self.random.draw_bool(0.5) {
            self.crash_nodes(NodeSet::ActiveCoordinator, DiskOutcome::Intact)?;
        }
        let is_reported = |world: &Self| world.checker.coverage.get_count("error.divergence") > 0;
        assert!(self.run_until(self.scenario.progress_timeout, is_reported)?);
        let divergence = self.find_durable_divergence().expect("a majority has it");
        let committed_height = self.checker.get_committed_version().height;
        let max_height = committed_height.max(divergence.height - 1);
        self.network.heal_faults();
        for nodes in [NodeSet::ActiveCoordinator, NodeSet::All, NodeSet::All] {
            self.crash_nodes(nodes, DiskOutcome::PowerLoss)?;
            self.run_for(millis(3000))?;
            assert!(self.checker.get_committed_version().height <= max_height);
            self.check_problem("results disagree")?;
        }
        // The operator can go back to the height below the divergence.
        let status = self.client.status.as_ref().unwrap();
        assert!(status.committed.version.height >= committed_height.min(divergence.height - 1));
        Ok(())
    }
}

/// Protocol 6 has no message that would make a replica store what only the leader knows.
#[test]
#[should_panic(expected = "known issue: the disputed height commits after a restart")]
fn c8_divergence_that_the_leader_finds_outlasts_a_restart_before_the_upgrade_is_finalized() {
    let topology = Topology {
        coordinator_count: 1,
        shard_count: 2,
        partitioning: Partitioning::new(1).unwrap(),
        replica_count: 3,
    };
    let mut scenario = Scenario::new(0, topology);
    scenario.finalization_time = Duration::from_secs(3600);
    let mut world = World::new(&scenario, None);
    world.initialize_cluster().unwrap();
    world.wait_for_commits(3, "before the divergence").unwrap();
    world.checker.is_divergence_injected = true;
    let height = world.checker.get_committed_version().height + 1;
    // The leader records this like a find of its own, with no replica as a holder.
    let report = UnexpectedMessage {
        from: NodeId::State {
            partition: 0,
            replica: 0,
        },
        to: NodeId::Coordinator(0),
        message: Message::Divergence(Divergence {
            height,
            detail: "test".to_owned(),
        }),
        counter: "unexpected.altered_duplicate",
    };
    world.inject_message(world.now, report).unwrap();
    world.run_for(millis(1000)).unwrap();
    world.check_problem("results disagree").unwrap();
    let max_height = world.checker.get_committed_version().height;
    world
        .crash_nodes(NodeSet::All, DiskOutcome::Intact)
        .unwrap();
    world.run_for(millis(3000)).unwrap();
    assert!(
        world.checker.get_committed_version().height <= max_height,
        "known issue: the disputed height commits after a restart"
    );
}

#[test]
fn c8_no_restart_commits_a_disputed_height() {
    for seed in 0..120 {
        let topology = Topology {
            coordinator_count: 1 + (seed % 2) as u16,
            shard_count: 2,
            partitioning: Partitioning::new(1 << (seed / 2 % 2)).unwrap(),
            replica_count: [1, 3, 3][seed as usize % 3],
        };
        let scenario = Scenario::new(seed, topology);
        let result = World::new(&scenario, None).check_divergence_survives();
        assert_eq!(result, Ok(()), "seed {seed}");
    }
}
