//! Keeping a backup current.
//!
//! The writer has no state but the objects of the backup. So a failed step is repeated, and a new
//! process continues where another ended. It lists the objects again and again, and reports as
//! restorable only what the listing has.

mod integrity;
mod replay;

use std::{
    collections::BTreeMap,
    num::NonZeroU64,
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use kiroa_types::Header;

use self::replay::LogChecker;
use crate::{
    BackupError, BackupMetrics, ClusterReader, Location, RunningConfig,
    base::{BaseIndex, PartName, write_part},
    base_check::BaseCheck,
    catalog::{Catalog, Head, is_object_name, read_head},
    cluster::RETRY_INTERVAL,
    error::Result,
    log::RootedHeader,
    metrics::measure_age,
    scrubber::Scrubber,
    store::Store,
};

/// What the operator asked for.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// The time between two writes of the log.
    pub log_interval: Duration,
    /// The time from the completion of a base to the start of the next.
    pub base_interval: Duration,
    /// The state of any time within this duration stays restorable.
    pub retention: Duration,
    /// Limit on the bytes a second at which a base reads records from the replicas, and its check
    /// from the location.
    pub max_base_rate: NonZeroU64,
    /// Returns the settings that the head and each base store for a restore, from the running
    /// cluster's configuration and the directory through which it is read.
    pub format_settings: fn(&RunningConfig, &Path) -> String,
}

/// The bounds of [`BackupWriter::part_bytes`].
const MIN_PART_BYTES: u64 = 256 << 10;
const MAX_PART_BYTES: u64 = 16 << 20;
/// The log waits for the write of a part, which should take at most this long.
const PART_WRITE_DURATION: Duration = Duration::from_secs(3);

/// Returns the size for the part that follows one of `byte_count`, whose write took `duration`.
fn compute_part_bytes(byte_count: usize, duration: Duration) -> u64 {
    // A small write can fit into the burst of a link with a limited rate.
    let factor = PART_WRITE_DURATION.div_duration_f64(duration).min(4.0);
    ((byte_count as f64 * factor) as u64).clamp(MIN_PART_BYTES, MAX_PART_BYTES)
}

/// A base that has no index yet.
struct PendingBase {
    height: u64,
    /// Consecutive parts from the lowest key on.
    parts: Vec<PartName>,
}

impl PendingBase {
    fn find_next_prefix(&self) -> Option<u64> {
        let last_part = self.parts.last();
        last_part.map_or(Some(0), |part| part.last_prefix.checked_add(1))
    }
}

/// Backs up one cluster to one location.
pub struct BackupWriter {
    cluster: ClusterReader,
    store: Store,
    options: BackupOptions,
    metrics: BackupMetrics,
    catalog: Catalog,
    next_listing_at: Instant,
    head: Head,
    /// Whether the location has an intact head, which claims it for the history.
    has_head: bool,
    /// The last header of the log; `None` if the next object begins a new one.
    log_end: Option<RootedHeader>,
    /// When the cluster's height was last asked for a log object that then reached it.
    polled_at: Option<Instant>,
    /// When a leader last had no block above the log's end.
    log_current_at: Option<SystemTime>,
    pending_base: Option<PendingBase>,
    /// A part ends with the piece that reaches this size, or the bytes of one second at the base's rate.
    part_bytes: u64,
    /// When the rate of a base permits its next piece.
    next_piece_at: Instant,
    /// The running checks, by the height of their base.
    base_checks: BTreeMap<u64, BaseCheck>,
    /// The base that has passed its check since the last deletion of expired objects.
    confirmed_height: Option<u64>,
    /// Whether the latest base is from another process, and is to be checked.
    should_check_latest_base: bool,
    log_checker: LogChecker,
    scrubber: Scrubber,
}

