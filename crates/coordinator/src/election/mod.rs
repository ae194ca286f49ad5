//! Winning, holding and losing an epoch.

mod admissions;
mod ballot;
mod lease;
mod prefix;
mod witnesses;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use kiroa_protocol::{
    AdoptedBuild, Backoff, LEADER_LEASE, ReplicaStatus, Timestamp, VotingStatus, api::ApiError,
    compute_next_epoch, get_epoch_owner,
};
use kiroa_types::{BuildId, ClusterMembers, MembershipRecord, NodeId, SessionId, StateVersion};

pub(crate) use self::admissions::Admissions;
use self::{
    ballot::Ballot,
    lease::{LeaderView, Lease},
    prefix::{
        Logs, contains_version, describe_missing_version, find_committed_roots,
        list_adopted_builds, list_best_log_epochs, select_prefix,
    },
    witnesses::{KnownVersion, Witnesses},
};
use crate::{
    commits::Commits,
    heartbeats::Heartbeats,
    replicas::{
        Partition, QuorumBasis, Replica, Replicas, get_watermark, has_state, holds_version,
    },
    timing::TIMING,
};

enum Role {
    /// Probing the replicas.
    Standby,
    /// Collecting promises. `refusal` is the reason that a quorum's logs were unacceptable.
    Electing {
        quorum_since: Option<Timestamp>,
        refusal: Option<ApiError>,
    },
    /// Waiting for a majority to hold `start`. `prefix` has its uncommitted sessions.
    Adopting {
        start: StateVersion,
        prefix: VecDeque<(SessionId, BuildId)>,
        since: Timestamp,
    },
    /// Taking blocks.
    Active { start: StateVersion },
}

/// What a shard or another coordinator knows of the chain.
pub(crate) struct WitnessReport {
    pub(crate) node: NodeId,
    /// The sequence of the request.
    pub(crate) sequence: u64,
    /// The highest epoch that the node has seen.
    pub(crate) epoch: u64,
    /// Whether a shard has a revision of that epoch which this process did not publish.
    pub(crate) is_revision_unknown: bool,
    /// Versions that the node knows to be committed.
    pub(crate) versions: Vec<StateVersion>,
}

/// The other components, as an election step needs them.
pub(crate) struct ElectionContext<'a> {
    pub(crate) now: Timestamp,
    /// The time by which the load extends a wait that blames another node.
    pub(crate) margin: Duration,
    /// The time that this node's exchanges with the shards and replicas take.
    pub(crate) latency: Duration,
    /// Whether this standby has lost the leader together with a replica of every partition.
    pub(crate) is_leader_zone_lost: bool,
    pub(crate) replicas: &'a mut Replicas,
    /// During a split, the replicas of the next layout.
    pub(crate) children: Option<&'a Replicas>,
    pub(crate) heartbeats: &'a mut Heartbeats,
    pub(crate) commits: &'a mut Commits,
}

pub(crate) struct Election {
    id: u16,
    incarnation: u64,
    role: Role,
    /// The highest epoch seen; this coordinator's own unless it is a standby.
    epoch: u64,
    /// The first heartbeat sequence issued after a status showed `epoch`. Answers to earlier ones
    /// may describe the previous leader.
    epoch_sequence: u64,
    /// Whether another process of this coordinator may be leading `epoch`, as after a move.
    has_rival_process: bool,
    lease: Lease,
    unreachable_coordinators: BTreeSet<NodeId>,
    admissions: Admissions,
    /// The replicas whose logs elections leave out, because peers could not fetch their end.
    excluded: BTreeSet<NodeId>,
    /// The `log_epoch` of each partition's best log in the election of `epoch`.
    best_log_epochs: Vec<u64>,
    witnesses: Witnesses,
    /// The partition whose quorum the last step could not use, and the nodes that must answer first.
    awaited: Option<(u16, Vec<NodeId>)>,
    adoption_backoff: Backoff,
    /// The committed height at the last adoption.
    adoption_height: u64,
    election_count: u64,
}

