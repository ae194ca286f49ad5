//! The parameters of fault injection.

use std::time::Duration;

use kiroa_types::Hash;

/// Delays that a node applies to the frames that it receives. The default applies none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Faults {
    /// Added to every frame.
    pub latency: Duration,
    /// Added to a frame with `tail_probability`. Later frames overtake it.
    pub tail_delay: Duration,
    /// From 0 to 1, drawn independently for each frame.
    pub tail_probability: f64,
    /// A recurring stall of one connection.
    pub stall: Option<Stall>,
}

impl Faults {
    pub(crate) fn has_delay(&self) -> bool {
        !self.latency.is_zero() || self.tail_probability > 0.0
    }
}

/// In every `interval`, one random connection of the whole cluster delivers nothing for `duration`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// Length of each stall; at most `interval`.
    pub duration: Duration,
    /// Time between the starts of two stalls.
    pub interval: Duration,
}

/// A connection's position in the list of all connections of the cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ConnectionIndex {
    pub(crate) index: u64,
    pub(crate) count: u64,
}

impl Stall {
    /// Returns the remaining stall of `connection` at `unix_time`. Every node derives the stalled
    /// connection from the wall clock, so both of its ends agree without a message.
    pub(crate) fn compute_remainder(
        &self,
        connection: ConnectionIndex,
        unix_time: Duration,
    ) -> Option<Duration> {
        let period = unix_time.as_nanos().checked_div(self.interval.as_nanos())?;
        let elapsed =
            Duration::from_nanos((unix_time.as_nanos() % self.interval.as_nanos()) as u64);
        let is_selected = || {
            Hash::digest(&period.to_le_bytes()).get_prefix() % connection.count == connection.index
        };
        (elapsed < self.duration && is_selected()).then(|| self.duration - elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_interval_stalls_exactly_one_connection_for_the_duration() {
        let stall = Stall {
            duration: Duration::from_secs(2),
            interval: Duration::from_secs(10),
        };
        let list_stalled = |seconds| {
            let stalled = (0..8).filter_map(|index| {
                let connection = ConnectionIndex { index, count: 8 };
                Some((
                    index,
                    stall.compute_remainder(connection, Duration::from_secs(seconds))?,
                ))
            });
            stalled.collect::<Vec<_>>()
        };
        let mut selected = std::collections::BTreeSet::new();
        for start in (0..1000).step_by(10) {
            let index = list_stalled(start)[0].0;
            assert_eq!(list_stalled(start), [(index, stall.duration)]);
            assert_eq!(list_stalled(start + 1), [(index, Duration::from_secs(1))]);
            assert_eq!(list_stalled(start + 2), []);
            selected.insert(index);
        }
        assert_eq!(selected.len(), 8);
    }
}
