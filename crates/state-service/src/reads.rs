//! The shards' reads (P2): each is answered at exactly its version, parked or refused.
//!
//! A read that is parked for its block's parent, when that is the very next version, is *prefetched*
//! at the current one. Once the parent is staged, only its changes are applied to the values, which
//! keeps the trie's cache misses and locks off the path from one block to the next. See
//! `journal/parked-reads.md`. In a paged store, a read first passes through [`DiskReads`].

use std::{collections::BTreeMap, sync::Arc};

use kiroa_protocol::{Body, Envelope, JobClass, Metrics, ReadId, ReadRefusal, Tag};
use kiroa_trie::{PrefetchedValues, Store, StoreError};
use kiroa_types::{KeyList, NodeId, StateVersion, ValueList, limits::MAX_LIVE_SESSIONS};

use crate::{
    chain::Chain,
    disk_reads::{DiskReadJob, DiskReadResult, DiskReads},
    error::convert_store_error,
};

/// Bound on the number of parked and running reads.
const MAX_PENDING_READS: usize = 16_384;
/// Bound on the key bytes of parked and running reads.
const MAX_PENDING_READ_BYTES: usize = 512 << 20;
/// A read further above the watermark is refused, since the replica lags by many blocks.
const MAX_PARKED_DEPTH: u64 = MAX_LIVE_SESSIONS as u64 + 8;
/// A prefetch has a whole block's time, so few threads suffice.
const READS_PER_PREFETCH_JOB: usize = 8;
/// The thread that updates prefetched values also sends them, which takes longer.
const READS_PER_UPDATE_JOB: usize = 4;

/// The version that reads ask for, and their attempt.
pub(crate) type ReadKey = (StateVersion, Tag);

pub(crate) struct Read {
    shard: NodeId,
    id: ReadId,
    keys: KeyList,
    /// A paged store opens these together with `keys`.
    credited_keys: KeyList,
    /// The values at another version than the read's.
    prefetched: Option<Box<PrefetchedValues>>,
}

impl Read {
    pub(crate) fn new(shard: NodeId, id: ReadId, keys: KeyList) -> Self {
        Self {
            shard,
            id,
            keys,
            credited_keys: KeyList::default(),
            prefetched: None,
        }
    }

    pub(crate) fn with_credited_keys(self, credited_keys: KeyList) -> Self {
        Self {
            credited_keys,
            ..self
        }
    }

    pub(crate) fn id(&self) -> ReadId {
        self.id
    }

    pub(crate) fn credited_keys(&self) -> &KeyList {
        &self.credited_keys
    }

    fn count_bytes(&self) -> usize {
        self.keys.as_bytes().len() + self.credited_keys.as_bytes().len()
    }

    pub(crate) fn shard(&self) -> NodeId {
        self.shard
    }

    pub(crate) fn keys(&self) -> &KeyList {
        &self.keys
    }

    fn read_values(&self, store: &Store, version: StateVersion) -> Result<ValueList, StoreError> {
        // The prefetched version may have been discarded.
        let updated = self
            .prefetched
            .as_ref()
            .and_then(|values| store.update_values(version, values).ok());
        updated.map_or_else(|| store.read(version, self.keys.as_keys()), Ok)
    }
}

fn count_bytes(reads: &[Read]) -> usize {
    reads.iter().map(Read::count_bytes).sum()
}

pub(crate) struct ReadJob {
    store: Arc<Store>,
    key: ReadKey,
    reads: Vec<Read>,
    prefetch_version: Option<StateVersion>,
}

pub(crate) struct ReadResult {
    key: ReadKey,
    reads: Vec<Read>,
    /// The values of each read; `None` after a prefetch.
    values: Option<Vec<Result<ValueList, StoreError>>>,
}

impl ReadJob {
    /// A job that may wait for the disk must not occupy a thread that staging and hashing need.
    pub(crate) fn select_class(&self) -> JobClass {
        match self.store.is_resident() {
            true => JobClass::Critical,
            false => JobClass::Disk {
                height: self.key.1.session.height,
            },
        }
    }

