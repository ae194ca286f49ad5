//! Winning, holding and losing an epoch.

mod known_heights;
mod lease;
mod prefix;
mod recoveries;
#[cfg(test)]
mod tests;
mod token_holders;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kiroa_protocol::{
    AdoptedBuild, AncestorReport, Backoff, LEADER_LEASE, RECOVERY_EPOCH_STEP, ReplicaStatus,
    Timestamp, VotingStatus, api::ApiError, compute_clock_epoch, compute_next_epoch,
    get_epoch_owner, may_precede_recovery, precedes_recovery,
};
use kiroa_types::{BuildId, Hash, NodeId, SessionId, StateVersion};

use self::{
    known_heights::{KnownHeights, KnownVersion},
    lease::Lease,
    prefix::{
        contains_version, describe_missing_version, find_committed_roots, list_adopted_builds,
        list_best_log_epochs, list_best_logs, select_prefix,
    },
    recoveries::{AncestorQueries, check_recovery_order},
    token_holders::TokenHolders,
};
use crate::{
    commits::Commits,
    heartbeats::Heartbeats,
    replicas::{
        QuorumKind, Replica, Replicas, classify_quorums, find_weakest_quorum, get_watermark,
        has_state, holds_version, is_verified_voter, is_voter,
    },
    timeouts::{ANSWER_TIMEOUT, RESPONSE_WINDOW},
};

/// A recovery whose clock is behind its epoch skips a random number of steps below this one.
const MAX_RANDOM_STEP_COUNT: u64 = 4096;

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

/// What the next heartbeat asks of one replica.
pub(crate) enum Demand {
    Probe,
    Elect,
    Lead {
        start: StateVersion,
        admitted_incarnation: Option<u64>,
        token_holders: Vec<u16>,
        are_holders_pending: bool,
    },
}

/// The other components, as an election step needs them.
pub(crate) struct ElectionContext<'a> {
    pub(crate) now: Timestamp,
    /// The wall-clock time at `now`.
    pub(crate) unix_time: Duration,
    /// The recent lateness of this node's timers or of the replicas' answers.
    pub(crate) lag: Duration,
    /// The time that this node's exchanges with the shards and replicas take.
    pub(crate) latency: Duration,
    /// Whether `lag` has been small for a long time.
    pub(crate) is_quiet: bool,
    pub(crate) replicas: &'a Replicas,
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
    /// The wall-clock time at which this coordinator started its last election.
    start_unix_time: Duration,
    /// The last result of [`Self::select_recovery_epoch`].
    recovery_epoch: Option<u64>,
    /// The epoch that this process won on a partition of which no log had followed a leader.
    initial_epoch: Option<u64>,
    /// Whether another process of this coordinator may be leading `epoch`, as after a move.
    has_rival_process: bool,
    lease: Lease,
    /// The replicas that may vote in `epoch`, each with the identity of its admitted run.
    admitted: BTreeMap<NodeId, (u64, u64)>,
    /// The replicas whose logs elections leave out, because peers could not fetch their end.
    excluded: BTreeSet<NodeId>,
    /// The `log_epoch` of each partition's best log in the election of `epoch`.
    best_log_epochs: Vec<u64>,
    token_holders: TokenHolders,
    known_heights: KnownHeights,
    ancestor_queries: AncestorQueries,
    /// The partition whose quorum the last step could not use, and the nodes that must answer first.
    awaited: Option<(u16, Vec<NodeId>)>,
    adoption_backoff: Backoff,
    /// The committed height at the last adoption.
    adoption_height: u64,
    election_count: u64,
}

/// Returns what changes whenever another incarnation of `replica` reports.
fn identify_run(replica: &Replica) -> Option<(u64, u64)> {
    Some((replica.status()?.incarnation, replica.first_sequence()))
}

