//! The figures of a run.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{CriticalPath, Stage};
use kiroa_types::{Hash, NodeId};
use kiroa_workload::WorkloadConfig;
use serde::Serialize;

use crate::{
    BlockRecord, Session, convert_to_ms, monitor::NodeHistory, run::Measurement, trace::BlockStage,
};

/// The time within which every block should commit.
const SLOT: Duration = Duration::from_millis(300);

/// Nearest-rank percentiles of a set of times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    /// The median.
    pub p50: f64,
    pub(crate) p90: f64,
    pub(crate) p99: f64,
    /// The largest value.
    pub max: f64,
}

impl Distribution {
    /// Computes the percentiles of `values`; all are 0 if there is none.
    pub fn new(values: impl IntoIterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let get_percentile = |percent: usize| {
            let rank = (values.len() * percent).div_ceil(100);
            values.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
        };
        Self {
            p50: get_percentile(50),
            p90: get_percentile(90),
            p99: get_percentile(99),
            max: get_percentile(100),
        }
    }
}

/// The parameters of the run.
#[derive(Debug, Serialize)]
pub(crate) struct Setup {
    pub(crate) workload: WorkloadConfig,
    pub(crate) interval_ms: Option<f64>,
    pub(crate) coordinators: u16,
    pub(crate) shards: u16,
    pub(crate) partitions: u16,
    pub(crate) replicas: u16,
    pub(crate) tuning: BTreeMap<String, String>,
    /// The `--inject-*` flags of a temporary cluster.
    pub(crate) node_arguments: Vec<String>,
    pub(crate) startup_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub(crate) struct BlockFigures {
    pub(crate) height: u64,
    /// Since the start of the run.
    pub(crate) scheduled_ms: f64,
    pub(crate) latency_ms: f64,
    pub(crate) send_count: u32,
    /// In the order of their completion, counted from the scheduled time.
    pub(crate) stages: Vec<BlockStage>,
}

/// The mean load of one node.
#[derive(Debug, Serialize)]
pub(crate) struct NodeFigures {
    node: String,
    cpu_cores: f64,
    /// Traffic with other nodes, not with clients.
    sent_gbit_s: f64,
    received_gbit_s: f64,
}

#[derive(Debug, Serialize)]
pub(crate) struct FaultFigures {
    /// Since the start of the run.
    pub(crate) started_ms: f64,
    pub(crate) duration_ms: f64,
    pub(crate) description: String,
}

/// When a stage was reached, counted from each block's scheduled time.
#[derive(Debug, Serialize)]
pub(crate) struct StageFigures {
    pub(crate) stage: Stage,
    pub(crate) first_node_ms: Distribution,
    /// Only events before the block's result count, so a lagging replica does not.
    pub(crate) last_node_ms: Distribution,
    /// The node that was last in the most blocks, and their percentage.
    pub(crate) usual_last_node: String,
    pub(crate) usual_last_node_percent: usize,
}

/// Resource usage, summed over the nodes of one role.
#[derive(Debug, Default, Serialize)]
pub(crate) struct RoleFigures {
    pub(crate) node_count: usize,
    pub(crate) cpu_cores: f64,
    pub(crate) cpu_us_per_transaction: f64,
    pub(crate) initial_resident_bytes: u64,
    pub(crate) resident_bytes: u64,
    /// The sum of each process's peak since its start.
    pub(crate) peak_resident_bytes: u64,
    /// Records held, counting each replica's copy.
    pub(crate) record_count: u64,
    pub(crate) bytes_per_key: Option<f64>,
    pub(crate) peak_bytes_per_key: Option<f64>,
}

#[derive(Debug, Serialize)]
pub(crate) struct ShardFigures {
    pub(crate) node: String,
    pub(crate) signature_backend: Option<String>,
    pub(crate) prefetched_keys: u64,
    pub(crate) verified_transactions: u64,
    pub(crate) executed_transactions: u64,
    pub(crate) dependency_messages_sent: u64,
    pub(crate) dependency_messages_received: u64,
}

/// Traffic between nodes, and the part of it that repeats a late message.
#[derive(Debug, Serialize)]
pub(crate) struct Traffic {
    pub(crate) messages: u64,
    pub(crate) message_bytes: u64,
    pub(crate) resends: u64,
    pub(crate) resend_bytes: u64,
    pub(crate) probes: u64,
    pub(crate) read_hedges: u64,
    pub(crate) attempt_retries: u64,
    pub(crate) injected_tail_delays: u64,
}

/// Latency, throughput and stages leave out the warm-up blocks; everything else covers the run.
#[derive(Debug, Serialize)]
pub struct Report {
    pub(crate) blocks: Vec<BlockFigures>,
    pub(crate) faults: Vec<FaultFigures>,
    /// The increase of every counter, summed over nodes and labels.
    pub(crate) counters: BTreeMap<String, u64>,
    pub(crate) nodes: Vec<NodeFigures>,
    pub(crate) shards: Vec<ShardFigures>,
    /// Message counts by verdict, then by age in blocks (6 means 6 or more).
    pub(crate) fenced_messages: BTreeMap<String, BTreeMap<String, u64>>,
    pub(crate) stages: Vec<StageFigures>,
    pub(crate) roles: BTreeMap<&'static str, RoleFigures>,
    pub(crate) traffic: Traffic,
    pub(crate) setup: Setup,
    pub(crate) started_unix_ms: u64,
    /// The fewest checkpoints that any state node completed during the run.
    pub(crate) checkpoint_count: u64,
    pub(crate) block_count: usize,
    pub(crate) warmup_block_count: usize,
    pub(crate) preloaded_block_count: usize,
    pub(crate) resubmitted_block_count: usize,
    pub(crate) verified_block_count: usize,
    pub(crate) committed_height: u64,
    pub(crate) state_root: Hash,
    pub(crate) duration_s: f64,
    pub(crate) transactions_per_second: f64,
    pub(crate) latency_ms: Distribution,
    pub(crate) blocks_over_300_ms: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) chaos: Option<crate::chaos::Findings>,
}

