//! How many transactions each shard verifies while a block is planned (journal/shard-capacities.md).
//!
//! The failure detector removes a shard that is far slower than the others. These estimates balance
//! the healthy ones, whose machines can differ by a factor of three.

use std::{collections::BTreeMap, time::Duration};

/// The share of a new sample in an estimate.
const SAMPLE_WEIGHT: f64 = 1.0 / 4.0;
/// With each block that a shard has no part in, its estimate moves this far towards the median. It
/// thereby gets another slice eventually, and the later the slower it was.
const AGING_WEIGHT: f64 = 1.0 / 64.0;
/// Bound on the ratio of a sample to its estimate, and of an estimate to the median. One pause thus
/// has a small effect, and a failing shard keeps enough work for the detector to notice it.
const MAX_RATIO: f64 = 3.0;
/// A slice's access sets, summary, plan and program take about this many round trips.
const PLANNING_ROUND_TRIPS: f64 = 2.0;
/// A shard takes over the preloaded batches of slower ones only if it verifies all in this time.
const MAX_PRELOADED_TIME: Duration = Duration::from_millis(150);
/// The serial executor moves if its shard needs this multiple of the median time. A move costs the
/// next block the first touch of the executor's memory.
const MAX_EXECUTOR_RATIO: f64 = 1.25;

struct Estimate {
    /// The seconds in which the shard verifies a transaction.
    measured_time: f64,
    /// `measured_time` with the aging since the last sample. The next sample discards the aging, so
    /// a shard that is still slow gets only one slice.
    aged_time: f64,
}

#[derive(Default)]
pub(super) struct CapacityEstimator {
    /// By shard.
    estimates: BTreeMap<u16, Estimate>,
    /// By shard, the time for which its cores wait for their host, divided by that for which they run.
    /// Unlike a sample of the speed, it is also current for a shard without work.
    stolen_ratios: BTreeMap<u16, f64>,
    round_trip_seconds: Option<f64>,
}

