//! Turns a program into tasks. This needs neither state nor verdicts, so it is off the serial path.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_planner::{Program, RELOCATION_ROUND, TaskId, attach_key_digest, split_key_digest};
use kiroa_types::AccessMode;
use zerocopy::little_endian::U32;

use super::{
    DependencyMessage, ExecutionError, SliceContext,
    key_digests::digest_transactions,
    key_table::KeyTable,
    payload::{append_value, decode_relocation, encode_relocation, take_value},
    slice::{DeclaredTransactions, ReadLayout},
    task::Task,
};

/// Bound on the cells that are reserved on an estimate.
const MAX_RESERVED_CELLS: usize = 1 << 20;

/// Transactions of this slice that another slice executes.
pub(super) struct Relocation {
    pub(super) destination: u8,
    /// Indexes within this slice.
    offsets: Vec<u32>,
    /// The base values of the prelude.
    value_indexes: Vec<u32>,
}

impl Relocation {
    /// `marks` holds, for each base value, the latest destination that listed it.
    fn new(
        destination: u8,
        offsets: Vec<u32>,
        declared: &DeclaredTransactions,
        layout: &ReadLayout,
        marks: &mut [Option<u8>],
    ) -> Self {
        let value_indexes = offsets
            .iter()
            .flat_map(|&offset| declared.sets.get_range(offset as usize))
            .filter(|&access| declared.sets.accesses[access].mode != AccessMode::Credit)
            .map(|access| layout.get_value_index(access))
            .filter(|&index| marks[index as usize].replace(destination) != Some(destination))
            .collect();
        Self {
            destination,
            offsets,
            value_indexes,
        }
    }

    /// Returns the message that carries the transactions.
    pub(super) fn encode_message(
        &self,
        declared: &DeclaredTransactions,
        first_transaction: u32,
        has_key_digest: bool,
    ) -> DependencyMessage {
        let offsets = self.offsets.iter().map(|&offset| offset as usize);
        let digest = has_key_digest.then(|| digest_transactions(declared, offsets));
        let (indexes, transactions): (Vec<_>, Vec<_>) = (self.offsets.iter())
            .map(|&offset| {
                let index = U32::new(first_transaction + offset);
                (index, &declared.transactions[offset as usize][..])
            })
            .unzip();
        DependencyMessage {
            destination: self.destination.into(),
            round: RELOCATION_ROUND,
            payload: attach_key_digest(digest, encode_relocation(&indexes, &transactions)),
        }
    }

    /// Encodes the transactions' verdicts and base values.
    pub(super) fn encode_prelude(&self, verdicts: &[bool], values: &[&[u8]]) -> Vec<u8> {
        let mut payload = Vec::with_capacity(self.offsets.len() + 9 * self.value_indexes.len());
        payload.extend([0; 4]);
        let offsets = self.offsets.iter();
        payload.extend(offsets.map(|&offset| u8::from(verdicts[offset as usize])));
        for &index in &self.value_indexes {
            append_value(&mut payload, values[index as usize]);
        }
        let length = payload.len() as u32 - 4;
        payload[..4].copy_from_slice(&length.to_le_bytes());
        payload
    }
}

/// A slice's program, bound to its transactions.
pub(super) struct LinkedProgram {
    pub(super) last_round: u8,
    /// Keyed by round. Round 0 always exists, because it sends the preludes.
    pub(super) tasks: BTreeMap<u8, Task>,
    pub(super) relocations: Vec<Relocation>,
    /// The tasks whose messages are awaited, in increasing order, without relocations.
    pub(super) sources: Vec<TaskId>,
    /// The slices that relocate transactions here.
    relocating_slices: Vec<u8>,
    /// Those of `relocating_slices` whose transactions are not linked yet.
    pub(super) unlinked_slices: Vec<u8>,
}

