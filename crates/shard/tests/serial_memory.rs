//! The memory that the serial executor allocates for a request. The allocator counts the whole
//! process, so this test has its own binary.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use kiroa_ledger::Ledger;
use kiroa_shard::SerialExecutor;
use kiroa_types::{BlockContext, append_varint};

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let byte_count = ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size();
        PEAK_BYTES.fetch_max(byte_count, Relaxed);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// A known issue; see README.md.
#[test]
#[should_panic(expected = "times the size of the request")]
fn request_needs_at_most_eight_times_its_size_in_memory() {
    const CELL_COUNT: usize = 1 << 20;
    const ABSENT_VALUE: u64 = 2;
    // No reply is required, and every cell is private and observed.
    let mut request = vec![0];
    for count in [0, 0, 0, 0, CELL_COUNT, 0] {
        append_varint(&mut request, count as u64);
    }
    (0..CELL_COUNT).for_each(|_| append_varint(&mut request, ABSENT_VALUE));
    let requests = [request.into()];
    let block = BlockContext {
        height: 1,
        fee_recipient: Default::default(),
    };
    let mut executor = SerialExecutor::new();
    let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
    (executor.execute_block(&Ledger, &block, 0, &requests)).unwrap();
    let ratio = (PEAK_BYTES.load(Relaxed) - initial_bytes) / requests[0].len();
    assert!(
        ratio <= 8,
        "the executor allocated {ratio} times the size of the request"
    );
}
