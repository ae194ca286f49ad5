//! The coordinator process to which each promise was given. A moved coordinator has two processes,
//! which own the same epochs, and a promise must count for only one of them.

use std::collections::BTreeMap;

/// The coordinator incarnation for each promise of this process, from the durable promise on.
#[derive(Default)]
pub(crate) struct Promisees(BTreeMap<u64, u64>);

impl Promisees {
    /// Records that `incarnation` obtained the promise of `epoch`, or leads that epoch. The leader
    /// replaces a candidate: otherwise a replica that it admits would vote for that candidate.
    pub(crate) fn record_promise(&mut self, epoch: u64, incarnation: u64, durable_promise: u64) {
        self.0.insert(epoch, incarnation);
        self.0.retain(|&epoch, _| epoch >= durable_promise);
    }

    /// Records that the disk already held the promise of `epoch`, for an unknown incarnation.
    pub(crate) fn forget_promise(&mut self, epoch: u64) {
        self.0.remove(&epoch);
    }

    pub(crate) fn get_incarnation(&self, epoch: u64) -> Option<u64> {
        self.0.get(&epoch).copied()
    }
}
