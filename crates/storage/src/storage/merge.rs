//! Merges, which replace segment files by ones at the committed height and so release the log.
//! See `journal/segment-files.md`.
//!
//! New files have new names. Replacing the manifest adopts them, and only then are the old ones
//! removed, so a crash leaves one complete set.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use bytes::Bytes;
use kiroa_trie::{Merge, SegmentFile, SegmentRange, Store, StoreError, WrittenMerges};
use kiroa_types::StateVersion;

use super::{Checkpoints, Context, DamageSite, Storage};
use crate::{
    CheckpointProgress, CommittedHeader, Options, REQUIRED_HEADER_COUNT,
    checkpoint::{Checkpoint, SegmentEntry},
    error::Result,
    log::{self, Spare, parse_segment_name},
    manifest::Manifest,
    sealed::SealedFile,
};

/// A paged state is merged once while the log grows by this fraction of its size. A start replays
/// that much log, and the merges write this multiple of it.
const PAGED_CYCLE_DIVISOR: u64 = 5;
/// Routine merges may fall behind by this fraction of a cycle, or of the overlays' memory. That is
/// about ten blocks of sustained load for 300 million keys. See `journal/paged-latency.md`.
const MERGE_LAG_TOLERANCE: f64 = 1.0 / 128.0;

/// Returns the growth of the log during which a paged state with `checkpoint` is merged once.
pub(super) fn compute_cycle_bytes(checkpoint: &Checkpoint, options: &Options) -> u64 {
    (options.min_checkpoint_log_bytes).max(checkpoint.count_bytes() / PAGED_CYCLE_DIVISOR)
}

/// Returns the log position at which a checkpoint after `checkpoint` is due.
pub(super) fn compute_due_position(checkpoint: &Checkpoint, options: &Options) -> u64 {
    let percent = options.checkpoint_log_percent;
    let proportional_bytes = checkpoint.count_bytes().saturating_mul(percent) / 100;
    let log_bytes = proportional_bytes.max(options.min_checkpoint_log_bytes);
    let positions = checkpoint.segments.iter().map(|entry| entry.log_position);
    (positions.min().unwrap_or(0)).saturating_add(log_bytes.max(1))
}

/// Merges whose files are written, and that no manifest lists yet.
struct MergeStep {
    checkpoint: Checkpoint,
    merges: WrittenMerges,
    replaced: Vec<SegmentEntry>,
    written_bytes: u64,
}

impl MergeStep {
    fn new(checkpoints: &Checkpoints) -> Self {
        Self {
            checkpoint: checkpoints.manifest.checkpoint.clone(),
            merges: WrittenMerges::default(),
            replaced: Vec::new(),
            written_bytes: 0,
        }
    }
}

impl Storage {
    /// Returns whether the caller should run [`Self::step_checkpoint`]. It stays true until the
    /// checkpoint is complete. Does not block.
    pub fn is_checkpoint_due(&self) -> bool {
        self.is_repairing() || self.count_log_bytes() >= self.checkpoint_due_position.load(SeqCst)
    }

    /// Returns whether the caller should run [`Self::step_merge`] without pacing: for the memory
    /// limit, for a segment that failed a read, or because `store` has paged stripes and the log has
    /// grown. Does not block.
    pub fn is_merge_urgent(&self, store: &Store) -> bool {
        self.needs_merge(store, 0.0)
    }

    /// Returns whether an [urgent](Self::is_merge_urgent) merge cannot wait for the blocks in
    /// progress to commit. Does not block.
    pub fn is_merge_overdue(&self, store: &Store) -> bool {
        self.needs_merge(store, MERGE_LAG_TOLERANCE)
    }

    fn needs_merge(&self, store: &Store, tolerance: f64) -> bool {
        let due_position = self.merge_due_position.load(SeqCst);
        let lag_bytes = self.count_log_bytes().saturating_sub(due_position);
        let max_lag_bytes = self.merge_cycle_bytes.load(SeqCst) as f64 * tolerance;
        store.needs_merge(tolerance)
            || self.damage.lock().find_suspect_range().is_some()
            || (!store.is_resident() && lag_bytes > max_lag_bytes as u64)
    }

