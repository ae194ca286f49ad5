//! The log line of a slow block. The coordinator that committed it asks every node for its stages
//! (journal/slow-blocks.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use kiroa_api::format_stage;
use kiroa_protocol::{CriticalPath, Frame, Stage, TraceMessage};
use kiroa_types::NodeId;
use parking_lot::Mutex;

use crate::{driver::Resources, telemetry::SLOW_COMMIT_TIME};

/// A node that answers later is logged as silent. It also bounds the error of a node's times.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// At most [`BURST_COUNT`] blocks are logged at once, and one in this interval on average.
const LOG_INTERVAL: Duration = Duration::from_secs(5);
const BURST_COUNT: u32 = 8;

/// A slow block whose stages are being collected.
struct PendingTrace {
    height: u64,
    latency: Duration,
    /// The time from the block's start to the requests.
    requested_after: Duration,
    path: CriticalPath,
    silent_nodes: BTreeSet<NodeId>,
    skipped_count: u64,
}

impl PendingTrace {
    /// The transit time of the request makes the events appear earlier, never later, so the cutoff
    /// removes none that preceded the commit.
    fn add_ages(&mut self, node: NodeId, ages: Vec<(Stage, Duration)>) {
        for (stage, age) in ages {
            let time_ms = convert_to_ms(self.requested_after) - convert_to_ms(age);
            if time_ms <= convert_to_ms(self.latency) {
                self.path.add_event(node, stage, time_ms);
            }
        }
    }

    fn write_log_line(&self) {
        let step = (self.path.find_longest_step()).expect("the path has the commit");
        let silent_nodes = Vec::from_iter(self.silent_nodes.iter().map(NodeId::to_string));
        tracing::warn!(
            height = self.height,
            latency_ms = self.latency.as_millis() as u64,
            stage = format_stage(step.span.stage),
            stage_node = %step.span.last_node,
            stage_ms = step.duration_ms as u64,
            silent_nodes = (!silent_nodes.is_empty()).then(|| silent_nodes.join(",")),
            skipped_count = (self.skipped_count > 0).then_some(self.skipped_count),
            "slow block"
        );
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

/// A token bucket, as the time at which it is full again.
#[derive(Default)]
struct RateLimiter {
    full_at: Option<Instant>,
    skipped_count: u64,
}

impl RateLimiter {
    /// Takes a token, and returns the number of refusals since the last one.
    fn take_token(&mut self, now: Instant) -> Option<u64> {
        let full_at = self.full_at.map_or(now, |it| it.max(now)) + LOG_INTERVAL;
        if full_at > now + LOG_INTERVAL * BURST_COUNT {
            self.skipped_count += 1;
            return None;
        }
        self.full_at = Some(full_at);
        Some(std::mem::take(&mut self.skipped_count))
    }
}

pub(crate) struct SlowBlockLog {
    node: NodeId,
    limiter: Mutex<RateLimiter>,
    /// By request identifier. The limiter bounds their number.
    traces: Mutex<BTreeMap<u64, PendingTrace>>,
}

impl SlowBlockLog {
    pub(crate) fn new(node: NodeId) -> Self {
        Self {
            node,
            limiter: Mutex::default(),
            traces: Mutex::default(),
        }
    }
}

fn create_frame(message: TraceMessage) -> Frame {
    Frame {
        trace: Some(Box::new(message)),
        ..Frame::default()
    }
}

impl Resources {
    /// Logs the block of `height` in the background, if its `latency` is too high.
    pub(crate) fn observe_commit(
        self: &Arc<Self>,
        height: u64,
        committed_at: Instant,
        latency: Duration,
    ) {
        if latency > SLOW_COMMIT_TIME
            && let Some(skipped_count) = self.slow_blocks.limiter.lock().take_token(committed_at)
        {
            let (started_at, resources) = (committed_at - latency, self.clone());
            let trace = PendingTrace {
                height,
                latency,
                requested_after: latency,
                path: CriticalPath::default(),
                silent_nodes: BTreeSet::new(),
                skipped_count,
            };
            self.io_runtime
                .spawn(resources.collect_trace(trace, started_at));
        }
    }

    async fn collect_trace(self: Arc<Self>, mut trace: PendingTrace, started_at: Instant) {
        let (log, id, height) = (&self.slow_blocks, rand::random(), trace.height);
        let peers = self.transport.list_peers();
        trace.requested_after = started_at.elapsed();
        trace.silent_nodes.extend(&peers);
        trace.add_ages(log.node, self.telemetry.list_stage_ages(height));
        let commit_ms = convert_to_ms(trace.latency);
        trace.path.add_event(log.node, Stage::Committed, commit_ms);
        log.traces.lock().insert(id, trace);
        {
            let mut batch = self.transport.begin_batch();
            for peer in peers {
                batch.queue_frame(peer, create_frame(TraceMessage::Request { id, height }));
            }
        }
        tokio::time::sleep(REPLY_TIMEOUT).await;
        let trace = log.traces.lock().remove(&id);
        trace.iter().for_each(PendingTrace::write_log_line);
    }

    /// Answers a coordinator's request, or adds the first reply of `peer` to its trace.
    pub(crate) fn handle_trace_message(&self, peer: NodeId, message: TraceMessage) {
        match message {
            TraceMessage::Request { id, height } if matches!(peer, NodeId::Coordinator(_)) => {
                let ages = self.telemetry.list_stage_ages(height);
                let reply = create_frame(TraceMessage::Reply { id, ages });
                self.transport.begin_batch().queue_frame(peer, reply);
            }
            TraceMessage::Request { .. } => {}
            TraceMessage::Reply { id, ages } => {
                if let Some(trace) = self.slow_blocks.traces.lock().get_mut(&id)
                    && trace.silent_nodes.remove(&peer)
                {
                    trace.add_ages(peer, ages);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limiter_admits_a_burst_and_then_counts_the_skipped_blocks() {
        let (mut limiter, start) = (RateLimiter::default(), Instant::now());
        let admitted = (0..20).filter_map(|_| limiter.take_token(start));
        assert!(admitted.eq([0; 8]));
        assert_eq!(limiter.take_token(start + LOG_INTERVAL), Some(12));
        assert_eq!(limiter.take_token(start + LOG_INTERVAL), None);
    }
}