impl BackupWriter {
    /// Opens the backup of `cluster` at `location`, or begins one. It refuses that of another history,
    /// and one that another process writes. A thread may use the runtime for a while after the drop.
    pub fn open(
        cluster: ClusterReader,
        location: Location,
        options: BackupOptions,
    ) -> Result<Self> {
        let (runtime, protocol_version) = (
            cluster.runtime.clone(),
            cluster.get_config().protocol_version,
        );
        let store = Store::create_locked(runtime, location, is_object_name, protocol_version)?;
        store.check_history("the cluster", cluster.get_config().history_id)?;
        let stored_head = read_head(&store)?.ok();
        let check_results = stored_head.as_ref().map(|it| it.decode_check_results());
        let (progress, exclusions) = check_results.unwrap_or_default();
        let log_checker = LogChecker::new(progress, options.max_base_rate.get());
        let mut writer = Self {
            catalog: Catalog {
                exclusions,
                ..Catalog::default()
            },
            next_listing_at: Instant::now(),
            has_head: false,
            head: stored_head.map(|it| it.body).unwrap_or(Head {
                height: None,
                current_at: SystemTime::now(),
            }),
            cluster,
            store,
            options,
            metrics: BackupMetrics::default(),
            log_end: None,
            polled_at: None,
            log_current_at: None,
            pending_base: None,
            part_bytes: MIN_PART_BYTES,
            next_piece_at: Instant::now(),
            base_checks: BTreeMap::new(),
            confirmed_height: None,
            should_check_latest_base: false,
            log_checker,
            scrubber: Scrubber::new(options.max_base_rate, options.base_interval),
        };
        writer.reload_catalog()?;
        // A new process relies on no earlier replay of what the latest height needs, if it can afford one.
        if let Some(height) = writer
            .find_latest_base()
            .map(BaseIndex::find_highest_height)
            && writer.log_checker.is_replay_due()
        {
            writer.log_checker.progress.remove_heights_above(height);
        }
        writer.update_metrics();
        Ok(writer)
    }

    /// Returns the metrics, which follow the writer.
    pub fn get_metrics(&self) -> BackupMetrics {
        self.metrics.clone()
    }

    /// Returns the latest base that the log brings to its end.
    fn find_latest_base(&self) -> Option<&BaseIndex> {
        let span = self.catalog.list_spans().pop()?;
        self.log_end.as_ref()?;
        let base = self.catalog.iter_bases(&span).next_back();
        base.filter(|it| it.find_highest_height() >= self.log_checker.get_min_base_height())
    }

    fn format_settings(&self) -> Result<String> {
        let (cluster, format_settings) = (&self.cluster, self.options.format_settings);
        let config = cluster.query_running_config(cluster.timeout)?;
        Ok(format_settings(&config, &cluster.directory))
    }

    fn write_head(&mut self, head: Head) -> Result<()> {
        let results = postcard::to_stdvec(&(&self.log_checker.progress, &self.catalog.exclusions));
        let results = results.expect("stored types have a postcard encoding");
        let chunks = vec![self.format_settings()?.into(), results.into()];
        self.store.write_object(Head::NAME, &head, chunks)?;
        (self.head, self.has_head) = (head, true);
        self.update_metrics();
        Ok(())
    }

    fn update_metrics(&self) {
        let base_completed_at = self.find_latest_base().map(|base| base.completed_at);
        let height = self
            .catalog
            .list_covered_heights()
            .pop()
            .map(|it| *it.end());
        let mut metrics = self.metrics.0.lock();
        // A restore of the latest height needs the head too.
        (metrics.height, metrics.current_at) =
            (height.min(self.head.height), Some(self.head.current_at));
        metrics.base_completed_at = base_completed_at.or(metrics.base_completed_at);
    }

    /// Moves the head to the log's end, if a base makes that restorable.
    fn update_head(&mut self) -> Result<()> {
        let Some(end) = self.find_latest_base().and(self.log_end.as_ref()) else {
            return Ok(());
        };
        self.write_head(Head {
            height: Some(end.get_height()),
            current_at: self.log_current_at.unwrap_or(self.head.current_at),
        })
    }

