//! Measures one partition's commit latency during checkpoints and catch-up, and the time that a
//! replica needs to rejoin. Run `cargo bench -p kiroa-state-service -- --help`.

mod driver;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        mpsc::{Receiver, Sender, channel},
    },
    time::{Duration, Instant},
};

use clap::Parser;
use driver::Command;
use kiroa_protocol::{
    Body, Contribution, Envelope, HeartbeatId, Leadership, LiveAttempt, LiveAttempts, Message,
    Phase, RECENT_HEADER_COUNT, ReplicaHeartbeat, ReplicaStatus, VotingStatus,
};
use kiroa_state_service::{Replica, ReplicaDisk, ReplicaOptions};
use kiroa_storage::{FileDisk, Identity, write_bootstrap_marker};
use kiroa_types::{
    AttemptId, GenesisSource, Hash, Header, Key, NodeId, Partitioning, RecordSink, SessionId,
    Topology, UpdateListBuilder, Value,
};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const BLOCK_KEY_COUNT: u32 = 20_000;
const PIPELINE_DEPTH: usize = 8;

#[derive(Parser)]
struct Arguments {
    /// Records in the partition.
    #[arg(long, default_value_t = 12_500_000)]
    records: u64,
    /// Replicas. With more than one, the last restarts 200 blocks behind, then with an empty disk.
    #[arg(long, default_value_t = 3)]
    replicas: u16,
    /// Milliseconds between blocks.
    #[arg(long, default_value_t = 20)]
    interval_ms: u64,
    /// Blocks of the steady phase.
    #[arg(long, default_value_t = 300)]
    blocks: usize,
    /// Makes a checkpoint due after this many MiB of log, whatever its size.
    #[arg(long)]
    checkpoint_log_mib: Option<u64>,
    /// Overrides `checkpoint_bytes_per_log_byte`.
    #[arg(long, default_value_t = ReplicaOptions::default().checkpoint_bytes_per_log_byte)]
    checkpoint_ratio: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn create_key(index: u64) -> Key {
    Hash::digest(&index.to_le_bytes())
}

struct Genesis(u64);

impl GenesisSource for Genesis {
    fn estimate_record_count(&self) -> u64 {
        self.0
    }

    fn emit_records(&self, _: Partitioning, _: u16, sink: &RecordSink<'_>) {
        let create_record = |index| (create_key(index as u64), Value::from_counter(1 << 30));
        let records = (0..self.0 as usize).into_par_iter().map(create_record);
        records.chunks(1 << 16).for_each(|batch| sink(&batch));
    }
}

/// A coordinator with one shard, reduced to a fixed epoch and the majority rule.
struct Coordinator {
    arguments: Arguments,
    replicas: Vec<Sender<Command>>,
    messages: Receiver<(usize, Message)>,
    directories: Vec<tempfile::TempDir>,
    incarnations: Vec<u64>,
    statuses: Vec<Option<ReplicaStatus>>,
    live_attempts: LiveAttempts,
    headers: Vec<Header>,
    scheduled_times: VecDeque<Instant>,
    /// Outputs that blocks use in turn, since generating one takes longer than committing it.
    outputs: Vec<Contribution>,
}

impl Coordinator {
    fn new(arguments: Arguments) -> Self {
        let count = usize::from(arguments.replicas);
        let (replicas, receivers): (Vec<_>, Vec<_>) = (0..count).map(|_| channel()).unzip();
        let (sender, messages) = channel();
        for (index, commands) in receivers.into_iter().enumerate() {
            let (replicas, sender) = (replicas.clone(), sender.clone());
            std::thread::spawn(move || driver::run_replica(index, commands, replicas, sender));
        }
        let create_output = |seed| {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let mut updates = UpdateListBuilder::default();
            for _ in 0..BLOCK_KEY_COUNT {
                let key = create_key(random.random_range(0..arguments.records));
                updates.push_credit(&key, random.random_range(1..1_000_000));
            }
            Contribution {
                part: Default::default(),
                slice: 0,
                updates: updates.finish(),
                receipts: vec![(0, vec![0; BLOCK_KEY_COUNT as usize].into())],
            }
        };
        Self {
            replicas,
            messages,
            directories: (0..count).map(|_| tempfile::tempdir().unwrap()).collect(),
            incarnations: vec![0; count],
            statuses: vec![None; count],
            live_attempts: LiveAttempts {
                epoch: 1 << 16,
                ..LiveAttempts::default()
            },
            headers: vec![Header::from_genesis_root(Hash::ZERO)],
            scheduled_times: VecDeque::new(),
            outputs: (0..257).into_par_iter().map(create_output).collect(),
            arguments,
        }
    }

