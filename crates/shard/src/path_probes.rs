//! A shard's part of the probes that follow the path of a slice.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{JobClass, Message, Outbox, PathProbe, Timestamp};
use kiroa_types::{Hash, NodeId};

use crate::{Shard, ShardCompletion, attempt::Environment, shard::Completion};

/// A probe hashes its padding this many times, for about as long as a job of a slice takes.
const PROBE_HASH_COUNT: usize = 16;
/// A replica that answers after a majority is spared for this multiple of its delay, so that probes
/// take a small share of a slow link.
const PAUSE_MULTIPLE: u32 = 16;
/// Some replica is always the last, so a shorter delay is ignored.
const MIN_DELAY: Duration = Duration::from_millis(20);
/// Bound on that pause, and on the wait for such an answer.
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// The replicas that get no probes while a majority of their partition does.
#[derive(Default)]
struct SparedReplicas {
    /// Since when the reply of each has been late, unless it has arrived.
    late_since: BTreeMap<NodeId, Timestamp>,
    resume_times: BTreeMap<NodeId, Timestamp>,
}

impl SparedReplicas {
    fn contains(&self, now: Timestamp, node: NodeId) -> bool {
        let is_awaited = |&since: &Timestamp| (MIN_DELAY..MAX_PAUSE).contains(&(now - since));
        self.late_since.get(&node).is_some_and(is_awaited)
            || self.resume_times.get(&node).is_some_and(|&time| now < time)
    }

    /// Records that a probe is complete without the reply of `node`.
    fn record_absence(&mut self, now: Timestamp, node: NodeId) {
        if !self.contains(now, node) {
            self.late_since.insert(node, now);
        }
    }

    fn record_reply(&mut self, now: Timestamp, node: NodeId) {
        let delay = self.late_since.remove(&node).map(|since| now - since);
        if let Some(delay) = delay.filter(|&delay| delay >= MIN_DELAY) {
            let pause = (delay * PAUSE_MULTIPLE).min(MAX_PAUSE);
            self.resume_times.insert(node, now + pause);
        }
    }
}

/// A probe that has run its job of `class`.
pub(crate) struct ProbeCompletion {
    coordinator: NodeId,
    probe: PathProbe,
    class: JobClass,
}

#[derive(Default)]
pub(crate) struct PathProbes {
    /// The latest forwarded probe of each coordinator, with the nodes that have replied.
    pending: BTreeMap<NodeId, (PathProbe, BTreeSet<NodeId>)>,
    /// The coordinators with a probe in a job. Their further ones would pile up behind a hung job.
    computing: BTreeSet<NodeId>,
    spared: SparedReplicas,
}

impl PathProbes {
    /// Sends the pending probes to the current voters. A probe can precede the first heartbeat, and
    /// without an answer its coordinator would report itself as slow.
    pub(crate) fn repeat_probes(&self, environment: &Environment, outbox: &mut Outbox<Shard>) {
        for (probe, _) in self.pending.values() {
            forward_probe(probe, environment, |_| false, outbox);
        }
    }

    pub(crate) fn handle_probe(
        &mut self,
        now: Timestamp,
        from: NodeId,
        mut probe: PathProbe,
        environment: &Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        match from {
            NodeId::Coordinator(_) if probe.needs_jobs => {
                if self.computing.insert(from) {
                    run_probe_job(from, probe, JobClass::Bulk { height: 0 }, outbox);
                }
            }
            NodeId::Coordinator(_) => {
                probe
                    .peers
                    .retain(|&peer| peer < environment.topology.shard_count);
                // A probe that was never complete shows that the others are no better.
                if self.pending.contains_key(&from) {
                    self.spared = SparedReplicas::default();
                }
                forward_probe(
                    &probe,
                    environment,
                    |it| self.spared.contains(now, it),
                    outbox,
                );
                self.pending.insert(from, (probe, BTreeSet::new()));
            }
            _ if probe.is_reply => {
                self.spared.record_reply(now, from);
                let record_reply = |_: &_, (pending, repliers): &mut (PathProbe, BTreeSet<_>)| {
                    if pending.sent_at != probe.sent_at {
                        return false;
                    }
                    // A repeated reply completes the probe if the voters have changed since the first.
                    repliers.insert(from);
                    is_complete(pending, repliers, environment)
                };
                for (coordinator, (probe, repliers)) in self.pending.extract_if(.., record_reply) {
                    for node in iter_voters(environment).filter(|it| !repliers.contains(it)) {
                        self.spared.record_absence(now, node);
                    }
                    outbox.send_message(coordinator, probe.into_reply());
                }
            }
            _ => outbox.send_message(from, probe.into_reply()),
        }
    }

