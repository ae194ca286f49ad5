//! The life of one slice, from its transactions to its output.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{
    ChainProgram, KeyDigest, ProgramError, SliceClasses, TaskId, attach_key_digest,
    encode_oversized_summary, encode_summary, split_key_digest,
};
use kiroa_protocol::{Contribution, OutputPart, SliceProgress};
use kiroa_types::{Key, KeyList, RuntimePanic, ValueList, limits::MAX_BLOCK_ACCESSES};

use super::{
    ChangedKeys, FULL_REQUEST_ROUND, RequestTemplate, SERIAL_SLICE, SHORT_REQUEST_ROUND,
    SliceContext, UnorderedClasses, UnorderedDeclaration,
    chain_slice::ChainSlice,
    component_slice::{ComponentSlice, ComponentStep, Payloads},
    declaration::Declaration,
    key_digests::digest_slice,
    output::build_contributions,
    prefetched::PrefetchedValues,
    records::Records,
    slice::{DeclaredTransactions, ReadLayout},
};

/// Something that a slice awaits. Inputs may arrive in any order.
#[derive(Clone, Debug)]
pub enum ExecutorInput {
    /// The slice's encoded program.
    Program(Bytes),
    /// The values of the keys in [`Progress::reads`] at the block's read version, for every
    /// partition. Outside a chain that version must be the base.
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
    /// The reply of the [`SerialExecutor`](super::SerialExecutor).
    SerialReply(Bytes),
}

/// All that one round of a slice passes to another slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DependencyMessage {
    /// Index of the receiving slice, or [`SERIAL_SLICE`].
    pub destination: u16,
    /// The producing round, or [`RELOCATION_ROUND`](kiroa_planner::RELOCATION_ROUND).
    pub round: u8,
    /// The content.
    pub payload: Bytes,
}

/// What one call of [`SliceExecutor::run_steps`] produced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The summary for the planner, once.
    pub summary: Option<Bytes>,
    /// With the summary, the keys to read from each partition.
    pub reads: Vec<KeyList>,
    /// Messages for other slices.
    pub messages: Vec<DependencyMessage>,
    /// Number of transactions executed.
    pub executed_count: usize,
    /// One contribution for each partition: at the end, and for a large slice also after its request.
    pub contributions: Vec<Contribution>,
}

/// An input is inconsistent with the slice. The executor is unusable afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    /// The program is malformed.
    #[error(transparent)]
    MalformedProgram(#[from] ProgramError),
    /// A program or a relocation comes from a host that declares other keys.
    #[error("another host declares other keys for the transactions of slice {0}")]
    OtherKeys(u8),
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
    /// The program contradicts P2.
    #[error("the program lets a transaction observe a stale value without the later changes")]
    StaleValue,
    /// The runtime has panicked.
    #[error(transparent)]
    RuntimePanic(#[from] RuntimePanic),
    /// The runtime cannot take part in a chain.
    #[error("the block is planned as part of a chain, but the runtime has no compact form")]
    NoCompactForm,
    /// A request to the serial executor is malformed.
    #[error("the request of slice {0} to the serial executor is malformed")]
    MalformedRequest(u16),
    /// The serial executor's reply is malformed.
    #[error("the reply of the serial executor is malformed")]
    MalformedReply,
    /// A block does not follow the serial executor's last block.
    #[error(
        "block {height} with read height {read_height} does not continue the chain within its limits"
    )]
    BrokenChain {
        /// The block's height.
        height: u64,
        /// The height at which its slices prefetched.
        read_height: u64,
    },
}

/// How far a slice has come.
enum Phase {
    Created(Option<Arc<UnorderedDeclaration>>),
    /// The summary is sent. Only a slice of a chain has classes.
    Declared(Option<SliceClasses>),
    Components(ComponentSlice),
    /// Linked to a chain program.
    ChainLinked(ChainSlice),
    /// The request is sent, and the slice may have enough settled changes for an early output.
    ChainRequested(ChainSlice, Vec<Key>),
    /// Only `part` of the output remains.
    ChainAwaitingReply {
        chain: ChainSlice,
        keys: Vec<Key>,
        needs_reply: bool,
        part: OutputPart,
    },
    /// The output is sent, or an input was invalid.
    Finished,
}

