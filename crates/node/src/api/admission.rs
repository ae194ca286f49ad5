//! Bounds on the queries that reach a machine, which also processes blocks.
//!
//! A query waits here, not in the machine, so one whose caller has left costs nothing further.

use std::{sync::Arc, time::Duration};

use kiroa_api::encode_status;
use kiroa_protocol::{JobClass, Machine, Metrics, api::ApiError};
use kiroa_state_service::{Consumer, MemoryPool, Reservation};
use kiroa_types::limits::MAX_QUERY_KEYS;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout_at},
};
use tonic::Status;

use super::{Service, report_stop};
use crate::driver::Driver;

/// Bound on the keys of one role's queries in the machine. See journal/api-isolation.md.
const MAX_RUNNING_KEYS: usize = 2 * MAX_QUERY_KEYS;
/// Bound on the keys of one client's queries, from their arrival until their response is sent.
const MAX_PENDING_KEYS: usize = 64 * MAX_QUERY_KEYS;
/// A query with fewer keys counts as this many.
const MIN_QUERY_KEYS: usize = 32;
/// A response is held as a message and in encoded form.
const MEMORY_PER_RESPONSE_BYTE: u64 = 2;
/// Bound on one client's calls that wait for a commit.
const MAX_LONG_POLLS: usize = 2048;
/// Bound on the results that one client's streams have read ahead. It is half of the running queries.
const MAX_RESULTS_AHEAD: usize = MAX_RUNNING_KEYS / MIN_QUERY_KEYS / 2;

/// Takes `count` of the `limit` permits of `semaphore`, or fails at once with `Busy`.
pub(super) fn take_permits(
    semaphore: &Arc<Semaphore>,
    count: usize,
    limit: usize,
    unit: &str,
) -> Result<OwnedSemaphorePermit, Status> {
    (semaphore.clone().try_acquire_many_owned(count as u32)).map_err(|_| report_busy(limit, unit))
}

pub(super) fn report_busy(limit: usize, unit: &str) -> Status {
    let unit = unit.to_owned();
    encode_status(ApiError::Busy { unit, limit })
}

fn weigh_query(key_count: usize) -> usize {
    key_count.clamp(MIN_QUERY_KEYS, MAX_QUERY_KEYS)
}

/// A response extension that the server drops once the response is sent.
#[derive(Clone)]
pub(super) struct ResponsePermit {
    _keys: Arc<OwnedSemaphorePermit>,
    /// With a permit of its client's `unread_responses`.
    _bytes: Option<Arc<(Reservation, OwnedSemaphorePermit)>>,
}

/// One client's limits.
#[derive(Clone)]
pub(super) struct QueryLimits {
    /// Bound on a query's whole duration if it waits for its turn, and on one wait for a commit.
    pub(super) timeout: Duration,
    /// Shared by the clients of a role.
    running_keys: Arc<Semaphore>,
    /// One permit, shared by the clients of a role.
    inspection: Arc<Semaphore>,
    /// Shared by the clients of a role.
    pending_keys: Arc<Semaphore>,
    long_polls: Arc<Semaphore>,
    results_ahead: Arc<Semaphore>,
    /// It only counts: `pending_keys` admits fewer responses.
    unread_responses: Arc<Semaphore>,
}

