//! Genesis, recovery from rolling checkpoints, and the stored formats.

use kiroa_trie::{StoreBuilder, extract_changes};
use kiroa_types::{GenesisSource, Hash, Key, Partitioning, RecordSink, Value};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;

use crate::model::*;

struct ParallelSource(Vec<(Key, Value)>);

impl GenesisSource for ParallelSource {
    fn estimate_record_count(&self) -> u64 {
        self.0.len() as u64
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        self.0.par_chunks(100).for_each(|batch| {
            let is_owned = |(key, _): &(Key, Value)| partitioning.find_partition(key) == partition;
            sink(&batch.iter().copied().filter(is_owned).collect::<Vec<_>>());
        });
    }
}

#[test]
fn concurrent_genesis_batches_give_the_nomt_root() {
    let mut rng = StdRng::seed_from_u64(5);
    let keys = draw_keys(&mut rng, 30_000, 0.05);
    let records = draw_records(&mut rng, &keys);
    let mut source = ParallelSource(records.clone().into_iter().collect());
    source.0.sort_by_key(|(key, _)| key.0[20]);
    let stores = [0, 1].map(|partition| {
        let builder = StoreBuilder::new(create_layout(2, partition, 64));
        builder.load_genesis(&source).unwrap();
        builder.finish(GENESIS).unwrap()
    });
    check_proofs(&stores, GENESIS, &records, &keys[..50]);
}

/// P3: segments that were exported at different heights recover the last version.
#[test]
fn a_rolling_checkpoint_and_the_log_recover_the_last_version() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let keys = draw_keys(&mut rng, 1500, 0.3);
        let mut records = draw_records(&mut rng, &keys[..800]);
        let layout = create_layout(1, 0, 128);
        let store = create_store(layout, &records);
        let (mut versions, mut log) = (vec![GENESIS], Vec::new());
        for height in 0..6 {
            let block = draw_block(&mut rng, &keys);
            let (version, encoded) = stage_block(&store, versions[height], &block);
            records = apply_block(&records, &block);
            versions.push(version);
            log.push(encoded);
        }
        store.compute_root(versions[3]).unwrap();
        let heights: Vec<_> = (0..128)
            .map(|_| rng.random_range(0..versions.len()))
            .collect();
        let builder = StoreBuilder::new(layout);
        // Odd seeds load each segment only when the replay reaches its height.
        let is_due =
            |index: usize, height| height == if seed % 2 == 1 { heights[index] } else { 0 };
        for height in 0..versions.len() {
            (0..128)
                .into_par_iter()
                .filter(|&index| is_due(index, height))
                .for_each(|index| {
                    let segment = store
                        .export_segment(versions[heights[index]], index)
                        .unwrap();
                    builder.load_segment(index, &segment).unwrap();
                });
            if let Some(encoded) = log.get(height) {
                builder
                    .apply_write_set(encoded, |index| heights[index] <= height)
                    .unwrap();
            }
        }
        let stores = [builder.finish(versions[6]).unwrap()];
        check_records(&stores[0], versions[6], &records, &keys);
        check_proofs(&stores, versions[6], &records, &keys[..5]);
    }
}

#[test]
fn the_write_set_and_segment_formats_match_their_fixtures() {
    let create_key = |fifth_byte, last_byte| {
        let mut key = Hash::ZERO;
        (key.0[4], key.0[31]) = (fifth_byte, last_byte);
        key
    };
    let counter = Value::from_counter(300);
    let keys = [
        create_key(1, 0),
        create_key(1, 1),
        create_key(2, 0),
        create_key(0x42, 0),
    ];
    let block = Block::from([
        (keys[0], (None, 1)),
        (keys[1], (Some(Value::from_counter(200)), 0)),
        (keys[2], (Value::new(&[9]), 0)),
        (keys[3], (Some(Value::ABSENT), 0)),
    ]);
    let records = [0, 1, 3].map(|index| (keys[index], counter)).into();
    for segment_count in [1, 64] {
        let store = create_store(create_layout(1, 0, segment_count), &records);
        let (version, encoded) = stage_block(&store, GENESIS, &block);
        let [first, second, third, fourth] = keys;
        assert_eq!(
            hex::encode(&encoded),
            format!("02 0c02 0501c701 0b{third}000109 8304{fourth}082c0100000000000000")
                .replace(' ', "")
        );
        let format_1 = format!("01 0c02 0501c701 0a{third}0109 800400").replace(' ', "");
        let format_1 = hex::decode(format_1).unwrap();
        let write_set = store.decode_write_set(GENESIS, &format_1).unwrap();
        assert_eq!(write_set.encode(), encoded);
        let error = StoreBuilder::new(store.layout()).undo_write_set(&format_1, |_| true);
        assert!(error.unwrap_err().to_string().contains("format 1"));
        assert!(extract_changes(&encoded).is_err());
        let segment = format!("{first}082d01000000000000{second}08c800000000000000{third}0109");
        assert_eq!(
            hex::encode(store.export_segment(version, 0).unwrap()),
            segment
        );
    }
}

