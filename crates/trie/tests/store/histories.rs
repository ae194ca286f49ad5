//! Random histories of staging, forks, hashing, discarding and pruning (P1, P2).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kiroa_trie::{RestoreLimits, Store, StoreError};
use kiroa_types::{Hash, Key, KeyList, StateVersion, SubtreeRoot, Value};
use proptest::prelude::{ProptestConfig, proptest};
use proptest::sample::select;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::model::*;

/// Runs all steps of the restoration of `version`.
pub(crate) fn run_restoration(
    store: &Store,
    version: StateVersion,
    expected_root: SubtreeRoot,
    limits: RestoreLimits,
    read_block: impl Fn(StateVersion) -> Result<Option<(StateVersion, Bytes)>, StoreError>,
) -> Result<Option<SubtreeRoot>, StoreError> {
    let restoration = &mut store.begin_restoration().unwrap();
    loop {
        let step = store.step_restoration(restoration, version, expected_root, limits, &read_block);
        if let std::task::Poll::Ready(root) = step? {
            return Ok(root);
        }
    }
}

pub(crate) struct History {
    pub(crate) rng: StdRng,
    pub(crate) keys: Vec<Key>,
    pub(crate) stores: Vec<Store>,
    /// The records and the ancestors, itself included, of each retained version.
    pub(crate) versions: BTreeMap<StateVersion, (Records, BTreeSet<StateVersion>)>,
    /// The base of each version that was ever staged, and its encoded write set in each store.
    pub(crate) edges: BTreeMap<StateVersion, (StateVersion, Vec<Bytes>)>,
    /// The records of each pruned ancestor of the oldest version.
    pruned: BTreeMap<StateVersion, Records>,
}

/// Draws distinct keys, and the records of some of them.
pub(crate) fn draw_genesis(
    rng: &mut StdRng,
    key_count: usize,
    shared_probability: f64,
    prefix_bits: usize,
) -> (Vec<Key>, Records) {
    let mut keys = draw_keys(rng, key_count, shared_probability);
    share_prefix(&mut keys, prefix_bits);
    keys.sort_by_key(|key| Hash::digest(&key.0));
    keys.dedup();
    let genesis_count = rng.random_range(0..=keys.len());
    let records = draw_records(rng, &keys[..genesis_count]);
    (keys, records)
}

impl History {
    pub(crate) fn new(rng: StdRng, keys: Vec<Key>, stores: Vec<Store>, genesis: Records) -> Self {
        Self {
            rng,
            keys,
            stores,
            versions: [(GENESIS, (genesis, [GENESIS].into()))].into(),
            edges: BTreeMap::new(),
            pruned: BTreeMap::new(),
        }
    }

    fn stage_child(&mut self, base: StateVersion) {
        let block = draw_block(&mut self.rng, &self.keys);
        let version = base.derive_child(&Hash(self.rng.random()));
        let (base_records, ancestors) = &self.versions[&base];
        let records = apply_block(base_records, &block);
        for store in &self.stores {
            let write_set = store
                .resolve(base, &list_updates(store.layout(), &block))
                .unwrap();
            let changed_keys = block.keys().filter(|key| {
                store.layout().find_segment(key).is_ok()
                    && records.get(key) != base_records.get(key)
            });
            let expected =
                changed_keys.map(|key| (key, records.get(key).map_or(&[][..], Value::as_bytes)));
            assert!(write_set.iter().eq(expected));
            let edge = self.edges.entry(version).or_insert((base, Vec::new()));
            edge.1.push(write_set.encode());
            let decoded = store.decode_write_set(base, &write_set.encode()).unwrap();
            assert_eq!(
                (decoded.digest(), decoded.encode()),
                (write_set.digest(), write_set.encode())
            );
            store
                .stage(
                    base,
                    version,
                    if self.rng.random() {
                        decoded
                    } else {
                        write_set
                    },
                )
                .unwrap();
        }
        self.versions
            .insert(version, (records, ancestors | &[version].into()));
    }

