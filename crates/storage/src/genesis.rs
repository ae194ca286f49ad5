//! Sorting a genesis into segments within the memory limit.
//!
//! Records are binned by key range. A full bin is appended to a spool file, and each range is then
//! gathered, sorted and encoded. Each file has consecutive ranges and is removed after the last of
//! them, so the spool adds little to the disk space of the segments.

use std::{ops::Range, sync::OnceLock};

use kiroa_trie::{Layout, SegmentRange, StoreError, decode_records};
use kiroa_types::{GenesisSource, Key, Value};
use parking_lot::Mutex;

use crate::{
    directory::{Directory, NamedFile},
    error::Result,
    sealed::{append_checksum, strip_checksum},
};

const SPOOL_PREFIX: &str = "spool-";
const MAX_FILE_COUNT: usize = 32;
/// A bin is not written before it has this size, whatever the memory limit.
const MIN_CHUNK_BYTES: usize = 16 << 10;

pub(crate) fn is_spool_file(name: &str) -> bool {
    name.starts_with(SPOOL_PREFIX)
}

#[derive(Default)]
struct Bin {
    /// Packed records in any order.
    records: Vec<u8>,
    /// The earlier records in the spool file.
    chunks: Vec<Range<u64>>,
}

/// The bins of consecutive ranges, and their spool file.
struct BinGroup {
    name: String,
    /// The file and its length, once a bin was full.
    file: Option<(NamedFile, u64)>,
    bins: Vec<Bin>,
}

/// The records of a partition's genesis, by range.
pub(crate) struct GenesisSpool<'a> {
    directory: &'a Directory,
    layout: Layout,
    chunk_bytes: usize,
    groups: Vec<Mutex<BinGroup>>,
}

impl<'a> GenesisSpool<'a> {
    /// Bins `genesis` by the segments of `layout`, in at most half of `memory_bytes`.
    pub(crate) fn create(
        directory: &'a Directory,
        layout: Layout,
        memory_bytes: u64,
        genesis: &dyn GenesisSource,
    ) -> Result<Self> {
        let (bin_count, first_error) = (layout.segment_count(), OnceLock::new());
        let file_count = bin_count.min(MAX_FILE_COUNT);
        let create_group = |index| BinGroup {
            name: format!("{SPOOL_PREFIX}{index}"),
            file: None,
            bins: Vec::from_iter((0..bin_count / file_count).map(|_| Bin::default())),
        };
        // A vector's capacity is up to twice its length.
        let chunk_bytes = (memory_bytes / 4 / bin_count as u64) as usize;
        let spool = Self {
            directory,
            layout,
            chunk_bytes: chunk_bytes.max(MIN_CHUNK_BYTES),
            groups: (0..file_count).map(create_group).map(Mutex::new).collect(),
        };
        genesis.emit_records(layout.partitioning(), layout.partition(), &|records| {
            if first_error.get().is_none()
                && let Err(error) = spool.add_records(records)
            {
                first_error.get_or_init(|| error);
            }
        });
        first_error.into_inner().map_or(Ok(spool), Err)
    }

    fn count_group_bins(&self) -> usize {
        self.layout.segment_count() / self.groups.len()
    }

    fn add_records(&self, records: &[(Key, Value)]) -> Result<()> {
        let (group_count, bin_count) = (self.groups.len(), self.count_group_bins());
        let mut batches = vec![Vec::new(); group_count];
        for record in records.iter().filter(|(_, value)| !value.is_absent()) {
            let index = self.layout.find_segment(&record.0)?;
            batches[index / bin_count].push((index % bin_count, record));
        }
        // Starting at a group that depends on the batch keeps threads from queueing on one lock.
        let first_index = records.first().map_or(0, |(key, _)| usize::from(key.0[31]));
        for index in (0..group_count).map(|offset| (first_index + offset) % group_count) {
            let group = &mut *self.groups[index].lock();
            for &(bin_index, (key, value)) in &batches[index] {
                let records = &mut group.bins[bin_index].records;
                append_record(records, key, value.as_bytes());
                if records.len() >= self.chunk_bytes {
                    group.spill_bin(self.directory, bin_index)?;
                }
            }
        }
        Ok(())
    }

    /// Removes and returns the unsorted records of each range in key order.
    pub(crate) fn into_ranges(self) -> impl Iterator<Item = Result<(SegmentRange, Vec<u8>)>> {
        let (bin_count, segment_count) = (self.count_group_bins(), self.layout.segment_count());
        let partition = self.layout.get_partition_range();
        (0..segment_count).map(move |index| {
            let group = &mut *self.groups[index / bin_count].lock();
            let records = group.take_bin(index % bin_count)?;
            if (index + 1) % bin_count == 0 && group.file.take().is_some() {
                self.directory.remove_file(&group.name)?;
            }
            let range = partition.select_part(segment_count.ilog2(), index);
            Ok((range, records))
        })
    }
}

impl BinGroup {
    fn spill_bin(&mut self, directory: &Directory, bin_index: usize) -> Result<()> {
        let (file, length) = match &mut self.file {
            Some(file) => file,
            empty => empty.insert((directory.create_file(&self.name)?, 0)),
        };
        let Bin { records, chunks } = &mut self.bins[bin_index];
        append_checksum(records);
        file.write_at(*length, records)?;
        chunks.push(*length..*length + records.len() as u64);
        *length += records.len() as u64;
        records.clear();
        Ok(())
    }

    fn take_bin(&mut self, bin_index: usize) -> Result<Vec<u8>> {
        let Bin {
            mut records,
            chunks,
        } = std::mem::take(&mut self.bins[bin_index]);
        for chunk in chunks {
            let (file, _) = self.file.as_ref().expect("a chunk is in the file");
            let bytes = file.read_range(chunk.start, chunk.end - chunk.start)?;
            let reason = || format!("the chunk at offset {} has a wrong checksum", chunk.start);
            records.extend(strip_checksum(&bytes).ok_or_else(|| file.report_damage(reason()))?);
        }
        Ok(records)
    }
}

fn append_record(records: &mut Vec<u8>, key: &Key, value: &[u8]) {
    records.extend_from_slice(&key.0);
    records.push(value.len() as u8);
    records.extend_from_slice(value);
}

/// Returns the packed `records` in key order.
pub(crate) fn sort_records(records: &[u8]) -> Result<Vec<u8>, StoreError> {
    let mut entries = Vec::with_capacity(records.len() / 41);
    for record in decode_records(records) {
        let (key, value) = record?;
        entries.push((key.get_prefix(), key, value));
    }
    entries.sort_unstable_by_key(|&(prefix, key, _)| (prefix, &key.0));
    if let Some(pair) = entries
        .windows(2)
        .find(|pair| pair[0].0 == pair[1].0 && pair[0].1 == pair[1].1)
    {
        return Err(StoreError::DuplicateKey(*pair[0].1));
    }
    let mut sorted = Vec::with_capacity(records.len());
    for (_, key, value) in entries {
        append_record(&mut sorted, key, value);
    }
    Ok(sorted)
}
