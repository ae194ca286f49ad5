//! Conversions between vectors, arrays and limb widths.

use std::arch::x86_64::*;

/// Eight 64-bit lanes.
pub(super) type Vector = __m512i;

pub(super) const ZERO: Vector = from_array([0; 8]);

#[inline(always)]
pub(super) const fn from_array(lanes: [u64; 8]) -> Vector {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { std::mem::transmute(lanes) }
}

#[inline(always)]
pub(super) const fn to_array(vector: Vector) -> [u64; 8] {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { std::mem::transmute(vector) }
}

#[inline(always)]
pub(super) const fn splat(value: u64) -> Vector {
    from_array([value; 8])
}

/// Returns one vector for each word, from the words of each lane.
#[inline(always)]
pub(super) fn gather_words<const COUNT: usize>(
    get_words: impl Fn(usize) -> [u64; COUNT],
) -> [Vector; COUNT] {
    let mut columns = [[0; 8]; COUNT];
    for lane in 0..8 {
        for (column, word) in columns.iter_mut().zip(get_words(lane)) {
            column[lane] = word;
        }
    }
    columns.map(from_array)
}

/// Returns the words of one lane.
#[inline(always)]
pub(super) fn extract_words<const COUNT: usize>(
    words: &[Vector; COUNT],
    lane: usize,
) -> [u64; COUNT] {
    std::array::from_fn(|index| to_array(words[index])[lane])
}

/// Regroups little-endian digits of `input_bits` into digits of `output_bits`, both 51 to 64.
/// Excess high bits are dropped.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn convert_radix<const COUNT: usize>(
    input: &[Vector],
    input_bits: usize,
    output_bits: usize,
) -> [Vector; COUNT] {
    let mut output = [ZERO; COUNT];
    for index in 0..COUNT {
        let start = index * output_bits;
        let first = start / input_bits;
        output[index] = _mm512_srlv_epi64(input[first], splat((start % input_bits) as u64));
        for source in first + 1..input.len().min(first + 3) {
            let shifted =
                _mm512_sllv_epi64(input[source], splat((source * input_bits - start) as u64));
            output[index] = _mm512_or_si512(output[index], shifted);
        }
        output[index] = _mm512_and_si512(output[index], splat(u64::MAX >> (64 - output_bits)));
    }
    output
}

/// Transposes an 8 by 8 matrix.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn transpose(rows: [Vector; 8]) -> [Vector; 8] {
    let (mut pairs, mut quads, mut columns) = ([ZERO; 8], [ZERO; 8], [ZERO; 8]);
    for index in [0, 2, 4, 6] {
        pairs[index] = _mm512_unpacklo_epi64(rows[index], rows[index + 1]);
        pairs[index + 1] = _mm512_unpackhi_epi64(rows[index], rows[index + 1]);
    }
    for index in [0, 1, 4, 5] {
        quads[index] = _mm512_shuffle_i64x2::<0x88>(pairs[index], pairs[index + 2]);
        quads[index + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[index], pairs[index + 2]);
    }
    for index in 0..4 {
        columns[index] = _mm512_shuffle_i64x2::<0x88>(quads[index], quads[index + 4]);
        columns[index + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[index], quads[index + 4]);
    }
    columns
}
