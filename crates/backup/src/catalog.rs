//! The objects that a backup has, and the heights that they cover.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::SystemTime,
};

use serde::{Deserialize, Serialize};

use crate::{
    BackupError,
    base::{BaseIndex, PartName},
    error::{MISSING_REASON, Result},
    log::LogName,
    log_progress::LogProgress,
    object::report_damage,
    store::{Content, Store},
};

/// The body of the only object that is replaced. It shows that the end of a log is missing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Head {
    /// The highest height that a base and the log have covered; `None` before the first base.
    pub(crate) height: Option<u64>,
    /// When the backup last had every committed block, or else when it was created.
    pub(crate) current_at: SystemTime,
}

impl Head {
    pub(crate) const NAME: &str = "head";
}

/// What has failed a check although its checksums are right. It stays in the backup, because some
/// heights may restore from it, and a restore verifies its result. No listed height relies on it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Exclusions {
    pub(crate) write_set_heights: BTreeSet<u64>,
    pub(crate) base_heights: BTreeSet<u64>,
}

impl Content<Head> {
    /// Returns what the writer has stored about its checks, which an older release does not store.
    pub(crate) fn decode_check_results(&self) -> (LogProgress, Exclusions) {
        let results = self.chunks.get(1).map(|it| postcard::from_bytes(it));
        results.and_then(Result::ok).unwrap_or_default()
    }
}

/// Returns whether `name` is that of an object of a backup.
pub(crate) fn is_object_name(name: &str) -> bool {
    name == Head::NAME
        || LogName::parse(name).is_some()
        || PartName::parse(name).is_some()
        || BaseIndex::parse_name(name).is_some()
}

/// The names in a backup, and the indexes of its bases.
#[derive(Default)]
pub(crate) struct Catalog {
    pub(crate) log: BTreeSet<LogName>,
    pub(crate) parts: BTreeSet<PartName>,
    /// By height. A base with a damaged or unreadable index or a missing part has the description of that.
    pub(crate) bases: BTreeMap<u64, Result<BaseIndex, String>>,
    /// The objects that cannot be read. No height relies on them, but they stay
    /// until they are replaced or expire, because the failure may be temporary.
    pub(crate) unreadable_names: BTreeSet<String>,
    pub(crate) exclusions: Exclusions,
}

/// Returns the description of damage in place of that error.
pub(crate) fn separate_damage<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(error @ BackupError::Damaged { .. }) => Ok(Err(error.to_string())),
        result => result.map(Ok),
    }
}

/// Returns the inner error if only the object `name` is unreadable: `read_object` fails before and
/// after `store` has supplied another object of its history. Any other error is the outer one.
pub(crate) fn separate_read_failure<T>(
    store: &Store,
    name: &str,
    mut read_object: impl FnMut() -> Result<T>,
) -> Result<Result<T>> {
    let is_read_failure = |error: &BackupError| store.find_failed_object(error) == Some(name);
    let first_error = match read_object() {
        Err(error) if is_read_failure(&error) => error,
        result => return result.map(Ok),
    };
    // Of three objects, one can be `name`, and another can have failed too.
    let log_names = list_log(store)?.into_iter().rev().take(2);
    let names = [Head::NAME.to_owned()]
        .into_iter()
        .chain(log_names.map(|it| it.to_string()));
    for other_name in names.filter(|it| it != name) {
        match store.read_index::<()>(&other_name) {
            Ok(_) => {
                return match read_object() {
                    Err(error) if !is_read_failure(&error) => Err(error),
                    result => Ok(result),
                };
            }
            Err(error) if error.is_fatal() => return Err(error),
            Err(_) => {}
        }
    }
    Err(first_error)
}

/// Reads the head, or describes why it is missing, damaged or unreadable.
pub(crate) fn read_head(store: &Store) -> Result<Result<Content<Head>, String>> {
    let read_object = || separate_damage(store.read_object(Head::NAME));
    let result = separate_read_failure(store, Head::NAME, read_object)?;
    Ok(result.unwrap_or_else(|error| Err(error.to_string())))
}

