//! The reads from files that one call needs. They happen between its attempts, without a lock.

use std::{ops::Range, sync::Arc};

use super::{PagedSegment, bucket_tree::Bucket};
use crate::{ReadCounts, SegmentFile, SegmentRead, SegmentReader, StoreError};

/// The reason that an attempt has no result.
#[derive(Debug)]
pub(crate) enum Stall {
    /// It requested buckets, and must be repeated once they are read.
    Pending,
    Failed(StoreError),
}

impl From<StoreError> for Stall {
    fn from(error: StoreError) -> Self {
        Self::Failed(error)
    }
}

/// The id of a segment, and an offset among its records.
type RunId = (u64, u32);

struct Request {
    file: Arc<dyn SegmentFile>,
    offset: u64,
    /// The part of [`BucketReads::buffer`] that receives the bytes.
    target: Range<usize>,
    error: Option<String>,
}

/// The bytes that the attempts of one call have requested. They stay until the call ends, so it
/// completes however little the cache holds.
#[derive(Default)]
pub(crate) struct BucketReads {
    /// Indexes of `requests`.
    runs: foldhash::HashMap<RunId, usize>,
    requests: Vec<Request>,
    /// The number of leading `requests` that were read.
    completed_count: usize,
    buffer: Vec<u8>,
}

impl BucketReads {
    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub(crate) fn count_requested_bytes(&self) -> usize {
        self.requests.last().map_or(0, |last| last.target.end)
    }

    /// Makes room for `request_count` requests in all.
    pub(super) fn reserve_requests(&mut self, request_count: usize) {
        let added_count = request_count.saturating_sub(self.requests.len());
        self.runs.reserve(added_count);
        self.requests.reserve(added_count);
    }

    /// Requests the records of `bucket`, unless an earlier call did.
    pub(super) fn request_bucket(&mut self, segment: &PagedSegment, bucket: &Bucket) {
        if bucket.length == 0 {
            return;
        }
        self.runs
            .entry((segment.id, bucket.offset))
            .or_insert_with(|| {
                let start = self.requests.last().map_or(0, |last| last.target.end);
                self.requests.push(Request {
                    file: segment.file.clone(),
                    offset: segment.header.locate_records().start as u64 + u64::from(bucket.offset),
                    target: start..start + bucket.length as usize,
                    error: None,
                });
                self.requests.len() - 1
            });
    }

    /// Ends the attempt if a request is not read yet.
    pub(super) fn check_completed(&self) -> Result<(), Stall> {
        match self.completed_count == self.requests.len() {
            true => Ok(()),
            false => Err(Stall::Pending),
        }
    }

    /// Returns the unverified bytes of `bucket`, which was requested and read.
    pub(super) fn get_bytes(
        &self,
        segment: &PagedSegment,
        bucket: &Bucket,
    ) -> Result<&[u8], StoreError> {
        if bucket.length == 0 {
            return Ok(&[]);
        }
        let request = &self.requests[self.runs[&(segment.id, bucket.offset)]];
        match &request.error {
            Some(error) => Err(segment.header.range().report_unreadable(error)),
            None => Ok(&self.buffer[request.target.clone()]),
        }
    }

    /// Reads the pending requests of all `lists` together, and calls `count_read` after each.
    pub(crate) fn complete_requests(
        lists: &mut [&mut Self],
        reader: &dyn SegmentReader,
        count_read: impl Fn(),
    ) -> ReadCounts {
        let (mut reads, mut targets) = (Vec::new(), Vec::new());
        for list in lists {
            let pending = &mut list.requests[list.completed_count..];
            assert!(!pending.is_empty(), "a pending attempt requested no bucket");
            list.completed_count += pending.len();
            let start = list.buffer.len();
            list.buffer.resize(pending[pending.len() - 1].target.end, 0);
            let mut rest = &mut list.buffer[start..];
            for request in pending {
                let bytes;
                (bytes, rest) = rest.split_at_mut(request.target.len());
                reads.push(SegmentRead {
                    file: &*request.file,
                    offset: request.offset,
                    length: bytes.len(),
                });
                targets.push((bytes, &mut request.error));
            }
        }
        reader.read_many(&reads, &mut |index, result| {
            count_read();
            match result {
                Ok(bytes) => targets[index].0.copy_from_slice(bytes),
                Err(error) => *targets[index].1 = Some(error.to_string()),
            }
        });
        ReadCounts {
            bucket_count: reads.len() as u64,
            byte_count: reads.iter().map(|read| read.length as u64).sum(),
            imported_count: 0,
        }
    }
}

/// Repeats `attempt`, with the reads that it requests, until it has a result.
pub(crate) fn complete_attempt<R>(
    reader: &dyn SegmentReader,
    mut attempt: impl FnMut(&mut BucketReads) -> Result<R, Stall>,
) -> Result<R, StoreError> {
    let mut reads = BucketReads::default();
    loop {
        match attempt(&mut reads) {
            Ok(result) => return Ok(result),
            Err(Stall::Failed(error)) => return Err(error),
            Err(Stall::Pending) => BucketReads::complete_requests(&mut [&mut reads], reader, || {}),
        };
    }
}
