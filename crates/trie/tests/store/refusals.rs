//! Invalid input gets a typed error and changes nothing (P5).

use kiroa_trie::{
    Layout, ProofError, StoreBuilder, StoreError, assemble_proof, fold_roots, verify_proof,
};
use kiroa_types::{Hash, Partitioning, SubtreeRoot, UpdateListBuilder, Value};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::model::*;

const ONE: Hash = Hash([1; 32]);
const FOREIGN: Hash = Hash([0xff; 32]);

#[test]
fn foreign_keys_and_repeated_sets_are_refused() {
    let store = create_store(create_layout(2, 0, 4), &Records::new());
    let foreign_error = Some(StoreError::ForeignKey {
        key: FOREIGN,
        partition: 0,
    });
    assert_eq!(store.read(GENESIS, &[ONE, FOREIGN]).err(), foreign_error);
    assert_eq!(store.prove(GENESIS, &FOREIGN).err(), foreign_error);
    let list_set = |key| {
        let mut list = UpdateListBuilder::default();
        list.push_set(&key, &Value::ABSENT);
        list.finish()
    };
    assert_eq!(
        store.resolve(GENESIS, &[list_set(FOREIGN)]).err(),
        foreign_error
    );
    assert_eq!(
        store
            .resolve(GENESIS, &[list_set(ONE), list_set(ONE)])
            .err(),
        Some(StoreError::DuplicateKey(ONE))
    );
    let builder = StoreBuilder::new(store.layout());
    assert_eq!(
        builder
            .load_records(&[(FOREIGN, Value::from_counter(1))])
            .err(),
        foreign_error
    );
    builder
        .load_records(&[(ONE, Value::from_counter(1)); 2])
        .unwrap();
    assert_eq!(
        builder.finish(GENESIS).err(),
        Some(StoreError::DuplicateKey(ONE))
    );
}

#[test]
fn misuse_of_versions_and_segments_is_refused() {
    let store = create_store(create_layout(1, 0, 4), &Records::new());
    let (child, unknown) = (GENESIS.derive_child(&ONE), GENESIS.derive_child(&FOREIGN));
    let write_set = store.resolve(GENESIS, &[]).unwrap();
    store.stage(GENESIS, child, write_set.clone()).unwrap();
    assert_eq!(
        store.stage(GENESIS, child, write_set.clone()),
        Err(StoreError::AlreadyStaged(child))
    );
    assert_eq!(
        store.stage(child, unknown, write_set.clone()),
        Err(StoreError::WrongBase(child))
    );
    assert_eq!(
        store.stage(unknown, child, write_set),
        Err(StoreError::UnknownVersion(unknown))
    );
    assert_eq!(
        store.prune(unknown),
        Err(StoreError::UnknownVersion(unknown))
    );
    assert_eq!(
        store.discard(GENESIS),
        Err(StoreError::OldestVersion(GENESIS))
    );
    assert!(matches!(
        store.export_segment(child, 4),
        Err(StoreError::UnknownSegment { .. })
    ));
    assert!(store.contains_version(GENESIS) && store.contains_version(child));
    for (partition, segment_count) in [(2, 1), (0, 0), (0, 3), (0, 1 << 17)] {
        assert!(Layout::new(Partitioning::new(2).unwrap(), partition, segment_count).is_err());
    }
}

fn corrupt_bytes(rng: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let index = rng.random_range(0..bytes.len());
    match rng.random_range(0..4) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, rng.random()),
        2 => bytes[index..]
            .iter_mut()
            .take(11)
            .for_each(|byte| *byte = 0xff),
        _ => bytes[index] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

#[test]
fn corrupt_write_sets_and_segments_are_refused_or_give_a_consistent_store() {
    let mut rng = StdRng::seed_from_u64(6);
    let keys = draw_keys(&mut rng, 30, 0.5);
    let records = draw_records(&mut rng, &keys[..20]);
    let stores = [create_store(create_layout(1, 0, 1), &records)];
    let segment = stores[0].export_segment(GENESIS, 0).unwrap();
    let mut refusal_count = 0;
    for _ in 0..3000 {
        let updates = list_updates(stores[0].layout(), &draw_block(&mut rng, &keys));
        let encoded = corrupt_bytes(
            &mut rng,
            &stores[0].resolve(GENESIS, &updates).unwrap().encode(),
        );
        if let Ok(write_set) = stores[0].decode_write_set(GENESIS, &encoded) {
            let block = write_set
                .iter()
                .map(|(key, value)| (*key, (Value::new(value), 0)))
                .collect();
            let version = GENESIS.derive_child(&ONE);
            stores[0].stage(GENESIS, version, write_set).unwrap();
            check_proofs(&stores, version, &apply_block(&records, &block), &[]);
            stores[0].discard(version).unwrap();
        } else {
            refusal_count += 1;
        }
        let (builder, segment) = (
            StoreBuilder::new(stores[0].layout()),
            corrupt_bytes(&mut rng, &segment),
        );
        let expected = builder
            .load_segment(0, &segment)
            .map_or(&[][..], |()| &segment);
        assert_eq!(
            builder
                .finish(GENESIS)
                .unwrap()
                .export_segment(GENESIS, 0)
                .unwrap(),
            expected
        );
    }
    assert!(refusal_count > 1000);
}

#[test]
fn data_of_another_partition_or_segment_is_refused() {
    let records = Records::from([(FOREIGN, Value::from_counter(1))]);
    let source = create_store(create_layout(2, 1, 2), &records);
    let (_, encoded) = stage_block(&source, GENESIS, &[(FOREIGN, (None, 1))].into());
    let segment = source.export_segment(GENESIS, 1).unwrap();
    assert!(
        StoreBuilder::new(source.layout())
            .load_segment(0, &segment)
            .is_err()
    );
    assert!(
        StoreBuilder::new(create_layout(2, 0, 2))
            .apply_write_set(&encoded, |_| true)
            .is_err()
    );
    let builder = StoreBuilder::new(source.layout());
    assert!(builder.apply_write_set(&encoded, |_| true).is_err());
    assert!(builder.finish(GENESIS).is_err());
}

#[test]
fn altered_proofs_and_claims_are_refused() {
    let mut rng = StdRng::seed_from_u64(7);
    let keys = draw_keys(&mut rng, 60, 0.2);
    let records = draw_records(&mut rng, &keys[..30]);
    let store = create_store(create_layout(1, 0, 4), &records);
    let roots = [store.compute_root(GENESIS).unwrap()];
    let root = fold_roots(&roots).unwrap();
    for key in &keys {
        let (value, partial_proof) = (get_value(&records, key), store.prove(GENESIS, key).unwrap());
        assert!(assemble_proof(&[SubtreeRoot::Empty], key, &partial_proof).is_err());
        let mut proof = assemble_proof(&roots, key, &partial_proof).unwrap();
        for claim in [Value::ABSENT, Value::from_counter(99)]
            .iter()
            .filter(|&&claim| claim != value)
        {
            assert_eq!(
                verify_proof(&root, key, claim, &proof),
                Err(ProofError::ValueMismatch(*key))
            );
        }
        proof.siblings[0].0[9] ^= 1;
        assert!(matches!(
            verify_proof(&root, key, &value, &proof),
            Err(ProofError::RootMismatch { .. })
        ));
        proof.siblings.resize(257, ONE);
        assert_eq!(
            verify_proof(&root, key, &value, &proof),
            Err(ProofError::TooManySiblings(257))
        );
    }
    assert_eq!(fold_roots(&[]), Err(ProofError::InvalidPartitionCount(0)));
}
