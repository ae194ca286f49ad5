//! `kiroa node`.

use std::{fs::File, path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use kiroa_config::Cluster;
use kiroa_harness::FaultArguments;
use kiroa_ledger::{GenesisError, GenesisRecords, Ledger};
use kiroa_node::{
    NodeError, NodeOptions, STARTUP_EXIT_CODE, UNAVAILABLE_EXIT_CODE, is_disk_failure, run_node,
};
use kiroa_types::{GenesisSource, NodeId};

/// Run one node in the foreground
///
/// Nodes start in any order. Any signal that ends the process is a safe way to stop it. The exit
/// status is 78 after an error that a restart cannot fix, and 75 if a port is in use.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory, or this host's bundle
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// coordinator-I, shard-I or state-P-R, counted from 0
    #[arg(long)]
    pub(super) name: NodeId,
    /// Let admin clients make this node discard its peers' messages, for fault tests
    #[arg(long)]
    enable_fault_control: bool,
    #[command(flatten)]
    faults: FaultArguments,
}

/// Reads the genesis file if `node` has yet to load its records.
fn load_genesis(cluster: &Cluster, node: NodeId) -> anyhow::Result<Option<Arc<dyn GenesisSource>>> {
    let (path, directory) = (cluster.get_genesis_path(), cluster.get_data_directory(node));
    if !kiroa_storage::is_genesis_needed(&directory) {
        return Ok(None);
    }
    let file = File::open(&path).with_context(|| {
        let snapshot_path = directory.join(kiroa_storage::BASE_SNAPSHOT_NAME);
        format!(
            "the first start needs {} or {}",
            path.display(),
            snapshot_path.display()
        )
    })?;
    let genesis = GenesisRecords::read(file, &path, &directory)?;
    let (digest, expected) = (genesis.get_digest(), cluster.config.genesis_digest);
    ensure!(
        digest == expected,
        "{} has digest {digest}, but the cluster was created from a genesis with digest {expected}",
        path.display()
    );
    genesis.ledger().apply_schedule(&cluster.config.rules)?;
    Ok(Some(Arc::new(genesis)))
}

fn run_until_failure(arguments: &Arguments) -> anyhow::Result<std::convert::Infallible> {
    let options = NodeOptions {
        faults: arguments.faults.to_faults()?,
        is_fault_control_enabled: arguments.enable_fault_control,
    };
    let open_cluster = || Cluster::open(&arguments.directory).map_err(NodeError::Config);
    let genesis = load_genesis(&open_cluster()?, arguments.name)?;
    // A schedule may have been published while the genesis was read.
    let ledger = Ledger::from_rules(&open_cluster()?.config.rules)
        .context("cannot use the `rules` of cluster.toml")?;
    // SAFETY: any thread may call the function at any time.
    kiroa_node::register_memory_release(|| unsafe { libmimalloc_sys::mi_collect(true) });
    Ok(run_node(
        &arguments.directory,
        arguments.name,
        Arc::new(ledger),
        genesis,
        options,
    )?)
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Err(error) = run_until_failure(&arguments);
    crate::logging::finish_logging(Some(&format!("{}: {error:#}", arguments.name)));
    std::process::exit(get_exit_code(&error).into())
}

fn get_exit_code(error: &anyhow::Error) -> u8 {
    let io_error = match error.downcast_ref() {
        Some(GenesisError::Read { cause, .. } | GenesisError::Spool(cause)) => Some(cause),
        _ => error.downcast_ref(),
    };
    if io_error.is_some_and(is_disk_failure) {
        return UNAVAILABLE_EXIT_CODE;
    }
    (error.downcast_ref()).map_or(STARTUP_EXIT_CODE, NodeError::get_exit_code)
}

#[cfg(test)]
mod tests {
    use std::io::{Error, ErrorKind};

    use super::*;

    #[test]
    fn unit_restarts_a_node_whose_disk_fails_while_it_loads_the_genesis() {
        for (kind, expected_code) in [
            (ErrorKind::StorageFull, UNAVAILABLE_EXIT_CODE),
            (ErrorKind::NotFound, STARTUP_EXIT_CODE),
        ] {
            let open_error = anyhow::Error::from(Error::from(kind)).context("the first start");
            for error in [GenesisError::Spool(kind.into()).into(), open_error] {
                assert_eq!(get_exit_code(&error), expected_code, "{error:#}");
            }
        }
    }
}
