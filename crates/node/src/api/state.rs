//! The service of a state node.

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
