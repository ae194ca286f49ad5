//! Both executors reproduce the conformance vectors (P1).

use std::{fs, path::Path, sync::Arc};

use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::{
    AccessedKeys, HeightError, Reference, StateChanges, StreamingError, compute_genesis_root,
    compute_state_roots,
};
use kiroa_types::{Block, BlockReader, Partitioning};
use serde_json::{Value, json};

fn load_vector(name: &str) -> (Genesis, Vec<Block>, Vec<Value>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../testdata/vectors")
        .join(name);
    let blocks = BlockReader::new(fs::File::open(directory.join("blocks.bin")).unwrap()).unwrap();
    let expected = fs::read_to_string(directory.join("expected.jsonl")).unwrap();
    (
        Genesis::load(directory.join("genesis.json")).unwrap(),
        blocks.map(Result::unwrap).collect(),
        expected
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect(),
    )
}

#[test]
fn reference_reproduces_vectors() {
    for name in ["tiny", "dense", "undecodable"] {
        let (genesis, blocks, expected) = load_vector(name);
        let mut reference = Reference::new(Arc::new(Ledger), &genesis);
        assert_eq!(
            json!(reference.header().state_root),
            expected[0]["state_root"]
        );
        assert_eq!(
            compute_genesis_root(&genesis),
            reference.header().state_root
        );
        assert_eq!(blocks.len() + 1, expected.len());
        for (block, expected) in blocks.iter().zip(&expected[1..]) {
            let result = reference.execute_block(block).unwrap();
            let actual = json!({
                "height": result.header.version.height,
                "block_hash": result.header.block_hash,
                "state_root": result.header.state_root,
                "receipts_root": result.header.receipts_root,
                "statuses": result.statuses,
            });
            assert_eq!(&actual, expected, "{name}");
        }
    }
}

#[test]
fn streaming_roots_match_for_every_pass_and_partition_count() {
    for name in ["tiny", "dense"] {
        let (genesis, blocks, expected) = load_vector(name);
        let mut reference = Reference::new(Arc::new(Ledger), &genesis);
        let mut keys = AccessedKeys::new(Arc::new(Ledger));
        blocks.iter().for_each(|block| keys.add_block(block));
        let mut streaming = keys.load_values(&genesis);
        let (mut states, mut references) = (vec![StateChanges::default()], vec![reference.clone()]);
        for (block, expected) in blocks.iter().zip(&expected[1..]) {
            reference.execute_block(block).unwrap();
            assert_eq!(
                json!(streaming.execute_block(block).unwrap()),
                expected["statuses"]
            );
            states.push(streaming.list_changes());
            references.push(reference.clone());
        }
        for partition_count in [1, 4, 256] {
            let partitioning = Partitioning::new(partition_count).unwrap();
            for pass_record_count in [1, 5, 1000] {
                let all_roots = compute_state_roots(
                    &genesis,
                    &states,
                    partitioning,
                    pass_record_count,
                    &|_, _| (),
                );
                assert_eq!(all_roots.len(), expected.len());
                for ((roots, expected), reference) in
                    all_roots.iter().zip(&expected).zip(&references)
                {
                    assert_eq!(json!(roots.state_root), expected["state_root"]);
                    assert_eq!(
                        roots.partition_roots,
                        reference.get_partition_roots(partitioning)
                    );
                }
            }
        }
    }
}

#[test]
fn clone_keeps_its_version() {
    let (genesis, blocks, _) = load_vector("dense");
    let mut reference = Reference::new(Arc::new(Ledger), &genesis);
    let (mut clone, records) = (reference.clone(), reference.list_records());
    let results: Vec<_> = blocks
        .iter()
        .map(|block| reference.execute_block(block))
        .collect();
    assert_ne!(reference.list_records(), records);
    assert!(
        records
            .iter()
            .all(|(key, value)| clone.get_value(key) == *value)
    );
    assert!(
        blocks
            .iter()
            .map(|block| clone.execute_block(block))
            .eq(results)
    );
}

#[test]
fn height_gap_and_unscanned_block_are_refused() {
    let (genesis, blocks, _) = load_vector("tiny");
    let error = Reference::new(Arc::new(Ledger), &genesis).execute_block(&blocks[1]);
    assert_eq!(
        error,
        Err(HeightError {
            state_height: 0,
            block_height: 2
        }
        .into())
    );
    let error = AccessedKeys::new(Arc::new(Ledger))
        .load_values(&genesis)
        .execute_block(&blocks[0]);
    assert!(matches!(
        error,
        Err(StreamingError::UnloadedKey { height: 1, .. })
    ));
}
