//! Access control and HTTP connections.

use std::{io, os::fd::AsFd, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    middleware::{self, Next},
    response::Response,
    routing,
};
use http_body_util::BodyExt;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use kiroa_api::{
    FILE_DESCRIPTOR_SET, HTTP2_FRAME_BYTES, HTTP2_WINDOW_BYTES, MAX_MESSAGE_BYTES, encode_status,
    proto::{admin_server::AdminServer, diagnostics_server::DiagnosticsServer},
};
use kiroa_config::{ClientRole, Identity};
use kiroa_protocol::{Frame, api::ApiError};
use kiroa_transport::{ApiConnection, Handler, ServerStream};
use kiroa_types::{NodeId, Topology};
use tokio::{net::TcpStream, runtime::Handle, sync::Semaphore};
use tonic::{Status, service::Routes};

use super::{Role, Service, diagnostics::AdminService};
use crate::driver::Driver;

/// The paths, or path prefixes ending in a separator, that query credentials permit.
const QUERY_PATHS: [&str; 9] = [
    "/kiroa.v1.Coordinator/GetStatus",
    "/kiroa.v1.Coordinator/GetResult",
    "/kiroa.v1.Coordinator/StreamResults",
    "/kiroa.v1.Coordinator/GetRecords",
    "/kiroa.v1.State/GetSubtreeRoot",
    "/kiroa.v1.Diagnostics/GetDiagnostics",
    "/grpc.health.",
    "/grpc.reflection.",
    "/metrics",
];
/// Holds `MAX_QUERY_KEYS` keys several times over.
const MAX_QUERY_BYTES: usize = 256 << 10;
/// Bound on the open calls with query credentials, each of which buffers a request or a response.
const MAX_QUERY_CALLS: usize = 2048;
const MAX_CONNECTIONS_PER_ROLE: usize = 512;
const MAX_STREAMS_PER_CONNECTION: u32 = 256;
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the clients of one role share.
struct RoleServer {
    router: Router,
    window_bytes: u32,
    connection_permits: Arc<Semaphore>,
}

/// Passes a node's frames to its driver and serves its API connections.
pub(crate) struct ApiServer<M: Role> {
    driver: Arc<Driver<M>>,
    runtime: Handle,
    admin: RoleServer,
    query: RoleServer,
}

impl<M: Role> ApiServer<M> {
    /// API connections run on `runtime`, where receiving a large block delays no peer's frame.
    /// `SetFaults` is refused unless `is_fault_control_enabled`.
    pub(crate) fn new(
        driver: Arc<Driver<M>>,
        runtime: Handle,
        topology: Topology,
        is_fault_control_enabled: bool,
    ) -> Self {
        let _context = runtime.enter();
        let service = Service::new(driver.clone());
        let (reporter, health) = tonic_health::server::health_reporter();
        M::watch_health(service.clone(), reporter);
        let transport = is_fault_control_enabled.then(|| driver.resources.transport.clone());
        let common = add_reflection(Routes::new(health))
            .add_service(
                DiagnosticsServer::new(service.clone()).max_decoding_message_size(MAX_QUERY_BYTES),
            )
            .add_service(AdminServer::new(AdminService {
                transport,
                topology,
            }));
        let build_router = |max_request_bytes| {
            let (driver, service) = (driver.clone(), Service::new(driver.clone()));
            let get_metrics = async move || {
                let text = driver
                    .resources
                    .telemetry
                    .encode_metrics(driver.collect_metrics());
                ([("content-type", OPENMETRICS_TYPE)], text)
            };
            M::add_service(common.clone(), service, max_request_bytes)
                .into_axum_router()
                .route("/metrics", routing::get(get_metrics))
        };
        let build_server = |router: Router, window_bytes| RoleServer {
            router: router.with_state(()),
            window_bytes,
            connection_permits: Semaphore::new(MAX_CONNECTIONS_PER_ROLE).into(),
        };
        let admin = build_server(build_router(MAX_MESSAGE_BYTES), HTTP2_WINDOW_BYTES);
        let call_permits = Arc::new(Semaphore::new(MAX_QUERY_CALLS));
        let query_router = build_router(MAX_QUERY_BYTES)
            .layer(middleware::from_fn_with_state(call_permits, limit_calls))
            .layer(middleware::from_fn(authorize_query));
        let query = build_server(query_router, MAX_QUERY_BYTES as u32);
        Self {
            driver,
            runtime,
            admin,
            query,
        }
    }
}

fn add_reflection(routes: Routes) -> Routes {
    let configure = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let reason = "the compiled descriptors are valid";
    routes
        .add_service(configure().build_v1().expect(reason))
        .add_service(configure().build_v1alpha().expect(reason))
}

/// Refuses a call before its body is read. A new method is refused until it is listed.
async fn authorize_query(request: Request, next: Next) -> Response {
    let path = request.uri().path();
    let is_match = |permitted: &&str| {
        path == *permitted || (permitted.ends_with('.') && path.starts_with(permitted))
    };
    if QUERY_PATHS.iter().any(is_match) {
        return next.run(request).await;
    }
    Status::permission_denied(format!(
        "{path} needs the admin credentials, not the query credentials"
    ))
    .into_http()
}

/// Holds a permit from before the request is read until the response is sent.
async fn limit_calls(
    State(permits): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> Response {
    let Ok(permit) = permits.try_acquire_owned() else {
        let (unit, limit) = ("calls".into(), MAX_QUERY_CALLS);
        return encode_status(ApiError::Busy { unit, limit }).into_http();
    };
    let hold_permit = move |frame| {
        let _permit = &permit;
        frame
    };
    (next.run(request).await).map(|body| Body::new(body.map_frame(hold_permit)))
}

impl<M: Role> Handler for ApiServer<M> {
    fn handle_frames(&self, frames: &mut Vec<(NodeId, Frame)>) {
        self.driver.handle_frames(frames);
    }

    fn handle_api_connection(&self, ApiConnection { identity, stream }: ApiConnection) {
        let server = match identity {
            Identity::Client(ClientRole::Admin) => &self.admin,
            Identity::Client(ClientRole::Query) => &self.query,
            Identity::Node(_) => {
                return tracing::warn!(%identity, "a node's credentials do not permit API calls");
            }
        };
        let Ok(permit) = server.connection_permits.clone().try_acquire_owned() else {
            return tracing::warn!(%identity, limit = MAX_CONNECTIONS_PER_ROLE, "too many API connections");
        };
        let connection = serve_connection(stream, server.router.clone(), server.window_bytes);
        self.runtime.spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%identity, %error, "API connection failed");
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    mut stream: ServerStream,
    router: Router,
    window_bytes: u32,
) -> io::Result<()> {
    // Register the socket with this runtime, so that its events do not pass through the other one.
    let socket = stream.get_mut().0.get_mut();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http2()
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(window_bytes * 4)
        .max_frame_size(HTTP2_FRAME_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    builder
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .map_err(io::Error::other)
}
