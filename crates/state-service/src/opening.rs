//! Reading the buckets of a paged store before a block needs them. See `journal/cold-keys.md`.
//!
//! It only fills the cache. A read or a staging whose keys were not opened reads the files itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use kiroa_protocol::Timestamp;
use kiroa_trie::{Store, StoreError};
use kiroa_types::{Key, KeyList, NodeId};

use crate::memory_pool::{Consumer, MemoryPool, Reservation};

/// Bound on the input bytes of the running jobs, if an eighth of the pool is more. Later inputs are dropped: the disk is saturated, and
/// their buckets would evict those of the blocks before them.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Bound on the pending jobs beside which a batch that is not ordered yet gets one. They run last, so on a
/// saturated disk they would accumulate.
const MAX_JOBS_BEFORE_ORDERING: usize = 1024;
/// An input is held as received, and also sorted or decoded.
const MEMORY_PER_INPUT_BYTE: u64 = 2;
/// Time after which a shard that sends outputs but no keys is asked for them again.
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_secs(1);

/// A job opens at most this many keys. Between two jobs, the disk turns to a lower height, the peers
/// get the buckets so far, and work that no block needs any more ends.
const KEYS_PER_JOB: usize = 2048;

/// The part of a list of keys that no job has opened yet.
pub(crate) struct KeyCursor {
    keys: KeyList,
    /// It opens these too.
    other_keys: KeyList,
    /// `None` before the first job. Sorted, so that the keys of one bucket share a job.
    remaining_keys: Option<Vec<Key>>,
}

impl KeyCursor {
    pub(crate) fn new(keys: KeyList, other_keys: KeyList) -> Self {
        Self {
            keys,
            other_keys,
            remaining_keys: None,
        }
    }

    pub(crate) fn keys(&self) -> &KeyList {
        &self.keys
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.remaining_keys.as_ref().is_some_and(Vec::is_empty)
    }

    /// Opens the next keys for the block at `height`, and returns the buckets that it has read.
    /// A failure finishes the cursor.
    pub(crate) fn open_next_keys(
        &mut self,
        store: &Store,
        height: u64,
    ) -> Result<Bytes, StoreError> {
        let keys = self.remaining_keys.get_or_insert_with(|| {
            let mut keys = [self.keys.as_keys(), self.other_keys.as_keys()].concat();
            if keys.len() > KEYS_PER_JOB {
                keys.sort_unstable_by_key(Key::get_prefix);
            }
            keys
        });
        let start = keys.len().saturating_sub(KEYS_PER_JOB);
        let result = store.open_keys(&keys[start..], height);
        keys.truncate(if result.is_ok() { start } else { 0 });
        result
    }
}

pub(crate) enum OpenInput {
    /// Keys whose buckets this replica reads.
    Keys(KeyCursor),
    /// Buckets that a peer has read.
    Buckets(Bytes),
}

impl OpenInput {
    pub(crate) fn from_keys(keys: KeyList) -> Self {
        Self::Keys(KeyCursor::new(keys, KeyList::default()))
    }

    fn get_bytes(&self) -> &Bytes {
        match self {
            Self::Keys(cursor) => cursor.keys.as_bytes(),
            Self::Buckets(bytes) => bytes,
        }
    }
}

pub(crate) struct OpenJob {
    height: u64,
    input: OpenInput,
}

pub(crate) struct OpenResult {
    job: OpenJob,
    /// The buckets that the job has read from disk.
    result: Result<Bytes, StoreError>,
}

impl OpenJob {
    pub(crate) fn height(&self) -> u64 {
        self.height
    }

    pub(crate) fn run(mut self, store: &Store) -> OpenResult {
        let result = match &mut self.input {
            OpenInput::Keys(cursor) => cursor.open_next_keys(store, self.height),
            OpenInput::Buckets(bytes) => {
                store.import_buckets(bytes, self.height);
                Ok(Bytes::new())
            }
        };
        OpenResult { job: self, result }
    }
}

impl OpenResult {
    pub(crate) fn height(&self) -> u64 {
        self.job.height
    }
}

pub(crate) struct Opening {
    /// The height and the input of each running job. Every host and attempt of a slice sends the
    /// same keys.
    inputs: BTreeSet<(u64, Bytes)>,
    pending_bytes: usize,
    max_bytes: usize,
    reservation: Reservation,
    dropped_key_count: u64,
}

impl Opening {
    pub(crate) fn new(pool: &MemoryPool) -> Self {
        Self {
            inputs: BTreeSet::new(),
            pending_bytes: 0,
            max_bytes: MAX_PENDING_BYTES.min(pool.capacity_bytes() as usize / 8),
            reservation: pool.reserve_bytes(Consumer::OpenKeys, 0),
            dropped_key_count: 0,
        }
    }

    fn set_pending_bytes(&mut self, byte_count: usize) {
        self.pending_bytes = byte_count;
        (self.reservation).set_bytes(MEMORY_PER_INPUT_BYTE * byte_count as u64);
    }

    pub(crate) fn dropped_key_count(&self) -> u64 {
        self.dropped_key_count
    }

