//! What the snapshot commands print, which is also the content of a header file.

use std::{
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result};
use kiroa_harness::read_text;
use kiroa_storage::Snapshot;
use kiroa_types::{Hash, Header, RulesDigest, StateVersion};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The alias makes the output of `kiroa status --json` a header file.
    #[serde(alias = "committed_height")]
    pub(super) height: u64,
    pub(super) lineage: Hash,
    pub(super) state_root: Hash,
    pub(super) block_hash: Hash,
    pub(super) receipts_root: Hash,
    /// This field and the next three are `None` for a snapshot that records no rules.
    rules_version: Option<u32>,
    rules_hash: Option<Hash>,
    /// A reader computes it from the other fields.
    #[serde(skip_deserializing)]
    header_hash: Option<Hash>,
    rules: Option<String>,
    pub(super) runtime: Option<String>,
    #[serde(default)]
    pub(super) record_count: u64,
    /// The partitions whose file is absent, and whose records are not counted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) missing_partitions: Vec<u16>,
}

impl Summary {
    pub(crate) fn read_header_file(path: &Path) -> Result<Self> {
        serde_json::from_str(&read_text(path)?)
            .with_context(|| format!("{} is not a header file", path.display()))
    }

    pub(crate) fn get_rules_digest(&self) -> Option<RulesDigest> {
        Some(RulesDigest {
            version: self.rules_version?,
            hash: self.rules_hash?,
        })
    }

    pub(super) fn from_snapshot(snapshot: &Snapshot) -> Self {
        let header = snapshot.get_header();
        let named_rules = snapshot.get_rules().zip(snapshot.get_runtime());
        let digest = named_rules
            .map(|(rules, runtime)| rules.compute_digest(runtime, header.version.height));
        Self {
            height: header.version.height,
            lineage: header.version.lineage,
            state_root: header.state_root,
            block_hash: header.block_hash,
            receipts_root: header.receipts_root,
            rules_version: digest.map(|digest| digest.version),
            rules_hash: digest.map(|digest| digest.hash),
            header_hash: digest.map(|digest| header.compute_hash(&digest)),
            rules: snapshot.get_rules().map(ToString::to_string),
            runtime: snapshot.get_runtime().map(str::to_owned),
            record_count: snapshot.count_records(),
            missing_partitions: snapshot.list_missing_partitions(),
        }
    }

    pub(crate) fn to_header(&self) -> Header {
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

    pub(super) fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every field has a JSON representation") + "\n"
    }

    pub(super) fn print(&self, is_json: bool) -> io::Result<()> {
        let output = &mut io::stdout();
        if is_json {
            return write!(output, "{}", self.to_json());
        }
        writeln!(output, "height         {}", self.height)?;
        writeln!(output, "lineage        {}", self.lineage)?;
        writeln!(output, "state root     {}", self.state_root)?;
        writeln!(output, "block hash     {}", self.block_hash)?;
        writeln!(output, "receipts root  {}", self.receipts_root)?;
        writeln!(
            output,
            "runtime        {}",
            self.runtime.as_deref().unwrap_or("not recorded")
        )?;
        if let Some((rules, header_hash)) = self.rules.as_ref().zip(self.header_hash) {
            writeln!(output, "rules          {rules}")?;
            writeln!(output, "header hash    {header_hash}")?;
        }
        writeln!(output, "records        {}", self.record_count)?;
        if !self.missing_partitions.is_empty() {
            writeln!(
                output,
                "missing        partitions {:?}",
                self.missing_partitions
            )?;
        }
        Ok(())
    }
}
