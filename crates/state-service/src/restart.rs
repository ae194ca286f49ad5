//! What lets a replica vote without an admission: a confirmed clean stop, or the operator's trust.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiroa_protocol::{
    Generations, LEADER_LEASE, RequestId, ShutdownMessage, ShutdownStep, Timestamp,
};
use kiroa_storage::{Identity, ShutdownToken, Storage, StorageError};
use kiroa_types::{NodeId, Topology};

use crate::{
    deadlines::Deadlines,
    tokens::{HeldTokens, Redemption, TokenRequest, VoterSurvey},
};

/// A replica that is asked to stop waits at most this long for its holders and their tokens.
const MAX_STOP_DELAY: Duration = Duration::from_secs(2);

pub(crate) enum RestartAction {
    Send(NodeId, ShutdownMessage),
    /// Run the job, and then answer the request to stop.
    RecordStop(
        RequestId,
        Box<dyn FnOnce() -> Result<(), StorageError> + Send>,
    ),
}

/// Where the state in memory came from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    NotLoaded,
    InitialDisk,
    /// That disk, after a snapshot has advanced it or it was loaded again.
    ReloadedDisk,
    /// The node started without state, or has lost it.
    Peer,
}

/// The token holders in the last heartbeat of any leader. They outlast its epoch.
#[derive(Default)]
struct Designation {
    epoch: u64,
    holders: Vec<u16>,
    /// Whether a later heartbeat must show which holders a stop needs.
    is_pending: bool,
}

/// A request to stop, while the replica still votes.
struct PendingStop {
    id: RequestId,
    deadline: Timestamp,
    request: Option<TokenRequest>,
    survey: VoterSurvey,
}

pub(crate) struct Restart {
    node: NodeId,
    generations: Generations,
    /// The lowest valid generation of this replica's credentials, as each peer has reported it.
    reported_generations: BTreeMap<u16, u32>,
    partition: u16,
    /// The indexes of the partition's other replicas.
    peers: Vec<u16>,
    incarnation: u64,
    /// With this many holders, every quorum without this replica includes one.
    min_holder_count: usize,
    origin: Origin,
    /// See [`crate::DiskEvidence::is_incomplete_copy`].
    is_incomplete_copy: bool,
    /// See [`crate::ReplicaOptions::is_disk_trusted`].
    is_trust_requested: bool,
    /// The trust ends with a reload, and once a leader has admitted the replica.
    is_trusted: bool,
    /// Whether an earlier state was trusted, whose vote a replacement may have kept.
    had_trust: bool,
    /// Whether this incarnation has durably held the watermark of a leader that admitted it.
    has_reached_leader: bool,
    held: HeldTokens,
    redemption: Redemption,
    designation: Designation,
    /// Until this time, a coordinator counts as running, and may name holders.
    coordinator_deadline: Timestamp,
    is_stopping: bool,
    stop: Option<PendingStop>,
    actions: Vec<RestartAction>,
}

impl Restart {
    pub(crate) fn new(
        identity: &Identity,
        topology: &Topology,
        incarnation: u64,
        is_trust_requested: bool,
    ) -> Self {
        Self {
            node: identity.get_node(),
            generations: Generations::default(),
            reported_generations: BTreeMap::new(),
            partition: identity.partition,
            peers: Vec::from_iter((0..topology.replica_count).filter(|&it| it != identity.replica)),
            incarnation,
            min_holder_count: topology.majority() - 1,
            origin: Origin::NotLoaded,
            is_incomplete_copy: false,
            is_trust_requested,
            is_trusted: false,
            had_trust: false,
            has_reached_leader: false,
            held: HeldTokens::new(incarnation),
            redemption: Redemption::default(),
            designation: Designation::default(),
            coordinator_deadline: Timestamp::ZERO,
            is_stopping: false,
            stop: None,
            actions: Vec::new(),
        }
    }

    pub(crate) fn drain_actions(&mut self) -> impl Iterator<Item = RestartAction> {
        self.actions.drain(..)
    }

    /// Returns whether the replica must never again vote, promise or report.
    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    /// Returns [`kiroa_protocol::ReplicaStatus::is_vote_assumed`].
    pub(crate) fn is_vote_assumed(&self) -> bool {
        (self.is_trusted || self.origin == Origin::Peer || self.had_trust)
            && !self.has_reached_leader
    }

