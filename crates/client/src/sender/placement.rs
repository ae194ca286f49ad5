//! Following the active coordinator's placement, and probing the shards that it lists.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiroa_api::proto;
use kiroa_protocol::{Backoff, api::Placement};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::Sender;
use crate::{ClientError, client::Connection, error::parse_response, leader::Leader};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Time between two checks for a due probe.
const PROBE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Time between two readings of the bytes that TCP has delivered.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

impl Sender {
    /// Runs until the client is dropped.
    pub(super) async fn follow_placement(self: Arc<Self>) {
        tokio::join!(
            self.follow_leaders(),
            self.probe_shards(),
            self.sample_transfers()
        );
    }

    /// Only requests search for a leader, so an idle client never causes an election.
    async fn follow_leaders(self: &Arc<Self>) {
        let mut leaders = self.client.shared.leader.subscribe();
        let mut backoff = Backoff::new(rand::random());
        let mut served = BTreeSet::new();
        loop {
            let leader = *leaders.borrow_and_update();
            let watch = async {
                let Some(leader) = leader else {
                    return std::future::pending().await;
                };
                let result = self.watch_placement(leader, &mut served).await;
                tracing::debug!(coordinator = leader.index, ?result, "the placements ended");
                sleep(backoff.compute_delay(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
            };
            tokio::select! {
                () = watch => backoff.advance(),
                _ = leaders.changed() => backoff.reset(),
            }
        }
    }

    async fn watch_placement(
        self: &Arc<Self>,
        leader: Leader,
        served: &mut BTreeSet<(u64, u64)>,
    ) -> Result<(), ClientError> {
        let mut coordinator = self
            .client
            .connect_coordinator(leader.index, Connection::Control)?;
        let convert_status = |status| leader.convert_status(&status);
        let call = coordinator.watch_placement(proto::WatchPlacementRequest {});
        let mut placements = call.await.map_err(convert_status)?.into_inner();
        while let Some(message) = placements.message().await.map_err(convert_status)? {
            *served = self.install_placement(parse_response(message)?, served);
        }
        Ok(())
    }

    /// Uploads the held runs whose requests are not in `served`, and returns the epoch and the
    /// identifier of every request of `placement`.
    fn install_placement(
        self: &Arc<Self>,
        placement: Placement,
        served: &BTreeSet<(u64, u64)>,
    ) -> BTreeSet<(u64, u64)> {
        let (requests, mut state) = (&placement.requested_runs, self.state.lock());
        for request in requests {
            let is_new = !served.contains(&(placement.epoch, request.id));
            if is_new && state.find_requested_run(request).is_some() {
                tokio::spawn(self.clone().serve_request(*request));
            }
        }
        let served = requests.iter().map(|it| (placement.epoch, it.id)).collect();
        state.tracker.update_shards(&placement.weights);
        state.placement = Some(placement);
        self.progress.notify_waiters();
        served
    }

    async fn sample_transfers(&self) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let byte_counts = self.client.take_delivered_bytes();
            (self.state.lock().tracker).record_sample(self.origin.elapsed(), byte_counts);
            self.deadlines_changed.notify_waiters();
        }
    }

    async fn probe_shards(self: &Arc<Self>) {
        let mut probes = JoinSet::new();
        loop {
            let is_warming_up = |state: &super::State| state.tracker.has_new_shard();
            timeout(PROBE_CHECK_INTERVAL, self.wait_until(is_warming_up))
                .await
                .ok();
            while probes.try_join_next().is_some() {}
            let due_probes = self.state.lock().tracker.take_probes(self.origin.elapsed());
            for probe in due_probes {
                probes.spawn(self.clone().run_probe(probe));
            }
            if (self.state.lock().tracker).take_coordinator_probe(self.origin.elapsed()) {
                probes.spawn(self.clone().probe_coordinator());
            }
        }
    }
}
