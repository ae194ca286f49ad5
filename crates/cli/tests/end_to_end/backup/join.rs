//! `kiroa join`.

use super::{
    damage::{corrupt_file, forge_part},
    *,
};

fn get_header_hash(fixture: &Fixture) -> String {
    fixture.get_status()["header_hash"]
        .as_str()
        .unwrap()
        .to_owned()
}

fn create_join_command(header_hash: &str, sources: &[(&str, &Path)]) -> Command {
    let mut command = create_command(&format!("join --trusted-header-hash {header_hash}"));
    for (flag, path) in sources {
        command.arg(flag).arg(path);
    }
    command
}

/// Backs up `height` with a base of many parts. Returns a part of the first and of the last keys.
fn back_up_in_parts(fixture: &Fixture, height: usize) -> [PathBuf; 2] {
    back_up_prefix(fixture, height, "--max-base-rate 8000");
    let parts = list_files(&get_location(fixture).join("segments"));
    assert!(parts.len() >= 4, "{parts:?}");
    [parts[0].clone(), parts[parts.len() - 1].clone()]
}

#[test]
fn validator_joins_from_another_that_keeps_committing_without_its_admin_credentials() {
    let layout = format!("--shards 1 --partitions 2 --replicas 3 {SMALL_PIECES}");
    let mut fixture = Fixture::start("dense", &layout);
    let bundle = add_backup_client(&fixture);
    fixture.submit_prefix(3);
    let header_hash = get_header_hash(&fixture);
    fixture.submit_prefix(6);
    let replica = NodeId::State {
        partition: 1,
        replica: 0,
    };
    fixture.supervisor.kill_node(replica).unwrap();
    let joined = std::thread::scope(|scope| {
        scope.spawn(|| fixture.submit_prefix(14));
        let command = create_join_command(&header_hash, &[("--validator", &bundle)]);
        Fixture::create_with_command(Vector::load("dense"), command, "--shards 1 --partitions 4")
    });
    assert!(!joined.cluster.get_client_bundle("archive").exists());
    assert_cluster_continues(joined, 3);

    let directory = fixture.directory.path().join("new");
    for (arguments, cause) in [
        (
            "",
            "does not have that header among its retained heights, 0 to 14",
        ),
        ("--height 3", "but the trusted header hash is 0000"),
    ] {
        let mut command = create_join_command(&"0".repeat(64), &[("--validator", &bundle)]);
        command.args(arguments.split_whitespace()).arg("--dir");
        assert_refused(command.arg(&directory), cause);
        assert!(!directory.exists());
    }
}

#[test]
fn each_bad_piece_comes_from_another_source_of_any_partition_count() {
    let fixtures = [4, 1].map(|count| {
        Fixture::start(
            "dense",
            &format!("--shards 1 --partitions {count} {SMALL_PIECES}"),
        )
    });
    let parts = [
        back_up_in_parts(&fixtures[0], 4),
        back_up_in_parts(&fixtures[1], 6),
    ];
    back_up_prefix(&fixtures[1], 7, "");
    // Height 6 is within a log object, and 7 at the end of one.
    fixtures[0].submit_prefix(6);
    let header_hash = get_header_hash(&fixtures[0]);
    back_up_prefix(&fixtures[0], 7, "");
    let last_header_hash = get_header_hash(&fixtures[0]);
    back_up_prefix(&fixtures[0], 9, "");
    forge_part(&parts[0][0]);
    corrupt_file(&parts[1][1]);
    let locations = fixtures.each_ref().map(get_location);
    let sources = locations.each_ref().map(|it| ("--backup", it.as_path()));

    // The first piece is refused before a later one is fetched.
    let directory = TempDir::new().unwrap();
    let mut command = create_join_command(&header_hash, &sources[..1]);
    let cause = "cannot get the keys that begin with 00 to 3f";
    assert_refused(command.arg("--dir").arg(directory.path()), cause);
    assert_eq!(
        list_files(&directory.path().join("state.partial/state")),
        [] as [PathBuf; 0]
    );
    let mut command = create_join_command(&header_hash, &sources[1..]);
    assert_refused(
        command.arg("--dir").arg(directory.path()),
        "has a wrong checksum",
    );

    // That height has small pieces, so the keys before the forged one stay.
    let mut command = create_join_command(&last_header_hash, &sources[..1]);
    let path = directory.path().join("last");
    assert_refused(
        command.arg("--dir").arg(&path),
        "do not have their root at height 7",
    );
    let file_count = list_files(&path.join("state.partial/state")).len();
    assert!((32..64).contains(&file_count), "{file_count}");

    let missing_path = directory.path().join("missing");
    let sources = [("--backup", missing_path.as_path()), sources[0], sources[1]];
    assert_creates_height(create_join_command(&header_hash, &sources), 6);
    assert_creates_height(create_join_command(&last_header_hash, &sources), 7);
}

