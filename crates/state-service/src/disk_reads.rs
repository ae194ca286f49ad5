//! The reads of a paged store, while the disk opens their keys.
//!
//! Hedges, backups and retries repeat a slice's keys, so equal lists share one series of jobs, across
//! attempts and versions. The series ends as soon as no live attempt waits for it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_protocol::{JobClass, Tag};
use kiroa_trie::Store;
use kiroa_types::{NodeId, StateVersion, ValueList};

use crate::{
    chain::Chain,
    opening::KeyCursor,
    reads::{Read, ReadKey, check_readable},
};

type WaitingReads = Vec<(ReadKey, Read)>;

pub(crate) struct DiskReadJob {
    store: Arc<Store>,
    height: u64,
    cursor: KeyCursor,
    /// The version at which the job reads the values, if it opens the last keys.
    version: Option<StateVersion>,
}

pub(crate) struct DiskReadResult {
    height: u64,
    cursor: KeyCursor,
    buckets: Bytes,
    values: Option<(StateVersion, ValueList)>,
}

impl DiskReadJob {
    /// Returns the job for the lowest of `reads`, if there is one.
    fn new(chain: &Chain, cursor: KeyCursor, reads: &WaitingReads) -> Option<Self> {
        let keys = reads.iter().map(|&(key, _)| key);
        let (version, tag) = keys.min_by_key(|(_, tag)| tag.session.height)?;
        Some(Self {
            store: chain.store().clone(),
            height: tag.session.height,
            cursor,
            version: (check_readable(chain, version) == Ok(true)).then_some(version),
        })
    }

    pub(crate) fn get_class(&self) -> JobClass {
        JobClass::Disk {
            height: self.height,
        }
    }

    /// A failure leaves the values to an ordinary read job, which reports it.
    pub(crate) fn run(mut self) -> DiskReadResult {
        let buckets = self.cursor.open_next_keys(&self.store, self.height);
        let version = (self.version).filter(|_| buckets.is_ok() && self.cursor.is_finished());
        let keys = self.cursor.keys().as_keys();
        DiskReadResult {
            height: self.height,
            buckets: buckets.unwrap_or_default(),
            values: version.and_then(|it| Some((it, self.store.read(it, keys).ok()?))),
            cursor: self.cursor,
        }
    }
}

impl DiskReadResult {
    pub(crate) fn height(&self) -> u64 {
        self.height
    }

    /// Returns the buckets that the job has read from disk.
    pub(crate) fn buckets(&self) -> &Bytes {
        &self.buckets
    }

    pub(crate) fn take_values(&mut self) -> Option<(StateVersion, ValueList)> {
        self.values.take()
    }
}

#[derive(Default)]
pub(crate) struct DiskReads {
    /// By the bytes of their keys. Each entry has exactly one job, even if its reads were removed.
    reads: BTreeMap<Bytes, WaitingReads>,
}

impl DiskReads {
    /// Adds `read`, and returns its first job unless an equal read has one.
    pub(crate) fn insert_read(
        &mut self,
        chain: &Chain,
        key: ReadKey,
        read: Read,
    ) -> Option<DiskReadJob> {
        let keys = read.keys().clone();
        let cursor = KeyCursor::new(keys.clone(), read.credited_keys().clone());
        let has_job = self.reads.contains_key(keys.as_bytes());
        let reads = self.reads.entry(keys.as_bytes().clone()).or_default();
        reads.push((key, read));
        DiskReadJob::new(chain, cursor, reads).filter(|_| !has_job)
    }

    /// Returns the next job for the keys of `result`, or else the reads that waited for them.
    pub(crate) fn finish_job(
        &mut self,
        chain: Option<&Chain>,
        result: DiskReadResult,
    ) -> (Option<DiskReadJob>, WaitingReads) {
        let entry = self.reads.remove_entry(result.cursor.keys().as_bytes());
        let (bytes, reads) = entry.expect("a job has its entry until it finishes");
        let chain = chain.filter(|_| !result.cursor.is_finished());
        let Some(job) = chain.and_then(|it| DiskReadJob::new(it, result.cursor, &reads)) else {
            return (None, reads);
        };
        self.reads.insert(bytes, reads);
        (Some(job), Vec::new())
    }

    /// Removes and returns the reads whose tag `is_removed` accepts.
    pub(crate) fn remove_reads(&mut self, mut is_removed: impl FnMut(&Tag) -> bool) -> Vec<Read> {
        let mut removed = Vec::new();
        for reads in self.reads.values_mut() {
            let reads = reads.extract_if(.., |((_, tag), _)| is_removed(tag));
            removed.extend(reads.map(|(_, read)| read));
        }
        removed
    }

    pub(crate) fn iter_shards(&self) -> impl Iterator<Item = NodeId> {
        self.reads.values().flatten().map(|(_, read)| read.shard())
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::ReadId;
    use kiroa_types::{Hash, KeyList};

    use super::*;
    use crate::testing::{create_chain, create_live_attempt};

    #[test]
    fn long_read_takes_several_jobs_and_ends_with_its_attempt() {
        for (is_retired, expected_counts) in [(false, (3, 1)), (true, (1, 0))] {
            let (mut disk_reads, chain) = (DiskReads::default(), create_chain());
            let (live, id) = (create_live_attempt(1), ReadId { slice: 0, retry: 0 });
            let read = Read::new(
                NodeId::Shard(0),
                id,
                KeyList::from_keys(&vec![Hash::ZERO; 5000]),
            );
            let mut next_job =
                disk_reads.insert_read(&chain, (live.read_version, live.get_tag()), read);
            disk_reads.remove_reads(|_| is_retired);
            let (mut job_count, mut reads) = (0, Vec::new());
            while let Some(job) = next_job {
                job_count += 1;
                (next_job, reads) = disk_reads.finish_job(Some(&chain), job.run());
            }
            assert_eq!((job_count, reads.len()), expected_counts);
            assert!(disk_reads.reads.is_empty());
        }
    }
}