/// P1, P2: a replay gives the root and records of its last block, and keeps no other version.
#[test]
fn replay_hashes_only_the_last_of_many_write_sets() {
    for (seed, block_count) in [(0, 1), (1, 5), (2, 70)] {
        let mut rng = StdRng::seed_from_u64(seed);
        let keys = draw_keys(&mut rng, 1500, 0.3);
        let mut records = draw_records(&mut rng, &keys[..800]);
        let [source, store] =
            [32, 4].map(|count| create_store(create_layout(1, 0, count), &records));
        let (rival, _) = stage_block(&store, GENESIS, &draw_block(&mut rng, &keys));
        store.compute_root(rival).unwrap();
        store.discard(rival).unwrap();
        let (mut version, mut log) = (GENESIS, Vec::new());
        for _ in 0..block_count {
            let block = draw_block(&mut rng, &keys);
            let encoded;
            (version, encoded) = stage_block(&source, version, &block);
            records = apply_block(&records, &block);
            log.push(encoded);
        }
        let write_sets: Vec<_> = log.iter().map(|encoded| &encoded[..]).collect();
        let root = store.replay_write_sets(GENESIS, version, &write_sets);
        assert_eq!(root, source.compute_root(version));
        assert_eq!(store.count_records(version), Ok(records.len() as u64));
        assert!(store.read(GENESIS, &keys).is_err());

        let block = draw_block(&mut rng, &keys);
        let (child, _) = stage_block(&store, version, &block);
        let stores = [store];
        check_proofs(&stores, child, &apply_block(&records, &block), &keys[..50]);
        check_proofs(&stores, version, &records, &keys[..50]);
    }
}

#[test]
fn digest_of_a_write_set_that_exceeds_its_buffer_covers_every_change() {
    let mut rng = StdRng::seed_from_u64(0);
    let keys = draw_keys(&mut rng, 50_000, 0.0);
    let store = create_store(create_layout(1, 0, 16), &Default::default());
    let mut updates = kiroa_types::UpdateListBuilder::default();
    for key in std::collections::BTreeSet::from_iter(keys) {
        updates.push_credit(&key, 1);
    }
    let write_set = store.resolve(GENESIS, &[updates.finish()]).unwrap();
    let changes = extract_changes(&write_set.encode_self_contained()).unwrap();
    assert!(changes.len() > 1 << 20);
    assert_eq!(write_set.digest(), Hash::digest(&changes));
}

#[test]
fn undoing_write_sets_of_either_encoding_restores_segments_of_later_heights() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let keys = draw_keys(&mut rng, 1500, 0.5);
        let records = draw_records(&mut rng, &keys[..800]);
        let store = create_store(create_layout(1, 0, 16), &records);
        let (mut versions, mut log) = (vec![GENESIS], Vec::new());
        for height in 0..6 {
            let (version, mut encoded) =
                stage_block(&store, versions[height], &draw_block(&mut rng, &keys));
            if rng.random() {
                let write_set = store.decode_write_set(versions[height], &encoded).unwrap();
                encoded = write_set.encode_self_contained().to_vec();
                let decoded = store.decode_write_set(versions[height], &encoded).unwrap();
                assert_eq!(decoded.digest(), write_set.digest());
                assert_eq!(
                    Hash::digest(&extract_changes(&encoded).unwrap()),
                    write_set.digest()
                );
            }
            versions.push(version);
            log.push(encoded);
        }
        let heights: Vec<_> = (0..16)
            .map(|_| rng.random_range(0..versions.len()))
            .collect();
        let builder = StoreBuilder::new(store.layout());
        for (index, &height) in heights.iter().enumerate() {
            let segment = store.export_segment(versions[height], index).unwrap();
            builder.load_segment(index, &segment).unwrap();
        }
        for (base_height, encoded) in log.iter().enumerate().rev() {
            (builder.undo_write_set(encoded, |index| heights[index] > base_height)).unwrap();
        }
        let stores = [builder.finish(GENESIS).unwrap()];
        check_records(&stores[0], GENESIS, &records, &keys);
        check_proofs(&stores, GENESIS, &records, &keys[..5]);
    }
}
