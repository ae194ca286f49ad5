//! Allocation of buckets in one array of records.

use std::ops::Range;

use crate::{buffer::Buffer, record::Record};

/// Longer runs round their capacity up to a power of two, which bounds the number of free lists.
const MAX_EXACT_COUNT: usize = 32;

/// Consecutive records in an [`Arena`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    start: u32,
    count: u32,
}

impl Run {
    pub(crate) fn new(start: usize, count: usize) -> Self {
        let end = u32::try_from(start + count).expect("a stripe has fewer than 2^32 records");
        Self {
            start: start as u32,
            count: end - start as u32,
        }
    }

    #[inline]
    pub(crate) fn to_range(self) -> Range<usize> {
        self.start as usize..self.start as usize + self.count as usize
    }
}

/// Returns the index of the free list for runs of `count` records, and their capacity.
fn classify_count(count: usize) -> (usize, usize) {
    if count <= MAX_EXACT_COUNT {
        (count, count)
    } else {
        let capacity = count.next_power_of_two();
        (MAX_EXACT_COUNT + capacity.ilog2() as usize, capacity)
    }
}

/// Runs of records, with a free list for each capacity.
#[derive(Debug)]
pub(crate) struct Arena {
    records: Buffer<Record>,
    free_starts: Vec<Vec<u32>>,
}

impl Arena {
    /// Takes `records`, to be divided by [`Self::adopt_run`].
    pub(crate) fn new(records: Buffer<Record>) -> Self {
        Self {
            records,
            free_starts: Vec::new(),
        }
    }

    /// Turns `count` of the initial records into a run.
    pub(crate) fn adopt_run(&mut self, start: usize, count: usize) -> Run {
        let run = Run::new(start, count);
        if count <= MAX_EXACT_COUNT {
            return run;
        }
        // The run lacks the capacity of its class, so it moves and its space is reused in pieces.
        let moved_run = self.allocate_run(count);
        self.records
            .copy_within(run.to_range(), moved_run.start as usize);
        (start..start + count).for_each(|index| self.free_run(Run::new(index, 1)));
        moved_run
    }

    #[inline]
    pub(crate) fn get_all_records(&self) -> &Buffer<Record> {
        &self.records
    }

    #[inline]
    pub(crate) fn get_records(&self, run: Run) -> &[Record] {
        &self.records[run.to_range()]
    }

    #[inline]
    pub(crate) fn get_records_mut(&mut self, range: Range<usize>) -> &mut [Record] {
        &mut self.records[range]
    }

    fn allocate_run(&mut self, count: usize) -> Run {
        let (class, capacity) = classify_count(count);
        if let Some(start) = self.free_starts.get_mut(class).and_then(Vec::pop) {
            return Run::new(start as usize, count);
        }
        let start = self.records.len();
        self.records.grow(start + capacity);
        Run::new(start, count)
    }

    /// Copies `records` into a new run.
    pub(crate) fn store_run(&mut self, records: &[Record]) -> Run {
        let run = self.allocate_run(records.len());
        self.records[run.to_range()].copy_from_slice(records);
        run
    }

    pub(crate) fn free_run(&mut self, run: Run) {
        if run.count > 0 {
            let (class, _) = classify_count(run.count as usize);
            if self.free_starts.len() <= class {
                self.free_starts.resize(class + 1, Vec::new());
            }
            self.free_starts[class].push(run.start);
        }
    }
}
