//! The critical path of one block, as `kiroa trace` and the report of `kiroa bench` show it.

use std::fmt;

use anyhow::{Context, Result};
use futures::future::join_all;
use kiroa_client::Client;
use kiroa_protocol::{BlockEvent, CriticalPath, Stage, Step};
use kiroa_types::NodeId;
use serde::Serialize;

use crate::{NodeHistory, Section};

/// When the nodes reached a stage of one block before its result.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct BlockStage {
    pub(crate) stage: Stage,
    pub(crate) first_node_ms: f32,
    pub(crate) last_node_ms: f32,
    pub(crate) last_node: String,
    /// The time since the last node finished the preceding stage.
    pub(crate) step_ms: f32,
}

impl From<Step> for BlockStage {
    fn from(Step { span, duration_ms }: Step) -> Self {
        Self {
            stage: span.stage,
            first_node_ms: span.first_ms as f32,
            last_node_ms: span.last_ms as f32,
            last_node: span.last_node.to_string(),
            step_ms: duration_ms as f32,
        }
    }
}

/// The stages of one block in the order of their completion, in milliseconds after its first
/// arrival at any node, or after its finalization.
#[derive(Debug, Serialize)]
pub struct BlockTrace {
    height: u64,
    latency_ms: f64,
    longest_step: Option<BlockStage>,
    stages: Vec<BlockStage>,
    /// The nodes that did not answer, so that their events are missing.
    silent_nodes: Vec<String>,
}

/// The commit of a block, on the coordinator that also recorded its arrival.
struct Commit {
    node: NodeId,
    time_us: u64,
    clock_error_us: u64,
}

fn find_commit(node: NodeId, history: &NodeHistory) -> Option<Commit> {
    let find_event = |stage| history.events.iter().find(|event| event.stage == stage);
    find_event(Stage::Received)?;
    Some(Commit {
        node,
        time_us: find_event(Stage::Committed)?.unix_time_us,
        clock_error_us: history.get_clock_error_us(),
    })
}

async fn fetch_events(client: &Client, node: NodeId, height: u64) -> Option<NodeHistory> {
    let mut history = NodeHistory::default();
    let has_answered =
        history.measure_clock(client, node).await && history.poll_node(client, node).await;
    history.events.retain(|event| event.height == height);
    has_answered.then_some(history)
}

impl BlockTrace {
    /// Collects the events of the committed `height` from every node.
    pub async fn fetch(client: &Client, height: u64) -> Result<Self> {
        let nodes = client.cluster().config.list_nodes();
        let histories = join_all(nodes.iter().map(|&it| fetch_events(client, it, height))).await;
        let silent_nodes = nodes.iter().zip(&histories).filter(|it| it.1.is_none());
        let silent_nodes = Vec::from_iter(silent_nodes.map(|(node, _)| node.to_string()));
        let answers = nodes.iter().zip(&histories);
        let answers = answers.filter_map(|(&node, history)| Some((node, history.as_ref()?)));
        let commits = (answers.clone()).filter_map(|(node, history)| find_commit(node, history));
        let commit = commits.min_by_key(|it| it.time_us);
        let commit = commit.with_context(|| {
            format!(
                "no coordinator has the arrival and the commit of height {height}: it is not committed, \
                 is too old, or its coordinator has failed since; {} of {} nodes did not answer",
                silent_nodes.len(),
                nodes.len()
            )
        })?;
        let convert_time = |time_us: u64| (time_us as f64 - commit.time_us as f64).min(0.0) / 1e3;
        let mut events = Vec::new();
        for (node, history) in answers {
            // An event that the commit awaited can appear to follow it, by the error of two clocks.
            let error_us = match node == commit.node {
                true => 0,
                false => commit.clock_error_us + history.get_clock_error_us(),
            };
            for event in &history.events {
                if event.unix_time_us <= commit.time_us + error_us {
                    events.push(BlockEvent {
                        node,
                        stage: event.stage,
                        time_ms: convert_time(event.unix_time_us),
                        min_time_ms: convert_time(event.unix_time_us.saturating_sub(error_us)),
                        max_time_ms: convert_time(event.unix_time_us + error_us),
                    });
                }
            }
        }
        let (path, latency_ms) = CriticalPath::from_events(&events);
        Ok(Self {
            height,
            latency_ms,
            longest_step: path.find_longest_step().map(Into::into),
            stages: path.list_steps().into_iter().map(Into::into).collect(),
            silent_nodes,
        })
    }
}

/// Returns the table of `stages`.
pub(crate) fn describe_path(title: String, stages: &[BlockStage]) -> Section {
    let describe_stage = |stage: &BlockStage| {
        vec![
            kiroa_api::format_stage(stage.stage),
            format!("{:.1}", stage.first_node_ms),
            format!("{:.1}", stage.last_node_ms),
            format!("{:.1}", stage.step_ms),
            stage.last_node.clone(),
        ]
    };
    Section {
        title,
        header: &["stage", "first", "last", "step", "last node"],
        rows: stages.iter().map(describe_stage).collect(),
    }
}

impl fmt::Display for BlockTrace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (height, latency_ms) = (self.height, self.latency_ms);
        let title = format!("Critical path of block {height}, which took {latency_ms:.1} ms");
        describe_path(title, &self.stages).fmt(formatter)?;
        if let Some(step) = &self.longest_step {
            let (stage, node) = (kiroa_api::format_stage(step.stage), &step.last_node);
            let step_ms = step.step_ms;
            writeln!(
                formatter,
                "longest step: {step_ms:.1} ms until {stage} on {node}"
            )?;
        }
        if !self.silent_nodes.is_empty() {
            writeln!(
                formatter,
                "no answer from: {}",
                self.silent_nodes.join(", ")
            )?;
        }
        Ok(())
    }
}
