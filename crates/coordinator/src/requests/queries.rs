//! Queries about committed data, which the replicas answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{
    Backoff, HeartbeatId, JobClass, Message, Query, QueryAnswer, RECEIPT_PARTITION, ReadRefusal,
    Timestamp,
    api::{ApiError, Response},
};
use kiroa_types::{Header, Key, KeyList, NodeId, StateVersion, ValueList};

use super::{Answer, Expectation, RequestContext, records::assemble_records};
use crate::{
    Completion,
    heartbeats::to_sequence,
    replicas::{Replica, get_durable_height, get_watermark},
    timing::TIMING,
};

/// The wait after a question to a silent replica, within which one that has recovered replies.
const SILENT_REPLICA_TIMEOUT: Duration = Duration::from_millis(100);

enum Purpose {
    Values {
        version: StateVersion,
        key_count: usize,
    },
    Result {
        height: u64,
        expectation: Expectation,
    },
    /// The header for a query of records, if the history lacks it.
    Header { height: u64 },
    Records {
        header: Header,
        keys: Vec<Key>,
        is_latest: bool,
    },
}

struct PendingQuery {
    id: HeartbeatId,
    purpose: Purpose,
    /// The partitions that have not answered.
    questions: BTreeMap<u16, Query>,
    answers: BTreeMap<u16, QueryAnswer>,
    started_at: Timestamp,
    /// Advances with each round of questions.
    backoff: Backoff,
    next_round: Timestamp,
    /// When each replica was last asked, until it replies.
    sent_at: BTreeMap<NodeId, Timestamp>,
    /// The replicas that have said that they lack the version.
    replicas_without_version: BTreeSet<NodeId>,
    /// The replicas that have committed the height of a result, but replied without receipts.
    replicas_without_receipts: BTreeSet<NodeId>,
    /// The answer of one of them, which applies unless another replica has the receipts.
    answer_without_receipts: Option<QueryAnswer>,
}

