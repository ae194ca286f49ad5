//! Checking that the stored objects of a base and the log have the state root of a height, as a restore does, but without files.

use std::{
    collections::{BTreeSet, HashMap},
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiroa_storage::StagedSnapshot;

use crate::{
    BackupError,
    base::BaseIndex,
    cursor::SegmentCursor,
    error::Result,
    log::{LogIndex, LogName, RootedHeader},
    log_reader::LogReader,
    source::Supplier,
    store::Store,
};

/// A large key byte is rebuilt in several passes, between which this much of its log stays in memory.
const CACHED_LOG_BYTES: usize = 128 << 20;

/// The inputs of a check.
struct Task {
    store: Store,
    base: BaseIndex,
    height: u64,
    /// The objects between the base and `height`.
    log: BTreeSet<LogName>,
    max_rate: NonZeroU64,
    is_cancelled: Arc<AtomicBool>,
}

impl Task {
    fn read_header(&self, height: u64) -> Result<RootedHeader> {
        let has_height = |it: &&LogName| (it.parent_height..=it.last_height).contains(&height);
        let name = self.log.iter().find(has_height);
        let name = *name.expect("the log reaches every segment of a checked base");
        let mut index = LogIndex::read_from(&self.store, name)?;
        Ok((index.headers).swap_remove((height - name.parent_height) as usize))
    }

    /// Brings the segments to the height, and compares their root with its header. Returns the number
    /// of bytes that it has read.
    fn check_root(&self) -> Result<u64> {
        let height = self.height;
        let header = self.read_header(height)?.header;
        let (store, log_store) = (&self.store.open_reader(), self.store.open_reader());
        let (base, counters) = (
            &self.base,
            [store, &log_store].map(|it| it.received_bytes.clone()),
        );
        let count_bytes = || counters.iter().map(|it| it.load(Relaxed)).sum::<u64>();
        let mut cursor = SegmentCursor::new(Supplier::Base { store, base });
        let mut log = LogReader::with_read_ahead(log_store, self.log.clone());
        let (start, mut roots) = (Instant::now(), Vec::new());
        let limit_rate = || {
            let seconds = count_bytes() as f64 / self.max_rate.get() as f64;
            thread::sleep(Duration::from_secs_f64(seconds).saturating_sub(start.elapsed()));
        };
        for key_byte in 0..=u8::MAX {
            if self.is_cancelled.load(Relaxed) {
                return Err(BackupError::NotCovered("the check is cancelled".to_owned()));
            }
            let segments = cursor.iter_segments(key_byte).inspect(|_| limit_rate());
            let (mut write_sets, mut cached_bytes) = (HashMap::<u64, Bytes>::new(), 0);
            let read_write_set = |height| {
                if let Some(write_set) = write_sets.get(&height) {
                    return Ok(write_set.clone());
                }
                let write_set = log.read_write_set(key_byte, height)?;
                limit_rate();
                cached_bytes += write_set.len();
                if cached_bytes <= CACHED_LOG_BYTES {
                    write_sets.insert(height, write_set.clone());
                }
                Ok(write_set)
            };
            let version = header.version;
            roots.push(StagedSnapshot::hash_segments(
                key_byte,
                version,
                segments,
                read_write_set,
            )?);
        }
        match kiroa_trie::fold_roots(&roots) == Ok(header.state_root) {
            true => Ok(count_bytes()),
            false => Err(BackupError::Invalid(format!(
                "the records of the base of height {} do not have their root at height {height}",
                base.height
            ))),
        }
    }
}

/// A check that runs on a thread of its own, so that the log stays current. Dropping it cancels it.
pub(crate) struct BaseCheck {
    pub(crate) base: BaseIndex,
    result: Receiver<Result<u64>>,
    is_cancelled: Arc<AtomicBool>,
}

impl BaseCheck {
    /// Begins to bring `base` to `height`, at `max_rate` bytes a second. `log` must reach that height
    /// from all its segments.
    pub(crate) fn start(
        store: &Store,
        base: BaseIndex,
        height: u64,
        log: impl Iterator<Item = LogName>,
        max_rate: NonZeroU64,
    ) -> Self {
        let (first_height, last_height) = (
            base.height.min(height),
            base.find_highest_height().max(height),
        );
        let log =
            log.filter(|it| it.parent_height <= last_height && first_height <= it.last_height);
        let (is_cancelled, (sender, result)) = (Arc::<AtomicBool>::default(), mpsc::channel());
        let task = Task {
            store: store.open_reader(),
            base: base.clone(),
            height,
            log: log.collect(),
            max_rate,
            is_cancelled: is_cancelled.clone(),
        };
        // A failure discards objects, so one faulty read must not suffice.
        thread::spawn(move || {
            sender
                .send(task.check_root().or_else(|_| task.check_root()))
                .ok()
        });
        Self {
            base,
            result,
            is_cancelled,
        }
    }

    /// Returns the number of bytes that the check has read, or its failure, if it ends within `timeout`.
    pub(crate) fn wait_for_result(&self, timeout: Duration) -> Option<Result<u64>> {
        match self.result.recv_timeout(timeout) {
            Err(RecvTimeoutError::Timeout) => None,
            result => Some(result.expect("a check does not panic")),
        }
    }
}

impl Drop for BaseCheck {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
    }
}
