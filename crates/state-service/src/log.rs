//! What goes into the log, and when (P3). One batch is in flight at a time, so all that becomes
//! ready during an fsync shares the next one, and a crash keeps a batch wholly or not at all.

use std::time::Duration;

use kiroa_protocol::Timestamp;
use kiroa_storage::{CommittedHeader, LogEntry, Storage, StorageError};
use kiroa_trie::Store;
use kiroa_types::{MembershipRecord, StateVersion, limits::MAX_LIVE_SESSIONS};

use crate::{
    attempts::Attempts,
    chain::Chain,
    deadlines::Deadlines,
    epochs::{Epochs, Leader},
    output::BlockOutput,
};

/// An append that has run for this long is reported as stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A log that follows a leader probes its disk after this long without an append. A disk that
/// hangs is thus reported before a commit or a peer's restart needs it.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Log {
    /// The synced membership record. A peer's copy has none until it has caught up.
    durable_record: Option<MembershipRecord>,
    /// The headers up to the watermark that are in no batch yet.
    unlogged_headers: Vec<CommittedHeader>,
    flush_delay: Duration,
    /// When `unlogged_headers` get a batch of their own.
    flush_deadline: Timestamp,
    in_flight: Option<InFlightBatch>,
    /// When the log was first found without work since its last batch.
    idle_since: Option<Timestamp>,
}

#[derive(Default)]
struct InFlightBatch {
    /// `None` for a replay, which may take any time.
    started_at: Option<Timestamp>,
    promised_epoch: Option<u64>,
    record: Option<MembershipRecord>,
    first_header_height: Option<u64>,
    /// The versions whose block or whose further build is in the batch.
    versions: Vec<StateVersion>,
}

/// The entries of one append, in order. A batch without any probes the disk.
#[derive(Default)]
pub(crate) struct Batch {
    epoch: u64,
    headers: Vec<CommittedHeader>,
    leading_entries: Vec<LogEntry>,
    blocks: Vec<BlockOutput>,
    trailing_entries: Vec<LogEntry>,
}

impl Batch {
    /// Encodes the blocks, appends everything and syncs it.
    pub(crate) fn append_to(self, store: &Store, storage: &Storage) -> Result<(), StorageError> {
        let encode_block = |block: BlockOutput| {
            LogEntry::Block(block.encode_record(self.epoch, storage.options()))
        };
        // A version is hashed before it commits, and is retained until its header is logged. Without
        // its bucket hashes a start would only read more.
        let encode_commit = |header: CommittedHeader| {
            let version = header.header.version;
            let hashes = store
                .encode_bucket_hashes(version)
                .ok()
                .filter(|hashes| !hashes.is_empty());
            let entry = hashes.map(|hashes| LogEntry::BucketHashes(version, hashes));
            entry.into_iter().chain([LogEntry::Commit(header)])
        };
        let entries: Vec<_> = (self.headers.into_iter().flat_map(encode_commit))
            .chain(self.leading_entries)
            .chain(self.blocks.into_iter().map(encode_block))
            .chain(self.trailing_entries)
            .collect();
        match entries.is_empty() {
            true => storage.probe_disk(),
            false => storage.append(&entries, true),
        }
    }
}

impl Log {
    pub(crate) fn new(durable_record: Option<MembershipRecord>, flush_delay: Duration) -> Self {
        Self {
            durable_record,
            unlogged_headers: Vec::new(),
            flush_delay,
            flush_deadline: Timestamp::ZERO,
            in_flight: None,
            idle_since: None,
        }
    }

    pub(crate) fn durable_record(&self) -> Option<&MembershipRecord> {
        self.durable_record.as_ref()
    }

    /// Returns the epoch of the last record, the batch in flight included; 0 without a record.
    pub(crate) fn get_aligned_epoch(&self) -> u64 {
        let in_flight = self
            .in_flight
            .as_ref()
            .and_then(|batch| batch.record.as_ref());
        in_flight
            .or(self.durable_record())
            .map_or(0, |record| record.epoch)
    }

    pub(crate) fn is_appending(&self) -> bool {
        self.in_flight.is_some()
    }

    pub(crate) fn is_stalled(&self, now: Timestamp) -> bool {
        let started_at = self.in_flight.as_ref().and_then(|batch| batch.started_at);
        started_at.is_some_and(|time| now >= time + STALL_TIMEOUT)
    }

    /// Queues the header of the new watermark.
    pub(crate) fn push_header(&mut self, now: Timestamp, header: CommittedHeader) {
        if self.unlogged_headers.is_empty() {
            self.flush_deadline = now + self.flush_delay;
        }
        self.unlogged_headers.push(header);
    }

    fn get_first_unlogged_height(&self) -> Option<u64> {
        (self.unlogged_headers.first()).map(CommittedHeader::get_height)
    }

