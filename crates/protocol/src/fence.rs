//! The one place that decides whether a message or job result belongs to a live attempt.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_types::{AttemptId, NodeId, SessionId, limits::MAX_LIVE_SESSIONS};
use serde::{Deserialize, Serialize};

use crate::{Body, LiveAttempt, LiveAttempts, Metrics, SERIAL_SLICE};

/// Bound on the bytes of buffered early messages.
const MAX_EARLY_BYTES: usize = 256 << 20;
/// Bound on the number of buffered early messages.
const MAX_EARLY_MESSAGES: usize = 4096;
/// Bound on the distinct messages of one attempt, above the most that 256 slices exchange.
const MAX_ATTEMPT_MESSAGES: usize = 1 << 20;
/// Ages of this many blocks or more share one metric label.
const MAX_REPORTED_AGE: u64 = 6;

/// Labels every message and job of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag {
    /// The block and its base version.
    pub session: SessionId,
    /// The plan.
    pub attempt: AttemptId,
}

/// A [`Body`] with its [`Tag`]. Handlers obtain the body only from [`Fence::admit_message`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    tag: Tag,
    body: Body,
}

impl Envelope {
    /// Labels `body`. A reply takes the tag of its request.
    pub fn new(tag: Tag, body: Body) -> Self {
        Self { tag, body }
    }

    /// Exposes the content to a test harness that observes the network.
    #[cfg(any(test, feature = "inspection"))]
    pub fn inspect_content(&self) -> (&Tag, &Body) {
        (&self.tag, &self.body)
    }

    pub(crate) fn get_attempt(&self) -> kiroa_types::AttemptId {
        self.tag.attempt
    }

    pub(crate) fn get_height(&self) -> u64 {
        self.tag.session.height
    }

    /// See [`Message::is_urgent`](crate::Message::is_urgent).
    pub(crate) fn is_urgent(&self) -> bool {
        !matches!(self.body, Body::Verified { .. })
    }

    /// See [`Message::is_obsolete`](crate::Message::is_obsolete).
    pub(crate) fn is_obsolete(&self, live_attempts: &LiveAttempts) -> bool {
        // A lagging replica would otherwise fetch the committed block from its peers.
        let is_committed_output = matches!(self.body, Body::Output(_))
            && self.tag.attempt.epoch == live_attempts.epoch
            && self.tag.session.height <= live_attempts.committed_height;
        !is_committed_output
            && !is_early(live_attempts, &self.tag)
            && (live_attempts.attempts.iter()).all(|live| live.attempt != self.tag.attempt)
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        self.body.is_within_limits()
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        self.body.estimate_bytes()
    }
}

/// The class of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It belongs to a live attempt and is new.
    Current,
    /// Its attempt is newer than the live attempts, or unlisted. It is buffered.
    Early,
    /// It repeats an admitted message.
    Duplicate,
    /// Its attempt is retired or committed.
    Stale,
    /// It contradicts the live attempts or itself.
    Foreign,
}

impl Verdict {
    fn get_label(self) -> &'static str {
        match self {
            Self::Current => "current",
            Self::Early => "early",
            Self::Duplicate => "duplicate",
            Self::Stale => "stale",
            Self::Foreign => "foreign",
        }
    }
}

/// A current message together with the state of its attempt.
#[derive(Debug)]
pub struct Admitted<'a, S> {
    /// The attempt, as the coordinator lists it.
    pub live: &'a LiveAttempt,
    /// The handler's state for the attempt.
    pub state: &'a mut S,
    /// The message.
    pub body: Body,
}