    /// Writes the next log object towards `last_height`, and returns the new end of the log. `fine` may
    /// have further roots of that height.
    fn extend_log(
        &mut self,
        last_height: u64,
        fine: Option<&RootedHeader>,
    ) -> Result<RootedHeader> {
        let parent = match &self.log_end {
            Some(end) if end.get_height() >= last_height => return Ok(end.clone()),
            Some(end) => end.clone(),
            None => self.cluster.fetch_header(last_height)?,
        };
        let mut batch = match self.cluster.fetch_log(&parent, last_height) {
            Err(error)
                if self.log_end.is_some()
                    && !error.is_fatal()
                    && self.cluster.is_block_dropped(parent.get_height()) =>
            {
                // The cluster keeps every header, so a gap need not hide another chain.
                if self.cluster.fetch_header(parent.get_height())?.header != parent.header {
                    return Err(BackupError::Diverged(parent.get_height()));
                }
                let first_height = parent.get_height() + 1;
                tracing::warn!(
                    first_height,
                    "the cluster no longer has the next block, so the backup has a gap"
                );
                self.metrics.0.lock().gap_count += 1;
                (self.log_end, self.pending_base) = (None, None);
                self.base_checks.clear();
                (self.polled_at, self.log_current_at) = (None, None);
                return self.extend_log(last_height, fine);
            }
            result => result?,
        };
        batch
            .body
            .headers
            .iter_mut()
            .for_each(|it| it.refine_roots(fine));
        // The location is claimed only for a cluster that has answered.
        if !self.has_head {
            self.write_head(self.head)?;
        }
        (self.log_checker.progress).remove_heights_above(parent.get_height());
        let next_height = parent.get_height() + 1;
        let byte_count =
            (self.cluster).hold_log_during(next_height, || batch.write_to(&self.store))?;
        self.metrics.0.lock().written_bytes += byte_count as u64;
        self.catalog.insert_log_object(batch.get_name());
        Ok(self
            .log_end
            .insert(batch.body.get_last_header().clone())
            .clone())
    }

    /// Returns the leader's committed header, and when it was asked. It waits for a leader up to
    /// the timeout, and meanwhile copies blocks and parts from the replicas.
    fn wait_for_leader(&mut self) -> Result<(Header, Instant)> {
        let start = Instant::now();
        loop {
            let polled_at = Instant::now();
            let error = match self.cluster.follow_leader() {
                Err(error) if !error.is_fatal() => error,
                result => return Ok((result?, polled_at)),
            };
            let mut is_copying = false;
            // The last blocks matter most when the cluster has failed, and replicas may still have them.
            if let Some(heights) = self.cluster.query_heights() {
                while self.extend_log(*heights.end(), None)?.get_height() < *heights.end() {}
                self.update_head()?;
                self.select_base(true);
                is_copying =
                    (self.pending_base.as_ref()).is_some_and(|it| it.find_next_prefix().is_some());
                self.advance_base()?;
            }
            if start.elapsed() >= self.cluster.timeout {
                return Err(error);
            }
            if !is_copying {
                thread::sleep(RETRY_INTERVAL);
            }
        }
    }

    /// Writes at most one log object towards the cluster's committed height.
    fn advance_log(&mut self) -> Result<()> {
        let (committed, polled_at) = self.wait_for_leader()?;
        let now = SystemTime::now() - polled_at.elapsed();
        let height = committed.version.height;
        let is_new = self
            .log_end
            .as_ref()
            .is_none_or(|end| end.get_height() < height);
        let fine = is_new
            .then(|| self.cluster.query_fine_roots(height))
            .flatten();
        let end = self.extend_log(height, fine.as_ref())?;
        self.polled_at = None;
        if end.get_height() > height {
            return Err(BackupError::NotCovered(format!(
                "the cluster has committed height {height}, below the backup's {}",
                end.get_height()
            )));
        } else if end.get_height() == height {
            if end.header != committed {
                return Err(BackupError::Diverged(height));
            }
            (self.polled_at, self.log_current_at) = (Some(polled_at), Some(now));
        }
        self.update_head()
    }

    /// Returns whether a base of `height` would be in the last span of the log, and its latest.
    fn is_new_base_height(&self, height: u64) -> bool {
        (self.catalog.list_spans().pop()).is_some_and(|span| span.contains(&height))
            && height >= self.log_checker.get_min_base_height()
            && self
                .find_latest_base()
                .is_none_or(|base| base.height < height)
    }

    /// Returns the height of the last unfinished base of the log.
    fn find_resumable_height(&self) -> Option<u64> {
        let last_part_height = self.catalog.parts.last().map(|part| part.base_height);
        last_part_height.filter(|&height| {
            self.is_new_base_height(height)
                && self.catalog.is_readable(&BaseIndex::format_name(height))
                && !self.catalog.exclusions.base_heights.contains(&height)
        })
    }

    /// Sets `pending_base` if there is none, and one can be resumed or is due.
    fn select_base(&mut self, is_log_current: bool) {
        // Bases without a pause would cancel every check, and so stop the expiry.
        if self.pending_base.is_none() && self.base_checks.is_empty() {
            self.pending_base = self.find_next_base(is_log_current);
            // A resumed base may have other parts than the confirmed one of its height.
            self.confirmed_height
                .take_if(|_| self.pending_base.is_some());
        }
    }

