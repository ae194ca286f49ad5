//! The services of every node.

use std::sync::Arc;

use kiroa_api::proto::{self, admin_server::Admin, diagnostics_server::Diagnostics};
use kiroa_protocol::Machine;
use kiroa_transport::Transport;
use kiroa_types::{NodeId, limits::MAX_QUERY_KEYS};
use tonic::{Request, Response, Status};

use super::Service;

#[tonic::async_trait]
impl<M: Machine> Diagnostics for Service<M> {
    async fn list_coordinators(
        &self,
        _: Request<proto::ListCoordinatorsRequest>,
    ) -> Result<Response<proto::CoordinatorList>, Status> {
        Ok(self.driver.resources.coordinators.lock().clone().into())
    }

    async fn get_diagnostics(
        &self,
        request: Request<proto::GetDiagnosticsRequest>,
    ) -> Result<Response<proto::NodeDiagnostics>, Status> {
        let trace_index = request.into_inner().trace_index;
        // The trace events can take megabytes, so such a call counts as the largest query.
        let permit = (trace_index.map(|_| self.limits.admit_query(MAX_QUERY_KEYS))).transpose()?;
        let metrics = self.collect_metrics().await?;
        let telemetry = &self.driver.resources.telemetry;
        let mut response =
            Response::new(telemetry.build_diagnostics(metrics, trace_index, self.history_id));
        if let Some(permit) = permit {
            response.extensions_mut().insert(permit);
        }
        Ok(response)
    }
}

pub(super) struct AdminService {
    /// `None` unless fault control is enabled.
    pub(super) transport: Option<Arc<Transport>>,
}

fn parse_peers(transport: &Transport, names: &[String]) -> Result<Vec<NodeId>, Status> {
    let parse_peer = |name: &String| {
        let peer = name.parse().ok().filter(|&peer| transport.is_member(peer));
        peer.ok_or_else(|| {
            Status::invalid_argument(format!("{name:.64} is not a node of this cluster"))
        })
    };
    names.iter().map(parse_peer).collect()
}

#[tonic::async_trait]
impl Admin for AdminService {
    async fn set_faults(
        &self,
        request: Request<proto::SetFaultsRequest>,
    ) -> Result<Response<proto::SetFaultsResponse>, Status> {
        let transport = self.transport.as_ref().ok_or_else(|| {
            Status::failed_precondition("the node was started without --enable-fault-control")
        })?;
        let inbound = parse_peers(transport, &request.get_ref().blocked_inbound_peers)?;
        let outbound = parse_peers(transport, &request.get_ref().blocked_outbound_peers)?;
        tracing::info!(?inbound, ?outbound, "blocked peers replaced");
        transport.set_blocked_peers(&inbound, &outbound);
        Ok(proto::SetFaultsResponse {}.into())
    }
}
