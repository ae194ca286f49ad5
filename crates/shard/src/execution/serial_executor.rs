//! Execution of the dependent transactions of a chain, in block order on one thread.

use std::{borrow::Cow, collections::BTreeMap, iter::zip, sync::Arc};

use bytes::Bytes;
use kiroa_types::{
    BlockContext, Cells, CompactRuntime, Runtime, SlotState,
    limits::{MAX_BLOCK_ACCESSES, MAX_SLICES},
};

use super::{
    ExecutionError, ParsedTemplate,
    change_window::ChangeWindow,
    datum::Datum,
    prefetched::Prefetched,
    serial_message::{CellGroup, Item, RequestHeader, visit_items},
    serial_replies::PendingReplies,
    short_request::{NO_CELL, ShortHeader, TemplateSelection},
    template_bindings::TemplateBindings,
};

/// Bound on the shared cells for which a block reserves memory before their requests arrive.
const MAX_ANTICIPATED_CELLS: usize = 1 << 19;

/// Executes the requests of one chain's slices, and retains the changes that later blocks need.
///
/// A block is one call of [`Self::begin_block`], and one of [`Self::add_request`] for each slice in
/// any order. After an error, no block can begin and no request execute.
#[derive(Default)]
pub struct SerialExecutor {
    window: ChangeWindow,
    /// The shared cells of the current block, followed during a request by its private cells.
    cells: Cells,
    /// Empty after the chain's first block.
    bindings: TemplateBindings,
    block: Option<BlockProgress>,
    has_failed: bool,
    executed_count: u64,
}

/// The last block that has begun.
struct BlockProgress {
    context: BlockContext,
    /// The first slice whose request has not executed.
    next_slice: u16,
    slice_count: u16,
    /// The sum over the added requests.
    cell_count: usize,
    /// The requests that wait for that of an earlier slice.
    waiting_requests: BTreeMap<u16, BoundRequest>,
    replies: PendingReplies,
}

