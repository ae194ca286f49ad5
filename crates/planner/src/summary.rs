//! The access summary of a slice in a component plan, and the checks of either kind of summary.
//!
//! Layout: [`SummaryHeader`], the common entries, the entries of all transactions, then each
//! transaction's entry count as bytes that add up, where 255 means that another byte follows.

use bytes::Bytes;
use kiroa_types::{
    AccessMode, AccessSets, BlockError,
    limits::{MAX_BLOCK_ACCESSES, MAX_BLOCK_TRANSACTIONS},
};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, little_endian::U32};

use crate::chain_summary::{ChainSummary, split_access_count};

/// Maximum number of entries that apply to every transaction of a slice.
const MAX_COMMON_ENTRIES: usize = 4;
/// Mode bit of an access that observes the value. A write has both mode bits.
pub(crate) const OBSERVES: u32 = 1;
/// Mode bit of an access that changes the value.
pub(crate) const MODIFIES: u32 = 2;
/// The mode bits of an entry. The fingerprint is above them.
pub(crate) const MODE_MASK: u32 = OBSERVES | MODIFIES;

/// Returns the entry of an access, which is never 0.
#[inline]
pub(crate) fn encode_entry(fingerprint: u32, mode: AccessMode) -> u32 {
    fingerprint << 2
        | match mode {
            AccessMode::Read => OBSERVES,
            AccessMode::Credit => MODIFIES,
            AccessMode::Write => OBSERVES | MODIFIES,
        }
}

/// Returns the fingerprint of `entry`.
#[inline]
pub(crate) fn get_fingerprint(entry: u32) -> u32 {
    entry >> 2
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct SummaryHeader {
    transaction_count: U32,
    /// The number of common entries, and above [`COMMON_COUNT_BITS`] that of the declared accesses.
    /// Unlike the entries, the accesses of a block have the same sum for any slices.
    packed_counts: U32,
    entry_count: U32,
}

const COMMON_COUNT_BITS: u32 = 3;

fn pack_counts(access_count: usize, common_count: usize) -> U32 {
    U32::new((access_count << COMMON_COUNT_BITS | common_count) as u32)
}

impl SummaryHeader {
    fn get_common_count(&self) -> usize {
        self.packed_counts.get() as usize % (1 << COMMON_COUNT_BITS)
    }

    fn get_access_count(&self) -> usize {
        self.packed_counts.get() as usize >> COMMON_COUNT_BITS
    }
}

/// Selects the reads and credits that most transactions make, such as the configuration and the
/// fee balance. Attributing one to the other transactions too can only add a false conflict.
fn find_common_entries(entries: &[u32], sets: &AccessSets) -> Vec<u32> {
    let transaction_count = sets.ends.len();
    let sample = (transaction_count / 2..transaction_count)
        .map(|index| sets.get_range(index))
        .find(|range| !range.is_empty())
        .unwrap_or_default();
    let mut common = Vec::new();
    for &candidate in entries[sample].iter().take(MAX_COMMON_ENTRIES) {
        if candidate & MODE_MASK != MODE_MASK && !common.contains(&candidate) {
            let count = entries.iter().filter(|&&entry| entry == candidate).count();
            if count * 2 > transaction_count {
                common.push(candidate);
            }
        }
    }
    common
}

/// Encodes a slice's summary for [`plan_block`](crate::plan_block). `fingerprints` has one element for each of `sets.accesses`.
pub fn encode_summary(sets: &AccessSets, fingerprints: &[u32]) -> Bytes {
    let entries: Vec<u32> = std::iter::zip(&sets.accesses, fingerprints)
        .map(|(access, &fingerprint)| encode_entry(fingerprint, access.mode))
        .collect();
    let common = find_common_entries(&entries, sets);
    // No entry is 0, because every mode has a bit.
    let padded_common: [u32; MAX_COMMON_ENTRIES] =
        std::array::from_fn(|index| common.get(index).copied().unwrap_or(0));
    let mut listed: Vec<U32> = Vec::with_capacity(entries.len());
    let mut counts = Vec::with_capacity(sets.ends.len());
    for index in 0..sets.ends.len() {
        let start = listed.len();
        for &entry in &entries[sets.get_range(index)] {
            if padded_common.iter().all(|&other| other != entry) {
                listed.push(entry.into());
            }
        }
        let count = listed.len() - start;
        counts.resize(counts.len() + count / 255, u8::MAX);
        counts.push((count % 255) as u8);
    }
    let header = SummaryHeader {
        transaction_count: (sets.ends.len() as u32).into(),
        packed_counts: pack_counts(sets.accesses.len(), common.len()),
        entry_count: (listed.len() as u32).into(),
    };
    let common: Vec<U32> = common.into_iter().map(U32::new).collect();
    [
        header.as_bytes(),
        common.as_bytes(),
        listed.as_bytes(),
        &counts,
    ]
    .concat()
    .into()
}

/// Encodes the summary of a slice that alone exceeds [`MAX_BLOCK_ACCESSES`]. It has no entries.
pub fn encode_oversized_summary() -> Bytes {
    let mut header = SummaryHeader::new_zeroed();
    header.packed_counts = pack_counts(MAX_BLOCK_ACCESSES + 1, 0);
    Bytes::copy_from_slice(header.as_bytes())
}

/// Fails if the well-formed ones among a block's `summaries` exceed [`MAX_BLOCK_ACCESSES`].
pub fn check_access_count<'a>(
    summaries: impl Iterator<Item = &'a Bytes> + Clone,
) -> Result<(), BlockError> {
    let count_accesses = |bytes: &Bytes| match split_access_count(bytes) {
        Some((access_count, _)) => access_count,
        None => SummaryHeader::ref_from_prefix(bytes).map_or(0, |it| it.0.get_access_count()),
    };
    let (unit, limit) = ("accesses", MAX_BLOCK_ACCESSES);
    // Validation reads a whole summary, so it only confirms an excess.
    if summaries.clone().map(count_accesses).sum::<usize>() <= limit {
        return Ok(());
    }
    let valid = summaries.filter(|bytes| is_valid_summary(bytes));
    match valid.map(count_accesses).sum() {
        actual if actual > limit => Err(BlockError::TooLarge {
            unit,
            actual,
            limit,
        }),
        _ => Ok(()),
    }
}

