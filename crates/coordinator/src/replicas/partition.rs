//! The replicas of one partition, and the record that decides which of them count.

use std::time::Duration;

use kiroa_protocol::{PartitionReplicas, ReplicaStatus, Timestamp};
use kiroa_types::{
    MembershipRecord, NodeId, PartitionTarget, QuorumBasis, RecordPosition, VoterAnswer, VoterSet,
};

use super::{Replica, has_log, has_state};

/// Answers that are a quorum of the latest record among them.
pub(crate) struct Quorum<'a> {
    pub(crate) record: &'a MembershipRecord,
    pub(crate) basis: QuorumBasis,
}

pub(crate) struct Partition {
    index: u16,
    target: PartitionTarget,
    /// A leader's current record. Any other coordinator has the latest reported one.
    record: MembershipRecord,
    /// Whether only empty voters completed a majority for the predecessor of `record`.
    is_record_provisional: bool,
    /// The configured replicas: the members of `record`, and then the others, each by index.
    replicas: Vec<Replica>,
    member_count: usize,
    /// The origin of the partition's layout, if this coordinator has learned it during a split.
    origin: Option<RecordPosition>,
}

impl Partition {
    pub(super) fn new(index: u16, target: PartitionTarget) -> Self {
        let mut partition = Self {
            index,
            record: MembershipRecord::new(0, 0, target.set.clone()),
            target: target.clone(),
            is_record_provisional: false,
            replicas: Vec::new(),
            member_count: 0,
            origin: None,
        };
        partition.set_target(target);
        partition
    }

    pub(crate) fn index(&self) -> u16 {
        self.index
    }

    pub(crate) fn target(&self) -> &PartitionTarget {
        &self.target
    }

    pub(crate) fn record(&self) -> &MembershipRecord {
        &self.record
    }

    /// Returns every configured replica.
    pub(crate) fn replicas(&self) -> &[Replica] {
        &self.replicas
    }

    pub(super) fn replicas_mut(&mut self) -> &mut [Replica] {
        &mut self.replicas
    }

    /// Returns the configured voters and learners. A `cluster.toml` that is older than the record
    /// can lack some, so a claim about every member needs [`Self::find_member`].
    pub(crate) fn members(&self) -> &[Replica] {
        &self.replicas[..self.member_count]
    }

    /// Returns the first member of the record that `predicate` accepts. It receives `None` as the
    /// replica of a member that is not configured.
    pub(crate) fn find_member(
        &self,
        predicate: impl Fn(NodeId, Option<&Replica>) -> bool,
    ) -> Option<NodeId> {
        let partition = self.index;
        self.record.list_members().into_iter().find_map(|replica| {
            let node = NodeId::State { partition, replica };
            predicate(node, self.find_replica(replica)).then_some(node)
        })
    }

    pub(crate) fn iter_voters(&self) -> impl Iterator<Item = &Replica> {
        self.members()
            .iter()
            .filter(|it| self.record.is_voter(it.index()))
    }

    pub(crate) fn find_replica(&self, index: u16) -> Option<&Replica> {
        self.replicas.iter().find(|it| it.index() == index)
    }

    pub(super) fn set_target(&mut self, target: PartitionTarget) {
        self.replicas.retain(|it| target.contains(it.index()));
        for index in target.list_replicas() {
            if self.find_replica(index).is_none() {
                self.replicas.push(Replica::new(self.index, index));
            }
        }
        self.target = target;
        self.sort_replicas();
    }

    pub(super) fn set_origin(&mut self, origin: RecordPosition) {
        self.origin = Some(origin);
    }

    pub(super) fn origin(&self) -> Option<RecordPosition> {
        self.origin
    }

    /// Applies `record` to every later commit and quorum.
    pub(crate) fn set_record(&mut self, record: MembershipRecord) {
        (self.record, self.is_record_provisional) = (record, false);
        self.sort_replicas();
    }

    /// As [`Self::set_record`], for the successor of the leader's record.
    pub(crate) fn issue_record(&mut self, record: MembershipRecord) {
        let is_provisional = !self.is_record_durable();
        self.set_record(record);
        self.is_record_provisional = is_provisional;
    }

    /// Returns whether a verified majority of each set has synced the leader's record.
    pub(crate) fn is_record_durable(&self) -> bool {
        self.has_majority(|replica| replica.has_synced(&self.record))
    }

    /// Returns whether blocks may commit. A majority has then synced the record or its predecessor.
    pub(crate) fn is_record_applicable(&self) -> bool {
        !self.is_record_provisional || self.is_record_durable()
    }

    fn sort_replicas(&mut self) {
        let is_member = |replica: &Replica| self.record.is_member(replica.index());
        self.replicas.sort_by_key(|it| (!is_member(it), it.index()));
        self.member_count = self.replicas.partition_point(is_member);
    }

