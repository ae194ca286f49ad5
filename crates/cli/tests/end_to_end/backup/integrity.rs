//! A backup reports only what its location has, and one process writes there.

use std::time::{Duration, Instant, SystemTime};

use kiroa_types::{Block, BlockContext};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{
    damage::{corrupt_file, create_backup, forge_part, rewrite_object},
    wrong_log::remove_check_progress,
    *,
};

/// Starts a continuous backup, and returns it with the port of its metrics.
fn start_backup(fixture: &Fixture) -> (Process, PortReservation) {
    let ports = PortReservation::new(1).unwrap();
    let address = format!("127.0.0.1:{}", ports.base_port);
    let arguments = format!("--log-interval 50ms --metrics-address {address}");
    let mut command = create_backup_command(fixture, &arguments);
    (Process(command.spawn().unwrap()), ports)
}

fn wait_for_height_metric(ports: &PortReservation, height: u32) {
    wait_until(&format!("the backup reports height {height}"), || {
        read_metric(ports.base_port, "height") == Some(height.into())
    });
}

fn wait_for_error(ports: &PortReservation) {
    wait_until("the backup reports an error", || {
        read_metric(ports.base_port, "errors_total") > Some(0.0)
    });
}

fn get_first_part(location: &Path) -> PathBuf {
    list_files(&location.join("segments")).remove(0)
}

#[test]
fn backup_writes_nothing_while_its_directory_is_gone() {
    let fixture = create_backup();
    let (location, detached) = (get_location(&fixture), fixture.directory.path().join("a"));
    let (backup, ports) = start_backup(&fixture);
    fixture.submit_prefix(7);
    wait_for_height_metric(&ports, 7);
    // A write that has begun could create the directory again, so a file takes its path until then.
    fs::write(&detached, "").unwrap();
    renameat_with(CWD, &location, CWD, &detached, RenameFlags::EXCHANGE).unwrap();
    wait_for_error(&ports);
    let error_count = read_metric(ports.base_port, "errors_total").unwrap();
    fs::remove_file(&location).unwrap();
    fixture.submit_prefix(9);
    wait_until("further steps have failed", || {
        read_metric(ports.base_port, "errors_total") > Some(error_count + 3.0)
    });
    assert!(!location.exists());
    assert_eq!(read_metric(ports.base_port, "height"), Some(7.0));

    fs::rename(&detached, &location).unwrap();
    wait_for_height_metric(&ports, 9);
    drop(backup);
    assert_creates_height(create_restore_command(&location, ""), 9);
}

#[test]
fn running_backup_reports_and_replaces_lost_or_damaged_objects() {
    let remove_log_object = |location: &Path| {
        fs::remove_file(location.join("log/000000000002-000000000004")).unwrap();
    };
    let corrupt_log_object =
        |location: &Path| corrupt_file(&location.join("log/000000000002-000000000004"));
    let remove_part = |location: &Path| fs::remove_file(get_first_part(location)).unwrap();
    let corrupt_part = |location: &Path| corrupt_file(&get_first_part(location));
    let cases: [&dyn Fn(&Path); _] = [
        &remove_log_object,
        &corrupt_log_object,
        &remove_part,
        &corrupt_part,
    ];
    for damage_backup in cases {
        let fixture = create_backup();
        let location = get_location(&fixture);
        let (backup, ports) = start_backup(&fixture);
        fixture.submit_prefix(7);
        wait_for_height_metric(&ports, 7);
        damage_backup(&location);
        wait_for_error(&ports);
        fixture.submit_prefix(8);
        wait_for_height_metric(&ports, 8);
        drop(backup);
        assert_creates_height(create_restore_command(&location, ""), 8);
    }
}

#[test]
fn starting_backup_replaces_a_base_without_its_root() {
    let fixture = create_backup();
    let location = get_location(&fixture);
    forge_part(&get_first_part(&location));
    let (_backup, ports) = start_backup(&fixture);
    wait_for_error(&ports);
    // A failed replay counts as an error before it has shown that the base is the cause.
    wait_until("the backup lists only the new base", || {
        let output = create_restore_command(&location, "--list").output();
        let output = String::from_utf8(output.unwrap().stdout).unwrap();
        let bases = Vec::from_iter(output.lines().filter(|it| it.starts_with("base")));
        matches!(bases[..], [line] if line.starts_with("base     6,"))
    });
    wait_for_coverage(&location, &["2 to 6"]);
    assert_creates_height(create_restore_command(&location, ""), 6);
    assert!(location.join("bases/000000000002").exists() && !location.join("damaged").exists());
}

