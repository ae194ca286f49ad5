//! Checks of the coordinators' responses.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{
    Message, Query, ReadRefusal,
    api::{ApiError, BlockResult, Record, Request, Response},
};
use kiroa_types::{Hash, Header, Key, NodeId, StateVersion, Value, limits::MAX_QUERY_KEYS};

use super::Checker;
use crate::report::{CheckResult, require, violation};

pub(crate) type ApiResult = Result<Response, ApiError>;

/// A request that a coordinator has received and not answered.
pub(crate) struct ReceivedRequest {
    coordinator: usize,
    request: Request,
    /// The lowest committed height that the answer may assume. It is 0 for a deposed coordinator,
    /// whose queries may be stale.
    min_height: u64,
    /// Whether it follows a submission of its stream that did not reach this process.
    is_after_gap: bool,
}

/// The submissions of one stream that one coordinator process has received.
#[derive(Default)]
pub(super) struct ReceivedStream {
    last_height: Option<u64>,
    /// Whether a block has named its parent only by following one that was lost.
    has_gap: bool,
    /// The height and the rules version of a true `RulesUnavailable`, which its later blocks repeat.
    unavailable_rules: Option<(u64, u32)>,
}

/// Which replicas have told a coordinator that they lack a height.
#[derive(Default)]
pub(crate) struct QueryRefusals {
    /// The height of each query, by the incarnation and the sequence of its identifier.
    query_heights: BTreeMap<(u64, u64), u64>,
    refusals: BTreeSet<(u64, NodeId)>,
}

impl QueryRefusals {
    pub(crate) fn record_message(&mut self, from: NodeId, message: &Message) {
        match message {
            Message::Query { id, query } => {
                let height = match query {
                    Query::Records { version, .. } => version.height,
                    Query::Result { height } | Query::Header { height } => *height,
                    Query::Values { version, .. } => version.height,
                };
                self.query_heights
                    .insert((id.incarnation, id.sequence), height);
            }
            Message::QueryReply {
                id,
                answer: Err(ReadRefusal::VersionUnavailable),
            } => {
                let height = self.query_heights.get(&(id.incarnation, id.sequence));
                self.refusals.extend(height.map(|&height| (height, from)));
            }
            _ => {}
        }
    }
}

impl Checker {
    pub(crate) fn record_request(
        &mut self,
        coordinator: usize,
        request: Request,
    ) -> ReceivedRequest {
        if let Request::CloseStream { stream } = request {
            self.closed_streams.insert(stream);
        }
        let is_after_gap = self.record_submission(coordinator, &request);
        let (height, epoch) = self.acknowledged;
        let is_current = self.led_epochs[coordinator] >= epoch;
        ReceivedRequest {
            coordinator,
            request,
            min_height: if is_current { height } else { 0 },
            is_after_gap,
        }
    }

    /// Returns whether `request` is a submission whose stream has a gap.
    fn record_submission(&mut self, coordinator: usize, request: &Request) -> bool {
        let Request::Submit {
            block,
            acknowledged_height,
            stream: Some(stream),
        } = request
        else {
            return false;
        };
        let stream = self.streams[coordinator].entry(*stream).or_default();
        let height = block.context.height;
        stream.has_gap |= stream.last_height.replace(height) != Some(height - 1)
            && block.parent_lineage.is_none()
            && *acknowledged_height < height - 1;
        stream.has_gap
    }

    /// Forgets what the process of `coordinator` knew.
    pub(crate) fn record_coordinator_exit(&mut self, coordinator: usize) {
        self.led_epochs[coordinator] = 0;
        self.streams[coordinator].clear();
        self.reported_rules.retain(|key, _| key.0 != coordinator);
    }

