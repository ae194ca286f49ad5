//! When to repeat an upload, and which shards to avoid. It has no clock and no connection.
//!
//! The evidence against an upload is that others which started no earlier are acknowledged, as in
//! TCP's RACK (RFC 8985). When all uploads are slow, no shard is avoided until one times out.
//! While the client's link needs over a second for an upload, one that gets its share of that link is
//! never late: a copy would only compete with it.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, LatencyEstimator, RunScheduler, Timestamp, api::Placement};

use super::congestion::Congestion;

/// No block starts above this many unacknowledged bytes. More would only wait in the link's queue.
const WINDOW_BYTES: usize = 8 << 20;
/// Repeats are limited to a tenth of the uploaded bytes, and to this many in a burst.
const MAX_REPEAT_CREDIT: isize = 2 << 20;
const REPEAT_RATIO: usize = 10;
/// After a repeat overtook its original, the last uploads of each block are repeated for this long
/// without waiting for them to be late (journal/eager-hedging.md).
const HEDGING_DURATION: Duration = Duration::from_secs(30);
/// One in this many uploads of a block is then repeated.
const HEDGE_RATIO: usize = 8;
/// Differences between two links below this are scheduling noise.
const MIN_LAG: Duration = Duration::from_millis(3);
/// An upload is given up when no shard has acknowledged anything for this long.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The assumed latency for each MiB in flight, until uploads have measured it.
const INITIAL_LATENCY: Duration = Duration::from_millis(10);
const MIN_PROBE_DELAY: Duration = Duration::from_millis(250);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(4);
/// The pause after a probe of the coordinator is this multiple of its latency.
const PROBE_PAUSE_RATIO: u32 = 32;
/// A shard that receives less than its share of the client's link, divided by this, is itself slow.
const MIN_SHARE_RATIO: u64 = 8;
/// Pings alone deliver fewer bytes than this between two samples.
const MIN_SAMPLE_BYTES: u64 = 1 << 10;

/// What this client knows about its link to a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum LinkStatus {
    /// Not connected yet.
    #[default]
    New,
    Usable,
    /// Slower than the links to other shards.
    Slow,
    Unreachable,
}

#[derive(Default)]
struct Link {
    status: LinkStatus,
    /// Whether the placement lists the shard.
    is_listed: bool,
    is_probing: bool,
    next_probe: Timestamp,
    backoff: Backoff,
    /// Whether the last upload was much slower than those to other shards.
    was_late: bool,
    open_count: usize,
    last_connection_index: u8,
    /// The end of the last sample in which the shard received bytes.
    delivered_at: Timestamp,
}

/// The bytes that TCP delivered during one interval.
#[derive(Default)]
struct TransferSample {
    started_at: Timestamp,
    ended_at: Timestamp,
    byte_counts: BTreeMap<u16, u64>,
    total_bytes: u64,
    /// The number of shards that received bytes or have an open upload.
    busy_count: u64,
}

/// Measures the path to the coordinator, which tells a slow link of the client from a slow path
/// that only shards share.
#[derive(Default)]
struct CoordinatorProbe {
    /// Whether an upload has been excused by its share since the last probe began.
    is_needed: bool,
    /// `Timestamp::MAX` while a probe runs.
    next_start: Timestamp,
    /// The end of the last successful probe, and its bytes a second.
    result: Option<(Timestamp, f64)>,
}

/// One run on its way to a shard.
pub(super) struct Upload {
    shard: u16,
    byte_count: usize,
    connection_index: u8,
    is_direct: bool,
    /// Whether it was repeated before it was late.
    is_hedged: bool,
    started_at: Timestamp,
    /// One more than the MiB in flight at the start, to which the latency is proportional.
    load: f64,
    /// The age at which it became late, and the age at which the others had been acknowledged.
    lateness: Option<(Duration, Duration)>,
    /// The most bytes that the client's link has delivered in one sample since the start. It is
    /// `None` while only this shard has received any, which shows nothing about that link.
    peak_bytes: Option<u64>,
    /// The bytes that the client's link had delivered before the start.
    earlier_bytes: u64,
    /// Until this time, its last progress excludes a repeat or a relay.
    advancing_until: Timestamp,
}

impl Upload {
    pub(super) fn shard(&self) -> u16 {
        self.shard
    }

    pub(super) fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns 0 or 1.
    pub(super) fn connection_index(&self) -> u8 {
        self.connection_index
    }

    /// Returns `false` if the shard is avoided, so that the run goes through the coordinator.
    pub(super) fn is_direct(&self) -> bool {
        self.is_direct
    }

