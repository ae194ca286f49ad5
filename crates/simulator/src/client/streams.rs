//! The client's submission streams, and the check that no block follows a refused one.

use std::collections::BTreeMap;

use kiroa_protocol::{RequestId, api::ApiError};

use crate::{
    checker::ApiResult,
    report::{CheckResult, require},
};

#[derive(Default)]
struct Outcomes {
    first_refused: Option<RequestId>,
    last_committed: Option<RequestId>,
}

/// Request identifiers ascend in the order of submission.
#[derive(Default)]
pub(super) struct Streams {
    current: u64,
    /// The height of the last block of the current stream.
    last_height: Option<u64>,
    /// The stream of each unanswered submission.
    submissions: BTreeMap<RequestId, u64>,
    outcomes: BTreeMap<u64, Outcomes>,
}

impl Streams {
    pub(super) fn current(&self) -> u64 {
        self.current
    }

    /// Starts another stream, and returns the one that ends.
    pub(super) fn replace_stream(&mut self) -> u64 {
        self.current += 1;
        self.last_height = None;
        self.current - 1
    }

    pub(super) fn last_height(&self) -> Option<u64> {
        self.last_height
    }

    pub(super) fn record_submission(&mut self, id: RequestId, height: u64) {
        self.last_height = Some(height);
        self.submissions.insert(id, self.current);
    }

    pub(super) fn check_response(
        &mut self,
        id: RequestId,
        result: Option<&ApiResult>,
    ) -> CheckResult {
        let Some(stream) = self.submissions.remove(&id) else {
            return Ok(());
        };
        let outcomes = self.outcomes.entry(stream).or_default();
        match result {
            Some(Ok(_)) => outcomes.last_committed = outcomes.last_committed.max(Some(id)),
            // After any other error, the block may have been accepted.
            Some(Err(
                ApiError::ConflictingBlock { .. }
                | ApiError::HeightGap { .. }
                | ApiError::Busy { .. },
            )) => outcomes.first_refused = Some(outcomes.first_refused.unwrap_or(id).min(id)),
            _ => {}
        }
        if let (Some(refused), Some(committed)) = (outcomes.first_refused, outcomes.last_committed)
        {
            require!(
                committed < refused,
                "responses",
                "submission {committed} committed after submission {refused} of stream {stream} was refused"
            );
        }
        Ok(())
    }
}