impl QueryLimits {
    pub(super) fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            running_keys: Semaphore::new(MAX_RUNNING_KEYS).into(),
            inspection: Semaphore::new(1).into(),
            pending_keys: Semaphore::new(MAX_PENDING_KEYS).into(),
            long_polls: Semaphore::new(MAX_LONG_POLLS).into(),
            results_ahead: Semaphore::new(MAX_RESULTS_AHEAD).into(),
            unread_responses: Semaphore::new(MAX_PENDING_KEYS).into(),
        }
    }

    /// Returns the limits of another client of the same role.
    pub(super) fn derive_sibling(&self) -> Self {
        Self {
            running_keys: self.running_keys.clone(),
            inspection: self.inspection.clone(),
            ..Self::new(self.timeout)
        }
    }

    /// Admits a query of `key_count` keys to the queue, or fails at once.
    pub(super) fn admit_query(&self, key_count: usize) -> Result<ResponsePermit, Status> {
        let count = weigh_query(key_count);
        let permit = take_permits(&self.pending_keys, count, MAX_PENDING_KEYS, "query keys")?;
        Ok(ResponsePermit {
            _keys: permit.into(),
            _bytes: None,
        })
    }

    /// Adds the memory of a response of `byte_count` to its `permit`, or fails at once. Each client gets
    /// one response of any size, so none can lock out another. It gets further ones while the responses
    /// of all clients fit a quarter of `pool`.
    pub(super) fn admit_response(
        &self,
        permit: ResponsePermit,
        byte_count: usize,
        pool: &MemoryPool,
    ) -> Result<ResponsePermit, Status> {
        let memory_bytes = MEMORY_PER_RESPONSE_BYTE * byte_count as u64;
        let has_unread_response = self.unread_responses.available_permits() < MAX_PENDING_KEYS;
        let count_permit = take_permits(&self.unread_responses, 1, MAX_PENDING_KEYS, "responses")?;
        let max_bytes = pool.capacity_bytes() / 4;
        let is_first = byte_count == 0 || !has_unread_response;
        let reservation = match is_first {
            true => pool.reserve_bytes(Consumer::Responses, memory_bytes),
            false => (pool.try_reserve_bytes(Consumer::Responses, memory_bytes, max_bytes))
                .ok_or_else(|| report_busy(max_bytes as usize, "response bytes"))?,
        };
        Ok(ResponsePermit {
            _bytes: Some((reservation, count_permit).into()),
            ..permit
        })
    }

    /// Admits a call that waits for a commit, or fails at once.
    pub(super) fn admit_long_poll(&self) -> Result<OwnedSemaphorePermit, Status> {
        take_permits(&self.long_polls, 1, MAX_LONG_POLLS, "queries")
    }

    /// Admits a result that a stream reads before its client asks for it.
    pub(super) fn admit_read_ahead(&self) -> Option<OwnedSemaphorePermit> {
        self.results_ahead.clone().try_acquire_owned().ok()
    }

    /// Waits until `key_count` more keys may run, and passes their permit to `run_request`.
    async fn run_in_turn<T, F: Future<Output = Result<T, Status>>>(
        &self,
        key_count: usize,
        run_request: impl FnOnce(OwnedSemaphorePermit) -> F,
    ) -> Result<T, Status> {
        let (running_keys, count) = (&self.running_keys, weigh_query(key_count) as u32);
        // Without a wait, the machine's own deadline applies, whose error names the cause.
        if let Ok(permit) = running_keys.clone().try_acquire_many_owned(count) {
            return run_request(permit).await;
        }
        let deadline = Instant::now() + self.timeout;
        // The head of a long queue must have time left to run, or every turn would be wasted.
        let turn_deadline = deadline - self.timeout / 4;
        let permit = (timeout_at(
            turn_deadline,
            running_keys.clone().acquire_many_owned(count),
        )
        .await)
            .map_err(|_| report_busy(MAX_RUNNING_KEYS, "query keys"))?
            .map_err(report_stop)?;
        (timeout_at(deadline, run_request(permit)).await)
            .map_err(|_| encode_status(ApiError::Timeout))?
    }
}

impl<M: Machine> Service<M> {
    /// Calls `call` on an I/O thread. The caller's thread may have a low priority, and would then
    /// delay blocks by being preempted while it holds the machine's mutex.
    async fn call_driver<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Arc<Driver<M>>) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let driver = self.driver.clone();
        let task = (self.driver.resources.io_runtime).spawn(async move { call(&driver) });
        task.await.map_err(report_stop)
    }

    /// Runs a query without keys, or fails at once with `Busy`.
    pub(super) async fn run_query(&self, request: M::Request) -> Result<M::Response, Status> {
        let _permit = self.limits.admit_query(0)?;
        self.run_admitted_query(request, 0).await
    }

    /// Waits for the turn of a query that [`QueryLimits`] has admitted, and runs it.
    pub(super) async fn run_admitted_query(
        &self,
        request: M::Request,
        key_count: usize,
    ) -> Result<M::Response, Status> {
        let run_request = |permit| async move {
            let response = self.call_driver(|driver| driver.send_request(request, Some(permit)));
            response.await?.await.map_err(report_stop)
        };
        self.limits.run_in_turn(key_count, run_request).await
    }

    /// As [`Self::run_admitted_query`], for a computation. A coordinator's bulk threads have no
    /// other work, and yield the processor to all that a block needs.
    pub(super) async fn run_admitted_job<T: Send + 'static>(
        &self,
        key_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let run_job = |permit| async move {
            let (sender, receiver) = oneshot::channel();
            let task = move || {
                let _permit = permit;
                drop(sender.send(job()));
            };
            let pools = &self.driver.resources.pools;
            pools.submit_task(JobClass::Bulk { height: 0 }, Box::new(task));
            receiver.await.map_err(report_stop)
        };
        self.limits.run_in_turn(key_count, run_job).await
    }

    /// Runs `inspect`, which returns at once, after the role's earlier inspections. It is never
    /// refused, because clients find the leader by an inspection.
    async fn inspect_driver<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Arc<Driver<M>>) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let permit = self.limits.inspection.clone().acquire_owned().await;
        let inspection = self.call_driver(|driver| {
            let _permit = permit;
            inspect(driver)
        });
        inspection.await
    }

    /// Runs a request that the machine answers at once, from memory.
    pub(super) async fn run_inspection(&self, request: M::Request) -> Result<M::Response, Status> {
        let response = self.inspect_driver(|driver| driver.send_request(request, None));
        response.await?.await.map_err(report_stop)
    }

    pub(super) async fn collect_metrics(&self) -> Result<Metrics, Status> {
        let mut metrics = self
            .inspect_driver(|driver| driver.collect_metrics())
            .await?;
        self.driver.resources.process.collect_metrics(&mut metrics);
        Ok(metrics)
    }
}