    /// Returns whether another copy of the run is unlikely to arrive sooner.
    pub(super) fn is_on_time(&self, now: Timestamp) -> bool {
        self.is_direct && (self.lateness.is_none() || now < self.advancing_until)
    }
}

/// What to do about an upload whose deadline has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Escalation {
    Wait,
    /// Also send it on the other connection.
    Repeat,
    /// Send it through the coordinator instead.
    GiveUp,
}

/// A test of the link to `shard`, with a usable shard to compare it with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Probe {
    pub(super) shard: u16,
    pub(super) control: Option<u16>,
}

pub(super) struct UploadTracker {
    links: BTreeMap<u16, Link>,
    scheduler: RunScheduler,
    /// Draws to discard before the first block, so that several senders start at different shards.
    skipped_draw_count: u8,
    latency: LatencyEstimator,
    /// The bytes of the open uploads that are not late.
    window_bytes: usize,
    /// The bytes of the runs on their way through the coordinator, which use the same link.
    relayed_bytes: usize,
    open_count: usize,
    /// With at most this many open uploads, the link is nearly idle.
    tail_count: usize,
    /// With at most this many open uploads, each is repeated until `hedging_until`.
    hedge_count: usize,
    hedging_until: Timestamp,
    last_acknowledged_at: Timestamp,
    /// The latest start of any acknowledged upload.
    acknowledged_start: Option<Timestamp>,
    /// The latency of the last acknowledged upload with that start.
    acknowledged_latency: Duration,
    repeat_credit: isize,
    sample: TransferSample,
    /// The sum of all samples.
    delivered_bytes: u64,
    coordinator_probe: CoordinatorProbe,
    pub(super) congestion: Congestion,
}

impl UploadTracker {
    pub(super) fn new(seed: u8) -> Self {
        Self {
            links: BTreeMap::new(),
            scheduler: RunScheduler::default(),
            skipped_draw_count: seed,
            latency: LatencyEstimator::new(INITIAL_LATENCY),
            window_bytes: 0,
            relayed_bytes: 0,
            open_count: 0,
            tail_count: 1,
            hedge_count: 0,
            hedging_until: Timestamp::ZERO,
            last_acknowledged_at: Timestamp::ZERO,
            acknowledged_start: None,
            acknowledged_latency: Duration::ZERO,
            repeat_credit: MAX_REPEAT_CREDIT,
            sample: TransferSample::default(),
            delivered_bytes: 0,
            coordinator_probe: CoordinatorProbe::default(),
            congestion: Congestion::new(WINDOW_BYTES / 2),
        }
    }

    /// Lists exactly the shards of `weights`. One that returns may have restarted, so it is
    /// connected again before it gets runs.
    pub(super) fn update_shards(&mut self, weights: &[(u16, u8)]) {
        (self.links.values_mut()).for_each(|link| link.is_listed = false);
        for &(shard, _) in weights {
            self.links.entry(shard).or_default().is_listed = true;
        }
        for link in self.links.values_mut() {
            if !link.is_listed && link.status != LinkStatus::Slow {
                (link.status, link.next_probe) = (LinkStatus::New, Timestamp::ZERO);
            }
        }
    }

    fn iter_listed(&self, status: LinkStatus) -> impl Iterator<Item = (u16, &Link)> {
        (self.links.iter().map(|(&shard, link)| (shard, link)))
            .filter(move |(_, link)| link.is_listed && link.status == status)
    }

    pub(super) fn list_usable_shards(&self) -> Vec<u16> {
        let links = self.iter_listed(LinkStatus::Usable);
        links.map(|(shard, _)| shard).collect()
    }

    pub(super) fn has_new_shard(&self) -> bool {
        (self.iter_listed(LinkStatus::New)).any(|(_, link)| !link.is_probing)
    }

    /// Returns whether the first probe of every listed shard has ended.
    pub(super) fn is_probed(&self) -> bool {
        self.iter_listed(LinkStatus::New).next().is_none()
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.window_bytes + self.relayed_bytes < WINDOW_BYTES
    }

