//! Collects a [`Survey`].

use std::time::{Duration, Instant};

use futures::future::join_all;
use kiroa_api::proto::{self, state_client::StateClient};
use kiroa_client::{Client, ClientError};
use kiroa_node::is_node_stopped;
use kiroa_protocol::VotingStatus;
use kiroa_state_service::{RecoveryRequest, ReplicaEvidence};
use kiroa_storage::{CommittedHeader, TransferPiece, TransferRequest};
use kiroa_types::{HistoryId, NodeId};
use serde::de::DeserializeOwned;

use super::procedure::is_elected;
use crate::{KnownVersion, RecoveryError, Survey, find_rollback_height};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Timeout of a request for evidence, which a replica answers from memory.
pub(super) const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica that was just started refuses connections like a stopped one. A survey waits this long
/// for every replica, and longer only for those that it needs.
const STARTUP_GRACE: Duration = Duration::from_secs(2);

fn decode_payload<T: DeserializeOwned>(node: NodeId, payload: &[u8]) -> Result<T, ClientError> {
    postcard::from_bytes(payload).map_err(|error| {
        ClientError::InvalidResponse(format!(
            "{error}; if {node} runs another version than this program, use that version"
        ))
    })
}

/// Sends `request` to the replica `node`, whichever history it runs.
pub(super) async fn send_recovery_request(
    client: &Client,
    node: NodeId,
    request: &RecoveryRequest,
    timeout: Duration,
) -> Result<ReplicaEvidence, ClientError> {
    let payload = postcard::to_stdvec(request).expect("a request has a known length");
    // It is read before the address, so a new generation never goes to an old address.
    let generation = client
        .get_config()
        .get_credential_record(&node.to_string())
        .generation;
    let mut service = StateClient::new(client.get_channel(node)?);
    let call = service.recover(proto::RecoverRequest {
        payload: payload.into(),
        generation,
    });
    match tokio::time::timeout(timeout, call).await {
        Ok(Ok(response)) => decode_payload(node, &response.get_ref().payload),
        Ok(Err(status)) => Err(ClientError::from_status(node, &status)),
        Err(_) => Err(ClientError::Timeout {
            timeout,
            last_cause: format!("{node} does not answer"),
        }),
    }
}

/// Requests a piece from `node`, which must be verified unless `is_unverified_accepted`.
pub(super) async fn request_piece(
    client: &Client,
    node: NodeId,
    request: TransferRequest,
    is_unverified_accepted: bool,
) -> Result<TransferPiece, ClientError> {
    let payload = postcard::to_stdvec(&request).expect("a request has a known length");
    let request = proto::GetSnapshotPieceRequest {
        payload: payload.into(),
        is_unverified_accepted,
    };
    decode_payload(node, &client.get_snapshot_piece(node, request).await?)
}

/// Returns the consecutive logged headers of `node` from `first_height` on; none after a failure.
pub(super) async fn fetch_headers(
    client: &Client,
    node: NodeId,
    first_height: u64,
) -> Vec<CommittedHeader> {
    match request_piece(
        client,
        node,
        TransferRequest::Headers { first_height },
        true,
    )
    .await
    {
        Ok(TransferPiece::Headers { headers, .. }) => headers,
        _ => Vec::new(),
    }
}

/// What a node has heard of the committed version.
enum Knowledge {
    Version(KnownVersion),
    OtherHistory(HistoryId),
    Stopped,
    Silent,
}

/// Reads gauges, because a coordinator defers its status until the replicas answer.
async fn request_known_version(client: &Client, node: NodeId) -> Result<Knowledge, ClientError> {
    let diagnostics = client.get_diagnostics(node, None).await?;
    let history_id = diagnostics.history_id.parse();
    let history_id =
        history_id.map_err(|error| ClientError::InvalidResponse(format!("{error}")))?;
    if history_id != client.history_id() {
        return Ok(Knowledge::OtherHistory(history_id));
    }
    Ok(Knowledge::Version(KnownVersion {
        height: diagnostics.sum_values("announced_height"),
        node,
        lineage_prefix: diagnostics.sum_values("announced_lineage"),
    }))
}

async fn inspect_node(client: &Client, node: NodeId) -> Knowledge {
    if let Ok(knowledge) = request_known_version(client, node).await {
        return knowledge;
    }
    match client.get_config().nodes.get(&node) {
        Some(address) if !is_node_stopped(address).await => Knowledge::Silent,
        _ => Knowledge::Stopped,
    }
}

