//! Client requests, and the conditions that their responses wait for.

mod admission;
mod queries;
mod records;
mod streams;

use std::time::Duration;

use kiroa_protocol::{
    Message, Outbox, RequestId, Timestamp,
    api::{ApiError, BlockResult, Request, Response, RunSource, SubmittedBlock},
};
use kiroa_types::{
    Hash, Header, Key, NodeId, Run, StateVersion,
    limits::{MAX_CHECK_KEYS, MAX_QUERY_KEYS},
};

pub(crate) use self::queries::{Assembled, Queries};
use self::{
    admission::{Submission, finalize_proposal, speculate_block, submit_block},
    streams::{Predecessor, Streams},
};
use crate::{
    Coordinator,
    commits::{Commits, Requirement},
    health::Health,
    heartbeats::{Heartbeats, to_sequence},
    pipeline::{Pipeline, Session},
    replicas::Replicas,
    timing::TIMING,
};

/// Bound on the queries that await a response, and separately on the other requests.
const MAX_WAITERS: usize = 4096;

type Answer = Result<Response, ApiError>;

/// The other components, as a request needs them.
pub(crate) struct RequestContext<'a> {
    pub(crate) now: Timestamp,
    pub(crate) request_timeout: Duration,
    /// The part of `request_timeout` that the request to register has spent deferred.
    pub(crate) deferral_time: Duration,
    pub(crate) halt_height: u64,
    pub(crate) epoch: u64,
    pub(crate) is_active: bool,
    /// Why no block can be taken now.
    pub(crate) problem: Option<&'a ApiError>,
    pub(crate) replicas: &'a Replicas,
    pub(crate) health: &'a Health,
    pub(crate) commits: &'a mut Commits,
    pub(crate) pipeline: &'a mut Pipeline,
    pub(crate) heartbeats: &'a mut Heartbeats,
    pub(crate) outbox: &'a mut Outbox<Coordinator>,
}

/// What a committed header must match for a request to succeed.
#[derive(Clone, Copy)]
enum Expectation {
    Any,
    /// Any header, which lacks its receipts only if no replica has them.
    Receipts,
    /// The block hash, and the version if the block names its parent's.
    Block(Hash, Option<StateVersion>),
    Version(StateVersion),
}

impl Expectation {
    fn check_header(self, header: &Header) -> Result<(), ApiError> {
        match self {
            Self::Block(submitted, _) if submitted != header.block_hash => {
                Err(ApiError::ConflictingBlock {
                    height: header.version.height,
                    existing: header.block_hash,
                    submitted,
                })
            }
            Self::Version(version) | Self::Block(_, Some(version)) if version != header.version => {
                Err(ApiError::UnknownVersion {
                    version,
                    has_final_rival: true,
                })
            }
            _ => Ok(()),
        }
    }
}

enum Condition {
    /// The height is committed.
    Committed {
        height: u64,
        expectation: Expectation,
    },
    /// The proposal is executed.
    Executed(StateVersion),
    /// The query with this sequence is answered.
    Query(u64),
    /// The query with this sequence is answered, or its version is dropped.
    ValuesQuery(u64, StateVersion),
    /// The query with this sequence has found the header at which the keys then are queried.
    HeaderQuery(u64, Vec<Key>),
    /// As [`Self::HeaderQuery`], for the values at a version that the header must have.
    VersionQuery(u64, StateVersion, Vec<Key>),
    /// A round that starts at `sequence` confirms that this coordinator was not deposed. Without
    /// it, a paused coordinator could refuse a valid block or return an outdated record as the latest.
    Confirmed { sequence: u64, answer: Box<Answer> },
    /// The earlier blocks of the stream are accepted. This one then is submitted.
    Preceded(Box<Submission>),
    /// The placement has another revision than this one.
    PlacementChanged(u64),
    /// None: this is the response.
    Answered(Box<Answer>),
}

impl Condition {
    /// Returns the query that must be cancelled if this condition is replaced or dropped.
    fn get_query_sequence(&self) -> Option<u64> {
        match *self {
            Self::Query(sequence)
            | Self::ValuesQuery(sequence, _)
            | Self::HeaderQuery(sequence, _)
            | Self::VersionQuery(sequence, ..) => Some(sequence),
            _ => None,
        }
    }

