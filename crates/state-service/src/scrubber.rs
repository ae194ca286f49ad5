//! The pacing of the passes that check the stored files, and of the repair of damaged headers and
//! blocks from peers. See `journal/scrubbing.md`.

use std::time::Duration;

use kiroa_protocol::{Metrics, Timestamp};
use kiroa_storage::{
    BlockRecord, CommittedHeader, ScrubCursor, Storage, StorageError, TransferRequest,
};
use kiroa_types::StateVersion;

use crate::deadlines::Deadlines;

/// Time after which a request for a repair goes to the next peer.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);

/// Number of consecutive requests with one kind of target, enough for each peer to get one.
const REQUESTS_PER_TARGET: u64 = 4;

pub(crate) const DAMAGED_FILES_HELP: &str =
    "Kinds of stored files (headers, checkpoint, log, salvaged blocks) with unrepaired damage.";

pub(crate) enum ScrubJob {
    Check(ScrubCursor),
    Repair(Vec<CommittedHeader>),
    Restore(Vec<(BlockRecord, CommittedHeader)>),
}

pub(crate) enum ScrubResult {
    /// The next cursor; `None` after a pass.
    Checked(Option<ScrubCursor>),
    /// The number of headers that were replaced.
    Repaired(usize),
    /// The number of blocks that were stored.
    Restored(usize),
}

impl ScrubJob {
    pub(crate) fn run(self, storage: &Storage) -> Result<ScrubResult, StorageError> {
        match self {
            Self::Check(cursor) => storage.step_scrub(cursor).map(ScrubResult::Checked),
            Self::Repair(headers) => storage.repair_headers(&headers).map(ScrubResult::Repaired),
            Self::Restore(blocks) => storage.restore_blocks(&blocks).map(ScrubResult::Restored),
        }
    }
}

/// The requests for lost blocks. They pass over the heights that no peer has, and then begin again.
#[derive(Default)]
struct BlockRequests {
    next_request_at: Timestamp,
    /// The first height of the last request.
    height: u64,
    /// Number of requests for `height` that have restored nothing.
    request_count: u64,
    /// The lowest height above `height` that a peer without that block retains.
    retained_height: Option<u64>,
    peer_blocks: Option<Vec<(BlockRecord, CommittedHeader)>>,
}

pub(crate) struct Scrubber {
    step_interval: Duration,
    pass_interval: Duration,
    cursor: ScrubCursor,
    is_running: bool,
    /// `None` until the first poll. The load has just read most files, so the first pass waits too.
    next_step_at: Option<Timestamp>,
    next_request_at: Timestamp,
    request_count: u64,
    peer_headers: Option<Vec<CommittedHeader>>,
    block_requests: BlockRequests,
    /// The descriptions of the unrepaired damage.
    damage: Vec<String>,
    found_count: u64,
    pass_count: u64,
}

impl Scrubber {
    pub(crate) fn new(step_interval: Duration, pass_interval: Duration) -> Self {
        Self {
            step_interval,
            pass_interval,
            cursor: ScrubCursor::default(),
            is_running: false,
            next_step_at: None,
            next_request_at: Timestamp::ZERO,
            request_count: 0,
            peer_headers: None,
            block_requests: BlockRequests::default(),
            damage: Vec::new(),
            found_count: 0,
            pass_count: 0,
        }
    }

    /// Describes one piece of unrepaired damage, if there is any.
    pub(crate) fn get_damage(&self) -> Option<&String> {
        self.damage.first()
    }

    /// Logs what `storage` has found or repaired since the last call, and returns whether its
    /// unrepaired damage has changed. Any read can find damage, not only a pass.
    pub(crate) fn observe_damage(&mut self, storage: &Storage) -> bool {
        let (damage, found_count) = (storage.list_damage(), storage.count_found_damage());
        let is_changed = damage != self.damage;
        for description in damage.iter().filter(|item| !self.damage.contains(item)) {
            tracing::error!(description, "found damage in a stored file");
        }
        if damage.is_empty() && (is_changed || found_count > self.found_count) {
            tracing::warn!(found_count, "repaired the damaged files; check the device");
        }
        (self.damage, self.found_count) = (damage, found_count);
        is_changed
    }

    /// Returns the job to run. One runs at a time, and a repair comes first.
    pub(crate) fn poll_job(&mut self, deadlines: &mut Deadlines) -> Option<ScrubJob> {
        if self.is_running {
            return None;
        }
        let step_at = *(self.next_step_at).get_or_insert(deadlines.now() + self.pass_interval);
        let job = (self.peer_headers.take().map(ScrubJob::Repair))
            .or_else(|| {
                self.block_requests
                    .peer_blocks
                    .take()
                    .map(ScrubJob::Restore)
            })
            .or_else(|| (deadlines.poll_deadline(step_at)).then_some(ScrubJob::Check(self.cursor)));
        self.is_running = job.is_some();
        job
    }

