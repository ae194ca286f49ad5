//! The service of a state node.

mod changes;

use bytes::Bytes;
use kiroa_api::{
    encode_status,
    proto::{
        self,
        state_server::{State, StateServer},
    },
};
use kiroa_config::ClientRole;
use kiroa_protocol::{ReadRefusal, api::ApiError};
use kiroa_state_service::{RecoveryRequest, Replica, ReplicaRequest, ReplicaResponse};
use serde::{Serialize, de::DeserializeOwned};
use tonic::{Request, Response, Status, service::Routes};

use super::{Role, Service};

impl Role for Replica {
    /// Every request is small, so the default size limit applies.
    fn add_service(routes: Routes, service: Service<Self>, _max_request_bytes: usize) -> Routes {
        routes.add_service(StateServer::new(service))
    }

    fn get_memory_pool(&self) -> kiroa_state_service::MemoryPool {
        self.memory_pool().clone()
    }
}

fn convert_refusal(refusal: ReadRefusal) -> Status {
    match refusal {
        ReadRefusal::NotCaughtUp | ReadRefusal::Overloaded => {
            Status::unavailable(refusal.to_string())
        }
        ReadRefusal::VersionUnavailable | ReadRefusal::ForeignKey | ReadRefusal::UnknownKeys => {
            Status::out_of_range(refusal.to_string())
        }
    }
}

fn report_mismatch() -> Status {
    Status::internal("the replica's response does not match the request")
}

fn decode_payload<T: DeserializeOwned>(payload: &[u8], kind: &str) -> Result<T, Status> {
    postcard::from_bytes(payload).map_err(|error| {
        let detail = format!("payload is not a {kind} request: {error}");
        encode_status(ApiError::InvalidRequest(detail))
    })
}

fn encode_payload(value: &impl Serialize) -> Result<Bytes, Status> {
    let payload =
        postcard::to_stdvec(value).map_err(|error| Status::internal(error.to_string()))?;
    Ok(payload.into())
}

#[tonic::async_trait]
impl State for Service<Replica> {
    /// The payloads are a `TransferRequest` and a `TransferPiece` in the postcard encoding.
    async fn get_snapshot_piece(
        &self,
        request: Request<proto::GetSnapshotPieceRequest>,
    ) -> Result<Response<proto::GetSnapshotPieceResponse>, Status> {
        let transfer = decode_payload(&request.get_ref().payload, "transfer")?;
        let request = match request.get_ref().is_unverified_accepted {
            true => ReplicaRequest::Export(transfer),
            false => ReplicaRequest::Transfer(transfer),
        };
        let response = self.run_command(request, 0).await?;
        let ReplicaResponse::Piece(piece) = response.map_err(convert_refusal)? else {
            return Err(report_mismatch());
        };
        Ok(Response::new(proto::GetSnapshotPieceResponse {
            payload: encode_payload(&piece)?,
        }))
    }

    /// The node keeps nothing for a subscriber, so a stalled one costs at most one response.
    async fn get_changes(
        &self,
        request: Request<proto::GetChangesRequest>,
    ) -> Result<Response<proto::GetChangesResponse>, Status> {
        self.read_changes(request.into_inner()).await
    }

    /// The payloads are a `RecoveryRequest` and a `ReplicaEvidence` in the postcard encoding.
    async fn recover(
        &self,
        request: Request<proto::RecoverRequest>,
    ) -> Result<Response<proto::RecoverResponse>, Status> {
        let is_admin = request.extensions().get() == Some(&ClientRole::Admin);
        let request = request.into_inner();
        let step = decode_payload(&request.payload, "recovery");
        if is_admin {
            // A recovery may run without a coordinator, so behind NAT no peer would dial this replica.
            let transport = &self.driver.resources.transport;
            drop(transport.check_dialed_generation(request.generation));
        } else if !matches!(step, Ok(RecoveryRequest::GetEvidence)) {
            return Err(Status::permission_denied(
                "a step of a recovery needs the admin credentials, not the backup credentials",
            ));
        }
        match self.run_command(ReplicaRequest::Recovery(step?), 0).await? {
            Ok(ReplicaResponse::Evidence(evidence)) => Ok(Response::new(proto::RecoverResponse {
                payload: encode_payload(&evidence)?,
            })),
            Ok(_) => Err(report_mismatch()),
            Err(_) => Err(Status::failed_precondition(
                "the replica has restarted or changed since it gave its evidence",
            )),
        }
    }

    async fn get_subtree_root(
        &self,
        request: Request<proto::GetSubtreeRootRequest>,
    ) -> Result<Response<proto::GetSubtreeRootResponse>, Status> {
        let height = request.get_ref().height;
        let request = ReplicaRequest::GetRoot {
            height: Some(height),
        };
        let response = self
            .run_query(request)
            .await?
            .map_err(|refusal| match refusal {
                ReadRefusal::VersionUnavailable => encode_status(ApiError::NotRetained { height }),
                refusal => convert_refusal(refusal),
            });
        let ReplicaResponse::Root(committed) = response? else {
            return Err(report_mismatch());
        };
        Ok(Response::new(proto::GetSubtreeRootResponse {
            version: Some(committed.header.version.into()),
            root: Some(committed.subtree_root.into()),
        }))
    }
}
