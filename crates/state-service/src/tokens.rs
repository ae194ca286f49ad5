//! Shutdown tokens, with which a restarted replica proves that its disk is current. See "Clean
//! restarts" in `docs/protocol.md`.
//!
//! A holder keeps a token only in memory and confirms it to one incarnation, so no copy of any
//! disk can use it a second time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{ShutdownMessage, ShutdownStep, Timestamp};
use kiroa_storage::ShutdownToken;

use crate::deadlines::Deadlines;

/// The link drops messages to an unreachable peer, so requests are repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A stopping replica waits this long for its tokens.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
enum PeerToken {
    /// It was issued to this incarnation.
    Held(u64, u128),
    /// This incarnation presented it, and gets the same answer if it asks again.
    Redeemed(u64, u128),
}

/// The tokens that this replica holds for its peers.
pub(crate) struct HeldTokens {
    by_peer: BTreeMap<u16, PeerToken>,
    /// The peers that get a token in any epoch, because every promise reports them.
    eligible_peers: BTreeSet<u16>,
    next_token: u128,
}

impl HeldTokens {
    pub(crate) fn new(incarnation: u64) -> Self {
        Self {
            by_peer: BTreeMap::new(),
            eligible_peers: BTreeSet::new(),
            next_token: u128::from(incarnation) << 64,
        }
    }

    /// Returns [`kiroa_protocol::ReplicaStatus::held_tokens`].
    pub(crate) fn list_peers(&self) -> Vec<u16> {
        let owners = (self.by_peer.iter())
            .filter_map(|(&peer, token)| matches!(token, PeerToken::Held(..)).then_some(peer));
        Vec::from_iter(&owners.collect() | &self.eligible_peers)
    }

    /// Makes `peers` eligible, and no others unless `are_others_kept`.
    pub(crate) fn set_eligible_peers(&mut self, peers: &[u16], are_others_kept: bool) {
        self.eligible_peers.retain(|_| are_others_kept);
        self.eligible_peers.extend(peers);
    }

    /// Answers `message` from `peer`. `voting_epoch` is this replica's promise if it votes: the
    /// leader of that epoch knows of the token, and later ones learn of it with the promise.
    pub(crate) fn answer_peer(
        &mut self,
        peer: u16,
        message: ShutdownMessage,
        voting_epoch: Option<u64>,
        min_generation: u32,
    ) -> Option<ShutdownMessage> {
        let incarnation = message.incarnation;
        let step = match (message.step, self.by_peer.get(&peer).copied()) {
            (ShutdownStep::Request { .. }, Some(PeerToken::Held(owner, token)))
                if owner == incarnation =>
            {
                ShutdownStep::Issue(token)
            }
            (ShutdownStep::Request { epoch }, _)
                if voting_epoch
                    .is_some_and(|it| it == epoch || self.eligible_peers.contains(&peer)) =>
            {
                self.eligible_peers.insert(peer);
                self.next_token = self.next_token.wrapping_add(1);
                self.by_peer
                    .insert(peer, PeerToken::Held(incarnation, self.next_token));
                ShutdownStep::Issue(self.next_token)
            }
            // A late copy of the message with which the token's owner itself started.
            (ShutdownStep::Erase(_), Some(PeerToken::Held(owner, _))) if owner == incarnation => {
                return None;
            }
            (ShutdownStep::Erase(presented), known) => {
                let token = match known {
                    Some(PeerToken::Held(_, token)) => Some(token),
                    Some(PeerToken::Redeemed(redeemer, token)) => {
                        Some(token).filter(|_| redeemer == incarnation)
                    }
                    None => None,
                };
                let confirmed = token.filter(|_| token == presented);
                self.by_peer.remove(&peer);
                self.by_peer
                    .extend(confirmed.map(|token| (peer, PeerToken::Redeemed(incarnation, token))));
                ShutdownStep::Erased {
                    was_held: confirmed.is_some(),
                    min_generation,
                }
            }
            _ => return None,
        };
        Some(ShutdownMessage { incarnation, step })
    }
}

/// The erasure of the tokens of this replica's earlier incarnations.
#[derive(Default)]
pub(crate) struct Redemption {
    /// The tokens on the disk that the replica started with, by holder.
    stored: BTreeMap<u16, u128>,
    /// Whether each peer that has answered held the stored token.
    answers: BTreeMap<u16, bool>,
    retry_at: Timestamp,
}

