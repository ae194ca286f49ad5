//! The build and the revision of `cluster.toml` that each node runs.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use kiroa_api::proto::NodeDiagnostics;
use kiroa_client::{Client, ClientError, ClientOptions};
use kiroa_config::{ClientRole, Cluster, Identity};
use kiroa_types::NodeId;

/// A node that is down must not delay `kiroa status` for long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeReport {
    /// The labels of `kiroa_build_info`.
    pub(crate) versions: BTreeMap<String, String>,
    pub(crate) revision: u64,
    /// The version that the node uses; 0 for a build that does not report it.
    pub(crate) protocol_version: u64,
    /// The value of `kiroa_config_digest`; `None` for a build without it.
    pub(crate) config_digest: Option<u64>,
    pub(crate) has_reload_failure: bool,
    /// The label of `kiroa_tuning_info`; `None` for a build without it.
    pub(crate) tuning: Option<String>,
    /// Whether the volume of the data directory lacks space for a log segment of the default size.
    pub(crate) is_disk_full: bool,
}

impl NodeReport {
    /// Returns the latest protocol version of the node's build, or 0.
    pub(crate) fn get_max_protocol_version(&self) -> u16 {
        let version = self.versions.get("protocol");
        version.and_then(|it| it.parse().ok()).unwrap_or(0)
    }
}

/// Opens a client that only queries. If `admin` is revoked, it has the query credentials of
/// `directory`.
pub(crate) fn open_query_client(
    directory: &Path,
    mut options: ClientOptions,
) -> Result<Client, ClientError> {
    let cluster = Cluster::open(directory)?;
    let admin = Identity::Client(ClientRole::Admin).to_string();
    if cluster.config.get_credential_record(&admin).is_revoked()
        && cluster.has_credentials(Identity::Client(ClientRole::Query))
    {
        options.role = Some(ClientRole::Query);
    }
    Client::open(directory, options)
}

pub(crate) async fn fetch_diagnostics(client: &Client, node: NodeId) -> Result<NodeDiagnostics> {
    client.wait_for_lookup(node).await;
    let call = tokio::time::timeout(REPORT_TIMEOUT, client.get_diagnostics(node, None));
    Ok((call.await).with_context(|| format!("{node} does not answer"))??)
}

async fn collect_report(client: &Client, node: NodeId) -> Result<NodeReport> {
    Ok(parse_report(&fetch_diagnostics(client, node).await?))
}

pub(crate) fn parse_report(diagnostics: &NodeDiagnostics) -> NodeReport {
    let segment_bytes = kiroa_storage::Options::default().log_segment_bytes;
    let samples = diagnostics.samples.iter();
    let labels = (samples.filter(|sample| sample.name == "build_info"))
        .flat_map(|sample| sample.labels.clone());
    NodeReport {
        versions: labels.collect(),
        revision: diagnostics.sum_values("config_revision"),
        protocol_version: diagnostics.sum_values("config_protocol"),
        config_digest: (diagnostics.samples.iter())
            .find(|sample| sample.name == "config_digest")
            .map(|sample| sample.value),
        has_reload_failure: diagnostics.sum_values("config_reload_failure") > 0,
        tuning: (diagnostics.samples.iter())
            .find(|sample| sample.name == "tuning_info")
            .and_then(|sample| sample.labels.get("settings").cloned()),
        is_disk_full: (diagnostics.samples.iter())
            .any(|sample| sample.name == "disk_free_bytes" && sample.value < segment_bytes),
    }
}

/// Asks each of `nodes` once.
pub(crate) async fn collect_reports(
    client: &Client,
    nodes: Vec<NodeId>,
) -> Vec<(NodeId, Result<NodeReport>)> {
    let nodes = nodes.into_iter();
    join_all(nodes.map(async |node| (node, collect_report(client, node).await))).await
}
