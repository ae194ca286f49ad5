//! The calls that carry a run: directly, again on the other connection, and through the coordinator.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{OptionFuture, try_join},
    stream::FuturesUnordered,
};
use kiroa_api::proto;
use kiroa_protocol::BlockRun;
use kiroa_types::{Hash, NodeId, Run, encode_batch};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    OpenUpload, Sender,
    tracker::{Escalation, Probe, Upload},
};
use crate::{ClientError, client::Connection, nodes::call_node, request_body::upload_run};

/// The bytes of one block that are uploaded at once. They occupy enough connections to fill the
/// client's link, and more would only delay the first runs, on which the shards can start.
const MAX_CONCURRENT_BYTES: usize = 16 << 20;
/// Large enough to open the congestion window, and to take 20 ms at 50 Mbit/s.
const PROBE_BYTES: usize = 128 << 10;
/// A probe fails after this long without progress.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns a run of a committed height, which no node keeps.
fn create_probe_request() -> proto::UploadRunRequest {
    let run = Run::from_batch(encode_batch(&[vec![0; PROBE_BYTES]]).into());
    let run = run.expect("the batch is valid");
    BlockRun { height: 0, run }.into()
}

/// A run that is due on a shard.
pub(super) struct QueuedRun {
    pub(super) shard: u16,
    pub(super) digest: Hash,
    pub(super) run: BlockRun,
}

impl QueuedRun {
    fn get_size(&self) -> (u16, usize) {
        (self.shard, self.run.run.count_bytes())
    }
}

/// Returns how many of the leading `runs` are uploaded at once; at least one.
pub(super) fn count_concurrent_runs(runs: &[Run]) -> usize {
    let mut byte_count = 0;
    let has_room = |run: &&Run| {
        byte_count += run.count_bytes();
        byte_count <= MAX_CONCURRENT_BYTES
    };
    runs.iter().take_while(has_room).count().max(1)
}

/// The uploads of one block that are running.
pub(super) type UploadTasks = FuturesUnordered<JoinHandle<()>>;

impl Sender {
    fn record_open_uploads(&self, runs: &[QueuedRun], is_requested: bool) {
        let mut state = self.state.lock();
        for queued in runs {
            let upload = OpenUpload {
                height: queued.run.height,
                is_requested,
                is_on_time: true,
            };
            let key = (queued.shard, queued.digest);
            state.open_uploads.insert(key, upload);
        }
    }

    /// Uploads the first `runs` of one block at once.
    pub(super) fn start_uploads(
        self: &Arc<Self>,
        runs: Vec<QueuedRun>,
        is_requested: bool,
    ) -> UploadTasks {
        self.record_open_uploads(&runs, is_requested);
        let (now, sizes) = (
            self.origin.elapsed(),
            Vec::from_iter(runs.iter().map(QueuedRun::get_size)),
        );
        let uploads = self.state.lock().tracker.start_uploads(now, &sizes);
        let deliver = |(upload, queued)| tokio::spawn(self.clone().deliver_run(upload, queued));
        uploads.into_iter().zip(runs).map(deliver).collect()
    }

    /// Starts the next of `runs` whenever any of `tasks` ends, so a late upload delays no other.
    pub(super) fn queue_uploads(self: &Arc<Self>, mut tasks: UploadTasks, runs: Vec<QueuedRun>) {
        self.record_open_uploads(&runs, false);
        let sender = self.clone();
        tokio::spawn(async move {
            for queued in runs {
                tasks.next().await;
                let (now, size) = (sender.origin.elapsed(), queued.get_size());
                let upload = sender
                    .state
                    .lock()
                    .tracker
                    .add_uploads(now, &[size])
                    .remove(0);
                tasks.push(tokio::spawn(sender.clone().deliver_run(upload, queued)));
            }
        });
    }

    async fn send_directly(
        &self,
        shard: u16,
        connection_index: u8,
        request: &proto::UploadRunRequest,
    ) -> Result<(), ClientError> {
        let (node, timeout) = (NodeId::Shard(shard), self.client.shared.options.timeout);
        let channel = (self.client).connect_node(node, Connection::Bulk(connection_index))?;
        (call_node(node, timeout, upload_run(channel, request.clone())).await).map(drop)
    }

    async fn send_through_coordinator(
        &self,
        shard: u16,
        run: proto::UploadRunRequest,
    ) -> Result<(), ClientError> {
        // A new leader requests the runs that it lacks.
        let mut leaders = self.client.shared.leader.subscribe();
        let Some(leader) = *leaders.borrow() else {
            return Ok(());
        };
        let mut coordinator = self
            .client
            .connect_coordinator(leader.index, Connection::Bulk(1))?;
        let call = coordinator.forward_run(proto::ForwardRunRequest {
            shard: shard.into(),
            run: Some(run),
        });
        let timeout = self.client.shared.options.timeout;
        tokio::select! {
            result = call_node(NodeId::Coordinator(leader.index), timeout, call) => result.map(drop),
            // A call to a paused predecessor would keep the run in the window until its timeout.
            _ = leaders.wait_for(|it| it.is_some_and(|it| it != leader)) => Ok(()),
        }
    }

