//! The hedged read of one slice's keys from one partition.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{Backlogs, PROGRESS_TIMEOUT, PartitionReplicas, ReadId, Timestamp};
use kiroa_types::{KeyList, NodeId, ValueList};

use crate::ShardOptions;

/// The hedge delay is this multiple of the smoothed read latency.
const LATENCY_MULTIPLE: u32 = 4;
/// The same for a paged partition. Its disks serve a block's reads in turn, so by twice their mean
/// latency the other replicas are idle. See `journal/paged-latency.md`.
const PAGED_LATENCY_MULTIPLE: u32 = 2;
/// Multiplies the delay before a replica is asked again. The link layer already resends late
/// frames, so this helps only if the replica refused or restarted.
const REPEAT_MULTIPLE: u32 = 4;
/// Without a sign of either, the replica is only slow. It is then asked again after the maximum
/// delay, which doubles up to this multiple while the replica is reachable.
const MAX_SLOW_MULTIPLE: u32 = 8;
/// Hedges of slow reads may repeat one key in this many.
const KEYS_PER_HEDGED_KEY: usize = 16;
/// A read that takes this many times as long as the recent ones has a slow replica of its own.
const OUTLIER_MULTIPLE: u32 = 4;
/// The credit for such hedges grows up to this multiple of its initial value.
const MAX_CREDIT_MULTIPLE: isize = 32;

/// Derives hedge delays from measured read latencies, and bounds the keys that hedges repeat. If all
/// replicas are slow, a hedge only lengthens their queues.
pub(crate) struct HedgePolicy {
    pub(crate) min_delay: Duration,
    max_delay: Duration,
    smoothed_latency: Duration,
    /// The smoothed latency of each partition that has answered.
    partition_latencies: BTreeMap<u16, Duration>,
    /// The time that recent answers took, without the bound of `smoothed_latency`.
    answer_time: Duration,
    credit_keys: isize,
    max_credit_keys: isize,
    /// When each replica last answered a read, or reported that its disk advances.
    advanced_at: BTreeMap<NodeId, Timestamp>,
}

impl HedgePolicy {
    pub(crate) fn new(options: &ShardOptions) -> Self {
        Self {
            min_delay: options.min_hedge_delay,
            max_delay: options.max_hedge_delay,
            smoothed_latency: Duration::ZERO,
            partition_latencies: BTreeMap::new(),
            answer_time: Duration::ZERO,
            credit_keys: options.initial_hedge_credit_keys as isize,
            max_credit_keys: options.initial_hedge_credit_keys as isize * MAX_CREDIT_MULTIPLE,
            advanced_at: BTreeMap::new(),
        }
    }

    pub(crate) fn record_progress(&mut self, now: Timestamp, replica: NodeId) {
        self.advanced_at.insert(replica, now);
    }

    fn is_advancing(&self, now: Timestamp, replica: NodeId) -> bool {
        (self.advanced_at.get(&replica)).is_some_and(|&time| now < time + PROGRESS_TIMEOUT)
    }

    fn add_credit(&mut self, key_count: usize) {
        self.credit_keys = self
            .max_credit_keys
            .min(self.credit_keys + key_count as isize);
    }

    fn record_latency(&mut self, partition: u16, latency: Duration) {
        let latency = latency.min(self.max_delay);
        self.smoothed_latency = (self.smoothed_latency * 15 + latency) / 16;
        let smoothed = self.partition_latencies.entry(partition).or_insert(latency);
        *smoothed = (*smoothed * 3 + latency) / 4;
    }

    fn bound_delay(&self, delay: Duration, multiple: u32) -> Duration {
        (delay.max(self.min_delay).saturating_mul(multiple)).min(self.max_delay)
    }

    /// Returns the delay before backoff.
    pub(crate) fn get_delay(&self, multiple: u32) -> Duration {
        self.bound_delay(self.smoothed_latency * LATENCY_MULTIPLE, multiple)
    }

