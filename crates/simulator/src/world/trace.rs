//! The verbose log of one run.

use std::fmt::Arguments;

use kiroa_protocol::{
    Body, Frame, Hop, LiveAttempts, Message, MetricKind, Phase, ReplicaStatus, RequestId,
    api::{Request, Response},
};
use kiroa_state_service::ReplicaEvidence;
use kiroa_types::MembershipRecord;

use super::{NodeInput, World};
use crate::checker::ApiResult;

fn describe_live_attempts(live_attempts: &LiveAttempts) -> String {
    let attempts = live_attempts.attempts.iter().map(|live| {
        let suffix = if live.is_final { "" } else { " speculative" };
        format!(
            "#{} {}{suffix}",
            live.attempt.sequence,
            live.session.derive_version()
        )
    });
    format!(
        "epoch {} revision {} committed {} [{}]",
        live_attempts.epoch,
        live_attempts.revision,
        live_attempts.committed_height,
        attempts.collect::<Vec<_>>().join(", ")
    )
}

fn describe_record(record: &MembershipRecord) -> String {
    let sets = record
        .list_sets()
        .map(|set| format!("{:?}/{}", set.voters, set.tolerance));
    format!(
        "{}.{} at {} of revision {} {} learners {:?}",
        record.epoch,
        record.sequence,
        record.required_height,
        record.config_revision,
        Vec::from_iter(sets).join(" to "),
        record.learners
    )
}

fn describe_status(status: &ReplicaStatus) -> String {
    let versions = status.versions.iter().map(|report| {
        let hashed = if report.outcome.is_some() {
            " hashed"
        } else {
            ""
        };
        let durable = if report.is_durable { " durable" } else { "" };
        format!("{}{hashed}{durable}", report.session.derive_version())
    });
    format!(
        "status {:?} incarnation {:04x} heartbeat {} promised {} record {} is_leader_silent {} watermark {:?} [{}]",
        status.voting_status,
        status.incarnation as u16,
        status.heartbeat.sequence,
        status.promised_epoch,
        status
            .record
            .as_ref()
            .map_or("none".to_owned(), describe_record),
        status.is_leader_silent,
        status.headers.last().map(|header| header.version.height),
        versions.collect::<Vec<_>>().join(", ")
    )
}