    fn start_replica(&mut self, index: usize) {
        let topology = Topology {
            coordinator_count: 1,
            shard_count: 1,
            partitioning: Partitioning::new(1).unwrap(),
            replica_count: self.arguments.replicas,
        };
        let disk = ReplicaDisk {
            protocol_version: kiroa_types::PROTOCOL_VERSION,
            history_id: kiroa_types::HistoryId(Hash::ZERO),
            initial_replica_count: self.arguments.replicas,
            rules: Default::default(),
            disk: Arc::new(FileDisk::open(self.directories[index].path()).unwrap()),
            identity: Identity {
                cluster_id: Hash::ZERO,
                partition: 0,
                replica: index as u16,
                partition_count: 1,
                base: self.headers[0],
            },
            genesis: Some(Arc::new(Genesis(self.arguments.records))),
        };
        if self.incarnations[index] == 0 {
            write_bootstrap_marker(disk.disk.clone(), &disk.identity).unwrap();
        }
        let mut options = ReplicaOptions {
            checkpoint_bytes_per_log_byte: self.arguments.checkpoint_ratio,
            ..ReplicaOptions::default()
        };
        if let Some(log_mib) = self.arguments.checkpoint_log_mib {
            options.storage.min_checkpoint_log_bytes = log_mib << 20;
            options.storage.checkpoint_log_percent = 0;
        }
        self.incarnations[index] += 1 << 40;
        self.statuses[index] = None;
        let incarnation = self.incarnations[index];
        let replica = Replica::new(topology, incarnation, disk, options);
        _ = self.replicas[index].send(Command::Start(replica.into(), incarnation));
    }

    fn publish_live_attempts(&mut self) {
        self.live_attempts.revision += 1;
        self.live_attempts.committed_height = self.headers.len() as u64 - 1;
        for (replica, &incarnation) in self.replicas.iter().zip(&self.incarnations) {
            let id = HeartbeatId {
                incarnation: 0,
                sequence: self.live_attempts.revision,
            };
            let phase = Phase::Lead(Leadership {
                best_log_epoch: 0,
                rules: Default::default(),
                committed_roots: Vec::new(),
                start: self.headers[0].version,
                headers: self.headers[self.headers.len().saturating_sub(RECENT_HEADER_COUNT)..]
                    .to_vec(),
                admitted_incarnation: Some(incarnation),
                is_status_requested: false,
                requested_receipts: None,
                record: kiroa_types::MembershipRecord::new(
                    self.live_attempts.epoch,
                    0,
                    kiroa_types::VoterSet::new(0..3),
                ),
                is_removed: false,
                is_lease_withheld: false,
                adopted_builds: Vec::new(),
                live_attempts: self.live_attempts.clone(),
            });
            let message = Message::ReplicaHeartbeat(ReplicaHeartbeat {
                id,
                phase,
                latency: Default::default(),
            });
            _ = replica.send(Command::from_message(
                NodeId::Coordinator(0),
                Some(message),
                None,
            ));
        }
    }

    fn submit_block(&mut self, scheduled_time: Instant) {
        let last_live = self
            .live_attempts
            .attempts
            .last()
            .map(|live| live.session.derive_version());
        let base_version = last_live.unwrap_or(self.headers[self.headers.len() - 1].version);
        let sequence = self.live_attempts.next_sequence;
        let live = LiveAttempt {
            session: SessionId {
                height: base_version.height + 1,
                base_version,
                block_hash: Hash::ZERO,
            },
            attempt: AttemptId {
                epoch: 1 << 16,
                sequence,
                plan_hash: Hash::ZERO,
            },
            build: kiroa_types::BuildId(1),
            chain_id: None,
            rules_version: 1,
            read_version: base_version,
            slice_count: 1,
            transaction_count: BLOCK_KEY_COUNT,
            is_final: true,
        };
        self.live_attempts.next_sequence += 1;
        self.live_attempts.attempts.push(live);
        self.scheduled_times.push_back(scheduled_time);
        self.publish_live_attempts();
        let output = &self.outputs[sequence as usize % self.outputs.len()];
        let packed = output.pack(None);
        for replica in &self.replicas {
            let message = Envelope::new(live.get_tag(), Body::Output(packed.clone())).into();
            _ = replica.send(Command::from_message(NodeId::Shard(0), Some(message), None));
        }
    }

