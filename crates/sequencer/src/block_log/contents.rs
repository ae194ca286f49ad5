//! What the bytes of a block file prove without a checksum file.

use std::io::Read;

use kiroa_ledger::{Ledger, Transaction, decode_timestamp};
use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockReader, Runtime, limits::MAX_BLOCK_BATCHES};
use rayon::prelude::*;

/// The number of transactions in one parallel verification task.
const VERIFICATION_CHUNK_SIZE: usize = 512;
/// The unit that a power loss writes wholly or not at all.
const SECTOR_BYTES: u64 = 512;
/// The length of a block without batches.
pub(super) const EMPTY_BLOCK_BYTES: usize = 44;

/// Returns whether the mempool could have built `block`. It admits only valid signatures, and they
/// cover every byte of a transaction.
pub(super) fn has_valid_signatures(block: &Block) -> bool {
    let transactions = block.iter_transactions();
    let transactions = Vec::from_iter(transactions.filter(|it| decode_timestamp(it).is_none()));
    transactions
        .par_chunks(VERIFICATION_CHUNK_SIZE)
        .all(|chunk| {
            !Ledger::VERSION_2
                .verify_transactions(chunk)
                .contains(&false)
        })
}

/// Returns whether one of two fee recipients is a damaged copy of the other. Addresses are public
/// keys or hashes, so two different ones do not share half of their bytes.
pub(super) fn has_damaged_recipient(block: &Block, neighbor: &Block) -> bool {
    let [own, other] = [block, neighbor].map(|it| it.context().fee_recipient);
    let equal_count = own
        .iter()
        .zip(other)
        .filter(|&(&own, other)| own == other)
        .count();
    (own.len() / 2..own.len()).contains(&equal_count)
}

/// Returns whether `block` has something that the mempool includes only under rules 2.
pub(super) fn needs_rules_2(block: &Block) -> bool {
    block.iter_transactions().any(|bytes| {
        decode_timestamp(bytes).is_some()
            || Transaction::parse(bytes).is_some_and(|it| it.needs_version_2())
    })
}

/// Returns whether `tail` begins like the block of `height`, if unwritten sectors read as zeros.
pub(super) fn begins_with_height(tail: &[u8], height: u64) -> bool {
    let mut pairs = tail.iter().zip(height.to_le_bytes());
    pairs.all(|(&byte, expected)| byte == expected || byte == 0)
}

/// Returns whether `tail`, at the file's `offset`, has only zeros in one of its sectors.
pub(super) fn has_unwritten_sector(tail: &[u8], offset: u64) -> bool {
    let first_length = (SECTOR_BYTES - offset % SECTOR_BYTES) as usize;
    let (first, rest) = tail.split_at(first_length.min(tail.len()));
    let mut sectors = std::iter::once(first).chain(rest.chunks(SECTOR_BYTES as usize));
    sectors.any(|sector| sector.iter().all(|&it| it == 0))
}

/// Returns whether `tail` contains a complete block above `height`, followed by the end of the file
/// or by the next height. It tries every position, because damage can hide the boundaries.
pub(super) fn has_later_block(tail: &[u8], height: u64) -> bool {
    let later_heights = height + 1..=height + (tail.len() / EMPTY_BLOCK_BYTES) as u64;
    let find_rest = |position: usize| {
        let bytes = &tail[position..];
        let later_height = u64::from_le_bytes(*bytes.first_chunk()?);
        later_heights.contains(&later_height).then_some(())?;
        let mut reader = BlockReader::new(Read::chain(&BLOCK_FILE_MAGIC[..], bytes)).ok()?;
        let block = reader.next()?.ok()?;
        Some((&bytes[block.as_bytes().len()..], later_height + 1))
    };
    let mut candidates = (EMPTY_BLOCK_BYTES..tail.len()).filter_map(find_rest);
    candidates.any(|(rest, next_height)| {
        let mut pairs = rest.iter().zip(next_height.to_le_bytes());
        pairs.all(|(&byte, expected)| byte == expected)
    })
}

/// Returns `tail`, which is at the file's `offset`, without the sectors of zeros at its end.
pub(super) fn trim_unwritten_sectors(tail: &[u8], offset: u64) -> &[u8] {
    let written_length = tail.iter().rposition(|&it| it != 0).map_or(0, |index| {
        (offset + index as u64 + 1).next_multiple_of(SECTOR_BYTES) - offset
    });
    &tail[..tail.len().min(written_length as usize)]
}

/// Returns whether `written` is the start of one block. A damaged length also reaches the end of the
/// file, but it contradicts the lengths that it contains or is part of.
pub(super) fn is_incomplete_block(written: &[u8]) -> bool {
    let read_length = |position: usize| {
        let bytes = written.get(position..)?.first_chunk()?;
        Some(u32::from_le_bytes(*bytes) as usize)
    };
    // `None` if the bytes end first, and otherwise the block is complete or inconsistent.
    let find_end = || {
        let (batch_count, mut position) = (read_length(40)?, EMPTY_BLOCK_BYTES);
        if batch_count > MAX_BLOCK_BATCHES {
            return Some(());
        }
        for _ in 0..batch_count {
            let batch_end = position + 4 + read_length(position)?;
            let transaction_count = read_length(position + 4)?;
            position += 8;
            for _ in 0..transaction_count {
                if position + 4 > batch_end {
                    return Some(());
                }
                position += 4 + read_length(position)?;
            }
            if position != batch_end {
                return Some(());
            }
        }
        (position <= written.len()).then_some(())
    };
    find_end().is_none()
}