/// Iterates over the watermark in `status`, and the last commit that a leader has announced.
fn iter_known_versions(status: &ReplicaStatus) -> impl Iterator<Item = StateVersion> {
    let watermark = status.headers.last().map(|header| header.version);
    (watermark.into_iter()).chain(status.announced_version.map(|(_, version)| version))
}

impl Election {
    pub(crate) fn new(id: u16, incarnation: u64) -> Self {
        Self {
            id,
            incarnation,
            role: Role::Standby,
            epoch: 0,
            epoch_sequence: 0,
            has_rival_process: false,
            lease: Lease::new(incarnation),
            unreachable_coordinators: BTreeSet::new(),
            admissions: Admissions::default(),
            excluded: BTreeSet::new(),
            best_log_epochs: Vec::new(),
            witnesses: Witnesses::default(),
            awaited: None,
            adoption_backoff: Backoff::new(incarnation),
            adoption_height: 0,
            election_count: 0,
        }
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.epoch
    }

    pub(crate) fn election_count(&self) -> u64 {
        self.election_count
    }

    pub(crate) fn is_active(&self) -> bool {
        matches!(self.role, Role::Active { .. })
    }

    pub(crate) fn is_standby(&self) -> bool {
        matches!(self.role, Role::Standby)
    }

    pub(crate) fn is_candidate(&self) -> bool {
        matches!(self.role, Role::Electing { .. })
    }

    /// Returns whether the highest epoch seen is this coordinator's.
    pub(crate) fn is_epoch_owner(&self) -> bool {
        get_epoch_owner(self.epoch) == NodeId::Coordinator(self.id)
    }

    /// Returns [`kiroa_protocol::Leadership::best_log_epoch`]. This coordinator must lead.
    pub(crate) fn get_best_log_epoch(&self, partition: u16) -> u64 {
        self.best_log_epochs[usize::from(partition)]
    }

    /// Returns the last version that this coordinator adopted, if it leads.
    pub(crate) fn get_start(&self) -> Option<StateVersion> {
        match self.role {
            Role::Adopting { start, .. } | Role::Active { start } => Some(start),
            Role::Standby | Role::Electing { .. } => None,
        }
    }

    pub(crate) fn admissions(&self) -> &Admissions {
        &self.admissions
    }

    /// Returns whether this coordinator won `epoch`.
    pub(crate) fn is_leading(&self) -> bool {
        matches!(self.role, Role::Adopting { .. } | Role::Active { .. })
    }

    pub(crate) fn is_lease_withheld(&self) -> bool {
        self.lease.is_withheld()
    }

    /// Returns why the logs of the current quorum are unacceptable.
    pub(crate) fn get_refusal(&self) -> Option<&ApiError> {
        match &self.role {
            Role::Electing { refusal, .. } => refusal.as_ref(),
            _ => None,
        }
    }

    /// Returns the builds that a replica of `partition` must log before it follows this epoch.
    pub(crate) fn list_adopted_builds(&self, partition: &Partition) -> Vec<AdoptedBuild> {
        let Role::Adopting { prefix, .. } = &self.role else {
            return Vec::new();
        };
        let best_log_epoch = self.get_best_log_epoch(partition.index());
        list_adopted_builds(prefix.iter(), partition.members(), best_log_epoch)
    }

    /// Steps down if `status` shows a later epoch, or a commit that this leader does not know.
    ///
    /// A candidate also steps down if its own epoch was promised to another process of this
    /// coordinator, or to an unknown one. It thus counts no promise twice, and one process leads an
    /// epoch (P3).
    pub(crate) fn observe_status(
        &mut self,
        status: &ReplicaStatus,
        committed_height: u64,
        next_sequence: u64,
    ) {
        let is_ahead = has_state(status) && get_watermark(status) > committed_height;
        let is_epoch_shared = self.is_candidate()
            && status.promised_epoch == self.epoch
            && status.promise_incarnation != Some(self.incarnation);
        let is_superseded = status.promised_epoch > self.epoch || is_epoch_shared;
        if is_superseded {
            // An epoch that precedes this process's first election is that of its predecessor.
            self.has_rival_process = self.election_count > 0
                && (status.promise_incarnation).is_some_and(|it| it != self.incarnation);
        }
        if is_superseded || (self.is_leading() && is_ahead) {
            self.epoch = self.epoch.max(status.promised_epoch);
            self.epoch_sequence = next_sequence;
            self.step_down(committed_height);
        }
    }

