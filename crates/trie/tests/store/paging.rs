//! The reads and memory of a paged store, and what it refuses.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use kiroa_trie::{
    MemoryUsage, RestoreLimits, SegmentLimits, Store, StoreError, decode_segment, encode_segments,
};
use kiroa_types::{Hash, Key, StateVersion, SubtreeRoot, Value};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    files::{Files, pack_records},
    model::*,
};

const KEY_COUNT: usize = 40_000;
/// Ten bytes a key.
const MEMORY_LIMIT: u64 = 10 * KEY_COUNT as u64;

/// A store with a chain of committed blocks.
struct Chain {
    rng: StdRng,
    keys: Vec<Key>,
    files: Files,
    store: Store,
    version: StateVersion,
    records: Records,
}

fn create_credits<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Block {
    keys.into_iter().map(|&key| (key, (None, 1))).collect()
}

fn sum_usage(usage: MemoryUsage) -> u64 {
    usage.resident_bytes + usage.index_bytes + usage.overlay_bytes + usage.cache_bytes
}

impl Chain {
    fn new(genesis_count: usize, memory_limit: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let keys = draw_keys(&mut rng, KEY_COUNT, 0.0);
        let records = keys[..genesis_count]
            .iter()
            .map(|&key| (key, Value::from_counter(9)))
            .collect();
        let limits = SegmentLimits {
            max_segment_bytes: 64 << 10,
            ..SegmentLimits::default()
        };
        let files = Files::new(create_layout(1, 0, 4), limits, &records);
        Self {
            store: files.open_store(memory_limit, GENESIS).unwrap(),
            version: GENESIS,
            rng,
            keys,
            files,
            records,
        }
    }

    fn commit_block(&mut self, block: &Block) {
        let (version, encoded) = stage_block(&self.store, self.version, block);
        self.files.log.push((
            encoded.into(),
            self.store.encode_bucket_hashes(version).unwrap(),
        ));
        (self.version, self.records) = (version, apply_block(&self.records, block));
    }

    fn commit_credits(&mut self, key_count: usize) {
        let block = create_credits(self.keys.choose_multiple(&mut self.rng, key_count));
        self.commit_block(&block);
    }

    fn count_reads(&self) -> u64 {
        self.store.get_read_counts().bucket_count
    }

    fn check_state(&self, store: &Store) {
        check_records(store, self.version, &self.records, &self.keys);
        check_proofs(
            std::slice::from_ref(store),
            self.version,
            &self.records,
            &self.keys[..20],
        );
    }
}

#[test]
fn a_cold_key_costs_one_read_from_its_opening_to_its_root() {
    let mut chain = Chain::new(KEY_COUNT, MEMORY_LIMIT);
    let keys = chain.keys[..50].to_vec();
    chain.store.open_keys(&keys, 1).unwrap();
    let read_count = chain.count_reads();
    assert!((45..=50).contains(&read_count), "{read_count} reads");
    chain.store.read(GENESIS, &keys).unwrap();
    chain.commit_block(&create_credits(&keys));
    assert_eq!(chain.count_reads(), read_count);
}

/// Each stripe has fewer buckets than a large one has top nodes.
#[test]
fn restored_version_of_a_small_store_reads_only_the_buckets_of_its_changes() {
    let mut chain = Chain::new(600, 10_000);
    assert!(!chain.store.is_resident());
    let block = create_credits(&chain.keys[..1]);
    chain.commit_block(&block);
    chain.store.prune(chain.version).unwrap();
    let (read_count, encoded) = (chain.count_reads(), &chain.files.log[0].0);
    let limits = RestoreLimits {
        min_height: 0,
        max_bytes: u64::MAX,
    };
    let read_block = |_| Ok::<_, StoreError>(Some((GENESIS, encoded.clone())));
    let root = crate::histories::run_restoration(
        &chain.store,
        GENESIS,
        SubtreeRoot::UNKNOWN,
        limits,
        read_block,
    );
    assert!(root.unwrap().is_some());
    let read_count = chain.count_reads() - read_count;
    assert!(read_count <= 3, "{read_count} reads");
}

#[test]
fn pinned_block_that_exceeds_the_cache_reads_each_bucket_once() {
    let mut chain = Chain::new(KEY_COUNT, MEMORY_LIMIT);
    let (keys, later_keys) = chain.keys.split_at(KEY_COUNT / 2);
    let block = create_credits(keys);
    chain.store.pin_buckets(Some(1));
    chain.store.open_keys(keys, 1).unwrap();
    chain.store.open_keys(later_keys, 2).unwrap();
    assert!(sum_usage(chain.store.get_memory_usage()) > MEMORY_LIMIT);
    let read_count = chain.count_reads();
    assert_eq!(chain.store.count_block_reads(), read_count);
    chain.store.read(GENESIS, keys).unwrap();
    chain.commit_block(&block);
    assert_eq!(chain.count_reads(), read_count);
    chain.store.pin_buckets(None);
    chain.store.read(chain.version, &chain.keys[..1]).unwrap();
    assert!(chain.store.get_memory_usage().cache_bytes < MEMORY_LIMIT);
}