    /// Returns whether every header up to `height`, which is not above the watermark, is synced.
    pub(crate) fn is_header_durable(&self, height: u64) -> bool {
        (self.in_flight.as_ref())
            .and_then(|batch| batch.first_header_height)
            .or(self.get_first_unlogged_height())
            .is_none_or(|first_height| first_height > height)
    }

    /// Makes the unlogged headers due at once if one of them is at or below `height`.
    pub(crate) fn request_flush(&mut self, height: u64) {
        if (self.get_first_unlogged_height()).is_some_and(|first_height| first_height <= height) {
            self.flush_deadline = Timestamp::ZERO;
        }
    }

    /// Reserves the log for another job's appends until [`Self::finish_append`]. Returns the
    /// headers that the job must append first.
    pub(crate) fn begin_external_append(&mut self) -> Vec<CommittedHeader> {
        let previous = self.in_flight.replace(InFlightBatch {
            first_header_height: self.get_first_unlogged_height(),
            ..InFlightBatch::default()
        });
        assert!(previous.is_none(), "one batch is in flight at a time");
        std::mem::take(&mut self.unlogged_headers)
    }

    /// Returns a batch of everything that is ready, unless one is in flight.
    pub(crate) fn poll_batch(
        &mut self,
        deadlines: &mut Deadlines,
        chain: &mut Chain,
        epochs: &Epochs,
        attempts: &Attempts,
    ) -> Option<Batch> {
        if self.is_appending() {
            return None;
        }
        let (mut batch, mut versions, mut record) = (Batch::default(), Vec::new(), None);
        batch.epoch = epochs.promise();
        if !epochs.is_promise_durable() {
            batch
                .leading_entries
                .push(LogEntry::PromisedEpoch(batch.epoch));
        }
        // Without a leader nothing is final, so no block follows the answer to an election.
        if let Some(leader) = epochs.leader() {
            // The rival is staged, so the replacement is at hand before anything is removed. A
            // record with another outcome than this epoch's has counted in no commit.
            let refuted = chain.find_unconfirmed().filter(|&version| {
                chain.compare_outcome(version, epochs.adopted_builds()) == Some(false)
            });
            if let Some(version) = chain.find_adopted_rival().or(refuted) {
                let height = version.height - 1;
                chain.truncate_above(height);
                batch.leading_entries.push(LogEntry::TruncateAbove(height));
            }
            for (version, build) in chain.take_unlogged_builds() {
                batch.leading_entries.push(LogEntry::Build(version, build));
                versions.push(version);
            }
            // Epoch 0 is an installation, whose interim record precedes its `start`.
            let is_aligned = self
                .durable_record()
                .is_some_and(|record| record.epoch > 0 && record.epoch == leader.record.epoch);
            while let Some(version) = select_block(chain, is_aligned.then_some(attempts)) {
                batch.blocks.push(chain.push_logged(version));
                versions.push(version);
            }
            if self.is_record_due(chain, leader)
                && (is_aligned || has_prefix(chain, leader, epochs))
            {
                if !is_aligned {
                    truncate_unadopted(&mut batch, chain, leader.start);
                }
                tracing::info!(record = ?leader.record, start = %leader.start, "logging a membership record");
                batch
                    .trailing_entries
                    .push(LogEntry::Record(leader.record.clone()));
                record = Some(leader.record.clone());
            }
        }
        let is_empty = batch.leading_entries.is_empty()
            && batch.blocks.is_empty()
            && batch.trailing_entries.is_empty();
        if is_empty
            && (self.unlogged_headers.is_empty() || !deadlines.poll_deadline(self.flush_deadline))
        {
            let probe_at = *self.idle_since.get_or_insert(deadlines.now()) + PROBE_INTERVAL;
            if epochs.leader().is_some() && deadlines.poll_deadline(probe_at) {
                self.idle_since = None;
                self.in_flight = Some(InFlightBatch {
                    started_at: Some(deadlines.now()),
                    ..InFlightBatch::default()
                });
                return Some(batch);
            }
            return None;
        }
        self.idle_since = None;
        let promised_epoch = Some(batch.epoch);
        self.in_flight = Some(InFlightBatch {
            started_at: Some(deadlines.now()),
            promised_epoch,
            record,
            first_header_height: self.get_first_unlogged_height(),
            versions,
        });
        batch.headers = std::mem::take(&mut self.unlogged_headers);
        Some(batch)
    }

    /// Returns whether the record of `leader` is new, and the log has the commits that must precede it.
    fn is_record_due(&self, chain: &Chain, leader: &Leader) -> bool {
        let watermark_height = chain.get_watermark().height;
        // A missing record shows across restarts that a peer's copy has not caught up yet.
        let has_caught_up = self.get_aligned_epoch() > 0
            || leader
                .admission
                .is_some_and(|admission| admission.committed_height <= watermark_height);
        let get_order = |record: &MembershipRecord| (record.get_position(), record.required_height);
        // Without the blocks up to `required_height`, new voters could form a quorum that lacks
        // committed blocks (P3). Those up to `start` precede every record of the epoch.
        has_caught_up
            && self.durable_record().map(get_order) < Some(get_order(&leader.record))
            && leader.record.required_height <= watermark_height.max(leader.start.height)
    }