impl PendingQuery {
    /// Lists the responsive voters that may have the receipts of `height` and have not replied.
    ///
    /// A replica that copied a peer's state lacks older receipts, so the others are asked too. A
    /// slow one must not make its receipts appear lost, nor a dead one fail the request. One whose
    /// log ends below `height` has none.
    fn list_other_sources<'a>(
        &self,
        height: u64,
        context: &RequestContext<'a>,
    ) -> Vec<&'a Replica> {
        let min_sequence = to_sequence(context.now.saturating_sub(context.request_timeout / 2));
        let is_source = |replica: &&Replica| {
            (replica.get_voting_status(context.epoch))
                .is_some_and(|status| get_durable_height(status) >= height)
                && replica.get_status_since(min_sequence).is_some()
                && !self.replicas_without_receipts.contains(&replica.node())
                && !self.replicas_without_version.contains(&replica.node())
        };
        let replicas = context.replicas.get_partition(RECEIPT_PARTITION).iter();
        replicas.filter(is_source).collect()
    }

    /// Returns the error if a replica has not replied, and may have the receipts of `height`.
    fn find_silent_source(&self, height: u64, context: &RequestContext<'_>) -> Option<ApiError> {
        let is_silent = |node, replica: Option<&Replica>| {
            let status = replica.and_then(|it| it.get_voting_status(context.epoch));
            status.is_none_or(|status| get_durable_height(status) >= height)
                && !self.replicas_without_receipts.contains(&node)
                && !self.replicas_without_version.contains(&node)
        };
        let node = context.replicas.find_member(RECEIPT_PARTITION, is_silent)?;
        Some(ApiError::PartitionUnavailable {
            partition: RECEIPT_PARTITION,
            detail: format!(
                "{node} does not answer queries, and no other replica retains the receipts of height {height}"
            ),
        })
    }

    /// Returns the error if no responsive voter of `partition` has the version. It is final only
    /// if every member has said so, because a silent one may still hold the version.
    fn find_refusal(&self, partition: u16, context: &RequestContext<'_>) -> Option<ApiError> {
        let replicas = context.replicas.get_partition(partition);
        let has_refused = |it: &Replica| self.replicas_without_version.contains(&it.node());
        let min_sequence = to_sequence(context.now.saturating_sub(TIMING.response_timeout));
        let height = match self.purpose {
            Purpose::Values { version, .. } => version.height,
            Purpose::Records { header, .. } => header.version.height,
            Purpose::Result { height, .. } | Purpose::Header { height } => height,
        };
        // A lagging replica below `height` may never reach it.
        let may_answer = |replica: &Replica| {
            !has_refused(replica)
                && (replica.get_voting_status(context.epoch))
                    .is_some_and(|it| !replica.is_lagging() || get_durable_height(it) >= height)
                && replica.get_status_since(min_sequence).is_some()
        };
        if !replicas.iter().any(has_refused) || replicas.iter().any(may_answer) {
            return None;
        }
        if let Purpose::Records {
            is_latest: true, ..
        } = self.purpose
        {
            return Some(ApiError::Timeout);
        }
        let is_silent = |node, _: Option<&Replica>| !self.replicas_without_version.contains(&node);
        Some(match context.replicas.find_member(partition, is_silent) {
            None => ApiError::NotRetained { height },
            Some(node) => ApiError::PartitionUnavailable {
                partition,
                detail: format!(
                    "{node} does not answer queries, and no other replica retains height {height}"
                ),
            },
        })
    }

    /// Returns `Some` once no further reply is awaited. After `Ok`, `answers` is complete.
    fn poll_completion(
        &mut self,
        silent_replicas: &mut BTreeSet<NodeId>,
        context: &RequestContext<'_>,
    ) -> Option<Result<(), ApiError>> {
        match self.purpose {
            _ if self.questions.is_empty() => Some(Ok(())),
            Purpose::Result {
                height,
                expectation,
            } if self.answer_without_receipts.is_some() => {
                let sources = self.list_other_sources(height, context);
                // Only a usable replica is asked.
                let is_still_silent = |replica: &&Replica| {
                    silent_replicas.contains(&replica.node())
                        && (!replica.is_usable(context.now, context.epoch)
                            || (self.sent_at.get(&replica.node()))
                                .is_some_and(|&time| context.now >= time + SILENT_REPLICA_TIMEOUT))
                };
                if !sources.iter().all(is_still_silent)
                    && context.now < self.started_at + context.request_timeout / 2
                {
                    return None;
                }
                silent_replicas.extend(sources.into_iter().map(Replica::node));
                if let Expectation::Receipts = expectation
                    && let Some(error) = self.find_silent_source(height, context)
                {
                    return Some(Err(error));
                }
                let answer = self.answer_without_receipts.take()?;
                self.answers.insert(RECEIPT_PARTITION, answer);
                Some(Ok(()))
            }
            _ if self.replicas_without_version.is_empty() => None,
            _ => (self.questions.keys())
                .filter_map(|&partition| self.find_refusal(partition, context))
                .min_by_key(ApiError::is_retryable)
                .map(Err),
        }
    }
}

/// The result of the job that assembles a query's proofs.
pub(crate) struct Assembled {
    sequence: u64,
    answer: Answer,
}

/// Each query belongs to one waiter, so the bound on waiters applies.
#[derive(Default)]
pub(crate) struct Queries {
    pending: BTreeMap<u64, PendingQuery>,
    /// Each answer, unless a job is assembling it, and whether it is valid only if the coordinator
    /// is still active.
    answers: BTreeMap<u64, (Option<Answer>, bool)>,
    /// The replicas that have replied to no query since a wait for their receipts timed out.
    silent_replicas: BTreeSet<NodeId>,
}

impl Queries {
    pub(super) fn count_queries(&self) -> usize {
        self.pending.len() + self.answers.len()
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.pending.values().map(|query| query.next_round).min()
    }

    pub(super) fn take_answer(
        &mut self,
        sequence: u64,
        context: &mut RequestContext<'_>,
    ) -> Option<(Answer, bool)> {
        if let Some(query) = self.pending.get_mut(&sequence) {
            let completion = query.poll_completion(&mut self.silent_replicas, context)?;
            let query = self.pending.remove(&sequence)?;
            let answer = match completion {
                Ok(()) => finish_query(query, context),
                Err(error) => (Some(Err(error)), false),
            };
            self.answers.insert(sequence, answer);
        }
        let answer = self.answers.get_mut(&sequence)?.0.take()?;
        Some((answer, self.answers.remove(&sequence)?.1))
    }

