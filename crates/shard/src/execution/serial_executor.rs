//! Execution of the dependent transactions of a chain, in block order on one thread.

use bytes::Bytes;
use kiroa_types::{
    BlockContext, Cells, CompactRuntime, Runtime, SlotState,
    limits::{MAX_BLOCK_ACCESSES, MAX_SLICES},
};

use super::{
    ExecutionError,
    change_window::ChangeWindow,
    datum::Datum,
    prefetched::Prefetched,
    serial_message::{CellGroup, Item, RequestHeader, visit_items},
    serial_replies::PendingReplies,
};

/// Bound on the shared cells for which a block reserves memory before their requests arrive.
const MAX_ANTICIPATED_CELLS: usize = 1 << 19;

/// Executes the requests of one chain's slices, and retains the changes that later blocks need.
///
/// A block is one call of [`Self::begin_block`], and one of [`Self::execute_request`] for each slice
/// in order. [`Self::take_replies`] may follow any request and must follow the last. After an error,
/// no block can begin and no request execute.
#[derive(Default)]
pub struct SerialExecutor {
    window: ChangeWindow,
    /// The shared cells of the current block, followed during a request by its private cells.
    cells: Cells,
    /// For each cell of the current request, its index in `cells`.
    cell_indexes: Vec<u32>,
    replies: PendingReplies,
    block: Option<BlockProgress>,
    has_failed: bool,
    executed_count: u64,
}

/// The last block that has begun.
#[derive(Clone, Copy)]
struct BlockProgress {
    context: BlockContext,
    next_slice: u16,
    slice_count: u16,
    /// The sum over the executed requests.
    cell_count: usize,
}

impl SerialExecutor {
    /// Starts a chain.
    pub fn new() -> Self {
        Self::default()
    }

    /// Ends the chain. Returns an executor for another one that has no change but the same memory,
    /// unless that is more than a lone block needs.
    pub fn recycle_memory(mut self) -> Option<Self> {
        self.window.remove_blocks();
        self.cells.remove_cells();
        let is_small = self.window.get_capacity() <= MAX_ANTICIPATED_CELLS;
        is_small.then_some(Self {
            block: None,
            has_failed: false,
            ..self
        })
    }

    /// Starts the block with `context`, whose `slice_count` slices prefetched at `read_height`. It
    /// must follow a block whose requests were all executed, unless it reads at its base.
    pub fn begin_block(
        &mut self,
        context: &BlockContext,
        read_height: u64,
        slice_count: u16,
    ) -> Result<(), ExecutionError> {
        let has_failed = std::mem::replace(&mut self.has_failed, true);
        let finished_height = (self.block)
            .filter(|block| block.next_slice == block.slice_count)
            .map(|block| block.context.height);
        let base_height = context.height.checked_sub(1);
        let is_next = base_height == finished_height || base_height == Some(read_height);
        base_height
            .filter(|_| is_next && !has_failed && usize::from(slice_count) <= MAX_SLICES)
            .and_then(|base_height| usize::try_from(base_height.checked_sub(read_height)?).ok())
            .and_then(|depth| self.window.begin_block(depth, &self.cells))
            .ok_or(ExecutionError::BrokenChain {
                height: context.height,
                read_height,
            })?;
        self.cells.remove_cells();
        self.replies.begin_block();
        self.block = Some(BlockProgress {
            context: *context,
            next_slice: 0,
            slice_count,
            cell_count: 0,
        });
        self.has_failed = false;
        Ok(())
    }

