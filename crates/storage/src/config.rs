//! What the configuration and the program require of a data directory.

use kiroa_types::{HistoryId, MembershipRecord, Rules, VoterSet};

use crate::Identity;

/// The replica for which a directory is opened.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The owner of the directory.
    pub identity: Identity,
    /// The history that the cluster follows.
    pub history_id: HistoryId,
    /// Number of replicas with which each partition was created.
    pub initial_replica_count: u16,
    /// The rules of this program.
    pub rules: Rules,
    /// The cluster's protocol version, which selects the format of the directory.
    pub protocol_version: u16,
}

impl ReplicaConfig {
    /// Returns the configuration of a replica of a new cluster.
    pub fn new(identity: Identity, initial_replica_count: u16, rules: Rules) -> Self {
        Self {
            identity,
            history_id: identity.get_first_history_id(),
            initial_replica_count,
            rules,
            protocol_version: kiroa_types::PROTOCOL_VERSION,
        }
    }

    /// Returns the record of the base state.
    pub(crate) fn create_initial_record(&self) -> MembershipRecord {
        let set = VoterSet::new(0..self.initial_replica_count);
        MembershipRecord::new(0, self.identity.base.version.height, set)
    }
}
