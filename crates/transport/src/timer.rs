//! A timer without tokio's 1 ms granularity.

use std::{
    io,
    os::fd::OwnedFd,
    time::{Duration, Instant},
};

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::{Interest, unix::AsyncFd};

/// The longest delay; a later deadline expires early.
const MAX_DELAY: Duration = Duration::from_secs(3600);

/// A `timerfd`. Any thread can move its deadline without waking the task that waits for it.
#[derive(Debug)]
pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    /// Creates a disarmed timer in the current tokio runtime.
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: the `OwnedFd` stays open and is never replaced while it is registered.
        Ok(Self(unsafe {
            AsyncFd::register_with_interest(descriptor, Interest::READABLE)
        }?))
    }

    /// Replaces the deadline.
    pub fn set_deadline(&self, deadline: Instant) {
        // A zero delay would disarm the timer.
        let delay = deadline
            .saturating_duration_since(Instant::now())
            .clamp(Duration::from_nanos(1), MAX_DELAY);
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: delay.try_into().expect("MAX_DELAY fits a timespec"),
        };
        time::timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &setting)
            .expect("the descriptor and the setting are valid");
    }

    /// Waits for an expiry. It can return for a deadline that was replaced after it expired.
    pub async fn wait_for_expiry(&self) {
        // Every expiry raises an edge-triggered event, so the expiry count need not be read.
        match self.0.readable().await {
            Ok(mut readiness) => readiness.clear_ready(),
            Err(_runtime_is_shutting_down) => std::future::pending().await,
        }
    }
}