/// Executes one slice. The owner pushes inputs, and calls [`Self::run_steps`] on a worker thread
/// while [`Self::is_runnable`] holds. All that it produces is a function of its inputs, whatever
/// their order.
pub struct SliceExecutor {
    context: Arc<SliceContext>,
    slice: u8,
    transactions: Arc<[Bytes]>,
    declared: Option<(Arc<DeclaredTransactions>, ReadLayout)>,
    /// That of the summary.
    key_digest: Option<KeyDigest>,
    program: Option<Bytes>,
    values: Option<Vec<ValueList>>,
    verdicts: Option<Vec<bool>>,
    /// In a chain, from the verdicts until the request.
    records: Option<Records>,
    /// Present if the request is short.
    template: Option<Arc<RequestTemplate>>,
    payloads: Payloads,
    serial_reply: Option<Bytes>,
    phase: Phase,
}

const STEP_INVARIANT: &str = "is_runnable checks the inputs of a step";

impl SliceExecutor {
    /// Creates the executor of `slice`, which must be an index of `context.placements` with as
    /// many transactions as `transactions`.
    pub fn new(context: Arc<SliceContext>, slice: u8, transactions: Arc<[Bytes]>) -> Self {
        Self {
            context,
            slice,
            transactions,
            declared: None,
            key_digest: None,
            program: None,
            values: None,
            verdicts: None,
            records: None,
            template: None,
            payloads: Payloads::new(),
            serial_reply: None,
            phase: Phase::Created(None),
        }
    }

    /// Lets a new executor start from the `declaration` of its transactions. That changes no result.
    #[must_use]
    pub fn with_declaration(self, declaration: Option<Arc<UnorderedDeclaration>>) -> Self {
        assert!(matches!(self.phase, Phase::Created(_)));
        Self {
            phase: Phase::Created(declaration),
            ..self
        }
    }

    /// Lets a new executor send a short request, given the `template` of its declaration. That
    /// changes neither the reply nor the output.
    #[must_use]
    pub fn with_template(self, template: Option<Arc<RequestTemplate>>) -> Self {
        assert!(matches!(self.phase, Phase::Created(_)));
        // Identities of another seed would name other cells than those of the other slices (P2).
        let template = template.filter(|it| it.fingerprinter == self.context.fingerprinter);
        Self { template, ..self }
    }

    /// Gives a new executor of a chain the `records` that it would derive from its verdicts.
    #[must_use]
    pub(crate) fn with_records(self, records: Option<Records>) -> Self {
        assert!(matches!(self.phase, Phase::Created(_)));
        let records = records.filter(|_| self.context.is_chained);
        Self { records, ..self }
    }

    /// Replaces the first step of a new executor whose summary the coordinator has, given the
    /// `classes` of its declaration. That needs no job. Returns [`Progress::reads`], or `None` if the
    /// executor must take that step after all.
    pub fn skip_summary(&mut self, classes: UnorderedClasses) -> Option<Vec<KeyList>> {
        let Phase::Created(unordered) = &mut self.phase else {
            panic!("only a new executor skips its summary");
        };
        let bound = Arc::try_unwrap(unordered.take()?).and_then(|declaration| {
            (declaration.bind_with_classes(classes, &self.context, self.transactions.clone()))
                .map_err(Arc::from)
        });
        let ((declared, layout, reads), classes, key_digest) = bound
            .map_err(|declaration| *unordered = Some(declaration))
            .ok()?;
        (self.declared, self.key_digest) = (Some((Arc::new(declared), layout)), Some(key_digest));
        self.phase = Phase::Declared(Some(classes));
        Some(reads)
    }

