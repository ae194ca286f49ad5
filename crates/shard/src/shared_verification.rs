//! Verification of a late batch by the idle hosts of its block (journal/signatures-beside-blocks.md).
//!
//! The slice's host verifies its chunks from the first on, as it would alone, and sends the last
//! ones to helpers. It never waits for them, and the first verdicts of a chunk count.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use kiroa_protocol::{Assignment, Body, JobClass, SERIAL_SLICE, Tag, VerificationStep};
use kiroa_types::{Hash, NodeId, Runtime, catch_runtime_panic, encode_batch, split_batch};

use crate::{ShardCompletion, attempt::Scope, shard::Completion, verification::Verification};

/// The most chunks of a slice that await their verdicts. The slice's other messages queue behind them.
const MAX_OPEN_CHUNKS: usize = 12;
/// The chunks that one helper has at a time, one for each core of a usual shard.
const CHUNKS_PER_HELPER: usize = 2;
/// A larger chunk takes longer to send than to verify.
const MAX_CHUNK_BYTES: usize = 512 << 10;
/// Bound on a helper's jobs for one attempt; further chunks are dropped.
const MAX_HELPER_JOBS: usize = 64;

/// What all attempts need in order to share chunks.
pub(crate) struct SharingContext {
    pub(crate) shard: u16,
    pub(crate) runtime: Arc<dyn Runtime>,
    /// See [`ShardOptions`](crate::ShardOptions).
    pub(crate) unshared_chunk_count: usize,
}

/// A slice of this shard that has requested help.
struct SharedSlice {
    run: Weak<Verification>,
    /// One entry for each chunk that a helper can take.
    idle_helpers: VecDeque<u16>,
    /// The helper and the digest of each chunk that awaits its verdicts.
    open_chunks: BTreeMap<u16, (u16, Hash)>,
    /// No chunk from this index on is sent again.
    end_index: usize,
}

/// The result of a helper's job.
pub(crate) struct HelperCompletion {
    pub(crate) tag: Tag,
    pub(crate) owner: u16,
    /// `None` if the chunk was misframed, or its attempt has ended.
    pub(crate) reply: Option<Body>,
}

/// Both roles of a shard in one attempt.
#[derive(Default)]
pub(crate) struct SharedVerification {
    slices: BTreeMap<u16, SharedSlice>,
    /// Each job of this helper holds a weak reference, and is skipped once the attempt has ended.
    job_token: Arc<()>,
}

fn send_step(shard: u16, slice: u16, step: VerificationStep, scope: &mut Scope<'_>) {
    scope.send_body(NodeId::Shard(shard), Body::Verification { slice, step });
}

impl SharedSlice {
    /// Gives idle helpers the last chunks that this shard would not reach within a round trip.
    fn send_chunks(&mut self, slice: u16, run: &Verification, scope: &mut Scope<'_>) {
        let mut indexes = Vec::from_iter(run.iter_unverified_chunks());
        indexes.retain(|&index| index < self.end_index);
        let unshared_count = scope.environment.sharing.unshared_chunk_count;
        for index in (indexes.into_iter().skip(unshared_count)).rev() {
            let has_room = self.open_chunks.len() < MAX_OPEN_CHUNKS;
            let Some(&helper) = self.idle_helpers.front().filter(|_| has_room) else {
                return;
            };
            self.end_index = index;
            let transactions = run.get_chunk(index);
            if transactions.iter().map(Bytes::len).sum::<usize>() > MAX_CHUNK_BYTES {
                continue;
            }
            self.idle_helpers.pop_front();
            let (index, batch) = (index as u16, Bytes::from(encode_batch(transactions)));
            let digest = Hash::digest(&batch);
            self.open_chunks.insert(index, (helper, digest));
            send_step(
                helper,
                slice,
                VerificationStep::Chunk { index, batch },
                scope,
            );
        }
    }
}