#[test]
fn base_without_its_root_is_never_completed() {
    let fixture = create_backup();
    let location = get_location(&fixture);
    // What a kill before the index leaves.
    fs::remove_file(location.join("bases/000000000002")).unwrap();
    forge_part(&get_first_part(&location));
    let mut command = create_backup_command(&fixture, "--once");
    assert_refused(&mut command, "do not have their root at height 2");
    assert_refused(&mut create_restore_command(&location, "--list"), "");
    back_up_prefix(&fixture, 7, "");
    assert_creates_height(create_restore_command(&location, ""), 7);
}

#[test]
fn base_expires_only_after_its_successor_has_passed_a_check() {
    let fixture = create_backup();
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 7, "--base-interval 0s");
    forge_part(&list_files(&location.join("segments")).pop().unwrap());
    let mut command = create_backup_command(&fixture, "--once --retention 0s");
    assert_refused(&mut command, "do not have their root at height 7");
    assert_creates_height(create_restore_command(&location, ""), 7);
}

#[test]
fn backup_that_cannot_write_deletes_its_expired_objects() {
    for arguments in ["--once", "--log-interval 50ms"] {
        let fixture = create_backup();
        let location = get_location(&fixture);
        back_up_prefix(&fixture, 7, "--base-interval 0s");
        fixture.submit_prefix(8);
        // No write can replace this directory with the next log object.
        let obstacle = location.join("log/000000000007-000000000008");
        fs::create_dir(&obstacle).unwrap();
        let mut command = create_backup_command(&fixture, arguments);
        let backup = Process(command.args(["--retention", "0s"]).spawn().unwrap());
        wait_for_coverage(&location, &["6 to 7"]);
        drop(backup);
        assert_eq!(
            list_files(&location.join("bases")),
            [location.join("bases/000000000007")]
        );
        assert_creates_height(create_restore_command(&location, ""), 7);
    }
}

#[test]
fn single_run_replaces_a_damaged_base_and_the_list_succeeds_again() {
    let remove_file = |path: &Path| fs::remove_file(path).unwrap();
    for damage_file in [&corrupt_file as &dyn Fn(&Path), &remove_file] {
        let fixture = create_backup();
        let location = get_location(&fixture);
        damage_file(&get_first_part(&location));
        back_up_prefix(&fixture, 7, "");
        run_successfully(&mut create_restore_command(&location, "--list"));
        assert_creates_height(create_restore_command(&location, "--height 2"), 2);
    }
}

#[test]
fn backup_restores_its_latest_height_without_an_object_that_it_cannot_read() {
    for (log_name, is_continuous) in [
        (None, false),
        (None, true),
        (Some("log/000000000002-000000000004"), false),
        (Some("log/000000000006-000000000007"), true),
    ] {
        let fixture = create_backup();
        back_up_prefix(&fixture, 7, "");
        back_up_prefix(&fixture, 8, "");
        let location = get_location(&fixture).canonicalize().unwrap();
        let path = log_name.map_or_else(|| get_first_part(&location), |it| location.join(it));
        let library = fixture.compile_library("backup/bad_sector.c");
        let add_fault = |mut command: Command| {
            command.envs([("LD_PRELOAD", &library), ("UNREADABLE_PATH", &path)]);
            command
        };
        if is_continuous {
            let mut command = add_fault(create_backup_command(&fixture, "--log-interval 50ms"));
            let _backup = Process(command.spawn().unwrap());
            wait_until("the latest height can be restored", || {
                let directory = TempDir::new().unwrap();
                let mut restore = add_fault(create_restore_command(&location, ""));
                let output = restore.arg("--dir").arg(directory.path()).output();
                output.unwrap().status.success()
            });
        } else {
            run_successfully(&mut add_fault(create_backup_command(&fixture, "--once")));
        }
        assert_creates_height(add_fault(create_restore_command(&location, "")), 8);
        // The failure was temporary, and has cost no height.
        assert_creates_height(create_restore_command(&location, "--height 3"), 3);
    }
}

/// Returns `command` with a fault that fails every read of the object `name` of the backup.
fn inject_read_error(fixture: &Fixture, mut command: Command, name: &str) -> Command {
    let path = get_location(fixture).join(name).canonicalize().unwrap();
    let library = fixture.compile_library("backup/bad_sector.c");
    command.envs([("LD_PRELOAD", library), ("UNREADABLE_PATH", path)]);
    command
}

