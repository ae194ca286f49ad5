//! Joins the fragments from one peer into messages.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;

use super::{
    channel::WINDOW_BYTES,
    queue::{FRAGMENT_BYTES, MAX_MESSAGE_BYTES},
};
use crate::{Fragment, Message, Timestamp};

/// Bound on the incomplete messages, and on the remembered complete ones. A sender's window holds
/// fragments of fewer messages.
const MAX_MESSAGE_COUNT: usize = 4 * WINDOW_BYTES / FRAGMENT_BYTES;
/// Bound on the total length of the incomplete messages.
const MAX_INCOMPLETE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// An incomplete message is dropped after this long without a fragment. Its sender has dropped the
/// rest, or sent the first part to an earlier process of this node.
const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The same while frames arrive from another process of the sender. It is not zero, because such a
/// frame may be a late one of the earlier process.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);
/// A process counts its sequences and message identifiers from one random 56-bit number, and they
/// never differ by this much.
const MAX_SEQUENCE_DISTANCE: u64 = 1 << 44;

#[derive(Debug)]
struct Incomplete {
    message_id: u64,
    message_bytes: usize,
    /// When its last fragment arrived.
    received_at: Timestamp,
    /// The encoding up to the first missing fragment.
    prefix: Vec<u8>,
    /// The later fragments, by offset.
    early_fragments: BTreeMap<usize, Bytes>,
}

#[derive(Debug, Default)]
pub(super) struct Reassembly {
    /// In the order of their first fragments' arrival.
    incomplete: VecDeque<Incomplete>,
    complete_ids: VecDeque<u64>,
}

fn is_valid(fragment: &Fragment) -> bool {
    fragment.message_bytes <= MAX_MESSAGE_BYTES
        && fragment.offset < fragment.message_bytes
        && fragment.offset.is_multiple_of(FRAGMENT_BYTES)
        && fragment.bytes.len() == FRAGMENT_BYTES.min(fragment.message_bytes - fragment.offset)
}

impl Reassembly {
    /// Returns the message that `fragment` completes. Invalid and repeated fragments are ignored.
    pub(super) fn insert_fragment(
        &mut self,
        now: Timestamp,
        fragment: Fragment,
    ) -> Option<Message> {
        if !is_valid(&fragment) || self.complete_ids.contains(&fragment.message_id) {
            return None;
        }
        let index = self.find_or_insert_message(&fragment);
        let message = &mut self.incomplete[index];
        message.received_at = now;
        if fragment.offset >= message.prefix.len() {
            (message.early_fragments).insert(fragment.offset, fragment.bytes);
        }
        while let Some(bytes) = message.early_fragments.remove(&message.prefix.len()) {
            message.prefix.extend_from_slice(&bytes);
        }
        if message.prefix.len() < message.message_bytes {
            return None;
        }
        self.complete_ids.truncate(MAX_MESSAGE_COUNT - 1);
        self.complete_ids.push_front(fragment.message_id);
        kiroa_types::decode_bounded(&self.incomplete.remove(index)?.prefix).ok()
    }

    fn find_or_insert_message(&mut self, fragment: &Fragment) -> usize {
        let &Fragment {
            message_id,
            message_bytes,
            ..
        } = fragment;
        let is_match =
            |it: &Incomplete| (it.message_id, it.message_bytes) == (message_id, message_bytes);
        if let Some(index) = self.incomplete.iter().position(is_match) {
            return index;
        }
        let count_bytes =
            |messages: &VecDeque<Incomplete>| messages.iter().map(|it| it.message_bytes).sum();
        while self.incomplete.len() >= MAX_MESSAGE_COUNT
            || MAX_INCOMPLETE_BYTES - message_bytes < count_bytes(&self.incomplete)
        {
            self.incomplete.pop_front();
        }
        self.incomplete.push_back(Incomplete {
            message_id,
            message_bytes,
            received_at: Timestamp::ZERO,
            // A longer message gets further memory only as its fragments arrive.
            prefix: Vec::with_capacity(message_bytes.min(WINDOW_BYTES)),
            early_fragments: BTreeMap::new(),
        });
        self.incomplete.len() - 1
    }

    /// Releases the idle messages of other processes than the one that sent the frame `sequence`.
    pub(super) fn discard_before_restart(&mut self, now: Timestamp, sequence: u64) {
        self.incomplete.retain(|it| {
            it.message_id.abs_diff(sequence) < MAX_SEQUENCE_DISTANCE
                || now < it.received_at + RESTART_TIMEOUT
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.incomplete.is_empty()
    }

    pub(super) fn find_max_message_bytes(&self) -> usize {
        let sizes = self.incomplete.iter().map(|it| it.message_bytes);
        sizes.max().unwrap_or(0)
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        (self
            .incomplete
            .iter()
            .map(|it| it.received_at + FRAGMENT_TIMEOUT))
        .min()
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) {
        (self.incomplete).retain(|it| now < it.received_at + FRAGMENT_TIMEOUT);
    }

    /// Releases the incomplete messages, whose sender has stopped or has dropped the rest.
    pub(super) fn discard_incomplete(&mut self) {
        self.incomplete.clear();
    }
}
