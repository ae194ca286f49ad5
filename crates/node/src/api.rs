//! The gRPC services and the Prometheus endpoint.

mod access;
mod admission;
mod body_limits;
mod check;
mod commit_watch;
mod coordinator;
mod diagnostics;
mod fragment_cache;
mod http2;
mod message_budget;
mod request_body;
mod request_buffers;
mod request_window;
mod sequencer;
mod server;
mod shard;
mod state;
mod tolerance_guard;
mod upload;

use std::{sync::Arc, time::Duration};

use kiroa_protocol::Machine;
use kiroa_state_service::MemoryPool;
pub(crate) use sequencer::Sequencer;
pub(crate) use server::{ApiOptions, ApiServer};
use tokio::sync::{Semaphore, oneshot};
use tonic::{Status, service::Routes};
use tonic_health::server::HealthReporter;

use self::{
    admission::QueryLimits, commit_watch::CommitWatch, fragment_cache::FragmentCache,
    message_budget::MessageBudget,
};
use crate::driver::Driver;

/// Bound on the blocks of streams that a machine has not answered; further ones wait.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// The smallest share of `MAX_PENDING_BYTES` that a request takes.
const MIN_REQUEST_BYTES: usize = 64 << 10;

/// A machine with a gRPC service.
pub(crate) trait Role: Machine {
    /// Adds the service, which refuses messages above `max_request_bytes`.
    fn add_service(routes: Routes, service: Service<Self>, max_request_bytes: usize) -> Routes;

    /// Returns the pool from which large responses are reserved.
    fn get_memory_pool(&self) -> MemoryPool {
        MemoryPool::new(u64::MAX)
    }

    /// Spawns the tasks that keep the service's health and committed height current.
    fn spawn_watchers(_service: Service<Self>, _reporter: HealthReporter) {}
}

/// One client's access to the machine. Queries and commands have separate limits, so a client
/// with query credentials cannot keep a block out.
pub(crate) struct Service<M: Machine> {
    driver: Arc<Driver<M>>,
    history_id: kiroa_types::HistoryId,
    limits: QueryLimits,
    commits: Arc<CommitWatch>,
    byte_permits: Arc<Semaphore>,
    block_buffers: MessageBudget,
    /// For the content of the unary commands that the machine has not answered.
    command_budget: MessageBudget,
    memory_pool: MemoryPool,
    fragment_cache: Arc<FragmentCache>,
}

impl<M: Machine> Clone for Service<M> {
    fn clone(&self) -> Self {
        Self {
            driver: self.driver.clone(),
            history_id: self.history_id,
            limits: self.limits.clone(),
            commits: self.commits.clone(),
            byte_permits: self.byte_permits.clone(),
            block_buffers: self.block_buffers.clone(),
            command_budget: self.command_budget.clone(),
            memory_pool: self.memory_pool.clone(),
            fragment_cache: self.fragment_cache.clone(),
        }
    }
}

impl<M: Machine> Service<M> {
    fn new(
        driver: Arc<Driver<M>>,
        history_id: kiroa_types::HistoryId,
        query_timeout: Duration,
        memory_pool: MemoryPool,
    ) -> Self {
        Self {
            history_id,
            driver,
            limits: QueryLimits::new(query_timeout),
            commits: Arc::default(),
            byte_permits: Semaphore::new(MAX_PENDING_BYTES).into(),
            block_buffers: MessageBudget::default(),
            command_budget: MessageBudget::default(),
            fragment_cache: FragmentCache::new(memory_pool.clone()).into(),
            memory_pool,
        }
    }

    /// Returns a service that shares no query limit with this one.
    fn derive_role(&self) -> Self {
        Self {
            limits: QueryLimits::new(self.limits.timeout),
            ..self.clone()
        }
    }

    /// Returns the service of another client of the same role.
    fn derive_sibling(&self) -> Self {
        Self {
            limits: self.limits.derive_sibling(),
            ..self.clone()
        }
    }

    /// Waits until `byte_count` more bytes may be pending, then passes `request` to the machine.
    /// This is the flow control of streams.
    async fn send_command(
        &self,
        request: M::Request,
        byte_count: usize,
    ) -> Result<oneshot::Receiver<M::Response>, Status> {
        let permit_count = byte_count.clamp(MIN_REQUEST_BYTES, MAX_PENDING_BYTES) as u32;
        let permit = self
            .byte_permits
            .clone()
            .acquire_many_owned(permit_count)
            .await;
        Ok(self
            .driver
            .send_request(request, Some(permit.map_err(report_stop)?)))
    }

    /// Passes the `request` of a unary call to the machine at once, so that its timeout starts now.
    /// It must not wait for pending requests, which may need it in order to finish. One with a
    /// `byte_count` of 0 always fits the budget.
    async fn run_command(
        &self,
        request: M::Request,
        byte_count: usize,
    ) -> Result<M::Response, Status> {
        let permit = self.command_budget.reserve_bytes(byte_count)?;
        (self.driver.send_request(request, Some(permit)).await).map_err(report_stop)
    }
}

fn report_stop<E>(_: E) -> Status {
    Status::unavailable("the node is stopping")
}
