//! Reads of preloaded batches before their blocks are ordered. See `journal/values-before-ordering.md`.
//!
//! A request is answered only while the fence has its [`ReadPoint`] as the watermark, and the version
//! is readable. An attempt of that epoch would then get the same values at that version (P2). No
//! request is refused, since a slice that lacks the values reads them in its attempt.

use std::collections::VecDeque;

use kiroa_protocol::{DigestCache, EarlyReadId, EarlyReadKeys, Message, ReadPoint};
use kiroa_types::{KeyList, NodeId, ValueList};

use crate::{chain::Chain, reads::check_readable};

/// Bound on the number of waiting requests. The oldest is dropped first.
const MAX_WAITING_COUNT: usize = 512;
/// Bound on the keys that they list.
const MAX_WAITING_BYTES: usize = 16 << 20;
/// A job takes no further request once it has this many keys.
const MIN_JOB_KEY_COUNT: usize = 4096;

struct WaitingRead {
    shard: NodeId,
    id: EarlyReadId,
    keys: EarlyReadKeys,
}

/// The result of a job.
pub(crate) struct EarlyValues(Vec<(NodeId, EarlyReadId, ValueList)>);

/// The requests that wait for their keys, their version or the running job.
#[derive(Default)]
pub(crate) struct EarlyReads {
    waiting: VecDeque<WaitingRead>,
    /// One job runs at a time, so that a block finds the other cores idle.
    has_job: bool,
}

impl EarlyReads {
    pub(crate) fn insert_request(&mut self, shard: NodeId, id: EarlyReadId, keys: EarlyReadKeys) {
        self.waiting.push_back(WaitingRead { shard, id, keys });
        while self.waiting.len() > MAX_WAITING_COUNT || self.count_bytes() > MAX_WAITING_BYTES {
            self.waiting.pop_front();
        }
    }

    fn count_bytes(&self) -> usize {
        self.waiting.iter().map(|it| it.keys.count_bytes()).sum()
    }

    /// Returns a job for the requests that can be answered at the fence's `watermark`. `chain` is
    /// present only while the replica may answer reads.
    pub(crate) fn poll_job(
        &mut self,
        watermark: ReadPoint,
        chain: Option<&Chain>,
        stored_keys: &mut DigestCache<KeyList>,
    ) -> Option<impl FnOnce() -> EarlyValues + Send + use<>> {
        // The disk of a paged replica has no reads to spare.
        let is_paged = chain.is_some_and(|chain| !chain.store().is_resident());
        (self.waiting).retain(|read| read.id.point >= watermark && !is_paged);
        let chain = chain.filter(|chain| {
            !self.has_job
                && !self.waiting.is_empty()
                && check_readable(chain, watermark.version) == Ok(true)
        })?;
        let (mut reads, mut key_count) = (Vec::new(), 0);
        self.waiting.retain(|read| {
            let keys = match read.keys {
                _ if read.id.point != watermark || key_count >= MIN_JOB_KEY_COUNT => None,
                EarlyReadKeys::Listed(ref keys) => Some(keys.clone()),
                EarlyReadKeys::Stored { digest, read_count } => {
                    (stored_keys.get_mut(&digest)).and_then(|it| it.get_prefix(read_count as usize))
                }
            };
            let Some(keys) = keys else { return true };
            key_count += keys.len();
            reads.push((read.shard, read.id, keys));
            false
        });
        self.has_job = !reads.is_empty();
        let store = chain.store().clone();
        let read_values = move |(shard, id, keys): (NodeId, EarlyReadId, KeyList)| {
            Some((
                shard,
                id,
                store.read(id.point.version, keys.as_keys()).ok()?,
            ))
        };
        (self.has_job)
            .then_some(|| EarlyValues(reads.into_iter().filter_map(read_values).collect()))
    }

    /// Returns the replies of a job, unless the fence has left their point while it ran.
    pub(crate) fn finish_job(
        &mut self,
        watermark: ReadPoint,
        EarlyValues(results): EarlyValues,
    ) -> impl Iterator<Item = (NodeId, Message)> + use<> {
        self.has_job = false;
        let results = results
            .into_iter()
            .filter(move |it| it.1.point == watermark);
        results.map(|(shard, id, values)| (shard, Message::EarlyValues { id, values }))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;
    use crate::testing::{EPOCH, create_chain, create_version, stage_child};

    fn create_point(epoch: u64, height: u64) -> ReadPoint {
        let version = create_version(height);
        ReadPoint { epoch, version }
    }

    fn create_reads(point: ReadPoint) -> (EarlyReads, DigestCache<KeyList>) {
        let (mut reads, mut stored_keys) = (EarlyReads::default(), DigestCache::new(1 << 20));
        let (digest, read_count, run_digest) = (Hash::ZERO, 1, Hash::ZERO);
        stored_keys.insert_value(digest, KeyList::from_keys(&[Hash::ZERO]), 0);
        let keys = EarlyReadKeys::Stored { digest, read_count };
        reads.insert_request(NodeId::Shard(0), EarlyReadId { point, run_digest }, keys);
        (reads, stored_keys)
    }

    #[test]
    fn p2_request_waits_for_its_keys_its_version_and_the_watermark_of_its_epoch() {
        let (point, mut chain) = (create_point(2 * EPOCH, 1), create_chain());
        let (mut reads, mut keys) = create_reads(point);
        assert!(reads.poll_job(point, Some(&chain), &mut keys).is_none());
        stage_child(&mut chain, create_version(0), 0, 0);
        for watermark in [create_point(EPOCH, 1), create_point(2 * EPOCH, 0)] {
            assert!(reads.poll_job(watermark, Some(&chain), &mut keys).is_none());
        }
        assert!(reads.poll_job(point, None, &mut keys).is_none());
        assert!(
            reads
                .poll_job(point, Some(&chain), &mut DigestCache::new(0))
                .is_none()
        );
        let job = reads.poll_job(point, Some(&chain), &mut keys).unwrap();
        assert_eq!(reads.finish_job(point, job()).count(), 1);
    }

    #[test]
    fn p2_request_and_result_are_dropped_once_the_watermark_has_passed_their_point() {
        let (point, chain) = (create_point(EPOCH, 0), create_chain());
        for watermark in [create_point(2 * EPOCH, 0), create_point(EPOCH, 1)] {
            let (mut reads, mut keys) = create_reads(point);
            let job = reads.poll_job(point, Some(&chain), &mut keys).unwrap();
            assert_eq!(reads.finish_job(watermark, job()).count(), 0);
            let (mut reads, mut keys) = create_reads(point);
            assert!(reads.poll_job(watermark, Some(&chain), &mut keys).is_none());
            assert!(reads.waiting.is_empty());
        }
    }
}