    /// Returns `placement` without the shards that this client avoids; `None` if it avoids most.
    /// With more shards than runs, it also leaves out those that are still receiving a run.
    pub(super) fn restrict_placement(&self, placement: &Placement) -> Option<Placement> {
        let select_weights = |is_selected: fn(&Link) -> bool| -> Vec<_> {
            let is_usable = |link: &Link| link.status == LinkStatus::Usable && is_selected(link);
            (placement.weights.iter().copied())
                .filter(|(shard, weight)| {
                    *weight > 0 && self.links.get(shard).is_some_and(is_usable)
                })
                .collect()
        };
        let (usable, idle) = (
            select_weights(|_| true),
            select_weights(|link| link.open_count == 0),
        );
        if usable.is_empty() || usable.len() * 2 < placement.weights.len() {
            return None;
        }
        let slice_count = match usable.len() < placement.weights.len() {
            true => placement.slice_count.min(usable.len() as u16),
            false => placement.slice_count,
        };
        let has_enough_idle = idle.len() >= usize::from(slice_count.max(1));
        let mut capacities = placement.capacities.clone();
        capacities.retain(|(shard, _)| usable.iter().any(|(other, _)| other == shard));
        Some(Placement {
            weights: if has_enough_idle { idle } else { usable },
            capacities,
            slice_count,
            requested_runs: Vec::new(),
            ..*placement
        })
    }

    pub(super) fn choose_shards(&mut self, weights: &[(u16, u8)], run_count: usize) -> Vec<u16> {
        std::iter::from_fn(|| self.scheduler.choose_shard(weights))
            .skip(std::mem::take(&mut self.skipped_draw_count).into())
            .take(run_count)
            .collect()
    }

    /// Starts the first uploads of one block, each given by its shard and size.
    pub(super) fn start_uploads(&mut self, now: Timestamp, sizes: &[(u16, usize)]) -> Vec<Upload> {
        self.tail_count = sizes.len().div_ceil(4);
        self.hedge_count = sizes.len() / HEDGE_RATIO;
        self.add_uploads(now, sizes)
    }

    /// Starts uploads that replace finished ones of their block.
    pub(super) fn add_uploads(&mut self, now: Timestamp, sizes: &[(u16, usize)]) -> Vec<Upload> {
        let byte_count: usize = sizes.iter().map(|(_, byte_count)| byte_count).sum();
        self.window_bytes += byte_count;
        self.open_count += sizes.len();
        self.repeat_credit =
            MAX_REPEAT_CREDIT.min(self.repeat_credit + (byte_count / REPEAT_RATIO) as isize);
        let load = 1.0 + self.window_bytes as f64 / f64::from(1 << 20);
        let start_upload = |&(shard, byte_count): &(u16, usize)| {
            let link = self.links.entry(shard).or_default();
            link.open_count += 1;
            link.last_connection_index ^= 1;
            Upload {
                shard,
                byte_count,
                connection_index: link.last_connection_index,
                is_direct: matches!(link.status, LinkStatus::New | LinkStatus::Usable),
                is_hedged: false,
                started_at: now,
                load,
                lateness: None,
                peak_bytes: None,
                earlier_bytes: self.delivered_bytes,
                advancing_until: Timestamp::ZERO,
            }
        };
        sizes.iter().map(start_upload).collect()
    }

    /// Records the bytes that TCP has delivered to each shard since the last call.
    pub(super) fn record_sample(&mut self, now: Timestamp, mut byte_counts: BTreeMap<u16, u64>) {
        byte_counts.retain(|_, byte_count| *byte_count >= MIN_SAMPLE_BYTES);
        for &shard in byte_counts.keys() {
            self.links.entry(shard).or_default().delivered_at = now;
        }
        let busy_links = (self.links.iter())
            .filter(|(shard, link)| link.open_count > 0 || byte_counts.contains_key(shard));
        self.sample = TransferSample {
            started_at: self.sample.ended_at,
            ended_at: now,
            total_bytes: byte_counts.values().sum(),
            busy_count: busy_links.count() as u64,
            byte_counts,
        };
        self.delivered_bytes += self.sample.total_bytes;
    }

    pub(super) fn get_delivery_time(&self, shard: u16) -> Timestamp {
        self.links
            .get(&shard)
            .map_or(Timestamp::ZERO, |link| link.delivered_at)
    }

    /// Extends the deadline of `upload` if its shard got its share of the last sample of a slow link.
    pub(super) fn apply_sample(&mut self, upload: &mut Upload) {
        // The link has room for a copy, and delivered bytes do not show that the shard runs.
        if (self.get_peer_age(upload).is_some() && self.acknowledged_latency < MIN_TIMEOUT)
            || self.is_coordinator_faster(upload)
        {
            upload.advancing_until = Timestamp::ZERO;
            return;
        }
        let sample = &self.sample;
        if sample.started_at < upload.started_at {
            return;
        }
        let has_other_shard = sample.byte_counts.keys().any(|&it| it != upload.shard);
        upload.peak_bytes = (upload.peak_bytes).max(has_other_shard.then_some(sample.total_bytes));
        if let Some(byte_count) = sample.byte_counts.get(&upload.shard)
            && let Some(peak_bytes) = upload.peak_bytes
            && byte_count * sample.busy_count * MIN_SHARE_RATIO >= peak_bytes
        {
            // On a congested link, TCP's backoff can pause one connection for seconds.
            let age = sample.ended_at - upload.started_at;
            upload.advancing_until = sample.ended_at + MIN_TIMEOUT.max(age);
            self.coordinator_probe.is_needed = true;
            (self.congestion).record_slow_upload(age, self.delivered_bytes - upload.earlier_bytes);
        }
    }

