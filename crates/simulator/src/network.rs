//! Decides when, and how often, each frame arrives.

mod queue;

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Connection, Frame, Message, Timestamp};

use self::queue::Queue;
use crate::{
    Coverage, FrameAction, FrameFilter, NetworkNoise,
    random::{Random, millis},
};

const TAIL_DELAY: Duration = Duration::from_secs(2);
/// The number of earlier frames kept for each receiver.
const ARCHIVE_CAPACITY: usize = 32;

/// An active link fault. The masks are indexed by node.
pub(crate) struct LinkRule {
    pub(crate) senders: Vec<bool>,
    pub(crate) receivers: Vec<bool>,
    pub(crate) filter: FrameFilter,
    pub(crate) action: FrameAction,
    pub(crate) end: Timestamp,
}

impl LinkRule {
    fn is_match(&self, packet: &Packet<'_>) -> bool {
        let target = match self.filter.is_end_to_end() {
            true => packet.destination,
            false => Some(packet.receiver),
        };
        self.senders[packet.sender]
            && target.is_some_and(|target| self.receivers[target])
            && self.filter.is_match(packet.frame)
    }
}

/// A node's network interface.
#[derive(Clone, Copy, Default)]
struct Interface {
    outbound: Queue,
    inbound: Queue,
    /// An injected rate and its end.
    limit: Option<(u64, Timestamp)>,
}

impl Interface {
    fn get_rate(&self, now: Timestamp, usual_rate: u64) -> u64 {
        (self.limit.filter(|&(_, end)| now < end)).map_or(usual_rate, |(rate, _)| rate)
    }
}

/// A frame on one hop. Nodes are indexes.
pub(crate) struct Packet<'a> {
    pub(crate) sender: usize,
    pub(crate) receiver: usize,
    /// The final receiver; `None` if the sender is a relay.
    pub(crate) destination: Option<usize>,
    pub(crate) frame: &'a Frame,
    pub(crate) byte_count: usize,
}

/// A uniform sample of the frames with a message that were sent to one node.
#[derive(Clone, Default)]
struct Archive {
    frames: Vec<(usize, Vec<u8>)>,
    seen_count: usize,
}

pub(crate) struct Network {
    node_count: usize,
    latency: Duration,
    bits_per_second: u64,
    interfaces: Vec<Interface>,
    /// The queues of [`FrameAction::LimitRate`], by sender and receiver.
    link_queues: BTreeMap<(usize, usize), Queue>,
    /// For each sender, receiver and connection, the arrival time of the last frame in order.
    last_arrivals: Vec<Timestamp>,
    archives: Vec<Archive>,
    pub(crate) noise: NetworkNoise,
    pub(crate) rules: Vec<LinkRule>,
}

impl Network {
    pub(crate) fn new(node_count: usize, latency: Duration, bits_per_second: u64) -> Self {
        Self {
            node_count,
            latency,
            bits_per_second,
            interfaces: vec![Interface::default(); node_count],
            link_queues: BTreeMap::new(),
            last_arrivals: vec![Duration::ZERO; node_count * node_count * Connection::ALL.len()],
            archives: vec![Archive::default(); node_count],
            noise: NetworkNoise::default(),
            rules: Vec::new(),
        }
    }

    pub(crate) fn draw_latency(&self, random: &mut Random) -> Duration {
        self.latency + random.draw_delay(self.latency)
    }

    /// Returns whether no frame passes between `first` and `second` in one of the directions.
    pub(crate) fn is_cut(&self, now: Timestamp, first: usize, second: usize) -> bool {
        self.rules.iter().any(|rule| {
            let is_selected =
                |sender: usize, receiver: usize| rule.senders[sender] && rule.receivers[receiver];
            now < rule.end
                && matches!(rule.filter, FrameFilter::All)
                && matches!(rule.action, FrameAction::Drop | FrameAction::Stall)
                && (is_selected(first, second) || is_selected(second, first))
        })
    }

    pub(crate) fn limit_rate(&mut self, node: usize, bits_per_second: u64, end: Timestamp) {
        self.interfaces[node].limit = Some((bits_per_second, end));
    }

    /// Ends every fault. Frames that are merely late stay in flight.
    pub(crate) fn heal_faults(&mut self) {
        self.noise = NetworkNoise::default();
        self.rules.clear();
        (self.interfaces.iter_mut()).for_each(|interface| interface.limit = None);
    }

    /// Returns when `node` has received bytes that reach its interface now; `None` if they are lost.
    pub(crate) fn receive_bytes(
        &mut self,
        now: Timestamp,
        node: usize,
        connection: Connection,
        byte_count: usize,
    ) -> Option<Timestamp> {
        let interface = &mut self.interfaces[node];
        let rate = interface.get_rate(now, self.bits_per_second);
        (interface.inbound).transmit_bytes(now, connection, byte_count, rate)
    }