    pub(crate) fn run(self) -> ReadResult {
        let Self {
            store,
            key,
            mut reads,
            prefetch_version,
        } = self;
        let values = match prefetch_version {
            Some(version) => {
                for read in &mut reads {
                    read.prefetched = store
                        .prefetch_values(version, &read.keys)
                        .ok()
                        .map(Box::new);
                }
                None
            }
            None => Some(
                reads
                    .iter()
                    .map(|read| read.read_values(&store, key.0))
                    .collect(),
            ),
        };
        ReadResult { key, reads, values }
    }
}

impl ReadResult {
    pub(crate) fn get_tag(&self) -> Tag {
        self.key.1
    }

    pub(crate) fn iter_errors(&self) -> impl Iterator<Item = &StoreError> {
        (self.values.iter().flatten()).filter_map(|values| values.as_ref().err())
    }
}

pub(crate) enum ReadAction {
    Run(ReadJob),
    RunOnDisk(DiskReadJob),
    Reply(NodeId, Envelope),
}

#[derive(Default)]
struct ParkedReads {
    awaiting_prefetch: Vec<Read>,
    others: Vec<Read>,
}

/// Methods take the chain only while the replica may answer reads.
#[derive(Default)]
pub(crate) struct Reads {
    /// In order of the awaited height, so that a release visits only the lowest entries.
    parked: BTreeMap<ReadKey, ParkedReads>,
    disk_reads: DiskReads,
    /// The number and the key bytes of the parked and running reads.
    pending_count: usize,
    pending_bytes: usize,
    actions: Vec<ReadAction>,
    answered_count: u64,
    refused_count: u64,
    lookback_count: u64,
}

/// Returns whether `version` can be read now, or else may be staged soon.
pub(crate) fn check_readable(chain: &Chain, version: StateVersion) -> Result<bool, ReadRefusal> {
    match version.height.saturating_sub(chain.get_watermark().height) {
        _ if chain.contains_version(version) => Ok(!chain.is_unconfirmed(version)),
        0 if chain.store().contains_version(version) => Ok(true),
        0 => Err(ReadRefusal::VersionUnavailable),
        1..=MAX_PARKED_DEPTH => Ok(false),
        _ => Err(ReadRefusal::NotCaughtUp),
    }
}