    pub(crate) fn record_heights(&mut self, durable_height: u64, admission_height: u64) {
        self.has_reached_leader |= durable_height >= admission_height;
    }

    pub(crate) fn is_incomplete_copy(&self) -> bool {
        self.is_incomplete_copy
    }

    /// Grants the trust that the start requested, once no peer can let another disk or process of
    /// this replica vote.
    pub(crate) fn grant_requested_trust(&mut self) {
        self.is_trusted |= self.is_trust_requested
            && !self.is_incomplete_copy
            && self.list_unerased_holders().is_empty()
            && self.list_uninformed_peers().is_empty();
    }

    /// Returns the peers that may still accept a process from before this replica's last move.
    pub(crate) fn list_uninformed_peers(&self) -> Vec<u16> {
        let minimum = self.generations.get_minimum(self.node);
        let get_reported = |peer: &u16| self.reported_generations.get(peer).copied().unwrap_or(0);
        Vec::from_iter((self.peers.iter().copied()).filter(|peer| get_reported(peer) < minimum))
    }

    /// Returns the peers that may still hold a token of the disk with which the node started.
    pub(crate) fn list_unerased_holders(&self) -> Vec<u16> {
        let mut holders = self.redemption.list_holders();
        holders.retain(|&holder| !self.redemption.are_erased(&[holder]));
        holders
    }

    /// Returns whether the state in memory continues that of the disk with which the node started.
    pub(crate) fn has_initial_disk(&self) -> bool {
        matches!(self.origin, Origin::InitialDisk | Origin::ReloadedDisk)
    }

    pub(crate) fn list_held_tokens(&self) -> Vec<u16> {
        self.held.list_peers()
    }

    pub(crate) fn set_generations(&mut self, generations: &Generations) {
        self.generations = generations.clone();
    }

    /// Converts `tokens` to or from their stored form, which is valid only until the next move. A
    /// moved replica must be admitted, even if it has a copy of the old process's disk (P3).
    fn mask_tokens(&self, tokens: &[ShutdownToken]) -> Vec<ShutdownToken> {
        let mask = u128::from(self.generations.get_minimum(self.node));
        Vec::from_iter(tokens.iter().map(|&(holder, token)| (holder, token ^ mask)))
    }

    /// Records the result of a load: the tokens of a state, or `None` without one.
    pub(crate) fn record_load(&mut self, tokens: Option<&[ShutdownToken]>) {
        match (self.origin, tokens) {
            (Origin::NotLoaded, Some(tokens)) => {
                (self.origin, self.redemption) = (
                    Origin::InitialDisk,
                    Redemption::new(&self.mask_tokens(tokens)),
                )
            }
            (Origin::InitialDisk | Origin::ReloadedDisk, Some(_)) => {
                self.origin = Origin::ReloadedDisk;
                self.had_trust |= std::mem::take(&mut self.is_trusted);
            }
            _ => self.origin = Origin::Peer,
        }
    }

    /// Records whether the state is a peer's copy that has not caught up with a leader.
    pub(crate) fn set_incomplete_copy(&mut self, is_incomplete_copy: bool) {
        self.is_incomplete_copy = is_incomplete_copy;
    }

    /// Records the operator's trust, and returns whether it applies to `incarnation`.
    pub(crate) fn trust_disk(&mut self, incarnation: u64) -> bool {
        let is_applicable = incarnation == self.incarnation && self.has_initial_disk();
        self.is_trusted |= is_applicable;
        is_applicable
    }

    /// Records a heartbeat of any coordinator, including a standby.
    pub(crate) fn record_heartbeat(&mut self, now: Timestamp) {
        self.coordinator_deadline = now + LEADER_LEASE;
    }

    pub(crate) fn set_holders(&mut self, epoch: u64, holders: Vec<u16>, is_pending: bool) {
        // Blocks may now commit without this replica, so an export must not rely on its log alone.
        if self.has_reached_leader {
            (self.is_trusted, self.is_trust_requested) = (false, false);
        }
        self.held.set_eligible_peers(&holders, is_pending);
        self.designation = Designation {
            epoch,
            holders,
            is_pending,
        };
    }