#[test]
fn backup_starts_although_it_cannot_read_the_last_log_object() {
    let (fixture, name) = (create_backup(), "log/000000000006-000000000007");
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 7, "");
    fixture.submit_prefix(8);
    let backup = create_backup_command(&fixture, "--once");
    run_successfully(&mut inject_read_error(&fixture, backup, name));
    for height in [7, 8] {
        let restore = create_restore_command(&location, &format!("--height {height}"));
        assert_creates_height(inject_read_error(&fixture, restore, name), height);
    }
    // The object is readable again, and overlaps its replacement.
    back_up_prefix(&fixture, 9, "");
    for height in [3, 9] {
        let restore = create_restore_command(&location, &format!("--height {height}"));
        assert_creates_height(restore, height);
    }
}

#[test]
fn backup_and_restore_continue_without_an_unreadable_index_and_keep_its_base() {
    for name in ["bases/000000000002", "bases/000000000007"] {
        let fixture = create_backup();
        let location = get_location(&fixture);
        back_up_prefix(&fixture, 7, "--base-interval 0s");
        fixture.submit_prefix(8);
        let add_fault = |command| inject_read_error(&fixture, command, name);
        let bases = list_files(&location.join("bases"));
        run_successfully(&mut add_fault(create_backup_command(&fixture, "--once")));
        assert_creates_height(add_fault(create_restore_command(&location, "")), 8);
        assert_refused(
            &mut add_fault(create_restore_command(&location, "--list")),
            name,
        );
        // The failure was temporary, and has cost no base.
        assert_eq!(list_files(&location.join("bases")), bases);
        run_successfully(&mut create_restore_command(&location, "--list"));
    }
}

#[test]
fn backup_writes_a_new_base_if_it_cannot_read_its_only_index() {
    let fixture = create_backup();
    fixture.submit_prefix(7);
    let add_fault = |command| inject_read_error(&fixture, command, "bases/000000000002");
    run_successfully(&mut add_fault(create_backup_command(&fixture, "--once")));
    assert_creates_height(
        add_fault(create_restore_command(&get_location(&fixture), "")),
        7,
    );
}

#[test]
fn backup_and_restore_treat_an_unreadable_head_like_a_damaged_one() {
    let (fixture, other) = (
        create_backup(),
        Fixture::start("dense", "--shards 1 --partitions 1"),
    );
    let location = get_location(&fixture);
    let add_fault = |command| inject_read_error(&fixture, command, "head");
    let mut foreign_backup = add_fault(other.create_command("backup --once --to"));
    assert_refused(foreign_backup.arg(&location), "belongs to history");

    fixture.submit_prefix(7);
    run_successfully(&mut add_fault(create_backup_command(&fixture, "--once")));
    assert_refused(
        &mut add_fault(create_restore_command(&location, "--list")),
        "cannot read",
    );
    assert_creates_height(
        add_fault(create_restore_command(&location, "--height 7 --rules 1")),
        7,
    );
    assert_creates_height(create_restore_command(&location, ""), 7);
}

#[test]
fn incomplete_listing_deletes_no_object() {
    let fixture = create_backup();
    back_up_prefix(&fixture, 7, "--base-interval 0s");
    back_up_prefix(&fixture, 8, "--base-interval 0s");
    let location = get_location(&fixture).canonicalize().unwrap();
    let (files, library) = (
        list_files(&location),
        fixture.compile_library("backup/incomplete_listing.c"),
    );
    for directory in ["segments/000000000007", "bases"].map(|it| location.join(it)) {
        let mut command = create_backup_command(&fixture, "--once");
        run_successfully(
            command.envs([("LD_PRELOAD", &library), ("OMITTED_DIRECTORY", &directory)]),
        );
        assert_eq!(list_files(&location), files);
    }
}

#[test]
fn base_from_the_future_delays_neither_the_next_base_nor_the_expiry() {
    let fixture = create_backup();
    let location = get_location(&fixture);
    rewrite_object(&location.join("bases/000000000002"), |body, _| {
        let ((height, time), rest) = postcard::take_from_bytes::<(u64, SystemTime)>(body).unwrap();
        let start = (height, time + Duration::from_secs(90 * 86_400));
        *body = [&postcard::to_stdvec(&start).unwrap(), rest].concat();
    });
    back_up_prefix(&fixture, 7, "--retention 0s");
    let bases = list_files(&location.join("bases"));
    assert_eq!(bases, [location.join("bases/000000000007")]);
}

#[test]
fn second_backup_is_refused_until_the_first_has_ended() {
    let fixture = create_backup();
    let (backup, ports) = start_backup(&fixture);
    wait_for_height_metric(&ports, 6);
    let mut command = create_backup_command(&fixture, "--once");
    assert_refused(&mut command, "another `kiroa backup` is writing to");
    drop(backup);
    back_up_prefix(&fixture, 7, "");
}

