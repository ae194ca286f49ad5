//! A restored cluster keeps the rules that are scheduled above its height.

use super::{damage::corrupt_file, *};
use crate::{
    rules_schedule::publish_rules,
    uploads::{create_replay, format_lineage_flag},
};

const LAYOUT: &str = "--shards 1 --partitions 1";
const SCHEDULE: &str = "1,2@9";
const WORKLOAD: &str = "--genesis genesis.json --blocks blocks.bin --workload adversarial \
    --accounts 200 --signers 200 --block-count 10 --transactions 200";

/// Follows "Change an existing chain" of docs/administration.md, up to the restarts.
fn schedule_rules(fixture: &Fixture) {
    let config_path = fixture.cluster.directory.join("cluster.toml");
    let text = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("rules = \"{SCHEDULE}\"\n{text}")).unwrap();
    run_successfully(&mut fixture.create_command("cluster update"));
}

/// Exports through `bundle`, and returns the flags that name the files.
fn export_snapshot(fixture: &Fixture, bundle: &Path) -> String {
    let files = format!(
        "--file {0}/state.snapshot --header {0}/header.json",
        fixture.directory.path().display()
    );
    run_successfully(create_command(&format!("snapshot export {files} --dir")).arg(bundle));
    files
}

fn get_created_rules(command: Command) -> String {
    let created = Fixture::create_with_command(Vector::load("dense"), command, LAYOUT);
    created.cluster.config.rules.to_string()
}

/// Asserts that the command is refused with `cause` and creates nothing, unless it has `--rules`.
#[track_caller]
fn assert_needs_schedule(create_command: impl Fn() -> Command, cause: &str) {
    let directory = TempDir::new().unwrap();
    let output = assert_refused(create_command().arg("--dir").arg(directory.path()), cause);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--rules"));
    assert_eq!(list_files(directory.path()), [] as [PathBuf; 0]);
    let mut command = create_command();
    command.args(["--rules", SCHEDULE]);
    assert_eq!(get_created_rules(command), SCHEDULE);
}

#[test]
fn restore_and_import_keep_rules_that_were_scheduled_after_the_base_p1() {
    let fixture = Fixture::start("dense", LAYOUT);
    back_up_prefix(&fixture, 2, "");
    schedule_rules(&fixture);
    back_up_prefix(&fixture, 4, "");
    let files = export_snapshot(&fixture, &fixture.cluster.directory);

    let settings_flag = format!("--settings-from {}", fixture.cluster.directory.display());
    for (flags, expected) in [
        ("", "1,2@9"),
        ("--default-settings", "1,2@9"),
        (&settings_flag, "1,2@9"),
        ("--rules 1,2@20", "1,2@20"),
    ] {
        for command in [
            create_restore_command(&get_location(&fixture), flags),
            create_command(&format!("snapshot import {files} {flags}")),
        ] {
            assert_eq!(get_created_rules(command), expected);
        }
    }
}

#[test]
fn restore_with_a_damaged_head_needs_the_schedule() {
    let fixture = Fixture::start("dense", LAYOUT);
    back_up_prefix(&fixture, 2, "");
    schedule_rules(&fixture);
    back_up_prefix(&fixture, 4, "");
    corrupt_file(&get_location(&fixture).join("head"));
    let create_restore = || create_restore_command(&get_location(&fixture), "--height 3");
    assert_needs_schedule(create_restore, "no source has the rules schedule");
}

#[test]
fn trusted_header_hash_does_not_confirm_a_scheduled_change() {
    let fixture = Fixture::start("dense", &format!("{LAYOUT} --rules {SCHEDULE}"));
    back_up_prefix(&fixture, 2, "");
    let files = export_snapshot(&fixture, &fixture.cluster.directory);
    let hash = fixture.get_status()["header_hash"].clone();
    let (location, directory) = (get_location(&fixture), &fixture.cluster.directory);
    for arguments in [
        format!("restore --from {}", location.display()),
        format!("join --backup {}", location.display()),
        format!("join --validator {}", directory.display()),
        format!("snapshot import {files} --default-settings"),
    ] {
        let arguments = format!(
            "{arguments} --trusted-header-hash {}",
            hash.as_str().unwrap()
        );
        let cause = "has rules 1,2@9, which the trusted header hash of height 2 does not cover";
        assert_needs_schedule(|| create_command(&arguments), cause);
    }
    let (file, _) = files.split_once("--header").unwrap();
    let arguments = format!(
        "snapshot import {file} --trusted-header-hash {}",
        hash.as_str().unwrap()
    );
    assert_needs_schedule(
        || create_command(&arguments),
        "no source has the rules schedule",
    );
}