    /// Records that the batch in flight is durable, and returns the versions that it concerns.
    pub(crate) fn finish_append(
        &mut self,
        chain: &mut Chain,
        epochs: &mut Epochs,
    ) -> Vec<StateVersion> {
        let batch = self.in_flight.take().expect("an append finishes once");
        if let Some(epoch) = batch.promised_epoch {
            epochs.set_durable_promise(epoch);
        }
        self.durable_record = batch.record.or(self.durable_record.take());
        batch
            .versions
            .iter()
            .for_each(|&version| chain.mark_durable(version));
        batch.versions
    }
}

/// Returns whether the log holds the `start` of `leader` with the outcomes and builds of its epoch.
fn has_prefix(chain: &Chain, leader: &Leader, epochs: &Epochs) -> bool {
    let mut adopted_builds = epochs.adopted_builds().iter();
    chain.is_logged(leader.start)
        && !chain.is_unconfirmed(leader.start)
        && adopted_builds.all(|adopted| chain.has_build(adopted))
}

/// Ends a log that holds `start` there, or at a later committed version.
fn truncate_unadopted(batch: &mut Batch, chain: &mut Chain, start: StateVersion) {
    let last_adopted = chain
        .iter_logged()
        .rfind(|&last| chain.is_adopted(last) && !chain.is_unconfirmed(last));
    let height = last_adopted
        .unwrap_or(chain.get_watermark())
        .height
        .max(start.height);
    if height < chain.get_last_logged().height {
        chain.truncate_above(height);
        batch.trailing_entries.push(LogEntry::TruncateAbove(height));
    }
}

/// Returns the version that extends the log: an adopted one, or one that is final in `attempts`.
/// The log ends at most [`MAX_LIVE_SESSIONS`] above the watermark, whose header is in the batch.
fn select_block(chain: &Chain, attempts: Option<&Attempts>) -> Option<StateVersion> {
    let is_final =
        |version| attempts.and_then(|attempts| attempts.find_finality(version)) == Some(true);
    let mut children = chain.iter_children(chain.get_last_logged());
    let child = children.find(|&version| chain.is_adopted(version) || is_final(version));
    child.filter(|_| chain.iter_logged().len() < MAX_LIVE_SESSIONS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{
        EPOCH, create_chain, create_header, create_live_attempts, create_membership,
        create_version, stage_child,
    };

    const FLUSH_DELAY: Duration = Duration::from_millis(20);

    /// A log that is aligned with the epoch of a leader whose blocks 1 to 3 are final and staged.
    struct Fixture {
        log: Log,
        chain: Chain,
        epochs: Epochs,
        attempts: Attempts,
    }

    impl Fixture {
        fn new() -> Self {
            let (mut chain, mut epochs, mut attempts) =
                (create_chain(), Epochs::default(), Attempts::default());
            epochs.raise_promise(EPOCH);
            epochs.set_durable_promise(EPOCH);
            epochs.follow_leader(
                create_version(0),
                create_version(0),
                &create_membership(0),
                true,
            );
            attempts
                .install_live_attempts(Timestamp::ZERO, create_live_attempts(1..4), |_, _| false);
            (0..3).for_each(|height| _ = stage_child(&mut chain, create_version(height), 0, 0));
            Self {
                log: Log::new(Some(create_membership(0)), FLUSH_DELAY),
                chain,
                epochs,
                attempts,
            }
        }

        fn poll_batch(&mut self, now: Timestamp) -> Option<Batch> {
            self.log.poll_batch(
                &mut Deadlines::new(now),
                &mut self.chain,
                &self.epochs,
                &self.attempts,
            )
        }
    }

    #[test]
    fn ready_blocks_share_a_batch_and_are_durable_only_after_it() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.poll_batch(Timestamp::ZERO).unwrap().blocks.len(), 3);
        fixture.log.push_header(Timestamp::ZERO, create_header(1));
        assert!(fixture.poll_batch(FLUSH_DELAY).is_none());
        assert_eq!(fixture.chain.durable_height(), 0);
        fixture
            .log
            .finish_append(&mut fixture.chain, &mut fixture.epochs);
        assert_eq!(fixture.chain.durable_height(), 3);
        assert!(fixture.poll_batch(FLUSH_DELAY / 2).is_none());
        assert_eq!(fixture.poll_batch(FLUSH_DELAY).unwrap().headers.len(), 1);
    }

    #[test]
    fn p3_no_block_is_logged_between_a_promise_and_its_leader() {
        let mut fixture = Fixture::new();
        fixture.epochs.raise_promise(2 * EPOCH);
        let batch = fixture.poll_batch(Timestamp::ZERO).unwrap();
        assert_eq!(batch.leading_entries, [LogEntry::PromisedEpoch(2 * EPOCH)]);
        assert!(batch.blocks.is_empty() && batch.trailing_entries.is_empty());
    }
}
