//! What one validator, or the reference, computed at each height.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, ensure};
use kiroa_types::{Hash, Partitioning};
use serde::{Deserialize, Serialize};

use crate::{BlockLine, read_json_lines};

/// A line of `kiroa agreement record`, or of `kiroa reference --json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLine {
    /// The block's hash and roots.
    #[serde(flatten)]
    pub block: BlockLine,
    /// It also covers the chain's rules. Records of earlier releases lack it.
    #[serde(default)]
    pub header_hash: Option<Hash>,
    /// From the block's scheduled time until its durable result.
    pub latency_ms: f64,
    /// The subtree root of each partition; `None` if no replica of it answered.
    #[serde(default)]
    pub partition_roots: Vec<Option<Hash>>,
}

/// The lines of one file.
#[derive(Clone, Debug)]
pub struct Record {
    /// The path of the file.
    pub(crate) name: String,
    /// By height.
    pub(crate) lines: BTreeMap<u64, RecordLine>,
}

impl Record {
    /// Reads and validates the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let (name, mut lines) = (path.display().to_string(), BTreeMap::new());
        for line in read_json_lines::<RecordLine>(path)? {
            let (height, root_count) = (line.block.height, line.partition_roots.len());
            ensure!(
                root_count == 0 || Partitioning::new(root_count).is_some(),
                "{name} has {root_count} partition roots at height {height}; expected a power of two up to 256"
            );
            ensure!(
                lines.insert(height, line).is_none(),
                "{name} has two lines for height {height}"
            );
        }
        Ok(Self { name, lines })
    }
}
