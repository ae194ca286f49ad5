//! What the operator trusts about the last block of a replay.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use kiroa_client::Client;
use kiroa_ledger::{Ledger, Transaction, decode_timestamp};
use kiroa_types::{Block, Hash, NodeId, Rules, RulesDigest, Runtime, RuntimeDescription};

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
    /// The chain's rules schedule, such as 1,2@500. Nothing is submitted unless the cluster has it.
    /// It is required beside --trusted-lineage until the cluster has passed its last scheduled change.
    #[arg(long, value_name = "SCHEDULE", requires = "trusted_lineage")]
    rules: Option<Rules>,
}

pub(super) struct Target {
    pub(super) lineage: Option<Hash>,
    pub(super) header_hash: Option<Hash>,
    /// The height and the rules of a header file.
    rules: Option<(u64, RulesDigest)>,
    stated_rules: Option<Rules>,
}

impl TargetArguments {
    pub(super) fn read_target(&self) -> Result<Target> {
        let Some(path) = &self.header else {
            return Ok(Target {
                lineage: self.trusted_lineage,
                header_hash: self.trusted_header_hash,
                rules: None,
                stated_rules: self.rules.clone(),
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
            stated_rules: None,
        })
    }
}

/// Returns whether `block` has a transaction of rules 2, such as a timestamp. A chain of rules 1 may
/// commit that as malformed, but it suggests that the chain has scheduled rules 2.
pub(super) fn has_version_2_transaction(block: &Block) -> bool {
    block.iter_transactions().any(|bytes| {
        decode_timestamp(bytes).is_some()
            || Transaction::parse(bytes).is_some_and(|it| it.needs_version_2())
    })
}

impl Target {
    /// Fails unless a cluster with `rules` has the stated ones, or has no change above `committed_height`
    /// that would need them: a lineage does not show the height of a change.
    fn check_stated_rules(&self, rules: &Rules, committed_height: u64) -> Result<()> {
        match &self.stated_rules {
            Some(stated) => ensure!(
                stated == rules,
                "--rules is {stated}, but this cluster runs rules {rules}"
            ),
            None => ensure!(
                self.lineage.is_none()
                    || rules.get_version(committed_height) == rules.get_version(u64::MAX),
                "this cluster's schedule {rules} has a change above height {committed_height}, and a lineage does not show that the chain has it at the same height. Pass the chain's schedule as --rules, or --header with the output of `kiroa status --json` for a cluster that you trust"
            ),
        }
        Ok(())
    }

    /// Fails unless the schedule `rules` of `runtime_name` is the chain's above `committed_height`.
    fn check_schedule(
        &self,
        runtime_name: &str,
        rules: &Rules,
        committed_height: u64,
    ) -> Result<()> {
        let Some((height, trusted)) = self.rules else {
            return self.check_stated_rules(rules, committed_height);
        };
        let own = rules.compute_digest(runtime_name, height);
        ensure!(
            own == trusted,
            "the header file has rules version {} and rules hash {} at height {height}, but this cluster runs rules {rules} of {runtime_name}, which give {} and {}",
            trusted.version,
            trusted.hash,
            own.version,
            own.hash
        );
        Ok(())
    }

    /// Fails if the cluster could execute a block above `committed_height` under other rules than the
    /// chain's. Returns the runtime that it has checked.
    pub(super) async fn check_rules(
        &self,
        client: &Client,
        committed_height: u64,
    ) -> Result<RuntimeDescription> {
        // A schedule that a node loads or applies between these calls shows in the later one.
        let (_, status) = client.get_status().await?;
        let pending_schedules = list_pending_schedules(client).await;
        let runtime = client.get_runtime().await?;
        self.check_schedule(&runtime.name, &runtime.rules, committed_height)?;
        for (node, rules) in pending_schedules {
            (self.check_schedule(&runtime.name, &rules, committed_height))
                .with_context(|| format!("{node} will restart with the rules {rules}"))?;
        }
        let config = client.get_config();
        let is_newer =
            (status.partitions.iter()).all(|it| it.record.config_revision < config.revision);
        if is_newer && runtime.name == Ledger.name() {
            (self.check_schedule(&runtime.name, &config.rules, committed_height)).with_context(
                || {
                    format!(
                        "the cluster will restart with the rules {} of this cluster.toml",
                        config.rules
                    )
                },
            )?;
        }
        Ok(runtime)
    }

    /// Returns whether `runtime` has the ledger's rules 1 at every height, and nothing confirms that.
    pub(super) fn is_version_1_assumed(&self, runtime: &RuntimeDescription) -> bool {
        let is_default = runtime.name == Ledger.name() && runtime.rules == Rules::default();
        is_default && self.rules.is_none() && self.stated_rules.is_none()
    }
}

/// Lists the coordinators that have loaded another schedule than they run, each with that schedule.
async fn list_pending_schedules(client: &Client) -> Vec<(NodeId, Rules)> {
    let indexes = client.get_config().list_coordinators().into_iter();
    let calls = indexes.map(NodeId::Coordinator).map(async |node| {
        let samples = client.get_diagnostics(node, None).await.ok()?.samples;
        let sample =
            (samples.iter()).find(|it| it.name == "config_pending_rules" && it.value > 0)?;
        Some((node, sample.labels.get("rules")?.parse().ok()?))
    });
    join_all(calls).await.into_iter().flatten().collect()
}
