//! The sending half of a link: it applies the rules of the parent module to the two channels.

mod routing;
mod timeouts;

use std::time::Duration;

use kiroa_types::NodeId;

use self::timeouts::compute_expected_time;
use super::{
    LinkContext, LinkOptions, Route,
    acknowledgements::PARTIAL_FRAME_SEQUENCE,
    activity::Activity,
    channel::{Channel, Progress},
    queue::{FRAGMENT_BYTES, Payload},
    timers::{HedgeBudget, MAX_PROBE_INTERVAL, QueueDelay, ReturnSchedule, Silence},
};
use crate::{
    Backoff,
    Connection::{self, Bulk, Control},
    Frame, LatencyEstimator, LiveAttempts, Message, TimerLag, Timestamp,
    backlog::Backlog,
};

/// Messages of this age are dropped once their peer has been unreachable for this long.
const MESSAGE_LIFETIME: Duration = Duration::from_secs(1);
/// A second is added to that for each this many bytes of the largest message. A node can be silent
/// while it handles a message of that size, and every retry would lose the others again.
const BYTES_PER_LIFETIME_SECOND: u32 = 32 << 20;
/// Upper bound on the interval between comparisons that late acknowledgements start.
const MAX_COMPARISON_INTERVAL: Duration = Duration::from_secs(4);
/// After this many losses a payload tries other routes.
const MAX_SAME_ROUTE_LOSSES: u8 = 3;
/// A payload with more losses is blocked: every route passes only some frames.
const MAX_LOSSES: u8 = 10;

fn compute_lifetime(message_bytes: usize) -> Duration {
    MESSAGE_LIFETIME + Duration::from_secs(message_bytes as u64) / BYTES_PER_LIFETIME_SECOND
}

/// A route that answered a control probe while a channel waited on another.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    route: Route,
    probe_sequence: u64,
    /// When the other route has had at least twice as long to answer.
    due_at: Timestamp,
}

/// A channel with its timers.
#[derive(Debug)]
struct Flow {
    channel: Channel,
    silence: Option<Silence>,
    candidate: Option<Candidate>,
    /// The sequence of the last payload that tried another route.
    hedge_sequence: Option<u64>,
    return_schedule: ReturnSchedule,
}

/// The state of the one payload that may be blocked. Others are dropped meanwhile.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a link has one value")]
enum Blocked {
    Sent,
    Waiting(Connection, Payload, Timestamp),
}

#[derive(Debug)]
pub(super) struct Sender {
    peer: NodeId,
    /// Indexed by [`Connection`].
    flows: [Flow; 2],
    round_trip: LatencyEstimator,
    /// How late recent acknowledgements were on the routes in use. It rises at once.
    peer_lag: TimerLag,
    queue_delay: QueueDelay,
    /// The last round trip of the control channel, if it was on time.
    prompt_round_trip: Option<Duration>,
    /// Time of the last acknowledgement on any route.
    answered_at: Timestamp,
    /// Time of the last acknowledgement of a bulk payload, or of a part of one.
    bulk_delivered_at: Timestamp,
    /// Time of the first unanswered control probe on the route of the oldest bulk payload.
    bulk_route_probed_at: Option<Timestamp>,
    unresponsive_since: Option<Timestamp>,
    blocked: Option<Blocked>,
    /// Position in the cycle of relays. It starts at random, which spreads links over the relays.
    relay_index: u64,
    /// When a late acknowledgement may next start a comparison, which a slow peer makes futile.
    next_comparison_at: Timestamp,
    comparison_backoff: Backoff,
    /// Time of the first comparison since the control channel's route last answered.
    compared_since: Option<Timestamp>,
    /// When an unresponsive peer for which no message waits is next probed through relays.
    next_idle_comparison_at: Timestamp,
    /// When an unresponsive peer is next probed through a coordinator, even if messages wait.
    next_last_resort_at: Timestamp,
    next_hedge_at: Timestamp,
    bulk_probed_at: Timestamp,
    hedge_budget: HedgeBudget,
    activity: Activity,
}

