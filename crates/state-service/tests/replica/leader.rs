//! A scripted coordinator and its shards, with a model of the state at every version.

use std::collections::BTreeMap;

use bytes::Bytes;
use kiroa_protocol::{
    Body, Contribution, Envelope, HeartbeatId, Leadership, LiveAttempt, LiveAttempts, Message,
    Phase, ReadId, ReadRefusal, ReplicaHeartbeat, ReplicaStatus, VotingStatus,
};
use kiroa_trie::{Layout, StoreBuilder};
use kiroa_types::{
    AttemptId, BuildId, GenesisSource, Hash, Header, Key, KeyList, NodeId, Partitioning,
    RecordSink, SessionId, StateVersion, SubtreeRoot, UpdateListBuilder, Value,
};

use crate::cluster::Cluster;

const KEY_COUNT: u64 = 40;
pub(crate) const SHARD: NodeId = NodeId::Shard(0);

/// Returns a key of partition 0.
pub(crate) fn create_key(index: u64) -> Key {
    let mut key = Hash::digest(&index.to_le_bytes());
    key.0[0] &= 0x7f;
    key
}

pub(crate) fn list_keys() -> Vec<Key> {
    (0..KEY_COUNT).map(create_key).collect()
}

pub(crate) fn create_base_header() -> Header {
    Header::from_genesis_root(Hash::digest(b"genesis"))
}

/// A counter for each index of [`create_key`]. The base state has those of [`list_keys`].
type Counters = Vec<u64>;

fn list_records(counters: &Counters) -> Vec<(Key, Value)> {
    let values = counters.iter().map(|&counter| Value::from_counter(counter));
    let records = (0..).map(create_key).zip(values);
    records.filter(|(_, value)| !value.is_absent()).collect()
}

/// The base state with this number of keys.
pub(crate) struct Genesis(pub(crate) u64);

impl GenesisSource for Genesis {
    fn estimate_record_count(&self) -> u64 {
        self.0
    }

    fn emit_records(&self, _: Partitioning, _: u16, sink: &RecordSink<'_>) {
        sink(&list_records(&(0..self.0).collect()));
    }
}

/// One attempt with the output of its two slices.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub(crate) live: LiveAttempt,
    pub(crate) version: StateVersion,
    pub(crate) contributions: [Contribution; 2],
}

impl Attempt {
    pub(crate) fn create_message(&self, body: Body) -> Message {
        Envelope::new(self.live.get_tag(), body).into()
    }

    pub(crate) fn get_receipts(&self) -> Bytes {
        vec![self.version.height as u8, 1, 2].into()
    }
}

pub(crate) struct Leader {
    pub(crate) live_attempts: LiveAttempts,
    pub(crate) start: StateVersion,
    pub(crate) best_log_epoch: u64,
    pub(crate) headers: Vec<Header>,
    /// Whether heartbeats have the model's root at each header.
    pub(crate) is_sending_roots: bool,
    /// The build of new attempts.
    pub(crate) build: BuildId,
    pub(crate) adopted_builds: Vec<kiroa_protocol::AdoptedBuild>,
    pub(crate) is_admitting: bool,
    /// Whether each new attempt also adds a key.
    pub(crate) is_adding_keys: bool,
    pub(crate) heartbeat_sequence: u64,
    pub(crate) counters: BTreeMap<StateVersion, Counters>,
}

impl Leader {
    pub(crate) fn new() -> Self {
        let base = create_base_header();
        Self {
            live_attempts: LiveAttempts::default(),
            start: base.version,
            best_log_epoch: 0,
            headers: vec![base],
            is_sending_roots: false,
            build: BuildId(1),
            is_admitting: true,
            is_adding_keys: false,
            adopted_builds: Vec::new(),
            heartbeat_sequence: 0,
            counters: [(base.version, (0..KEY_COUNT).collect())].into(),
        }
    }

    pub(crate) fn get_committed(&self) -> StateVersion {
        self.headers.last().unwrap().version
    }

    pub(crate) fn get_node(&self) -> NodeId {
        kiroa_protocol::get_epoch_owner(self.live_attempts.epoch)
    }

