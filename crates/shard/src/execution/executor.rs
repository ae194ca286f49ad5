//! The life of one slice, from its transactions to its output.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_planner::{ProgramError, RELOCATION_ROUND, TaskId, encode_summary};
use kiroa_protocol::{Contribution, RECEIPT_PARTITION};
use kiroa_types::{KeyList, UpdateListBuilder, ValueList};

use super::{
    SliceContext,
    linking::LinkedProgram,
    payload::Transfer,
    slice::{DeclaredTransactions, ReadLayout},
};

/// Something that a slice awaits. Inputs may arrive in any order.
#[derive(Clone, Debug)]
pub enum ExecutorInput {
    /// The slice's encoded program.
    Program(Bytes),
    /// The base values of the keys in [`Progress::reads`], for every partition.
    Values(Vec<ValueList>),
    /// The verdict of each transaction.
    Verdicts(Vec<bool>),
    /// Another slice's [`DependencyMessage`]. One that the program does not list is ignored.
    Dependency {
        /// The sending slice and the message's round.
        source: TaskId,
        /// The message's payload.
        payload: Bytes,
    },
}

/// All that one round of a slice passes to another slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DependencyMessage {
    /// Index of the receiving slice.
    pub destination: u16,
    /// The producing round, or [`RELOCATION_ROUND`].
    pub round: u8,
    /// The content.
    pub payload: Bytes,
}

/// What one call of [`SliceExecutor::run_steps`] produced.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The summary for the planner, once.
    pub summary: Option<Bytes>,
    /// With the summary, the keys to read from each partition.
    pub reads: Vec<KeyList>,
    /// Messages for other slices.
    pub messages: Vec<DependencyMessage>,
    /// Number of transactions executed.
    pub executed_count: usize,
    /// At the end, one contribution for each partition.
    pub contributions: Vec<Contribution>,
}

/// An input is inconsistent with the slice. The executor is unusable afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    /// The program is malformed.
    #[error(transparent)]
    MalformedProgram(#[from] ProgramError),
    /// The program contradicts itself.
    #[error("the program exports from an absent task, or awaits a relocation without round 0")]
    InconsistentProgram,
    /// The values or verdicts do not match the slice.
    #[error("the number of base values or verdicts differs from the number requested")]
    WrongCount,
    /// A dependency message is malformed.
    #[error("the message of slice {}, round {}, is malformed", .0.slice, .0.round)]
    MalformedMessage(TaskId),
    /// A transfer does not match its consumer.
    #[error("a transfer to round {0} has an oversized value or names no transaction of that round")]
    InvalidTransfer(u8),
}

/// The next unit of work whose inputs are present.
enum Step {
    Declare,
    LinkProgram,
    LinkRelocation(u8),
    ExecuteRound(u8),
    BuildOutput,
}

/// Executes one slice. The owner pushes inputs, and calls [`Self::run_steps`] on a worker thread
/// while [`Self::is_runnable`] holds.
pub struct SliceExecutor {
    context: Arc<SliceContext>,
    slice: u8,
    transactions: Arc<[Bytes]>,
    declared: Option<(Arc<DeclaredTransactions>, ReadLayout)>,
    program: Option<Bytes>,
    values: Option<Vec<ValueList>>,
    verdicts: Option<Vec<bool>>,
    /// Received payloads, and those that this slice addressed to its own later rounds.
    payloads: BTreeMap<TaskId, Bytes>,
    linked: Option<LinkedProgram>,
    /// Every task of a lower round has executed.
    next_round: u8,
    /// Block index and status of each executed transaction.
    statuses: Vec<(u32, u8)>,
    is_finished: bool,
}

impl SliceExecutor {
    /// Creates the executor of `slice`, which must be an index of `context.placements` with as
    /// many transactions as `transactions`.
    pub fn new(context: Arc<SliceContext>, slice: u8, transactions: Arc<[Bytes]>) -> Self {
        Self {
            context,
            slice,
            transactions,
            declared: None,
            program: None,
            values: None,
            verdicts: None,
            payloads: BTreeMap::new(),
            linked: None,
            next_round: 0,
            statuses: Vec::new(),
            is_finished: false,
        }
    }

    /// Stores `input`, unless it repeats an earlier one.
    pub fn push_input(&mut self, input: ExecutorInput) {
        match input {
            ExecutorInput::Program(program) => _ = self.program.get_or_insert(program),
            ExecutorInput::Values(values) => _ = self.values.get_or_insert(values),
            ExecutorInput::Verdicts(verdicts) => _ = self.verdicts.get_or_insert(verdicts),
            ExecutorInput::Dependency { source, payload } => {
                if source.slice != self.slice {
                    self.payloads.entry(source).or_insert(payload);
                }
            }
        }
    }

    /// Returns whether [`Self::run_steps`] has work.
    pub fn is_runnable(&self) -> bool {
        self.find_step().is_some()
    }

    /// Works until there is something to send or an input is missing.
    pub fn run_steps(&mut self) -> Result<Progress, ExecutionError> {
        let mut progress = Progress::default();
        while progress.summary.is_none()
            && progress.messages.is_empty()
            && let Some(step) = self.find_step()
        {
            let result = match step {
                Step::Declare => {
                    self.declare_accesses(&mut progress);
                    Ok(())
                }
                Step::LinkProgram => self.link_program(&mut progress),
                Step::LinkRelocation(source) => self.link_relocation(source),
                Step::ExecuteRound(round) => self.execute_round(round, &mut progress),
                Step::BuildOutput => {
                    progress.contributions = self.build_contributions();
                    self.is_finished = true;
                    Ok(())
                }
            };
            result.inspect_err(|_| self.is_finished = true)?;
        }
        Ok(progress)
    }

