//! Reading every object of a backup again and again, at a bounded rate, to find damage before a
//! restore does.

use std::{
    collections::HashSet,
    num::NonZeroU64,
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use crate::{catalog::Catalog, error::Result, store::Store};

/// A request costs as much as this many bytes.
const MIN_OBJECT_BYTES: u64 = 256 << 10;
/// A pass reads at this fraction of the rate of a base, and the pause after it is as many times longer.
const RATE_DIVISOR: u32 = 10;

/// A read on a thread of its own, so that the log stays current on a slow link.
struct Read {
    name: String,
    /// The size of the chunks, and the duration of the read.
    result: Receiver<(Result<u64>, Duration)>,
}

/// Checks the checksums of the object `name`, and returns the size of its chunks.
fn read_object(store: &Store, name: &str) -> Result<u64> {
    // The body `()` matches the beginning of every body.
    let chunks = store.read_object::<()>(name)?.chunks;
    Ok(chunks.iter().map(|it| it.len() as u64).sum())
}

pub(crate) struct Scrubber {
    read: Option<Read>,
    /// The rest of the pass. The last is read first.
    names: Vec<String>,
    /// The cost of the pass so far.
    byte_count: u64,
    next_read_at: Instant,
    base_rate: NonZeroU64,
    max_pause: Duration,
}

/// Lists the parts and the log objects, ending with those that the base of `latest_height` needs.
/// Each group is in random order, so that short runs cover it too.
fn list_names(catalog: &Catalog, latest_height: u64) -> Vec<String> {
    let parts = catalog
        .parts
        .iter()
        .map(|it| (it.to_string(), it.base_height));
    let log = catalog
        .log
        .iter()
        .map(|it| (it.to_string(), it.last_height));
    let (latest, earlier): (HashSet<_>, _) =
        parts.chain(log).partition(|(_, it)| *it >= latest_height);
    Vec::from_iter(earlier.into_iter().chain(latest).map(|(name, _)| name))
}

impl Scrubber {
    pub(crate) fn new(base_rate: NonZeroU64, max_pause: Duration) -> Self {
        Self {
            read: None,
            names: Vec::new(),
            byte_count: 0,
            next_read_at: Instant::now(),
            base_rate,
            max_pause,
        }
    }

    /// Returns the time until the rate permits the next read.
    pub(crate) fn get_delay(&self) -> Duration {
        self.next_read_at.saturating_duration_since(Instant::now())
    }

    /// Returns whether the pass has ended, or has read as much as a base does in a second.
    pub(crate) fn has_read_sample(&self) -> bool {
        self.names.is_empty() || self.byte_count >= self.base_rate.get()
    }

    fn compute_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.base_rate.get() as f64) * RATE_DIVISOR
    }

    /// Begins to read the next object, unless that has expired during the pass.
    fn start_read(&mut self, store: &Store, catalog: &Catalog, latest_height: u64) -> Option<Read> {
        if self.names.is_empty() {
            (self.names, self.byte_count) = (list_names(catalog, latest_height), 0);
        }
        let name = self.names.pop().filter(|name| catalog.has_object(name))?;
        let (store, (sender, result)) = (store.open_reader(), mpsc::channel());
        let read = Read {
            name: name.clone(),
            result,
        };
        thread::spawn(move || {
            let (start, result) = (Instant::now(), read_object(&store, &name));
            sender.send((result, start.elapsed())).ok()
        });
        Some(read)
    }

    /// Begins to read the next object, or continues to await it, for up to `timeout`. Returns its name
    /// once it is read, if it still exists. Fails if two reads fail.
    pub(crate) fn check_next_object(
        &mut self,
        store: &Store,
        catalog: &Catalog,
        latest_height: u64,
        timeout: Duration,
    ) -> Result<Option<String>> {
        let Some(read) =
            (self.read.take()).or_else(|| self.start_read(store, catalog, latest_height))
        else {
            return Ok(None);
        };
        let (result, duration) = match read.result.recv_timeout(timeout) {
            Err(RecvTimeoutError::Timeout) => {
                self.read = Some(read);
                return Ok(None);
            }
            result => result.expect("a read does not panic"),
        };
        if !catalog.has_object(&read.name) {
            return Ok(None);
        }
        // The writer repeats a failed read itself, because it may have replaced the object meanwhile.
        let result = result.or_else(|_| read_object(store, &read.name));
        let byte_count = MIN_OBJECT_BYTES.max(*result.as_ref().unwrap_or(&0));
        self.byte_count += byte_count;
        // A slow link stays free for at least half of the time.
        let pause = self.compute_duration(byte_count).max(duration);
        self.next_read_at = Instant::now() + pause;
        if self.names.is_empty() {
            let pause = self.compute_duration(self.byte_count) * RATE_DIVISOR;
            self.next_read_at += pause.min(self.max_pause);
        }
        result.map(|_| Some(read.name))
    }
}
