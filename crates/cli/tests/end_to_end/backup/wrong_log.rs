//! Write sets that are wrong although their checksums are right.

use kiroa_trie::EMPTY_WRITE_SET;

use super::{damage::rewrite_object, *};

/// Lets `change_parts` change the write sets of each key byte in the log object of the blocks 3 to 8.
fn rewrite_write_sets(location: &Path, change_parts: impl FnOnce(&mut [Vec<Vec<u8>>])) {
    let path = location.join("log/000000000002-000000000008");
    rewrite_object(&path, |_, chunks| {
        let mut parts = Vec::from_iter(chunks.iter().map(|it| postcard::from_bytes(it).unwrap()));
        change_parts(&mut parts);
        *chunks = Vec::from_iter(parts.iter().map(|it| postcard::to_stdvec(it).unwrap()));
    });
}

/// Removes the changes of half of the keys at `heights`, as `71430b70` did after a split.
fn remove_changes(location: &Path, heights: &[usize]) {
    rewrite_write_sets(location, |parts| {
        for (write_sets, height) in parts[128..]
            .iter_mut()
            .flat_map(|it| it.iter_mut().zip(3..))
        {
            if heights.contains(&height) {
                write_sets.clear();
            }
        }
    });
}

/// Gives the backup the head of `71430b70`, which records no checks.
pub(super) fn remove_check_progress(location: &Path) {
    rewrite_object(&location.join("head"), |_, chunks| chunks.truncate(1));
}

/// Backs up heights 2 to 8 with a base at height 2.
fn create_backup(settings: &str) -> Fixture {
    let fixture = Fixture::start("dense", &format!("--shards 1 --partitions 1 {settings}"));
    for height in [2, 8] {
        back_up_prefix(&fixture, height, "");
    }
    fixture
}

#[track_caller]
fn assert_restores_exactly(location: &Path, spans: &[(usize, usize)]) {
    let expected = Vec::from_iter(spans.iter().map(|(start, end)| format!("{start} to {end}")));
    assert_eq!(
        list_covered_heights(create_restore_command(location, "")),
        expected
    );
    run_successfully(&mut create_restore_command(location, "--list"));
    for height in spans.iter().flat_map(|&(start, end)| [start, end]) {
        assert_creates_height(
            create_restore_command(location, &format!("--height {height}")),
            height,
        );
    }
}

#[test]
fn backup_excludes_a_wrong_write_set_and_covers_the_later_heights_with_a_new_base() {
    for (height, is_continuous) in [(4, false), (8, false), (6, true)] {
        let fixture = create_backup("");
        let location = get_location(&fixture);
        remove_changes(&location, &[height]);
        remove_check_progress(&location);
        if is_continuous {
            let mut command = create_backup_command(&fixture, "--log-interval 50ms");
            let _backup = Process(command.spawn().unwrap());
            wait_for_coverage(&location, &["2 to 5", "6 to 8"]);
        } else {
            back_up_prefix(&fixture, 8, "");
        }
        assert_restores_exactly(&location, &[(2, height - 1), (height, 8)]);
        assert!(!location.join("damaged").exists());
    }
}

#[test]
fn backup_lists_no_height_between_wrong_write_sets_below_its_latest_base() {
    let fixture = create_backup("");
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 9, "--base-interval 0s");
    remove_changes(&location, &[4, 6, 7]);
    remove_check_progress(&location);
    back_up_prefix(&fixture, 9, "");
    assert_restores_exactly(&location, &[(2, 3), (7, 9)]);
}

#[test]
fn backup_finds_a_wrong_value_that_the_next_block_replaces() {
    let fixture = create_backup("--set storage.is_feed_enabled=true");
    let location = get_location(&fixture);
    let mut wrong_height = 0;
    rewrite_write_sets(&location, |parts| {
        let find_last_key = |write_set: &[u8]| {
            let write_set = if write_set.is_empty() {
                &EMPTY_WRITE_SET
            } else {
                write_set
            };
            let changes = kiroa_trie::extract_changes(write_set).unwrap();
            let (key, value) = kiroa_trie::decode_records(&changes).last()?.unwrap();
            (!value.is_empty()).then_some(*key)
        };
        let (write_sets, index) = (parts.iter_mut())
            .find_map(|write_sets| {
                let keys = Vec::from_iter(write_sets.iter().map(|it| find_last_key(it)));
                let index = keys
                    .windows(2)
                    .position(|it| it[0].is_some() && it[0] == it[1])?;
                Some((write_sets, index))
            })
            .unwrap();
        *write_sets[index].last_mut().unwrap() ^= 1;
        wrong_height = index + 3;
    });
    remove_check_progress(&location);
    assert_creates_height(create_restore_command(&location, ""), 8);
    back_up_prefix(&fixture, 8, "");
    assert_restores_exactly(&location, &[(2, wrong_height - 1), (wrong_height, 8)]);

    // The height is no longer listed without the new base, but it restores as it did before.
    fs::remove_file(location.join("bases/000000000008")).unwrap();
    wait_for_coverage(&location, &[&format!("2 to {}", wrong_height - 1)]);
    assert_refused(
        &mut create_restore_command(&location, "--list"),
        "height 8 needs a write set or base that has failed a check",
    );
    assert_creates_height(create_restore_command(&location, ""), 8);
}

