//! `kiroa cluster remove` for a replica.

use std::{
    io::{self, Write},
    path::Path,
};

use anyhow::Result;
use kiroa_client::ClientOptions;
use kiroa_protocol::api::{ReplicaSummary, Standing};
use kiroa_types::NodeId;

use super::{commit_changes, open_editor};
use crate::node_report::open_query_client;

/// Returns the work that `spare` needs before it votes, as a rank.
fn rank_spare(replicas: &[ReplicaSummary], spare: NodeId) -> u8 {
    let summary = replicas.iter().find(|it| it.node == spare);
    match summary.and_then(|it| it.standing) {
        Some(Standing::Voting) => 0,
        Some(Standing::Learner | Standing::Unverified | Standing::Loading | Standing::Empty) => 1,
        Some(Standing::Spare) => 2,
        Some(Standing::Removed) | None => 3,
    }
}

/// Removes a replica, and prints its successor. Only the cluster knows which spares still run.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn remove_replica(directory: &Path, partition: u16, replica: u16) -> Result<()> {
    let mut editor = open_editor(directory)?;
    let client = open_query_client(directory, ClientOptions::default())?;
    // The directory of a stopped cluster can be changed too.
    let status = client.get_status().await;
    let replicas = status.map(|(_, it)| it.replicas).unwrap_or_default();
    let successor = editor.remove_replica(partition, replica, |it| rank_spare(&replicas, it))?;
    commit_changes(editor)?;
    Ok(successor.map_or(Ok(()), |node| writeln!(io::stdout(), "{node}"))?)
}
