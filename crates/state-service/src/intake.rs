//! The shards' messages: the fence admits them, and they become reads or complete outputs.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::{
    Body, DigestCache, EarlyReadId, EarlyReadKeys, Envelope, LiveAttempt, LiveAttempts,
    MAX_MISSING_SLICE_REPORTS, Message, Metrics, PackedContribution, ReadPoint, ReadRefusal,
    Timestamp,
};
use kiroa_types::{KeyList, NodeId, Partitioning, StateVersion, ValueList};

use crate::{
    attempts::{Attempt, Attempts},
    chain::Chain,
    contributions::{Contributions, Insertion},
    disk_reads::DiskReadResult,
    early_reads::{EarlyReads, EarlyValues},
    error::Result,
    memory_pool::{Consumer, MemoryPool, Reservation},
    opening::{OpenInput, Subscriptions},
    reads::{Read, ReadAction, ReadResult, Reads},
    slot::StateSlot,
    state::LoadedState,
};

/// Bound on the stored keys that no read has named: those of the largest block of transfers.
const MAX_STORED_KEY_BYTES: usize = 64 << 20;

/// What the [`Intake`] asks of the replica, or tells it.
#[expect(
    clippy::large_enum_variant,
    reason = "the largest variant is the most frequent one"
)]
pub(crate) enum IntakeAction {
    Read(ReadAction),
    /// The state has a further complete output. If the other replicas have committed its block,
    /// that was this long ago.
    ReportOutput(Option<Duration>),
    /// The shard must start or stop sending [`kiroa_protocol::Message::OpenKeys`].
    SetSubscription(NodeId, bool),
    CountInvalidOutput,
    CountIgnoredMessage,
}

/// Everything that belongs to a live attempt, and is dropped with it.
pub(crate) struct Intake {
    attempts: Attempts,
    contributions: Contributions,
    /// The keys of preloaded batches, until an attempt takes them. They are a function of no state.
    stored_keys: DigestCache<KeyList>,
    key_reservation: Reservation,
    /// For the messages that the fence buffers until their attempt is announced.
    early_reservation: Reservation,
    max_early_bytes: usize,
    reads: Reads,
    early_reads: EarlyReads,
    subscriptions: Subscriptions,
    actions: Vec<IntakeAction>,
}

impl Intake {
    pub(crate) fn new(partitioning: Partitioning, partition: u16, pool: &MemoryPool) -> Self {
        let max_key_bytes = MAX_STORED_KEY_BYTES.min(pool.capacity_bytes() as usize / 4);
        Self {
            attempts: Attempts::default(),
            contributions: Contributions::new(partitioning, partition, pool),
            stored_keys: DigestCache::new(max_key_bytes),
            key_reservation: pool.reserve_bytes(Consumer::Contributions, 0),
            early_reservation: pool.reserve_bytes(Consumer::Contributions, 0),
            max_early_bytes: pool.capacity_bytes() as usize / 4,
            reads: Reads::default(),
            early_reads: EarlyReads::default(),
            subscriptions: Subscriptions::default(),
            actions: Vec::new(),
        }
    }

    pub(crate) fn attempts(&self) -> &Attempts {
        &self.attempts
    }

    pub(crate) fn drain_actions(&mut self) -> impl Iterator<Item = IntakeAction> {
        (self.reads.drain_actions().map(IntakeAction::Read)).chain(self.actions.drain(..))
    }

    /// Keeps `keys` for a later request that names their digest.
    pub(crate) fn store_keys(&mut self, keys: KeyList) {
        let (digest, byte_count) = (keys.get_digest(), keys.as_bytes().len());
        self.stored_keys.insert_value(digest, keys, byte_count);
        self.key_reservation
            .set_bytes(self.stored_keys.byte_count() as u64);
    }

    pub(crate) fn insert_early_read(
        &mut self,
        shard: NodeId,
        id: EarlyReadId,
        keys: EarlyReadKeys,
    ) {
        self.early_reads.insert_request(shard, id, keys);
    }

    /// `chain` is present only while the replica may answer reads.
    pub(crate) fn poll_early_read_job(
        &mut self,
        chain: Option<&Chain>,
    ) -> Option<impl FnOnce() -> EarlyValues + Send + use<>> {
        let watermark = ReadPoint::from_watermark(self.attempts.get_live_attempts());
        (self.early_reads).poll_job(watermark, chain, &mut self.stored_keys)
    }

    /// Returns the replies.
    pub(crate) fn finish_early_reads(
        &mut self,
        values: EarlyValues,
    ) -> impl Iterator<Item = (NodeId, Message)> + use<> {
        let watermark = ReadPoint::from_watermark(self.attempts.get_live_attempts());
        self.early_reads.finish_job(watermark, values)
    }

