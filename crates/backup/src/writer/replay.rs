//! Replaying the log on the bases, and excluding each write set that turns out to be wrong.

use std::time::{Duration, Instant, SystemTime};

use super::BackupWriter;
use crate::{
    BackupError,
    base_check::BaseCheck,
    error::Result,
    log_progress::{LogProgress, Replay, list_replays},
    metrics::measure_age,
};

/// The pause after a replay of the log's end is this many times as long as that replay.
const PAUSE_FACTOR: u32 = 10;

/// A replay, or after its failure the binary search for the wrong write set.
struct Search {
    replay: Replay,
    started_at: Instant,
    /// The nearest height to the base at which a check has failed.
    failed_height: Option<u64>,
    /// The farthest height from the base at which a check has passed since.
    passed_height: Option<u64>,
    check: Option<BaseCheck>,
}

impl Search {
    fn select_height(&self) -> u64 {
        let (base, height) = (&self.replay.base, self.replay.height);
        let highest_height = base.find_highest_height();
        match (self.passed_height, self.failed_height) {
            // Going back applies no changes to the lower segments, which the highest height needs.
            (None, None) if height.max(base.height) < highest_height => highest_height,
            (_, None) => height,
            // The base itself may be wrong.
            (None, Some(_)) => highest_height,
            (Some(passed), Some(failed)) => passed.midpoint(failed),
        }
    }
}

/// The state of the checks of the log.
pub(super) struct LogChecker {
    pub(super) progress: LogProgress,
    /// No replay begins for the write sets above this height alone.
    pub(super) max_height: u64,
    /// When the end of the log may be replayed again.
    next_replay_at: Instant,
    search: Option<Search>,
}

impl LogChecker {
    /// Continues from `progress`, whose last replay has read `max_rate` bytes a second.
    pub(super) fn new(progress: LogProgress, max_rate: u64) -> Self {
        let delay = progress.last_replay.map(|(time, byte_count)| {
            let duration = Duration::from_secs_f64(byte_count as f64 / max_rate as f64);
            (duration * PAUSE_FACTOR).saturating_sub(measure_age(time))
        });
        Self {
            progress,
            max_height: 0,
            next_replay_at: Instant::now() + delay.unwrap_or_default(),
            search: None,
        }
    }

    /// Returns whether the end of the log may be replayed now.
    pub(super) fn is_replay_due(&self) -> bool {
        Instant::now() >= self.next_replay_at
    }

    /// Returns the height that a base must have reached to need no write set under suspicion.
    pub(super) fn get_min_base_height(&self) -> u64 {
        let search = self.search.as_ref();
        search.and_then(|it| it.failed_height).unwrap_or(0)
    }

    fn is_replay_needed(&self, replay: &Replay) -> bool {
        let (start, end) = replay.get_heights().into_inner();
        !(self.progress).contains_heights(&(start..=end.min(self.max_height)))
            && (!replay.is_log_end || self.is_replay_due())
    }
}

impl BackupWriter {
    /// Returns whether the catalog still has the base and the log of `replay`.
    fn can_replay(&self, replay: &Replay) -> bool {
        let mut spans = self.catalog.list_spans().into_iter();
        spans
            .find(|span| span.contains(&replay.height))
            .is_some_and(|span| {
                (self.catalog.iter_bases(&span)).any(|it| it.parts == replay.base.parts)
            })
    }

    /// Returns the search in progress, or else one for the latest write sets that need a check.
    fn take_search(&mut self) -> Option<Search> {
        let search = self.log_checker.search.take();
        search.filter(|it| self.can_replay(&it.replay)).or_else(|| {
            let mut replays = list_replays(&self.catalog).into_iter();
            Some(Search {
                replay: replays.rfind(|it| self.log_checker.is_replay_needed(it))?,
                started_at: Instant::now(),
                failed_height: None,
                passed_height: None,
                check: None,
            })
        })
    }

    /// Begins a check of the log, or awaits its result up to `timeout`. Returns `false` if none is needed.
    pub(super) fn check_log(&mut self, timeout: Duration) -> Result<bool> {
        let Some(mut search) = self.take_search() else {
            return Ok(false);
        };
        let (height, base) = (search.select_height(), &search.replay.base);
        let check = (search.check.take()).unwrap_or_else(|| self.start_check(base, height));
        match check.wait_for_result(timeout) {
            None => search.check = Some(check),
            Some(Ok(byte_count))
                if height == search.replay.height && search.failed_height.is_none() =>
            {
                let checker = &mut self.log_checker;
                checker.progress.insert_heights(search.replay.get_heights());
                if search.replay.is_log_end {
                    checker.progress.last_replay = Some((SystemTime::now(), byte_count));
                    let pause = search.started_at.elapsed() * PAUSE_FACTOR;
                    checker.next_replay_at = Instant::now() + pause;
                }
                return Ok(true);
            }
            Some(Ok(_)) => search.passed_height = Some(height),
            Some(Err(BackupError::Invalid(_) | BackupError::Snapshot(_)))
                if height == base.find_highest_height() =>
            {
                return self.discard_base(base).map(|()| true);
            }
            Some(Err(error @ (BackupError::Invalid(_) | BackupError::Snapshot(_)))) => {
                if search.failed_height.replace(height).is_none() {
                    tracing::warn!(%error, "a replay of the log has failed; searching for the cause");
                    self.metrics.0.lock().error_count += 1;
                    // A new base is due at once.
                    self.polled_at = None;
                }
            }
            Some(Err(error)) => {
                self.log_checker.search = Some(search);
                return self
                    .exclude_failed_object(&error)?
                    .then_some(true)
                    .ok_or(error);
            }
        }
        match search.passed_height.zip(search.failed_height) {
            Some((passed, failed)) if passed.abs_diff(failed) == 1 => {
                self.exclude_write_set(passed.max(failed))?;
            }
            _ => self.log_checker.search = Some(search),
        }
        Ok(true)
    }

    /// Treats the write set of `height` as a gap, without changing its object.
    fn exclude_write_set(&mut self, height: u64) -> Result<()> {
        tracing::warn!(
            height,
            "excluding a wrong write set, so the backup has a gap"
        );
        self.catalog.exclusions.write_set_heights.insert(height);
        self.metrics.0.lock().gap_count += 1;
        self.restart_from_catalog()?;
        self.write_head(self.head)
    }
}
