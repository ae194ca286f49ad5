//! What the replicas' evidence says about the installations in progress.

use std::{collections::BTreeMap, time::Duration};

use kiroa_state_service::{Installation, ReplicaEvidence};
use kiroa_types::NodeId;

/// A replica that has not finished its installation, while every voter that has finished has a damaged segment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{receiver} cannot copy its partition: {source_node} cannot read {file_name}, and no other source is \
     intact. Make that file readable or start another replica with these blocks, and run this command \
     again; otherwise restore a backup (see docs/operations.md)"
)]
pub struct BlockedCopy {
    receiver: NodeId,
    source_node: NodeId,
    file_name: String,
}

/// Time for which a replica that must copy blocks may neither receive nor write anything.
const COPY_TIMEOUT: Duration = Duration::from_secs(20);

/// A replica that has not finished its installation, and gets nothing from its sources.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0} has received nothing from the other replicas of its partition for {COPY_TIMEOUT:?}. Its host may \
     lack their addresses or a route to them: copy its current bundle there, or repair the network, or \
     pass --exclude {0}"
)]
pub struct StalledCopy(NodeId);

/// The progress of the replicas that copy from their sources.
#[derive(Default)]
pub struct CopyProgress {
    /// The last sample of each replica.
    receivers: BTreeMap<NodeId, CopySample>,
}

struct CopySample {
    time: Duration,
    byte_count: u64,
    /// The time without a write since `byte_count` last changed.
    idle_time: Duration,
}

impl CopyProgress {
    /// Records that `receiver` had `evidence` and had received `byte_count` bytes at time `now`. Fails
    /// if it has been idle for 20 s since its last byte. A replica that writes or hashes does not report
    /// itself as detached. That only pauses the timeout, because it is no proof of progress.
    pub fn record_sample(
        &mut self,
        now: Duration,
        receiver: NodeId,
        evidence: &ReplicaEvidence,
        byte_count: u64,
    ) -> Result<(), StalledCopy> {
        let idle_time = match self.receivers.get(&receiver) {
            Some(last) if last.byte_count == byte_count => match evidence.is_detached {
                true => last.idle_time + (now - last.time),
                false => last.idle_time,
            },
            _ => Duration::ZERO,
        };
        let sample = CopySample {
            time: now,
            byte_count,
            idle_time,
        };
        self.receivers.insert(receiver, sample);
        match idle_time < COPY_TIMEOUT {
            true => Ok(()),
            false => Err(StalledCopy(receiver)),
        }
    }
}

/// Returns whether the replica with `evidence` has finished `installation`.
pub fn is_installed(installation: &Installation, evidence: &ReplicaEvidence) -> bool {
    evidence.history_id == installation.history_id
        && evidence.record.as_ref() == Some(&installation.record)
}

/// Returns one of `installations` that cannot finish unless a damaged segment is repaired.
pub fn find_blocked_copy<'a>(
    installations: &[(NodeId, Installation)],
    get_evidence: impl Fn(NodeId) -> Option<&'a ReplicaEvidence>,
) -> Option<BlockedCopy> {
    installations
        .iter()
        .find_map(|&(receiver, ref installation)| {
            let NodeId::State { partition, .. } = receiver else {
                return None;
            };
            if is_installed(installation, get_evidence(receiver)?) {
                return None;
            }
            let is_holder = |replica: &&u16| {
                let evidence = get_evidence(NodeId::State {
                    partition,
                    replica: **replica,
                });
                installation.sources.contains(replica)
                    || evidence.is_some_and(|evidence| is_installed(installation, evidence))
            };
            let holders = installation.record.set.voters.iter().filter(is_holder);
            let describe_source = |&replica: &u16| {
                let source_node = NodeId::State { partition, replica };
                let file_name = get_evidence(source_node)?.unreadable_segment.clone()?;
                (source_node != receiver).then_some(BlockedCopy {
                    receiver,
                    source_node,
                    file_name,
                })
            };
            let causes: Option<Vec<_>> = holders.map(describe_source).collect();
            causes?.pop()
        })
}
