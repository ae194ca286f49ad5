//! `kiroa snapshot verify`, whose arguments `import` shares.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use kiroa_harness::read_text;
use kiroa_storage::{Progress, Snapshot};
use kiroa_types::{Hash, Header, StateVersion};

use super::summary::Summary;

/// Check a snapshot against a trusted header
///
/// Give --header, or all five values, which `kiroa snapshot export` and `kiroa status` print.
#[derive(Debug, clap::Args)]
pub(super) struct TrustedSnapshot {
    /// The snapshot file, or the directory of an export with --split
    #[arg(long)]
    file: PathBuf,
    /// A header file from an export that you trust
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "HeaderArguments",
        required_unless_present = "HeaderArguments"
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

impl TrustedSnapshot {
    /// Returns the trusted header, and the runtime that a header file names.
    fn read_header(&self) -> Result<(Header, Option<String>)> {
        match (&self.header, &self.values) {
            (Some(path), _) => {
                let summary: Summary = serde_json::from_str(&read_text(path)?)
                    .with_context(|| format!("{} is not a header file", path.display()))?;
                Ok((summary.to_header(), summary.runtime))
            }
            (None, Some(values)) => {
                let header = Header {
                    version: StateVersion {
                        height: values.height,
                        lineage: values.lineage,
                    },
                    block_hash: values.block_hash,
                    state_root: values.state_root,
                    receipts_root: values.receipts_root,
                };
                Ok((header, None))
            }
            (None, None) => bail!("--header or the five header values are required"),
        }
    }

    pub(super) fn open_snapshot(&self) -> Result<OpenedSnapshot> {
        let (trusted_header, header_runtime) = self.read_header()?;
        let snapshot = Snapshot::open(&self.file)?;
        let mut summary = Summary::from_snapshot(&snapshot);
        for expected in [&header_runtime, &self.runtime].into_iter().flatten() {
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