fn get_role(node: NodeId) -> &'static str {
    match node {
        NodeId::Coordinator(_) => "coordinator",
        NodeId::Shard(_) => "shard",
        NodeId::State { .. } => "state",
    }
}

fn measure_duration_s(records: &[BlockRecord]) -> f64 {
    let ends = records.first().zip(records.last());
    ends.map_or(0.0, |(first, last)| {
        (last.commit.received_at - first.scheduled_at).as_secs_f64()
    })
}

fn count_transactions(records: &[BlockRecord]) -> f64 {
    records
        .iter()
        .map(|record| record.transaction_count as f64)
        .sum()
}

fn describe_setup(session: &Session) -> Setup {
    let (topology, arguments) = (session.client.topology(), &session.arguments);
    let node_arguments = arguments
        .cluster
        .faults
        .to_node_arguments()
        .into_iter()
        .flatten();
    Setup {
        workload: session.block_set.config,
        interval_ms: arguments.load.interval.map(convert_to_ms),
        coordinators: topology.coordinator_count,
        shards: topology.shard_count,
        partitions: topology.partitioning.partition_count(),
        replicas: topology.replica_count,
        tuning: session
            .client
            .cluster()
            .config
            .tuning
            .iter_settings()
            .collect(),
        node_arguments: node_arguments
            .map(|argument| argument.display().to_string())
            .collect(),
        startup_ms: session.startup_time.map(convert_to_ms),
    }
}

/// Returns the path of each block by its height, counted from its scheduled time.
fn collect_paths(measurement: &Measurement) -> BTreeMap<u64, CriticalPath> {
    let mut paths = BTreeMap::<_, CriticalPath>::new();
    for (node, record, event, offset_ms) in measurement.iter_events() {
        if offset_ms <= convert_to_ms(record.get_latency()) {
            let path = paths.entry(record.get_height()).or_default();
            path.add_event(node, event.stage, offset_ms);
        }
    }
    paths
}

