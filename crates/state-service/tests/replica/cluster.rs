//! The replicas of partition 0 with their disks, jobs and network.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiroa_protocol::{
    Effect, Endpoint, Frame, Job, JobClass, LinkOptions, Message, ReadRefusal, ReplicaStatus,
    Stage, VotingStatus,
};
use kiroa_state_service::{Replica, ReplicaDisk, ReplicaOptions, ReplicaRequest, ReplicaResponse};
use kiroa_storage::{Identity, MemoryDisk, write_bootstrap_marker};
use kiroa_types::{ClusterMembers, Hash, NodeId, Partitioning, Topology};

use crate::leader::{Genesis, Leader, create_base_header, create_epoch};

/// One replica's process and disk.
#[derive(Default)]
pub(crate) struct Node {
    pub(crate) endpoint: Option<Endpoint<Replica>>,
    pub(crate) disk: MemoryDisk,
    pub(crate) incarnation: u64,
    /// Jobs of these classes wait in `deferred_jobs`.
    pub(crate) deferred_classes: Vec<JobClass>,
    pub(crate) deferred_jobs: Vec<Job<Replica>>,
    /// Whether every frame from or to the node is lost.
    pub(crate) is_isolated: bool,
    /// The messages that it sent to coordinators and shards.
    pub(crate) sent_messages: Vec<(NodeId, Message)>,
    /// The prefix of the last fragmented message for `sent_messages`.
    sent_fragments: Vec<u8>,
    pub(crate) stages: Vec<(u64, Stage)>,
    pub(crate) responses: Vec<Result<ReplicaResponse, ReadRefusal>>,
    pub(crate) job_count: usize,
    pub(crate) error: Option<String>,
}

/// Changes or drops a message between replicas.
pub(crate) type PeerFilter = Box<dyn FnMut(usize, &mut Option<Message>)>;

pub(crate) struct Cluster {
    pub(crate) now: Duration,
    pub(crate) topology: Topology,
    pub(crate) options: ReplicaOptions,
    pub(crate) nodes: Vec<Node>,
    pub(crate) leader: Leader,
    /// The indexes of the configured spares, which do not run.
    pub(crate) spares: BTreeSet<u16>,
    /// Called with the sender's index.
    pub(crate) peer_filter: PeerFilter,
    frames: VecDeque<(NodeId, usize, Frame)>,
}

pub(crate) fn get_node_id(index: usize) -> NodeId {
    NodeId::State {
        partition: 0,
        replica: index as u16,
    }
}

fn create_identity(index: usize) -> Identity {
    Identity {
        cluster_id: Hash::digest(b"cluster"),
        partition: 0,
        replica: index as u16,
        partition_count: 2,
        base: create_base_header(),
    }
}

impl Cluster {
    /// Returns bootstrapped disks whose nodes do not run yet.
    pub(crate) fn create_stopped(replica_count: usize) -> Self {
        let create_node = |index| {
            let node = Node::default();
            write_bootstrap_marker(Arc::new(node.disk.clone()), &create_identity(index)).unwrap();
            node
        };
        Self {
            now: Duration::ZERO,
            topology: Topology {
                coordinator_count: 2,
                shard_count: 2,
                partitioning: Partitioning::new(2).unwrap(),
                replica_count: replica_count as u16,
            },
            options: ReplicaOptions::for_tests(),
            nodes: (0..replica_count).map(create_node).collect(),
            leader: Leader::new(),
            spares: BTreeSet::new(),
            peer_filter: Box::new(|_, _| ()),
            frames: VecDeque::new(),
        }
    }

    /// Returns voting replicas that follow epoch 2.
    pub(crate) fn create_voting(replica_count: usize) -> Self {
        let mut cluster = Self::create_stopped(replica_count);
        cluster.start_nodes();
        cluster
    }

