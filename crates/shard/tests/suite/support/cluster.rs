//! Real shard endpoints around a scripted coordinator and scripted replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kiroa_planner::{ChainPlanner, plan_block, split_key_digest};
use kiroa_protocol::{
    Assignment, Backup, BlockRun, Body, ChainAssignment, Contribution, EarlyReadKeys, Effect,
    Endpoint, Envelope, Frame, Job, JobClass, LinkOptions, LiveAttempt, LiveAttempts, Message,
    OutputPart, ReadRefusal, SliceFailure, Stage, Tag,
};
use kiroa_reference::Reference;
use kiroa_shard::{Shard, ShardOptions, ShardRequest, ShardResponse};
use kiroa_types::{
    AttemptId, Block, Hash, KeyList, NodeId, Partitioning, Run, SessionId, Topology,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    pipeline::{check_contributions, cut_slices, read_values},
    toy::{self, Toy},
};

/// The owner of [`EPOCH`].
pub(crate) const COORDINATOR: NodeId = NodeId::Coordinator(1);
pub(crate) const EPOCH: u64 = (3 << 16) | 1;
pub(crate) const TRANSACTION_COUNT: u64 = 120;

/// A message in flight.
#[derive(Clone, Debug)]
pub(crate) struct Packet {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    pub(crate) message: Message,
}

impl Packet {
    pub(crate) fn get_content(&self) -> Option<(&Tag, &Body)> {
        match &self.message {
            Message::Session(envelope) => Some(envelope.inspect_content()),
            _ => None,
        }
    }
}

pub(crate) struct Cluster {
    pub(crate) topology: Topology,
    pub(crate) random: ChaCha8Rng,
    pub(crate) now: Duration,
    pub(crate) shards: Vec<Endpoint<Shard>>,
    pub(crate) block: Block,
    pub(crate) live_attempts: LiveAttempts,
    pub(crate) packets: Vec<Packet>,
    pub(crate) jobs: Vec<(u16, JobClass, Job<Shard>)>,
    /// Nodes that neither acknowledge nor receive frames.
    pub(crate) silent_nodes: Vec<NodeId>,
    /// Whether an attempt starts without the messages that carry its runs.
    pub(crate) are_runs_withheld: bool,
    /// The shard that is the serial executor of each attempt, which is then a chain of one block.
    pub(crate) serial_executor: Option<u16>,
    /// The chain of each attempt. By default each has its own.
    pub(crate) chain_id: Option<u64>,
    /// How far below its base an attempt claims to read.
    pub(crate) lookback_depth: u64,
    pub(crate) failures: Vec<(u16, SliceFailure)>,
    /// The last assignment that [`Self::start_edited_attempt`] queued.
    pub(crate) assignment: Option<Assignment>,
    programs: Vec<Bytes>,
    pub(crate) stages: Vec<Stage>,
    pub(crate) responses: Vec<ShardResponse>,
    reference: Reference,
    summaries: BTreeMap<u16, Bytes>,
    read_keys: BTreeMap<(NodeId, u16), KeyList>,
    stored_keys: BTreeMap<(NodeId, Hash), KeyList>,
    outputs: BTreeMap<(NodeId, u16, OutputPart), Contribution>,
    /// The number of outputs with indexes in place of keys.
    pub(crate) indexed_output_count: usize,
}