fn summarize_stages(blocks: &[BlockFigures]) -> Vec<StageFigures> {
    let mut ranges = BTreeMap::<Stage, Vec<&BlockStage>>::new();
    for range in blocks.iter().flat_map(|block| &block.stages) {
        ranges.entry(range.stage).or_default().push(range);
    }
    let summarize = |(stage, ranges): (Stage, Vec<&BlockStage>)| {
        let mut counts = BTreeMap::<&str, usize>::new();
        for range in &ranges {
            *counts.entry(&range.last_node).or_default() += 1;
        }
        let (node, count) = counts.into_iter().max_by_key(|it| it.1).unwrap_or_default();
        StageFigures {
            stage,
            first_node_ms: Distribution::new(ranges.iter().map(|it| it.first_node_ms.into())),
            last_node_ms: Distribution::new(ranges.iter().map(|it| it.last_node_ms.into())),
            usual_last_node: node.to_owned(),
            usual_last_node_percent: 100 * count / ranges.len(),
        }
    };
    ranges.into_iter().map(summarize).collect()
}

fn summarize_nodes(measurement: &Measurement) -> Vec<NodeFigures> {
    let duration_s = measure_duration_s(&measurement.records);
    let summarize = |(node, history): (&NodeId, &NodeHistory)| {
        let get_gbit_s = |name| history.sum_counter(name) as f64 * 8e-9 / duration_s;
        NodeFigures {
            node: node.to_string(),
            cpu_cores: history.cpu_time_us as f64 / 1e6 / duration_s,
            sent_gbit_s: get_gbit_s("transport_sent_bytes"),
            received_gbit_s: get_gbit_s("transport_received_bytes"),
        }
    };
    measurement.nodes.iter().map(summarize).collect()
}

fn summarize_roles(measurement: &Measurement) -> BTreeMap<&'static str, RoleFigures> {
    let duration_us = measure_duration_s(&measurement.records) * 1e6;
    let transaction_count = count_transactions(&measurement.records).max(1.0);
    let mut roles = BTreeMap::<_, RoleFigures>::new();
    for (&node, history) in &measurement.nodes {
        let role = roles.entry(get_role(node)).or_default();
        role.node_count += 1;
        role.cpu_cores += history.cpu_time_us as f64 / duration_us;
        role.cpu_us_per_transaction += history.cpu_time_us as f64 / transaction_count;
        role.initial_resident_bytes += history.resident_bytes.first().unwrap_or(&0);
        role.resident_bytes += history.resident_bytes.last().unwrap_or(&0);
        role.peak_resident_bytes += history.peak_resident_bytes;
        role.record_count += history.get_gauge("record_count");
    }
    for role in roles.values_mut().filter(|role| role.record_count > 0) {
        role.bytes_per_key = Some(role.resident_bytes as f64 / role.record_count as f64);
        role.peak_bytes_per_key = Some(role.peak_resident_bytes as f64 / role.record_count as f64);
    }
    roles
}

fn summarize_shard((node, history): (&NodeId, &NodeHistory)) -> Option<ShardFigures> {
    matches!(node, NodeId::Shard(_)).then(|| ShardFigures {
        node: node.to_string(),
        signature_backend: history.find_label("signature_backend", "backend").cloned(),
        prefetched_keys: history.sum_counter("prefetched_keys"),
        verified_transactions: history.sum_counter("verified_transactions"),
        executed_transactions: history.sum_counter("executed_transactions"),
        dependency_messages_sent: history.sum_counter("dependency_messages_sent"),
        dependency_messages_received: history.sum_counter("dependency_messages_received"),
    })
}

fn summarize_traffic(counters: &BTreeMap<String, u64>) -> Traffic {
    let get_counter = |name| counters.get(name).copied().unwrap_or(0);
    Traffic {
        messages: get_counter("link_messages"),
        message_bytes: get_counter("link_message_bytes"),
        resends: get_counter("link_resends"),
        resend_bytes: get_counter("link_resend_bytes"),
        probes: get_counter("link_probes"),
        read_hedges: get_counter("read_hedges"),
        attempt_retries: get_counter("attempt_retries"),
        injected_tail_delays: get_counter("transport_injected_tail_delays"),
    }
}