/// Lists the log objects of `store`.
pub(crate) fn list_log(store: &Store) -> Result<BTreeSet<LogName>> {
    let names = store.list_names(LogName::PREFIX)?;
    Ok(names
        .iter()
        .filter_map(|name| LogName::parse(name))
        .collect())
}

/// Iterates over an object of `log` that has the write set of `height`, and the later ones.
pub(crate) fn iter_log_from(
    log: &BTreeSet<LogName>,
    height: u64,
) -> Option<impl Iterator<Item = LogName> + Clone> {
    let bound = LogName {
        parent_height: height,
        last_height: 0,
    };
    // A repeated write may have left a shorter object within a longer one.
    let first = log
        .range(..bound)
        .rfind(|name| name.has_write_set(height))?;
    Some(log.range(first..).copied())
}

impl Catalog {
    /// Lists `store`. A base is written after its parts and its log, so it is listed before them.
    pub(crate) fn load(store: &Store) -> Result<Self> {
        let (base_names, part_names) = (
            store.list_names(BaseIndex::PREFIX)?,
            store.list_names(PartName::PREFIX)?,
        );
        let mut catalog = Self {
            log: list_log(store)?,
            parts: part_names
                .iter()
                .filter_map(|it| PartName::parse(it))
                .collect(),
            ..Self::default()
        };
        let mut heights =
            BTreeSet::from_iter(base_names.iter().filter_map(|it| BaseIndex::parse_name(it)));
        // A listing may be incomplete, so only a request by name shows that a base lacks an object.
        for height in &BTreeSet::from_iter(catalog.parts.iter().map(|it| it.base_height)) - &heights
        {
            if store.has_object(&BaseIndex::format_name(height))? {
                heights.insert(height);
            }
        }
        for height in heights {
            let name = BaseIndex::format_name(height);
            let base = match separate_read_failure(store, &name, || {
                separate_damage(catalog.read_base(store, height))
            })? {
                Ok(base) => base,
                Err(error) => {
                    catalog.unreadable_names.insert(name);
                    Err(error.to_string())
                }
            };
            catalog.bases.insert(height, base);
        }
        Ok(catalog)
    }

    fn read_base(&mut self, store: &Store, height: u64) -> Result<BaseIndex> {
        let base: BaseIndex = store
            .read_listed_object(&BaseIndex::format_name(height))?
            .body;
        for part in &base.parts {
            if !self.parts.contains(part) && !store.has_object(&part.to_string())? {
                let path = store.format_path(&part.to_string());
                return Err(report_damage(&path, MISSING_REASON));
            }
            self.parts.insert(*part);
        }
        Ok(base)
    }

    pub(crate) fn is_readable(&self, name: &impl ToString) -> bool {
        self.unreadable_names.is_empty() || !self.unreadable_names.contains(&name.to_string())
    }

    /// Iterates over the log objects that are not known to be unreadable.
    pub(crate) fn iter_readable_log(&self) -> impl Iterator<Item = LogName> {
        self.log.iter().copied().filter(|it| self.is_readable(it))
    }

    /// Records that the log object `name` was written.
    pub(crate) fn insert_log_object(&mut self, name: LogName) {
        self.unreadable_names.remove(&name.to_string());
        self.log.insert(name);
    }

    /// Records that the part `name` was written.
    pub(crate) fn insert_part(&mut self, name: PartName) {
        self.unreadable_names.remove(&name.to_string());
        self.parts.insert(name);
    }

    /// Records that the index of `base` was written.
    pub(crate) fn insert_base(&mut self, base: BaseIndex) {
        (self.unreadable_names).remove(&BaseIndex::format_name(base.height));
        self.exclusions.base_heights.remove(&base.height);
        self.bases.insert(base.height, Ok(base));
    }

    /// Replaces the objects with those of `other`, and keeps the exclusions.
    pub(crate) fn replace_objects(&mut self, other: Self) {
        *self = Self {
            exclusions: std::mem::take(&mut self.exclusions),
            ..other
        };
    }

    /// Returns whether `name` is one of the parts or log objects.
    pub(crate) fn has_object(&self, name: &str) -> bool {
        LogName::parse(name).is_some_and(|it| self.log.contains(&it))
            || PartName::parse(name).is_some_and(|it| self.parts.contains(&it))
    }

