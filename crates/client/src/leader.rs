//! Finding and following the active coordinator.

use std::{collections::BTreeSet, future::pending, sync::atomic::Ordering, time::Duration};

use futures::{StreamExt, TryFutureExt, future::select_all, stream::FuturesUnordered};
use kiroa_api::{
    MAX_MESSAGE_BYTES, TOLERANCE_HEADER,
    proto::{self, coordinator_client::CoordinatorClient},
};
use kiroa_config::RELOAD_INTERVAL;
use kiroa_protocol::{
    Backoff,
    api::{ApiError, ClusterStatus},
    get_epoch_owner,
};
use kiroa_types::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Response, Status};

use crate::{
    Client, ClientError,
    client::{Connection, HistoryChannel},
    connection::ACKNOWLEDGEMENT_TIMEOUT,
    error::parse_response,
    nodes::call_node,
    preload::needs_whole_block,
    task::run_in_task,
};

/// Time between status polls of one coordinator, and between retries of a request.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Bound on the time between retries of a request that the coordinator refuses as `Busy`.
const MAX_BUSY_DELAY: Duration = Duration::from_secs(1);
/// A coordinator is lost when a poll has no answer for this much time in which the client's own
/// timers were punctual. The delay that its own uploads cause on a slow link is added.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A standby that answers more slowly shows that the client's own link or machine is slow.
const MAX_STANDBY_LATENCY: Duration = Duration::from_millis(100);

/// The coordinators whose last poll failed or is overdue.
type LostCoordinators = Mutex<BTreeSet<NodeId>>;

fn is_connection_failure(cause: &ClientError) -> bool {
    matches!(cause, ClientError::Call { .. }) && cause.is_retryable()
}

/// Sleeps for `duration` of time in which this task's timers were not late.
async fn sleep_punctually(duration: Duration) {
    let (step, mut remaining) = (POLL_INTERVAL / 2, duration);
    while !remaining.is_zero() {
        let start = Instant::now();
        sleep(step).await;
        if start.elapsed() < step * 2 {
            remaining = remaining.saturating_sub(start.elapsed());
        }
    }
}

/// A coordinator that reported itself active.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub(crate) index: u16,
    epoch: u64,
}

impl Leader {
    fn is_successor(self, predecessor: Option<Self>) -> bool {
        predecessor.is_none_or(|it| self.epoch > it.epoch && self.index != it.index)
    }

    pub(crate) fn convert_status(self, status: &Status) -> ClientError {
        ClientError::from_status(NodeId::Coordinator(self.index), status)
    }
}

