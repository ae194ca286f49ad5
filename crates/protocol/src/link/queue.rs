//! The messages that wait for room in a channel's window, and their division into fragments.

use std::{collections::VecDeque, ops::Range};

use kiroa_types::AttemptId;
use postcard::ser_flavors::{Flavor, Size};

use super::priority::Priority;
use crate::{Fragment, LiveAttempts, Message, Timestamp};

/// Bound on the encoding of a message: a slice that is a whole block, or its reads or output.
pub const MAX_MESSAGE_BYTES: usize = kiroa_types::limits::MAX_OUTPUT_BYTES;
/// Bound on the bytes of a channel's messages, except as [`MessageQueue::push_message`] says.
pub(super) const MAX_PENDING_BYTES: usize = 256 << 20;
/// Bound on the bytes of the waiting messages of one attempt: its reads, dependencies and output.
const MAX_ATTEMPT_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A larger message is split. Its transfer then shows progress, and a resend repeats only a part.
pub(super) const FRAGMENT_BYTES: usize = 256 << 10;
/// Bound on the number of waiting messages.
const MAX_QUEUED_MESSAGES: usize = 4096;

/// The content of one frame.
#[derive(Debug)]
pub(super) struct Payload {
    pub(super) message: Option<Message>,
    pub(super) fragment: Option<Fragment>,
    pub(super) byte_count: usize,
    pub(super) queued_at: Timestamp,
    /// The number of its frames that a later frame overtook.
    pub(super) loss_count: u8,
    pub(super) priority: Priority,
    /// Whether its attempt has ended since it was sent.
    pub(super) is_obsolete: bool,
}

#[derive(Debug)]
struct Entry {
    message: Message,
    message_id: u64,
    priority: Priority,
    queued_at: Timestamp,
    /// The part of the encoding that has not been taken.
    remainder: Range<usize>,
}

#[derive(Debug)]
pub(super) struct MessageQueue {
    /// A partly sent message, and then the others by priority and time.
    entries: VecDeque<Entry>,
    byte_count: usize,
    next_message_id: u64,
}

/// Returns the length of the encoding of `message`.
pub(super) fn count_message_bytes(message: &Message) -> usize {
    postcard::serialize_with_flavor(message, Size::default()).expect("counting cannot fail")
}

/// Keeps one range of an encoding, so no call copies more than a fragment.
struct RangeWriter {
    skipped_bytes: usize,
    max_bytes: usize,
    output: Vec<u8>,
}

impl Flavor for RangeWriter {
    type Output = Vec<u8>;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let (skipped, rest) = bytes.split_at(self.skipped_bytes.min(bytes.len()));
        self.skipped_bytes -= skipped.len();
        let length = rest.len().min(self.max_bytes - self.output.len());
        self.output.extend_from_slice(&rest[..length]);
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.output)
    }
}

impl Entry {
    fn is_started(&self) -> bool {
        self.remainder.start > 0
    }

    fn get_attempt(&self) -> Option<AttemptId> {
        match &self.message {
            Message::Session(envelope) => Some(envelope.get_attempt()),
            _ => None,
        }
    }

    fn take_fragment(&mut self) -> Fragment {
        let (offset, length) = (
            self.remainder.start,
            self.remainder.len().min(FRAGMENT_BYTES),
        );
        self.remainder.start += length;
        let writer = RangeWriter {
            skipped_bytes: offset,
            max_bytes: length,
            output: Vec::with_capacity(length),
        };
        let bytes = postcard::serialize_with_flavor(&self.message, writer);
        Fragment {
            message_id: self.message_id,
            message_bytes: self.remainder.end,
            offset,
            bytes: bytes.expect("the writer cannot fail").into(),
        }
    }
}

impl MessageQueue {
    pub(super) fn new(first_message_id: u64) -> Self {
        Self {
            entries: VecDeque::new(),
            byte_count: 0,
            next_message_id: first_message_id,
        }
    }

