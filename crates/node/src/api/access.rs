//! What each client may call, and how many connections and calls it may have open.

use std::sync::Arc;

use axum::{
    body::Body,
    extract::{Request, State},
    http::StatusCode,
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use kiroa_api::{check_history_header, encode_status};
use kiroa_config::{ClientRole, Identity};
use kiroa_transport::{
    Admission, ConnectionBudget, ConnectionUse, cap_connection_limit, scale_connection_limit,
};
use kiroa_types::HistoryId;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tonic::Status;

use super::{
    admission::{ResponsePermit, report_busy, take_permits},
    body_limits::limit_body,
    message_budget::MessageBudget,
};

pub(super) const METRICS_PATH: &str = "/metrics";
/// The paths, or path prefixes ending in a separator, that query credentials permit.
const QUERY_PATHS: &[&str] = &[
    "/kiroa.v1.Coordinator/GetStatus",
    "/kiroa.v1.Coordinator/GetRuntime",
    "/kiroa.v1.Coordinator/GetResult",
    "/kiroa.v1.Coordinator/StreamResults",
    "/kiroa.v1.Coordinator/GetRecords",
    "/kiroa.v1.Coordinator/CheckTransactions",
    "/kiroa.v1.State/GetSubtreeRoot",
    "/kiroa.v1.State/GetChanges",
    "/kiroa.v1.Diagnostics/GetDiagnostics",
    "/kiroa.v1.Diagnostics/ListCoordinators",
    "/grpc.health.",
    "/grpc.reflection.",
    METRICS_PATH,
];
/// What backup credentials permit besides. `Recover` itself restricts them to reading the evidence.
const BACKUP_PATHS: &[&str] = &[
    "/kiroa.v1.State/GetSnapshotPiece",
    "/kiroa.v1.State/Recover",
];
/// Bound on the open calls of one backup client, each of which buffers a piece of megabytes.
const MAX_BACKUP_CALLS: usize = 16;
/// Bound on the open calls of one query client, each of which buffers a request or a response.
const MAX_QUERY_CALLS: usize = 2048;
/// Bound on the open calls of one admin client. Its waiting queries take at most half of them.
const MAX_ADMIN_CALLS: usize = 8192;
/// Bound on a role's connections with gRPC calls, and separately on those without a request.
const MAX_CONNECTIONS: usize = 512;
/// Bound on a role's connections to `/metrics`, and on one client's open requests for it.
const MAX_SCRAPES: usize = 64;

/// The connections of one role, grouped by client name, and its arriving runs.
pub(super) struct RoleBudgets {
    unused: Arc<ConnectionBudget<String>>,
    calls: Arc<ConnectionBudget<String>>,
    scrapes: Arc<ConnectionBudget<String>>,
    runs: MessageBudget,
}

impl RoleBudgets {
    pub(super) fn new(role: ClientRole) -> Self {
        let max_call_connections = match role {
            ClientRole::Admin => cap_connection_limit(MAX_CONNECTIONS),
            ClientRole::Query | ClientRole::Backup => scale_connection_limit(MAX_CONNECTIONS),
        };
        Self {
            unused: ConnectionBudget::new(scale_connection_limit(MAX_CONNECTIONS)),
            calls: ConnectionBudget::new(max_call_connections),
            scrapes: ConnectionBudget::new(scale_connection_limit(MAX_SCRAPES)),
            runs: MessageBudget::default(),
        }
    }
}

/// One client's limits on one kind of request.
struct RequestLimits {
    connections: Arc<ConnectionBudget<String>>,
    request_permits: Arc<Semaphore>,
    max_request_count: usize,
}

/// What all connections of one client share.
pub(super) struct ClientAccess {
    name: String,
    role: ClientRole,
    unused: Arc<ConnectionBudget<String>>,
    runs: MessageBudget,
    /// For gRPC calls, then for `/metrics`.
    limits: [RequestLimits; 2],
}

impl ClientAccess {
    pub(super) fn new(name: String, role: ClientRole, budgets: &RoleBudgets) -> Arc<Self> {
        let max_call_count = match role {
            ClientRole::Admin => MAX_ADMIN_CALLS,
            ClientRole::Query => MAX_QUERY_CALLS,
            ClientRole::Backup => MAX_BACKUP_CALLS,
        };
        let limits = [
            (&budgets.calls, max_call_count),
            (&budgets.scrapes, MAX_SCRAPES),
        ];
        Arc::new(Self {
            name,
            role,
            unused: budgets.unused.clone(),
            runs: budgets.runs.clone(),
            limits: limits.map(|(connections, max_request_count)| RequestLimits {
                connections: connections.clone(),
                request_permits: Semaphore::new(max_request_count).into(),
                max_request_count,
            }),
        })
    }

    /// A new method is refused to query clients until it is listed.
    fn authorize_path(&self, path: &str) -> Result<(), Status> {
        let is_match = |permitted: &&str| {
            path == *permitted || (permitted.ends_with('.') && path.starts_with(permitted))
        };
        let is_permitted = match self.role {
            ClientRole::Admin => true,
            ClientRole::Backup if BACKUP_PATHS.contains(&path) => true,
            ClientRole::Backup | ClientRole::Query => QUERY_PATHS.iter().any(is_match),
        };
        if is_permitted {
            return Ok(());
        }
        Err(Status::permission_denied(format!(
            "{path:.100} needs the admin credentials, not the {} credentials",
            Identity::Client(self.role)
        )))
    }
}

struct Admissions {
    /// Held until the first request shows what the connection is for.
    unused: Option<Admission<String>>,
    /// Indexed like [`ClientAccess::limits`].
    used: [Option<Arc<Admission<String>>>; 2],
}

/// One connection's share of the budgets.
pub(super) struct ConnectionAccess {
    client: Arc<ClientAccess>,
    history_id: HistoryId,
    admissions: Mutex<Admissions>,
    /// Notified when the connection must close.
    pub(super) eviction: Arc<Notify>,
}

impl ConnectionAccess {
    pub(super) fn new(client: Arc<ClientAccess>, history_id: HistoryId) -> Arc<Self> {
        let eviction = Arc::<Notify>::default();
        let admissions = Admissions {
            unused: (client.unused).admit_connection(client.name.clone(), eviction.clone()),
            used: [None, None],
        };
        Arc::new(Self {
            client,
            history_id,
            admissions: admissions.into(),
            eviction,
        })
    }

    fn begin_use(&self, index: usize) -> Result<ConnectionUse<String>, Status> {
        let admissions = &mut *self.admissions.lock();
        if let Some(admission) = &admissions.used[index] {
            return Ok(admission.begin_use());
        }
        let budget = &self.client.limits[index].connections;
        let admission = budget.admit_connection(self.client.name.clone(), self.eviction.clone());
        let admission = admission.ok_or_else(|| report_busy(budget.limit(), "connections"))?;
        admissions.unused = None;
        Ok(admissions.used[index].insert(admission.into()).begin_use())
    }

    fn admit_request(&self, request: &Request) -> Result<impl Send + Sync + use<>, Status> {
        let path = request.uri().path();
        self.client.authorize_path(path)?;
        // This also fences a stream, because a node closes its connections to change its history.
        check_history_header(request.headers(), self.history_id).map_err(encode_status)?;
        let index = usize::from(path == METRICS_PATH);
        let limits = &self.client.limits[index];
        let connection_use = self.begin_use(index)?;
        let permit = take_permits(
            &limits.request_permits,
            1,
            limits.max_request_count,
            "calls",
        )?;
        Ok((connection_use, permit))
    }
}

/// Answers a request for `path` with `status`, in the form that its sender understands.
pub(super) fn refuse_request(path: &str, status: Status) -> Response {
    match path {
        METRICS_PATH => {
            (StatusCode::SERVICE_UNAVAILABLE, status.message().to_owned()).into_response()
        }
        _ => status.into_http(),
    }
}

/// Holds permits while `data` is in the HTTP/2 send buffer, which outlives the response's body.
struct ResponseData<P> {
    data: Bytes,
    _permits: Arc<P>,
}

impl<P> AsRef<[u8]> for ResponseData<P> {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Refuses a request before its body is read, or holds its permits until its response is sent.
pub(super) async fn guard_request(
    State(access): State<Arc<ConnectionAccess>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let permits = match access.admit_request(&request) {
        Ok(permits) => permits,
        Err(status) => return refuse_request(path, status),
    };
    let (mut request, _reservation) = access.client.runs.limit_run(limit_body(request));
    request.extensions_mut().insert(access.client.role);
    let mut response = next.run(request).await;
    let permits = Arc::new((
        permits,
        response.extensions_mut().remove::<ResponsePermit>(),
    ));
    let attach_permits = move |data| {
        let _permits = permits.clone();
        Bytes::from_owner(ResponseData { data, _permits })
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach_permits))))
}
