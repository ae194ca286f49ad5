//! Refuses the calls of a client that knows a later increase of the tolerance than the leader (P3).
//! A client checks only the leader that it finds, and its channel may reconnect to another process.

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use kiroa_api::{TOLERANCE_HEADER, ToleranceBound, encode_status};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{self, ApiError};
use tonic::{Status, codegen::http::request::Parts};

use super::Service;

const PATH_PREFIX: &str = "/kiroa.v1.Coordinator/";
/// The calls that a standby answers too.
const STANDBY_METHODS: [&str; 3] = ["GetStatus", "GetRuntime", "TakeOver"];

async fn check_request(service: &Service<Coordinator>, request: &Parts) -> Result<(), Status> {
    let Some(method) = request.uri.path().strip_prefix(PATH_PREFIX) else {
        return Ok(());
    };
    let bound = ToleranceBound::parse_header(&request.headers).map_err(encode_status)?;
    // If this node's own file has the increase, its elections enforce it.
    let own = service.driver.resources.process.get_tolerance_bound();
    let Some(bound) = bound.filter(|it| it.is_later_increase(own.revision, own.min_tolerance))
    else {
        return Ok(());
    };
    let result = match service.run_inspection(api::Request::GetStatus).await? {
        Ok(api::Response::Status(status)) if status.is_active => bound.check_records(&status),
        _ if STANDBY_METHODS.contains(&method) => Ok(()),
        // It could be elected with an outdated record before it handles the call.
        _ => Err(ApiError::NotActive),
    };
    result.map_err(encode_status)
}

pub(super) async fn guard_request(
    State(service): State<Service<Coordinator>>,
    request: Request,
    next: Next,
) -> Response {
    let (parts, body) = request.into_parts();
    match check_request(&service, &parts).await {
        Ok(()) => {
            // A client checks the leader itself after a response without the header.
            let bound = parts.headers.get(TOLERANCE_HEADER).cloned();
            let mut response = next.run(Request::from_parts(parts, body)).await;
            if let Some(bound) = bound {
                response.headers_mut().insert(TOLERANCE_HEADER, bound);
            }
            response
        }
        Err(status) => status.into_http(),
    }
}
