//! The file whose replacement adopts new segment files, or records the progress of a transfer.

use kiroa_types::{HistoryId, MembershipRecord, Rules};
use serde::{Deserialize, Serialize};

use crate::{
    Identity,
    checkpoint::Checkpoint,
    migration::{self, LegacyCheckpoint},
    sealed::SealedFile,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// False during a transfer: the log is void and `checkpoint` may lack segments.
    pub(crate) is_complete: bool,
    pub(crate) checkpoint: Checkpoint,
    /// Number of checkpoints completed since genesis or the last transfer.
    pub(crate) completed_count: u64,
    /// Number of synced entries in the header file.
    pub(crate) header_count: u64,
    /// Position of the first log segment. Earlier ones are unused.
    pub(crate) log_start: u64,
    /// The log was synced up to this position.
    pub(crate) log_synced_end: u64,
    pub(crate) promised_epoch: u64,
    /// As of `log_synced_end` or later. A later entry of the log overrides it.
    pub(crate) record: Option<MembershipRecord>,
    /// As `record`. Versions 1 and 2 have none, and belong to the cluster's first history.
    pub(crate) history_id: Option<HistoryId>,
    /// The identity under which the state was written. Version 1 has none.
    pub(crate) owner: Option<Identity>,
    /// The rules of every block in the directory. Versions 1 and 2 have none.
    pub(crate) rules: Option<Rules>,
    /// What versions 1 and 2 have in place of `checkpoint`, until recovery converts it.
    #[serde(skip)]
    pub(crate) legacy_checkpoint: Option<LegacyCheckpoint>,
}

impl SealedFile for Manifest {
    const NAME: &'static str = "manifest";
    const MAGIC: &'static [u8; 8] = b"KIROAMAN";
    const VERSION: u32 = 3;

    fn decode_body(version: u32, body: &[u8]) -> postcard::Result<Self> {
        match version {
            1 | 2 => migration::decode_manifest(version, body),
            _ => postcard::from_bytes(body),
        }
    }
}