    /// Records a `version` that an earlier process of this coordinator saw committed.
    pub(crate) fn record_stored_commit(&mut self, version: StateVersion) {
        self.witnesses.record_version(KnownVersion {
            version,
            node: NodeId::Coordinator(self.id),
            sequence: 0,
        });
    }

    /// Returns `committed`, or a higher version that some node has reported as committed.
    pub(crate) fn find_known_version(&self, committed: StateVersion) -> StateVersion {
        let is_reached = |version: StateVersion| version.height <= committed.height;
        let known = self.witnesses.find_missing_version(is_reached);
        known.map_or(committed, |known| known.version)
    }

    pub(crate) fn set_members(&mut self, members: &ClusterMembers) {
        let is_witness = |node: &NodeId| {
            !matches!(node, NodeId::State { .. }) && *node != NodeId::Coordinator(self.id)
        };
        self.witnesses
            .set_members(members.list_nodes().filter(is_witness).collect());
    }

    /// Returns the nodes to which a [`kiroa_protocol::Message::HeightRequest`] is due.
    pub(crate) fn poll_height_recipients(&mut self, now: Timestamp) -> Vec<NodeId> {
        match self.role {
            Role::Standby => Vec::new(),
            _ => self.witnesses.poll_recipients(now),
        }
    }

    /// Steps down if `report` has a committed version that this leader lacks, or if a shard follows
    /// an epoch that makes it ignore this one, as after a restore of every replica from old copies.
    pub(crate) fn observe_report(&mut self, report: WitnessReport, context: &ElectionContext<'_>) {
        let node = report.node;
        if self.is_standby() || !self.witnesses.record_answer(node, report.sequence) {
            return;
        }
        let history = context.commits.history();
        let sequence = context.heartbeats.get_next_sequence();
        let mut missing_versions = report.versions;
        missing_versions.retain(|&version| match &self.role {
            Role::Adopting { prefix, .. } => !contains_version(history, prefix, version),
            _ => !contains_version(history, [], version),
        });
        // No leader commits a disputed block, whether or not an earlier one has.
        missing_versions.retain(|it| !context.commits.divergence().blocks_height(it.height));
        let is_ignored = matches!(node, NodeId::Shard(_))
            && (report.epoch, report.is_revision_unknown) > (self.epoch, false);
        if is_ignored || (self.is_leading() && !missing_versions.is_empty()) {
            (self.epoch, self.epoch_sequence) = (report.epoch.max(self.epoch), sequence);
            self.step_down(history.committed_height());
        }
        for version in missing_versions {
            self.witnesses.record_version(KnownVersion {
                version,
                node,
                sequence,
            });
        }
    }

    /// As [`Self::observe_status`], for a child of a split. It may have a commit that an election
    /// still has to adopt, so only an active leader must know all of its commits.
    pub(crate) fn observe_child_status(
        &mut self,
        status: &ReplicaStatus,
        committed_height: u64,
        next_sequence: u64,
    ) {
        self.observe_status(status, u64::MAX, next_sequence);
        if self.is_active() && iter_known_versions(status).any(|it| it.height > committed_height) {
            self.epoch_sequence = next_sequence;
            self.step_down(committed_height);
        }
    }

    /// Records the commits that `children` know. Lists those that have not answered since `sequence`.
    fn record_child_versions(
        &mut self,
        context: &ElectionContext<'_>,
        sequence: u64,
    ) -> Vec<NodeId> {
        // After a seal, the children may have commits of their own.
        let children = (context.children).filter(|_| context.replicas.find_successor().is_none());
        let mut silent_children = Vec::new();
        for child in children.into_iter().flat_map(Replicas::iter) {
            let status = child.get_status_since(sequence);
            if status.is_none_or(|it| it.voting_status == VotingStatus::Loading) {
                silent_children.push(child.node());
            }
            for version in child.status().into_iter().flat_map(iter_known_versions) {
                self.witnesses.record_version(KnownVersion {
                    version,
                    node: child.node(),
                    sequence: context.heartbeats.get_next_sequence(),
                });
            }
        }
        silent_children
    }

