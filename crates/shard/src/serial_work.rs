//! A shard's work on one attempt as the serial executor of its chain.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_protocol::{SERIAL_SLICE, SliceFailure, SliceProgress};
use kiroa_types::catch_runtime_panic;

use crate::{
    DependencyMessage, ExecutionError, ParsedTemplate, SerialExecutor, SliceContext,
    attempt::Scope,
    exchange::Exchange,
    execution::{
        FULL_REQUEST_ROUND, MISSING_TEMPLATE_ROUND, SHORT_REQUEST_ROUND, TEMPLATE_REQUEST_ROUND,
        detach_template, find_template_digest,
    },
};

/// The request of one slice, in a form that the serial executor can use.
enum Request {
    Full(Bytes),
    Short(Bytes, Arc<ParsedTemplate>),
    WithTemplate(Bytes),
}

impl Request {
    fn count_bytes(&self) -> usize {
        let (Self::Full(bytes) | Self::Short(bytes, _) | Self::WithTemplate(bytes)) = self;
        bytes.len()
    }
}

/// After a block's last [`RequestGroup`], the replies, each with its slice.
pub(crate) type GroupResult = Result<Vec<(u16, Bytes)>, ExecutionError>;

/// The requests of one block that one job takes.
pub(crate) struct RequestGroup {
    context: Arc<SliceContext>,
    /// In slice order.
    requests: Vec<(u16, Request)>,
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
        for (slice, request) in self.requests {
            let (request, template) = match request {
                Request::Full(request) => (request, None),
                Request::Short(request, template) => (request, Some(template)),
                Request::WithTemplate(bytes) => detach_template(&bytes)
                    .map(|(request, template)| (request, Some(Arc::new(template))))
                    .ok_or(ExecutionError::MalformedRequest(slice))?,
            };
            // The executor refuses every later block after a call that has not returned replies.
            replies = catch_runtime_panic(|| {
                executor.add_request(&*context.runtime, slice, &request, template.as_ref())
            })??;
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
    /// For each slice whose short request was examined, its template, or `None` after a miss.
    templates: BTreeMap<u16, Option<Arc<ParsedTemplate>>>,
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
        let slices = 0..self.context.as_ref()?.placements.len() as u16;
        let has_request = |slice| {
            let has_round = |round| {
                exchange
                    .find_payload((slice, SERIAL_SLICE, round))
                    .is_some()
            };
            has_round(FULL_REQUEST_ROUND)
                || has_round(TEMPLATE_REQUEST_ROUND)
                || (has_round(SHORT_REQUEST_ROUND)
                    && !matches!(self.templates.get(&slice), Some(None)))
        };
        let missing_slices = Vec::from_iter(slices.filter(|&slice| !has_request(slice)));
        Some(if self.is_finished() {
            SliceProgress::Finished
        } else if self.is_running || missing_slices.is_empty() {
            SliceProgress::Computing
        } else {
            SliceProgress::AwaitingSlices(missing_slices)
        })
    }

    /// Returns the request of `slice` if one has arrived that can execute. Otherwise it asks once for
    /// the template of a short one.
    fn find_request(
        &mut self,
        slice: u16,
        exchange: &mut Exchange,
        scope: &mut Scope<'_>,
    ) -> Option<Request> {
        let find_round = |round| exchange.find_payload((slice, SERIAL_SLICE, round)).cloned();
        if let Some(request) = find_round(FULL_REQUEST_ROUND) {
            return Some(Request::Full(request));
        }
        if let Some(request) = find_round(TEMPLATE_REQUEST_ROUND) {
            return Some(Request::WithTemplate(request));
        }
        let request = find_round(SHORT_REQUEST_ROUND)?;
        let template = self.templates.entry(slice).or_insert_with(|| {
            let environment = &mut *scope.environment;
            let digest = find_template_digest(&request);
            let template = digest.and_then(|digest| environment.templates.take_template(&digest));
            environment.counters.short_requests += u64::from(template.is_some());
            if template.is_none() {
                environment.counters.template_misses += 1;
                let message = DependencyMessage {
                    destination: slice,
                    round: MISSING_TEMPLATE_ROUND,
                    payload: Bytes::new(),
                };
                exchange.send_message(SERIAL_SLICE, message, scope);
            }
            template
        });
        Some(Request::Short(request, template.clone()?))
    }

    /// Returns the requests that have arrived and that no job has taken, if there are any.
    ///
    /// Unless the executor `has_block`, it has dropped what it got of this block, and gets that again.
    /// No reply has left before the last request, so that changes no message.
    pub(crate) fn take_group(
        &mut self,
        exchange: &mut Exchange,
        has_block: bool,
        scope: &mut Scope<'_>,
    ) -> Option<RequestGroup> {
        let context = self.context.clone().filter(|_| !self.is_running)?;
        let slice_count = context.placements.len();
        if !has_block && self.remaining_slices.len() < slice_count {
            self.remaining_slices = (0..slice_count as u16).collect();
        }
        let (is_first, mut requests) = (self.remaining_slices.len() == slice_count, Vec::new());
        for slice in std::mem::take(&mut self.remaining_slices) {
            match self.find_request(slice, exchange, scope) {
                Some(request) => requests.push((slice, request)),
                None => self.remaining_slices.push(slice),
            }
        }
        let byte_counts = requests.iter().map(|(_, it)| it.count_bytes() as u64);
        scope.environment.counters.serial_request_bytes += byte_counts.sum::<u64>();
        self.is_running = !requests.is_empty();
        self.is_running.then(|| RequestGroup {
            context,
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
        let replies = match result {
            Ok(replies) => replies,
            Err(error) => return self.fail_work(scope.convert_error(error), scope),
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
