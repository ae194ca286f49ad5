//! Comparing the writer's catalog with the store, and acting on what differs or is damaged.

use std::time::{Duration, Instant, SystemTime};

use super::BackupWriter;
use crate::{
    BackupError,
    base::{BaseIndex, PartName},
    base_check::BaseCheck,
    catalog::{Catalog, read_head, separate_damage, separate_read_failure},
    error::Result,
    log::LogIndex,
};

/// The pause between two listings is this many times as long as a listing.
const LISTING_PAUSE_FACTOR: u32 = 50;

impl BackupWriter {
    /// Lists the location, and continues from what it has.
    pub(super) fn reload_catalog(&mut self) -> Result<()> {
        let start = Instant::now();
        self.next_listing_at = start;
        self.store.restore_lock()?;
        self.has_head = read_head(&self.store)?.is_ok();
        let mut catalog = Catalog::load(&self.store)?;
        if !catalog.has_equal_objects(&self.catalog) {
            let lost_count = self.catalog.log.difference(&catalog.log).count()
                + self.catalog.parts.difference(&catalog.parts).count();
            if lost_count > 0 {
                tracing::warn!(lost_count, "objects of the backup are gone");
                self.metrics.0.lock().error_count += 1;
            }
            let new_names = (catalog.unreadable_names).difference(&self.catalog.unreadable_names);
            self.metrics.0.lock().error_count += new_names.count() as u64;
            for cause in catalog.bases.values().filter_map(|it| it.as_ref().err()) {
                tracing::warn!(cause, "a base is unusable");
            }
            let mut unreadable_names = std::mem::take(&mut self.catalog.unreadable_names);
            unreadable_names.retain(|name| catalog.has_object(name));
            catalog.unreadable_names.append(&mut unreadable_names);
            self.catalog.replace_objects(catalog);
            self.restart_from_catalog()?;
        }
        self.next_listing_at = Instant::now() + start.elapsed() * LISTING_PAUSE_FACTOR;
        Ok(())
    }

    /// Discards all progress that relies on the previous catalog.
    pub(super) fn restart_from_catalog(&mut self) -> Result<()> {
        (self.log_end, self.pending_base, self.confirmed_height) = (None, None, None);
        self.base_checks.clear();
        (self.polled_at, self.log_current_at) = (None, None);
        let result = self.find_log_end();
        self.update_metrics();
        // The next listing must differ too.
        result.inspect_err(|_| self.catalog.replace_objects(Catalog::default()))
    }

    /// Sets `log_end`. It quarantines the damaged objects at the end and skips the unreadable ones,
    /// whose blocks are then fetched again.
    fn find_log_end(&mut self) -> Result<()> {
        let find_last =
            |catalog: &Catalog| catalog.iter_readable_log().max_by_key(|it| it.last_height);
        while let Some(name) = find_last(&self.catalog) {
            let name_text = name.to_string();
            let read_index =
                || separate_damage(self.store.read_listed_object::<LogIndex>(&name_text));
            match separate_read_failure(&self.store, &name_text, read_index)? {
                Err(error) => {
                    self.mark_unreadable(&name_text, &error);
                    continue;
                }
                Ok(Ok(batch)) => {
                    batch
                        .body
                        .check_shape(&self.store, name, batch.chunks.len())?;
                    self.log_end = Some(batch.body.get_last_header().clone());
                    break;
                }
                Ok(Err(cause)) => tracing::warn!(cause, "replacing the last object of the log"),
            }
            self.store.quarantine_object(&name_text)?;
            self.catalog.log.remove(&name);
        }
        Ok(())
    }

    /// Records that reading the object `name` fails with `error`. Returns whether that is new.
    fn mark_unreadable(&mut self, name: &str, error: &BackupError) -> bool {
        tracing::warn!(%error, "an object is unreadable; keeping it, but relying on others");
        self.metrics.0.lock().error_count += 1;
        self.catalog.unreadable_names.insert(name.to_owned())
    }

