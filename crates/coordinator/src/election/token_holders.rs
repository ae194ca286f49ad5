//! Which peers may hold a replica's shutdown token. See "Clean restarts" in `docs/protocol.md`.
//!
//! A token lets a disk vote without an admission. A replica that is admitted without it must
//! therefore have it erased, or a copy of that disk could vote later (P3). Only the leader can tell
//! a replica with a blank disk whom to ask.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::Timestamp;
use kiroa_types::NodeId;

use crate::replicas::{Replica, Replicas, is_voter};

#[derive(Default)]
struct Holders {
    /// What heartbeats name, from `sequence` on.
    current: BTreeSet<u16>,
    sequence: u64,
    /// What earlier heartbeats named, while the replica may have stopped with one of them.
    earlier: BTreeSet<u16>,
    /// Whether the partition has too few voters to show which holders the replica needs.
    is_pending: bool,
}

impl Holders {
    fn designate_peers(&mut self, peers: BTreeSet<u16>, sequence: u64) {
        if peers != self.current {
            self.earlier
                .extend(std::mem::replace(&mut self.current, peers));
            self.sequence = sequence;
        }
    }
}

/// The holders of every replica in one epoch.
#[derive(Default)]
pub(super) struct TokenHolders(BTreeMap<NodeId, Holders>);

fn get_index(replica: &Replica) -> u16 {
    match replica.node() {
        NodeId::State { replica, .. } => replica,
        node => unreachable!("{node} is no replica"),
    }
}

impl TokenHolders {
    /// Begins an epoch with the pairs of replicas in its promises. A quorum includes a replica or one
    /// of its holders, and after its promise neither uses a pair that it has not reported.
    ///
    /// A replica may issue tokens to the holders that it is given, so each pair counts in both
    /// directions.
    pub(super) fn from_promises(replicas: &Replicas, epoch: u64) -> Self {
        let mut holders = Self::default();
        for (partition, members) in (0..).zip(replicas.iter_partitions()) {
            for holder in members {
                let promise = holder
                    .status()
                    .filter(|status| status.promised_epoch == epoch);
                let own = get_index(holder);
                let peers = (promise.iter())
                    .flat_map(|status| status.held_tokens.iter().chain(&status.token_holders))
                    .filter(|&&peer| usize::from(peer) < members.len() && peer != own);
                for (replica, other) in peers.flat_map(|&peer| [(peer, own), (own, peer)]) {
                    let entry = holders.0.entry(NodeId::State { partition, replica });
                    entry.or_default().current.insert(other);
                }
            }
        }
        holders
    }

    /// Prepares the heartbeat `sequence`. Holders are designated only in a partition whose voters
    /// are a bare majority, so a replica never waits for a peer that its partition could do without.
    pub(super) fn update_holders(
        &mut self,
        now: Timestamp,
        replicas: &Replicas,
        epoch: u64,
        sequence: u64,
    ) {
        for partition in replicas.iter_partitions() {
            let majority = replicas.topology().majority();
            let mut voters = Vec::from_iter(partition.iter().filter(|it| it.is_usable(now, epoch)));
            // A voter whose disk hangs answers heartbeats, but could promise no further epoch.
            let can_write = |voter: &&Replica| voter.status().is_some_and(|it| !it.is_log_stalled);
            if voters.iter().copied().filter(can_write).count() >= majority {
                voters.retain(can_write);
            }
            let is_degraded = voters.len() == majority && majority < partition.len();
            for replica in partition {
                let holders = self.0.entry(replica.node()).or_default();
                if let Some(status) = replica.get_status_since(holders.sequence)
                    && is_voter(status)
                {
                    holders.earlier = status.token_holders.iter().copied().collect();
                }
                holders.is_pending = voters.len() < majority || !replica.is_usable(now, epoch);
                let peers = if replica.is_usable(now, epoch) {
                    let peers = voters
                        .iter()
                        .copied()
                        .filter(|peer| is_degraded && peer.node() != replica.node());
                    peers.map(get_index).collect()
                } else {
                    &holders.current | &holders.earlier
                };
                holders.designate_peers(peers, sequence);
            }
        }
    }

    /// Returns [`kiroa_protocol::Leadership::are_holders_pending`].
    pub(super) fn are_pending(&self, replica: NodeId) -> bool {
        self.0.get(&replica).is_none_or(|it| it.is_pending)
    }