impl Client {
    pub(crate) fn connect_coordinator(
        &self,
        index: u16,
        connection: Connection,
    ) -> Result<CoordinatorClient<HistoryChannel>, ClientError> {
        let channel = self.connect_node(NodeId::Coordinator(index), connection)?;
        Ok(CoordinatorClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// Refuses the `status` of a restored host whose release ignores this client's tolerance bound.
    fn check_records(&self, status: ClusterStatus) -> Result<ClusterStatus, ClientError> {
        self.get_tolerance_bound().check_records(&status)?;
        Ok(status)
    }

    /// Returns the `response` of `leader`, unless it comes from such a host. The channel may have
    /// reconnected since the last poll, so only a later one shows that (P3).
    pub(crate) async fn check_response<T>(
        &self,
        leader: Leader,
        response: Response<T>,
    ) -> Result<T, Status> {
        let bound = self.get_tolerance_bound();
        if bound.min_tolerance > 0 && !response.metadata().contains_key(TOLERANCE_HEADER) {
            match self.poll_status(leader.index, Connection::Control).await {
                Ok(status) if status.is_active => bound.check_records(&status),
                _ => Err(ApiError::NotActive),
            }
            .map_err(kiroa_api::encode_status)?;
        }
        Ok(response.into_inner())
    }

    /// Polls coordinator `index` once and updates `lost`. If it is a standby whose leader is lost,
    /// asks it to take over.
    async fn ping_coordinator(
        &self,
        index: u16,
        lost: &LostCoordinators,
    ) -> Result<ClusterStatus, ClientError> {
        let (node, start) = (NodeId::Coordinator(index), Instant::now());
        let detect_silence = async {
            sleep_punctually(SILENCE_TIMEOUT).await;
            sleep(self.get_queue_delay().min(ACKNOWLEDGEMENT_TIMEOUT)).await;
            lost.lock().insert(node);
            pending().await
        };
        // One lost packet can hold a connection up for longer than `SILENCE_TIMEOUT`.
        let repeat_poll = async {
            sleep(MAX_STANDBY_LATENCY).await;
            if !self.shared.is_submitting.load(Ordering::Relaxed) {
                return None;
            }
            self.poll_status(index, Connection::Bulk(1)).await.ok()
        };
        // A healthy node's connection ends with a revoked key or at a proxy, so only the failure of
        // a new one is evidence.
        let poll = async {
            match self.poll_status(index, Connection::Control).await {
                Err(cause) if is_connection_failure(&cause) && !lost.lock().contains(&node) => {
                    self.discard_channel(node, Connection::Control);
                    self.poll_status(index, Connection::Control).await
                }
                result => result,
            }
        };
        let result = tokio::select! {
            biased;
            result = poll => result,
            Some(status) = repeat_poll => Ok(status),
            result = detect_silence => result,
        };
        let result = result.and_then(|status| self.check_records(status));
        match &result {
            Err(cause) if is_connection_failure(cause) => lost.lock().insert(node),
            _ => lost.lock().remove(&node),
        };
        if let Ok(ClusterStatus {
            is_active: false,
            epoch,
            ..
        }) = result
            && self.shared.is_submitting.load(Ordering::Relaxed)
            && start.elapsed() < MAX_STANDBY_LATENCY
            && lost.lock().contains(&get_epoch_owner(epoch))
        {
            let mut standby = self.connect_coordinator(index, Connection::Control)?;
            let call = standby.take_over(proto::TakeOverRequest { epoch });
            let result = call_node(node, SILENCE_TIMEOUT, call).await;
            tracing::info!(%node, epoch, is_delivered = result.is_ok(), "reported the leader as lost");
        }
        result
    }

    /// Polls coordinator `index` until it is active, in a later epoch than any `predecessor`. Without
    /// one, it also ends if the coordinator reports a problem that needs an operator.
    async fn poll_coordinator(
        &self,
        index: u16,
        predecessor: Option<Leader>,
        lost: &LostCoordinators,
    ) -> Result<Leader, ClientError> {
        loop {
            let create_leader = |epoch| Leader { index, epoch };
            let cause = match self.ping_coordinator(index, lost).await {
                Ok(status @ ClusterStatus { epoch, .. })
                    if status.is_accepting_submissions()
                        && create_leader(epoch).is_successor(predecessor) =>
                {
                    let leader = create_leader(epoch);
                    (self.shared.leader).send_if_modified(|it| it.replace(leader) != Some(leader));
                    return Ok(leader);
                }
                Ok(status) => status.problem.unwrap_or(ApiError::NotActive).into(),
                Err(error) => error,
            };
            // A standby's state does not explain a delay while another coordinator leads.
            if predecessor.is_none() {
                let mut causes = self.shared.causes.lock();
                causes.record_failure(index, &cause);
                // A coordinator of another history may be the only one that has missed a recovery.
                let is_final = match cause.is_other_history() {
                    true => causes.have_other_history(&self.list_coordinators()),
                    false => !cause.is_retryable(),
                };
                if is_final {
                    return Err(cause);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Polls the directory's current coordinators, on behalf of all callers of this client.
    async fn poll_coordinators(&self, predecessor: Option<Leader>) -> Result<Leader, ClientError> {
        let poll_all = async {
            let lock = &self.shared.poll_locks[usize::from(predecessor.is_some())];
            let (_guard, lost) = (lock.lock().await, LostCoordinators::default());
            let is_leader_lost = || {
                predecessor.is_none_or(|it| lost.lock().contains(&NodeId::Coordinator(it.index)))
            };
            loop {
                let indexes = self.list_coordinators();
                let poll = |&index| Box::pin(self.poll_coordinator(index, predecessor, &lost));
                let wait_for_change = async {
                    while self.list_coordinators() == indexes {
                        sleep(RELOAD_INTERVAL).await;
                    }
                };
                tokio::select! {
                    (result, ..) = select_all(indexes.iter().map(poll)) => return result,
                    () = wait_for_change => {}
                    never = self.discover_coordinators(is_leader_lost) => match never {},
                }
            }
        };
        let wait_for_other_caller = async {
            let mut leaders = self.shared.leader.subscribe();
            let leader = leaders.wait_for(|it| it.is_some_and(|it| it.is_successor(predecessor)));
            *leader.await.ok()?
        };
        tokio::select! {
            biased;
            Some(leader) = wait_for_other_caller => Ok(leader),
            result = poll_all => result,
        }
    }

    /// Polls in a task, so that a caller who is not polled does not keep the lock from the others.
    async fn find_successor(&self, predecessor: Option<Leader>) -> Result<Leader, ClientError> {
        let client = self.clone();
        run_in_task(async move { client.poll_coordinators(predecessor).await }).await
    }

    /// Returns the cached leader, or waits for a coordinator to become active.
    pub(crate) async fn find_leader(&self) -> Result<Leader, ClientError> {
        self.check_history()?;
        if let Some(leader) = *self.shared.leader.borrow() {
            return Ok(leader);
        }
        self.find_successor(None).await
    }

    /// Completes when another coordinator leads a later epoch than `leader`. A paused or cut-off
    /// coordinator leaves its connections open, so this is the only prompt sign of its failure.
    pub(crate) async fn wait_for_successor(&self, leader: Leader) -> ClientError {
        sleep(POLL_INTERVAL).await;
        while self.list_coordinators() == [leader.index] {
            sleep(SILENCE_TIMEOUT).await;
        }
        (self.find_successor(Some(leader)).await)
            .map_or_else(|cause| cause, |_| ApiError::NotActive.into())
    }

    /// Polls each coordinator once, except the owner of `epoch`. Caches the first that leads a later
    /// epoch, and returns whether there is one. A leader without a quorum does not learn of it.
    async fn switch_to_successor(&self, epoch: u64) -> bool {
        let mut polls: FuturesUnordered<_> = (self.list_coordinators().into_iter())
            .filter(|&index| NodeId::Coordinator(index) != get_epoch_owner(epoch))
            .map(|index| async move { (index, self.poll_status(index, Connection::Control).await) })
            .collect();
        while let Some((index, result)) = polls.next().await {
            if let Ok(status) = result.and_then(|status| self.check_records(status))
                && status.is_accepting_submissions()
                && status.epoch > epoch
            {
                self.shared.leader.send_replace(Some(Leader {
                    index,
                    epoch: status.epoch,
                }));
                return true;
            }
        }
        false
    }

    /// Records that a request to `leader` failed with the retryable `cause`, and waits before the
    /// retry unless a successor is already known.
    pub(crate) async fn prepare_retry(&self, leader: Leader, cause: &ClientError) {
        tracing::debug!(coordinator = leader.index, %cause, "retrying");
        self.shared
            .causes
            .lock()
            .record_failure(leader.index, cause);
        // Otherwise a cut-off leader that answers first would be selected for every retry.
        if let ClientError::Api(ApiError::PartitionUnavailable { .. }) = cause {
            let client = self.clone_without_sender();
            let search =
                tokio::spawn(async move { client.switch_to_successor(leader.epoch).await });
            // The search outlives this wait, so a later retry uses a distant successor.
            let _ = timeout(SILENCE_TIMEOUT, search).await;
        }
        if (self.shared.leader).send_if_modified(|it| it.take_if(|it| *it == leader).is_some()) {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn create_timeout_error(&self) -> ClientError {
        let causes = self.shared.causes.lock();
        if let Some(error) = causes.find_history_error() {
            return error.into();
        }
        let last_cause = causes.select_message();
        ClientError::Timeout {
            timeout: self.shared.options.timeout,
            last_cause: last_cause.unwrap_or_else(|| "the coordinator did not respond".into()),
        }
    }

    /// Makes an idempotent call to the active coordinator, with retries until the timeout.
    pub(crate) async fn call_leader<T, F>(
        &self,
        call: impl Fn(CoordinatorClient<HistoryChannel>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        self.call_leader_on(Connection::Default, call).await
    }

    /// Like [`Self::call_leader`], on the given `connection`.
    pub(crate) async fn call_leader_on<T, F>(
        &self,
        connection: Connection,
        call: impl Fn(CoordinatorClient<HistoryChannel>) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let call = self.call_with_leader(connection, |_, coordinator| call(coordinator));
        Ok(call.await?.1)
    }

    /// Like [`Self::call_leader_on`], but passes each attempt's leader to `call`, and also returns
    /// the leader that answered.
    pub(crate) async fn call_with_leader<T, F>(
        &self,
        connection: Connection,
        call: impl Fn(Leader, CoordinatorClient<HistoryChannel>) -> F,
    ) -> Result<(Leader, T), ClientError>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let attempts = async {
            let mut backoff = Backoff::new(rand::random());
            loop {
                let leader = self.find_leader().await?;
                let response = call(leader, self.connect_coordinator(leader.index, connection)?);
                let cause = tokio::select! {
                    response = response.and_then(|it| self.check_response(leader, it)) => match response {
                        Ok(response) => return Ok((leader, response)),
                        Err(status) => leader.convert_status(&status),
                    },
                    cause = self.wait_for_successor(leader) => cause,
                };
                if !cause.is_retryable() || needs_whole_block(&cause) {
                    return Err(cause);
                }
                if let ClientError::Api(ApiError::Busy { .. }) = cause {
                    self.shared
                        .causes
                        .lock()
                        .record_failure(leader.index, &cause);
                    sleep(backoff.compute_delay(POLL_INTERVAL, MAX_BUSY_DELAY)).await;
                    backoff.advance();
                } else {
                    self.prepare_retry(leader, &cause).await;
                }
            }
        };
        let result = timeout(self.shared.options.timeout, attempts).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    /// Returns the first status of an active coordinator without a problem that `is_blocking`.
    async fn wait_for_status(
        &self,
        is_blocking: fn(&ApiError) -> bool,
    ) -> Result<ClusterStatus, ClientError> {
        let status = self.call_leader(|mut coordinator| async move {
            let response = coordinator.get_status(proto::GetStatusRequest {}).await?;
            let status = parse_response::<_, ClusterStatus>(response.into_inner());
            if let Ok(
                status @ ClusterStatus {
                    problem: Some(problem),
                    ..
                },
            ) = &status
                && (!status.is_accepting_submissions() || is_blocking(problem))
            {
                return Err(kiroa_api::encode_status(problem.clone()));
            }
            Ok(Response::new(status))
        });
        status.await?
    }

    /// Waits until a coordinator is active, and returns its status, which may have a problem.
    pub async fn wait_for_leader(&self) -> Result<ClusterStatus, ClientError> {
        loop {
            let status = self.wait_for_status(|_| false).await?;
            let has_quorum = !matches!(status.problem, Some(ApiError::PartitionUnavailable { .. }));
            if has_quorum || !self.switch_to_successor(status.epoch).await {
                return Ok(status);
            }
        }
    }

    /// Waits until the cluster can take new blocks, and returns its status. The status may be
    /// [`ApiError::Stalled`], because a stalled block can depend on the caller's resubmission.
    pub async fn wait_until_ready(&self) -> Result<ClusterStatus, ClientError> {
        self.wait_for_status(|problem| !matches!(problem, ApiError::Stalled { .. }))
            .await
    }
}
