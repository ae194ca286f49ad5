//! Retaining the log for the receivers of transfers, so that a slow one does not start over.

use std::{collections::BTreeMap, time::Duration};

use super::Storage;
use crate::error::Result;

/// Time for which one request holds the log. It outlasts a restart of the receiver.
const HOLD_TIMEOUT: Duration = Duration::from_secs(60);
/// Bound on the tracked heights. The lowest ones retain the others.
const MAX_HOLD_COUNT: usize = 1024;

/// The heights from which receivers need blocks, each with its expiry; `None` until the next check.
#[derive(Default)]
pub(super) struct LogHolds(BTreeMap<u64, Option<Duration>>);

impl Storage {
    /// Retains the blocks from `height` on for [`HOLD_TIMEOUT`].
    pub(crate) fn hold_log(&self, height: u64) {
        let LogHolds(holds) = &mut *self.log_holds.lock();
        if holds.len() == MAX_HOLD_COUNT && !holds.contains_key(&height) {
            // The request then renews the nearest lower hold, so that it outlives the older ones.
            let lower = holds.range_mut(..height).next_back();
            if let Some((_, expiry)) = lower {
                *expiry = None;
                return;
            }
            holds.pop_last();
        }
        holds.insert(height, None);
    }

    /// Ends the holds on the log whose receivers have sent no request for some time, and returns when
    /// to call it again. `now` is the time on any monotonic clock.
    pub fn expire_holds(&self, now: Duration) -> Option<Duration> {
        let LogHolds(holds) = &mut *self.log_holds.lock();
        holds.retain(|_, expiry| *expiry.get_or_insert(now + HOLD_TIMEOUT) > now);
        holds.values().flatten().copied().min()
    }

    /// Returns the lowest held height, or `u64::MAX`. It first ends the holds that retain more than
    /// their limit or than the disk has free, whose receivers then start over.
    pub(super) fn find_held_height(&self) -> Result<u64> {
        if self.log_holds.lock().0.is_empty() {
            return Ok(u64::MAX);
        }
        let max_bytes = (self.context.options.max_held_log_bytes).min(self.get_free_bytes()?);
        let first_height = self.index.read().find_first_height_within(max_bytes);
        let LogHolds(holds) = &mut *self.log_holds.lock();
        *holds = holds.split_off(&first_height);
        Ok(holds.keys().next().copied().unwrap_or(u64::MAX))
    }
}