    /// Ends the current wait for the answers of `nodes`.
    pub(crate) fn record_stopped_nodes(&mut self, nodes: Vec<NodeId>) {
        self.witnesses.record_stopped_nodes(nodes);
    }

    /// Returns [`kiroa_protocol::api::ClusterStatus::awaited_nodes`].
    pub(crate) fn list_awaited_nodes(&self) -> Vec<NodeId> {
        self.awaited.clone().unwrap_or_default().1
    }

    /// Returns the problem of a quorum that waits for the answers of other nodes.
    pub(crate) fn describe_wait(&self) -> Option<ApiError> {
        let (partition, nodes) = self.awaited.as_ref()?;
        let names = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
        Some(ApiError::PartitionUnavailable {
            partition: *partition,
            detail: format!(
                "its disks are not verified, and {names} may know later blocks but did not answer; restart those nodes or run `kiroa recover`"
            ),
        })
    }

    /// Returns whether every node that could contradict a quorum of `partition` with `basis` has
    /// answered a request from `sequence` on. Asks them if necessary.
    fn poll_witnesses(
        &mut self,
        now: Timestamp,
        partition: u16,
        basis: QuorumBasis,
        sequence: u64,
        silent_children: &[NodeId],
    ) -> bool {
        if basis != QuorumBasis::Verified {
            self.witnesses.start_requests(now, sequence);
        }
        let nodes = self
            .witnesses
            .poll_awaited_nodes(now, basis, silent_children);
        if nodes.is_empty() {
            return true;
        }
        self.awaited = Some((partition, nodes));
        false
    }

    pub(crate) fn record_reachability(&mut self, coordinator: NodeId, is_reachable: bool) {
        match is_reachable {
            true => self.unreachable_coordinators.remove(&coordinator),
            false => self.unreachable_coordinators.insert(coordinator),
        };
    }

    /// Records that a client has lost the leader of `epoch`.
    pub(crate) fn record_client_report(&mut self, now: Timestamp, epoch: u64) {
        self.lease.record_client_report(now, epoch);
    }

    /// Records that the leader of `epoch` asks this standby to take over.
    pub(crate) fn record_handover_request(&mut self, now: Timestamp, epoch: u64) {
        self.lease.record_handover_request(now, epoch);
    }

    pub(crate) fn list_other_coordinators(&self, members: &ClusterMembers) -> Vec<NodeId> {
        let ids = members.coordinators.iter().filter(|&&id| id != self.id);
        ids.copied().map(NodeId::Coordinator).collect()
    }

    /// Withholds the lease while this leader `is_impaired`.
    pub(crate) fn update_lease(&mut self, context: &mut ElectionContext<'_>, is_impaired: bool) {
        let height = context.commits.history().committed_height();
        if self
            .lease
            .update_renewal(context.now, context.margin, height, is_impaired)
        {
            let is_withheld = self.lease.is_withheld();
            tracing::warn!(is_withheld, "changing the renewal of the lease");
            context.heartbeats.request_round(context.now);
        }
    }

    /// Records the `latency` that this coordinator reports to the replicas.
    pub(crate) fn record_latency(&mut self, now: Timestamp, latency: Duration) {
        if !self.is_standby() {
            self.lease.record_latency(now, latency);
        }
    }

    /// Returns the latency that a majority of some partition reports for the leader.
    pub(crate) fn find_leader_latency(&self, now: Timestamp, replicas: &Replicas) -> Duration {
        let get_latency = |replica: &Replica| {
            (self.get_current_status(now, replica)).map_or(Duration::ZERO, |it| it.leader_latency)
        };
        let latencies = replicas
            .iter_partitions()
            .map(|it| it.find_majority_latency(get_latency));
        latencies.max().unwrap_or_default()
    }

