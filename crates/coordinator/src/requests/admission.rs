//! Which blocks enter the pipeline.

use kiroa_protocol::{
    Stage,
    api::{ApiError, SubmittedBlock},
};
use kiroa_types::{Hash, StateVersion};

use super::{Condition, Expectation, RequestContext};

/// A final block, with the parts of its request that can name its parent.
#[derive(Clone)]
pub(super) struct Submission {
    pub(super) block: SubmittedBlock,
    pub(super) acknowledged_height: u64,
    /// The height of the previous block of its stream.
    pub(super) previous_height: Option<u64>,
}

impl Submission {
    /// Fails if the block could follow one that its sender does not know. No height up to
    /// `base_height` has a rival.
    fn check_parent_is_named(&self, base_height: u64) -> Result<(), ApiError> {
        let height = self.block.context.height;
        if self.block.parent_lineage.is_some()
            || self.previous_height == Some(height - 1)
            || self.acknowledged_height.max(base_height) >= height - 1
        {
            return Ok(());
        }
        Err(ApiError::InvalidRequest(format!(
            "block {height} names no parent: it does not follow block {} on its stream, and `acknowledged_height` is {}; set `parent_lineage`",
            height - 1,
            self.acknowledged_height
        )))
    }
}

fn check_acknowledged(
    acknowledged_height: u64,
    context: &RequestContext<'_>,
) -> Result<(), ApiError> {
    let committed_height = context.commits.history().committed_height();
    if acknowledged_height > committed_height {
        return Err(ApiError::BehindClient {
            committed_height,
            acknowledged_height,
        });
    }
    Ok(())
}

/// Returns the height of `block`.
fn validate_block(block: &SubmittedBlock) -> Result<u64, ApiError> {
    match block.context.height {
        0 => Err(ApiError::InvalidRequest(
            "height 0 is the genesis; the first block has height 1".to_owned(),
        )),
        height => Ok(height),
    }
}

fn get_parent_version(block: &SubmittedBlock) -> Option<StateVersion> {
    let lineage = block.parent_lineage?;
    let height = block.context.height - 1;
    Some(StateVersion { height, lineage })
}

fn create_expectation(block: &SubmittedBlock) -> Expectation {
    let version = get_parent_version(block).map(|parent| parent.derive_child(&block.hash));
    Expectation::Block(block.hash, version)
}

/// Fails if `block` is next after the final `tip`, and names another parent. The error is
/// retryable until `tip` commits, because the named parent may still take that height.
fn check_parent(
    block: &SubmittedBlock,
    tip: StateVersion,
    context: &RequestContext<'_>,
) -> Result<(), ApiError> {
    let is_rival = |parent: &StateVersion| parent.height == tip.height && *parent != tip;
    let Some(version) = get_parent_version(block).filter(is_rival) else {
        return Ok(());
    };
    Err(match context.pipeline.sessions().find_session(tip) {
        Some(_) => ApiError::Stalled {
            height: tip.height,
            detail: "a rival of the block's parent is final, but not committed yet".to_owned(),
            is_batch_missing: false,
        },
        None => ApiError::UnknownVersion {
            version,
            has_final_rival: true,
        },
    })
}

/// Returns the retryable error for a rival of the final block at the height of `block`, if that
/// final block will lose its height. Only the end of the epoch drops it, and only as the lowest
/// block, so that the valid blocks below it commit first.
fn evict_final_block(
    block: &SubmittedBlock,
    is_final: bool,
    context: &mut RequestContext<'_>,
) -> Option<ApiError> {
    let height = block.context.height;
    let sessions = context.pipeline.sessions();
    let existing = sessions.find_final(height)?;
    if (sessions.iter_final()).any(|it| it.id().height <= height && it.is_invalid()) {
        return Some(ApiError::Stalled {
            height,
            detail: "an oversized block is final until the blocks below it commit".to_owned(),
            is_batch_missing: false,
        });
    }
    // A manifest whose runs never appear may name no real block, so it must not hold its height.
    let deadline = existing.find_claim_time()? + context.request_timeout;
    let missing_run = (context.pipeline.find_missing_run(existing))
        .filter(|_| is_final && context.now >= deadline)?;
    if height > context.commits.history().committed_height() + 1 {
        return Some(missing_run);
    }
    context.pipeline.request_eviction();
    Some(ApiError::NotActive)
}

