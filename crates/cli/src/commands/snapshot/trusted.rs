//! `kiroa snapshot verify`, whose arguments `import` shares.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiroa_ledger::Ledger;
use kiroa_storage::{Progress, Snapshot};
use kiroa_types::{Hash, Header, Runtime, StateVersion};

use super::summary::Summary;

/// Check a snapshot against a trusted header
///
/// Give --trusted-header-hash, --header, or all five values, which `kiroa snapshot export` and `kiroa status` print.
#[derive(Debug, clap::Args)]
pub(super) struct TrustedSnapshot {
    /// The snapshot file, or the directory of an export with --split
    #[arg(long)]
    file: PathBuf,
    /// The header hash of the snapshot's height, from a source that you trust, such as consensus
    #[arg(long, value_name = "HEX")]
    pub(super) trusted_header_hash: Option<Hash>,
    /// A header file from an export that you trust
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "HeaderArguments",
        required_unless_present_any = ["HeaderArguments", "trusted_header_hash"]
    )]
    pub(super) header: Option<PathBuf>,
    #[command(flatten)]
    values: Option<HeaderArguments>,
    /// The chain's runtime. A snapshot that names another one is refused
    #[arg(long, value_name = "NAME")]
    runtime: Option<String>,
    /// Accept a split snapshot without the files of some partitions
    #[arg(long)]
    partial: bool,
}

#[derive(Debug, clap::Args)]
#[group(requires_all = ["height", "lineage", "state_root", "block_hash", "receipts_root"])]
struct HeaderArguments {
    /// The height, from a source that you trust, such as consensus or your own export
    #[arg(long, required = false)]
    height: u64,
    /// The trusted lineage at that height
    #[arg(long, value_name = "HEX", required = false)]
    lineage: Hash,
    /// The trusted state root at that height
    #[arg(long, value_name = "HEX", required = false)]
    state_root: Hash,
    /// The trusted hash of the block at that height
    #[arg(long, value_name = "HEX", required = false)]
    block_hash: Hash,
    /// The trusted receipts root of that block
    #[arg(long, value_name = "HEX", required = false)]
    receipts_root: Hash,
}

/// A snapshot whose records are not verified yet.
pub(super) struct OpenedSnapshot {
    pub(super) snapshot: Snapshot,
    pub(super) trusted_header: Header,
    /// Its runtime is the one that the snapshot or the operator names.
    pub(super) summary: Summary,
}

impl HeaderArguments {
    fn to_header(&self) -> Header {
        Header {
            version: StateVersion {
                height: self.height,
                lineage: self.lineage,
            },
            block_hash: self.block_hash,
            state_root: self.state_root,
            receipts_root: self.receipts_root,
        }
    }
}

impl TrustedSnapshot {
    /// Checks the rules and the header hash of `snapshot` against the trusted ones.
    fn check_rules(
        &self,
        snapshot: &Snapshot,
        runtime: &str,
        header_file: Option<&Summary>,
    ) -> Result<()> {
        let header = snapshot.get_header();
        let height = header.version.height;
        // The trusted hashes cover the rules, so a wrong assumption fails the comparison.
        let rules = snapshot.get_rules().cloned().unwrap_or_default();
        let digest = rules.compute_digest(runtime, height);
        let description = match snapshot.get_rules() {
            Some(_) => format!("height {height}, rules {rules} of {runtime}"),
            None => {
                format!("height {height}; it records no rules, so {rules} of {runtime} is assumed")
            }
        };
        if let Some(trusted) = self.trusted_header_hash {
            let found = header.compute_hash(&digest);
            ensure!(
                found == trusted,
                "the snapshot ({description}) has header hash {found}, but the trusted header hash is {trusted}"
            );
        }
        // The verification names a differing field of the header.
        let header_file = header_file.filter(|file| file.to_header() == header);
        if let Some(trusted) = header_file.and_then(Summary::get_rules_digest) {
            ensure!(
                digest == trusted,
                "the snapshot ({description}) has rules version {} and rules hash {}, but the header file has {} and {}",
                digest.version,
                digest.hash,
                trusted.version,
                trusted.hash
            );
        }
        Ok(())
    }

    pub(super) fn open_snapshot(&self) -> Result<OpenedSnapshot> {
        let header_file = self
            .header
            .as_deref()
            .map(Summary::read_header_file)
            .transpose()?;
        let snapshot = Snapshot::open(&self.file)?;
        let mut summary = Summary::from_snapshot(&snapshot);
        let header_runtime = header_file.iter().flat_map(|file| &file.runtime);
        for expected in header_runtime.chain(&self.runtime) {
            let found = summary.runtime.get_or_insert_with(|| expected.clone());
            ensure!(
                found == expected,
                "the snapshot has runtime {found:?}, but the trusted runtime is {expected:?}"
            );
        }
        ensure!(
            self.partial || summary.missing_partitions.is_empty(),
            "{} lacks partitions {:?}; add their files, or pass --partial",
            self.file.display(),
            summary.missing_partitions
        );
        let runtime = summary.runtime.as_deref().unwrap_or(Ledger.name());
        self.check_rules(&snapshot, runtime, header_file.as_ref())?;
        let trusted_header = header_file
            .map(|file| file.to_header())
            .or(self.values.as_ref().map(HeaderArguments::to_header))
            .or(self.trusted_header_hash.map(|_| snapshot.get_header()))
            .context("--trusted-header-hash, --header or the five header values are required")?;
        Ok(OpenedSnapshot {
            snapshot,
            trusted_header,
            summary,
        })
    }

    pub(super) fn verify_snapshot(&self, report_progress: &Progress<'_>) -> Result<Summary> {
        let opened = self.open_snapshot()?;
        (opened.snapshot).verify(&opened.trusted_header, report_progress)?;
        Ok(opened.summary)
    }
}
