//! When a slice sends its request to the serial executor.
//!
//! All programs of a block leave together. If all requests did, they would share the executor's
//! link and complete together, and it could execute none while the others arrive.

use std::time::Duration;

use crate::ShardOptions;

/// Bounds the effect of a wrong estimate, well below the time after which a slice gets a backup.
const MAX_DELAY: Duration = Duration::from_millis(25);

/// Returns how long after its program's arrival `slice` sends a request of `request_bytes`. That is
/// the transfer time of the earlier requests, if they have the same size and fill the first group.
pub(crate) fn compute_request_delay(
    options: &ShardOptions,
    slice: u16,
    request_bytes: usize,
) -> Duration {
    let earlier_bytes = request_bytes.saturating_mul(slice.into());
    if earlier_bytes < options.reply_group_bytes {
        return Duration::ZERO;
    }
    let seconds = earlier_bytes as f64 / options.request_bytes_per_second as f64;
    Duration::from_secs_f64(seconds.min(MAX_DELAY.as_secs_f64()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_zero_in_the_first_group_and_bounded() {
        let options = ShardOptions {
            reply_group_bytes: 1000,
            request_bytes_per_second: 1_000_000,
            ..ShardOptions::default()
        };
        let delays = [0, 1, 2, 6, 255].map(|slice| compute_request_delay(&options, slice, 500));
        assert_eq!(
            delays,
            [0, 0, 1000, 3000, 25_000].map(Duration::from_micros)
        );
    }
}
