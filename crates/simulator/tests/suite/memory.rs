//! Replicas whose memory pool holds less than the blocks in flight.

use kiroa_simulator::{Scenario, run_scenario};

/// P5: whatever a replica drops or delays for lack of memory, every check holds and the chain advances.
#[test]
fn seeds_pass_every_check_with_a_pool_of_a_few_versions() {
    let find_violation = |seed| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.options.replica.pool_bytes = 256 << 10;
        Some((seed, run_scenario(&scenario).violation?))
    };
    let failures = Vec::from_iter((0..40).filter_map(find_violation));
    assert!(failures.is_empty(), "{failures:#?}");
}
