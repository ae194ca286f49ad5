//! The reasons that a recovery or an export is refused.

use kiroa_types::{HistoryId, NodeId};

/// Evidence that continuing may lose committed blocks. Only the operator can overrule it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    /// The selected chain lacks a committed version.
    #[error(
        "{node} knows that height {height} is committed, but the replicas that answer do not have \
         that block in every partition; they end at height {selected_height}"
    )]
    LostVersion {
        /// The node that knows the version.
        node: NodeId,
        /// The height of the version.
        height: u64,
        /// The height of the selected chain.
        selected_height: u64,
    },
    /// Equally recent logs have different outcomes, so nothing shows which one counted in a commit.
    #[error("block {0} may have committed, but replicas have logged different outcomes for it")]
    DisputedBlock(u64),
    /// A node neither answers nor refuses connections.
    #[error("{0} is not known to be stopped, and may know later blocks")]
    SilentNode(NodeId),
    /// Durable blocks may have been acknowledged, although no node knows their headers.
    #[error(
        "blocks up to height {durable_height} may have been acknowledged, but only height \
         {committed_height} is known to be committed"
    )]
    UndecidedBlocks {
        /// The highest height that is known to be committed.
        committed_height: u64,
        /// The highest height that is durable in every partition.
        durable_height: u64,
    },
    /// The replicas of this partition that answer may all lack committed blocks, even verified ones.
    #[error("the height of partition {0} is unknown: of its replicas, too few answer for a quorum")]
    NoQuorum(u16),
    /// The parents of a split are sealed, their children have no quorum, and this one has not answered.
    #[error(
        "{0} does not answer, and may have or still commit later blocks, because the split has sealed \
         its parent"
    )]
    AbsentChild(NodeId),
    /// A split is in progress, these children have not answered, and the first parent has no quorum.
    #[error(
        "the split may have taken effect: too few replicas of the first parent answer to rule that \
         out, and the later blocks would be on {}",
        Vec::from_iter(.0.iter().map(NodeId::to_string)).join(", ")
    )]
    UnknownLayout(Vec<NodeId>),
    /// A node runs a history that may have replaced the surveyed one.
    #[error("{node} runs history {history_id}, so this cluster.toml may be out of date")]
    OtherHistory {
        /// The node.
        node: NodeId,
        /// Its history.
        history_id: HistoryId,
    },
}

/// The reason that no version can be selected or installed, whatever loss the operator accepts.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// No replica of this partition has answered with a state.
    #[error("no replica of partition {0} answers with a state; start one, or restore a backup")]
    NoState(u16),
    /// A recovery of the surveyed history has been published.
    #[error(
        "{node} runs history {history_id}, which a recovery started after this cluster.toml was \
         written; use the current cluster.toml"
    )]
    ReplacedHistory {
        /// A node that has loaded the publication.
        node: NodeId,
        /// Its history.
        history_id: HistoryId,
    },
    /// More disks were restored than the partition tolerates, or two builds have diverged.
    #[error(
        "{node} and {other_node} have committed different blocks at height {height}; stop the \
         replicas that have the wrong one"
    )]
    ConflictingHeaders {
        /// The replica with the lower watermark.
        node: NodeId,
        /// The replica with the highest watermark.
        other_node: NodeId,
        /// A height at which they differ.
        height: u64,
    },
    /// A replica would have to undo committed blocks, and cannot.
    #[error(
        "{node} has committed height {committed_height}, but partition {partition} ends at height \
         {height}, and {node} cannot undo the blocks in between; start the partition's replicas that \
         have later blocks, or pass --exclude {node}, or give those blocks up with `kiroa snapshot \
         export --accept-data-loss` and restore that snapshot"
    )]
    StalePartition {
        /// The partition with the shortest log.
        partition: u16,
        /// The last height of the committed chain that it has.
        height: u64,
        /// The replica with the highest watermark.
        node: NodeId,
        /// That watermark.
        committed_height: u64,
    },
    /// The height precedes the base, or its header is damaged.
    #[error("no replica that answers has the header of height {0}")]
    MissingHeader(u64),
    /// The only replica with the selected version cannot write or hash it.
    #[error(
        "a log write of {0} does not finish or it cannot read a segment, and no peer has its blocks; restart or stop it"
    )]
    StalledLog(NodeId),
    /// The partitions' roots do not fold to the committed root of this height.
    #[error("the replicas' states at height {0} do not have the committed state root")]
    WrongRoot(u64),
}