    /// Returns the status of a responsive `replica` if it describes the current leader.
    fn get_current_status<'a>(
        &self,
        now: Timestamp,
        replica: &'a Replica,
    ) -> Option<&'a ReplicaStatus> {
        (replica.get_recent_status(now)).filter(|it| it.heartbeat.sequence >= self.epoch_sequence)
    }

    /// Ends the epoch in order to lead the next. That is no failed handover: its backoff would keep
    /// a leader whose own faults end its epochs from ever giving up its lease.
    pub(crate) fn repeat_election(&mut self, committed_height: u64) {
        match self.lease.is_withheld() {
            true => self.step_down(committed_height),
            false => self.role = Role::Standby,
        }
    }

    /// Stops taking blocks and reads, and awaits the record that this active leader has just sealed.
    pub(crate) fn await_seal(&mut self, now: Timestamp) {
        let Role::Active { start } = self.role else {
            panic!("only an active leader issues a record");
        };
        self.role = Role::Adopting {
            start,
            prefix: VecDeque::new(),
            since: now,
        };
    }

    /// Ends any election or epoch, because another layout has replaced the replicas.
    pub(crate) fn leave_layout(&mut self) {
        self.role = Role::Standby;
        self.excluded.clear();
    }

    /// Becomes a standby. The owner of the highest epoch then starts the next election at once.
    fn step_down(&mut self, committed_height: u64) {
        // A candidate that lost a tie has not failed to lead, so it must not wait as long next time.
        if self.is_leading() {
            self.lease.release(committed_height);
        }
        if !self.is_standby() {
            tracing::warn!(epoch = self.epoch, "stepping down");
            self.role = Role::Standby;
        }
    }

    /// Takes the next step of the current role, and returns the sessions that it committed.
    pub(crate) fn advance(&mut self, context: &mut ElectionContext<'_>) -> Vec<SessionId> {
        self.awaited = None;
        if !self.is_leading() {
            context.replicas.follow_reported_records(context.now);
        }
        match self.role {
            _ if context.commits.history_conflict().is_some() => {}
            Role::Standby => self.start_due_election(context),
            Role::Electing { quorum_since, .. } => self.count_promises(context, quorum_since),
            Role::Adopting { .. } => {
                self.admit_replicas(context);
                return self.count_adoptions(context);
            }
            Role::Active { .. } => self.admit_replicas(context),
        }
        Vec::new()
    }

    /// A coordinator that cannot win, or whose rival is healthy, must not raise the epoch.
    fn start_due_election(&mut self, context: &mut ElectionContext<'_>) {
        let (now, replicas) = (context.now, &*context.replicas);
        let reports_silence = |replica: &Replica| {
            self.get_current_status(now, replica).is_some_and(|status| {
                status.voting_status != VotingStatus::Loading && status.is_leader_silent
            })
        };
        let leader = LeaderView {
            epoch: self.epoch,
            committed_height: context.commits.history().committed_height(),
            silences: Vec::from_iter(
                replicas
                    .iter_partitions()
                    .map(|it| it.has_majority(reports_silence)),
            ),
            // A standby that lacks a voter would be a worse leader than a slow one.
            latency: self.find_leader_latency(now, replicas) * u32::from(!replicas.is_outdated()),
            is_zone_lost: context.is_leader_zone_lost,
            has_majorities: replicas.has_all_majorities(Replica::is_reachable),
            is_unreachable: self
                .unreachable_coordinators
                .contains(&get_epoch_owner(self.epoch)),
        };
        let is_own_epoch = self.is_epoch_owner() && !self.has_rival_process;
        let cause = self
            .lease
            .find_takeover_cause(now, context.margin, context.latency, &leader);
        // A standby acts only in its rounds, and would otherwise miss the timeout by up to one.
        if self.lease.is_leader_slow() {
            context
                .heartbeats
                .schedule_round(now + TIMING.answer_timeout);
        }
        let cause = cause.or(is_own_epoch.then_some("this coordinator led the last epoch"));
        let has_quorum = |partition: &Partition| {
            let quorum = partition.find_quorum(|replica| replica.get_recent_status(now));
            quorum.is_some()
        };
        // An epoch of a sealed layout can only lead to an election in the next one.
        let can_lead = replicas.find_successor().is_none() || context.children.is_some();
        if let Some(cause) = cause
            && can_lead
            && replicas.iter_partitions().all(has_quorum)
            && let Some(epoch) = compute_next_epoch(self.epoch, self.id)
        {
            tracing::info!(epoch, cause, leader_latency = ?leader.latency, latency = ?context.latency, margin = ?context.margin, "starting an election");
            (self.epoch, self.has_rival_process) = (epoch, false);
            self.lease.acquire(leader.committed_height);
            self.wait_for_promises(None, None);
            self.election_count += 1;
            let history = context.commits.history();
            self.witnesses
                .remove_versions(|version| contains_version(history, [], version));
            self.witnesses
                .start_requests(now, context.heartbeats.get_next_sequence());
            context.heartbeats.schedule_round(now);
        }
    }

    fn wait_for_promises(&mut self, quorum_since: Option<Timestamp>, refusal: Option<ApiError>) {
        self.role = Role::Electing {
            quorum_since,
            refusal,
        };
    }

    fn get_promise<'a>(&self, now: Timestamp, replica: &'a Replica) -> Option<&'a ReplicaStatus> {
        (replica.get_recent_status(now)).filter(|status| status.promised_epoch == self.epoch)
    }

    /// Returns the first sequence of the round that follows every promise, and starts that round.
    ///
    /// Between two promises, the replica that gave the first can lose it with its disk, and the
    /// deposed leader can admit it again. So a promise counts only once the same incarnation has
    /// repeated it in this round, which shows that the whole quorum held the epoch at one time (P3).
    fn request_confirmation(&self, context: &mut ElectionContext<'_>) -> u64 {
        let promisers = (context.replicas.iter())
            .filter(|replica| self.get_promise(context.now, replica).is_some());
        let sequence = promisers.map(Replica::promise_sequence).max();
        if sequence == Some(context.heartbeats.get_next_sequence()) {
            context.heartbeats.request_round(context.now);
        }
        sequence.unwrap_or(0)
    }

    fn count_promises(
        &mut self,
        context: &mut ElectionContext<'_>,
        quorum_since: Option<Timestamp>,
    ) {
        let was_refused = self.get_refusal().is_some();
        let Some(records) = self.decide_election(context, quorum_since) else {
            if let Some(refusal) = self.get_refusal().filter(|_| !was_refused) {
                tracing::error!(%refusal, "refusing the logs of the quorum");
            }
            return;
        };
        for (partition, record) in context.replicas.partitions_mut().iter_mut().zip(records) {
            partition.set_record(record);
        }
        context.heartbeats.schedule_round(context.now);
    }

    /// Starts the adoption and returns each partition's first record, if the election is won.
    fn decide_election(
        &mut self,
        context: &mut ElectionContext<'_>,
        quorum_since: Option<Timestamp>,
    ) -> Option<Vec<MembershipRecord>> {
        let sequence = self.request_confirmation(context);
        let (now, epoch, replicas) = (context.now, self.epoch, &*context.replicas);
        let is_confirmed = |replica: &Replica| {
            replica.get_recent_status(now).is_some_and(|status| {
                status.promised_epoch == epoch && status.heartbeat.sequence >= sequence
            })
        };
        self.wait_for_promises(None, None);
        let count_answers = |partition| {
            Ballot::count_answers(partition, &self.excluded, |it| {
                it.status().filter(|_| is_confirmed(it))
            })
        };
        let ballots: Vec<_> = replicas
            .iter_partitions()
            .map(count_answers)
            .collect::<Option<_>>()?;
        let quorum_since = quorum_since.unwrap_or(now);
        self.wait_for_promises(Some(quorum_since), None);
        // One of the remaining replicas may need less catch-up.
        let is_awaited =
            |replica: &Replica| replica.get_recent_status(now).is_some() && !is_confirmed(replica);
        if now < quorum_since + TIMING.answer_timeout && replicas.iter_members().any(is_awaited) {
            context
                .heartbeats
                .schedule_round(quorum_since + TIMING.answer_timeout);
            return None;
        }
        let logs = Vec::from_iter(ballots.iter().map(Ballot::list_logs));
        let silent_children = self.record_child_versions(context, sequence);
        let prefix = match self.select_checked_prefix(&logs, replicas, context.commits) {
            Ok(prefix) => prefix?,
            Err(refusal) => {
                self.wait_for_promises(Some(quorum_since), Some(refusal));
                return None;
            }
        };
        let (basis, partition) = ballots.iter().map(Ballot::basis).zip(0..).max()?;
        if !self.poll_witnesses(now, partition, basis, sequence, &silent_children) {
            return None;
        }
        // These incarnations held the promise at one time, so no later epoch had been granted.
        self.admissions = Admissions::default();
        for replica in ballots.iter().flat_map(Ballot::iter_replicas) {
            self.admissions.admit_replica(replica);
        }
        self.best_log_epochs = list_best_log_epochs(&logs);
        let committed = context.commits.history().committed().version;
        // The previous leader got these receipts, and the adoption would wait a round to ask for them.
        if let Some((session, _)) = prefix.first() {
            context.commits.request_receipts(session.derive_version());
        }
        let start = self.start_adoption(now, committed, prefix);
        Some(Vec::from_iter(
            ballots
                .iter()
                .map(|it| it.reissue_record(epoch, start.height)),
        ))
    }

    /// Returns the prefix of `logs` if it has every version that some node knows to be committed.
    /// Returns `None` while a later epoch may have committed the missing one.
    fn select_checked_prefix(
        &mut self,
        logs: &[Logs<'_>],
        replicas: &Replicas,
        commits: &mut Commits,
    ) -> Result<Option<Vec<(SessionId, BuildId)>>, ApiError> {
        for replica in replicas.iter() {
            if let Some((_, version)) = replica.status().and_then(|it| it.announced_version) {
                self.witnesses.record_version(KnownVersion {
                    version,
                    node: replica.node(),
                    sequence: replica.promise_sequence(),
                });
            }
        }
        let prefix = select_prefix(commits.history().committed(), logs).inspect_err(|error| {
            // A later quorum may lack one of the logs that differ.
            if let ApiError::Divergence { height, detail } = error {
                commits.report_divergence(*height, detail.clone());
            }
        })?;
        let history = commits.history();
        let is_contained = |version| contains_version(history, &prefix, version);
        if let Some(known) = self.witnesses.find_missing_version(is_contained) {
            return match replicas.find_confirming_quorum(self.epoch, known.sequence) {
                Some(_) => Err(describe_missing_version(logs, known.node, known.version)),
                None => Ok(None),
            };
        }
        if let Some(roots) = find_committed_roots(history.committed(), logs)? {
            commits.set_partition_roots(roots);
        }
        Ok(Some(prefix))
    }

    /// Returns the last version of `prefix`, which follows `committed`.
    fn start_adoption(
        &mut self,
        now: Timestamp,
        committed: StateVersion,
        prefix: Vec<(SessionId, BuildId)>,
    ) -> StateVersion {
        if std::mem::replace(&mut self.adoption_height, committed.height) != committed.height {
            self.adoption_backoff.reset();
        }
        let start = prefix
            .last()
            .map_or(committed, |(session, _)| session.derive_version());
        tracing::info!(epoch = self.epoch, %start, "adopting the durable prefix");
        self.role = Role::Adopting {
            start,
            prefix: prefix.into(),
            since: now,
        };
        start
    }

    fn count_adoptions(&mut self, context: &mut ElectionContext<'_>) -> Vec<SessionId> {
        let (now, epoch, replicas) = (context.now, self.epoch, &*context.replicas);
        // The seal may be durable, and the children may already have other blocks (P3).
        let is_adopted = replicas.find_successor().is_none()
            && replicas.has_all_majorities(|it| it.get_voting_status(epoch).is_some());
        let Role::Adopting {
            start,
            ref mut prefix,
            since,
        } = self.role
        else {
            return Vec::new();
        };
        let mut commit_session = |(session, _): &mut (SessionId, BuildId)| {
            is_adopted && context.commits.commit_session(replicas, epoch, *session)
        };
        let committed =
            std::iter::from_fn(|| Some(prefix.pop_front_if(&mut commit_session)?.0)).collect();
        // Disputed blocks stay logged and uncommitted. The leader then only answers queries.
        let is_disputed = |(session, _): &(SessionId, BuildId)| {
            context.commits.divergence().blocks_height(session.height)
        };
        if is_adopted && prefix.front().is_none_or(is_disputed) {
            tracing::info!(epoch, committed = %start, "active");
            self.role = Role::Active { start };
            self.adoption_backoff.reset();
            self.excluded.clear();
            context.heartbeats.schedule_round(now);
        } else if self.is_adoption_stuck(now, replicas, start, now - since) {
            self.step_down(context.commits.history().committed_height());
        }
        committed
    }

    /// An adoption starts again soon if it has lost a replica that it needs. A slow one does so
    /// without the logs that its replicas cannot fetch. Each new epoch cancels their fetches, so
    /// both delays double until a block commits.
    ///
    /// A minority that alone holds the end of `start` may answer heartbeats and still not serve its
    /// peers. Those blocks cannot be committed, so the other replicas may elect without it: any
    /// quorum has every commit.
    fn is_adoption_stuck(
        &mut self,
        now: Timestamp,
        replicas: &Replicas,
        start: StateVersion,
        age: Duration,
    ) -> bool {
        let is_present = |replica: &Replica| {
            replica.get_recent_status(now).is_some()
                && self.admissions.get_incarnation(replica).is_some()
        };
        let is_source = |partition: &Partition, replica: &Replica| {
            let best_log_epoch = self.get_best_log_epoch(partition.index());
            let status = replica.status().filter(|_| is_present(replica));
            status
                .is_some_and(|it| holds_version(it, start) && it.get_log_epoch() >= best_log_epoch)
        };
        let can_adopt = |partition: &Partition| {
            partition.has_majority(is_present)
                && partition
                    .members()
                    .iter()
                    .any(|it| is_source(partition, it))
        };
        let is_lost = !replicas.iter_partitions().all(can_adopt);
        let min_age = if is_lost {
            LEADER_LEASE
        } else {
            TIMING.response_timeout
        };
        if age < self.adoption_backoff.compute_delay(min_age, Duration::MAX) {
            return false;
        }
        let mut excluded = BTreeSet::new();
        for partition in replicas.iter_partitions().filter(|_| !is_lost) {
            let is_excluded =
                |it: &Replica| self.excluded.contains(&it.node()) || is_source(partition, it);
            let quorum =
                partition.find_quorum(|it| it.get_recent_status(now).filter(|_| !is_excluded(it)));
            if quorum.is_some_and(|it| it.basis == QuorumBasis::Verified) {
                let sources = partition.members().iter().filter(|it| is_excluded(it));
                excluded.extend(sources.map(Replica::node));
            }
        }
        let is_stuck = is_lost || excluded != self.excluded;
        if is_stuck {
            self.excluded = excluded;
            self.adoption_backoff.advance();
        }
        is_stuck
    }

    /// A restarted replica may have forgotten a promise to a newer epoch, so it is admitted only
    /// after a round that began later shows that no such epoch was granted (P3).
    fn admit_replicas(&mut self, context: &mut ElectionContext<'_>) {
        let (now, replicas) = (context.now, &*context.replicas);
        // After a seal, this layout's quorums no longer show the epochs of the children.
        let children = context.children.filter(|_| self.is_active());
        let children = children.into_iter().flat_map(Replicas::iter_members);
        for replica in replicas.iter_members().chain(children) {
            let sequence = replica.first_sequence();
            if self.admissions.get_incarnation(replica).is_some() {
                continue;
            }
            if sequence == context.heartbeats.get_next_sequence() {
                context.heartbeats.request_round(now);
            }
            // Its own answer shows that the status is not a late one of an earlier incarnation.
            if replica.get_status_since(sequence).is_some()
                && let Some((basis, partition)) =
                    replicas.find_confirming_quorum(self.epoch, sequence)
                && self.poll_witnesses(now, partition, basis, sequence, &[])
            {
                tracing::info!(node = %replica.node(), ?basis, "admitting a replica");
                self.admissions.admit_replica(replica);
                context.heartbeats.request_round(now);
            }
        }
    }
}
