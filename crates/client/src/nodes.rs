//! Calls to one named node. They are not retried.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kiroa_api::{
    MAX_MESSAGE_BYTES,
    proto::{
        self, admin_client::AdminClient, diagnostics_client::DiagnosticsClient,
        state_client::StateClient,
    },
};
use kiroa_protocol::api::{ApiError, ClusterStatus};
use kiroa_types::{NodeId, StateVersion, SubtreeRoot};
use tonic::{Response, Status};

use crate::{Client, ClientError, client::Connection, error::parse_response};

/// Timeout of calls that a node answers from memory.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Awaits `call` to `node` for at most `timeout`.
pub(crate) async fn call_node<T>(
    node: NodeId,
    timeout: Duration,
    call: impl Future<Output = Result<Response<T>, Status>>,
) -> Result<T, ClientError> {
    let describe_timeout = |_| Status::deadline_exceeded(format!("no answer within {timeout:?}"));
    let result = tokio::time::timeout(timeout, call).await;
    match result.map_err(describe_timeout).flatten() {
        Ok(response) => Ok(response.into_inner()),
        Err(status) => Err(ClientError::from_status(node, &status)),
    }
}

impl Client {
    /// Returns the status that coordinator `index` reports, whether or not it is active.
    pub async fn get_coordinator_status(&self, index: u16) -> Result<ClusterStatus, ClientError> {
        self.poll_status(index, Connection::Control).await
    }

    pub(crate) async fn poll_status(
        &self,
        index: u16,
        connection: Connection,
    ) -> Result<ClusterStatus, ClientError> {
        self.wait_for_lookup(NodeId::Coordinator(index)).await;
        let mut coordinator = self.connect_coordinator(index, connection)?;
        let call = coordinator.get_status(proto::GetStatusRequest {});
        parse_response(call_node(NodeId::Coordinator(index), CALL_TIMEOUT, call).await?)
    }

    /// Asks every coordinator once. Returns the index and status of the first that can take
    /// blocks, or else of the most informative one that answers.
    pub async fn get_status(&self) -> Result<(u16, ClusterStatus), ClientError> {
        let mut calls: FuturesUnordered<_> = (self.list_coordinators().into_iter())
            .map(|index| async move { Ok((index, self.get_coordinator_status(index).await?)) })
            .collect();
        let mut answers: Vec<Result<(u16, ClusterStatus), ClientError>> = Vec::new();
        while let Some(answer) = calls.next().await {
            if matches!(&answer, Ok((_, status)) if status.is_active && status.problem.is_none()) {
                return answer;
            }
            answers.push(answer);
        }
        let best = answers.into_iter().max_by_key(|answer| {
            let (_, status) = answer.as_ref().ok()?;
            let has_cause = status.problem != Some(ApiError::NotActive);
            Some((status.is_active, has_cause, status.epoch))
        });
        best.unwrap_or(Err(ApiError::NotActive.into()))
    }

    /// Returns the metrics and resource usage of `node`, and its trace events from `trace_index`.
    pub async fn get_diagnostics(
        &self,
        node: NodeId,
        trace_index: Option<u64>,
    ) -> Result<proto::NodeDiagnostics, ClientError> {
        self.wait_for_lookup(node).await;
        let mut service = DiagnosticsClient::new(self.get_channel(node)?)
            .max_decoding_message_size(MAX_MESSAGE_BYTES);
        let call = service.get_diagnostics(proto::GetDiagnosticsRequest { trace_index });
        call_node(node, CALL_TIMEOUT, call).await
    }

    /// Makes `node` discard all frames from `inbound_peers` and to `outbound_peers`, replacing
    /// the previous sets.
    pub async fn block_peers(
        &self,
        node: NodeId,
        inbound_peers: &[NodeId],
        outbound_peers: &[NodeId],
    ) -> Result<(), ClientError> {
        let format_names = |peers: &[NodeId]| peers.iter().map(NodeId::to_string).collect();
        self.wait_for_lookup(node).await;
        let mut service = AdminClient::new(self.get_channel(node)?);
        let call = service.set_faults(proto::SetFaultsRequest {
            blocked_inbound_peers: format_names(inbound_peers),
            blocked_outbound_peers: format_names(outbound_peers),
        });
        call_node(node, CALL_TIMEOUT, call).await.map(drop)
    }

    /// Returns the subtree root that the state node `node` holds at a retained `height`.
    pub async fn get_subtree_root(
        &self,
        node: NodeId,
        height: u64,
    ) -> Result<(StateVersion, SubtreeRoot), ClientError> {
        let mut service = StateClient::new(self.connect_node(node, Connection::Default)?);
        let call = service.get_subtree_root(proto::GetSubtreeRootRequest { height });
        let response = call_node(node, self.shared.options.timeout, call).await?;
        let version = parse_response::<proto::StateVersion, _>(response.version)?;
        Ok((
            version,
            parse_response::<proto::SubtreeRoot, _>(response.root)?,
        ))
    }

    /// Sends an encoded snapshot request to the state node `node` and returns the encoded piece.
    pub async fn get_snapshot_piece(
        &self,
        node: NodeId,
        request: proto::GetSnapshotPieceRequest,
    ) -> Result<bytes::Bytes, ClientError> {
        let mut service = StateClient::new(self.connect_node(node, Connection::Bulk(0))?)
            .max_decoding_message_size(kiroa_types::limits::MAX_OUTPUT_BYTES);
        let call = service.get_snapshot_piece(request);
        let response = call_node(node, self.shared.options.timeout, call).await?;
        Ok(response.payload)
    }
}