    /// As [`Self::get_delay`], for the paged `partition`. Its own latency counts too: if all of its
    /// disks are slow, it would otherwise get the hedges that the other partitions' reads have earned.
    fn get_paged_delay(&self, partition: u16, multiple: u32) -> Duration {
        let latency = self.partition_latencies.get(&partition).copied();
        let latency = latency.unwrap_or_default().max(self.smoothed_latency);
        self.bound_delay(latency * PAGED_LATENCY_MULTIPLE, multiple)
    }
}

/// A read and the requests sent for it.
pub(crate) struct PartitionRead {
    partition: u16,
    pub(crate) keys: KeyList,
    /// Whether one of the partition's replicas has its records on disk.
    pub(crate) is_paged: bool,
    /// The keys that the slice only credits, if a paged replica gets them with each request.
    pub(crate) credited_keys: Option<KeyList>,
    /// The partition's replicas, in order of preference.
    replicas: Vec<u16>,
    /// Indexed by `retry`: the position in `replicas` and the send time.
    requests: Vec<(usize, Timestamp)>,
    /// When the wait for the latest request began. `None` while the read may be parked.
    waiting_since: Option<Timestamp>,
    /// The multiple of the maximum delay before a replica is asked again. `None` if the replica of
    /// the latest request has refused it or become unreachable.
    slow_multiple: Option<u32>,
    /// The `retry` number of each request that the policy has charged.
    charged_requests: Vec<u8>,
    /// The `retry` number of each request whose replica has replied that it lacks the stored keys.
    missed_requests: Vec<u8>,
    /// The earliest time of the next hedge, after the policy has refused one.
    deferred_until: Timestamp,
    /// The number of requests that were sent at once. They name the stored keys, if there are any.
    initial_request_count: usize,
    /// Present once the read is complete, and empty once the slice has taken it.
    pub(crate) values: Option<ValueList>,
}

impl PartitionRead {
    /// Prefers the `advised` replicas, rotated by `rotation` to spread the slices over them.
    pub(crate) fn new(
        partition: u16,
        keys: KeyList,
        members: &PartitionReplicas,
        advised: &[u16],
        rotation: usize,
    ) -> Self {
        let (earlier, later) = advised.split_at(rotation.checked_rem(advised.len()).unwrap_or(0));
        let mut replicas = Vec::from_iter(members.iter_replicas());
        replicas.sort_by_key(|replica| {
            let position = later.iter().chain(earlier).position(|it| it == replica);
            position.unwrap_or(usize::MAX)
        });
        Self {
            partition,
            values: keys.is_empty().then(ValueList::default),
            keys,
            is_paged: false,
            credited_keys: None,
            replicas,
            requests: Vec::new(),
            waiting_since: None,
            slow_multiple: None,
            charged_requests: Vec::new(),
            missed_requests: Vec::new(),
            deferred_until: Timestamp::ZERO,
            initial_request_count: 0,
        }
    }

    fn get_node(&self, position: usize) -> NodeId {
        NodeId::State {
            partition: self.partition,
            replica: self.replicas[position],
        }
    }