/// Returns whether `bytes` are a well-formed summary of either kind.
pub fn is_valid_summary(bytes: &Bytes) -> bool {
    ChainSummary::parse(bytes).is_ok() || Summary::parse(bytes).is_ok()
}

/// A validated summary.
pub(crate) struct Summary<'a> {
    pub(crate) transaction_count: u32,
    /// Entries that every transaction has.
    pub(crate) common: &'a [U32],
    /// The other entries, transaction after transaction.
    pub(crate) entries: &'a [U32],
    counts: &'a [u8],
}

impl<'a> Summary<'a> {
    /// Validates `bytes`, or returns the violated rule.
    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, &'static str> {
        let (header, rest) =
            SummaryHeader::ref_from_prefix(bytes).map_err(|_| "the header is truncated")?;
        let (common, rest) = <[U32]>::ref_from_prefix_with_elems(rest, header.get_common_count())
            .map_err(|_| "common_count exceeds the data")?;
        let (entries, counts) =
            <[U32]>::ref_from_prefix_with_elems(rest, header.entry_count.get() as usize)
                .map_err(|_| "entry_count exceeds the data")?;
        let transaction_count = header.transaction_count.get();
        if common.len() > MAX_COMMON_ENTRIES || transaction_count as usize > MAX_BLOCK_TRANSACTIONS
        {
            return Err("common_count or transaction_count is above its limit");
        }
        let last_byte_count = counts.iter().filter(|&&count| count != u8::MAX).count();
        if last_byte_count != transaction_count as usize
            || counts.last() == Some(&u8::MAX)
            || counts.iter().copied().map(usize::from).sum::<usize>() != entries.len()
        {
            return Err("the entry counts differ from transaction_count or entry_count");
        }
        Ok(Self {
            transaction_count,
            common,
            entries,
            counts,
        })
    }

    /// Passes the entries of each transaction to `visit`, without the common ones.
    #[inline]
    pub(crate) fn visit_transactions(&self, mut visit: impl FnMut(&[U32])) {
        let (mut start, mut end) = (0, 0);
        for &count in self.counts {
            end += usize::from(count);
            if count != u8::MAX {
                visit(&self.entries[start..end]);
                start = end;
            }
        }
    }
}
