//! A state machine together with its links.

mod height_limit;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kiroa_types::{NodeId, SessionId};

use self::height_limit::HeightLimit;
use crate::{
    Backlogs, Connection, Frame, Generations, Hop, Input, Job, JobClass, LinkOptions, Machine,
    Message, Metrics, Outbox, RequestId, Stage, Timestamp,
    link::{Link, LinkContext, Route},
    machine::Output,
    timing::DeadlineTable,
};

/// An action that the driver performs.
#[expect(
    clippy::large_enum_variant,
    reason = "the largest variant is the most frequent one"
)]
pub enum Effect<M: Machine> {
    /// Send `frame` to `peer`, in order with the earlier frames of its connection.
    Transmit {
        /// The receiver.
        peer: NodeId,
        /// The frame.
        frame: Frame,
    },
    /// Run `job` and pass its result to [`Endpoint::handle_completion`].
    Run {
        /// Selects the threads.
        class: JobClass,
        /// The work.
        job: Job<M>,
    },
    /// Answer a client.
    Respond {
        /// The request.
        id: RequestId,
        /// The answer.
        response: M::Response,
    },
    /// Record the time at which `session` reached `stage`.
    Trace {
        /// The block.
        session: SessionId,
        /// The stage.
        stage: Stage,
    },
    /// Exit with this error.
    Stop(Box<dyn std::error::Error + Send + Sync>),
}

/// One node's protocol logic. After any number of `handle_*` calls, the driver drains
/// [`Self::poll_effect`] and rearms its timer from [`Self::poll_timeout`].
pub struct Endpoint<M: Machine> {
    node: NodeId,
    machine: M,
    context: LinkContext,
    first_sequence: u64,
    links: BTreeMap<NodeId, Link>,
    /// Once [`Self::set_peers`] has named the peers, no traffic creates a link. Its state would
    /// outlive a node that has left, or be wrong for one that joins later.
    are_peers_named: bool,
    generations: Generations,
    protocol_version: u16,
    height_limit: HeightLimit,
    link_deadlines: DeadlineTable<NodeId>,
    backlogs: Backlogs,
    /// The epoch and revision of the live attempts to which the links' queues conform.
    live_revision: (u64, u64),
    /// Peers whose link may have frames to transmit.
    dirty_peers: BTreeSet<NodeId>,
    effects: VecDeque<Effect<M>>,
    /// The time of the machine's last input, until [`Self::poll_effect`] has checked its timeout.
    last_input_at: Option<Timestamp>,
    is_stopped: bool,
}

impl<M: Machine> Endpoint<M> {
    /// Wraps `machine`. `incarnation` is random for each start of the node.
    pub fn new(node: NodeId, machine: M, options: LinkOptions, incarnation: u64) -> Self {
        Self {
            node,
            machine,
            context: LinkContext::new(options),
            first_sequence: incarnation >> 8,
            links: BTreeMap::new(),
            are_peers_named: false,
            generations: Generations::default(),
            protocol_version: kiroa_types::PROTOCOL_VERSION,
            height_limit: HeightLimit::default(),
            link_deadlines: DeadlineTable::new(),
            backlogs: Backlogs::default(),
            live_revision: (0, 0),
            dirty_peers: BTreeSet::new(),
            effects: VecDeque::new(),
            last_input_at: None,
            is_stopped: false,
        }
    }

    /// Returns the state machine.
    pub fn machine(&self) -> &M {
        &self.machine
    }

    /// Returns the bulk data in transit.
    pub fn backlogs(&self) -> &Backlogs {
        &self.backlogs
    }

    /// Replaces the nodes that can be a relay, or the origin or destination of a relayed frame,
    /// before any direct exchange with them. The links to other nodes are discarded, and so is
    /// their later traffic.
    pub fn set_peers(&mut self, peers: &[NodeId]) {
        for (peer, _) in self.links.extract_if(.., |peer, _| !peers.contains(peer)) {
            self.link_deadlines.set_deadline(peer, None);
            self.backlogs.set_backlog(peer, Default::default());
            self.context.relays.remove_peer(peer);
        }
        self.are_peers_named = true;
        peers.iter().for_each(|&peer| self.add_peer(peer));
    }

    /// Replaces the height before whose block the node stops, and the cause that it then reports.
    /// Returns false, and changes nothing, if the node has seen a block at that height.
    pub fn set_height_limit(
        &mut self,
        limit: Option<(u64, Box<dyn std::error::Error + Send + Sync>)>,
    ) -> bool {
        self.height_limit.set_limit(limit)
    }

    /// Returns whether the node may send or handle `message`, and otherwise stops it.
    fn admit_message(&mut self, message: &Message) -> bool {
        let cause = self.height_limit.observe_message(message);
        self.is_stopped |= cause.is_some();
        self.effects.extend(cause.map(Effect::Stop));
        !self.is_stopped
    }

    /// Replaces the revocations. The transport must already enforce them on direct connections.
    pub fn set_generations(&mut self, generations: Generations) {
        self.generations = generations;
    }

