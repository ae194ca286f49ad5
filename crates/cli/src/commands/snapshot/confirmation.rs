//! The replicas whose committed blocks are known to belong to the exported history.

use std::{collections::BTreeMap, sync::Mutex};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use kiroa_client::{Client, ClientError};
use kiroa_storage::{TransferPiece, TransferRequest};
use kiroa_types::{NodeId, StateVersion};

use super::calls::request_piece;

/// Each with its committed height at the time of the confirmation.
#[derive(Default)]
pub(super) struct ConfirmedReplicas {
    heights: Mutex<BTreeMap<NodeId, u64>>,
    leader_version: Mutex<Option<StateVersion>>,
}

/// Returns the watermark of `node`, and its committed version at `first_height`.
async fn fetch_version(
    client: &Client,
    node: NodeId,
    first_height: u64,
) -> Result<(u64, Option<StateVersion>), ClientError> {
    match request_piece(client, node, TransferRequest::Headers { first_height }).await? {
        TransferPiece::Headers {
            committed_height,
            headers,
            ..
        } => Ok((
            committed_height,
            headers.first().map(|it| it.header.version),
        )),
        _ => Err(ClientError::InvalidResponse(format!(
            "{node} sent no headers"
        ))),
    }
}

impl ConfirmedReplicas {
    pub(super) fn add_replica(&self, node: NodeId, committed_height: u64) {
        self.heights.lock().unwrap().insert(node, committed_height);
    }

    /// Selects the history of the active coordinator, which has committed `version`.
    pub(super) fn follow_leader(&self, version: StateVersion) {
        self.heights.lock().unwrap().clear();
        *self.leader_version.lock().unwrap() = Some(version);
    }

    fn contains_replica(&self, node: NodeId) -> bool {
        self.heights.lock().unwrap().contains_key(&node)
    }

    /// Returns whether the active coordinator, a confirmed replica or a majority of the partition
    /// of `node` has committed its `version`.
    async fn is_committed(&self, client: &Client, node: NodeId, version: StateVersion) -> bool {
        let NodeId::State { partition, .. } = node else {
            return false;
        };
        if *self.leader_version.lock().unwrap() == Some(version) {
            return true;
        }
        let replica_count = client.topology().replica_count;
        let required_count = replica_count / 2;
        let mut others =
            Vec::from_iter((0..replica_count).map(|replica| NodeId::State { partition, replica }));
        let highest = (self.heights.lock().unwrap().iter())
            .map(|(&node, &height)| (height, node))
            .max();
        others.extend(
            highest
                .map(|(_, node)| node)
                .filter(|it| !others.contains(it)),
        );
        others.retain(|&other| other != node);
        let count_votes = async |other| match fetch_version(client, other, version.height).await {
            Ok((_, found)) if found != Some(version) => 0,
            Ok(_) if self.contains_replica(other) => required_count,
            Ok(_) => 1,
            Err(_) => 0,
        };
        let mut calls: FuturesUnordered<_> =
            (others.into_iter().map(|it| count_votes(it).boxed_local())).collect();
        let leader_call = client
            .get_result(version.height)
            .map(|result| match result {
                Ok(result) if result.header.version == version => required_count,
                _ => 0,
            });
        calls.push(leader_call.boxed_local());
        let mut vote_count = 0;
        while vote_count < required_count
            && let Some(count) = calls.next().await
        {
            vote_count += count;
        }
        vote_count >= required_count
    }

    /// Fails unless `node` is confirmed already, or can be confirmed now.
    pub(super) async fn confirm_replica(
        &self,
        client: &Client,
        node: NodeId,
    ) -> Result<(), ClientError> {
        if self.contains_replica(node) {
            return Ok(());
        }
        let (height, _) = fetch_version(client, node, u64::MAX).await?;
        if let (_, Some(version)) = fetch_version(client, node, height).await?
            && self.is_committed(client, node, version).await
        {
            self.add_replica(node, height);
            return Ok(());
        }
        Err(ClientError::InvalidResponse(format!(
            "no other node confirms the block that {node} has committed at height {height}"
        )))
    }
}
