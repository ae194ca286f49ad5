//! The scheduling policy of each kind of thread (journal/scheduling.md).

use std::{io, thread, time::Duration};

/// Linux 6.12 and later let a waking thread preempt one that has a longer time slice. I/O threads
/// and critical jobs have the same slice, so neither delays the other for longer than this.
const URGENT_SLICE: Duration = Duration::from_millis(1);
/// Beside a busy program, a thread waits for its slice divided by its weight: 68 slices at nice 19.
const DEFERRABLE_SLICE: Duration = Duration::from_millis(2);

/// How a thread competes for a core.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Preempts `Deferrable` threads when it wakes, and runs with this added niceness.
    Urgent(u8),
    /// `SCHED_FIFO` at this priority.
    Realtime(u8),
    /// Runs with this added niceness.
    Deferrable(u8),
}

impl Priority {
    fn set_attributes(self) -> io::Result<()> {
        let nice = rustix::process::getpriority_process(None)?;
        let (policy, added_nice, realtime_priority, slice) = match self {
            Self::Urgent(added_nice) => (libc::SCHED_OTHER, added_nice, 0, URGENT_SLICE),
            Self::Realtime(priority) => (libc::SCHED_FIFO, 0, priority, Duration::ZERO),
            Self::Deferrable(added_nice) => (libc::SCHED_OTHER, added_nice, 0, DEFERRABLE_SLICE),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: 0,
            sched_nice: nice + i32::from(added_nice),
            sched_priority: realtime_priority.into(),
            sched_runtime: slice.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, whose size is stated in its first field.
        match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Applies the priority to the calling thread and to the threads that it later creates.
    pub(crate) fn apply_to_thread(self) {
        if let Err(error) = self.set_attributes() {
            tracing::debug!(priority = ?self, %error, "cannot set a thread's priority");
        }
    }

    /// Fails if this process may not give a thread the priority.
    pub(crate) fn check_permission(self) -> io::Result<()> {
        let probe = thread::Builder::new().spawn(move || self.set_attributes())?;
        probe.join().expect("`set_attributes` does not panic")
    }
}

/// Lets the calling thread preempt threads with the default time slice when it wakes. Its share of
/// the processor stays the same.
pub fn make_thread_urgent() {
    Priority::Urgent(0).apply_to_thread();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferrable_priority_affects_only_its_thread() {
        let get_nice = || rustix::process::getpriority_process(None).unwrap();
        let initial = get_nice();
        let lower_priority = move || {
            Priority::Deferrable(3).set_attributes().unwrap();
            get_nice()
        };
        let lowered = thread::spawn(lower_priority).join().unwrap();
        assert_eq!((lowered, get_nice()), ((initial + 3).min(19), initial));
    }

    /// Linux gives nice 0 the weight 1,024 and nice 19 the weight 15.
    #[test]
    fn thread_at_nice_19_waits_less_than_a_block_interval_beside_two_busy_programs() {
        assert!(DEFERRABLE_SLICE * 2 * 1024 / 15 < Duration::from_millis(300));
        assert!(DEFERRABLE_SLICE > URGENT_SLICE);
    }

    #[test]
    fn priority_that_the_kernel_refuses_fails_the_check() {
        assert!(Priority::Realtime(u8::MAX).check_permission().is_err());
    }
}
