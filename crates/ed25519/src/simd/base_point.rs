//! Multiples of the base point, from a table that is built on first use.

use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{
    decompression::decompress_points,
    digits::{DigitCodec, SCALAR_BITS},
    field::Field,
    point::{Addend, Point, normalize_points},
    vector::{Vector, extract_words, gather_words},
};
use crate::weights::decode_words;

const WINDOW_BITS: u32 = 8;
const CODEC: DigitCodec = DigitCodec::new(WINDOW_BITS);
const WINDOW_COUNT: usize = CODEC.count_windows(SCALAR_BITS);
const MULTIPLE_COUNT: usize = CODEC.get_max_magnitude() + 1;

/// Entry `[window][magnitude]` is `magnitude * 256^window` times the base point.
pub(crate) type BaseTable<F> = Vec<Vec<<F as Field>::AddendRow>>;

fn build_table<F: Field>() -> BaseTable<F> {
    F::call_with_features(
        #[inline(always)]
        || {
            let mut table = Vec::new();
            for first_window in (0..WINDOW_COUNT).step_by(F::LANE_COUNT) {
                let encodings = gather_words(|lane| {
                    let mut bytes = [0; 32];
                    bytes[first_window + lane] = 1;
                    decode_words(
                        &EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(bytes))
                            .compress()
                            .0,
                    )
                });
                let [unit] = decompress_points::<F, 1>(&[encodings]);
                let unit = Addend::from_affine(&unit.x, &unit.y);
                let mut multiples = vec![Point::identity()];
                for index in 1..MULTIPLE_COUNT {
                    multiples
                        .push_mut(multiples[index - 1])
                        .add_affine(&unit, 0);
                }
                table.resize(first_window + F::LANE_COUNT, Vec::new());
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
        },
    )
}

/// Adds its scalar times the base point to each lane, or subtracts it in the lanes of
/// `negative_mask`. A scalar from 2^253 on yields an arbitrary point.
pub(super) fn add_base_multiples<F: Field>(
    mut point: Point<F>,
    scalars: &[F::Vector; 4],
    negative_mask: u8,
) -> Point<F> {
    F::call_with_features(
        #[inline(always)]
        || {
            let scalars = CODEC.bias_lanes(scalars);
            for (window, rows) in F::get_base_table()
                .get_or_init(build_table::<F>)
                .iter()
                .enumerate()
            {
                let (magnitudes, digit_signs) = CODEC.get_digits::<F::Vector>(&scalars, window);
                let addend = Addend::from_rows(|lane| &rows[magnitudes.get_lanes()[lane] as usize]);
                point.add_affine(&addend, digit_signs ^ negative_mask);
            }
            point
        },
    )
}

/// Returns the encoding of each of `scalars` times the base point.
#[inline(always)]
pub(super) fn encode_base_multiples<F: Field>(scalars: &[Scalar]) -> Vec<[u8; 32]> {
    let mut points = Vec::with_capacity(scalars.len().div_ceil(F::LANE_COUNT));
    for chunk in scalars.chunks(F::LANE_COUNT) {
        let words = gather_words(|lane| decode_words(chunk[lane % chunk.len()].as_bytes()));
        points.push(add_base_multiples(Point::<F>::identity(), &words, 0));
    }
    let mut encodings = vec![[0; 32]; scalars.len()];
    for ((x, y), encodings) in normalize_points(&points)
        .into_iter()
        .zip(encodings.chunks_mut(F::LANE_COUNT))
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
