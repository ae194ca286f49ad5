//! The faults that a scenario can inject.

use std::time::Duration;

use kiroa_protocol::{Connection, JobClass, Message, Stage};
use kiroa_types::NodeId;

/// Selects nodes at the moment that a fault starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NodeSet {
    /// Every node.
    All,
    /// Every coordinator.
    Coordinators,
    /// Every shard.
    Shards,
    /// Every replica of every partition.
    Replicas,
    /// The coordinator that leads the highest epoch.
    ActiveCoordinator,
    /// The node that satisfied the [`Trigger`].
    TriggeringNode,
    /// The listed nodes.
    List(Vec<NodeId>),
    /// Every node outside the set.
    Complement(Box<NodeSet>),
}

impl From<NodeId> for NodeSet {
    fn from(node: NodeId) -> Self {
        Self::List(vec![node])
    }
}

impl<const N: usize> From<[NodeId; N]> for NodeSet {
    fn from(nodes: [NodeId; N]) -> Self {
        Self::List(nodes.into())
    }
}

impl NodeSet {
    /// The old process of a moved node has no name: only `All` and complements select it.
    pub(crate) fn contains_former_processes(&self) -> bool {
        match self {
            Self::All => true,
            Self::Complement(set) => !set.contains_former_processes(),
            _ => false,
        }
    }

    pub(crate) fn contains_node(
        &self,
        node: NodeId,
        active: NodeId,
        triggering: Option<NodeId>,
    ) -> bool {
        match self {
            Self::All => true,
            Self::Coordinators => matches!(node, NodeId::Coordinator(_)),
            Self::Shards => matches!(node, NodeId::Shard(_)),
            Self::Replicas => matches!(node, NodeId::State { .. }),
            Self::ActiveCoordinator => node == active,
            Self::TriggeringNode => Some(node) == triggering,
            Self::List(nodes) => nodes.contains(&node),
            Self::Complement(set) => !set.contains_node(node, active, triggering),
        }
    }
}

/// The event that starts a fault, once its `start` time has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// No further event.
    Time,
    /// A block reaches the stage on any node.
    Stage(Stage),
    /// A leader first sends a joint record.
    JointRecord,
    /// A leader first sends the final record of a change.
    FinalRecord,
    /// A leader pauses its commits for a split.
    SplitPause,
    /// A leader first sends the record that seals a layout.
    Seal,
    /// A coordinator first asks the replicas of a new layout for a promise.
    LayoutElection,
    /// A leader first sends a record under which a new layout commits.
    LayoutAdoption,
    /// A replica first reports that it is verified.
    Verification,
    /// A replica receives its first request to install a new history.
    Installation,
    /// A job of `class` changes a disk. The disk ignores all but its first `operation_count`
    /// operations, so the fault must crash the triggering node.
    DiskJob {
        /// The class of the job.
        class: JobClass,
        /// The number of disk operations that take effect.
        operation_count: u64,
    },
}

/// What a crash does to a replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOutcome {
    /// Unsynced writes stay readable and unsynced.
    Intact,
    /// Each unsynced sector and directory change is kept or lost.
    PowerLoss,
    /// The disk is empty.
    Wiped,
    /// The disk is an earlier copy of itself.
    Old,
    /// One bit is flipped.
    Corrupt,
    /// The disk is a copy of another state node's.
    Foreign,
}

/// An error that a disk returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskError {
    /// Every operation fails after this many more.
    Write(u64),
    /// The next fsync fails and discards the unsynced writes.
    Sync,
    /// The files can grow by this many more bytes.
    Full(u64),
}

/// Selects frames. A filter on the content applies between a frame's origin and destination, so no
/// relay avoids it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameFilter {
    /// Every frame.
    All,
    /// The frames of one connection.
    Connection(Connection),
    /// Session messages. Heartbeats, probes and acknowledgements still pass.
    DataPath,
    /// Heartbeats to replicas, and their statuses.
    Heartbeats,
    /// Catch-up messages.
    CatchUp,
    /// Session messages of one kind, such as `read_reply`.
    Kind(&'static str),
}

impl FrameFilter {
    pub(crate) fn is_end_to_end(self) -> bool {
        !matches!(self, Self::All | Self::Connection(_))
    }

    pub(crate) fn is_match(self, frame: &kiroa_protocol::Frame) -> bool {
        match (self, &frame.message) {
            (Self::All, _) | (Self::DataPath, Some(Message::Session(_))) => true,
            (Self::CatchUp, Some(Message::CatchUp(_))) => true,
            (Self::Heartbeats, Some(Message::ReplicaHeartbeat(_) | Message::ReplicaStatus(_))) => {
                true
            }
            (Self::Connection(connection), _) => frame.connection == connection,
            (Self::Kind(kind), Some(Message::Session(envelope))) => {
                envelope.inspect_content().1.get_kind() == kind
            }
            _ => false,
        }
    }
}

/// What happens to a selected frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameAction {
    /// It is lost.
    Drop,
    /// It arrives when the fault ends.
    Stall,
    /// It arrives normally, and again after the delay.
    Repeat(Duration),
    /// It arrives later by this much, in order.
    Delay(Duration),
    /// It passes a queue of this many bits a second, which each pair of nodes has to itself.
    LimitRate(u64),
}

