//! An epoch is `counter << 16 | coordinator id`, so its owner does not depend on the membership.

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

/// An election that may have given up blocks leads an epoch this far above those of its logs. It
/// equals 65,536 ordinary elections.
pub const RECOVERY_EPOCH_STEP: u64 = 1 << 32;

/// Returns whether such an election lies between a log of `log_epoch` and `epoch`. Committed blocks
/// that only that log has were then given up.
pub fn precedes_recovery(log_epoch: u64, epoch: u64) -> bool {
    log_epoch > 0 && epoch.saturating_sub(log_epoch) > RECOVERY_EPOCH_STEP / 2
}

#[cfg(test)]
mod tests {
    use super::*;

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
