//! `kiroa cluster finalize-upgrade`.

use std::{
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{ClusterConfig, RELOAD_INTERVAL};
use kiroa_types::PROTOCOL_VERSION;

use super::{commit_changes, open_editor};
use crate::node_report::{collect_reports, open_query_client};

/// Describes each node of `config` that does not answer, or whose latest protocol is not this build's.
async fn list_obstacles(client: &Client, config: &ClusterConfig) -> Vec<String> {
    // A leaving replica may still vote, so it counts too.
    let reports = collect_reports(client, config.list_nodes()).await;
    let obstacles = reports
        .into_iter()
        .filter_map(|(node, report)| match report {
            Ok(report) => Some(report.get_max_protocol_version())
                .filter(|&version| version != PROTOCOL_VERSION)
                .map(|version| format!("{node} runs a build of protocol {version}")),
            Err(error) => Some(error.to_string()),
        });
    obstacles.collect()
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn finalize_upgrade(directory: &Path, timeout: Duration) -> Result<()> {
    // Its lock keeps the nodes as they are.
    let mut editor = open_editor(directory)?;
    let (client, start) = (
        open_query_client(directory, ClientOptions::default())?,
        Instant::now(),
    );
    while let obstacles @ [_, ..] = &list_obstacles(&client, editor.config()).await[..] {
        ensure!(
            start.elapsed() < timeout,
            "nothing was changed, because every node must run a build of this program's protocol, {PROTOCOL_VERSION}:\n{}",
            obstacles.join("\n")
        );
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
    // A repeated run writes a revision too, which completes the bundles of an interrupted one.
    editor.raise_protocol_version(PROTOCOL_VERSION);
    commit_changes(editor)?;
    Ok(writeln!(io::stdout(), "protocol {PROTOCOL_VERSION}")?)
}
