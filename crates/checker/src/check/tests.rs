//! The model against the conformance vectors, and each rule against planted wrong histories.

use std::path::PathBuf;

use serde_json::Value;

use super::*;
use crate::{
    history::ProvenRecord,
    trie::{compute_root, hash_parts, is_bit_set},
};

fn get_vector_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../testdata/vectors")
        .join(name)
}

#[tokio::test]
async fn model_reproduces_the_vectors() -> Result<()> {
    for directory in ["tiny", "dense"].map(get_vector_directory) {
        let outcomes = Expectation::compute(&directory, &[]).await?.outcomes;
        let lines = fs::read_to_string(directory.join("expected.jsonl")).await?;
        assert_eq!(outcomes.len(), lines.lines().count());
        for (outcome, line) in outcomes.iter().zip(lines.lines()) {
            let expected: Value = serde_json::from_str(line)?;
            assert_eq!(expected["state_root"], outcome.state_root);
            if let Some(receipts) = &outcome.receipts {
                assert_eq!(expected["block_hash"], outcome.block_hash);
                assert_eq!(expected["receipts_root"], outcome.receipts_root);
                assert_eq!(expected["statuses"], Value::from(hex::decode(receipts)?));
            }
        }
    }
    Ok(())
}

/// Returns the config record of the genesis in `directory`.
async fn prove_config(directory: &Path) -> Result<ProvenRecord> {
    let text = fs::read_to_string(directory.join("genesis.json")).await?;
    let genesis: Value = serde_json::from_str(&text)?;
    let [chain_id, min_fee] =
        ["chain_id", "min_fee"].map(|name| genesis[name].as_u64().unwrap().to_le_bytes());
    let (key, value) = (hash_parts(&[&[0]]), [&chain_id[..4], &min_fee].concat());
    let (mut leaves, mut siblings) = (Model::load_genesis(&text, None)?.list_leaves(), Vec::new());
    while leaves.len() > 1 {
        let (depth, others): (_, Vec<_>);
        depth = siblings.len();
        (leaves, others) = leaves
            .iter()
            .partition(|(other, _)| is_bit_set(other, depth) == is_bit_set(&key, depth));
        siblings.push(hex::encode(compute_root(&others, depth + 1)));
    }
    let leaf = Some((hex::encode(key), hex::encode(hash_parts(&[&value]))));
    Ok(ProvenRecord {
        key: hex::encode(key),
        value: hex::encode(value),
        siblings,
        leaf,
    })
}

fn create_entry(start_ms: u32, end_ms: u32, event: Event) -> Entry {
    Entry {
        start_ms: start_ms.into(),
        end_ms: end_ms.into(),
        event,
    }
}

