//! A slice of a block that is planned by conflict components: its rounds and their messages.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_planner::{RELOCATION_ROUND, TaskId};
use kiroa_protocol::{Contribution, OutputPart};
use kiroa_types::ValueList;

use super::{
    DependencyMessage, ExecutionError, Progress, SliceContext,
    linking::LinkedProgram,
    output::build_contributions,
    payload::Transfer,
    slice::{DeclaredTransactions, ReadLayout},
};

/// Received payloads, and those that a slice addressed to its own later rounds.
pub(super) type Payloads = BTreeMap<TaskId, Bytes>;

/// The next unit of work of a [`ComponentSlice`].
pub(super) enum ComponentStep {
    LinkRelocation(u8),
    ExecuteRound(u8),
    BuildOutput,
}

/// A [`Program`](kiroa_planner::Program) in execution.
pub(super) struct ComponentSlice {
    slice: u8,
    linked: LinkedProgram,
    /// Every task of a lower round has executed.
    next_round: u8,
    /// Block index and status of each executed transaction.
    statuses: Vec<(u32, u8)>,
}

impl ComponentSlice {
    /// Links `program`, and puts the relocated transactions in `progress`. They have a key digest
    /// if the program had one, so that all hosts of the slice send the same bytes.
    pub(super) fn new(
        context: &SliceContext,
        slice: u8,
        (declared, layout): (&Arc<DeclaredTransactions>, &ReadLayout),
        (program, has_key_digest): (&[u8], bool),
        progress: &mut Progress,
    ) -> Result<Self, ExecutionError> {
        let linked = LinkedProgram::new(context, slice, declared, layout, program)?;
        let first_transaction = context.placements[usize::from(slice)].first_transaction;
        progress.messages = (linked.relocations.iter())
            .map(|relocation| {
                relocation.encode_message(declared, first_transaction, has_key_digest)
            })
            .collect();
        Ok(Self {
            slice,
            linked,
            next_round: 0,
            statuses: Vec::new(),
        })
    }

    /// Returns the step whose inputs are present. `is_loadable` tells of values and verdicts.
    pub(super) fn find_step(
        &self,
        is_loadable: bool,
        payloads: &Payloads,
    ) -> Option<ComponentStep> {
        let linked = &self.linked;
        let Some((&round, _)) = linked.tasks.range(self.next_round..).next() else {
            return Some(ComponentStep::BuildOutput);
        };
        let is_executable = is_loadable
            && (round < linked.last_round || linked.unlinked_slices.is_empty())
            && (linked.sources.iter())
                .take_while(|source| source.round < round)
                .all(|source| payloads.contains_key(source));
        if is_executable {
            return Some(ComponentStep::ExecuteRound(round));
        }
        // The order of linking decides the order of the output, which every host must share.
        (linked.unlinked_slices.first().copied())
            .filter(|&slice| payloads.contains_key(&get_relocation_id(slice)))
            .map(ComponentStep::LinkRelocation)
    }

    /// Lists the slices whose messages the next round lacks.
    pub(super) fn list_awaited_slices(&self, payloads: &Payloads) -> Vec<u16> {
        let next_round = self.linked.tasks.range(self.next_round..).next();
        let is_awaited = |source: &&TaskId| {
            next_round
                .is_some_and(|(&round, _)| source.round < round || source.round == RELOCATION_ROUND)
                && !payloads.contains_key(source)
        };
        let sources = self.linked.sources.iter().filter(is_awaited);
        let mut slices: Vec<_> = sources.map(|source| u16::from(source.slice)).collect();
        slices.sort_unstable();
        slices.dedup();
        slices
    }

    pub(super) fn link_relocation(
        &mut self,
        context: &SliceContext,
        source: u8,
        payloads: &Payloads,
    ) -> Result<(), ExecutionError> {
        let id = get_relocation_id(source);
        self.linked.link_relocation(context, id, &payloads[&id])
    }