    /// Sets [`Outbox::get_protocol_version`], which is this build's latest version until then.
    pub fn set_protocol_version(&mut self, protocol_version: u16) {
        self.protocol_version = protocol_version;
    }

    fn add_peer(&mut self, peer: NodeId) {
        if !self.links.contains_key(&peer) {
            // Sequences also select relays, so they differ between links.
            let offset = self.links.len() as u64 * 2;
            (self.links).insert(
                peer,
                Link::new(peer, self.first_sequence + offset, &self.context.options),
            );
            self.context.relays.update_peer(peer, true, true);
        }
    }

    /// Handles a frame from `peer`, which the transport has authenticated as a node of this cluster.
    pub fn handle_frame(&mut self, now: Timestamp, peer: NodeId, frame: Frame) {
        let (from, route) = match frame.hop {
            Hop::Direct => (peer, Route::Direct),
            // A relay that lacks a revocation of the origin may be connected to its revoked process.
            Hop::FromRelay { origin }
                if self.links.contains_key(&origin)
                    && frame.revocation_count >= self.generations.count_revocations(origin) =>
            {
                (origin, Route::Relay(peer))
            }
            Hop::FromRelay { .. } => return,
            Hop::ToRelay { destination } => return self.relay_frame(peer, destination, frame),
        };
        let message = self.update_link(now, from, |link, context| {
            link.handle_frame(now, route, frame, context)
        });
        match message {
            Some(message) if !message.is_within_limits() => self.context.counters.refusals += 1,
            Some(message) if self.admit_message(&message) => {
                self.handle_input(now, Input::Message { from, message })
            }
            _ => {}
        }
    }

    /// Forwards `frame` without keeping state. Bulk data for an unreachable peer is not queued,
    /// and nothing is forwarded while this node lacks a revocation of `destination`.
    fn relay_frame(&mut self, origin: NodeId, destination: NodeId, mut frame: Frame) {
        let is_accepted =
            |link: &Link| frame.connection == Connection::Control || link.is_reachable();
        if self.is_stopped
            || !self.links.get(&destination).is_some_and(is_accepted)
            || self.generations.count_revocations(destination) < frame.revocation_count
        {
            return;
        }
        let counters = &mut self.context.counters;
        counters.relayed_messages += u64::from(frame.message.is_some() || frame.fragment.is_some());
        counters.relayed_bytes += frame.estimate_bytes() as u64;
        frame.hop = Hop::FromRelay { origin };
        frame.revocation_count = self.generations.count_revocations(origin);
        self.effects.push_back(Effect::Transmit {
            peer: destination,
            frame,
        });
    }

