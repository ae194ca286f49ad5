//! Placement over zones, single points of failure, and the replacement of a host.

use kiroa_config::{
    Cluster, ClusterConfig, ClusterEditor, ClusterSpec, ConfigError, Hosts, StatelessRole, Tuning,
    build_topology, write_cluster,
};
use kiroa_types::{Hash, Header, NodeId};
use tempfile::TempDir;

const ZONED_HOSTS: &str = "a1@a a2@a a3@a b1@b b2@b b3@b c1@c c2@c";

fn create_cluster(hosts: &str, replica_count: u16) -> Result<(TempDir, Cluster), ConfigError> {
    let spec = ClusterSpec {
        runtime: "test".to_owned(),
        rules: Default::default(),
        topology: build_topology(2, 3, 4, replica_count).unwrap(),
        hosts: Hosts {
            shared: hosts.split_whitespace().map(Into::into).collect(),
            ..Hosts::default()
        },
        base_port: 7400,
        base: Header::from_genesis_root(Hash::ZERO),
        genesis_digest: Hash::ZERO,
        genesis_file: None,
        tuning: Tuning::default(),
        clients: Default::default(),
    };
    let directory = TempDir::new().unwrap();
    let cluster = write_cluster(directory.path(), &spec, &|_, _| Ok(()))?;
    Ok((directory, cluster))
}

fn list_failures(config: &ClusterConfig) -> Vec<String> {
    let failures = config.find_single_points_of_failure(&config.list_target_requirements());
    Vec::from_iter(
        failures
            .iter()
            .map(|(domain, cause)| format!("{domain}: {cause}")),
    )
}

fn parse_name(name: &str) -> NodeId {
    name.parse().unwrap()
}

#[test]
fn hosts_listed_zone_by_zone_give_no_single_point_of_failure() {
    let (directory, cluster) = create_cluster(ZONED_HOSTS, 3).unwrap();
    assert_eq!(
        Cluster::open(directory.path()).unwrap().config,
        cluster.config
    );
    assert_eq!(cluster.config.list_hosts().len(), 8);
    assert_eq!(list_failures(&cluster.config), [""; 0]);
}

#[test]
fn changed_replica_count_keeps_the_replicas_spread() {
    for (initial_count, counts) in [(1, &[3, 5, 3][..]), (3, &[5, 4, 3])] {
        let (directory, _) = create_cluster(ZONED_HOSTS, initial_count).unwrap();
        for &count in counts {
            let mut editor = ClusterEditor::open(directory.path()).unwrap();
            editor.set_replica_count(count, &[]).unwrap();
            editor.complete_replica_change();
            let failures = list_failures(&editor.commit_changes().unwrap().config);
            // Three zones cannot leave three of four replicas.
            assert_eq!(failures.is_empty(), count != 4, "{count}: {failures:?}");
        }
    }
}

#[test]
fn decrease_removes_replicas_from_the_fullest_zone_although_they_are_older() {
    let (directory, _) = create_cluster("a1@a a2@a b1@b", 3).unwrap();
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    assert_eq!(
        list_failures(editor.config()),
        ["zone a: a majority of partition 0"]
    );
    editor.set_replica_count(4, &["c1@c".into()]).unwrap();
    editor.set_replica_count(3, &[]).unwrap();
    assert_eq!(list_failures(editor.config()), [""; 0]);
}

#[test]
fn sole_replicas_are_single_points_of_failure_with_their_hosts() {
    let (_directory, cluster) = create_cluster("a b", 1).unwrap();
    let failures = list_failures(&cluster.config);
    assert_eq!(failures.len(), 2 + 4, "{failures:?}");
    assert!(failures[0].starts_with("host a: a majority of partition"));
    assert_eq!(failures[5], "state-3-0: a majority of partition 3");
}

#[test]
fn missing_conflicting_and_invalid_zones_are_refused() {
    for (hosts, cause) in [
        ("a@x b@y c", "host c has no zone"),
        ("a@x b@y c@z a@y", "host a is in zone x, not y"),
        ("a@x b@y c@", "must consist of letters"),
    ] {
        let error = create_cluster(hosts, 3).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    let (directory, _) = create_cluster(ZONED_HOSTS, 3).unwrap();
    for (host, cause) in [
        ("d1", "host d1 has no zone"),
        ("a1@b", "is in zone a, not b"),
    ] {
        let mut editor = ClusterEditor::open(directory.path()).unwrap();
        let error = editor
            .add_node(StatelessRole::Shard, Some(host), None)
            .unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn replaced_host_passes_on_its_nodes_and_zone_and_a_repetition_changes_no_node() {
    let (directory, cluster) = create_cluster("a@x b@y c@z", 3).unwrap();
    let replace_host = |old_host, new_host| {
        let mut editor = ClusterEditor::open(directory.path()).unwrap();
        let names = editor.replace_host(old_host, new_host)?;
        Ok::<_, ConfigError>((names, editor.commit_changes()?.config))
    };
    for (old_host, new_host, cause) in [
        ("e", "d", "no node on e"),
        ("a", "a", "cannot replace itself"),
        ("a", "b", "never share a host"),
    ] {
        let error = replace_host(old_host, new_host).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    let (mut names, config) = replace_host("a", "d").unwrap();
    assert!(
        names
            .keys()
            .copied()
            .eq(cluster.config.list_host_nodes("a"))
    );
    assert!(names.values().copied().eq(config.list_host_nodes("d")));
    assert_eq!(config.zones.get_zone("d"), Some("x"));
    assert_eq!(list_failures(&config), [""; 0]);
    let (repeated_names, repeated_config) = replace_host("a", "d").unwrap();
    names.retain(|node, _| matches!(node, NodeId::State { .. }));
    assert_eq!(
        (repeated_names, repeated_config.nodes),
        (names, config.nodes)
    );
}

#[test]
fn repeated_move_returns_its_own_successor_among_several_on_one_host() {
    let (directory, _) = create_cluster("", 3).unwrap();
    for _ in 0..2 {
        for (name, expected) in [("state-0-0", "state-0-3"), ("state-0-1", "state-0-4")] {
            let mut editor = ClusterEditor::open(directory.path()).unwrap();
            let successor = editor.move_node(parse_name(name), None, None).unwrap();
            assert_eq!(successor, parse_name(expected));
            editor.commit_changes().unwrap();
        }
    }
}

#[test]
fn only_host_of_a_cluster_is_replaced_although_its_replicas_share_it() {
    let (directory, cluster) = create_cluster("a", 3).unwrap();
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    let names = editor.replace_host("a", "b").unwrap();
    let config = editor.commit_changes().unwrap().config;
    assert!(names.keys().copied().eq(cluster.config.list_nodes()));
    assert!(names.values().copied().eq(config.list_host_nodes("b")));

    let (directory, _) = create_cluster("a b", 2).unwrap();
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    let error = editor.replace_host("a", "b").unwrap_err().to_string();
    assert!(error.contains("never share a host"), "{error}");
}

#[test]
fn successor_of_the_only_host_is_replaced_before_its_replicas_have_started() {
    for last_host in ["a", "c"] {
        let (directory, _) = create_cluster("a", 3).unwrap();
        for (old_host, new_host) in [("a", "b"), ("b", last_host)] {
            let mut editor = ClusterEditor::open(directory.path()).unwrap();
            editor.replace_host(old_host, new_host).unwrap();
            editor.commit_changes().unwrap();
        }
    }
}
