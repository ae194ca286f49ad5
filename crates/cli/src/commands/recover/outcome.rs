//! What the coordinators do with the quorums.

use std::time::{Duration, Instant};

use kiroa_client::Client;
use kiroa_protocol::api::ApiError;
use kiroa_types::NodeId;

/// An election that has not ended by then is catching up, or waits for nodes.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) const REFUSAL_ADVICE: &str = "start the missing replicas with their disks, or give those blocks up: stop all nodes, start them, and run this command again";

pub(super) enum Outcome {
    /// A coordinator leads, and has a majority of every partition.
    Accepted,
    /// A coordinator waits for silent nodes.
    Waiting,
    /// The disks lack a committed block.
    Refused(ApiError),
    /// No coordinator answers, or none has decided. Contains the cause.
    Undecided(String),
}

/// Waits for the decision of a coordinator. With `is_silence_accepted`, ends its wait for `silent_nodes`.
pub(super) async fn wait_for_outcome(
    client: &Client,
    silent_nodes: &[NodeId],
    is_silence_accepted: bool,
) -> Outcome {
    let deadline = Instant::now() + OUTCOME_TIMEOUT;
    loop {
        let Ok((index, status)) = client.get_status().await else {
            return Outcome::Undecided("no coordinator answers".into());
        };
        if (status.awaited_nodes.iter()).any(|node| silent_nodes.contains(node)) {
            if !is_silence_accepted {
                return Outcome::Waiting;
            }
            if let Err(error) = client.report_stopped(index, silent_nodes).await {
                tracing::warn!(%error, "cannot end the coordinator's wait");
            }
        }
        match status.problem {
            Some(problem @ (ApiError::StalePartition { .. } | ApiError::Divergence { .. })) => {
                return Outcome::Refused(problem);
            }
            Some(problem @ (ApiError::NotActive | ApiError::PartitionUnavailable { .. })) => {
                if Instant::now() >= deadline {
                    return Outcome::Undecided(problem.to_string());
                }
            }
            _ => return Outcome::Accepted,
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
