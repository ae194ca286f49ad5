//! The values of a preloaded batch at the last committed version, read before its block is ordered.
//! See `journal/values-before-ordering.md`.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::{
    EarlyReadId, EarlyReadKeys, LiveAttempt, Message, Outbox, ReadPoint, Timestamp,
};
use kiroa_types::{KeyList, NodeId, ValueList};

use crate::{Shard, attempt::Environment, preparation::StoredKeys};

/// A batch is prepared for no more blocks than this, because it may never be ordered.
pub(crate) const MAX_POINT_COUNT: usize = 3;
/// An unanswered request is repeated once, at the first heartbeat after this time.
const RETRY_DELAY: Duration = Duration::from_millis(30);

enum ReadState {
    Unsent,
    SentAt(Timestamp),
    Repeated,
    Answered(ValueList),
}

/// The early reads of one batch. Its values leave only for an attempt that reads at their point (P2).
pub(crate) struct EarlyReads {
    point: Option<ReadPoint>,
    point_count: usize,
    /// By partition, the keys that the slice reads, and their state at `point`.
    partitions: Vec<(KeyList, ReadState)>,
}

impl EarlyReads {
    pub(crate) fn new(reads: &[KeyList]) -> Self {
        let create_read = |keys: &KeyList| (keys.clone(), ReadState::Unsent);
        Self {
            point: None,
            point_count: 0,
            partitions: reads.iter().map(create_read).collect(),
        }
    }

    /// Returns the memory of the values.
    pub(crate) fn count_bytes(&self) -> usize {
        let count_value_bytes = |(_, state): &(_, ReadState)| match state {
            ReadState::Answered(values) => values.as_bytes().len(),
            _ => 0,
        };
        self.partitions.iter().map(count_value_bytes).sum()
    }

    /// Sends the requests that are due at the point of `id`. The replicas got `stored_keys`.
    pub(crate) fn send_requests(
        &mut self,
        (now, id): (Timestamp, EarlyReadId),
        stored_keys: &[Option<StoredKeys>],
        environment: &Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        if self.point.replace(id.point) != Some(id.point) {
            self.point_count = self.point_count.saturating_add(1);
            (self.partitions.iter_mut()).for_each(|(_, state)| *state = ReadState::Unsent);
        }
        if self.point_count > MAX_POINT_COUNT {
            return;
        }
        let partitions = (0..).zip(environment.partitions.iter()).zip(stored_keys);
        for (((partition, members), stored), (keys, state)) in partitions.zip(&mut self.partitions)
        {
            let is_repetition = match *state {
                ReadState::Unsent if !keys.is_empty() => false,
                ReadState::SentAt(time) if now >= time + RETRY_DELAY => true,
                _ => continue,
            };
            let voters = members.voters.iter();
            let mut nodes =
                Vec::from_iter(voters.map(|&replica| NodeId::State { partition, replica }));
            nodes.retain(|node| {
                !environment.unreachable.contains(node)
                    && !environment.key_subscribers.contains(node)
            });
            let rotation = usize::from(id.run_digest.0[0]) + usize::from(is_repetition);
            let Some(index) = rotation.checked_rem(nodes.len()) else {
                continue;
            };
            // A replica that does not answer may lack the stored keys, and so may the others.
            let keys = match stored.as_ref().filter(|_| !is_repetition) {
                Some(stored) => EarlyReadKeys::Stored {
                    digest: stored.digest,
                    read_count: keys.len() as u32,
                },
                None => EarlyReadKeys::Listed(keys.clone()),
            };
            outbox.send_message(nodes[index], Message::EarlyRead { id, keys });
            *state = match is_repetition {
                true => ReadState::Repeated,
                false => ReadState::SentAt(now),
            };
        }
    }

    /// Keeps the `values` of `partition`, if they answer an open request.
    pub(crate) fn insert_values(&mut self, point: ReadPoint, partition: u16, values: ValueList) {
        if let Some((keys, state @ (ReadState::SentAt(_) | ReadState::Repeated))) =
            self.partitions.get_mut(usize::from(partition))
            && self.point == Some(point)
            && values.len() == keys.len()
        {
            *state = ReadState::Answered(values);
        }
    }

    /// Returns by partition the keys and their values at the read version of `live`, if known.
    pub(crate) fn into_values(self, live: &LiveAttempt) -> Vec<Option<(KeyList, ValueList)>> {
        let is_current = self.point.is_some_and(|point| point.is_read_by(live));
        let take_values = |(keys, state)| match state {
            ReadState::Answered(values) if is_current => Some((keys, values)),
            _ => None,
        };
        self.partitions.into_iter().map(take_values).collect()
    }
}

/// The replicas that have yet to confirm the stored keys of a slice with early values.
///
/// Such a slice can have its first output before a round trip has passed. Without a confirmation,
/// that output would carry whole keys, which take several times as long to send as the wait does.
#[derive(Default)]
pub(crate) struct RetentionWait {
    replicas: BTreeSet<NodeId>,
    deadline: Timestamp,
}

impl RetentionWait {
    pub(crate) fn add_replicas(
        &mut self,
        replicas: impl Iterator<Item = NodeId>,
        deadline: Timestamp,
    ) {
        self.replicas.extend(replicas);
        self.deadline = deadline;
    }

    pub(crate) fn remove_replica(&mut self, replica: NodeId) {
        self.replicas.remove(&replica);
    }

    /// Returns the end of the wait, while it lasts.
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.replicas.is_empty()).then_some(self.deadline)
    }

    /// Ends the wait if its deadline is at or before `now`, and returns whether it did.
    pub(crate) fn expire_wait(&mut self, now: Timestamp) -> bool {
        let is_expired = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_expired {
            self.replicas.clear();
        }
        is_expired
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{AttemptId, Hash, SessionId, StateVersion, Value, ValueListBuilder};

    use super::*;

    #[test]
    fn p2_values_serve_only_an_attempt_with_their_epoch_and_version() {
        let create_point = |(epoch, height, lineage)| {
            let lineage = Hash([lineage; 32]);
            let version = StateVersion { height, lineage };
            ReadPoint { epoch, version }
        };
        let mut values = ValueListBuilder::default();
        values.push(&Value::from_counter(1));
        let (values, current) = (values.finish(), create_point((1, 1, 1)));
        let is_used = |reply_point, ReadPoint { epoch, version }| {
            let keys = KeyList::from_keys(&[Hash::ZERO]);
            let mut reads = EarlyReads {
                point: Some(current),
                point_count: 1,
                partitions: vec![(keys, ReadState::Repeated)],
            };
            reads.insert_values(reply_point, 0, values.clone());
            let live = LiveAttempt {
                session: SessionId {
                    height: 2,
                    base_version: current.version,
                    block_hash: Hash::ZERO,
                },
                attempt: AttemptId {
                    epoch,
                    sequence: 0,
                    plan_hash: Hash::ZERO,
                },
                build: Default::default(),
                rules_version: 1,
                read_version: version,
                chain_id: None,
                slice_count: 1,
                transaction_count: 1,
                is_final: true,
            };
            reads.into_values(&live)[0].is_some()
        };
        assert!(is_used(current, current));
        for other in [(2, 1, 1), (1, 0, 1), (1, 1, 2)].map(create_point) {
            assert!(
                !is_used(other, current) && !is_used(current, other),
                "{other:?}"
            );
        }
    }
}
