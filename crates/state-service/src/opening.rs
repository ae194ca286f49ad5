//! Reading the buckets of a paged store before a block needs them. See `journal/cold-keys.md`.
//!
//! It only fills the cache. A read or a staging whose keys were not opened reads the files itself.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kiroa_protocol::Timestamp;
use kiroa_trie::{Store, StoreError};
use kiroa_types::{KeyList, NodeId};

/// Bound on the input bytes of the running jobs. Later inputs are dropped: the disk is saturated, and
/// their buckets would evict those of the blocks before them.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Time after which a shard that sends outputs but no keys is asked for them again.
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum OpenInput {
    /// Keys whose buckets this replica reads.
    Keys(KeyList),
    /// Buckets that a peer has read.
    Buckets(Bytes),
}

impl OpenInput {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Keys(keys) => keys.as_bytes().len(),
            Self::Buckets(bytes) => bytes.len(),
        }
    }
}

pub(crate) struct OpenJob {
    height: u64,
    input: OpenInput,
}

pub(crate) struct OpenResult {
    height: u64,
    input_bytes: usize,
    /// The buckets that the job has read from disk.
    result: Result<Bytes, StoreError>,
}

impl OpenJob {
    pub(crate) fn run(self, store: &Store) -> OpenResult {
        OpenResult {
            height: self.height,
            input_bytes: self.input.count_bytes(),
            result: match self.input {
                OpenInput::Keys(keys) => store.open_keys(keys.as_keys()),
                OpenInput::Buckets(bytes) => {
                    store.import_buckets(&bytes);
                    Ok(Bytes::new())
                }
            },
        }
    }
}

impl OpenResult {
    pub(crate) fn height(&self) -> u64 {
        self.height
    }
}

#[derive(Default)]
pub(crate) struct Opening {
    /// The number of running jobs for each height.
    job_counts: BTreeMap<u64, usize>,
    pending_bytes: usize,
    dropped_key_count: u64,
}

impl Opening {
    pub(crate) fn dropped_key_count(&self) -> u64 {
        self.dropped_key_count
    }

    /// Returns the job that opens `input` for the block at `height`, unless too many are pending.
    pub(crate) fn start_job(&mut self, height: u64, input: OpenInput) -> Option<OpenJob> {
        if self.pending_bytes >= MAX_PENDING_BYTES {
            if let OpenInput::Keys(keys) = input {
                self.dropped_key_count += keys.len() as u64;
            }
            return None;
        }
        self.pending_bytes += input.count_bytes();
        *self.job_counts.entry(height).or_default() += 1;
        Some(OpenJob { height, input })
    }

    pub(crate) fn finish_job(&mut self, result: OpenResult) -> Result<Bytes, StoreError> {
        self.pending_bytes -= result.input_bytes;
        let job_count = self.job_counts.get_mut(&result.height);
        let job_count = job_count.expect("a job is counted until it finishes");
        *job_count -= 1;
        if *job_count == 0 {
            self.job_counts.remove(&result.height);
        }
        result.result
    }

    /// Returns the height up to which staging would not read the same buckets as a running job.
    pub(crate) fn get_opened_height(&self, watermark_height: u64) -> u64 {
        let mut pending = self.job_counts.range(watermark_height.saturating_add(1)..);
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
        let (mut opening, chain) = (Opening::default(), create_chain());
        let keys = KeyList::from_keys(&vec![Hash::ZERO; MAX_PENDING_BYTES / 32 / 4]);
        let jobs = [3, 5, 5, 7].map(|height| {
            opening
                .start_job(height, OpenInput::Keys(keys.clone()))
                .unwrap()
        });
        assert!(
            opening
                .start_job(8, OpenInput::Keys(keys.clone()))
                .is_none()
        );
        assert_eq!(opening.dropped_key_count(), keys.len() as u64);
        assert_eq!(opening.get_opened_height(2), 2);
        let heights = jobs.map(|job| {
            opening.finish_job(job.run(chain.store())).unwrap();
            opening.get_opened_height(3)
        });
        assert_eq!(heights, [4, 4, 6, u64::MAX]);
        assert_eq!(opening.pending_bytes, 0);
    }
}