    pub(crate) fn finish_job(&mut self, now: Timestamp, result: ScrubResult) {
        assert!(self.is_running, "a scrub job is running");
        self.is_running = false;
        match result {
            ScrubResult::Checked(Some(cursor)) => {
                (self.cursor, self.next_step_at) = (cursor, Some(now + self.step_interval));
            }
            ScrubResult::Checked(None) => {
                self.cursor = ScrubCursor::default();
                self.next_step_at = Some(now + self.pass_interval);
                self.pass_count += 1;
            }
            ScrubResult::Repaired(0) | ScrubResult::Restored(0) => {}
            ScrubResult::Repaired(_) => self.next_request_at = now,
            ScrubResult::Restored(block_count) => {
                tracing::info!(block_count, "restored damaged blocks from a peer");
                self.block_requests.next_request_at = now;
            }
        }
    }

    /// Returns the height from which headers are needed, if another request for them is due.
    pub(crate) fn poll_request(
        &mut self,
        deadlines: &mut Deadlines,
        storage: &Storage,
    ) -> Option<u64> {
        let height = storage.get_damaged_header_height()?;
        deadlines.poll_deadline(self.next_request_at).then(|| {
            self.next_request_at = deadlines.now() + REPAIR_INTERVAL;
            deadlines.poll_deadline(self.next_request_at);
            height
        })
    }

    /// Returns the request for lost blocks, if one is due.
    pub(crate) fn poll_block_request(
        &mut self,
        deadlines: &mut Deadlines,
        storage: &Storage,
    ) -> Option<TransferRequest> {
        let requests = &mut self.block_requests;
        let lowest_heights = storage.find_lost_heights(0)?;
        if !deadlines.poll_deadline(requests.next_request_at) {
            return None;
        }
        requests.next_request_at = deadlines.now() + REPAIR_INTERVAL;
        deadlines.poll_deadline(requests.next_request_at);
        let is_exhausted = requests.request_count >= REQUESTS_PER_TARGET;
        let min_height = match is_exhausted {
            true => requests.retained_height.unwrap_or(requests.height + 1),
            false => requests.height,
        };
        let heights = storage.find_lost_heights(min_height);
        let (first_height, last_height) = heights.unwrap_or(lowest_heights).into_inner();
        if is_exhausted || first_height != requests.height {
            (
                requests.height,
                requests.request_count,
                requests.retained_height,
            ) = (first_height, 0, None);
        }
        requests.request_count += 1;
        Some(TransferRequest::Blocks {
            first_height,
            last_height,
            should_hold_log: false,
        })
    }

    /// Takes the answer to a request for the blocks from `first_height` on. The storage checks it.
    pub(crate) fn insert_blocks(
        &mut self,
        first_height: u64,
        retained_height: u64,
        blocks: Vec<(BlockRecord, CommittedHeader)>,
    ) {
        let requests = &mut self.block_requests;
        if !blocks.is_empty() {
            requests.peer_blocks = Some(blocks);
        } else if first_height == requests.height && retained_height > first_height {
            let lowest_height = requests.retained_height.get_or_insert(retained_height);
            *lowest_height = retained_height.min(*lowest_height);
        }
    }

    /// Returns the version that a peer must hold in order to answer the next request. A lagging peer
    /// lacks `watermark`, and any peer may have damage at the next intact header, so both are tried.
    pub(crate) fn select_target(
        &mut self,
        storage: &Storage,
        watermark: StateVersion,
    ) -> StateVersion {
        let is_watermark_due = (self.request_count / REQUESTS_PER_TARGET).is_multiple_of(2);
        self.request_count += 1;
        let next_intact_version = storage.get_next_intact_version();
        next_intact_version
            .filter(|_| !is_watermark_due)
            .unwrap_or(watermark)
    }

    /// Takes the answer to a request. The storage checks it, so a stale one only wastes a job.
    pub(crate) fn insert_headers(&mut self, headers: Vec<CommittedHeader>) {
        self.peer_headers = Some(headers);
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add_gauge(
            "damaged_files",
            DAMAGED_FILES_HELP,
            self.damage.len() as u64,
        );
        let help = "Completed checks of all stored files since the state was loaded.";
        metrics.add_counter("scrub_passes", help, self.pass_count);
    }
}