    pub(crate) fn check_response(
        &mut self,
        received: &ReceivedRequest,
        result: &ApiResult,
    ) -> CheckResult {
        let epoch = self.led_epochs[received.coordinator];
        let response = match result {
            Ok(response) => response,
            Err(error) => return self.check_error(received, error),
        };
        match (&received.request, response) {
            (
                Request::Speculate {
                    block,
                    parent_lineage,
                },
                Response::Result(result),
            ) => {
                let parent = self.oracle.get_version(result.header.version)?.parent;
                let is_requested = result.header.block_hash == block.hash
                    && parent_lineage.is_none_or(|lineage| lineage == parent.lineage);
                require!(
                    is_requested,
                    "P1",
                    "a proposal on parent {parent_lineage:?} got {:?}",
                    result.header
                );
                self.coverage.count_event("check.speculative_result");
                // With mixed rules, the result of a proposal need not be the one that commits.
                match self.confirmed_results {
                    Some(_) => Ok(()),
                    None => self.check_result(result),
                }
            }
            (request, Response::Result(result)) => {
                let header = &result.header;
                let is_requested = match request {
                    Request::Submit { block, .. } => header.block_hash == block.hash,
                    Request::Finalize { version, .. } => header.version == *version,
                    Request::GetResult { height, .. } => header.version.height == *height,
                    _ => false,
                };
                require!(is_requested, "P1", "{request:?} got {header:?}");
                self.coverage.count_event("check.committed_result");
                self.record_commit(header, epoch)?;
                self.check_result(result)?;
                self.acknowledged = (
                    self.acknowledged.0.max(header.version.height),
                    self.acknowledged.1.max(epoch),
                );
                Ok(())
            }
            (Request::GetRecords { keys, height }, Response::Records { header, records }) => {
                let is_requested = match height {
                    Some(height) => header.version.height == *height,
                    None => {
                        self.is_beyond_tolerance || header.version.height >= received.min_height
                    }
                };
                require!(
                    is_requested,
                    "P3",
                    "a query at height {height:?} got version {} after height {} was acknowledged",
                    header.version,
                    received.min_height
                );
                self.record_commit(header, epoch)?;
                self.check_records(header, keys, records)
            }
            (Request::GetStatus, Response::Status(status)) => {
                self.record_commit(&status.committed, epoch)
            }
            (Request::Abandon { .. }, Response::Abandoned(_))
            | (Request::GetPlacement { .. }, Response::Placement(_))
            | (
                Request::ForwardRun { .. } | Request::CloseStream { .. } | Request::TakeOver { .. },
                Response::Accepted,
            ) => Ok(()),
            (request, response) => Err(violation!("responses", "{request:?} got {response:?}")),
        }
    }

    fn check_result(&self, result: &BlockResult) -> CheckResult {
        if !self.is_result_known(result.header.version) {
            return Ok(());
        }
        self.check_header(&result.header)?;
        let expected = &self.oracle.get_version(result.header.version)?.statuses;
        require!(
            result
                .receipts
                .as_ref()
                .is_none_or(|receipts| receipts == expected),
            "P1",
            "version {} has receipts {:?}, expected {expected:?}",
            result.header.version,
            result.receipts
        );
        Ok(())
    }

    fn check_records(&mut self, header: &Header, keys: &[Key], records: &[Record]) -> CheckResult {
        require!(
            keys.iter().eq(records.iter().map(|record| &record.key)),
            "P2",
            "a query for {keys:?} got {records:?}"
        );
        if !self.is_result_known(header.version) {
            return Ok(());
        }
        let state = &self.oracle.get_version(header.version)?.state;
        for Record { key, value, proof } in records {
            let expected = state.get_value(key);
            require!(
                Value::new(value) == Some(expected),
                "P2",
                "key {key} at version {} is {value:?}, expected {expected:?}",
                header.version
            );
            kiroa_trie::verify_proof(&header.state_root, key, &expected, proof).map_err(
                |error| {
                    violation!(
                        "P1",
                        "the proof of key {key} at version {} is invalid: {error}",
                        header.version
                    )
                },
            )?;
            self.coverage.count_event("check.proof");
        }
        Ok(())
    }