impl Report {
    /// `measurement` must hold more blocks than the warm-up.
    pub(crate) fn new(
        session: &Session,
        measurement: &Measurement,
        verified_block_count: usize,
    ) -> Self {
        let (records, nodes) = (&measurement.records, &measurement.nodes);
        let warmup_block_count = session.arguments.warmup_blocks as usize;
        let measured = &records[warmup_block_count..];
        let last_header = records[records.len() - 1].commit.result.header;
        let mut counters = BTreeMap::<String, u64>::new();
        let mut fenced_messages = BTreeMap::<String, BTreeMap<String, u64>>::new();
        for ((name, _), increase) in nodes.values().flat_map(|history| &history.counters) {
            *counters.entry(name.clone()).or_default() += increase;
        }
        for (verdict, age, count) in nodes.values().flat_map(NodeHistory::iter_fence_counts) {
            let ages = fenced_messages.entry(verdict.into()).or_default();
            *ages.entry(age.into()).or_default() += count;
        }
        let checkpoint_counts = (nodes.iter())
            .filter(|(node, _)| matches!(node, NodeId::State { .. }))
            .map(|(_, history)| history.sum_counter("checkpoints"));
        let paths = collect_paths(measurement);
        let list_stages = |height| {
            let steps = paths
                .get(&height)
                .into_iter()
                .flat_map(CriticalPath::list_steps);
            steps.map(BlockStage::from).collect()
        };
        let blocks = records.iter().map(|record| BlockFigures {
            height: record.get_height(),
            scheduled_ms: convert_to_ms(record.scheduled_at - measurement.started_at),
            latency_ms: convert_to_ms(record.get_latency()),
            send_count: record.commit.send_count,
            stages: list_stages(record.get_height()),
        });
        let blocks: Vec<_> = blocks.collect();
        let faults = measurement.faults.iter().map(|fault| FaultFigures {
            started_ms: convert_to_ms(fault.started_at - measurement.started_at),
            duration_ms: convert_to_ms(fault.duration),
            description: fault.description.clone(),
        });
        Self {
            chaos: None,
            stages: summarize_stages(&blocks[warmup_block_count..]),
            blocks,
            nodes: summarize_nodes(measurement),
            started_unix_ms: measurement.started_unix_time_us / 1000,
            faults: faults.collect(),
            traffic: summarize_traffic(&counters),
            counters,
            shards: nodes.iter().filter_map(summarize_shard).collect(),
            fenced_messages,
            roles: summarize_roles(measurement),
            setup: describe_setup(session),
            checkpoint_count: checkpoint_counts.min().unwrap_or(0),
            block_count: records.len(),
            warmup_block_count,
            preloaded_block_count: records
                .iter()
                .filter(|record| record.commit.is_preloaded)
                .count(),
            resubmitted_block_count: records
                .iter()
                .filter(|record| record.commit.send_count > 1)
                .count(),
            verified_block_count,
            committed_height: last_header.version.height,
            state_root: last_header.state_root,
            duration_s: measure_duration_s(measured),
            transactions_per_second: count_transactions(measured) / measure_duration_s(measured),
            latency_ms: Distribution::new(
                measured
                    .iter()
                    .map(|record| convert_to_ms(record.get_latency())),
            ),
            blocks_over_300_ms: measured
                .iter()
                .filter(|record| record.get_latency() > SLOT)
                .count(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let expected = Distribution {
            p50: 100.0,
            p90: 180.0,
            p99: 198.0,
            max: 200.0,
        };
        assert_eq!(Distribution::new((1..=200).rev().map(f64::from)), expected);
        assert_eq!(Distribution::new([1.0, 9.0]).p99, 9.0);
        assert_eq!(Distribution::new([]), Distribution::default());
    }
}
