//! Delays a node's exit until the partitions can continue without it.

use std::{io, sync::Arc, time::Duration};

use kiroa_coordinator::Coordinator;
use kiroa_protocol::{Machine, api::Request};
use kiroa_state_service::{Replica, ReplicaRequest, ReplicaResponse};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot::Receiver,
};

use crate::driver::Driver;

/// Unless it is repairing files, a node ends this long after a signal, even if its disk hangs.
const STOP_TIMEOUT: Duration =
    kiroa_state_service::MAX_STOP_DELAY.saturating_add(Duration::from_secs(1));

/// Returns once the replica has stopped, or after [`STOP_TIMEOUT`] without a running repair. An
/// unfinished stop counts as a crash, which is safe unless the only intact state is in memory.
async fn stop_replica(
    send_request: impl Fn(ReplicaRequest) -> Receiver<<Replica as Machine>::Response>,
) {
    let mut response = send_request(ReplicaRequest::Stop);
    while tokio::time::timeout(STOP_TIMEOUT, &mut response)
        .await
        .is_err()
    {
        let status = send_request(ReplicaRequest::GetRepairStatus).await;
        if status != Ok(Ok(ReplicaResponse::RepairStatus { is_running: true })) {
            return;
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
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        let number = tokio::select! {
            _ = terminate.recv() => libc::SIGTERM,
            _ = interrupt.recv() => libc::SIGINT,
        };
        match machine {
            StoppingMachine::Replica(driver) => {
                stop_replica(|request| driver.send_request(request, None)).await
            }
            StoppingMachine::Coordinator(driver) => {
                let response = driver.send_request(Request::Stop, None);
                drop(tokio::time::timeout(STOP_TIMEOUT, response).await);
            }
        }
        // SAFETY: neither call accesses this process's memory, and the default action ends it.
        unsafe {
            libc::signal(number, libc::SIG_DFL);
            libc::raise(number);
        }
        // The first process of a container ignores default actions.
        std::process::exit(0);
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::{sync::oneshot, time::Instant};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unanswered_stop_ends_at_the_first_timeout_without_a_repair() {
        for (repair_duration, timeout_count) in [(Duration::ZERO, 1), (STOP_TIMEOUT * 5 / 2, 3)] {
            let (start_time, stop_senders) = (Instant::now(), RefCell::new(Vec::new()));
            let send_request = |request| {
                let (sender, receiver) = oneshot::channel();
                let is_running = start_time.elapsed() < repair_duration;
                match request {
                    ReplicaRequest::Stop => stop_senders.borrow_mut().push(sender),
                    _ => sender
                        .send(Ok(ReplicaResponse::RepairStatus { is_running }))
                        .unwrap(),
                }
                receiver
            };
            stop_replica(send_request).await;
            assert_eq!(start_time.elapsed(), STOP_TIMEOUT * timeout_count);
        }
    }
}
