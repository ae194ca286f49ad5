//! The critical path of a block, from the stages that all nodes recorded.

use std::{collections::BTreeMap, time::Duration};

use kiroa_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::Stage;

/// Exchanged by the drivers of two nodes, without retries. No state machine sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TraceMessage {
    /// Asks for the stages of `height`.
    Request {
        /// Returned in the reply.
        id: u64,
        /// The height of the block.
        height: u64,
    },
    /// Answers a request.
    Reply {
        /// That of the request.
        id: u64,
        /// The time since each of the node's events. Ages need no common clock.
        ages: Vec<(Stage, Duration)>,
    },
}

/// When the nodes reached one stage of a block, in milliseconds after the caller's origin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StageSpan {
    /// The stage.
    pub stage: Stage,
    /// The earliest event.
    pub first_ms: f64,
    /// The latest event.
    pub last_ms: f64,
    /// The node of the latest event.
    pub last_node: NodeId,
}

/// The time from the completion of one stage on all nodes to that of the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    /// The stage that ends the step.
    pub span: StageSpan,
    /// The part of the step that follows the origin.
    pub duration_ms: f64,
}

/// An event of one block on any node, in milliseconds after the block's commit.
#[derive(Clone, Copy, Debug)]
pub struct BlockEvent {
    /// The node that recorded it.
    pub node: NodeId,
    /// The stage.
    pub stage: Stage,
    /// The estimated time.
    pub time_ms: f64,
    /// The earliest time that the uncertainty of the node's clock permits.
    pub min_time_ms: f64,
    /// The latest time that the uncertainty of the node's clock permits.
    pub max_time_ms: f64,
}

/// Lists the latest event of each stage, in pipeline order.
fn list_last_events(events: &[BlockEvent]) -> Vec<&BlockEvent> {
    let mut last_events = BTreeMap::new();
    for event in events {
        let last_event = last_events.entry(event.stage).or_insert(event);
        if event.time_ms > last_event.time_ms {
            *last_event = event;
        }
    }
    last_events.into_values().collect()
}

/// The stages of one block. The caller leaves out events after the commit, which did not delay it.
#[derive(Clone, Debug, Default)]
pub struct CriticalPath {
    spans: BTreeMap<Stage, StageSpan>,
}

impl CriticalPath {
    /// Returns the path of `events`, and the block's latency in milliseconds. The path's origin is
    /// the block's first finalization, or else its first event, under whichever leader.
    /// Two stages whose order is within the error of two nodes' clocks end in pipeline order.
    pub fn from_events(events: &[BlockEvent]) -> (Self, f64) {
        let is_proposal = events.iter().any(|it| it.stage == Stage::Finalized);
        let starts = (events.iter()).filter(|it| !is_proposal || it.stage == Stage::Finalized);
        let latency_ms = starts.map(|it| -it.max_time_ms).fold(0.0, f64::max);
        let mut path = Self::default();
        for event in events {
            path.add_event(event.node, event.stage, event.time_ms + latency_ms);
        }
        let last_events = list_last_events(events);
        for (index, event) in last_events.iter().enumerate() {
            for predecessor in &last_events[..index] {
                if predecessor.node != event.node && predecessor.min_time_ms <= event.max_time_ms {
                    path.extend_span(event.stage, predecessor.time_ms + latency_ms);
                }
            }
        }
        (path, latency_ms)
    }

    /// Makes the recorded `stage` end no earlier than `min_end_ms`.
    fn extend_span(&mut self, stage: Stage, min_end_ms: f64) {
        let span = self.spans.get_mut(&stage).expect("`stage` has an event");
        span.last_ms = span.last_ms.max(min_end_ms);
    }

    /// Records that `node` reached `stage` at `time_ms` after the origin.
    pub fn add_event(&mut self, node: NodeId, stage: Stage, time_ms: f64) {
        let span = self.spans.entry(stage).or_insert(StageSpan {
            stage,
            first_ms: time_ms,
            last_ms: time_ms,
            last_node: node,
        });
        span.first_ms = span.first_ms.min(time_ms);
        if time_ms > span.last_ms {
            (span.last_ms, span.last_node) = (time_ms, node);
        }
    }

