//! Descriptors: what ties the transactions of a run to the block hash (docs/api.md has the format).
//!
//! The first run of a block starts at a batch, and every run parses from its first byte to its
//! last. So if the runs tile the batches, each starts at a transaction of the block, and together
//! they parse exactly as the block does.

use std::ops::Range;

use blake3::{
    CHUNK_LEN,
    hazmat::{self, ChainingValue, HasherExt, Mode},
};
use bytes::Bytes;

use super::Segment;
use crate::{
    BlockError, Hash,
    block::{check_limit, take_length},
    limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS},
};

const WHOLE_BATCH_TAG: u8 = 0;
const BATCH_PART_TAG: u8 = 1;
/// Separates the digests of descriptors from those of batches.
const DIGEST_KEY: &[u8; 32] = b"kiroa run descriptor, version 1.";

/// A well-formed list of a run's segments. Its digest names the run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunDescriptor {
    encoded: Bytes,
    digest: Hash,
    transaction_count: u32,
}

/// The description of one segment.
struct Entry<'a> {
    transaction_count: usize,
    content: Content<'a>,
}

enum Content<'a> {
    Whole(Hash),
    Part(Part<'a>),
}

struct Part<'a> {
    batch_bytes: usize,
    range: Range<usize>,
    /// The batch's `transaction_count` field if `range` starts at 0.
    declared_count: usize,
    /// For each of [`list_pieces`], its bytes or its chaining value.
    commitment: &'a [u8],
}

/// Divides `range` of a batch into partial chunks and the largest complete BLAKE3 subtrees.
fn list_pieces(mut range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let Range { start, end } = range;
        let length = match (start % CHUNK_LEN, end - start) {
            (_, 0) => return None,
            (0, length @ CHUNK_LEN..) => 1 << length.ilog2().min(start.trailing_zeros()),
            (chunk_offset, length) => length.min(CHUNK_LEN - chunk_offset),
        };
        range.start += length;
        Some(start..range.start)
    })
}

fn is_partial_chunk(piece: &Range<usize>) -> bool {
    piece.len() < CHUNK_LEN
}

fn count_commitment_bytes(piece: &Range<usize>) -> usize {
    match is_partial_chunk(piece) {
        true => piece.len(),
        false => size_of::<ChainingValue>(),
    }
}

fn hash_subtree(offset: usize, bytes: &[u8]) -> ChainingValue {
    let mut hasher = blake3::Hasher::new();
    hasher.set_input_offset(offset as u64);
    hasher.update(bytes).finalize_non_root()
}

fn check_count(declared: usize, actual: usize) -> Result<(), BlockError> {
    match declared == actual {
        true => Ok(()),
        false => Err(BlockError::CountMismatch { declared, actual }),
    }
}

/// Returns the last field of the description of `segment`.
pub(super) fn commit_to_segment(segment: &Segment<'_>) -> Vec<u8> {
    if segment.bytes.len() == segment.batch_bytes {
        return Hash::digest(segment.bytes).0.to_vec();
    }
    let mut commitment = Vec::new();
    for piece in list_pieces(segment.offset..segment.offset + segment.bytes.len()) {
        let bytes = &segment.bytes[piece.start - segment.offset..][..piece.len()];
        match is_partial_chunk(&piece) {
            true => commitment.extend_from_slice(bytes),
            false => commitment.extend(hash_subtree(piece.start, bytes)),
        }
    }
    commitment
}

/// Appends the fields that precede the commitment of `segment`.
pub(super) fn append_segment(
    encoded: &mut Vec<u8>,
    segment: &Segment<'_>,
    transaction_count: usize,
    declared_count: usize,
) -> Result<(), BlockError> {
    let length = segment.bytes.len();
    let fields = [
        transaction_count,
        segment.batch_bytes,
        segment.offset,
        length,
        declared_count,
    ];
    let (tag, fields) = match length == segment.batch_bytes {
        true => check_count(declared_count, transaction_count)
            .map(|()| (WHOLE_BATCH_TAG, &fields[..1]))?,
        false => (BATCH_PART_TAG, &fields[..]),
    };
    encoded.push(tag);
    encoded.extend((fields.iter()).flat_map(|&field| (field as u32).to_le_bytes()));
    Ok(())
}

