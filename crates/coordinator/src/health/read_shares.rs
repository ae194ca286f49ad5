//! Dividing the slices of a block among paged replicas, in proportion to the rates of their disks.
//! See `journal/cold-keys.md`.

/// A replica's share is at least that of the fastest one divided by this, so that its rate is
/// measured again.
const MAX_RATE_RATIO: u64 = 32;
/// 2^16 divided by the golden ratio. Its multiples spread the rounding evenly over the heights.
const OFFSET_STEP: u16 = 40_503;

/// A block with fewer slices for each replica is part of a backlog, or too small to matter.
const MIN_SLICES_PER_REPLICA: usize = 2;

/// Returns the reader of each of the `slice_count` slices at `height`. `rates` has the index and the
/// read rate of each replica; one without a rate counts as the fastest.
pub(super) fn divide_slices(rates: &[(u16, u32)], height: u64, slice_count: usize) -> Vec<u16> {
    let max_rate = rates
        .iter()
        .map(|&(_, rate)| u64::from(rate))
        .fold(1, u64::max);
    let rates = Vec::from_iter(rates.iter().map(|&(index, rate)| match rate {
        0 => (index, max_rate),
        rate => (index, u64::from(rate).max(max_rate / MAX_RATE_RATIO)),
    }));
    divide_for_latency(&rates, height, slice_count)
        .unwrap_or_else(|| divide_for_throughput(&rates, height, slice_count))
}

/// Gives each slice to the replica that would finish it first, since a block waits for the last read
/// of any partition. Returns `None` if a replica would get no slice, and so no new rate.
fn divide_for_latency(rates: &[(u16, u64)], height: u64, slice_count: usize) -> Option<Vec<u16>> {
    if slice_count < MIN_SLICES_PER_REPLICA * rates.len() {
        return None;
    }
    let mut shares = Vec::from_iter(rates.iter().map(|&(index, rate)| (index, rate, 0)));
    // Replicas with equal rates take turns at the remainder.
    shares.rotate_left(height.checked_rem(rates.len() as u64)? as usize);
    let mut readers = Vec::with_capacity(slice_count);
    for _ in 0..slice_count {
        let (index, _, count) = (shares.iter_mut())
            .min_by(|left, right| ((left.2 + 1) * right.1).cmp(&((right.2 + 1) * left.1)))?;
        *count += 1;
        readers.push(*index);
    }
    (shares.iter().all(|&(.., count)| count > 0)).then_some(readers)
}

/// Rounds the shares so that they are in proportion to `rates` over many heights.
fn divide_for_throughput(rates: &[(u16, u64)], height: u64, slice_count: usize) -> Vec<u16> {
    let mut total_rate = 0;
    let ends = Vec::from_iter(rates.iter().map(|&(_, rate)| {
        total_rate += rate;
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
    fn slow_replica_never_gets_a_slice_that_a_fast_one_would_finish_earlier() {
        for (rates, expected_counts) in [([9, 9, 3], [7, 7, 2]), ([10, 1, 1], [14, 1, 1])] {
            let rates = Vec::from_iter((0..).zip(rates));
            for height in 0..100 {
                let readers = divide_slices(&rates, height, 16);
                let counts =
                    [0, 1, 2].map(|index| readers.iter().filter(|&&it| it == index).count());
                assert_eq!(counts, expected_counts, "height {height}");
            }
        }
    }

    #[test]
    fn shares_follow_the_rates_whatever_the_number_of_slices() {
        for (rates, expected_percentages) in [
            ([9000, 9000, 9000], [33, 33, 33]),
            ([16_000, 2000, 2000], [80, 10, 10]),
            ([3200, 1, 0], [49, 2, 49]),
        ] {
            let rates = Vec::from_iter((0..).zip(rates));
            for slice_count in [1, 4, 30] {
                let readers = (0..10_000).flat_map(|it| divide_slices(&rates, it, slice_count));
                let mut counts = [0; 3];
                readers.for_each(|reader| counts[usize::from(reader)] += 1);
                let percentages = counts.map(|count| (count / slice_count + 50) / 100);
                assert_eq!(percentages, expected_percentages, "{slice_count} slices");
            }
        }
    }
}
