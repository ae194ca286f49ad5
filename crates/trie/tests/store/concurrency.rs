//! Readers that race with staging, hashing, discarding and pruning (P2).

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use kiroa_trie::{Store, StoreError, fold_roots, verify_proof};
use kiroa_types::{Hash, Key, StateVersion, Value};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::model::*;

struct PlannedVersion {
    base: StateVersion,
    version: StateVersion,
    block: Block,
    records: Records,
    root: Hash,
}

/// Plans a rival and then a winner at each height.
fn plan_versions(rng: &mut StdRng, keys: &[Key], height_count: usize) -> Vec<PlannedVersion> {
    let (mut base, mut base_records, mut plan) = (GENESIS, Records::new(), Vec::new());
    for index in 0..2 * height_count {
        let (version, block) = (
            base.derive_child(&Hash(rng.random())),
            draw_block(rng, keys),
        );
        let records = apply_block(&base_records, &block);
        plan.push(PlannedVersion {
            base,
            version,
            block,
            root: compute_nomt_root(&records),
            records: records.clone(),
        });
        if index % 2 == 1 {
            (base, base_records) = (version, records);
        }
    }
    plan
}

fn check_version(
    store: &Store,
    planned: &PlannedVersion,
    keys: &[Key],
    rng: &mut StdRng,
) -> Result<(), StoreError> {
    for (key, value) in keys.iter().zip(store.read(planned.version, keys)?.iter()) {
        assert_eq!(Value::new(value), Some(get_value(&planned.records, key)));
    }
    assert_eq!(
        fold_roots(&[store.compute_root(planned.version)?]),
        Ok(planned.root)
    );
    let key = &keys[rng.random_range(0..keys.len())];
    let proof = store.prove(planned.version, key)?.0;
    assert_eq!(
        verify_proof(
            &planned.root,
            key,
            &get_value(&planned.records, key),
            &proof
        ),
        Ok(())
    );
    Ok(())
}

fn stage_version(store: &Store, planned: &PlannedVersion) {
    let updates = list_updates(store.layout(), &planned.block);
    let write_set = store.resolve(planned.base, &updates).unwrap();
    store
        .stage(planned.base, planned.version, write_set)
        .unwrap();
}

/// Publishes the end of the run even if the writer panics.
struct EndGuard<'a>(&'a AtomicUsize);

impl Drop for EndGuard<'_> {
    fn drop(&mut self) {
        self.0.store(usize::MAX, Ordering::SeqCst);
    }
}

#[test]
fn racing_calls_see_exactly_their_version_or_a_typed_error() {
    let mut rng = StdRng::seed_from_u64(2);
    let keys = draw_keys(&mut rng, 600, 0.1);
    let plan = plan_versions(&mut rng, &keys, 400);
    let store = create_store(create_layout(1, 0, 8), &Records::new());
    let staged_index = AtomicUsize::new(0);
    let run_reader = |seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        while let index @ ..usize::MAX = staged_index.load(Ordering::SeqCst) {
            let planned = &plan[index.saturating_sub(rng.random_range(0..8))];
            if let Err(error) = check_version(&store, planned, &keys, &mut rng) {
                assert_eq!(error, StoreError::UnknownVersion(planned.version));
            }
            // The result depends on the race with the writer's pruning.
            let _ = store.prune(plan[index.saturating_sub(rng.random_range(2..8))].base);
        }
    };
    thread::scope(|scope| {
        for seed in 0..4 {
            scope.spawn(move || run_reader(seed));
        }
        let _guard = EndGuard(&staged_index);
        for (index, planned) in plan.iter().enumerate() {
            stage_version(&store, planned);
            staged_index.store(index, Ordering::SeqCst);
            if rng.random() {
                check_version(&store, planned, &keys, &mut rng).unwrap();
            }
            match index % 6 {
                1 => store.discard(plan[index - 1].version).unwrap(),
                3 => store.prune(planned.version).unwrap(),
                _ => {}
            }
        }
    });
}

#[test]
fn jobs_on_the_pool_hash_versions_in_any_order_without_deadlock() {
    let mut rng = StdRng::seed_from_u64(3);
    let keys = draw_keys(&mut rng, 2000, 0.0);
    let plan = plan_versions(&mut rng, &keys, 20);
    let store = create_store(create_layout(1, 0, 32), &Records::new());
    for planned in &plan {
        stage_version(&store, planned);
    }
    rayon::scope(|scope| {
        for planned in plan.iter().chain(plan.iter().rev()) {
            scope.spawn(|_| {
                check_version(&store, planned, &keys, &mut StdRng::seed_from_u64(4)).unwrap()
            });
        }
    });
}
