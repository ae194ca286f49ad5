//! Random histories with merges, restarts, changing memory limits and failing reads (P1 to P3).
//! The oldest retained version is the committed one, and the cursors are anywhere above it.

use std::collections::BTreeMap;

use bytes::Bytes;
use kiroa_trie::{Merge, SegmentLimits, SegmentRange, StoreError, decode_segment};
use kiroa_types::{Key, StateVersion, Value};
use proptest::prelude::{ProptestConfig, proptest};
use proptest::sample::select;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    files::{Files, pack_records},
    histories::{History, draw_genesis},
    model::*,
};

struct PagedHistory {
    history: History,
    /// For each store.
    files: Vec<Files>,
    /// The prepared merge of each store that has one.
    merges: BTreeMap<usize, Merge>,
    /// The bucket hashes of some versions in each store.
    bucket_hashes: BTreeMap<(StateVersion, usize), Bytes>,
}

/// Draws a limit at which all, some or none of the stripes are paged.
fn draw_memory_limit(rng: &mut StdRng, files: &Files) -> u64 {
    files.find_min_limit() + [0, 0, 3_000, 20_000, 100_000, 1 << 40].choose(rng).unwrap()
}

/// Returns the value of a call that may also be refused.
fn accept_refusal<T>(result: Result<T, StoreError>) -> Option<T> {
    let result = result
        .inspect_err(|error| assert!(matches!(error, StoreError::Unreadable { .. }), "{error}"));
    result.ok()
}

impl PagedHistory {
    fn get_committed(&self) -> StateVersion {
        self.history.stores[0].get_oldest_version()
    }

    fn draw_version(&mut self) -> StateVersion {
        *self
            .history
            .versions
            .keys()
            .choose(&mut self.history.rng)
            .unwrap()
    }

    /// Logs the blocks that pruning has committed.
    fn extend_logs(&mut self) {
        for &version in &self.history.versions[&self.get_committed()].1 {
            for (index, files) in self.files.iter_mut().enumerate() {
                if version.height > files.log.len() as u64 {
                    let hashes = self
                        .bucket_hashes
                        .remove(&(version, index))
                        .unwrap_or_default();
                    files
                        .log
                        .push((self.history.edges[&version].1[index].clone(), hashes));
                }
            }
        }
    }

    fn collect_bucket_hashes(&mut self, index: usize) {
        for &version in self.history.versions.keys() {
            let hashes = self.history.stores[index]
                .encode_bucket_hashes(version)
                .unwrap();
            self.bucket_hashes.entry((version, index)).or_insert(hashes);
        }
    }

    /// Draws a segment or, sometimes, the range of several.
    fn draw_range(&mut self, index: usize) -> SegmentRange {
        let (rng, files) = (&mut self.history.rng, &self.files[index]);
        let range = *files.list_ranges().choose(rng).unwrap();
        let stripe = files
            .layout
            .list_stripe_ranges()
            .find(|stripe| stripe.covers(range))
            .unwrap();
        let depth = [
            range.depth,
            rng.random_range(stripe.depth..=range.depth),
            stripe.depth,
        ][rng.random_range(0..3)];
        SegmentRange {
            first: range.first & !(u64::MAX >> depth),
            depth,
        }
    }

    fn check_merge(&self, merge: &Merge, range: SegmentRange) {
        let segments = merge.segments().iter();
        let records: Vec<_> = segments
            .map(|segment| decode_segment(&segment.bytes).unwrap().1)
            .collect();
        assert_eq!(
            records.concat(),
            pack_records(&self.history.versions[&self.get_committed()].0, range)
        );
    }

    /// Installs the store's prepared merge, or prepares one.
    fn step_merge(&mut self, index: usize) {
        if let Some(merge) = self.merges.remove(&index) {
            return self.files[index].install_merge(&self.history.stores[index], merge);
        }
        let (committed, range) = (self.get_committed(), self.draw_range(index));
        let (store, limits) = (&self.history.stores[index], self.files[index].limits);
        let merge = match self.history.rng.random() {
            true => store.prepare_merge(committed, range, limits),
            false => store.prepare_repair(
                committed,
                range,
                &[(
                    range,
                    pack_records(&self.history.versions[&committed].0, range).into(),
                )],
                limits,
            ),
        };
        self.check_merge(merge.as_ref().unwrap(), range);
        self.merges.insert(index, merge.unwrap());
    }

    fn change_memory_limit(&mut self, index: usize) {
        let committed = self.get_committed();
        let (store, files) = (&self.history.stores[index], &mut self.files[index]);
        store.set_memory_limit(draw_memory_limit(&mut self.history.rng, files));
        if !self.merges.contains_key(&index) {
            files.run_selected_merges(store, committed);
        }
    }