    /// Starts every node, and makes it a voter in epoch 2.
    pub(crate) fn start_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            self.restart_node(index);
        }
        self.start_epoch(create_epoch(2), create_base_header().version);
        for index in 0..self.nodes.len() {
            assert_eq!(self.get_voting_status(index), VotingStatus::Voting);
        }
    }

    /// Cuts the node's power and starts it again.
    pub(crate) fn restart_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.incarnation += 1 << 40;
        node.disk.lose_power(node.incarnation);
        node.deferred_jobs.clear();
        node.error = None;
        let disk = ReplicaDisk {
            protocol_version: kiroa_types::PROTOCOL_VERSION,
            history_id: kiroa_types::HistoryId(create_identity(index).cluster_id),
            initial_replica_count: self.topology.replica_count,
            rules: Default::default(),
            disk: Arc::new(node.disk.clone()),
            identity: create_identity(index),
            genesis: Some(Arc::new(Genesis(
                self.leader.counters[&create_base_header().version].len() as u64,
            ))),
        };
        let replica = Replica::new(self.topology, node.incarnation, disk, self.options);
        let (id, options) = (get_node_id(index), LinkOptions::default());
        let mut endpoint = Endpoint::new(id, replica, options, node.incarnation);
        let mut members = ClusterMembers::new(self.topology);
        members.targets[0].spares = self.spares.clone();
        endpoint.handle_membership(self.now, members);
        node.endpoint.insert(endpoint).handle_timeout(self.now);
        self.run_until_idle();
    }

    pub(crate) fn get_endpoint(&mut self, index: usize) -> &mut Endpoint<Replica> {
        self.nodes[index].endpoint.as_mut().unwrap()
    }

    pub(crate) fn send_message(&mut self, from: NodeId, index: usize, message: Message) {
        let frame = Frame {
            message: Some(message),
            ..Frame::default()
        };
        self.frames.push_back((from, index, frame));
        self.run_until_idle();
    }

    pub(crate) fn send_request(
        &mut self,
        index: usize,
        request: ReplicaRequest,
    ) -> Result<ReplicaResponse, ReadRefusal> {
        let now = self.now;
        self.get_endpoint(index).handle_request(now, 0, request);
        self.run_until_idle();
        self.nodes[index].responses.pop().unwrap()
    }

    /// Runs the deferred jobs, the latest first, and defers no more.
    pub(crate) fn release_jobs(&mut self, index: usize) {
        self.nodes[index].deferred_classes.clear();
        while let Some(job) = self.nodes[index].deferred_jobs.pop() {
            let now = self.now;
            self.get_endpoint(index).handle_completion(now, job());
            self.run_until_idle();
        }
    }

    fn run_until_idle(&mut self) {
        loop {
            for index in 0..self.nodes.len() {
                self.perform_effects(index);
            }
            let Some((from, index, frame)) = self.frames.pop_front() else {
                return;
            };
            if let Some(node) = self.nodes.get_mut(index).filter(|node| !node.is_isolated)
                && let Some(endpoint) = &mut node.endpoint
            {
                endpoint.handle_frame(self.now, from, frame);
            }
        }
    }

    fn perform_effects(&mut self, index: usize) {
        while let Some(effect) =
            (self.nodes[index].endpoint.as_mut()).and_then(Endpoint::poll_effect)
        {
            let (now, node) = (self.now, &mut self.nodes[index]);
            node.job_count += usize::from(matches!(effect, Effect::Run { .. }));
            match effect {
                Effect::Transmit { .. } if node.is_isolated => {}
                Effect::Transmit { peer, frame } => self.transmit_frame(index, peer, frame),
                Effect::Run { class, job } if node.deferred_classes.contains(&class) => {
                    node.deferred_jobs.push(job);
                }
                Effect::Run { job, .. } => self.get_endpoint(index).handle_completion(now, job()),
                Effect::Respond { response, .. } => node.responses.push(response),
                Effect::Trace { session, stage } => node.stages.push((session.height, stage)),
                Effect::Stop(error) => node.error = Some(error.to_string()),
            }
        }
    }

    fn transmit_frame(&mut self, index: usize, peer: NodeId, mut frame: Frame) {
        if let NodeId::State { replica, .. } = peer {
            if frame.message.is_some() {
                (self.peer_filter)(index, &mut frame.message);
            }
            return (self.frames).push_back((get_node_id(index), replica.into(), frame));
        }
        let acknowledgement = Frame {
            acknowledgements: Vec::from_iter(frame.sequence),
            ..Frame::default()
        };
        self.frames.push_back((peer, index, acknowledgement));
        let node = &mut self.nodes[index];
        let message = frame.message.or_else(|| {
            let fragment = frame.fragment?;
            node.sent_fragments.truncate(fragment.offset);
            node.sent_fragments.extend_from_slice(&fragment.bytes);
            postcard::from_bytes(&node.sent_fragments).ok()
        });
        node.sent_messages.extend(message.map(|it| (peer, it)));
    }

    pub(crate) fn advance_time(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        loop {
            let endpoints = self.nodes.iter().flat_map(|node| &node.endpoint);
            let deadline = endpoints.filter_map(Endpoint::poll_timeout).min();
            let Some(deadline) = deadline.filter(|deadline| *deadline <= end) else {
                self.now = end;
                return;
            };
            self.now = self.now.max(deadline);
            for endpoint in self.nodes.iter_mut().flat_map(|node| &mut node.endpoint) {
                endpoint.handle_timeout(self.now);
            }
            self.run_until_idle();
        }
    }

    pub(crate) fn get_voting_status(&mut self, index: usize) -> VotingStatus {
        self.get_endpoint(index).machine().get_voting_status()
    }

    pub(crate) fn get_metric(&mut self, index: usize, name: &str) -> u64 {
        self.get_endpoint(index).collect_metrics().sum_values(name)
    }

    /// Removes and returns the statuses that the node has sent.
    pub(crate) fn take_statuses(&mut self, index: usize) -> Vec<ReplicaStatus> {
        let messages = self.nodes[index].sent_messages.drain(..);
        let select_status = |(_, message)| match message {
            Message::ReplicaStatus(status) => Some(*status),
            _ => None,
        };
        messages.filter_map(select_status).collect()
    }

    #[track_caller]
    pub(crate) fn assert_stopped(&self, index: usize, expected_text: &str) {
        let error = self.nodes[index].error.as_deref().unwrap_or("no error");
        assert!(error.contains(expected_text), "{error}");
    }
}