    /// Lists the partition's replicas, in order of preference.
    pub(crate) fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.replicas.len()).map(|position| self.get_node(position))
    }

    /// Returns the replica of request `retry`.
    pub(crate) fn get_target(&self, retry: u8) -> Option<NodeId> {
        let &(position, _) = self.requests.get(usize::from(retry))?;
        Some(self.get_node(position))
    }

    /// Returns whether another request may be sent. After 255, the coordinator's retry takes over.
    fn is_retryable(&self) -> bool {
        self.values.is_none() && self.requests.len() < usize::from(ReadId::RETENTION)
    }

    /// Returns the position of the first reachable replica after the latest one asked, or of that
    /// replica's successor if none is reachable.
    fn select_position(&self, unreachable: &BTreeSet<NodeId>) -> usize {
        let start = self.requests.last().map_or(0, |(position, _)| position + 1);
        let count = self.replicas.len();
        (start..start + count)
            .map(|position| position % count)
            .find(|&position| !unreachable.contains(&self.get_node(position)))
            .unwrap_or(start % count)
    }

    /// Records a request to the next replica, and returns that replica and the `retry` number. It
    /// skips each replica whose earlier request or reply may still be in transit. If only those
    /// remain, it restarts the timer instead.
    pub(crate) fn start_request(
        &mut self,
        now: Timestamp,
        unreachable: &BTreeSet<NodeId>,
        backlogs: &Backlogs,
    ) -> Option<(NodeId, u8)> {
        if !self.is_retryable() {
            return None;
        }
        let busy: BTreeSet<_> = (self.requests.iter().zip(0..=u8::MAX))
            .filter(|(_, retry)| !self.missed_requests.contains(retry))
            .map(|(&(position, sent_at), _)| (self.get_node(position), sent_at))
            .filter(|&(node, sent_at)| backlogs.is_in_transit(now, node, sent_at))
            .map(|(node, _)| node)
            .collect();
        let position = self.select_position(&(unreachable | &busy));
        if busy.contains(&self.get_node(position)) {
            self.waiting_since = Some(now);
            return None;
        }
        let is_slow = self.requests.len() >= self.replicas.len()
            && !unreachable.contains(&self.get_node(position));
        let previous = self.slow_multiple.filter(|_| is_slow);
        self.slow_multiple = Some(previous.map_or(1, |it| MAX_SLOW_MULTIPLE.min(it * 2)));
        self.requests.push((position, now));
        self.waiting_since = self.waiting_since.and(Some(now));
        Some((self.get_node(position), (self.requests.len() - 1) as u8))
    }

    /// As [`Self::start_request`], once the deadline has passed. While a replica may only be slow,
    /// the request needs the credit of `policy`. Only answers give credit, so an outlier may ask each
    /// replica once without it, unless all are known to be busy.
    pub(crate) fn start_late_request(
        &mut self,
        now: Timestamp,
        unreachable: &BTreeSet<NodeId>,
        backlogs: &Backlogs,
        policy: &mut HedgePolicy,
    ) -> Option<(NodeId, u8)> {
        let is_working = |&(position, sent_at): &(usize, Timestamp)| {
            let node = self.get_node(position);
            !unreachable.contains(&node)
                && (self
                    .waiting_since
                    .is_some_and(|it| now < it + policy.max_delay)
                    || policy.is_advancing(now, node)
                    || backlogs.is_in_transit(now, node, sent_at))
        };
        let is_charged = self.slow_multiple.is_some() && self.requests.iter().any(is_working);
        // A further request to a working replica would only join its first.
        let has_asked_all = self.requests.len() >= self.replicas.len();
        let is_futile = has_asked_all && self.iter_nodes().all(|it| policy.is_advancing(now, it));
        let max_wait = policy.max_delay.max(policy.answer_time * OUTLIER_MULTIPLE);
        let is_outlier = !has_asked_all
            && self.waiting_since.is_some_and(|it| now >= it + max_wait)
            && !self.iter_nodes().all(|it| policy.is_advancing(now, it));
        if is_charged && ((policy.credit_keys <= 0 && !is_outlier) || is_futile) {
            self.deferred_until = now + policy.get_delay(1);
            return None;
        }
        let (node, retry) = self.start_request(now, unreachable, backlogs)?;
        if is_charged && policy.credit_keys > 0 {
            policy.credit_keys -= self.keys.len() as isize;
            self.charged_requests.push(retry);
        }
        Some((node, retry))
    }

    /// Records the first request, and a second to another reachable replica if `is_duplicated`.
    /// Returns the replica and the `retry` number of each.
    pub(crate) fn start_initial_requests(
        &mut self,
        now: Timestamp,
        unreachable: &BTreeSet<NodeId>,
        is_duplicated: bool,
    ) -> Vec<(NodeId, u8)> {
        let mut reachable = self.iter_nodes().filter(|it| !unreachable.contains(it));
        let count = 1 + usize::from(is_duplicated && reachable.nth(1).is_some());
        drop(reachable);
        let start_request = |_| self.start_request(now, unreachable, &Backlogs::default());
        let requests = Vec::from_iter((0..count).filter_map(start_request));
        self.initial_request_count = requests.len();
        requests
    }

    /// Returns whether [`Self::start_initial_requests`] recorded request `retry`.
    pub(crate) fn is_initial(&self, retry: u8) -> bool {
        usize::from(retry) < self.initial_request_count
    }

    /// Records that the replica of request `retry` lacks the stored keys. That request and its reply
    /// are no longer in transit, whatever else the link to the replica still holds.
    pub(crate) fn record_key_miss(&mut self, retry: u8) {
        if !self.missed_requests.contains(&retry) {
            self.missed_requests.push(retry);
        }
    }

    /// Starts the hedge timer, unless it runs.
    pub(crate) fn start_timer(&mut self, now: Timestamp) {
        self.waiting_since.get_or_insert(now);
    }

    /// Handles a refusal by, or the loss of, `replica`. Returns whether to hedge at once, which is
    /// so if it had the latest request and a reachable replica has had none; else the timer hedges.
    pub(crate) fn handle_failure(
        &mut self,
        now: Timestamp,
        replica: NodeId,
        unreachable: &BTreeSet<NodeId>,
    ) -> bool {
        let latest = self.requests.last().map(|&(last, _)| self.get_node(last));
        if latest != Some(replica) {
            return false;
        }
        self.slow_multiple = None;
        let next = self.select_position(unreachable);
        let is_untried = self.requests.iter().all(|&(position, _)| position != next);
        let is_hedged = is_untried && !unreachable.contains(&self.get_node(next));
        if !is_hedged {
            self.start_timer(now);
        }
        is_hedged
    }

    /// Completes the read with the reply to request `retry`, which must exist.
    pub(crate) fn complete_read(
        &mut self,
        now: Timestamp,
        retry: u8,
        values: ValueList,
        policy: &mut HedgePolicy,
    ) {
        if let Some(waiting_since) = self.waiting_since {
            // The time that a first request spent parked is not latency.
            let start = match self.requests[..] {
                [_] => waiting_since,
                _ => self.requests[usize::from(retry)].1,
            };
            policy.record_latency(self.partition, now.saturating_sub(start));
        }
        let (position, sent_at) = self.requests[usize::from(retry)];
        policy.record_progress(now, self.get_node(position));
        policy.answer_time = (policy.answer_time + now.saturating_sub(sent_at)) / 2;
        policy.add_credit((self.keys.len() + KEYS_PER_HEDGED_KEY / 2) / KEYS_PER_HEDGED_KEY);
        // Among equally slow replicas a hedge can win by chance, but not in half the time.
        if self.charged_requests.contains(&retry) && now - sent_at <= sent_at - self.requests[0].1 {
            policy.add_credit(self.keys.len());
        }
        self.values = Some(values);
    }

    /// Returns when the next hedge is due. The delay doubles with each request.
    pub(crate) fn get_deadline(&self, policy: &HedgePolicy) -> Option<Timestamp> {
        let waiting_since = self.waiting_since.filter(|_| self.is_retryable())?;
        let count = self.requests.len();
        let mut multiple = 1 << count.saturating_sub(1).min(16);
        if count >= self.replicas.len() {
            if let Some(multiple) = self.slow_multiple {
                return Some(
                    self.deferred_until
                        .max(waiting_since + policy.max_delay * multiple),
                );
            }
            multiple *= REPEAT_MULTIPLE;
        }
        let delay = match self.is_paged {
            true => policy.get_paged_delay(self.partition, multiple),
            false => policy.get_delay(multiple),
        };
        Some(self.deferred_until.max(waiting_since + delay))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;

    /// Starts a read of `key_count` keys from three replicas, and hedges it whenever that is due until
    /// `duration`. Returns the number of hedges.
    fn count_hedges(key_count: usize, duration: Duration, is_advancing: bool) -> usize {
        let (mut policy, unreachable) =
            (HedgePolicy::new(&ShardOptions::default()), BTreeSet::new());
        let members = PartitionReplicas {
            voters: vec![0, 1, 2],
            learners: Vec::new(),
        };
        let keys = KeyList::from_keys(&vec![Hash::ZERO; key_count]);
        let mut read = PartitionRead::new(0, keys, &members, &[], 0);
        read.start_timer(Timestamp::ZERO);
        read.start_initial_requests(Timestamp::ZERO, &unreachable, false);
        while let Some(now) = read.get_deadline(&policy).filter(|&time| time < duration) {
            for node in read.iter_nodes().filter(|_| is_advancing) {
                policy.record_progress(now, node);
            }
            read.start_late_request(now, &unreachable, &Backlogs::default(), &mut policy);
        }
        read.requests.len() - 1
    }

    #[test]
    fn read_at_the_only_slow_replica_is_hedged_without_credit_unless_all_reads_take_as_long() {
        for (answer_seconds, is_hedged) in [(0, true), (10, false)] {
            let mut policy = HedgePolicy::new(&ShardOptions::default());
            (policy.credit_keys, policy.answer_time) = (0, Duration::from_secs(answer_seconds));
            let members = PartitionReplicas {
                voters: vec![0, 1, 2],
                learners: Vec::new(),
            };
            let keys = KeyList::from_keys(&[Hash::ZERO]);
            let (mut read, unreachable) = (
                PartitionRead::new(0, keys, &members, &[], 0),
                BTreeSet::new(),
            );
            read.start_timer(Timestamp::ZERO);
            let (slow_replica, _) =
                read.start_initial_requests(Timestamp::ZERO, &unreachable, false)[0];
            let end = Duration::from_secs(2);
            while let Some(now) = read.get_deadline(&policy).filter(|&time| time < end) {
                policy.record_progress(now, slow_replica);
                read.start_late_request(now, &unreachable, &Backlogs::default(), &mut policy);
            }
            assert_eq!(read.requests.len() > 1, is_hedged);
        }
    }

    #[test]
    fn paged_read_is_hedged_early_unless_its_partition_is_always_slow() {
        let mut policy = HedgePolicy::new(&ShardOptions::default());
        let latencies =
            Vec::from_iter([15; 15].into_iter().chain([170]).map(Duration::from_millis));
        for (partition, &latency) in (0..16).zip(&latencies).cycle().take(16 * 10) {
            policy.record_latency(partition, latency);
        }
        let members = PartitionReplicas {
            voters: vec![0, 1, 2],
            learners: Vec::new(),
        };
        let [fast_delay, slow_delay] = [0, 15].map(|partition| {
            let keys = KeyList::from_keys(&[Hash::ZERO]);
            let mut read = PartitionRead::new(partition, keys, &members, &[], 0);
            read.is_paged = true;
            read.start_timer(Timestamp::ZERO);
            read.start_initial_requests(Timestamp::ZERO, &BTreeSet::new(), false);
            read.get_deadline(&policy).unwrap()
        });
        assert!(fast_delay < latencies[15] / 2 && latencies[15] < slow_delay);
    }

    #[test]
    fn hedges_need_credit_while_the_replicas_advance_but_not_once_they_are_silent() {
        let duration = Duration::from_secs(30);
        assert_eq!(count_hedges(5000, duration, true), 1);
        assert_eq!(count_hedges(10, duration, true), 2);
        assert!(count_hedges(5000, duration, false) > 3);
    }
}
