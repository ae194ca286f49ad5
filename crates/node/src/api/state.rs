//! The service of a state node.

mod changes;

use kiroa_api::{
    encode_status,
    proto::{
        self,
        state_server::{State, StateServer},
    },
};
use kiroa_protocol::{ReadRefusal, api::ApiError};
use kiroa_state_service::{Replica, ReplicaRequest, ReplicaResponse};
use tonic::{Request, Response, Status, service::Routes};

use super::{Role, Service};

/// The time that a replica gets to hear from its peers after it has begun to dial them.
const PEER_CONNECTION_DELAY: std::time::Duration = std::time::Duration::from_millis(500);

impl Role for Replica {
    /// Every request is small, so the default size limit applies.
    fn add_service(routes: Routes, service: Service<Self>, _max_request_bytes: usize) -> Routes {
        routes.add_service(StateServer::new(service))
    }
}

fn convert_refusal(refusal: ReadRefusal) -> Status {
    match refusal {
        ReadRefusal::NotCaughtUp | ReadRefusal::Overloaded => {
            Status::unavailable(refusal.to_string())
        }
        ReadRefusal::VersionUnavailable | ReadRefusal::ForeignKey => {
            Status::out_of_range(refusal.to_string())
        }
    }
}

fn report_mismatch() -> Status {
    Status::internal("the replica's response does not match the request")
}

#[tonic::async_trait]
impl State for Service<Replica> {
    /// The payloads are a `TransferRequest` and a `TransferPiece` in the postcard encoding.
    async fn get_snapshot_piece(
        &self,
        request: Request<proto::GetSnapshotPieceRequest>,
    ) -> Result<Response<proto::GetSnapshotPieceResponse>, Status> {
        let request = postcard::from_bytes(&request.get_ref().payload).map_err(|error| {
            encode_status(ApiError::InvalidRequest(format!(
                "payload is not a transfer request: {error}"
            )))
        })?;
        let response = self
            .run_command(ReplicaRequest::Transfer(request), 0)
            .await?;
        let ReplicaResponse::Piece(piece) = response.map_err(convert_refusal)? else {
            return Err(report_mismatch());
        };
        let payload =
            postcard::to_stdvec(&piece).map_err(|error| Status::internal(error.to_string()))?;
        Ok(proto::GetSnapshotPieceResponse {
            payload: payload.into(),
        }
        .into())
    }

    /// The node keeps nothing for a subscriber, so a stalled one costs at most one response.
    async fn get_changes(
        &self,
        request: Request<proto::GetChangesRequest>,
    ) -> Result<Response<proto::GetChangesResponse>, Status> {
        self.read_changes(request.into_inner()).await
    }

    async fn get_disk_evidence(
        &self,
        request: Request<proto::GetDiskEvidenceRequest>,
    ) -> Result<Response<proto::DiskEvidence>, Status> {
        // A recovery may run without a coordinator, so behind NAT no peer would dial this replica.
        let transport = &self.driver.resources.transport;
        if !transport.is_address_confirmed()
            && let Some(generation) = request.get_ref().generation
            && transport.check_dialed_generation(generation).is_ok()
        {
            tokio::time::sleep(PEER_CONNECTION_DELAY).await;
        }
        let response = self.run_command(ReplicaRequest::GetEvidence, 0).await?;
        let ReplicaResponse::Evidence(evidence) = response.map_err(convert_refusal)? else {
            return Err(report_mismatch());
        };
        Ok(Response::new(proto::DiskEvidence {
            incarnation: evidence.incarnation,
            standing: proto::Standing::from(Some(evidence.voting_status)).into(),
            has_initial_disk: evidence.has_initial_disk,
            promised_epoch: evidence.promised_epoch,
            log_epoch: evidence.log_epoch,
            committed_height: evidence.committed_height,
            durable_height: evidence.durable_height,
            is_log_stalled: evidence.is_log_stalled,
            token_holders: evidence.token_holders.into_iter().map(u32::from).collect(),
            min_generations: evidence.min_generations,
            uninformed_peers: Vec::from_iter(evidence.uninformed_peers.into_iter().map(u32::from)),
            is_incomplete_copy: evidence.is_incomplete_copy,
            versions: evidence.versions.into_iter().map(Into::into).collect(),
        }))
    }

    async fn trust_disk(
        &self,
        request: Request<proto::TrustDiskRequest>,
    ) -> Result<Response<proto::TrustDiskResponse>, Status> {
        let incarnation = request.get_ref().incarnation;
        match self
            .run_command(ReplicaRequest::TrustDisk { incarnation }, 0)
            .await?
        {
            Ok(_) => Ok(Response::new(proto::TrustDiskResponse {})),
            Err(_) => Err(Status::failed_precondition(
                "the replica has restarted since it gave its evidence, or its state is a peer's copy",
            )),
        }
    }

    async fn recover(
        &self,
        _: Request<proto::RecoverRequest>,
    ) -> Result<Response<proto::RecoverResponse>, Status> {
        Err(Status::unimplemented("the replica cannot be recovered yet"))
    }

    async fn get_subtree_root(
        &self,
        request: Request<proto::GetSubtreeRootRequest>,
    ) -> Result<Response<proto::GetSubtreeRootResponse>, Status> {
        let height = Some(request.get_ref().height);
        let response = self.run_query(ReplicaRequest::GetRoot { height }).await?;
        let ReplicaResponse::Root(committed) = response.map_err(convert_refusal)? else {
            return Err(report_mismatch());
        };
        Ok(Response::new(proto::GetSubtreeRootResponse {
            version: Some(committed.header.version.into()),
            root: Some(committed.subtree_root.into()),
        }))
    }
}
