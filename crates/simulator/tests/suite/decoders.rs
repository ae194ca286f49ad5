//! P5: seeded mutations of valid inputs cause no panic.

use kiroa_simulator::{Coverage, DiskOutcome, Fault, FaultKind, mutate_bytes, run_scenario};
use kiroa_types::{Hash, KeyList, UpdateListBuilder, Value, ValueListBuilder};

use crate::{
    decoder_checks::{check_block, check_genesis, check_packed_lists, check_transaction},
    support::{
        assert_counters_occur, build_scenario, build_topology, load_vector, locate_vector, millis,
        name_replica,
    },
};

const MUTATION_COUNT: usize = 20_000;

/// Requires that the mutations reach both the accepting and the refusing paths of `check_input`.
fn fuzz_decoder(corpus: &[impl AsRef<[u8]>], check_input: fn(&[u8]) -> bool) {
    let inputs = corpus.iter().cycle().take(MUTATION_COUNT).zip(0..);
    let accepted_count = inputs
        .filter(|(bytes, seed)| check_input(&mutate_bytes(bytes.as_ref(), *seed)))
        .count();
    assert!(
        (500..MUTATION_COUNT - 500).contains(&accepted_count),
        "{accepted_count} mutations were accepted"
    );
}

#[test]
fn mutated_blocks_and_block_files_are_refused_or_consistent() {
    let (_, blocks) = load_vector("tiny");
    fuzz_decoder(
        &blocks
            .iter()
            .map(|block| block.as_bytes())
            .collect::<Vec<_>>(),
        check_block,
    );
}

#[test]
fn mutated_transactions_get_a_status() {
    let (_, blocks) = load_vector("tiny");
    fuzz_decoder(
        &blocks
            .iter()
            .flat_map(|block| block.iter_transactions())
            .collect::<Vec<_>>(),
        check_transaction,
    );
}

#[test]
fn mutated_packed_lists_are_refused_or_canonical() {
    let (mut values, mut updates) = (ValueListBuilder::default(), UpdateListBuilder::default());
    let keys = [0, 1, 8, 40, 64].map(|length| {
        let (key, value) = (
            Hash([length; 32]),
            Value::new(&vec![1; length.into()]).unwrap(),
        );
        values.push(&value);
        updates.push_set(&key, &value);
        updates.push_credit(&key, length.into());
        key
    });
    let corpus: [bytes::Bytes; 3] = [
        KeyList::from_keys(&keys).into(),
        values.finish().into(),
        updates.finish().into(),
    ];
    fuzz_decoder(&corpus, check_packed_lists);
}

#[test]
fn mutated_genesis_files_are_refused_or_stable() {
    let corpus = ["tiny", "dense"]
        .map(|name| std::fs::read(locate_vector(name).join("genesis.json")).unwrap());
    fuzz_decoder(&corpus, check_genesis);
}

/// Mutates live frames, so each payload reaches its decoder in the state that expects it. A frame
/// that lies may cause a wrong answer, but never a panic.
#[test]
fn mutated_frames_and_catch_up_messages_cause_no_panic_in_a_running_cluster() {
    let crash = |start, replica, outcome| {
        Fault::new(
            millis(start),
            millis(100),
            name_replica(0, replica),
            FaultKind::Crash(outcome),
        )
    };
    let faults = vec![
        crash(0, 0, DiskOutcome::Wiped),
        crash(20, 1, DiskOutcome::Intact),
    ];
    let mut scenario = build_scenario(build_topology(2, 3, 1, 5), millis(400), faults);
    let mut coverage = Coverage::default();
    for seed in 0..400 {
        scenario.seed = seed;
        scenario.phases[1].noise.corruption = [0.005, 0.02, 0.1][seed as usize % 3];
        let report = run_scenario(&scenario);
        assert_eq!(report.violation, None, "seed {seed}");
        coverage.merge_counts(report.coverage);
    }
    assert_counters_occur(&coverage, &["frame.undecodable"]);
    assert!(
        coverage.get_count("frame.corrupted") > 2000,
        "{coverage:#?}"
    );
    assert!(
        coverage.get_count("frame.corrupted_catch_up") > 500,
        "{coverage:#?}"
    );
}
