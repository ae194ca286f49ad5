//! The bulk data in transit to and from each peer. A timeout that ignores it would repeat work
//! whose messages are still moving, and so lengthen the queue that it waits for.

use std::{collections::BTreeMap, time::Duration};

use kiroa_types::NodeId;

use crate::Timestamp;

/// A transfer without an acknowledgement or an arriving byte for this long has stopped.
pub const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(1);

/// The bulk data in transit on the link to one reachable peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Backlog {
    /// The size of the unacknowledged messages.
    pub(crate) byte_count: usize,
    /// When the oldest of those with the first priority was queued.
    pub(crate) queued_at: Option<Timestamp>,
    /// The height of that message's block, if a block needs it.
    pub(crate) height: Option<u64>,
    /// When the peer last acknowledged bulk data, while `queued_at` is set.
    pub(crate) delivered_at: Timestamp,
    /// The time that the next frame needs at the link's measured rate.
    pub(crate) transfer_time: Duration,
    /// When the last bytes from the peer arrived, if their message is incomplete.
    pub(crate) received_at: Option<Timestamp>,
}

impl Backlog {
    /// Returns the age of the oldest unacknowledged message, if the peer acknowledges bulk data.
    fn measure_outbound(&self, now: Timestamp) -> Option<Duration> {
        let is_advancing = now < self.delivered_at + self.transfer_time + MAX_TRANSFER_PAUSE;
        (self.queued_at)
            .filter(|&queued_at| self.delivered_at > queued_at && is_advancing)
            .map(|queued_at| now.saturating_sub(queued_at))
    }
}

/// The backlogs of a node's links.
#[derive(Debug, Default)]
pub struct Backlogs(BTreeMap<NodeId, Backlog>);

impl Backlogs {
    pub(crate) fn set_backlog(&mut self, peer: NodeId, backlog: Backlog) {
        match backlog == Backlog::default() {
            true => self.0.remove(&peer),
            false => self.0.insert(peer, backlog),
        };
    }

    /// Returns the size of the bulk messages that `peer` has not acknowledged.
    pub fn count_bytes(&self, peer: NodeId) -> usize {
        self.0.get(&peer).map_or(0, |backlog| backlog.byte_count)
    }

    /// Returns the age of the oldest bulk message that is moving to or from `peer`. The age of an
    /// arriving message is unknown, and given as [`Duration::MAX`].
    pub fn measure_transfer(&self, now: Timestamp, peer: NodeId) -> Option<Duration> {
        let backlog = self.0.get(&peer)?;
        let is_recent = |time: Timestamp| now < time + MAX_TRANSFER_PAUSE;
        if backlog.received_at.is_some_and(is_recent) {
            return Some(Duration::MAX);
        }
        backlog.measure_outbound(now)
    }

    /// Returns whether the link to `peer` holds only messages of blocks above `height`, or none. A
    /// message of the block at `height` would precede those.
    pub fn is_clear_up_to(&self, peer: NodeId, height: u64) -> bool {
        self.0.get(&peer).is_none_or(|backlog| {
            backlog.byte_count == 0 || backlog.height.is_some_and(|it| it > height)
        })
    }

    /// Returns whether the link to `peer` has yet to deliver a message of a block up to `height`, and has
    /// got that message or advanced within `timeout`.
    pub fn is_sending_block(
        &self,
        now: Timestamp,
        peer: NodeId,
        height: u64,
        timeout: Duration,
    ) -> bool {
        self.0.get(&peer).is_some_and(|backlog| {
            let since = backlog
                .delivered_at
                .max(backlog.queued_at.unwrap_or_default());
            backlog.height.is_some_and(|it| it <= height)
                && now < since + backlog.transfer_time + timeout
        })
    }

    /// Returns whether a bulk message that was sent to `peer` at `sent_at`, or its reply, may be in
    /// transit. Unlike [`Self::measure_transfer`], it allows time for the first acknowledgement.
    pub fn is_in_transit(&self, now: Timestamp, peer: NodeId, sent_at: Timestamp) -> bool {
        let queued_at = self.0.get(&peer).and_then(|backlog| backlog.queued_at);
        queued_at.is_some_and(|time| time <= sent_at && now < time + MAX_TRANSFER_PAUSE)
            || self.measure_transfer(now, peer) >= Some(now.saturating_sub(sent_at))
    }

    /// Lists the peers for which [`Self::measure_transfer`] has an age, with that age. Messages
    /// from a coordinator are omitted: it receives the report, and knows their exact age.
    pub fn iter_transfers(&self, now: Timestamp) -> impl Iterator<Item = (NodeId, Duration)> {
        self.0.iter().filter_map(move |(&peer, backlog)| {
            let age = match peer {
                NodeId::Coordinator(_) => backlog.measure_outbound(now),
                NodeId::Shard(_) | NodeId::State { .. } => self.measure_transfer(now, peer),
            };
            Some((peer, age?))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfer_has_an_age_only_while_it_advances() {
        let (mut backlogs, peer) = (Backlogs::default(), NodeId::Shard(0));
        let backlog = Backlog {
            byte_count: 1,
            queued_at: Some(Duration::from_secs(1)),
            delivered_at: Duration::from_secs(5),
            ..Backlog::default()
        };
        backlogs.set_backlog(peer, backlog);
        let ages = [5, 6].map(|now| backlogs.measure_transfer(Duration::from_secs(now), peer));
        assert_eq!(ages, [Some(Duration::from_secs(4)), None]);
    }

    #[test]
    fn message_from_a_coordinator_is_not_listed_as_a_transfer() {
        let (mut backlogs, now) = (Backlogs::default(), Duration::from_secs(1));
        let backlog = Backlog {
            received_at: Some(now),
            ..Backlog::default()
        };
        backlogs.set_backlog(NodeId::Coordinator(0), backlog);
        backlogs.set_backlog(NodeId::Shard(0), backlog);
        let transfers = Vec::from_iter(backlogs.iter_transfers(now));
        assert_eq!(transfers, [(NodeId::Shard(0), Duration::MAX)]);
    }
}
