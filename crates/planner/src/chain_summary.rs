//! The summary of a slice in a chain: one entry for each distinct key, grouped by partition.
//!
//! Layout: [`CHAIN_SUMMARY_TAG`], the number of declared accesses and the entry count of each
//! partition as varints, then the entries of each partition in [`ENTRY_BYTES`] bytes each.
//! A count of 0 is followed by the number of further empty partitions, so small slices stay small.

use bytes::Bytes;
use kiroa_types::{AccessMode, append_varint, limits::MAX_BLOCK_ACCESSES, take_varint};

use crate::summary::{MODE_MASK, encode_entry, get_fingerprint};

/// The low bits of a fingerprint select its partition, so an entry omits them.
pub(crate) const PARTITION_COUNT: usize = 256;
const ENTRY_BYTES: usize = 3;
/// The first bytes. In the summary of a component plan, they would exceed the limit of transactions.
const CHAIN_SUMMARY_TAG: &[u8] = &[u8::MAX; 4];

/// The class and the combined modes of each distinct key of a slice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SliceClasses {
    /// By key index.
    entries: Vec<u32>,
    access_count: usize,
}

#[inline]
pub(crate) fn get_partition(entry: u32) -> usize {
    get_fingerprint(entry) as usize % PARTITION_COUNT
}

/// Removes the bits of the partition from `entry`.
#[inline]
fn shorten_entry(entry: u32) -> u32 {
    (entry / PARTITION_COUNT as u32) & !MODE_MASK | entry & MODE_MASK
}

/// Returns the bytes of a summary that precede its entries.
fn encode_header(access_count: usize, counts: &[usize; PARTITION_COUNT]) -> Vec<u8> {
    let mut bytes = CHAIN_SUMMARY_TAG.to_vec();
    append_varint(&mut bytes, access_count as u64);
    for run in counts.chunk_by(|&first, &second| first == 0 && second == 0) {
        append_varint(&mut bytes, run[0] as u64);
        bytes.extend((run[0] == 0).then_some((run.len() - 1) as u8));
    }
    bytes
}

impl SliceClasses {
    /// Takes the fingerprint and the mode of each key of a slice with `access_count` accesses. A key
    /// that is accessed in different modes counts as written.
    pub fn new(keys: impl Iterator<Item = (u32, AccessMode)>, access_count: usize) -> Self {
        let entries = keys.map(|(fingerprint, mode)| encode_entry(fingerprint, mode));
        Self {
            entries: entries.collect(),
            access_count,
        }
    }

    /// Gives the credited keys with `indexes` the `fingerprints`. Returns `None` if one of those then
    /// belongs to two keys.
    pub fn replace_classes(mut self, indexes: &[u32], fingerprints: &[u32]) -> Option<Self> {
        for (&index, &fingerprint) in indexes.iter().zip(fingerprints) {
            self.entries[index as usize] = encode_entry(fingerprint, AccessMode::Credit);
        }
        let is_unique = |&fingerprint: &u32| {
            let is_match = |&entry| u32::from(get_fingerprint(entry) == fingerprint);
            self.entries.iter().map(is_match).sum::<u32>() == 1
        };
        fingerprints.iter().all(is_unique).then_some(self)
    }

    /// Returns the partition of each key. Within a partition, the summary lists keys in this order.
    pub(crate) fn iter_partitions(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().copied().map(get_partition)
    }

    /// Returns the number of keys in each partition.
    pub(crate) fn count_keys(&self) -> [usize; PARTITION_COUNT] {
        let mut counts = [0; PARTITION_COUNT];
        self.iter_partitions().for_each(|index| counts[index] += 1);
        counts
    }

    /// Encodes the summary for a [`ChainPlanner`](crate::ChainPlanner).
    pub fn encode_summary(&self) -> Bytes {
        let counts = self.count_keys();
        let mut bytes = encode_header(self.access_count, &counts);
        let mut end = bytes.len();
        let mut offsets = counts.map(|count| {
            end += count * ENTRY_BYTES;
            end - count * ENTRY_BYTES
        });
        bytes.resize(end, 0);
        for &entry in &self.entries {
            let offset = &mut offsets[get_partition(entry)];
            bytes[*offset..][..ENTRY_BYTES]
                .copy_from_slice(&shorten_entry(entry).to_le_bytes()[..ENTRY_BYTES]);
            *offset += ENTRY_BYTES;
        }
        bytes.into()
    }
}

/// A validated summary. Every entry is valid, so validation reads only the counts.
pub(crate) struct ChainSummary {
    /// The index of each partition's first entry, and then the number of entries.
    starts: [u32; PARTITION_COUNT + 1],
    entries: Bytes,
    access_count: usize,
}

