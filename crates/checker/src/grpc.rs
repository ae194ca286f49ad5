//! A plain gRPC client, written from `docs/api.md`.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use hyper_util::rt::TokioIo;
use kiroa_api::proto::{self, coordinator_client::CoordinatorClient};
use prost::Message;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
};
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::{
    Code, Status,
    transport::{Channel, Endpoint},
};

use crate::history::{Event, Outcome, ProvenRecord, Recorder};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const MAX_MESSAGE_BYTES: usize = 65 << 20;

pub(crate) type Coordinator = CoordinatorClient<Channel>;

#[derive(Deserialize)]
struct Config {
    nodes: BTreeMap<String, Address>,
}

#[derive(Deserialize)]
struct Address {
    host: String,
    port: u16,
}

/// Returns a lazily connected client of each coordinator in the `cluster.toml` of `directory`.
pub(crate) fn connect_coordinators(directory: &Path) -> Result<BTreeMap<String, Coordinator>> {
    let create_client = |(name, channel)| {
        (
            name,
            Coordinator::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
    };
    Ok(connect_nodes(directory, "coordinator-")?
        .into_iter()
        .map(create_client)
        .collect())
}

/// Returns a lazily connected channel to each node of `directory` whose name starts with `prefix`.
pub(crate) fn connect_nodes(directory: &Path, prefix: &str) -> Result<BTreeMap<String, Channel>> {
    let read_file = |name: &str| {
        let path = directory.join(name);
        fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let config: Config = toml::from_slice(&read_file("cluster.toml")?)?;
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(&read_file(
        "credentials/ca.crt",
    )?)?)?;
    let certificate = CertificateDer::from_pem_slice(&read_file("credentials/admin.crt")?)?;
    let mut tls =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(
                vec![certificate],
                PrivateKeyDer::from_pem_slice(&read_file("credentials/admin.key")?)?,
            )?;
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let connector = TlsConnector::from(Arc::new(tls));
    let connect_node = |(name, Address { host, port }): (String, Address)| {
        let (connector, server_name) = (
            connector.clone(),
            ServerName::try_from(format!("{name}.node.kiroa"))?,
        );
        let open_stream = tower::service_fn(move |_| {
            let (connector, server_name, host) =
                (connector.clone(), server_name.clone(), host.clone());
            async move {
                let stream = TcpStream::connect((host, port)).await?;
                stream.set_nodelay(true)?;
                connector
                    .connect(server_name, stream)
                    .await
                    .map(TokioIo::new)
            }
        });
        let endpoint = Endpoint::from_static("http://node.kiroa").connect_timeout(CALL_TIMEOUT);
        Ok((name, endpoint.connect_with_connector_lazy(open_stream)))
    };
    config
        .nodes
        .into_iter()
        .filter(|(name, _)| name.starts_with(prefix))
        .map(connect_node)
        .collect()
}

/// Awaits a unary `call` for `height`. Returns its start time and its response, if there is one.
pub(crate) async fn await_call<T>(
    recorder: &Recorder,
    height: Option<u64>,
    call: impl Future<Output = Result<tonic::Response<T>, Status>>,
) -> Result<Option<(Instant, T)>> {
    let start = Instant::now();
    match tokio::time::timeout(CALL_TIMEOUT, call).await {
        Ok(Ok(response)) => Ok(Some((start, response.into_inner()))),
        Ok(Err(status)) => record_refusal(recorder, start, height, &status).map(|()| None),
        Err(_) => Ok(None),
    }
}

/// Records `status` unless it is retryable.
pub(crate) fn record_refusal(
    recorder: &Recorder,
    start: Instant,
    height: Option<u64>,
    status: &Status,
) -> Result<()> {
    use Code::{Cancelled, DeadlineExceeded, Internal, ResourceExhausted, Unavailable, Unknown};
    let error = match status.metadata().get_bin("kiroa-error-bin") {
        Some(trailer) => proto::Error::decode(trailer.to_bytes()?)?,
        None => proto::Error {
            kind: format!("{:?}", status.code()),
            is_retryable: matches!(
                status.code(),
                Unavailable | Unknown | Cancelled | Internal | DeadlineExceeded | ResourceExhausted
            ),
            ..Default::default()
        },
    };
    if error.is_retryable {
        return Ok(());
    }
    recorder.record_event(
        start,
        Event::Refusal {
            height,
            kind: error.kind,
            message: status.message().into(),
        },
    )
}

/// A missing field becomes an empty string, which matches no expected value.
pub(crate) fn convert_header(header: Option<proto::Header>) -> Outcome {
    let header = header.unwrap_or_default();
    let version = header.version.unwrap_or_default();
    Outcome {
        height: version.height,
        block_hash: hex::encode(header.block_hash),
        state_root: hex::encode(header.state_root),
        receipts_root: hex::encode(header.receipts_root),
        lineage: Some(hex::encode(version.lineage)),
        ..Outcome::default()
    }
}

pub(crate) fn convert_result(result: proto::BlockResult) -> Outcome {
    Outcome {
        receipts: result.receipts.map(hex::encode),
        header_hash: Some(hex::encode(result.header_hash)),
        ..convert_header(result.header)
    }
}

pub(crate) fn convert_record(record: proto::Record) -> ProvenRecord {
    let proof = record.proof.unwrap_or_default();
    ProvenRecord {
        key: hex::encode(record.key),
        value: hex::encode(record.value),
        siblings: proof.siblings.iter().map(hex::encode).collect(),
        leaf: proof
            .leaf
            .map(|leaf| (hex::encode(leaf.key), hex::encode(leaf.value_hash))),
    }
}
