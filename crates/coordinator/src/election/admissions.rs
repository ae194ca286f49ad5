//! The replica processes that may become verified in the leader's epoch.

use std::collections::BTreeMap;

use kiroa_types::NodeId;

use crate::replicas::Replica;

/// Changes whenever another incarnation of a replica reports, even an earlier one.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ProcessId {
    incarnation: u64,
    first_sequence: u64,
}

fn identify_process(replica: &Replica) -> Option<ProcessId> {
    Some(ProcessId {
        incarnation: replica.status()?.incarnation,
        first_sequence: replica.first_sequence(),
    })
}

#[derive(Default)]
pub(crate) struct Admissions(BTreeMap<NodeId, ProcessId>);

impl Admissions {
    /// Admits the incarnation that sent the latest status of `replica`.
    pub(super) fn admit_replica(&mut self, replica: &Replica) {
        let process = identify_process(replica).expect("only a replica that answered is admitted");
        self.0.insert(replica.node(), process);
    }

    /// Returns the current incarnation of `replica` if it is admitted.
    pub(crate) fn get_incarnation(&self, replica: &Replica) -> Option<u64> {
        let process = identify_process(replica)?;
        (self.0.get(&replica.node()) == Some(&process)).then_some(process.incarnation)
    }
}
