//! Periodic sampling of a cluster.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use futures::future::join_all;
use kiroa_client::{Client, ClusterStatus};
use kiroa_harness::NodeHistory;
use kiroa_protocol::Stage;
use kiroa_types::NodeId;
use tokio::{
    sync::watch,
    time::{Instant, MissedTickBehavior},
};

/// Number of recent blocks whose latency is kept.
const MAX_LATENCY_COUNT: usize = 512;
/// Rates are averages over this many refreshes. One second holds 3 or 4 blocks of a 300 ms
/// schedule, so a rate over one refresh would jump by a third.
const RATE_INTERVAL_COUNT: usize = 6;

/// What one node did between two answers.
#[derive(Debug)]
pub(super) struct NodeInterval {
    pub(super) history: NodeHistory,
    /// `None` on the first answer, which has no predecessor.
    pub(super) duration: Option<Duration>,
}

/// The recent intervals of one node, oldest first. It is empty while the node does not answer.
#[derive(Debug, Default)]
pub(super) struct NodeWindow(VecDeque<NodeInterval>);

impl NodeWindow {
    pub(super) fn get_latest(&self) -> Option<&NodeHistory> {
        self.0.back().map(|interval| &interval.history)
    }

    /// Converts the increase in each interval to a rate per second.
    pub(super) fn compute_rate(&self, get_increase: impl Fn(&NodeHistory) -> u64) -> f64 {
        let (mut increase, mut total_duration) = (0, Duration::ZERO);
        for interval in &self.0 {
            if let Some(duration) = interval.duration {
                increase += get_increase(&interval.history);
                total_duration += duration;
            }
        }
        increase as f64 / total_duration.as_secs_f64().max(f64::EPSILON)
    }

    pub(super) fn compute_counter_rate(&self, name: &str) -> f64 {
        self.compute_rate(|history| history.sum_counter(name))
    }
}

/// The latest figures.
#[derive(Debug, Default)]
pub(crate) struct Overview {
    /// The answering coordinator with its status, or the reason that none answers.
    pub(crate) status: Option<Result<(u16, ClusterStatus), String>>,
    pub(super) nodes: BTreeMap<NodeId, NodeWindow>,
    /// Microseconds from `received` to `committed` on the coordinator, oldest first.
    pub(crate) latencies_us: VecDeque<u64>,
    /// When a coordinator received each uncommitted height.
    received_times_us: BTreeMap<u64, u64>,
}

impl Overview {
    /// `interval` is `None` if the node did not answer.
    pub(super) fn add_interval(&mut self, node: NodeId, interval: Option<NodeInterval>) {
        for event in interval
            .iter()
            .flat_map(|interval| &interval.history.events)
        {
            if event.stage == Stage::Received {
                self.received_times_us
                    .entry(event.height)
                    .or_insert(event.unix_time_us);
            } else if event.stage == Stage::Committed {
                let received_us = self.received_times_us.get(&event.height);
                let latency_us = received_us.map(|&time| event.unix_time_us.saturating_sub(time));
                self.latencies_us.extend(latency_us);
                self.received_times_us
                    .retain(|&height, _| height > event.height);
            }
        }
        let excess_count = self.latencies_us.len().saturating_sub(MAX_LATENCY_COUNT);
        self.latencies_us.drain(..excess_count);
        let window = &mut self.nodes.entry(node).or_default().0;
        let retained_count = interval.as_ref().map_or(0, |_| RATE_INTERVAL_COUNT - 1);
        window.drain(..window.len().saturating_sub(retained_count));
        window.extend(interval);
    }
}

fn create_timer(refresh: Duration) -> tokio::time::Interval {
    let mut timer = tokio::time::interval(refresh);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    timer
}

async fn watch_node(
    client: &Client,
    node: NodeId,
    refresh: Duration,
    overview: &watch::Sender<Overview>,
) {
    let (mut timer, mut history) = (create_timer(refresh), NodeHistory::default());
    let mut answered_at = None;
    loop {
        timer.tick().await;
        let interval = history.poll_node(client, node).await.then(|| NodeInterval {
            history: history.take_interval(),
            duration: answered_at
                .replace(Instant::now())
                .map(|time| time.elapsed()),
        });
        overview.send_modify(|overview| overview.add_interval(node, interval));
    }
}

/// Keeps `overview` current. Each node is polled on its own, so a paused one delays no other.
pub(crate) async fn watch_cluster(
    client: Client,
    refresh: Duration,
    overview: watch::Sender<Overview>,
) {
    let node_loops = async {
        loop {
            let nodes = client.get_config().list_nodes();
            overview.send_modify(|overview| overview.nodes.retain(|node, _| nodes.contains(node)));
            let watch_one = |&node| watch_node(&client, node, refresh, &overview);
            let wait_for_change = async {
                while client.get_config().list_nodes() == nodes {
                    tokio::time::sleep(refresh).await;
                }
            };
            tokio::select! {
                _ = join_all(nodes.iter().map(watch_one)) => {}
                () = wait_for_change => {}
            }
        }
    };
    let status_loop = async {
        let mut timer = create_timer(refresh);
        loop {
            timer.tick().await;
            let status = client
                .discover_status()
                .await
                .map_err(|error| error.to_string());
            overview.send_modify(|overview| overview.status = Some(status));
        }
    };
    tokio::join!(node_loops, status_loop);
}
