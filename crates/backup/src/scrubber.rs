//! Reading every object of a backup again and again, at a bounded rate, to find damage before a
//! restore does.

use std::{
    collections::HashSet,
    num::NonZeroU64,
    time::{Duration, Instant},
};

use crate::{catalog::Catalog, error::Result, store::Store};

/// A request costs as much as this many bytes.
const MIN_OBJECT_BYTES: u64 = 256 << 10;
/// A pass reads at this fraction of the rate of a base, and the pause after it is as many times longer.
const RATE_DIVISOR: u32 = 10;

pub(crate) struct Scrubber {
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

    /// Reads the next object and returns its name, if it still exists. Fails if two reads fail.
    pub(crate) fn check_next_object(
        &mut self,
        store: &Store,
        catalog: &Catalog,
        latest_height: u64,
    ) -> Result<Option<String>> {
        if self.names.is_empty() {
            (self.names, self.byte_count) = (list_names(catalog, latest_height), 0);
        }
        // Objects expire during a pass.
        let Some(name) = self.names.pop().filter(|name| catalog.has_object(name)) else {
            return Ok(None);
        };
        // The body `()` matches the beginning of every body.
        let read_object = || store.read_object::<()>(&name);
        let result = read_object().or_else(|_| read_object());
        let chunks = result.iter().flat_map(|it| &it.chunks);
        let byte_count = MIN_OBJECT_BYTES.max(chunks.map(|it| it.len() as u64).sum());
        self.byte_count += byte_count;
        self.next_read_at = Instant::now() + self.compute_duration(byte_count);
        if self.names.is_empty() {
            let pause = self.compute_duration(self.byte_count) * RATE_DIVISOR;
            self.next_read_at += pause.min(self.max_pause);
        }
        result.map(|_| Some(name))
    }
}
