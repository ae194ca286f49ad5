//! HTTP connections.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use axum::{Router, extract::Request, middleware, response::IntoResponse, routing};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use kiroa_api::{
    FILE_DESCRIPTOR_SET, HTTP2_FRAME_BYTES, HTTP2_REQUEST_WINDOW_BYTES, MAX_MESSAGE_BYTES,
    proto::{admin_server::AdminServer, diagnostics_server::DiagnosticsServer},
};
use kiroa_config::{CertificateError, ClientRole, HTTP2_ALPN, Identity};
use kiroa_protocol::Frame;
use kiroa_transport::{
    ApiConnection, ConnectionBudget, Handler, ServerStream, scale_connection_limit,
};
use kiroa_types::{HistoryId, NodeId};
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::{runtime::Handle, sync::Notify};
use tonic::{Status, service::Routes};

use super::{
    Role, Service,
    access::{self, ClientAccess, ConnectionAccess, METRICS_PATH, RoleBudgets},
    body_limits::MAX_SMALL_REQUEST_BYTES,
    diagnostics::AdminService,
    http2,
    request_buffers::BufferPool,
    request_window::RequestWindow,
};
use crate::driver::Driver;

const MAX_STREAMS_PER_CONNECTION: u32 = 256;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// Bound on the received and unread request bytes of all connections of one role.
const MAX_UNREAD_BYTES: usize = 1 << 30;
/// A block stream is not read while it waits, possibly for another stream of its connection. So the
/// connection's window covers those of all streams, and [`MAX_UNREAD_BYTES`] bounds their memory.
const ADMIN_LIMITS: ConnectionLimits = ConnectionLimits {
    stream_window_bytes: HTTP2_REQUEST_WINDOW_BYTES,
    connection_window_bytes: HTTP2_REQUEST_WINDOW_BYTES * MAX_STREAMS_PER_CONNECTION,
    max_cancelled_count: 65_536,
};
const QUERY_LIMITS: ConnectionLimits = ConnectionLimits {
    stream_window_bytes: MAX_SMALL_REQUEST_BYTES as u32,
    connection_window_bytes: 4 * MAX_SMALL_REQUEST_BYTES as u32,
    max_cancelled_count: 2_048,
};
const REVOKED_LIMITS: ConnectionLimits = ConnectionLimits {
    max_cancelled_count: MAX_STREAMS_PER_CONNECTION as usize,
    ..QUERY_LIMITS
};
/// Bound on the connections that stay open only to tell clients that they are revoked.
const MAX_REVOKED_CONNECTIONS: usize = 64;
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The HTTP/2 settings that depend on the client's role.
#[derive(Clone, Copy)]
struct ConnectionLimits {
    stream_window_bytes: u32,
    connection_window_bytes: u32,
    /// Bound on the cancelled calls that one read of a connection may find; more close it. A cancelled
    /// call frees its stream at the client, so a pause accumulates more than the limit on streams.
    max_cancelled_count: usize,
}

/// The parameters of an [`ApiServer`].
pub(crate) struct ApiOptions {
    /// A request that names another history is refused.
    pub(crate) history_id: HistoryId,
    /// Serves admin connections, so that receiving a large block delays no peer's frame.
    pub(crate) admin_runtime: Handle,
    /// Serves query connections, at a low priority.
    pub(crate) query_runtime: Handle,
    /// Bound on a query's wait for its turn, and on one wait for a commit.
    pub(crate) query_timeout: Duration,
    pub(crate) memory_pool: kiroa_state_service::MemoryPool,
    /// `SetFaults` is refused without it.
    pub(crate) is_fault_control_enabled: bool,
}

/// What the clients of one role share.
struct RoleServer<M: Role> {
    role: ClientRole,
    history_id: HistoryId,
    runtime: Handle,
    service: Service<M>,
    max_request_bytes: usize,
    limits: ConnectionLimits,
    budgets: RoleBudgets,
    buffer_pool: Arc<BufferPool>,
    /// By name. Only the cluster's authority can add one.
    clients: Mutex<BTreeMap<String, (Router, Arc<ClientAccess>)>>,
}

impl<M: Role> RoleServer<M> {
    fn build_router(&self, common: &Routes) -> Router {
        let service = self.service.derive_sibling();
        let diagnostics = DiagnosticsServer::new(service.clone())
            .max_decoding_message_size(MAX_SMALL_REQUEST_BYTES);
        let routes = common.clone().add_service(diagnostics);
        let scraper = service.derive_role();
        let get_metrics = async move || match scraper.collect_metrics().await {
            Ok(metrics) => {
                let text = scraper.driver.resources.telemetry.encode_metrics(metrics);
                ([("content-type", OPENMETRICS_TYPE)], text).into_response()
            }
            Err(status) => access::refuse_request(METRICS_PATH, status),
        };
        M::add_service(routes, service, self.max_request_bytes)
            .into_axum_router()
            .route(METRICS_PATH, routing::get(get_metrics))
    }

    fn spawn_connection(&self, mut connection: ApiConnection, common: &Routes) {
        let name = connection.certificate.holder().name.clone();
        let create_client = || {
            let access = ClientAccess::new(name.clone(), self.role, &self.budgets);
            (self.build_router(common), access)
        };
        let (router, client) = (self.clients.lock().entry(name.clone()))
            .or_insert_with(create_client)
            .clone();
        let (access, limits) = (ConnectionAccess::new(client, self.history_id), self.limits);
        let pool = self.buffer_pool.clone();
        self.runtime.spawn(async move {
            let eviction = access.eviction.clone();
            let router = router.layer(middleware::from_fn_with_state(access, access::guard_request));
            let serve = async {
                connection.register_socket()?;
                tokio::select! {
                    result = serve_stream(connection.stream, router, limits, &pool) => result,
                    () = eviction.notified() => Err(io::Error::other("too many connections")),
                    error = connection.certificate.wait_for_revocation() => Err(io::Error::other(error)),
                }
            };
            if let Err(error) = serve.await {
                tracing::debug!(client = name, %error, "API connection ended");
            }
        });
    }
}