    /// Stores `input`, unless it repeats an earlier one.
    pub fn push_input(&mut self, input: ExecutorInput) {
        match input {
            ExecutorInput::Program(program) => _ = self.program.get_or_insert(program),
            ExecutorInput::Values(values) => _ = self.values.get_or_insert(values),
            ExecutorInput::Verdicts(verdicts) => _ = self.verdicts.get_or_insert(verdicts),
            ExecutorInput::SerialReply(reply) => _ = self.serial_reply.get_or_insert(reply),
            ExecutorInput::Dependency { source, payload } => {
                if source.slice != self.slice {
                    self.payloads.entry(source).or_insert(payload);
                }
            }
        }
    }

    /// Returns whether [`Self::run_steps`] has work.
    pub fn is_runnable(&self) -> bool {
        self.can_derive_records() || self.can_advance_phase()
    }

    /// Returns whether the next step of a runnable executor builds an output that precedes the serial
    /// executor's reply, or needs none.
    pub(crate) fn has_output_before_reply(&self) -> bool {
        matches!(
            self.phase,
            Phase::ChainRequested(..) | Phase::ChainAwaitingReply { .. }
        ) && self.serial_reply.is_none()
    }

    fn can_derive_records(&self) -> bool {
        matches!(self.phase, Phase::Declared(Some(_)) | Phase::ChainLinked(_))
            && self.verdicts.is_some()
            && self.records.is_none()
    }

    fn can_advance_phase(&self) -> bool {
        match &self.phase {
            Phase::Created(_) | Phase::ChainRequested(..) => true,
            Phase::Declared(_) => self.program.is_some(),
            Phase::Components(slice) => slice
                .find_step(self.is_loadable(), &self.payloads)
                .is_some(),
            Phase::ChainLinked(_) => self.is_loadable(),
            Phase::ChainAwaitingReply { needs_reply, .. } => {
                !needs_reply || self.serial_reply.is_some()
            }
            Phase::Finished => false,
        }
    }

    /// Returns what an executor that is not runnable lacks.
    pub(crate) fn describe_progress(&self) -> SliceProgress {
        match &self.phase {
            Phase::Finished => SliceProgress::Finished,
            Phase::Created(_) | Phase::Declared(_) => SliceProgress::AwaitingProgram,
            Phase::ChainLinked(_) => SliceProgress::AwaitingValues,
            Phase::Components(_) if self.values.is_none() => SliceProgress::AwaitingValues,
            Phase::Components(slice) => {
                SliceProgress::AwaitingSlices(slice.list_awaited_slices(&self.payloads))
            }
            Phase::ChainRequested(..) | Phase::ChainAwaitingReply { .. } => {
                SliceProgress::AwaitingSlices(vec![SERIAL_SLICE])
            }
        }
    }

    /// Works until there is something to send or an input is missing.
    pub fn run_steps(&mut self) -> Result<Progress, ExecutionError> {
        let mut progress = Progress::default();
        while progress.summary.is_none()
            && progress.messages.is_empty()
            && progress.contributions.is_empty()
            && self.is_runnable()
        {
            if self.can_derive_records() {
                let verdicts = check_verdicts(&self.verdicts, &self.transactions)?;
                let (runtime, block) = (&*self.context.runtime, &self.context.block);
                self.records = Some(Records::new(runtime, block, &self.transactions, verdicts)?);
                continue;
            }
            self.phase = match std::mem::replace(&mut self.phase, Phase::Finished) {
                Phase::Created(unordered) => self.summarize_accesses(unordered, &mut progress),
                Phase::Declared(classes) => self.link_program(classes, &mut progress)?,
                Phase::Components(slice) => self.run_component_step(slice, &mut progress)?,
                Phase::ChainLinked(chain) => self.send_request(chain, &mut progress)?,
                Phase::ChainRequested(chain, keys) => {
                    self.send_early_output(chain, keys, &mut progress)
                }
                Phase::ChainAwaitingReply {
                    chain,
                    keys,
                    needs_reply,
                    part,
                } => {
                    progress.contributions =
                        self.build_chain_output(chain, &keys, needs_reply, part)?;
                    Phase::Finished
                }
                Phase::Finished => Phase::Finished,
            };
        }
        if matches!(self.phase, Phase::Finished) {
            // The attempt stays live until it commits, and the state machine would free this then.
            (self.declared, self.values, self.serial_reply) = (None, None, None);
        }
        Ok(progress)
    }