#[tokio::test]
async fn each_planted_error_violates_exactly_its_rule() -> Result<()> {
    let directory = get_vector_directory("tiny");
    let mut expectation = Expectation::compute(&directory, &[]).await?;
    let propose = |is_rival, outcome| Event::Proposal {
        height: 1,
        is_rival,
        outcome,
    };
    let (partition, first_outcome) = (
        Partition { index: 0, count: 1 },
        expectation.outcomes[1].clone(),
    );
    let return_changes = |digest: &str| Event::Changes {
        height: 1,
        partition,
        outcome: first_outcome.clone(),
        digest: digest.into(),
    };
    let requests = [propose(true, first_outcome.clone()), return_changes("")];
    expectation =
        Expectation::compute(&directory, &requests.map(|event| create_entry(0, 0, event))).await?;
    let get_change_digest = |height| &expectation.change_digests[&(height, partition)];
    let (config, rival) = (prove_config(&directory).await?, &expectation.rivals[&1]);
    let get_outcome = |height: usize| expectation.outcomes[height].clone();
    let commit = |height| Event::Commit {
        outcome: get_outcome(height),
    };
    let return_result = |height, outcome| Event::Result { height, outcome };
    let alter_result = |alter: fn(&mut Outcome, Outcome)| {
        let mut outcome = get_outcome(1);
        alter(&mut outcome, get_outcome(2));
        return_result(1, outcome)
    };
    let return_records = |height, records| Event::Records {
        height,
        keys: vec![config.key.clone()],
        outcome: get_outcome(0),
        records,
    };
    let alter_record = |alter: fn(&mut ProvenRecord)| {
        let mut record = config.clone();
        alter(&mut record);
        return_records(Some(0), vec![record])
    };
    let return_status = |epoch, height| Event::Status {
        node: "coordinator-0".into(),
        is_ready: true,
        epoch,
        outcome: Some(get_outcome(height)),
    };
    let refuse = |height, kind: &str| Event::Refusal {
        height: Some(height),
        kind: kind.into(),
        message: String::new(),
    };
    // Block 2 is pending from 100 to 5000 ms.
    let correct_history = [
        create_entry(0, 5, propose(true, rival.clone())),
        create_entry(10, 10, Event::Submission { height: 1 }),
        create_entry(20, 20, commit(1)),
        // This query began before the commit.
        create_entry(15, 25, return_records(None, vec![config.clone()])),
        create_entry(30, 35, return_status(2, 1)),
        create_entry(40, 45, return_status(1, 0)),
        create_entry(50, 55, refuse(2, "not_committed")),
        create_entry(60, 65, return_changes(get_change_digest(1))),
        create_entry(100, 100, Event::Submission { height: 2 }),
        create_entry(0, 1000, Event::ProgressRequired { limit_ms: 1000.0 }),
        create_entry(2000, 2200, Event::StatusCommand { is_success: true }),
        create_entry(2500, 2600, Event::StatusCommand { is_success: false }),
        create_entry(0, 4000, Event::StatusRequired),
        create_entry(5000, 5000, commit(2)),
    ];
    let list_violated_rules = |history: &[Entry]| {
        Vec::from_iter(check_history(&expectation, history).violations.into_keys())
    };
    assert_eq!(list_violated_rules(&correct_history), [""; 0]);
    assert_eq!(list_violated_rules(&[]), ["recovery"]);
    assert_eq!(list_violated_rules(&correct_history[..13]), ["recovery"]);
    let planted_events = [
        (
            "result",
            3000,
            alter_result(|outcome, other| outcome.state_root = other.state_root),
        ),
        (
            "result",
            3000,
            alter_result(|outcome, other| outcome.block_hash = other.block_hash),
        ),
        (
            "result",
            3000,
            alter_result(|outcome, other| outcome.receipts_root = other.receipts_root),
        ),
        (
            "result",
            3000,
            alter_result(|outcome, other| outcome.receipts = other.receipts),
        ),
        (
            "result",
            3000,
            alter_result(|outcome, other| outcome.lineage = other.lineage),
        ),
        (
            "result",
            3000,
            alter_result(|outcome, other| outcome.header_hash = other.header_hash),
        ),
        ("result", 3000, return_result(1, rival.clone())),
        ("result", 3000, propose(false, rival.clone())),
        ("result", 3000, propose(true, get_outcome(1))),
        ("order", 6000, commit(2)),
        ("order", 6000, return_result(3, get_outcome(3))),
        ("query", 3000, return_result(2, get_outcome(1))),
        ("query", 3000, return_records(Some(1), vec![config.clone()])),
        ("query", 3000, return_records(Some(0), Vec::new())),
        (
            "proof",
            3000,
            alter_record(|record| record.value.push_str("00")),
        ),
        ("proof", 3000, alter_record(|record| record.value.clear())),
        ("proof", 3000, alter_record(|record| record.leaf = None)),
        (
            "proof",
            3000,
            alter_record(|record| record.siblings[0] = record.key.clone()),
        ),
        (
            "proof",
            3000,
            alter_record(|record| record.siblings = vec![record.key.clone(); 257]),
        ),
        (
            "durability",
            3000,
            return_records(None, vec![config.clone()]),
        ),
        ("durability", 3000, return_status(2, 0)),
        ("durability", 3000, refuse(1, "not_committed")),
        ("feed", 3000, return_changes(get_change_digest(2))),
        ("feed", 3000, return_changes(&digest_changes(&[]))),
        ("refusal", 3000, refuse(2, "behind_client")),
        (
            "exit",
            3000,
            Event::Exit {
                process: "shard-0".into(),
                status: "signal: 6".into(),
            },
        ),
        (
            "recovery",
            3000,
            Event::Timeout {
                condition: "every replica votes".into(),
            },
        ),
        ("progress", 3000, Event::ProgressRequired { limit_ms: 10.0 }),
        ("status", 3000, Event::StatusCommand { is_success: true }),
    ];
    for (rule, start_ms, event) in planted_events {
        let mut history = [
            &correct_history[..],
            &[create_entry(start_ms, start_ms + 20, event.clone())],
        ]
        .concat();
        history.sort_by(|left, right| left.end_ms.total_cmp(&right.end_ms));
        assert_eq!(list_violated_rules(&history), [rule], "{event:?}");
    }
    Ok(())
}