    fn confirm_answer(answer: Answer, context: &mut RequestContext<'_>) -> Self {
        Self::Confirmed {
            sequence: context.heartbeats.request_round(context.now),
            answer: answer.into(),
        }
    }

    /// Turns a refusal into a condition. One that depends on the chain needs confirmation.
    fn from_result(result: Result<Self, ApiError>, context: &mut RequestContext<'_>) -> Self {
        result.unwrap_or_else(|error| match error {
            ApiError::InvalidRequest(_) | ApiError::Divergence { .. } => {
                Self::Answered(Err(error).into())
            }
            _ if error.is_retryable() || !context.is_active => Self::Answered(Err(error).into()),
            _ => Self::confirm_answer(Err(error), context),
        })
    }
}

struct Waiter {
    id: RequestId,
    deadline: Timestamp,
    condition: Condition,
    is_query: bool,
    stream: Option<u64>,
    /// Whether later blocks of `stream` wait for this request.
    is_undecided: bool,
    /// The height of the last final block before the request arrived. Statuses from before the
    /// request can commit any block up to it.
    arrival_height: u64,
    /// The lowest heartbeat sequence whose answers confirm the epoch for this request.
    min_confirmation_sequence: u64,
}

impl Waiter {
    /// Returns whether `answer` depends on a block from before the request, and no quorum has
    /// confirmed the epoch for it. A recovery under another coordinator may have given that block up.
    fn needs_confirmation(&self, answer: &Answer, context: &RequestContext<'_>) -> bool {
        let height = match answer {
            Ok(Response::Result(BlockResult { header, .. }) | Response::Records { header, .. }) => {
                header.version.height
            }
            Err(ApiError::ConflictingBlock { height, .. }) => *height,
            Err(ApiError::UnknownVersion { version, .. }) => version.height,
            _ => return false,
        };
        height <= self.arrival_height
            && !matches!(self.condition, Condition::Answered(_))
            && !(context.replicas).confirms_epoch(context.epoch, self.min_confirmation_sequence)
    }
}

pub(crate) struct Requests {
    /// Height of the genesis or the imported snapshot.
    base_height: u64,
    /// In order of arrival.
    waiters: Vec<Waiter>,
    streams: Streams,
    queries: Queries,
    forwarded_run_count: u64,
}

impl Requests {
    pub(crate) fn new(base_height: u64) -> Self {
        Self {
            base_height,
            waiters: Vec::new(),
            streams: Streams::default(),
            queries: Queries::default(),
            forwarded_run_count: 0,
        }
    }

    pub(crate) fn queries(&mut self) -> &mut Queries {
        &mut self.queries
    }

    pub(crate) fn forwarded_run_count(&self) -> u64 {
        self.forwarded_run_count
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.waiters.len()
    }

    /// Returns whether a submission on a stream awaits its result.
    pub(crate) fn has_pending_submission(&self) -> bool {
        self.waiters.iter().any(|waiter| waiter.stream.is_some())
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let deadlines = self.waiters.iter().map(|waiter| waiter.deadline);
        deadlines.chain(self.queries.poll_timeout()).min()
    }

    /// Fails every request, because the epoch in which it was accepted has ended.
    pub(crate) fn end_epoch(&mut self) {
        self.queries = Queries::default();
        for waiter in &mut self.waiters {
            waiter.condition = Condition::Answered(Err(ApiError::NotActive).into());
        }
    }

    /// Ends the pending submissions of `stream`, because each holds the node's flow control permits
    /// until its response.
    fn close_stream(&mut self, stream: u64) {
        self.streams.close_stream(stream);
        for waiter in (self.waiters.iter_mut()).filter(|it| it.stream == Some(stream)) {
            if let Some(sequence) = waiter.condition.get_query_sequence() {
                self.queries.cancel_query(sequence);
            }
            waiter.condition = Condition::Answered(Err(ApiError::Timeout).into());
        }
    }

