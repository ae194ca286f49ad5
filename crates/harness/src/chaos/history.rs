//! The record of a run: what clients sent and received, and what was done to the nodes.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{ApiError, ClientError};
use kiroa_trie::Proof;
use kiroa_types::Key;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::FaultKind;
use crate::BlockLine;

const FORMAT_NAME: &str = "kiroa-history";
const FORMAT_VERSION: u32 = 1;

/// The first line of a history file.
#[derive(Serialize, Deserialize)]
struct Preamble {
    format: String,
    version: u32,
}

/// A record as a query returned it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProvenRecord {
    pub(crate) key: Key,
    /// In hex; empty if the key is absent.
    pub(crate) value: String,
    pub(crate) proof: Proof,
}

/// The kind of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    Submit,
    GetStatus,
    GetResult,
    GetRecords,
}

/// One observation. `start_us` is the time of the request that the event answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Event {
    /// The reference's result of one height.
    Reference { header: BlockLine },
    /// The client began to send a block.
    Submission { height: u64 },
    /// A coordinator acknowledged a block as committed.
    Result {
        scheduled_us: u64,
        header: BlockLine,
        coordinator: u16,
        send_count: u32,
    },
    /// A coordinator's status.
    Status {
        start_us: u64,
        coordinator: u16,
        epoch: u64,
        is_active: bool,
        header: BlockLine,
    },
    /// The answer to a query at `height`, or at the latest height.
    Answer {
        start_us: u64,
        height: Option<u64>,
        header: BlockLine,
        records: Vec<ProvenRecord>,
    },
    /// A failed request, after the client's own retries.
    Error {
        start_us: u64,
        operation: Operation,
        height: Option<u64>,
        cause: Option<ApiError>,
        is_retryable: bool,
        message: String,
    },
    /// The start of a fault.
    Fault { kind: FaultKind, targets: String },
    /// Every node takes part again, `duration_us` after a repair.
    Rejoin { duration_us: u64 },
    /// The fault has ended, every node takes part and the backlog has drained.
    Recovery,
    /// The cluster did not reach a state that the fault injector waited for.
    Stall { message: String },
    /// A process ended without being killed.
    Exit { message: String },
    /// The resident memory of every node, by name.
    Memory {
        resident_bytes: BTreeMap<String, u64>,
    },
}

/// An event with its time since the start of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) time_us: u64,
    pub(crate) event: Event,
}

/// The entries of one run, in time order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub(crate) entries: Vec<Entry>,
}

impl History {
    /// Writes the preamble and the entries as JSON lines.
    pub(crate) fn write_file(&self, path: &Path) -> Result<()> {
        let write = || {
            let mut file = BufWriter::new(File::create(path)?);
            let preamble = Preamble {
                format: FORMAT_NAME.into(),
                version: FORMAT_VERSION,
            };
            writeln!(file, "{}", serde_json::to_string(&preamble)?)?;
            for entry in &self.entries {
                writeln!(file, "{}", serde_json::to_string(entry)?)?;
            }
            anyhow::Ok(file.flush()?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Inverts [`Self::write_file`].
    pub fn read_file(path: &Path) -> Result<Self> {
        let read = || Self::parse(&fs::read_to_string(path)?);
        read().with_context(|| format!("cannot read the history in {}", path.display()))
    }

    pub(super) fn parse(text: &str) -> Result<Self> {
        let mut lines = text.lines();
        let Preamble { format, version } =
            serde_json::from_str(lines.next().unwrap_or_default()).context("invalid line 1")?;
        ensure!(
            format == FORMAT_NAME && version == FORMAT_VERSION,
            "expected format {FORMAT_NAME} version {FORMAT_VERSION}, found {format} version {version}"
        );
        let parse_entry = |(number, line): (usize, &str)| {
            serde_json::from_str(line).with_context(|| format!("invalid line {number}"))
        };
        let entries: Vec<Entry> = (2..).zip(lines).map(parse_entry).collect::<Result<_>>()?;
        ensure!(
            entries.is_sorted_by_key(|entry| entry.time_us),
            "the entries are not in time order"
        );
        Ok(Self { entries })
    }
}

/// Collects the events of concurrent tasks.
#[derive(Clone)]
pub(super) struct Recorder {
    started_at: Instant,
    entries: Arc<Mutex<Vec<Entry>>>,
}

impl Recorder {
    pub(super) fn new() -> Self {
        Self {
            started_at: Instant::now(),
            entries: Arc::default(),
        }
    }

    pub(super) fn convert_time(&self, time: Instant) -> u64 {
        (time - self.started_at).as_micros() as u64
    }

    pub(super) fn record_event(&self, event: Event) {
        self.record_event_at(Instant::now(), event);
    }

    pub(super) fn record_event_at(&self, time: Instant, event: Event) {
        let time_us = self.convert_time(time);
        let mut entries = self.entries.lock().expect("no holder panics");
        entries.push(Entry { time_us, event });
    }

    pub(super) fn record_error(
        &self,
        started_at: Instant,
        operation: Operation,
        height: Option<u64>,
        error: &ClientError,
    ) {
        self.record_event(Event::Error {
            start_us: self.convert_time(started_at),
            operation,
            height,
            cause: match error {
                ClientError::Api(cause) => Some(cause.clone()),
                _ => None,
            },
            is_retryable: error.is_retryable(),
            message: error.to_string(),
        });
    }

    /// Returns the highest height of any header that a client has received.
    pub(super) fn find_highest_height(&self) -> u64 {
        let entries = self.entries.lock().expect("no holder panics");
        let heights = entries.iter().filter_map(|entry| match entry.event {
            Event::Result { header, .. }
            | Event::Status { header, .. }
            | Event::Answer { header, .. } => Some(header.height),
            _ => None,
        });
        heights.fold(0, u64::max)
    }

    /// Returns the events so far, after the `expected` results.
    pub(super) fn build_history(&self, expected: impl Iterator<Item = BlockLine>) -> History {
        let references = expected.map(|header| Entry {
            time_us: 0,
            event: Event::Reference { header },
        });
        let mut entries: Vec<_> = references.collect();
        entries.append(&mut self.entries.lock().expect("no holder panics"));
        entries.sort_by_key(|entry| entry.time_us);
        History { entries }
    }
}
