//! Keys that are prepared at any moment, for any later version or for none (P1, P2).

use std::thread;

use kiroa_trie::{EarlyUpdates, GroupedUpdates, Store};
use kiroa_types::{Hash, Key, KeyList, StateVersion};
use proptest::prelude::{ProptestConfig, proptest};
use proptest::sample::select;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{histories::draw_genesis, model::*};

const MAX_BYTES: usize = 64 << 20;

fn draw_lists(rng: &mut StdRng, keys: &[Key]) -> Vec<KeyList> {
    let probability = [0.1, 0.7, 1.0][rng.random_range(0..3)];
    let mut draw_list = || {
        let selected = keys.iter().filter(|_| rng.random_bool(probability));
        KeyList::from_keys(&selected.copied().collect::<Vec<_>>())
    };
    vec![draw_list(), draw_list()]
}

/// Draws a block that mostly replaces values, in few of the buckets, or else any block.
fn draw_sparse_block(rng: &mut StdRng, keys: &[Key]) -> Block {
    if rng.random_bool(0.25) {
        return draw_block(rng, keys);
    }
    let key_count = 1 + keys.len() / rng.random_range(3..30);
    let selected: Vec<_> = keys.choose_multiple(rng, key_count).collect();
    let draw_update = |&key| match rng.random_bool(0.5) {
        true => (key, (Some(draw_value(rng)), 0)),
        false => (key, (None, rng.random_range(1..9))),
    };
    selected.into_iter().map(draw_update).collect()
}

/// Runs one tree of versions on `stores`, of which only the first prepares keys.
fn check_versions(mut rng: StdRng, stores: [Store; 2], keys: &[Key], genesis: Records) {
    let (store, mut versions) = (&stores[0], vec![(GENESIS, genesis)]);
    for _ in 0..14 {
        let is_fork = rng.random_bool(0.2);
        let base_index = (versions.len() - 1).saturating_sub(2 * usize::from(is_fork));
        let (base, base_records): (StateVersion, _) = versions[base_index].clone();
        let (block, lists) = (
            draw_sparse_block(&mut rng, keys),
            draw_lists(&mut rng, keys),
        );
        let records = apply_block(&base_records, &block);
        let updates = list_updates(store.layout(), &block);
        let expected = stores[1].resolve(base, &updates).unwrap();
        let version = base.derive_child(&Hash(rng.random()));
        stores[1].stage(base, version, expected.clone()).unwrap();
        let group_list = |list| GroupedUpdates::new(store.layout().partitioning(), list);
        let (early, later) = updates.split_at(rng.random_range(0..=updates.len()));
        let early = EarlyUpdates::new(early.iter().map(group_list).collect());
        let (mode, should_hash) = (rng.random_range(0..8), rng.random_bool(0.7));
        thread::scope(|scope| {
            match mode {
                0 => _ = scope.spawn(|| store.prepare_keys(&lists, MAX_BYTES)),
                1 => store.prepare_keys(&lists, 20_000),
                2 => (),
                _ => store.prepare_keys(&lists, MAX_BYTES),
            }
            if mode == 3 {
                let encoded = expected.encode();
                store.replay_write_sets(base, version, &[&encoded]).unwrap();
                return versions.clear();
            }
            if mode > 5 {
                store.hash_early_updates(base, &early);
            }
            let later: Vec<_> = later.iter().map(group_list).collect();
            let actual = store.resolve_with_early(base, &early, &later).unwrap();
            assert_eq!(
                (actual.digest(), actual.encode()),
                (expected.digest(), expected.encode())
            );
            store.stage(base, version, actual).unwrap();
            if should_hash {
                assert_eq!(store.compute_root(version), stores[1].compute_root(version));
            }
        });
        versions.push((version, records));
    }
    for (version, records) in &versions {
        let proved_keys = Vec::from_iter(keys.choose_multiple(&mut rng, 12).copied());
        check_proofs(&stores[..1], *version, records, &proved_keys);
        check_records(store, *version, records, keys);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn p1_prepared_keys_change_no_write_set_root_read_or_proof(
        seed: u64,
        segment_count in select(&[1, 2, 64][..]),
        key_count in select(&[1, 12, 100, 700, 3000][..]),
        shared_probability in select(&[0.0, 0.0, 0.3][..]),
        prefix_bits in select(&[0, 0, 0, 4, 13, 39][..]),
    ) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (keys, records) = draw_genesis(&mut rng, key_count, shared_probability, prefix_bits);
        let stores = [(); 2].map(|()| create_store(create_layout(1, 0, segment_count), &records));
        check_versions(rng, stores, &keys, records);
    }
}

#[test]
fn keys_that_no_block_changes_stay_within_the_limit_and_are_freed() {
    let mut rng = StdRng::seed_from_u64(1);
    let keys = draw_keys(&mut rng, 20_000, 0.0);
    // Half of the keys belong to the other partition.
    let store = create_store(create_layout(2, 0, 4), &draw_records(&mut rng, &keys));
    let max_bytes = 200_000;
    for list in keys.chunks(700).map(KeyList::from_keys) {
        store.prepare_keys(&[list], max_bytes);
        assert!((1..=max_bytes as u64).contains(&store.count_prepared_bytes()));
    }
    let mut version = GENESIS;
    for _ in 0..9 {
        (version, _) = stage_block(&store, version, &Block::new());
        store.compute_root(version).unwrap();
    }
    assert_eq!(store.count_prepared_bytes(), 0);
}
