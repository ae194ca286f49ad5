//! The committed versions that shards, coordinators and replicas remember. They are the only
//! evidence against a quorum with more old disks than the fault model permits.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::Timestamp;
use kiroa_types::{NodeId, StateVersion};

use crate::{replicas::QuorumBasis, timing::TIMING};

/// A version that `node` knows to be committed.
#[derive(Clone, Copy)]
pub(super) struct KnownVersion {
    pub(super) version: StateVersion,
    pub(super) node: NodeId,
    /// The first heartbeat sequence issued after it was reported.
    pub(super) sequence: u64,
}

#[derive(Default)]
pub(super) struct Witnesses {
    /// The shards and the other coordinators.
    members: BTreeSet<NodeId>,
    /// Only the answers to requests from this sequence on count.
    first_sequence: u64,
    /// For each member that a quorum awaits, the time since which one has. A new election or a
    /// restarted replica asks the members again, but gives a silent one no further time.
    awaited_since: BTreeMap<NodeId, Timestamp>,
    /// When a quorum last awaited any member.
    awaited_at: Timestamp,
    /// The members that have given such an answer.
    answered: BTreeSet<NodeId>,
    /// The members that were reported as stopped since `first_sequence` last changed.
    stopped: BTreeSet<NodeId>,
    /// A history never revokes a commit, so an entry stays until this coordinator has the version.
    versions: BTreeMap<StateVersion, KnownVersion>,
    next_request_at: Timestamp,
}

impl Witnesses {
    pub(super) fn set_members(&mut self, members: BTreeSet<NodeId>) {
        self.members = members;
    }

    /// Asks every member again, unless the requests already began at or after `sequence`.
    pub(super) fn start_requests(&mut self, now: Timestamp, sequence: u64) {
        if sequence > self.first_sequence {
            (self.first_sequence, self.next_request_at) = (sequence, now);
            self.answered.clear();
            self.stopped.clear();
        }
    }

    /// Returns the recipients of the due requests.
    pub(super) fn poll_recipients(&mut self, now: Timestamp) -> Vec<NodeId> {
        if now < self.next_request_at {
            return Vec::new();
        }
        self.next_request_at = now + TIMING.heartbeat_interval;
        Vec::from_iter(self.members.difference(&self.answered).copied())
    }

    /// Records that `node` answered request `sequence`. Returns false if that request is outdated.
    pub(super) fn record_answer(&mut self, node: NodeId, sequence: u64) -> bool {
        let is_current = self.members.contains(&node) && sequence >= self.first_sequence;
        self.awaited_since.remove(&node);
        self.answered.extend(is_current.then_some(node));
        is_current
    }

    pub(super) fn record_stopped_nodes(&mut self, mut nodes: Vec<NodeId>) {
        nodes.retain(|node| self.members.contains(node));
        self.stopped.extend(nodes);
    }

    pub(super) fn record_version(&mut self, known: KnownVersion) {
        self.versions.entry(known.version).or_insert(known);
    }

    pub(super) fn remove_versions(&mut self, is_committed: impl Fn(StateVersion) -> bool) {
        self.versions.retain(|&version, _| !is_committed(version));
    }

    /// Returns the highest known version that `is_contained` rejects.
    pub(super) fn find_missing_version(
        &self,
        is_contained: impl Fn(StateVersion) -> bool,
    ) -> Option<KnownVersion> {
        let mut versions = self.versions.values().copied();
        versions.rfind(|known| !is_contained(known.version))
    }

    /// Returns the members without whose answer a quorum with `basis` must not be used.
    ///
    /// Silence shows nothing, so the wait after a lost disk has no timeout. Unverified voters result
    /// from any restart, which must also succeed while the host of a member is off.
    /// The wait for the `silent_children` of a split always has one, since they may never have started.
    pub(super) fn poll_awaited_nodes(
        &mut self,
        now: Timestamp,
        basis: QuorumBasis,
        silent_children: &[NodeId],
    ) -> Vec<NodeId> {
        if basis == QuorumBasis::Verified {
            return Vec::new();
        }
        // A member may return together with the replicas, so only a recent wait for it counts.
        if now >= std::mem::replace(&mut self.awaited_at, now) + TIMING.height_report_timeout {
            self.awaited_since.clear();
        }
        let silent = self
            .members
            .difference(&self.answered)
            .chain(silent_children)
            .copied();
        Vec::from_iter(silent.filter(|node| {
            let since = *self.awaited_since.entry(*node).or_insert(now);
            !self.stopped.contains(node)
                && ((basis == QuorumBasis::Empty && self.members.contains(node))
                    || now < since + TIMING.height_report_timeout)
        }))
    }
}