/// Answers from the final block at the height of `block`, if there is one.
fn match_final_block(
    block: &SubmittedBlock,
    is_final: bool,
    context: &mut RequestContext<'_>,
) -> Option<Result<Condition, ApiError>> {
    let (now, height) = (context.now, block.context.height);
    let condition = Condition::Committed {
        height,
        expectation: create_expectation(block),
    };
    if height <= context.commits.history().committed_height() {
        return Some(Ok(condition));
    }
    let id = context.pipeline.sessions().find_final(height)?.id();
    if id.block_hash == block.hash {
        // The commit would reveal another parent only after the stream's later blocks are accepted.
        if let Err(error) = check_parent(block, id.base_version, context) {
            return Some(Err(error));
        }
        let session = (context.pipeline).insert_block(now, id.base_version, block.clone(), true);
        return Some(session.map(|_| condition));
    }
    if let Some(error) = evict_final_block(block, is_final, context) {
        return Some(Err(error));
    }
    Some(Err(ApiError::ConflictingBlock {
        height,
        existing: id.block_hash,
        submitted: block.hash,
    }))
}

fn accept_block(
    base_version: StateVersion,
    block: SubmittedBlock,
    is_final: bool,
    context: &mut RequestContext<'_>,
) -> Result<StateVersion, ApiError> {
    let (height, expected_height) = (block.context.height, base_version.height + 1);
    if let Some(problem) = context.problem {
        return Err(problem.clone());
    }
    if height > context.halt_height {
        let halt_height = context.halt_height;
        return Err(ApiError::Halted { halt_height });
    }
    if height != expected_height {
        return Err(ApiError::HeightGap {
            expected_height,
            height,
        });
    }
    let session = (context.pipeline).insert_block(context.now, base_version, block, is_final)?;
    context.outbox.record_stage(session, Stage::Received);
    Ok(session.derive_version())
}

pub(super) fn submit_block(
    submission: Submission,
    base_height: u64,
    context: &mut RequestContext<'_>,
) -> Result<Condition, ApiError> {
    check_acknowledged(submission.acknowledged_height, context)?;
    let height = validate_block(&submission.block)?;
    let tip = context.pipeline.get_final_tip(context.commits);
    // A higher block gets `HeightGap`, which tells its sender more.
    if height <= tip.height + 1 {
        submission.check_parent_is_named(base_height)?;
    }
    let block = submission.block;
    if let Some(answer) = match_final_block(&block, true, context) {
        return answer;
    }
    check_parent(&block, tip, context)?;
    let expectation = create_expectation(&block);
    let version = accept_block(tip, block, true, context)?;
    context.pipeline.finalize_version(context.now, version)?;
    Ok(Condition::Committed {
        height: version.height,
        expectation,
    })
}

fn report_unknown_version(version: StateVersion, context: &RequestContext<'_>) -> ApiError {
    let history = context.commits.history();
    let has_final_rival = match history.get_result(version.height) {
        Some(result) => result.header.version != version,
        None => context
            .pipeline
            .sessions()
            .find_final(version.height)
            .is_some(),
    };
    ApiError::UnknownVersion {
        version,
        has_final_rival,
    }
}

pub(super) fn speculate_block(
    block: SubmittedBlock,
    parent_lineage: Option<Hash>,
    context: &mut RequestContext<'_>,
) -> Result<Condition, ApiError> {
    let height = validate_block(&block)?;
    let parent = parent_lineage.map(|lineage| StateVersion {
        height: height - 1,
        lineage,
    });
    match (match_final_block(&block, false, context), parent) {
        (Some(Ok(_)), Some(parent)) => {
            return Ok(Condition::Committed {
                height,
                expectation: Expectation::Block(block.hash, Some(parent.derive_child(&block.hash))),
            });
        }
        (Some(answer), _) => return answer,
        (None, _) => {}
    }
    let tip = context.pipeline.get_final_tip(context.commits);
    let version = parent.unwrap_or(tip);
    if version != tip && context.pipeline.sessions().find_session(version).is_none() {
        return Err(report_unknown_version(version, context));
    }
    accept_block(version, block, false, context).map(Condition::Executed)
}

pub(super) fn finalize_proposal(
    version: StateVersion,
    acknowledged_height: u64,
    context: &mut RequestContext<'_>,
) -> Result<Condition, ApiError> {
    check_acknowledged(acknowledged_height, context)?;
    if version.height > context.commits.history().committed_height() {
        (context.pipeline.sessions().find_session(version))
            .ok_or_else(|| report_unknown_version(version, context))?;
        let final_count = context.pipeline.sessions().iter_final().count();
        context.pipeline.finalize_version(context.now, version)?;
        for session in context.pipeline.sessions().iter_final().skip(final_count) {
            context.outbox.record_stage(session.id(), Stage::Finalized);
        }
    }
    Ok(Condition::Committed {
        height: version.height,
        expectation: Expectation::Version(version),
    })
}