    /// Returns the number of checkpoints completed since genesis or the last transfer. Does not block.
    pub fn count_completed_checkpoints(&self) -> u64 {
        self.completed_checkpoint_count.load(SeqCst)
    }

    /// Returns the number of bytes that this handle has written to segment files. Does not block.
    pub fn count_merged_bytes(&self) -> u64 {
        self.merged_bytes.load(SeqCst)
    }

    /// Begins or continues a checkpoint, due or not, with about [`Options::step_bytes`] of work. A
    /// checkpoint merges every segment, the oldest first. A [repair](Self::is_repairing) takes its place.
    ///
    /// `store` must hold the last appended committed version, or be pruned to a later committed
    /// one. No version has to be retained between steps; during one, see
    /// [`Self::get_pinned_height`].
    pub fn step_checkpoint(&self, store: &Store) -> Result<CheckpointProgress> {
        let checkpoints = &mut *self.checkpoints.lock();
        self.guard_write(|| {
            self.begin_repair(checkpoints)?;
            if let Some(progress) = self.step_file_check(checkpoints, store)? {
                return Ok(progress);
            }
            let next_generation = checkpoints.manifest.checkpoint.get_next_generation();
            if checkpoints.first_generation.is_none() {
                checkpoints.first_height = self.get_committed().get_height();
            }
            let end_generation = *checkpoints.first_generation.get_or_insert(next_generation);
            let ranges = self.list_merge_candidates(&checkpoints.manifest, |entry| {
                entry.generation < end_generation || entry.height < checkpoints.first_height
            });
            self.merge_ranges(checkpoints, store, &ranges, true)
        })
    }

    /// Runs the most [urgent](Self::is_merge_urgent) merge. It neither begins nor completes a
    /// checkpoint. `store` is as for [`Self::step_checkpoint`].
    pub fn step_merge(&self, store: &Store) -> Result<CheckpointProgress> {
        let checkpoints = &mut *self.checkpoints.lock();
        self.guard_write(|| {
            let suspect_range = self.damage.lock().find_suspect_range();
            let ranges = match suspect_range.or_else(|| store.select_merge()) {
                Some(range) => vec![range],
                None => self.list_merge_candidates(&checkpoints.manifest, |_| true),
            };
            self.merge_ranges(checkpoints, store, &ranges, false)
        })
    }

    /// Takes a peer's `records` of the [lost](Self::list_lost_ranges) `range` at `version`, and replaces
    /// the segment once it has all that are lost. Returns false, and changes no file, unless the version
    /// is committed and logged, and the segment's records then have the hashes of `store`.
    pub fn restore_range(
        &self,
        store: &Store,
        range: SegmentRange,
        version: StateVersion,
        records: &[u8],
    ) -> Result<bool> {
        let checkpoints = &mut *self.checkpoints.lock();
        // The store has every key that has changed since the file was written, so the records of any
        // later version can take the place of the stored ones.
        let entry = checkpoints
            .manifest
            .checkpoint
            .list_from(range.first)
            .first();
        let own_header = self.read_header(version.height).ok().flatten();
        let Some(segment_range) = entry
            .filter(|entry| entry.height <= version.height)
            .filter(|_| own_header.is_some_and(|own| own.header.version == version))
            .map(|entry| entry.range)
        else {
            return Ok(false);
        };
        let mut damage = self.damage.lock();
        let parts = damage.ranges.get_mut(&segment_range);
        let Some(parts) = parts.filter(|parts| parts.contains_key(&range)) else {
            return Ok(false);
        };
        parts.insert(range, Some(Bytes::copy_from_slice(records)));
        if parts.values().any(Option::is_none) {
            return Ok(true);
        }
        drop(damage);
        self.guard_write(|| self.merge_ranges(checkpoints, store, &[segment_range], false))?;
        Ok(!self.damage.lock().ranges.contains_key(&segment_range))
    }

