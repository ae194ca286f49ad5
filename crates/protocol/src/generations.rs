//! The generations of credentials, which distinguish a moved node's old process from its new one.

use std::collections::BTreeMap;

use kiroa_types::NodeId;

/// The revocations that a node has stored durably, and that its transport enforces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Generations {
    /// The generation of the node's own certificate.
    pub own: u32,
    /// The lowest valid generation of the certificate authority.
    pub authority_minimum: u32,
    /// The lowest valid generation of each node; 0 for a node without an entry.
    pub minimums: BTreeMap<NodeId, u32>,
}

impl Generations {
    /// Returns the lowest valid generation of `node`.
    pub fn get_minimum(&self, node: NodeId) -> u32 {
        self.minimums.get(&node).copied().unwrap_or(0)
    }

    /// Returns a number that increases with each revocation of a certificate of `node`, or of an
    /// authority. Of two nodes, the one with the lower number may accept what the other refuses.
    pub(crate) fn count_revocations(&self, node: NodeId) -> u32 {
        self.get_minimum(node)
            .saturating_add(self.authority_minimum)
    }
}
