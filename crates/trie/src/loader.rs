//! Opening a store from its segment files and the log.

mod merge;

use std::sync::Arc;

use kiroa_types::StateVersion;
use parking_lot::Mutex;
use zerocopy::FromBytes;

use crate::{
    Layout, MemoryUsage, SegmentFile, SegmentHeader, SegmentRange, SegmentReader, Store,
    StoreBuilder, StoreError,
    changes::find_neighborhood,
    encoding::{Entry, resolve_entries},
    paged::{LoadingTable, PagedSegment, PagedTable, Stub, complete_attempt},
    record::{RecordRef, compare_keys},
    replay::apply_by_stripe,
    segment::read_bytes,
    stripe::StripeTable,
    table::Table,
    view::View,
    workers::run_tasks,
};

/// A segment file and its header.
#[derive(Clone, Debug)]
pub struct StoredSegment {
    /// The header at the start of the file.
    pub header: SegmentHeader,
    /// The open file.
    pub file: Arc<dyn SegmentFile>,
}

/// A committed block in the log.
#[derive(Clone, Copy, Debug)]
pub struct LoggedBlock<'a> {
    /// Height of the version that the block produces.
    pub height: u64,
    /// The result of [`WriteSet::encode`](crate::WriteSet::encode).
    pub write_set: &'a [u8],
    /// The result of [`Store::encode_bucket_hashes`], or nothing. It only saves reads.
    pub bucket_hashes: &'a [u8],
}

#[derive(Debug)]
struct PagedStripe {
    range: SegmentRange,
    table: LoadingTable,
    record_count: u64,
}

/// Loads segments, advances each from its own height, then becomes a [`Store`]. After an error, drop it.
#[derive(Debug)]
pub struct StoreLoader {
    layout: Layout,
    reader: Arc<dyn SegmentReader>,
    memory_limit: u64,
    /// The lowest prefix and the height of each segment.
    heights: Vec<(u64, u64)>,
    /// The segments of each stripe.
    files: Vec<StripeFiles>,
    /// Holds the resident stripes.
    builder: StoreBuilder,
    /// For each stripe, `None` if it is resident.
    paged_stripes: Vec<Option<Mutex<PagedStripe>>>,
}

/// The segments of one stripe.
type StripeFiles = Vec<(SegmentHeader, Arc<dyn SegmentFile>)>;

impl StoreLoader {
    /// Opens `segments`, which tile the partition in key order. It loads the records of as many
    /// stripes as fit `memory_limit`, and only the indexes of the others.
    pub fn new(
        layout: Layout,
        reader: Arc<dyn SegmentReader>,
        memory_limit: u64,
        segments: Vec<StoredSegment>,
    ) -> Result<Self, StoreError> {
        let stripes = group_segments(&layout, segments)?;
        let headers = stripes.iter().flatten().map(|(header, _)| header);
        let heights = headers
            .clone()
            .map(|header| (header.range().first, header.height()))
            .collect();
        let record_count: u64 = headers.map(SegmentHeader::record_count).sum();
        let paged_count = choose_paged_count(&layout, &stripes, memory_limit)?;
        let builder = StoreBuilder::new(layout);
        let paged_stripes = run_tasks(stripes.clone(), record_count as usize, |index, files| {
            if index < paged_count {
                return Ok(Some(
                    PagedStripe::load_index(layout.get_stripe_range(index), files)?.into(),
                ));
            }
            for (header, file) in files {
                // Whether a file is damaged must not depend on the memory limit.
                let index = read_bytes(&*file, header.range(), header.locate_index())?;
                let result = header.check_index(&index);
                result.map_err(|error| header.range().report_unreadable(error))?;
                let result = builder.load_range(header.range(), &header.read_records(&*file)?);
                result.map_err(|error| header.range().report_unreadable(error))?;
            }
            Ok(None)
        })?;
        Ok(Self {
            layout,
            reader,
            memory_limit,
            heights,
            files: stripes,
            builder,
            paged_stripes,
        })
    }