impl Reads {
    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        let [answered_count, refused_count, parked_count] = self.count_reads();
        metrics.add_counter(
            "answered_reads",
            "Reads answered with values.",
            answered_count,
        );
        metrics.add_counter(
            "refused_reads",
            "Reads refused with a typed error.",
            refused_count,
        );
        let help = "Reads at an ancestor of their block's base version.";
        metrics.add_counter("lookback_reads", help, self.lookback_count);
        metrics.add_gauge(
            "parked_reads",
            "Reads that wait for their version.",
            parked_count,
        );
    }

    /// Returns the numbers of answered, refused and parked reads.
    fn count_reads(&self) -> [u64; 3] {
        let parked = self
            .parked
            .values()
            .map(|parked| parked.awaiting_prefetch.len() + parked.others.len());
        [
            self.answered_count,
            self.refused_count,
            parked.sum::<usize>() as u64,
        ]
    }

    pub(crate) fn drain_actions(&mut self) -> impl Iterator<Item = ReadAction> {
        self.actions.drain(..)
    }

    /// Handles a request of the attempt in `key`, which must ask for its `read_version`.
    pub(crate) fn handle_request(
        &mut self,
        chain: Option<&Chain>,
        key: ReadKey,
        read_version: StateVersion,
        read: Read,
    ) {
        self.pending_count += 1;
        self.pending_bytes += read.count_bytes();
        // Parked reads wait for the lowest block, so they must leave room for its reads.
        let is_readable = chain.is_some_and(|chain| check_readable(chain, key.0) == Ok(true));
        let factor = 1 + usize::from(is_readable);
        if key.0 != read_version {
            self.send_reply(key, read, Err(ReadRefusal::VersionUnavailable));
        } else if self.pending_count > factor * MAX_PENDING_READS
            || self.pending_bytes > factor * MAX_PENDING_READ_BYTES
        {
            self.send_reply(key, read, Err(ReadRefusal::Overloaded));
        } else {
            // A lookback read is not on the path between two blocks, so a prefetch only adds work.
            let is_lookback = key.0 != key.1.session.base_version;
            self.lookback_count += u64::from(is_lookback);
            // The disk also works for a read that will be parked.
            let needs_disk =
                |it: &&Chain| !it.store().is_resident() && check_readable(it, key.0).is_ok();
            match chain.filter(needs_disk) {
                Some(chain) => {
                    let job = self.disk_reads.insert_read(chain, key, read);
                    self.actions.extend(job.map(ReadAction::RunOnDisk));
                }
                None => self.dispatch_reads(chain, key, vec![read], !is_lookback),
            }
        }
    }

    /// Iterates over the shards whose reads wait for the disk. A shard may recur.
    pub(crate) fn iter_waiting_shards(&self) -> impl Iterator<Item = NodeId> {
        self.disk_reads.iter_shards()
    }

    /// Continues the job of `result`, or passes on the reads whose keys it has opened.
    pub(crate) fn finish_disk_job(&mut self, chain: Option<&Chain>, mut result: DiskReadResult) {
        let values = result.take_values();
        let (job, reads) = self.disk_reads.finish_job(chain, result);
        self.actions.extend(job.map(ReadAction::RunOnDisk));
        for (key, read) in reads {
            match values.as_ref().filter(|(version, _)| *version == key.0) {
                Some((_, values)) => self.send_reply(key, read, Ok(values.clone())),
                None => self.dispatch_reads(chain, key, vec![read], false),
            }
        }
    }

    /// Answers, refuses or parks `reads`. They share a job only if all are prefetched.
    fn dispatch_reads(
        &mut self,
        chain: Option<&Chain>,
        key: ReadKey,
        mut reads: Vec<Read>,
        should_prefetch: bool,
    ) {
        let chain = chain.ok_or(ReadRefusal::NotCaughtUp);
        match chain.and_then(|chain| Ok((chain, check_readable(chain, key.0)?))) {
            Ok((chain, true)) => {
                let prefetched = reads
                    .extract_if(.., |read| read.prefetched.is_some())
                    .collect();
                self.start_jobs(chain, key, prefetched, READS_PER_UPDATE_JOB, None);
                self.start_jobs(chain, key, reads, 1, None);
            }
            Ok((chain, false)) => {
                match (should_prefetch, chain.find_version_at(key.0.height - 1)) {
                    (true, Some(version)) => {
                        self.start_jobs(chain, key, reads, READS_PER_PREFETCH_JOB, Some(version))
                    }
                    (true, None) => self
                        .parked
                        .entry(key)
                        .or_default()
                        .awaiting_prefetch
                        .extend(reads),
                    (false, _) => self.parked.entry(key).or_default().others.extend(reads),
                }
            }
            Err(refusal) => reads
                .into_iter()
                .for_each(|read| self.send_reply(key, read, Err(refusal))),
        }
    }

    fn start_jobs(
        &mut self,
        chain: &Chain,
        key: ReadKey,
        reads: Vec<Read>,
        reads_per_job: usize,
        prefetch_version: Option<StateVersion>,
    ) {
        let mut reads = reads.into_iter();
        while reads.len() > 0 {
            self.actions.push(ReadAction::Run(ReadJob {
                store: chain.store().clone(),
                key,
                reads: reads.by_ref().take(reads_per_job).collect(),
                prefetch_version,
            }));
        }
    }

    /// Starts, prefetches or refuses the parked reads that no longer have to wait.
    pub(crate) fn release_parked_reads(&mut self, chain: Option<&Chain>) {
        let max_height = chain.map_or(u64::MAX, |chain| {
            chain.get_staged_height().saturating_add(1)
        });
        let is_due = |&(&(version, _), parked): &(&ReadKey, &ParkedReads)| {
            !parked.awaiting_prefetch.is_empty()
                || chain.is_none_or(|chain| check_readable(chain, version) != Ok(false))
        };
        let lowest = self
            .parked
            .iter()
            .take_while(|((version, _), _)| version.height <= max_height);
        let keys: Vec<_> = lowest.filter(is_due).map(|(&key, _)| key).collect();
        for key in keys {
            let ParkedReads {
                awaiting_prefetch,
                others,
            } = self.parked.remove(&key).unwrap_or_default();
            self.dispatch_reads(chain, key, others, false);
            self.dispatch_reads(chain, key, awaiting_prefetch, true);
        }
    }

    /// Drops the waiting reads of the attempts that `is_live` rejects.
    pub(crate) fn retain_attempts(&mut self, mut is_live: impl FnMut(&Tag) -> bool) {
        let removed = self.disk_reads.remove_reads(|tag| !is_live(tag));
        self.subtract_reads(&removed);
        let removed: Vec<_> = self
            .parked
            .extract_if(.., |(_, tag), _| !is_live(tag))
            .collect();
        for (_, parked) in removed {
            self.subtract_reads(&parked.awaiting_prefetch);
            self.subtract_reads(&parked.others);
        }
    }

    /// Handles the result of a job. It is dropped unless its attempt `is_live`.
    pub(crate) fn finish_job(&mut self, chain: Option<&Chain>, result: ReadResult, is_live: bool) {
        let ReadResult {
            key, reads, values, ..
        } = result;
        match values {
            _ if !is_live => self.subtract_reads(&reads),
            None => self.dispatch_reads(chain, key, reads, false),
            Some(values) => {
                for (read, values) in reads.into_iter().zip(values) {
                    match values {
                        // The version was discarded under the job, and may be staged again.
                        Err(StoreError::UnknownVersion(_)) => {
                            self.dispatch_reads(chain, key, vec![read], false)
                        }
                        _ => self.send_reply(key, read, values.map_err(convert_store_error)),
                    }
                }
            }
        }
    }

    fn subtract_reads(&mut self, reads: &[Read]) {
        self.pending_count -= reads.len();
        self.pending_bytes -= count_bytes(reads);
    }

    fn send_reply(
        &mut self,
        (version, tag): ReadKey,
        read: Read,
        values: Result<ValueList, ReadRefusal>,
    ) {
        match values {
            Ok(_) => self.answered_count += 1,
            Err(_) => self.refused_count += 1,
        }
        let (shard, id) = (read.shard, read.id);
        self.subtract_reads(&[read]);
        let reply = Envelope::new(
            tag,
            Body::ReadReply {
                id,
                version,
                values,
            },
        );
        self.actions.push(ReadAction::Reply(shard, reply));
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;
    use crate::testing::{create_chain, create_live_attempt, create_version, stage_child};

    fn send_request(reads: &mut Reads, chain: &Chain, height: u64, read_height: u64) {
        let key = (
            create_version(read_height),
            create_live_attempt(height).get_tag(),
        );
        let read = Read::new(
            NodeId::Shard(0),
            ReadId { slice: 0, retry: 0 },
            KeyList::from_keys(&[Hash::ZERO]),
        );
        reads.handle_request(Some(chain), key, key.0, read);
    }

    /// Releases the parked reads, runs all jobs and returns their number.
    fn run_jobs(reads: &mut Reads, chain: Option<&Chain>) -> usize {
        reads.release_parked_reads(chain);
        let mut job_count = 0;
        while let Some(action) = reads.actions.pop() {
            if let ReadAction::Run(job) = action {
                job_count += 1;
                reads.finish_job(chain, job.run(), true);
            }
        }
        job_count
    }

    #[test]
    fn read_of_the_parent_is_prefetched_one_version_ahead_and_a_lookback_read_is_not() {
        for (height, expected_job_counts) in [(3, [0, 1, 1]), (9, [0, 0, 1])] {
            let (mut reads, mut chain) = (Reads::default(), create_chain());
            send_request(&mut reads, &chain, height, 2);
            for (staged_height, expected_count) in (0..).zip(expected_job_counts) {
                assert_eq!(run_jobs(&mut reads, Some(&chain)), expected_count);
                stage_child(&mut chain, create_version(staged_height), 0, 0);
            }
            assert_eq!(reads.count_reads(), [1, 0, 0]);
            assert_eq!((reads.pending_count, reads.pending_bytes), (0, 0));
        }
    }

    #[test]
    fn parked_reads_leave_with_their_attempt_and_are_refused_without_a_chain() {
        let (mut reads, chain) = (Reads::default(), create_chain());
        (3..6).for_each(|height| send_request(&mut reads, &chain, height, height - 1));
        reads.retain_attempts(|tag| tag.session.height != 4);
        assert_eq!(reads.count_reads(), [0, 0, 2]);
        run_jobs(&mut reads, None);
        assert_eq!(reads.count_reads(), [0, 2, 0]);
        assert_eq!((reads.pending_count, reads.pending_bytes), (0, 0));
    }
}
