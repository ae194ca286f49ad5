//! A state node's share of the memory of its host or container, and its division.

use std::{fs, path::Path};

use kiroa_types::NodeId;
use sysinfo::System;

/// Returns the memory of the host, or the limit of this process's control group if that is less.
pub(crate) fn measure_host_memory() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit_bytes = find_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships);
    system.total_memory().min(limit_bytes.unwrap_or(u64::MAX))
}

/// Returns the lowest limit of the groups in `memberships`, the text of `/proc/PID/cgroup`, and of their
/// ancestors. A container may have its own group at the root of the mount, and no other directory.
fn find_cgroup_limit(mount_directory: &Path, memberships: &str) -> Option<u64> {
    let mut paths = Vec::new();
    for line in memberships.lines() {
        let mut fields = line.splitn(3, ':').skip(1);
        let (controllers, group) = fields.next().zip(fields.next())?;
        let file_names: &[_] = match controllers {
            "" => &["memory.max", "memory.high"],
            _ if controllers.split(',').any(|it| it == "memory") => &["memory.limit_in_bytes"],
            _ => continue,
        };
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            let directory = mount_directory.join(controllers).join(ancestor);
            paths.extend(file_names.iter().map(|name| directory.join(name)));
        }
    }
    let read_limit = |path| fs::read_to_string(path).ok()?.trim().parse().ok();
    paths.iter().filter_map(read_limit).min()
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
    /// The buffers, and the half of `version_bytes` that the retained versions yield.
    pub(crate) pool_bytes: u64,
    /// Uncommitted blocks, of whose memory about half is in the pool. It is at most half of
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
        let pool_bytes = buffer_bytes + version_bytes / 2;
        Self {
            version_bytes,
            pool_bytes,
            pending_bytes: (total_bytes / 16 * 3)
                .min(store_bytes / 2)
                .min(2 * pool_bytes),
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
            (224, [28, 42, 4, 8]),
            (1024, [128, 192, 192, 608]),
            (16_384, [512, 1280, 2560, 14_688]),
        ] {
            let budget = MemoryBudget::new(total_mib << 20, 512 << 20);
            assert_eq!(
                [
                    budget.version_bytes,
                    budget.pool_bytes,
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
    fn lowest_limit_of_the_control_group_and_its_ancestors_applies() {
        let (v1, v2) = ("5:cpu:/a\n4:memory:/a/b\n0::/a/b\n", "0::/a/b\n");
        for (memberships, path, expected) in [
            (v1, "memory/a/b/memory.limit_in_bytes", Some(700)),
            (v1, "memory/memory.limit_in_bytes", Some(700)),
            (v2, "a/b/memory.high", Some(700)),
            (v2, "a/memory.max", Some(700)),
            (v2, "memory.max", Some(700)),
            (v2, "a/c/memory.max", None),
        ] {
            let directory = tempfile::tempdir().unwrap();
            for (path, content) in [("a/b/memory.max", "max\n"), (path, "700\n")] {
                let path = directory.path().join(path);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, content).unwrap();
            }
            let limit = find_cgroup_limit(directory.path(), memberships);
            assert_eq!(limit, expected, "{path}");
        }
    }

    #[test]
    fn measured_memory_is_positive_and_at_most_that_of_the_host() {
        let text = std::fs::read_to_string("/proc/meminfo").unwrap();
        let total_kib: u64 = text.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!((1..=total_kib << 10).contains(&measure_host_memory()));
    }
}