#[test]
fn backup_export_and_join_learn_the_schedule_that_their_bundle_lacks() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    let bundle = fixture.directory.path().join("stale");
    run_successfully(
        Command::new("cp")
            .arg("-a")
            .args([&add_backup_client(&fixture), &bundle]),
    );
    schedule_rules(&fixture);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    let mut backup = create_command("backup --once --dir");
    run_successfully(backup.arg(&bundle).arg("--to").arg(get_location(&fixture)));
    let files = export_snapshot(&fixture, &bundle);
    for command in [
        create_restore_command(&get_location(&fixture), ""),
        create_command(&format!("snapshot import {files}")),
    ] {
        assert_eq!(get_created_rules(command), SCHEDULE);
    }
    let hash = fixture.get_status()["header_hash"].clone();
    let (bundle, hash) = (bundle.display(), hash.as_str().unwrap());
    let arguments = format!("join --validator {bundle} --trusted-header-hash {hash}");
    assert_needs_schedule(|| create_command(&arguments), "has rules 1,2@9");
}

#[test]
fn join_takes_no_schedule_from_the_bundle_of_a_silent_validator() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    let bundle = fixture.directory.path().join("stale");
    let current_bundle = add_backup_client(&fixture);
    run_successfully(
        Command::new("cp")
            .arg("-a")
            .args([&current_bundle, &bundle]),
    );
    fixture.submit_prefix(2);
    let mut backup = create_command("backup --once --dir");
    run_successfully(backup.arg(&bundle).arg("--to").arg(get_location(&fixture)));
    let hash = fixture.get_status()["header_hash"].clone();
    schedule_rules(&fixture);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let (location, directory) = (get_location(&fixture), fixture.directory.path().join("new"));
    let create_join = || {
        let mut command = create_command("join --timeout 120s --trusted-header-hash");
        command
            .arg(hash.as_str().unwrap())
            .arg("--dir")
            .arg(&directory);
        command
            .arg("--validator")
            .arg(&bundle)
            .arg("--backup")
            .arg(&location);
        command
    };
    // The backup supplies only the header, and no claim.
    corrupt_file(&location.join("head"));
    assert_refused(
        &mut create_join(),
        "whose validator does not answer, has rules 1",
    );

    // The backup has the outdated schedule, and the validator returns to supply the records.
    corrupt_file(&location.join("head"));
    corrupt_file(&list_files(&location.join("segments"))[0]);
    std::thread::scope(|scope| {
        let join = scope.spawn(|| assert_refused(&mut create_join(), "stale has rules 1,2@9"));
        wait_until("the download has begun", || {
            directory.join("state.partial").exists() || join.is_finished()
        });
        fixture
            .supervisor
            .start_nodes(fixture.cluster.config.list_nodes())
            .unwrap();
    });
}

#[test]
fn backup_and_export_store_the_published_schedule_before_the_nodes_restart() {
    let fixture = Fixture::start("dense", &format!("{LAYOUT} --rules {SCHEDULE}"));
    let stale_bundle = fixture.directory.path().join("stale");
    let bundle = add_backup_client(&fixture);
    run_successfully(Command::new("cp").arg("-a").args([&bundle, &stale_bundle]));
    for (rules, bundle) in [("1,2@18", &bundle), ("1", &stale_bundle)] {
        publish_rules(&fixture, rules);
        let location = fixture.directory.path().join(format!("backup-{rules}"));
        let mut backup = create_command("backup --once --dir");
        run_successfully(backup.arg(bundle).arg("--to").arg(&location));
        let files = export_snapshot(&fixture, bundle);
        for command in [
            create_restore_command(&location, ""),
            create_command(&format!("snapshot import {files}")),
        ] {
            assert_eq!(get_created_rules(command), rules);
        }
        for name in ["state.snapshot", "header.json"] {
            fs::remove_file(fixture.directory.path().join(name)).unwrap();
        }
    }
}

/// Returns a cluster that has got its schedule after a backup and an export, and their commands.
fn create_outdated_sources() -> (Fixture, [String; 2]) {
    let fixture = Fixture::start("dense", LAYOUT);
    back_up_prefix(&fixture, 2, "");
    let files = export_snapshot(&fixture, &fixture.cluster.directory);
    schedule_rules(&fixture);
    let restore = format!("restore --from {}", get_location(&fixture).display());
    (fixture, [restore, format!("snapshot import {files}")])
}

#[test]
fn source_from_before_the_schedule_is_refused_on_the_host_of_its_cluster_directory() {
    let (_fixture, commands) = create_outdated_sources();
    for arguments in commands {
        assert_needs_schedule(|| create_command(&arguments), "cluster has rules 1,2@9");
    }
}