    /// An error that a client must not retry has to be true.
    fn check_error(&mut self, received: &ReceivedRequest, error: &ApiError) -> CheckResult {
        let request = &received.request;
        let (counter, is_justified) = match error {
            // The client ends a run by sending this to every coordinator, standbys included.
            ApiError::NotActive if matches!(request, Request::Abandon { height: 0 }) => {
                ("client.final_abandonment_at_standby", true)
            }
            ApiError::NotActive => ("error.not_active", true),
            ApiError::NoUsableShard => ("error.no_usable_shard", true),
            ApiError::PartitionUnavailable { .. } => ("error.partition_unavailable", true),
            ApiError::Busy { .. } => ("error.busy", true),
            ApiError::Stalled { .. } => ("error.stalled", true),
            &ApiError::RulesUnavailable {
                height,
                rules_version,
            } => {
                let mut is_true = self.oracle.has_rules_2(height)
                    && self.has_outdated_shard(received.coordinator, height, rules_version);
                if let &Request::Submit {
                    stream: Some(id), ..
                } = request
                {
                    let stream = self.streams[received.coordinator].entry(id).or_default();
                    let refusal = Some((height, rules_version));
                    is_true |= stream.unavailable_rules == refusal;
                    stream.unavailable_rules = refusal.filter(|_| is_true);
                }
                ("error.rules_unavailable", is_true)
            }
            ApiError::Timeout => match request {
                Request::Submit {
                    stream: Some(stream),
                    ..
                } if self.closed_streams.contains(stream) => ("client.cancelled_submission", true),
                _ => ("error.timeout", true),
            },
            ApiError::StalePartition { .. } => ("error.stale_partition", self.is_beyond_tolerance),
            ApiError::BehindClient { .. } => ("error.behind_client", self.is_beyond_tolerance),
            ApiError::HeightGap { height, .. } => {
                // The later blocks of a stream repeat the error of the refused one.
                let is_true = match request {
                    Request::Submit { block, stream, .. } if *height != block.context.height => {
                        stream.is_some()
                    }
                    Request::Submit {
                        acknowledged_height,
                        ..
                    } => *height > acknowledged_height + 1,
                    _ => true,
                };
                ("error.height_gap", is_true)
            }
            ApiError::ConflictingBlock {
                existing,
                submitted,
                ..
            } => (
                "error.conflicting_block",
                self.is_conflict(existing, submitted),
            ),
            ApiError::UnknownVersion {
                version,
                has_final_rival,
            } => {
                let is_true = match request {
                    Request::Speculate { .. } | Request::Finalize { .. } => true,
                    Request::Submit { .. } => {
                        *has_final_rival && self.has_committed_rival(*version)
                    }
                    _ => false,
                };
                ("error.unknown_version", is_true)
            }
            ApiError::Abandoned => (
                "error.abandoned",
                matches!(request, Request::Speculate { .. }),
            ),
            ApiError::BatchUnavailable { .. } => ("error.batch_unavailable", true),
            ApiError::RunUnavailable { .. } => ("error.run_unavailable", true),
            ApiError::NotCommitted { height, .. } => (
                "error.not_committed",
                self.is_beyond_tolerance || *height > received.min_height,
            ),
            ApiError::NotRetained { height } => (
                "error.not_retained",
                *height < self.oracle.base().version.height
                    || (matches!(request, Request::GetRecords { height: Some(it), .. } if it == height)
                        && (self.is_beyond_tolerance || self.is_refused_by_partition(*height))),
            ),
            ApiError::InvalidRequest(_) => (
                "error.invalid_request",
                received.is_after_gap
                    || matches!(request, Request::GetRecords { keys, .. } if keys.len() > MAX_QUERY_KEYS),
            ),
            // No scenario sets a halt height.
            ApiError::Halted { .. } => ("error.halted", false),
            ApiError::Divergence { .. } if self.is_divergence_injected => {
                ("error.divergence", true)
            }
            ApiError::Divergence { .. } | ApiError::OtherHistory { .. } => {
                return Err(violation!("P4", "{error}"));
            }
        };
        require!(
            is_justified,
            "responses",
            "coordinator-{} refused a valid request with {error:?}: {request:?}",
            received.coordinator
        );
        self.coverage.count_event(counter);
        Ok(())
    }

    /// Returns whether every voter of some set of one partition has said that it lacks `height`.
    fn is_refused_by_partition(&self, height: u64) -> bool {
        self.records.iter().any(|(partition, history)| {
            let has_refused = |&replica: &u16| {
                self.query_refusals
                    .refusals
                    .contains(&(height, partition.get_node(replica)))
            };
            history
                .iter_sets()
                .any(|set| set.voters.iter().all(has_refused))
        })
    }

    fn has_committed_rival(&self, version: StateVersion) -> bool {
        let commit = self.commits.get(version.height as usize);
        commit.is_some_and(|commit| commit.header.version != version)
    }

    fn is_conflict(&self, existing: &Hash, submitted: &Hash) -> bool {
        existing != submitted && self.final_blocks.contains(existing)
    }
}
