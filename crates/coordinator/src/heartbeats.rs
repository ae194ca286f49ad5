//! The identifiers and the schedule of heartbeats.

use std::collections::VecDeque;

use kiroa_protocol::{HeartbeatId, Timestamp};

use crate::timing::TIMING;

/// Sequences are nanosecond timestamps, so an echoed one shows how old a status can be.
pub(crate) fn to_sequence(time: Timestamp) -> u64 {
    time.as_nanos() as u64
}

pub(crate) struct Heartbeats {
    last_id: HeartbeatId,
    /// When the next round is due. A round asks every replica for its status.
    next_round_at: Timestamp,
    /// When replicas must hear of changed live attempts or a new watermark.
    next_update_at: Option<Timestamp>,
    /// The lower bounds on the sequences of the rounds of the last `max_backoff`, ascending.
    round_sequences: VecDeque<u64>,
}

impl Heartbeats {
    pub(crate) fn new(incarnation: u64) -> Self {
        Self {
            last_id: HeartbeatId {
                incarnation,
                sequence: 0,
            },
            next_round_at: Timestamp::ZERO,
            next_update_at: None,
            round_sequences: VecDeque::new(),
        }
    }

    /// Returns a bound that all later identifiers reach and no earlier one does.
    pub(crate) fn get_next_sequence(&self) -> u64 {
        self.last_id.sequence + 1
    }

    pub(crate) fn issue_id(&mut self, now: Timestamp) -> HeartbeatId {
        self.last_id.sequence = self.get_next_sequence().max(to_sequence(now));
        self.last_id
    }

    /// Returns whether this incarnation issued `id`.
    pub(crate) fn is_issued(&self, id: HeartbeatId) -> bool {
        id.incarnation == self.last_id.incarnation && id.sequence <= self.last_id.sequence
    }

    /// Makes the next round due no later than `deadline`.
    pub(crate) fn schedule_round(&mut self, deadline: Timestamp) {
        self.next_round_at = self.next_round_at.min(deadline);
    }

    /// Requests an extra round soon, and returns a lower bound on its sequence.
    pub(crate) fn request_round(&mut self, now: Timestamp) -> u64 {
        self.schedule_round(now + TIMING.batch_delay);
        self.get_next_sequence()
    }

    /// Returns whether a round is due, and if so schedules the next.
    pub(crate) fn start_due_round(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.next_round_at;
        if is_due {
            self.next_round_at = now + TIMING.heartbeat_interval;
            let min_sequence = to_sequence(now.saturating_sub(TIMING.max_backoff));
            while (self.round_sequences.pop_front_if(|it| *it < min_sequence)).is_some() {}
            (self.round_sequences).push_back(self.get_next_sequence().max(to_sequence(now)));
        }
        is_due
    }

    /// Returns the sequence of the last round up to heartbeat `sequence`, or `sequence` if it is
    /// older than all. Only a round asks for a status: one that echoes an update was sent when a
    /// block advanced, so the age of that update is no latency.
    pub(crate) fn find_round(&self, sequence: u64) -> u64 {
        let count = self.round_sequences.partition_point(|&it| it <= sequence);
        (count.checked_sub(1)).map_or(sequence, |index| self.round_sequences[index])
    }

    /// Makes a heartbeat that asks for no status due no later than `deadline`.
    pub(crate) fn schedule_update(&mut self, deadline: Timestamp) {
        self.next_update_at = Some(self.next_update_at.unwrap_or(deadline).min(deadline));
    }

    /// Returns whether an update is due. A round includes it.
    pub(crate) fn start_due_update(&mut self, now: Timestamp, is_round: bool) -> bool {
        let is_due = |deadline: &mut Timestamp| is_round || now >= *deadline;
        self.next_update_at.take_if(is_due).is_some()
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        (self.next_update_at.unwrap_or(Timestamp::MAX)).min(self.next_round_at)
    }
}
