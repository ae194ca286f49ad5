//! Selects the failure that explains a timeout.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::api::ApiError;
use tokio::time::Instant;

use crate::ClientError;

/// Exceeds the time between two failed polls of one coordinator.
const MAX_AGE: Duration = Duration::from_secs(3);

struct Cause {
    /// `None` if the coordinator did not answer.
    refusal: Option<ApiError>,
    time: Instant,
    message: String,
}

impl Cause {
    /// A problem that a coordinator reports explains more than a coordinator that does not answer.
    fn get_rank(&self) -> u8 {
        match self.refusal {
            Some(ApiError::NotActive | ApiError::OtherHistory { .. }) => 0,
            None => 1,
            Some(_) => 2,
        }
    }

    fn is_other_history(&self) -> bool {
        matches!(self.refusal, Some(ApiError::OtherHistory { .. }))
    }
}

/// The last failure of each coordinator.
#[derive(Default)]
pub(crate) struct Causes(BTreeMap<u16, Cause>);

impl Causes {
    pub(crate) fn record_failure(&mut self, coordinator: u16, error: &ClientError) {
        let cause = Cause {
            refusal: match error {
                ClientError::Api(refusal) => Some(refusal.clone()),
                _ => None,
            },
            time: Instant::now(),
            message: error.to_string(),
        };
        self.0.retain(|_, older| older.time + MAX_AGE > cause.time);
        self.0.insert(coordinator, cause);
    }

    /// Returns whether each of `coordinators` has refused the client's history.
    pub(crate) fn have_other_history(&self, coordinators: &[u16]) -> bool {
        let has_refused = |index| self.0.get(index).is_some_and(Cause::is_other_history);
        coordinators.iter().all(has_refused)
    }

    /// Returns the refusal of the client's history, if no coordinator has recently answered otherwise.
    pub(crate) fn find_history_error(&self) -> Option<ApiError> {
        let is_answer = |it: &&Cause| it.refusal.is_some() && it.time.elapsed() < MAX_AGE;
        let mut answers = self.0.values().filter(is_answer);
        let refusal = answers.clone().next()?.refusal.clone();
        refusal.filter(|_| answers.all(Cause::is_other_history))
    }

    pub(crate) fn select_message(&self) -> Option<String> {
        let cause = self
            .0
            .values()
            .max_by_key(|cause| (cause.get_rank(), cause.time));
        cause.map(|cause| cause.message.clone())
    }
}