    pub(super) fn cancel_query(&mut self, sequence: u64) {
        self.pending.remove(&sequence);
        self.answers.remove(&sequence);
    }

    fn start_query(
        &mut self,
        purpose: Purpose,
        questions: BTreeMap<u16, Query>,
        context: &mut RequestContext<'_>,
    ) -> u64 {
        let id = context.heartbeats.issue_id(context.now);
        let query = PendingQuery {
            id,
            purpose,
            questions,
            answers: BTreeMap::new(),
            started_at: context.now,
            backoff: Backoff::new(id.sequence),
            next_round: context.now,
            sent_at: BTreeMap::new(),
            replicas_without_version: BTreeSet::new(),
            replicas_without_receipts: BTreeSet::new(),
            answer_without_receipts: None,
        };
        self.pending.insert(id.sequence, query);
        id.sequence
    }

    pub(super) fn query_result(
        &mut self,
        height: u64,
        expectation: Expectation,
        context: &mut RequestContext<'_>,
    ) -> u64 {
        let purpose = Purpose::Result {
            height,
            expectation,
        };
        let questions = [(RECEIPT_PARTITION, Query::Result { height })];
        self.start_query(purpose, questions.into(), context)
    }

    /// Asks for the header of the committed `height`.
    pub(super) fn query_header(&mut self, height: u64, context: &mut RequestContext<'_>) -> u64 {
        let questions = [(RECEIPT_PARTITION, Query::Header { height })];
        self.start_query(Purpose::Header { height }, questions.into(), context)
    }

    /// Asks the partitions of the ascending `keys` for their values.
    pub(super) fn query_values(
        &mut self,
        keys: &[Key],
        version: StateVersion,
        context: &mut RequestContext<'_>,
    ) -> u64 {
        debug_assert!(keys.is_sorted(), "the keys of a partition are adjacent");
        let partitioning = context.replicas.partitioning();
        let find_partition = |key: &Key| partitioning.find_partition(key);
        let create_question = |chunk: &[Key]| {
            let keys = KeyList::from_keys(chunk);
            (find_partition(&chunk[0]), Query::Values { version, keys })
        };
        let chunks = keys.chunk_by(|first, second| find_partition(first) == find_partition(second));
        let purpose = Purpose::Values {
            version,
            key_count: keys.len(),
        };
        self.start_query(purpose, chunks.map(create_question).collect(), context)
    }

    /// Asks every partition, because a proof includes the roots of all of them.
    pub(super) fn query_records(
        &mut self,
        keys: Vec<Key>,
        header: Header,
        is_latest: bool,
        context: &mut RequestContext<'_>,
    ) -> u64 {
        let partitioning = context.replicas.partitioning();
        let create_question = |partition| {
            let is_owned = |key: &Key| partitioning.find_partition(key) == partition;
            let keys = KeyList::from_keys(&Vec::from_iter(keys.iter().copied().filter(is_owned)));
            let version = header.version;
            (partition, Query::Records { version, keys })
        };
        let questions = (0..partitioning.partition_count()).map(create_question);
        let questions = questions.collect();
        let purpose = Purpose::Records {
            header,
            keys,
            is_latest,
        };
        self.start_query(purpose, questions, context)
    }

