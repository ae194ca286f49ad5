//! Blocks of the largest size whose holder lists and components would expose quadratic work.
//! `crates/shard/tests` checks plans against the reference executor.

use kiroa_planner::{Plan, encode_summary, plan_block};
use kiroa_types::{
    AccessMode::{self, Credit, Read, Write},
    AccessSets, Key,
    limits::MAX_BLOCK_TRANSACTIONS,
};

const SLICE_COUNT: u32 = 16;
const SLICE_SIZE: u32 = MAX_BLOCK_TRANSACTIONS as u32 / SLICE_COUNT;
const LAST_INDEX: u32 = MAX_BLOCK_TRANSACTIONS as u32 - 1;

/// Plans a block in which transaction `index` has the fingerprints and modes of `list_accesses`.
fn plan_accesses(max_hops: u8, list_accesses: impl Fn(u32) -> Vec<(u32, AccessMode)>) -> Plan {
    let summarize_slice = |slice| {
        let (mut sets, mut fingerprints) = (AccessSets::default(), Vec::new());
        for index in slice * SLICE_SIZE..(slice + 1) * SLICE_SIZE {
            for (fingerprint, mode) in list_accesses(index) {
                sets.push_access(Key::ZERO, mode);
                fingerprints.push(fingerprint);
            }
            sets.end_transaction();
        }
        encode_summary(&sets, &fingerprints)
    };
    let summaries: Vec<_> = (0..SLICE_COUNT).map(summarize_slice).collect();
    plan_block(&summaries, max_hops).unwrap()
}

#[test]
fn payment_chain_is_one_component_or_one_hop_for_each_slice() {
    let list_accesses = |index| vec![(index, Write), (index + 1, Credit)];
    let plan = plan_accesses(1, list_accesses);
    assert_eq!((plan.hop_count, plan.relocated_count), (1, 14 * SLICE_SIZE));
    let plan = plan_accesses(u8::MAX, list_accesses);
    assert_eq!((plan.hop_count, plan.relocated_count), (15, 0));
}

#[test]
fn repeated_read_of_a_class_with_250_000_holders_joins_them_all() {
    // Each transaction of the second half depends on one of the first half and credits class 0.
    let half = MAX_BLOCK_TRANSACTIONS as u32 / 2;
    let plan = plan_accesses(1, |index| match index {
        LAST_INDEX => vec![(0, Read); 250_000],
        _ if index < half => vec![(index + 1, Write)],
        _ => vec![(index - half + 1, Write), (0, Credit)],
    });
    assert_eq!((plan.hop_count, plan.relocated_count), (1, 7 * SLICE_SIZE));
}
