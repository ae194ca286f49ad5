//! A restored cluster keeps the rules that are scheduled above its height.

use std::fs;

use super::{back_up_prefix, create_restore_command, get_location};
use crate::fixture::{Fixture, Vector, create_command, run_successfully};

#[test]
fn restore_and_import_keep_rules_that_were_scheduled_after_the_base_p1() {
    let layout = "--shards 1 --partitions 1";
    let fixture = Fixture::start("dense", layout);
    back_up_prefix(&fixture, 2, "");
    // "Change an existing chain" of docs/administration.md.
    let config_path = fixture.cluster.directory.join("cluster.toml");
    let text = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("rules = \"1,2@9\"\n{text}")).unwrap();
    run_successfully(&mut fixture.create_command("cluster update"));
    back_up_prefix(&fixture, 4, "");
    let files = format!(
        "--file {0}/state.snapshot --header {0}/header.json",
        fixture.directory.path().display()
    );
    let mut export = create_command(&format!("snapshot export {files} --dir"));
    run_successfully(export.arg(&fixture.cluster.directory));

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
            let restored = Fixture::create_with_command(Vector::load("dense"), command, layout);
            assert_eq!(restored.cluster.config.rules.to_string(), expected);
        }
    }
}