    /// Returns the keys that the slice may change in each partition, once it has sent its summary.
    pub(crate) fn list_changed_keys(&self) -> Vec<ChangedKeys> {
        self.declared.as_ref().map_or_else(Vec::new, |(_, layout)| {
            ChangedKeys::list_partitions(layout, self.context.partitioning)
        })
    }

    fn is_loadable(&self) -> bool {
        self.values.is_some() && self.verdicts.is_some()
    }

    /// Returns `None` if the slice alone exceeds the accesses of a block.
    fn declare_accesses(&self) -> Option<Declaration> {
        let declared = DeclaredTransactions::new(&self.context, self.transactions.clone());
        if declared.sets.accesses.len() > MAX_BLOCK_ACCESSES {
            return None;
        }
        let (layout, reads) = ReadLayout::new(
            &declared.sets,
            &declared.fingerprints,
            self.context.partitioning,
        );
        Some((declared, layout, reads))
    }

    fn summarize_accesses(
        &mut self,
        unordered: Option<Arc<UnorderedDeclaration>>,
        progress: &mut Progress,
    ) -> Phase {
        let context = &self.context;
        let bound = (unordered.map(Arc::unwrap_or_clone))
            .and_then(|it| it.bind_to_block(context, self.transactions.clone()));
        // A template has the key indexes of the declaration.
        self.template.take_if(|_| bound.is_none());
        let Some((declared, layout, reads)) = bound.or_else(|| self.declare_accesses()) else {
            progress.summary = Some(encode_oversized_summary());
            return Phase::Finished;
        };
        let classes = context
            .is_chained
            .then(|| layout.classify_keys(&context.fingerprinter));
        progress.reads = reads;
        let summary = match &classes {
            Some(classes) => classes.encode_summary(),
            None => encode_summary(&declared.sets, &declared.fingerprints),
        };
        self.key_digest = (context.has_key_digests).then(|| digest_slice(&declared.sets, &layout));
        progress.summary = Some(attach_key_digest(self.key_digest, summary));
        self.declared = Some((Arc::new(declared), layout));
        Phase::Declared(classes)
    }

    fn link_program(
        &self,
        classes: Option<SliceClasses>,
        progress: &mut Progress,
    ) -> Result<Phase, ExecutionError> {
        let (declared, layout) = self.declared.as_ref().expect(STEP_INVARIANT);
        let (context, program) = (&self.context, self.program.as_ref().expect(STEP_INVARIANT));
        // The plan may come from another host's summary, and refers to keys by position (P2).
        let (digest, program) = split_key_digest(program);
        let get_own_digest =
            || (self.key_digest).unwrap_or_else(|| digest_slice(&declared.sets, layout));
        if digest.is_some_and(|digest| digest != get_own_digest()) {
            return Err(ExecutionError::OtherKeys(self.slice));
        }
        if let Some(classes) = classes {
            let program = ChainProgram::parse(&program, &classes)?;
            return ChainSlice::new(declared, layout, program).map(Phase::ChainLinked);
        }
        if context.read_height.checked_add(1) != Some(context.block.height) {
            return Err(ExecutionError::StaleValue);
        }
        let program = (&program[..], digest.is_some());
        ComponentSlice::new(context, self.slice, (declared, layout), program, progress)
            .map(Phase::Components)
    }

    fn run_component_step(
        &mut self,
        mut slice: ComponentSlice,
        progress: &mut Progress,
    ) -> Result<Phase, ExecutionError> {
        let (context, (_, layout)) = (&self.context, self.declared.as_ref().expect(STEP_INVARIANT));
        match slice
            .find_step(self.is_loadable(), &self.payloads)
            .expect(STEP_INVARIANT)
        {
            ComponentStep::LinkRelocation(source) => {
                slice.link_relocation(context, source, &self.payloads)?
            }
            ComponentStep::ExecuteRound(round) => {
                let lists = self.values.as_deref().expect(STEP_INVARIANT);
                let verdicts = check_verdicts(&self.verdicts, &self.transactions)?;
                slice.execute_round(
                    context,
                    round,
                    (layout, lists, verdicts),
                    &mut self.payloads,
                    progress,
                )?;
            }
            ComponentStep::BuildOutput => {
                progress.contributions = slice.build_output(context);
                return Ok(Phase::Finished);
            }
        }
        Ok(Phase::Components(slice))
    }

