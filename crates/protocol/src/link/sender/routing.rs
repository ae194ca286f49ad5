//! The comparison of routes, and the moves between them.

use std::time::Duration;

use bytes::Bytes;

use super::{Candidate, MAX_COMPARISON_INTERVAL, Sender};
use crate::{
    Connection::{self, Bulk, Control},
    LatencyEstimator, TimerLag, Timestamp,
    link::{LinkContext, Route, channel::Transmission, timers::MAX_PROBE_INTERVAL},
};

impl Sender {
    pub(super) fn choose_relay(
        &mut self,
        is_last_resort: bool,
        context: &LinkContext,
    ) -> Option<Route> {
        self.relay_index += u64::from(!is_last_resort);
        (context.relays).choose_route(self.peer, self.relay_index, is_last_resort)
    }

    /// Offers the route of an acknowledged control frame to each channel that waits on another.
    pub(super) fn record_candidate(
        &mut self,
        now: Timestamp,
        frame: &Transmission,
        context: &LinkContext,
    ) {
        // A peer that was not running answers on all routes within a short time, in any order.
        let waited = now.saturating_sub(self.compared_since.unwrap_or(now).min(frame.sent_at));
        let elapsed = now.saturating_sub(frame.sent_at);
        let margin = (waited.min(elapsed * 4 + context.options.probe_delay * 2))
            .max(context.options.probe_delay);
        // The lateness of a relayed route may be that of its relay, and must not excuse that route.
        let lag = match self.get_route(Control) {
            Route::Direct => self.get_lag(context),
            Route::Relay(_) => context.timer_lag,
        };
        let candidate = Candidate {
            route: frame.route,
            probe_sequence: frame.sequence,
            due_at: now + margin + lag,
        };
        let is_bulk_waiting = self.is_overdue(now, Bulk, context)
            && frame.route != self.get_flow(Bulk).channel.describe_oldest_payload().0;
        let is_waiting = [frame.route != self.get_route(Control), is_bulk_waiting];
        for (flow, is_waiting) in self.flows.iter_mut().zip(is_waiting) {
            // The late answer to an earlier probe shows that the other routes were slow too.
            let is_better = |known: Candidate| {
                (candidate.probe_sequence < known.probe_sequence)
                    == (candidate.due_at > known.due_at)
            };
            if is_waiting && flow.candidate.is_none_or(is_better) {
                flow.candidate = Some(candidate);
            }
        }
    }

    /// Sends new frames on `route`. Control payloads are small, so they all follow. Bulk payloads
    /// follow only a successful hedge. New ones follow the control channel after an outage, or when
    /// its direct route has failed a test.
    pub(super) fn switch_route(
        &mut self,
        now: Timestamp,
        connection: Connection,
        route: Route,
        context: &mut LinkContext,
    ) {
        if route == self.get_route(connection) {
            return;
        }
        context.counters.route_switches += 1;
        let flow = self.get_flow_mut(connection);
        flow.channel.set_route(route);
        (flow.return_schedule).set_relayed(now, route != Route::Direct, &context.options);
        if connection == Control {
            (flow.silence, flow.candidate) = (None, None);
            (flow.channel).copy_payloads(now, route, usize::MAX, &mut context.counters);
            if route != Route::Direct && !self.is_reachable() && self.is_prompt(context) {
                self.switch_route(now, Bulk, route, context);
            }
            self.resume_sending(now);
        }
    }

    /// Moves a direct control channel to the relay of the peer's messages, unless it has just
    /// returned. The two ends return at different times, and each would draw the other back.
    pub(in crate::link) fn adopt_relay(
        &mut self,
        now: Timestamp,
        route: Route,
        context: &mut LinkContext,
    ) {
        let flow = self.get_flow(Control);
        if flow.channel.route() == Route::Direct
            && !flow.return_schedule.has_just_returned(now)
            && self.is_reachable()
        {
            self.switch_route(now, Control, route, context);
        }
    }

    /// Sends control probes on the current route first, then on the distinct `other_routes`.
    pub(super) fn probe_routes(
        &mut self,
        now: Timestamp,
        other_routes: impl IntoIterator<Item = Route>,
        context: &mut LinkContext,
    ) {
        let channel = &mut self.get_flow_mut(Control).channel;
        let mut routes = vec![channel.route()];
        for route in other_routes {
            if !routes.contains(&route) {
                routes.push(route);
            }
        }
        for route in routes {
            channel.send_probe(now, route, &mut context.counters);
        }
        self.await_answer(now, context);
    }