    /// Stops relying on the object that `error` reports as damaged or unreadable. Returns whether it
    /// has done so; otherwise the store has failed as a whole, or only once.
    pub(super) fn exclude_failed_object(&mut self, error: &BackupError) -> Result<bool> {
        let Some(name) = self.store.find_failed_object(error) else {
            return Ok(false);
        };
        // An object that a read does not find may be intact, so only a listing shows its loss.
        if matches!(error, BackupError::Damaged { .. }) && !error.is_missing_object() {
            tracing::warn!(%error, "quarantining an object");
            self.store.quarantine_object(name)?;
        }
        // This also shows that the store answers other reads.
        self.reload_catalog()?;
        if !self.catalog.has_object(name) {
            return Ok(true);
        }
        let Err(error) = self.store.read_object::<()>(name) else {
            return Ok(false);
        };
        if self.mark_unreadable(name, &error) {
            self.restart_from_catalog()?;
        }
        Ok(true)
    }

    /// Stops relying on `base`, whose records or write sets are wrong although their checksums are right.
    /// A complete base stays for the heights that it may restore, unless its successor needs its name.
    pub(super) fn discard_base(&mut self, base: &BaseIndex) -> Result<()> {
        tracing::warn!(
            height = base.height,
            "discarding a base that has failed its check"
        );
        let is_complete = self.catalog.bases.contains_key(&base.height);
        if is_complete
            && self
                .catalog
                .iter_readable_log()
                .any(|it| it.last_height > base.height)
        {
            self.catalog.exclusions.base_heights.insert(base.height);
            self.restart_from_catalog()?;
            return self.write_head(self.head);
        }
        let parts = self.catalog.parts.iter();
        let parts = parts.filter(|it| it.base_height == base.height);
        let names = Vec::from_iter(parts.map(ToString::to_string));
        if is_complete {
            for name in [BaseIndex::format_name(base.height)].iter().chain(&names) {
                self.store.quarantine_object(name)?;
            }
        } else {
            self.store.delete_objects(names)?;
        }
        self.reload_catalog()
    }

    /// Begins to check that `base` and the readable log have the state root of `height`.
    pub(super) fn start_check(&self, base: &BaseIndex, height: u64) -> BaseCheck {
        let (log, max_rate) = (self.catalog.iter_readable_log(), self.options.max_base_rate);
        BaseCheck::start(&self.store, base.clone(), height, log, max_rate)
    }

    /// Returns whether `base` has passed its check, which this begins or awaits until the next log
    /// object is due.
    pub(super) fn confirm_base(&mut self, base: &BaseIndex) -> Result<bool> {
        if self.confirmed_height == Some(base.height) {
            return Ok(true);
        }
        let check = self.base_checks.remove(&base.height);
        let check = check.filter(|it| it.base.parts == base.parts);
        let check = check.unwrap_or_else(|| self.start_check(base, base.find_highest_height()));
        let error = match check.wait_for_result(self.get_log_delay()) {
            None => {
                self.base_checks.insert(base.height, check);
                return Ok(false);
            }
            Some(Ok(_)) => {
                // What follows relies on the other objects too.
                self.confirmed_height = Some(base.height);
                self.reload_catalog()?;
                return Ok(self.confirmed_height.is_some());
            }
            Some(Err(error)) => error,
        };
        match &error {
            BackupError::Invalid(_) | BackupError::Snapshot(_) => self.discard_base(base)?,
            _ => drop(self.exclude_failed_object(&error)?),
        }
        Err(error)
    }