    /// Keeps the descendants of `version` if `is_prune`, and otherwise the other versions.
    fn remove_versions(&mut self, version: StateVersion, is_prune: bool) {
        for ancestor in (self.versions[&version].1.iter()).filter(|&&it| is_prune && it != version)
        {
            let records = self.versions.get(ancestor).map(|it| it.0.clone());
            self.pruned.extend(records.map(|it| (*ancestor, it)));
        }
        for store in &self.stores {
            if is_prune {
                store.prune(version)
            } else {
                store.discard(version)
            }
            .unwrap();
        }
        self.versions.retain(|&other, (_, ancestors)| {
            let is_retained = ancestors.contains(&version) == is_prune;
            let error = self.stores[0].read(other, &[]).err();
            assert_eq!(
                error,
                (!is_retained).then_some(StoreError::UnknownVersion(other))
            );
            is_retained
        });
    }

    /// Updates values from a random version, which may be a descendant or on another branch.
    fn check_updated_values(&mut self, version: StateVersion) {
        let old_version = *self.versions.keys().choose(&mut self.rng).unwrap();
        let records = &self.versions[&version].0;
        for store in &self.stores {
            let is_owned = |key: &Key| store.layout().find_segment(key).is_ok();
            let keys: Vec<_> = self.keys.iter().copied().filter(is_owned).collect();
            let prefetched = store.prefetch_values(old_version, &KeyList::from_keys(&keys));
            let values = store.update_values(version, &prefetched.unwrap());
            let expected =
                (keys.iter()).map(|key| records.get(key).map_or(&[][..], Value::as_bytes));
            assert!(values.unwrap().iter().eq(expected));
        }
    }

    /// Restores a random pruned version from the encoded write sets, and checks it.
    pub(crate) fn check_restored_version(&mut self) {
        let Some((&version, records)) = self.pruned.iter().choose(&mut self.rng) else {
            return;
        };
        for (index, store) in self.stores.iter().enumerate() {
            let read_block = |child| {
                let (base, write_sets) = &self.edges[&child];
                Ok::<_, StoreError>(Some((*base, write_sets[index].clone())))
            };
            let restore_version = |expected_root, min_height, max_bytes| {
                let limits = RestoreLimits {
                    min_height,
                    max_bytes,
                };
                run_restoration(store, version, expected_root, limits, read_block)
            };
            let (unknown, height) = (SubtreeRoot::UNKNOWN, version.height);
            assert_eq!(restore_version(unknown, height + 1, u64::MAX), Ok(None));
            if self.rng.random_ratio(1, 4) {
                store.trim_restored_versions(RestoreLimits {
                    min_height: 0,
                    max_bytes: 0,
                });
                assert_eq!(restore_version(unknown, 0, 0), Ok(None));
                let wrong_root = SubtreeRoot::Internal(Hash([1; 32]));
                assert!(restore_version(wrong_root, 0, u64::MAX).is_err());
                assert_eq!(
                    store.read(version, &[]).err(),
                    Some(StoreError::UnknownVersion(version))
                );
            }
            restore_version(unknown, height, u64::MAX).unwrap().unwrap();
            check_records(store, version, records, &self.keys);
        }
        let keys = Vec::from_iter(self.keys.choose_multiple(&mut self.rng, 8).copied());
        check_proofs(&self.stores, version, records, &keys);
    }

