//! The options that `[tuning]` can override.

use std::{fmt::Display, ops::RangeInclusive, str::FromStr, time::Duration};

use kiroa_config::{ConfigError, Tuning};
use kiroa_coordinator::{CoordinatorOptions, Overlap};
use kiroa_ed25519::Backend;
use kiroa_protocol::LinkOptions;
use kiroa_shard::ShardOptions;
use kiroa_state_service::ReplicaOptions;
use kiroa_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS, MAX_LIVE_SESSIONS};

use crate::memory::{MIN_MEMORY_BYTES, MemoryBudget};
use crate::pools::ThreadOptions;

const DURATIONS: RangeInclusive<Duration> = Duration::from_micros(1)..=Duration::from_secs(3600);
const MAX_THREADS: usize = 1024;
const MAX_NICE: u8 = 19;
/// Keeps a message that has this target size well within a frame and a gRPC message.
const MAX_STEP_BYTES: usize = 32 << 20;

/// The options of every component, named as their `[tuning]` sections.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Settings {
    pub(crate) link: LinkOptions,
    pub(crate) coordinator: CoordinatorOptions,
    pub(crate) shard: ShardOptions,
    pub(crate) replica: ReplicaOptions,
    pub(crate) storage: kiroa_storage::Options,
    pub(crate) threads: ThreadOptions,
    pub(crate) signatures: SignatureOptions,
    pub(crate) health: HealthOptions,
}

/// The `[tuning.health]` table.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HealthOptions {
    /// If not 0, a node serves `/livez` and `/readyz` on its port plus this. It is off because that
    /// port needs no credentials. Turn it on for probes that cannot present a certificate, as those
    /// of Kubernetes (`journal/readiness.md`).
    pub(crate) port_offset: u16,
}

/// The `[tuning.signatures]` table.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SignatureOptions {
    /// `None` selects the fastest. Another backend gains nothing; set it only to measure how an
    /// older CPU would run (`journal/signature-backends.md`).
    pub(crate) backend: Option<Backend>,
}

fn parse_backend(text: &str) -> Result<Option<Backend>, String> {
    text.parse::<Backend>()
        .map(Some)
        .map_err(|error| error.to_string())
}

fn parse_number<T: FromStr + PartialOrd + Display>(
    text: &str,
    range: RangeInclusive<T>,
) -> Result<T, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| {
        format!(
            "expected an integer from {} to {}, found {text:?}",
            range.start(),
            range.end()
        )
    })
}

fn parse_boolean(text: &str) -> Result<bool, String> {
    (text.parse()).map_err(|_| format!("expected true or false, found {text:?}"))
}

fn parse_overlap(text: &str) -> Result<Overlap, String> {
    match text {
        "lookback" => Ok(Overlap::Lookback),
        "windows" => Ok(Overlap::Windows),
        "none" => Ok(Overlap::None),
        _ => Err(format!(
            "expected lookback, windows or none, found {text:?}"
        )),
    }
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text)
        .ok()
        .filter(|duration| DURATIONS.contains(duration));
    duration
        .ok_or_else(|| format!("expected a duration from 1us to 1h, such as 20ms, found {text:?}"))
}

fn parse_retention(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .map_err(|_| format!("expected a duration, such as 7days, found {text:?}"))
}

/// Defines `Settings::set_value` from a list of fields, each with its parser and range.
macro_rules! define_settings {
    ($($section:ident.$name:ident: $parse:ident($($range:expr)?),)*) => {
        impl Settings {
            fn set_value(&mut self, key: &str, text: &str) -> Result<(), String> {
                const KEYS: &[&str] = &[$(concat!(stringify!($section), ".", stringify!($name)),)*];
                // Earlier releases documented `link.lane_timeout`.
                match key.replace("link.lane_timeout", "link.route_timeout").as_str() {
                    $(concat!(stringify!($section), ".", stringify!($name)) => {
                        self.$section.$name = $parse(text $(, $range)?)?;
                    })*
                    _ => return Err(format!("the name is unknown; expected one of {}", KEYS.join(", "))),
                }
                Ok(())
            }
        }
    };
}

