//! A shard's part of the probes that follow the path of a slice.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{JobClass, Message, Outbox, PathProbe};
use kiroa_types::{Hash, NodeId};

use crate::{Shard, ShardCompletion, attempt::Environment, shard::Completion};

/// A probe hashes its padding this many times, for about as long as a job of a slice takes.
const PROBE_HASH_COUNT: usize = 16;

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
}

impl PathProbes {
    /// Sends the pending probes to the current voters. A probe can precede the first heartbeat, and
    /// without an answer its coordinator would report itself as slow.
    pub(crate) fn repeat_probes(&self, environment: &Environment, outbox: &mut Outbox<Shard>) {
        for (probe, _) in self.pending.values() {
            forward_probe(probe, environment, outbox);
        }
    }

    pub(crate) fn handle_probe(
        &mut self,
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
                forward_probe(&probe, environment, outbox);
                self.pending.insert(from, (probe, BTreeSet::new()));
            }
            _ if probe.is_reply => {
                let record_reply = |_: &_, (pending, repliers): &mut (PathProbe, BTreeSet<_>)| {
                    if pending.sent_at != probe.sent_at {
                        return false;
                    }
                    // A repeated reply completes the probe if the voters have changed since the first.
                    repliers.insert(from);
                    is_complete(pending, repliers, environment)
                };
                for (coordinator, (probe, _)) in self.pending.extract_if(.., record_reply) {
                    outbox.send_message(coordinator, probe.into_reply());
                }
            }
            _ => outbox.send_message(from, probe.into_reply()),
        }
    }

    pub(crate) fn handle_completion(
        &mut self,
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
        self.handle_probe(coordinator, probe, environment, outbox);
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

/// The partitions share half of the padding, as they share a slice's output, and so do the peers.
fn forward_probe(probe: &PathProbe, environment: &Environment, outbox: &mut Outbox<Shard>) {
    let partitions = &environment.partitions;
    let replicas = (0..)
        .zip(partitions.iter())
        .flat_map(|(partition, replicas)| {
            let voters = replicas.voters.iter();
            voters.map(move |&replica| (NodeId::State { partition, replica }, partitions.len()))
        });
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
