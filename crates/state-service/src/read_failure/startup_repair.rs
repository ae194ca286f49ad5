//! The requests of a replica whose directory does not open: for its damaged buckets, and for evidence
//! that a peer holds its last commit. See `journal/k1-different-damage-at-a-start.md`.

use std::{sync::Arc, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_storage::{DamagedDirectory, LostRange, RangeCopy, TransferPiece, TransferRequest};
use kiroa_types::StateVersion;

use super::Redundancy;
use crate::deadlines::Deadlines;

/// Time after which an unanswered request goes to the next peer.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Number of consecutive requests for one version, enough for each peer to get one.
const REQUESTS_PER_VERSION: usize = 4;
/// Time without a peer's records after which the repair counts as stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Number of repairs whose result may fail the verification.
const MAX_ATTEMPTS: u32 = 3;

/// The arguments of [`DamagedDirectory::repair_batch`].
pub(crate) struct RepairBatch {
    pub(crate) directory: Arc<DamagedDirectory>,
    pub(crate) index: usize,
    pub(crate) copies: Vec<RangeCopy>,
}

/// It begins with a failed load, and outlasts the repetitions that fail with the same error.
pub(crate) struct StartupRepair {
    /// The error of the load.
    cause: String,
    /// `None` while a job inspects the files.
    directory: Option<Arc<DamagedDirectory>>,
    batch_index: usize,
    /// The records of the first lost ranges of that batch.
    copies: Vec<RangeCopy>,
    attempt_count: u32,
    next_request_at: Timestamp,
    /// The requests and refusals since `progress_at`.
    request_count: usize,
    refusal_count: usize,
    /// When records last arrived, or more peers were available. `None` until the next poll.
    progress_at: Option<Timestamp>,
    redundancy: Redundancy,
    highest_redundancy: Redundancy,
    is_stalled: bool,
    is_commit_held: bool,
}

impl StartupRepair {
    pub(crate) fn new(cause: String) -> Self {
        Self {
            cause,
            directory: None,
            batch_index: 0,
            copies: Vec::new(),
            attempt_count: 0,
            next_request_at: Timestamp::ZERO,
            request_count: 0,
            refusal_count: 0,
            progress_at: None,
            redundancy: Redundancy::None,
            highest_redundancy: Redundancy::None,
            is_stalled: false,
            is_commit_held: false,
        }
    }

    pub(crate) fn cause(&self) -> &String {
        &self.cause
    }

    pub(crate) fn directory(&self) -> Option<&Arc<DamagedDirectory>> {
        self.directory.as_ref()
    }

    pub(crate) fn set_directory(&mut self, directory: Arc<DamagedDirectory>) {
        self.is_commit_held = directory.last_commit().is_none();
        self.directory = Some(directory);
    }

    /// Returns whether the repair is impossible, or the peers do not supply it. The requests continue.
    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    fn list_lost_ranges(&self) -> Option<&[LostRange]> {
        let batches = self.directory.as_ref()?.lost_ranges();
        // Each request may cost a peer a replay of its log, so a transfer is cheaper for much damage.
        let is_useful = batches.len() == 1 || self.redundancy < Redundancy::Verified;
        let ranges = batches.get(self.batch_index)?;
        (is_useful && self.attempt_count < MAX_ATTEMPTS).then_some(ranges)
    }

    fn find_next_range(&self) -> Option<LostRange> {
        self.list_lost_ranges()?.get(self.copies.len()).copied()
    }

    fn record_progress(&mut self) {
        (self.request_count, self.refusal_count) = (0, 0);
        (self.progress_at, self.is_stalled) = (None, false);
    }

    /// Returns the part of the peers' `redundancy` on which the files may be given up. A repair keeps
    /// every acknowledged block, so it comes first. Unverified peers that lack a commit of these files
    /// include an old disk, and must not elect a leader without it (P3).
    pub(crate) fn restrict_redundancy(
        &mut self,
        deadlines: &mut Deadlines,
        redundancy: Redundancy,
    ) -> Redundancy {
        self.redundancy = redundancy;
        if redundancy > self.highest_redundancy {
            self.highest_redundancy = redundancy;
            self.record_progress();
        }
        self.is_stalled = self.directory.is_some() && {
            let progress_at = *self.progress_at.get_or_insert(deadlines.now());
            self.list_lost_ranges().is_none()
                || self.refusal_count >= 2 * REQUESTS_PER_VERSION
                || deadlines.poll_deadline(progress_at + STALL_TIMEOUT)
        };
        match self.is_stalled && (redundancy == Redundancy::Verified || self.is_commit_held) {
            true => redundancy,
            false => Redundancy::None,
        }
    }

    /// Returns the requests that are due, each with the version that its recipient must hold.
    pub(crate) fn poll_requests(
        &mut self,
        deadlines: &mut Deadlines,
    ) -> Vec<(TransferRequest, StateVersion)> {
        let mut requests = Vec::from_iter(self.find_next_range().map(|lost| {
            let version = lost.versions[self.request_count / REQUESTS_PER_VERSION % 2];
            let range = lost.range;
            (TransferRequest::Range { range, version }, version)
        }));
        // Any answer shows that the peer holds the version, and this one is the cheapest.
        let last_commit = self.directory.as_ref().and_then(|it| it.last_commit());
        if let Some(version) = last_commit.filter(|_| !self.is_commit_held) {
            let height = version.height;
            requests.push((TransferRequest::Rules { height }, version));
        }
        if requests.is_empty() || !deadlines.poll_deadline(self.next_request_at) {
            return Vec::new();
        }
        self.next_request_at = deadlines.now() + REQUEST_INTERVAL;
        deadlines.poll_deadline(self.next_request_at);
        self.request_count += 1;
        requests
    }

    /// Takes a peer's answer to one of the requests.
    pub(crate) fn accept_piece(&mut self, piece: TransferPiece) {
        match piece {
            TransferPiece::Rules(Some(_)) => self.is_commit_held = true,
            TransferPiece::Range {
                range,
                version,
                records,
            } if (self.find_next_range())
                .is_some_and(|lost| lost.range == range && lost.versions.contains(&version)) =>
            {
                let Some(records) = records else {
                    return self.record_refusal();
                };
                self.copies.push(RangeCopy {
                    range,
                    height: version.height,
                    records,
                });
                self.next_request_at = Timestamp::ZERO;
                self.record_progress();
            }
            _ => {}
        }
    }

    /// Records that a peer cannot answer a request until its state changes.
    pub(crate) fn record_refusal(&mut self) {
        self.refusal_count += 1;
    }

    /// Returns the input of a job that repairs a batch, once all of its lost ranges have arrived.
    pub(crate) fn poll_batch(&mut self) -> Option<RepairBatch> {
        if self.copies.len() < self.list_lost_ranges()?.len() {
            return None;
        }
        let (directory, index) = (self.directory.clone()?, self.batch_index);
        self.batch_index = (index + 1) % directory.lost_ranges().len();
        self.attempt_count += u32::from(self.batch_index == 0);
        self.record_progress();
        let copies = std::mem::take(&mut self.copies);
        Some(RepairBatch {
            directory,
            index,
            copies,
        })
    }
}
