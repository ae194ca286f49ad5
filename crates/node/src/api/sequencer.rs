//! Height order for the blocks that several streams submit in turn.
//!
//! The machine checks every height and parent itself, so a wrong guess here only costs a resubmission.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use kiroa_api::{encode_status, proto};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{ApiError, Request, Response};
use kiroa_types::limits::MAX_LIVE_BYTES;
use tokio::{sync::watch, time::timeout};
use tonic::Status;

use super::{
    Service,
    coordinator::{MAX_STREAM_BLOCKS, PendingResult, convert_answer},
    report_stop,
    upload::Received,
};

/// A waiting block rereads the committed height this often, for commits that no stream reports.
const STATUS_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Progress {
    /// The last height that went to the machine and is not known to have failed.
    submitted_height: u64,
    committed_height: u64,
    /// The bytes of each uncommitted block that went to the machine. They are at most
    /// `MAX_STREAM_BLOCKS` above `committed_height`.
    byte_counts: BTreeMap<u64, usize>,
}

impl Progress {
    /// A block also waits while the machine would refuse it as `Busy`. Its sender would learn of
    /// that only after all earlier blocks had committed, with the pipeline empty.
    fn is_due(&self, height: u64, byte_count: usize) -> bool {
        let earlier_bytes = || {
            self.byte_counts
                .range(..height)
                .map(|(_, count)| count)
                .sum::<usize>()
        };
        height.saturating_sub(1) <= self.submitted_height.max(self.committed_height)
            && height.saturating_sub(MAX_STREAM_BLOCKS as u64) <= self.committed_height
            && earlier_bytes() <= MAX_LIVE_BYTES.saturating_sub(byte_count)
    }
}

/// What the interleaved streams of one coordinator share.
#[derive(Default)]
pub(crate) struct Sequencer(watch::Sender<Progress>);

impl Sequencer {
    fn record_commit(&self, height: u64) {
        self.0.send_if_modified(|progress| {
            let is_new = height > progress.committed_height;
            progress.committed_height = progress.committed_height.max(height);
            (progress.byte_counts).retain(|&pending_height, _| pending_height > height);
            is_new
        });
    }

    fn record_submission(&self, height: u64, byte_count: usize) {
        self.0.send_modify(|progress| {
            progress.submitted_height = progress.submitted_height.max(height);
            (progress.byte_counts)
                .extend((height > progress.committed_height).then_some((height, byte_count)));
        });
    }

    /// Makes the blocks above `height` wait until it is submitted again.
    fn record_failure(&self, height: u64) {
        let last_height = height.saturating_sub(1);
        (self.0).send_modify(|it| it.submitted_height = it.submitted_height.min(last_height));
    }
}

impl Service<Coordinator> {
    /// Returns whether the block is due, and false if its predecessor is lost.
    async fn wait_for_turn(
        &self,
        (height, byte_count): (u64, usize),
        acknowledged_height: u64,
    ) -> Result<bool, Status> {
        let sequencer = &self.driver.resources.sequencer;
        let mut progress = sequencer.0.subscribe();
        let is_due = |progress: &Progress| progress.is_due(height, byte_count);
        while (timeout(STATUS_INTERVAL, progress.wait_for(is_due)).await).is_err() {
            let answer = self.driver.send_request(Request::GetStatus, None).await;
            match answer.map_err(report_stop)? {
                Ok(Response::Status(status)) if status.is_active => {
                    let committed_height = status.committed.version.height;
                    sequencer.record_commit(committed_height);
                    // The machine confirms its epoch, and answers `BehindClient`.
                    if acknowledged_height > committed_height {
                        return Ok(false);
                    }
                    // After a final refusal such as `Halted`, the predecessor never arrives.
                    let refusal = status.problem.filter(|problem| !problem.is_retryable());
                    if let Some(refusal) = refusal.filter(|_| height > committed_height) {
                        return Err(encode_status(refusal));
                    }
                }
                Ok(Response::Status(status)) => {
                    return Err(encode_status(status.problem.unwrap_or(ApiError::NotActive)));
                }
                _ => return Err(encode_status(ApiError::NotActive)),
            }
        }
        Ok(true)
    }

    /// Returns once the block has gone to the machine, after its predecessor.
    pub(super) async fn submit_interleaved(
        &self,
        received: Received<proto::SubmitRequest>,
        stream: u64,
    ) -> PendingResult {
        let (block, acknowledged_height) = (received.block, received.message.acknowledged_height);
        let (height, byte_count) = (block.context.height, block.count_bytes());
        if block.parent_lineage.is_none() {
            return Err(encode_status(ApiError::InvalidRequest(format!(
                "block {height} has `is_interleaved` but no `parent_lineage`, so it could follow a rival of its parent"
            ))));
        }
        let turn = self.wait_for_turn((height, byte_count), acknowledged_height);
        // After the request timeout, the client submits the block again.
        let is_due = (timeout(self.limits.timeout, turn).await)
            .map_err(|_| encode_status(ApiError::Timeout))??;
        let resources = self.driver.resources.clone();
        resources.telemetry.record_submission(height);
        let request = Request::Submit {
            block,
            acknowledged_height,
            stream: Some(stream),
        };
        let answer = self.send_command(request, received.byte_count).await?;
        if is_due {
            (resources.sequencer).record_submission(height, byte_count);
        }
        let result = async move {
            let answer = answer.await.map_err(report_stop)?;
            match answer {
                Ok(_) => resources.sequencer.record_commit(height),
                Err(ApiError::HeightGap {
                    expected_height, ..
                }) => resources.sequencer.record_failure(expected_height),
                Err(_) => resources.sequencer.record_failure(height),
            }
            convert_answer(answer)
        };
        Ok(result.boxed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_above_the_byte_limit_waits_for_a_commit_but_a_resubmission_does_not() {
        let (sequencer, byte_count) = (Sequencer::default(), MAX_LIVE_BYTES / 4);
        let is_due = |height| sequencer.0.borrow().is_due(height, byte_count);
        for height in 1..=4 {
            assert!(is_due(height));
            sequencer.record_submission(height, byte_count);
        }
        assert_eq!([2, 4, 5].map(is_due), [true, true, false]);
        sequencer.record_commit(1);
        assert_eq!([5, 6].map(is_due), [true, false]);
    }
}