    pub(crate) fn run_step(&mut self) {
        let version = *self.versions.keys().choose(&mut self.rng).unwrap();
        let records = &self.versions[&version].0;
        match self.rng.random_range(0..14) {
            0..3 => self.stage_child(version),
            3..6 => self.stage_child(*self.versions.keys().last().unwrap()),
            6 if version != self.stores[0].get_oldest_version() => {
                self.remove_versions(version, false)
            }
            7 => self.remove_versions(version, true),
            8 => self.check_updated_values(version),
            9..11 => self
                .stores
                .iter()
                .for_each(|store| check_records(store, version, records, &self.keys)),
            _ => {
                let mut keys: Vec<_> = self
                    .keys
                    .choose_multiple(&mut self.rng, 8)
                    .copied()
                    .collect();
                keys.push(Hash(self.rng.random()));
                check_proofs(&self.stores, version, records, &keys);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn every_version_of_a_random_history_matches_the_model_and_nomt(
        seed: u64,
        partition_count in select(&[1, 1, 2, 4, 16, 256][..]),
        segment_count in select(&[1, 2, 64][..]),
        records_per_bucket in select(&[1, 2, 3, 5, 16][..]),
        key_count in select(&[1, 2, 3, 12, 100, 700][..]),
        shared_probability in select(&[0.0, 0.3, 1.0][..]),
        prefix_bits in select(&[0, 0, 0, 4, 13, 34, 39, 57][..]),
    ) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (keys, records) = draw_genesis(&mut rng, key_count, shared_probability, prefix_bits);
        let segment_count = usize::min(segment_count, 512 / partition_count);
        let stores = (0..partition_count as u16)
            .map(|partition| create_layout(partition_count, partition, segment_count))
            .map(|layout| create_store(layout.with_records_per_bucket(records_per_bucket), &records))
            .collect();
        let mut history = History::new(rng, keys, stores, records);
        for _ in 0..2 {
            (0..20).for_each(|_| history.run_step());
            history.check_restored_version();
        }
    }
}

/// Runs `blocks` on an empty store, then checks every version.
fn check_chain(keys: &[Key], blocks: impl Iterator<Item = Block>) {
    let stores = [create_store(create_layout(1, 0, 1), &Records::new())];
    let mut chain = vec![(GENESIS, Records::new())];
    for block in blocks {
        let (base, records) = chain.last().unwrap();
        let (version, encoded) = stage_block(&stores[0], *base, &block);
        assert_eq!(
            base.derive_child(
                &stores[0]
                    .decode_write_set(*base, &encoded)
                    .unwrap()
                    .digest()
            ),
            version
        );
        chain.push((version, apply_block(records, &block)));
    }
    for (version, records) in chain.iter().rev() {
        check_proofs(&stores, *version, records, &keys[..2]);
        check_records(&stores[0], *version, records, keys);
    }
}

/// Blocks that create all of `keys`, credit them, delete most, and create them again.
fn list_life_cycle_blocks(keys: &[Key]) -> impl Iterator<Item = Block> {
    let (create, credit, delete) = (
        (Some(Value::from_counter(5)), 0),
        (None, 1),
        (Some(Value::ABSENT), 0),
    );
    let phases = [(0, create), (1, credit), (3, delete), (0, credit)];
    phases
        .into_iter()
        .map(|(start, update)| keys[start..].iter().map(|&key| (key, update)).collect())
}

#[test]
fn a_stripe_grows_onto_mapped_memory_shrinks_and_grows_again() {
    let keys = draw_keys(&mut StdRng::seed_from_u64(1), 70_000, 0.0);
    check_chain(&keys, list_life_cycle_blocks(&keys));
}

/// A pass over the bucket for each key would take this test 10^10 steps.
#[test]
fn many_keys_that_share_232_bits_form_one_working_bucket() {
    let create_key = |index: u32| {
        let mut key = Hash([0xa5; 32]);
        key.0[28..].copy_from_slice(&(index * 101).to_be_bytes());
        key
    };
    let keys: Vec<_> = (0..100_000).map(create_key).collect();
    check_chain(&keys, list_life_cycle_blocks(&keys));
}

#[test]
fn pruning_a_long_unhashed_chain_keeps_its_last_version() {
    let stores = [create_store(create_layout(1, 0, 1), &Records::new())];
    let key = Hash::digest(b"key");
    let block = Block::from([(key, (None, 1))]);
    let version = (0..3000).fold(GENESIS, |base, _| stage_block(&stores[0], base, &block).0);
    stores[0].prune(version).unwrap();
    check_proofs(
        &stores,
        version,
        &[(key, Value::from_counter(3000))].into(),
        &[key],
    );
}
