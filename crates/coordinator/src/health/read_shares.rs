//! Dividing the slices of a block among paged replicas, in proportion to the rates of their disks.
//! See `journal/cold-keys.md`.

/// A replica's share is at least that of the fastest one divided by this, so that its rate is
/// measured again.
const MAX_RATE_RATIO: u64 = 32;
/// 2^16 divided by the golden ratio. Its multiples spread the rounding evenly over the heights.
const OFFSET_STEP: u16 = 40_503;

/// Returns the reader of each of the `slice_count` slices at `height`. `rates` has the index and the
/// read rate of each replica; one without a rate counts as the fastest.
pub(super) fn divide_slices(rates: &[(u16, u32)], height: u64, slice_count: usize) -> Vec<u16> {
    let max_rate = rates
        .iter()
        .map(|&(_, rate)| u64::from(rate))
        .fold(1, u64::max);
    let mut total_rate = 0;
    let ends = Vec::from_iter(rates.iter().map(|&(_, rate)| {
        total_rate += match rate {
            0 => max_rate,
            rate => u64::from(rate).max(max_rate / MAX_RATE_RATIO),
        };
        total_rate
    }));
    let offset = u128::from((height as u16).wrapping_mul(OFFSET_STEP));
    let find_reader = |slice: u128| {
        let position =
            ((slice << 16 | offset) * u128::from(total_rate) / slice_count as u128) >> 16;
        rates[ends.partition_point(|&end| u128::from(end) <= position)].0
    };
    (0..slice_count as u128).map(find_reader).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_follow_the_rates_whatever_the_number_of_slices() {
        for (rates, expected_percentages) in [
            ([9000, 9000, 9000], [33, 33, 33]),
            ([16_000, 2000, 2000], [80, 10, 10]),
            ([3200, 1, 0], [49, 2, 49]),
        ] {
            let rates = Vec::from_iter((0..).zip(rates));
            for slice_count in [1, 4, 16] {
                let readers = (0..10_000).flat_map(|it| divide_slices(&rates, it, slice_count));
                let mut counts = [0; 3];
                readers.for_each(|reader| counts[usize::from(reader)] += 1);
                let percentages = counts.map(|count| (count / slice_count + 50) / 100);
                assert_eq!(percentages, expected_percentages, "{slice_count} slices");
            }
        }
    }
}
