//! Dividing the reads of cold keys among the voters of a partition. See `journal/cold-keys.md`.
//!
//! One replica reads each bucket and sends it to the others. Nothing waits for such a message: a
//! staging reads what it still lacks.

use std::collections::BTreeSet;

use bytes::Bytes;
use kiroa_protocol::{Message, Outbox};
use kiroa_storage::Identity;
use kiroa_types::{Key, KeyList, MembershipRecord, NodeId};

use crate::Replica;

/// A peer whose link has this much in transit gets no buckets, since its own disk is then faster.
const MAX_BACKLOG_BYTES: usize = 4 << 20;

pub(crate) struct Sharing {
    partition: u16,
    replica: u16,
    unreachable: BTreeSet<NodeId>,
    /// The replicas that have received buckets from this process as voters.
    known_voters: BTreeSet<u16>,
}

impl Sharing {
    pub(crate) fn new(identity: &Identity) -> Self {
        Self {
            partition: identity.partition,
            replica: identity.replica,
            unreachable: BTreeSet::new(),
            known_voters: BTreeSet::new(),
        }
    }

    pub(crate) fn set_reachability(&mut self, peer: NodeId, is_reachable: bool) {
        match is_reachable {
            true => self.unreachable.remove(&peer),
            false => self.unreachable.insert(peer),
        };
    }

    fn get_node(&self, replica: u16) -> NodeId {
        let partition = self.partition;
        NodeId::State { partition, replica }
    }

    fn is_reachable_peer(&self, replica: u16) -> bool {
        replica != self.replica && !self.unreachable.contains(&self.get_node(replica))
    }

    /// Lists the other reachable voters of `record`.
    fn list_peers(&self, record: Option<&MembershipRecord>) -> BTreeSet<u16> {
        let sets = record.into_iter().flat_map(MembershipRecord::list_sets);
        (sets.flat_map(|set| set.voters.iter().copied()))
            .filter(|&it| self.is_reachable_peer(it))
            .collect()
    }

    /// As [`Self::list_peers`], with the demoted ones: one disk may be too slow to read every bucket.
    /// A new learner has no state yet, and needs its link for the copy.
    fn list_recipients(&mut self, record: Option<&MembershipRecord>) -> BTreeSet<u16> {
        let mut recipients = self.list_peers(record);
        self.known_voters.extend(&recipients);
        let learners = record
            .into_iter()
            .flat_map(|it| it.learners.intersection(&self.known_voters));
        recipients.extend(learners.filter(|&&it| self.is_reachable_peer(it)));
        recipients
    }

    /// Returns this replica's share of `keys`, all of which its peers have received too.
    pub(crate) fn select_keys(&self, record: Option<&MembershipRecord>, keys: &KeyList) -> KeyList {
        let peers = self.list_peers(record);
        let rank = peers.range(..self.replica).count();
        let is_own = |key: &Key| usize::from(key.0[31]) % (peers.len() + 1) == rank;
        KeyList::from_keys(&Vec::from_iter(
            keys.as_keys().iter().copied().filter(is_own),
        ))
    }

    /// Sends the peers the `buckets` that this replica has read for the block at `height`.
    pub(crate) fn send_buckets(
        &mut self,
        record: Option<&MembershipRecord>,
        height: u64,
        buckets: &Bytes,
        outbox: &mut Outbox<Replica>,
    ) {
        for peer in self.list_recipients(record.filter(|_| !buckets.is_empty())) {
            let (peer, buckets) = (self.get_node(peer), buckets.clone());
            if outbox.backlogs().count_bytes(peer) < MAX_BACKLOG_BYTES {
                outbox.send_message(peer, Message::OpenBuckets { height, buckets });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_membership;

    #[test]
    fn only_reachable_demoted_learners_get_buckets_and_no_share_of_the_keys() {
        let mut sharing = Sharing {
            partition: 0,
            replica: 0,
            unreachable: BTreeSet::new(),
            known_voters: BTreeSet::new(),
        };
        let mut record = create_membership(0);
        record.set.voters.extend([3, 4]);
        assert_eq!(sharing.list_recipients(Some(&record)), [1, 2, 3, 4].into());
        (record.set.voters, record.learners) = ([0, 1, 2].into(), [3, 4, 5].into());
        sharing.set_reachability(sharing.get_node(4), false);
        assert_eq!(sharing.list_recipients(Some(&record)), [1, 2, 3].into());
        assert_eq!(sharing.list_peers(Some(&record)), [1, 2].into());
    }
}