    /// Returns the job that opens `input` for the block at `height`, unless an equal one or too many
    /// are pending.
    pub(crate) fn start_job(&mut self, height: u64, input: OpenInput) -> Option<OpenJob> {
        // Half of the bytes stay free for the ordered blocks.
        let is_half_full = self.pending_bytes >= self.max_bytes / 2
            || self.inputs.len() >= MAX_JOBS_BEFORE_ORDERING;
        if self.pending_bytes >= self.max_bytes || (height == u64::MAX && is_half_full) {
            if let OpenInput::Keys(cursor) = input {
                self.dropped_key_count += cursor.keys.len() as u64;
            }
            return None;
        }
        let bytes = input.get_bytes();
        if !self.inputs.insert((height, bytes.clone())) {
            return None;
        }
        self.set_pending_bytes(self.pending_bytes + bytes.len());
        Some(OpenJob { height, input })
    }

    /// Returns the buckets of `result`, and the job for its further keys if their block `is_needed`.
    pub(crate) fn finish_job(
        &mut self,
        OpenResult { job, result }: OpenResult,
        is_needed: bool,
    ) -> (Result<Bytes, StoreError>, Option<OpenJob>) {
        if is_needed && matches!(&job.input, OpenInput::Keys(cursor) if !cursor.is_finished()) {
            return (result, Some(job));
        }
        let bytes = job.input.get_bytes();
        self.set_pending_bytes(self.pending_bytes - bytes.len());
        let was_pending = self.inputs.remove(&(job.height, bytes.clone()));
        assert!(was_pending, "a job is pending until it finishes");
        (result, None)
    }

    /// Returns the height up to which staging would not read the same buckets as a running job.
    pub(crate) fn get_opened_height(&self, watermark_height: u64) -> u64 {
        let mut pending = self
            .inputs
            .range((watermark_height.saturating_add(1), Bytes::new())..);
        pending.next().map_or(u64::MAX, |(height, _)| height - 1)
    }
}

/// When to ask each shard for its keys. Only a paged store does, so a resident one costs no message.
#[derive(Default)]
pub(crate) struct Subscriptions {
    next_request_times: BTreeMap<NodeId, Timestamp>,
}

impl Subscriptions {
    /// Records that `shard` has sent keys, or is being asked to.
    pub(crate) fn postpone_request(&mut self, now: Timestamp, shard: NodeId) {
        (self.next_request_times).insert(shard, now + SUBSCRIPTION_INTERVAL);
    }

    /// Returns whether to ask `shard`, because it has never been asked.
    pub(crate) fn poll_first_request(&mut self, now: Timestamp, shard: NodeId) -> bool {
        !self.next_request_times.contains_key(&shard) && self.poll_request(now, shard)
    }

    /// Returns whether to ask `shard`, which has sent an output.
    pub(crate) fn poll_request(&mut self, now: Timestamp, shard: NodeId) -> bool {
        let is_due = (self.next_request_times.get(&shard)).is_none_or(|&time| time <= now);
        if is_due {
            self.postpone_request(now, shard);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;
    use crate::testing::create_chain;

    #[test]
    fn only_the_jobs_of_uncommitted_heights_delay_staging_and_their_keys_are_bounded() {
        check_pending_jobs(&MemoryPool::new(8 << 20), 1 << 20);
        check_pending_jobs(&MemoryPool::new(1 << 30), MAX_PENDING_BYTES);
    }

    /// Starts four jobs whose keys fill `max_bytes`, and finishes them.
    fn check_pending_jobs(pool: &MemoryPool, max_bytes: usize) {
        let (mut opening, chain) = (Opening::new(pool), create_chain());
        let key_count = max_bytes / 32 / 4;
        let create_input =
            |byte| OpenInput::from_keys(KeyList::from_keys(&vec![Hash([byte; 32]); key_count]));
        let jobs = [(3, 0), (5, 0), (5, 1), (7, 0)]
            .map(|(height, byte)| opening.start_job(height, create_input(byte)).unwrap());
        assert!(opening.start_job(8, create_input(0)).is_none());
        assert_eq!(opening.dropped_key_count(), key_count as u64);
        assert_eq!(opening.get_opened_height(2), 2);
        let heights = jobs.map(|job| {
            opening.finish_job(job.run(chain.store()), false).0.unwrap();
            opening.get_opened_height(3)
        });
        assert_eq!(heights, [4, 4, 6, u64::MAX]);
        assert_eq!(opening.pending_bytes, 0);
    }

    #[test]
    fn unordered_batches_leave_room_for_the_jobs_of_ordered_blocks() {
        for (key_count, expected_job_count) in [(1, MAX_JOBS_BEFORE_ORDERING), (1 << 13, 2)] {
            let mut opening = Opening::new(&MemoryPool::new(8 << 20));
            let mut has_job = |height, index: u32| {
                let mut key = Hash::ZERO;
                key.0[..4].copy_from_slice(&index.to_le_bytes());
                let input = OpenInput::from_keys(KeyList::from_keys(&vec![key; key_count]));
                opening.start_job(height, input).is_some()
            };
            let job_count = (0..5000).take_while(|&it| has_job(u64::MAX, it)).count();
            assert_eq!(job_count, expected_job_count);
            assert!(has_job(1, 0));
        }
    }
}