    /// Executes the `request` of the current block's next slice.
    pub fn execute_request(
        &mut self,
        runtime: &dyn Runtime,
        mut request: &[u8],
    ) -> Result<(), ExecutionError> {
        let has_failed = std::mem::replace(&mut self.has_failed, true);
        let runtime = runtime
            .get_compact_form()
            .ok_or(ExecutionError::NoCompactForm)?;
        let error = ExecutionError::MalformedRequest(self.block.map_or(0, |it| it.next_slice));
        let mut block = (self.block)
            .filter(|block| !has_failed && block.next_slice < block.slice_count)
            .ok_or(error)?;
        let header = RequestHeader::take(&mut request).ok_or(error)?;
        // A cell takes 32 bytes for as little as 1 of a request. Each is a declared access.
        block.cell_count += header.count_cells();
        if block.cell_count > MAX_BLOCK_ACCESSES {
            return Err(error);
        }
        self.load_cells(&block, &header, &mut request)
            .and_then(|()| self.execute_items(runtime, &block, &header, request))
            .ok_or(error)?;
        block.next_slice += 1;
        (self.block, self.has_failed) = (Some(block), false);
        Ok(())
    }

    /// Gives each cell of a request its index and its datum, which it removes from `rest`.
    fn load_cells(
        &mut self,
        block: &BlockProgress,
        header: &RequestHeader<'_>,
        rest: &mut &[u8],
    ) -> Option<()> {
        let mut identities = header.identities;
        // Growing the window for each request would rebuild its index several times.
        // A slice shares new cells with the later ones, so the mean slice has half as many as the first.
        let anticipated_count = match block.next_slice {
            0 => MAX_ANTICIPATED_CELLS.min(identities.len() * usize::from(block.slice_count) / 2),
            _ => 0,
        };
        self.window
            .reserve_entries(identities.len().max(anticipated_count))?;
        let (cells, cell_indexes) = (&mut self.cells, &mut self.cell_indexes);
        cells.extend_to_count(cells.count_cells() + identities.len());
        cell_indexes.clear();
        for (group, count) in CellGroup::SHARED.into_iter().zip(header.cell_counts) {
            let identities = identities.split_off(..count)?;
            *rest = self
                .window
                .bind_cells(group, identities, rest, cells, cell_indexes)?;
        }
        let start = self.window.count_block_entries();
        let end = start + header.count_cells() - cell_indexes.len();
        cells.extend_to_count(end);
        cell_indexes.extend(start as u32..end as u32);
        for cell in start..start + header.cell_counts[CellGroup::PrivateObserved as usize] {
            Prefetched::take(rest)?
                .apply_change(Datum::NONE)
                .load_into(cells, cell);
        }
        Some(())
    }

    fn execute_items(
        &mut self,
        runtime: &dyn CompactRuntime,
        block: &BlockProgress,
        header: &RequestHeader<'_>,
        items: &[u8],
    ) -> Option<()> {
        let (cells, context) = (&mut self.cells, &block.context);
        let mut statuses = Vec::with_capacity(header.count_cells());
        visit_items(
            items,
            &self.cell_indexes,
            #[inline(always)]
            |item| match item {
                // Nothing precedes an independent write, so no pending credit is older than it.
                Item::Change { cell, change } => change.merge_into(cells, cell),
                Item::Transaction {
                    accesses,
                    cell_indexes,
                    record,
                } => {
                    let state = SlotState::new(accesses, cell_indexes, cells);
                    statuses.push(state.execute_record(runtime, context, record));
                }
            },
        )?;
        self.executed_count += statuses.len() as u64;
        if header.is_reply_required || !statuses.is_empty() || !self.cell_indexes.is_empty() {
            let (shared, private) = self.cell_indexes.split_at(header.identities.len());
            self.replies
                .push_reply(block.next_slice, &statuses, cells, shared, private);
        }
        cells.truncate_cells(self.window.count_block_entries());
        Some(())
    }

    /// Returns the replies that the requests since the last call await, each with its slice. They
    /// depend on the calls' positions among the requests, so those must be deterministic.
    pub fn take_replies(&mut self) -> Vec<(u16, Bytes)> {
        self.replies.take_replies(&self.cells)
    }

    /// Returns the number of transactions executed since the last call.
    pub fn take_executed_count(&mut self) -> u64 {
        std::mem::take(&mut self.executed_count)
    }

    /// Returns the number of retained changes.
    pub fn count_changes(&self) -> usize {
        self.window.count_entries()
    }
}