impl Redemption {
    pub(crate) fn new(tokens: &[ShutdownToken]) -> Self {
        Self {
            stored: tokens.iter().copied().collect(),
            ..Self::default()
        }
    }

    pub(crate) fn list_holders(&self) -> Vec<u16> {
        self.stored.keys().copied().collect()
    }

    pub(crate) fn record_answer(&mut self, peer: u16, was_held: bool) {
        self.answers.entry(peer).or_insert(was_held);
    }

    /// Returns whether the replica stopped with this disk and has not voted since.
    pub(crate) fn is_confirmed(&self) -> bool {
        !self.stored.is_empty()
            && self
                .stored
                .keys()
                .all(|holder| self.answers.get(holder) == Some(&true))
    }

    /// Returns whether the disk has tokens, and no holder has denied its own.
    pub(crate) fn can_be_confirmed(&self) -> bool {
        let is_denied = |holder| self.answers.get(holder) == Some(&false);
        !self.stored.is_empty() && !self.stored.keys().any(is_denied)
    }

    pub(crate) fn are_erased(&self, holders: &[u16]) -> bool {
        holders
            .iter()
            .all(|holder| self.answers.contains_key(holder))
    }

    /// Returns the due requests to the holders of the stored tokens and to `other_holders`, unless
    /// they have answered, and to `uninformed_peers`.
    pub(crate) fn poll_requests(
        &mut self,
        deadlines: &mut Deadlines,
        other_holders: &[u16],
        uninformed_peers: &[u16],
    ) -> BTreeMap<u16, ShutdownStep> {
        let holders = self
            .stored
            .keys()
            .chain(other_holders)
            .filter(|holder| !self.answers.contains_key(holder))
            .chain(uninformed_peers);
        let requests = holders.map(|&holder| {
            (
                holder,
                ShutdownStep::Erase(self.stored.get(&holder).copied()),
            )
        });
        select_due_requests(requests.collect(), &mut self.retry_at, deadlines)
    }
}

fn select_due_requests(
    requests: BTreeMap<u16, ShutdownStep>,
    retry_at: &mut Timestamp,
    deadlines: &mut Deadlines,
) -> BTreeMap<u16, ShutdownStep> {
    if requests.is_empty() || !deadlines.poll_deadline(*retry_at) {
        return BTreeMap::new();
    }
    *retry_at = deadlines.now() + RETRY_INTERVAL;
    deadlines.poll_deadline(*retry_at);
    requests
}

/// The peers that have confirmed their vote since a request to stop.
#[derive(Default)]
pub(crate) struct VoterSurvey {
    voters: BTreeSet<u16>,
    /// The stopping peers to which this replica has confirmed its own vote.
    confirmed_peers: BTreeSet<u16>,
    retry_at: Timestamp,
}

impl VoterSurvey {
    pub(crate) fn record_voter(&mut self, peer: u16) {
        if !self.confirmed_peers.contains(&peer) {
            self.voters.insert(peer);
        }
    }

    /// Returns whether this replica may confirm its vote to the stopping `peer`. Two stopping
    /// replicas must not count each other, or neither would wait for a token.
    pub(crate) fn confirm_vote(&mut self, peer: u16) -> bool {
        self.confirmed_peers.insert(peer);
        !self.voters.contains(&peer)
    }

    pub(crate) fn count_voters(&self) -> usize {
        self.voters.len()
    }

    /// Returns the due requests to the `peers` that have not answered.
    pub(crate) fn poll_requests(
        &mut self,
        deadlines: &mut Deadlines,
        peers: &[u16],
    ) -> BTreeMap<u16, ShutdownStep> {
        let silent_peers = peers.iter().filter(|peer| !self.voters.contains(peer));
        let requests = silent_peers.map(|&peer| (peer, ShutdownStep::VoteQuery));
        select_due_requests(requests.collect(), &mut self.retry_at, deadlines)
    }
}

/// The collection of this replica's tokens, just before it stops voting.
pub(crate) struct TokenRequest {
    epoch: u64,
    tokens: BTreeMap<u16, Option<u128>>,
    retry_at: Timestamp,
    deadline: Timestamp,
}

impl TokenRequest {
    pub(crate) fn new(now: Timestamp, epoch: u64, holders: &[u16]) -> Self {
        let tokens = holders.iter().map(|&holder| (holder, None)).collect();
        Self {
            epoch,
            tokens,
            retry_at: now,
            deadline: now + STOP_TIMEOUT,
        }
    }

