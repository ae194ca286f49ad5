//! The clean stop of a state node.

use std::{io, sync::Arc, time::Duration};

use kiroa_state_service::{Replica, ReplicaRequest};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::OnceCell,
};

use crate::driver::Driver;

/// A state node ends this long after a signal at the latest, even if its disk hangs.
pub(crate) const STOP_TIMEOUT: Duration =
    kiroa_state_service::MAX_STOP_DELAY.saturating_add(Duration::from_secs(1));

/// The request to stop a replica. A signal and a move may both need it.
pub(crate) struct CleanStop {
    replica: Arc<Driver<Replica>>,
    completion: OnceCell<()>,
}

impl CleanStop {
    pub(crate) fn new(replica: Arc<Driver<Replica>>) -> Arc<Self> {
        let completion = OnceCell::new();
        Arc::new(Self {
            replica,
            completion,
        })
    }

    /// Returns once the replica has recorded its stop, or after [`STOP_TIMEOUT`].
    pub(crate) async fn stop_replica(&self) {
        let request_stop = async || {
            let response = self.replica.send_request(ReplicaRequest::Stop, None);
            // Without a record the stop counts as a crash, which is safe.
            drop(tokio::time::timeout(STOP_TIMEOUT, response).await);
        };
        self.completion.get_or_init(request_stop).await;
    }
}

/// Delays SIGTERM and SIGINT until the replica has stopped. Needs a current tokio runtime.
pub(crate) fn stop_on_signal(clean_stop: Arc<CleanStop>) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::spawn(async move {
        let number = tokio::select! {
            _ = terminate.recv() => libc::SIGTERM,
            _ = interrupt.recv() => libc::SIGINT,
        };
        clean_stop.stop_replica().await;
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