/// A failure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// The nodes handle nothing until the fault ends.
    Pause,
    /// The nodes lose their memory and restart when the fault ends.
    Crash(DiskOutcome),
    /// The replicas stop cleanly, their disks are copied as by [`Self::CopyDisk`], and they restart
    /// when the fault ends. Other nodes crash.
    Stop,
    /// The nodes' disks return an error.
    DiskError(DiskError),
    /// The reads of some bytes of the replicas' segment files fail, until the fault or the process ends.
    FailSegmentReads,
    /// One bit of a segment file is flipped under each running replica.
    CorruptSegment,
    /// New jobs of the nodes wait until the fault ends; `None` selects every class.
    StallJobs(Option<JobClass>),
    /// Each node sends and receives at most this many bits a second, the client's traffic included.
    LimitRate(u64),
    /// The disk of each replica completes at most this many reads a second.
    LimitReadRate(u32),
    /// The nodes get one of this many time slices, so their jobs and their answers are slow.
    Starve(u32),
    /// Each job of this class takes that much longer, as a log write does with a slow fsync.
    DelayJobs(JobClass, Duration),
    /// The client's uploads to the nodes are lost.
    CutClient,
    /// The client's runs no longer leave its process, which is replaced when the fault ends. The
    /// selected nodes do not matter.
    CrashClient,
    /// Affects the frames between the nodes and `peers`.
    Link {
        /// The other end.
        peers: NodeSet,
        /// Whether frames from `peers` are affected.
        is_inbound: bool,
        /// Whether frames to `peers` are affected.
        is_outbound: bool,
        /// The affected frames.
        filter: FrameFilter,
        /// The effect.
        action: FrameAction,
    },
    /// The nodes receive a sample of their earlier frames again.
    ReplayFrames,
    /// The nodes receive well-formed messages that they do not expect.
    UnexpectedMessages,
    /// The nodes' disks are copied, for a later [`DiskOutcome::Old`].
    CopyDisk,
    /// The listed shards or coordinators are added, with any lower identifiers. They are absent until
    /// then. Each node loads the change at a random time within the fault's duration.
    Join,
    /// The shards or coordinators are removed, except for the last of a role. The change spreads as
    /// for [`Self::Join`].
    Leave,
    /// Every partition gets this many replicas, unless more are faulty than that tolerates. The
    /// highest indexes leave first. Nodes that are not selected get the change when the fault ends.
    SetReplicaCount(u16),
    /// The partitions are split, unless another change of the replicas is incomplete. The change spreads
    /// as for [`Self::SetReplicaCount`].
    Split,
    /// Every node gets a `cluster.toml` with ledger rules 2, once in a run. Each takes that schedule at
    /// its next start, or restarts just before the height. The selected nodes do not matter.
    ScheduleRules {
        /// The number of blocks between the highest one so far and the first of rules 2.
        block_count: u64,
    },
    /// Every partition gets a spare. The change spreads as for [`Self::SetReplicaCount`].
    AddSpares,
    /// The operator recovers the selected replicas into a new history, and accepts any loss. The
    /// fault's end interrupts that, or gives the history to the other nodes. The operator repeats an
    /// interrupted recovery after the phase.
    Recover,
    /// The one selected node moves. A replica is replaced by one with a new index. Any other node gets
    /// a new address and new credentials, while its old process keeps running. Until the fault ends,
    /// neither that process nor `stale_nodes` get the change.
    Move {
        /// The nodes that keep the previous `cluster.toml`.
        stale_nodes: NodeSet,
    },
}

impl FaultKind {
    /// Returns the fault that drops every frame to and from the nodes.
    pub fn isolate_nodes() -> Self {
        Self::affect_links(NodeSet::All, FrameFilter::All, FrameAction::Drop)
    }

    /// Returns the fault that applies `action` in both directions.
    pub fn affect_links(peers: NodeSet, filter: FrameFilter, action: FrameAction) -> Self {
        Self::Link {
            peers,
            is_inbound: true,
            is_outbound: true,
            filter,
            action,
        }
    }
}

/// A failure with its target and schedule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// The earliest start, from the start of the phase.
    pub start: Duration,
    /// The event that starts it.
    pub trigger: Trigger,
    /// The time until it ends. The end of the phase also ends it.
    pub duration: Duration,
    /// The affected nodes.
    pub nodes: NodeSet,
    /// The failure.
    pub kind: FaultKind,
}

impl Fault {
    /// A duration that only the end of the phase limits.
    pub const WHOLE_PHASE: Duration = Duration::from_secs(3600);

    /// Returns a fault with [`Trigger::Time`].
    pub fn new(
        start: Duration,
        duration: Duration,
        nodes: impl Into<NodeSet>,
        kind: FaultKind,
    ) -> Self {
        Self {
            start,
            trigger: Trigger::Time,
            duration,
            nodes: nodes.into(),
            kind,
        }
    }

    /// Replaces the trigger.
    #[must_use]
    pub fn with_trigger(self, trigger: Trigger) -> Self {
        Self { trigger, ..self }
    }
}
