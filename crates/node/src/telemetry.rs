//! Trace events, time-by-stage histograms, resource usage and the Prometheus text format.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use kiroa_api::{format_stage, proto};
use kiroa_protocol::{MetricKind, Metrics, Sample, Stage};
use kiroa_types::HistoryId;
use kiroa_types::{SessionId, limits::MAX_LIVE_SESSIONS};
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text},
    metrics::{
        MetricType,
        counter::ConstCounter,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use rustix::time::{ClockId, clock_gettime};

const MAX_TRACE_EVENTS: usize = 1 << 16;
const MAX_TIMED_SESSIONS: usize = 2 * MAX_LIVE_SESSIONS;
/// The threshold of the alert `KiroaSlowCommits`. A quantile is interpolated within a bucket, so a
/// comparison is exact only at a bucket's bound.
pub(crate) const SLOW_COMMIT_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
struct TraceEvent {
    height: u64,
    stage: Stage,
    unix_time_us: u64,
}

#[derive(Default)]
struct Traces {
    events: VecDeque<TraceEvent>,
    /// The number of events ever recorded.
    next_index: u64,
    /// When each recent session reached the first stage of this node's role.
    session_starts: VecDeque<(SessionId, Instant)>,
    /// When a block of each recent height was first submitted, even if it was refused.
    submissions: VecDeque<(u64, Instant)>,
    /// When each recent proposal became final.
    finalizations: VecDeque<(SessionId, Instant)>,
    /// Events without a start. Threads record concurrently, so the start may still follow.
    untimed_events: VecDeque<(SessionId, Stage, Instant)>,
    histograms: BTreeMap<Stage, Histogram>,
}

impl Traces {
    fn add_event(&mut self, height: u64, stage: Stage, time: Instant) {
        let unix_time = (SystemTime::now() - time.elapsed())
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        let event = TraceEvent {
            height,
            stage,
            unix_time_us: unix_time.as_micros() as u64,
        };
        push_bounded(&mut self.events, event, MAX_TRACE_EVENTS);
        self.next_index += 1;
    }

    /// Returns the time from the block's finalization, or else from its first arrival, to `time`.
    fn measure_latency(&self, session: SessionId, time: Instant) -> Option<Duration> {
        let finalization = self.finalizations.iter().rfind(|it| it.0 == session);
        let submission = self.submissions.iter().rfind(|it| it.0 == session.height);
        let acceptance = self.session_starts.iter().rfind(|it| it.0 == session);
        let start = (finalization.map(|it| it.1))
            .or(submission.map(|it| it.1))
            .or(acceptance.map(|it| it.1))?;
        Some(time.saturating_duration_since(start))
    }

    fn observe_stage(&mut self, stage: Stage, elapsed: Duration) {
        let create_histogram = || {
            let mut bounds = Vec::from_iter(exponential_buckets(0.000_125, 2.0, 17));
            bounds.push(SLOW_COMMIT_TIME.as_secs_f64());
            bounds.sort_by(f64::total_cmp);
            Histogram::new(bounds)
        };
        let histogram = self
            .histograms
            .entry(stage)
            .or_insert_with(create_histogram);
        histogram.observe(elapsed.as_secs_f64());
    }

    /// Adds the event to its histogram, and returns the time since its session's start if known.
    fn time_stage(&mut self, session: SessionId, stage: Stage, time: Instant) -> Option<Duration> {
        let is_start = matches!(stage, Stage::Received | Stage::Assigned | Stage::Collected);
        let known_start = self.session_starts.iter().rfind(|entry| entry.0 == session);
        let elapsed = match known_start {
            Some(entry) => time.saturating_duration_since(entry.1),
            None if is_start => {
                push_bounded(
                    &mut self.session_starts,
                    (session, time),
                    MAX_TIMED_SESSIONS,
                );
                while let Some(index) = self
                    .untimed_events
                    .iter()
                    .position(|event| event.0 == session)
                {
                    let (_, later_stage, later_time) = self.untimed_events.remove(index)?;
                    self.observe_stage(later_stage, later_time.saturating_duration_since(time));
                }
                Duration::ZERO
            }
            None => {
                push_bounded(
                    &mut self.untimed_events,
                    (session, stage, time),
                    MAX_TIMED_SESSIONS,
                );
                return None;
            }
        };
        self.observe_stage(stage, elapsed);
        Some(elapsed)
    }
}

pub(crate) struct Telemetry {
    incarnation: u64,
    traces: Mutex<Traces>,
}

impl Telemetry {
    pub(crate) fn new(incarnation: u64) -> Self {
        Self {
            incarnation,
            traces: Mutex::default(),
        }
    }

    /// Records the first submission of `height` as [`Stage::Received`], whether or not it is accepted.
    pub(crate) fn record_submission(&self, height: u64) {
        let (mut traces, now) = (self.traces.lock(), Instant::now());
        if traces.submissions.iter().all(|it| it.0 != height) {
            push_bounded(&mut traces.submissions, (height, now), MAX_TIMED_SESSIONS);
            traces.add_event(height, Stage::Received, now);
        }
    }

    /// For [`Stage::Committed`], returns the time since the block arrived or was finalized.
    pub(crate) fn record_stage(
        &self,
        session: SessionId,
        stage: Stage,
        time: Instant,
    ) -> Option<Duration> {
        let mut traces = self.traces.lock();
        traces.add_event(session.height, stage, time);
        let elapsed = traces.time_stage(session, stage, time);
        if stage == Stage::Finalized {
            push_bounded(
                &mut traces.finalizations,
                (session, time),
                MAX_TIMED_SESSIONS,
            );
        }
        let commit_latency = (stage == Stage::Committed)
            .then(|| traces.measure_latency(session, time))
            .flatten();
        drop(traces);
        tracing::debug!(
            height = session.height,
            base_version = %session.base_version,
            block_hash = %session.block_hash,
            stage = format_stage(stage),
            elapsed_us = elapsed.map(|elapsed| elapsed.as_micros() as u64),
            "stage reached"
        );
        commit_latency
    }

    /// Lists the time since each of this node's events of `height`.
    pub(crate) fn list_stage_ages(&self, height: u64) -> Vec<(Stage, Duration)> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let get_age = |event: &TraceEvent| {
            let time = Duration::from_micros(event.unix_time_us);
            (event.stage, now.saturating_sub(time))
        };
        let traces = self.traces.lock();
        let events = traces.events.iter().filter(|event| event.height == height);
        events.map(get_age).collect()
    }

    /// Builds the diagnostics with the retained events from `trace_index` on.
    pub(crate) fn build_diagnostics(
        &self,
        metrics: Metrics,
        trace_index: Option<u64>,
        history_id: HistoryId,
    ) -> proto::NodeDiagnostics {
        let traces = self.traces.lock();
        let next_trace_index = traces.next_index;
        let count = trace_index.map_or(0, |index| next_trace_index.saturating_sub(index));
        let first = traces.events.len().saturating_sub(count as usize);
        let events: Vec<_> = traces.events.range(first..).copied().collect();
        drop(traces);
        let convert_event = |event: TraceEvent| proto::TraceEvent {
            height: event.height,
            stage: format_stage(event.stage),
            unix_time_us: event.unix_time_us,
        };
        let usage = Usage::measure();
        proto::NodeDiagnostics {
            incarnation: self.incarnation,
            history_id: history_id.to_string(),
            samples: metrics.samples.into_iter().map(Into::into).collect(),
            resident_bytes: usage.resident_bytes,
            peak_resident_bytes: usage.peak_resident_bytes,
            cpu_time_us: usage.cpu_time.as_micros() as u64,
            trace_events: events.into_iter().map(convert_event).collect(),
            next_trace_index,
            unix_time_us: UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
        }
    }

    /// Encodes `metrics`, resource usage and the histograms in the OpenMetrics text format.
    pub(crate) fn encode_metrics(&self, mut metrics: Metrics) -> String {
        let usage = Usage::measure();
        metrics.add_gauge("resident_bytes", "Resident memory.", usage.resident_bytes);
        metrics.add_gauge(
            "peak_resident_bytes",
            "Peak resident memory.",
            usage.peak_resident_bytes,
        );
        metrics.add_counter(
            "cpu_microseconds",
            "User and system time.",
            usage.cpu_time.as_micros() as u64,
        );
        let mut scrape = Scrape {
            families: BTreeMap::new(),
            histograms: self.traces.lock().histograms.clone(),
        };
        for sample in metrics.samples {
            scrape.families.entry(sample.name).or_default().push(sample);
        }
        let mut registry = Registry::with_prefix("kiroa");
        registry.register_collector(Box::new(scrape));
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("writing to a String succeeds");
        output
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, limit: usize) {
    if queue.len() == limit {
        queue.pop_front();
    }
    queue.push_back(item);
}

pub(crate) struct Usage {
    pub(crate) resident_bytes: u64,
    peak_resident_bytes: u64,
    cpu_time: Duration,
}

impl Usage {
    pub(crate) fn measure() -> Self {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let read_bytes = |field: &str| {
            let value = status
                .lines()
                .find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
            value
                .and_then(|text| text.trim().parse::<u64>().ok())
                .unwrap_or(0)
                << 10
        };
        Self {
            resident_bytes: read_bytes("VmRSS:"),
            peak_resident_bytes: read_bytes("VmHWM:"),
            cpu_time: clock_gettime(ClockId::ProcessCPUTime)
                .try_into()
                .unwrap_or_default(),
        }
    }
}

/// The metrics of one request.
#[derive(Debug)]
struct Scrape {
    /// No list is empty.
    families: BTreeMap<&'static str, Vec<Sample>>,
    histograms: BTreeMap<Stage, Histogram>,
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, samples) in &self.families {
            let metric_type = match samples[0].kind {
                MetricKind::Counter => MetricType::Counter,
                MetricKind::Gauge => MetricType::Gauge,
            };
            let mut family = encoder.encode_descriptor(name, samples[0].help, None, metric_type)?;
            for sample in samples {
                let series = family.encode_family(&sample.labels)?;
                match sample.kind {
                    MetricKind::Counter => ConstCounter::new(sample.value).encode(series)?,
                    MetricKind::Gauge => ConstGauge::new(sample.value as f64).encode(series)?,
                }
            }
        }
        let help = "Time from a block's first stage on this node until it reached the stage.";
        let mut family =
            encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for (&stage, histogram) in &self.histograms {
            histogram.encode(family.encode_family(&[("stage", format_stage(stage))])?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Hash, StateVersion};

    use super::*;

    fn create_session(height: u64) -> SessionId {
        SessionId {
            height,
            base_version: StateVersion::default(),
            block_hash: Hash::ZERO,
        }
    }

    #[test]
    fn stages_are_timed_from_the_first_stage_in_any_recording_order() {
        let (telemetry, start) = (Telemetry::new(1), Instant::now() - Duration::from_secs(2));
        for (height, stage, elapsed_ms) in [
            (1, Stage::Assigned, 0),
            (1, Stage::Summarized, 250),
            (2, Stage::Summarized, 500),
            (3, Stage::Summarized, 900),
            (2, Stage::Assigned, 0),
        ] {
            let time = start + Duration::from_millis(elapsed_ms);
            telemetry.record_stage(create_session(height), stage, time);
        }
        let text = telemetry.encode_metrics(Metrics::default());
        for line in [
            r#"kiroa_stage_seconds_sum{stage="summarized"} 0.75"#,
            r#"kiroa_stage_seconds_count{stage="summarized"} 2"#,
            r#"kiroa_stage_seconds_sum{stage="assigned"} 0.0"#,
            r#"kiroa_stage_seconds_count{stage="assigned"} 2"#,
        ] {
            assert!(text.lines().any(|actual| actual == line), "{line}: {text}");
        }
    }

    #[test]
    fn commit_latency_of_a_proposal_excludes_the_wait_for_its_finalization() {
        let (telemetry, start) = (Telemetry::new(1), Instant::now() - Duration::from_secs(2));
        for (height, stage, time_ms, expected_ms) in [
            (1, Stage::Received, 0, None),
            (2, Stage::Received, 0, None),
            (2, Stage::Finalized, 900, None),
            (1, Stage::Committed, 1000, Some(1000)),
            (2, Stage::Committed, 1000, Some(100)),
        ] {
            let time = start + Duration::from_millis(time_ms);
            let latency = telemetry.record_stage(create_session(height), stage, time);
            assert_eq!(latency, expected_ms.map(Duration::from_millis));
        }
    }

    #[test]
    fn threshold_of_the_slow_commit_alert_is_a_bucket_bound() {
        let telemetry = Telemetry::new(1);
        for elapsed_ms in [277, 299, 301] {
            let elapsed = Duration::from_millis(elapsed_ms);
            (telemetry.traces.lock()).observe_stage(Stage::Committed, elapsed);
        }
        let text = telemetry.encode_metrics(Metrics::default());
        let expected = r#"kiroa_stage_seconds_bucket{le="0.3",stage="committed"} 2"#;
        assert!(text.lines().any(|line| line == expected), "{text}");
    }

    #[test]
    fn trace_ring_is_bounded_and_read_incrementally() {
        let telemetry = Telemetry::new(1);
        let event_count = MAX_TRACE_EVENTS as u64 + 10;
        for height in 0..event_count {
            telemetry.record_stage(create_session(height), Stage::Received, Instant::now());
        }
        let list_heights = |index| {
            let history_id = HistoryId(kiroa_types::Hash::ZERO);
            let diagnostics = telemetry.build_diagnostics(Metrics::default(), index, history_id);
            assert_eq!(diagnostics.next_trace_index, event_count);
            diagnostics
                .trace_events
                .iter()
                .map(|event| event.height)
                .collect::<Vec<_>>()
        };
        assert_eq!(list_heights(Some(0)), Vec::from_iter(10..event_count));
        assert_eq!(list_heights(Some(event_count - 1)), [event_count - 1]);
        assert!(list_heights(Some(u64::MAX)).is_empty());
        assert!(list_heights(None).is_empty());
    }
}
