//! The routes to a peer, and the choice of relays.

use std::collections::BTreeSet;

use kiroa_types::NodeId;

use crate::Hop;

/// Bound on the probes of one comparison that go through peers which are relayed themselves.
const MAX_RELAYED_PEER_PROBES: usize = 4;

/// The way that frames take to a peer, and their acknowledgements take back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    #[default]
    Direct,
    Relay(NodeId),
}

impl Route {
    /// Returns the first receiver of a frame for `destination`, and the hop to it.
    pub(crate) fn get_first_hop(self, destination: NodeId) -> (NodeId, Hop) {
        match self {
            Self::Direct => (destination, Hop::Direct),
            Self::Relay(relay) => (relay, Hop::ToRelay { destination }),
        }
    }
}

/// Returns whether two nodes have connections. Replicas of different partitions have none, unless
/// one partition is the other's parent.
pub fn are_peers(first: NodeId, second: NodeId) -> bool {
    match (first.get_partition_id(), second.get_partition_id()) {
        (Some(one), Some(other)) if one != other => {
            one.get_parent() == Some(other) || other.get_parent() == Some(one)
        }
        _ => first != second,
    }
}

/// The peers that may forward frames.
#[derive(Debug, Default)]
pub(crate) struct Relays {
    /// Those that answer on their direct route.
    direct: BTreeSet<NodeId>,
    /// Those that answer, but whose direct route is slow or broken.
    relayed: BTreeSet<NodeId>,
}

impl Relays {
    pub(crate) fn update_peer(&mut self, peer: NodeId, is_reachable: bool, is_direct: bool) {
        self.remove_peer(peer);
        if is_direct {
            self.direct.insert(peer);
        } else if is_reachable {
            self.relayed.insert(peer);
        }
    }

    pub(crate) fn remove_peer(&mut self, peer: NodeId) {
        self.direct.remove(&peer);
        self.relayed.remove(&peer);
    }

    /// Returns up to [`MAX_RELAYED_PEER_PROBES`] routes to `destination` through peers that are relayed
    /// themselves, from `index` in their cycle. A slightly slow first hop may give the fastest route.
    pub(super) fn list_routes_through_relayed_peers(
        &self,
        destination: NodeId,
        index: u64,
    ) -> Vec<Route> {
        let relays = self.relayed.iter().filter(|&&relay| {
            are_peers(relay, destination) && !matches!(relay, NodeId::Coordinator(_))
        });
        let relay_count = relays.clone().count();
        let position = index.checked_rem(relay_count as u64).unwrap_or(0);
        (relays.cycle().skip(position as usize))
            .take(relay_count.min(MAX_RELAYED_PEER_PROBES))
            .map(|&relay| Route::Relay(relay))
            .collect()
    }

    /// Returns the route at `index` in a cycle of relays to `destination`. Coordinators have a cycle
    /// of their own, as the last resort, because every block depends on their bandwidth.
    pub(super) fn choose_route(
        &self,
        destination: NodeId,
        index: u64,
        is_last_resort: bool,
    ) -> Option<Route> {
        let choose_among = |is_coordinator: bool| {
            let mut relays = self.direct.iter().filter(|&&relay| {
                are_peers(relay, destination)
                    && matches!(relay, NodeId::Coordinator(_)) == is_coordinator
            });
            let position = index.checked_rem(relays.clone().count() as u64)?;
            relays.nth(position as usize).copied().map(Route::Relay)
        };
        choose_among(is_last_resort).or_else(|| choose_among(!is_last_resort))
    }
}