/// Passes a node's frames to its driver and serves its API connections.
pub(crate) struct ApiServer<M: Role> {
    driver: Arc<Driver<M>>,
    /// The services without limits of their own.
    common: Routes,
    admin: RoleServer<M>,
    query: RoleServer<M>,
    backup: RoleServer<M>,
    revoked_connections: Arc<ConnectionBudget<String>>,
}

impl<M: Role> ApiServer<M> {
    pub(crate) fn new(driver: Arc<Driver<M>>, options: ApiOptions) -> Self {
        let admin_runtime = options.admin_runtime.clone();
        let _context = admin_runtime.enter();
        let service = Service::new(
            driver.clone(),
            options.history_id,
            options.query_timeout,
            options.memory_pool.clone(),
        );
        let (reporter, health) = tonic_health::server::health_reporter();
        let readiness = driver.resources.readiness.subscribe();
        crate::readiness::report_to_health_service(readiness, reporter.clone());
        M::spawn_watchers(service.clone(), reporter);
        let transport =
            (options.is_fault_control_enabled).then(|| driver.resources.transport.clone());
        let build_server = |role, runtime, max_request_bytes, limits| RoleServer {
            role,
            history_id: options.history_id,
            runtime,
            service: service.derive_role(),
            max_request_bytes,
            limits,
            budgets: RoleBudgets::new(role),
            buffer_pool: BufferPool::new(MAX_UNREAD_BYTES),
            clients: Mutex::default(),
        };
        Self {
            driver,
            common: add_reflection(Routes::new(health))
                .add_service(AdminServer::new(AdminService { transport })),
            admin: build_server(
                ClientRole::Admin,
                options.admin_runtime,
                MAX_MESSAGE_BYTES,
                ADMIN_LIMITS,
            ),
            backup: build_server(
                ClientRole::Backup,
                options.query_runtime.clone(),
                MAX_SMALL_REQUEST_BYTES,
                QUERY_LIMITS,
            ),
            query: build_server(
                ClientRole::Query,
                options.query_runtime,
                MAX_SMALL_REQUEST_BYTES,
                QUERY_LIMITS,
            ),
            revoked_connections: ConnectionBudget::new(scale_connection_limit(
                MAX_REVOKED_CONNECTIONS,
            )),
        }
    }

    /// Answers every request with `error`, on the runtime of the handshakes. A closed connection
    /// would look like a failed node, and the client would retry.
    fn refuse_connection(&self, connection: ApiConnection, error: CertificateError) {
        let name = connection.certificate.holder().name.clone();
        let eviction = Arc::<Notify>::default();
        let admission = (self.revoked_connections).admit_connection(name, eviction.clone());
        let router = Router::new().fallback(async move |request: Request| {
            let status = Status::unauthenticated(error.to_string());
            access::refuse_request(request.uri().path(), status)
        });
        let pool = BufferPool::new(MAX_UNREAD_BYTES);
        tokio::spawn(async move {
            tokio::select! {
                _ = serve_stream(connection.stream, router, REVOKED_LIMITS, &pool) => {}
                () = eviction.notified() => {}
            }
            drop(admission);
        });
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

impl<M: Role> Handler for ApiServer<M> {
    fn handle_frames(&self, frames: &mut Vec<(NodeId, Frame)>) {
        self.driver.handle_frames(frames);
    }

    fn handle_disconnect(&self, peer: NodeId) {
        self.driver.handle_disconnect(peer);
    }

    fn handle_partial_frame(&self, peer: NodeId) {
        self.driver.handle_partial_frame(peer);
    }

    fn handle_packet_loss(&self) {
        self.driver.handle_packet_loss();
    }

    fn handle_api_connection(&self, connection: ApiConnection) {
        if let Err(error) = connection.certificate.check_revocation() {
            return self.refuse_connection(connection, error);
        }
        match connection.certificate.holder().identity {
            Identity::Client(ClientRole::Admin) => {
                self.admin.spawn_connection(connection, &self.common)
            }
            Identity::Client(ClientRole::Query) => {
                self.query.spawn_connection(connection, &self.common)
            }
            Identity::Client(ClientRole::Backup) => {
                self.backup.spawn_connection(connection, &self.common)
            }
            Identity::Node(node) => {
                tracing::warn!(%node, "a node's credentials do not permit API calls")
            }
        }
    }
}

async fn serve_stream(
    stream: ServerStream,
    router: Router,
    limits: ConnectionLimits,
    pool: &Arc<BufferPool>,
) -> io::Result<()> {
    let router = router.with_state(());
    let timeout_milliseconds = http2::UNREAD_RESPONSE_TIMEOUT.as_millis() as u32;
    set_tcp_user_timeout(stream.get_ref().0.get_ref(), timeout_milliseconds)?;
    if stream.get_ref().1.alpn_protocol() != Some(HTTP2_ALPN) {
        return auto::Builder::new(TokioExecutor::new())
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
            .await
            .map_err(io::Error::other);
    }
    let mut builder = h2::server::Builder::new();
    builder
        .max_frame_size(HTTP2_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(limits.max_cancelled_count)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    let window = RequestWindow::new(limits.stream_window_bytes, limits.connection_window_bytes);
    http2::serve_connection(builder, window, stream, router, pool)
        .await
        .map_err(io::Error::other)
}