#[derive(Debug)]
struct Entry<S> {
    live: LiveAttempt,
    state: S,
    admitted: BTreeSet<(NodeId, [u16; 3], &'static str)>,
}

/// Owns the per-attempt state `S` of a node, so that neither a message nor a job result can reach
/// the state of another attempt. The state is dropped when its attempt is no longer live.
#[derive(Debug, Default)]
pub struct Fence<S> {
    live_attempts: LiveAttempts,
    /// Keyed by attempt sequence.
    entries: BTreeMap<u64, Entry<S>>,
    early: Vec<(NodeId, Envelope)>,
    early_bytes: usize,
    /// Keyed by verdict, message kind and age in blocks.
    counts: BTreeMap<(Verdict, &'static str, u64), u64>,
}

impl<S: Default> Fence<S> {
    /// Returns the buffered messages that are no longer early, which the caller passes to
    /// [`Self::admit_message`], or `None` if `live_attempts` are not newer or are invalid.
    pub fn install_live_attempts(
        &mut self,
        live_attempts: LiveAttempts,
    ) -> Option<Vec<(NodeId, Envelope)>> {
        let is_valid = |live: &LiveAttempt| {
            live.attempt.epoch == live_attempts.epoch
                && live.attempt.sequence < live_attempts.next_sequence
                && live.session.base_version.height.checked_add(1) == Some(live.session.height)
                && (1..=kiroa_types::limits::MAX_SLICES).contains(&live.slice_count.into())
                && live.transaction_count as usize <= kiroa_types::limits::MAX_BLOCK_TRANSACTIONS
        };
        if (live_attempts.epoch, live_attempts.revision)
            <= (self.live_attempts.epoch, self.live_attempts.revision)
            || live_attempts.attempts.len() + live_attempts.unlisted.len() > MAX_LIVE_SESSIONS
            || !live_attempts.attempts.iter().all(is_valid)
        {
            return None;
        }
        let mut previous = std::mem::take(&mut self.entries);
        for &live in &live_attempts.attempts {
            let entry = match previous.remove(&live.attempt.sequence) {
                Some(entry) if entry.live.get_tag() == live.get_tag() => Entry { live, ..entry },
                _ => Entry {
                    live,
                    state: S::default(),
                    admitted: BTreeSet::new(),
                },
            };
            self.entries.insert(live.attempt.sequence, entry);
        }
        self.live_attempts = live_attempts;
        let released: Vec<_> = self
            .early
            .extract_if(.., |(_, envelope)| {
                !is_early(&self.live_attempts, &envelope.tag)
            })
            .collect();
        self.early_bytes -= released
            .iter()
            .map(|(_, envelope)| envelope.estimate_bytes())
            .sum::<usize>();
        Some(released)
    }
}

fn is_early(live_attempts: &LiveAttempts, tag: &Tag) -> bool {
    let AttemptId {
        epoch, sequence, ..
    } = tag.attempt;
    (epoch, sequence) >= (live_attempts.epoch, live_attempts.next_sequence)
        || (epoch == live_attempts.epoch && live_attempts.unlisted.binary_search(&sequence).is_ok())
}

impl<S> Fence<S> {
    /// Returns the installed live attempts.
    pub fn live_attempts(&self) -> &LiveAttempts {
        &self.live_attempts
    }

    /// Classifies a message. P2 and P4 rest on this function: a handler sees a message only if its
    /// whole tag equals that of a live attempt, and sees it once.
    pub fn classify_message(&self, from: NodeId, envelope: &Envelope) -> Verdict {
        let Tag { session, attempt } = &envelope.tag;
        if is_early(&self.live_attempts, &envelope.tag) {
            return Verdict::Early;
        }
        if attempt.epoch != self.live_attempts.epoch {
            return Verdict::Stale;
        }
        let Some(entry) = self.entries.get(&attempt.sequence) else {
            return Verdict::Stale;
        };
        let (kind, indexes) = envelope.body.describe_identity();
        let is_serial = |slice| {
            slice == SERIAL_SLICE
                && entry.live.chain_id.is_some()
                && matches!(envelope.body, Body::Dependency { .. } | Body::Failed { .. })
        };
        if entry.live.session != *session
            || entry.live.attempt.plan_hash != attempt.plan_hash
            || indexes[..2]
                .iter()
                .any(|&slice| slice >= entry.live.slice_count && !is_serial(slice))
            || entry.admitted.len() >= MAX_ATTEMPT_MESSAGES
        {
            return Verdict::Foreign;
        }
        if entry.admitted.contains(&(from, indexes, kind)) {
            Verdict::Duplicate
        } else {
            Verdict::Current
        }
    }