    /// Returns whether `other` has the same names and unreadable indexes, and its intact bases have the
    /// same parts.
    pub(crate) fn has_equal_objects(&self, other: &Self) -> bool {
        let list_bases = |it: &Self| {
            let get_parts = |base: &Result<BaseIndex, _>| Some(base.as_ref().ok()?.parts.clone());
            Vec::from_iter(it.bases.iter().map(|(&height, base)| {
                (
                    height,
                    get_parts(base),
                    it.is_readable(&BaseIndex::format_name(height)),
                )
            }))
        };
        (&self.log, &self.parts, list_bases(self)) == (&other.log, &other.parts, list_bases(other))
    }

    /// Returns whether a base or a whole log object is below `height`.
    pub(crate) fn has_objects_below(&self, height: u64) -> bool {
        self.bases.range(..height).next().is_some()
            || self.log.iter().any(|it| it.last_height < height)
    }

    /// Lists the heights of each part of the log without a gap, in ascending order.
    pub(crate) fn list_stored_spans(&self) -> Vec<RangeInclusive<u64>> {
        let mut spans: Vec<RangeInclusive<u64>> = Vec::new();
        for name in self.iter_readable_log() {
            match spans
                .last_mut()
                .filter(|it| it.contains(&name.parent_height))
            {
                Some(span) => *span = *span.start()..=name.last_height.max(*span.end()),
                None => spans.push(name.parent_height..=name.last_height),
            }
        }
        spans
    }

    /// Like [`Self::list_stored_spans`], but each excluded write set is a gap too.
    pub(crate) fn list_spans(&self) -> Vec<RangeInclusive<u64>> {
        let mut spans = Vec::new();
        for span in self.list_stored_spans() {
            let mut start = *span.start();
            for &height in self.exclusions.write_set_heights.range(span.clone()) {
                if height > start {
                    spans.push(start..=height - 1);
                    start = height;
                }
            }
            spans.push(start..=*span.end());
        }
        spans
    }

    /// Iterates over the intact bases that the log of the stored `span` brings to any of its heights.
    pub(crate) fn iter_stored_bases(
        &self,
        span: &RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &BaseIndex> + use<'_> {
        let (bases, last_height) = (self.bases.range(span.clone()), *span.end());
        bases
            .filter_map(|(_, base)| base.as_ref().ok())
            .filter(move |base| base.find_highest_height() <= last_height)
            .filter(|base| base.parts.iter().all(|it| self.is_readable(it)))
    }

    /// Iterates over the bases that are not excluded and have their highest height in `span`. A base
    /// is checked at that height, which covers the changes that it needs of any write set below `span`.
    pub(crate) fn iter_bases(
        &self,
        span: &RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &BaseIndex> + use<'_> {
        let (start, end) = span.clone().into_inner();
        let has_log = move |base: &&BaseIndex| {
            let has_heights =
                |it: &RangeInclusive<u64>| it.contains(&base.height) && it.contains(&start);
            base.height >= start || self.list_stored_spans().iter().any(has_heights)
        };
        self.iter_stored_bases(&(0..=end))
            .filter(move |base| base.find_highest_height() >= start)
            .filter(|base| !self.exclusions.base_heights.contains(&base.height))
            .filter(has_log)
    }

    /// Lists the heights that have a base and its log, which may be excluded, in ascending order.
    pub(crate) fn list_stored_heights(&self) -> Vec<RangeInclusive<u64>> {
        let mut spans = self.list_stored_spans();
        spans.retain(|span| self.iter_stored_bases(span).next().is_some());
        spans
    }

    /// Lists the heights that can be restored, in ascending order.
    pub(crate) fn list_covered_heights(&self) -> Vec<RangeInclusive<u64>> {
        let mut spans = self.list_spans();
        spans.retain(|span| self.iter_bases(span).next().is_some());
        spans
    }