    /// Loads the base values and verdicts of this slice into its tasks and into the preludes.
    fn load_slice(
        &mut self,
        (layout, lists, verdicts): (&ReadLayout, &[ValueList], &[bool]),
        outgoing: &mut [Option<Vec<u8>>],
    ) -> Option<()> {
        let (linked, values) = (&mut self.linked, layout.collect_values(lists)?);
        for task in linked.tasks.values_mut() {
            task.load_segment(
                self.slice,
                |offset| verdicts[offset],
                |access| Some(values[layout.get_value_index(access) as usize]),
            )?;
        }
        for relocation in &linked.relocations {
            outgoing[usize::from(relocation.destination)] =
                Some(relocation.encode_prelude(verdicts, &values));
        }
        Some(())
    }

    pub(super) fn execute_round(
        &mut self,
        context: &SliceContext,
        round: u8,
        inputs: (&ReadLayout, &[ValueList], &[bool]),
        payloads: &mut Payloads,
        progress: &mut Progress,
    ) -> Result<(), ExecutionError> {
        let mut outgoing = vec![None; context.placements.len()];
        if round == 0 {
            self.load_slice(inputs, &mut outgoing)
                .ok_or(ExecutionError::WrongCount)?;
        }
        let linked = &mut self.linked;
        let imports = collect_imports(linked, payloads, self.slice, round)?;
        let task = linked
            .tasks
            .get_mut(&round)
            .expect("find_step returns the round of a task");
        let previous_count = self.statuses.len();
        task.execute(context, &imports, &mut outgoing, &mut self.statuses)
            .ok_or(ExecutionError::InvalidTransfer(round))?;
        progress.executed_count += self.statuses.len() - previous_count;
        self.next_round = round + 1;
        for (destination, payload) in (0..).zip(outgoing) {
            let Some(payload) = payload.map(Bytes::from) else {
                continue;
            };
            if destination == u16::from(self.slice) {
                let slice = self.slice;
                payloads.insert(TaskId { round, slice }, payload);
            } else {
                progress.messages.push(DependencyMessage {
                    destination,
                    round,
                    payload,
                });
            }
        }
        Ok(())
    }

    pub(super) fn build_output(mut self, context: &SliceContext) -> Vec<Contribution> {
        let tables: Vec<_> = self
            .linked
            .tasks
            .values()
            .map(|task| task.get_table())
            .collect();
        let receipts = build_receipts(&mut self.statuses);
        build_contributions(
            context.partitioning,
            self.slice,
            OutputPart::Whole,
            &tables,
            receipts,
        )
    }
}

fn get_relocation_id(slice: u8) -> TaskId {
    TaskId {
        round: RELOCATION_ROUND,
        slice,
    }
}

/// Returns the transfers to `round` in order of consumer. In the last round, it also loads the
/// preludes.
fn collect_imports<'a>(
    linked: &mut LinkedProgram,
    payloads: &'a Payloads,
    slice: u8,
    round: u8,
) -> Result<Vec<Transfer<'a>>, ExecutionError> {
    let mut imports = Vec::new();
    for (&source, payload) in payloads.range(..TaskId { round, slice: 0 }) {
        let malformed = ExecutionError::MalformedMessage(source);
        let mut rest = &payload[..];
        if source.slice != slice {
            if linked.sources.binary_search(&source).is_err() {
                continue;
            }
            rest = linked
                .consume_prelude(source, round, rest)
                .ok_or(malformed)?;
        }
        while !rest.is_empty() {
            let transfer = Transfer::take(&mut rest).ok_or(malformed)?;
            if transfer.header.round == round {
                imports.push(transfer);
            }
        }
    }
    imports.sort_by_key(|transfer| transfer.header.consumer.get());
    Ok(imports)
}

/// Groups `statuses` into runs of consecutive block indexes.
fn build_receipts(statuses: &mut [(u32, u8)]) -> Vec<(u32, Bytes)> {
    statuses.sort_by_key(|&(index, _)| index);
    let mut bytes: Bytes = statuses.iter().map(|&(_, status)| status).collect();
    statuses
        .chunk_by(|left, right| left.0 + 1 == right.0)
        .map(|run| (run[0].0, bytes.split_to(run.len())))
        .collect()
}