    pub(super) fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the whole size of the largest message, part of which may have been taken.
    pub(super) fn find_max_message_bytes(&self) -> usize {
        let sizes = self.entries.iter().map(|entry| entry.remainder.end);
        sizes.max().unwrap_or(0)
    }

    /// Returns the priority and the queue time of the message that leaves next.
    pub(super) fn describe_first_message(&self) -> Option<(Priority, Timestamp)> {
        self.entries.front().map(|it| (it.priority, it.queued_at))
    }

    /// Returns whether a copy of `message`, whose encoding has `byte_count` bytes, waits unsent.
    pub(super) fn has_message(&self, message: &Message, byte_count: usize) -> bool {
        (self.entries.iter()).any(|it| it.remainder == (0..byte_count) && it.message == *message)
    }

    /// Returns the index of the oldest unsent message of `priority` or a later one.
    fn find_index(&self, priority: Priority) -> usize {
        (self.entries).partition_point(|it| it.is_started() || it.priority < priority)
    }

    /// Inserts `message`, whose encoding has `byte_count` bytes. Drops optional messages, queries, and then the
    /// first others, until at most `max_bytes` wait, and returns their number. A partly sent message stays: if
    /// each were displaced before its last fragment, the link would deliver none. So do the messages
    /// of the oldest one's attempt, which may alone exceed `max_bytes` and needs them all.
    pub(super) fn push_message(
        &mut self,
        now: Timestamp,
        message: Message,
        priority: Priority,
        byte_count: usize,
        max_bytes: usize,
    ) -> u64 {
        let is_full = |queue: &Self| {
            queue.byte_count + byte_count > max_bytes || queue.entries.len() >= MAX_QUEUED_MESSAGES
        };
        let mut drop_count = 0;
        for dropped in [Priority::Optional, Priority::Query] {
            drop_count += self.drop_messages(self.find_index(dropped), |queue, _| is_full(queue));
            if priority == dropped && is_full(self) {
                return drop_count + 1;
            }
        }
        let is_started = self.entries.front().is_some_and(Entry::is_started);
        drop_count += self.drop_messages(is_started.into(), |queue, _| {
            queue.byte_count + byte_count > MAX_ATTEMPT_BYTES
                || queue.entries.len() >= MAX_QUEUED_MESSAGES
        });
        let kept_attempt = self.entries.front().and_then(Entry::get_attempt);
        let mut index = is_started.into();
        while self.byte_count + byte_count > max_bytes && index < self.entries.len() {
            drop_count += self.drop_messages(index, |queue, entry| {
                queue.byte_count + byte_count > max_bytes
                    && (kept_attempt.is_none() || entry.get_attempt() != kept_attempt)
            });
            index += 1;
        }
        self.next_message_id += 1;
        self.byte_count += byte_count;
        let index = (self.entries).partition_point(|it| {
            it.is_started() || (it.priority, it.queued_at) <= (priority, now)
        });
        let entry = Entry {
            message,
            message_id: self.next_message_id,
            priority,
            queued_at: now,
            remainder: 0..byte_count,
        };
        self.entries.insert(index, entry);
        drop_count
    }

    /// Drops the messages that were queued up to `cutoff`, and returns their number.
    pub(super) fn expire_messages(&mut self, cutoff: Timestamp) -> u64 {
        self.retain_messages(|entry| entry.queued_at > cutoff)
    }

    /// As [`Self::expire_messages`], for the unsent ones of `priority`.
    pub(super) fn expire_unsent_messages(&mut self, priority: Priority, cutoff: Timestamp) -> u64 {
        self.drop_messages(self.find_index(priority), |_, it| {
            it.priority == priority && it.queued_at <= cutoff
        })
    }

    /// Drops the messages that `live_attempts` make obsolete, and returns their number. A partly sent
    /// one stays, since its receiver would hold the first part until a timeout.
    pub(super) fn drop_obsolete_messages(&mut self, live_attempts: &LiveAttempts) -> u64 {
        self.retain_messages(|it| it.is_started() || !it.message.is_obsolete(live_attempts))
    }

