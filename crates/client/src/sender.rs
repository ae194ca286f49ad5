//! The fast path: runs go straight to the shards, and the coordinator gets a manifest
//! (journal/run-uploads.md).

mod congestion;
mod placement;
mod requests;
mod tracker;
mod upload;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use kiroa_api::proto;
use kiroa_protocol::{
    BlockRun,
    api::{ApiError, BatchReference, BlockContent, ManifestRun, Placement},
};
use kiroa_types::{Block, BlockError, Hash, Run, RunDescriptor};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::AbortHandle,
    time::{Instant, timeout},
};

use self::{
    tracker::UploadTracker,
    upload::{QueuedRun, count_concurrent_runs},
};
use crate::{Client, ClientError, Submission, client::Connection};

/// A smaller block reaches the shards as soon through the coordinator, with fewer calls.
const MIN_UPLOADED_BYTES: usize = 64 << 10;
/// Bound on the blocks that are kept for requested runs. Only abandoned proposals and failed
/// submissions reach it.
const MAX_HELD_BYTES: usize = 1 << 30;
/// Limit on waiting for the first placement and for the connections to its shards.
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// A block whose runs were uploaded.
struct HeldBlock {
    /// Keeps the address in the block's key from being reused.
    bytes: Bytes,
    runs: Vec<Run>,
    manifest: Vec<ManifestRun>,
    held_since: Instant,
}

/// The height and the address of a block's buffer, which clones of the block share.
type BlockKey = (u64, usize);

fn get_key(block: &Block) -> BlockKey {
    (block.context().height, block.as_bytes().as_ptr().addr())
}

/// A run on its way to a shard, directly or through the coordinator.
struct OpenUpload {
    height: u64,
    /// Whether the coordinator asked for it.
    is_requested: bool,
    /// See [`tracker::Upload::is_on_time`].
    is_on_time: bool,
}

struct State {
    /// The last one that any coordinator sent.
    placement: Option<Placement>,
    tracker: UploadTracker,
    blocks: BTreeMap<BlockKey, HeldBlock>,
    /// By shard and digest.
    open_uploads: BTreeMap<(u16, Hash), OpenUpload>,
    /// The digests of the runs that are being sent to the coordinator.
    relayed_digests: BTreeSet<Hash>,
}

impl State {
    fn new(seed: u8) -> Self {
        Self {
            placement: None,
            tracker: UploadTracker::new(seed),
            blocks: BTreeMap::new(),
            open_uploads: BTreeMap::new(),
            relayed_digests: BTreeSet::new(),
        }
    }

    /// Above [`MAX_HELD_BYTES`], evicts the oldest block of the height with the most bytes, which
    /// is where abandoned proposals accumulate.
    fn hold_block(&mut self, key: BlockKey, block: HeldBlock) {
        self.blocks.insert(key, block);
        while self.blocks.values().map(|it| it.bytes.len()).sum::<usize>() > MAX_HELD_BYTES {
            let mut byte_counts = BTreeMap::<u64, usize>::new();
            for (&(height, _), block) in &self.blocks {
                *byte_counts.entry(height).or_default() += block.bytes.len();
            }
            let ranks = (self.blocks.iter())
                .map(|(&key, it)| (byte_counts[&key.0], key.0, Reverse(it.held_since), key));
            if let Some((.., evicted_key)) = ranks.max() {
                self.blocks.remove(&evicted_key);
            }
        }
    }
}

/// Uploads runs, and keeps each until its height commits.
pub(crate) struct Sender {
    /// A handle that does not keep this sender alive.
    client: Client,
    origin: Instant,
    state: Mutex<State>,
    /// Notified when the deadline of an open upload may have moved.
    deadlines_changed: Notify,
    /// Notified when an upload or a probe ends, a block commits, or the placement changes.
    progress: Notify,
}

/// Ends the sender's task when the last clone of the [`Client`] is dropped.
pub(crate) struct SenderHandle {
    sender: Arc<Sender>,
    task: AbortHandle,
}

impl Drop for SenderHandle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl SenderHandle {
    pub(crate) fn start(client: Client) -> Self {
        let sender = Arc::new(Sender {
            client,
            origin: Instant::now(),
            state: Mutex::new(State::new(rand::random())),
            deadlines_changed: Notify::new(),
            progress: Notify::new(),
        });
        let task = tokio::spawn(sender.clone().follow_placement()).abort_handle();
        Self { sender, task }
    }

    pub(crate) fn sender(&self) -> &Arc<Sender> {
        &self.sender
    }
}

impl Sender {
    async fn wait_until(&self, is_satisfied: impl Fn(&State) -> bool) {
        loop {
            let notification = self.progress.notified();
            if is_satisfied(&self.state.lock()) {
                return;
            }
            notification.await;
        }
    }

