//! Confirms a problem that needs an operator before it refuses a request.
//!
//! A status outlasts its process by up to a response window. A client does not retry such a refusal,
//! so it must not come from a replica that the operator replaced before the request.

use std::time::Duration;

use kiroa_protocol::{Outbox, RequestId, Timestamp, api::Request};

use super::Coordinator;

pub(super) struct DeferredRequest {
    id: RequestId,
    request: Request,
    arrived_at: Timestamp,
    /// The first heartbeat sequence issued after the request arrived.
    sequence: u64,
}

impl Coordinator {
    fn needs_operator(&self) -> bool {
        self.find_problem().is_some_and(|it| !it.is_retryable())
    }

    /// Handles `request`, or defers it until [`Self::resume_requests`].
    pub(super) fn admit_request(
        &mut self,
        id: RequestId,
        request: Request,
        outbox: &mut Outbox<Self>,
    ) {
        let is_notification = matches!(
            request,
            Request::ForwardRun { .. }
                | Request::TakeOver { .. }
                | Request::Stop
                | Request::ReportStopped { .. }
        );
        if is_notification || (self.deferred_requests.is_empty() && !self.needs_operator()) {
            return self.handle_request(id, request, Duration::ZERO, outbox);
        }
        self.deferred_requests.push_back(DeferredRequest {
            id,
            request,
            arrived_at: self.now,
            sequence: self.heartbeats.request_round(self.now),
        });
    }

    /// Handles the deferred requests in order, if the problem has ended, every recent status is
    /// newer than they are, or their `request_timeout` has passed. Returns whether it handled any.
    pub(super) fn resume_requests(&mut self, outbox: &mut Outbox<Self>) -> bool {
        if self.deferred_requests.is_empty() {
            return false;
        }
        let statuses = (self.replicas.iter()).filter_map(|it| it.get_recent_status(self.now));
        let min_sequence = (statuses.map(|status| status.heartbeat.sequence).min())
            .filter(|_| self.needs_operator())
            .unwrap_or(u64::MAX);
        let count = (self.deferred_requests).partition_point(|it| {
            it.sequence <= min_sequence || self.now >= it.arrived_at + self.options.request_timeout
        });
        for deferred in Vec::from_iter(self.deferred_requests.drain(..count)) {
            let deferral_time = self.now.saturating_sub(deferred.arrived_at);
            self.handle_request(deferred.id, deferred.request, deferral_time, outbox);
        }
        count > 0
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::{
        Build, Input, Machine, Message, ReplicaStatus, VotingStatus, api::ApiError,
    };

    use super::*;
    use crate::{
        CoordinatorOptions,
        test_support::{create_genesis, create_status, create_topology},
        timing::TIMING,
    };

    fn send_input(coordinator: &mut Coordinator, delay: Duration, input: Input<Coordinator>) {
        coordinator.handle_input(coordinator.now + delay, input, &mut Outbox::default());
    }

    fn answer_round(coordinator: &mut Coordinator, voting_status: VotingStatus) {
        let heartbeat = coordinator.heartbeats.issue_id(coordinator.now);
        for from in create_topology().list_state_nodes() {
            let message = Message::ReplicaStatus(Box::new(ReplicaStatus {
                heartbeat,
                sequence: heartbeat.sequence,
                voting_status,
                ..create_status(None)
            }));
            send_input(
                coordinator,
                Duration::ZERO,
                Input::Message { from, message },
            );
        }
    }

    #[test]
    fn deferred_request_is_answered_at_its_request_timeout() {
        let options = CoordinatorOptions {
            request_timeout: TIMING.response_timeout / 2,
            ..Default::default()
        };
        let build = Build::default();
        let coordinator =
            &mut Coordinator::new(create_topology(), 0, create_genesis(), 0, build, options);
        answer_round(coordinator, VotingStatus::Empty);
        for (id, request) in [(1, Request::GetStatus), (2, Request::Abandon { height: 1 })] {
            send_input(coordinator, Duration::ZERO, Input::Request { id, request });
        }
        for deferred_count in [2, 0] {
            send_input(coordinator, options.request_timeout / 2, Input::Timeout);
            assert_eq!(coordinator.deferred_requests.len(), deferred_count);
            assert_eq!(coordinator.requests.count_waiters(), 0);
        }
    }

    #[test]
    fn stale_partition_is_reported_only_from_statuses_that_follow_the_request() {
        let answers = [
            Some(VotingStatus::Empty),
            Some(VotingStatus::Unverified),
            None,
        ];
        for answer in answers {
            let (build, options) = (Build::default(), CoordinatorOptions::default());
            let coordinator =
                &mut Coordinator::new(create_topology(), 0, create_genesis(), 0, build, options);
            let is_stale = |coordinator: &Coordinator| {
                matches!(
                    coordinator.find_problem(),
                    Some(ApiError::StalePartition { .. })
                )
            };
            answer_round(coordinator, VotingStatus::Empty);
            assert!(is_stale(coordinator));
            let request = Request::GetStatus;
            send_input(
                coordinator,
                Duration::ZERO,
                Input::Request { id: 1, request },
            );
            assert_eq!(coordinator.deferred_requests.len(), 1);
            match answer {
                Some(voting_status) => answer_round(coordinator, voting_status),
                None => send_input(coordinator, 2 * TIMING.response_timeout, Input::Timeout),
            }
            assert!(coordinator.deferred_requests.is_empty());
            assert_eq!(is_stale(coordinator), answer == Some(VotingStatus::Empty));
        }
    }
}
