//! Keeps the allocator's free pages from taking a state node above `storage.memory_bytes`.
//!
//! An allocator returns free pages with a delay, so they grow with the rate of allocation, which no
//! division of the budget can cover. Returning them at once costs a third more processor time, so that
//! happens only near the limit. See `journal/cold-keys.md`.

use std::{io, sync::OnceLock, thread, time::Duration};

use crate::telemetry::Usage;

/// The free pages are released once less than this remains below the limit.
const RESERVE_BYTES: u64 = 64 << 20;
/// Page faults add less than this in a millisecond, so the limit is not passed between two checks.
const MAX_GROWTH_BYTES_PER_MS: u64 = 4 << 20;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

static RELEASE_FUNCTION: OnceLock<fn()> = OnceLock::new();

/// Registers the function that makes the global allocator return its free pages to the system. Without
/// one, a state node in [`run_node`](crate::run_node) can exceed `storage.memory_bytes` by those pages.
pub fn register_memory_release(release_memory: fn()) {
    RELEASE_FUNCTION.get_or_init(|| release_memory);
}

/// Starts the thread that guards `limit_bytes` until the process ends.
pub(crate) fn start_memory_guard(limit_bytes: u64) -> io::Result<()> {
    let Some(release_memory) = RELEASE_FUNCTION.get() else {
        return Ok(());
    };
    let guard_limit = move || {
        loop {
            let resident_bytes = Usage::measure().resident_bytes;
            let spare_bytes = limit_bytes.saturating_sub(resident_bytes + RESERVE_BYTES);
            if spare_bytes == 0 {
                release_memory();
            }
            let interval = Duration::from_millis(spare_bytes / MAX_GROWTH_BYTES_PER_MS);
            thread::sleep(interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL));
        }
    };
    let builder = thread::Builder::new().name("memory".to_owned());
    builder.spawn(guard_limit).map(drop)
}
