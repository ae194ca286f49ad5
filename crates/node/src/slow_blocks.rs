//! The log line of a slow block. The coordinator that committed it asks every node for its stages
//! (journal/slow-blocks.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use kiroa_api::format_stage;
use kiroa_protocol::{BlockEvent, CriticalPath, Frame, Stage, TraceMessage};
use kiroa_types::NodeId;
use parking_lot::Mutex;

use crate::{driver::Resources, telemetry::SLOW_COMMIT_TIME};

/// A node that answers later is logged as silent. It also bounds the error of a node's times.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// At most [`BURST_COUNT`] blocks are logged at once, and one in this interval on average.
const LOG_INTERVAL: Duration = Duration::from_secs(5);
const BURST_COUNT: u32 = 8;

/// A block that may have been slow, whose stages are being collected.
struct PendingTrace {
    height: u64,
    committed_at: Instant,
    requested_at: Instant,
    events: Vec<BlockEvent>,
    silent_nodes: BTreeSet<NodeId>,
}

impl PendingTrace {
    /// `node` measured `ages` between the request and now. Counted from the request, they make the
    /// events appear earlier, never later, so the cutoff removes none that preceded the commit.
    fn add_ages(&mut self, node: NodeId, ages: Vec<(Stage, Duration)>) {
        let request_ms = convert_to_ms(self.requested_at - self.committed_at);
        let reply_ms = convert_to_ms(self.committed_at.elapsed());
        let events = ages.into_iter().map(|(stage, age)| BlockEvent {
            node,
            stage,
            time_ms: request_ms - convert_to_ms(age),
            min_time_ms: request_ms - convert_to_ms(age),
            max_time_ms: reply_ms - convert_to_ms(age),
        });
        self.events.extend(events.filter(|it| it.time_ms <= 0.0));
    }

    /// Logs the block if it was slow, and returns whether it was.
    fn write_log_line(&self, skipped_count: u64) -> bool {
        let (path, latency_ms) = CriticalPath::from_events(&self.events);
        if latency_ms <= convert_to_ms(SLOW_COMMIT_TIME) {
            return false;
        }
        let step = path.find_longest_step().expect("the path has the commit");
        let silent_nodes = Vec::from_iter(self.silent_nodes.iter().map(NodeId::to_string));
        tracing::warn!(
            height = self.height,
            latency_ms = latency_ms as u64,
            stage = format_stage(step.span.stage),
            stage_node = %step.span.last_node,
            stage_ms = step.duration_ms as u64,
            silent_nodes = (!silent_nodes.is_empty()).then(|| silent_nodes.join(",")),
            skipped_count = (skipped_count > 0).then_some(skipped_count),
            "slow block"
        );
        true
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

    /// Reverts the call of [`Self::take_token`] that returned `skipped_count`.
    fn return_token(&mut self, skipped_count: u64) {
        self.full_at = self.full_at.map(|it| it - LOG_INTERVAL);
        self.skipped_count += skipped_count;
    }
}

/// This coordinator's latest commits of consecutive heights.
#[derive(Clone, Copy)]
struct CommitRun {
    started_at: Instant,
    last_height: u64,
}

pub(crate) struct SlowBlockLog {
    node: NodeId,
    limiter: Mutex<RateLimiter>,
    run: Mutex<Option<CommitRun>>,
    /// By request identifier. The limiter bounds their number.
    traces: Mutex<BTreeMap<u64, PendingTrace>>,
}

impl SlowBlockLog {
    pub(crate) fn new(node: NodeId) -> Self {
        Self {
            node,
            limiter: Mutex::default(),
            run: Mutex::default(),
            traces: Mutex::default(),
        }
    }

    /// Records the commit of `height`, and returns when its run of commits began.
    fn extend_run(&self, height: u64, committed_at: Instant) -> Instant {
        let mut run = self.run.lock();
        let continued = run.filter(|it| it.last_height + 1 >= height);
        let started_at = continued.map_or(committed_at, |it| it.started_at);
        *run = Some(CommitRun {
            started_at,
            last_height: continued.map_or(height, |it| it.last_height.max(height)),
        });
        started_at
    }
}

fn create_frame(message: TraceMessage) -> Frame {
    Frame {
        trace: Some(Box::new(message)),
        ..Frame::default()
    }
}

impl Resources {
    /// Logs the block of `height` in the background if it was slow. `latency` is its time on this
    /// coordinator. A block that arrived around a takeover may have spent more under the last leader.
    pub(crate) fn observe_commit(
        self: &Arc<Self>,
        height: u64,
        committed_at: Instant,
        latency: Duration,
    ) {
        let log = &self.slow_blocks;
        let is_inherited = committed_at - latency <= log.extend_run(height, committed_at);
        if (latency > SLOW_COMMIT_TIME || is_inherited)
            && let Some(skipped_count) = log.limiter.lock().take_token(committed_at)
        {
            let resources = self.clone();
            self.io_runtime.spawn(async move {
                let trace = resources.collect_trace(height, committed_at).await;
                if !trace.write_log_line(skipped_count) {
                    let limiter = &resources.slow_blocks.limiter;
                    limiter.lock().return_token(skipped_count);
                }
            });
        }
    }

    async fn collect_trace(&self, height: u64, committed_at: Instant) -> PendingTrace {
        let (log, id) = (&self.slow_blocks, rand::random());
        let peers = self.transport.list_peers();
        let commit = BlockEvent {
            node: log.node,
            stage: Stage::Committed,
            time_ms: 0.0,
            min_time_ms: 0.0,
            max_time_ms: 0.0,
        };
        let mut trace = PendingTrace {
            height,
            committed_at,
            requested_at: Instant::now(),
            events: vec![commit],
            silent_nodes: peers.iter().copied().collect(),
        };
        trace.add_ages(log.node, self.telemetry.list_stage_ages(height));
        log.traces.lock().insert(id, trace);
        {
            let mut batch = self.transport.begin_batch();
            for peer in peers {
                batch.queue_frame(peer, create_frame(TraceMessage::Request { id, height }));
            }
        }
        tokio::time::sleep(REPLY_TIMEOUT).await;
        let trace = log.traces.lock().remove(&id);
        trace.expect("only this task removes it")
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
    fn run_of_commits_restarts_after_heights_of_another_leader() {
        let (log, start) = (SlowBlockLog::new(NodeId::Coordinator(0)), Instant::now());
        let get_time = |height| start + Duration::from_secs(height);
        for (height, first_height) in [(4, 4), (5, 4), (5, 4), (7, 7), (8, 7)] {
            assert_eq!(
                log.extend_run(height, get_time(height)),
                get_time(first_height)
            );
        }
    }

    #[test]
    fn limiter_admits_a_burst_and_then_counts_the_skipped_blocks() {
        let (mut limiter, start) = (RateLimiter::default(), Instant::now());
        let admitted = (0..20).filter_map(|_| limiter.take_token(start));
        assert!(admitted.eq([0; 8]));
        assert_eq!(limiter.take_token(start + LOG_INTERVAL), Some(12));
        assert_eq!(limiter.take_token(start + LOG_INTERVAL), None);
        limiter.return_token(12);
        assert_eq!(limiter.take_token(start + LOG_INTERVAL), Some(13));
    }
}