    /// Handles a shard's message, whose body only the fence can expose. Fails if it differs from
    /// another shard's copy.
    pub(crate) fn handle_envelope(
        &mut self,
        now: Timestamp,
        shard: NodeId,
        envelope: Envelope,
        slot: &mut StateSlot,
    ) -> Result {
        match self.attempts.admit_message(shard, envelope) {
            Some((live, Body::ReadRequest { id, version, keys })) => {
                self.handle_read(&live, version, Read::new(shard, id, keys), slot)
            }
            Some((
                live,
                Body::PagedReadRequest {
                    id,
                    version,
                    keys,
                    credited_keys,
                },
            )) => {
                self.review_subscription(now, shard, slot);
                let read = Read::new(shard, id, keys).with_credited_keys(credited_keys);
                self.handle_read(&live, version, read, slot)
            }
            Some((
                live,
                Body::StoredReadRequest {
                    id,
                    version,
                    digest,
                    read_count,
                },
            )) => {
                let tag = live.get_tag();
                let keys = self.stored_keys.take_value(&digest);
                self.key_reservation
                    .set_bytes(self.stored_keys.byte_count() as u64);
                let keys = keys
                    .filter(|keys| {
                        self.contributions
                            .insert_stored_keys(tag, id.slice, digest, keys)
                    })
                    .and_then(|keys| keys.get_prefix(read_count as usize));
                match keys {
                    Some(keys) if !keys.is_empty() => {
                        let (chain, read) = (slot.get_readable_chain(), Read::new(shard, id, keys));
                        self.reads
                            .handle_request(chain, (version, tag), live.read_version, read);
                    }
                    // No value is read, so no version is needed.
                    _ => {
                        let values = keys
                            .map(|_| ValueList::default())
                            .ok_or(ReadRefusal::UnknownKeys);
                        let reply = Envelope::new(
                            tag,
                            Body::ReadReply {
                                id,
                                version,
                                values,
                            },
                        );
                        self.actions
                            .push(IntakeAction::Read(ReadAction::Reply(shard, reply)));
                    }
                }
            }
            Some((live, Body::Output(contribution))) => {
                if slot.get_loaded().is_some_and(|state| !state.is_resident())
                    && self.subscriptions.poll_request(now, shard)
                {
                    self.actions
                        .push(IntakeAction::SetSubscription(shard, true));
                }
                self.handle_contribution(now, &live, &contribution, slot.get_loaded_mut())?
            }
            Some(_) => self.actions.push(IntakeAction::CountIgnoredMessage),
            None => self.reserve_early_bytes(),
        }
        Ok(())
    }

    fn reserve_early_bytes(&mut self) {
        let byte_count = self.attempts.limit_early_bytes(self.max_early_bytes);
        self.early_reservation.set_bytes(byte_count as u64);
    }

    fn handle_read(
        &mut self,
        live: &LiveAttempt,
        version: StateVersion,
        read: Read,
        slot: &StateSlot,
    ) {
        let (tag, chain) = (live.get_tag(), slot.get_readable_chain());
        (self.contributions).insert_read_keys(tag, read.id().slice, read.keys());
        (self.reads).handle_request(chain, (version, tag), live.read_version, read);
    }

    /// Subscribes a paged replica to the new shards among `nodes`. Until then, their slices read two
    /// replicas, and each replica reads their credited keys.
    pub(crate) fn subscribe_to_shards(
        &mut self,
        now: Timestamp,
        nodes: &BTreeSet<NodeId>,
        slot: &StateSlot,
    ) {
        if slot.get_loaded().is_none_or(LoadedState::is_resident) {
            return;
        }
        for &node in nodes.iter().filter(|it| matches!(it, NodeId::Shard(_))) {
            if self.subscriptions.poll_first_request(now, node) {
                self.actions.push(IntakeAction::SetSubscription(node, true));
            }
        }
    }

    /// Keeps or cancels the subscription to `shard`, which has sent keys to open.
    fn review_subscription(&mut self, now: Timestamp, shard: NodeId, slot: &StateSlot) {
        match slot.get_loaded().is_some_and(|state| !state.is_resident()) {
            true => self.subscriptions.postpone_request(now, shard),
            false => (self.actions).push(IntakeAction::SetSubscription(shard, false)),
        }
    }

    /// Handles the `keys` that `shard` may change at `height`.
    pub(crate) fn handle_keys(
        &mut self,
        now: Timestamp,
        shard: NodeId,
        height: u64,
        keys: KeyList,
        slot: &mut StateSlot,
    ) {
        self.review_subscription(now, shard, slot);
        if let Some(state) = slot.get_loaded_mut() {
            state.open_buckets(height, OpenInput::from_keys(keys));
        }
    }

    /// Starts a round of hashing for the next block's incomplete output, if one is due.
    pub(crate) fn start_early_hashing(&mut self, state: &mut LoadedState) {
        for (_, Attempt { live, .. }) in self.attempts.iter_attempts() {
            if state.can_hash_early(live.session)
                && let Some(updates) = self.contributions.poll_early_updates(live)
            {
                state.hash_early_updates(live.session, updates);
            }
        }
    }