    /// Returns whether the request asks the ascending `holders` in `epoch`.
    pub(crate) fn is_addressed_to(&self, epoch: u64, holders: &[u16]) -> bool {
        self.epoch == epoch && self.tokens.keys().eq(holders)
    }

    pub(crate) fn record_token(&mut self, holder: u16, token: u128) {
        self.tokens
            .entry(holder)
            .and_modify(|entry| *entry = Some(token));
    }

    pub(crate) fn poll_requests(
        &mut self,
        deadlines: &mut Deadlines,
    ) -> BTreeMap<u16, ShutdownStep> {
        let missing = self.tokens.iter().filter(|(_, token)| token.is_none());
        let requests =
            missing.map(|(&holder, _)| (holder, ShutdownStep::Request { epoch: self.epoch }));
        select_due_requests(requests.collect(), &mut self.retry_at, deadlines)
    }

    /// Returns the tokens of `count` holders, once that many have answered.
    pub(crate) fn select_tokens(&self, count: usize) -> Option<Vec<ShutdownToken>> {
        let tokens = (self.tokens.iter()).filter_map(|(&holder, token)| Some((holder, (*token)?)));
        Some(Vec::from_iter(tokens.take(count))).filter(|it| it.len() == count)
    }

    /// Returns whether no holder was asked, or the timeout has passed.
    pub(crate) fn poll_failure(&self, deadlines: &mut Deadlines) -> bool {
        self.tokens.is_empty() || deadlines.poll_deadline(self.deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::EPOCH;

    fn send_step(
        held: &mut HeldTokens,
        incarnation: u64,
        step: ShutdownStep,
    ) -> Option<ShutdownStep> {
        let answer = held.answer_peer(0, ShutdownMessage { incarnation, step }, Some(EPOCH), 0);
        answer.map(|answer| answer.step)
    }

    fn request_token(held: &mut HeldTokens) -> u128 {
        match send_step(held, 1, ShutdownStep::Request { epoch: EPOCH }) {
            Some(ShutdownStep::Issue(token)) => token,
            answer => panic!("expected a token, found {answer:?}"),
        }
    }

    fn present_token(held: &mut HeldTokens, incarnation: u64, token: Option<u128>) -> bool {
        send_step(held, incarnation, ShutdownStep::Erase(token))
            == Some(ShutdownStep::Erased {
                was_held: true,
                min_generation: 0,
            })
    }

    #[test]
    fn p3_token_is_confirmed_to_one_incarnation_and_a_late_request_does_not_revive_it() {
        let mut held = HeldTokens::new(7);
        let token = request_token(&mut held);
        assert_eq!(
            (request_token(&mut held), held.list_peers()),
            (token, vec![0])
        );
        let answers =
            [2, 2, 3].map(|incarnation| present_token(&mut held, incarnation, Some(token)));
        held.set_eligible_peers(&[], false);
        assert_eq!((answers, held.list_peers()), ([true, true, false], vec![]));
        assert_ne!(request_token(&mut held), token);
        assert!(!present_token(&mut held, 4, Some(token)));
    }

    #[test]
    fn p3_replica_without_the_token_erases_it() {
        let mut held = HeldTokens::new(7);
        let token = request_token(&mut held);
        assert!(!present_token(&mut held, 2, None) && !present_token(&mut held, 3, Some(token)));
    }

    #[test]
    fn p3_token_is_issued_for_another_epoch_only_to_a_reported_peer() {
        let (held, step) = (
            &mut HeldTokens::new(7),
            ShutdownStep::Request { epoch: EPOCH - 1 },
        );
        assert_eq!(send_step(held, 1, step), None);
        held.set_eligible_peers(&[0], false);
        assert_eq!(held.list_peers(), [0]);
        assert!(matches!(
            send_step(held, 1, step),
            Some(ShutdownStep::Issue(_))
        ));
    }

    #[test]
    fn p3_disk_is_confirmed_only_by_every_holder() {
        assert!(!Redemption::default().is_confirmed());
        for was_held in [false, true] {
            let mut redemption = Redemption::new(&[(1, 10), (2, 20)]);
            redemption.record_answer(1, true);
            assert!(!redemption.is_confirmed() && !redemption.are_erased(&[2]));
            redemption.record_answer(2, was_held);
            assert_eq!(
                (redemption.is_confirmed(), redemption.are_erased(&[2])),
                (was_held, true)
            );
        }
    }
}