#[test]
fn imported_buckets_replace_the_reads_and_join_those_that_are_partly_open() {
    let [reader, mut chain] = [(); 2].map(|()| Chain::new(KEY_COUNT, MEMORY_LIMIT));
    let mut keys = chain.keys.clone();
    keys.sort();
    // Each store has opened other keys of the same buckets.
    let select_keys = |first: usize| Vec::from_iter(keys[first..300].iter().step_by(7).copied());
    let mut shared_keys = select_keys(0);
    shared_keys.extend(draw_keys(&mut chain.rng, 30, 0.0));
    reader.store.open_keys(&select_keys(2)[..10], 1).unwrap();
    chain.store.open_keys(&select_keys(4), 1).unwrap();
    let read_count = chain.count_reads();
    let buckets = reader.store.open_keys(&shared_keys, 1).unwrap();
    assert_eq!(reader.store.open_keys(&shared_keys, 1).unwrap().len(), 0);
    chain.store.import_buckets(&buckets, 1);
    shared_keys.extend(select_keys(4));
    check_records(&chain.store, GENESIS, &chain.records, &shared_keys);
    chain.commit_block(&create_credits(&shared_keys));
    assert_eq!(chain.count_reads(), read_count);
    chain.check_state(&chain.store);
}

#[test]
fn p2_outdated_or_altered_buckets_change_no_value() {
    let [reader, mut chain] = [(); 2].map(|()| Chain::new(KEY_COUNT, MEMORY_LIMIT));
    let keys = chain.keys[..4].to_vec();
    let buckets = reader.store.open_keys(&keys[..3], 1).unwrap();
    for bit_index in 0..8 * buckets.len() {
        let mut altered = buckets.to_vec();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        chain.store.import_buckets(&altered[..], 1);
        chain.store.import_buckets(&buckets[..bit_index / 8], 1);
    }
    chain.check_state(&chain.store);
    let outdated = reader.store.open_keys(&keys[3..], 1).unwrap();
    chain.commit_block(&create_credits(&keys));
    let imported_count = chain.store.get_read_counts().imported_count;
    chain.store.import_buckets(&outdated, 1);
    assert_eq!(chain.store.get_read_counts().imported_count, imported_count);
    chain.check_state(&chain.store);
}

#[test]
fn the_keys_of_one_stripe_can_use_the_whole_cache() {
    let chain = Chain::new(KEY_COUNT, MEMORY_LIMIT);
    let stripe = chain.files.layout.list_stripe_ranges().next().unwrap();
    let keys = chain
        .keys
        .iter()
        .filter(|key| stripe.contains(key.get_prefix()));
    let keys: Vec<_> = keys.copied().take(400).collect();
    chain.store.open_keys(&keys, 1).unwrap();
    let read_count = chain.count_reads();
    chain.store.read(GENESIS, &keys).unwrap();
    assert_eq!(chain.count_reads(), read_count);
}

#[test]
fn an_open_key_stays_open_across_a_merge() {
    let mut chain = Chain::new(KEY_COUNT, MEMORY_LIMIT);
    let block = create_credits(&chain.keys[..50]);
    chain.commit_block(&block);
    let read_count = chain.count_reads();
    for range in chain.files.list_ranges() {
        let merge = chain
            .store
            .prepare_merge(chain.version, range, chain.files.limits);
        chain.files.install_merge(&chain.store, merge.unwrap());
    }
    assert_eq!(chain.store.get_memory_usage().overlay_bytes, 0);
    chain.commit_block(&block);
    assert_eq!(chain.count_reads(), read_count);
    chain.check_state(&chain.store);
}

#[test]
fn a_growing_state_moves_to_its_files_and_stays_within_its_limit() {
    let mut chain = Chain::new(1_000, MEMORY_LIMIT);
    for (index, keys) in chain.keys.clone()[1_000..].chunks(500).enumerate() {
        chain.commit_block(&create_credits(keys));
        chain.files.run_selected_merges(&chain.store, chain.version);
        // The cache follows the limit at the next call.
        chain
            .store
            .open_keys(&chain.keys[index..][..50], 1)
            .unwrap();
        assert!(
            sum_usage(chain.store.get_memory_usage()) <= MEMORY_LIMIT,
            "{index}: {:?}",
            chain.store.get_memory_usage()
        );
        // A resident key takes 65 to 80 bytes.
        let bytes_per_key = MEMORY_LIMIT / chain.records.len() as u64;
        assert!(bytes_per_key >= 65 || !chain.store.is_resident());
        assert!(bytes_per_key < 80 || chain.store.is_resident());
    }
    assert_eq!(chain.store.get_memory_usage().resident_bytes, 0);
    chain.check_state(&chain.store);
}

