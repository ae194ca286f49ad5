//! What the operator trusts about the last block of a replay.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiroa_client::Client;
use kiroa_ledger::{Ledger, Transaction};
use kiroa_types::{Block, Hash, Rules, RulesDigest, Runtime};

use crate::commands::snapshot::Summary;

#[derive(Debug, clap::Args)]
pub(super) struct TargetArguments {
    /// Replay up to the block of this header file, and verify its roots. `kiroa status --json` and
    /// `kiroa snapshot export` write one. Nothing is submitted unless the files and the cluster's
    /// rules lead to it. The file is trusted unless --trusted-header-hash is given.
    #[arg(long, value_name = "FILE", conflicts_with = "trusted_lineage")]
    header: Option<PathBuf>,
    /// Fail unless the last block has this header hash, which covers its roots and rules.
    #[arg(long, value_name = "HEX")]
    trusted_header_hash: Option<Hash>,
    /// Replay up to the block with this lineage. Nothing is submitted unless the files lead to it.
    /// A lineage covers the genesis and the blocks, but not their results.
    #[arg(long, value_name = "HEX")]
    trusted_lineage: Option<Hash>,
}

pub(super) struct Target {
    pub(super) lineage: Option<Hash>,
    pub(super) header_hash: Option<Hash>,
    /// The height and the rules of a header file.
    rules: Option<(u64, RulesDigest)>,
}

impl TargetArguments {
    pub(super) fn read_target(&self) -> Result<Target> {
        let Some(path) = &self.header else {
            return Ok(Target {
                lineage: self.trusted_lineage,
                header_hash: self.trusted_header_hash,
                rules: None,
            });
        };
        let file = Summary::read_header_file(path)?;
        let (path, header) = (path.display(), file.to_header());
        let rules = file.get_rules_digest().with_context(|| {
            format!(
                "{path} lacks rules_version and rules_hash; pass its lineage as --trusted-lineage"
            )
        })?;
        let header_hash = header.compute_hash(&rules);
        if let Some(trusted) = self.trusted_header_hash {
            ensure!(
                header_hash == trusted,
                "the fields of {path} have the header hash {header_hash}, but the trusted header hash is {trusted}"
            );
        }
        Ok(Target {
            lineage: Some(header.version.lineage),
            header_hash: Some(header_hash),
            rules: Some((header.version.height, rules)),
        })
    }
}

/// Returns whether `block` has a transaction of rules 2. A chain of rules 1 may commit that as
/// malformed, but it suggests that the chain has scheduled rules 2.
pub(super) fn has_version_2_transaction(block: &Block) -> bool {
    let mut transactions = block.iter_transactions().filter_map(Transaction::parse);
    transactions.any(|it| it.needs_version_2())
}

impl Target {
    /// Fails if the cluster would execute a block under other rules than the header file's. Returns
    /// whether it has the ledger's rules 1 at every height, and no header file confirms that.
    pub(super) async fn check_rules(&self, client: &Client) -> Result<bool> {
        let runtime = client.get_runtime().await?;
        let Some((height, trusted)) = self.rules else {
            return Ok(runtime.name == Ledger.name() && runtime.rules == Rules::default());
        };
        let own = runtime.rules.compute_digest(&runtime.name, height);
        ensure!(
            own == trusted,
            "the header file has rules version {} and rules hash {} at height {height}, but this cluster runs rules {} of {}, which give {} and {}",
            trusted.version,
            trusted.hash,
            runtime.rules,
            runtime.name,
            own.version,
            own.hash
        );
        Ok(false)
    }
}