    /// Probes the routes in use, the direct route and two relays. The second is a coordinator if an
    /// earlier comparison is still undecided. A link whose relay is late searches further, with
    /// probes that also test the rate.
    pub(super) fn compare_routes(&mut self, now: Timestamp, context: &mut LinkContext) {
        self.next_comparison_at = now
            + (self.comparison_backoff).compute_delay(MAX_PROBE_INTERVAL, MAX_COMPARISON_INTERVAL);
        let is_repeated = *self.compared_since.get_or_insert(now) < now;
        let kinds = [
            Some(false),
            self.admit_last_resort(now).then_some(is_repeated),
        ];
        let relays = kinds.map(|is_last_resort| self.choose_relay(is_last_resort?, context));
        let bulk_route = self.get_flow(Bulk).channel.describe_oldest_payload().0;
        let mut relays = Vec::from_iter(relays.into_iter().flatten());
        let route = self.get_route(Control);
        // The lateness of an overloaded node's routes says nothing about the relays.
        if route == Route::Direct || self.unresponsive_since.is_some() || !context.is_punctual() {
            let routes = [bulk_route, Route::Direct].into_iter();
            return self.probe_routes(now, routes.chain(relays), context);
        }
        relays.extend(
            (context.relays).list_routes_through_relayed_peers(self.peer, self.relay_index),
        );
        relays.retain(|it| ![route, bulk_route].contains(it));
        relays.dedup();
        self.probe_routes(now, [bulk_route, Route::Direct], context);
        // An empty probe would prefer an idle relay with a low rate to one with a small delay.
        let padding = Bytes::from(vec![0; context.options.max_control_bytes]);
        for relay in relays {
            let channel = &mut self.get_flow_mut(Control).channel;
            channel.send_padded_probe(now, relay, padding.clone(), &mut context.counters);
        }
    }

    pub(super) fn try_candidate(
        &mut self,
        now: Timestamp,
        connection: Connection,
        candidate: Candidate,
        context: &mut LinkContext,
    ) {
        let flow = self.get_flow(connection);
        if connection == Control {
            if flow.channel.is_behind(candidate.probe_sequence) {
                self.switch_route(now, Control, candidate.route, context);
            }
        } else if let Some(silence) = flow.silence.filter(|_| self.may_hedge(now, context)) {
            let byte_count = flow.channel.describe_oldest_payload().1;
            self.hedge_budget.record_hedge(byte_count);
            self.next_hedge_at = now + now.saturating_sub(silence.since).max(MAX_PROBE_INTERVAL);
            let flow = self.get_flow_mut(Bulk);
            flow.hedge_sequence =
                (flow.channel).copy_payloads(now, candidate.route, 1, &mut context.counters);
        }
    }

    /// The direct route has failed a test that the relay passed in `round_trip`, so it caused the
    /// recent delays and the peer did not. Drops the estimates and waits that came from them.
    fn confirm_relay(&mut self, now: Timestamp, round_trip: Duration, context: &mut LinkContext) {
        self.round_trip = LatencyEstimator::new(round_trip.min(self.round_trip.mean()));
        (self.peer_lag, self.next_hedge_at) = (TimerLag::default(), now);
        self.queue_delay = Default::default();
        let silence = self.build_silence(now, context);
        if let Some(known) = &mut self.get_flow_mut(Bulk).silence {
            known.backoff = silence.backoff;
            known.next_round_at = known.next_round_at.min(silence.next_round_at);
        }
        if self.get_route(Bulk) == Route::Direct {
            self.switch_route(now, Bulk, self.get_route(Control), context);
        }
    }

    pub(super) fn is_bulk_route_dead(&self, now: Timestamp, context: &LinkContext) -> bool {
        let timeout = self.compute_peer_timeout(context);
        (self.bulk_route_probed_at).is_some_and(|time| now >= time + timeout)
    }

    /// A route that answers nothing, while another does, justifies a hedge without credit.
    pub(super) fn may_hedge(&self, now: Timestamp, context: &LinkContext) -> bool {
        let window_bytes = self.get_flow(Bulk).channel.get_window_bytes();
        now >= self.next_hedge_at
            && (self.hedge_budget.has_credit(window_bytes) || self.is_bulk_route_dead(now, context))
    }

    /// The bulk channel tests the direct route only when the control channel has returned to it.
    pub(super) fn send_return_probe(
        &mut self,
        now: Timestamp,
        connection: Connection,
        context: &mut LinkContext,
    ) {
        let is_control_direct =
            self.get_route(Control) == Route::Direct && self.unresponsive_since.is_none();
        let is_due =
            (self.get_flow_mut(connection).return_schedule).take_due_probe(now, &context.options);
        let control = self.get_flow(Control);
        let has_failed = (control.return_schedule.probe_sequence)
            .is_some_and(|sequence| !control.channel.is_behind(sequence));
        if is_due && connection == Control {
            match self.prompt_round_trip {
                Some(round_trip) if has_failed => self.confirm_relay(now, round_trip, context),
                // A relay need only have been faster than the previous route.
                None if context.is_punctual() => self.compare_routes(now, context),
                _ => {}
            }
        }
        let flow = self.get_flow_mut(connection);
        let padding = match connection {
            // An empty probe would pass a route whose rate is too low for the small messages.
            Control if is_due => vec![0; context.options.max_control_bytes].into(),
            // By default this is 32 KiB, which take 13 ms at 20 Mbit/s.
            Bulk if is_due && is_control_direct => {
                vec![0; context.options.max_control_bytes * 8].into()
            }
            _ => return,
        };
        flow.return_schedule.probe_sequence =
            Some((flow.channel).send_return_probe(now, padding, &mut context.counters));
    }
}
