//! Collection of every node's diagnostics during a run.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use kiroa_api::proto::NodeDiagnostics;
use kiroa_client::{Client, ClientError};
use kiroa_protocol::Stage;
use kiroa_types::NodeId;
use tokio::{sync::watch, task::JoinHandle};

/// Short enough that a node's trace buffer does not wrap at peak throughput.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The first call also opens the connection, and any other may be late.
const CLOCK_SAMPLE_COUNT: usize = 4;
/// Two clocks drift apart by at most one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 10_000;

/// A metric name with its labels.
pub(crate) type Series = (String, BTreeMap<String, String>);

/// A block reached a stage on a node.
#[derive(Clone, Copy, Debug)]
pub struct TraceEvent {
    pub height: u64,
    pub stage: Stage,
    /// On this process's clock.
    pub unix_time_us: u64,
    /// On the node's clock.
    pub node_unix_time_us: u64,
}

/// A node's clock minus this process's, to within half the round trip of the poll that gave it.
#[derive(Clone, Copy, Debug)]
struct ClockOffset {
    offset_us: i64,
    round_trip: Duration,
    measured_at: Duration,
}

/// What one node reported during a run, over all its restarts. What a process did between its last
/// poll and its death is missing.
#[derive(Debug, Default)]
pub struct NodeHistory {
    /// The increase of each counter.
    pub counters: BTreeMap<Series, u64>,
    /// The increase of the process's user and system time.
    pub cpu_time_us: u64,
    pub(crate) peak_resident_bytes: u64,
    /// Resident memory at each poll.
    pub resident_bytes: Vec<u64>,
    /// The trace events, in the order of their recording.
    pub events: Vec<TraceEvent>,
    /// The last answer, without its events.
    latest: Option<NodeDiagnostics>,
    /// From the poll with the least error, which grows with its round trip and its age.
    clock_offset: Option<ClockOffset>,
}

fn list_counters(diagnostics: &NodeDiagnostics) -> impl Iterator<Item = (Series, u64)> {
    let counters = diagnostics
        .samples
        .iter()
        .filter(|sample| sample.is_counter);
    counters.map(|sample| ((sample.name.clone(), sample.labels.clone()), sample.value))
}

impl NodeHistory {
    /// Returns the increase of the counter `name` over all labels.
    pub fn sum_counter(&self, name: &str) -> u64 {
        let series = self.counters.iter().filter(|(series, _)| series.0 == name);
        series.map(|(_, increase)| increase).sum()
    }

    /// Returns the last value of the gauge `name`, summed over all labels.
    pub fn get_gauge(&self, name: &str) -> u64 {
        self.latest
            .as_ref()
            .map_or(0, |latest| latest.sum_values(name))
    }

    /// Returns the last value of `label` on the metric `name`.
    pub(crate) fn find_label(&self, name: &str, label: &str) -> Option<&String> {
        let mut samples = self.latest.as_ref()?.samples.iter();
        samples
            .find(|sample| sample.name == name)?
            .labels
            .get(label)
    }

    /// Iterates over the fence's message counts, each after its verdict and age labels.
    pub fn iter_fence_counts(&self) -> impl Iterator<Item = (&str, &str, u64)> {
        let series = self
            .counters
            .iter()
            .filter(|(series, _)| series.0 == "fence_messages");
        series.filter_map(|((_, labels), &count)| {
            Some((&labels.get("verdict")?[..], &labels.get("age")?[..], count))
        })
    }

    /// Returns the history so far and continues with an empty one.
    pub fn take_interval(&mut self) -> Self {
        let latest = self.latest.clone();
        std::mem::replace(
            self,
            Self {
                latest,
                ..Self::default()
            },
        )
    }

    /// Converts a recent time of the node's wall clock to this process's.
    fn convert_to_local_us(&self, unix_time_us: u64) -> u64 {
        unix_time_us.saturating_add_signed(-self.clock_offset.map_or(0, |it| it.offset_us))
    }