    /// Starts an attempt of the block `variant` on `base_version`, replacing any earlier attempt.
    /// The block overwrites or deletes one counter and credits another.
    pub(crate) fn add_attempt(
        &mut self,
        base_version: StateVersion,
        variant: u64,
        is_final: bool,
    ) -> Attempt {
        let height = base_version.height + 1;
        let session = SessionId {
            height,
            base_version,
            block_hash: Hash::digest_parts(&[&height.to_le_bytes(), &variant.to_le_bytes()]),
        };
        let live = LiveAttempt {
            session,
            attempt: AttemptId {
                epoch: self.live_attempts.epoch,
                sequence: self.live_attempts.next_sequence,
                plan_hash: Hash::ZERO,
            },
            build: self.build,
            chain_id: None,
            rules_version: 1,
            read_version: base_version,
            slice_count: 2,
            transaction_count: 3,
            is_final,
        };
        self.live_attempts.next_sequence += 1;
        self.live_attempts
            .attempts
            .retain(|other| other.session != session);
        self.live_attempts.attempts.push(live);

        let (index, counter) = (1 + height % 7, height % 3 * (1000 + variant));
        let mut counters = self.counters[&base_version].clone();
        counters[index as usize] = counter;
        counters[0] += height + variant;
        let mut updates = [UpdateListBuilder::default(), UpdateListBuilder::default()];
        if self.is_adding_keys {
            updates[0].push_credit(&create_key(counters.len() as u64), 1);
            counters.push(1);
        }
        self.counters.insert(session.derive_version(), counters);
        updates[0].push_set(&create_key(index), &Value::from_counter(counter));
        updates[1].push_credit(&create_key(0), height + variant);
        let receipts = [(0, vec![height as u8]), (1, vec![1, 2])];
        Attempt {
            live,
            version: session.derive_version(),
            contributions: std::array::from_fn(|slice| Contribution {
                part: Default::default(),
                slice: slice as u16,
                updates: updates[slice].clone().finish(),
                receipts: vec![(receipts[slice].0, receipts[slice].1.clone().into())],
            }),
        }
    }

    pub(crate) fn remove_attempt(&mut self, attempt: &Attempt) {
        let attempts = &mut self.live_attempts.attempts;
        attempts.retain(|live| live.session != attempt.live.session);
    }

    pub(crate) fn commit_attempt(&mut self, attempt: &Attempt) {
        self.remove_attempt(attempt);
        self.headers.push(Header {
            version: attempt.version,
            block_hash: attempt.live.session.block_hash,
            state_root: Hash::digest(&attempt.version.lineage.0),
            receipts_root: Hash::digest(&attempt.get_receipts()),
        });
    }

    /// Computes the root at `version` from the model, in a new store.
    pub(crate) fn compute_root(&self, version: StateVersion) -> SubtreeRoot {
        let builder = StoreBuilder::new(Layout::new(Partitioning::new(2).unwrap(), 0, 1).unwrap());
        let records = list_records(&self.counters[&version]);
        builder.load_records(&records).unwrap();
        builder
            .finish(version)
            .unwrap()
            .compute_root(version)
            .unwrap()
    }

    pub(crate) fn issue_id(&mut self) -> HeartbeatId {
        self.heartbeat_sequence += 1;
        HeartbeatId {
            incarnation: 7,
            sequence: self.heartbeat_sequence,
        }
    }
}

impl Cluster {
    pub(crate) fn send_phase(&mut self, from: NodeId, index: usize, phase: Phase) {
        let id = self.leader.issue_id();
        let heartbeat = ReplicaHeartbeat {
            id,
            phase,
            latency: Default::default(),
        };
        self.send_message(from, index, Message::ReplicaHeartbeat(heartbeat));
    }

    /// Returns a `Lead` with a new revision of the live attempts and the last 8 headers.
    pub(crate) fn create_leadership(&mut self, index: usize) -> Leadership {
        let leader = &mut self.leader;
        leader.live_attempts.revision += 1;
        leader.live_attempts.committed_height = leader.get_committed().height;
        let headers = leader.headers[leader.headers.len().saturating_sub(8)..].to_vec();
        let compute_root = |header: &Header| {
            (leader.is_sending_roots).then(|| leader.compute_root(header.version))
        };
        Leadership {
            start: leader.start,
            best_log_epoch: leader.best_log_epoch,
            rules: Default::default(),
            committed_roots: headers.iter().map(compute_root).collect(),
            headers,
            admitted_incarnation: leader.is_admitting.then_some(self.nodes[index].incarnation),
            is_status_requested: false,
            requested_receipts: None,
            record: kiroa_types::MembershipRecord::new(
                leader.live_attempts.epoch,
                0,
                kiroa_types::VoterSet::new(0..self.topology.replica_count),
            ),
            is_removed: false,
            is_lease_withheld: false,
            adopted_builds: leader.adopted_builds.clone(),
            live_attempts: leader.live_attempts.clone(),
        }
    }

    /// Sends a `Lead` to every replica, the first one last.
    pub(crate) fn publish_live_attempts(&mut self) {
        for index in (0..self.nodes.len()).rev() {
            let phase = Phase::Lead(self.create_leadership(index));
            self.send_phase(self.leader.get_node(), index, phase);
        }
    }

    pub(crate) fn start_epoch(&mut self, epoch: u64, start: StateVersion) {
        self.leader.live_attempts = LiveAttempts {
            epoch,
            ..LiveAttempts::default()
        };
        self.leader.start = start;
        self.publish_live_attempts();
    }

    /// Sends heartbeats every 100 ms for `milliseconds`.
    pub(crate) fn run_heartbeats(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 100 {
            self.publish_live_attempts();
            self.advance_time(100);
        }
    }

