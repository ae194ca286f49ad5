//! `kiroa generate` and `kiroa reference` as processes.

use std::{fs, path::Path, process::Command};

use serde_json::Value;

const GENERATE: &str = "generate --genesis g.json --blocks b.bin --workload adversarial --accounts 300 --transactions 50 --block-count 5";
const REFERENCE: &str = "reference --genesis g.json --blocks b.bin --json";

/// Returns standard output on success and standard error on failure.
fn run_kiroa(directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kiroa"));
    let output = command
        .current_dir(directory)
        .args(arguments.split(' '))
        .output()
        .unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

fn parse_lines(text: &str) -> Vec<Value> {
    let parse_line = |line| {
        let mut value: Value = serde_json::from_str(line).unwrap();
        value.as_object_mut().unwrap().remove("latency_ms");
        value
    };
    text.lines().map(parse_line).collect()
}

#[test]
fn reference_prints_the_dense_vector() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/vectors/dense");
    let output = run_kiroa(
        &directory,
        "reference --genesis genesis.json --blocks blocks.bin --json --statuses",
    );
    let expected = fs::read_to_string(directory.join("expected.jsonl")).unwrap();
    let mut lines = parse_lines(&output.unwrap());
    // The vector has no header hashes; python/tests/test_header_hash.py derives them from it.
    for line in &mut lines {
        line.as_object_mut().unwrap().remove("header_hash").unwrap();
    }
    assert_eq!(lines, parse_lines(&expected)[1..]);
}

#[test]
fn final_only_prints_the_same_lines_for_chosen_heights() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_kiroa(directory.path(), arguments).unwrap();
    run(GENERATE);
    let lines = parse_lines(&run(&format!("{REFERENCE} --partitions 4")));
    let chosen_lines = parse_lines(&run(&format!(
        "{REFERENCE} --partitions 4 --final-only --heights 2 --pass-keys 50"
    )));
    assert_eq!(lines[4]["partition_roots"].as_array().unwrap().len(), 4);
    assert_eq!(chosen_lines, [lines[1].clone(), lines[4].clone()]);
}

#[test]
fn final_only_executes_each_block_file_on_the_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_kiroa(directory.path(), arguments);
    run(GENERATE).unwrap();
    let first_lines = parse_lines(&run(REFERENCE).unwrap());
    fs::rename(
        directory.path().join("b.bin"),
        directory.path().join("c.bin"),
    )
    .unwrap();
    run(&format!("{GENERATE} --batches 3 --force")).unwrap();
    let second_lines = parse_lines(&run(REFERENCE).unwrap());
    let both = format!("{REFERENCE} --blocks c.bin");
    assert!(run(&both).unwrap_err().contains("only with --final-only"));
    let lines = parse_lines(&run(&format!("{both} --final-only --heights 0")).unwrap());
    let genesis = kiroa_ledger::Genesis::load(directory.path().join("g.json")).unwrap();
    let genesis_root = kiroa_reference::compute_genesis_root(&genesis);
    assert_eq!(lines[0]["state_root"], genesis_root.to_string());
    assert_ne!(first_lines[4], second_lines[4]);
    assert_eq!(
        lines[1..],
        [second_lines[4].clone(), first_lines[4].clone()]
    );
}

#[test]
fn generate_replaces_files_only_with_force() {
    let directory = tempfile::tempdir().unwrap();
    let block_path = directory.path().join("b.bin");
    fs::write(&block_path, "existing").unwrap();
    assert!(
        run_kiroa(directory.path(), GENERATE)
            .unwrap_err()
            .contains("b.bin: it exists; pass --force")
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    assert_eq!(fs::read(&block_path).unwrap(), b"existing");
    run_kiroa(directory.path(), &format!("{GENERATE} --force")).unwrap();
    assert!(fs::read(&block_path).unwrap().starts_with(b"KIROABK1"));
}

#[test]
fn reference_names_the_cause_of_bad_input() {
    let directory = tempfile::tempdir().unwrap();
    let get_error = |arguments: &str| run_kiroa(directory.path(), arguments).unwrap_err();
    assert!(get_error(REFERENCE).contains("cannot read genesis file g.json"));
    run_kiroa(directory.path(), GENERATE).unwrap();
    assert!(get_error(&format!("{REFERENCE} --final-only --heights 6")).contains("heights 1 to 5"));
    let bytes = fs::read(directory.path().join("b.bin")).unwrap();
    fs::write(directory.path().join("b.bin"), &bytes[..bytes.len() - 1]).unwrap();
    assert!(get_error(REFERENCE).contains("truncated"));
}

#[test]
fn closed_standard_output_ends_a_command_without_a_message() {
    let directory = tempfile::tempdir().unwrap();
    run_kiroa(directory.path(), GENERATE).unwrap();
    for arguments in [
        "--version",
        "key new key.json",
        "generate --accounts 300 --transactions 50 --block-count 5 --blocks -",
        REFERENCE,
        "reference --genesis g.json --blocks b.bin",
        "init --dir cluster --genesis g.json",
        "targets --dir cluster",
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_kiroa"));
        command.current_dir(&directory).args(arguments.split(' '));
        let output = command.stdout(writer).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!message.contains("pipe"), "{arguments}: {message}");
        assert_eq!(output.status.code(), Some(141), "{arguments}: {message}");
    }
}
