//! The replica's steps of a clean stop.

use kiroa_protocol::{JobClass, Outbox, RequestId, Timestamp};
use kiroa_storage::StorageError;
use kiroa_trie::SegmentRange;
use kiroa_types::LayoutPhase;

use super::{Event, Replica, actions::run_job};
use crate::{deadlines::Deadlines, error::Result, queries::ReplicaResponse};

impl Replica {
    fn find_lost_range(&self) -> Option<SegmentRange> {
        let storage = self.slot.get_loaded()?.storage();
        let range = storage.list_lost_ranges().first().copied();
        range.or_else(|| storage.find_damaged_range())
    }

    pub(super) fn advance_stop(&mut self, deadlines: &mut Deadlines, outbox: &mut Outbox<Self>) {
        if !self.stop.is_requested() {
            return;
        }
        if self.stop.poll_repair(deadlines, self.find_lost_range()) {
            // The stop must not rely on answers from before the repair.
            return self.catch_up.end_survey();
        }
        let record = self.slot.get_verified_record();
        let record = record.filter(|it| it.phase != LayoutPhase::Pending);
        let survey = self.catch_up.advance_survey(deadlines);
        if let Some(id) = self
            .stop
            .poll_stop(deadlines, survey, record, self.identity.replica)
        {
            tracing::info!("stopping");
            let state = self.slot.get_consistent();
            let files = state.map(|state| (state.storage().clone(), state.chain().store().clone()));
            run_job(outbox, JobClass::Log, move || {
                Event::StopRecorded(
                    id,
                    files.map_or(Ok(()), |(storage, store)| storage.finish_repair(&store)),
                )
            });
        }
    }

    /// Answers the request `id`, unless the repair of the stop needs a peer that may still supply it.
    pub(super) fn finish_stop(
        &mut self,
        now: Timestamp,
        id: RequestId,
        result: Result<(), StorageError>,
        outbox: &mut Outbox<Self>,
    ) -> Result {
        if result.as_ref().is_err_and(StorageError::is_damage)
            && self.slot.has_peers()
            && let Some(range) = self.find_lost_range()
            && self.stop.resume_for_repair(now, id, range)
        {
            tracing::warn!(%range, "continuing until a peer has supplied a damaged range");
            self.request_pass();
            return Ok(());
        }
        result?;
        outbox.send_response(id, Ok(ReplicaResponse::Done));
        Ok(())
    }
}
