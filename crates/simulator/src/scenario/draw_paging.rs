//! Memory limits that put the records on disk, and the faults of their reads.

use kiroa_protocol::JobClass;
use kiroa_types::NodeId;

use super::{Phase, Scenario, Workload};
use crate::{
    Fault, FaultKind, NodeSet,
    random::{Random, millis},
};

/// With fewer records, the index of a paged store is no smaller than the records.
const RECORDS_PER_PARTITION: u64 = 300;
/// With these memory limits all stripes are paged, some are, or the first is as the state grows.
const BYTES_PER_RECORD: [u64; 4] = [32, 32, 56, 72];

impl Scenario {
    /// Gives half of the scenarios a memory limit at which some or all stripes are paged.
    pub(super) fn draw_paging(&mut self, random: &mut Random) {
        let Workload::Generated(traffic) = &mut self.workload else {
            return;
        };
        if random.draw_bool(0.5) {
            return;
        }
        let partition_count = self.topology.partitioning.partition_count();
        traffic.idle_account_count = RECORDS_PER_PARTITION * u64::from(partition_count);
        // An active account has two balances, and soon a nonce.
        let active_count = 3 * traffic.account_count as u64 / u64::from(partition_count);
        let storage = &mut self.options.replica.storage;
        storage.memory_bytes =
            (RECORDS_PER_PARTITION + active_count) * random.choose_item(&BYTES_PER_RECORD);
        // Each segment has a fixed cost in the index, so there must be few of them.
        storage.segment_count = storage.segment_count.or(Some(8));
        storage.max_piece_bytes = 2 << 10;
        let replicas = Vec::from_iter(self.topology.list_state_nodes());
        for phase in &mut self.phases {
            // Only a phase that promises no progress may have a fault on any replica.
            let is_arbitrary = phase.latency_limit.is_none() && phase.required_block_count == 0;
            if is_arbitrary && !phase.faults.is_empty() {
                for _ in 0..random.choose_item(&[0, 1, 3, 8]) {
                    let fault = draw_read_fault(random, phase, &replicas);
                    phase.faults.push(fault);
                }
            }
        }
    }
}

fn draw_read_fault(random: &mut Random, phase: &Phase, replicas: &[NodeId]) -> Fault {
    let class = JobClass::Disk { height: 0 };
    let kind = match random.draw_index(6) {
        0 => FaultKind::StallJobs(Some(class)),
        1 => FaultKind::DelayJobs(class, random.draw_log_uniform(millis(1), millis(300))),
        2 | 3 => FaultKind::FailSegmentReads,
        _ => FaultKind::CorruptSegment,
    };
    let nodes = match random.draw_bool(0.2) {
        true => NodeSet::Replicas,
        false => random.choose_item(replicas).into(),
    };
    let duration = random.draw_log_uniform(millis(5), millis(2500));
    Fault::new(random.draw_delay(phase.duration), duration, nodes, kind)
}