    /// Runs `job` on `byte_count` bytes of the block at `height`. It needs another thread, which
    /// costs 0.3 ms, only if the result of a lower height can arrive meanwhile.
    async fn run_job<T: Send + 'static>(
        &self,
        height: u64,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match height.saturating_sub(1) > self.client.get_acknowledged_height() {
            true => self.client.shared.block_jobs.run_job(byte_count, job).await,
            false => job(),
        }
    }

    /// Waits until another block would neither only queue, nor delay the lowest pending block, above
    /// which `lookahead_bytes` are pending.
    pub(crate) async fn wait_for_capacity(&self, lookahead_bytes: usize) {
        let has_capacity = |State { tracker, .. }: &State| {
            tracker.has_capacity() && tracker.congestion.has_capacity(lookahead_bytes)
        };
        self.wait_until(has_capacity).await
    }

    /// Records that a block of `byte_count` bytes committed `latency` after a submitter accepted it.
    pub(crate) fn record_commit(&self, byte_count: usize, latency: Duration) {
        (self.state.lock().tracker.congestion).record_commit(byte_count, latency);
    }

    /// See [`congestion::Congestion::get_queue_delay`].
    pub(crate) fn get_queue_delay(&self) -> Duration {
        self.state.lock().tracker.congestion.get_queue_delay()
    }

    /// Returns whether a run of `height` or below is on its way to a shard.
    fn is_uploading(&self, height: u64) -> bool {
        (self.state.lock().open_uploads.values()).any(|upload| upload.height <= height)
    }

    /// Drops the blocks up to `committed_height`.
    pub(crate) fn release_blocks(&self, committed_height: u64) {
        let blocks = &mut self.state.lock().blocks;
        blocks.retain(|&(height, _), _| height > committed_height);
        self.progress.notify_waiters();
    }

    pub(crate) fn find_manifest(&self, block: &Block) -> Option<Vec<ManifestRun>> {
        let state = self.state.lock();
        Some(state.blocks.get(&get_key(block))?.manifest.clone())
    }

    /// Keeps the batches of `block`, which `references` locate, as its runs. Its manifest then lets
    /// the coordinator request a single batch for another shard.
    fn hold_batches(
        &self,
        block: &Block,
        references: &[BatchReference],
    ) -> Result<Vec<ManifestRun>, BlockError> {
        let runs = block.iter_batches().map(Run::from_batch);
        let runs = runs.collect::<Result<Vec<_>, _>>()?;
        let describe_batch = |(run, batch): (&Run, &BatchReference)| {
            let descriptor =
                RunDescriptor::from_batch_digest(batch.digest, batch.transaction_count);
            Ok(ManifestRun {
                descriptor: descriptor?,
                byte_count: run.count_bytes() as u32,
                shard: Some(batch.shard),
            })
        };
        let manifest = runs.iter().zip(references).map(describe_batch);
        let manifest = manifest.collect::<Result<Vec<_>, BlockError>>()?;
        let held = HeldBlock {
            bytes: block.as_bytes().clone(),
            runs,
            manifest: manifest.clone(),
            held_since: Instant::now(),
        };
        self.state.lock().hold_block(get_key(block), held);
        Ok(manifest)
    }

    /// Starts the uploads of `block` and returns its manifest, or `None` if too few shards are
    /// reachable.
    async fn upload_block(self: &Arc<Self>, block: &Block) -> Option<Vec<ManifestRun>> {
        let (shards, runs): (Vec<u16>, Vec<Run>) = {
            let State {
                placement, tracker, ..
            } = &mut *self.state.lock();
            let placement = tracker.restrict_placement(placement.as_ref()?)?;
            match placement.distribute_block(block) {
                Some(runs) => runs.into_iter().unzip(),
                None => {
                    let runs = placement
                        .create_cutter(block.as_bytes().len())
                        .cut_block(block);
                    (tracker.choose_shards(&placement.weights, runs.len()), runs)
                }
            }
        };
        // Hashing comes first, because no shard starts its slice before the manifest arrives. The
        // runs that would only wait for the link are hashed while it carries the first ones.
        let (height, first_count) = (block.context().height, count_concurrent_runs(&runs));
        let mut manifest = Vec::new();
        let mut hash_runs = async |range: Range<usize>| {
            let describe_run = |index: usize| {
                let (sender, run, shard) = (self.clone(), runs[index].clone(), shards[index]);
                let byte_count = run.count_bytes();
                let describe = move || ManifestRun::describe(&run, Some(shard));
                tokio::spawn(async move { sender.run_job(height, byte_count, describe).await })
            };
            for entry in try_join_all(range.clone().map(describe_run)).await.ok()? {
                manifest.push(entry.ok()?);
            }
            let queue_run = |index: usize| QueuedRun {
                shard: shards[index],
                digest: manifest[index].descriptor.digest(),
                run: BlockRun {
                    height,
                    run: runs[index].clone(),
                },
            };
            Some(Vec::from_iter(range.map(queue_run)))
        };
        let tasks = self.start_uploads(hash_runs(0..first_count).await?, false);
        self.queue_uploads(tasks, hash_runs(first_count..runs.len()).await?);
        let held = HeldBlock {
            bytes: block.as_bytes().clone(),
            runs,
            manifest: manifest.clone(),
            held_since: Instant::now(),
        };
        self.state.lock().hold_block(get_key(block), held);
        Some(manifest)
    }
}

