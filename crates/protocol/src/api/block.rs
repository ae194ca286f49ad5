//! The forms in which a block reaches a coordinator, and the one form that its machine takes.

use kiroa_types::{
    BLOCK_PREFIX_BYTES, Block, BlockContext, BlockError, Hash, Run, RunDescriptor,
    compose_batch_digests, compute_block_hash,
    limits::{MAX_BLOCK_BYTES, MAX_SLICES},
};

use super::ApiError;

/// The size of a transfer with its length prefix. A batch reference does not state its bytes.
const TYPICAL_TRANSACTION_BYTES: u32 = 177;

/// A batch that consensus gave to a shard ahead of ordering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchReference {
    /// Digest of the encoded batch.
    pub digest: Hash,
    /// Number of transactions in it.
    pub transaction_count: u32,
    /// Index of the shard that holds it.
    pub shard: u16,
}

/// A run as a manifest lists it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestRun {
    /// The run's segments.
    pub descriptor: RunDescriptor,
    /// The size of the run, for admission control.
    pub byte_count: u32,
    /// As in [`RunPlacement`].
    pub shard: Option<u16>,
}

impl ManifestRun {
    /// Hashes `run`, which was or will be sent to `shard`.
    pub fn describe(run: &Run, shard: Option<u16>) -> Result<Self, BlockError> {
        Ok(Self {
            descriptor: run.describe()?,
            byte_count: run.count_bytes() as u32,
            shard,
        })
    }
}

/// A block as a client sends it.
#[derive(Clone, Debug)]
pub enum BlockContent {
    /// The whole block.
    Full(Block),
    /// Only references to its batches, at most `MAX_SLICES`.
    Preloaded {
        /// Height and fee recipient.
        context: BlockContext,
        /// The batches in block order.
        batches: Vec<BatchReference>,
    },
    /// Only the descriptors of its runs, at most `MAX_SLICES`. The client uploads the runs.
    Manifest {
        /// Height and fee recipient.
        context: BlockContext,
        /// The runs in block order.
        runs: Vec<ManifestRun>,
    },
}

/// A run of a [`SubmittedBlock`]. It becomes one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunPlacement {
    /// The run digest.
    pub digest: Hash,
    /// Whether the run is exactly one batch, so that `digest` is the batch digest.
    pub is_whole_batch: bool,
    /// Number of transactions.
    pub transaction_count: u32,
    /// The size that the sender states; an estimate for a preloaded batch.
    pub byte_count: u32,
    /// Where the sender has put or is putting the run. With `None` the coordinator chooses.
    pub shard: Option<u16>,
}

/// Who can give a block's runs to a shard that lacks them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RunSource {
    /// The coordinator, which holds the content of each run.
    Coordinator(Vec<Run>),
    /// The sender, through [`Placement::requested_runs`](super::Placement::requested_runs).
    Sender,
    /// Nobody: the block fails with [`ApiError::BatchUnavailable`].
    Preloaded,
}

/// A block whose runs are known to compose to its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubmittedBlock {
    /// Height and fee recipient.
    pub context: BlockContext,
    /// `block_hash`.
    pub hash: Hash,
    /// In block order; at least one and at most `MAX_SLICES`.
    pub runs: Vec<RunPlacement>,
    /// Where a missing run comes from.
    pub source: RunSource,
    /// The lineage of the version that a final block must follow. See [`super::Request::Submit`].
    pub parent_lineage: Option<Hash>,
}

impl From<BlockError> for ApiError {
    fn from(error: BlockError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

/// Checks that runs of `byte_counts` fit in one encoded block. Each count includes the run's
/// [`RunDescriptor::count_prefix_bytes`].
pub fn check_block_bytes(byte_counts: impl Iterator<Item = u32>) -> Result<(), ApiError> {
    let actual = BLOCK_PREFIX_BYTES + byte_counts.map(|it| it as usize).sum::<usize>();
    let (unit, limit) = ("bytes", MAX_BLOCK_BYTES);
    match actual > limit {
        true => Err(BlockError::TooLarge {
            unit,
            actual,
            limit,
        }
        .into()),
        false => Ok(()),
    }
}

impl SubmittedBlock {
    /// Returns the bytes of all runs.
    pub fn count_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.byte_count as usize).sum()
    }

    /// Returns the transactions of all runs.
    pub fn count_transactions(&self) -> u32 {
        self.runs.iter().map(|run| run.transaction_count).sum()
    }

    /// Checks that `runs` tile a block within the limits, and composes its hash.
    pub fn from_manifest(
        context: BlockContext,
        runs: &[ManifestRun],
        source: RunSource,
    ) -> Result<Self, ApiError> {
        if !(1..=MAX_SLICES).contains(&runs.len()) {
            return Err(ApiError::InvalidRequest(format!(
                "a block has 1 to {MAX_SLICES} runs or preloaded batches, not {}",
                runs.len()
            )));
        }
        if source != RunSource::Preloaded {
            let count_bytes = |run: &ManifestRun| {
                (run.byte_count).saturating_add(run.descriptor.count_prefix_bytes())
            };
            check_block_bytes(runs.iter().map(count_bytes))?;
        }
        let digests = compose_batch_digests(runs.iter().map(|run| &run.descriptor))?;
        let place_run = |run: &ManifestRun| RunPlacement {
            digest: run.descriptor.digest(),
            is_whole_batch: run.descriptor.is_whole_batch(),
            transaction_count: run.descriptor.transaction_count(),
            byte_count: run.byte_count,
            shard: run.shard,
        };
        Ok(Self {
            context,
            hash: compute_block_hash(&context, &digests),
            runs: runs.iter().map(place_run).collect(),
            source,
            parent_lineage: None,
        })
    }

    /// Hashes `runs`, which no shard has yet, and leaves them to the coordinator. Hashing is slow,
    /// so call it outside the state machine.
    pub fn from_runs(context: BlockContext, runs: Vec<Run>) -> Result<Self, ApiError> {
        let manifest = runs.iter().map(|run| ManifestRun::describe(run, None));
        let manifest = manifest.collect::<Result<Vec<_>, _>>()?;
        Self::from_manifest(context, &manifest, RunSource::Coordinator(runs))
    }

    /// Makes each preloaded batch a run with one whole segment.
    pub fn from_batches(
        context: BlockContext,
        batches: &[BatchReference],
    ) -> Result<Self, ApiError> {
        if batches.is_empty() {
            return Self::from_runs(context, vec![Run::default()]);
        }
        let describe_batch = |batch: &BatchReference| {
            Ok(ManifestRun {
                descriptor: RunDescriptor::from_batch_digest(
                    batch.digest,
                    batch.transaction_count,
                )?,
                byte_count: batch.transaction_count * TYPICAL_TRANSACTION_BYTES,
                shard: Some(batch.shard),
            })
        };
        let manifest: Result<Vec<_>, BlockError> = batches.iter().map(describe_batch).collect();
        Self::from_manifest(context, &manifest?, RunSource::Preloaded)
    }
}