#[test]
fn a_restart_reads_no_record_if_the_log_has_bucket_hashes() {
    let mut chain = Chain::new(KEY_COUNT / 2, MEMORY_LIMIT / 2);
    for _ in 0..10 {
        chain.commit_credits(300);
    }
    let count_read_bytes = |files: &Files| {
        let start = files.count_read_bytes();
        let store = files.open_store(MEMORY_LIMIT / 2, chain.version).unwrap();
        assert_eq!(
            store.compute_root(chain.version),
            chain.store.compute_root(chain.version)
        );
        assert_eq!(
            store.count_records(chain.version),
            Ok(chain.records.len() as u64)
        );
        files.count_read_bytes() - start
    };
    // The index has under 2 bytes a key, and a record 41.
    assert!(count_read_bytes(&chain.files) < KEY_COUNT as u64);
    chain
        .files
        .log
        .iter_mut()
        .for_each(|(_, hashes)| *hashes = Bytes::new());
    assert!(count_read_bytes(&chain.files) > 10 * KEY_COUNT as u64);
}

#[test]
fn a_proof_at_an_old_version_reads_only_its_own_bucket() {
    let mut chain = Chain::new(KEY_COUNT, MEMORY_LIMIT);
    let genesis = chain.records.clone();
    for _ in 0..10 {
        chain.commit_credits(500);
    }
    let read_count = chain.count_reads();
    check_proofs(
        std::slice::from_ref(&chain.store),
        GENESIS,
        &genesis,
        &chain.keys[..20],
    );
    assert_eq!(chain.count_reads(), read_count + 20);
}

#[test]
fn a_read_stays_small_among_keys_that_share_a_prefix() {
    let mut chain = Chain::new(1_000, 40_000);
    share_prefix(&mut chain.keys[1_000..], 30);
    for keys in chain.keys.clone()[1_000..].chunks(13_000) {
        chain.commit_block(&create_credits(keys));
    }
    chain.check_state(&chain.store);
    chain.files.run_selected_merges(&chain.store, chain.version);
    let before = chain.store.get_read_counts();
    chain
        .store
        .read(chain.version, &chain.keys[2_000..2_100])
        .unwrap();
    let after = chain.store.get_read_counts();
    assert!((50_000..100 * 41 * 40).contains(&(after.byte_count - before.byte_count)));
    chain.check_state(&chain.store);
}

#[test]
fn a_paged_store_replays_the_write_sets_of_a_resident_one() {
    let (mut resident, paged) = (
        Chain::new(KEY_COUNT / 2, u64::MAX),
        Chain::new(KEY_COUNT / 2, MEMORY_LIMIT / 2),
    );
    for _ in 0..5 {
        resident.commit_credits(300);
    }
    let write_sets: Vec<_> = resident
        .files
        .log
        .iter()
        .map(|(write_set, _)| &write_set[..])
        .collect();
    let root = paged
        .store
        .replay_write_sets(GENESIS, resident.version, &write_sets);
    assert_eq!(root, resident.store.compute_root(resident.version));
    resident.check_state(&paged.store);
}

#[test]
fn a_stripe_is_paged_out_in_parts_while_blocks_commit_and_nothing_is_read() {
    let mut chain = Chain::new(KEY_COUNT / 2, u64::MAX);
    chain.store.set_memory_limit(MEMORY_LIMIT);
    let (stripe, limits) = (chain.store.select_merge().unwrap(), chain.files.limits);
    let parts = Vec::from_iter(chain.store.iter_merge_ranges(stripe, limits));
    assert!(parts.len() > 2, "{parts:?}");
    let mut written = kiroa_trie::WrittenMerges::default();
    for part in parts {
        // As under load, the cursor is ahead of the merged version, and moves during the write.
        let version = chain.version;
        chain.commit_credits(3000);
        let merge = chain.store.prepare_merge(version, part, limits).unwrap();
        chain.commit_credits(3000);
        let files = chain.files.write_segments(merge.segments());
        written.push_merge(merge, files);
    }
    chain.commit_credits(3000);
    let read_bytes = chain.files.count_read_bytes();
    chain.store.install_merges(written);
    assert!(!chain.store.is_resident());
    assert_eq!(chain.files.count_read_bytes(), read_bytes);
    chain.commit_credits(3000);
    chain.check_state(&chain.store);
    chain.check_state(&chain.files.open_store(u64::MAX, chain.version).unwrap());
}