define_settings! {
    link.probe_delay: parse_duration(),
    link.route_timeout: parse_duration(),
    link.peer_timeout: parse_duration(),
    link.acknowledgement_delay: parse_duration(),
    coordinator.pipeline_depth: parse_number(1..=MAX_LIVE_SESSIONS),
    coordinator.min_slice_transactions: parse_number(1..=MAX_BLOCK_TRANSACTIONS),
    coordinator.max_run_bytes: parse_number(1..=MAX_BLOCK_BYTES),
    coordinator.is_forwarding_enabled: parse_boolean(),
    coordinator.pipeline_bytes: parse_number(0..=1 << 40),
    coordinator.overlap: parse_overlap(),
    coordinator.lookback_depth: parse_number(0..=32),
    coordinator.backlog_slice_count: parse_number(1..=256),
    coordinator.probe_bytes: parse_number(0..=MAX_STEP_BYTES),
    coordinator.halt_height: parse_number(0..=u64::MAX),
    coordinator.max_hops: parse_number(1..=254),
    coordinator.request_timeout: parse_duration(),
    coordinator.min_attempt_timeout: parse_duration(),
    shard.verification_chunk_transactions: parse_number(1..=MAX_BLOCK_TRANSACTIONS),
    shard.min_hedge_delay: parse_duration(),
    shard.max_hedge_delay: parse_duration(),
    shard.max_preloaded_bytes: parse_number(0..=1 << 40),
    replica.retained_version_count: parse_number(1..=1 << 20),
    replica.retained_version_bytes: parse_number(0..=1 << 50),
    replica.watermark_flush_delay: parse_duration(),
    replica.checkpoint_step_interval: parse_duration(),
    replica.checkpoint_bytes_per_log_byte: parse_number(1..=1024),
    replica.scrub_step_interval: parse_duration(),
    replica.scrub_pass_interval: parse_duration(),
    replica.peer_timeout: parse_duration(),
    replica.catch_up_reply_bytes: parse_number(1..=MAX_STEP_BYTES),
    replica.min_replay_block_count: parse_number(1..=1 << 20),
    storage.log_segment_bytes: parse_number(4096..=1 << 30),
    storage.memory_bytes: parse_number(MIN_MEMORY_BYTES..=1 << 50),
    storage.records_per_bucket: parse_number(2..=16),
    storage.log_fill_bytes: parse_number(0..=16 << 20),
    storage.retained_block_count: parse_number(0..=1 << 32),
    storage.retained_duration: parse_retention(),
    storage.is_feed_enabled: parse_boolean(),
    storage.max_retained_bytes: parse_number(0..=1 << 50),
    storage.max_held_log_bytes: parse_number(0..=1 << 50),
    storage.min_checkpoint_log_bytes: parse_number(1..=1 << 50),
    storage.checkpoint_log_percent: parse_number(0..=10_000),
    storage.step_bytes: parse_number(1..=MAX_STEP_BYTES),
    storage.max_piece_bytes: parse_number(1..=MAX_STEP_BYTES),
    storage.checkpoint_sync_bytes: parse_number(4096..=1 << 30),
    signatures.backend: parse_backend(),
    health.port_offset: parse_number(0..=u16::MAX),
    threads.io_count: parse_number(0..=MAX_THREADS),
    threads.critical_count: parse_number(0..=MAX_THREADS),
    threads.bulk_count: parse_number(0..=MAX_THREADS),
    threads.background_count: parse_number(0..=MAX_THREADS),
    threads.spread_bulk: parse_boolean(),
    threads.critical_nice: parse_number(0..=MAX_NICE),
    threads.bulk_nice: parse_number(0..=MAX_NICE),
    threads.realtime_priority: parse_number(0..=98),
    threads.background_nice: parse_number(0..=MAX_NICE),
}

impl Settings {
    pub(crate) fn parse(tuning: &Tuning) -> Result<Self, ConfigError> {
        let mut settings = Self::default();
        settings.storage = settings.replica.storage;
        let reject = |detail| ConfigError::InvalidParameter(format!("invalid tuning: {detail}"));
        for (key, text) in tuning.iter_settings() {
            settings
                .set_value(&key, &text)
                .map_err(|detail| reject(format!("{key}: {detail}")))?;
        }
        if settings.shard.min_hedge_delay > settings.shard.max_hedge_delay {
            return Err(reject(
                "shard.min_hedge_delay is above shard.max_hedge_delay".into(),
            ));
        }
        settings.replica.storage = settings.storage;
        Ok(settings)
    }

    /// Divides `storage.memory_bytes` among the parts of a state node, and returns it. Its default
    /// follows from the node's `share_bytes` of its host.
    pub(crate) fn divide_memory(&mut self, share_bytes: u64) -> u64 {
        let total_bytes = match self.storage.memory_bytes {
            u64::MAX => MemoryBudget::compute_default(share_bytes),
            configured_bytes => configured_bytes,
        };
        let budget = MemoryBudget::new(total_bytes, self.replica.retained_version_bytes);
        self.replica.retained_version_bytes = budget.version_bytes;
        self.replica.pool_bytes = budget.pool_bytes;
        self.replica.pending_block_bytes = budget.pending_bytes;
        self.replica.storage.memory_bytes = budget.store_bytes;
        total_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_assignments(assignments: &[&str]) -> Result<Settings, ConfigError> {
        let mut tuning = Tuning::default();
        assignments
            .iter()
            .try_for_each(|assignment| tuning.apply_assignment(assignment))?;
        Settings::parse(&tuning)
    }

    #[test]
    fn assignments_override_defaults() {
        let settings =
            parse_assignments(&["link.probe_delay=500us", "storage.step_bytes = 77"]).unwrap();
        assert_eq!(settings.link.probe_delay, Duration::from_micros(500));
        assert_eq!(settings.replica.storage.step_bytes, 77);
        assert_eq!(settings.shard, ShardOptions::default());
    }

    #[test]
    fn invalid_assignments_name_the_cause() {
        for (assignment, expected) in [
            ("pipeline_depth", "section.name=value"),
            ("link.typo=1", "link.typo: the name is unknown"),
            ("coordinator.pipeline_depth=0", "from 1 to 128"),
            ("signatures.backend=sse2", "portable] on this CPU"),
            ("link.probe_delay=5", "expected a duration"),
            ("shard.min_hedge_delay=1h", "above shard.max_hedge_delay"),
        ] {
            let message = parse_assignments(&[assignment]).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