    /// Takes the record that an election at `now` would select. A later one that only silent
    /// replicas have may never have become durable.
    pub(super) fn follow_reported_record(&mut self, now: Timestamp) {
        let reported = self
            .find_latest_record(|it| it.get_recent_status(now))
            .or_else(|| self.find_latest_record(Replica::status));
        match reported {
            Some(record) if *record == self.record => {}
            Some(record) => self.set_record(record.clone()),
            None => self.set_record(MembershipRecord::new(0, 0, self.target.set.clone())),
        }
    }

    fn find_latest_record<'a>(
        &'a self,
        get_answer: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
    ) -> Option<&'a MembershipRecord> {
        let answers = self.replicas.iter().filter_map(get_answer);
        let records = answers.filter_map(|status| status.record.as_ref());
        records
            .filter(|record| record.is_electable(self.origin))
            .max_by_key(|record| record.get_position())
    }

    fn classify_quorum<'a>(
        &'a self,
        record: &MembershipRecord,
        get_status: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
    ) -> Option<QuorumBasis> {
        self.target.classify_quorum(record, |index| {
            let status = self.find_replica(index).and_then(&get_status);
            status.map_or(VoterAnswer::Silent, |it| {
                it.voting_status.to_answer(has_log(it), it.min_tolerance)
            })
        })
    }

    /// Returns the quorum that the answers form, if any. Every quorum of a replaced set reveals a
    /// later record, so only the latest one can have a quorum that counts (P3).
    pub(crate) fn find_quorum<'a>(
        &'a self,
        get_answer: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
    ) -> Option<Quorum<'a>> {
        let record = self.find_latest_record(&get_answer)?;
        let basis = self.classify_quorum(record, &get_answer)?;
        Some(Quorum { record, basis })
    }

    /// Returns the best basis of a quorum that has promised no epoch above `epoch`, in a round
    /// that began with heartbeat `min_sequence` or later.
    ///
    /// Only the incarnations that were known before a round count in it. They all ran at its start,
    /// so at most `tolerance` of them are faulty. Otherwise any number of disks could be restored
    /// during one slow round, a few at a time (P3).
    pub(super) fn find_confirming_quorum(
        &self,
        epoch: u64,
        min_sequence: u64,
    ) -> Option<QuorumBasis> {
        let classify_round = |sequence| {
            self.classify_quorum(&self.record, |replica| {
                let status = replica.get_confirmation(epoch, sequence);
                status.filter(|_| replica.first_sequence() <= sequence)
            })
        };
        let first_sequences = self.replicas.iter().map(Replica::first_sequence);
        let later_rounds = first_sequences.filter(|&sequence| sequence > min_sequence);
        let rounds = later_rounds.chain([min_sequence]);
        rounds.filter_map(classify_round).min()
    }

    /// Returns whether `is_counted` accepts a majority of each set of the record.
    pub(crate) fn has_majority(&self, is_counted: impl Fn(&Replica) -> bool) -> bool {
        self.record
            .has_majority(|voter| self.find_replica(voter).is_some_and(&is_counted))
    }

    /// Selects, from each set, the majority of its voters with the lowest keys. A voter without a
    /// key is left out.
    pub(crate) fn select_majorities<K: Ord>(
        &self,
        get_key: impl Fn(&Replica) -> Option<K>,
    ) -> impl Iterator<Item = (K, &Replica)> {
        self.record.list_sets().flat_map(move |set: &VoterSet| {
            let voters = set.voters.iter().filter_map(|&it| self.find_replica(it));
            let mut entries = Vec::from_iter(voters.filter_map(|it| Some((get_key(it)?, it))));
            entries.sort_by(|(left, _), (right, _)| left.cmp(right));
            entries.into_iter().take(set.get_majority_size())
        })
    }

    /// Returns the lowest latency that a majority does not exceed.
    pub(crate) fn find_majority_latency(
        &self,
        get_latency: impl Fn(&Replica) -> Duration,
    ) -> Duration {
        let entries = self.select_majorities(|it| Some(get_latency(it)));
        entries
            .map(|(latency, _)| latency)
            .max()
            .unwrap_or_default()
    }

    /// Returns the replicas with which shards exchange data. A learner that is silent or copies a
    /// snapshot cannot use outputs, which would only load the shards' links.
    pub(crate) fn list_output_recipients(&self, now: Timestamp) -> PartitionReplicas {
        let members = self.record.list_members().into_iter();
        let (voters, mut learners): (_, Vec<_>) = members.partition(|&it| self.record.is_voter(it));
        learners.retain(|&index| {
            let replica = self.find_replica(index);
            let status = replica.and_then(|it| it.get_recent_status(now));
            status.is_some_and(has_state)
        });
        PartitionReplicas { voters, learners }
    }
}
