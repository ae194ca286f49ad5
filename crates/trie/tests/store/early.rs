//! Blocks of which some updates are resolved and hashed before the others arrive (P1, P2).

use std::thread;

use kiroa_trie::{EarlyUpdates, GroupedUpdates, Store, StoreError};
use kiroa_types::{Hash, Key, UpdateList, UpdateListBuilder, Value};
use proptest::prelude::{ProptestConfig, proptest};
use proptest::sample::select;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{histories::draw_genesis, model::*};

fn group_lists(store: &Store, lists: &[UpdateList]) -> Vec<GroupedUpdates> {
    let group_list = |list| GroupedUpdates::new(store.layout().partitioning(), list);
    lists.iter().map(group_list).collect()
}

/// Returns three early lists and the later updates of `block`. Those of one key may be in several.
fn divide_updates(rng: &mut StdRng, block: &Block) -> [UpdateList; 4] {
    let later_probability = [0.0, 0.1, 0.1, 0.5, 1.0][rng.random_range(0..5)];
    let mut lists: [UpdateListBuilder; 4] = Default::default();
    let mut draw_side = || match rng.random_bool(later_probability) {
        true => 3,
        false => rng.random_range(0..8usize).saturating_sub(5),
    };
    for (key, (set_value, credit)) in block {
        set_value.inspect(|value| lists[draw_side()].push_set(key, value));
        lists[draw_side()].push_credit(key, 7);
        lists[draw_side()].push_credit(key, credit.wrapping_sub(7));
    }
    lists.map(UpdateListBuilder::finish)
}

fn check_chain(mut rng: StdRng, store: Store, keys: &[Key], genesis: Records) {
    let stores = [store];
    let (store, mut chain) = (&stores[0], vec![(GENESIS, genesis)]);
    for _ in 0..6 {
        let (base, base_records) = chain.last().unwrap().clone();
        let block = draw_block(&mut rng, keys);
        let lists = divide_updates(&mut rng, &block);
        let expected = store.resolve(base, &lists).unwrap();
        let early = EarlyUpdates::default();
        for list in lists[..3].chunks(1) {
            if rng.random_bool(0.4) {
                store.hash_early_updates(base, &early);
            }
            early.append_lists(group_lists(store, list));
        }
        let version = base.derive_child(&Hash(rng.random()));
        let stage_version = || {
            let later_lists = group_lists(store, &lists[3..]);
            let actual = store.resolve_with_early(base, &early, &later_lists);
            let actual = actual.unwrap();
            assert_eq!(
                (actual.digest(), actual.encode()),
                (expected.digest(), expected.encode())
            );
            store.stage(base, version, actual).unwrap();
            store.compute_root(version).unwrap();
        };
        match rng.random_range(0..5) {
            0 => thread::scope(|scope| {
                scope.spawn(|| store.hash_early_updates(base, &early));
                stage_version();
            }),
            1 => {
                // The updates of an abandoned attempt are hashed first.
                let block = draw_block(&mut rng, keys);
                let lists = group_lists(store, &list_updates(store.layout(), &block));
                store.hash_early_updates(base, &EarlyUpdates::new(lists));
                store.hash_early_updates(base, &early);
                stage_version();
            }
            _ => {
                store.hash_early_updates(base, &early);
                check_records(store, base, &base_records, keys);
                if rng.random_bool(0.2) {
                    store.prune(base).unwrap();
                    chain.drain(..chain.len() - 1);
                }
                stage_version();
            }
        }
        chain.push((version, apply_block(&base_records, &block)));
    }
    for (version, records) in &chain {
        let proved_keys = Vec::from_iter(keys.choose_multiple(&mut rng, 24).copied());
        check_proofs(&stores, *version, records, &proved_keys);
        check_records(store, *version, records, keys);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 120, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn early_updates_change_no_write_set_root_read_or_proof(
        seed: u64,
        segment_count in select(&[1, 2, 64][..]),
        key_count in select(&[1, 12, 700, 4000][..]),
        shared_probability in select(&[0.0, 0.0, 0.3][..]),
        prefix_bits in select(&[0, 0, 0, 4, 13, 39][..]),
    ) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (keys, records) = draw_genesis(&mut rng, key_count, shared_probability, prefix_bits);
        let store = create_store(create_layout(1, 0, segment_count), &records);
        check_chain(rng, store, &keys, records);
    }
}

fn create_set_list(key: &Key) -> UpdateList {
    let mut builder = UpdateListBuilder::default();
    builder.push_set(key, &Value::from_counter(1));
    builder.finish()
}

#[test]
fn key_that_is_set_early_and_again_later_is_refused() {
    let (store, key) = (
        create_store(create_layout(1, 0, 1), &Records::new()),
        Hash::digest(b"key"),
    );
    let create_lists = || group_lists(&store, &[create_set_list(&key)]);
    let early = EarlyUpdates::new(create_lists());
    store.hash_early_updates(GENESIS, &early);
    let result = store.resolve_with_early(GENESIS, &early, &create_lists());
    assert_eq!(result.err(), Some(StoreError::DuplicateKey(key)));
}

#[test]
fn p2_early_updates_are_resolved_again_if_their_base_is_staged_again() {
    let store = create_store(create_layout(1, 0, 1), &Records::new());
    let (key, base) = (Hash::digest(b"key"), GENESIS.derive_child(&Hash::ZERO));
    let list_credits = |amount| list_updates(store.layout(), &[(key, (None, amount))].into());
    let early = EarlyUpdates::new(group_lists(&store, &list_credits(1)));
    for amount in [10, 20] {
        let write_set = store.resolve(GENESIS, &list_credits(amount)).unwrap();
        store.stage(GENESIS, base, write_set).unwrap();
        store.compute_root(base).unwrap();
        store.hash_early_updates(base, &early);
        let write_set = store.resolve_with_early(base, &early, &[]).unwrap();
        let expected = Value::from_counter(amount + 1);
        assert!(write_set.iter().eq([(&key, expected.as_bytes())]));
        store.discard(base).unwrap();
    }
}