    /// Registers `request`. [`Self::resolve_waiters`] answers it.
    pub(crate) fn handle_request(
        &mut self,
        id: RequestId,
        request: Request,
        context: &mut RequestContext<'_>,
    ) {
        let is_query = matches!(
            request,
            Request::GetResult { .. } | Request::GetRecords { .. } | Request::ReadValues { .. }
        );
        let (timeout, stream) = match request {
            Request::GetPlacement { .. } => (TIMING.heartbeat_interval, None),
            Request::Submit { stream, .. } => (context.request_timeout, stream),
            _ => (context.request_timeout, None),
        };
        let arrival_height = context.pipeline.get_final_tip(context.commits).height;
        let min_confirmation_sequence = match request {
            Request::GetResult {
                is_continuation: true,
                ..
            } => to_sequence(context.now.saturating_sub(TIMING.response_timeout)),
            _ => context.heartbeats.get_next_sequence(),
        };
        let predecessor = match &request {
            Request::Submit { block, .. } => {
                stream.and_then(|id| self.streams.add_submission(id, block.context.height))
            }
            _ => None,
        };
        let peers = self.waiters.iter().filter(|it| it.is_query == is_query);
        let result = match stream.and_then(|stream| self.streams.get_refusal(stream)) {
            _ if let Request::CloseStream { stream } = request => {
                self.close_stream(stream);
                Ok(Condition::Answered(Ok(Response::Accepted).into()))
            }
            Some(refusal) => Ok(Condition::Answered(Err(refusal.clone()).into())),
            None if context.deferral_time >= context.request_timeout => Err(ApiError::Timeout),
            None if !context.is_active => {
                Err(context.problem.cloned().unwrap_or(ApiError::NotActive))
            }
            None if peers.count() >= MAX_WAITERS => Err(ApiError::Busy {
                unit: "requests".to_owned(),
                limit: MAX_WAITERS,
            }),
            None => self.start_request(request, predecessor, context),
        };
        self.waiters.push(Waiter {
            id,
            deadline: context.now + timeout.saturating_sub(context.deferral_time),
            condition: Condition::from_result(result, context),
            is_query,
            stream,
            is_undecided: stream.is_some(),
            arrival_height,
            min_confirmation_sequence,
        });
    }

    fn start_request(
        &mut self,
        request: Request,
        predecessor: Option<Predecessor>,
        context: &mut RequestContext<'_>,
    ) -> Result<Condition, ApiError> {
        let answer_with = |response| Ok(Condition::Answered(Ok(response).into()));
        match request {
            Request::Submit {
                block,
                acknowledged_height,
                ..
            } => {
                let submission = Submission {
                    block,
                    acknowledged_height,
                    previous_height: predecessor.map(|it| it.height),
                };
                match predecessor.is_some_and(|it| it.is_undecided) {
                    true => Ok(Condition::Preceded(submission.into())),
                    false => submit_block(submission, self.base_height, context),
                }
            }
            Request::Speculate {
                block,
                parent_lineage,
            } => speculate_block(block, parent_lineage, context),
            Request::Finalize {
                version,
                acknowledged_height,
            } => finalize_proposal(version, acknowledged_height, context),
            Request::Abandon { height } => {
                let count = context.pipeline.abandon_proposals(height);
                // If this coordinator was deposed, its successor holds the live proposals.
                let answer = Ok(Response::Abandoned(count));
                Ok(Condition::confirm_answer(answer, context))
            }
            Request::GetPlacement { known_revision } => {
                Ok(Condition::PlacementChanged(known_revision))
            }
            Request::ForwardRun { shard, run } => {
                let committed_height = context.commits.history().committed_height();
                let session = context.pipeline.sessions().find_final(run.height);
                let is_link_busy = (context.outbox.backlogs())
                    .measure_transfer(context.now, NodeId::Shard(shard))
                    .is_some_and(|age| age >= TIMING.heartbeat_interval);
                let is_redundant =
                    session.is_some_and(|it| is_redundant_run(it.block(), &run.run, is_link_busy));
                if context.health.is_known(shard) && run.height > committed_height && !is_redundant
                {
                    self.forwarded_run_count += 1;
                    (context.outbox).send_message(NodeId::Shard(shard), Message::Run(run));
                }
                answer_with(Response::Accepted)
            }
            Request::GetResult {
                height,
                is_waiting,
                is_every_replica_required,
                ..
            } => {
                if !is_waiting {
                    context.commits.history().check_committed(height)?;
                }
                let expectation = match is_every_replica_required {
                    true => Expectation::Receipts,
                    false => Expectation::Any,
                };
                Ok(Condition::Committed {
                    height,
                    expectation,
                })
            }
            Request::ReadValues { keys, version } => {
                self.start_values_query(keys, version, context)
            }
            Request::GetRecords { keys, height } => self.start_records_query(keys, height, context),
            Request::GetStatus
            | Request::TakeOver { .. }
            | Request::Stop
            | Request::ReportStopped { .. }
            | Request::CloseStream { .. } => {
                unreachable!("any role answers these at once")
            }
        }
    }