    /// Removes the peers' records of the segment of `range` from the record of damage, if they are complete.
    fn take_peer_records(&self, range: SegmentRange) -> Vec<(SegmentRange, Bytes)> {
        let ranges = &mut self.damage.lock().ranges;
        let parts = ranges.get_mut(&range);
        let parts = parts.filter(|parts| parts.values().all(Option::is_some));
        let parts = parts.into_iter().flatten();
        Vec::from_iter(parts.filter_map(|(part, records)| Some((*part, records.take()?))))
    }

    /// Records which parts of the segment of `range` a merge lacks.
    fn record_lost_range(&self, store: &Store, range: SegmentRange, reason: &str) {
        self.report_unreadable(range, reason);
        let mut lost_ranges = store.list_damaged_ranges(range);
        // The file is intact by itself, but contradicts the tree.
        if lost_ranges.is_empty() {
            lost_ranges.push(range);
        }
        if let Some(parts) = self.damage.lock().ranges.get_mut(&range) {
            *parts = lost_ranges.into_iter().map(|part| (part, None)).collect();
        }
    }

    /// Lists the segments that `is_selected` accepts: the oldest first, and the damaged ones last.
    fn list_merge_candidates(
        &self,
        manifest: &Manifest,
        is_selected: impl Fn(&SegmentEntry) -> bool,
    ) -> Vec<SegmentRange> {
        let mut entries = manifest.checkpoint.segments.clone();
        entries.retain(is_selected);
        let damage = self.damage.lock();
        entries.sort_by_key(|entry| (damage.is_range_lost(entry.range), entry.generation));
        entries.iter().map(|entry| entry.range).collect()
    }