impl Cluster {
    /// Creates shards with 2 coordinators and 2 partitions of 3 replicas, and a random block. With
    /// an odd `seed`, there is a serial executor.
    pub(crate) fn new(seed: u64, shard_count: u16, options: ShardOptions) -> Self {
        let topology = Topology {
            coordinator_count: 2,
            shard_count,
            partitioning: Partitioning::new(2).unwrap(),
            replica_count: 3,
        };
        let create_shard = |index| {
            let shard = Shard::new(
                topology,
                index,
                (Default::default(), Arc::new(Toy)),
                options,
            );
            Endpoint::new(NodeId::Shard(index), shard, LinkOptions::default(), 0)
        };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            topology,
            block: toy::generate_block(&mut random, 2, TRANSACTION_COUNT as usize),
            random,
            now: Duration::ZERO,
            shards: (0..shard_count).map(create_shard).collect(),
            live_attempts: LiveAttempts {
                epoch: EPOCH,
                committed_height: 1,
                ..LiveAttempts::default()
            },
            packets: Vec::new(),
            jobs: Vec::new(),
            silent_nodes: Vec::new(),
            are_runs_withheld: false,
            serial_executor: (seed % 2 == 1).then_some((seed / 2) as u16 % shard_count),
            chain_id: None,
            lookback_depth: 0,
            failures: Vec::new(),
            assignment: None,
            programs: Vec::new(),
            stages: Vec::new(),
            responses: Vec::new(),
            reference: {
                let mut reference = toy::create_reference();
                reference.execute_block(&toy::build_block(1, &[])).unwrap();
                reference
            },
            summaries: BTreeMap::new(),
            read_keys: BTreeMap::new(),
            stored_keys: BTreeMap::new(),
            outputs: BTreeMap::new(),
            indexed_output_count: 0,
        }
    }

    /// Announces the reference's version as committed, so that early reads name it and get an answer.
    pub(crate) fn answer_early_reads(&mut self) {
        self.live_attempts.committed_lineage = self.reference.header().version.lineage;
    }

    pub(crate) fn get_tag(&self) -> Tag {
        self.live_attempts.attempts[0].get_tag()
    }

    pub(crate) fn sum_metric(&self, name: &str) -> u64 {
        self.shards
            .iter()
            .map(|shard| shard.collect_metrics().sum_values(name))
            .sum()
    }

    /// Queues a message of the current attempt.
    pub(crate) fn queue_body(&mut self, from: NodeId, to: NodeId, body: Body) {
        let message = Envelope::new(self.get_tag(), body).into();
        self.packets.push(Packet { from, to, message });
    }

    /// Queues the next revision of the live attempts for every shard.
    pub(crate) fn queue_live_attempts(&mut self, is_status_requested: bool) {
        self.live_attempts.revision += 1;
        for shard in 0..self.topology.shard_count {
            let live_attempts = self.live_attempts.clone();
            let message = Message::ShardHeartbeat {
                partitions: vec![
                    kiroa_protocol::PartitionReplicas {
                        voters: vec![0, 1, 2],
                        learners: Vec::new()
                    };
                    2
                ],
                live_attempts,
                is_status_requested,
            };
            self.packets.push(Packet {
                from: COORDINATOR,
                to: NodeId::Shard(shard),
                message,
            });
        }
    }

    /// Replaces the current attempt, and queues the heartbeats, the runs and the assignments after `edit`.
    pub(crate) fn start_edited_attempt(
        &mut self,
        slice_count: u16,
        edit: impl Fn(&mut Assignment),
    ) {
        let id = self.chain_id.unwrap_or(self.live_attempts.next_sequence);
        let seed = Hash::ZERO;
        let chain = (self.serial_executor).map(|executor| ChainAssignment { id, seed, executor });
        let mut read_version = self.reference.header().version;
        read_version.height -= self.lookback_depth;
        self.live_attempts.attempts = vec![LiveAttempt {
            build: Default::default(),
            chain_id: chain.map(|chain| chain.id),
            rules_version: 1,
            read_version,
            session: SessionId {
                height: 2,
                base_version: self.reference.header().version,
                block_hash: self.block.compute_hash(),
            },
            attempt: AttemptId {
                epoch: EPOCH,
                sequence: self.live_attempts.next_sequence,
                plan_hash: Hash::ZERO,
            },
            slice_count,
            transaction_count: self.block.transaction_count() as u32,
            is_final: true,
        }];
        self.live_attempts.next_sequence += 1;
        self.summaries.clear();
        self.programs.clear();
        self.outputs.clear();
        self.queue_live_attempts(false);
        let mut placements = cut_slices(self.block.transaction_count(), slice_count.into());
        let first_indexes = placements[1..]
            .iter()
            .map(|it| it.first_transaction as usize);
        let runs = self.block.cut_runs_at(first_indexes);
        for (placement, run) in placements.iter_mut().zip(runs) {
            placement.shard %= self.topology.shard_count;
            let descriptor = run.describe().unwrap();
            placement.run_digest = descriptor.digest();
            placement.is_whole_batch = descriptor.is_whole_batch();
            if !self.are_runs_withheld {
                self.queue_run(COORDINATOR, placement.shard, run);
            }
        }
        let hosts = 0..self.topology.shard_count.min(slice_count);
        for shard in BTreeSet::from_iter(hosts.chain(self.serial_executor)) {
            let mut assignment = Assignment {
                context: *self.block.context(),
                backups: Vec::new(),
                chain,
                are_runs_awaited: true,
                placements: placements.clone(),
                read_replicas: vec![vec![0, 1, 2]; 2],
            };
            edit(&mut assignment);
            self.assignment = Some(assignment.clone());
            self.queue_body(COORDINATOR, NodeId::Shard(shard), Body::Assign(assignment));
        }
    }

    pub(crate) fn start_attempt(&mut self, slice_count: u16) {
        self.start_edited_attempt(slice_count, |_| ());
    }

    pub(crate) fn queue_run(&mut self, from: NodeId, shard: u16, run: Run) {
        let height = self.block.context().height;
        let (to, message) = (NodeId::Shard(shard), Message::Run(BlockRun { height, run }));
        self.packets.push(Packet { from, to, message });
    }

    /// Gives `run` to shard 0, as a client does.
    pub(crate) fn upload_run(&mut self, height: Option<u64>, run: &Run) {
        let run = run.parse().unwrap();
        self.shards[0].handle_request(self.now, 0, ShardRequest::StoreRun { height, run });
        self.drain_effects(0);
    }

    fn deliver_frame(
        &mut self,
        shard: u16,
        from: NodeId,
        acknowledgements: Vec<u64>,
        message: Option<Message>,
    ) {
        let frame = Frame {
            acknowledgements,
            message,
            ..Frame::default()
        };
        self.shards[usize::from(shard)].handle_frame(self.now, from, frame);
    }

    fn drain_effects(&mut self, shard: u16) {
        while let Some(effect) = self.shards[usize::from(shard)].poll_effect() {
            match effect {
                Effect::Transmit { peer, .. } if self.silent_nodes.contains(&peer) => {}
                Effect::Transmit { peer: to, frame } => {
                    self.deliver_frame(shard, to, frame.sequence.into_iter().collect(), None);
                    let from = NodeId::Shard(shard);
                    self.packets
                        .extend(frame.message.map(|message| Packet { from, to, message }));
                }
                Effect::Run { class, job } => self.jobs.push((shard, class, job)),
                Effect::Respond { response, .. } => self.responses.push(response),
                Effect::Trace { stage, .. } => self.stages.push(stage),
                Effect::Stop(error) => panic!("shard {shard} stopped: {error}"),
            }
        }
    }

    /// Passes `packet` to a shard, or plays the coordinator or the replica that receives it.
    pub(crate) fn deliver_packet(&mut self, packet: Packet) {
        if let NodeId::Shard(shard) = packet.to {
            self.deliver_frame(shard, packet.from, Vec::new(), Some(packet.message));
            return self.drain_effects(shard);
        }
        if let Message::StoreKeys(keys) = &packet.message {
            self.stored_keys
                .insert((packet.to, Hash::digest(keys.as_bytes())), keys.clone());
        }
        if let Message::EarlyRead {
            id,
            keys: EarlyReadKeys::Stored { digest, read_count },
        } = packet.message
            && id.point.version == self.reference.header().version
        {
            // The request can overtake its keys, and then waits for them.
            let Some(keys) = self.stored_keys.get(&(packet.to, digest)) else {
                return self.packets.push(packet);
            };
            let keys = keys.get_prefix(read_count as usize);
            let values = read_values(&self.reference, &keys.unwrap());
            let (from, to, message) = (packet.to, packet.from, Message::EarlyValues { id, values });
            return self.packets.push(Packet { from, to, message });
        }
        let live = self
            .live_attempts
            .attempts
            .first()
            .map(LiveAttempt::get_tag);
        let Some((_, body)) = packet.get_content().filter(|(tag, _)| Some(**tag) == live) else {
            return;
        };
        match (body.clone(), packet.to) {
            (Body::Summary { slice, summary, .. }, COORDINATOR) => {
                self.handle_summary(slice, split_key_digest(&summary).1)
            }
            (Body::Verified { .. }, COORDINATOR) => {}
            (Body::Failed { slice, failure }, COORDINATOR) => self.failures.push((slice, failure)),
            (Body::ReadRequest { id, version, keys }, NodeId::State { partition, .. }) => {
                let partitioning = self.topology.partitioning;
                assert!(
                    keys.as_keys()
                        .iter()
                        .all(|key| partitioning.find_partition(key) == partition)
                );
                self.read_keys.insert((packet.to, id.slice), keys.clone());
                let values = Ok(read_values(&self.reference, &keys));
                self.queue_body(
                    packet.to,
                    packet.from,
                    Body::ReadReply {
                        id,
                        version,
                        values,
                    },
                );
            }
            (
                Body::StoredReadRequest {
                    id,
                    version,
                    digest,
                    read_count,
                },
                NodeId::State { .. },
            ) => {
                let keys = self.stored_keys.get(&(packet.to, digest)).cloned();
                let values = keys.ok_or(ReadRefusal::UnknownKeys).map(|keys| {
                    let read_keys = keys.get_prefix(read_count as usize).unwrap();
                    read_values(&self.reference, &read_keys)
                });
                self.queue_body(
                    packet.to,
                    packet.from,
                    Body::ReadReply {
                        id,
                        version,
                        values,
                    },
                );
            }
            (Body::Output(output), NodeId::State { .. }) => {
                self.indexed_output_count += usize::from(output.keys_digest.is_some());
                let stored =
                    (output.keys_digest).and_then(|it| self.stored_keys.get(&(packet.to, it)));
                let output = output
                    .unpack(stored.or(self.read_keys.get(&(packet.to, output.slice))))
                    .unwrap();
                let first = self
                    .outputs
                    .insert((packet.to, output.slice, output.part), output.clone());
                assert!(first.is_none_or(|first| self.has_backup(output.slice) && first == output));
            }
            _ => panic!("a shard sent {packet:?}"),
        }
    }

    fn has_backup(&self, slice: u16) -> bool {
        self.assignment.as_ref().unwrap().iter_hosts(slice).count() > 1
    }

    /// Queues all that makes `shard` a further host of `slice`.
    pub(crate) fn start_backup(&mut self, slice: u16, shard: u16) {
        let assignment = self.assignment.as_mut().unwrap();
        assignment.backups.push(Backup { slice, shard });
        let assignment = assignment.clone();
        let first_indexes = assignment.placements[1..].iter();
        let runs = (self.block).cut_runs_at(first_indexes.map(|it| it.first_transaction as usize));
        self.queue_run(COORDINATOR, shard, runs[usize::from(slice)].clone());
        for to in (0..self.topology.shard_count).map(NodeId::Shard) {
            self.queue_body(COORDINATOR, to, Body::Assign(assignment.clone()));
        }
        if let Some(program) = self.programs.get(usize::from(slice)).cloned() {
            self.queue_body(
                COORDINATOR,
                NodeId::Shard(shard),
                Body::Program { slice, program },
            );
        }
    }

    fn handle_summary(&mut self, slice: u16, summary: Bytes) {
        if let Some(first) = self.summaries.insert(slice, summary.clone()) {
            assert!(self.has_backup(slice) && first == summary);
        } else if self.summaries.len() == usize::from(self.live_attempts.attempts[0].slice_count) {
            let summaries: Vec<_> = self.summaries.values().cloned().collect();
            let plan = if self.serial_executor.is_some() {
                let mut planner = ChainPlanner::new();
                planner.push_block(2, 1, &summaries).unwrap();
                planner.plan_blocks(1).remove(0)
            } else {
                plan_block(&summaries, self.random.random_range(1..4)).unwrap()
            };
            self.programs = plan.programs.clone();
            for (slice, program) in (0..).zip(plan.programs) {
                for shard in Vec::from_iter(self.assignment.as_ref().unwrap().iter_hosts(slice)) {
                    let program = program.clone();
                    self.queue_body(
                        COORDINATOR,
                        NodeId::Shard(shard),
                        Body::Program { slice, program },
                    );
                }
            }
        }
    }

    pub(crate) fn run_job(&mut self, index: usize) {
        let (shard, _, job) = self.jobs.remove(index);
        self.shards[usize::from(shard)].handle_completion(self.now, job());
        self.drain_effects(shard);
    }

    /// Delivers a random packet or runs a random job. Returns `false` if there is neither.
    pub(crate) fn run_random_step(&mut self) -> bool {
        let count = self.packets.len() + self.jobs.len();
        if count > 0 {
            let index = self.random.random_range(0..count);
            if index < self.packets.len() {
                let packet = self.packets.remove(index);
                self.deliver_packet(packet);
            } else {
                self.run_job(index - self.packets.len());
            }
        }
        count > 0
    }

    pub(crate) fn run_until_idle(&mut self) {
        while self.run_random_step() {}
    }

    /// Runs the `Critical` jobs and delivers the packets for shards, in order. Verification and
    /// the packets for other nodes stay queued.
    pub(crate) fn run_shards(&mut self) {
        loop {
            if let Some(index) = self
                .packets
                .iter()
                .position(|it| matches!(it.to, NodeId::Shard(_)))
            {
                let packet = self.packets.remove(index);
                self.deliver_packet(packet);
            } else if let Some(index) = self
                .jobs
                .iter()
                .position(|it| !matches!(it.1, JobClass::Bulk { .. }))
            {
                self.run_job(index);
            } else {
                return;
            }
        }
    }

    /// Advances the time in steps of 1 ms.
    pub(crate) fn advance_time(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            for shard in 0..self.topology.shard_count {
                self.shards[usize::from(shard)].handle_timeout(self.now);
                self.drain_effects(shard);
            }
        }
    }

    /// Runs until idle, and checks that every answering replica has the reference's output.
    pub(crate) fn finish_attempt(&mut self, scenario: &str) {
        self.run_until_idle();
        assert_eq!(self.failures, [], "{scenario}");
        let is_silent = |replica| {
            (0..2).any(|partition| {
                self.silent_nodes
                    .contains(&NodeId::State { partition, replica })
            })
        };
        for replica in (0..3).filter(|&replica| !is_silent(replica)) {
            let outputs: Vec<_> = (self.outputs.iter())
                .filter(|((to, ..), _)| matches!(*to, NodeId::State { replica: other, .. } if other == replica))
                .map(|(_, output)| output.clone())
                .collect();
            assert_eq!(
                outputs
                    .iter()
                    .filter(|it| it.part != OutputPart::Early)
                    .count(),
                2 * usize::from(self.live_attempts.attempts[0].slice_count),
                "{scenario}"
            );
            check_contributions(
                &Toy,
                &mut self.reference.clone(),
                &self.block,
                &outputs,
                scenario,
            );
        }
    }
}
