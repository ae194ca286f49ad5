//! Plans and executes a block on one thread, without the state machine.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use kiroa_planner::{Fingerprinter, KeyDigest, TaskId, attach_key_digest, split_key_digest};
use kiroa_protocol::{Contribution, SlicePlacement};
use kiroa_reference::Reference;
use kiroa_shard::{
    DependencyMessage, ExecutionError, ExecutorInput, ParsedTemplate, Progress, RequestTemplate,
    SERIAL_SLICE, SerialExecutor, SliceContext, SliceExecutor, UnorderedDeclaration,
};
use kiroa_types::{
    AccessSets, Block, BlockContext, Hash, Key, KeyList, Partitioning, Runtime, Update, Value,
    ValueList, ValueListBuilder,
};

/// Cuts `transaction_count` transactions into equal slices, one for each shard.
pub(crate) fn cut_slices(transaction_count: usize, slice_count: usize) -> Vec<SlicePlacement> {
    let get_start = |slice: usize| (transaction_count * slice / slice_count) as u32;
    let create_placement = |slice| SlicePlacement {
        shard: slice as u16,
        first_transaction: get_start(slice),
        transaction_count: get_start(slice + 1) - get_start(slice),
        run_digest: kiroa_types::Hash::ZERO,
        is_whole_batch: false,
    };
    (0..slice_count).map(create_placement).collect()
}

pub(crate) fn get_range(placement: &SlicePlacement) -> Range<usize> {
    let first = placement.first_transaction as usize;
    first..first + placement.transaction_count as usize
}

pub(crate) fn read_values(reference: &Reference, keys: &KeyList) -> ValueList {
    let mut values = ValueListBuilder::default();
    for key in keys.as_keys() {
        values.push(&reference.get_value(key));
    }
    values.finish()
}

/// The executors of one block and their undelivered inputs.
pub(crate) struct Pipeline {
    pub(crate) executors: Vec<SliceExecutor>,
    pub(crate) summaries: Vec<Bytes>,
    pub(crate) key_digests: Vec<Option<KeyDigest>>,
    /// The request of each slice to the serial executor.
    pub(crate) requests: Vec<Bytes>,
    /// The template of each slice whose request is short.
    pub(crate) templates: Vec<Option<Arc<ParsedTemplate>>>,
    pub(crate) context: Arc<SliceContext>,
    /// Each input with its slice.
    pub(crate) inputs: Vec<(usize, ExecutorInput)>,
    pub(crate) contributions: Vec<Contribution>,
}

impl Pipeline {
    /// Creates the executors. Each has its verdicts as an undelivered input.
    pub(crate) fn new(
        runtime: Arc<dyn Runtime>,
        block: &Block,
        slice_count: usize,
        fingerprint_bits: u32,
        is_chained: bool,
    ) -> Self {
        let verdicts = runtime.verify_transactions(&Vec::from_iter(block.iter_transactions()));
        let layout = (slice_count, fingerprint_bits, is_chained);
        Self::with_verdicts(runtime, block, layout, &verdicts)
    }

    /// Like [`Self::new`], given the `verdicts` of the block.
    pub(crate) fn with_verdicts(
        runtime: Arc<dyn Runtime>,
        block: &Block,
        (slice_count, fingerprint_bits, is_chained): (usize, u32, bool),
        verdicts: &[bool],
    ) -> Self {
        let context = Arc::new(SliceContext {
            // Some slices of the random tests are above this, and others below.
            min_early_update_count: 1,
            runtime,
            block: *block.context(),
            read_height: block.context().height - 1,
            is_chained,
            has_key_digests: true,
            fingerprinter: Fingerprinter::new(&Hash::ZERO).truncate_bits(fingerprint_bits),
            partitioning: Partitioning::new(4).unwrap(),
            placements: cut_slices(block.transaction_count(), slice_count),
        });
        let (mut executors, mut inputs) = (Vec::new(), Vec::new());
        for (slice, placement) in context.placements.iter().enumerate() {
            let encoded = block.slice_transactions(get_range(placement));
            let verdicts = verdicts[get_range(placement)].to_vec();
            inputs.push((slice, ExecutorInput::Verdicts(verdicts)));
            let transactions = encoded.iter_shared().collect();
            executors.push(SliceExecutor::new(
                context.clone(),
                slice as u8,
                transactions,
            ));
        }
        Self {
            executors,
            summaries: vec![Bytes::new(); slice_count],
            key_digests: vec![None; slice_count],
            requests: vec![Bytes::new(); slice_count],
            templates: vec![None; slice_count],
            context,
            inputs,
            contributions: Vec::new(),
        }
    }

    /// Lets the new executor of `slice` of `block` start as that of a preloaded batch, with a template
    /// for `template_height` if there is one.
    pub(crate) fn preload_slice(
        &mut self,
        block: &Block,
        slice: usize,
        template_height: Option<u64>,
    ) {
        let context = &self.context;
        let encoded = block.slice_transactions(get_range(&context.placements[slice]));
        let transactions: Arc<[Bytes]> = encoded.iter_shared().collect();
        let (runtime, fingerprinter) = (&*context.runtime, context.fingerprinter);
        let declaration =
            UnorderedDeclaration::new(runtime, &transactions, &fingerprinter, context.partitioning)
                .unwrap();
        let template = template_height.map(|height| {
            let batch = (&transactions[..], &declaration);
            Arc::new(RequestTemplate::new(runtime, batch, fingerprinter, height).unwrap())
        });
        self.templates[slice] =
            (template.as_ref()).map(|it| Arc::new(ParsedTemplate::parse(it.as_bytes()).unwrap()));
        self.executors[slice] = SliceExecutor::new(context.clone(), slice as u8, transactions)
            .with_declaration(Some(Arc::new(declaration)))
            .with_template(template);
    }