    /// Returns when `packet` has passed the interfaces and the ordered faults of its link.
    fn pass_queues(&mut self, now: Timestamp, packet: &Packet<'_>) -> Option<Timestamp> {
        let (connection, byte_count) = (packet.frame.connection, packet.byte_count);
        let interface = &mut self.interfaces[packet.sender];
        let rate = interface.get_rate(now, self.bits_per_second);
        let sent_at = (interface.outbound).transmit_bytes(now, connection, byte_count, rate)?;
        let mut time =
            sent_at.max(self.receive_bytes(now, packet.receiver, connection, byte_count)?);
        for rule in self.rules.iter().filter(|rule| rule.is_match(packet)) {
            time = match rule.action {
                FrameAction::Delay(delay) => time + delay,
                FrameAction::LimitRate(rate) => {
                    let queue =
                        (self.link_queues.entry((packet.sender, packet.receiver))).or_default();
                    time.max(queue.transmit_bytes(now, connection, byte_count, rate)?)
                }
                _ => time,
            };
        }
        Some(time)
    }

    /// Returns the arrival times of `packet` and of its duplicate.
    pub(crate) fn schedule_packet(
        &mut self,
        now: Timestamp,
        packet: &Packet<'_>,
        random: &mut Random,
        coverage: &mut Coverage,
    ) -> [Option<Timestamp>; 2] {
        self.rules.retain(|rule| now < rule.end);
        if matches!(
            packet.frame.message,
            Some(Message::Session(_) | Message::Run(_))
        ) {
            coverage.add_count("run.block_message_bytes", packet.byte_count as u64);
        }
        let Some(departure) = self.pass_queues(now, packet) else {
            coverage.count_event("frame.queue_overflow");
            return [None; 2];
        };
        let latency = self.draw_latency(random);
        let connection = (packet.sender * self.node_count + packet.receiver)
            * Connection::ALL.len()
            + packet.frame.connection as usize;
        let mut arrival = self.last_arrivals[connection].max(departure + latency);
        self.last_arrivals[connection] = arrival;
        let mut duplicate = None;
        for rule in self.rules.iter().filter(|rule| rule.is_match(packet)) {
            coverage.count_event(name_link_effect(rule));
            match rule.action {
                FrameAction::Drop => return [None; 2],
                FrameAction::Stall => arrival = arrival.max(rule.end),
                FrameAction::Repeat(delay) => duplicate = Some(arrival + delay),
                FrameAction::Delay(_) | FrameAction::LimitRate(_) => {}
            }
        }
        if random.draw_bool(self.noise.loss) {
            coverage.count_event("frame.lost");
            return [None; 2];
        }
        if random.draw_bool(self.noise.duplication) {
            coverage.count_event("frame.duplicated");
            duplicate = Some(arrival + random.draw_log_uniform(self.latency, TAIL_DELAY));
        }
        if random.draw_bool(self.noise.reordering) {
            coverage.count_event("frame.reordered");
            arrival += random.draw_log_uniform(self.latency, millis(100));
        }
        if random.draw_bool(self.noise.tail_delay) {
            coverage.count_event("frame.tail_delayed");
            arrival += TAIL_DELAY;
        }
        [Some(arrival), duplicate]
    }

    /// Offers an encoded frame to the receiver's reservoir sample.
    pub(crate) fn archive_frame(
        &mut self,
        (sender, receiver): (usize, usize),
        bytes: &[u8],
        random: &mut Random,
    ) {
        let archive = &mut self.archives[receiver];
        archive.seen_count += 1;
        if archive.frames.len() < ARCHIVE_CAPACITY {
            archive.frames.push((sender, bytes.to_vec()));
        } else if let Some(slot) = archive
            .frames
            .get_mut(random.draw_index(archive.seen_count))
        {
            *slot = (sender, bytes.to_vec());
        }
    }

    pub(crate) fn clear_archives(&mut self) {
        self.archives.fill(Archive::default());
    }

    /// Returns the sampled frames for `receiver`, each with its sender.
    pub(crate) fn list_archived_frames(&self, receiver: usize) -> &[(usize, Vec<u8>)] {
        &self.archives[receiver].frames
    }
}

fn name_link_effect(rule: &LinkRule) -> &'static str {
    match (rule.action, rule.filter) {
        (FrameAction::Repeat(_), _) => "frame.repeated_late",
        (FrameAction::Delay(_), _) => "frame.delayed",
        (FrameAction::LimitRate(_), _) => "frame.rate_limited",
        (_, FrameFilter::Connection(_)) => "frame.connection_stalled",
        (_, FrameFilter::Heartbeats) => "frame.heartbeat_blocked",
        (_, FrameFilter::DataPath | FrameFilter::CatchUp | FrameFilter::Kind(_)) => {
            "frame.data_path_blocked"
        }
        (FrameAction::Drop, FrameFilter::All) => "frame.partitioned",
        (FrameAction::Stall, FrameFilter::All) => "frame.stalled",
    }
}
