//! The acknowledgements that a node owes one peer.

use std::collections::VecDeque;

use super::{Route, channel::WINDOW_FRAMES};
use crate::{Connection, Frame, Timestamp};

/// No frame has this sequence. Alone in a frame, it acknowledges a part of a slow bulk frame.
pub(super) const PARTIAL_FRAME_SEQUENCE: u64 = u64::MAX;
/// Each acknowledgement is sent until this many newer ones exist. A late or lost frame of
/// acknowledgements therefore causes no resend.
const REPEAT_COUNT: usize = 16;
/// Bound on the acknowledgements that have not been sent: two copies of both channels' windows.
const MAX_UNSENT_COUNT: usize = 4 * WINDOW_FRAMES;

#[derive(Debug)]
struct Entry {
    route: Route,
    connection: Connection,
    sequence: u64,
    is_sent: bool,
}

/// An acknowledgement returns on the route of its frame, so it shows that both directions work.
#[derive(Debug, Default)]
pub(super) struct Acknowledgements {
    entries: VecDeque<Entry>,
    unsent_count: usize,
    /// When the unsent entries need a frame of their own; `None` if they need it now.
    due_at: Option<Timestamp>,
}

impl Acknowledgements {
    /// Returns whether `frame` has recently arrived on the other connection. Its copy then needs
    /// neither a second acknowledgement nor a second delivery.
    pub(super) fn has_original(&self, route: Route, frame: &Frame) -> bool {
        self.entries.iter().rev().take(REPEAT_COUNT).any(|entry| {
            Some(entry.sequence) == frame.sequence
                && entry.route == route
                && entry.connection != frame.connection
        })
    }

    /// The earliest `due_at` of the unsent entries applies to all of them.
    pub(super) fn record_frame(
        &mut self,
        route: Route,
        connection: Connection,
        sequence: u64,
        due_at: Option<Timestamp>,
    ) {
        self.due_at = match self.unsent_count {
            0 => due_at,
            1..REPEAT_COUNT => self.due_at.min(due_at),
            MAX_UNSENT_COUNT.. => return,
            _ => None,
        };
        self.unsent_count += 1;
        self.entries.push_back(Entry {
            route,
            connection,
            sequence,
            is_sent: false,
        });
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.due_at
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) {
        self.due_at.take_if(|due_at| *due_at <= now);
    }

    /// Returns a route whose acknowledgements cannot wait for another frame.
    pub(super) fn find_due_route(&self) -> Option<Route> {
        let is_due = self.unsent_count > 0 && self.due_at.is_none();
        let mut entries = is_due.then(|| self.entries.iter())?;
        Some(entries.find(|entry| !entry.is_sent)?.route)
    }

    /// Returns the sequences for a frame on `route`; none unless one of them is unsent.
    pub(super) fn take_sequences(&mut self, route: Route) -> Vec<u64> {
        let is_unsent = |entry: &Entry| entry.route == route && !entry.is_sent;
        if !self.entries.iter().any(is_unsent) {
            return Vec::new();
        }
        let mut sequences = Vec::with_capacity(self.entries.len());
        for entry in self.entries.iter_mut().filter(|entry| entry.route == route) {
            self.unsent_count -= usize::from(!std::mem::replace(&mut entry.is_sent, true));
            sequences.push(entry.sequence);
        }
        if self.unsent_count == 0 {
            self.due_at = None;
            let excess_count = self.entries.len().saturating_sub(REPEAT_COUNT);
            self.entries.drain(..excess_count);
        }
        sequences
    }
}
