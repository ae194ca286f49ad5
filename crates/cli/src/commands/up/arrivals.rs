//! Decides when the data directory of a sole replica that moves to this host has arrived.
//!
//! A start in the middle of a copy would cut the log. The copy has ended if it equals the inventory
//! of the old process, or if the operator has renamed it into position.

use std::{
    collections::BTreeMap,
    io,
    mem::MaybeUninit,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use kiroa_config::Cluster;
use kiroa_storage::{FileDisk, check_inventory, has_manifest};
use kiroa_types::NodeId;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

pub(super) struct Arrivals {
    cluster_directory: PathBuf,
    /// Reports the changes to the entries of `data`.
    watch: Option<OwnedFd>,
    /// The replicas whose directory was last changed by a rename.
    renamed_nodes: Vec<NodeId>,
    /// Each replica's `move_count` at its last start.
    move_counts: BTreeMap<NodeId, u32>,
}

fn watch_entries(directory: &Path) -> io::Result<OwnedFd> {
    let watch = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    let changes = WatchFlags::MOVE | WatchFlags::CREATE | WatchFlags::DELETE;
    inotify::add_watch(&watch, directory, changes)?;
    Ok(watch)
}

impl Arrivals {
    /// Returns `None` unless `cluster` has one replica for each partition.
    pub(super) fn new(cluster: &Cluster) -> Option<Self> {
        let topology = Some(cluster.config.topology).filter(|it| it.replica_count == 1)?;
        let directory = cluster.get_data_directory(topology.list_state_nodes().next()?);
        let watch = watch_entries(directory.parent()?).inspect_err(
            |error| tracing::warn!(%error, "cannot watch for the renames of data directories"),
        );
        let get_entry = |node| (node, cluster.config.get_move_count(node));
        Some(Self {
            cluster_directory: cluster.directory.clone(),
            watch: watch.ok(),
            renamed_nodes: Vec::new(),
            move_counts: topology.list_state_nodes().map(get_entry).collect(),
        })
    }

    /// Reads the pending changes to the entries of `data`.
    pub(super) fn read_changes(&mut self) {
        let Some(watch) = &self.watch else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(watch, &mut buffer);
        while let Ok(event) = reader.next() {
            let node = (event.file_name()).and_then(|name| name.to_str().ok()?.parse().ok());
            self.renamed_nodes.retain(|&other| Some(other) != node);
            if event.events().contains(ReadFlags::MOVED_TO) {
                self.renamed_nodes.extend(node);
            }
        }
    }

    /// Forgets the rename of the directory of `node`, which has left this host.
    pub(super) fn record_departure(&mut self, node: NodeId) {
        self.renamed_nodes.retain(|&other| other != node);
    }

    /// Fails if `node` has moved, and its directory may still be arriving.
    pub(super) fn check_arrival(&mut self, node: NodeId) -> Result<()> {
        // The node reports a directory that cannot be read.
        let Ok(cluster) = Cluster::open(&self.cluster_directory) else {
            return Ok(());
        };
        let move_count = cluster.config.get_move_count(node);
        let has_moved = (self.move_counts.get(&node)).is_some_and(|&count| count != move_count)
            || cluster.has_unrecorded_move(node)?;
        // Behind NAT, recovery removes the inventory before the node records its move.
        let is_verified = cluster.is_copy_verified(node).unwrap_or(false);
        if has_moved && !is_verified && !self.renamed_nodes.contains(&node) {
            let directory = cluster.get_data_directory(node);
            ensure!(
                has_manifest(&directory)
                    && check_inventory(Arc::new(FileDisk::open(&directory)?), None)?,
                "{} has no state or no file `inventory`; run `kiroa cluster --dir DIRECTORY release \
                 {node}` on the old host if the original has none, and copy that directory",
                directory.display()
            );
        }
        self.move_counts.insert(node, move_count);
        Ok(())
    }
}