    /// Lists one step for each stage, in the order of their completion. Stages overlap, so that
    /// order differs between blocks.
    pub fn list_steps(&self) -> Vec<Step> {
        let mut spans = Vec::from_iter(self.spans.values().copied());
        spans.sort_by(|left, right| left.last_ms.total_cmp(&right.last_ms));
        let mut previous_ms = 0.0;
        let create_step = |span: StageSpan| {
            let end_ms = span.last_ms.max(0.0);
            let duration_ms = end_ms - std::mem::replace(&mut previous_ms, end_ms);
            Step { span, duration_ms }
        };
        spans.into_iter().map(create_step).collect()
    }

    /// Returns the longest step, unless there is no event.
    pub fn find_longest_step(&self) -> Option<Step> {
        let steps = self.list_steps().into_iter();
        steps.max_by(|left, right| left.duration_ms.total_cmp(&right.duration_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_counts_from_the_first_certain_event_or_from_the_finalization() {
        let create_event = |stage, time_ms, max_time_ms| BlockEvent {
            node: NodeId::Coordinator(0),
            stage,
            time_ms,
            min_time_ms: time_ms,
            max_time_ms,
        };
        let mut events = vec![
            create_event(Stage::Received, -50.0, -50.0),
            create_event(Stage::Assigned, -900.0, -700.0),
            create_event(Stage::Committed, 0.0, 0.0),
        ];
        assert_eq!(CriticalPath::from_events(&events).1, 700.0);
        events.push(create_event(Stage::Finalized, -20.0, -20.0));
        assert_eq!(CriticalPath::from_events(&events).1, 20.0);
    }

    /// Returns the stage that ends the longest step of a block of 2 s. Each event has its node, its
    /// stage, its time and the error of its clock, in milliseconds.
    fn find_longest_stage(events: [(&str, Stage, f64, f64); 2]) -> Stage {
        let coordinator_events = [
            ("coordinator-0", Stage::Received, -2000.0, 0.0),
            ("coordinator-0", Stage::Committed, 0.0, 0.0),
        ];
        let create_event = |(node, stage, time_ms, error_ms): (&str, Stage, f64, f64)| BlockEvent {
            node: node.parse().unwrap(),
            stage,
            time_ms,
            min_time_ms: time_ms - error_ms,
            max_time_ms: time_ms + error_ms,
        };
        let events = coordinator_events.into_iter().chain(events);
        let (path, latency_ms) =
            CriticalPath::from_events(&Vec::from_iter(events.map(create_event)));
        let step_sum_ms: f64 = path.list_steps().iter().map(|it| it.duration_ms).sum();
        assert_eq!(step_sum_ms, latency_ms);
        path.find_longest_step().unwrap().span.stage
    }

    #[test]
    fn stages_within_the_clock_error_end_in_pipeline_order() {
        for (shard_error_ms, replica_error_ms, expected) in [
            (0.0, 30.0, Stage::Verified),
            (30.0, 0.0, Stage::Verified),
            (15.0, 15.0, Stage::Verified),
            (5.0, 5.0, Stage::Collected),
        ] {
            let stage = find_longest_stage([
                ("shard-0", Stage::Verified, -40.0, shard_error_ms),
                ("state-0-0", Stage::Collected, -60.0, replica_error_ms),
            ]);
            assert_eq!(stage, expected, "{shard_error_ms} {replica_error_ms}");
        }
    }

    #[test]
    fn stages_of_one_node_keep_their_measured_order() {
        let stage = find_longest_stage([
            ("shard-0", Stage::Prefetched, -40.0, 30.0),
            ("shard-0", Stage::Verified, -60.0, 30.0),
        ]);
        assert_eq!(stage, Stage::Verified);
    }

    #[test]
    fn longest_step_names_the_last_node_and_excludes_work_before_the_origin() {
        let mut path = CriticalPath::default();
        for (node, stage, time_ms) in [
            (NodeId::Shard(0), Stage::Verified, -500.0),
            (NodeId::Coordinator(0), Stage::Committed, 90.0),
            (NodeId::Shard(1), Stage::Executed, 70.0),
            (NodeId::Shard(0), Stage::Executed, 20.0),
            (NodeId::Coordinator(0), Stage::Received, 5.0),
        ] {
            path.add_event(node, stage, time_ms);
        }
        let steps = path.list_steps().into_iter();
        assert!(steps.map(|it| it.duration_ms).eq([0.0, 5.0, 65.0, 20.0]));
        let expected = StageSpan {
            stage: Stage::Executed,
            first_ms: 20.0,
            last_ms: 70.0,
            last_node: NodeId::Shard(1),
        };
        assert_eq!(path.find_longest_step().unwrap().span, expected);
    }
}