    fn start_values_query(
        &mut self,
        keys: Vec<Key>,
        version: Option<StateVersion>,
        context: &mut RequestContext<'_>,
    ) -> Result<Condition, ApiError> {
        if keys.len() > MAX_CHECK_KEYS {
            return Err(ApiError::InvalidRequest(format!(
                "the transactions declare {} keys, above the limit of {MAX_CHECK_KEYS}",
                keys.len()
            )));
        }
        let history = context.commits.history();
        let Some(version) = version else {
            let version = history.committed().version;
            return Ok(match keys.is_empty() {
                // The caller then reads at that version, which confirms the epoch.
                true => Condition::Answered(answer_without_values(version).into()),
                false => self.query_values(&keys, version, context),
            });
        };
        let height = version.height;
        if height < self.base_height {
            return Err(ApiError::NotRetained { height });
        }
        if height < history.committed_height() && history.get_result(height).is_none() {
            let sequence = self.queries.query_header(height, context);
            return Ok(Condition::VersionQuery(sequence, version, keys));
        }
        check_readable(version, context)?;
        Ok(self.query_values(&keys, version, context))
    }

    /// Reads `keys` at the readable `version`. Even without a key, the answer confirms the epoch.
    fn query_values(
        &mut self,
        keys: &[Key],
        version: StateVersion,
        context: &mut RequestContext<'_>,
    ) -> Condition {
        if keys.is_empty() {
            return Condition::confirm_answer(answer_without_values(version), context);
        }
        Condition::ValuesQuery(self.queries.query_values(keys, version, context), version)
    }

    fn start_records_query(
        &mut self,
        keys: Vec<Key>,
        height: Option<u64>,
        context: &mut RequestContext<'_>,
    ) -> Result<Condition, ApiError> {
        if keys.len() > MAX_QUERY_KEYS {
            return Err(ApiError::InvalidRequest(format!(
                "query has {} keys, above the limit of {MAX_QUERY_KEYS}",
                keys.len()
            )));
        }
        let (history, is_latest) = (context.commits.history(), height.is_none());
        let height = height.unwrap_or(history.committed_height());
        history.check_committed(height)?;
        let queries = &mut self.queries;
        Ok(match history.get_result(height).map(|it| it.header) {
            Some(header) => {
                Condition::Query(queries.query_records(keys, header, is_latest, context))
            }
            None if height < self.base_height => return Err(ApiError::NotRetained { height }),
            None => Condition::HeaderQuery(queries.query_header(height, context), keys),
        })
    }