    /// Returns whether a probe during `upload` reached the coordinator at over twice the rate of all
    /// shards together.
    fn is_coordinator_faster(&self, upload: &Upload) -> bool {
        let sample_seconds = (self.sample.ended_at - self.sample.started_at).as_secs_f64();
        (self.coordinator_probe.result.zip(upload.peak_bytes)).is_some_and(
            |((ended_at, rate), peak_bytes)| {
                ended_at >= upload.started_at && rate * sample_seconds > 2.0 * peak_bytes as f64
            },
        )
    }

    /// Returns whether to probe the coordinator now.
    pub(super) fn take_coordinator_probe(&mut self, now: Timestamp) -> bool {
        let probe = &mut self.coordinator_probe;
        let is_due = std::mem::take(&mut probe.is_needed) && now >= probe.next_start;
        if is_due {
            probe.next_start = Timestamp::MAX;
        }
        is_due
    }

    /// `latency` is that of `byte_count` bytes, or `None` if the probe failed.
    pub(super) fn finish_coordinator_probe(
        &mut self,
        now: Timestamp,
        byte_count: usize,
        latency: Option<Duration>,
    ) {
        let probe = &mut self.coordinator_probe;
        probe.result = latency.map(|it| (now, byte_count as f64 / it.as_secs_f64()));
        let delay = latency.map_or(MAX_PROBE_DELAY, |it| it * PROBE_PAUSE_RATIO);
        probe.next_start = now + delay.clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
    }

    /// Returns the age that `upload` had at the last acknowledgement, if that is evidence.
    fn get_peer_age(&self, upload: &Upload) -> Option<Duration> {
        (self.acknowledged_start >= Some(upload.started_at))
            .then(|| self.last_acknowledged_at.saturating_sub(upload.started_at))
    }

    /// At most a quarter of the shards can be slow; otherwise the client itself is.
    fn may_avoid_shard(&self) -> bool {
        let [slow_count, usable_count] =
            [LinkStatus::Slow, LinkStatus::Usable].map(|status| self.iter_listed(status).count());
        usable_count > 1 && slow_count < (slow_count + usable_count).div_ceil(4)
    }

    /// Records that a repeat was acknowledged before its original.
    pub(super) fn record_overtaken_upload(&mut self, now: Timestamp) {
        self.hedging_until = now + HEDGING_DURATION;
    }

    fn is_hedge_due(&self, upload: &Upload) -> bool {
        (!upload.is_hedged && upload.lateness.is_none() && upload.advancing_until.is_zero())
            && upload.started_at < self.hedging_until
            && self.open_count <= self.hedge_count
    }

    /// Returns when [`Self::escalate_upload`] is next due for `upload`.
    pub(super) fn compute_deadline(&self, upload: &Upload) -> Timestamp {
        if self.is_hedge_due(upload) {
            return upload.started_at;
        }
        let expected = self.latency.compute_upper_bound().mul_f64(upload.load) + MIN_LAG;
        let timeout = MIN_TIMEOUT.max(expected * 8);
        let is_tail = self.open_count <= self.tail_count;
        let age = match (upload.lateness, self.get_peer_age(upload)) {
            (None, Some(peer_age)) if is_tail => peer_age + MIN_LAG.max(peer_age / 4),
            (None, Some(_)) => expected * 2,
            (None, None) if is_tail => expected * 2,
            (Some((age, _)), Some(_)) if self.may_avoid_shard() => age * 2 + MIN_LAG,
            (Some(_), Some(_)) => timeout,
            (_, None) => self.last_acknowledged_at.saturating_sub(upload.started_at) + timeout,
        };
        upload.advancing_until.max(upload.started_at + age)
    }

