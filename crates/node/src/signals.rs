//! The exit after a signal, which a node delays until the partitions can continue without it.

use std::{
    ffi::c_int,
    io,
    sync::{
        Arc,
        atomic::{AtomicI32, Ordering},
    },
    time::Duration,
};

use kiroa_coordinator::Coordinator;
use kiroa_protocol::{Machine, api::Request};
use kiroa_state_service::{Replica, ReplicaRequest, ReplicaResponse};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot::Receiver,
    time::Instant,
};

use crate::driver::Driver;

const STOP_SIGNALS: [c_int; 2] = [libc::SIGTERM, libc::SIGINT];

/// The last of [`STOP_SIGNALS`] that has arrived, or 0.
static RECEIVED_SIGNAL: AtomicI32 = AtomicI32::new(0);

fn get_handler(number: c_int) -> libc::sighandler_t {
    // SAFETY: zeros are a valid `sigaction`, and a call without a new action only writes to it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &mut action);
        action.sa_sigaction
    }
}

extern "C" fn handle_signal(number: c_int) {
    RECEIVED_SIGNAL.store(number, Ordering::SeqCst);
    // Tokio's handler, with which a command stops in its own way, also calls the previous one.
    if get_handler(number) == handle_signal as *const () as libc::sighandler_t {
        // SAFETY: the function is async-signal-safe.
        unsafe { libc::_exit(128 + number) }
    }
}

fn install_handlers() {
    for number in STOP_SIGNALS {
        if get_handler(number) == libc::SIG_DFL {
            // SAFETY: the handler calls only async-signal-safe functions.
            unsafe { libc::signal(number, handle_signal as *const () as libc::sighandler_t) };
        }
    }
}

/// Lets SIGTERM and SIGINT end the first process of a container, which ignores default actions,
/// until the program handles them itself.
pub fn exit_first_process_on_signal() {
    if std::process::id() == 1 {
        install_handlers();
    }
}

fn exit_with_signal(number: c_int) -> ! {
    // SAFETY: neither call accesses this process's memory, and the default action ends it.
    unsafe {
        libc::signal(number, libc::SIG_DFL);
        libc::raise(number);
    }
    // The first process of a container ignores default actions.
    std::process::exit(0)
}

/// Ends the process after any earlier or later SIGTERM or SIGINT, which its replacement would forget.
pub(crate) fn stop_delaying_signals() {
    for number in STOP_SIGNALS {
        // SAFETY: the call does not access this process's memory.
        unsafe { libc::signal(number, libc::SIG_DFL) };
    }
    exit_first_process_on_signal();
    if let number @ 1.. = RECEIVED_SIGNAL.load(Ordering::SeqCst) {
        exit_with_signal(number);
    }
}

/// Returns a future that yields the next SIGTERM or SIGINT. Needs a current tokio runtime.
pub(crate) fn delay_signals() -> io::Result<impl Future<Output = c_int>> {
    install_handlers();
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => libc::SIGTERM,
            _ = interrupt.recv() => libc::SIGINT,
        }
    })
}

/// Unless it is repairing files, a node ends this long after a signal, even if its disk hangs.
const STOP_TIMEOUT: Duration =
    kiroa_state_service::MAX_STOP_DELAY.saturating_add(Duration::from_secs(1));

/// A step of a repair writes a few megabytes, so a disk that completes none in this time is hung.
const REPAIR_STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns once the replica has stopped, or after [`STOP_TIMEOUT`] without a repair that advances. An
/// unfinished stop counts as a crash, which is safe unless the only intact state is in memory.
async fn stop_replica(
    send_request: impl Fn(ReplicaRequest) -> Receiver<<Replica as Machine>::Response>,
) {
    let mut response = send_request(ReplicaRequest::Stop);
    let (mut last_merged_bytes, mut advanced_at) = (None, Instant::now());
    while tokio::time::timeout(STOP_TIMEOUT, &mut response)
        .await
        .is_err()
    {
        let Ok(Ok(ReplicaResponse::RepairStatus {
            is_running: true,
            merged_bytes,
        })) = send_request(ReplicaRequest::GetRepairStatus).await
        else {
            return;
        };
        if last_merged_bytes.replace(merged_bytes) != Some(merged_bytes) {
            advanced_at = Instant::now();
        }
        if advanced_at.elapsed() >= REPAIR_STEP_TIMEOUT {
            return tracing::error!(
                timeout = ?REPAIR_STEP_TIMEOUT,
                "the disk has completed no step of the repair; stopping with damaged files"
            );
        }
        tracing::warn!(
            "the stop waits for the repair of damaged files; a start before its end would fail"
        );
    }
}

/// The state machine of a node that needs time to stop.
#[derive(Clone)]
pub(crate) enum StoppingMachine {
    Replica(Arc<Driver<Replica>>),
    Coordinator(Arc<Driver<Coordinator>>),
}

/// Delays SIGTERM and SIGINT until `machine` has stopped. Needs a current tokio runtime.
pub(crate) fn stop_on_signal(machine: StoppingMachine) -> io::Result<()> {
    let signal = delay_signals()?;
    tokio::spawn(async move {
        let number = signal.await;
        match machine {
            StoppingMachine::Replica(driver) => {
                stop_replica(|request| driver.send_request(request, None)).await
            }
            StoppingMachine::Coordinator(driver) => {
                let response = driver.send_request(Request::Stop, None);
                drop(tokio::time::timeout(STOP_TIMEOUT, response).await);
            }
        }
        exit_with_signal(number);
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::sync::oneshot;

    use super::*;

    /// Returns the duration of a stop that is never answered. `get_status` receives the elapsed time.
    async fn measure_stop(get_status: impl Fn(Duration) -> ReplicaResponse) -> Duration {
        let (start_time, stop_senders) = (Instant::now(), RefCell::new(Vec::new()));
        let send_request = |request| {
            let (sender, receiver) = oneshot::channel();
            match request {
                ReplicaRequest::Stop => stop_senders.borrow_mut().push(sender),
                _ => sender.send(Ok(get_status(start_time.elapsed()))).unwrap(),
            }
            receiver
        };
        stop_replica(send_request).await;
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn unanswered_stop_ends_at_the_first_timeout_without_a_repair() {
        for (repair_duration, timeout_count) in [(Duration::ZERO, 1), (STOP_TIMEOUT * 5 / 2, 3)] {
            let get_status = |elapsed| ReplicaResponse::RepairStatus {
                is_running: elapsed < repair_duration,
                merged_bytes: 0,
            };
            assert_eq!(measure_stop(get_status).await, STOP_TIMEOUT * timeout_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stop_waits_for_a_slow_repair_until_its_disk_hangs() {
        let (step_duration, hang_time) = (Duration::from_secs(100), Duration::from_secs(3000));
        let get_status = |elapsed: Duration| {
            assert!(elapsed < 2 * hang_time, "the stop still waits");
            ReplicaResponse::RepairStatus {
                is_running: true,
                merged_bytes: elapsed.min(hang_time).as_secs() / step_duration.as_secs(),
            }
        };
        assert_eq!(
            measure_stop(get_status).await,
            hang_time + REPAIR_STEP_TIMEOUT
        );
    }
}