    /// Returns the peers that may hold a token of an earlier incarnation, for an admission in `epoch`.
    fn get_holders(&self, epoch: u64) -> &[u16] {
        if self.designation.epoch == epoch {
            &self.designation.holders
        } else {
            &[]
        }
    }

    /// Returns whether the replica is known to have forgotten nothing.
    pub(crate) fn is_disk_current(&self) -> bool {
        (self.has_initial_disk() && self.is_trusted)
            || (self.origin == Origin::InitialDisk && self.redemption.is_confirmed())
    }

    /// Returns whether no old disk can vote by its tokens: the holders that the leader of `epoch`
    /// names have answered, or too few peers have not for any disk to have only their tokens.
    pub(crate) fn are_tokens_erased(&self, epoch: u64) -> bool {
        let silent_peers = (self.peers.iter()).filter(|&&it| !self.redemption.are_erased(&[it]));
        self.redemption.are_erased(self.get_holders(epoch))
            || silent_peers.count() < self.min_holder_count
    }

    /// Handles `message` from replica `peer`. `voting_epoch` is the promise of a voting replica.
    pub(crate) fn handle_message(
        &mut self,
        peer: u16,
        message: ShutdownMessage,
        voting_epoch: Option<u64>,
    ) {
        let request = self.stop.as_mut().and_then(|stop| stop.request.as_mut());
        match (message.step, request) {
            (ShutdownStep::Request { .. } | ShutdownStep::Erase(_), _) => {
                let answer = self.held.answer_peer(
                    peer,
                    message,
                    voting_epoch.filter(|_| !self.is_stopping),
                    self.generations.get_minimum(self.get_peer_node(peer)),
                );
                answer.inspect(|&answer| self.send_message(peer, answer));
            }
            (ShutdownStep::VoteQuery, _) => {
                // Of two replicas that are asked to stop, the one with the lower index goes first.
                let is_peer_first = self.get_peer_node(peer) < self.node;
                let may_confirm =
                    |stop: &mut PendingStop| is_peer_first && stop.survey.confirm_vote(peer);
                if voting_epoch.is_some()
                    && !self.is_stopping
                    && self.stop.as_mut().is_none_or(may_confirm)
                {
                    let step = ShutdownStep::Voting;
                    self.send_message(peer, ShutdownMessage { step, ..message });
                }
            }
            _ if message.incarnation != self.incarnation => {}
            (ShutdownStep::Voting, _) => {
                if let Some(stop) = &mut self.stop {
                    stop.survey.record_voter(peer);
                }
            }
            (ShutdownStep::Issue(token), Some(request)) => request.record_token(peer, token),
            (ShutdownStep::Issue(_), None) => {}
            (
                ShutdownStep::Erased {
                    was_held,
                    min_generation,
                },
                _,
            ) => {
                self.redemption.record_answer(peer, was_held);
                self.reported_generations.insert(peer, min_generation);
            }
        }
    }

    fn get_peer_node(&self, replica: u16) -> NodeId {
        let partition = self.partition;
        NodeId::State { partition, replica }
    }

    fn send_message(&mut self, peer: u16, message: ShutdownMessage) {
        (self.actions).push(RestartAction::Send(self.get_peer_node(peer), message));
    }

    fn send_requests(&mut self, requests: impl IntoIterator<Item = (u16, ShutdownStep)>) {
        let incarnation = self.incarnation;
        requests.into_iter().for_each(|(peer, step)| {
            self.send_message(peer, ShutdownMessage { incarnation, step })
        });
    }

    /// Asks the holders of the stored tokens to erase them. If the leader of `unverified_epoch`,
    /// which is the promise of a replica that does not vote, names any holder, asks every peer.
    /// The answers also show which peers have this replica's last revocation.
    pub(crate) fn erase_tokens(
        &mut self,
        deadlines: &mut Deadlines,
        unverified_epoch: Option<u64>,
    ) {
        let has_holders = unverified_epoch.is_some_and(|epoch| !self.get_holders(epoch).is_empty());
        let peers = if has_holders { &self.peers[..] } else { &[] };
        let uninformed_peers = self.list_uninformed_peers();
        let requests = self
            .redemption
            .poll_requests(deadlines, peers, &uninformed_peers);
        self.send_requests(requests);
    }

