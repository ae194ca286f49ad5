//! The flow control window of a connection's requests, which grows with the connection's rate.
//!
//! A proxy can buffer a whole window, and a client's keepalive ping queues behind it. With the
//! largest window, that ping would time out on a slow link although the request is arriving.

use std::{task::Context, time::Duration};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;

const INITIAL_WINDOW_BYTES: u32 = 256 << 10;
const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// The window grows to at most this many times the bytes of one sample.
const MAX_SAMPLES_PER_WINDOW: u32 = 4;

struct WindowState {
    window_bytes: u32,
    sample_start: Instant,
    /// The request bytes that have arrived since `sample_start`.
    sample_bytes: u32,
}

/// The window of each stream of one connection. It never shrinks.
pub(super) struct RequestWindow {
    max_bytes: u32,
    state: Mutex<WindowState>,
    waker: AtomicWaker,
}

impl RequestWindow {
    pub(super) fn new(max_bytes: u32) -> Self {
        let state = WindowState {
            window_bytes: max_bytes.min(INITIAL_WINDOW_BYTES),
            sample_start: Instant::now(),
            sample_bytes: 0,
        };
        Self {
            max_bytes,
            state: state.into(),
            waker: AtomicWaker::new(),
        }
    }

    pub(super) fn get_byte_count(&self) -> u32 {
        self.state.lock().window_bytes
    }

    /// Wakes the task of `context` when the window next grows.
    pub(super) fn register_waker(&self, context: &Context<'_>) {
        self.waker.register(context.waker());
    }

    /// Records the arrival of `byte_count` bytes of any request of the connection.
    pub(super) fn record_frame(&self, byte_count: u32) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        if now - state.sample_start > SAMPLE_DURATION {
            (state.sample_start, state.sample_bytes) = (now, 0);
        }
        state.sample_bytes = state.sample_bytes.saturating_add(byte_count);
        let permitted_bytes = state.sample_bytes.saturating_mul(MAX_SAMPLES_PER_WINDOW);
        // Powers of two bound the number of SETTINGS frames.
        let window_bytes = self.max_bytes.min(1 << permitted_bytes.max(1).ilog2());
        if window_bytes > state.window_bytes {
            state.window_bytes = window_bytes;
            self.waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use kiroa_api::HTTP2_REQUEST_WINDOW_BYTES;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn window_follows_the_highest_rate_up_to_max_bytes() {
        let window = RequestWindow::new(HTTP2_REQUEST_WINDOW_BYTES);
        for (bytes_per_second, expected_bytes) in [
            (0, INITIAL_WINDOW_BYTES),
            (100_000, INITIAL_WINDOW_BYTES),
            (300_000, 1 << 20),
            (100_000, 1 << 20),
            (u32::MAX, HTTP2_REQUEST_WINDOW_BYTES),
        ] {
            for _ in 0..100 {
                tokio::time::advance(Duration::from_millis(100)).await;
                window.record_frame(bytes_per_second / 10);
            }
            assert_eq!(window.get_byte_count(), expected_bytes);
        }
    }
}
