//! Replicas that answer heartbeats while their reads, their catch-up or their load hang.

use kiroa_protocol::JobClass;
use kiroa_types::NodeId;

use super::{Phase, Scenario};
use crate::{
    DiskOutcome, Fault, FaultKind, NodeSet,
    random::{Random, millis},
};

impl Scenario {
    /// Appends to some scenarios with three replicas a phase in which one of them stalls. A second one
    /// then restarts, after which blocks commit only if the first was demoted.
    pub(super) fn draw_stalled_replica(&mut self, random: &mut Random) {
        // A phase with its own interval may have changed the replicas.
        let is_eligible = self.topology.replica_count == 3
            && self.phases.iter().all(|it| it.client_interval.is_none());
        if !is_eligible || !random.draw_bool(0.08) {
            return;
        }
        let mut indexes = [0, 1, 2];
        random.shuffle_items(&mut indexes);
        let [stalled, restarted, _] = indexes.map(|replica| {
            let partitions = 0..self.topology.partitioning.partition_count();
            NodeSet::List(Vec::from_iter(
                partitions.map(|partition| NodeId::State { partition, replica }),
            ))
        });
        let stall_class = |class| {
            let kind = FaultKind::StallJobs(Some(class));
            Fault::new(millis(0), Fault::WHOLE_PHASE, stalled.clone(), kind)
        };
        let restart_nodes = |time, nodes| {
            let kind = FaultKind::Crash(DiskOutcome::Intact);
            Fault::new(millis(time), millis(20), nodes, kind)
        };
        let mut faults = vec![
            stall_class(JobClass::Background),
            restart_nodes(5000, restarted),
        ];
        match random.draw_bool(0.5) {
            // Staging and hashing read a paged store too. The log keeps working.
            true => {
                faults.extend([JobClass::Disk { height: 0 }, JobClass::Critical].map(stall_class))
            }
            false => faults.push(restart_nodes(1, stalled.clone())),
        }
        self.phases.push(Phase {
            duration: millis(5100),
            required_block_count: 4,
            client_interval: Some(millis(300)),
            faults,
            ..Phase::default()
        });
    }
}