    /// Records that the node's clock showed `node_time_us` during a poll that took `round_trip` and
    /// ended at the local Unix time `ended_at`.
    fn add_clock_sample(&mut self, node_time_us: u64, ended_at: Duration, round_trip: Duration) {
        let is_more_exact = |best: ClockOffset| {
            let drift = ended_at.saturating_sub(best.measured_at) / CLOCK_DRIFT_DIVISOR;
            round_trip / 2 < best.round_trip / 2 + drift
        };
        if self.clock_offset.is_none_or(is_more_exact) {
            let midpoint_us = ended_at.saturating_sub(round_trip / 2).as_micros();
            self.clock_offset = Some(ClockOffset {
                offset_us: (node_time_us as i64)
                    .saturating_sub(midpoint_us as i64)
                    .max(-i64::MAX),
                round_trip,
                measured_at: ended_at,
            });
        }
    }

    /// Returns a bound on the error of the events' times.
    pub(crate) fn get_clock_error_us(&self) -> u64 {
        let round_trip = self.clock_offset.map(|it| it.round_trip);
        (round_trip.unwrap_or_default() / 2).as_micros() as u64
    }

    /// Calls `node`, and takes the answer as a sample of its clock.
    async fn fetch_diagnostics(
        &mut self,
        client: &Client,
        node: NodeId,
        trace_index: Option<u64>,
    ) -> Result<NodeDiagnostics, ClientError> {
        let started_at = Instant::now();
        let answer = client.get_diagnostics(node, trace_index).await?;
        // Nodes of earlier releases leave the time 0.
        if answer.unix_time_us > 0 {
            let ended_at = UNIX_EPOCH.elapsed().unwrap_or_default();
            self.add_clock_sample(answer.unix_time_us, ended_at, started_at.elapsed());
        }
        Ok(answer)
    }

    /// Estimates the clock of `node` with calls that carry no events, and returns whether it answered.
    pub(crate) async fn measure_clock(&mut self, client: &Client, node: NodeId) -> bool {
        for _ in 0..CLOCK_SAMPLE_COUNT {
            if self.fetch_diagnostics(client, node, None).await.is_err() {
                return false;
            }
        }
        true
    }

    fn is_same_process(&self, diagnostics: &NodeDiagnostics) -> bool {
        (self.latest.as_ref()).is_some_and(|latest| latest.incarnation == diagnostics.incarnation)
    }

    fn add_diagnostics(&mut self, mut diagnostics: NodeDiagnostics) {
        let is_same_process = self.is_same_process(&diagnostics);
        let previous = self
            .latest
            .take()
            .filter(|_| is_same_process)
            .unwrap_or_default();
        let previous_counters: BTreeMap<_, _> = list_counters(&previous).collect();
        for (series, value) in list_counters(&diagnostics) {
            let increase = value.saturating_sub(*previous_counters.get(&series).unwrap_or(&0));
            *self.counters.entry(series).or_default() += increase;
        }
        self.cpu_time_us += diagnostics.cpu_time_us.saturating_sub(previous.cpu_time_us);
        self.peak_resident_bytes = self
            .peak_resident_bytes
            .max(diagnostics.peak_resident_bytes);
        self.resident_bytes.push(diagnostics.resident_bytes);
        for event in diagnostics.trace_events.drain(..) {
            if let Some(stage) = kiroa_api::parse_stage(&event.stage) {
                self.events.push(TraceEvent {
                    height: event.height,
                    stage,
                    unix_time_us: self.convert_to_local_us(event.unix_time_us),
                    node_unix_time_us: event.unix_time_us,
                });
            }
        }
        self.latest = Some(diagnostics);
    }

    /// Adds what `node` did since the last poll, and returns whether it answered.
    pub async fn poll_node(&mut self, client: &Client, node: NodeId) -> bool {
        let index = self
            .latest
            .as_ref()
            .map_or(0, |latest| latest.next_trace_index);
        let mut answer = self.fetch_diagnostics(client, node, Some(index)).await;
        if index > 0
            && answer
                .as_ref()
                .is_ok_and(|answer| !self.is_same_process(answer))
        {
            answer = client.get_diagnostics(node, Some(0)).await;
        }
        answer
            .map(|diagnostics| self.add_diagnostics(diagnostics))
            .is_ok()
    }
}

