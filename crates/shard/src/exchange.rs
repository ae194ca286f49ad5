//! The messages between the slices of one attempt, each of which may have several hosts.

use std::collections::{BTreeMap, btree_map::Entry};

use bytes::Bytes;
use kiroa_protocol::{Assignment, Body, MAX_MESSAGE_BYTES, SERIAL_SLICE};
use kiroa_types::NodeId;

use crate::{
    DependencyMessage,
    attempt::Scope,
    execution::{FULL_REQUEST_ROUND, find_template_digest},
};

/// Bound on the bytes of the messages that a shard retains for one attempt.
const MAX_RECEIVED_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
/// Bound on the number of messages that await an assignment.
const MAX_DEFERRED_MESSAGES: usize = 4096;

/// How a received payload relates to the earlier ones.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Receipt {
    First,
    Copy,
    /// Another host sent a different payload.
    Divergent,
    AboveLimit,
}

#[derive(Default)]
pub(crate) struct Exchange {
    assignment: Option<Assignment>,
    /// Every message sent, with its source slice. A later backup needs them too.
    sent: Vec<(u16, DependencyMessage)>,
    /// By source, destination and round.
    received: BTreeMap<(u16, u16, u8), Bytes>,
    /// The messages that overtook the assignment which names their sender or this shard as a host.
    deferred: Vec<(NodeId, Body)>,
    received_bytes: usize,
}

fn send_dependency(source: u16, message: &DependencyMessage, shard: u16, scope: &mut Scope<'_>) {
    scope.environment.counters.dependency_messages_sent += 1;
    let body = Body::Dependency {
        source,
        destination: message.destination,
        round: message.round,
        payload: message.payload.clone(),
    };
    scope.send_body(NodeId::Shard(shard), body);
}

impl Exchange {
    pub(crate) fn assignment(&self) -> Option<&Assignment> {
        self.assignment.as_ref()
    }

    pub(crate) fn is_host(&self, slice: u16, shard: u16) -> bool {
        (self.assignment()).is_some_and(|assignment| assignment.is_host(slice, shard))
    }

    /// Takes the backups of `assignment` that are new, and sends them what they have missed.
    pub(crate) fn install_assignment(&mut self, assignment: Assignment, scope: &mut Scope<'_>) {
        let Some(known) = &mut self.assignment else {
            self.assignment = Some(assignment);
            return;
        };
        for &backup in assignment.backups.iter().skip(known.backups.len()) {
            known.backups.push(backup);
            for (source, message) in &self.sent {
                if message.destination == backup.slice {
                    send_dependency(*source, message, backup.shard, scope);
                }
            }
        }
    }

    /// Sends `message` to every host of its destination.
    pub(crate) fn send_message(
        &mut self,
        source: u16,
        message: DependencyMessage,
        scope: &mut Scope<'_>,
    ) {
        let assignments = self.assignment.iter();
        for shard in assignments.flat_map(|it| it.iter_hosts(message.destination)) {
            send_dependency(source, &message, shard, scope);
        }
        self.sent.push((source, message));
    }

    /// Records the `payload` that a host of `source` sent to `destination` in `round`.
    pub(crate) fn record_payload(&mut self, key: (u16, u16, u8), payload: &Bytes) -> Receipt {
        match self.received.entry(key) {
            Entry::Occupied(first) if first.get() == payload => Receipt::Copy,
            // Two hosts of a slice can have templates of different heights. Either request is valid.
            Entry::Occupied(first)
                if key.1 == SERIAL_SLICE
                    && key.2 != FULL_REQUEST_ROUND
                    && find_template_digest(first.get()) != find_template_digest(payload) =>
            {
                Receipt::Copy
            }
            Entry::Occupied(_) => Receipt::Divergent,
            Entry::Vacant(_) if self.received_bytes + payload.len() > MAX_RECEIVED_BYTES => {
                Receipt::AboveLimit
            }
            Entry::Vacant(entry) => {
                self.received_bytes += entry.insert(payload.clone()).len();
                Receipt::First
            }
        }
    }

    /// Returns the payload with a source, destination and round, if it has arrived.
    pub(crate) fn find_payload(&self, key: (u16, u16, u8)) -> Option<&Bytes> {
        self.received.get(&key)
    }

    /// Returns the payload with a source, destination and round, if this shard has sent it.
    pub(crate) fn find_sent_payload(&self, key: (u16, u16, u8)) -> Option<&Bytes> {
        let mut messages = self.sent.iter();
        let found = messages.find(|(source, it)| (*source, it.destination, it.round) == key);
        found.map(|(_, message)| &message.payload)
    }

    /// Keeps `body`, which has `byte_count` bytes, until the next assignment, if there is room.
    pub(crate) fn defer_message(&mut self, from: NodeId, body: Body, byte_count: usize) {
        if self.deferred.len() < MAX_DEFERRED_MESSAGES
            && self.received_bytes + byte_count <= MAX_RECEIVED_BYTES
        {
            self.received_bytes += byte_count;
            self.deferred.push((from, body));
        }
    }

    pub(crate) fn take_deferred_messages(&mut self) -> Vec<(NodeId, Body)> {
        self.received_bytes = self.received.values().map(Bytes::len).sum();
        std::mem::take(&mut self.deferred)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_copy_counts_and_a_different_one_is_a_divergence() {
        let mut exchange = Exchange::default();
        let receipts = [(0, "a"), (0, "a"), (1, "b"), (0, "b")]
            .map(|(round, payload)| exchange.record_payload((1, 2, round), &payload.into()));
        let expected = [
            Receipt::First,
            Receipt::Copy,
            Receipt::First,
            Receipt::Divergent,
        ];
        assert_eq!(receipts, expected);
    }
}
