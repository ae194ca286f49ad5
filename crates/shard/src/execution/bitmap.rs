//! Sets of indexes as 64-bit words, and their encoding in little-endian order.

/// Returns one bit for each of `bytes`, which is set if the byte has the single bit of `mask`.
pub(super) fn collect_bits(bytes: &[u8], mask: u8) -> Vec<u64> {
    debug_assert!(mask.is_power_of_two());
    // The product moves the lowest bit of each byte into the highest byte.
    let gather_bits = |chunk: &[u8; 8]| {
        let low_bits = u64::from_le_bytes(*chunk) >> mask.trailing_zeros() & 0x0101_0101_0101_0101;
        (low_bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    let gather_word = |chunk: &[u8; 64]| {
        u64::from_le_bytes(std::array::from_fn(|index| {
            gather_bits(&chunk.as_chunks().0[index])
        }))
    };
    let (chunks, tail) = bytes.as_chunks();
    let mut padded_tail = [0; 64];
    padded_tail[..tail.len()].copy_from_slice(tail);
    let chunks = (chunks.iter()).chain((!tail.is_empty()).then_some(&padded_tail));
    chunks.map(gather_word).collect()
}

/// Appends the index of each set bit of `words` to `indexes`, in ascending order.
pub(super) fn append_indexes(indexes: &mut Vec<u32>, words: impl Iterator<Item = u64>) {
    for (start, mut word) in (0..).step_by(64).zip(words) {
        indexes.extend((0..word.count_ones()).map(|_| {
            let index = start + word.trailing_zeros();
            word &= word - 1;
            index
        }));
    }
}

#[inline(always)]
pub(super) fn has_bit(words: &[u64], index: u32) -> bool {
    words[index as usize / 64] >> (index % 64) & 1 != 0
}

/// Sets the bit with `index`, and returns whether it was clear.
#[inline(always)]
pub(super) fn insert_bit(words: &mut [u64], index: u32) -> bool {
    let (word, bit) = (&mut words[index as usize / 64], 1 << (index % 64));
    std::mem::replace(word, *word | bit) & bit == 0
}

pub(super) fn append_bitmap(bytes: &mut Vec<u8>, words: &[u64]) {
    bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
}

/// Removes a bitmap of `bit_count` bits from the front of `rest`. No further bit is set.
pub(super) fn take_bitmap(rest: &mut &[u8], bit_count: usize) -> Option<Vec<u64>> {
    let (words, _) = rest.split_off(..bit_count.div_ceil(64) * 8)?.as_chunks();
    let words = Vec::from_iter(words.iter().copied().map(u64::from_le_bytes));
    let padding = (words.get(bit_count / 64)).map_or(0, |word| word >> (bit_count % 64));
    (padding == 0).then_some(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bitmaps_of_every_length_round_trip_and_refuse_set_padding() {
        for length in 0..200 {
            let flags = Vec::from_iter((0..length).map(|index| (index * 37 + length) as u8));
            let mask = 1 << (length % 8);
            let (mut bytes, mut actual) = (Vec::new(), Vec::new());
            append_bitmap(&mut bytes, &collect_bits(&flags, mask));
            let words = take_bitmap(&mut &bytes[..], length).unwrap();
            append_indexes(&mut actual, words.into_iter());
            let expected = (0..length as u32).filter(|&index| flags[index as usize] & mask != 0);
            assert_eq!(actual, Vec::from_iter(expected));
            if length % 64 != 0 {
                bytes[length / 8] |= 1 << (length % 8);
                assert_eq!(take_bitmap(&mut &bytes[..], length), None);
            }
        }
    }
}