fn add_sample(estimate: &mut f64, sample: f64) {
    *estimate += (sample.min(*estimate * MAX_RATIO) - *estimate) * SAMPLE_WEIGHT;
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

impl CapacityEstimator {
    fn find_median_time(&self) -> Option<f64> {
        find_median(self.estimates.values().map(|it| it.aged_time))
    }

    /// Returns the transactions that the median shard verifies in [`MAX_PRELOADED_TIME`].
    pub(super) fn count_preloaded_transactions(&self) -> u32 {
        (self.find_median_time()).map_or(0, |time| (MAX_PRELOADED_TIME.as_secs_f64() / time) as u32)
    }

    pub(super) fn record_stolen_time(&mut self, shard: u16, percent: u16) {
        self.stolen_ratios.insert(shard, f64::from(percent) / 100.0);
    }

    /// Returns the time by which each shard with an estimate is ranked. A host stalls its guest for
    /// tens of milliseconds at a time, which delays few jobs but sets the tail of the blocks.
    fn compute_ranking_times(&self) -> BTreeMap<u16, f64> {
        let get_factor = |shard| 1.0 + self.stolen_ratios.get(shard).unwrap_or(&0.0);
        let median_factor = find_median(self.estimates.keys().map(get_factor)).unwrap_or(1.0);
        (self.estimates.iter())
            .map(|(shard, it)| (*shard, it.aged_time * get_factor(shard) / median_factor))
            .collect()
    }

    /// Returns the fastest of `shards` if the serial executor on `executor` should move there.
    pub(super) fn find_faster_executor(&self, executor: u16, shards: &[u16]) -> Option<u16> {
        let times = self.compute_ranking_times();
        let median = find_median(times.values().copied())?;
        let get_time = |&shard: &u16| Some((shard, *times.get(&shard)?));
        let is_slow = get_time(&executor)?.1 > median * MAX_EXECUTOR_RATIO;
        let times = shards.iter().filter_map(get_time);
        let fastest = times.min_by(|left, right| left.1.total_cmp(&right.1))?;
        is_slow.then_some(fastest.0)
    }

    /// Records the time for one transaction that the hosts of a block reported, each above zero.
    pub(super) fn record_block(&mut self, samples: &BTreeMap<u16, Duration>, round_trip: Duration) {
        let block_median = find_median(samples.values().map(Duration::as_secs_f64));
        let Some(block_median) = block_median.filter(|_| !round_trip.is_zero()) else {
            return;
        };
        let round_trip = round_trip.as_secs_f64();
        add_sample(
            self.round_trip_seconds.get_or_insert(round_trip),
            round_trip,
        );
        for (&shard, sample) in samples {
            // Shards count as equal until several samples show otherwise.
            let estimate = self.estimates.entry(shard).or_insert(Estimate {
                measured_time: block_median,
                aged_time: block_median,
            });
            add_sample(&mut estimate.measured_time, sample.as_secs_f64());
            estimate.aged_time = estimate.measured_time;
        }
        let median = self.find_median_time().expect("`samples` is not empty");
        for (shard, estimate) in &mut self.estimates {
            if !samples.contains_key(shard) {
                estimate.aged_time += (median - estimate.aged_time) * AGING_WEIGHT;
            }
        }
    }

    /// Returns the capacity of each of the usable `shards`, or none before the first sample. The
    /// others are forgotten, and count as the fastest when they return, so that they are measured.
    pub(super) fn update_capacities(&mut self, shards: &[u16]) -> Vec<(u16, u32)> {
        self.estimates.retain(|shard, _| shards.contains(shard));
        self.stolen_ratios.retain(|shard, _| shards.contains(shard));
        let times = self.compute_ranking_times();
        let median = find_median(times.values().copied());
        let Some((median, round_trip)) = median.zip(self.round_trip_seconds) else {
            return Vec::new();
        };
        let lowest = times.values().copied().fold(median, f64::min);
        let compute_capacity = |&shard: &u16| {
            let time = times.get(&shard).copied().unwrap_or(lowest);
            let time = time.clamp(median / MAX_RATIO, median * MAX_RATIO);
            (
                shard,
                (round_trip * PLANNING_ROUND_TRIPS / time).round().max(1.0) as u32,
            )
        };
        // A sender takes shards of equal capacity in this order.
        let (known, unknown): (Vec<u16>, Vec<u16>) = shards
            .iter()
            .partition(|it| self.estimates.contains_key(it));
        unknown.iter().chain(&known).map(compute_capacity).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARDS: [u16; 4] = [0, 1, 2, 3];

    /// Records a block whose first shards took `microseconds`, and returns the capacities.
    fn record_times(estimator: &mut CapacityEstimator, microseconds: &[u64]) -> Vec<u32> {
        let samples = (0..).zip(microseconds.iter().map(|&it| Duration::from_micros(it)));
        estimator.record_block(&samples.collect(), Duration::from_millis(3));
        BTreeMap::from_iter(estimator.update_capacities(&SHARDS))
            .into_values()
            .collect()
    }

    /// Returns an estimator that has converged on `microseconds`.
    fn create_estimator(microseconds: &[u64]) -> CapacityEstimator {
        let mut estimator = CapacityEstimator::default();
        (0..60).for_each(|_| drop(record_times(&mut estimator, microseconds)));
        estimator
    }

    #[test]
    fn capacity_follows_the_speed_within_a_factor_of_the_median() {
        assert_eq!(CapacityEstimator::default().update_capacities(&SHARDS), []);
        let mut estimator = create_estimator(&[1, 2, 3, 60]);
        assert_eq!(
            record_times(&mut estimator, &[1, 2, 3, 60]),
            [6000, 3000, 2000, 1000]
        );
    }

    #[test]
    fn bound_on_preloaded_transactions_follows_the_median_speed() {
        assert_eq!(
            CapacityEstimator::default().count_preloaded_transactions(),
            0
        );
        let count = create_estimator(&[1, 3, 4, 9]).count_preloaded_transactions();
        assert!((49_990..=50_010).contains(&count), "{count}");
    }

    #[test]
    fn one_pause_takes_a_third_off_a_capacity() {
        let mut estimator = CapacityEstimator::default();
        assert_eq!(
            record_times(&mut estimator, &[2, 2, 2, 2000]),
            [3000, 3000, 3000, 2000]
        );
    }

    #[test]
    fn unused_shard_approaches_the_median() {
        let mut estimator = create_estimator(&[2, 2, 2, 4]);
        let capacities = Vec::from_iter((0..300).map(|_| record_times(&mut estimator, &[2; 3])[3]));
        assert!(
            capacities[10] < 1700 && capacities[299] > 2950,
            "{capacities:?}"
        );
    }

    #[test]
    fn one_sample_confirms_that_an_unused_shard_is_still_slow() {
        let mut estimator = create_estimator(&[2, 2, 2, 4]);
        (0..300).for_each(|_| drop(record_times(&mut estimator, &[2; 3])));
        assert_eq!(record_times(&mut estimator, &[2, 2, 2, 4])[3], 1500);
    }

    #[test]
    fn only_a_slow_executor_moves_to_the_fastest_usable_shard() {
        let estimator = create_estimator(&[13, 10, 8, 12]);
        let moves = SHARDS.map(|executor| estimator.find_faster_executor(executor, &SHARDS));
        assert_eq!(moves, [Some(2), None, None, None]);
        assert_eq!(estimator.find_faster_executor(0, &[0, 1, 3]), Some(1));
    }

    #[test]
    fn unused_shard_stays_slow_while_its_host_steals_time() {
        let mut estimator = create_estimator(&[2; 4]);
        estimator.record_stolen_time(3, 100);
        (0..300).for_each(|_| drop(record_times(&mut estimator, &[2; 3])));
        assert_eq!(record_times(&mut estimator, &[2; 3])[2..], [3000, 1500]);
        assert_eq!(estimator.find_faster_executor(3, &SHARDS), Some(0));
        estimator.record_stolen_time(3, 0);
        assert_eq!(record_times(&mut estimator, &[2; 3]), [3000; 4]);
    }

    #[test]
    fn equal_stolen_time_changes_no_capacity() {
        let mut estimator = create_estimator(&[2; 4]);
        (SHARDS.iter()).for_each(|&shard| estimator.record_stolen_time(shard, 150));
        assert_eq!(record_times(&mut estimator, &[2; 4]), [3000; 4]);
    }

    #[test]
    fn returned_shard_comes_first_until_it_is_measured() {
        let mut estimator = create_estimator(&[1, 2, 2, 6]);
        estimator.update_capacities(&SHARDS[..3]);
        assert_eq!(
            estimator.update_capacities(&SHARDS)[..2],
            [(3, 6000), (0, 6000)]
        );
    }
}