    fn send_request(
        &mut self,
        mut chain: ChainSlice,
        progress: &mut Progress,
    ) -> Result<Phase, ExecutionError> {
        let (declared, layout) = self.declared.take().expect(STEP_INVARIANT);
        let lists = self.values.take().expect(STEP_INVARIANT);
        let values = PrefetchedValues::new(&layout, &lists).ok_or(ExecutionError::WrongCount)?;
        let records = self.records.take().expect(STEP_INVARIANT);
        let sources = (&records, self.template.as_deref());
        let payload =
            chain.execute_independent(&self.context, (&declared, &layout), &values, sources)?;
        progress.messages.push(DependencyMessage {
            destination: SERIAL_SLICE,
            round: match self.template {
                Some(_) => SHORT_REQUEST_ROUND,
                None => FULL_REQUEST_ROUND,
            },
            payload,
        });
        progress.executed_count += self.transactions.len() - chain.count_dependent();
        let (needs_reply, keys) = (chain.needs_reply(), layout.keys);
        if needs_reply && keys.len() >= self.count_min_early_updates() {
            return Ok(Phase::ChainRequested(chain, keys));
        }
        Ok(Phase::ChainAwaitingReply {
            chain,
            keys,
            needs_reply,
            part: OutputPart::Whole,
        })
    }

    fn count_min_early_updates(&self) -> usize {
        let partition_count = self.context.partitioning.partition_count().into();
        usize::saturating_mul(self.context.min_early_update_count, partition_count)
    }

    /// It does so even if the reply has arrived, so that all hosts of the slice send the same parts.
    fn send_early_output(
        &self,
        mut chain: ChainSlice,
        keys: Vec<Key>,
        progress: &mut Progress,
    ) -> Phase {
        let mut part = OutputPart::Whole;
        if let Some(cells) = chain.take_settled_changes(self.count_min_early_updates()) {
            let (partitioning, tables) = (self.context.partitioning, [(&keys[..], &cells)]);
            progress.contributions = build_contributions(
                partitioning,
                self.slice,
                OutputPart::Early,
                &tables,
                Vec::new(),
            );
            part = OutputPart::Remainder;
        }
        Phase::ChainAwaitingReply {
            chain,
            keys,
            needs_reply: true,
            part,
        }
    }

    fn build_chain_output(
        &self,
        mut chain: ChainSlice,
        keys: &[Key],
        needs_reply: bool,
        part: OutputPart,
    ) -> Result<Vec<Contribution>, ExecutionError> {
        if let Some(reply) = self.serial_reply.as_ref().filter(|_| needs_reply) {
            chain
                .apply_reply(reply)
                .ok_or(ExecutionError::MalformedReply)?;
        }
        let (cells, statuses) = chain.into_results();
        let first_transaction = self.context.placements[usize::from(self.slice)].first_transaction;
        let receipts = (!statuses.is_empty()).then(|| (first_transaction, statuses.into()));
        let tables = [(keys, &cells)];
        Ok(build_contributions(
            self.context.partitioning,
            self.slice,
            part,
            &tables,
            Vec::from_iter(receipts),
        ))
    }
}

/// Returns `verdicts` if there is one for each of `transactions`.
fn check_verdicts<'a>(
    verdicts: &'a Option<Vec<bool>>,
    transactions: &[Bytes],
) -> Result<&'a [bool], ExecutionError> {
    (verdicts
        .as_deref()
        .filter(|verdicts| verdicts.len() == transactions.len()))
    .ok_or(ExecutionError::WrongCount)
}
