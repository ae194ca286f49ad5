//! The committed versions that other nodes hold in memory, and those that the coordinators have
//! stored. They are the only evidence against an election or an admission on old disks.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{Timestamp, precedes_recovery};
use kiroa_types::{NodeId, StateVersion};

use crate::{
    replicas::{QuorumKind, Replica, Replicas},
    timeouts::{HEARTBEAT_INTERVAL, HEIGHT_REPORT_TIMEOUT},
};

impl QuorumKind {
    /// Returns whether a quorum of this kind must hold the version that `node` knows.
    fn is_bound_by(self, node: NodeId) -> bool {
        self >= Self::Initial || matches!(node, NodeId::Coordinator(_))
    }
}

/// A version that another node knows to be committed.
#[derive(Clone, Copy)]
pub(super) struct KnownVersion {
    pub(super) version: StateVersion,
    /// The first heartbeat sequence issued after it became known.
    pub(super) sequence: u64,
    /// The epoch of this coordinator when the node last reported it.
    pub(super) epoch: u64,
}

#[derive(Default)]
pub(super) struct KnownHeights {
    /// The shards and the other coordinators.
    members: BTreeSet<NodeId>,
    /// Only the answers to requests from this sequence on count.
    first_sequence: u64,
    /// When `first_sequence` last changed.
    started_at: Timestamp,
    /// The members that have given such an answer.
    answered: BTreeSet<NodeId>,
    /// The members that were reported as stopped since `started_at`.
    stopped: BTreeSet<NodeId>,
    /// An entry outlasts failed elections, because its node may become unreachable.
    versions: BTreeMap<NodeId, KnownVersion>,
    next_request_at: Timestamp,
    /// A version that each coordinator, including this one, saw committed before its start.
    stored_commits: BTreeMap<NodeId, StateVersion>,
}

impl KnownHeights {
    pub(super) fn set_members(&mut self, members: BTreeSet<NodeId>) {
        for node in self.members.difference(&members) {
            self.versions.remove(node);
            self.stored_commits.remove(node);
        }
        self.members = members;
    }

    /// Asks every member again, unless the requests already began at or after `sequence`.
    pub(super) fn start_requests(&mut self, now: Timestamp, sequence: u64) {
        if sequence > self.first_sequence {
            (self.first_sequence, self.started_at, self.next_request_at) = (sequence, now, now);
            self.answered.clear();
            self.stopped.clear();
        }
    }

    /// Returns the recipients of the due requests. A candidate repeats them to all members, so that
    /// the restart of a member withdraws its version.
    pub(super) fn poll_recipients(&mut self, now: Timestamp, is_electing: bool) -> Vec<NodeId> {
        if now < self.next_request_at {
            return Vec::new();
        }
        self.next_request_at = now + HEARTBEAT_INTERVAL;
        let members = self.members.iter().copied();
        Vec::from_iter(members.filter(|node| is_electing || !self.answered.contains(node)))
    }

    /// Records that `node` answered request `sequence`. Returns false if that request is outdated.
    pub(super) fn record_answer(&mut self, node: NodeId, sequence: u64) -> bool {
        let is_current = self.members.contains(&node) && sequence >= self.first_sequence;
        self.answered.extend(is_current.then_some(node));
        is_current
    }

    pub(super) fn record_stopped_nodes(&mut self, nodes: Vec<NodeId>) {
        (self.stopped).extend(nodes.iter().filter(|node| self.members.contains(node)));
    }

    pub(super) fn record_version(&mut self, node: NodeId, known: KnownVersion) {
        let previous = (self.versions.get(&node)).filter(|it| it.version == known.version);
        let sequence = previous.unwrap_or(&known).sequence;
        (self.versions).insert(node, KnownVersion { sequence, ..known });
    }

    pub(super) fn get_version(&self, node: NodeId) -> Option<StateVersion> {
        self.versions.get(&node).map(|known| known.version)
    }

    pub(super) fn record_stored_commit(&mut self, node: NodeId, version: Option<StateVersion>) {
        match version {
            Some(version) => self.stored_commits.insert(node, version),
            None => self.stored_commits.remove(&node),
        };
    }

    /// Forgets the versions from the elections up to `won_epoch`, whose leader has decided anew.
    pub(super) fn remove_versions_through(&mut self, won_epoch: u64) {
        self.versions.retain(|_, known| known.epoch > won_epoch);
    }

    /// Returns the members without whose answer a quorum of `kind` must not be used.
    ///
    /// Silence shows nothing, so the wait of an assumed quorum has no timeout. A complete one results
    /// from any restart, which must also succeed while the host of a coordinator is off.
    pub(super) fn list_awaited_nodes(&self, now: Timestamp, kind: QuorumKind) -> Vec<NodeId> {
        let is_waiting = match kind {
            QuorumKind::Verified => false,
            QuorumKind::Complete | QuorumKind::Initial => {
                now < self.started_at + HEIGHT_REPORT_TIMEOUT
            }
            QuorumKind::Assumed => true,
        };
        let silent = self.members.difference(&self.answered).copied();
        Vec::from_iter(
            silent.filter(|&it| is_waiting && kind.is_bound_by(it) && !self.stopped.contains(&it)),
        )
    }

    /// Iterates over the versions that a quorum of `kind` in `epoch` must hold, with their nodes.
    /// The stored commits count only if `has_unused_partition`, because a recovery may have given
    /// them up. Announcements from before the recovery of `latest_log_epoch` do not count.
    pub(super) fn iter_bounds(
        &self,
        (kind, has_unused_partition): (QuorumKind, bool),
        (replicas, epoch): (&Replicas, u64),
        latest_log_epoch: u64,
    ) -> impl Iterator<Item = (NodeId, KnownVersion)> {
        let list_announcements = move |replica: &Replica| {
            let status = replica.status().filter(|it| it.promised_epoch == epoch)?;
            // The watermark of a copy is not in this coordinator's history after a recovery.
            let copied = status.headers.last().filter(|_| status.log_epoch == 0);
            let versions = status
                .announced_version
                .filter(|&(leader_epoch, _)| !precedes_recovery(leader_epoch, latest_log_epoch))
                .map(|(_, version)| version)
                .into_iter()
                .chain(copied.map(|it| it.version));
            let (node, sequence) = (replica.node(), replica.promise_sequence());
            Some(versions.map(move |version| {
                (
                    node,
                    KnownVersion {
                        version,
                        sequence,
                        epoch,
                    },
                )
            }))
        };
        let entries = self.versions.iter().map(|(&node, &known)| (node, known));
        let stored = (self
            .stored_commits
            .iter()
            .filter(move |_| has_unused_partition))
        .map(move |(&node, &version)| {
            let known = KnownVersion {
                version,
                sequence: 0,
                epoch,
            };
            (node, known)
        });
        (entries.chain(replicas.iter().filter_map(list_announcements).flatten()))
            .chain(stored)
            .filter(move |&(node, _)| kind.is_bound_by(node))
    }
}
