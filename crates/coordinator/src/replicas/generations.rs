//! Keeps the old and the new process of a moved replica out of disjoint majorities.
//!
//! A move raises the lowest valid generation of the replica's credentials, and every status reports
//! those of its partition. A coordinator that has seen the new value ignores the old process,
//! whatever its own `cluster.toml` says. The new process votes only after every majority that could
//! contain the old one has a member that reports the new value.

use kiroa_protocol::{ReplicaGenerations, ReplicaStatus};
use kiroa_types::NodeId;

use super::{Replica, Replicas, is_voter};

impl Replicas {
    /// Takes the `generations` that `node` reports, and forgets the statuses of the processes that
    /// they revoke. Returns false if the reporting process is itself revoked.
    pub(crate) fn record_generations(
        &mut self,
        node: NodeId,
        generations: &ReplicaGenerations,
    ) -> bool {
        let NodeId::State { partition, .. } = node else {
            return false;
        };
        if (self.find_replica(node)).is_none_or(|it| generations.own < it.min_generation) {
            return false;
        }
        let mut partitions = self.all.chunks_mut(self.topology.replica_count.into());
        let replicas = partitions.nth(partition.into()).unwrap_or_default();
        for (replica, &minimum) in replicas.iter_mut().zip(&generations.minimums) {
            if minimum > replica.min_generation {
                replica.min_generation = minimum;
                (replica.status).take_if(|status| status.generations.own < minimum);
            }
        }
        true
    }

    /// Returns whether `replica` may become a voter: it has every revocation that its partition has
    /// reported, and a voting majority without it, or else all other replicas, have its own.
    pub(crate) fn are_revocations_stored(&self, replica: &Replica) -> bool {
        let (
            NodeId::State {
                partition,
                replica: index,
            },
            Some(status),
        ) = (replica.node, replica.status())
        else {
            return false;
        };
        let (partition, index) = (self.get_partition(partition), usize::from(index));
        let is_current = (partition.iter().enumerate())
            .all(|(index, it)| status.generations.get_minimum(index) >= it.min_generation);
        let has_revocation =
            |other: &&ReplicaStatus| other.generations.get_minimum(index) >= replica.min_generation;
        let others = partition.iter().filter(|other| other.node != replica.node);
        let witnesses = others.filter_map(Replica::status).filter(has_revocation);
        is_current
            && (replica.min_generation == 0
                || witnesses.clone().count() == partition.len() - 1
                || witnesses.filter(|it| is_voter(it)).count() >= self.topology.majority())
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::VotingStatus;
    use kiroa_types::Topology;

    use super::*;
    use crate::test_support::{create_status, create_topology};

    fn create_replicas(replica_count: u16) -> Replicas {
        Replicas::new(Topology {
            replica_count,
            ..create_topology()
        })
    }

    /// Reports a status of a voter, or of a moved replica, and returns whether it was taken.
    fn report_status(replicas: &mut Replicas, replica: u16, own: u32, minimums: &[u32]) -> bool {
        let (partition, mut status) = (0, create_status(None));
        let node = NodeId::State { partition, replica };
        let previous = replicas.all[usize::from(replica)].status();
        status.sequence = previous.map_or(1, |it| it.sequence + 1);
        status.generations = ReplicaGenerations {
            own,
            minimums: minimums.to_vec(),
        };
        if own > 0 {
            status.voting_status = VotingStatus::Unverified;
        }
        let is_taken = replicas.record_generations(node, &status.generations);
        if is_taken {
            replicas.record_status(node, status, 1);
        }
        is_taken
    }

    fn may_vote(replicas: &Replicas, index: usize) -> bool {
        replicas.are_revocations_stored(&replicas.all[index])
    }

    #[test]
    fn peer_with_the_revocation_voids_the_statuses_of_the_old_process() {
        let replicas = &mut create_replicas(3);
        assert!(report_status(replicas, 0, 0, &[0, 0, 0]));
        assert!(report_status(replicas, 1, 0, &[1, 0, 0]));
        assert!(replicas.all[0].status().is_none());
        assert!(!report_status(replicas, 0, 0, &[0, 0, 0]));
        // A rotated key stays valid on a host that lacks the revocation of the previous one.
        assert!(report_status(replicas, 0, 1, &[0, 0, 0]));
    }

    #[test]
    fn moved_replica_votes_only_after_both_peers_have_its_revocation() {
        let replicas = &mut create_replicas(3);
        report_status(replicas, 0, 1, &[1, 0, 0]);
        report_status(replicas, 1, 0, &[1, 0, 0]);
        report_status(replicas, 2, 0, &[0, 0, 0]);
        assert_eq!([0, 2].map(|it| may_vote(replicas, it)), [false, false]);
        report_status(replicas, 2, 0, &[1, 0, 0]);
        assert_eq!([0, 2].map(|it| may_vote(replicas, it)), [true, true]);
    }

    #[test]
    fn two_moved_replicas_are_not_a_part_of_each_others_majority() {
        let (replicas, minimums) = (&mut create_replicas(5), [1, 1, 0, 0, 0]);
        for (replica, own) in [(0, 1), (1, 1), (2, 0), (3, 0)] {
            report_status(replicas, replica, own, &minimums);
        }
        assert!(!may_vote(replicas, 0));
        report_status(replicas, 4, 0, &minimums);
        assert!(may_vote(replicas, 0));
    }

    #[test]
    fn moved_sole_replica_needs_no_peer() {
        let replicas = &mut create_replicas(1);
        report_status(replicas, 0, 1, &[1]);
        assert!(may_vote(replicas, 0));
    }
}
