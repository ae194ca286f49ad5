//! What clients sent and received, and its file format: JSON lines.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::model::Rules;

const FORMAT_LINE: &str = r#"{"format":"kiroa-checker-history","version":1}"#;

/// A block's header and receipts, in hex. A line of `kiroa submit --json` decodes as one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub(crate) height: u64,
    pub(crate) block_hash: String,
    pub(crate) state_root: String,
    pub(crate) receipts_root: String,
    pub(crate) lineage: Option<String>,
    pub(crate) receipts: Option<String>,
    pub(crate) header_hash: Option<String>,
    pub(crate) commitment: Option<String>,
}

/// A record with its proof, in hex. `leaf` is a key and a value hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProvenRecord {
    pub(crate) key: String,
    pub(crate) value: String,
    pub(crate) siblings: Vec<String>,
    pub(crate) leaf: Option<(String, String)>,
}

/// The keys whose leading bits are `index`, among `count` partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub(crate) index: u16,
    pub(crate) count: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Event {
    /// The chain was created with this schedule, instead of that of its genesis.
    Rules { schedule: Rules },
    /// The block of `height` was due for submission.
    Submission { height: u64 },
    /// The submitting client received a block's result.
    Commit { outcome: Outcome },
    /// `Speculate` returned, for the block of `height` or its rival.
    Proposal {
        height: u64,
        is_rival: bool,
        outcome: Outcome,
    },
    /// `GetResult` returned.
    Result { height: u64, outcome: Outcome },
    /// `GetRecords` returned.
    Records {
        height: Option<u64>,
        keys: Vec<String>,
        outcome: Outcome,
        records: Vec<ProvenRecord>,
    },
    /// `GetChanges` returned a block for `height`, whose records have the `digest` of `digest_changes`.
    Changes {
        height: u64,
        partition: Partition,
        outcome: Outcome,
        digest: String,
    },
    /// `GetStatus` returned.
    Status {
        node: String,
        is_ready: bool,
        epoch: u64,
        outcome: Option<Outcome>,
    },
    /// `kiroa status` ended.
    StatusCommand { is_success: bool },
    /// A call for `height` failed with an error of `kind` that is not retryable.
    Refusal {
        height: Option<u64>,
        kind: String,
        message: String,
    },
    /// A process ended without being killed; for a command, with a failure.
    Exit { process: String, status: String },
    /// A fault was in effect.
    Fault { description: String },
    /// No block may be pending for more than `limit_ms` of this entry's duration.
    ProgressRequired { limit_ms: f64 },
    /// The client's links had no fault, so the coordinator had every submitted block.
    StatusRequired,
    /// The cluster did not reach `condition` within the timeout.
    Timeout { condition: String },
}

/// An event, with the times of its request and its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) start_ms: f64,
    pub(crate) end_ms: f64,
    #[serde(flatten)]
    pub(crate) event: Event,
}

/// Appends entries to a history file, in the order of `end_ms`.
pub(crate) struct Recorder {
    origin: Instant,
    file: Mutex<File>,
}

impl Recorder {
    pub(crate) fn create(path: &Path) -> Result<Self> {
        let mut file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        writeln!(file, "{FORMAT_LINE}")?;
        Ok(Self {
            origin: Instant::now(),
            file: Mutex::new(file),
        })
    }

    /// Records `event` as lasting from `start` until now.
    pub(crate) fn record_event(&self, start: Instant, event: Event) -> Result<()> {
        let mut file = self.file.lock();
        let [start_ms, end_ms] =
            [start, Instant::now()].map(|time| (time - self.origin).as_micros() as f64 / 1e3);
        let line = serde_json::to_string(&Entry {
            start_ms,
            end_ms,
            event,
        })? + "\n";
        Ok(file.write_all(line.as_bytes())?)
    }
}

pub(crate) fn read_history(path: &Path) -> Result<Vec<Entry>> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut lines = text.trim_start_matches('\u{feff}').lines();
    ensure!(
        lines.next() == Some(FORMAT_LINE),
        "{} does not start with {FORMAT_LINE}",
        path.display()
    );
    let decode_line = |(line, number)| {
        serde_json::from_str(line)
            .with_context(|| format!("line {number} of {} is invalid", path.display()))
    };
    lines.zip(2..).map(decode_line).collect()
}
