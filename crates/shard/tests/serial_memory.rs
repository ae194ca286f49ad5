//! The memory that the serial executor allocates for a request. The allocator counts the whole
//! process, so this test has its own binary.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use kiroa_ledger::Ledger;
use kiroa_shard::SerialExecutor;
use kiroa_types::{BlockContext, append_varint, limits::MAX_BLOCK_ACCESSES};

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

/// Encodes a request that awaits no reply, with `cell_count` private cells whose values are absent.
fn encode_request(cell_count: usize) -> Vec<u8> {
    const ABSENT_VALUE: u64 = 2;
    let mut request = vec![0];
    for count in [0, 0, cell_count, 0] {
        append_varint(&mut request, count as u64);
    }
    (0..cell_count).for_each(|_| append_varint(&mut request, ABSENT_VALUE));
    request
}

/// Returns whether the executor accepts `requests`, and the most bytes that it allocates for them.
fn measure_execution(requests: Vec<Vec<u8>>) -> (bool, usize) {
    let block = BlockContext {
        height: 1,
        fee_recipient: Default::default(),
    };
    let requests = Vec::from_iter(requests.into_iter().map(bytes::Bytes::from));
    let mut executor = SerialExecutor::new();
    let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
    PEAK_BYTES.store(initial_bytes, Relaxed);
    executor
        .begin_block(&block, 0, requests.len() as u16)
        .unwrap();
    let mut slices = (0..).zip(&requests);
    let result =
        slices.try_for_each(|(slice, it)| executor.add_request(&Ledger, slice, it, None).map(drop));
    (result.is_ok(), PEAK_BYTES.load(Relaxed) - initial_bytes)
}

#[test]
fn p5_requests_take_no_more_memory_than_those_of_the_largest_block() {
    const NEW_LAYOUT_KIND: u64 = 3;
    let half_request = encode_request(MAX_BLOCK_ACCESSES / 2);
    let (is_accepted, peak_bytes) = measure_execution(vec![half_request.clone(); 2]);
    assert!(is_accepted && peak_bytes < 600 << 20, "{peak_bytes} bytes");
    let requests = vec![half_request.clone(), half_request, encode_request(1)];
    let (is_accepted, excess_peak_bytes) = measure_execution(requests);
    assert!(!is_accepted && excess_peak_bytes <= peak_bytes);

    let mut wide_layout = encode_request(1);
    append_varint(&mut wide_layout, NEW_LAYOUT_KIND);
    wide_layout.push(0);
    append_varint(&mut wide_layout, MAX_BLOCK_ACCESSES as u64 + 1);
    (0..=MAX_BLOCK_ACCESSES).for_each(|_| append_varint(&mut wide_layout, 0));
    for requests in [
        vec![encode_request(MAX_BLOCK_ACCESSES + 1)],
        vec![wide_layout],
    ] {
        let (is_accepted, peak_bytes) = measure_execution(requests);
        assert!(!is_accepted && peak_bytes < 1 << 20, "{peak_bytes} bytes");
    }
}
