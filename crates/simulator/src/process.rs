//! One interface over the endpoints of the three roles.

use std::any::Any;

use kiroa_protocol::{
    Effect, Endpoint, Frame, Generations, JobClass, Machine, Metrics, RequestId, Stage, Timestamp,
};
use kiroa_types::{NodeId, SessionId};

/// A request, response or completion of the role that the context implies.
pub(crate) type Payload = Box<dyn Any + Send>;

pub(crate) type ErasedJob = Box<dyn FnOnce() -> Payload + Send>;

/// An [`Effect`] without the role's types.
#[expect(
    clippy::large_enum_variant,
    reason = "the largest variant is the most frequent one"
)]
pub(crate) enum ErasedEffect {
    Transmit(NodeId, Frame),
    Run(JobClass, ErasedJob),
    Respond(RequestId, Payload),
    Trace(SessionId, Stage),
    Stop(String),
}

/// The methods of [`Endpoint`].
pub(crate) trait Process: Send {
    fn set_peers(&mut self, peers: &[NodeId]);
    fn set_generations(&mut self, generations: Generations);
    fn set_height_limit(&mut self, height: u64, cause: &str) -> bool;
    fn set_protocol_version(&mut self, protocol_version: u16);
    fn handle_membership(&mut self, now: Timestamp, members: kiroa_types::ClusterMembers);
    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId);
    fn handle_stolen_time(&mut self, now: Timestamp, percent: u16);
    fn handle_frame(&mut self, now: Timestamp, peer: NodeId, frame: Frame);
    fn handle_completion(&mut self, now: Timestamp, completion: Payload);
    fn handle_request(&mut self, now: Timestamp, id: RequestId, request: Payload);
    fn handle_timeout(&mut self, now: Timestamp);
    fn poll_timeout(&self) -> Option<Timestamp>;
    fn poll_effect(&mut self) -> Option<ErasedEffect>;
    fn collect_metrics(&self) -> Metrics;
}

pub(crate) fn unwrap_payload<T: 'static>(payload: Payload) -> T {
    *payload
        .downcast()
        .expect("a payload reaches only the role that it belongs to")
}

impl<M: Machine> Process for Endpoint<M> {
    fn set_peers(&mut self, peers: &[NodeId]) {
        Endpoint::set_peers(self, peers);
    }

    fn set_protocol_version(&mut self, protocol_version: u16) {
        Endpoint::set_protocol_version(self, protocol_version);
    }

    fn handle_stolen_time(&mut self, now: Timestamp, percent: u16) {
        Endpoint::handle_stolen_time(self, now, percent);
    }

    fn set_generations(&mut self, generations: Generations) {
        Endpoint::set_generations(self, generations);
    }

    fn set_height_limit(&mut self, height: u64, cause: &str) -> bool {
        Endpoint::set_height_limit(self, Some((height, cause.into())))
    }

    fn handle_membership(&mut self, now: Timestamp, members: kiroa_types::ClusterMembers) {
        Endpoint::handle_membership(self, now, members);
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        Endpoint::handle_disconnect(self, now, peer);
    }

    fn handle_frame(&mut self, now: Timestamp, peer: NodeId, frame: Frame) {
        Endpoint::handle_frame(self, now, peer, frame);
    }

    fn handle_completion(&mut self, now: Timestamp, completion: Payload) {
        Endpoint::handle_completion(self, now, unwrap_payload(completion));
    }

    fn handle_request(&mut self, now: Timestamp, id: RequestId, request: Payload) {
        Endpoint::handle_request(self, now, id, unwrap_payload(request));
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        Endpoint::handle_timeout(self, now);
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        Endpoint::poll_timeout(self)
    }

    fn poll_effect(&mut self) -> Option<ErasedEffect> {
        Some(match Endpoint::poll_effect(self)? {
            Effect::Transmit { peer, frame } => ErasedEffect::Transmit(peer, frame),
            Effect::Run { class, job } => {
                // Critical jobs run in any order here, and a fault of background jobs affects queries.
                let class = match class {
                    JobClass::Slice { .. } => JobClass::Critical,
                    JobClass::Query => JobClass::Background,
                    class => class,
                };
                ErasedEffect::Run(class, Box::new(|| Box::new(job())))
            }
            Effect::Respond { id, response } => ErasedEffect::Respond(id, Box::new(response)),
            Effect::Trace { session, stage } => ErasedEffect::Trace(session, stage),
            Effect::Stop(error) => ErasedEffect::Stop(error.to_string()),
        })
    }

    fn collect_metrics(&self) -> Metrics {
        Endpoint::collect_metrics(self)
    }
}
