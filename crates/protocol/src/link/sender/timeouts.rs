//! The adaptive timeouts, and the probes that follow them.

use std::time::Duration;

use super::Sender;
use crate::{
    Backoff,
    Connection::{self, Bulk, Control},
    Timestamp,
    link::{
        LinkContext, Route,
        channel::{Transmission, estimate_transfer_time},
        timers::{MAX_PROBE_INTERVAL, Silence},
    },
};

/// Upper bound on the interval between the relayed probes of an idle link to an unresponsive peer.
const MAX_IDLE_COMPARISON_INTERVAL: Duration = Duration::from_secs(30);

/// Returns a generous bound on the time in which this node's best link acknowledges `frame`.
pub(super) fn compute_expected_time(frame: &Transmission, context: &LinkContext) -> Duration {
    let options = context.options;
    let delay = options.acknowledgement_delay * frame.may_delay_acknowledgement.into();
    options.route_timeout + (context.best_round_trip * 3).max(delay) + frame.transfer_time
}

impl Sender {
    /// Returns the recent waits of this node and of the peer for a core.
    pub(super) fn get_lag(&self, context: &LinkContext) -> Duration {
        context.timer_lag.max(self.peer_lag.get_lag(context.now))
    }

    /// Returns whether the routes in use are as fast as this node's best link, so that the direct
    /// route is slow for another cause than load.
    pub(super) fn is_prompt(&self, context: &LinkContext) -> bool {
        self.round_trip.mean() + self.get_lag(context)
            <= context.options.route_timeout + context.best_round_trip * 3
    }

    pub(super) fn compute_probe_interval(&self, context: &LinkContext) -> Duration {
        context.options.probe_delay + self.round_trip.mean() * 3 / 2 + self.get_lag(context)
    }

    /// Returns by how much the intervals between probes grow because this node or the peer waits long
    /// for a core. At a fixed interval, the probes for each message would grow with the delay that
    /// they cause.
    fn compute_overload_delay(&self, context: &LinkContext) -> Duration {
        let peer_delay = (self.round_trip.mean()).saturating_sub(context.best_round_trip);
        (peer_delay.max(context.timer_lag)).saturating_sub(context.options.peer_timeout) * 8
    }

    pub(super) fn compute_peer_timeout(&self, context: &LinkContext) -> Duration {
        context.options.peer_timeout + self.round_trip.mean() * 12 + self.get_lag(context)
    }

    pub(super) fn build_silence(&self, since: Timestamp, context: &LinkContext) -> Silence {
        Silence {
            since,
            backoff: Backoff::new(self.relay_index),
            next_round_at: since + self.compute_probe_interval(context),
        }
    }

    /// Returns when the channel's silence makes its route suspect.
    pub(super) fn compute_route_deadline(
        &self,
        connection: Connection,
        context: &LinkContext,
    ) -> Option<Timestamp> {
        let flow = self.get_flow(connection);
        let transfer_time = estimate_transfer_time(flow.channel.describe_oldest_payload().1);
        let round_trips = (self.round_trip.mean() * 3).max(self.round_trip.compute_upper_bound());
        let timeout = context.options.route_timeout + round_trips + transfer_time;
        Some(flow.silence?.since + timeout + self.get_lag(context) * 2)
    }

    pub(super) fn is_overdue(
        &self,
        now: Timestamp,
        connection: Connection,
        context: &LinkContext,
    ) -> bool {
        (self.compute_route_deadline(connection, context)).is_some_and(|deadline| deadline <= now)
    }

    /// Transfer time and a permitted delay make a sample a range, of which the value nearest to
    /// the estimate counts.
    pub(super) fn update_round_trip(
        &mut self,
        elapsed: Duration,
        frame: &Transmission,
        context: &LinkContext,
    ) {
        let options = context.options;
        let delay = options.acknowledgement_delay * frame.may_delay_acknowledgement.into();
        let sample = (self.round_trip.mean())
            .clamp(elapsed.saturating_sub(frame.transfer_time + delay), elapsed);
        self.round_trip
            .record_sample(sample.min(MAX_PROBE_INTERVAL));
    }

    /// Starts the control channel's timer, which runs until its route answers.
    pub(super) fn await_answer(&mut self, now: Timestamp, context: &LinkContext) {
        let silence = self.build_silence(now, context);
        self.get_flow_mut(Control).silence.get_or_insert(silence);
    }

    /// Returns the start of the peer's outage, if that is long and no message waits for its end.
    fn find_idle_outage(&self, now: Timestamp) -> Option<Timestamp> {
        (self.unresponsive_since)
            .filter(|_| self.count_pending_bytes() == 0 && self.is_abandoned(now, 0))
    }