impl Sender {
    pub(super) fn new(peer: NodeId, first_sequence: u64, options: &LinkOptions) -> Self {
        Self {
            peer,
            flows: Connection::ALL.map(|connection| Flow {
                channel: Channel::new(connection, first_sequence),
                silence: None,
                candidate: None,
                hedge_sequence: None,
                return_schedule: ReturnSchedule::default(),
            }),
            round_trip: LatencyEstimator::new(options.probe_delay / 2),
            peer_lag: TimerLag::default(),
            queue_delay: QueueDelay::default(),
            prompt_round_trip: None,
            answered_at: Timestamp::ZERO,
            bulk_delivered_at: Timestamp::ZERO,
            bulk_route_probed_at: None,
            unresponsive_since: None,
            blocked: None,
            relay_index: first_sequence,
            next_comparison_at: Timestamp::ZERO,
            comparison_backoff: Backoff::new(first_sequence),
            compared_since: None,
            next_idle_comparison_at: Timestamp::ZERO,
            next_last_resort_at: Timestamp::ZERO,
            next_hedge_at: Timestamp::ZERO,
            bulk_probed_at: Timestamp::ZERO,
            hedge_budget: HedgeBudget::default(),
            activity: Activity::default(),
        }
    }

    fn get_flow(&self, connection: Connection) -> &Flow {
        &self.flows[connection as usize]
    }

    fn get_flow_mut(&mut self, connection: Connection) -> &mut Flow {
        &mut self.flows[connection as usize]
    }

    pub(super) fn get_route(&self, connection: Connection) -> Route {
        self.get_flow(connection).channel.route()
    }

    pub(super) fn is_reachable(&self) -> bool {
        self.unresponsive_since.is_none() && self.blocked.is_none()
    }

    /// Returns whether the peer has been silent for so long that messages expire, if the largest
    /// has `message_bytes`.
    pub(super) fn is_abandoned(&self, now: Timestamp, message_bytes: usize) -> bool {
        (self.unresponsive_since)
            .is_some_and(|since| now >= since + compute_lifetime(message_bytes))
    }

    pub(super) fn count_pending_bytes(&self) -> usize {
        let channels = self.flows.iter().map(|flow| &flow.channel);
        channels.map(Channel::count_pending_bytes).sum()
    }

    pub(super) fn describe_backlog(&self) -> Backlog {
        let channel = &self.get_flow(Bulk).channel;
        (channel.describe_backlog(self.bulk_delivered_at)).unwrap_or_default()
    }

    pub(super) fn drop_obsolete_messages(&mut self, live_attempts: &LiveAttempts) -> u64 {
        let channels = self.flows.iter_mut().map(|flow| &mut flow.channel);
        channels
            .map(|it| it.drop_obsolete_messages(live_attempts))
            .sum()
    }

    pub(super) fn poll_frame(&mut self, connection: Connection) -> Option<(Route, Frame)> {
        self.get_flow_mut(connection).channel.poll_frame()
    }

    /// Returns whether the bulk connection has room for a copy of the control `frame`, and counts it.
    pub(super) fn admit_copy(&mut self, now: Timestamp, frame: &Frame) -> bool {
        self.get_flow_mut(Bulk).channel.admit_copy(now, frame)
    }

    pub(super) fn send_message(
        &mut self,
        now: Timestamp,
        message: Message,
        byte_count: usize,
        context: &mut LinkContext,
    ) {
        let is_small = message.estimate_bytes() <= context.options.max_control_bytes
            && byte_count <= FRAGMENT_BYTES;
        let flow = self.get_flow_mut(if is_small { Control } else { Bulk });
        (flow.channel).queue_message(now, message, byte_count, &mut context.counters);
        (self.activity).record_message(now, context.options.acknowledgement_delay);
        self.fill_windows(now, context);
        if !is_small && context.is_hedging() && self.unresponsive_since.is_none() {
            self.probe_bulk_routes(now, [self.get_route(Bulk)], context);
        }
    }

    /// Sends what the windows admit, and starts the timers of channels with payloads. An
    /// unresponsive peer gets only probes.
    fn fill_windows(&mut self, now: Timestamp, context: &mut LinkContext) {
        if self.unresponsive_since.is_some() {
            return;
        }
        let may_delay = (self.activity).permits_delay(context.options.acknowledgement_delay);
        let since = now + context.options.acknowledgement_delay * may_delay.into();
        let silence = self.build_silence(since, context);
        for flow in &mut self.flows {
            flow.channel
                .fill_window(now, may_delay, &mut context.counters);
            if flow.channel.has_payloads() {
                flow.silence.get_or_insert(silence);
            }
        }
    }