fn describe_message(message: &Message) -> String {
    match message {
        Message::Session(envelope) => {
            let (tag, body) = envelope.inspect_content();
            let detail = match body {
                Body::Assign(assignment) | Body::AssignSummarized { assignment, .. } => format!(
                    "backups {:?} shards {:?}",
                    assignment.backups,
                    assignment
                        .placements
                        .iter()
                        .map(|placement| placement.shard)
                        .collect::<Vec<_>>()
                ),
                Body::Summary { slice, .. }
                | Body::Program { slice, .. }
                | Body::Verification { slice, .. }
                | Body::Verified { slice, .. } => {
                    format!("slice {slice}")
                }
                Body::Output(output) => format!("slice {}", output.slice),
                Body::Failed { slice, failure } => format!("slice {slice} {failure:?}"),
                Body::ReadRequest { id, .. } | Body::PagedReadRequest { id, .. } => {
                    format!("{id:?}")
                }
                Body::StoredReadRequest { id, digest, .. } => format!("{id:?} of keys {digest}"),
                Body::ReadReply { id, values, .. } => {
                    format!("{id:?} {:?}", values.as_ref().map(|values| values.len()))
                }
                Body::Dependency {
                    source,
                    destination,
                    round,
                    ..
                } => format!("{source} to {destination} round {round}"),
            };
            format!(
                "{} epoch {} #{} {} {detail}",
                body.get_kind(),
                tag.attempt.epoch,
                tag.attempt.sequence,
                tag.session.derive_version()
            )
        }
        Message::Handover(message) => format!("{message:?}"),
        Message::HeightRequest(_) | Message::HeightReport { .. } => format!("{message:?}"),
        Message::PathProbe(probe) => format!("path probe {:?}", probe.sent_at),
        Message::ShardHeartbeat { live_attempts, .. } => {
            format!("live attempts {}", describe_live_attempts(live_attempts))
        }
        Message::ReplicaHeartbeat(heartbeat) => match &heartbeat.phase {
            Phase::Lead(leadership) => format!(
                "lead {} start {} record {} admits {:04x?} {}",
                heartbeat.id.sequence,
                leadership.start,
                describe_record(&leadership.record),
                leadership
                    .admitted_incarnation
                    .map(|incarnation| incarnation as u16),
                describe_live_attempts(&leadership.live_attempts)
            ),
            phase => format!("{phase:?} {}", heartbeat.id.sequence),
        },
        Message::ReplicaStatus(status) => describe_status(status),
        Message::Divergence(divergence) => format!("{divergence:?}"),
        Message::DivergentStatus(divergence, status) => {
            format!("{} with {divergence:?}", describe_status(status))
        }
        Message::CatchUp(bytes) => format!("catch-up of {} bytes", bytes.len()),
        Message::KeySubscription { is_subscribed } => format!("key subscription {is_subscribed}"),
        Message::OpenKeys { height, keys } => format!("{} keys of height {height}", keys.len()),
        Message::OpenBuckets { height, buckets } => {
            format!("{} bytes of buckets of height {height}", buckets.len())
        }
        Message::ChainRules {
            rules,
            committed_height,
        } => format!("rules {rules} up to height {committed_height}"),
        Message::DiskProgress => "disk progress".into(),
        Message::StolenTime { .. } => format!("{message:?}"),
        Message::ForecastRequest | Message::ChainForecast(_) => format!("{message:?}"),
        Message::BatchSummary(batch) => format!("summary of batch {}", batch.run_digest),
        Message::EarlyRead { id, .. } => format!("early read {id:?}"),
        Message::EarlyValues { id, values } => format!("{} early values {id:?}", values.len()),
        Message::StoreKeys(keys) => format!("{} keys to store", keys.len()),
        Message::StoreTemplate { batch_digest, .. } => format!("template of batch {batch_digest}"),
        Message::TemplateStatus { .. } => format!("{message:?}"),
        Message::Run(run) => format!("run of height {}", run.height),
        Message::QueryReply { id, answer } => format!(
            "query reply {} {:?}",
            id.sequence,
            answer.as_ref().map(drop)
        ),
        Message::ShardStatus(status) => {
            let slices = (status.slices.iter()).map(|report| {
                format!("#{}.{} {:?}", report.attempt, report.slice, report.progress)
            });
            format!(
                "shard status revision {} unreachable {:?} [{}]",
                status.revision,
                status.unreachable,
                slices.collect::<Vec<_>>().join(", ")
            )
        }
        Message::Query { .. } => {
            format!("{:.160}", format!("{message:?}"))
        }
    }
}

fn describe_request(request: &Request) -> String {
    match request {
        Request::Submit {
            block,
            acknowledged_height,
            ..
        } => {
            format!(
                "Submit {} block {:.12} acknowledged {acknowledged_height}",
                block.context.height, block.hash
            )
        }
        Request::Speculate {
            block,
            parent_lineage,
        } => {
            format!(
                "Speculate {} block {:.12} on {parent_lineage:.12?}",
                block.context.height, block.hash
            )
        }
        Request::ForwardRun { shard, run } => {
            format!("ForwardRun of height {} to shard {shard}", run.height)
        }
        Request::GetRecords { keys, height } => {
            format!("GetRecords of {} keys at {height:?}", keys.len())
        }
        _ => format!("{request:?}"),
    }
}

