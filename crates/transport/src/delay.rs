//! The queue that holds received frames for their injected delay.

use std::{collections::BTreeMap, io, sync::Arc, time::Instant};

use kiroa_protocol::Frame;
use kiroa_types::NodeId;
use parking_lot::Mutex;

use crate::{Faults, Handler, PreciseTimer, counters::Counters};

/// Bound on the memory of delayed frames; further frames are dropped.
const MAX_DELAYED_BYTES: usize = 1 << 30;

#[derive(Default)]
struct Queue {
    /// Ordered by due time, then by arrival.
    frames: BTreeMap<(Instant, u64), (NodeId, Frame)>,
    arrival_count: u64,
    byte_count: usize,
}

pub(crate) struct DelayQueue {
    faults: Faults,
    timer: PreciseTimer,
    queue: Mutex<Queue>,
}

fn count_bytes(frame: &Frame) -> usize {
    size_of::<Frame>() + frame.estimate_bytes()
}

impl DelayQueue {
    pub(crate) fn new(faults: Faults) -> io::Result<Self> {
        Ok(Self {
            faults,
            timer: PreciseTimer::new()?,
            queue: Mutex::default(),
        })
    }

    /// Takes the `frames` that get a delay. The others stay, because the timer would cost each a
    /// wakeup that no network causes.
    pub(crate) fn delay_frames(&self, frames: &mut Vec<(NodeId, Frame)>, counters: &Counters) {
        let now = Instant::now();
        for (peer, frame) in std::mem::take(frames) {
            let is_late = rand::random::<f64>() < self.faults.tail_probability;
            counters.injected_tail_delays.add(is_late.into());
            let due = now + self.faults.latency + self.faults.tail_delay * is_late.into();
            if due == now {
                frames.push((peer, frame));
                continue;
            }
            let mut queue = self.queue.lock();
            if queue.byte_count + count_bytes(&frame) > MAX_DELAYED_BYTES {
                counters.injected_drops.add(1);
                continue;
            }
            if queue.frames.keys().next().is_none_or(|first| due < first.0) {
                self.timer.set_deadline(due);
            }
            queue.byte_count += count_bytes(&frame);
            queue.arrival_count += 1;
            let key = (due, queue.arrival_count);
            queue.frames.insert(key, (peer, frame));
        }
    }

    pub(crate) async fn deliver_frames(&self, handler: Arc<dyn Handler>) {
        let mut frames = Vec::new();
        loop {
            self.timer.wait_for_expiry().await;
            self.take_due_frames(&mut frames);
            handler.handle_frames(&mut frames);
            frames.clear();
        }
    }

    fn take_due_frames(&self, frames: &mut Vec<(NodeId, Frame)>) {
        let mut queue = self.queue.lock();
        let now = Instant::now();
        while let Some(first) = queue.frames.first_entry() {
            if first.key().0 > now {
                return self.timer.set_deadline(first.key().0);
            }
            let (peer, frame) = first.remove();
            queue.byte_count -= count_bytes(&frame);
            frames.push((peer, frame));
        }
    }
}
