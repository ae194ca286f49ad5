//! Loading the disk.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use kiroa_protocol::RECENT_HEADER_COUNT;
use kiroa_storage::{
    CommittedHeader, DamagedDirectory, Disk, Identity, Opened, Recovered, ReplicaConfig, Storage,
    StorageError, TransferReceiver,
};
use kiroa_types::{GenesisSource, HistoryId, Rules};

use crate::{
    error::{ReplicaError, Result},
    read_failure::{ReadFailure, Redundancy, RepairBatch},
};

// A start that is refused for a damaged header changes no file, because recovery has checked it.
const _: () = assert!(RECENT_HEADER_COUNT as u64 <= kiroa_storage::REQUIRED_HEADER_COUNT);

/// A replica's data directory and what is needed to open it.
pub struct ReplicaDisk {
    /// The directory.
    pub disk: Arc<dyn Disk>,
    /// The cluster, partition and replica that own the directory.
    pub identity: Identity,
    /// The history that the cluster follows.
    pub history_id: HistoryId,
    /// Number of replicas with which each partition was created.
    pub initial_replica_count: u16,
    /// The rules of this program. The replica holds no block of other rules.
    pub rules: Rules,
    /// The cluster's protocol version, which selects the format of the directory.
    pub protocol_version: u16,
    /// The records of `identity.base`; needed only if the directory has a bootstrap marker.
    pub genesis: Option<Arc<dyn GenesisSource>>,
}

/// What a directory holds.
pub(crate) enum Loaded {
    /// The state and its recent committed headers.
    State(Box<Recovered>, Vec<CommittedHeader>),
    Empty(Box<TransferReceiver>),
    Unreadable(ReadFailure),
}

impl Loaded {
    /// Reads the recent headers of `recovered`, none of them below `base_height`.
    pub(crate) fn from_recovered(
        recovered: Recovered,
        base_height: u64,
    ) -> Result<Self, StorageError> {
        let end = recovered.committed.get_height().saturating_add(1);
        let start = end
            .saturating_sub(RECENT_HEADER_COUNT as u64)
            .max(base_height);
        let mut headers = recovered.storage.read_headers(start..end)?;
        // A read ends before a damaged header, and then this one fails.
        recovered
            .storage
            .read_headers(start + headers.len() as u64..end)?;
        // The stored root may be unknown.
        if let Some(last) = headers.last_mut() {
            *last = recovered.committed;
        }
        Ok(Self::State(recovered.into(), headers))
    }
}

/// The blocking operations that produce a [`Loaded`].
#[derive(Clone)]
pub(crate) struct Loader {
    disk: Arc<dyn Disk>,
    config: ReplicaConfig,
    options: kiroa_storage::Options,
    pub(crate) has_peers: bool,
    damage_count: Arc<AtomicU64>,
    disk_call_count: Arc<AtomicU64>,
}

impl Loader {
    pub(crate) fn new(disk: &ReplicaDisk, options: kiroa_storage::Options) -> Self {
        let disk_call_count = Arc::<AtomicU64>::default();
        Self {
            disk: kiroa_storage::count_disk_calls(disk.disk.clone(), disk_call_count.clone()),
            config: ReplicaConfig {
                identity: disk.identity,
                history_id: disk.history_id,
                initial_replica_count: disk.initial_replica_count,
                rules: disk.rules.clone(),
                protocol_version: disk.protocol_version,
            },
            options,
            has_peers: false,
            damage_count: Arc::default(),
            disk_call_count,
        }
    }

    pub(crate) fn count_disk_calls(&self) -> u64 {
        self.disk_call_count.load(Ordering::Relaxed)
    }

    /// Returns how often this loader or a clone has repaired damaged files or moved them aside.
    pub(crate) fn count_found_damage(&self) -> u64 {
        self.damage_count.load(Ordering::Relaxed)
    }

    fn open_directory(&self, genesis: Option<&dyn GenesisSource>) -> Result<Loaded, StorageError> {
        self.convert_opened(kiroa_storage::open(
            self.disk.clone(),
            &self.config,
            &self.options,
            genesis,
        )?)
    }

    pub(crate) fn convert_recovered(&self, recovered: Recovered) -> Result<Loaded, StorageError> {
        Loaded::from_recovered(recovered, self.config.identity.base.version.height)
    }