    /// Applies consecutive `blocks`, each to the segments that are below its height.
    pub fn apply_blocks(&mut self, blocks: &[LoggedBlock<'_>]) -> Result<(), StoreError> {
        let write_sets: Vec<_> = blocks.iter().map(|block| block.write_set).collect();
        let is_behind = |index: usize, prefix| {
            let end = self.heights.partition_point(|&(first, _)| first <= prefix);
            self.heights[end - 1].1 < blocks[index].height
        };
        apply_by_stripe(&self.layout, &write_sets, is_behind, |index, groups| {
            let Some(stripe) = &self.paged_stripes[index] else {
                return self.builder.apply_groups(index, groups);
            };
            let mut stripe = stripe.lock();
            for (entries, block) in groups.into_iter().zip(blocks) {
                let hashes = <[Stub]>::ref_from_bytes(block.bucket_hashes).unwrap_or_default();
                stripe.apply_entries(entries, hashes, &*self.reader)?;
            }
            Ok(())
        })?;
        Ok(())
    }

    /// Returns a store whose only version is `version`. The caller must verify its root.
    pub fn finish(self, version: StateVersion) -> Result<Store, StoreError> {
        let tables = self.builder.finish_tables()?;
        let mut record_count = tables.iter().map(|table| table.record_count() as u64).sum();
        let paged_stripes = self
            .paged_stripes
            .into_iter()
            .map(|stripe| stripe.map(Mutex::into_inner));
        let stripes: Vec<_> = tables.into_iter().zip(paged_stripes).collect();
        for stripe in stripes.iter().filter_map(|(_, stripe)| stripe.as_ref()) {
            record_count += stripe.record_count;
        }
        let tables = run_tasks(
            stripes,
            record_count as usize,
            |_, (table, stripe)| match stripe {
                Some(stripe) => Ok(StripeTable::Paged(stripe.table.finish(&*self.reader)?)),
                None => Ok(StripeTable::Resident(table)),
            },
        )?;
        let store = Store::from_tables(
            self.layout,
            tables,
            version,
            record_count,
            Some(self.reader),
        )?;
        store.set_memory_limit(self.memory_limit);
        Ok(store)
    }
}

/// Checks the ranges of `segments`, and divides them among the stripes.
fn group_segments(
    layout: &Layout,
    segments: Vec<StoredSegment>,
) -> Result<Vec<StripeFiles>, StoreError> {
    let mut stripes = vec![Vec::new(); layout.stripe_count()];
    for StoredSegment { header, file } in segments {
        stripes[layout.find_range_stripe(header.range())?].push((header, file));
    }
    for (range, files) in layout.list_stripe_ranges().zip(&stripes) {
        if !range.is_tiled_by(files.iter().map(|(header, _)| header.range())) {
            return Err(StoreError::InvalidRange(range));
        }
    }
    Ok(stripes)
}

/// Returns the number of leading `stripes` that must be paged to stay within `limit_bytes`.
fn choose_paged_count(
    layout: &Layout,
    stripes: &[StripeFiles],
    limit_bytes: u64,
) -> Result<usize, StoreError> {
    let estimate_usage = |paged_count| {
        let mut usage = MemoryUsage::default();
        for (index, files) in stripes.iter().enumerate() {
            for (header, _) in files {
                match index < paged_count {
                    true => usage.index_bytes += PagedSegment::estimate_index_bytes(header) as u64,
                    false => {
                        usage.resident_bytes +=
                            Table::estimate_bytes(header, layout.records_per_bucket())
                    }
                }
            }
        }
        usage
    };
    let paged_count = (0..stripes.len())
        .find(|&count| !estimate_usage(count).has_excess_resident_bytes(limit_bytes))
        .unwrap_or(stripes.len());
    match estimate_usage(paged_count).index_bytes {
        index_bytes if index_bytes > limit_bytes => Err(StoreError::MemoryLimit {
            limit_bytes,
            index_bytes,
        }),
        _ => Ok(paged_count),
    }
}

impl PagedStripe {
    fn load_index(range: SegmentRange, files: StripeFiles) -> Result<Self, StoreError> {
        let record_count = files.iter().map(|(header, _)| header.record_count()).sum();
        let mut segments = Vec::with_capacity(files.len());
        for (header, file) in files {
            let bytes = read_bytes(&*file, header.range(), header.locate_index())?;
            let index = header.check_index(&bytes);
            let index = index.map_err(|error| header.range().report_unreadable(error))?;
            segments.push(PagedSegment::new(header, index, file)?);
        }
        Ok(Self {
            range,
            table: LoadingTable::new(PagedTable::new(range, segments)),
            record_count,
        })
    }

    /// Applies the `entries` of one block. Only those of a resident stripe need their buckets.
    fn apply_entries(
        &mut self,
        entries: Vec<Entry<'_>>,
        hashes: &[Stub],
        reader: &dyn SegmentReader,
    ) -> Result<(), StoreError> {
        let changes: Option<Vec<RecordRef<'_>>> = entries
            .iter()
            .map(Entry::get_self_contained_change)
            .collect();
        let is_ascending = |changes: &Vec<RecordRef<'_>>| {
            changes.is_sorted_by(|left, right| compare_keys(left.0, right.0).is_lt())
        };
        if let Some(changes) = changes.filter(is_ascending) {
            let added_count = entries.iter().map(Entry::count_added_records).sum();
            self.record_count = self.record_count.saturating_add_signed(added_count);
            self.table.apply_changes(&changes, hashes);
            return Ok(());
        }
        let mut ranges: Vec<_> = entries
            .iter()
            .map(|entry| find_neighborhood(entry.prefix()))
            .collect();
        ranges.dedup();
        let base = complete_attempt(reader, |reads| {
            Ok(Table::from_records(
                self.range,
                &self.table.load_ranges(&ranges, reads)?,
            ))
        })?;
        let changes = resolve_entries(View::from_table(&base), entries)?;
        let delta = changes.to_delta(false);
        self.record_count = self
            .record_count
            .saturating_add_signed(delta.count_added_records() as i64);
        let changes = delta
            .list_changes()
            .iter()
            .map(|change| (&change.key, delta.get_value(change)));
        self.table
            .apply_changes(&changes.collect::<Vec<_>>(), hashes);
        Ok(())
    }
}
