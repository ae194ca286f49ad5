//! The file that ties a directory to one node of one cluster.

use kiroa_trie::{Layout, StoreError};
use kiroa_types::{
    Hash, Header, HistoryId, NodeId, PROTOCOL_VERSION, Partitioning, SUPPORTED_PROTOCOL_VERSIONS,
    get_directory_version,
};
use serde::{Deserialize, Serialize};

use crate::{
    StorageError,
    directory::Directory,
    error::Result,
    sealed::{SealedFile, seal_value},
};

/// The owner of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Distinguishes clusters with equal genesis.
    pub cluster_id: Hash,
    /// Index of the node's partition.
    pub partition: u16,
    /// Index of the node within its partition.
    pub replica: u16,
    /// Number of partitions in the cluster.
    pub partition_count: u16,
    /// The cluster's first header: that of genesis or of an imported snapshot.
    pub base: Header,
}

/// The latest version of the data directories that this build reads.
pub const DIRECTORY_VERSION: u32 = get_directory_version(PROTOCOL_VERSION);

impl SealedFile for Identity {
    const NAME: &'static str = "identity";
    const MAGIC: &'static [u8; 8] = b"KIROAIDN";
    const VERSION: u32 = get_directory_version(*SUPPORTED_PROTOCOL_VERSIONS.start());
    const MAX_VERSION: u32 = DIRECTORY_VERSION;
}

impl Identity {
    /// Returns the node's name.
    pub fn get_node(&self) -> NodeId {
        NodeId::State {
            partition: self.partition,
            replica: self.replica,
        }
    }

    /// Returns the id of the history that begins with the base state.
    pub(crate) fn get_first_history_id(&self) -> HistoryId {
        HistoryId(self.cluster_id)
    }

    pub(crate) fn create_layout(&self, segment_count: usize) -> Result<Layout, StoreError> {
        let partitioning = Partitioning::new(self.partition_count.into());
        let partitioning = partitioning.ok_or(StoreError::InvalidLayout {
            partition: self.partition,
            partition_count: self.partition_count,
            segment_count,
        })?;
        Layout::new(partitioning, self.partition, segment_count)
    }

    fn list_fields(&self) -> [(&'static str, String); 8] {
        [
            ("cluster id", self.cluster_id.to_string()),
            ("node name", self.get_node().to_string()),
            ("partition count", self.partition_count.to_string()),
            ("base height", self.base.version.height.to_string()),
            (
                "base (genesis) state root",
                self.base.state_root.to_string(),
            ),
            ("base lineage", self.base.version.lineage.to_string()),
            ("base block hash", self.base.block_hash.to_string()),
            ("base receipts root", self.base.receipts_root.to_string()),
        ]
    }

    /// Gives `directory` the format `version`, unless it has a later one. Builds that lack that format
    /// then refuse it.
    pub(crate) fn raise_version(&self, directory: &Directory, version: u32) -> Result<()> {
        if Self::read_version(directory)? >= version {
            return Ok(());
        }
        directory.replace_file(Self::NAME, &seal_value(Self::MAGIC, version, self))
    }

    /// Fails unless the identity `stored` in `directory` equals this one.
    pub(crate) fn check_against(&self, stored: &Self, directory: &Directory) -> Result<()> {
        let mut fields = self.list_fields().into_iter().zip(stored.list_fields());
        match fields.find(|(expected, found)| expected != found) {
            None => Ok(()),
            Some(((field, expected), (_, found))) => Err(StorageError::Foreign {
                path: directory.get_path(),
                field,
                expected,
                found,
            }),
        }
    }
}
