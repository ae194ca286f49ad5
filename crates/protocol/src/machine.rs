//! The interface of the sans-I/O state machines.

use std::time::Duration;

use kiroa_types::{ClusterMembers, NodeId};
use serde::{Deserialize, Serialize};

use crate::{LiveAttempts, Message, Metrics};

/// Monotonic time since an origin that the driver chooses.
pub type Timestamp = Duration;

/// A removed node stays connected for this long after [`Input::Membership`], to finish its work.
pub const DRAIN_TIME: Duration = Duration::from_secs(2);

/// The time between two samples of [`Input::StolenTime`].
pub const STOLEN_TIME_INTERVAL: Duration = Duration::from_millis(500);

/// Pairs a client request with its single response. The driver assigns it.
pub type RequestId = u64;

/// The protocol logic of one role.
pub trait Machine: Send + Sized + 'static {
    /// A request from a client of this node.
    type Request: Send + 'static;
    /// The answer to a request.
    type Response: Send + 'static;
    /// The result of a [`Job`].
    type Completion: Send + 'static;

    /// Handles one input. It must not block; long work belongs in a job.
    fn handle_input(&mut self, now: Timestamp, input: Input<Self>, outbox: &mut Outbox<Self>);

    /// Returns when [`Input::Timeout`] is next due. A new machine returns zero in order to start.
    fn poll_timeout(&self) -> Option<Timestamp>;

    /// Returns whether this node can stand in for another of its role, so that an operator may stop
    /// that one. It is called after every input.
    fn is_ready(&self) -> bool {
        true
    }

    /// Returns the attempts that this node knows as live. Its links drop the waiting messages that
    /// these make [obsolete](Message::is_obsolete).
    fn get_live_attempts(&self) -> Option<&LiveAttempts> {
        None
    }

    /// Reports the current value of every metric.
    fn collect_metrics(&self, metrics: &mut Metrics);
}

/// An event for a [`Machine`].
#[expect(
    clippy::large_enum_variant,
    reason = "the largest variant is the most frequent one"
)]
pub enum Input<M: Machine> {
    /// A message from an authenticated node of this cluster, possibly this node itself. Delivery is
    /// unordered and at least once while both nodes stay up and reachable.
    Message {
        /// The sender.
        from: NodeId,
        /// The content, which is not validated beyond decoding.
        message: Message,
    },
    /// A job finished. Jobs finish in any order.
    Completion(M::Completion),
    /// A client request, which must get exactly one response.
    Request {
        /// The identifier to respond to.
        id: RequestId,
        /// The content.
        request: M::Request,
    },
    /// `peer` stopped answering both directly and through relays, or resumed on some route. Every
    /// peer starts as reachable.
    Reachability {
        /// The peer.
        peer: NodeId,
        /// The new state.
        is_reachable: bool,
    },
    /// The members in the node's `cluster.toml`, before any other input and after each change.
    Membership(ClusterMembers),
    /// How long the cores of a shard's virtual machine have recently waited for its host. It arrives
    /// once in [`STOLEN_TIME_INTERVAL`], or never.
    StolenTime {
        /// In percent of the time for which they ran.
        percent: u16,
    },
    /// The time from [`Machine::poll_timeout`] has passed.
    Timeout,
}

/// Selects the threads that run a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobClass {
    /// Computation on the serial path from one block to the next: planning, reads, execution,
    /// staging and hashing. It may use rayon.
    Critical,
    /// `Critical` work on one slice. It runs after other `Critical` work; lower heights run first.
    Slice {
        /// Height of the block.
        height: u64,
    },
    /// Signature verification. It yields the processor to `Critical` work; lower heights run first.
    Bulk {
        /// Height of the block.
        height: u64,
    },
    /// `Critical` work that waits for many reads of a disk. Lower heights run first.
    Disk {
        /// Height of the block.
        height: u64,
    },
    /// A blocking log append with its fsync.
    Log,
    /// Loading, checkpoints and catch-up. It may block and may use rayon.
    Background,
    /// A client's query, which no commit depends on. It may block and may use rayon.
    Query,
}

/// Work that runs outside the state machine.
pub type Job<M> = Box<dyn FnOnce() -> <M as Machine>::Completion + Send>;

/// A point in the life of a block, in pipeline order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The coordinator accepted the block.
    Received,
    /// The coordinator started an attempt.
    Dispatched,
    /// A shard received its slices.
    Assigned,
    /// A shard derived a slice's access sets.
    Summarized,
    /// The coordinator sent the programs.
    Planned,
    /// A shard received all base values of a slice.
    Prefetched,
    /// A shard verified a slice's signatures.
    Verified,
    /// A shard sent a slice's output.
    Executed,
    /// A replica received every contribution.
    Collected,
    /// A replica can serve reads at the new version.
    Staged,
    /// A replica computed its subtree root.
    Hashed,
    /// The coordinator made a proposal final.
    Finalized,
    /// A replica synced the log record.
    Logged,
    /// The coordinator committed the block.
    Committed,
}

pub(crate) enum Output<M: Machine> {
    Send(NodeId, Message),
    Effect(crate::Effect<M>),
}

/// Collects the outputs of one [`Machine::handle_input`] call.
pub struct Outbox<M: Machine> {
    pub(crate) outputs: Vec<Output<M>>,
    pub(crate) backlogs: crate::Backlogs,
    pub(crate) protocol_version: u16,
}

impl<M: Machine> Default for Outbox<M> {
    fn default() -> Self {
        Self {
            outputs: Vec::new(),
            backlogs: Default::default(),
            protocol_version: kiroa_types::PROTOCOL_VERSION,
        }
    }
}

impl<M: Machine> Outbox<M> {
    /// Returns the bulk data in transit, without the messages of this call.
    pub fn backlogs(&self) -> &crate::Backlogs {
        &self.backlogs
    }

    /// Returns the `protocol` of the node's `cluster.toml`, which never decreases. The machine must
    /// not send or store a form of a later version.
    pub fn get_protocol_version(&self) -> u16 {
        self.protocol_version
    }

    /// Sends `message` to `peer`.
    pub fn send_message(&mut self, peer: NodeId, message: impl Into<Message>) {
        self.outputs.push(Output::Send(peer, message.into()));
    }

    /// Returns the messages with their recipients, for a test that runs a machine without links.
    pub fn into_messages(self) -> impl Iterator<Item = (NodeId, Message)> {
        self.outputs.into_iter().filter_map(|output| match output {
            Output::Send(peer, message) => Some((peer, message)),
            Output::Effect(_) => None,
        })
    }

    /// Runs `job` and delivers its result as an [`Input::Completion`].
    pub fn run_job(
        &mut self,
        class: JobClass,
        job: impl FnOnce() -> M::Completion + Send + 'static,
    ) {
        self.push_effect(crate::Effect::Run {
            class,
            job: Box::new(job),
        });
    }

    /// Answers the request `id`.
    pub fn send_response(&mut self, id: RequestId, response: M::Response) {
        self.push_effect(crate::Effect::Respond { id, response });
    }

    /// Records that `session` reached `stage` on this node.
    pub fn record_stage(&mut self, session: kiroa_types::SessionId, stage: Stage) {
        self.push_effect(crate::Effect::Trace { session, stage });
    }

    /// Stops the node with `error`. No later input is handled.
    pub fn stop_node(&mut self, error: impl Into<Box<dyn std::error::Error + Send + Sync>>) {
        self.push_effect(crate::Effect::Stop(error.into()));
    }

    fn push_effect(&mut self, effect: crate::Effect<M>) {
        self.outputs.push(Output::Effect(effect));
    }
}