/// Asks each node but `excluded_nodes` once.
async fn survey_nodes(client: &Client, excluded_nodes: &[NodeId]) -> Result<Survey, RecoveryError> {
    let config = client.get_config();
    let mut nodes = config.list_nodes();
    nodes.retain(|node| !excluded_nodes.contains(node));
    // The logs are read last, so that a block which commits meanwhile does not appear to be lost.
    let calls = nodes
        .iter()
        .map(async |&it| (it, inspect_node(client, it).await));
    let inspections = join_all(calls).await;
    nodes.retain(|node| matches!(node, NodeId::State { .. }));
    let calls = nodes.into_iter().map(async |node| {
        let request = RecoveryRequest::GetEvidence;
        let answer = send_recovery_request(client, node, &request, EVIDENCE_TIMEOUT).await;
        (node, answer)
    });
    let mut answers = Vec::new();
    for (node, answer) in join_all(calls).await {
        match answer {
            Ok(evidence) => answers.push((node, evidence)),
            Err(error) if error.is_permission_denied() => {
                return Err(RecoveryError::PermissionDenied(error));
            }
            Err(error) if !error.is_retryable() => return Err(error.into()),
            Err(_) => {}
        }
    }
    let mut survey = Survey::from_answers(client.history_id(), &config.list_members(), answers);
    for (node, knowledge) in inspections {
        match knowledge {
            Knowledge::Version(known) if known.height > 0 => survey.known_versions.push(known),
            Knowledge::OtherHistory(id) => drop(survey.other_histories.entry(node).or_insert(id)),
            Knowledge::Silent => survey.silent_nodes.push(node),
            Knowledge::Version(_) | Knowledge::Stopped => {}
        }
    }
    Ok(survey)
}

/// Returns the layout in which blocks commit, or the children's if only they have `exact_height`. During a
/// split it asks the replicas.
pub(super) async fn find_current_layout(client: &Client, exact_height: Option<u64>) -> u16 {
    let config = client.get_config();
    let layout = config.get_partition_id(0).layout;
    if config.parents.is_empty() {
        return layout;
    }
    // A client with the role `backup` may not ask for evidence.
    if let Ok((_, status)) = client.get_status().await
        && is_elected(&status)
    {
        return layout
            - u16::from(status.partitions.len() < config.count_partitions(layout).into());
    }
    let calls = config.list_state_nodes().into_iter().map(async |node| {
        let answer = send_recovery_request(
            client,
            node,
            &RecoveryRequest::GetEvidence,
            EVIDENCE_TIMEOUT,
        );
        Some((node, answer.await.ok()?))
    });
    let answers = join_all(calls).await.into_iter().flatten();
    let survey = Survey::from_answers(client.history_id(), &config.list_members(), answers);
    let survey = survey.select_layout(exact_height);
    layout - u16::from(survey.count_partitions() < config.count_partitions(layout))
}

/// Fetches the headers that `survey` needs beyond its evidence.
pub(super) async fn add_older_headers(client: &Client, survey: &mut Survey) {
    let Some((node, _)) = survey.find_highest_watermark() else {
        return;
    };
    for height in survey.list_missing_heights() {
        if !survey.older_headers.contains_key(&height) {
            let headers = fetch_headers(client, node, height).await;
            let entries = headers.iter().map(|it| (it.get_height(), it.header));
            survey.older_headers.extend(entries);
        }
    }
}

/// Returns the lowest height, `min_height` at least, that a replica can go back to from `log_height` with
/// the consecutive blocks that a repair has left before its log. Only a read shows whether one is intact.
pub(super) async fn find_salvaged_height(
    fetch_piece: impl AsyncFn(TransferRequest) -> Result<TransferPiece, ClientError>,
    log_height: u64,
    min_height: u64,
) -> u64 {
    let (mut lowest_height, mut checked_height) = (min_height, min_height);
    while checked_height < log_height {
        let request = TransferRequest::Blocks {
            first_height: checked_height + 1,
            last_height: log_height,
            should_hold_log: false,
        };
        let Ok(TransferPiece::Blocks {
            retained_height,
            blocks,
            ..
        }) = fetch_piece(request).await
        else {
            return log_height;
        };
        checked_height += blocks.len() as u64;
        if blocks.is_empty() {
            checked_height = retained_height.saturating_sub(1).max(checked_height + 1);
            lowest_height = checked_height;
        }
    }
    log_height.min(lowest_height)
}

