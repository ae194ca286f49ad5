//! What a client concludes from uploads that advance slowly (journal/n-backlog-on-slow-zone-links.md).
//!
//! The nodes may share the links that delay the uploads. TCP gives the messages of the lowest block no
//! priority over later blocks, and a status poll waits in the same queues.

use std::time::Duration;

/// On a slow link, the blocks above the lowest pending one hold what the link delivers in this time.
const LOOKAHEAD_TIME: Duration = Duration::from_millis(500);
/// A block that commits within this time shows that the links have room.
const MAX_PROMPT_LATENCY: Duration = Duration::from_secs(1);

pub(super) struct Congestion {
    /// Bound on the pending bytes above the lowest block. It does not apply from `window_bytes` on.
    lookahead_bytes: usize,
    window_bytes: usize,
    /// The age of the slowest upload since the last prompt commit.
    queue_delay: Duration,
}

impl Congestion {
    /// A link that delivers `window_bytes` in [`LOOKAHEAD_TIME`] is not slow.
    pub(super) fn new(window_bytes: usize) -> Self {
        Self {
            lookahead_bytes: window_bytes,
            window_bytes,
            queue_delay: Duration::ZERO,
        }
    }

    pub(super) fn is_link_slow(&self) -> bool {
        self.lookahead_bytes < self.window_bytes
    }

    /// Returns whether a block may follow pending ones that have `byte_count` bytes above the lowest.
    pub(super) fn has_capacity(&self, byte_count: usize) -> bool {
        !self.is_link_slow() || byte_count <= self.lookahead_bytes
    }

    /// Returns a bound on the time that the client's own uploads add to a round trip.
    pub(super) fn get_queue_delay(&self) -> Duration {
        self.queue_delay * self.is_link_slow().into()
    }

    /// Records that an upload of `age` gets its share of a link that has delivered `byte_count` meanwhile.
    pub(super) fn record_slow_upload(&mut self, age: Duration, byte_count: u64) {
        if age >= LOOKAHEAD_TIME {
            self.lookahead_bytes =
                (byte_count as f64 * LOOKAHEAD_TIME.div_duration_f64(age)) as usize;
            self.queue_delay = self.queue_delay.max(age);
        }
    }

    /// Records that a block of `byte_count` bytes committed `latency` after its upload began. Prompt
    /// commits double the bound in each round.
    pub(super) fn record_commit(&mut self, byte_count: usize, latency: Duration) {
        if latency < MAX_PROMPT_LATENCY {
            self.lookahead_bytes = self.lookahead_bytes.saturating_add(byte_count);
            self.queue_delay = Duration::ZERO;
        }
    }
}