fn take_part<'a>(rest: &mut &'a [u8]) -> Option<Part<'a>> {
    let [batch_bytes, offset, length, declared_count] = [(); 4].map(|()| take_length(rest));
    let (batch_bytes, range) = (batch_bytes?, offset?..offset? + length?);
    let is_proper_part = (1..batch_bytes).contains(&range.len()) && range.end <= batch_bytes;
    if !is_proper_part || batch_bytes > MAX_BLOCK_BYTES {
        return None;
    }
    let sizes = list_pieces(range.clone()).map(|piece| count_commitment_bytes(&piece));
    Some(Part {
        batch_bytes,
        range,
        declared_count: declared_count?,
        commitment: rest.split_off(..sizes.sum::<usize>())?,
    })
}

fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<Entry<'a>> {
    let (tag, transaction_count) = (*rest.split_off_first()?, take_length(rest)?);
    let content = match tag {
        WHOLE_BATCH_TAG => Content::Whole(Hash(rest.split_off(..32)?.try_into().ok()?)),
        BATCH_PART_TAG => Content::Part(take_part(rest)?),
        _ => return None,
    };
    Some(Entry {
        transaction_count,
        content,
    })
}

/// Returns the batch digest if the descriptor `encoded` has one entry, which is a whole batch.
fn find_batch_digest(mut encoded: &[u8]) -> Option<Hash> {
    match take_entry(&mut encoded)?.content {
        Content::Whole(digest) if encoded.is_empty() => Some(digest),
        _ => None,
    }
}

impl RunDescriptor {
    /// Checks the syntax of `encoded`.
    pub fn decode(encoded: Bytes) -> Result<Self, BlockError> {
        let (mut rest, mut transaction_count) = (&encoded[..], 0);
        while !rest.is_empty() {
            let entry = take_entry(&mut rest).ok_or(BlockError::MalformedDescriptor)?;
            transaction_count += entry.transaction_count;
            check_limit("transactions", transaction_count, MAX_BLOCK_TRANSACTIONS)?;
        }
        let digest = find_batch_digest(&encoded)
            .unwrap_or_else(|| Hash(blake3::keyed_hash(DIGEST_KEY, &encoded).into()));
        Ok(Self {
            digest,
            encoded,
            transaction_count: transaction_count as u32,
        })
    }

    /// Describes the run that consists of the batch with `digest`.
    pub fn from_batch_digest(digest: Hash, transaction_count: u32) -> Result<Self, BlockError> {
        let fields = [
            &[WHOLE_BATCH_TAG][..],
            &transaction_count.to_le_bytes(),
            &digest.0,
        ];
        Self::decode(fields.concat().into())
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &Bytes {
        &self.encoded
    }

    /// Returns the run digest: the keyed hash of the encoding, or the batch digest if the run is
    /// exactly one batch. A shard also compares the transaction count, which the latter omits, and
    /// [`Self::is_whole_batch`], because a sender can state any digest as that of a batch.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Returns the number of transactions in the run.
    pub fn transaction_count(&self) -> u32 {
        self.transaction_count
    }

    /// Returns whether the run is exactly one batch.
    pub fn is_whole_batch(&self) -> bool {
        find_batch_digest(&self.encoded).is_some()
    }

    /// Returns the size of the length prefix that the block has directly before the run: 4 if the
    /// run starts a batch, and otherwise 0.
    pub fn count_prefix_bytes(&self) -> u32 {
        match self.iter_entries().next().map(|entry| entry.content) {
            Some(Content::Part(part)) if part.range.start > 0 => 0,
            Some(_) => size_of::<u32>() as u32,
            None => 0,
        }
    }

    fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || take_entry(&mut rest))
    }
}

