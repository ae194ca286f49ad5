//! A state node's share of the memory of its host or container.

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
    fn measured_memory_is_positive_and_at_most_that_of_the_host() {
        let text = std::fs::read_to_string("/proc/meminfo").unwrap();
        let total_kib: u64 = text.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!((1..=total_kib << 10).contains(&measure_host_memory()));
    }
}