    pub(crate) fn handle_completion(
        &mut self,
        now: Timestamp,
        completion: ProbeCompletion,
        environment: &Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        let ProbeCompletion {
            coordinator,
            mut probe,
            class,
        } = completion;
        if class != JobClass::Critical {
            return run_probe_job(coordinator, probe, JobClass::Critical, outbox);
        }
        self.computing.remove(&coordinator);
        probe.needs_jobs = false;
        self.handle_probe(now, coordinator, probe, environment, outbox);
    }
}

fn run_probe_job(
    coordinator: NodeId,
    probe: PathProbe,
    class: JobClass,
    outbox: &mut Outbox<Shard>,
) {
    outbox.run_job(class, move || {
        for _ in 0..PROBE_HASH_COUNT {
            std::hint::black_box(Hash::digest(&probe.padding));
        }
        ShardCompletion(Completion::Probe(ProbeCompletion {
            coordinator,
            probe,
            class,
        }))
    });
}

fn iter_voters(environment: &Environment) -> impl Iterator<Item = NodeId> {
    (0..)
        .zip(environment.partitions.iter())
        .flat_map(|(partition, replicas)| {
            (replicas.voters.iter()).map(move |&replica| NodeId::State { partition, replica })
        })
}

/// The partitions share half of the padding, as they share a slice's output, and so do the peers.
fn forward_probe(
    probe: &PathProbe,
    environment: &Environment,
    is_spared: impl Fn(NodeId) -> bool,
    outbox: &mut Outbox<Shard>,
) {
    let is_prompt = |node| !is_spared(node) && !environment.unreachable.contains(&node);
    let is_needed = |&node: &NodeId| {
        !is_spared(node)
            || matches!(node, NodeId::State { partition, .. } if !environment.has_majority(partition, is_prompt))
    };
    let replicas = (iter_voters(environment).filter(is_needed))
        .map(|node| (node, environment.partitions.len()));
    let peers = (probe.peers.iter()).map(|&peer| (NodeId::Shard(peer), probe.peers.len()));
    for (node, share_count) in replicas.chain(peers) {
        let share = PathProbe {
            sent_at: probe.sent_at,
            padding: probe.padding.slice(..probe.padding.len() / 2 / share_count),
            peers: Vec::new(),
            needs_jobs: false,
            is_reply: false,
        };
        outbox.send_message(node, Message::PathProbe(share));
    }
}

fn is_complete(probe: &PathProbe, repliers: &BTreeSet<NodeId>, environment: &Environment) -> bool {
    let has_majority = |partition| environment.has_majority(partition, |it| repliers.contains(&it));
    (0..environment.topology.partitioning.partition_count()).all(has_majority)
        && (probe.peers.iter()).all(|&peer| repliers.contains(&NodeId::Shard(peer)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_answers_late_is_spared_for_a_multiple_of_its_delay() {
        let (mut spared, node) = (
            SparedReplicas::default(),
            NodeId::State {
                partition: 0,
                replica: 2,
            },
        );
        spared.record_absence(Timestamp::ZERO, node);
        assert!(!spared.contains(Timestamp::from_millis(1), node));
        assert!(spared.contains(Timestamp::from_millis(50), node));
        spared.record_reply(Timestamp::from_millis(100), node);
        let are_spared = [1699, 1700].map(|it| spared.contains(Timestamp::from_millis(it), node));
        assert_eq!(are_spared, [true, false]);
    }
}
