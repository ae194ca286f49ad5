//! A database of the index that proves at its start that it has lost no write but the last ones.
//!
//! `fjall` silently ends a journal at its first damaged entry, and then replays the next journal. So
//! each write adds a key of its own, and a count of those keys shows a gap.

use std::path::Path;

use fjall::PersistMode;
use parking_lot::Mutex;

use super::{
    IndexError,
    layout::{
        FORMAT_VERSION, KeyOwner, PROGRESS_KEY, Progress, ResultId, SUMMARY_KEY, WRITE_PREFIX,
        WriteSummary, decode_value, encode_value,
    },
    store::{Entry, Store},
};

pub(super) struct Stripe {
    pub(super) store: Store,
    /// Locked during a write, so that the writes are in the order of their numbers.
    summary: Mutex<Option<WriteSummary>>,
}

impl Stripe {
    pub(super) fn open(path: &Path, index: usize, memtable_bytes: u64) -> Result<Self, IndexError> {
        let owner = KeyOwner::Stripe(index);
        let mut store = Store::open(path, owner, memtable_bytes)?;
        // Nothing shows which genesis an interrupted import was of.
        if store.read_latest_value(&PROGRESS_KEY)?.is_none() {
            store = store.clear(owner, memtable_bytes)?;
        }
        let summary = store.read_latest_value(&SUMMARY_KEY)?;
        let summary: Option<WriteSummary> = summary.map(|it| decode_value(&it)).transpose()?;
        if store.count_keys(&WRITE_PREFIX)? != summary.map_or(0, |it| it.write_count) {
            return Err(IndexError::Incomplete(path.to_owned()));
        }
        Ok(Self {
            store,
            summary: Mutex::new(summary),
        })
    }

    /// Returns `None` if the stripe lacks the genesis.
    pub(super) fn read_progress(&self) -> Result<Option<Progress>, IndexError> {
        let Some(bytes) = self.store.read_latest_value(&PROGRESS_KEY)? else {
            return Ok(None);
        };
        match decode_value(&bytes)? {
            FORMAT_VERSION => decode_value(&bytes).map(Some),
            format_version => Err(IndexError::OtherFormat(format_version)),
        }
    }

    pub(super) fn get_highest_result(&self) -> Option<ResultId> {
        self.summary.lock().map(|it| it.highest_result)
    }

    /// Writes `entries`, which belong to `result`, atomically.
    pub(super) fn write_entries(
        &self,
        mut entries: Vec<Entry>,
        result: ResultId,
        mode: PersistMode,
    ) -> Result<(), IndexError> {
        let mut summary = self.summary.lock();
        let write_index = summary.map_or(0, |it| it.write_count);
        let previous_result = summary.map(|it| it.highest_result);
        let higher_result = previous_result.filter(|it| it.height > result.height);
        let new_summary = WriteSummary {
            write_count: write_index + 1,
            highest_result: higher_result.unwrap_or(result),
        };
        let write_key = [&WRITE_PREFIX[..], &write_index.to_be_bytes()].concat();
        entries.push(Entry::new(&write_key, &[]));
        entries.push(Entry::new(&SUMMARY_KEY, &encode_value(&new_summary)));
        self.store.write_entries(entries, mode)?;
        *summary = Some(new_summary);
        Ok(())
    }
}
