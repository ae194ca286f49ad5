//! The flow control window of a connection's requests, which grows with the connection's rate.
//!
//! A proxy can buffer a whole window, and a client's keepalive ping queues behind it. With the
//! largest window, that ping would time out on a slow link although the request is arriving.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    task::Context,
    time::Duration,
};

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
    /// The bytes of all requests that have arrived and are unread.
    unread_bytes: u32,
}

impl WindowState {
    /// Rounds `unread_bytes` down, so that few frames change the connection's window.
    fn round_unread_bytes(&self) -> u32 {
        self.unread_bytes - self.unread_bytes % (self.window_bytes / 4)
    }
}

/// The window of each stream of one connection, which never shrinks. Below its maximum, it also
/// bounds the bytes that all streams together have in flight.
pub(super) struct RequestWindow {
    max_bytes: u32,
    max_connection_bytes: u32,
    state: Mutex<WindowState>,
    waker: AtomicWaker,
}

impl RequestWindow {
    pub(super) fn new(max_bytes: u32, max_connection_bytes: u32) -> Self {
        let state = WindowState {
            window_bytes: max_bytes.min(INITIAL_WINDOW_BYTES),
            sample_start: Instant::now(),
            sample_bytes: 0,
            unread_bytes: 0,
        };
        Self {
            max_bytes,
            max_connection_bytes,
            state: state.into(),
            waker: AtomicWaker::new(),
        }
    }

    pub(super) fn get_byte_count(&self) -> u32 {
        self.state.lock().window_bytes
    }

    /// Returns the connection's window. It covers the unread bytes, which must not delay other streams.
    pub(super) fn get_connection_byte_count(&self) -> u32 {
        let state = self.state.lock();
        match state.window_bytes < self.max_bytes {
            true => {
                (self.max_connection_bytes).min(state.window_bytes + state.round_unread_bytes())
            }
            false => self.max_connection_bytes,
        }
    }

    fn update_unread_bytes(&self, update: impl FnOnce(u32) -> u32) {
        let state = &mut *self.state.lock();
        let previous_bytes = state.round_unread_bytes();
        state.unread_bytes = update(state.unread_bytes);
        if state.window_bytes < self.max_bytes && state.round_unread_bytes() != previous_bytes {
            self.waker.wake();
        }
    }

    /// Wakes the task of `context` when either window next changes.
    pub(super) fn register_waker(&self, context: &Context<'_>) {
        self.waker.register(context.waker());
    }

    /// Records the arrival of `byte_count` bytes of any request of the connection.
    fn record_frame(&self, byte_count: u32) {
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

/// One request's share of the unread bytes of a [`RequestWindow`], until it is dropped.
pub(super) struct UnreadBytes {
    window: Arc<RequestWindow>,
    byte_count: AtomicU32,
}

impl UnreadBytes {
    pub(super) fn new(window: Arc<RequestWindow>) -> Self {
        let byte_count = AtomicU32::new(0);
        Self { window, byte_count }
    }

    pub(super) fn add_frame(&self, byte_count: u32) {
        self.window.record_frame(byte_count);
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        self.window.update_unread_bytes(|it| it + byte_count);
    }

    pub(super) fn remove_bytes(&self, byte_count: u32) {
        self.byte_count.fetch_sub(byte_count, Ordering::Relaxed);
        self.window.update_unread_bytes(|it| it - byte_count);
    }
}

impl Drop for UnreadBytes {
    fn drop(&mut self) {
        self.remove_bytes(self.byte_count.load(Ordering::Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use kiroa_api::HTTP2_REQUEST_WINDOW_BYTES;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn window_follows_the_highest_rate_up_to_max_bytes() {
        let window = RequestWindow::new(HTTP2_REQUEST_WINDOW_BYTES, u32::MAX);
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
