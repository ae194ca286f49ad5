//! Periodic sampling of a cluster.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use futures::future::join_all;
use kiroa_client::{Client, ClusterStatus};
use kiroa_protocol::Stage;
use kiroa_types::NodeId;
use tokio::{
    sync::watch,
    time::{Instant, MissedTickBehavior},
};

use crate::harness::NodeHistory;

/// Number of recent blocks whose latency is kept.
const MAX_LATENCY_COUNT: usize = 512;

/// What one node did between its last two answers.
#[derive(Debug)]
pub(crate) struct NodeInterval {
    pub(crate) history: NodeHistory,
    /// `None` on the first answer, which has no predecessor.
    duration: Option<Duration>,
}

impl NodeInterval {
    /// Converts an increase during the interval to a rate per second.
    pub(crate) fn compute_rate(&self, increase: u64) -> f64 {
        self.duration
            .map_or(0.0, |duration| increase as f64 / duration.as_secs_f64())
    }

    pub(crate) fn get_counter_rate(&self, name: &str) -> f64 {
        self.compute_rate(self.history.sum_counter(name))
    }
}

/// The latest figures.
#[derive(Debug, Default)]
pub(crate) struct Overview {
    /// The answering coordinator with its status, or the reason that none answers.
    pub(crate) status: Option<Result<(u16, ClusterStatus), String>>,
    /// `None` for a node that does not answer.
    pub(crate) nodes: BTreeMap<NodeId, Option<NodeInterval>>,
    /// Microseconds from `received` to `committed` on the coordinator, oldest first.
    pub(crate) latencies_us: VecDeque<u64>,
    /// When a coordinator received each uncommitted height.
    received_times_us: BTreeMap<u64, u64>,
}

impl Overview {
    fn add_interval(&mut self, node: NodeId, interval: Option<NodeInterval>) {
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
        self.nodes.insert(node, interval);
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
    let nodes = client.topology().list_nodes();
    let node_loops = join_all(nodes.map(|node| watch_node(&client, node, refresh, &overview)));
    let status_loop = async {
        let mut timer = create_timer(refresh);
        loop {
            timer.tick().await;
            let status = client.get_status().await.map_err(|error| error.to_string());
            overview.send_modify(|overview| overview.status = Some(status));
        }
    };
    tokio::join!(node_loops, status_loop);
}
