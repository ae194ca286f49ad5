//! Execution of the dependent transactions of a chain, in block order on one thread.

use std::ops::Range;

use bytes::Bytes;
use kiroa_types::{
    BlockContext, Cells, CompactRuntime, Runtime, SlotState, append_varint,
    limits::{MAX_BLOCK_ACCESSES, MAX_SLICES},
};

use super::{
    ExecutionError,
    change_window::ChangeWindow,
    datum::Datum,
    prefetched::Prefetched,
    serial_message::{CellGroup, Item, RequestHeader, visit_items},
};

/// Executes the requests of one chain's slices, and retains the changes that later blocks need.
#[derive(Default)]
pub struct SerialExecutor {
    window: ChangeWindow,
    /// The working memory of [`BlockExecution`], which is kept to avoid page faults.
    cells: Cells,
    cell_indexes: Vec<u32>,
    last_height: Option<u64>,
    has_failed: bool,
    executed_count: u64,
}

/// An executed request.
struct PendingReply {
    statuses: Vec<u8>,
    is_required: bool,
    /// The request's range of [`BlockExecution::cells`].
    cell_range: Range<usize>,
}

/// The state of one block.
struct BlockExecution<'a> {
    runtime: &'a dyn CompactRuntime,
    block: &'a BlockContext,
    window: &'a mut ChangeWindow,
    /// The cells of all requests. One that an earlier request has named too stays unchanged.
    cells: &'a mut Cells,
    /// For each of `cells`, the index of the first one with its key.
    cell_indexes: &'a mut [u32],
}

impl SerialExecutor {
    /// Starts a chain.
    pub fn new() -> Self {
        Self::default()
    }

    /// Executes `block`, whose slices prefetched at `read_height`, from one request for each slice.
    /// It must follow the previous block, unless it reads at its base.
    /// Returns the reply of each slice that awaits one. After an error every call fails.
    pub fn execute_block(
        &mut self,
        runtime: &dyn Runtime,
        block: &BlockContext,
        read_height: u64,
        requests: &[Bytes],
    ) -> Result<Vec<Option<Bytes>>, ExecutionError> {
        let has_failed = std::mem::replace(&mut self.has_failed, true);
        let runtime = runtime
            .get_compact_form()
            .ok_or(ExecutionError::NoCompactForm)?;
        // A cell takes 32 bytes for as little as 1 of a request. Each is a declared access.
        let mut cell_count = 0;
        let headers = (0..).zip(requests).map(|(slice, request)| {
            let mut rest = &request[..];
            let header = RequestHeader::take(&mut rest).filter(|header| {
                cell_count += header.count_cells();
                usize::from(slice) < MAX_SLICES && cell_count <= MAX_BLOCK_ACCESSES
            });
            Ok((header.ok_or(ExecutionError::MalformedRequest(slice))?, rest))
        });
        let headers = headers.collect::<Result<Vec<_>, ExecutionError>>()?;
        let shared_count = headers
            .iter()
            .map(|(header, _)| header.identities.len())
            .sum();
        let base_height = block.height.checked_sub(1);
        let is_next =
            !has_failed && (base_height == self.last_height || base_height == Some(read_height));
        (base_height.filter(|_| is_next))
            .and_then(|base_height| usize::try_from(base_height.checked_sub(read_height)?).ok())
            .and_then(|depth| self.window.begin_block(depth, shared_count))
            .ok_or(ExecutionError::BrokenChain {
                height: block.height,
                read_height,
            })?;
        self.cells.remove_cells();
        self.cell_indexes.clear();
        self.cell_indexes.extend(0..cell_count as u32);
        let mut execution = BlockExecution {
            runtime,
            block,
            window: &mut self.window,
            cells: &mut self.cells,
            cell_indexes: &mut self.cell_indexes,
        };
        execution.cells.reserve_cells(cell_count);
        let pending = (0..).zip(headers).map(|(slice, (header, rest))| {
            (execution.execute_request(&header, rest))
                .ok_or(ExecutionError::MalformedRequest(slice))
        });
        let pending = pending.collect::<Result<Vec<_>, _>>()?;
        self.executed_count += pending
            .iter()
            .map(|reply| reply.statuses.len() as u64)
            .sum::<u64>();
        let replies = pending
            .into_iter()
            .map(|reply| execution.encode_reply(reply))
            .collect();
        execution.window.finish_block(execution.cells);
        (self.last_height, self.has_failed) = (Some(block.height), false);
        Ok(replies)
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

impl BlockExecution<'_> {
    /// Executes the request that continues after `header` with `rest`, unless it is malformed.
    fn execute_request(
        &mut self,
        header: &RequestHeader<'_>,
        mut rest: &[u8],
    ) -> Option<PendingReply> {
        let cells = &mut *self.cells;
        let cell_range = cells.count_cells()..cells.count_cells() + header.count_cells();
        cells.extend_to_count(cell_range.end);
        let (mut start, mut identities) = (cell_range.start, header.identities);
        for (group, count) in CellGroup::SHARED.into_iter().zip(header.cell_counts) {
            let group_cells = (
                identities.split_off(..count)?,
                &mut self.cell_indexes[start..][..count],
            );
            rest = self.window.bind_cells(group, group_cells, rest, cells)?;
            start += count;
        }
        for cell in start..start + header.cell_counts[CellGroup::PrivateObserved as usize] {
            Prefetched::take(&mut rest)?
                .apply_change(Datum::NONE)
                .load_into(cells, cell);
        }
        let mut statuses = Vec::with_capacity(cell_range.len());
        let (runtime, block) = (self.runtime, self.block);
        visit_items(
            rest,
            &self.cell_indexes[cell_range.clone()],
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
                    statuses.push(state.execute_record(runtime, block, record));
                }
            },
        )?;
        Some(PendingReply {
            statuses,
            cell_range,
            is_required: header.is_reply_required,
        })
    }

    /// Gives each cell's net change in the block to the first slice that named the cell.
    fn encode_reply(&self, reply: PendingReply) -> Option<Bytes> {
        if !reply.is_required && reply.statuses.is_empty() && reply.cell_range.is_empty() {
            return None;
        }
        let mut bytes = Vec::with_capacity(reply.statuses.len() + 4 * reply.cell_range.len());
        append_varint(&mut bytes, reply.statuses.len() as u64);
        bytes.extend_from_slice(&reply.statuses);
        for cell in reply.cell_range {
            Datum::append_change(&mut bytes, self.cells, cell);
        }
        Some(bytes.into())
    }
}
