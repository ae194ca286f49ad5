//! `kiroa targets`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use kiroa_config::Cluster;
use kiroa_types::NodeId;
use serde_json::json;

/// Print every node as a Prometheus scrape target, in the JSON of `file_sd_configs`.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The value of the label `cluster` [default: the first 8 digits of `cluster_id`].
    #[arg(long)]
    name: Option<String>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let config = Cluster::open(&arguments.dir)?.config;
    let cluster = (arguments.name).unwrap_or_else(|| format!("{:.8}", config.cluster_id));
    let groups = config.nodes.iter().map(|(node, address)| {
        let mut labels = json!({"cluster": cluster, "node": node.to_string()});
        labels["role"] = match node {
            NodeId::Coordinator(_) => "coordinator".into(),
            NodeId::Shard(_) => "shard".into(),
            NodeId::State { partition, replica } => {
                labels["partition"] = partition.to_string().into();
                match config.targets[usize::from(*partition)]
                    .spares
                    .contains(replica)
                {
                    true => "spare".into(),
                    false => "state".into(),
                }
            }
        };
        json!({"targets": [address.to_string()], "labels": labels})
    });
    let groups = serde_json::Value::from_iter(groups);
    Ok(writeln!(io::stdout(), "{groups:#}")?)
}