/// A request whose shared cells are found and loaded. That work needs no order, so it
/// overlaps with the wait for the slowest slice.
struct BoundRequest {
    is_reply_required: bool,
    cell_counts: [usize; CellGroup::COUNT],
    /// For each shared cell, its index in [`SerialExecutor::cells`].
    cell_indexes: Vec<u32>,
    /// What follows the datums of [`CellGroup::SharedObserved`].
    rest: Bytes,
    /// Present if the request is short.
    selection: Option<TemplateSelection>,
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
        self.bindings.remove_templates();
        let is_small = self.window.get_capacity() <= MAX_ANTICIPATED_CELLS;
        is_small.then_some(Self {
            block: None,
            has_failed: false,
            ..self
        })
    }

    /// Returns whether [`Self::bind_template`] has room for `template`.
    pub(crate) fn can_bind_template(&self, template: &ParsedTemplate) -> bool {
        self.block.is_none() && !self.has_failed && self.bindings.can_bind(template)
    }

    /// Before the chain's first block, finds the cells of that block which `template` may share, if
    /// there is room. Its request then needs no search. A cell that no request names has neither a
    /// value nor a change, so this affects no reply (P2).
    pub fn bind_template(&mut self, template: &ParsedTemplate) {
        if self.can_bind_template(template) {
            self.bindings.bind_template(template, &mut self.window);
            (self.cells).extend_to_count(self.window.count_block_entries());
        }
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
        // The window has then begun this block.
        let has_bound_cells = self.block.is_none() && !self.bindings.is_empty();
        let finished_height = self
            .block
            .as_ref()
            .filter(|block| block.next_slice == block.slice_count)
            .map(|block| block.context.height);
        let base_height = context.height.checked_sub(1);
        let is_next = base_height == finished_height || base_height == Some(read_height);
        base_height
            .filter(|_| is_next && !has_failed && usize::from(slice_count) <= MAX_SLICES)
            .and_then(|base_height| usize::try_from(base_height.checked_sub(read_height)?).ok())
            .and_then(|depth| match has_bound_cells {
                true => (depth == 0).then_some(()),
                false => self.window.begin_block(depth, &self.cells),
            })
            .ok_or(ExecutionError::BrokenChain {
                height: context.height,
                read_height,
            })?;
        if !has_bound_cells {
            self.cells.remove_cells();
            self.bindings.remove_templates();
        }
        self.block = Some(BlockProgress {
            context: *context,
            next_slice: 0,
            slice_count,
            cell_count: 0,
            waiting_requests: BTreeMap::new(),
            replies: PendingReplies::default(),
        });
        self.has_failed = false;
        Ok(())
    }

    /// Fails unless the current block is the one with `context`, which prefetched at `read_height`.
    pub(crate) fn check_block(
        &self,
        context: &BlockContext,
        read_height: u64,
    ) -> Result<(), ExecutionError> {
        match &self.block {
            Some(block) if block.context == *context => Ok(()),
            _ => Err(ExecutionError::BrokenChain {
                height: context.height,
                read_height,
            }),
        }
    }

    /// Adds the `request` of `slice` to the current block, and executes those that no longer wait for
    /// an earlier one. The block's last call returns all replies, each with its slice. A short
    /// request needs the `template` that it names, and has the reply of the full one.
    pub fn add_request(
        &mut self,
        runtime: &dyn Runtime,
        slice: u16,
        request: &Bytes,
        template: Option<&Arc<ParsedTemplate>>,
    ) -> Result<Vec<(u16, Bytes)>, ExecutionError> {
        let has_failed = std::mem::replace(&mut self.has_failed, true);
        let runtime = runtime
            .get_compact_form()
            .ok_or(ExecutionError::NoCompactForm)?;
        let is_awaited = |block: &mut BlockProgress| {
            !has_failed
                && (block.next_slice..block.slice_count).contains(&slice)
                && !block.waiting_requests.contains_key(&slice)
        };
        let error = ExecutionError::MalformedRequest(slice);
        let mut block = self.block.take_if(is_awaited).ok_or(error)?;
        let request = self.bind_request(&mut block, request, template);
        let request = request.ok_or(error)?;
        block.waiting_requests.insert(slice, request);
        while let Some(request) = block.waiting_requests.remove(&block.next_slice) {
            self.execute_request(runtime, &mut block, request)
                .ok_or(ExecutionError::MalformedRequest(block.next_slice))?;
            block.next_slice += 1;
        }
        let replies = match block.next_slice == block.slice_count {
            true => std::mem::take(&mut block.replies).finish_replies(&self.cells),
            false => Vec::new(),
        };
        (self.block, self.has_failed) = (Some(block), false);
        Ok(replies)
    }

    /// Returns `None` if `request` is malformed, or exceeds the limits of `block` or of the window.
    fn bind_request(
        &mut self,
        block: &mut BlockProgress,
        request: &Bytes,
        template: Option<&Arc<ParsedTemplate>>,
    ) -> Option<BoundRequest> {
        let (mut rest, mut cell_indexes) = (&request[..], Vec::new());
        let (is_reply_required, cell_counts, identities, selection) = match template {
            None => {
                let header = RequestHeader::take(&mut rest)?;
                let identities = Cow::Borrowed(header.identities);
                (
                    header.is_reply_required,
                    header.cell_counts,
                    identities,
                    None,
                )
            }
            Some(template) => {
                let header = ShortHeader::take(&mut rest, template)?;
                cell_indexes.reserve(header.cell_counts.iter().sum());
                let key_cells = self.bindings.get_key_cells(template);
                let identities = header.take_identities(&mut rest, key_cells, &mut cell_indexes)?;
                let selection = Some(header.selection);
                (
                    header.is_reply_required,
                    header.cell_counts,
                    identities.into(),
                    selection,
                )
            }
        };
        // Growing the window for each request would rebuild its index several times. A slice adds
        // cells only if a later one needs them, so on average at most half of its cells are new.
        let anticipated_count = match block.cell_count == 0 && self.bindings.is_empty() {
            true => {
                MAX_ANTICIPATED_CELLS.min(identities.len() * usize::from(block.slice_count) / 2)
            }
            false => 0,
        };
        // A cell takes 32 bytes for as little as 1 of a request. Each is a declared access.
        let cell_count: usize = cell_counts.iter().sum();
        block.cell_count =
            Some(block.cell_count + cell_count).filter(|&count| count <= MAX_BLOCK_ACCESSES)?;
        let (window, cells) = (&mut self.window, &mut self.cells);
        window.reserve_entries(identities.len().max(anticipated_count))?;
        if cell_indexes.is_empty() {
            cell_indexes.reserve(cell_count);
            window.bind_cells(&identities, &mut cell_indexes);
        } else if !identities.is_empty() {
            let mut found_cells = Vec::with_capacity(identities.len());
            window.bind_cells(&identities, &mut found_cells);
            let unbound_cells = cell_indexes.iter_mut().filter(|cell| **cell == NO_CELL);
            zip(unbound_cells, found_cells).for_each(|(cell, found)| *cell = found);
        }
        cells.extend_to_count(window.count_block_entries());
        let observed_cells = &cell_indexes[..cell_counts[CellGroup::SharedObserved as usize]];
        rest = window.load_cells(observed_cells, rest, cells)?;
        Some(BoundRequest {
            is_reply_required,
            cell_counts,
            cell_indexes,
            rest: request.slice_ref(rest),
            selection,
        })
    }

    /// Gives `request` its private cells and a last one that stays absent, and applies its remaining
    /// datums. Returns its items.
    fn load_cells(&mut self, request: &mut BoundRequest) -> Option<Bytes> {
        let [observed_count, _, private_count, credited_count] = request.cell_counts;
        let (cells, mut rest) = (&mut self.cells, &request.rest[..]);
        // The rules would wait for each of these loads in turn.
        for &cell in request.cell_indexes.iter().rev() {
            cells.prefetch_cell(cell as usize);
        }
        for &cell in &request.cell_indexes[observed_count..] {
            Datum::take(&mut rest)?.merge_into(cells, cell as usize);
        }
        let start = cells.count_cells();
        let end = start + private_count + credited_count;
        cells.extend_to_count(end + 1);
        request.cell_indexes.extend(start as u32..end as u32);
        for cell in start..start + private_count {
            let value = Prefetched::take(&mut rest)?;
            value.apply_change(Datum::NONE).load_into(cells, cell);
        }
        Some(request.rest.slice_ref(rest))
    }

    /// Executes the `request` of the next slice of `block`, or returns `None` if it is malformed.
    fn execute_request(
        &mut self,
        runtime: &dyn CompactRuntime,
        block: &mut BlockProgress,
        mut request: BoundRequest,
    ) -> Option<()> {
        let shared_count = request.cell_indexes.len();
        let items = self.load_cells(&mut request)?;
        let (cells, context) = (&mut self.cells, &block.context);
        let mut statuses = Vec::with_capacity(request.cell_indexes.len());
        let absent_cell = cells.count_cells() - 1;
        let visit_item = core::convert::identity(
            #[inline(always)]
            |item: Item<'_>| match item {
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
        );
        let request_cells = &request.cell_indexes[..];
        match &request.selection {
            None => visit_items(&items, request_cells, visit_item),
            Some(it) => it.visit_items(&items, (request_cells, absent_cell as u32), visit_item),
        }?;
        self.executed_count += statuses.len() as u64;
        if request.is_reply_required || !statuses.is_empty() || !request.cell_indexes.is_empty() {
            let cell_indexes = request.cell_indexes.split_at(shared_count);
            (block.replies).push_reply(block.next_slice, &statuses, cells, cell_indexes);
        }
        cells.truncate_cells(self.window.count_block_entries());
        Some(())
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