    pub(super) fn handle_acknowledgements(
        &mut self,
        now: Timestamp,
        sequences: &[u64],
        context: &mut LinkContext,
    ) {
        // Some route carries the peer's frames.
        (self.next_idle_comparison_at, self.next_last_resort_at) = (now, now);
        if sequences == [PARTIAL_FRAME_SEQUENCE] {
            (self.answered_at, self.bulk_delivered_at) = (now, now);
        }
        for connection in Connection::ALL {
            let channel = &mut self.get_flow_mut(connection).channel;
            if let Some(progress) = channel.handle_acknowledgements(now, sequences) {
                self.handle_progress(now, connection, progress, context);
            }
        }
    }

    fn handle_progress(
        &mut self,
        now: Timestamp,
        connection: Connection,
        progress: Progress,
        context: &mut LinkContext,
    ) {
        let frame = progress.newest;
        self.answered_at = now;
        if frame.route == self.get_flow(Bulk).channel.describe_oldest_payload().0 {
            self.bulk_route_probed_at = None;
        }
        let is_current = frame.route == self.get_route(connection);
        let elapsed = now.saturating_sub(frame.sent_at);
        let expected_time = compute_expected_time(&frame, context);
        let is_late = elapsed > expected_time + context.timer_lag;
        context.best_round_trip = elapsed.min(context.best_round_trip * 33 / 32);
        // Under overload a copy can arrive first by chance, but not on time.
        let is_decisive = connection == Control
            || elapsed <= expected_time
            || frame.route == Route::Direct
            || self.is_bulk_route_dead(now, context);
        if progress.ends_silence {
            self.get_flow_mut(connection).silence = None;
            if connection == Bulk {
                (self.get_flow_mut(Bulk).candidate, self.bulk_route_probed_at) = (None, None);
            }
        }
        for (sequence, payload) in &progress.delivered {
            let is_hedge =
                is_decisive && self.get_flow(connection).hedge_sequence == Some(*sequence);
            self.record_delivery(
                now,
                connection,
                is_hedge.then_some(frame.route),
                payload,
                context,
            );
        }
        for payload in progress.lost {
            self.handle_loss(now, connection, frame.route, payload, context);
        }
        if frame.is_return_probe {
            let is_relay_behind = self.get_flow(connection).channel.is_behind(frame.sequence);
            if !is_late || is_relay_behind || elapsed <= self.round_trip.compute_upper_bound() {
                self.switch_route(now, connection, Route::Direct, context);
            }
        } else if connection == Control {
            self.record_candidate(now, &frame, context);
        }
        if is_current {
            // A bulk route that the control channel has left says nothing about the peer.
            if !is_late || frame.route == self.get_route(Control) {
                self.update_round_trip(elapsed, &frame, context);
            }
            if connection == Control {
                (self.peer_lag).record_wakeup(now, frame.sent_at + expected_time);
                self.queue_delay.record_acknowledgement(now, frame.sent_at);
                self.prompt_round_trip = Some(elapsed).filter(|_| elapsed <= expected_time);
                self.resume_sending(now);
            }
            if now >= self.next_comparison_at + MAX_COMPARISON_INTERVAL {
                self.comparison_backoff.reset();
            }
            if is_late && now >= self.next_comparison_at {
                self.comparison_backoff.advance();
                self.compare_routes(now, context);
            }
        }
        if self.unresponsive_since.is_some() {
            self.await_answer(now, context);
        }
        self.fill_windows(now, context);
    }

    /// `hedge_route` is the route of a copy that has shown its original's route to be worse.
    fn record_delivery(
        &mut self,
        now: Timestamp,
        connection: Connection,
        hedge_route: Option<Route>,
        payload: &Payload,
        context: &mut LinkContext,
    ) {
        self.blocked.take_if(|_| payload.loss_count > MAX_LOSSES);
        if connection == Bulk {
            (self.hedge_budget).record_delivery(payload.byte_count, hedge_route.is_some());
            (self.next_hedge_at, self.bulk_delivered_at) = (now, now);
        }
        if let Some(route) = hedge_route {
            self.switch_route(now, connection, route, context);
            let channel = &mut self.get_flow_mut(connection).channel;
            channel.copy_payloads(now, route, usize::MAX, &mut context.counters);
        }
    }