impl SharedVerification {
    /// Asks the first hosts of the other slices for help, if `run` has enough unverified chunks.
    pub(crate) fn request_help(
        &mut self,
        (slice, run): (u16, &Arc<Verification>),
        assignment: &Assignment,
        scope: &mut Scope<'_>,
    ) {
        // Half of the local chunks are verified before the first offer arrives.
        let min_count = (2 * scope.environment.sharing.unshared_chunk_count).max(1);
        if scope.outbox.get_protocol_version() < 7
            || run.iter_unverified_chunks().count() < min_count
        {
            return;
        }
        let shared = SharedSlice {
            run: Arc::downgrade(run),
            idle_helpers: VecDeque::new(),
            open_chunks: BTreeMap::new(),
            end_index: usize::from(u16::MAX) + 1,
        };
        self.slices.insert(slice, shared);
        for shard in BTreeSet::from_iter(assignment.placements.iter().map(|it| it.shard)) {
            if !assignment.is_host(slice, shard)
                && !scope
                    .environment
                    .unreachable
                    .contains(&NodeId::Shard(shard))
            {
                send_step(shard, slice, VerificationStep::Request, scope);
            }
        }
    }

    /// Handles `step` of `slice` from the shard `sender`. This shard has accepted `assignment`, so it
    /// has the attempt's build and rules schedule (P1). `is_idle` says whether its own slices are verified.
    pub(crate) fn handle_step(
        &mut self,
        (sender, slice, step): (u16, u16, VerificationStep),
        (assignment, is_idle): (&Assignment, bool),
        scope: &mut Scope<'_>,
    ) {
        let shared = self.slices.get_mut(&slice);
        match (step, shared.and_then(|it| Some((it.run.upgrade()?, it)))) {
            (VerificationStep::Request, _) => {
                if is_idle && !assignment.is_host(SERIAL_SLICE, scope.environment.sharing.shard) {
                    send_step(sender, slice, VerificationStep::Offer, scope);
                }
            }
            (VerificationStep::Chunk { index, batch }, _) => {
                self.start_job((sender, slice, index), batch, scope)
            }
            (VerificationStep::Offer, Some((run, shared))) => {
                shared.idle_helpers.extend([sender; CHUNKS_PER_HELPER]);
                shared.send_chunks(slice, &run, scope);
            }
            (
                VerificationStep::Verdicts {
                    index,
                    digest,
                    verdicts,
                },
                Some((run, shared)),
            ) if shared.open_chunks.get(&index) == Some(&(sender, digest))
                && verdicts.len() == run.get_chunk(index.into()).len() =>
            {
                shared.open_chunks.remove(&index);
                scope.environment.counters.shared_verdicts += verdicts.len() as u64;
                run.store_chunk(index.into(), verdicts);
                shared.idle_helpers.push_front(sender);
                shared.send_chunks(slice, &run, scope);
            }
            _ => scope.environment.counters.unexpected_messages += 1,
        }
    }

    fn start_job(
        &self,
        (owner, slice, index): (u16, u16, u16),
        batch: Bytes,
        scope: &mut Scope<'_>,
    ) {
        if Arc::weak_count(&self.job_token) >= MAX_HELPER_JOBS {
            return;
        }
        let (tag, token) = (scope.live.get_tag(), Arc::downgrade(&self.job_token));
        let (context, height) = (scope.environment.sharing.clone(), tag.session.height);
        scope.outbox.run_job(JobClass::Bulk { height }, move || {
            let transactions = token.upgrade().and_then(|_| split_batch(&batch).ok());
            let reply = transactions.and_then(|transactions| {
                let transactions = Vec::from_iter(transactions.iter());
                let step = VerificationStep::Verdicts {
                    index,
                    digest: Hash::digest(&batch),
                    verdicts: catch_runtime_panic(|| {
                        context.runtime.verify_transactions(&transactions)
                    })
                    .ok()?,
                };
                Some(Body::Verification { slice, step })
            });
            ShardCompletion(Completion::Helper(Box::new(HelperCompletion {
                tag,
                owner,
                reply,
            })))
        });
    }
}
