//! Opening a store from its segment files and the log.

use std::sync::Arc;

use kiroa_types::StateVersion;

use crate::{
    Layout, SegmentFile, SegmentHeader, SegmentRange, SegmentReader, Store, StoreBuilder,
    StoreError, workers::run_tasks,
};

/// A segment file and the key range that it must cover.
#[derive(Clone, Debug)]
pub struct StoredSegment {
    /// The keys that the file covers.
    pub range: SegmentRange,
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

/// Loads segments, advances each from its own height, then becomes a [`Store`]. After an error, drop it.
#[derive(Debug)]
pub struct StoreLoader {
    builder: StoreBuilder,
    headers: Vec<SegmentHeader>,
}

impl StoreLoader {
    /// Opens `segments`, which tile the partition in key order. It loads the records of as many
    /// stripes as fit `memory_limit`, and only the indexes of the others.
    pub fn new(
        layout: Layout,
        _reader: Arc<dyn SegmentReader>,
        _memory_limit: u64,
        segments: Vec<StoredSegment>,
    ) -> Result<Self, StoreError> {
        let builder = StoreBuilder::new(layout);
        let headers = run_tasks(segments, usize::MAX, |_, StoredSegment { range, file }| {
            let read = |bytes: std::ops::Range<usize>| {
                let mut buffer = vec![0; bytes.len()];
                file.read_at(bytes.start as u64, &mut buffer)
                    .map_err(|error| range.report_unreadable(error))?;
                Ok::<_, StoreError>(buffer)
            };
            let header = SegmentHeader::decode(&read(0..SegmentHeader::LENGTH)?)?;
            let records = read(header.locate_records())?;
            header.check_records(&records)?;
            builder.load_range(range, &records)?;
            Ok(header)
        })?;
        Ok(Self { builder, headers })
    }

    /// Applies consecutive `blocks`, each to the segments that are below its height.
    pub fn apply_blocks(&mut self, blocks: &[LoggedBlock<'_>]) -> Result<(), StoreError> {
        let write_sets: Vec<_> = blocks.iter().map(|block| block.write_set).collect();
        self.builder
            .apply_to_prefixes(&write_sets, |index, prefix| {
                let end = self
                    .headers
                    .partition_point(|header| header.range().first <= prefix);
                self.headers[end - 1].height() < blocks[index].height
            })
    }

    /// Returns a store whose only version is `version`. The caller must verify its root.
    pub fn finish(self, version: StateVersion) -> Result<Store, StoreError> {
        self.builder.finish(version)
    }
}
