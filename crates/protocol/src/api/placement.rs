//! Where the runs of a block go.

use std::cmp::Reverse;

use kiroa_types::{Block, Hash, Run, RunCutter, limits::MAX_SLICES};

/// A block is not concentrated on fewer shards. Their messages are a small part of its cost, and the
/// failure detector needs several slices to compare.
const MIN_SHARD_COUNT: usize = 8;
/// A shard below this share of the median capacity is slow.
const MIN_RELATIVE_CAPACITY: f64 = 7.0 / 8.0;

/// What the active coordinator asks of the senders of runs. Each replaces all earlier ones, and all
/// senders get the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// The coordinator's epoch.
    pub epoch: u64,
    /// Changes with any other field; never 0.
    pub revision: u64,
    /// Each shard that should get runs, with its share of them, which is above 0.
    pub weights: Vec<(u16, u8)>,
    /// The most shards that a block should use at once; small under a backlog.
    pub slice_count: u16,
    /// A block whose runs would be larger has a multiple of `slice_count` runs. 0 sets no limit.
    pub max_run_bytes: u32,
    /// Lower bound on the size of every run of a block but the last.
    pub min_slice_transactions: u32,
    /// Some shards of `weights`, each with the transactions that it verifies while a block is
    /// planned. It is empty under a backlog. See [`Self::distribute_block`].
    pub capacities: Vec<(u16, u32)>,
    /// A shard takes over the preloaded batches of slower ones only up to this many transactions of a
    /// block, which it must verify before the block is ordered. It is 0 without `capacities`.
    pub max_preloaded_transactions: u32,
    /// The runs that shards lack.
    pub requested_runs: Vec<RunRequest>,
}

impl Placement {
    /// Returns the number of runs that each of `shard_count` shards gets of a block of `byte_count`
    /// bytes. With several, a shard works on one while the next arrives (journal/upload-rounds.md).
    fn count_rounds(&self, shard_count: usize, byte_count: usize) -> usize {
        match shard_count * self.max_run_bytes as usize {
            0 => 1,
            round_bytes => byte_count
                .div_ceil(round_bytes)
                .min(MAX_SLICES / shard_count),
        }
    }

    fn get_max_shard_count(&self) -> usize {
        usize::from(self.slice_count).clamp(1, MAX_SLICES)
    }

    /// Returns the cutter for equal runs of a block of `byte_count` bytes, which go to the shards
    /// by `weights`.
    pub fn create_cutter(&self, byte_count: usize) -> RunCutter {
        let shard_count = self.get_max_shard_count();
        let max_run_count = shard_count * self.count_rounds(shard_count, byte_count);
        RunCutter::new(max_run_count, self.min_slice_transactions as usize)
    }

    /// Returns the runs of `block` in order, each with its shard, so that all shards finish their
    /// verification together (journal/shard-capacities.md). It returns `None` without `capacities`,
    /// or if the block is too small for `slice_count` slices; use [`Self::create_cutter`] then.
    pub fn distribute_block(&self, block: &Block) -> Option<Vec<(u16, Run)>> {
        let shares = self.divide_transactions(block.transaction_count(), block.as_bytes().len())?;
        let ends = shares.iter().scan(0, |end, &(_, transaction_count)| {
            *end += transaction_count;
            Some(*end)
        });
        let runs = block.cut_runs_at(ends.take(shares.len() - 1));
        Some(shares.iter().map(|&(shard, _)| shard).zip(runs).collect())
    }

    /// Returns those of `shards` that should share `batch_count` preloaded batches with
    /// `transaction_count` transactions in all, the fastest first. After ordering, a block waits four
    /// times for its slowest shard, and hardly longer for one with two batches
    /// (journal/peak-latency.md). It returns `None` unless some of `shards` are left out.
    pub fn select_batch_shards(
        &self,
        shards: &[u16],
        batch_count: usize,
        transaction_count: usize,
    ) -> Option<Vec<u16>> {
        let find_capacity = |shard: &u16| self.capacities.iter().find(|it| it.0 == *shard);
        let mut ranked = Option::<Vec<_>>::from_iter(shards.iter().map(find_capacity))?;
        ranked.sort_by_key(|&&(_, capacity)| Reverse(capacity));
        let median = ranked.get(ranked.len() / 2)?.1;
        let is_fast =
            |it: &&(u16, u32)| f64::from(it.1) >= f64::from(median) * MIN_RELATIVE_CAPACITY;
        let shard_count = ranked.partition_point(is_fast).max(MIN_SHARD_COUNT);
        let max_share =
            batch_count.div_ceil(shard_count) * transaction_count.checked_div(batch_count)?;
        (shard_count < ranked.len() && max_share <= self.max_preloaded_transactions as usize)
            .then(|| ranked[..shard_count].iter().map(|it| it.0).collect())
    }

