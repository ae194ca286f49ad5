//! The routes to a peer, and the choice of relays.

use std::collections::BTreeSet;

use kiroa_types::NodeId;

use crate::Hop;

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

/// The peers that answer on their direct route.
#[derive(Debug, Default)]
pub(crate) struct Relays(BTreeSet<NodeId>);

impl Relays {
    pub(crate) fn set_usable(&mut self, relay: NodeId, is_usable: bool) {
        match is_usable {
            true => self.0.insert(relay),
            false => self.0.remove(&relay),
        };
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
            let mut relays = self.0.iter().filter(|&&relay| {
                are_peers(relay, destination)
                    && matches!(relay, NodeId::Coordinator(_)) == is_coordinator
            });
            let position = index.checked_rem(relays.clone().count() as u64)?;
            relays.nth(position as usize).copied().map(Route::Relay)
        };
        choose_among(is_last_resort).or_else(|| choose_among(!is_last_resort))
    }
}