/// Fills [`Survey::rollback_headers`] for the replicas that retain every block to undo.
pub(super) async fn add_rollback_headers(client: &Client, survey: &mut Survey) {
    // A replica of an earlier release has no rollback.
    let height = find_rollback_height(survey).filter(|_| client.get_config().protocol_version >= 7);
    let Some(height) = height else {
        return;
    };
    let watermarks = survey.iter_watermarks();
    let nodes = watermarks.filter_map(|(node, it)| (it.version.height > height).then_some(node));
    let calls = nodes.map(async |node| {
        let request = TransferRequest::Blocks {
            first_height: u64::MAX,
            last_height: 0,
            should_hold_log: false,
        };
        let fetch_piece = async |request| request_piece(client, node, request, true).await;
        let TransferPiece::Blocks {
            retained_height, ..
        } = fetch_piece(request).await.ok()?
        else {
            return None;
        };
        let committed = *fetch_headers(client, node, height).await.first()?;
        let log_height = retained_height.saturating_sub(1);
        (find_salvaged_height(fetch_piece, log_height, height).await <= height)
            .then_some((node, committed))
    });
    survey.rollback_headers = join_all(calls).await.into_iter().flatten().collect();
}

/// What a survey is for, which decides the replicas that it waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Needs a majority of each partition, and every replica that can be a voter of the new history.
    Recovery,
    /// Needs one replica of each partition with a state, and any that may have later blocks.
    Export,
}

/// Surveys a cluster whose replicas may be starting.
pub(super) struct Surveyor<'a> {
    pub(super) client: &'a Client,
    pub(super) excluded_nodes: &'a [NodeId],
    /// Limit on the wait for enough replicas. One that loads its disk may have later blocks than its
    /// peers, and a large state takes minutes, so that wait has no limit while the `purpose` needs it.
    pub(super) timeout: Duration,
    pub(super) purpose: Purpose,
}

impl Surveyor<'_> {
    /// Calls `report_wait` before each wait, with a replica that loads its disk if there is one.
    pub(super) async fn survey_cluster(
        &self,
        mut report_wait: impl FnMut(Option<NodeId>),
    ) -> Result<Survey, RecoveryError> {
        let start = Instant::now();
        loop {
            // A silent node prolongs a round, but the others have answered at its beginning.
            let elapsed = start.elapsed();
            let mut survey = survey_nodes(self.client, self.excluded_nodes).await?;
            let loading_node = survey.iter_all_replicas().find_map(|(node, evidence)| {
                (evidence.voting_status == VotingStatus::Loading).then_some(node)
            });
            let mut partitions = 0..survey.partitions().len() as u16;
            let is_complete = partitions.all(|it| self.has_enough_replicas(&survey, it, elapsed));
            let is_timed_out = start.elapsed() >= self.timeout;
            let is_finished = match loading_node {
                None => is_complete || is_timed_out,
                Some(_) => {
                    is_timed_out
                        && self.purpose == Purpose::Export
                        && survey.has_verified_knowledge()
                }
            };
            if is_finished {
                add_older_headers(self.client, &mut survey).await;
                return Ok(survey);
            }
            report_wait(loading_node);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn has_enough_replicas(&self, survey: &Survey, partition: u16, elapsed: Duration) -> bool {
        let answers = &survey.partitions()[usize::from(partition)];
        let members = self.client.get_config().list_members();
        let is_of_parents = members.parents.len() == survey.partitions().len();
        let targets = if is_of_parents {
            members.parents
        } else {
            members.targets
        };
        let mut voters = targets[usize::from(partition)].set.voters.clone();
        voters.retain(|&replica| {
            !self
                .excluded_nodes
                .contains(&NodeId::State { partition, replica })
        });
        let answer_count = voters.iter().filter(|it| answers.contains_key(it)).count();
        let has_state = answers.values().any(|it| !it.headers.is_empty());
        let lacks_majority = self.purpose == Purpose::Recovery && 2 * answer_count <= voters.len();
        answer_count == voters.len() || (elapsed >= STARTUP_GRACE && has_state && !lacks_majority)
    }
}