    /// Commits the lowest block if a majority holds it with equal outcomes, and returns its latency.
    fn commit_block(&mut self) -> Option<Duration> {
        let session = self.live_attempts.attempts.first()?.session;
        let voters = self
            .statuses
            .iter()
            .flatten()
            .filter(|status| status.voting_status == VotingStatus::Voting);
        let outcomes: Vec<_> = (voters.flat_map(|status| &status.versions))
            .filter(|report| report.session == session && report.is_durable)
            .flat_map(|report| &report.outcome)
            .collect();
        assert!(outcomes.windows(2).all(|pair| pair[0] == pair[1]));
        if outcomes.len() <= self.replicas.len() / 2 {
            return None;
        }
        self.headers.push(Header {
            version: session.derive_version(),
            ..self.headers[0]
        });
        self.live_attempts.attempts.remove(0);
        self.publish_live_attempts();
        self.scheduled_times.pop_front().map(|time| time.elapsed())
    }

    fn receive_status(&mut self, timeout: Duration) {
        if let Ok((index, Message::ReplicaStatus(status))) = self.messages.recv_timeout(timeout) {
            self.statuses[index] = Some(*status);
        }
    }

    /// Returns whether the replica votes and holds the watermark.
    fn is_current(&self, index: usize) -> bool {
        self.statuses[index].as_ref().is_some_and(|status| {
            let durable = status.versions.iter().filter(|report| report.is_durable);
            let heights = status.headers.iter().map(|header| header.version.height);
            let height = heights
                .chain(durable.map(|report| report.session.height))
                .max();
            status.voting_status == VotingStatus::Voting
                && height >= Some(self.live_attempts.committed_height)
        })
    }

    /// Submits blocks on schedule until `is_finished` accepts their number, and prints the latencies.
    fn run_phase(&mut self, name: &str, is_finished: impl Fn(&Self, usize) -> bool) {
        let (start, mut latencies) = (Instant::now(), Vec::new());
        let mut next_time = start;
        while !is_finished(self, latencies.len()) {
            let has_capacity = self.live_attempts.attempts.len() < PIPELINE_DEPTH;
            if has_capacity && Instant::now() >= next_time {
                self.submit_block(next_time);
                next_time += Duration::from_millis(self.arguments.interval_ms);
            }
            self.receive_status(match has_capacity {
                true => next_time.saturating_duration_since(Instant::now()),
                false => Duration::from_millis(100),
            });
            latencies.extend(std::iter::from_fn(|| self.commit_block()));
        }
        let (sender, receiver) = channel();
        _ = self.replicas[0].send(Command::CollectMetrics(sender));
        let metrics = receiver.recv().unwrap();
        latencies.sort();
        let get_percentile = |percent| latencies[(latencies.len() - 1) * percent / 100];
        println!(
            "{name}: {:.1?}, {} blocks, p50 {:.1?}, p99 {:.1?}, max {:.1?}; {} checkpoints and {} MiB of log so far",
            start.elapsed(),
            latencies.len(),
            get_percentile(50),
            get_percentile(99),
            get_percentile(100),
            metrics.sum_values("checkpoints"),
            metrics.sum_values("log_bytes") >> 20,
        );
    }
}

fn main() {
    let mut coordinator = Coordinator::new(Arguments::parse());
    let last = coordinator.replicas.len() - 1;
    (0..=last).for_each(|index| coordinator.start_replica(index));
    while !(0..=last).all(|index| coordinator.is_current(index)) {
        coordinator.publish_live_attempts();
        coordinator.receive_status(Duration::from_millis(100));
    }
    coordinator.run_phase("steady", |state, count| count >= state.arguments.blocks);
    let failures = [("old disk", 200, false), ("empty disk", 20, true)];
    for (name, missed_count, is_wiped) in failures.into_iter().filter(|_| last > 0) {
        _ = coordinator.replicas[last].send(Command::Stop);
        coordinator.run_phase("one replica stopped", |_, count| count >= missed_count);
        if is_wiped {
            coordinator.directories[last] = tempfile::tempdir().unwrap();
        }
        coordinator.start_replica(last);
        coordinator.run_phase(name, |state, count| count > 0 && state.is_current(last));
    }
    for replica in &coordinator.replicas {
        _ = replica.send(Command::Stop);
    }
}
