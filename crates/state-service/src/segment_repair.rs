//! The requests for the records of the buckets that neither their file nor the memory can supply. The
//! tree verifies them once a segment has all.

use std::time::Duration;

use bytes::Bytes;
use kiroa_protocol::Timestamp;
use kiroa_storage::{Storage, TransferRequest};
use kiroa_trie::SegmentRange;
use kiroa_types::StateVersion;

use crate::deadlines::Deadlines;

/// Time after which an unanswered request goes to the next peer. Peers retain a version for seconds.
const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// Number of refusals of one version after which every peer is assumed to have pruned it.
const MAX_REFUSALS: u32 = 4;

/// A peer's records of one bucket or segment.
pub(crate) struct PeerRecords {
    pub(crate) range: SegmentRange,
    pub(crate) version: StateVersion,
    pub(crate) records: Bytes,
}

#[derive(Default)]
pub(crate) struct SegmentRepair {
    next_request_at: Timestamp,
    /// The version of the last request, while a segment is damaged.
    version: Option<StateVersion>,
    refusal_count: u32,
    received: Option<PeerRecords>,
    is_running: bool,
    repaired_count: u64,
}

impl SegmentRepair {
    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    pub(crate) fn repaired_count(&self) -> u64 {
        self.repaired_count
    }

    /// Returns whether no peer retains the committed version, so that only a later one can help.
    pub(crate) fn is_refused(&self) -> bool {
        self.refusal_count >= MAX_REFUSALS
    }

    /// Returns the request that is due, and the version that its recipient must hold.
    pub(crate) fn poll_request(
        &mut self,
        deadlines: &mut Deadlines,
        storage: &Storage,
    ) -> Option<(TransferRequest, StateVersion)> {
        let range = storage.list_lost_ranges().first().copied();
        let version = range.map(|_| storage.get_committed().header.version);
        if std::mem::replace(&mut self.version, version) != version {
            self.refusal_count = 0;
        }
        let (range, version) = range.zip(version)?;
        let is_idle = !self.is_running && self.received.is_none();
        (is_idle && deadlines.poll_deadline(self.next_request_at)).then(|| {
            self.next_request_at = deadlines.now() + REQUEST_INTERVAL;
            deadlines.poll_deadline(self.next_request_at);
            (TransferRequest::Range { range, version }, version)
        })
    }

    /// Takes a peer's answer, which has no `records` if the peer does not retain `version`.
    pub(crate) fn insert_answer(
        &mut self,
        range: SegmentRange,
        version: StateVersion,
        records: Option<Bytes>,
    ) {
        match records {
            Some(records) => {
                self.received = Some(PeerRecords {
                    range,
                    version,
                    records,
                })
            }
            None if self.version == Some(version) => self.refusal_count += 1,
            None => {}
        }
    }

    /// Returns the records for a job to verify and store.
    pub(crate) fn poll_job(&mut self) -> Option<PeerRecords> {
        let received = self.received.take_if(|_| !self.is_running)?;
        self.is_running = true;
        Some(received)
    }

    pub(crate) fn finish_job(&mut self, is_repaired: bool) {
        assert!(std::mem::take(&mut self.is_running), "no repair is running");
        if is_repaired {
            tracing::info!("restored a damaged range of a segment from a peer");
            self.repaired_count += 1;
            (self.next_request_at, self.refusal_count) = (Timestamp::ZERO, 0);
        }
    }
}