/// Polls every node in the background.
pub(crate) struct Monitor {
    /// Dropping it ends the tasks.
    stop: watch::Sender<()>,
    tasks: Vec<JoinHandle<(NodeId, NodeHistory)>>,
}

impl Monitor {
    /// Reads the counters' initial values, then starts polling.
    pub(crate) async fn start(client: &Client) -> Self {
        let nodes = client.cluster().config.list_nodes();
        let baselines =
            join_all(nodes.iter().map(|&node| client.get_diagnostics(node, None))).await;
        let (stop, stopped) = watch::channel(());
        let node_count = nodes.len() as u32;
        let tasks = (1..)
            .zip(nodes)
            .zip(baselines)
            .map(|((index, node), baseline)| {
                let (client, mut stopped) = (client.clone(), stopped.clone());
                let mut history = NodeHistory {
                    resident_bytes: baseline
                        .iter()
                        .map(|baseline| baseline.resident_bytes)
                        .collect(),
                    latest: baseline.ok(),
                    ..NodeHistory::default()
                };
                tokio::spawn(async move {
                    // Staggered polls keep the monitor's own load smooth.
                    let mut delay = POLL_INTERVAL * index / node_count;
                    loop {
                        let is_last = tokio::time::timeout(delay, stopped.changed()).await.is_ok();
                        history.poll_node(&client, node).await;
                        if is_last {
                            return (node, history);
                        }
                        delay = POLL_INTERVAL;
                    }
                })
            });
        Self {
            tasks: tasks.collect(),
            stop,
        }
    }

    /// Polls every node once more and returns the histories.
    pub(crate) async fn finish(self) -> Result<BTreeMap<NodeId, NodeHistory>> {
        drop(self.stop);
        Ok(try_join_all(self.tasks).await?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use kiroa_api::proto::MetricSample;

    use super::*;

    fn create_diagnostics(incarnation: u64, value: u64) -> NodeDiagnostics {
        NodeDiagnostics {
            incarnation,
            cpu_time_us: value,
            samples: vec![MetricSample {
                name: "checkpoints".into(),
                value,
                is_counter: true,
                ..Default::default()
            }],
            ..Default::default()
        }
    }

    #[test]
    fn the_clock_offset_comes_from_the_shortest_recent_round_trip() {
        let mut history = NodeHistory::default();
        // The node is 80 ms ahead; the slow polls were delayed on the way back.
        for (node_time_us, ended_at_ms, round_trip_ms) in [
            (1_081_000, 1_040, 40),
            (2_081_000, 2_002, 2),
            (3_081_000, 3_010, 10),
        ] {
            let [ended_at, round_trip] = [ended_at_ms, round_trip_ms].map(Duration::from_millis);
            history.add_clock_sample(node_time_us, ended_at, round_trip);
        }
        assert_eq!(history.convert_to_local_us(5_080_000), 5_000_000);
        // 100 s later it has drifted to 85 ms, which even a slower poll shows more exactly.
        history.add_clock_sample(
            102_087_000,
            Duration::from_millis(102_004),
            Duration::from_millis(4),
        );
        assert_eq!(history.convert_to_local_us(103_085_000), 103_000_000);
    }

    #[test]
    fn counters_exclude_the_baseline_and_continue_across_a_restart() {
        let mut history = NodeHistory {
            latest: Some(create_diagnostics(1, 100)),
            ..Default::default()
        };
        for (incarnation, value) in [(1, 105), (2, 3), (2, 4)] {
            history.add_diagnostics(create_diagnostics(incarnation, value));
        }
        assert_eq!(
            (history.sum_counter("checkpoints"), history.cpu_time_us),
            (9, 9)
        );
    }
}