/// A further entry for a summary.
pub(crate) struct Insertion {
    pub(crate) entry: u32,
    /// The number of present entries of its partition that precede it.
    pub(crate) rank: u32,
}

/// Returns the number of accesses that `bytes` declare and the rest, if they claim to be a chain's
/// summary.
pub(crate) fn split_access_count(bytes: &[u8]) -> Option<(usize, &[u8])> {
    let mut rest = bytes.strip_prefix(CHAIN_SUMMARY_TAG)?;
    Some((u32::try_from(take_varint(&mut rest)?).ok()? as usize, rest))
}

/// Removes the entry counts from the front of `rest`, and returns their prefix sums.
fn take_starts(rest: &mut &[u8], max_entry_count: u32) -> Option<[u32; PARTITION_COUNT + 1]> {
    let (mut starts, mut index) = ([0u32; PARTITION_COUNT + 1], 0);
    while index < PARTITION_COUNT {
        let count = u32::try_from(take_varint(rest)?).ok()?;
        let run_length = match count {
            0 => 1 + usize::from(*rest.split_off_first()?),
            _ => 1,
        };
        let end = (starts[index].checked_add(count)).filter(|&end| end <= max_entry_count)?;
        starts.get_mut(index + 1..=index + run_length)?.fill(end);
        index += run_length;
    }
    Some(starts)
}

impl ChainSummary {
    /// Validates `bytes`, or returns the violated rule.
    pub(crate) fn parse(bytes: &Bytes) -> Result<Self, &'static str> {
        let (access_count, mut rest) = split_access_count(bytes)
            .filter(|&(access_count, _)| access_count <= MAX_BLOCK_ACCESSES)
            .ok_or("the header is not that of a chain's summary")?;
        let starts = take_starts(&mut rest, access_count as u32)
            .ok_or("the entry counts are malformed or exceed the number of accesses")?;
        if rest.len() != starts[PARTITION_COUNT] as usize * ENTRY_BYTES {
            return Err("the entry counts differ from the number of entries");
        }
        let entries = bytes.slice(bytes.len() - rest.len()..);
        Ok(Self {
            starts,
            entries,
            access_count,
        })
    }

    /// Returns whether the class of the whole `entry` occurs.
    pub(crate) fn has_class(&self, entry: u32) -> bool {
        let fingerprint = get_fingerprint(shorten_entry(entry));
        (self.iter_entries(get_partition(entry))).any(|it| get_fingerprint(it) == fingerprint)
    }

    /// Encodes this summary with `insertions`, which it sorts from the order of their keys into that
    /// of the summary. Returns `None` if a rank is out of range, or an inserted class would occur twice.
    pub(crate) fn insert_entries(&self, insertions: &mut [Insertion]) -> Option<Bytes> {
        let mut counts = std::array::from_fn(|partition| self.iter_entries(partition).len());
        for (index, &Insertion { entry, rank }) in insertions.iter().enumerate() {
            let partition = get_partition(entry);
            if rank as usize > self.iter_entries(partition).len()
                || self.has_class(entry)
                || (insertions[..index].iter())
                    .any(|it| get_fingerprint(it.entry) == get_fingerprint(entry))
            {
                return None;
            }
            counts[partition] += 1;
        }
        insertions.sort_by_key(|it| (get_partition(it.entry), it.rank));
        let (mut bytes, mut copied_end) = (encode_header(self.access_count, &counts), 0);
        bytes.reserve_exact(self.entries.len() + insertions.len() * ENTRY_BYTES);
        for &mut Insertion { entry, rank } in insertions {
            let offset = (self.starts[get_partition(entry)] + rank) as usize * ENTRY_BYTES;
            bytes.extend_from_slice(&self.entries[copied_end..offset]);
            bytes.extend_from_slice(&shorten_entry(entry).to_le_bytes()[..ENTRY_BYTES]);
            copied_end = offset;
        }
        bytes.extend_from_slice(&self.entries[copied_end..]);
        Some(bytes.into())
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.starts[PARTITION_COUNT] as usize
    }

    /// Returns the entries of `partition`, whose fingerprints lack the partition's bits.
    #[inline]
    pub(crate) fn iter_entries(&self, partition: usize) -> impl ExactSizeIterator<Item = u32> {
        let (entries, _) = self.entries.as_chunks::<ENTRY_BYTES>();
        entries[self.starts[partition] as usize..self.starts[partition + 1] as usize]
            .iter()
            .map(|&[low, middle, high]| u32::from_le_bytes([low, middle, high, 0]))
    }
}
