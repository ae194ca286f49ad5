//! The planner's entry point and the assembly of programs.

use bytes::Bytes;
use kiroa_types::limits::{MAX_BLOCK_ACCESSES, MAX_BLOCK_TRANSACTIONS, MAX_SLICES};

use crate::{
    Program, RELOCATION_ROUND, TaskId,
    contention::ContentionFilter,
    ownership::{Draft, Ownership},
    summary::Summary,
};

/// The execution programs of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// One encoded [`Program`] or [`ChainProgram`](crate::ChainProgram) for each slice.
    pub programs: Vec<Bytes>,
    /// The highest round, which bounds the longest chain of dependency messages.
    pub hop_count: u8,
    /// Number of transactions that execute on another slice than their own.
    pub relocated_count: u32,
}

/// A summary is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid summary of slice {slice}: {cause}")]
pub struct PlanError {
    /// Index of the slice.
    pub slice: u16,
    /// The violated rule.
    pub cause: &'static str,
}

/// Returns the summaries and their total number of entries.
fn parse_summaries(encoded: &[Bytes]) -> Result<(Vec<Summary<'_>>, usize), PlanError> {
    let (mut summaries, mut transaction_count, mut entry_count) = (Vec::new(), 0, 0);
    for (slice, bytes) in (0..).zip(encoded) {
        let summary = Summary::parse(bytes).map_err(|cause| PlanError { slice, cause })?;
        transaction_count += summary.transaction_count as usize;
        entry_count += summary.entries.len() + summary.common.len();
        if usize::from(slice) >= MAX_SLICES
            || transaction_count > MAX_BLOCK_TRANSACTIONS
            || entry_count > MAX_BLOCK_ACCESSES
        {
            let cause = "the block exceeds the limit of slices, transactions or accesses";
            return Err(PlanError { slice, cause });
        }
        summaries.push(summary);
    }
    Ok((summaries, entry_count))
}

/// Plans a block from the summaries of its slices, in block order. No chain of dependency
/// messages is longer than `max_hops`, which is clamped to the range 1 to 254.
pub fn plan_block(summaries: &[Bytes], max_hops: u8) -> Result<Plan, PlanError> {
    let last_round = max_hops.clamp(1, RELOCATION_ROUND - 1);
    let (summaries, entry_count) = parse_summaries(summaries)?;
    let filter = ContentionFilter::new(&summaries, entry_count);
    let mut ownership = Ownership::new(summaries.len(), last_round, filter.count_conflicts());
    let (mut first_transaction, mut buffer) = (0, Vec::new());
    for (slice, summary) in summaries.iter().enumerate() {
        let accesses = filter.select_accesses(summary, first_transaction, &mut buffer);
        ownership.plan_slice(slice as u8, first_transaction, accesses);
        first_transaction += summary.transaction_count;
    }
    let member_slices = ownership.components.place_members(summaries.len());
    let mut drafts = ownership.drafts;
    resolve_members(&mut drafts, &member_slices, last_round);
    Ok(assemble_plan(&drafts, last_round))
}

/// Fills in the slice of every task of the last round.
fn resolve_members(drafts: &mut [Draft], member_slices: &[u8], last_round: u8) {
    let members = drafts
        .iter_mut()
        .flat_map(|draft| &mut draft.deferrals)
        .filter(|deferral| deferral.task.round == last_round);
    for (deferral, &slice) in members.zip(member_slices) {
        deferral.task.slice = slice;
    }
    for draft in drafts {
        for (export, &member) in draft.exports.iter_mut().zip(&draft.export_members) {
            if export.destination.round == last_round {
                export.destination.slice = member_slices[member as usize];
            }
        }
    }
}

/// Derives the messages that each slice awaits and encodes the programs.
fn assemble_plan(drafts: &[Draft], last_round: u8) -> Plan {
    let mut sources = vec![Vec::new(); drafts.len()];
    let (mut hop_count, mut relocated_count) = (0, 0);
    for (slice, draft) in (0..=u8::MAX).zip(drafts) {
        // Indexed by destination slice, then by round.
        let mut is_listed = vec![[false; 256]; drafts.len()];
        let mut add_message = |destination: u8, round: u8| {
            let is_listed = &mut is_listed[usize::from(destination)][usize::from(round)];
            if !std::mem::replace(is_listed, true) && destination != slice {
                sources[usize::from(destination)].push(TaskId { round, slice });
            }
        };
        for deferral in &draft.deferrals {
            hop_count = hop_count.max(deferral.task.round);
            relocated_count += u32::from(deferral.task.slice != slice);
            add_message(deferral.task.slice, RELOCATION_ROUND);
            add_message(deferral.task.slice, 0);
        }
        for export in &draft.exports {
            add_message(export.destination.slice, export.round);
        }
    }
    let programs = drafts.iter().zip(&mut sources).map(|(draft, sources)| {
        sources.sort_unstable();
        let program = Program {
            last_round,
            deferrals: &draft.deferrals,
            exports: &draft.exports,
            sources,
        };
        program.encode()
    });
    Plan {
        programs: programs.collect(),
        hop_count,
        relocated_count,
    }
}
