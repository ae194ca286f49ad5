//! Vectors of 64-bit lanes, independent of the instruction set.

mod avx2;
mod avx512;

pub(crate) use self::{avx2::Avx2Vector, avx512::Avx512Vector};

pub(super) const MAX_LANE_COUNT: usize = 8;

/// One register of 64-bit lanes, each an integer or an IEEE 754 double. Integer arithmetic wraps.
/// Bit `index` of a mask stands for lane `index`; higher bits have no meaning.
pub(crate) trait Vector: Copy + Send + Sync + 'static {
    /// A divisor of [`MAX_LANE_COUNT`].
    const LANE_COUNT: usize = size_of::<Self>() / size_of::<u64>();

    fn splat(value: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shift_left(self, bit_count: usize) -> Self;
    fn shift_right(self, bit_count: usize) -> Self;
    fn add_doubles(self, other: Self) -> Self;
    fn subtract_doubles(self, other: Self) -> Self;
    fn multiply_doubles(self, other: Self) -> Self;
    /// Returns `self * factor + addend`, rounded once.
    fn multiply_add_doubles(self, factor: Self, addend: Self) -> Self;
    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    fn blend(self, mask: u8, other: Self) -> Self;
    /// Returns the mask of the lanes that are equal in both vectors.
    fn find_equal_lanes(self, other: Self) -> u8;
    /// Transposes the square matrix in the first `LANE_COUNT` of `rows`.
    fn transpose(rows: &mut [Self]);
    /// Calls `function` in a function that has this vector's target features.
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T;

    #[inline(always)]
    fn get_lanes(&self) -> &[u64] {
        // SAFETY: a vector is `LANE_COUNT` plain integers, with a stricter alignment.
        unsafe { std::slice::from_raw_parts(std::ptr::from_ref(self).cast(), Self::LANE_COUNT) }
    }

    #[inline(always)]
    fn get_lanes_mut(&mut self) -> &mut [u64] {
        // SAFETY: a vector is `LANE_COUNT` plain integers, with a stricter alignment.
        unsafe { std::slice::from_raw_parts_mut(std::ptr::from_mut(self).cast(), Self::LANE_COUNT) }
    }

    #[inline(always)]
    fn from_lanes(get_lane: impl Fn(usize) -> u64) -> Self {
        let mut vector = Self::splat(0);
        for lane in 0..Self::LANE_COUNT {
            vector.get_lanes_mut()[lane] = get_lane(lane);
        }
        vector
    }

    /// Overwrites lane `lane` with that of `source`.
    #[inline(always)]
    fn copy_lane(&mut self, lane: usize, source: &Self) {
        self.get_lanes_mut()[lane] = source.get_lanes()[lane];
    }

    #[inline(always)]
    fn splat_double(value: f64) -> Self {
        Self::splat(value.to_bits())
    }

    #[inline(always)]
    fn rotate_right(self, bit_count: usize) -> Self {
        self.shift_right(bit_count)
            .or(self.shift_left(64 - bit_count))
    }

    /// Keeps the low `bit_count` bits, 1 to 64.
    #[inline(always)]
    fn truncate_bits(self, bit_count: usize) -> Self {
        self.and(Self::splat(u64::MAX >> (64 - bit_count)))
    }

    /// Returns the mask of the lanes in which bit `bit` is set.
    #[inline(always)]
    fn find_lanes_with_bit(self, bit: usize) -> u8 {
        let selector = Self::splat(1 << bit);
        self.and(selector).find_equal_lanes(selector)
    }
}

/// Implements each method by one expression of intrinsics.
macro_rules! define_intrinsic_methods {
    ($(fn $name:ident($($parameters:tt)*) = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name($($parameters)*) -> Self {
            // SAFETY: the callers have the target features; see the `simd` module.
            unsafe { $body }
        }
    )*};
}
use define_intrinsic_methods;

/// Returns one vector for each word, from the words of each lane.
#[inline(always)]
pub(super) fn gather_words<V: Vector, const COUNT: usize>(
    get_words: impl Fn(usize) -> [u64; COUNT],
) -> [V; COUNT] {
    let mut columns = [V::splat(0); COUNT];
    for lane in 0..V::LANE_COUNT {
        for (column, word) in columns.iter_mut().zip(get_words(lane)) {
            column.get_lanes_mut()[lane] = word;
        }
    }
    columns
}

/// Returns the words of one lane.
#[inline(always)]
pub(super) fn extract_words<V: Vector, const COUNT: usize>(
    words: &[V; COUNT],
    lane: usize,
) -> [u64; COUNT] {
    std::array::from_fn(|index| words[index].get_lanes()[lane])
}

/// The bit offsets of up to eight 64-bit words, and their end.
pub(super) const WORD_OFFSETS: [usize; 9] = [0, 64, 128, 192, 256, 320, 384, 448, 512];

/// Regroups little-endian digits, dropping excess high bits. Digit `index` covers the bits from
/// `offsets[index]` to `offsets[index + 1]`, at most 64.
#[inline(always)]
pub(super) fn convert_radix<V: Vector>(
    input: &[V],
    input_offsets: &[usize],
    output: &mut [V],
    output_offsets: &[usize],
) {
    for index in 0..output.len() {
        let (start, end) = (output_offsets[index], output_offsets[index + 1]);
        let mut digit = V::splat(0);
        for source in 0..input.len() {
            let offset = input_offsets[source];
            if offset < end && start < input_offsets[source + 1] {
                digit = digit.or(input[source]
                    .shift_right(start.saturating_sub(offset))
                    .shift_left(offset.saturating_sub(start)));
            }
        }
        output[index] = digit.truncate_bits(end - start);
    }
}