    /// Returns the shard and the number of transactions of each run.
    fn divide_transactions(
        &self,
        transaction_count: usize,
        byte_count: usize,
    ) -> Option<Vec<(u16, usize)>> {
        let max_shard_count = self.get_max_shard_count();
        let min_transactions = self.min_slice_transactions.max(1) as usize;
        if transaction_count < max_shard_count * min_transactions {
            return None;
        }
        let mut shards = self.capacities.clone();
        shards.retain(|&(_, capacity)| capacity > 0);
        shards.sort_by_key(|&(_, capacity)| Reverse(capacity));
        shards.truncate(max_shard_count);
        let sum_capacities =
            |shards: &[(u16, u32)]| shards.iter().map(|it| it.1 as usize).sum::<usize>();
        // Each further slice costs messages, and is one more for which the block can wait.
        let is_sufficient = |&count: &usize| {
            sum_capacities(&shards[..count]) >= transaction_count
                && self.count_rounds(count, byte_count) == 1
        };
        let shard_count = (MIN_SHARD_COUNT..shards.len()).find(is_sufficient);
        shards.truncate(shard_count.unwrap_or(max_shard_count));
        loop {
            let &(_, lowest_capacity) = shards.last()?;
            let round_count = self.count_rounds(shards.len(), byte_count);
            let total_capacity = sum_capacities(&shards) * round_count;
            let scale = |capacity: usize| transaction_count * capacity / total_capacity;
            if scale(lowest_capacity as usize) < min_transactions {
                shards.pop();
                continue;
            }
            let mut start = 0;
            let create_share = |&(shard, capacity): &(u16, u32)| {
                start += capacity as usize;
                (shard, scale(start) - scale(start - capacity as usize))
            };
            return Some(
                shards
                    .repeat(round_count)
                    .iter()
                    .map(create_share)
                    .collect(),
            );
        }
    }
}

/// Asks whichever sender holds a run to upload it to a shard, once for each `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunRequest {
    /// Unique within the epoch.
    pub id: u64,
    /// Height of the run's block.
    pub height: u64,
    /// The run digest.
    pub digest: Hash,
    /// Index of the shard.
    pub shard: u16,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_placement(capacities: &[u32]) -> Placement {
        Placement {
            slice_count: capacities.len() as u16,
            max_run_bytes: 1000,
            min_slice_transactions: 10,
            max_preloaded_transactions: 1600,
            capacities: (0..).zip(capacities.iter().copied()).collect(),
            ..Placement::default()
        }
    }

    #[test]
    fn block_uses_the_fewest_and_fastest_shards_that_suffice_but_at_least_eight() {
        let placement = create_placement(&[50, 200, 100, 100, 100, 100, 25, 100, 100, 200]);
        let fastest = [1, 9, 2, 3, 4, 5, 7, 8, 0, 6];
        for (transaction_count, shard_count, percentage) in [
            (500, 8, 50),
            (1000, 8, 100),
            (1050, 9, 100),
            (2150, 10, 200),
        ] {
            let scale_capacity = |&shard: &u16| {
                (
                    shard,
                    placement.capacities[usize::from(shard)].1 as usize * percentage / 100,
                )
            };
            let expected = fastest[..shard_count].iter().map(scale_capacity).collect();
            let shares = placement.divide_transactions(transaction_count, 1000);
            assert_eq!(shares, Some(expected));
        }
    }

    #[test]
    fn batches_avoid_slow_shards_if_at_least_eight_others_verify_them_in_time() {
        let capacities = [100, 50, 120, 100, 87, 100, 88, 100, 100, 100, 100];
        let (placement, shards) = (create_placement(&capacities), Vec::from_iter(0..11));
        let select = |shards, count: usize| placement.select_batch_shards(shards, 11, 11 * count);
        assert_eq!(select(&shards, 800), Some(vec![2, 0, 3, 5, 7, 8, 9, 10, 6]));
        assert_eq!(select(&shards, 801), None);
        assert_eq!(select(&shards[..9], 1), Some(vec![2, 0, 3, 5, 7, 8, 6, 4]));
        assert_eq!(select(&shards[..8], 1), None);
        assert_eq!(select(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 99], 1), None);
        let equal = create_placement(&[100; 11]);
        assert_eq!(equal.select_batch_shards(&shards, 11, 11), None);
    }

    #[test]
    fn block_with_many_bytes_uses_every_shard_in_rounds() {
        let shares = create_placement(&[100, 300]).divide_transactions(80, 3000);
        assert_eq!(shares, Some(vec![(1, 30), (0, 10), (1, 30), (0, 10)]));
    }

    #[test]
    fn small_block_and_missing_capacities_leave_the_choice_to_the_weights() {
        assert_eq!(create_placement(&[9, 9]).divide_transactions(19, 1), None);
        assert_eq!(create_placement(&[0, 0]).divide_transactions(99, 1), None);
    }

    #[test]
    fn runs_cover_the_block_and_respect_the_limits_for_any_capacities() {
        for capacities in [vec![1; 300], vec![u32::MAX; 256], vec![1, u32::MAX, 0, 7]] {
            for byte_count in [1, 1 << 26] {
                let placement = create_placement(&capacities);
                let shares = placement.divide_transactions(99_999, byte_count).unwrap();
                assert!(shares.len() <= MAX_SLICES && shares.iter().all(|it| it.1 >= 10));
                assert_eq!(shares.iter().map(|it| it.1).sum::<usize>(), 99_999);
            }
        }
    }
}