    /// Returns the last unfinished base of the log, or a new one if that is due.
    fn find_next_base(&self, is_log_current: bool) -> Option<PendingBase> {
        let (span, latest) = (self.catalog.list_spans().pop()?, self.find_latest_base());
        if let Some(height) = self.find_resumable_height() {
            let parts = self.catalog.list_consecutive_parts(height);
            tracing::info!(height, part_count = parts.len(), "resuming a base");
            return Some(PendingBase { height, parts });
        }
        let is_due =
            latest.is_none_or(|base| measure_age(base.completed_at) >= self.options.base_interval);
        // A base at the end of a log that lags would need blocks that the cluster may have dropped.
        let height = Some(*span.end())
            .filter(|&it| is_due && is_log_current && self.is_new_base_height(it))?;
        tracing::info!(height, "beginning a base");
        Some(PendingBase {
            height,
            parts: Vec::new(),
        })
    }

    fn get_piece_delay(&self) -> Duration {
        self.next_piece_at.saturating_duration_since(Instant::now())
    }

    /// Writes the part of the base of `height` that begins at `first_prefix`.
    fn copy_part(&mut self, height: u64, first_prefix: u64) -> Result<PartName> {
        let max_rate = self.options.max_base_rate.get();
        let (mut segments, mut byte_count, mut next_prefix) = (Vec::new(), 0, Some(first_prefix));
        while let Some(prefix) = next_prefix.filter(|_| byte_count < self.part_bytes.min(max_rate))
        {
            thread::sleep(self.get_piece_delay());
            let requested_at = Instant::now();
            let piece = self.cluster.fetch_segments(prefix, height)?;
            let piece_bytes: u64 = piece.iter().map(|it| it.records.len() as u64).sum();
            next_prefix = piece.last().and_then(|it| it.range.last().checked_add(1));
            segments.extend(piece);
            byte_count += piece_bytes;
            let duration = Duration::from_secs_f64(piece_bytes as f64 / max_rate as f64);
            self.next_piece_at = requested_at + duration;
        }
        let start = Instant::now();
        let log_height = self
            .log_end
            .as_ref()
            .map_or(height, RootedHeader::get_height);
        let write = || write_part(&self.store, height, segments);
        let (name, byte_count) = self.cluster.hold_log_during(log_height + 1, write)?;
        self.part_bytes = compute_part_bytes(byte_count, start.elapsed());
        self.metrics.0.lock().written_bytes += byte_count as u64;
        self.catalog.insert_part(name);
        Ok(name)
    }

    /// Writes one part of the pending base, or its index once the stored parts have the state root.
    fn advance_base(&mut self) -> Result<()> {
        let Some(pending) = &self.pending_base else {
            return Ok(());
        };
        // At a low rate, the pause after one piece could outlast the replicas' hold on their log.
        thread::sleep(self.get_piece_delay().min(RETRY_INTERVAL));
        if !self.get_piece_delay().is_zero() {
            return Ok(());
        }
        let height = pending.height;
        if let Some(first_prefix) = pending.find_next_prefix() {
            let part = self.copy_part(height, first_prefix)?;
            self.pending_base
                .iter_mut()
                .for_each(|it| it.parts.push(part));
            return Ok(());
        }
        let mut base = BaseIndex {
            height,
            completed_at: SystemTime::now(),
            settings: String::new(),
            parts: pending.parts.clone(),
        };
        let highest_height = base.find_highest_height();
        // A gap meanwhile cancels the base.
        if self.extend_log(highest_height, None)?.get_height() < highest_height
            || self.pending_base.is_none()
            || !self.confirm_base(&base)?
        {
            return Ok(());
        }
        base.settings = self.format_settings()?;
        self.store
            .write_object(&BaseIndex::format_name(height), &base, Vec::new())?;
        tracing::info!(height, part_count = base.parts.len(), "completed a base");
        self.catalog.insert_base(base);
        (self.pending_base, self.should_check_latest_base) = (None, false);
        self.update_head()
    }

    fn get_log_delay(&self) -> Duration {
        let get_delay = |time: Instant| self.options.log_interval.saturating_sub(time.elapsed());
        self.polled_at.map_or(Duration::ZERO, get_delay)
    }

