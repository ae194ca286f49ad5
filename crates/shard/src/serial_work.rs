//! A shard's work on one attempt as the serial executor of its chain.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_protocol::{SERIAL_SLICE, SliceFailure, SliceProgress};

use crate::{
    DependencyMessage, ExecutionError, SerialExecutor, SliceContext, attempt::Scope,
    exchange::Exchange,
};

/// The replies of a [`RequestGroup`], each with its slice.
pub(crate) type GroupResult = Result<Vec<(u16, Bytes)>, ExecutionError>;

/// Consecutive requests of one block, which are executed and answered together.
pub(crate) struct RequestGroup {
    context: Arc<SliceContext>,
    first_slice: usize,
    requests: Vec<Bytes>,
}

impl RequestGroup {
    pub(crate) fn is_first(&self) -> bool {
        self.first_slice == 0
    }

    pub(crate) fn is_last(&self) -> bool {
        self.first_slice + self.requests.len() == self.context.placements.len()
    }

    pub(crate) fn execute_requests(self, executor: &mut SerialExecutor) -> GroupResult {
        let context = &*self.context;
        if self.is_first() {
            let slice_count = context.placements.len() as u16;
            executor.begin_block(&context.block, context.read_height, slice_count)?;
        }
        for request in &self.requests {
            executor.execute_request(&*context.runtime, request)?;
        }
        Ok(executor.take_replies())
    }
}

/// How far the serial executor has come in one block.
#[derive(Default)]
pub(crate) struct SerialWork {
    /// `None` if no assignment has given this shard the work, or it failed.
    context: Option<Arc<SliceContext>>,
    /// The first slice whose request no job has taken.
    next_slice: usize,
    is_running: bool,
    job_count: u64,
}

impl SerialWork {
    pub(crate) fn new(context: Arc<SliceContext>) -> Self {
        Self {
            context: Some(context),
            ..Self::default()
        }
    }

    /// Returns the number of completed jobs.
    pub(crate) fn job_count(&self) -> u64 {
        self.job_count
    }

    /// Returns whether every reply is sent. The exchange retains them for backups.
    fn is_finished(&self) -> bool {
        let slice_count = self.context.as_ref().map(|it| it.placements.len());
        !self.is_running && slice_count == Some(self.next_slice)
    }

    /// Returns whether this shard has the work, and has neither finished nor failed it.
    pub(crate) fn is_pending(&self) -> bool {
        self.context.is_some() && !self.is_finished()
    }

    pub(crate) fn describe_progress(&self, exchange: &Exchange) -> Option<SliceProgress> {
        self.context.as_ref()?;
        let missing_slices = exchange.list_missing_requests();
        Some(if self.is_finished() {
            SliceProgress::Finished
        } else if self.is_running || missing_slices.is_empty() {
            SliceProgress::Computing
        } else {
            SliceProgress::AwaitingSlices(missing_slices)
        })
    }

    /// Returns the next group of requests, if all of them have arrived.
    ///
    /// A group ends by the sizes of the requests and not by their arrival, so that an executor which
    /// restarts and receives them again sends the same replies.
    pub(crate) fn take_group(
        &mut self,
        exchange: &Exchange,
        scope: &mut Scope<'_>,
    ) -> Option<RequestGroup> {
        let context = self.context.as_ref().filter(|_| !self.is_running)?;
        let (mut requests, mut byte_count) = (Vec::new(), 0);
        for slice in self.next_slice..context.placements.len() {
            let request = exchange.find_request(slice as u16)?;
            requests.push(request);
            byte_count += request.len();
            if byte_count >= scope.environment.options.reply_group_bytes {
                break;
            }
        }
        scope.environment.counters.serial_request_bytes += byte_count as u64;
        let first_slice = self.next_slice;
        self.next_slice += requests.len();
        self.is_running = !requests.is_empty();
        self.is_running.then(|| RequestGroup {
            context: context.clone(),
            first_slice,
            requests: requests.into_iter().cloned().collect(),
        })
    }

    pub(crate) fn fail_work(&mut self, failure: SliceFailure, scope: &mut Scope<'_>) {
        self.context = None;
        scope.report_failure(SERIAL_SLICE, failure);
    }

    /// Sends the replies of the running group.
    pub(crate) fn handle_result(
        &mut self,
        result: GroupResult,
        exchange: &mut Exchange,
        scope: &mut Scope<'_>,
    ) {
        // P5: the heartbeats decide how long this state lives. If one omits the attempt and the next
        // lists it again, the job belongs to the earlier state.
        if !std::mem::take(&mut self.is_running) {
            return;
        }
        self.job_count += 1;
        let Ok(replies) = result else {
            return self.fail_work(SliceFailure::InvalidInput, scope);
        };
        for (destination, payload) in replies {
            let message = DependencyMessage {
                destination,
                round: 0,
                payload,
            };
            exchange.send_message(SERIAL_SLICE, message, scope);
        }
    }
}
