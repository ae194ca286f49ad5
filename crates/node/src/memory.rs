//! A state node's share of the memory of its host or container, and its division.

use kiroa_types::NodeId;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Returns the memory of the host, or the limit of this process's control group if that is less.
pub(crate) fn measure_host_memory() -> u64 {
    let (mut system, pid) = (System::new(), Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(
        ProcessesToUpdate::Some(&[pid]),
        false,
        ProcessRefreshKind::nothing().without_tasks(),
    );
    let limits = system
        .process(pid)
        .and_then(|process| process.cgroup_limits());
    limits.map_or(system.total_memory(), |limits| limits.total_memory)
}

/// Divides `host_bytes` equally among the state nodes in `host_nodes`. The other nodes need far less
/// memory, so together they count as one more.
pub(crate) fn compute_memory_share(host_bytes: u64, host_nodes: &[NodeId]) -> u64 {
    let is_state_node = |node: &&NodeId| matches!(node, NodeId::State { .. });
    let state_node_count = host_nodes.iter().filter(is_state_node).count();
    let share_count = state_node_count + usize::from(state_node_count < host_nodes.len());
    host_bytes / share_count.max(1) as u64
}

/// The memory of a state node without records: its program, threads and connections, and the pages
/// that the allocator has not returned yet. See `journal/cold-keys.md`.
const BASE_BYTES: u64 = 160 << 20;
/// The smallest `storage.memory_bytes`, which leaves the store 8 MiB.
pub(crate) const MIN_MEMORY_BYTES: u64 = 224 << 20;
/// Bound on the reserve for messages, merges and log batches.
const MAX_BUFFER_BYTES: u64 = 1 << 30;

/// The parts of `storage.memory_bytes` that have their own limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MemoryBudget {
    /// The retained versions and the uncommitted blocks.
    pub(crate) version_bytes: u64,
    /// Uncommitted blocks: half of the versions' eighth, and the buffers' eighth. It is at most half of
    /// `store_bytes`, whose cache must keep the buckets of those blocks until they are hashed.
    pub(crate) pending_bytes: u64,
    /// The records, indexes and caches.
    pub(crate) store_bytes: u64,
}

impl MemoryBudget {
    /// Leaves a quarter of `share_bytes` to the kernel and to other programs.
    pub(crate) fn compute_default(share_bytes: u64) -> u64 {
        MIN_MEMORY_BYTES.max(share_bytes / 4 * 3)
    }

    /// The versions and the buffers each get at most an eighth of `total_bytes`. The division is
    /// fixed, because records that leave the memory for a burst return only at the next start.
    pub(crate) fn new(total_bytes: u64, max_version_bytes: u64) -> Self {
        let version_bytes = max_version_bytes.min(total_bytes / 8);
        let buffer_bytes = MAX_BUFFER_BYTES.min(total_bytes / 8);
        let store_bytes = total_bytes - BASE_BYTES - version_bytes - buffer_bytes;
        Self {
            version_bytes,
            pending_bytes: (total_bytes / 16 * 3).min(store_bytes / 2),
            store_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_nodes_get_equal_shares_and_the_other_nodes_get_one_together() {
        let [first, second] = [0, 1].map(|replica| NodeId::State {
            partition: 0,
            replica,
        });
        let others = [NodeId::Coordinator(0), NodeId::Shard(0), NodeId::Shard(1)];
        assert_eq!(compute_memory_share(600, &[first]), 600);
        assert_eq!(compute_memory_share(600, &[first, second]), 300);
        let host_nodes = [&others[..], &[first, second]].concat();
        assert_eq!(compute_memory_share(600, &host_nodes), 200);
    }

    #[test]
    fn store_gets_what_the_versions_and_the_buffers_leave() {
        for (total_mib, expected_mib) in [
            (224, [28, 4, 8]),
            (1024, [128, 192, 608]),
            (16_384, [512, 3072, 14_688]),
        ] {
            let budget = MemoryBudget::new(total_mib << 20, 512 << 20);
            assert_eq!(
                [
                    budget.version_bytes,
                    budget.pending_bytes,
                    budget.store_bytes
                ]
                .map(|it| it >> 20),
                expected_mib
            );
        }
        assert_eq!(
            [0, 8 << 30].map(MemoryBudget::compute_default),
            [MIN_MEMORY_BYTES, 6 << 30]
        );
    }

    #[test]
    fn measured_memory_is_positive_and_at_most_that_of_the_host() {
        let text = std::fs::read_to_string("/proc/meminfo").unwrap();
        let total_kib: u64 = text.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!((1..=total_kib << 10).contains(&measure_host_memory()));
    }
}
