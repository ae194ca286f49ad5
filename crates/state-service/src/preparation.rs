//! Preparing the keys of preloaded batches while the store is idle. See `journal/prepared-keys.md`.

use std::collections::VecDeque;

use kiroa_protocol::Metrics;
use kiroa_trie::Store;
use kiroa_types::KeyList;

use crate::memory_pool::{Consumer, MemoryPool, Reservation};

/// A job ends with the list that reaches this many keys, so a block never shares the cores for long.
const MAX_JOB_KEY_COUNT: usize = 32 << 10;
/// The waiting lists, and the store's cache, each get at most this fraction of the pool.
const POOL_BYTES_PER_BYTE: u64 = 8;

pub(crate) struct PreparationJob {
    lists: Vec<KeyList>,
    max_bytes: usize,
}

impl PreparationJob {
    pub(crate) fn run(self, store: &Store) {
        store.prepare_keys(&self.lists, self.max_bytes);
    }
}

/// No result depends on a preparation, so any list may be dropped.
pub(crate) struct Preparation {
    waiting_lists: VecDeque<KeyList>,
    waiting_bytes: usize,
    max_bytes: usize,
    is_running: bool,
    pool: MemoryPool,
    /// For the store's cache. The waiting lists share their bytes with the stored keys.
    reservation: Reservation,
    key_count: u64,
}

impl Preparation {
    pub(crate) fn new(pool: &MemoryPool) -> Self {
        Self {
            waiting_lists: VecDeque::new(),
            waiting_bytes: 0,
            max_bytes: (pool.capacity_bytes() / POOL_BYTES_PER_BYTE) as usize,
            is_running: false,
            pool: pool.clone(),
            reservation: pool.reserve_bytes(Consumer::PreparedKeys, 0),
            key_count: 0,
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    pub(crate) fn push_keys(&mut self, keys: &KeyList) {
        let byte_count = size_of::<KeyList>() + keys.as_bytes().len();
        if self.waiting_bytes + byte_count <= self.max_bytes {
            self.waiting_bytes += byte_count;
            self.waiting_lists.push_back(keys.clone());
        }
    }

    /// Drops the waiting lists, because an output is complete: either they belong to its block, or
    /// the store has had no idle moment since they arrived.
    pub(crate) fn drop_waiting_lists(&mut self) {
        self.waiting_lists.clear();
        self.waiting_bytes = 0;
    }

    /// Returns a job for the oldest lists, unless one runs or the blocks need the pool.
    pub(crate) fn poll_job(&mut self) -> Option<PreparationJob> {
        if self.is_running || self.pool.count_available_bytes() < self.max_bytes as u64 {
            return None;
        }
        let (mut lists, mut key_count) = (Vec::new(), 0);
        while key_count < MAX_JOB_KEY_COUNT
            && let Some(keys) = self.waiting_lists.pop_front()
        {
            self.waiting_bytes -= size_of::<KeyList>() + keys.as_bytes().len();
            key_count += keys.len();
            lists.push(keys);
        }
        self.key_count += key_count as u64;
        self.is_running = !lists.is_empty();
        self.is_running.then_some(PreparationJob {
            lists,
            max_bytes: self.max_bytes,
        })
    }

    pub(crate) fn finish_job(&mut self) {
        self.is_running = false;
    }

    pub(crate) fn update_reservation(&mut self, store: &Store) {
        self.reservation.set_bytes(store.count_prepared_bytes());
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        let help = "Keys of preloaded batches that were looked up before their block's output.";
        metrics.add_counter("prepared_keys", help, self.key_count);
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;

    fn count_job_lists(preparation: &mut Preparation) -> Option<usize> {
        preparation.poll_job().map(|job| job.lists.len())
    }

    #[test]
    fn one_job_runs_at_a_time_and_lists_beyond_the_limit_are_dropped() {
        let keys = KeyList::from_keys(&vec![Hash::ZERO; MAX_JOB_KEY_COUNT / 2]);
        let pool = MemoryPool::new(POOL_BYTES_PER_BYTE * 4 * keys.as_bytes().len() as u64);
        let mut preparation = Preparation::new(&pool);
        (0..9).for_each(|_| preparation.push_keys(&keys));
        for expected_count in [Some(2), Some(1), None] {
            assert_eq!(count_job_lists(&mut preparation), expected_count);
            assert_eq!(count_job_lists(&mut preparation), None);
            preparation.finish_job();
        }
        assert_eq!(preparation.waiting_bytes, 0);
    }

    #[test]
    fn no_job_starts_while_the_blocks_need_the_pool() {
        let pool = MemoryPool::new(1 << 20);
        let mut preparation = Preparation::new(&pool);
        preparation.push_keys(&KeyList::from_keys(&[Hash::ZERO]));
        let versions = pool.reserve_bytes(Consumer::Versions, pool.capacity_bytes() - 1);
        assert_eq!(count_job_lists(&mut preparation), None);
        drop(versions);
        assert_eq!(count_job_lists(&mut preparation), Some(1));
    }
}
