//! Reports a node's readiness to gRPC health checks, to HTTP probes and to systemd.

use std::{
    env,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixDatagram},
        },
    },
    sync::Arc,
};

use axum::{Router, http::StatusCode, routing};
use futures::FutureExt;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use kiroa_config::{ClusterConfig, ConfigError};
use kiroa_transport::{
    ACCEPT_RETRY_DELAY, ConnectionBudget, HANDSHAKE_TIMEOUT, scale_connection_limit,
};
use kiroa_types::NodeId;
use tokio::{
    net::TcpListener,
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tonic_health::{ServingStatus, server::HealthReporter};

/// Bound on the open connections of the plaintext port.
const MAX_PROBE_CONNECTIONS: usize = 64;
/// Bound on the head of a probe's request. It is the least that hyper accepts.
const MAX_REQUEST_BYTES: usize = 8 << 10;

/// Keeps the status of the empty service name equal to `readiness`, in the current tokio runtime.
pub(crate) fn report_to_health_service(
    mut readiness: watch::Receiver<bool>,
    reporter: HealthReporter,
) {
    // The service starts as `SERVING`, which no call may see.
    let first_report = reporter.set_service_status("", ServingStatus::NotServing);
    (tokio::task::unconstrained(first_report).now_or_never())
        .expect("nothing else holds the new service's lock");
    readiness.mark_changed();
    tokio::spawn(async move {
        while readiness.changed().await.is_ok() {
            let status = match *readiness.borrow_and_update() {
                true => ServingStatus::Serving,
                false => ServingStatus::NotServing,
            };
            reporter.set_service_status("", status).await;
        }
    });
}

/// Sends `READY=1` to `$NOTIFY_SOCKET`, if that is set, once the node is ready.
pub(crate) async fn report_to_systemd(mut readiness: watch::Receiver<bool>) {
    let Some(path) = env::var_os("NOTIFY_SOCKET") else {
        return;
    };
    let send_report = || {
        let address = match path.as_bytes().strip_prefix(b"@") {
            Some(name) => SocketAddr::from_abstract_name(name)?,
            None => SocketAddr::from_pathname(&path)?,
        };
        UnixDatagram::unbound()?.send_to_addr(b"READY=1", &address)
    };
    if readiness.wait_for(|&is_ready| is_ready).await.is_ok()
        && let Err(error) = send_report()
    {
        tracing::warn!(?path, %error, "cannot report the node's readiness to NOTIFY_SOCKET");
    }
}

/// Returns the address on which `node` listens for probes; `None` if `port_offset` is 0.
pub(crate) fn compute_probe_address(
    config: &ClusterConfig,
    node: NodeId,
    port_offset: u16,
) -> Result<Option<std::net::SocketAddr>, ConfigError> {
    if port_offset == 0 {
        return Ok(None);
    }
    let mut address = config.nodes[&node].clone();
    let reject = |detail: &str| {
        let detail =
            format!("invalid tuning: health.port_offset {port_offset} gives {node} {detail}");
        ConfigError::InvalidParameter(detail)
    };
    address.port =
        (address.port.checked_add(port_offset)).ok_or_else(|| reject("a port above 65535"))?;
    match config.nodes.iter().find(|(_, other)| **other == address) {
        Some((other, _)) => Err(reject(&format!("the port of {other}"))),
        None => Ok(Some(address.get_listen_address())),
    }
}

/// Answers `/livez` and `/readyz` to anyone, one request on each connection.
pub(crate) async fn serve_probes(listener: TcpListener, readiness: watch::Receiver<bool>) {
    let get_readiness = async move || match *readiness.borrow() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    };
    let router = Router::new()
        .route("/livez", routing::get(async || "ok\n"))
        .route("/readyz", routing::get(get_readiness));
    let budget = ConnectionBudget::new(scale_connection_limit(MAX_PROBE_CONNECTIONS));
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let eviction = Arc::<Notify>::default();
        let admission = budget.admit_connection(address.ip(), eviction.clone());
        let service = TowerToHyperService::new(router.clone());
        tokio::spawn(async move {
            let mut builder = auto::Builder::new(TokioExecutor::new()).http1_only();
            builder
                .http1()
                .keep_alive(false)
                .max_buf_size(MAX_REQUEST_BYTES);
            let connection = builder.serve_connection(TokioIo::new(stream), service);
            tokio::select! {
                _ = timeout(HANDSHAKE_TIMEOUT, connection) => {}
                () = eviction.notified() => {}
            }
            drop(admission);
        });
    }
}
