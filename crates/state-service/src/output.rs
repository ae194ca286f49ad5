//! One block's output in this partition.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use kiroa_storage::BlockRecord;
use kiroa_trie::WriteSet;
use kiroa_types::{BuildId, Hash, SessionId};

use crate::error::{ReplicaError, Result};

/// Bound on the builds that are recorded for one version.
pub(crate) const MAX_VERSION_BUILDS: usize = 64;
/// Receipts of this size would move a status from the control connection to the bulk connection.
const MIN_LARGE_RECEIPT_BYTES: usize = 4 << 10;

#[derive(Clone)]
enum Changes {
    /// Resolved against the base version. The log job and the hash job share one digest.
    Resolved(WriteSet, Arc<OnceLock<Hash>>),
    /// Taken from this replica's log.
    Encoded { write_set: Bytes, digest: Hash },
}

/// Everything that a log record needs. Cloning is cheap.
#[derive(Clone)]
pub(crate) struct BlockOutput {
    session: SessionId,
    changes: Changes,
    receipts: Bytes,
    builds: Vec<BuildId>,
}

/// Returns the encoded size of `record`, without its fields of fixed size.
pub(crate) fn count_record_bytes(record: &BlockRecord) -> usize {
    record.write_set.len() + record.receipts.len()
}

impl BlockOutput {
    pub(crate) fn new(
        session: SessionId,
        write_set: WriteSet,
        receipts: Bytes,
        build: BuildId,
    ) -> Self {
        Self {
            session,
            changes: Changes::Resolved(write_set, Arc::default()),
            receipts,
            builds: vec![build],
        }
    }

    pub(crate) fn from_record(record: &BlockRecord) -> Self {
        Self {
            session: SessionId {
                height: record.version.height,
                base_version: record.base_version,
                block_hash: record.block_hash,
            },
            changes: Changes::Encoded {
                write_set: record.write_set.clone(),
                digest: record.write_set_digest,
            },
            receipts: record.receipts.clone(),
            builds: record.builds.clone(),
        }
    }

    /// As [`Self::from_record`], but it is encoded again for the log. The peer's encoding may refer
    /// to records that are resident there and on disk here, and a restart must not read those.
    pub(crate) fn from_decoded_record(
        record: &BlockRecord,
        write_set: WriteSet,
        digest: Hash,
    ) -> Self {
        Self {
            changes: Changes::Resolved(write_set, Arc::new(digest.into())),
            ..Self::from_record(record)
        }
    }

    pub(crate) fn session(&self) -> SessionId {
        self.session
    }

    /// Returns whether the leader gets the receipts during hashing, so that they delay no vote.
    pub(crate) fn has_large_receipts(&self) -> bool {
        self.receipts.len() >= MIN_LARGE_RECEIPT_BYTES
    }

    pub(crate) fn receipts(&self) -> &Bytes {
        &self.receipts
    }

    /// Returns the builds that produced the output, in the order in which they became known.
    pub(crate) fn builds(&self) -> &[BuildId] {
        &self.builds
    }

    /// Appends those of `builds` that are new, and returns whether there was one.
    pub(crate) fn add_builds(&mut self, builds: &[BuildId]) -> bool {
        let initial_count = self.builds.len();
        for build in builds {
            if !self.builds.contains(build) && self.builds.len() < MAX_VERSION_BUILDS {
                self.builds.push(*build);
            }
        }
        self.builds.len() > initial_count
    }

    /// Hashes the write set on the first call, so it belongs in a job.
    pub(crate) fn compute_write_set_digest(&self) -> Hash {
        match &self.changes {
            Changes::Resolved(write_set, digest) => *digest.get_or_init(|| write_set.digest()),
            Changes::Encoded { digest, .. } => *digest,
        }
    }

    /// Execution is deterministic, so two outputs of one session differ only through a defect or
    /// through builds with different rules (P1).
    pub(crate) fn check_equal(&self, other: &Self) -> Result {
        let compute_digests = |output: &Self| {
            (
                output.compute_write_set_digest(),
                Hash::digest(&output.receipts),
            )
        };
        if compute_digests(self) == compute_digests(other) {
            return Ok(());
        }
        let [first, second] = [self, other].map(|output| {
            let (write_set_digest, receipts_root) = compute_digests(output);
            let build = output.builds.first().unwrap_or(&BuildId::UNKNOWN);
            format!("build {build} has write-set digest {write_set_digest} and receipts root {receipts_root}")
        });
        Err(ReplicaError::Divergence {
            version: self.session.derive_version(),
            detail: format!("one execution by {first}, another by {second}"),
        })
    }

    pub(crate) fn encode_record(self, epoch: u64, options: &kiroa_storage::Options) -> BlockRecord {
        BlockRecord {
            version: self.session.derive_version(),
            base_version: self.session.base_version,
            block_hash: self.session.block_hash,
            epoch,
            write_set_digest: self.compute_write_set_digest(),
            write_set: match self.changes {
                Changes::Resolved(write_set, _) => options.encode_write_set(&write_set),
                Changes::Encoded { write_set, .. } => write_set,
            },
            receipts: self.receipts,
            builds: self.builds,
        }
    }
}
