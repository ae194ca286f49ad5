//! Waits for commits with one request to the coordinator, however many clients wait.

use futures::{FutureExt, future::BoxFuture};
use kiroa_api::encode_status;
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{ApiError, Request, Response};
use tokio::sync::{Notify, watch};
use tonic::Status;

use super::{Service, report_stop};

/// A committed height, or why the coordinator will report no further one.
type Progress = Result<u64, ApiError>;

pub(super) struct CommitWatch {
    progress: watch::Sender<Progress>,
    new_waiter: Notify,
}

impl Default for CommitWatch {
    fn default() -> Self {
        Self {
            progress: watch::Sender::new(Err(ApiError::NotActive)),
            new_waiter: Notify::new(),
        }
    }
}

impl CommitWatch {
    /// Waits until `height` is committed.
    async fn wait_for_height(&self, height: u64) -> Result<(), ApiError> {
        let mut progress = self.progress.subscribe();
        // An error from before the subscription is outdated.
        let mut committed_height = progress.borrow_and_update().clone().ok();
        while committed_height < Some(height) {
            self.new_waiter.notify_one();
            progress.changed().await.map_err(|_| ApiError::NotActive)?;
            committed_height = Some(progress.borrow_and_update().clone()?);
        }
        Ok(())
    }
}

impl Service<Coordinator> {
    /// Publishes the committed height while a client waits. Returns when the node stops.
    pub(super) async fn watch_commits(self) -> Result<(), Status> {
        let send_request = async |request| {
            let response = self.driver.send_request(request, None);
            response.await.map_err(report_stop)
        };
        let commits = &self.commits;
        loop {
            commits.new_waiter.notified().await;
            let Ok(Response::Status(status)) = send_request(Request::GetStatus).await? else {
                continue;
            };
            let committed_height = status.committed.version.height;
            let previous = commits.progress.borrow().clone();
            // Each waiter that this wakes and does not satisfy asks for another round.
            if previous != Ok(committed_height) {
                drop(commits.progress.send_replace(Ok(committed_height)));
            }
            let height = committed_height.saturating_add(1);
            let request = Request::GetResult {
                height,
                is_waiting: true,
                is_every_replica_required: false,
                // No client gets this result; each waiter confirms its own.
                is_continuation: true,
            };
            let progress = match send_request(request).await? {
                Ok(_) => Ok(height),
                Err(ApiError::Timeout) => Ok(committed_height),
                Err(error) => Err(error),
            };
            drop(commits.progress.send_replace(progress));
        }
    }

    /// Starts the query for a later `height` of a stream, if that is committed and the client's
    /// limit permits it.
    pub(super) fn read_result_ahead(
        &self,
        height: u64,
    ) -> Option<BoxFuture<'static, Option<Response>>> {
        let committed_height = self.commits.progress.borrow().clone().ok()?;
        let permit = (self.limits.admit_read_ahead()).filter(|_| height <= committed_height)?;
        let service = self.clone();
        let query = async move { (service.poll_result(height, false, true).await, permit) };
        Some(tokio::spawn(query).map(|it| it.ok()?.0.ok()?.ok()).boxed())
    }

    /// Answers a `GetResult` that waits for `height`.
    pub(super) async fn poll_result(
        &self,
        height: u64,
        is_every_replica_required: bool,
        is_continuation: bool,
    ) -> Result<Result<Response, ApiError>, Status> {
        let _permit = self.limits.admit_long_poll()?;
        let wait = self.commits.wait_for_height(height);
        let Ok(result) = tokio::time::timeout(self.limits.timeout, wait).await else {
            return Ok(Err(ApiError::Timeout));
        };
        result.map_err(encode_status)?;
        let request = Request::GetResult {
            height,
            is_waiting: false,
            is_every_replica_required,
            is_continuation,
        };
        self.run_admitted_query(request, 0).await
    }
}