    /// Records what `slice` produced, and answers its reads from `reference`.
    pub(crate) fn route_progress(
        &mut self,
        slice: usize,
        progress: Progress,
        reference: &Reference,
    ) {
        if let Some(summary) = progress.summary {
            (self.key_digests[slice], self.summaries[slice]) = split_key_digest(&summary);
            let values = progress
                .reads
                .iter()
                .map(|keys| read_values(reference, keys));
            self.inputs
                .push((slice, ExecutorInput::Values(values.collect())));
        }
        for message in progress.messages {
            match message.destination {
                SERIAL_SLICE => {
                    self.templates[slice].take_if(|_| message.round == 0);
                    self.requests[slice] = message.payload;
                }
                _ => self.inputs.push(convert_message(slice, message)),
            }
        }
        self.contributions.extend(progress.contributions);
    }

    /// Adds the serial executor's `replies` to the undelivered inputs.
    pub(crate) fn push_replies(&mut self, replies: Vec<(u16, Bytes)>) {
        let convert_reply =
            |(slice, reply)| (usize::from(slice), ExecutorInput::SerialReply(reply));
        self.inputs.extend(replies.into_iter().map(convert_reply));
    }

    /// Adds `programs` to the undelivered inputs.
    pub(crate) fn push_programs(&mut self, programs: &[Bytes]) {
        let inputs = (self.key_digests.iter().zip(programs))
            .map(|(&digest, it)| ExecutorInput::Program(attach_key_digest(digest, it.clone())));
        self.inputs.extend(inputs.enumerate());
    }
}

/// Adds the `requests` of `block` in the order of `slices`, and returns the replies.
pub(crate) fn execute_requests(
    executor: &mut SerialExecutor,
    runtime: &dyn Runtime,
    block: &BlockContext,
    read_height: u64,
    (requests, templates): (&[Bytes], &[Option<Arc<ParsedTemplate>>]),
    slices: impl IntoIterator<Item = usize>,
) -> Result<Vec<(u16, Bytes)>, ExecutionError> {
    executor.begin_block(block, read_height, requests.len() as u16)?;
    let mut replies = Vec::new();
    for slice in slices {
        assert!(replies.is_empty(), "a reply preceded slice {slice}");
        let template = templates.get(slice).and_then(Option::as_ref);
        replies = executor.add_request(runtime, slice as u16, &requests[slice], template)?;
    }
    Ok(replies)
}

/// Returns the destination slice and the input for a `message` of `slice`.
pub(crate) fn convert_message(slice: usize, message: DependencyMessage) -> (usize, ExecutorInput) {
    let source = TaskId {
        round: message.round,
        slice: slice as u8,
    };
    let payload = message.payload;
    (
        message.destination.into(),
        ExecutorInput::Dependency { source, payload },
    )
}

/// Executes `block` on `reference`, and checks that `contributions` give the same receipts and the
/// same value for every declared key, with each receipt once and at most one `Set` for a key.
pub(crate) fn check_contributions(
    runtime: &dyn Runtime,
    reference: &mut Reference,
    block: &Block,
    contributions: &[Contribution],
    scenario: &str,
) {
    let mut sets = AccessSets::default();
    runtime.declare_accesses(
        block.context(),
        &Vec::from_iter(block.iter_transactions()),
        &mut sets,
    );
    let mut records: BTreeMap<Key, (Value, bool)> = (sets.accesses.iter())
        .map(|access| (access.key, (reference.get_value(&access.key), false)))
        .collect();
    let mut updates: Vec<_> = contributions
        .iter()
        .flat_map(|it| it.updates.iter())
        .collect();
    updates.sort_by_key(|(_, update)| matches!(update, Update::Credit(_)));
    for (key, update) in updates {
        let (value, is_updated) = records.get_mut(key).expect("an updated key is declared");
        *value = match update {
            Update::Set(_) if *is_updated => panic!("{scenario}: two values for {key}"),
            Update::Set(bytes) => Value::new(bytes).unwrap(),
            Update::Credit(amount) => value.apply_credit(amount),
        };
        *is_updated = true;
    }
    let mut runs: Vec<_> = contributions.iter().flat_map(|it| &it.receipts).collect();
    runs.sort();
    let mut statuses = Vec::new();
    for (first_transaction, run) in runs {
        assert_eq!(*first_transaction as usize, statuses.len(), "{scenario}");
        statuses.extend_from_slice(run);
    }
    assert_eq!(
        statuses,
        reference.execute_block(block).unwrap().statuses,
        "{scenario}"
    );
    for (key, (value, _)) in records {
        assert_eq!(value, reference.get_value(&key), "{scenario}: key {key}");
    }
}