    /// Drops the messages that `is_kept` rejects, and returns their number.
    fn retain_messages(&mut self, is_kept: impl Fn(&Entry) -> bool) -> u64 {
        let entry_count = self.entries.len();
        self.entries.retain(|entry| {
            let is_kept = is_kept(entry);
            self.byte_count -= entry.remainder.len() * usize::from(!is_kept);
            is_kept
        });
        (entry_count - self.entries.len()) as u64
    }

    /// Drops the message at `index` until `is_dropped` rejects one.
    fn drop_messages(&mut self, index: usize, is_dropped: impl Fn(&Self, &Entry) -> bool) -> u64 {
        let mut drop_count = 0;
        while let Some(oldest) = self
            .entries
            .get(index)
            .filter(|entry| is_dropped(self, entry))
        {
            self.byte_count -= oldest.remainder.len();
            self.entries.remove(index);
            drop_count += 1;
        }
        drop_count
    }

    /// Returns the first message, or its next fragment.
    pub(super) fn pop_payload(&mut self) -> Option<Payload> {
        let entry = self.entries.front_mut()?;
        let (queued_at, message_bytes) = (entry.queued_at, entry.remainder.end);
        let priority = entry.priority;
        let fragment = (message_bytes > FRAGMENT_BYTES).then(|| entry.take_fragment());
        let byte_count = (fragment.as_ref()).map_or(message_bytes, |part| part.bytes.len());
        let finished =
            (self.entries).pop_front_if(|entry| fragment.is_none() || entry.remainder.is_empty());
        self.byte_count -= byte_count;
        Some(Payload {
            message: finished.filter(|_| fragment.is_none()).map(|it| it.message),
            fragment,
            byte_count,
            queued_at,
            loss_count: 0,
            priority,
            is_obsolete: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Hash, SessionId};

    use super::*;
    use crate::{Body, Envelope, Tag};

    #[test]
    fn full_queue_keeps_the_message_that_is_partly_sent() {
        let message = Message::CatchUp(vec![0; FRAGMENT_BYTES].into());
        let (mut queue, byte_count) = (MessageQueue::new(0), count_message_bytes(&message));
        let push_message = |queue: &mut MessageQueue| {
            queue.push_message(
                Timestamp::ZERO,
                message.clone(),
                Priority::Immediate,
                byte_count,
                2 * byte_count,
            )
        };
        push_message(&mut queue);
        let first = queue.pop_payload().unwrap().fragment.unwrap();
        assert_eq!([(); 3].map(|()| push_message(&mut queue)), [0, 1, 1]);
        let second = queue.pop_payload().unwrap().fragment.unwrap();
        assert_eq!(
            (second.message_id, second.offset),
            (first.message_id, FRAGMENT_BYTES)
        );
    }

    #[test]
    fn full_queue_keeps_every_message_of_the_oldest_attempt() {
        let mut queue = MessageQueue::new(0);
        let mut push_message = |sequence| {
            let session = SessionId {
                height: 1,
                base_version: Default::default(),
                block_hash: Hash::ZERO,
            };
            let attempt = AttemptId {
                epoch: 1,
                sequence,
                plan_hash: Hash::ZERO,
            };
            let body = Body::Verified {
                slice: 0,
                transaction_nanoseconds: 0,
            };
            let envelope = Envelope::new(Tag { session, attempt }, body);
            queue.push_message(
                Timestamp::ZERO,
                envelope.into(),
                Priority::Height(1),
                100,
                200,
            )
        };
        assert_eq!(
            [1, 2, 1, 1, 2, 3, 1].map(&mut push_message),
            [0, 0, 1, 0, 0, 1, 1]
        );
        let sequences = queue.entries.iter().filter_map(Entry::get_attempt);
        assert!(sequences.map(|it| it.sequence).eq([1; 4]));
    }
}
