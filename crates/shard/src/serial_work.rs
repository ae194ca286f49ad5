//! A shard's work on one attempt as the serial executor of its chain.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_protocol::{SERIAL_SLICE, SliceFailure, SliceProgress};

use crate::{
    DependencyMessage, ExecutionError, SerialExecutor, SliceContext, attempt::Scope,
    exchange::Exchange,
};

/// After a block's last [`RequestGroup`], the replies, each with its slice.
pub(crate) type GroupResult = Result<Vec<(u16, Bytes)>, ExecutionError>;

/// The requests of one block that one job takes.
pub(crate) struct RequestGroup {
    context: Arc<SliceContext>,
    /// In slice order.
    requests: Vec<(u16, Bytes)>,
    pub(crate) is_first: bool,
    pub(crate) is_last: bool,
}

impl RequestGroup {
    pub(crate) fn execute_requests(self, executor: &mut SerialExecutor) -> GroupResult {
        let (context, mut replies) = (&*self.context, Vec::new());
        if self.is_first {
            let slice_count = context.placements.len() as u16;
            executor.begin_block(&context.block, context.read_height, slice_count)?;
        }
        executor.check_block(&context.block, context.read_height)?;
        for (slice, request) in &self.requests {
            replies = executor.add_request(&*context.runtime, *slice, request)?;
        }
        Ok(replies)
    }
}

/// How far the serial executor has come in one block.
#[derive(Default)]
pub(crate) struct SerialWork {
    /// `None` if no assignment has given this shard the work, or it failed.
    context: Option<Arc<SliceContext>>,
    /// The slices whose requests no job has taken, in ascending order.
    remaining_slices: Vec<u16>,
    is_running: bool,
    job_count: u64,
}

impl SerialWork {
    pub(crate) fn new(context: Arc<SliceContext>) -> Self {
        Self {
            remaining_slices: (0..context.placements.len() as u16).collect(),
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
        !self.is_running && self.remaining_slices.is_empty()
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

    /// Returns the requests that have arrived and that no job has taken, if there are any.
    ///
    /// Unless the executor `has_block`, it has dropped what it got of this block, and gets that again.
    /// No reply has left before the last request, so that changes no message.
    pub(crate) fn take_group(
        &mut self,
        exchange: &Exchange,
        has_block: bool,
        scope: &mut Scope<'_>,
    ) -> Option<RequestGroup> {
        let context = self.context.as_ref().filter(|_| !self.is_running)?;
        let slice_count = context.placements.len();
        if !has_block && self.remaining_slices.len() < slice_count {
            self.remaining_slices = (0..slice_count as u16).collect();
        }
        let (is_first, mut requests) = (self.remaining_slices.len() == slice_count, Vec::new());
        self.remaining_slices.retain(|&slice| {
            let request = exchange.find_request(slice);
            requests.extend(request.map(|request| (slice, request.clone())));
            request.is_none()
        });
        let byte_counts = requests.iter().map(|(_, request)| request.len() as u64);
        scope.environment.counters.serial_request_bytes += byte_counts.sum::<u64>();
        self.is_running = !requests.is_empty();
        self.is_running.then(|| RequestGroup {
            context: context.clone(),
            requests,
            is_first,
            is_last: self.remaining_slices.is_empty(),
        })
    }

    pub(crate) fn fail_work(&mut self, failure: SliceFailure, scope: &mut Scope<'_>) {
        self.context = None;
        scope.report_failure(SERIAL_SLICE, failure);
    }

    /// Ends the running group, and sends the replies if it was the last.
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