    async fn deliver_run(self: Arc<Self>, mut upload: Upload, queued: QueuedRun) {
        let (height, digest) = (queued.run.height, queued.digest);
        let mut request = proto::UploadRunRequest::from(queued.run);
        // The client's link bounds the time of an upload, unless the shards are on this machine.
        if self.client.is_remote(NodeId::Shard(upload.shard())) {
            let compress = move || {
                request.compress_content();
                request
            };
            request = (self.run_job(height, upload.byte_count(), compress)).await;
        }
        let is_acknowledged =
            upload.is_direct() && self.try_directly(&mut upload, digest, &request).await;
        let (shard, byte_count, now) = (upload.shard(), upload.byte_count(), self.origin.elapsed());
        if (self.state.lock().tracker).finish_upload(now, upload, is_acknowledged) {
            self.deadlines_changed.notify_waiters();
        }
        if !is_acknowledged {
            self.set_on_time((shard, digest), false);
            self.progress.notify_waiters();
            self.relay_run(shard, (height, digest), request).await;
            self.state.lock().tracker.finish_relay(byte_count);
        }
        self.state.lock().open_uploads.remove(&(shard, digest));
        self.progress.notify_waiters();
    }

    /// Sends a run through the coordinator, unless `height` commits first. The coordinator requests
    /// a late run for further shards, so only one copy at a time uses the client's link.
    async fn relay_run(
        &self,
        shard: u16,
        (height, digest): (u64, Hash),
        run: proto::UploadRunRequest,
    ) {
        while !self.state.lock().relayed_digests.insert(digest) {
            self.wait_until(|state| !state.relayed_digests.contains(&digest))
                .await;
        }
        tokio::select! {
            biased;
            () = self.wait_until(|_| self.client.get_acknowledged_height() >= height) => {}
            result = self.send_through_coordinator(shard, run) => if let Err(cause) = result {
                tracing::debug!(shard, %cause, "the coordinator did not take a run");
            }
        }
        self.state.lock().relayed_digests.remove(&digest);
    }

    fn set_on_time(&self, key: (u16, Hash), is_on_time: bool) {
        if let Some(upload) = self.state.lock().open_uploads.get_mut(&key)
            && std::mem::replace(&mut upload.is_on_time, is_on_time) != is_on_time
        {
            self.progress.notify_waiters();
        }
    }

    /// Returns whether the shard acknowledged the run before the tracker gave up on it.
    async fn try_directly(
        &self,
        upload: &mut Upload,
        digest: Hash,
        request: &proto::UploadRunRequest,
    ) -> bool {
        let (shard, first_index) = (upload.shard(), upload.connection_index());
        let send = async |index| (index, self.send_directly(shard, index, request).await);
        let mut calls = FuturesUnordered::from_iter([send(first_index)]);
        loop {
            let deadlines_changed = self.deadlines_changed.notified();
            let deadline = {
                let tracker = &mut self.state.lock().tracker;
                tracker.apply_sample(upload);
                tracker.compute_deadline(upload)
            };
            self.set_on_time((shard, digest), upload.is_on_time(self.origin.elapsed()));
            tokio::select! {
                biased;
                Some((index, result)) = calls.next() => {
                    if index != first_index && result.is_ok() {
                        self.state.lock().tracker.record_overtaken_upload(self.origin.elapsed());
                    }
                    return result.inspect_err(|cause| tracing::debug!(%cause, "an upload failed")).is_ok();
                }
                () = deadlines_changed => continue,
                () = sleep_until(self.origin + deadline) => {}
            }
            let now = self.origin.elapsed();
            let escalation = self.state.lock().tracker.escalate_upload(now, upload);
            tracing::debug!(shard, ?escalation, "an upload reached its deadline");
            match escalation {
                Escalation::Wait => {}
                Escalation::Repeat => calls.push(send(first_index ^ 1)),
                Escalation::GiveUp => return false,
            }
            self.progress.notify_waiters();
        }
    }

    /// Returns the time in which `shard` takes a run that it does not store, on both connections.
    async fn measure_link(&self, shard: u16) -> Option<Duration> {
        let (request, start) = (create_probe_request(), Instant::now());
        let send = |index| self.send_directly(shard, index, &request);
        let mut calls = pin!(try_join(send(0), send(1)));
        let mut deadline = start + PROBE_TIMEOUT;
        let result = loop {
            if let Ok(result) = timeout_at(deadline, &mut calls).await {
                break result;
            }
            deadline =
                self.origin + self.state.lock().tracker.get_delivery_time(shard) + PROBE_TIMEOUT;
            if deadline <= Instant::now() {
                tracing::debug!(shard, "a probe timed out");
                return None;
            }
        };
        (result.inspect_err(|cause| tracing::debug!(%cause, "a probe failed"))).ok()?;
        Some(start.elapsed())
    }

    pub(super) async fn probe_coordinator(self: Arc<Self>) {
        let leader = *self.client.shared.leader.borrow();
        let (request, start) = (create_probe_request(), Instant::now());
        let result = self.send_through_coordinator(0, request).await;
        // A call without a leader, or to a deposed one, ends without a transfer.
        let is_measured =
            result.is_ok() && leader.is_some() && leader == *self.client.shared.leader.borrow();
        let (now, latency) = (self.origin.elapsed(), is_measured.then(|| start.elapsed()));
        (self.state.lock().tracker).finish_coordinator_probe(now, PROBE_BYTES, latency);
        self.deadlines_changed.notify_waiters();
    }

    pub(super) async fn run_probe(self: Arc<Self>, probe: Probe) {
        let control = OptionFuture::from(probe.control.map(|shard| self.measure_link(shard)));
        let (latency, control_latency) = tokio::join!(self.measure_link(probe.shard), control);
        let (now, tracker) = (self.origin.elapsed(), &mut self.state.lock().tracker);
        tracker.finish_probe(now, probe.shard, latency, control_latency.flatten());
        self.progress.notify_waiters();
    }
}
