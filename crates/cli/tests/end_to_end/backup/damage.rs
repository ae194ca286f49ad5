//! Damaged, truncated and foreign backups.

use super::*;

/// Flips a bit in the last byte of the file at `path`.
pub(super) fn corrupt_file(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Lets `change_object` change the body and the chunks of the object at `path`, and corrects its checksums.
pub(super) fn rewrite_object(
    path: &Path,
    change_object: impl FnOnce(&mut Vec<u8>, &mut Vec<Vec<u8>>),
) {
    let compute_checksum = |parts: &[&[u8]]| kiroa_types::Hash::digest_parts(parts).get_prefix();
    let mut bytes = fs::read(path).unwrap();
    let index_end = 24 + u32::from_le_bytes(bytes[12..16].try_into().unwrap()) as usize;
    let chunk_bytes = bytes.split_off(index_end);
    type IndexStart = (kiroa_types::HistoryId, String, Vec<(u32, u64)>);
    let (mut start, body) = postcard::take_from_bytes::<IndexStart>(&bytes[24..]).unwrap();
    let mut body = body.to_vec();
    let mut rest = &chunk_bytes[..];
    let lengths = start.2.iter().map(|&(length, _)| length as usize);
    let mut chunks = Vec::from_iter(lengths.map(|it| rest.split_off(..it).unwrap().to_vec()));
    change_object(&mut body, &mut chunks);
    start.2 = Vec::from_iter(
        chunks
            .iter()
            .map(|it| (it.len() as u32, compute_checksum(&[it]))),
    );
    let index = [postcard::to_stdvec(&start).unwrap(), body].concat();
    let numbers = [&bytes[8..12], &(index.len() as u32).to_le_bytes()].concat();
    let checksum = compute_checksum(&[&numbers, &index]).to_le_bytes();
    fs::write(
        path,
        [&bytes[..8], &numbers, &checksum, &index, &chunks.concat()].concat(),
    )
    .unwrap();
}

/// Changes the last record of the part at `path`, with valid checksums, as a lying source would.
pub(super) fn forge_part(path: &Path) {
    rewrite_object(path, |_, chunks| {
        *chunks.iter_mut().flatten().last().unwrap() ^= 1
    });
}

fn truncate_file(path: &Path) {
    let bytes = fs::read(path).unwrap();
    fs::write(path, &bytes[..bytes.len() - 1]).unwrap();
}

fn remove_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

/// Backs up heights 2 to 6 with one base, and log objects that end at 2, 4 and 6.
pub(super) fn create_backup() -> Fixture {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    for height in [2, 4, 6] {
        back_up_prefix(&fixture, height, "");
    }
    fixture
}

#[track_caller]
fn assert_restore_refused(location: &Path, arguments: &str, cause: &str) {
    let directory = TempDir::new().unwrap();
    let mut command = create_restore_command(location, arguments);
    assert_refused(command.arg("--dir").arg(directory.path()), cause);
    assert!(!directory.path().join("cluster.toml").exists());
}

#[test]
fn damaged_truncated_or_foreign_backup_is_refused_with_its_cause() {
    let (fixture, other) = (create_backup(), create_backup());
    let location = get_location(&fixture);
    let part = list_files(&location.join("segments")).remove(0);
    let (head, base) = (location.join("head"), location.join("bases/000000000002"));
    let [_, middle, last] = list_files(&location.join("log")).try_into().unwrap();
    let copy_foreign_file = |path: &Path| {
        fs::copy(
            get_location(&other).join(path.strip_prefix(&location).unwrap()),
            path,
        )
        .unwrap();
    };
    let copy_last_file = |path: &Path| fs::copy(&last, path).map(drop).unwrap();
    let empty_file = |path: &Path| fs::write(path, "").unwrap();
    type Case<'a> = (&'a Path, &'a dyn Fn(&Path), &'a str);
    let cases: [Case<'_>; _] = [
        (&part, &corrupt_file, "has a wrong checksum"),
        (&part, &truncate_file, "is damaged: it is truncated to"),
        (&part, &remove_file, "is damaged: it is missing"),
        (&part, &forge_part, "do not have their root at height 6"),
        (&part, &copy_foreign_file, "belongs to history"),
        (
            &base,
            &corrupt_file,
            "000000000002 is damaged: its index has a wrong checksum",
        ),
        (&base, &remove_file, "it has no complete base"),
        (
            &middle,
            &corrupt_file,
            "000000000004 is damaged: the chunk at offset",
        ),
        (
            &middle,
            &remove_file,
            "it covers heights 2 to 2; it once covered height 6",
        ),
        (&middle, &copy_foreign_file, "belongs to history"),
        (
            &middle,
            &copy_last_file,
            "it is a copy of log/000000000004-000000000006",
        ),
        (
            &last,
            &truncate_file,
            "000000000006 is damaged: it is truncated to",
        ),
        (
            &last,
            &empty_file,
            "000000000006 is damaged: it is truncated to 0 bytes",
        ),
        (
            &last,
            &remove_file,
            "it covers heights 2 to 4; it once covered height 6",
        ),
        (&head, &remove_file, "head is damaged: it is missing"),
    ];
    for (path, damage_file, cause) in cases {
        let original = fs::read(path).unwrap();
        damage_file(path);
        assert_restore_refused(&location, "", cause);
        fs::write(path, original).unwrap();
    }
    let other_hash = format!(
        "--height 6 --trusted-header-hash {}",
        kiroa_types::Hash::ZERO
    );
    assert_restore_refused(&location, &other_hash, "but the trusted header hash is");
    assert_restore_refused(&location, "--height 7", "it covers heights 2 to 6");
    assert_restore_refused(&fixture.cluster.directory, "", "has no backup");

    let files = Vec::from_iter(
        list_files(&location)
            .into_iter()
            .map(|it| fs::read(it).unwrap()),
    );
    let mut command = other.create_command("backup --to");
    assert_refused(
        command.arg(&location),
        "each history needs a backup location of its own",
    );
    assert!(
        list_files(&location)
            .into_iter()
            .map(|it| fs::read(it).unwrap())
            .eq(files)
    );

    // What is intact stays usable.
    corrupt_file(&head);
    corrupt_file(&last);
    assert_refused(
        &mut create_restore_command(&location, "--list"),
        "head is damaged",
    );
    assert_creates_height(create_restore_command(&location, "--height 3 --rules 1"), 3);
}