    /// Reads one object again, and awaits that up to `timeout`. Returns `false` if the catalog was wrong about it.
    pub(super) fn scrub_object(&mut self, timeout: Duration) -> Result<bool> {
        let latest_height = self.find_latest_base().map_or(0, |base| base.height);
        match (self.scrubber).check_next_object(&self.store, &self.catalog, latest_height, timeout)
        {
            Ok(Some(name)) if self.catalog.unreadable_names.remove(&name) => {
                tracing::info!(name, "an object is readable again");
                self.restart_from_catalog().map(|()| false)
            }
            Ok(_) => Ok(true),
            Err(error) if self.exclude_failed_object(&error)? => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn find_retained_height(&self) -> u64 {
        let cutoff = SystemTime::now().checked_sub(self.options.retention);
        cutoff.map_or(0, |cutoff| self.catalog.find_retained_height(cutoff))
    }

    /// Returns whether deleting expired objects may remove the cause of `error`, such as a full disk.
    pub(super) fn can_free_space(&self, error: &BackupError) -> bool {
        matches!(error, BackupError::Store { .. })
            && self.catalog.has_objects_below(self.find_retained_height())
    }

    /// Deletes what the retention no longer needs, the bases that are replaced, and the parts of
    /// abandoned ones. Returns `false` while it checks the base that must replace earlier ones.
    pub(super) fn delete_expired_objects(&mut self) -> Result<bool> {
        let min_height = self.find_retained_height();
        if self.catalog.has_objects_below(min_height)
            && let Some(Ok(base)) = self.catalog.bases.get(&min_height).cloned()
            && !self.confirm_base(&base)?
        {
            return Ok(false);
        }
        let pending_height = self.pending_base.as_ref().map(|it| it.height);
        let unfinished_height = pending_height.or(self.find_resumable_height());
        self.confirmed_height = None;
        self.base_checks
            .retain(|&height, _| Some(height) == pending_height);
        let covered_heights = self.catalog.list_covered_heights();
        let Catalog {
            log,
            parts,
            bases,
            unreadable_names,
            ..
        } = &mut self.catalog;
        let is_obsolete = |height: &u64, base: &Result<BaseIndex, String>| {
            *height < min_height
                || base.is_err()
                    && !unreadable_names.contains(&BaseIndex::format_name(*height))
                    && covered_heights.iter().any(|it| it.contains(height))
        };
        // The indexes go first, so that an interruption leaves no base without its parts.
        let obsolete_bases = bases.iter().filter(|(height, it)| is_obsolete(height, it));
        let names = obsolete_bases.map(|(&height, _)| BaseIndex::format_name(height));
        self.store.delete_objects(names.collect())?;
        bases.retain(|height, base| !is_obsolete(height, base));

        // A base that was resumed after the failure of a part names other parts than before.
        let is_needed = |part: &PartName| {
            let base = bases.get(&part.base_height);
            base.is_some_and(|it| {
                it.as_ref()
                    .map_or(true, |it| it.parts.binary_search(part).is_ok())
            }) || Some(part.base_height) == unfinished_height
        };
        let part_names = parts
            .iter()
            .filter(|it| !is_needed(it))
            .map(ToString::to_string);
        let log_names = log.iter().take_while(|it| it.parent_height < min_height);
        let log_names = log_names
            .filter(|it| it.last_height < min_height)
            .map(ToString::to_string);
        let names = Vec::from_iter(part_names.chain(log_names));
        if !names.is_empty() {
            tracing::info!(
                object_count = names.len(),
                min_height,
                "deleting expired objects"
            );
            self.store.delete_objects(names)?;
            parts.retain(is_needed);
            log.retain(|name| name.last_height >= min_height);
        }
        Ok(true)
    }

    /// Scrubs objects until the next log object is due, or one is damaged.
    pub(super) fn scrub_until_due(&mut self) -> Result<()> {
        loop {
            let delay = self.get_log_delay();
            std::thread::sleep(delay.min(self.scrubber.get_delay()));
            if self.scrubber.get_delay() > Duration::ZERO
                || !self.scrub_object(self.get_log_delay())?
                || self.get_log_delay().is_zero()
            {
                return Ok(());
            }
        }
    }
}