impl Election {
    pub(crate) fn new(id: u16, incarnation: u64) -> Self {
        Self {
            id,
            incarnation,
            role: Role::Standby,
            epoch: 0,
            epoch_sequence: 0,
            start_unix_time: Duration::ZERO,
            recovery_epoch: None,
            initial_epoch: None,
            has_rival_process: false,
            lease: Lease::new(incarnation),
            admitted: BTreeMap::new(),
            excluded: BTreeSet::new(),
            best_log_epochs: Vec::new(),
            token_holders: TokenHolders::default(),
            known_heights: KnownHeights::default(),
            ancestor_queries: AncestorQueries::default(),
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

    /// Returns whether the highest epoch seen is this coordinator's.
    pub(crate) fn is_epoch_owner(&self) -> bool {
        get_epoch_owner(self.epoch) == NodeId::Coordinator(self.id)
    }

    /// Returns [`kiroa_protocol::Leadership::best_log_epoch`]. This coordinator must lead.
    pub(crate) fn get_best_log_epoch(&self, partition: u16) -> u64 {
        self.best_log_epochs[usize::from(partition)]
    }

    /// Returns the committed version that this leader's election had to hold above its watermark.
    pub(crate) fn get_known_version(&self) -> Option<StateVersion> {
        self.known_heights.get_version(NodeId::Coordinator(self.id))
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

    /// Prepares the demands of the heartbeat `sequence`.
    pub(crate) fn prepare_demands(&mut self, now: Timestamp, replicas: &Replicas, sequence: u64) {
        if self.is_leading() {
            self.token_holders
                .update_holders(now, replicas, self.epoch, sequence);
        }
    }

    pub(crate) fn get_demand(&self, replicas: &Replicas, replica: &Replica) -> Demand {
        let is_admitted = self.is_admitted(replica);
        match self.role {
            Role::Standby => Demand::Probe,
            Role::Electing { .. } => Demand::Elect,
            Role::Adopting { .. } if !is_admitted => Demand::Elect,
            Role::Adopting { start, .. } | Role::Active { start } => Demand::Lead {
                start,
                admitted_incarnation: (replica.status().filter(|_| is_admitted))
                    .filter(|it| is_voter(it) || replicas.are_revocations_stored(replica))
                    .map(|status| status.incarnation),
                token_holders: self.token_holders.list_holders(replica.node()),
                are_holders_pending: self.token_holders.are_pending(replica.node()),
            },
        }
    }

    /// Returns the builds that `replica` must log before it follows this epoch.
    pub(crate) fn list_adopted_builds(
        &self,
        replicas: &Replicas,
        replica: NodeId,
    ) -> Vec<AdoptedBuild> {
        match (&self.role, replica) {
            (Role::Adopting { prefix, .. }, NodeId::State { partition, .. }) => {
                list_adopted_builds(
                    prefix.iter(),
                    replicas.get_partition(partition),
                    self.get_best_log_epoch(partition),
                )
            }
            _ => Vec::new(),
        }
    }

    fn is_admitted(&self, replica: &Replica) -> bool {
        (self.admitted.get(&replica.node())).is_some_and(|&run| Some(run) == identify_run(replica))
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
        self.known_heights.remove_versions_through(status.log_epoch);
        let is_ahead = has_state(status)
            && get_watermark(status) > committed_height
            && !may_precede_recovery(status.log_epoch, self.epoch);
        let is_epoch_shared = matches!(self.role, Role::Electing { .. })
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

    pub(crate) fn set_stored_commit(&mut self, version: Option<StateVersion>) {
        (self.known_heights).record_stored_commit(NodeId::Coordinator(self.id), version);
    }

    /// Returns whether this process began the chain on unused disks, and no recovery has followed.
    fn has_begun_chain(&self, commits: &Commits) -> bool {
        (self.initial_epoch).is_some_and(|it| !precedes_recovery(it, commits.latest_log_epoch()))
    }

    pub(crate) fn set_members(
        &mut self,
        shards: impl Iterator<Item = u16>,
        coordinators: impl Iterator<Item = u16>,
    ) {
        let others = coordinators
            .filter(|&id| id != self.id)
            .map(NodeId::Coordinator);
        (self.known_heights).set_members(others.chain(shards.map(NodeId::Shard)).collect());
    }

    /// Returns the nodes to which a [`kiroa_protocol::Message::HeightRequest`] is due.
    pub(crate) fn poll_height_recipients(&mut self, now: Timestamp) -> Vec<NodeId> {
        match self.role {
            Role::Standby => Vec::new(),
            _ => self.known_heights.poll_recipients(now, !self.is_leading()),
        }
    }

    /// Takes the answer of `node` to request `sequence`. Steps down if a shard follows an `epoch`
    /// that makes it ignore this one, as after a restore of every replica from old copies, or if
    /// another coordinator knows a `committed` version or has a `stored_commit` that this leader lacks.
    pub(crate) fn observe_height(
        &mut self,
        context: &mut ElectionContext<'_>,
        (node, sequence): (NodeId, u64),
        (epoch, is_revision_unknown): (u64, bool),
        (committed, stored_commit): (StateVersion, Option<StateVersion>),
    ) {
        if self.is_standby() || !self.known_heights.record_answer(node, sequence) {
            return;
        }
        // A recovery has given up what only such a node knows.
        let committed = match precedes_recovery(epoch, context.commits.latest_log_epoch()) {
            true => StateVersion::default(),
            false => committed,
        };
        let (history, next_sequence) = (
            context.commits.history(),
            context.heartbeats.get_next_sequence(),
        );
        let is_contained = |version| match &self.role {
            Role::Adopting { prefix, .. } => contains_version(history, prefix, version),
            Role::Active { .. } => contains_version(history, [], version),
            _ => false,
        };
        let is_in_chain = is_contained(committed);
        let lacks_stored_commit =
            self.has_begun_chain(context.commits) && !stored_commit.is_none_or(is_contained);
        self.known_heights.record_stored_commit(node, stored_commit);
        // A shard replaces its version with that of the next leader that it follows.
        if !is_in_chain && (!self.is_leading() || matches!(node, NodeId::Coordinator(_))) {
            let known = KnownVersion {
                version: committed,
                sequence: next_sequence,
                // What a leader learns concerns the next election.
                epoch: self.epoch.saturating_add(self.is_leading().into()),
            };
            self.known_heights.record_version(node, known);
        }
        let is_deposed = match node {
            NodeId::Shard(_) => {
                epoch > self.epoch || (epoch == self.epoch && (!is_in_chain || is_revision_unknown))
            }
            _ => self.is_leading() && (!is_in_chain || lacks_stored_commit),
        };
        if is_deposed {
            (self.epoch, self.epoch_sequence) = (epoch.max(self.epoch), next_sequence);
            self.step_down(history.committed_height());
        }
    }

    /// Yields the recipient and the version of each due [`kiroa_protocol::Query::Ancestor`].
    pub(crate) fn iter_ancestor_queries(&self) -> impl Iterator<Item = (NodeId, StateVersion)> {
        self.ancestor_queries.iter_queries()
    }

    pub(crate) fn record_ancestor_report(&mut self, node: NodeId, report: AncestorReport) {
        self.ancestor_queries.record_report(node, report);
    }

    /// Ends the current wait for the answers of `nodes`.
    pub(crate) fn record_stopped_nodes(&mut self, nodes: Vec<NodeId>) {
        self.known_heights.record_stopped_nodes(nodes);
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

    /// Returns whether every node that could contradict the quorum of `kind` in `partition` has
    /// answered a request from `sequence` on. Asks them if necessary.
    fn poll_answers(
        &mut self,
        now: Timestamp,
        (kind, partition): (QuorumKind, u16),
        sequence: u64,
    ) -> bool {
        if kind != QuorumKind::Verified {
            self.known_heights.start_requests(now, sequence);
        }
        let nodes = self.known_heights.list_awaited_nodes(now, kind);
        if nodes.is_empty() {
            return true;
        }
        self.awaited = Some((partition, nodes));
        false
    }

    /// Records that a client has lost the leader of `epoch`.
    pub(crate) fn record_client_report(&mut self, now: Timestamp, epoch: u64) {
        self.lease.record_client_report(now, epoch);
    }

    /// Withholds the lease while this leader `is_impaired`.
    pub(crate) fn update_lease(&mut self, context: &mut ElectionContext<'_>, is_impaired: bool) {
        let height = context.commits.history().committed_height();
        if (self.lease).update_renewal(context.now, context.lag, height, is_impaired) {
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
        let latencies =
            (replicas.iter_partitions()).map(|it| replicas.find_majority_latency(it, get_latency));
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
        self.lease.restart_timers();
    }

    /// Takes the next step of the current role, and returns the sessions that it committed.
    pub(crate) fn advance(&mut self, context: &mut ElectionContext<'_>) -> Vec<SessionId> {
        self.awaited = None;
        self.ancestor_queries.cancel_queries();
        match self.role {
            _ if context.commits.divergence().is_some() => {}
            Role::Standby => self.start_due_election(context),
            Role::Electing { quorum_since, .. } => self.count_promises(context, quorum_since),
            Role::Adopting { .. } => return self.count_adoptions(context),
            Role::Active { .. } => self.admit_replicas(context),
        }
        Vec::new()
    }

    /// A coordinator that cannot win, or whose rival is healthy, must not raise the epoch.
    fn start_due_election(&mut self, context: &mut ElectionContext<'_>) {
        let (now, replicas) = (context.now, context.replicas);
        let reports_silence = |replica: &Replica| {
            self.get_current_status(now, replica).is_some_and(|status| {
                status.voting_status != VotingStatus::Loading && status.is_leader_silent
            })
        };
        let silences = Vec::from_iter(
            (replicas.iter_partitions())
                .map(|partition| replicas.has_majority(partition, reports_silence)),
        );
        let is_silent = silences.contains(&true);
        let latencies = (self.find_leader_latency(now, replicas), context.latency);
        let is_replacement_due =
            (self.lease).is_replacement_due(now, (context.lag, context.is_quiet), latencies);
        let position = (self.epoch, context.commits.history().committed_height());
        let is_due = (self.lease).is_takeover_due(now, context.lag, position, &silences)
            || is_replacement_due
            || (self.is_epoch_owner() && !self.has_rival_process);
        let has_quorum = |partition| {
            replicas.has_quorum(partition, |replica: &Replica| {
                replica.get_recent_status(now)
            })
        };
        if is_due
            && replicas.iter_partitions().all(has_quorum)
            && let Some(epoch) = compute_next_epoch(self.epoch, self.id)
        {
            tracing::info!(epoch, is_silent, is_replacement_due, ?latencies, lag = ?context.lag, "starting an election");
            (self.epoch, self.has_rival_process) = (epoch, false);
            self.start_unix_time = context.unix_time;
            self.lease.acquire(position.1);
            self.wait_for_promises(None, None);
            self.election_count += 1;
            (self.known_heights).start_requests(now, context.heartbeats.get_next_sequence());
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

    fn is_candidate_voter(&self, now: Timestamp, replica: &Replica) -> bool {
        !self.excluded.contains(&replica.node())
            && self.get_promise(now, replica).is_some_and(has_state)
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
        let sequence = self.request_confirmation(context);
        let (now, epoch, replicas) = (context.now, self.epoch, context.replicas);
        let is_confirmed = |replica: &Replica| {
            replica.get_recent_status(now).is_some_and(|status| {
                status.promised_epoch == epoch && status.heartbeat.sequence >= sequence
            })
        };
        let weakest = find_weakest_quorum(replicas, |it| it.status().filter(|_| is_confirmed(it)));
        let Some((kind, partition)) = weakest else {
            return self.wait_for_promises(None, None);
        };
        let is_recovery = kind == QuorumKind::Assumed;
        // One of the remaining replicas may need less catch-up.
        let quorum_since = quorum_since.unwrap_or(now);
        let is_awaited =
            |replica: &Replica| replica.get_recent_status(now).is_some() && !is_confirmed(replica);
        if now < quorum_since + ANSWER_TIMEOUT && replicas.iter().any(is_awaited) {
            (context.heartbeats).schedule_round(quorum_since + ANSWER_TIMEOUT);
            return self.wait_for_promises(Some(quorum_since), None);
        }
        let log_epochs = (replicas.iter().filter(|it| is_confirmed(it)))
            .filter_map(|replica| Some(replica.status()?.log_epoch));
        if is_recovery
            && let Some(raised) =
                self.select_recovery_epoch(log_epochs.max().unwrap_or(0), context.unix_time)
        {
            // A missing disk may return with blocks that this quorum lacks. It must not outrank it.
            (self.epoch, self.role) = (raised, Role::Standby);
            self.recovery_epoch = Some(raised);
            return self.start_due_election(context);
        }
        let is_excluded = |replica: &Replica| self.excluded.contains(&replica.node());
        self.excluded = select_exclusions(replicas, is_excluded, is_confirmed);
        let quorums: Vec<Vec<_>> = (replicas.iter_partitions())
            .map(|partition| {
                (partition.iter())
                    .filter(|replica| self.is_candidate_voter(now, replica))
                    .filter_map(|replica| Some((replica.node(), replica.status()?)))
                    .collect()
            })
            .collect();
        let best_logs = list_best_logs(&quorums);
        let is_held = |version| best_logs.iter().all(|(_, it)| holds_version(it, version));
        let copies = quorums.iter().flatten().filter(|(_, status)| {
            status.log_epoch == 0 && status.headers.last().is_some_and(|it| is_held(it.version))
        });
        let logs = best_logs.iter().chain(copies).map(|&(_, status)| status);
        let merged_history = context.commits.merge_best_logs(logs);
        let history = &merged_history;
        let (committed, majority) = (history.committed(), replicas.topology().majority());
        let has_unused_partition = list_best_log_epochs(&quorums).contains(&0);
        let prefix = select_prefix(committed, &quorums);
        let queries = &mut self.ancestor_queries;
        let order =
            check_recovery_order(history, prefix.as_deref().ok(), &quorums, majority, queries);
        if queries.is_answer_awaited() {
            return self.wait_for_promises(Some(quorum_since), None);
        }
        let selection = order
            .and(prefix)
            .and_then(|prefix| Ok((prefix, find_committed_roots(committed, &quorums)?)));
        match selection {
            Ok((prefix, roots)) => {
                let is_unused = has_unused_partition || self.has_begun_chain(context.commits);
                let latest_log_epoch = context.commits.latest_log_epoch();
                let bounds: Vec<_> = (self.known_heights)
                    .iter_bounds((kind, is_unused), (replicas, epoch), latest_log_epoch)
                    .collect();
                let missing = (bounds.iter().copied())
                    .filter(|(_, known)| !contains_version(history, &prefix, known.version))
                    .max_by_key(|(_, known)| known.version);
                if let Some((
                    node,
                    KnownVersion {
                        version, sequence, ..
                    },
                )) = missing
                {
                    // Until a later round excludes it, a newer epoch may have committed `version`.
                    let refusal =
                        classify_quorums(replicas, |it| it.get_confirmation(epoch, sequence))
                            .next()
                            .map(|_| describe_missing_version(&quorums, node, version));
                    if refusal.is_some() && self.get_refusal().is_none() {
                        tracing::error!(%node, %version, "the quorum lacks a committed version");
                    }
                    return self.wait_for_promises(Some(quorum_since), refusal);
                }
                if !self.poll_answers(now, (kind, partition), sequence)
                    || (is_recovery && is_clock_awaited(epoch, context.unix_time))
                {
                    return self.wait_for_promises(Some(quorum_since), None);
                }
                // Each node replaces its version with this leader's watermark, which may be lower.
                // If the adoption fails, that version must still bind the next election (P3).
                let versions = bounds.into_iter().map(|(_, known)| known);
                if let Some(mut known) = versions.max_by_key(|it| it.version)
                    && known.version.height > history.committed_height()
                {
                    known.epoch = epoch.saturating_add(1);
                    (self.known_heights).record_version(NodeId::Coordinator(self.id), known);
                }
                context.commits.set_history(merged_history);
                if let Some(roots) = roots {
                    context.commits.set_partition_roots(roots);
                }
                self.best_log_epochs = list_best_log_epochs(&quorums);
                self.initial_epoch = has_unused_partition.then_some(epoch).or(self.initial_epoch);
                self.start_adoption(context, prefix)
            }
            Err(refusal) => self.wait_for_promises(Some(quorum_since), Some(refusal)),
        }
    }

    /// Returns the epoch above which a recovery must elect again at `unix_time`. Returns `None` if
    /// `self.epoch` is a step above `log_epoch` and has reached the clock epoch of its start.
    ///
    /// The step outranks the history that the quorum's logs continue. The clock outranks earlier
    /// recoveries, of which no node of the quorum may know. A clock that is behind `self.epoch`
    /// orders nothing, so a random number of steps then keeps the epochs of two recoveries apart.
    fn select_recovery_epoch(&self, log_epoch: u64, unix_time: Duration) -> Option<u64> {
        let above_logs = (self.epoch.checked_add(RECOVERY_EPOCH_STEP))
            .filter(|_| self.epoch.saturating_sub(log_epoch) < RECOVERY_EPOCH_STEP);
        let above_clock = compute_clock_epoch(unix_time)
            .filter(|_| Some(self.epoch) < compute_clock_epoch(self.start_unix_time))
            .and_then(|epoch| compute_next_epoch(epoch, self.id));
        let is_raised = (self.recovery_epoch).is_some_and(|it| !precedes_recovery(it, self.epoch));
        let seed = [self.incarnation, self.election_count].map(u64::to_le_bytes);
        let step_count = 1 + Hash::digest(seed.as_flattened()).get_prefix() % MAX_RANDOM_STEP_COUNT;
        let above_promises = (self.epoch.checked_add(step_count * RECOVERY_EPOCH_STEP))
            .filter(|_| above_logs.is_some() || !is_raised)
            .filter(|_| is_clock_behind(self.epoch, unix_time));
        (above_logs.max(above_clock).max(above_promises)).filter(|&epoch| epoch > self.epoch)
    }

    /// Only the incarnations whose logs were considered may adopt `start`. Any other could hold a
    /// commit that a replica with a lost promise allowed the previous epoch to make.
    fn start_adoption(
        &mut self,
        context: &mut ElectionContext<'_>,
        prefix: Vec<(SessionId, BuildId)>,
    ) {
        self.admitted = (context.replicas.iter())
            .filter(|replica| self.is_candidate_voter(context.now, replica))
            .filter_map(|replica| Some((replica.node(), identify_run(replica)?)))
            .collect();
        let committed = context.commits.history().committed().version;
        if std::mem::replace(&mut self.adoption_height, committed.height) != committed.height {
            self.adoption_backoff.reset();
        }
        self.token_holders = TokenHolders::from_promises(context.replicas, self.epoch);
        let start = prefix
            .last()
            .map_or(committed, |(session, _)| session.derive_version());
        tracing::info!(epoch = self.epoch, %start, "adopting the durable prefix");
        self.role = Role::Adopting {
            start,
            prefix: prefix.into(),
            since: context.now,
        };
        context.heartbeats.schedule_round(context.now);
    }

    fn count_adoptions(&mut self, context: &mut ElectionContext<'_>) -> Vec<SessionId> {
        let (now, epoch, replicas) = (context.now, self.epoch, context.replicas);
        let is_adopted = replicas.has_all_majorities(|replica| {
            self.is_admitted(replica) && replica.get_voting_status(epoch).is_some()
        });
        let Role::Adopting {
            start,
            ref mut prefix,
            since,
        } = self.role
        else {
            return Vec::new();
        };
        let mut commit_session = |(session, _): &mut (SessionId, BuildId)| {
            is_adopted && (context.commits).commit_session(replicas, epoch, *session)
        };
        let committed =
            std::iter::from_fn(|| Some(prefix.pop_front_if(&mut commit_session)?.0)).collect();
        if is_adopted && prefix.is_empty() {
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

    /// An adoption starts again soon if it has lost a replica that it needs. A slow one also does
    /// if the set of available replicas has changed, or without the logs that its replicas cannot
    /// fetch. Each new epoch cancels their fetches, so both delays double until a block commits.
    ///
    /// A minority that alone holds the end of `start` may answer heartbeats and still not serve its
    /// peers. Those blocks cannot be committed, so the other replicas may elect without it: any
    /// verified majority has every commit.
    fn is_adoption_stuck(
        &mut self,
        now: Timestamp,
        replicas: &Replicas,
        start: StateVersion,
        age: Duration,
    ) -> bool {
        let has_changed = |replica: &Replica| {
            let run = identify_run(replica).filter(|_| self.is_candidate_voter(now, replica));
            self.admitted.get(&replica.node()) != run.as_ref()
        };
        let is_remaining = |replica: &Replica| self.is_admitted(replica) && !has_changed(replica);
        let holds_start = |replica: &Replica| {
            let partition = replica.get_partition();
            replica.status().is_some_and(|status| {
                holds_version(status, start)
                    && status.log_epoch >= self.get_best_log_epoch(partition)
            })
        };
        let can_adopt = |partition: &[Replica]| {
            replicas.has_majority(partition, is_remaining)
                && (partition.iter()).any(|it| is_remaining(it) && holds_start(it))
        };
        let is_lost = !replicas.iter_partitions().all(can_adopt);
        let min_age = if is_lost {
            LEADER_LEASE
        } else {
            RESPONSE_WINDOW
        };
        if age < (self.adoption_backoff).compute_delay(min_age, Duration::MAX) {
            return false;
        }
        if is_lost || replicas.iter().any(has_changed) {
            self.adoption_backoff.advance();
            return true;
        }
        let is_source = |replica: &Replica| {
            self.excluded.contains(&replica.node())
                || (self.is_admitted(replica) && holds_start(replica))
        };
        let excluded = select_exclusions(replicas, is_source, |replica| self.is_admitted(replica));
        let is_stuck = excluded != self.excluded;
        if is_stuck {
            self.excluded = excluded;
            self.adoption_backoff.advance();
        }
        is_stuck
    }

    /// A restarted replica may have forgotten a promise to a newer epoch, so it is admitted only
    /// after a round that began later shows that no such epoch was granted. If its quorum is assumed,
    /// a missing disk may have the blocks of a newer epoch, so a recovery replaces the admission (P3).
    fn admit_replicas(&mut self, context: &mut ElectionContext<'_>) {
        let (epoch, replicas) = (self.epoch, context.replicas);
        for replica in replicas.iter() {
            let sequence = replica.first_sequence();
            if self.is_admitted(replica) || replica.get_status_since(sequence).is_none() {
                continue;
            }
            match replicas.find_confirming_quorum(epoch, sequence) {
                Some((QuorumKind::Assumed, _)) => {
                    return self.repeat_election(context.commits.history().committed_height());
                }
                Some(quorum) if self.poll_answers(context.now, quorum, sequence) => {
                    (self.admitted).extend(identify_run(replica).map(|run| (replica.node(), run)));
                    context.heartbeats.request_round(context.now);
                }
                _ => {}
            }
        }
    }
}

/// Returns whether `unix_time` is implausible, or over a second behind `epoch`.
fn is_clock_behind(epoch: u64, unix_time: Duration) -> bool {
    compute_clock_epoch(unix_time)
        .is_none_or(|it| epoch.saturating_sub(it) > 2 * RECOVERY_EPOCH_STEP)
}

/// Returns whether a recovery in `epoch` must wait, so that every recovery after `unix_time`
/// supersedes it.
fn is_clock_awaited(epoch: u64, unix_time: Duration) -> bool {
    !is_clock_behind(epoch, unix_time)
        && compute_clock_epoch(unix_time).is_some_and(|it| !precedes_recovery(epoch, it))
}

/// Returns the replicas that `is_selected` accepts, in each partition whose other `is_present`
/// replicas are a verified majority. Trusted voters may lack committed blocks.
fn select_exclusions(
    replicas: &Replicas,
    is_selected: impl Fn(&Replica) -> bool,
    is_present: impl Fn(&Replica) -> bool,
) -> BTreeSet<NodeId> {
    let is_remaining_voter = |replica: &Replica| {
        !is_selected(replica)
            && is_present(replica)
            && replica.status().is_some_and(is_verified_voter)
    };
    (replicas.iter_partitions())
        .filter(|partition| replicas.has_majority(partition, is_remaining_voter))
        .flatten()
        .filter(|replica| is_selected(replica))
        .map(Replica::node)
        .collect()
}
