//! Delays a state node's exit until its partition can continue without it.

use std::{io, sync::Arc, time::Duration};

use kiroa_state_service::{Replica, ReplicaRequest};
use tokio::signal::unix::{SignalKind, signal};

use crate::driver::Driver;

/// A state node ends this long after a signal at the latest, even if its disk hangs.
pub(crate) const STOP_TIMEOUT: Duration =
    kiroa_state_service::MAX_STOP_DELAY.saturating_add(Duration::from_secs(1));

/// Delays SIGTERM and SIGINT until the replica has stopped. Needs a current tokio runtime.
pub(crate) fn stop_on_signal(replica: Arc<Driver<Replica>>) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        let number = tokio::select! {
            _ = terminate.recv() => libc::SIGTERM,
            _ = interrupt.recv() => libc::SIGINT,
        };
        let response = replica.send_request(ReplicaRequest::Stop, None);
        // The wait affects only availability, so it may end without a response.
        drop(tokio::time::timeout(STOP_TIMEOUT, response).await);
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