    /// Returns whether the age of an outage permits a comparison of routes, and counts it. Every node
    /// has a link to each dead one, so at a fixed interval the relays would get a number of probes
    /// that is quadratic in the cluster's size, and that never ends.
    fn admit_comparison(&mut self, now: Timestamp) -> bool {
        let Some(since) = self.find_idle_outage(now) else {
            return true;
        };
        let is_due = now >= self.next_idle_comparison_at;
        if is_due {
            self.next_idle_comparison_at = now + (now - since).min(MAX_IDLE_COMPARISON_INTERVAL);
        }
        is_due
    }

    /// Returns whether the age of an outage permits a probe through a coordinator, and counts it.
    /// While blocks flow, every shard has messages for every dead replica. Those links spread their
    /// other relayed probes over the cluster, but all share the few coordinators.
    pub(super) fn admit_last_resort(&mut self, now: Timestamp) -> bool {
        let Some(since) = (self.unresponsive_since).filter(|_| self.is_abandoned(now, 0)) else {
            return true;
        };
        let is_due = now >= self.next_last_resort_at;
        if is_due {
            self.next_last_resort_at = now + ((now - since) / 2).min(MAX_IDLE_COMPARISON_INTERVAL);
        }
        is_due
    }

    /// Sends a bulk probe on each of `routes`, as far as the link's rate permits.
    pub(super) fn probe_bulk_routes(
        &mut self,
        now: Timestamp,
        routes: impl IntoIterator<Item = Route>,
        context: &mut LinkContext,
    ) {
        let channel = &mut self.flows[Bulk as usize].channel;
        if now >= self.bulk_probed_at + channel.compute_min_probe_interval() {
            self.bulk_probed_at = now;
            for route in routes {
                channel.send_probe(now, route, &mut context.counters);
            }
        }
    }

    pub(super) fn send_due_probes(
        &mut self,
        now: Timestamp,
        connection: Connection,
        context: &mut LinkContext,
    ) {
        let flow = self.get_flow_mut(connection);
        let Some(silence) = flow.silence.as_mut().filter(|it| it.next_round_at <= now) else {
            return;
        };
        // Time for which this node itself did not run is no evidence against the peer.
        silence.since += now - silence.next_round_at;
        let mut silence = *silence;
        let peer_timeout =
            (self.compute_peer_timeout(context)).max(self.queue_delay.compute_timeout(now));
        let peer_deadline = silence.since.max(self.answered_at) + peer_timeout;
        if connection == Control && now >= peer_deadline {
            self.suspend_sending(now);
        }
        let is_overdue = self.is_overdue(now, connection, context);
        let routes = self.get_flow(connection).channel.list_used_routes();
        let overload_delay = self.compute_overload_delay(context);
        let may_compare = (overload_delay.is_zero() || now >= self.next_comparison_at)
            && self.admit_comparison(now);
        match connection {
            Control if !may_compare => self.probe_routes(now, routes, context),
            Control if is_overdue || self.unresponsive_since.is_some() => {
                // A payload that tried another route without success returns to the current one.
                let channel = &mut self.get_flow_mut(Control).channel;
                channel.copy_payloads(now, channel.route(), usize::MAX, &mut context.counters);
                self.compare_routes(now, context);
            }
            Control => self.probe_routes(now, routes, context),
            Bulk => {
                self.probe_bulk_routes(now, routes.iter().copied(), context);
                if is_overdue {
                    self.bulk_route_probed_at.get_or_insert(now);
                }
                match is_overdue && !self.is_overdue(now, Control, context) {
                    true if may_compare && self.may_hedge(now, context) => {
                        self.compare_routes(now, context)
                    }
                    true => self.probe_routes(now, routes, context),
                    false => {}
                }
            }
        }
        let max_interval = match (connection, self.unresponsive_since) {
            (Control, None) => {
                context.options.peer_timeout / 4
                    + self.round_trip.mean() * 2
                    + self.get_lag(context)
            }
            _ => MAX_PROBE_INTERVAL,
        };
        // The first two intervals are equal, since a probe is as likely to be late as a message.
        let interval = (silence.backoff).compute_delay(
            self.compute_probe_interval(context) + overload_delay / 2,
            max_interval + overload_delay,
        );
        silence.backoff.advance();
        // The probes of all such links share one wakeup.
        let phase = Duration::from_nanos((now.as_nanos() % MAX_PROBE_INTERVAL.as_nanos()) as u64);
        let interval = match self.find_idle_outage(now) {
            Some(_) if overload_delay.is_zero() => MAX_PROBE_INTERVAL - phase,
            _ => interval,
        };
        let deadlines = [
            self.compute_route_deadline(connection, context),
            Some(peer_deadline),
        ];
        let next_round_at = (deadlines.into_iter().flatten())
            .filter(|&deadline| deadline > now)
            .fold(now + interval, Ord::min);
        self.get_flow_mut(connection).silence = Some(Silence {
            next_round_at,
            ..silence
        });
    }
}