    /// Returns the parts of the base of `base_height` that continue each other from the lowest key on.
    pub(crate) fn list_consecutive_parts(&self, base_height: u64) -> Vec<PartName> {
        let mut next_prefix = Some(0);
        let readable_parts = self.parts.iter().filter(|it| self.is_readable(it));
        let parts = readable_parts.filter(|part| {
            let is_next = part.base_height == base_height && next_prefix == Some(part.first_prefix);
            if is_next {
                next_prefix = part.last_prefix.checked_add(1);
            }
            is_next
        });
        parts.copied().collect()
    }

    /// Returns the height below which nothing is needed to restore the state of any time since `cutoff`.
    pub(crate) fn find_retained_height(&self, cutoff: SystemTime) -> u64 {
        let spans = self.list_spans();
        let bases = spans.iter().flat_map(|span| self.iter_bases(span));
        let expired_heights = bases
            .filter(|it| it.completed_at <= cutoff)
            .map(|it| it.height);
        expired_heights.max().unwrap_or(0)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use super::*;

    fn get_time(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    /// Each base has its height and that of its segments, and was completed at its height in seconds.
    pub(crate) fn create_catalog(log: &[(u64, u64)], bases: &[(u64, u64)]) -> Catalog {
        let create_name = |&(parent_height, last_height)| LogName {
            parent_height,
            last_height,
        };
        let create_base = |&(height, highest_height)| {
            let part = PartName {
                base_height: height,
                first_prefix: 0,
                last_prefix: u64::MAX,
                highest_height,
            };
            let base = BaseIndex {
                height,
                completed_at: get_time(height),
                settings: String::new(),
                parts: vec![part],
            };
            (height, Ok(base))
        };
        Catalog {
            log: log.iter().map(create_name).collect(),
            bases: bases.iter().map(create_base).collect(),
            ..Catalog::default()
        }
    }

    #[test]
    fn span_is_covered_only_with_a_base_whose_segments_it_reaches() {
        let log = [(2, 2), (2, 9), (2, 5), (5, 7), (9, 12), (13, 20), (30, 40)];
        let catalog = create_catalog(&log, &[(5, 12), (13, 21), (40, 40)]);
        assert_eq!(catalog.list_spans(), [2..=12, 13..=20, 30..=40]);
        assert_eq!(catalog.list_covered_heights(), [2..=12, 30..=40]);
        let find_end = |height| Some(iter_log_from(&catalog.log, height)?.next()?.last_height);
        assert_eq!(
            [2, 3, 6, 8, 13, 14].map(find_end),
            [None, Some(9), Some(7), Some(9), None, Some(20)]
        );
    }

    #[test]
    fn exclusions_reduce_the_covered_heights_but_not_the_stored_ones() {
        let mut catalog = create_catalog(&[(2, 40), (50, 60)], &[(5, 12), (30, 30), (38, 52)]);
        catalog.exclusions.write_set_heights = [2, 8, 20, 35, 40, 50].into();
        assert_eq!(catalog.list_covered_heights(), [8..=19, 20..=34]);
        catalog.exclusions.base_heights.insert(30);
        assert_eq!(catalog.list_covered_heights(), [8..=19]);
        assert_eq!(catalog.list_stored_heights(), [2..=40]);
    }

    #[test]
    fn listed_index_that_is_not_found_is_no_damage_to_the_writer() {
        let (runtime, directory) = (
            tokio::runtime::Runtime::new().unwrap(),
            tempfile::tempdir().unwrap(),
        );
        let location = crate::Location::Directory(directory.path().to_owned());
        let store = Store::create_locked(runtime.handle().clone(), location, is_object_name, 7);
        let store = store.unwrap();
        let read_base = |store| separate_damage(Catalog::default().read_base(store, 1));
        assert!(matches!(read_base(&store), Err(BackupError::Store { .. })));
        // The writer may have deleted it since a reader's listing.
        assert!(matches!(read_base(&store.open_reader()), Ok(Err(_))));
    }

    #[test]
    fn retention_keeps_the_last_usable_base_before_the_cutoff() {
        let catalog = create_catalog(
            &[(0, 25), (30, 50)],
            &[(0, 1), (10, 11), (20, 26), (30, 31)],
        );
        let heights = [0, 9, 10, 29, 30, 99].map(|it| catalog.find_retained_height(get_time(it)));
        assert_eq!(heights, [0, 0, 10, 10, 30, 30]);
    }
}