#[cfg(test)]
mod tests {
    use futures::{future::join_all, poll};
    use kiroa_api::decode_status;
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(4);

    /// Runs a query of the maximum size after `delay`, on a machine that refuses it at its timeout.
    /// Returns the error, and the time since the query's start.
    async fn run_failing_query(limits: &QueryLimits, delay: Duration) -> (ApiError, Duration) {
        sleep(delay).await;
        let start = Instant::now();
        let _admission = limits.admit_query(MAX_QUERY_KEYS).unwrap();
        let run_request = |permit| async move {
            sleep(TIMEOUT).await;
            drop(permit);
            Err::<(), _>(encode_status(ApiError::NotActive))
        };
        let result = limits.run_in_turn(MAX_QUERY_KEYS, run_request).await;
        (
            decode_status(&result.unwrap_err()).unwrap(),
            start.elapsed(),
        )
    }

    /// Returns the outcome of a query that starts `delay` after two that hold every turn.
    async fn run_queued_query(delay: Duration) -> (ApiError, Duration) {
        let limits = QueryLimits::new(TIMEOUT);
        let delays = [Duration::ZERO, Duration::ZERO, delay];
        let mut outcomes = join_all(delays.map(|it| run_failing_query(&limits, it))).await;
        assert_eq!(outcomes[0], (ApiError::NotActive, TIMEOUT));
        outcomes.remove(2)
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_a_turn_counts_against_the_timeout_of_a_query() {
        let outcome = run_queued_query(TIMEOUT / 2).await;
        assert_eq!(outcome, (ApiError::Timeout, TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn query_whose_turn_would_come_too_late_to_run_gets_busy() {
        let (error, duration) = run_queued_query(TIMEOUT / 10).await;
        assert!(matches!(error, ApiError::Busy { .. }), "{error}");
        assert_eq!(duration, TIMEOUT * 3 / 4);
    }

    #[test]
    fn unread_responses_of_all_clients_are_bounded_by_the_pool_or_one_for_each() {
        for (byte_count, expected_counts) in [(0, [64; 3]), (50, [2, 1, 1]), (5000, [1, 1, 1])] {
            let (pool, mut permits) = (MemoryPool::new(1000), Vec::new());
            let counts = [(); 3].map(|()| {
                let (limits, initial_count) = (QueryLimits::new(TIMEOUT), permits.len());
                permits.extend(std::iter::from_fn(|| {
                    let permit = limits.admit_query(MAX_QUERY_KEYS).ok()?;
                    limits.admit_response(permit, byte_count, &pool).ok()
                }));
                permits.len() - initial_count
            });
            assert_eq!(counts, expected_counts);
            drop(permits);
            assert_eq!(pool.get_reserved_bytes(Consumer::Responses), 0);
        }
    }

    /// A known issue; see docs/known-issues.md.
    #[test]
    #[should_panic(expected = "unread responses hold")]
    fn unread_responses_of_many_clients_fit_the_pool() {
        let pool = MemoryPool::new(1000);
        let admit_response = |_| {
            let limits = QueryLimits::new(TIMEOUT);
            let permit = limits.admit_query(MAX_QUERY_KEYS).unwrap();
            limits.admit_response(permit, 100, &pool).ok()
        };
        let _permits = Vec::from_iter((0..10).map(admit_response));
        let byte_count = pool.get_reserved_bytes(Consumer::Responses);
        assert!(
            byte_count <= pool.capacity_bytes(),
            "unread responses hold {byte_count} bytes"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_queries_return_all_permits() {
        let limits = QueryLimits::new(TIMEOUT);
        let count_permits =
            || [&limits.pending_keys, &limits.running_keys].map(|it| it.available_permits());
        let mut queries = Vec::new();
        for _ in 0..MAX_PENDING_KEYS / MAX_QUERY_KEYS {
            let mut query = Box::pin(run_failing_query(&limits, Duration::ZERO));
            tokio::task::yield_now().await;
            assert!(poll!(&mut query).is_pending());
            queries.push(query);
        }
        assert_eq!(count_permits(), [0, 0]);
        drop(queries);
        assert_eq!(count_permits(), [MAX_PENDING_KEYS, MAX_RUNNING_KEYS]);
    }
}