    pub(super) fn escalate_upload(&mut self, now: Timestamp, upload: &mut Upload) -> Escalation {
        if self.is_hedge_due(upload) {
            upload.is_hedged = true;
            return Escalation::Repeat;
        }
        if now < self.compute_deadline(upload) {
            return Escalation::Wait;
        }
        let (age, peer_age) = (now - upload.started_at, self.get_peer_age(upload));
        if upload.lateness.is_some() || (peer_age.is_none() && self.open_count > self.tail_count) {
            if peer_age.is_some() && self.may_avoid_shard() {
                self.avoid_shard(now, upload.shard, LinkStatus::Slow);
            }
            return Escalation::GiveUp;
        }
        upload.lateness = Some((age, peer_age.unwrap_or(Duration::MAX)));
        self.window_bytes -= upload.byte_count;
        if self.repeat_credit <= 0 {
            return Escalation::Wait;
        }
        self.repeat_credit -= upload.byte_count as isize;
        Escalation::Repeat
    }

    /// Ends `upload`, and returns whether the deadlines of the others may have moved. Unless it
    /// `is_acknowledged`, its bytes stay in the window until [`Self::finish_relay`].
    pub(super) fn finish_upload(
        &mut self,
        now: Timestamp,
        upload: Upload,
        is_acknowledged: bool,
    ) -> bool {
        self.open_count -= 1;
        self.window_bytes -= upload.lateness.map_or(upload.byte_count, |_| 0);
        let link = self.links.entry(upload.shard).or_default();
        link.open_count -= 1;
        if !is_acknowledged {
            self.relayed_bytes += upload.byte_count;
            self.avoid_shard(now, upload.shard, LinkStatus::Unreachable);
            return true;
        }
        let age = now.saturating_sub(upload.started_at);
        let is_late = (upload.lateness).is_some_and(|(_, peer_age)| is_slower(age, peer_age));
        if std::mem::replace(&mut link.was_late, is_late) && is_late && self.may_avoid_shard() {
            self.avoid_shard(now, upload.shard, LinkStatus::Slow);
        }
        self.latency.record_sample(age.div_f64(upload.load));
        self.last_acknowledged_at = now;
        let has_new_evidence = self.acknowledged_start < Some(upload.started_at);
        if self.acknowledged_start <= Some(upload.started_at) {
            self.acknowledged_start = Some(upload.started_at);
            self.acknowledged_latency = age;
        }
        has_new_evidence || self.open_count <= self.tail_count
    }

    pub(super) fn finish_relay(&mut self, byte_count: usize) {
        self.relayed_bytes -= byte_count;
    }

    /// A link that fails again soon after its return waits longer for its next probe.
    fn avoid_shard(&mut self, now: Timestamp, shard: u16, status: LinkStatus) {
        let link = self.links.entry(shard).or_default();
        if link.status == LinkStatus::Usable {
            tracing::info!(shard, ?status, "avoiding a shard");
            if now > link.next_probe + MAX_PROBE_DELAY * 2 {
                link.backoff.reset();
            }
            link.status = status;
            link.schedule_probe(now);
        }
    }

    pub(super) fn take_probes(&mut self, now: Timestamp) -> Vec<Probe> {
        let usable = self.iter_listed(LinkStatus::Usable);
        let control = usable
            .min_by_key(|(_, link)| link.open_count)
            .map(|(shard, _)| shard);
        let is_due = |link: &Link| {
            link.is_listed && link.status != LinkStatus::Usable && now >= link.next_probe
        };
        (self.links.iter_mut())
            .filter(|(_, link)| is_due(link) && !link.is_probing)
            .map(|(&shard, link)| {
                link.is_probing = true;
                let control = control.filter(|_| link.status == LinkStatus::Slow);
                Probe { shard, control }
            })
            .collect()
    }

    /// `latency` is `None` if the probe failed.
    pub(super) fn finish_probe(
        &mut self,
        now: Timestamp,
        shard: u16,
        latency: Option<Duration>,
        control_latency: Option<Duration>,
    ) {
        let link = self.links.entry(shard).or_default();
        link.is_probing = false;
        link.status = match (latency, control_latency) {
            (None, _) => LinkStatus::Unreachable,
            (Some(latency), Some(control)) if is_slower(latency, control) => LinkStatus::Slow,
            (Some(_), _) => LinkStatus::Usable,
        };
        if link.status != LinkStatus::Usable {
            link.schedule_probe(now);
        }
    }
}

impl Link {
    fn schedule_probe(&mut self, now: Timestamp) {
        self.next_probe = now + self.backoff.compute_delay(MIN_PROBE_DELAY, MAX_PROBE_DELAY);
        self.backoff.advance();
    }
}

/// Returns whether `latency` is clearly above that of another link.
fn is_slower(latency: Duration, other: Duration) -> bool {
    latency.saturating_sub(MIN_LAG * 2) * 2 / 3 > other
}