    /// Sends every response whose condition holds or whose deadline has passed. Returns whether a
    /// block that waited for its stream has entered the pipeline.
    pub(crate) fn resolve_waiters(&mut self, context: &mut RequestContext<'_>) -> bool {
        let (mut waiters, mut undecided_streams) = (std::mem::take(&mut self.waiters), Vec::new());
        let mut has_submitted = false;
        waiters.retain_mut(|waiter| {
            if let (Some(stream), Condition::Preceded(submission)) =
                (waiter.stream, &waiter.condition)
                && !undecided_streams.contains(&stream)
            {
                let result = match self.streams.get_refusal(stream) {
                    Some(refusal) => Ok(Condition::Answered(Err(refusal.clone()).into())),
                    None => submit_block((**submission).clone(), self.base_height, context),
                };
                waiter.condition = Condition::from_result(result, context);
                has_submitted = true;
            }
            let answer = self.evaluate_waiter(waiter, context);
            let is_accepted = matches!(waiter.condition, Condition::Committed { .. });
            if let Some(stream) = waiter.stream.filter(|_| waiter.is_undecided) {
                waiter.is_undecided = answer.is_none() && !is_accepted;
                match waiter.is_undecided {
                    true => undecided_streams.push(stream),
                    false => self.streams.decide_submission(stream),
                }
            }
            let Some(answer) = answer else {
                return true;
            };
            if let Some(stream) = waiter.stream {
                (self.streams).finish_submission(stream, answer.as_ref().err());
            }
            if let Some(sequence) = waiter.condition.get_query_sequence() {
                self.queries.cancel_query(sequence);
            }
            context.outbox.send_response(waiter.id, answer);
            false
        });
        debug_assert_eq!(
            self.queries.count_queries(),
            (waiters
                .iter()
                .filter_map(|it| it.condition.get_query_sequence()))
            .count(),
            "each query must have one waiter"
        );
        self.waiters = waiters;
        self.queries.send_due_questions(context);
        has_submitted
    }

    /// Returns the response if it is ready; may instead replace the condition with its next step.
    fn evaluate_waiter(
        &mut self,
        waiter: &mut Waiter,
        context: &mut RequestContext<'_>,
    ) -> Option<Answer> {
        let is_expired = context.now >= waiter.deadline;
        let answer = match waiter.condition {
            Condition::Committed {
                height,
                expectation,
            } => self.find_result(height, expectation, &mut waiter.condition, context),
            Condition::Executed(version) => find_proposal_result(version, context),
            Condition::HeaderQuery(sequence, ref mut keys) => {
                match self.queries.take_answer(sequence, context) {
                    Some((Ok(Response::Result(BlockResult { header, .. })), _)) => {
                        let keys = std::mem::take(keys);
                        let sequence = self.queries.query_records(keys, header, false, context);
                        waiter.condition = Condition::Query(sequence);
                        None
                    }
                    answer => answer.map(|(answer, _)| answer),
                }
            }
            Condition::VersionQuery(sequence, version, ref keys) => {
                match self.queries.take_answer(sequence, context) {
                    Some((Ok(Response::Result(result)), _)) if result.header.version == version => {
                        waiter.condition = self.query_values(keys, version, context);
                        None
                    }
                    Some((Ok(_), _)) => Some(Err(ApiError::UnknownVersion {
                        version,
                        has_final_rival: true,
                    })),
                    answer => answer.map(|(answer, _)| answer),
                }
            }
            Condition::ValuesQuery(_, version)
                if let Err(error) = check_readable(version, context) =>
            {
                Some(Err(error))
            }
            Condition::Query(sequence) | Condition::ValuesQuery(sequence, _) => {
                match self.queries.take_answer(sequence, context) {
                    Some((answer, true)) => {
                        waiter.condition = Condition::confirm_answer(answer, context);
                        None
                    }
                    answer => answer.map(|(answer, _)| answer),
                }
            }
            Condition::Confirmed {
                sequence,
                ref answer,
            } => (context.replicas.confirms_epoch(context.epoch, sequence))
                .then(|| (**answer).clone()),
            Condition::Preceded(_) => None,
            Condition::PlacementChanged(revision) => Some(context.pipeline.placement())
                .filter(|placement| is_expired || placement.revision != revision)
                .map(|placement| Ok(Response::Placement(placement.clone()))),
            Condition::Answered(ref answer) => Some((**answer).clone()),
        };
        let answer = match answer {
            Some(answer) if waiter.needs_confirmation(&answer, context) => {
                waiter.condition = Condition::confirm_answer(answer, context);
                None
            }
            answer => answer,
        };
        answer.or_else(|| is_expired.then(|| Err(explain_timeout(waiter, context))))
    }

