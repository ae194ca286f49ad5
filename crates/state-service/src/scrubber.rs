//! The pacing of the passes that check the stored files, and of the repair of damaged headers from
//! peers. See `journal/scrubbing.md`.

use std::time::Duration;

use kiroa_protocol::{Metrics, Timestamp};
use kiroa_storage::{CommittedHeader, ScrubCursor, Storage, StorageError};
use kiroa_types::StateVersion;

use crate::deadlines::Deadlines;

/// Time after which a request for headers goes to the next peer.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);

/// Number of consecutive requests with one kind of target, enough for each peer to get one.
const REQUESTS_PER_TARGET: u64 = 4;

pub(crate) enum ScrubJob {
    Check(ScrubCursor),
    Repair(Vec<CommittedHeader>),
}

pub(crate) enum ScrubResult {
    /// The next cursor; `None` after a pass.
    Checked(Option<ScrubCursor>),
    /// The number of headers that were replaced.
    Repaired(usize),
}

impl ScrubJob {
    pub(crate) fn run(self, storage: &Storage) -> Result<ScrubResult, StorageError> {
        match self {
            Self::Check(cursor) => storage.step_scrub(cursor).map(ScrubResult::Checked),
            Self::Repair(headers) => storage.repair_headers(&headers).map(ScrubResult::Repaired),
        }
    }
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
        let job = match self.peer_headers.take() {
            Some(headers) => Some(ScrubJob::Repair(headers)),
            None => (deadlines.poll_deadline(step_at)).then_some(ScrubJob::Check(self.cursor)),
        };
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
            ScrubResult::Repaired(0) => {}
            ScrubResult::Repaired(_) => self.next_request_at = now,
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
        let help = "Kinds of stored files (headers, checkpoint, log) with unrepaired damage.";
        metrics.add_gauge("damaged_files", help, self.damage.len() as u64);
        let help = "Completed checks of all stored files since the state was loaded.";
        metrics.add_counter("scrub_passes", help, self.pass_count);
    }
}