/// The leading parts of a batch.
#[derive(Default)]
struct BatchComposer {
    batch_bytes: usize,
    end: usize,
    declared_count: usize,
    transaction_count: usize,
    /// Consecutive subtrees from offset 0, each with its size.
    subtrees: Vec<(usize, ChainingValue)>,
    /// The bytes between the last subtree and `end`.
    chunk: Vec<u8>,
}

impl BatchComposer {
    /// Appends `part`, and returns the batch digest if it is the last.
    fn append_part(&mut self, part: Part<'_>, count: usize) -> Result<Option<Hash>, BlockError> {
        if self.end == 0 {
            (self.batch_bytes, self.declared_count) = (part.batch_bytes, part.declared_count);
        }
        if (part.batch_bytes, part.range.start) != (self.batch_bytes, self.end) {
            return Err(BlockError::RunsNotContiguous);
        }
        self.transaction_count += count;
        let mut rest = part.commitment;
        for piece in list_pieces(part.range) {
            let (commitment, tail) = rest.split_at(count_commitment_bytes(&piece));
            (rest, self.end) = (tail, piece.end);
            match commitment.try_into() {
                Ok(value) if !is_partial_chunk(&piece) => self.subtrees.push((piece.len(), value)),
                _ => self.append_bytes(commitment),
            }
        }
        if self.end < self.batch_bytes {
            return Ok(None);
        }
        check_count(self.declared_count, self.transaction_count)?;
        Ok(Some(std::mem::take(self).compute_digest()))
    }

    /// Appends the `bytes` that end at `self.end`. The only chunk of a batch stays unhashed,
    /// because it is the root.
    fn append_bytes(&mut self, bytes: &[u8]) {
        self.chunk.extend_from_slice(bytes);
        let is_complete = self.chunk.len() == CHUNK_LEN || self.end == self.batch_bytes;
        if is_complete && self.batch_bytes > CHUNK_LEN {
            let value = hash_subtree(self.end - self.chunk.len(), &self.chunk);
            self.subtrees.push((self.chunk.len(), value));
            self.chunk.clear();
        }
    }

    fn compute_digest(self) -> Hash {
        if self.subtrees.is_empty() {
            return Hash::digest(&self.chunk);
        }
        let [left, right] = hash_children(&mut &self.subtrees[..], self.batch_bytes);
        Hash(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
    }
}

/// Removes the `subtrees` that make up a parent node of `length` bytes, and hashes its children.
fn hash_children(subtrees: &mut &[(usize, ChainingValue)], length: usize) -> [ChainingValue; 2] {
    let left_length = hazmat::left_subtree_len(length as u64) as usize;
    [left_length, length - left_length].map(|length| match subtrees[0] {
        (subtree_length, value) if subtree_length == length => {
            *subtrees = &subtrees[1..];
            value
        }
        _ => {
            let [left, right] = hash_children(subtrees, length);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

/// Checks that `descriptors`, in order, tile whole batches with the declared transaction counts,
/// and returns the digest of each batch.
pub fn compose_batch_digests<'a>(
    descriptors: impl IntoIterator<Item = &'a RunDescriptor>,
) -> Result<Vec<Hash>, BlockError> {
    let (mut digests, mut composer, mut total_count) = (Vec::new(), BatchComposer::default(), 0);
    for entry in (descriptors.into_iter()).flat_map(RunDescriptor::iter_entries) {
        total_count += entry.transaction_count;
        check_limit("transactions", total_count, MAX_BLOCK_TRANSACTIONS)?;
        match entry.content {
            Content::Whole(digest) if composer.end == 0 => digests.push(digest),
            Content::Whole(_) => return Err(BlockError::RunsNotContiguous),
            Content::Part(part) => {
                digests.extend(composer.append_part(part, entry.transaction_count)?)
            }
        }
        check_limit("batches", digests.len(), MAX_BLOCK_BATCHES)?;
    }
    match composer.end {
        0 => Ok(digests),
        _ => Err(BlockError::RunsNotContiguous),
    }
}