    /// Sends the questions that are new or overdue, each round to another usable replica. No
    /// replica is asked again while its question or its reply may be in transit.
    pub(super) fn send_due_questions(&mut self, context: &mut RequestContext<'_>) {
        let (now, epoch) = (context.now, context.epoch);
        for query in self.pending.values_mut().filter(|it| now >= it.next_round) {
            for (&partition, question) in &query.questions {
                let replicas = context.replicas.get_partition(partition);
                let backlogs = context.outbox.backlogs();
                let is_candidate = |node: NodeId| {
                    !query.replicas_without_version.contains(&node)
                        && (query.answer_without_receipts.is_none()
                            || !query.replicas_without_receipts.contains(&node))
                        && (query.sent_at.get(&node))
                            .is_none_or(|&sent_at| !backlogs.is_in_transit(now, node, sent_at))
                };
                let has_height = |replica: &&Replica| match *question {
                    Query::Result { height } | Query::Header { height } => {
                        (replica.status()).is_some_and(|it| get_durable_height(it) >= height)
                    }
                    Query::Values { .. } | Query::Records { .. } => true,
                };
                let usable = (replicas.iter().filter(has_height))
                    .filter(|it| it.is_usable(now, epoch) && is_candidate(it.node()));
                let round = query.backoff.step() as usize % replicas.len().max(1);
                if let Some(replica) = usable.cycle().nth(round) {
                    query.sent_at.insert(replica.node(), now);
                    let (id, query) = (query.id, question.clone());
                    (context.outbox).send_message(replica.node(), Message::Query { id, query });
                }
            }
            query.next_round = now
                + (query.backoff).compute_delay(TIMING.answer_timeout, TIMING.response_timeout / 4);
            query.backoff.advance();
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        (from, sequence): (NodeId, u64),
        reply: Result<QueryAnswer, ReadRefusal>,
        context: &mut RequestContext<'_>,
    ) {
        self.silent_replicas.remove(&from);
        let (NodeId::State { partition, .. }, Some(query)) =
            (from, self.pending.get_mut(&sequence))
        else {
            return;
        };
        query.sent_at.remove(&from);
        match (reply, &query.purpose) {
            (Ok(answer @ QueryAnswer::Result { receipts: None, .. }), Purpose::Result { .. }) => {
                query.answer_without_receipts = Some(answer);
                if query.replicas_without_receipts.insert(from) {
                    query.next_round = context.now;
                }
            }
            (Ok(answer), _) if query.questions.remove(&partition).is_some() => {
                drop(query.answers.insert(partition, answer))
            }
            (Err(ReadRefusal::VersionUnavailable), _) => {
                query.replicas_without_version.insert(from);
            }
            // At or below its watermark, this refusal means that the replica cannot read its disk.
            (Err(ReadRefusal::NotCaughtUp), &Purpose::Result { height, .. }) => {
                let mut replicas = context.replicas.get_partition(partition).iter();
                let status = (replicas.find(|it| it.node() == from)).and_then(Replica::status);
                if status.is_some_and(|status| get_watermark(status) >= height) {
                    query.replicas_without_receipts.insert(from);
                }
            }
            (Ok(_) | Err(_), _) => {}
        }
    }

    pub(crate) fn handle_assembled(&mut self, assembled: Assembled) {
        if let Some((answer, _)) = self.answers.get_mut(&assembled.sequence) {
            *answer = Some(assembled.answer);
        }
    }
}

/// Returns the answer, or starts the job that assembles it, and whether it needs confirmation.
fn finish_query(query: PendingQuery, context: &mut RequestContext<'_>) -> (Option<Answer>, bool) {
    let convert_result =
        |height, expectation: Expectation| match query.answers.get(&RECEIPT_PARTITION).cloned() {
            Some(QueryAnswer::Result { header, receipts }) if header.version.height == height => {
                (expectation.check_header(&header)).map(|()| {
                    Response::Result(context.commits.history().create_result(header, receipts))
                })
            }
            _ => Err(ApiError::Timeout),
        };
    match query.purpose {
        Purpose::Values { version, key_count } => {
            let values = Vec::from_iter(query.answers.into_values().filter_map(
                |answer| match answer {
                    QueryAnswer::Values(values) => Some(values),
                    _ => None,
                },
            ));
            let is_complete = values.iter().map(ValueList::len).sum::<usize>() == key_count;
            let answer = is_complete.then_some(Response::Values { version, values });
            (Some(answer.ok_or(ApiError::Timeout)), true)
        }
        Purpose::Result {
            height,
            expectation,
        } => (Some(convert_result(height, expectation)), false),
        Purpose::Header { height } => (Some(convert_result(height, Expectation::Any)), false),
        Purpose::Records {
            header,
            keys,
            is_latest,
        } => {
            let partitioning = context.replicas.partitioning();
            context.outbox.run_job(JobClass::Query, move || {
                let records = assemble_records(&header, &keys, &query.answers, partitioning);
                let answer = records.map(|records| Response::Records { header, records });
                Completion::from(Assembled {
                    sequence: query.id.sequence,
                    answer: answer.ok_or(ApiError::Timeout),
                })
            });
            (None, is_latest)
        }
    }
}

#[cfg(test)]
mod tests;