#[test]
#[should_panic(expected = "known issue: nothing on this host has the schedule")]
fn source_from_before_the_schedule_is_refused_on_another_host() {
    let (fixture, [restore, _]) = create_outdated_sources();
    fs::remove_file(fixture.cluster.directory.join("cluster.toml")).unwrap();
    let mut command = create_command(&format!("{restore} --dir"));
    let output = command.arg(fixture.directory.path().join("new")).output();
    assert!(
        !output.unwrap().status.success(),
        "known issue: nothing on this host has the schedule"
    );
}

/// Starts a cluster with `rules`, and returns it with the replay of a chain that has `SCHEDULE`.
fn create_lineage_replay(rules: &str) -> (Fixture, Command) {
    let directory = TempDir::new().unwrap();
    let mut command = create_command(&format!("generate --rules {SCHEDULE} {WORKLOAD}"));
    run_successfully(command.current_dir(directory.path()));
    let [genesis, blocks] = ["genesis.json", "blocks.bin"].map(|it| directory.path().join(it));
    let file = fs::read(blocks).unwrap();
    let reader = kiroa_types::BlockReader::new(&file[..]).unwrap();
    let blocks = Vec::from_iter(reader.map(Result::unwrap));
    let layout = format!("{LAYOUT} --rules {rules}");
    let mut fixture = Fixture::create_with_genesis(Vector::load("dense"), &genesis, &layout);
    fixture.start_all_nodes();
    let command = create_replay(&fixture, &format_lineage_flag(&fixture, &blocks), &[&file]);
    (fixture, command)
}

#[test]
fn replay_without_a_header_file_refuses_transactions_of_rules_that_the_cluster_lacks() {
    let (fixture, mut command) = create_lineage_replay("1");
    assert_refused(&mut command, "has a transaction of rules 2");
    assert_eq!(fixture.get_status()["committed_height"], 0);
    assert_refused(
        command.args(["--rules", SCHEDULE]),
        "this cluster runs rules 1",
    );
    let (_fixture, mut command) = create_lineage_replay("1");
    run_successfully(command.args(["--rules", "1"]));
}

/// Returns the replay of the first blocks of the vector, and then of one with `transactions`.
fn create_extended_replay(fixture: &Fixture, transactions: &[[u8; 9]]) -> Command {
    let mut blocks = fixture.vector.blocks[..3].to_vec();
    let batches = [kiroa_types::encode_batch(transactions)];
    blocks.push(
        kiroa_types::Block::from_batches(*fixture.vector.blocks[3].context(), &batches).unwrap(),
    );
    let file = encode_block_file(&blocks);
    create_replay(fixture, &format_lineage_flag(fixture, &blocks), &[&file])
}

#[test]
fn replay_without_a_header_file_refuses_a_timestamp_under_rules_1() {
    let fixture = Fixture::start("dense", LAYOUT);
    let mut command = create_extended_replay(&fixture, &[kiroa_ledger::encode_timestamp(1)]);
    assert_refused(
        &mut command,
        "the block of height 4 has a transaction of rules 2",
    );
    assert_eq!(fixture.get_status()["committed_height"], 0);
}

/// No replay or restore can serve the first chain, and refuse the second, without its schedule.
#[test]
fn chains_with_equal_inputs_differ_in_their_header_hashes_from_a_change_of_the_rules_on() {
    let statuses = ["1", "1,2@4"].map(|rules| {
        let fixture = Fixture::start("dense", &format!("{LAYOUT} --rules {rules}"));
        run_successfully(create_extended_replay(&fixture, &[]).args(["--rules", rules]));
        fixture.get_status()
    });
    for (field, is_equal) in [
        ("lineage", true),
        ("state_root", true),
        ("header_hash", false),
    ] {
        assert_eq!(
            statuses[0][field] == statuses[1][field],
            is_equal,
            "{field}"
        );
    }
}

#[test]
fn replay_without_a_header_file_commits_no_wrong_root_if_the_change_is_at_another_height() {
    let (fixture, mut command) = create_lineage_replay("1,2@10");
    assert_refused(&mut command, "Pass the chain's schedule as --rules");
    assert_refused(
        command.args(["--rules", SCHEDULE]),
        "this cluster runs rules 1,2@10",
    );
    assert_eq!(fixture.get_status()["committed_height"], 0);
    let (fixture, mut command) = create_lineage_replay(SCHEDULE);
    run_successfully(command.args(["--rules", SCHEDULE]));
    assert_eq!(fixture.get_status()["committed_height"], 10);
}