    fn find_result(
        &mut self,
        height: u64,
        expectation: Expectation,
        condition: &mut Condition,
        context: &mut RequestContext<'_>,
    ) -> Option<Answer> {
        let history = context.commits.history();
        if height > history.committed_height() {
            let error = context
                .pipeline
                .sessions()
                .find_final(height)?
                .content_error()?;
            return (!matches!(expectation, Expectation::Any | Expectation::Receipts))
                .then(|| Err(error.clone()));
        }
        match history.get_result(height) {
            Some(result) if result.receipts.is_some() || height == self.base_height => Some(
                (expectation.check_header(&result.header))
                    .map(|()| Response::Result(result.clone())),
            ),
            _ if height < self.base_height => Some(Err(ApiError::NotRetained { height })),
            _ => {
                *condition =
                    Condition::Query(self.queries.query_result(height, expectation, context));
                None
            }
        }
    }
}

fn answer_without_values(version: StateVersion) -> Answer {
    let values = Vec::new();
    Ok(Response::Values { version, values })
}

/// Fails if `version` is neither that of a live session nor committed. Only the replicas can tell
/// that for a version below the recent headers.
fn check_readable(version: StateVersion, context: &RequestContext<'_>) -> Result<(), ApiError> {
    let (history, height) = (context.commits.history(), version.height);
    match history.get_result(height) {
        Some(result) if result.header.version == version => Ok(()),
        None if height < history.committed_height() => Ok(()),
        None if context.pipeline.sessions().find_session(version).is_some() => Ok(()),
        _ => Err(ApiError::UnknownVersion {
            version,
            has_final_rival: height <= context.pipeline.get_final_tip(context.commits).height,
        }),
    }
}

/// Returns the error for `waiter` at its deadline.
fn explain_timeout(waiter: &Waiter, context: &RequestContext<'_>) -> ApiError {
    let pipeline = &*context.pipeline;
    let (version, is_proposal) = match waiter.condition {
        Condition::Executed(version)
        | Condition::Committed {
            expectation: Expectation::Version(version),
            ..
        } => (Some(version), true),
        Condition::Committed {
            height,
            expectation: Expectation::Block(..),
        } => (
            pipeline.sessions().find_final(height).map(Session::version),
            false,
        ),
        _ => (None, false),
    };
    let find_content_error = || match pipeline.find_missing_content(version?)? {
        // The ancestor of a submitted block has its own submitter, which sends it again.
        (height, error) if !is_proposal && !error.is_retryable() => Some(ApiError::Stalled {
            height,
            detail: error.to_string(),
            is_batch_missing: true,
        }),
        (_, error) => Some(error),
    };
    (context.problem.cloned())
        .or_else(find_content_error)
        .unwrap_or(ApiError::Timeout)
}

fn find_proposal_result(version: StateVersion, context: &mut RequestContext<'_>) -> Option<Answer> {
    let Some(session) = context.pipeline.sessions().find_session(version) else {
        let result = context.commits.history().get_result(version.height);
        let result = result.filter(|result| result.header.version == version);
        return Some((result.cloned().map(Response::Result)).ok_or(ApiError::Abandoned));
    };
    if let Some(error) = session.content_error() {
        return Some(Err(error.clone()));
    }
    (context.commits)
        .compute_result(
            context.replicas,
            context.epoch,
            session.id(),
            Requirement::Hashed,
        )
        .map(|result| Ok(Response::Result(result)))
}

/// Returns whether a forwarded `run` would only repeat the accepted `block` of its height. A resubmission
/// may be cut differently each time, and its runs would delay the block's own on a busy link.
fn is_redundant_run(block: &SubmittedBlock, run: &Run, is_link_busy: bool) -> bool {
    let may_be_listed = (block.runs.iter()).any(|it| it.byte_count as usize == run.count_bytes());
    matches!(block.source, RunSource::Coordinator(_)) || (is_link_busy && !may_be_listed)
}

#[cfg(test)]
mod tests;
