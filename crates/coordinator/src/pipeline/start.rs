//! Admission control: which sessions get an attempt.

use kiroa_protocol::{
    Stage, Timestamp,
    api::{ApiError, RunSource},
};
use kiroa_types::{NodeId, SessionId, limits::MAX_BLOCK_BYTES};

use super::{PipelineContext, Session, Sessions, attempts::Attempts, placement::Placer};
use crate::{CoordinatorOptions, timing::TIMING};

/// The number of final blocks that may execute at once after an idle period.
const MIN_WINDOW_BLOCKS: usize = 4;
/// A long queue shrinks the window to this many blocks: one uses the bottleneck while the other does not.
const MIN_QUEUED_WINDOW_BLOCKS: usize = 2;
/// Bound on the slices of the final blocks in flight, and separately of the recent proposals. Each
/// sends a few messages on a link, whose queue drops those of the lowest block first once it holds 4,096.
const MAX_WINDOW_SLICES: usize = 1024;
/// While every shard's link holds this many bytes, no further runs are queued: the programs of
/// the lowest block would wait behind them.
const MAX_BACKLOG_BYTES: usize = 32 << 20;

/// Bounds the final blocks in flight as TCP bounds its segments. Starting a whole backlog at once
/// would flood a cluster that is short of cores before its lag could show that.
pub(super) struct Window {
    block_count: usize,
    /// When a long queue last halved `block_count`.
    halved_at: Option<Timestamp>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            block_count: MIN_WINDOW_BLOCKS,
            halved_at: None,
        }
    }
}

impl Window {
    /// Records that a block executed while `pending_count` final blocks were uncommitted.
    pub(super) fn record_execution(
        &mut self,
        now: Timestamp,
        pending_count: usize,
        is_overloaded: bool,
    ) {
        let has_queue = (self.halved_at).is_some_and(|time| now < time + TIMING.max_backoff);
        let block_count = self.block_count + 3 * usize::from(!is_overloaded && !has_queue);
        self.block_count = block_count.min((4 * pending_count).max(MIN_WINDOW_BLOCKS));
    }

    /// Records that the blocks in flight wait for each other in a queue, so that fewer would keep the
    /// bottleneck as busy.
    pub(super) fn record_long_queue(&mut self, now: Timestamp) {
        if (self.halved_at).is_none_or(|time| now >= time + TIMING.response_timeout) {
            self.block_count = (self.block_count / 2).max(MIN_QUEUED_WINDOW_BLOCKS);
            self.halved_at = Some(now);
        }
    }
}

/// Starts attempts, lowest height first, within the bounds on the work in flight. Returns the
/// sessions whose preloaded batches are out of reach.
pub(super) fn start_attempts(
    (sessions, window): (&Sessions, &Window),
    (attempts, placer): (&mut Attempts, &mut Placer),
    options: &CoordinatorOptions,
    context: &mut PipelineContext<'_>,
) -> Vec<(SessionId, ApiError)> {
    let (mut block_count, mut byte_count, mut slice_count) = (0, 0, 0);
    let max_bytes = (options.pipeline_bytes as u64).min(context.replicas.find_window_bytes());
    // The versions whose children cannot start.
    let (mut unstarted, mut content_errors) = (Vec::new(), Vec::new());
    let mut live_bytes = 0;
    for (index, session) in sessions.iter().enumerate() {
        let id = session.id();
        live_bytes += session.byte_count();
        if session.is_final() {
            (block_count, byte_count) = (block_count + 1, byte_count + count_max_bytes(session));
            slice_count += session.block().runs.len();
        }
        if attempts.get(&id).is_some() {
            continue;
        }
        let is_admitted = match session.is_final() {
            false => {
                (index == 0 || live_bytes <= sessions.get_max_proposal_bytes())
                    && has_proposal_room(session, sessions, attempts, context.now)
            }
            true => {
                block_count == 1
                    || (block_count <= options.pipeline_depth.min(window.block_count)
                        && byte_count as u64 <= max_bytes
                        && slice_count <= MAX_WINDOW_SLICES
                        && !awaits_links(session, context))
            }
        };
        if !is_admitted || session.content_error().is_some() || unstarted.contains(&id.base_version)
        {
            unstarted.push(session.version());
            continue;
        }
        if let Err(error) = start_attempt((session, sessions), (attempts, placer), options, context)
        {
            unstarted.push(session.version());
            content_errors.extend((!error.is_retryable()).then_some((id, error)));
        }
    }
    content_errors
}

