//! The streaming planner for chains of blocks that read below their base.
//!
//! The *window* of a block is the blocks above its read height, up to itself. The marks of a class
//! depend on no other class, so each partition of the classes is planned alone, within a cache.

use std::collections::VecDeque;

use bytes::Bytes;
use kiroa_types::{limits::MAX_SLICES, map_in_parallel};

use crate::{
    MAX_WINDOW_ENTRIES, Plan, PlanError,
    chain_program::{append_marks, encode_header},
    chain_summary::{ChainSummary, PARTITION_COUNT},
    class_partition::ClassPartition,
};

/// A thread is woken for each this many entries: several times the cost of its wakeup.
const ENTRIES_PER_THREAD: usize = 16_384;
/// The number of pieces into which threads divide the partitions.
const MAX_TASK_COUNT: usize = 16;

impl Plan {
    pub(crate) fn for_chain(programs: Vec<Bytes>) -> Self {
        Self {
            programs,
            // A request and its reply.
            hop_count: 2,
            relocated_count: 0,
        }
    }
}

struct UnsealedBlock {
    summaries: Vec<ChainSummary>,
    /// The number of earlier blocks in its window.
    depth: usize,
    is_in_later_window: bool,
}

impl UnsealedBlock {
    fn count_entries(&self) -> usize {
        self.summaries.iter().map(ChainSummary::count_entries).sum()
    }
}

/// Plans consecutive blocks that share one fingerprint seed and one serial executor.
#[derive(Default)]
pub struct ChainPlanner {
    /// By partition; `None` while no block is both linked and unsealed.
    partitions: Vec<Option<Box<ClassPartition>>>,
    unsealed: VecDeque<UnsealedBlock>,
    /// The number of `unsealed` blocks that the partitions have.
    linked_count: usize,
    /// Of the last pushed block.
    last_height: Option<u64>,
}

impl ChainPlanner {
    /// Starts a chain.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds the block at `height`, which prefetches at `read_height`, from the summaries of its
    /// slices. Heights are consecutive, read heights never decrease, and every block between
    /// `read_height` and `height` must be pushed and unsealed. An error changes nothing.
    pub fn push_block(
        &mut self,
        height: u64,
        read_height: u64,
        summaries: &[Bytes],
    ) -> Result<(), PlanError> {
        let refuse_block = |cause| PlanError { slice: 0, cause };
        let is_next = (self.last_height).is_none_or(|last| height.checked_sub(1) == Some(last));
        let max_depth =
            (self.unsealed.back()).map_or(0, |parent| self.unsealed.len().min(parent.depth + 1));
        let depth = (height.checked_sub(read_height))
            .and_then(|distance| usize::try_from(distance.checked_sub(1)?).ok())
            .filter(|&depth| is_next && depth <= max_depth)
            .ok_or(refuse_block(
                "height or read_height does not continue the chain",
            ))?;
        let parse_summary =
            |(slice, bytes)| ChainSummary::parse(bytes).map_err(|cause| PlanError { slice, cause });
        let block = UnsealedBlock {
            summaries: ((0..=MAX_SLICES as u16).zip(summaries).map(parse_summary))
                .collect::<Result<_, _>>()?,
            depth,
            is_in_later_window: false,
        };
        let blocks = self.unsealed.iter().chain([&block]);
        if summaries.len() > MAX_SLICES
            || blocks.map(UnsealedBlock::count_entries).sum::<usize>() > MAX_WINDOW_ENTRIES
        {
            return Err(refuse_block(
                "the unsealed blocks exceed the limit of slices or keys",
            ));
        }
        self.last_height = Some(height);
        if let Some(parent) = self.unsealed.back_mut() {
            parent.is_in_later_window = depth > 0;
        }
        self.unsealed.push_back(block);
        Ok(())
    }

    /// Links the pushed blocks, and returns the plans of the oldest `sealed_count` unsealed ones, or
    /// of all if there are fewer. No later push may read below those.
    pub fn plan_blocks(&mut self, sealed_count: usize) -> Vec<Plan> {
        let blocks = &*self.unsealed.make_contiguous();
        let step = Step {
            linked: &blocks[self.linked_count..],
            sealed: &blocks[..sealed_count.min(blocks.len())],
            is_window_retained: sealed_count < blocks.len(),
        };
        let entry_count: usize = step.linked.iter().map(UnsealedBlock::count_entries).sum();
        let thread_count = (entry_count / ENTRIES_PER_THREAD).clamp(1, MAX_TASK_COUNT);
        let task_size = PARTITION_COUNT / if thread_count > 1 { MAX_TASK_COUNT } else { 1 };
        self.partitions.resize_with(PARTITION_COUNT, || None);
        let task_marks: Vec<_> = map_in_parallel(
            Vec::from_iter(self.partitions.chunks_mut(task_size)),
            thread_count,
            |task, partitions| step.plan_partitions(task * task_size, partitions),
        );
        let plans = step.assemble_plans(&task_marks);
        self.unsealed.drain(..plans.len());
        self.linked_count = self.unsealed.len();
        plans
    }
}

/// The work of one call of [`ChainPlanner::plan_blocks`].
struct Step<'a> {
    linked: &'a [UnsealedBlock],
    sealed: &'a [UnsealedBlock],
    /// Whether a later block may read below one of these.
    is_window_retained: bool,
}

impl Step<'_> {
    /// Returns the encoded marks of `partitions` for each slice of the sealed blocks.
    fn plan_partitions(
        &self,
        first_index: usize,
        partitions: &mut [Option<Box<ClassPartition>>],
    ) -> Vec<Vec<u8>> {
        let iter_sealed = || self.sealed.iter().flat_map(|block| &block.summaries);
        let mut slice_marks = vec![Vec::new(); iter_sealed().count()];
        let (mut words, mut producers, mut spare) = (Vec::new(), Vec::new(), None);
        for (index, slot) in (first_index..).zip(partitions) {
            // Any partition without unsealed blocks serves, as the next block reads at its base. A
            // lone block thus needs one index for each task, which stays in the cache.
            let mut partition = slot.take().or_else(|| spare.take()).unwrap_or_default();
            for block in self.linked {
                words.clear();
                for summary in &block.summaries {
                    words.extend(summary.iter_entries(index));
                }
                partition.link_block(block.depth, &mut words, &mut producers);
            }
            let count_entries = |summary: &ChainSummary| summary.iter_entries(index).len();
            partition.seal_entries(iter_sealed().map(count_entries).sum(), &mut words);
            let mut start = 0;
            for (count, marks) in iter_sealed().map(count_entries).zip(&mut slice_marks) {
                append_marks(&words[start..][..count], marks);
                start += count;
            }
            match self.is_window_retained {
                true => *slot = Some(partition),
                false => spare = Some(partition),
            }
        }
        slice_marks
    }

    /// Joins the results of [`Self::plan_partitions`].
    fn assemble_plans(&self, task_marks: &[Vec<Vec<u8>>]) -> Vec<Plan> {
        let mut first_slice = 0;
        let assemble_plan = |block: &UnsealedBlock| {
            let encode_program = |slice: usize| {
                let is_last = slice + 1 == block.summaries.len();
                let mut program = encode_header(block.is_in_later_window && is_last).to_vec();
                for slice_marks in task_marks {
                    program.extend_from_slice(&slice_marks[first_slice + slice]);
                }
                Bytes::from(program)
            };
            let programs = (0..block.summaries.len()).map(encode_program).collect();
            first_slice += block.summaries.len();
            Plan::for_chain(programs)
        };
        self.sealed.iter().map(assemble_plan).collect()
    }
}
