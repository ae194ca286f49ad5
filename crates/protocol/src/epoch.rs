//! An epoch is `counter << 16 | coordinator id`, so its owner does not depend on the membership.

use std::time::Duration;

use kiroa_types::NodeId;

/// Returns the only coordinator that may lead `epoch`.
pub fn get_epoch_owner(epoch: u64) -> NodeId {
    NodeId::Coordinator(epoch as u16)
}

/// Returns the epoch of `coordinator_id` whose counter follows that of `epoch`; `None` if the
/// counter overflows.
pub fn compute_next_epoch(epoch: u64, coordinator_id: u16) -> Option<u64> {
    let first_epoch = (epoch | u64::from(u16::MAX)).checked_add(1)?;
    Some(first_epoch | u64::from(coordinator_id))
}

/// An election that may have given up blocks leads an epoch at least this far above those of its
/// logs. It equals 65,536 ordinary elections.
pub const RECOVERY_EPOCH_STEP: u64 = 1 << 32;

/// Returns whether such an election lies between a log of `log_epoch` and `epoch`. Committed blocks
/// that only that log has were then given up.
pub fn precedes_recovery(log_epoch: u64, epoch: u64) -> bool {
    log_epoch > 0 && epoch.saturating_sub(log_epoch) > RECOVERY_EPOCH_STEP / 2
}

/// As [`precedes_recovery`], but a `log_epoch` of 0 counts as older than every recovery. A peer's
/// copy has that value until it catches up, so its age is unknown.
pub fn may_precede_recovery(log_epoch: u64, epoch: u64) -> bool {
    precedes_recovery(log_epoch.max(1), epoch)
}

/// The Unix time at which [`compute_clock_epoch`] is 0: 2025-01-01T00:00:00Z.
pub const CLOCK_EPOCH_ORIGIN: Duration = Duration::from_secs(1_735_689_600);

/// The value of [`compute_clock_epoch`] in 2088. It leaves 2^28 recoveries before an overflow.
const MAX_CLOCK_EPOCH: u64 = 15 << 60;

/// Returns the lower bound on the epoch of a recovery at `unix_time`, which orders recoveries that
/// know nothing of each other. It advances by [`RECOVERY_EPOCH_STEP`] in 500 ms. Returns `None` for
/// a `unix_time` before 2025 or after 2088.
pub fn compute_clock_epoch(unix_time: Duration) -> Option<u64> {
    let milliseconds = unix_time.checked_sub(CLOCK_EPOCH_ORIGIN)?.as_millis();
    let epoch = u64::try_from(milliseconds * u128::from(RECOVERY_EPOCH_STEP) / 500).ok()?;
    (epoch <= MAX_CLOCK_EPOCH).then_some(epoch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_epoch_advances_by_two_steps_a_second_and_ignores_an_implausible_time() {
        let (second, century) = (Duration::from_secs(1), Duration::from_secs(36_500 * 86_400));
        let epoch = compute_clock_epoch(CLOCK_EPOCH_ORIGIN + second);
        assert_eq!(epoch, Some(2 * RECOVERY_EPOCH_STEP));
        for unix_time in [Duration::ZERO, CLOCK_EPOCH_ORIGIN + century, Duration::MAX] {
            assert_eq!(compute_clock_epoch(unix_time), None);
        }
    }

    #[test]
    fn next_epoch_is_higher_and_belongs_to_its_coordinator() {
        for epoch in [0, 7, 0xffff, 0x5_0002] {
            for id in [0, 2, u16::MAX] {
                let next_epoch = compute_next_epoch(epoch, id).unwrap();
                assert_eq!(next_epoch >> 16, (epoch >> 16) + 1);
                assert_eq!(get_epoch_owner(next_epoch), NodeId::Coordinator(id));
            }
        }
        assert_eq!(compute_next_epoch(u64::MAX << 16, 1), None);
    }
}
