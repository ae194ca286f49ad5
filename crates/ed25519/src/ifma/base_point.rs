//! Multiples of the base point, from a table that is built on first use.

use std::sync::OnceLock;

use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{
    decompression::decompress_points,
    lanes::{extract_words, gather_words},
    point::{Addend, AddendRow, Point, normalize_points},
    scalar::{DigitCodec, SCALAR_BITS},
};
use crate::weights::decode_words;

const WINDOW_BITS: u32 = 8;
const CODEC: DigitCodec = DigitCodec::new(WINDOW_BITS);
const WINDOW_COUNT: usize = CODEC.count_windows(SCALAR_BITS);
const MULTIPLE_COUNT: usize = CODEC.get_max_magnitude() + 1;

/// Entry `[window][magnitude]` is `magnitude * 256^window` times the base point; 516 KiB in all.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn build_table() -> Vec<Vec<AddendRow>> {
    let mut table = Vec::new();
    for first_window in (0..WINDOW_COUNT).step_by(8) {
        let encodings = gather_words(|lane| {
            let mut bytes = [0; 32];
            bytes[first_window + lane] = 1;
            decode_words(
                &EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(bytes))
                    .compress()
                    .0,
            )
        });
        let [unit] = decompress_points(&[encodings]);
        let unit = Addend::from_affine(&unit.x, &unit.y);
        let mut multiples = vec![Point::IDENTITY];
        for index in 1..MULTIPLE_COUNT {
            multiples
                .push_mut(multiples[index - 1])
                .add_affine(&unit, 0);
        }
        table.resize(first_window + 8, Vec::new());
        for (x, y) in normalize_points(&multiples) {
            for (rows, row) in table[first_window..]
                .iter_mut()
                .zip(Addend::from_affine(&x, &y).to_rows())
            {
                rows.push(row);
            }
        }
    }
    table
}

/// Adds `scalars[lane]` times the base point to each lane, or subtracts it in the lanes of
/// `negative_mask`. A scalar from 2^253 on yields an arbitrary point.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn add_base_multiples(
    mut point: Point,
    scalars: &[[u64; 4]; 8],
    negative_mask: u8,
) -> Point {
    static TABLE: OnceLock<Vec<Vec<AddendRow>>> = OnceLock::new();
    let scalars = scalars.map(|words| CODEC.add_bias(&words));
    for (window, rows) in TABLE.get_or_init(|| build_table()).iter().enumerate() {
        let (magnitudes, digit_signs) = CODEC.get_digits(&scalars, window);
        let addend = Addend::from_rows(magnitudes.map(|magnitude| &rows[magnitude as usize]));
        point.add_affine(&addend, digit_signs ^ negative_mask);
    }
    point
}

/// Returns the encoding of each of `scalars` times the base point.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(crate) fn encode_base_multiples(scalars: &[Scalar]) -> Vec<[u8; 32]> {
    let mut points = Vec::with_capacity(scalars.len().div_ceil(8));
    for chunk in scalars.chunks(8) {
        let words = std::array::from_fn(|lane| decode_words(chunk[lane % chunk.len()].as_bytes()));
        points.push(add_base_multiples(Point::IDENTITY, &words, 0));
    }
    let mut encodings = vec![[0; 32]; scalars.len()];
    for ((x, y), encodings) in normalize_points(&points)
        .into_iter()
        .zip(encodings.chunks_mut(8))
    {
        let (words, odd_mask) = (y.to_words(), x.find_odd_lanes());
        for (lane, encoding) in encodings.iter_mut().enumerate() {
            encoding.copy_from_slice(
                extract_words(&words, lane)
                    .map(u64::to_le_bytes)
                    .as_flattened(),
            );
            encoding[31] |= odd_mask >> lane << 7;
        }
    }
    encodings
}