    /// Returns a current message; buffers an early one; counts and drops any other. The slice
    /// indexes that identify an admitted body are below the attempt's `slice_count`, or in a
    /// chain [`SERIAL_SLICE`].
    pub fn admit_message(&mut self, from: NodeId, envelope: Envelope) -> Option<Admitted<'_, S>> {
        let verdict = self.classify_message(from, &envelope);
        let (kind, indexes) = envelope.body.describe_identity();
        let age = self
            .live_attempts
            .committed_height
            .saturating_add(1)
            .saturating_sub(envelope.tag.session.height);
        *self
            .counts
            .entry((verdict, kind, age.min(MAX_REPORTED_AGE)))
            .or_default() += 1;
        match verdict {
            Verdict::Current => {
                let entry = self.entries.get_mut(&envelope.tag.attempt.sequence)?;
                entry.admitted.insert((from, indexes, kind));
                Some(Admitted {
                    live: &entry.live,
                    state: &mut entry.state,
                    body: envelope.body,
                })
            }
            Verdict::Early => {
                self.buffer_message(from, envelope);
                None
            }
            Verdict::Duplicate | Verdict::Stale | Verdict::Foreign => None,
        }
    }

    /// Evicts the highest heights first, so the lowest uncommitted height always has room.
    fn buffer_message(&mut self, from: NodeId, envelope: Envelope) {
        self.early_bytes += envelope.estimate_bytes();
        let index = self
            .early
            .partition_point(|(_, other)| other.tag.session.height <= envelope.tag.session.height);
        self.early.insert(index, (from, envelope));
        while self.early_bytes > MAX_EARLY_BYTES || self.early.len() > MAX_EARLY_MESSAGES {
            self.evict_message();
        }
    }

    fn evict_message(&mut self) {
        self.early_bytes -= (self.early.pop()).map_or(0, |(_, evicted)| evicted.estimate_bytes());
    }

    /// Evicts the early messages above the lowest buffered height that exceed `max_bytes`, and returns
    /// the bytes of the others.
    pub fn limit_early_bytes(&mut self, max_bytes: usize) -> usize {
        let get_height = |(_, envelope): &(NodeId, Envelope)| envelope.tag.session.height;
        while self.early_bytes > max_bytes
            && self.early.last().map(get_height) > self.early.first().map(get_height)
        {
            self.evict_message();
        }
        self.early_bytes
    }

    /// Returns the state for a job's `tag`, or `None` if the job outlived its attempt.
    pub fn get_state(&mut self, tag: &Tag) -> Option<(&LiveAttempt, &mut S)> {
        let entry = self
            .entries
            .get_mut(&tag.attempt.sequence)
            .filter(|entry| entry.live.get_tag() == *tag)?;
        Some((&entry.live, &mut entry.state))
    }

    /// Iterates over the live attempts in sequence order.
    pub fn iter_states(&self) -> impl Iterator<Item = (&LiveAttempt, &S)> {
        self.entries
            .values()
            .map(|entry| (&entry.live, &entry.state))
    }

    /// Iterates mutably over the live attempts in sequence order.
    pub fn iter_states_mut(&mut self) -> impl Iterator<Item = (&LiveAttempt, &mut S)> {
        self.entries
            .values_mut()
            .map(|entry| (&entry.live, &mut entry.state))
    }

    /// Reports the message counts and the buffer level.
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        for (&(verdict, kind, age), &count) in &self.counts {
            metrics
                .add_counter(
                    "fence_messages",
                    "Session messages by verdict, kind and age in blocks (6 means 6 or more).",
                    count,
                )
                .add_label("verdict", verdict.get_label())
                .add_label("kind", kind)
                .add_label("age", age);
        }
        metrics.add_gauge(
            "fence_early_bytes",
            "Bytes of buffered early messages.",
            self.early_bytes as u64,
        );
        metrics.add_gauge(
            "live_attempts",
            "Attempts that the fence admits.",
            self.entries.len() as u64,
        );
    }
}