impl Client {
    /// Connects to the shards, so that the first block takes the fast path too. Without this call,
    /// the first submission starts to connect, and blocks go through the coordinator meanwhile.
    pub async fn prepare_uploads(&self) -> Result<(), ClientError> {
        let sender = self.start_sender();
        self.wait_for_leader().await?;
        if let Some(sender) = sender {
            // The connections for manifests and relayed runs open while the shards are probed.
            let index = self.find_leader().await?.index;
            for connection in [Connection::Bulk(0), Connection::Bulk(1)] {
                let mut coordinator = self.connect_coordinator(index, connection)?;
                let call = coordinator.get_status(proto::GetStatusRequest {});
                timeout(WARM_UP_TIMEOUT, call).await.ok();
            }
            let is_warm = |state: &State| state.placement.is_some() && state.tracker.is_probed();
            timeout(WARM_UP_TIMEOUT, sender.wait_until(is_warm))
                .await
                .ok();
        }
        Ok(())
    }

    /// Starts to upload the runs of `block` ahead of its submission, so that the shards verify its
    /// signatures early. Then submit or speculate `block` or a clone of it. Returns `false` if the
    /// shards are not reachable; the submission then carries the whole block.
    pub async fn upload_block(&self, block: &Block) -> bool {
        match self.start_sender() {
            Some(sender) if sender.find_manifest(block).is_some() => true,
            Some(sender) => sender.upload_block(block).await.is_some(),
            None => false,
        }
    }

    /// Lists the shards that the coordinator selects and this client reaches, for
    /// [`Self::preload_block`]. It is empty until [`Self::prepare_uploads`] or a submission has connected.
    pub fn list_upload_shards(&self) -> Vec<u16> {
        let list_shards = |sender: &Arc<Sender>| sender.state.lock().tracker.list_usable_shards();
        self.start_sender().map(list_shards).unwrap_or_default()
    }

    /// See [`Placement::select_batch_shards`].
    pub(crate) fn select_batch_shards(&self, block: &Block, shards: &[u16]) -> Option<Vec<u16>> {
        let (batch_count, state) = (
            block.iter_batches().len(),
            self.start_sender()?.state.lock(),
        );
        (state.placement.as_ref()?).select_batch_shards(
            shards,
            batch_count,
            block.transaction_count(),
        )
    }

    /// Returns whether `cause` only reports a run that this client is still uploading. The whole
    /// block would use the same link and arrive later.
    pub(crate) fn is_run_in_transit(&self, cause: &ClientError) -> bool {
        matches!(*cause, ClientError::Api(ApiError::RunUnavailable { height, .. })
            if self.start_sender().is_some_and(|sender| sender.is_uploading(height)))
    }

    /// Returns the form in which `submission` goes to the coordinator, after starting any uploads.
    /// Its preloaded batches stay available until its height commits, so a failed shard costs one
    /// upload, also while the coordinator executes a descendant.
    pub(crate) async fn prepare_block(
        &self,
        submission: &Submission,
    ) -> Result<proto::Block, ApiError> {
        let (block, sender) = (&submission.block, self.start_sender());
        let context = *block.context();
        if let Some(batches) = submission.references.clone() {
            let Some(sender) = sender.filter(|_| !batches.is_empty()) else {
                return Ok(BlockContent::Preloaded { context, batches }.into());
            };
            let runs = sender.hold_batches(block, &batches)?;
            return Ok(BlockContent::Manifest { context, runs }.into());
        }
        let manifest = match (sender, sender.and_then(|it| it.find_manifest(block))) {
            (Some(sender), None) if block.as_bytes().len() >= MIN_UPLOADED_BYTES => {
                sender.upload_block(block).await
            }
            (_, manifest) => manifest,
        };
        Ok(match manifest {
            Some(runs) => BlockContent::Manifest { context, runs }.into(),
            None => submission.encode_whole(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abandoned_proposals_are_evicted_before_later_blocks() {
        let mut state = State::new(0);
        let (bytes, start) = (Bytes::from(vec![0; MAX_HELD_BYTES / 16]), Instant::now());
        let heights = [1].into_iter().chain([2; 20]).chain([3]);
        for (index, height) in heights.enumerate() {
            let block = HeldBlock {
                bytes: bytes.clone(),
                runs: Vec::new(),
                manifest: Vec::new(),
                held_since: start + Duration::from_secs(index as u64),
            };
            state.hold_block((height, index), block);
        }
        let indexes = state.blocks.keys().map(|key| key.1);
        assert!(indexes.eq([0].into_iter().chain(7..=21)));
    }
}