#[test]
fn backup_replaces_its_damaged_end_and_a_restore_falls_back_to_another_base() {
    let fixture = create_backup();
    let location = get_location(&fixture);
    corrupt_file(&location.join("head"));
    corrupt_file(&list_files(&location.join("log")).pop().unwrap());
    remove_file(&list_files(&location.join("segments"))[0]);
    back_up_prefix(&fixture, 7, "");
    assert_creates_height(create_restore_command(&location, "--height 5"), 5);

    back_up_prefix(&fixture, 9, "--base-interval 0s");
    corrupt_file(&list_files(&location.join("segments")).pop().unwrap());
    assert_creates_height(create_restore_command(&location, ""), 9);
}

/// Returns a cluster that old disks have taken back to height 0 after its backup of height 1.
fn roll_back_cluster(layout: &str) -> Fixture {
    let mut fixture = Fixture::create("dense", layout);
    let (data, copy) = (
        fixture.cluster.directory.join("data"),
        fixture.directory.path().join("copy"),
    );
    run_successfully(Command::new("cp").arg("-a").args([&data, &copy]));
    fixture.start_all_nodes();
    back_up_prefix(&fixture, 1, "");
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fs::remove_dir_all(&data)
        .and_then(|()| fs::rename(&copy, &data))
        .unwrap();
    fixture.start_all_nodes();
    fixture
}

#[test]
fn gap_does_not_hide_other_blocks_after_a_rollback() {
    let fixture = roll_back_cluster(&format!("--shards 1 --partitions 1 {SHORT_LOG}"));
    let mut blocks = fixture.vector.blocks.clone();
    blocks[0] = Vector::load("tiny").blocks.remove(0);
    for height in 1..=10 {
        run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks[..height])));
    }
    let replica = fixture.cluster.config.list_state_nodes()[0];
    wait_until("the log is truncated", || {
        find_retained_height(&fixture, replica) > Some(2)
    });
    let cause = "the cluster's block of height 1 differs from the backup's";
    assert_refused(&mut create_backup_command(&fixture, "--once"), cause);
}

#[test]
fn backup_stops_if_its_history_has_other_blocks_after_a_rollback() {
    let fixture = roll_back_cluster("--shards 1 --partitions 1");
    let cause = "the cluster has committed height 0, below the backup's 1";
    assert_refused(&mut create_backup_command(&fixture, "--once"), cause);

    let blocks = Vector::load("tiny").blocks;
    for height in [1, 2] {
        run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks[..height])));
        let cause = "the cluster's block of height 1 differs from the backup's";
        assert_refused(&mut create_backup_command(&fixture, ""), cause);
    }
}
