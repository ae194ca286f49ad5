//! Finding and following the active coordinator.

use std::{future::pending, time::Duration};

use futures::future::select_all;
use kiroa_api::{MAX_MESSAGE_BYTES, proto::coordinator_client::CoordinatorClient};
use kiroa_protocol::api::{ApiError, ClusterStatus};
use kiroa_types::NodeId;
use tokio::time::{sleep, timeout};
use tonic::{Response, Status, transport::Channel};

use crate::{Client, ClientError, error::parse_response};

/// Time between status polls of one coordinator, and between retries of a request.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A coordinator that reported itself active.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub(crate) index: u16,
    epoch: u64,
}

impl Leader {
    pub(crate) fn convert_status(self, status: &Status) -> ClientError {
        ClientError::from_status(NodeId::Coordinator(self.index), status)
    }
}

/// What the client last learned about the cluster.
#[derive(Debug, Default)]
pub(crate) struct Observations {
    leader: Option<Leader>,
    last_cause: Option<String>,
}

impl Client {
    pub(crate) fn get_coordinator(
        &self,
        index: u16,
    ) -> Result<CoordinatorClient<Channel>, ClientError> {
        let channel = self.get_channel(NodeId::Coordinator(index))?;
        Ok(CoordinatorClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// Polls coordinator `index` until it is active in an epoch of at least `min_epoch`, or
    /// reports a problem that needs an operator.
    async fn poll_coordinator(&self, index: u16, min_epoch: u64) -> Result<Leader, ClientError> {
        loop {
            let cause = match self.get_coordinator_status(index).await {
                Ok(ClusterStatus {
                    is_active: true,
                    epoch,
                    ..
                }) if epoch >= min_epoch => {
                    let leader = Leader { index, epoch };
                    self.shared.observations.lock().leader = Some(leader);
                    return Ok(leader);
                }
                Ok(status) => status.problem.unwrap_or(ApiError::NotActive).into(),
                Err(error) => error,
            };
            if !cause.is_retryable() {
                return Err(cause);
            }
            // A standby's state does not explain a delay while another coordinator leads.
            if min_epoch == 0 {
                self.shared.observations.lock().last_cause = Some(cause.to_string());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the cached leader, or waits for a coordinator to become active.
    pub(crate) async fn find_leader(&self) -> Result<Leader, ClientError> {
        if let Some(leader) = self.shared.observations.lock().leader {
            return Ok(leader);
        }
        let indexes = 0..self.topology().coordinator_count;
        let polls = indexes.map(|index| Box::pin(self.poll_coordinator(index, 0)));
        select_all(polls).await.0
    }

    /// Completes when another coordinator leads a later epoch than `leader`. A paused or cut-off
    /// coordinator leaves its connections open, so this is the only prompt sign of its failure.
    pub(crate) async fn wait_for_successor(&self, leader: Leader) -> ClientError {
        sleep(POLL_INTERVAL).await;
        let indexes = 0..self.topology().coordinator_count;
        let polls = indexes.map(|index| {
            Box::pin(async move {
                let min_epoch = leader.epoch.saturating_add(1);
                if index == leader.index || self.poll_coordinator(index, min_epoch).await.is_err() {
                    pending::<()>().await;
                }
            })
        });
        select_all(polls).await;
        ApiError::NotActive.into()
    }

    /// Records that a request to `leader` failed with the retryable `cause`, and waits before the
    /// retry unless a successor is already known.
    pub(crate) async fn prepare_retry(&self, leader: Leader, cause: &ClientError) {
        tracing::debug!(coordinator = leader.index, %cause, "retrying");
        let forgotten_leader = {
            let mut observations = self.shared.observations.lock();
            observations.last_cause = Some(cause.to_string());
            observations.leader.take_if(|cached| *cached == leader)
        };
        if forgotten_leader.is_some() {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn create_timeout_error(&self) -> ClientError {
        let last_cause = self.shared.observations.lock().last_cause.clone();
        ClientError::Timeout {
            timeout: self.shared.options.timeout,
            last_cause: last_cause.unwrap_or_else(|| "the coordinator did not respond".into()),
        }
    }

    /// Makes an idempotent call to the active coordinator, with retries until the timeout.
    pub(crate) async fn call_leader<T, F>(
        &self,
        call: impl Fn(CoordinatorClient<Channel>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let attempts = async {
            loop {
                let leader = self.find_leader().await?;
                let cause = tokio::select! {
                    response = call(self.get_coordinator(leader.index)?) => match response {
                        Ok(response) => return Ok(response.into_inner()),
                        Err(status) => leader.convert_status(&status),
                    },
                    cause = self.wait_for_successor(leader) => cause,
                };
                if !cause.is_retryable() {
                    return Err(cause);
                }
                self.prepare_retry(leader, &cause).await;
            }
        };
        let result = timeout(self.shared.options.timeout, attempts).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    /// Waits until the cluster can take blocks, and returns its status.
    pub async fn wait_until_ready(&self) -> Result<ClusterStatus, ClientError> {
        let status = self.call_leader(|mut coordinator| async move {
            let request = kiroa_api::proto::GetStatusRequest {};
            let response = coordinator.get_status(request).await?;
            let problem = response.get_ref().problem.clone();
            match problem.map(ApiError::try_from) {
                None => Ok(response),
                Some(Ok(problem) | Err(problem)) => Err(kiroa_api::encode_status(problem)),
            }
        });
        parse_response(status.await?)
    }
}