#[test]
fn a_stripe_stays_resident_if_a_replay_overtakes_its_merge() {
    let (mut source, mut chain) = (
        Chain::new(KEY_COUNT, u64::MAX),
        Chain::new(KEY_COUNT, u64::MAX),
    );
    source.commit_credits(300);
    chain.store.set_memory_limit(MEMORY_LIMIT);
    let merge = chain.store.prepare_merge(
        GENESIS,
        chain.store.select_merge().unwrap(),
        chain.files.limits,
    );
    chain
        .store
        .replay_write_sets(GENESIS, source.version, &[&source.files.log[0].0])
        .unwrap();
    chain.files.install_merge(&chain.store, merge.unwrap());
    assert!(chain.store.is_resident());
    source.check_state(&chain.store);
}

#[test]
fn a_repair_refuses_records_that_contradict_the_tree() {
    let chain = Chain::new(KEY_COUNT, MEMORY_LIMIT);
    let range = chain.files.list_ranges()[3];
    let records = pack_records(&chain.records, range);
    let mut changed = records.clone();
    changed[33] += 1;
    for records in [&changed[..], &records[41..], &[]] {
        let result = chain.store.prepare_repair(
            GENESIS,
            range,
            &[(range, records.to_vec().into())],
            chain.files.limits,
        );
        assert!(
            matches!(result, Err(StoreError::Unreadable { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn a_segment_with_any_flipped_bit_or_missing_byte_is_refused() {
    let range = create_layout(1, 0, 1).list_stripe_ranges().next().unwrap();
    let records = (0..5u8)
        .map(|index| (Hash::digest(&[index]), Value::from_counter(7)))
        .collect();
    let segments = encode_segments(
        range,
        3,
        &pack_records(&records, range),
        SegmentLimits::default(),
    );
    let bytes = &segments.unwrap()[0].bytes;
    assert_eq!(
        decode_segment(bytes).unwrap().1,
        pack_records(&records, range)
    );
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(decode_segment(&damaged).is_err() && decode_segment(&bytes[..bit / 8]).is_err());
    }
}

#[test]
fn reads_are_right_while_blocks_are_hashed_and_stripes_are_paged_out_and_merged() {
    let Chain {
        keys, files, store, ..
    } = Chain::new(KEY_COUNT / 4, u64::MAX);
    let (committed, is_done, mut files) = (Mutex::new(GENESIS), AtomicBool::new(false), files);
    let (block, keys) = (create_credits(&keys[..600]), &keys[..600]);
    store.set_memory_limit(MEMORY_LIMIT / 4);
    let accept_pruning = |error| assert!(matches!(error, StoreError::UnknownVersion(_)), "{error}");
    std::thread::scope(|scope| {
        let merger = scope.spawn(|| {
            for index in 0..100 {
                let ranges = files.list_ranges();
                let range = store.select_merge().unwrap_or(ranges[index % ranges.len()]);
                let version = *committed.lock();
                match store.prepare_merge(version, range, files.limits) {
                    Ok(merge) => files.install_merge(&store, merge),
                    Err(error) => accept_pruning(error),
                }
            }
        });
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let version = *committed.lock();
                let expected = Value::from_counter(9 + version.height);
                match store.read(version, keys) {
                    Ok(values) => assert!(values.iter().all(|value| value == expected.as_bytes())),
                    Err(error) => accept_pruning(error),
                }
            }
        });
        let writer = scope.spawn(|| {
            let (merger, mut versions) = (merger, vec![GENESIS]);
            while !merger.is_finished() {
                let (version, _) = stage_block(&store, versions[versions.len() - 1], &block);
                store.compute_root(version).unwrap();
                versions.push(version);
                *committed.lock() = versions[versions.len().saturating_sub(3)];
                store
                    .prune(versions[versions.len().saturating_sub(60)])
                    .unwrap();
            }
        });
        let result = writer.join();
        is_done.store(true, Relaxed);
        result.unwrap();
    });
    assert!(!store.is_resident());
}

#[test]
fn p2_mutated_segment_with_valid_checksums_gives_no_wrong_value() {
    assert!(crate::segment_check::check_segment(&[]));
    let mut accepted_count = 0;
    for offset in 0..3000_u16 {
        let [low, high] = offset.to_le_bytes();
        for byte in [0, 9, 0xff] {
            accepted_count += usize::from(crate::segment_check::check_segment(&[low, high, byte]));
        }
    }
    // A paged store finds a changed record only when it reads it.
    assert!((1000..9000).contains(&accepted_count), "{accepted_count}");
}
