//! The replica's steps after a failed load: it repairs its files, or waits until it may give them up.

use std::sync::Arc;

use kiroa_protocol::{JobClass, Outbox};
use kiroa_storage::DamagedDirectory;

use super::{Event, Replica, actions::run_job};
use crate::{
    deadlines::Deadlines,
    error::Result,
    read_failure::{ReadFailure, Redundancy},
};

/// The result of inspecting the directory after a load that failed with `cause`.
pub(super) struct Inspection {
    cause: String,
    directory: Arc<DamagedDirectory>,
}

impl Replica {
    pub(super) fn finish_inspection(&mut self, Inspection { cause, directory }: Inspection) {
        let repair = self.slot.get_repair_mut();
        if let Some(repair) = repair.filter(|it| *it.cause() == cause && it.directory().is_none()) {
            let history_id = directory.get_history_id();
            repair.set_directory(directory);
            (self.catch_up).set_history_id(history_id.unwrap_or(self.stored_history_id));
            self.request_pass();
        }
    }

    /// Returns whether the directory is damaged, and no repair is in progress.
    pub(super) fn has_unrepaired_directory(&self) -> bool {
        (self.read_failure.as_ref()).is_some_and(ReadFailure::is_permanent)
            && self.slot.get_repair().is_some_and(|it| it.is_stalled())
    }

    pub(super) fn advance_read_failure(
        &mut self,
        deadlines: &mut Deadlines,
        outbox: &mut Outbox<Self>,
    ) -> Result {
        let Some(failure) = self.read_failure.take() else {
            return Ok(());
        };
        let cause = failure.describe_cause();
        if let Some(inspect) = self.slot.poll_inspection(&cause) {
            run_job(outbox, JobClass::Background, || {
                let directory = inspect().into();
                Event::Inspected(Inspection { cause, directory })
            });
        }
        let is_attached = self.is_attached();
        let repair = self.slot.get_repair_mut();
        let repair = repair.expect("an inspection begins a repair");
        if let Some(batch) = repair.poll_batch() {
            let load = self.slot.repair_directory(failure, batch);
            run_job(outbox, JobClass::Background, || Event::Loaded(load()));
            return Ok(());
        }
        for (request, target) in repair.poll_requests(deadlines) {
            self.catch_up.request_repair(request, target);
        }
        let survey = self.catch_up.advance_survey(deadlines);
        let redundancy = match is_attached {
            true => Redundancy::from_survey(survey),
            // A recovery may depend on these files, whatever states the peers have.
            false => Redundancy::None,
        };
        let redundancy = repair.restrict_redundancy(deadlines, redundancy);
        let mut failure = match repair.is_stalled() {
            true => failure.check_timeout(deadlines, survey, redundancy)?,
            false => failure,
        };
        if failure.poll_retry(deadlines, redundancy) {
            let load = self.slot.repeat_load(failure, redundancy);
            run_job(outbox, JobClass::Background, || Event::Loaded(load()));
        } else {
            self.read_failure = Some(failure);
        }
        Ok(())
    }
}