    /// Opens the store from its files, and stages its other versions from their write sets.
    fn restart_store(&mut self, index: usize) {
        let (committed, history) = (self.get_committed(), &mut self.history);
        self.merges.remove(&index);
        let limit = draw_memory_limit(&mut history.rng, &self.files[index]);
        let store = self.files[index].open_store(limit, committed).unwrap();
        assert_eq!(
            store.compute_root(committed),
            history.stores[index].compute_root(committed)
        );
        for &version in history.versions.keys().skip(1) {
            let (base, write_sets) = &history.edges[&version];
            store
                .stage(
                    *base,
                    version,
                    store.decode_write_set(*base, &write_sets[index]).unwrap(),
                )
                .unwrap();
        }
        history.stores[index] = store;
    }

    /// While reads fail, every call is right or refused, and leaves the store right.
    fn run_with_faults(&mut self, index: usize) {
        let (version, committed, range) = (
            self.draw_version(),
            self.get_committed(),
            self.draw_range(index),
        );
        let History {
            rng,
            keys,
            stores,
            versions,
            ..
        } = &mut self.history;
        let (store, files, records) = (&stores[index], &self.files[index], &versions[&version].0);
        let is_owned = |key: &Key| store.layout().find_segment(key).is_ok();
        let keys: Vec<_> = keys
            .choose_multiple(rng, 5)
            .copied()
            .filter(is_owned)
            .collect();
        files.set_fault_seed(rng.random_range(1..u64::MAX));
        let values = accept_refusal(store.read(version, &keys));
        let root = accept_refusal(store.compute_root(version));
        let proofs: Vec<_> = keys
            .iter()
            .map(|key| accept_refusal(store.prove(version, key)))
            .collect();
        let exported = accept_refusal(store.export_range(version, range));
        let merge = accept_refusal(store.prepare_merge(committed, range, files.limits));
        files.set_fault_seed(0);
        let expected = keys
            .iter()
            .map(|key| records.get(key).map_or(&[][..], Value::as_bytes));
        assert!(values.is_none_or(|values| values.iter().eq(expected)));
        assert!(root.is_none_or(|root| Ok(root) == store.compute_root(version)));
        for (key, proof) in keys.iter().zip(proofs) {
            assert!(proof.is_none_or(|proof| Ok(proof) == store.prove(version, key)));
        }
        assert!(exported.is_none_or(|bytes| bytes == pack_records(records, range)));
        merge.inspect(|merge| self.check_merge(merge, range));
    }

    fn run_step(&mut self) {
        let index = self.history.rng.random_range(0..self.files.len());
        match self.history.rng.random_range(0..16) {
            0..4 => self.step_merge(index),
            4 => self.change_memory_limit(index),
            5 => self.restart_store(index),
            6 => self.run_with_faults(index),
            7 => self.collect_bucket_hashes(index),
            _ => {
                self.history.run_step();
                self.extend_logs();
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn every_version_of_a_paged_history_matches_the_model_and_nomt(
        seed: u64,
        partition_count in select(&[1, 1, 1, 2, 4][..]),
        segment_count in select(&[1, 1, 2, 8][..]),
        max_segment_bytes in select(&[100, 2_000, 1 << 20][..]),
        max_bucket_records in select(&[1, 3, 40][..]),
        key_count in select(&[1, 2, 3, 12, 100, 100, 700, 700][..]),
        shared_probability in select(&[0.0, 0.0, 0.3, 1.0][..]),
        prefix_bits in select(&[0, 0, 0, 4, 13, 34, 39, 57][..]),
    ) {
        let mut rng = StdRng::seed_from_u64(seed);
        let (keys, records) = draw_genesis(&mut rng, key_count, shared_probability, prefix_bits);
        let limits = SegmentLimits { max_segment_bytes, max_bucket_records };
        let files: Vec<_> = (0..partition_count as u16)
            .map(|partition| create_layout(partition_count, partition, segment_count))
            .map(|layout| Files::new(layout, limits, &records))
            .collect();
        let stores = (files.iter())
            .map(|files| files.open_store(draw_memory_limit(&mut rng, files), GENESIS).unwrap())
            .collect();
        let mut history = PagedHistory {
            history: History::new(rng, keys, stores, records),
            files,
            merges: BTreeMap::new(),
            bucket_hashes: BTreeMap::new(),
        };
        for _ in 0..4 {
            (0..20).for_each(|_| history.run_step());
            history.history.check_restored_version();
        }
    }
}
