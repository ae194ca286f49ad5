//! The reports of builds and format versions.

use kiroa_types::NodeId;
use serde_json::Value;

use crate::fixture::{Fixture, create_command, run_successfully, wait_until};

#[test]
fn status_shows_the_versions_of_every_node_that_answers() {
    let output = String::from_utf8(run_successfully(&mut create_command("--version"))).unwrap();
    let versions: Vec<_> = output
        .lines()
        .filter_map(|line| line.split_once(' '))
        .collect();
    let names: Vec<_> = versions.iter().map(|&(name, _)| name).collect();
    assert_eq!(
        names,
        ["kiroa", "build", "protocol", "storage", "runtime", "rules"]
    );
    let mut fixture = Fixture::start("tiny", "--shards 2 --partitions 1");
    fixture.supervisor.kill_node(NodeId::Shard(1)).unwrap();
    let mut text = String::new();
    wait_until("only the killed node is missing", || {
        text =
            String::from_utf8(fixture.create_command("status").output().unwrap().stdout).unwrap();
        text.ends_with("revision 0\nno answer from    shard-1\n")
    });
    let mut nodes = Value::Null;
    wait_until("the coordinator reports its versions", || {
        nodes = fixture.get_status()["nodes"].take();
        !nodes[0]["versions"].is_null()
    });
    // A node shows its chain's schedule, and `--version` the latest rules of the build.
    for (name, version) in versions[1..5].iter().chain(&[("rules", "1")]) {
        assert!(text.contains(&format!("{name} {version}, ")), "{text}");
        assert_eq!(nodes[0]["versions"][name], *version);
    }
    assert!(nodes[2]["node"] == "shard-1" && nodes[2]["versions"].is_null());
}
