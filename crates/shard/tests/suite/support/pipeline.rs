//! Plans and executes a block on one thread, without the state machine.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use kiroa_planner::{Fingerprinter, TaskId};
use kiroa_protocol::{Contribution, SlicePlacement};
use kiroa_reference::Reference;
use kiroa_shard::{ExecutionError, ExecutorInput, Progress, SliceContext, SliceExecutor};
use kiroa_types::{Block, KeyList, Partitioning, Runtime, ValueList, ValueListBuilder};

/// Cuts `transaction_count` transactions into equal slices, one for each shard.
pub(crate) fn cut_slices(transaction_count: usize, slice_count: usize) -> Vec<SlicePlacement> {
    let get_start = |slice: usize| (transaction_count * slice / slice_count) as u32;
    let create_placement = |slice| SlicePlacement {
        shard: slice as u16,
        first_transaction: get_start(slice),
        transaction_count: get_start(slice + 1) - get_start(slice),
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
    ) -> Self {
        let context = Arc::new(SliceContext {
            runtime,
            block: *block.context(),
            fingerprinter: Fingerprinter::new(&block.compute_hash())
                .truncate_bits(fingerprint_bits),
            partitioning: Partitioning::new(4).unwrap(),
            placements: cut_slices(block.transaction_count(), slice_count),
        });
        let (mut executors, mut inputs) = (Vec::new(), Vec::new());
        for (slice, placement) in context.placements.iter().enumerate() {
            let encoded = block.slice_transactions(get_range(placement));
            let verdicts = (context.runtime).verify_transactions(&Vec::from_iter(encoded.iter()));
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
            inputs,
            contributions: Vec::new(),
        }
    }

    /// Records what `slice` produced, and answers its reads from `reference`.
    pub(crate) fn route_progress(
        &mut self,
        slice: usize,
        progress: Progress,
        reference: &Reference,
    ) {
        if let Some(summary) = progress.summary {
            self.summaries[slice] = summary;
            let values = progress
                .reads
                .iter()
                .map(|keys| read_values(reference, keys));
            self.inputs
                .push((slice, ExecutorInput::Values(values.collect())));
        }
        for message in progress.messages {
            let source = TaskId {
                round: message.round,
                slice: slice as u8,
            };
            let payload = message.payload;
            let input = ExecutorInput::Dependency { source, payload };
            self.inputs.push((message.destination.into(), input));
        }
        self.contributions.extend(progress.contributions);
    }

    /// Runs `slice` until it lacks an input.
    pub(crate) fn run_slice(
        &mut self,
        slice: usize,
        reference: &Reference,
    ) -> Result<(), ExecutionError> {
        while self.executors[slice].is_runnable() {
            let progress = self.executors[slice].run_steps()?;
            self.route_progress(slice, progress, reference);
        }
        Ok(())
    }

    /// Adds `programs` to the undelivered inputs.
    pub(crate) fn push_programs(&mut self, programs: &[Bytes]) {
        let inputs = programs.iter().cloned().map(ExecutorInput::Program);
        self.inputs.extend(inputs.enumerate());
    }
}
