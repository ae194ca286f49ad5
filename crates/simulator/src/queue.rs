//! The future events of a run.

use std::{cmp::Reverse, collections::BinaryHeap};

use kiroa_protocol::Timestamp;

/// A priority queue by time. Events with equal times leave in insertion order.
pub(crate) struct EventQueue<E> {
    /// Time in microseconds, insertion number and index in `slots`.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<usize>,
    insertion_count: u64,
}

impl<E> EventQueue<E> {
    pub(crate) fn new() -> Self {
        Self {
            heap: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            insertion_count: 0,
        }
    }

    /// Schedules `event` at `time`, rounded up to a microsecond.
    pub(crate) fn push_event(&mut self, time: Timestamp, event: E) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.insertion_count += 1;
        let microseconds =
            time.as_secs() * 1_000_000 + u64::from(time.subsec_nanos().div_ceil(1000));
        self.heap
            .push(Reverse((microseconds, self.insertion_count, slot)));
    }

    pub(crate) fn pop_event(&mut self) -> Option<(Timestamp, E)> {
        let Reverse((microseconds, _, slot)) = self.heap.pop()?;
        self.free_slots.push(slot);
        Some((
            Timestamp::from_micros(microseconds),
            self.slots[slot].take()?,
        ))
    }

    pub(crate) fn iter_events_mut(&mut self) -> impl Iterator<Item = &mut E> {
        self.slots.iter_mut().flatten()
    }

    /// Moves the events that `is_selected` accepts to `now`, keeping their order.
    pub(crate) fn expedite_events(&mut self, now: Timestamp, is_selected: impl Fn(&E) -> bool) {
        let mut entries = std::mem::take(&mut self.heap).into_vec();
        for Reverse((microseconds, _, slot)) in &mut entries {
            if self.slots[*slot].as_ref().is_some_and(&is_selected) {
                *microseconds = now.as_micros() as u64;
            }
        }
        self.heap = entries.into();
    }
}