/// Returns whether the proposals' own window has room for `session`.
///
/// A proposal may never execute, as when it or an ancestor lacks content, and no commit removes it.
/// So it leaves the window when it executes, or else after a time for its messages to be sent.
/// One that waits for its parent takes no room from one that does not.
fn has_proposal_room(
    session: &Session,
    sessions: &Sessions,
    attempts: &Attempts,
    now: Timestamp,
) -> bool {
    let is_in_window = |other: &&Session| {
        !other.is_final()
            && !other.is_executed()
            && (sessions.is_runnable(other) || !sessions.is_runnable(session))
            && (attempts.get(&other.id()))
                .is_some_and(|it| now < it.started_at() + TIMING.response_timeout)
    };
    let proposals = sessions.iter().filter(is_in_window).chain([session]);
    proposals.map(|it| it.block().runs.len()).sum::<usize>() <= MAX_WINDOW_SLICES
}

/// Returns the size of `session` for the window. References to preloaded batches state none, so
/// such a block counts as the largest one until shards have confirmed its content.
fn count_max_bytes(session: &Session) -> usize {
    match session.block().source {
        RunSource::Preloaded if session.unconfirmed_since().is_some() => MAX_BLOCK_BYTES,
        _ => session.byte_count(),
    }
}

/// Returns whether this node must send the runs of `session`, and no selected shard's link has room.
fn awaits_links(session: &Session, context: &PipelineContext<'_>) -> bool {
    let is_full =
        |shard| context.outbox.backlogs().count_bytes(NodeId::Shard(shard)) >= MAX_BACKLOG_BYTES;
    let iter_shards = || (context.health.select_shards(session.id().height).shards).into_iter();
    matches!(session.block().source, RunSource::Coordinator(_))
        && session.block().runs.iter().any(|run| run.shard.is_none())
        && context.health.iter_members().any(is_full)
        && iter_shards().all(is_full)
}

/// Places `session`, creates its attempt and supplies the runs that are not where they execute.
fn start_attempt(
    (session, sessions): (&Session, &Sessions),
    (attempts, placer): (&mut Attempts, &mut Placer),
    options: &CoordinatorOptions,
    context: &mut PipelineContext<'_>,
) -> Result<(), ApiError> {
    let (id, block, health) = (session.id(), session.block(), &*context.health);
    let selection = health.select_shards_for_build(id.height, attempts.get_build(id.height));
    if selection.shards.is_empty() || !attempts.bind_build(id.height, selection.build) {
        return Err(ApiError::NoUsableShard);
    }
    let (mut assignment, unsupplied) =
        placer.place_block(block, attempts.get_retired(&id), &selection, health)?;
    assignment.read_replicas = health.list_read_replicas(
        context.now,
        context.epoch,
        context.replicas,
        id.height,
        block.runs.len(),
    );
    let executor = placer.select_executor(&selection, options);
    // One slice needs no message at all unless it overlaps with its parent.
    let is_chained = block.runs.len() > 1 || !sessions.is_runnable(session);
    let backlog = sessions.iter_final().filter(|it| !it.is_executed()).count();
    let hosts = (assignment, executor.filter(|_| is_chained));
    let attempt =
        attempts.start_attempt(context.now, (session, backlog), hosts, &selection, options);
    context.outbox.record_stage(id, Stage::Dispatched);
    for slice in unsupplied {
        let shard = attempt.assignment().placements[usize::from(slice)].shard;
        placer.supply_run(block, attempt, (slice, shard), context.outbox);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_grows_with_a_backlog_unless_overloaded_and_shrinks_without_one() {
        let mut window = Window::default();
        let mut execute_blocks = |block_count, pending_count, is_overloaded| {
            (0..block_count).for_each(|_| {
                window.record_execution(Timestamp::ZERO, pending_count, is_overloaded)
            });
            window.block_count
        };
        assert_eq!(execute_blocks(32, 100, false), 100);
        assert_eq!(execute_blocks(2, 100, true), 100);
        assert_eq!(execute_blocks(1, 1, false), MIN_WINDOW_BLOCKS);
    }

    #[test]
    fn long_queue_halves_the_window_once_a_second_and_suspends_its_growth() {
        let mut window = Window::default();
        (0..12).for_each(|_| window.record_execution(Timestamp::ZERO, 100, false));
        let block_counts = [0, 500, 1000, 2000, 3000, 4000].map(|milliseconds| {
            let now = Timestamp::from_millis(milliseconds);
            window.record_long_queue(now);
            window.record_execution(now, 100, false);
            window.block_count
        });
        assert_eq!(block_counts, [20, 20, 10, 5, 2, 2]);
        window.record_execution(Timestamp::from_secs(12), 100, false);
        assert_eq!(window.block_count, 5);
    }
}