/// Backs up heights 2 to 8 with a base whose lower keys have height 2, and whose higher ones have height 8.
/// Then it removes the changes of block 6 to the keys that have `segment_height`.
fn create_backup_with_resumed_base(segment_height: u64) -> Fixture {
    let layout = format!("--shards 1 --partitions 1 {SMALL_PIECES}");
    let fixture = Fixture::start("dense", &layout);
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 2, "--max-base-rate 8000");
    let parts = list_files(&location.join("segments"));
    assert!(parts.len() >= 4, "{parts:?}");
    let higher_parts = &parts[parts.len() / 2..];
    for path in higher_parts {
        fs::remove_file(path).unwrap();
    }
    fs::remove_file(location.join("bases/000000000002")).unwrap();
    back_up_prefix(&fixture, 8, "");
    let name = higher_parts[0].file_name().unwrap().to_str().unwrap();
    let key_byte = usize::from_str_radix(&name[..2], 16).unwrap();
    rewrite_write_sets(&location, |parts| {
        let parts = match segment_height {
            2 => &mut parts[..key_byte],
            _ => &mut parts[key_byte + 1..],
        };
        parts.iter_mut().for_each(|it| it[6 - 3].clear());
    });
    remove_check_progress(&location);
    fixture
}

#[test]
fn base_that_was_copied_across_a_wrong_write_set_covers_the_later_heights() {
    let fixture = create_backup_with_resumed_base(8);
    let location = get_location(&fixture);
    assert_creates_height(create_restore_command(&location, ""), 8);
    back_up_prefix(&fixture, 8, "");
    assert_restores_exactly(&location, &[(6, 8)]);
    assert_eq!(
        list_files(&location.join("bases")),
        [location.join("bases/000000000002")]
    );
}

#[test]
fn base_that_fails_because_of_a_wrong_write_set_still_restores_the_earlier_heights() {
    let fixture = create_backup_with_resumed_base(2);
    let location = get_location(&fixture);
    assert_creates_height(create_restore_command(&location, "--height 5"), 5);
    back_up_prefix(&fixture, 8, "");
    assert_restores_exactly(&location, &[(6, 8)]);
    assert_creates_height(create_restore_command(&location, "--height 5"), 5);
}

#[test]
fn backup_replays_the_log_between_two_bases_only_once() {
    let fixture = create_backup("");
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 9, "--base-interval 0s");
    // No fault changes a checked object together with its checksums, so only a replay notices this.
    remove_changes(&location, &[4]);
    back_up_prefix(&fixture, 10, "");
    assert_eq!(
        list_covered_heights(create_restore_command(&location, "")),
        ["2 to 10"]
    );
}

/// A known issue; see docs/known-issues.md. Going back replaces the wrong value with the old one.
#[test]
#[should_panic(expected = "known issue: the removal of the failed base has lost height 2")]
fn failed_base_at_the_end_of_the_log_restores_earlier_heights_until_it_has_a_successor() {
    let fixture = create_backup("--set storage.is_feed_enabled=true");
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 8, "--base-interval 0s");
    let mut changed_record = None;
    rewrite_write_sets(&location, |parts| {
        let write_sets = parts
            .iter()
            .map(|it| &it[8 - 3])
            .filter(|it| !it.is_empty());
        changed_record = write_sets.into_iter().find_map(|write_set| {
            let changes = kiroa_trie::extract_changes(write_set).unwrap();
            let (key, value) = kiroa_trie::decode_records(&changes).last()?.unwrap();
            (!value.is_empty()).then(|| (*key, value.to_vec()))
        });
    });
    let (key, value) = changed_record.unwrap();
    for path in list_files(&location.join("segments/000000000008")) {
        rewrite_object(&path, |_, chunks| {
            for chunk in chunks {
                let mut records = kiroa_trie::decode_records(chunk).map(Result::unwrap);
                let stored_value = records.find(|it| *it.0 == key).map(|it| it.1);
                let index = stored_value.map(|it| it.as_ptr().addr() - chunk.as_ptr().addr());
                drop(records);
                index
                    .into_iter()
                    .for_each(|it| chunk[it + value.len() - 1] ^= 1);
            }
        });
    }
    fs::remove_file(location.join("bases/000000000002")).unwrap();
    assert_creates_height(create_restore_command(&location, "--height 2"), 2);

    // The failed check ends the command before it has written another base.
    let mut command = create_backup_command(&fixture, "--once --retention 0s");
    assert_refused(&mut command, "do not have their root at height 8");
    let directory = TempDir::new().unwrap();
    let mut command = create_restore_command(&location, "--height 2 --partitions 1 --dir");
    assert!(
        command
            .arg(directory.path())
            .output()
            .unwrap()
            .status
            .success(),
        "known issue: the removal of the failed base has lost height 2"
    );
}