    fn handle_loss(
        &mut self,
        now: Timestamp,
        connection: Connection,
        route: Route,
        mut payload: Payload,
        context: &mut LinkContext,
    ) {
        self.activity.record_resend(now);
        let was_blocked = payload.loss_count > MAX_LOSSES;
        payload.loss_count = payload.loss_count.saturating_add(1);
        if payload.loss_count <= MAX_LOSSES {
            let channel = &mut self.get_flow_mut(connection).channel;
            if let Some(payload) = channel.filter_lost_payload(now, payload, &mut context.counters)
            {
                self.resend_payload(now, connection, route, payload, context);
            }
        } else if was_blocked || self.blocked.is_none() {
            let resend_at = now + MAX_PROBE_INTERVAL;
            self.blocked = Some(Blocked::Waiting(connection, payload, resend_at));
        } else {
            context.counters.drops += 1;
        }
    }

    /// `route` has just delivered a later frame. A payload that it keeps losing alternates between
    /// the direct route and the relays.
    fn resend_payload(
        &mut self,
        now: Timestamp,
        connection: Connection,
        route: Route,
        payload: Payload,
        context: &mut LinkContext,
    ) {
        let route = match route {
            _ if payload.loss_count < MAX_SAME_ROUTE_LOSSES => route,
            Route::Direct => self.choose_relay(false, context).unwrap_or(route),
            Route::Relay(_) => Route::Direct,
        };
        let flow = self.get_flow_mut(connection);
        let sequence = (flow.channel).resend_payload(now, route, payload, &mut context.counters);
        if route != flow.channel.route() {
            flow.hedge_sequence = Some(sequence);
        }
    }

    /// Records that the control route answers, which ends an outage. The bulk payloads from before it are probed at once.
    fn resume_sending(&mut self, now: Timestamp) {
        self.compared_since = None;
        if self.unresponsive_since.take().is_some() {
            let flow = self.get_flow_mut(Bulk);
            flow.silence = flow.channel.has_payloads().then_some(Silence {
                since: now,
                backoff: Backoff::default(),
                next_round_at: now,
            });
        }
    }

    /// The peer's process has probably ended. If only the link failed, a relay answers soon.
    pub(super) fn handle_disconnect(&mut self, now: Timestamp, context: &mut LinkContext) {
        if self.get_route(Control) == Route::Direct && self.unresponsive_since.is_none() {
            self.suspend_sending(now);
            self.compare_routes(now, context);
        }
    }

    fn suspend_sending(&mut self, now: Timestamp) {
        self.unresponsive_since.get_or_insert(now);
        let flow = self.get_flow_mut(Bulk);
        (flow.silence, flow.candidate) = (None, None);
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        let flow_deadlines = self.flows.iter().flat_map(|flow| {
            [
                flow.silence.map(|silence| silence.next_round_at),
                flow.candidate.map(|candidate| candidate.due_at),
                flow.return_schedule.poll_timeout(),
            ]
        });
        let resend_at = match self.blocked {
            Some(Blocked::Waiting(.., resend_at)) => Some(resend_at),
            _ => None,
        };
        flow_deadlines.chain([resend_at]).flatten().min()
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp, context: &mut LinkContext) {
        let is_due = |it: &mut Blocked| matches!(it, Blocked::Waiting(.., time) if *time <= now);
        if let Some(Blocked::Waiting(connection, payload, _)) = self.blocked.take_if(is_due) {
            self.blocked = Some(Blocked::Sent);
            let route = match payload.loss_count % 2 {
                0 => Route::Direct,
                _ => self.choose_relay(true, context).unwrap_or_default(),
            };
            self.resend_payload(now, connection, route, payload, context);
        }
        for connection in Connection::ALL {
            let flow = self.get_flow_mut(connection);
            if let Some(candidate) = flow.candidate.take_if(|it| it.due_at <= now) {
                self.try_candidate(now, connection, candidate, context);
            }
            self.send_due_probes(now, connection, context);
            self.send_return_probe(now, connection, context);
        }
        let message_bytes = (self.unresponsive_since)
            .map_or(0, |_| self.get_flow(Bulk).channel.find_max_message_bytes());
        if self.is_abandoned(now, message_bytes) {
            let cutoff = now - compute_lifetime(message_bytes);
            for flow in &mut self.flows {
                context.counters.drops +=
                    (flow.channel).expire_messages(cutoff, |it| it.loss_count > MAX_LOSSES);
            }
        }
        self.fill_windows(now, context);
    }
}