impl World<'_> {
    pub(super) fn trace_line(&mut self, line: Arguments<'_>) {
        let seconds = self.now.as_secs_f64();
        // A closed pipe ends the trace, not the run.
        self.trace
            .take_if(|trace| writeln!(trace, "{seconds:10.6} {line}").is_err());
    }

    pub(super) fn trace_node(&mut self, index: usize, line: Arguments<'_>) {
        let id = self.nodes[index].id;
        self.trace_line(format_args!("{id:13} {line}"));
    }

    pub(super) fn trace_input(&mut self, index: usize, input: &NodeInput) {
        let line = match input {
            _ if self.trace.is_none() => return,
            NodeInput::Frame { sender, bytes, .. } => {
                let Ok(Frame {
                    message: Some(message),
                    sequence,
                    acknowledgements,
                    hop,
                    ..
                }) = Frame::decode(bytes)
                else {
                    return;
                };
                // The reply to a poll has no sequence either, but carries an acknowledgement.
                let origin = if sequence.is_none() && acknowledgements.is_empty() {
                    " (injected)"
                } else {
                    ""
                };
                let sender = self.nodes[*sender].id;
                let sender = match hop {
                    Hop::Direct => sender.to_string(),
                    Hop::FromRelay { origin } => format!("{origin} via {sender}"),
                    Hop::ToRelay { .. } => return,
                };
                format!("<- {sender}{origin}: {}", describe_message(&message))
            }
            NodeInput::Request(id, request) => {
                format!("<- client: request {id} {}", describe_request(request))
            }
            NodeInput::Reload => format!("loads revision {}", self.nodes[index].revision.stored),
            NodeInput::Drained(revision) => format!("disconnects what revision {revision} lacks"),
            NodeInput::Stop => "is asked to stop".to_owned(),
            NodeInput::Disconnect(peer) => format!("loses its connection to {peer}"),
            NodeInput::Job(class, _) => format!("runs a {class:?} job"),
            NodeInput::Preload(..)
            | NodeInput::Recovery(..)
            | NodeInput::Timer(_)
            | NodeInput::DiskIdle
            | NodeInput::Completion(..) => return,
        };
        self.trace_node(index, format_args!("{line}"));
    }

    pub(super) fn trace_response(&mut self, index: usize, id: RequestId, result: &ApiResult) {
        let description = match result {
            _ if self.trace.is_none() => return,
            Ok(Response::Result(result)) => format!("result {}", result.header.version),
            Ok(Response::Records { header, .. }) => format!("records at {}", header.version),
            Ok(Response::Status(status)) => format!(
                "status is_active {} problem {:?}",
                status.is_active, status.problem
            ),
            other => format!("{other:?}"),
        };
        self.trace_node(
            index,
            format_args!("-> client: response {id} {description}"),
        );
    }

    pub(super) fn trace_evidence(&mut self, index: usize, evidence: Option<&ReplicaEvidence>) {
        let description = match evidence {
            _ if self.trace.is_none() => return,
            None => "refusal".to_owned(),
            Some(evidence) => format!(
                "{:?} is_detached {} history {} record {:?} watermark {:?} and {} blocks",
                evidence.voting_status,
                evidence.is_detached,
                evidence.history_id,
                evidence.record.as_ref().map(describe_record),
                evidence.headers.last().map(|it| it.get_height()),
                evidence.blocks.len()
            ),
        };
        self.trace_node(index, format_args!("-> operator: {description}"));
    }

    pub(super) fn trace_gauges(&mut self) {
        for index in 0..self.nodes.len() {
            let samples = self.nodes[index]
                .process
                .iter()
                .flat_map(|process| process.collect_metrics().samples);
            let gauges: Vec<_> = samples
                .filter(|sample| sample.kind == MetricKind::Gauge && sample.value > 0)
                .map(|sample| {
                    let labels: String = sample
                        .labels
                        .iter()
                        .map(|(_, value)| format!(".{value}"))
                        .collect();
                    format!("{}{labels}={}", sample.name, sample.value)
                })
                .collect();
            self.trace_node(index, format_args!("{}", gauges.join(" ")));
        }
    }
}