    /// Handles the reset of the control connection to `peer`. The peer is unreachable until a
    /// route answers.
    pub fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        self.update_link(now, peer, |link, context| {
            link.handle_disconnect(now, context)
        });
    }

    /// Records that further bytes have arrived of a bulk frame from `peer` that takes long.
    pub fn handle_partial_frame(&mut self, now: Timestamp, peer: NodeId) {
        self.update_link(now, peer, |link, _| link.handle_partial_frame(now));
    }

    /// Records that a connection from a peer stalled until a lost packet was repaired.
    pub fn handle_packet_loss(&mut self, now: Timestamp) {
        self.context.late_arrivals.record_arrival(now);
    }

    /// Tells the machine the `members` in the node's `cluster.toml`.
    pub fn handle_membership(&mut self, now: Timestamp, members: kiroa_types::ClusterMembers) {
        self.handle_input(now, Input::Membership(members));
    }

    /// Passes [`Input::StolenTime`] to the machine.
    pub fn handle_stolen_time(&mut self, now: Timestamp, percent: u16) {
        self.handle_input(now, Input::StolenTime { percent });
    }

    /// Handles the result of a job.
    pub fn handle_completion(&mut self, now: Timestamp, completion: M::Completion) {
        self.handle_input(now, Input::Completion(completion));
    }

    /// Handles a client request.
    pub fn handle_request(&mut self, now: Timestamp, id: RequestId, request: M::Request) {
        self.handle_input(now, Input::Request { id, request });
    }

    /// Handles every timeout that is due. An early call is harmless.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        for peer in self.link_deadlines.list_due_keys(now) {
            self.update_link(now, peer, |link, context| link.handle_timeout(now, context));
        }
        self.handle_machine_timeout(now);
    }

    fn handle_machine_timeout(&mut self, now: Timestamp) {
        if self.machine.poll_timeout().is_some_and(|time| time <= now) {
            self.handle_input(now, Input::Timeout);
        }
        // A timeout that is due again waits for the driver's timer, which lets other inputs pass.
        self.last_input_at = None;
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.link_deadlines
            .get_earliest()
            .into_iter()
            .chain(self.machine.poll_timeout())
            .min()
            .filter(|_| !self.is_stopped)
    }

    /// Returns the next action. A machine that defers work to the end of a batch of inputs has a
    /// timeout that is already due. That runs first, without a wakeup, so its messages carry the
    /// batch's acknowledgements.
    pub fn poll_effect(&mut self) -> Option<Effect<M>> {
        if let Some(now) = self.last_input_at {
            self.handle_machine_timeout(now);
        }
        if let Some(effect) = self.effects.pop_front() {
            return Some(effect);
        }
        while let Some(&peer) = self.dirty_peers.first().filter(|_| !self.is_stopped) {
            if let Some(link) = self.links.get_mut(&peer) {
                if let Some((peer, mut frame)) = link.poll_frame(&mut self.context) {
                    if let Hop::ToRelay { destination } = frame.hop {
                        frame.revocation_count = self.generations.count_revocations(destination);
                    }
                    return Some(Effect::Transmit { peer, frame });
                }
                // A frame may have carried the acknowledgements that the timeout was for.
                self.link_deadlines.set_deadline(peer, link.poll_timeout());
            }
            self.dirty_peers.remove(&peer);
        }
        None
    }

    fn update_link<T: Default>(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        update: impl FnOnce(&mut Link, &mut LinkContext) -> T,
    ) -> T {
        if self.are_peers_named && !self.links.contains_key(&peer) {
            return T::default();
        }
        self.add_peer(peer);
        (self.context).record_wakeup(now, self.link_deadlines.get_earliest());
        let link = self.links.get_mut(&peer).expect("`add_peer` inserted it");
        let (was_reachable, was_direct) = (link.is_reachable(), link.is_direct());
        let result = update(link, &mut self.context);
        self.link_deadlines.set_deadline(peer, link.poll_timeout());
        self.backlogs.set_backlog(peer, link.describe_backlog());
        if (link.is_reachable(), link.is_direct()) != (was_reachable, was_direct) {
            (self.context.relays).update_peer(peer, link.is_reachable(), link.is_direct());
        }
        self.dirty_peers.insert(peer);
        if link.is_reachable() != was_reachable {
            let is_reachable = !was_reachable;
            self.handle_input(now, Input::Reachability { peer, is_reachable });
        }
        result
    }

    fn handle_input(&mut self, now: Timestamp, input: Input<M>) {
        self.last_input_at = Some(now);
        let mut loopback = VecDeque::new();
        let mut next_input = Some(input);
        let mut outbox = Outbox {
            protocol_version: self.protocol_version,
            ..Outbox::default()
        };
        while let Some(input) = next_input.filter(|_| !self.is_stopped) {
            outbox.backlogs = std::mem::take(&mut self.backlogs);
            self.machine.handle_input(now, input, &mut outbox);
            self.backlogs = std::mem::take(&mut outbox.backlogs);
            for output in outbox.outputs.drain(..) {
                match output {
                    Output::Send(_, ref message) if !self.admit_message(message) => {}
                    Output::Send(peer, message) if peer == self.node => {
                        loopback.push_back(Input::Message {
                            from: peer,
                            message,
                        })
                    }
                    Output::Send(peer, message) => self.update_link(now, peer, |link, context| {
                        link.send_message(now, message, context)
                    }),
                    Output::Effect(Effect::Stop(cause)) => {
                        self.is_stopped = true;
                        let cause = self.height_limit.select_stop_cause(cause);
                        self.effects.push_back(Effect::Stop(cause));
                    }
                    Output::Effect(effect) => self.effects.push_back(effect),
                }
            }
            next_input = loopback.pop_front();
        }
        self.drop_obsolete_messages();
    }

    /// A retry would otherwise wait behind the messages of the attempts that it replaces.
    fn drop_obsolete_messages(&mut self) {
        let Some(live_attempts) = self.machine.get_live_attempts() else {
            return;
        };
        let revision = (live_attempts.epoch, live_attempts.revision);
        if std::mem::replace(&mut self.live_revision, revision) == revision {
            return;
        }
        for (&peer, link) in &mut self.links {
            let drop_count = link.drop_obsolete_messages(live_attempts);
            if drop_count > 0 {
                self.context.counters.obsolete_messages += drop_count;
                self.backlogs.set_backlog(peer, link.describe_backlog());
            }
        }
    }

    /// Reports the metrics of the links and the state machine.
    pub fn collect_metrics(&self) -> Metrics {
        let mut metrics = Metrics::default();
        self.context.counters.collect_metrics(&mut metrics);
        let pending_bytes: usize = self.links.values().map(Link::count_pending_bytes).sum();
        metrics.add_gauge(
            "link_pending_bytes",
            "Bytes of unacknowledged messages.",
            pending_bytes as u64,
        );
        let unreachable_count = self
            .links
            .values()
            .filter(|link| !link.is_reachable())
            .count();
        metrics.add_gauge(
            "link_unreachable_peers",
            "Peers that answer on no route.",
            unreachable_count as u64,
        );
        for (peer, link) in &self.links {
            if link.is_reachable() && !link.is_direct() {
                let help = "1 for each peer to which frames go through a relay.";
                (metrics.add_gauge("link_relayed_peers", help, 1)).add_label("peer", peer);
            }
        }
        self.machine.collect_metrics(&mut metrics);
        metrics
    }
}