    fn convert_opened(&self, opened: Opened) -> Result<Loaded, StorageError> {
        match opened {
            Opened::Recovered(recovered) => self.convert_recovered(*recovered),
            Opened::Empty(receiver) => Ok(Loaded::Empty(receiver)),
        }
    }

    /// Opens the directory. If it is unreadable, moves its files aside only if `redundancy` permits.
    pub(crate) fn load_directory(
        &self,
        genesis: Option<Arc<dyn GenesisSource>>,
        redundancy: Redundancy,
    ) -> Result<Loaded> {
        let loaded = match self.open_directory(genesis.as_deref()) {
            Err(error) if error.is_damage() && !self.has_peers => {
                return Err(ReplicaError::DamagedWithoutPeer(error));
            }
            Err(error) if error.is_unreadable() => {
                if !redundancy.permits_quarantine(&error) {
                    tracing::error!(%error, "keeping the unreadable files unless the other replicas hold every committed block (see docs/operations.md)");
                    let may_be_sole_voter =
                        kiroa_storage::may_be_sole_voter(self.disk.clone(), &self.config)?;
                    let failure = ReadFailure::new(error, genesis, may_be_sole_voter);
                    return Ok(Loaded::Unreadable(failure));
                }
                tracing::error!(%error, "moving the damaged files aside to copy a peer's state");
                self.damage_count.fetch_add(1, Ordering::Relaxed);
                kiroa_storage::quarantine_damaged_files(self.disk.clone())?;
                self.open_directory(genesis.as_deref())?
            }
            Err(
                error @ StorageError::Bootstrap {
                    is_snapshot_invalid: true,
                    ..
                },
            ) if self.has_peers => {
                tracing::error!(%error, "refusing the base snapshot; copying a peer's state if one has any");
                let disk = self.disk.clone();
                Loaded::Empty(
                    kiroa_storage::open_without_base(disk, &self.config, &self.options)?.into(),
                )
            }
            result => result?,
        };
        match &loaded {
            Loaded::State(..) | Loaded::Unreadable(_) => {}
            Loaded::Empty(receiver) if receiver.count_received_bytes() > 0 => {
                tracing::warn!(
                    byte_count = receiver.count_received_bytes(),
                    "continuing an interrupted transfer"
                );
            }
            Loaded::Empty(_) if self.has_peers => {
                tracing::warn!("the data directory has no state; it must come from a peer")
            }
            Loaded::Empty(_) => tracing::error!(
                "the data directory has no state and the partition has no other replica; \
                 restore the cluster with `kiroa restore` or `kiroa snapshot import` (see docs/operations.md)"
            ),
        }
        Ok(loaded)
    }

    pub(crate) fn inspect_directory(&self) -> DamagedDirectory {
        DamagedDirectory::inspect_files(self.disk.clone(), &self.config, &self.options)
    }

    /// Repairs `batch`. Unless that opens the directory, `failure` persists.
    pub(crate) fn repair_directory(
        &self,
        failure: ReadFailure,
        batch: &RepairBatch,
    ) -> Result<Loaded> {
        let result = batch.directory.repair_batch(batch.index, &batch.copies);
        let Some(result) = result.transpose() else {
            return Ok(Loaded::Unreadable(failure));
        };
        match result.and_then(|opened| self.convert_opened(opened)) {
            Err(error) if error.is_unreadable() => {
                tracing::error!(%error, "the repair of the damaged segments has failed");
                Ok(Loaded::Unreadable(failure))
            }
            result => {
                let range_count: usize = batch.directory.lost_ranges().iter().map(Vec::len).sum();
                let loaded = result?;
                tracing::warn!(
                    range_count,
                    "repaired the damaged segments; check the device"
                );
                self.damage_count.fetch_add(1, Ordering::Relaxed);
                Ok(loaded)
            }
        }
    }

    /// Replaces the state in `storage` with the finished transfer of `receiver`. If that is
    /// invalid, loads the old state again.
    pub(crate) fn install_replacement(
        &self,
        storage: &Storage,
        receiver: TransferReceiver,
    ) -> Result<Loaded> {
        match storage.install_replacement(receiver) {
            Err(error @ StorageError::InvalidTransfer(_)) => {
                tracing::warn!(%error, "keeping the old state and restarting the snapshot transfer");
                self.load_directory(None, Redundancy::None)
            }
            result => Ok(self.convert_recovered(result?)?),
        }
    }
}