    pub(super) fn list_holders(&self, replica: NodeId) -> Vec<u16> {
        let holders = self.0.get(&replica).into_iter();
        holders
            .flat_map(|holders| holders.current.iter().copied())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::{ReplicaStatus, VotingStatus};

    use super::*;
    use crate::test_support::{EPOCH, create_replicas, create_status};

    const fn name_replica(replica: u16) -> NodeId {
        NodeId::State {
            partition: 0,
            replica,
        }
    }

    /// Records a status that answers heartbeat `sequence`.
    fn record_status(
        replicas: &mut Replicas,
        replica: u16,
        sequence: u64,
        voting_status: VotingStatus,
    ) {
        let mut status = ReplicaStatus {
            sequence: sequence + 1,
            voting_status,
            ..create_status(None)
        };
        status.heartbeat.sequence = sequence;
        replicas.record_status(name_replica(replica), status, sequence);
    }

    fn send_heartbeat(holders: &mut TokenHolders, replicas: &Replicas, sequence: u64) -> Vec<u16> {
        holders.update_holders(Timestamp::ZERO, replicas, EPOCH, sequence);
        holders.list_holders(name_replica(0))
    }

    #[test]
    fn p3_holder_stays_until_the_replica_has_answered_a_heartbeat_without_it() {
        for (answered_sequence, expected) in [(2, vec![1]), (3, vec![])] {
            let (mut holders, mut replicas) =
                (TokenHolders::default(), create_replicas(Default::default()));
            assert_eq!(send_heartbeat(&mut holders, &replicas, 1), []);
            replicas.record_reachability(name_replica(2), false);
            assert_eq!(send_heartbeat(&mut holders, &replicas, 2), [1]);
            replicas.record_reachability(name_replica(2), true);
            assert_eq!(send_heartbeat(&mut holders, &replicas, 3), []);
            record_status(&mut replicas, 0, answered_sequence, VotingStatus::Voting);
            assert_eq!(send_heartbeat(&mut holders, &replicas, 4), []);
            record_status(&mut replicas, 0, 4, VotingStatus::Empty);
            assert_eq!(send_heartbeat(&mut holders, &replicas, 5), expected);
        }
    }

    #[test]
    fn voter_with_a_stalled_log_is_no_holder_and_a_sole_voter_must_wait_for_one() {
        let (mut holders, mut replicas) =
            (TokenHolders::default(), create_replicas(Default::default()));
        let status = ReplicaStatus {
            sequence: 2,
            is_log_stalled: true,
            ..create_status(None)
        };
        replicas.record_status(name_replica(2), status, 1);
        assert_eq!(send_heartbeat(&mut holders, &replicas, 1), [1]);
        assert!(!holders.are_pending(name_replica(0)));
        (1..3).for_each(|index| replicas.record_reachability(name_replica(index), false));
        assert_eq!(send_heartbeat(&mut holders, &replicas, 2), []);
        assert!(holders.are_pending(name_replica(0)));
    }

    #[test]
    fn p3_new_epoch_learns_holders_from_its_promises() {
        let mut replicas = create_replicas(Default::default());
        record_status(&mut replicas, 0, 1, VotingStatus::Empty);
        let promise = ReplicaStatus {
            sequence: 2,
            held_tokens: vec![0, 9],
            ..create_status(None)
        };
        replicas.record_status(name_replica(2), promise, 1);
        let mut holders = TokenHolders::from_promises(&replicas, EPOCH);
        assert_eq!(send_heartbeat(&mut holders, &replicas, 2), [2]);
        assert_eq!(holders.0.len(), 6);
    }

    #[test]
    fn p3_holders_that_a_replica_reports_outlast_its_process() {
        for is_in_promise in [false, true] {
            let mut replicas = create_replicas(Default::default());
            let mut holders = TokenHolders::default();
            let mut status = ReplicaStatus {
                sequence: 2,
                token_holders: vec![2],
                ..create_status(None)
            };
            status.heartbeat.sequence = 1;
            replicas.record_status(name_replica(0), status, 1);
            if is_in_promise {
                holders = TokenHolders::from_promises(&replicas, EPOCH);
                assert_eq!(holders.list_holders(name_replica(2)), [0]);
            } else {
                assert_eq!(send_heartbeat(&mut holders, &replicas, 2), []);
            }
            record_status(&mut replicas, 0, 2, VotingStatus::Empty);
            assert_eq!(send_heartbeat(&mut holders, &replicas, 3), [2]);
        }
    }
}
