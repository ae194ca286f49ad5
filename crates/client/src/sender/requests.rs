//! Uploads of the runs that the coordinator requests.
//!
//! The coordinator cannot tell a slow sender from a slow shard, and requests a late run for further
//! shards. A request therefore waits while the uploads that it would compete with are on time.
//! On a slow link it also waits for every upload of a lower block.

use std::sync::Arc;

use kiroa_protocol::{BlockRun, api::RunRequest};
use kiroa_types::Run;
use tokio::time::{Instant, sleep};

use super::{Sender, State, upload::QueuedRun};

/// A request that has waited gives the block this fraction of that time to execute without it.
const EXECUTION_TIME_RATIO: u32 = 8;

impl State {
    /// Returns `None` while the run is on its way to that shard, so a slow link carries it once.
    pub(super) fn find_requested_run(&self, request: &RunRequest) -> Option<Run> {
        let RunRequest {
            height,
            digest,
            shard,
            ..
        } = request;
        if self.open_uploads.contains_key(&(*shard, *digest)) {
            return None;
        }
        (self.blocks.range((*height, 0)..=(*height, usize::MAX)))
            .flat_map(|(_, block)| block.manifest.iter().zip(&block.runs))
            .find_map(|(entry, run)| (entry.descriptor.digest() == *digest).then(|| run.clone()))
    }

    fn is_request_deferred(&self, request: &RunRequest) -> bool {
        self.open_uploads.iter().any(|((_, digest), upload)| {
            let is_needed_first = !upload.is_requested && upload.height <= request.height;
            (upload.is_on_time && (is_needed_first || *digest == request.digest))
                || (upload.height < request.height && self.tracker.congestion.is_link_slow())
        })
    }

    fn is_request_listed(&self, request: &RunRequest) -> bool {
        (self.placement.as_ref()).is_some_and(|it| it.requested_runs.contains(request))
    }
}

impl Sender {
    /// Uploads the run of `request`, unless the coordinator withdraws that while it is deferred.
    pub(super) async fn serve_request(self: Arc<Self>, request: RunRequest) {
        loop {
            let started_at = Instant::now();
            let is_decided = |state: &State| {
                !state.is_request_deferred(&request) || !state.is_request_listed(&request)
            };
            if is_decided(&self.state.lock()) {
                break;
            }
            self.wait_until(is_decided).await;
            sleep(started_at.elapsed() / EXECUTION_TIME_RATIO).await;
        }
        let run = {
            let state = self.state.lock();
            (state.find_requested_run(&request)).filter(|_| state.is_request_listed(&request))
        };
        if let Some(run) = run {
            tracing::debug!(request.height, request.shard, "uploading a requested run");
            let height = request.height;
            let queued = QueuedRun {
                shard: request.shard,
                digest: request.digest,
                run: BlockRun { height, run },
            };
            drop(self.start_uploads(vec![queued], true));
        }
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;
    use crate::sender::OpenUpload;

    #[test]
    fn requested_run_waits_only_for_timely_uploads_that_its_block_needs() {
        let (digest, other_digest) = (Hash([1; 32]), Hash([2; 32]));
        let request = RunRequest {
            id: 1,
            height: 5,
            digest,
            shard: 1,
        };
        for (digest, height, is_requested, is_on_time, expected) in [
            (digest, 5, false, true, true),
            (digest, 5, true, true, true),
            (other_digest, 4, false, true, true),
            (digest, 5, false, false, false),
            (other_digest, 5, true, true, false),
            (other_digest, 6, false, true, false),
            (other_digest, 4, true, false, false),
        ] {
            let mut state = State::new(0);
            let upload = OpenUpload {
                height,
                is_requested,
                is_on_time,
            };
            state.open_uploads.insert((0, digest), upload);
            assert_eq!(state.is_request_deferred(&request), expected);
            (state.tracker.congestion).record_slow_upload(std::time::Duration::from_secs(1), 1);
            assert_eq!(state.is_request_deferred(&request), expected || height < 5);
        }
    }
}