    pub(crate) fn probe_status(&mut self, index: usize) -> ReplicaStatus {
        self.take_statuses(index);
        let NodeId::Coordinator(leader_index) = self.leader.get_node() else {
            unreachable!("the leader is a coordinator");
        };
        let committed_height = u64::MAX;
        let standby = NodeId::Coordinator(1 - leader_index);
        self.send_phase(standby, index, Phase::Probe { committed_height });
        self.take_statuses(index).pop().unwrap()
    }

    /// Returns each staged version with whether it is durable.
    pub(crate) fn probe_versions(&mut self, index: usize) -> Vec<(StateVersion, bool)> {
        let reports = self.probe_status(index).versions.into_iter();
        reports
            .map(|report| (report.session.derive_version(), report.is_durable))
            .collect()
    }

    pub(crate) fn send_contribution(&mut self, index: usize, attempt: &Attempt, slice: usize) {
        let body = Body::Output(attempt.contributions[slice].pack(None));
        self.send_message(
            NodeId::Shard(slice as u16),
            index,
            attempt.create_message(body),
        );
    }

    pub(crate) fn send_output(&mut self, index: usize, attempt: &Attempt) {
        self.send_contribution(index, attempt, 1);
        self.send_contribution(index, attempt, 0);
    }

    /// Announces an attempt without sending its output.
    pub(crate) fn announce_block(
        &mut self,
        base: StateVersion,
        variant: u64,
        is_final: bool,
    ) -> Attempt {
        let attempt = self.leader.add_attempt(base, variant, is_final);
        self.publish_live_attempts();
        attempt
    }

    /// Announces a final block on the watermark, without sending its output.
    pub(crate) fn announce_next_block(&mut self) -> Attempt {
        self.announce_block(self.leader.get_committed(), 0, true)
    }

    /// Announces an attempt and sends its output to every replica.
    pub(crate) fn execute_block(
        &mut self,
        base: StateVersion,
        variant: u64,
        is_final: bool,
    ) -> Attempt {
        let attempt = self.announce_block(base, variant, is_final);
        for index in 0..self.nodes.len() {
            self.send_output(index, &attempt);
        }
        attempt
    }

    pub(crate) fn commit_block(&mut self, attempt: &Attempt) {
        self.leader.commit_attempt(attempt);
        self.publish_live_attempts();
    }

    /// Executes and commits `count` blocks, 10 ms apart.
    pub(crate) fn commit_blocks(&mut self, count: u64) {
        for _ in 0..count {
            let attempt = self.execute_block(self.leader.get_committed(), 0, true);
            self.commit_block(&attempt);
            self.advance_time(10);
        }
    }

    pub(crate) fn send_read(&mut self, index: usize, attempt: &Attempt, retry: u8, keys: &[Key]) {
        let (id, keys) = (ReadId { slice: 0, retry }, KeyList::from_keys(keys));
        let message = attempt.create_message(Body::ReadRequest {
            id,
            version: attempt.live.read_version,
            keys,
        });
        self.send_message(SHARD, index, message);
    }

    /// Removes and returns the answers to the reads of `attempt`.
    pub(crate) fn take_read_replies(
        &mut self,
        index: usize,
        attempt: &Attempt,
    ) -> Vec<Result<Counters, ReadRefusal>> {
        let mut replies = Vec::new();
        self.nodes[index].sent_messages.retain(|(_, message)| {
            if let Message::Session(envelope) = message
                && let (tag, Body::ReadReply { values, .. }) = envelope.inspect_content()
                && *tag == attempt.live.get_tag()
            {
                let to_counter = |bytes| Value::new(bytes).unwrap().to_counter().unwrap();
                let values = values.as_ref().map_err(|refusal| *refusal);
                replies.push(values.map(|values| values.iter().map(to_counter).collect()));
                return false;
            }
            true
        });
        replies
    }

    /// Asserts that the only answer to the reads of `attempt` has the values of its read version.
    #[track_caller]
    pub(crate) fn assert_read_answered(&mut self, index: usize, attempt: &Attempt) {
        let expected = self.leader.counters[&attempt.live.read_version].clone();
        assert_eq!(self.take_read_replies(index, attempt), [Ok(expected)]);
    }

    /// Asserts that the replica votes, and has the leader's watermark and the model's root.
    #[track_caller]
    pub(crate) fn assert_current(&mut self, index: usize) {
        assert_eq!(self.nodes[index].error, None);
        let status = self.probe_status(index);
        assert_eq!(status.voting_status, VotingStatus::Voting);
        assert_eq!(status.get_log_epoch(), self.leader.live_attempts.epoch);
        assert_eq!(status.headers.last(), self.leader.headers.last());
        let expected_root = self.leader.compute_root(self.leader.get_committed());
        assert_eq!(status.committed_root, expected_root);
    }
}

/// Returns an epoch of coordinator `counter % 2`.
pub(crate) const fn create_epoch(counter: u64) -> u64 {
    (counter << 16) | (counter % 2)
}