#[test]
fn killed_join_resumes_without_the_pieces_that_it_has() {
    let mut fixture = Fixture::start(
        "dense",
        &format!("--shards 1 --partitions 4 {SMALL_PIECES}"),
    );
    let (bundle, location) = (add_backup_client(&fixture), get_location(&fixture));
    let [first_part, last_part] = back_up_in_parts(&fixture, 5);
    let (header_hash, last_bytes) = (get_header_hash(&fixture), fs::read(&last_part).unwrap());
    let directory = fixture.directory.path().join("new");
    let create_command = |sources: &[(&str, &Path)]| {
        let mut command = create_join_command(&header_hash, sources);
        command
            .args(["--json", "--timeout", "1h", "--dir"])
            .arg(&directory);
        command
    };
    // The join then waits for the validator, which is down.
    corrupt_file(&last_part);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let sources = [("--backup", location.as_path()), ("--validator", &bundle)];
    let join = Process(create_command(&sources).spawn().unwrap());
    let state_directory = directory.join("state.partial/state");
    wait_until("two pieces have arrived", || {
        list_files(&state_directory).len() >= 128
    });
    assert_refused(
        &mut create_command(&sources),
        "another process may be writing",
    );
    drop(join);

    // A staged file is checked again, and the first part is not needed.
    corrupt_file(&state_directory.join("partition-127.snapshot"));
    corrupt_file(&first_part);
    fs::write(&last_part, last_bytes).unwrap();
    let summary = parse_lines(&run_successfully(&mut create_command(&sources[..1]))).remove(0);
    assert_eq!(summary["header_hash"], header_hash);
    assert_eq!(
        summary["state_root"],
        fixture.vector.expected[5]["state_root"]
    );
}

#[test]
fn join_does_not_wait_for_a_validator_that_is_below_the_trusted_height() {
    let fixtures = [2, 4].map(|height| {
        let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
        fixture.submit_prefix(height);
        fixture
    });
    let sources = (fixtures.each_ref()).map(|it| ("--validator", it.cluster.directory.as_path()));
    let mut command = create_join_command(&get_header_hash(&fixtures[1]), &sources);
    command.args(["--timeout", "1h"]);
    assert_creates_height(command, 4);
}

#[test]
fn repeated_join_does_not_wait_for_a_validator_that_lacked_the_header() {
    let [lagging, current] = [2, 4].map(|height| {
        let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
        fixture.submit_prefix(height);
        fixture
    });
    let sources = [&lagging, &current].map(|it| ("--validator", it.cluster.directory.as_path()));
    let (header_hash, directory) = (get_header_hash(&current), TempDir::new().unwrap());
    let create_command = || {
        let mut command = create_join_command(&header_hash, &sources);
        command.args(["--json", "--timeout", "1h", "--dir"]);
        command.arg(directory.path());
        command
    };
    // The first run fails after it has stored the header, because it cannot create this directory.
    let obstacle = directory.path().join("state.partial/state");
    fs::create_dir(obstacle.parent().unwrap()).unwrap();
    fs::write(&obstacle, "").unwrap();
    assert_refused(&mut create_command(), "state.partial/state");
    assert!(obstacle.with_file_name("target").exists());
    fs::remove_file(obstacle).unwrap();
    let summary = parse_lines(&run_successfully(&mut create_command())).remove(0);
    assert_eq!(summary["header_hash"], header_hash);
}

#[test]
fn repeated_restore_brings_the_fetched_ranges_to_the_new_latest_height() {
    let fixture = Fixture::start(
        "dense",
        &format!("--shards 1 --partitions 1 {SMALL_PIECES}"),
    );
    let [first_part, last_part] = back_up_in_parts(&fixture, 3);
    let (location, directory) = (get_location(&fixture), TempDir::new().unwrap());
    let create_command = || {
        let mut command = create_restore_command(&location, "--json");
        command.arg("--dir").arg(directory.path());
        command
    };
    // Each run fails after it has fetched, or updated, the keys of the first part.
    for height in [5, 6] {
        back_up_prefix(&fixture, height, "");
        corrupt_file(&last_part);
        assert_refused(&mut create_command(), "keeps what has arrived");
        corrupt_file(&last_part);
    }
    back_up_prefix(&fixture, 8, "");
    corrupt_file(&first_part);
    let summary = parse_lines(&run_successfully(&mut create_command())).remove(0);
    assert_eq!(
        summary["state_root"],
        fixture.vector.expected[8]["state_root"]
    );
}

#[test]
fn join_continues_from_its_second_validator_after_that_has_dropped_the_blocks() {
    let layout = format!("--shards 1 --partitions 1 {SHORT_LOG}");
    let (silent, mut second) = (
        Fixture::create("dense", &layout),
        Fixture::start("dense", &layout),
    );
    let location = get_location(&second);
    back_up_prefix(&second, 1, "");
    corrupt_file(&list_files(&location.join("segments"))[0]);
    let (header_hash, directory) = (get_header_hash(&second), TempDir::new().unwrap());
    let sources = [
        ("--backup", location.as_path()),
        ("--validator", &silent.cluster.directory.clone()),
        ("--validator", &second.cluster.directory.clone()),
    ];
    let create_command = |sources: &[(&str, &Path)]| {
        let mut command = create_join_command(&header_hash, sources);
        command.args(["--json", "--timeout", "1h", "--dir"]);
        command.arg(directory.path());
        command
    };
    // The join gets the header from the backup, and then waits for the silent validator.
    let join = Process(create_command(&sources).spawn().unwrap());
    for height in [2, 10] {
        (2..=height).for_each(|height| second.submit_prefix(height));
        wait_until("the join has copied the second validator's log", || {
            let paths = list_files(&directory.path().join("state.partial"));
            let suffix = format!("-{height:012}");
            paths
                .iter()
                .any(|it| it.to_str().unwrap().ends_with(&suffix))
        });
    }
    drop(join);
    // A restart ends the holds on the log.
    second.supervisor.kill_nodes(second.list_nodes()).unwrap();
    second.start_all_nodes();
    let replica = second.cluster.config.list_state_nodes()[0];
    wait_until("the log is truncated", || {
        find_retained_height(&second, replica) > Some(2)
    });
    let summary = parse_lines(&run_successfully(&mut create_command(&sources[2..]))).remove(0);
    assert_eq!(summary["header_hash"], header_hash);
}