    /// Begins to stop, and returns false if that has begun before.
    pub(crate) fn begin_stop(&mut self, now: Timestamp, id: RequestId) -> bool {
        if self.is_stopping || self.stop.is_some() {
            return false;
        }
        self.stop = Some(PendingStop {
            id,
            deadline: now + MAX_STOP_DELAY,
            request: None,
            survey: VoterSurvey::default(),
        });
        true
    }

    /// Returns [`kiroa_protocol::ReplicaStatus::token_holders`].
    pub(crate) fn list_token_holders(&self) -> Vec<u16> {
        match self.designation.epoch {
            // Every leader still names them, because this process has reported no others.
            0 if self.redemption.is_confirmed() => self.redemption.list_holders(),
            _ => self.designation.holders.clone(),
        }
    }

    /// Collects the tokens of a pending stop, then ends the vote and writes them to `storage`.
    /// `voting_epoch` is the promise of a voting replica.
    ///
    /// The replica votes until it has them, because an election may need it before a leader can name
    /// holders. Only the tokens of the holders that it knows last reach the disk (P3).
    pub(crate) fn advance_stop(
        &mut self,
        deadlines: &mut Deadlines,
        voting_epoch: Option<u64>,
        storage: Option<&Arc<Storage>>,
    ) {
        let Some(mut stop) = self.stop.take() else {
            return;
        };
        // The holders confirm the stored tokens to no later process, so this one must vote and
        // replace them.
        if voting_epoch.is_none()
            && self.origin == Origin::InitialDisk
            && storage.is_some()
            && self.redemption.can_be_confirmed()
            && !deadlines.poll_deadline(stop.deadline)
        {
            if self.redemption.is_confirmed() {
                // The vote resumes later in this pass, and the next one continues the stop.
                deadlines.poll_deadline(deadlines.now() + Duration::from_millis(1));
            }
            self.stop = Some(stop);
            return;
        }
        // A token would let an assumed vote return as a verified one.
        let voting_epoch = voting_epoch
            .filter(|_| self.peers.len() > self.min_holder_count && !self.is_vote_assumed());
        let may_change = voting_epoch.is_some_and(|it| {
            it != self.designation.epoch || it == 0 || self.designation.is_pending
        });
        let holders = (voting_epoch.map(|_| self.list_token_holders()))
            .filter(|it| it.len() >= self.min_holder_count);
        let (epoch, holders) = (self.designation.epoch, holders.unwrap_or_default());
        // The leader may have named no holders only because it has not noticed a peer's failure.
        let is_survey_pending = voting_epoch.is_some()
            && holders.is_empty()
            && stop.survey.count_voters() <= self.min_holder_count
            && !deadlines.poll_deadline(self.coordinator_deadline);
        if is_survey_pending {
            self.send_requests(stop.survey.poll_requests(deadlines, &self.peers));
        }
        let request = (stop.request.take())
            .filter(|request| request.is_addressed_to(epoch, &holders))
            .unwrap_or_else(|| TokenRequest::new(deadlines.now(), epoch, &holders));
        let request = stop.request.insert(request);
        let tokens = request.select_tokens(self.min_holder_count).or_else(|| {
            let has_failed = !may_change && !is_survey_pending && request.poll_failure(deadlines);
            (has_failed || deadlines.poll_deadline(stop.deadline)).then(Vec::new)
        });
        let Some(tokens) = tokens else {
            let requests = (stop.request.as_mut()).map(|it| it.poll_requests(deadlines));
            self.send_requests(requests.unwrap_or_default());
            self.stop = Some(stop);
            return;
        };
        self.is_stopping = true;
        let holders = Vec::from_iter(tokens.iter().map(|(holder, _)| holder));
        tracing::info!(token_holders = ?holders, "stopping");
        let tokens = self.mask_tokens(&tokens);
        let (storage, has_peers) = (storage.cloned(), !self.peers.is_empty());
        let record_stop = move || match storage {
            Some(storage) if !tokens.is_empty() => storage.write_shutdown_tokens(tokens),
            _ => Ok(()),
        };
        self.actions
            .push(RestartAction::RecordStop(stop.id, Box::new(record_stop)));
    }
}