    fn handle_contribution(
        &mut self,
        now: Timestamp,
        live: &LiveAttempt,
        contribution: &PackedContribution,
        state: Option<&mut LoadedState>,
    ) -> Result {
        let (tag, version) = (live.get_tag(), live.session.derive_version());
        let is_held = |state: &LoadedState| {
            state.has_staged_output(version, live)
                || state.collected().contains_output(version, &tag)
        };
        if self.contributions.is_complete(&tag) && !state.as_deref().is_some_and(is_held) {
            // The output was dropped, so the copies of backup slices replace it.
            self.contributions.reset_attempt(&tag);
        }
        match (
            self.contributions.insert_contribution(live, contribution)?,
            state,
        ) {
            (Insertion::Incomplete, Some(state)) => self.start_early_hashing(state),
            (Insertion::Incomplete | Insertion::Copy, _) | (Insertion::Complete(_), None) => {}
            (Insertion::Complete(output), Some(state)) => {
                state.insert_output(output);
                let late_since = (self.attempts.find_attempt(version)).and_then(|it| it.late_since);
                let lateness = late_since.map(|since| now - since);
                self.actions.push(IntakeAction::ReportOutput(lateness));
            }
            (Insertion::UnknownKeys, _) => {
                tracing::debug!(%version, "dropped a contribution that refers to a forgotten read")
            }
            (Insertion::Invalid, _) => {
                tracing::warn!(%version, "dropped a contribution with malformed updates or inexact receipts");
                self.actions.push(IntakeAction::CountInvalidOutput);
            }
        }
        Ok(())
    }

    /// Installs `live_attempts` if they are newer, drops all that belongs to other attempts, and
    /// handles the messages that are no longer early.
    pub(crate) fn install_live_attempts(
        &mut self,
        now: Timestamp,
        live_attempts: LiveAttempts,
        slot: &mut StateSlot,
    ) -> Result {
        let chain = slot.get_loaded().map(LoadedState::chain);
        // All attempts of a block in one epoch have one build, and thus the committed output.
        let is_awaited = |version: StateVersion, live: &LiveAttempt| {
            chain.is_some_and(|chain| {
                version.height > chain.get_watermark().height
                    && chain.headers().is_committed(version)
                    && !chain.contains_version(version)
                    && !self.contributions.is_complete(&live.get_tag())
            })
        };
        let released = (self.attempts).install_live_attempts(now, live_attempts, is_awaited);
        let Some(released) = released else {
            return Ok(());
        };
        self.reserve_early_bytes();
        (self.contributions).retain_attempts(|tag| self.attempts.is_live(tag));
        (self.contributions).set_proposals(&self.attempts.get_live_attempts().attempts);
        self.reads.retain_attempts(|tag| self.attempts.is_live(tag));
        if let Some(state) = slot.get_loaded_mut() {
            state.discard_abandoned(&self.attempts);
        }
        (released.into_iter())
            .try_for_each(|(shard, envelope)| self.handle_envelope(now, shard, envelope, slot))
    }

    /// `chain` is present only while the replica may answer reads.
    pub(crate) fn finish_read(&mut self, chain: Option<&Chain>, result: ReadResult) {
        let is_live = self.attempts.is_live(&result.get_tag());
        self.reads.finish_job(chain, result, is_live);
    }

    /// `chain` is present only while the replica may answer reads.
    pub(crate) fn finish_disk_read(&mut self, chain: Option<&Chain>, result: DiskReadResult) {
        self.reads.finish_disk_job(chain, result);
    }

    /// Lists the shards whose reads wait for the disk.
    pub(crate) fn list_waiting_shards(&self) -> BTreeSet<NodeId> {
        self.reads.iter_waiting_shards().collect()
    }

    /// `chain` is present only while the replica may answer reads.
    pub(crate) fn release_parked_reads(&mut self, chain: Option<&Chain>) {
        self.reads.release_parked_reads(chain);
    }

    /// Returns [`kiroa_protocol::ReplicaStatus::missing_slices`].
    pub(crate) fn list_missing_slices(&self, state: Option<&LoadedState>) -> Vec<(u64, Vec<u16>)> {
        let is_unstaged = |&(version, attempt): &(StateVersion, &Attempt)| {
            attempt.late_since.is_none()
                && !state.is_some_and(|state| state.has_staged_output(version, &attempt.live))
        };
        let describe_attempt = |(version, &Attempt { live, .. })| {
            let collected = state.map(LoadedState::collected);
            let slices =
                match collected.is_some_and(|it| it.contains_output(version, &live.get_tag())) {
                    true => Vec::new(),
                    false => self.contributions.list_missing_slices(&live),
                };
            (live.attempt.sequence, slices)
        };
        (self.attempts.iter_attempts().filter(is_unstaged))
            .take(MAX_MISSING_SLICE_REPORTS)
            .map(describe_attempt)
            .collect()
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        self.reads.collect_metrics(metrics);
        self.attempts.collect_metrics(metrics);
    }
}