#[test]
fn bundle_of_a_cluster_that_does_not_answer_claims_no_location() {
    let layout = "--shards 1 --partitions 1";
    let (stopped, fixture) = (
        Fixture::create("dense", layout),
        Fixture::start("dense", layout),
    );
    let mut command = stopped.create_command("backup --once --timeout 1s --to");
    assert_refused(command.arg(get_location(&fixture)), "coordinator");
    back_up_prefix(&fixture, 1, "");
}

/// Small objects consist mostly of indexes and empty write sets. A slower host only takes longer.
#[test]
fn replay_counts_every_byte_of_the_log_against_the_rate() {
    const MAX_RATE: u64 = 40_000;
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 1");
    let (location, height) = (get_location(&fixture), fixture.vector.blocks.len());
    (1..=height).for_each(|it| back_up_prefix(&fixture, it, ""));
    remove_check_progress(&location);
    let files = list_files(&location.join("log")).into_iter();
    let byte_count: u64 = files.map(|it| it.metadata().unwrap().len()).sum();
    let start = Instant::now();
    back_up_prefix(&fixture, height, &format!("--max-base-rate {MAX_RATE}"));
    let rate = byte_count as f64 / start.elapsed().as_secs_f64();
    assert!(
        rate <= MAX_RATE as f64,
        "{byte_count} bytes at {rate:.0} a second"
    );
}

#[test]
fn log_continues_while_an_object_is_read_again() {
    let fixture = create_backup();
    let location = get_location(&fixture);
    // Only the scrubber reads the earlier base, whose log has been replayed.
    back_up_prefix(&fixture, 7, "--base-interval 0s");
    let (part, marker) = (
        get_first_part(&location),
        fixture.directory.path().join("hang"),
    );
    let command = create_backup_command(&fixture, "--log-interval 50ms");
    let mut command = inject_read_error(&fixture, command, part.to_str().unwrap());
    let _backup = Process(command.env("HANG_MARKER_PATH", &marker).spawn().unwrap());
    wait_until("the read hangs", || marker.exists());
    fixture.submit_prefix(8);
    wait_for_coverage(&location, &["2 to 8"]);
}

/// A log object has at most 1,024 blocks.
#[test]
fn log_catches_up_before_a_base_gets_its_next_part() {
    let layout =
        format!("--shards 1 --partitions 1 --set storage.retained_block_count=2000 {SMALL_PIECES}");
    let fixture = Fixture::start("dense", &layout);
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 2, "--max-base-rate 8000");
    // What a kill before the last part leaves.
    fs::remove_file(location.join("bases/000000000002")).unwrap();
    fs::remove_file(list_files(&location.join("segments")).pop().unwrap()).unwrap();
    let blocks = Vec::from_iter((3..1100).map(|height| {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        Block::from_batches(context, &[] as &[Vec<u8>]).unwrap()
    }));
    run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks)));
    run_successfully(&mut create_backup_command(&fixture, "--once"));
    let [log_time, part_time] = ["log", "segments"].map(|name| {
        let path = list_files(&location.join(name)).pop().unwrap();
        path.metadata().unwrap().modified().unwrap()
    });
    assert!(log_time <= part_time);
}

#[test]
fn replicas_hold_their_log_during_the_slow_write_of_a_part() {
    /// One request holds the log for 60 s.
    const WRITE_DURATION: Duration = Duration::from_secs(65);
    let fixture = Fixture::start("dense", &format!("--shards 1 --partitions 1 {SHORT_LOG}"));
    let (location, marker) = (
        get_location(&fixture),
        fixture.directory.path().join("hang"),
    );
    back_up_prefix(&fixture, 1, "");
    fixture.submit_prefix(2);
    fs::write(&marker, "").unwrap();
    let library = fixture.compile_library("backup/hung_part.c");
    let mut command = create_backup_command(&fixture, "--base-interval 0s");
    command.envs([("LD_PRELOAD", &library), ("HUNG_PARTS", &marker)]);
    let _backup = Process(command.spawn().unwrap());
    wait_until("the write of a part hangs", || {
        !list_files(&location.join("segments/000000000002")).is_empty()
    });
    std::thread::sleep(WRITE_DURATION);
    (3..=10).for_each(|height| fixture.submit_prefix(height));
    fs::remove_file(marker).unwrap();
    let list_heights = || list_covered_heights(create_restore_command(&location, ""));
    wait_until("the backup covers the last block", || {
        list_heights()
            .last()
            .is_some_and(|it| it.ends_with("to 10"))
    });
    assert_eq!(list_heights(), ["1 to 10"]);
}