    fn find_step(&self) -> Option<Step> {
        if self.is_finished {
            return None;
        }
        if self.declared.is_none() {
            return Some(Step::Declare);
        }
        let Some(linked) = &self.linked else {
            return self.program.as_ref().map(|_| Step::LinkProgram);
        };
        let Some((&round, _)) = linked.tasks.range(self.next_round..).next() else {
            return Some(Step::BuildOutput);
        };
        let is_executable = self.values.is_some()
            && self.verdicts.is_some()
            && (round < linked.last_round || linked.unlinked_slices.is_empty())
            && (linked.sources.iter())
                .take_while(|source| source.round < round)
                .all(|source| self.payloads.contains_key(source));
        if is_executable {
            return Some(Step::ExecuteRound(round));
        }
        (linked.unlinked_slices.iter().copied())
            .find(|&slice| self.payloads.contains_key(&get_relocation_id(slice)))
            .map(Step::LinkRelocation)
    }

    fn declare_accesses(&mut self, progress: &mut Progress) {
        let declared = DeclaredTransactions::new(&self.context, self.transactions.clone());
        let layout;
        (layout, progress.reads) = ReadLayout::new(&declared, self.context.partitioning);
        progress.summary = Some(encode_summary(&declared.sets, &declared.fingerprints));
        self.declared = Some((Arc::new(declared), layout));
    }

    fn link_program(&mut self, progress: &mut Progress) -> Result<(), ExecutionError> {
        let (declared, layout) = self.declared.as_mut().expect(STEP_INVARIANT);
        let program = self.program.as_ref().expect(STEP_INVARIANT);
        let linked = LinkedProgram::new(&self.context, self.slice, declared, layout, program)?;
        let first_transaction = self.context.placements[usize::from(self.slice)].first_transaction;
        progress.messages = (linked.relocations.iter())
            .map(|relocation| relocation.encode_message(declared, first_transaction))
            .collect();
        self.linked = Some(linked);
        Ok(())
    }

    fn link_relocation(&mut self, source: u8) -> Result<(), ExecutionError> {
        let id = get_relocation_id(source);
        let linked = self.linked.as_mut().expect(STEP_INVARIANT);
        linked
            .link_relocation(&self.context, source, &self.payloads[&id])
            .ok_or(ExecutionError::MalformedMessage(id))
    }

    /// Loads the base values and verdicts of this slice into its tasks and into the preludes.
    fn load_slice(&mut self, outgoing: &mut [Option<Vec<u8>>]) -> Option<()> {
        let (lists, verdicts) = (self.values.as_ref()?, self.verdicts.as_ref()?);
        let ((_, layout), linked) = (self.declared.as_ref()?, self.linked.as_mut()?);
        if !(lists.iter().map(ValueList::len)).eq(layout.key_counts.iter().copied())
            || verdicts.len() != self.transactions.len()
        {
            return None;
        }
        let mut values = Vec::with_capacity(layout.count_keys());
        lists.iter().for_each(|list| values.extend(list.iter()));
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

    fn execute_round(&mut self, round: u8, progress: &mut Progress) -> Result<(), ExecutionError> {
        let mut outgoing = vec![None; self.context.placements.len()];
        if round == 0 {
            self.load_slice(&mut outgoing)
                .ok_or(ExecutionError::WrongCount)?;
        }
        let linked = self.linked.as_mut().expect(STEP_INVARIANT);
        let imports = collect_imports(linked, &self.payloads, self.slice, round)?;
        let task = linked.tasks.get_mut(&round).expect(STEP_INVARIANT);
        let previous_count = self.statuses.len();
        task.execute(&self.context, &imports, &mut outgoing, &mut self.statuses)
            .ok_or(ExecutionError::InvalidTransfer(round))?;
        progress.executed_count += self.statuses.len() - previous_count;
        self.next_round = round + 1;
        for (destination, payload) in (0..).zip(outgoing) {
            let Some(payload) = payload.map(Bytes::from) else {
                continue;
            };
            if destination == u16::from(self.slice) {
                let slice = self.slice;
                self.payloads.insert(TaskId { round, slice }, payload);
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

    fn build_contributions(&mut self) -> Vec<Contribution> {
        let tasks = &self.linked.as_ref().expect(STEP_INVARIANT).tasks;
        let partition_count = usize::from(self.context.partitioning.partition_count());
        let cell_count: usize = tasks.values().map(|task| task.count_cells()).sum();
        let mut builders: Vec<_> = (0..partition_count)
            .map(|_| UpdateListBuilder::with_capacity(cell_count / partition_count))
            .collect();
        for task in tasks.values() {
            task.append_updates(&self.context, &mut builders);
        }
        let mut contributions: Vec<_> = (builders.into_iter())
            .map(|builder| Contribution {
                slice: self.slice.into(),
                updates: builder.finish(),
                receipts: Vec::new(),
            })
            .collect();
        contributions[usize::from(RECEIPT_PARTITION)].receipts = build_receipts(&mut self.statuses);
        contributions
    }
}

const STEP_INVARIANT: &str = "find_step checks the inputs of a step";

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
    payloads: &'a BTreeMap<TaskId, Bytes>,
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