    /// Merges the first `ranges`, up to the one that reaches the size of a step. With
    /// `is_checkpoint`, merging all of them completes the checkpoint.
    pub(super) fn merge_ranges(
        &self,
        checkpoints: &mut Checkpoints,
        store: &Store,
        ranges: &[SegmentRange],
        is_checkpoint: bool,
    ) -> Result<CheckpointProgress> {
        let options = &self.context.options;
        let (limits, mut step) = (options.get_segment_limits(), MergeStep::new(checkpoints));
        let mut merged_count = 0;
        'ranges: for &range in ranges {
            if step.written_bytes >= options.step_bytes.max(1) as u64 {
                break;
            }
            let peer_records = self.take_peer_records(range);
            // Resident records may have outgrown their segment by any factor. They read no file.
            for part in store.iter_merge_ranges(range, limits) {
                let mut height = 0;
                let committed = self.get_committed().header.version;
                let result = self.run_export(store, committed, |version| {
                    height = version.height;
                    store.prepare_repair(version, part, &peer_records, limits)
                });
                let no_progress = CheckpointProgress::Advanced { written_bytes: 0 };
                match result {
                    // A start could not bring the other segments to this height.
                    Ok(_) if height > self.get_committed().get_height() => {
                        return Ok(CheckpointProgress::AwaitingHeader);
                    }
                    Ok(merge) => {
                        if !self.write_merge(&mut step, merge)? {
                            return Ok(no_progress);
                        }
                    }
                    Err(StoreError::Unreadable { range, reason }) => {
                        let is_new = !self.damage.lock().is_range_lost(range);
                        // More buckets may have failed since the peers' records were requested.
                        if is_new || !peer_records.is_empty() {
                            self.record_lost_range(store, range, &reason);
                        }
                        match (merged_count, is_new) {
                            (0, false) => return Ok(CheckpointProgress::AwaitingSegment),
                            (0, true) => return Ok(no_progress),
                            _ => break 'ranges,
                        }
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            merged_count += 1;
        }
        let is_last = is_checkpoint && merged_count == ranges.len();
        let written_bytes = step.written_bytes;
        self.commit_merges(checkpoints, store, step, is_last)?;
        Ok(match is_last {
            true => CheckpointProgress::Completed,
            false => CheckpointProgress::Advanced { written_bytes },
        })
    }

    /// Writes the files of `merge`, and adds it to `step`. Returns false if one is unreadable: the old
    /// files then stay valid, and the next step writes the new ones again.
    fn write_merge(&self, step: &mut MergeStep, merge: Merge) -> Result<bool> {
        let (directory, checkpoint) = (&self.context.directory, &mut step.checkpoint);
        let sync_bytes = self.context.options.checkpoint_sync_bytes;
        for segment in merge.segments() {
            (step.replaced).extend_from_slice(checkpoint.list_overlapping(segment.header.range()));
            step.written_bytes += segment.bytes.len() as u64;
        }
        let log_position = self.count_log_bytes();
        let entries =
            checkpoint.write_segments(directory, merge.segments(), log_position, sync_bytes)?;
        let open_file =
            |entry: &SegmentEntry| Ok(entry.open_handle(directory)? as Arc<dyn SegmentFile>);
        match entries.iter().map(open_file).collect::<Result<_>>() {
            Ok(files) => step.merges.push_merge(merge, files),
            Err(error) if error.is_unreadable() => {
                self.report_damage(DamageSite::Replaced, error);
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Makes the merges of `step` durable, installs them, and removes what they replace. `is_last`
    /// completes the checkpoint, and the repair that has begun it.
    fn commit_merges(
        &self,
        checkpoints: &mut Checkpoints,
        store: &Store,
        step: MergeStep,
        is_last: bool,
    ) -> Result<()> {
        let Context {
            directory, options, ..
        } = &self.context;
        let MergeStep {
            checkpoint,
            merges,
            mut replaced,
            written_bytes,
        } = step;
        replaced.dedup();
        let partition = self.context.get_partition_range();
        assert!(checkpoint.is_covering(partition), "a merge has left a gap");
        let repair_start = checkpoints.repair_start.filter(|_| is_last);
        self.replace_manifest(checkpoints, checkpoint, is_last)?;
        store.install_merges(merges);
        // Each range of the list must be whole segments of the store.
        *self.checkpoint.lock() = checkpoints.manifest.checkpoint.clone().into();
        for entry in replaced {
            self.damage.lock().ranges.remove(&entry.range);
            directory.remove_file(&entry.format_name())?;
        }
        self.merged_bytes.fetch_add(written_bytes, SeqCst);
        self.postpone_merge(&checkpoints.manifest.checkpoint, written_bytes);
        self.release_log(checkpoints.manifest.log_start, repair_start.is_some())?;
        if is_last {
            checkpoints.first_generation = None;
        }
        if checkpoints.first_generation.is_none() {
            let due_position = compute_due_position(&checkpoints.manifest.checkpoint, options);
            self.checkpoint_due_position.store(due_position, SeqCst);
        }
        repair_start.map_or(Ok(()), |log_start| self.end_repair(checkpoints, log_start))
    }

    /// Credits a merge of `written_bytes` with its share of a paged state's cycle. A steady rate
    /// avoids the burst that segments of equal age would cause.
    fn postpone_merge(&self, checkpoint: &Checkpoint, written_bytes: u64) {
        let (total_bytes, log_end) = (checkpoint.count_bytes(), self.count_log_bytes());
        let cycle_bytes = compute_cycle_bytes(checkpoint, &self.context.options);
        self.merge_cycle_bytes.store(cycle_bytes, SeqCst);
        let share = u128::from(cycle_bytes) * u128::from(written_bytes) / u128::from(total_bytes);
        let position = self.merge_due_position.load(SeqCst);
        let position = position.clamp(log_end.saturating_sub(cycle_bytes), log_end);
        let position = position.saturating_add(share.clamp(1, u64::MAX.into()) as u64);
        self.merge_due_position.store(position, SeqCst);
    }

    /// Syncs the log, and returns a manifest for `checkpoint` and the headers that it counts on.
    fn prepare_manifest(
        &self,
        checkpoints: &Checkpoints,
        checkpoint: Checkpoint,
        is_last: bool,
    ) -> Result<(Manifest, Vec<CommittedHeader>)> {
        let Context {
            directory, options, ..
        } = &self.context;
        let stored_start = checkpoints.manifest.log_start;
        let first_recent_segment =
            log::find_first_recent_segment(directory, stored_start, options.retained_duration)?;
        let held_height = self.find_held_height()?;
        let writer = &mut self.appender.lock().writer;
        self.guard_write(|| writer.sync_frames())?;
        let index = self.index.read();
        let (lowest_height, _) = checkpoint.get_height_bounds();
        let find_start = |needed_height, min_segment| {
            index
                .find_first_needed_segment(
                    needed_height,
                    first_recent_segment,
                    min_segment,
                    options,
                )
                .unwrap_or(writer.get_current_segment())
        };
        let log_start = match checkpoints.repair_start {
            Some(repair_start) if is_last => find_start(lowest_height, repair_start),
            // A damaged log segment must not become a spare.
            _ if self.is_repairing() => stored_start,
            _ => find_start(lowest_height.min(held_height.saturating_sub(1)), 0),
        };
        let manifest = Manifest {
            is_complete: true,
            checkpoint,
            completed_count: self.count_completed_checkpoints() + u64::from(is_last),
            header_count: index.get_committed().get_height() - self.context.get_base_height() + 1,
            log_start,
            log_synced_end: writer.get_end(),
            promised_epoch: index.promised_epoch,
            record: index.record.clone(),
            history_id: index.history_id,
            owner: Some(self.context.identity),
            rules: Some(self.context.rules.clone()),
            legacy_checkpoint: None,
        };
        let headers = index.get_headers().iter().skip(1).copied().collect();
        Ok((manifest, headers))
    }

    fn replace_manifest(
        &self,
        checkpoints: &mut Checkpoints,
        checkpoint: Checkpoint,
        is_last: bool,
    ) -> Result<()> {
        let directory = &self.context.directory;
        let (manifest, headers) = self.prepare_manifest(checkpoints, checkpoint, is_last)?;
        self.header_file.write_headers(&headers)?;
        let is_repair = is_last && checkpoints.repair_start.is_some();
        self.update_salvage(&manifest, checkpoints.manifest.log_start, is_repair)?;
        // The new files must not be lost while the manifest survives.
        directory.sync_entries()?;
        manifest.write_to(directory)?;

        let (required_headers, max_count) = (
            &mut checkpoints.required_headers,
            REQUIRED_HEADER_COUNT as usize,
        );
        required_headers.extend(&headers[headers.len().saturating_sub(max_count)..]);
        required_headers.drain(..required_headers.len().saturating_sub(max_count));
        let filed_height = self.context.get_base_height() + manifest.header_count - 1;
        let mut index = self.index.write();
        index.remove_prefix(manifest.log_start, filed_height);
        index.create_gaps(manifest.checkpoint.get_height_bounds().0);
        drop(index);
        self.completed_checkpoint_count
            .store(manifest.completed_count, SeqCst);
        checkpoints.manifest = manifest;
        Ok(())
    }

    /// Reuses the log segments before `log_start`, or with `is_repair` removes those not salvaged.
    fn release_log(&self, log_start: u64, is_repair: bool) -> Result<()> {
        let Context {
            directory, options, ..
        } = &self.context;
        if is_repair {
            self.appender.lock().writer.abandon_segments(log_start);
            let salvage = self.get_salvage();
            return directory.remove_files(|name| {
                parse_segment_name(name).is_some_and(|position| {
                    position < log_start && !salvage.contains_segment(position)
                })
            });
        }
        let released = self.appender.lock().writer.release_segments(log_start);
        if released.is_empty() {
            return Ok(());
        }
        let spares = (released.into_iter())
            .filter_map(|positions| Spare::prepare_file(directory, options, positions).transpose())
            .collect::<Result<_>>()?;
        let excess_names = self.appender.lock().writer.add_spares(spares);
        excess_names
            .iter()
            .try_for_each(|name| directory.remove_file(name))
    }
}