    /// Writes a log object if that is due, and a part of a base. Returns whether nothing is left to
    /// do until the next log object.
    fn run_step(&mut self) -> Result<bool> {
        if self.get_log_delay().is_zero() {
            if Instant::now() >= self.next_listing_at {
                self.reload_catalog()?;
            }
            // The next head stores its result.
            self.check_log(Duration::ZERO)?;
            self.advance_log()?;
            self.select_base(self.polled_at.is_some());
        }
        // A log that lags goes first, because a gap would cancel the base.
        if self.polled_at.is_some() {
            self.advance_base()?;
        }
        if self.polled_at.is_none() || self.pending_base.is_some() {
            return Ok(false);
        }
        let Some(latest) = self.find_latest_base().cloned() else {
            return Ok(false);
        };
        if self.should_check_latest_base && !self.confirm_base(&latest)? {
            return Ok(false);
        }
        self.should_check_latest_base = false;
        self.delete_expired_objects()
    }

    /// Returns the highest restorable height once the backup has every block that was committed
    /// before the call, and any base that is due.
    fn run_until_current(&mut self) -> Result<u64> {
        self.polled_at = None;
        loop {
            let partitioning = self.cluster.partitioning;
            // A failed write may have reached the store.
            match self
                .run_step()
                .inspect_err(|_| self.next_listing_at = Instant::now())
            {
                Ok(true) => break,
                Ok(false) => {}
                Err(error) if error.is_fatal() => return Err(error),
                // The directory may name another history, or the partitions that have taken over.
                Err(error) => match self.cluster.reopen() {
                    Err(cause) if cause.is_fatal() => return Err(cause),
                    _ if self.cluster.partitioning == partitioning => return Err(error),
                    _ => self.polled_at = None,
                },
            }
        }
        Ok(self
            .head
            .height
            .expect("the head follows a log with a base"))
    }

    /// Returns the highest restorable height once the backup has every block that was committed
    /// before the call, and any base that is due. It also reads a sample of the objects again, and
    /// replays the parts of the log that need it.
    pub fn run_once(&mut self) -> Result<u64> {
        match self.attempt_single_run() {
            // A late write of the previous process is no failure of the location.
            Err(error @ BackupError::LostLease(_)) => {
                tracing::warn!(%error, "locking the location again");
                self.reload_catalog()?;
                self.attempt_single_run()
            }
            result => result,
        }
    }

    fn attempt_single_run(&mut self) -> Result<u64> {
        let mut height = match self.run_until_current() {
            Err(error) if self.can_free_space(&error) => {
                tracing::warn!(%error, "deleting expired objects before another attempt");
                while !self.delete_expired_objects()? {
                    thread::sleep(RETRY_INTERVAL);
                }
                self.run_until_current()?
            }
            result => result?,
        };
        let mut is_intact = self.scrub_object(Duration::MAX)?;
        while !self.scrubber.has_read_sample() {
            is_intact &= self.scrub_object(Duration::MAX)?;
        }
        if !is_intact {
            height = self.run_until_current()?;
        }
        self.log_checker.max_height = height;
        while self.check_log(self.get_log_delay())? {
            height = self.run_until_current()?;
        }
        Ok(height)
    }

    /// Keeps the backup current, across failures of the cluster and the store, until an error
    /// [is fatal](BackupError::is_fatal).
    pub fn run_continuously(&mut self) -> BackupError {
        (self.should_check_latest_base, self.log_checker.max_height) = (true, u64::MAX);
        loop {
            let error = match self
                .run_until_current()
                .and_then(|_| self.scrub_until_due())
            {
                Ok(()) => continue,
                Err(error) if error.is_fatal() => return error,
                Err(error) => error,
            };
            tracing::warn!(%error, "the backup makes no progress");
            self.metrics.0.lock().error_count += 1;
            // The check that precedes the deletion continues across further failed steps.
            if self.can_free_space(&error) {
                match self.delete_expired_objects() {
                    Err(error) if error.is_fatal() => return error,
                    Err(error) => tracing::warn!(%error, "cannot delete expired objects"),
                    Ok(_) => {}
                }
            }
            thread::sleep(self.options.log_interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_of_a_part_follows_the_rate_of_the_link() {
        for (bytes_per_second, expected_bytes) in [
            (1e3, MIN_PART_BYTES),
            (1_048_576.0, 3 << 20),
            (1e8, MAX_PART_BYTES),
        ] {
            let write_part = |byte_count: u64, _| {
                let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
                compute_part_bytes(byte_count as usize, duration)
            };
            assert_eq!((0..3).fold(MIN_PART_BYTES, write_part), expected_bytes);
        }
    }
}