impl LinkedProgram {
    pub(super) fn new(
        context: &SliceContext,
        slice: u8,
        declared: &Arc<DeclaredTransactions>,
        layout: &ReadLayout,
        program: &[u8],
    ) -> Result<Self, ExecutionError> {
        let count = declared.transactions.len();
        let program = Program::parse(program, slice, context.placements.len(), count)?;
        let (relocated, sources): (Vec<TaskId>, Vec<TaskId>) =
            (program.sources.iter()).partition(|source| source.round == RELOCATION_ROUND);
        let has_prelude = |source: &TaskId| {
            sources.contains(&TaskId {
                round: 0,
                ..*source
            })
        };
        if !relocated.iter().all(has_prelude) {
            return Err(ExecutionError::InconsistentProgram);
        }
        let relocating_slices: Vec<_> = relocated.iter().map(|source| source.slice).collect();
        let mut linked = Self {
            last_round: program.last_round,
            tasks: BTreeMap::new(),
            relocations: Vec::new(),
            sources,
            unlinked_slices: relocating_slices.clone(),
            relocating_slices,
        };
        let first_transaction = context.placements[usize::from(slice)].first_transaction;
        let mut marks = vec![None; layout.count_keys()];
        for (id, offsets) in group_offsets(&program, slice, count) {
            if id.slice == slice {
                let accesses = declared.fingerprints.len() * offsets.len() / count.max(1);
                // Round 0 usually has most of the slice, whose accesses have key indexes already.
                let slice_keys = (id.round == 0)
                    .then(|| KeyTable::from_keys(&layout.keys, &context.fingerprinter));
                let known_cells = slice_keys.is_some().then_some(&layout.key_indexes[..]);
                let mut task =
                    Task::new(slice_keys.unwrap_or_else(|| KeyTable::with_capacity(accesses)));
                let members = offsets
                    .iter()
                    .map(|&offset| (offset, first_transaction + offset));
                task.link_segment(slice, declared.clone(), members.collect(), known_cells);
                linked.tasks.insert(id.round, task);
            } else {
                let relocation = Relocation::new(id.slice, offsets, declared, layout, &mut marks);
                linked.relocations.push(relocation);
            }
        }
        if !relocated.is_empty() {
            (linked.tasks.entry(program.last_round))
                .or_insert_with(|| Task::new(KeyTable::with_capacity(0)));
        }
        for export in program.exports {
            let task = linked.tasks.get_mut(&export.round);
            let task = task.ok_or(ExecutionError::InconsistentProgram)?;
            task.exports.push(*export);
        }
        Ok(linked)
    }

    /// Adds the transactions that the task `id` relocated here to the last round.
    pub(super) fn link_relocation(
        &mut self,
        context: &SliceContext,
        id: TaskId,
        payload: &Bytes,
    ) -> Result<(), ExecutionError> {
        let (source, malformed) = (id.slice, ExecutionError::MalformedMessage(id));
        let (digest, payload) = split_key_digest(payload);
        let placement = context.placements[usize::from(source)];
        let first = placement.first_transaction;
        let (indexes, transactions) =
            decode_relocation(&payload, first..first + placement.transaction_count)
                .ok_or(malformed)?;
        let declared = Arc::new(DeclaredTransactions::new(context, transactions.into()));
        // The prelude lists values in the order of the sender's declarations (P2).
        if digest.is_some_and(|digest| digest != digest_transactions(&declared, 0..indexes.len())) {
            return Err(ExecutionError::OtherKeys(source));
        }
        let task = self.tasks.get_mut(&self.last_round).ok_or(malformed)?;
        if self.unlinked_slices.len() == self.relocating_slices.len() {
            // Sizing the table for relocations like this one avoids rehashing it as it grows.
            let estimate = declared.fingerprints.len() * self.relocating_slices.len() * 2 / 3;
            task.reserve_cells(estimate.min(MAX_RESERVED_CELLS));
        }
        task.link_segment(source, declared, (0..).zip(indexes).collect(), None);
        self.unlinked_slices.retain(|&slice| slice != source);
        Ok(())
    }

    /// Returns `payload` without its prelude, if it has one. The prelude is loaded if `round`,
    /// which is about to execute, is the last.
    pub(super) fn consume_prelude<'a>(
        &mut self,
        source: TaskId,
        round: u8,
        payload: &'a [u8],
    ) -> Option<&'a [u8]> {
        if source.round != 0 || !self.relocating_slices.contains(&source.slice) {
            return Some(payload);
        }
        let (length, rest) = payload.split_first_chunk()?;
        let (prelude, transfers) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        if round == self.last_round {
            let task = self.tasks.get_mut(&round)?;
            let (verdicts, mut values) =
                prelude.split_at_checked(task.count_members(source.slice)?)?;
            task.load_segment(
                source.slice,
                |member| verdicts[member] != 0,
                |_| take_value(&mut values),
            )?;
            return values.is_empty().then_some(transfers);
        }
        Some(transfers)
    }
}

/// Returns the offsets of the slice's `count` transactions, grouped by executing task.
fn group_offsets(program: &Program<'_>, slice: u8, count: usize) -> BTreeMap<TaskId, Vec<u32>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    let mut undeferred = Vec::with_capacity(count - program.deferrals.len());
    let mut next_offset = 0;
    for deferral in program.deferrals {
        let offset = deferral.offset.get();
        undeferred.extend(next_offset..offset);
        groups.entry(deferral.task).or_default().push(offset);
        next_offset = offset + 1;
    }
    undeferred.extend(next_offset..count as u32);
    groups.insert(TaskId { round: 0, slice }, undeferred);
    groups
}
