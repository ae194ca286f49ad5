//! Changing a cluster directory, and following its changes.

use std::{collections::BTreeMap, fs, path::Path};

use kiroa_config::{
    ClientRole, Cluster, ClusterEditor, ClusterSpec, ConfigError, DirectoryWatcher, Hosts,
    Identity, NodeAddress, RevocationsIntegrity, StatelessRole, Tuning, build_topology,
    write_cluster,
};
use kiroa_types::{Hash, Header, NodeId};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tempfile::TempDir;

const ADMIN: Identity = Identity::Client(ClientRole::Admin);
const REPLICA: NodeId = NodeId::State {
    partition: 0,
    replica: 0,
};

type Change = fn(&mut ClusterEditor) -> Result<(), ConfigError>;

fn create_cluster() -> (TempDir, Cluster) {
    let spec = ClusterSpec {
        runtime: "test".to_owned(),
        rules: Default::default(),
        topology: build_topology(1, 2, 1, 3).unwrap(),
        hosts: Hosts {
            shared: ["a.example", "b.example", "c.example"]
                .map(Into::into)
                .into(),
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
    let cluster = write_cluster(directory.path(), &spec, &|_, _| Ok(())).unwrap();
    (directory, cluster)
}

fn apply_change(directory: &Path, change: Change) -> Result<Cluster, ConfigError> {
    let mut editor = ClusterEditor::open(directory)?;
    change(&mut editor)?;
    editor.commit_changes()
}

fn add_shard(editor: &mut ClusterEditor, host: &str, port: Option<u16>) -> Result<(), ConfigError> {
    (editor.add_node(StatelessRole::Shard, Some(host), port)).map(drop)
}

fn complete_change(editor: &mut ClusterEditor) -> Result<(), ConfigError> {
    editor.complete_replica_change();
    Ok(())
}

fn parse_name(name: &str) -> NodeId {
    name.parse().unwrap()
}

fn read_credentials(cluster: &Cluster) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(cluster.get_credentials_directory()).unwrap();
    (entries.map(|entry| entry.unwrap().path()))
        .map(|path| (path.display().to_string(), fs::read(path).unwrap()))
        .collect()
}

#[test]
fn invalid_changes_name_the_cause_and_write_nothing() {
    let (directory, cluster) = create_cluster();
    let credentials = read_credentials(&cluster);
    let cases: [(Change, &str); 21] = [
        (
            |it| it.add_client("../x", ClientRole::Query),
            "lowercase letters",
        ),
        (|it| it.add_client("shard-7", ClientRole::Query), "reserved"),
        (|it| it.add_client("admin", ClientRole::Query), "reserved"),
        (|it| it.rotate_credentials("shard-2"), "no node or client"),
        (|it| it.revoke_credentials("indexer"), "no node or client"),
        (|it| it.revoke_credentials("ca"), "rotate it first"),
        (
            |it| add_shard(it, "../x", None),
            "not an IP address or DNS name",
        ),
        (|it| add_shard(it, "A.example", None), "same host"),
        (|it| add_shard(it, "127.0.0.1", None), "loopback"),
        (
            |it| add_shard(it, "a.example", Some(7400)),
            "shares the address",
        ),
        (|it| add_shard(it, "a.example", Some(0)), "port from 1"),
        (
            |it| (0..255).try_for_each(|_| add_shard(it, "a.example", None)),
            "from 1 to 256",
        ),
        (
            |it| it.remove_node(NodeId::Coordinator(0)),
            "last node of its role",
        ),
        (|it| it.remove_node(REPLICA), "only be moved"),
        (
            |it| it.move_node(NodeId::Shard(2), None, None).map(drop),
            "has no node",
        ),
        (
            |it| {
                let host = it.config().nodes[&parse_name("state-0-1")].host.clone();
                it.move_node(REPLICA, Some(&host), None).map(drop)
            },
            "never share a host",
        ),
        (|it| it.set_replica_count(0, &[]), "from 1 to 5, not 0"),
        (|it| it.set_replica_count(6, &[]), "from 1 to 5, not 6"),
        (|it| it.set_replica_count(4, &[]), "never share a host"),
        (
            |it| it.add_spare(0, Some("a.example"), None).map(drop),
            "never share a host",
        ),
        (
            |it| it.add_spare(1, Some("d.example"), None).map(drop),
            "no partition 1",
        ),
    ];
    for (change, expected) in cases {
        let message = apply_change(directory.path(), change)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
    for bundle in ["bundles/client", "bundles/hosts/a.example"] {
        let error = ClusterEditor::open(directory.path().join(bundle)).unwrap_err();
        assert!(error.to_string().contains("not a bundle"), "{error}");
    }
    assert_eq!(
        Cluster::open(directory.path()).unwrap().config,
        cluster.config
    );
    assert_eq!(read_credentials(&cluster), credentials);
}

#[test]
fn ids_are_not_reused_and_keys_follow_their_nodes() {
    let (directory, original) = create_cluster();
    let changes: [Change; 4] = [
        |it| it.remove_node(NodeId::Shard(1)),
        |it| add_shard(it, "d.example", None),
        |it| it.move_node(REPLICA, Some("d.example"), None).map(drop),
        complete_change,
    ];
    let [.., cluster] = changes.map(|change| apply_change(directory.path(), change).unwrap());
    assert_eq!(
        (cluster.config.list_shards(), cluster.config.revision),
        (vec![0, 2], 4)
    );
    assert_eq!(
        cluster.config.nodes[&parse_name("state-0-3")].to_string(),
        "d.example:7401"
    );
    let removed_nodes = cluster.config.list_removed_nodes();
    assert_eq!(removed_nodes, [NodeId::Shard(1), REPLICA]);
    for host in original
        .config
        .list_hosts()
        .into_iter()
        .chain(["d.example"])
    {
        let bundle = Cluster::open(cluster.get_host_bundle(host)).unwrap();
        assert_eq!(bundle.config, cluster.config);
        for node in [cluster.config.list_nodes(), removed_nodes.clone()].concat() {
            let is_local = cluster.config.list_host_nodes(host).contains(&node);
            assert_eq!(
                bundle.load_credentials(Identity::Node(node)).is_ok(),
                is_local
            );
            let unit = bundle
                .directory
                .join(format!("systemd/kiroa-{node}.service"));
            assert_eq!(unit.exists(), is_local);
        }
    }
}

/// Membership rule 6.
#[test]
fn min_tolerance_falls_before_the_records_change_and_rises_afterwards() {
    let (directory, _) = create_cluster();
    let steps: [(Change, _, &[u16], &[u16]); 5] = [
        (|it| it.set_replica_count(1, &[]), 0, &[0], &[1, 2]),
        (
            |it| it.set_replica_count(3, &["a.example", "b.example", "c.example"].map(Into::into)),
            0,
            &[0, 3, 4],
            &[1, 2],
        ),
        (|it| it.set_replica_count(3, &[]), 0, &[0, 3, 4], &[1, 2]),
        (complete_change, 1, &[0, 3, 4], &[]),
        (
            |it| it.set_replica_count(5, &["d.example", "e.example"].map(Into::into)),
            1,
            &[0, 3, 4, 5, 6],
            &[],
        ),
    ];
    for (change, min_tolerance, replicas, leaving) in steps {
        let loaded = Cluster::open(directory.path()).unwrap();
        apply_change(directory.path(), change).unwrap();
        let config = loaded.open_successor().unwrap().config;
        assert_eq!(config.min_tolerance, min_tolerance);
        assert!(config.targets[0].replicas.iter().eq(replicas), "{config:?}");
        assert!(config.targets[0].leaving.iter().eq(leaving), "{config:?}");
        assert_eq!(
            config.list_replicas(0).len(),
            replicas.len() + leaving.len()
        );
    }
}

#[test]
fn decrease_keeps_the_replicas_on_the_named_hosts() {
    let (directory, cluster) = create_cluster();
    let host = cluster.config.nodes[&parse_name("state-0-2")].host.clone();
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    editor.set_replica_count(1, &[host]).unwrap();
    assert_eq!(editor.config().targets[0].replicas, [2].into());
}

#[test]
fn repeated_move_completes_an_interrupted_one_and_adds_no_second_replica() {
    let (directory, cluster) = create_cluster();
    let move_replica: Change = |it| {
        assert_eq!(
            it.move_node(REPLICA, Some("d.example"), None)?,
            parse_name("state-0-3")
        );
        Ok(())
    };
    let blocking_path = cluster
        .get_credentials_directory()
        .join("state-0-3.crt.partial");
    fs::create_dir(&blocking_path).unwrap();
    apply_change(directory.path(), move_replica).unwrap_err();
    fs::remove_dir(blocking_path).unwrap();
    apply_change(directory.path(), move_replica).unwrap();
    let bundle = Cluster::open(cluster.get_host_bundle("d.example")).unwrap();
    assert_eq!(bundle.config.targets[0].replicas, [1, 2, 3].into());
    bundle
        .load_credentials(Identity::Node(parse_name("state-0-3")))
        .unwrap();
    let move_elsewhere: Change = |it| it.move_node(REPLICA, Some("e.example"), None).map(drop);
    let error = apply_change(directory.path(), move_elsewhere).unwrap_err();
    assert!(error.to_string().contains("already leaving"), "{error}");
}

#[test]
fn spare_succeeds_a_removed_replica() {
    let (directory, _) = create_cluster();
    let changes: [Change; 2] = [
        |it| it.add_spare(0, Some("d.example"), None).map(drop),
        |it| it.remove_node(REPLICA),
    ];
    let [before, after] = changes.map(|it| {
        apply_change(directory.path(), it)
            .unwrap()
            .config
            .targets
            .remove(0)
    });
    assert_eq!(
        (before.replicas, before.spares),
        ([0, 1, 2].into(), [3].into())
    );
    assert_eq!(
        (after.replicas, after.spares, after.leaving),
        ([1, 2, 3].into(), [].into(), [0].into())
    );
}

#[test]
fn split_is_repeatable_and_excludes_other_changes_of_its_parents() {
    let (directory, _) = create_cluster();
    let split_partitions: Change = |it| it.split_partitions(&[]);
    let [first, repeated] = [(); 2].map(|()| {
        apply_change(directory.path(), split_partitions)
            .unwrap()
            .config
    });
    assert_eq!(first.nodes, repeated.nodes);
    assert_eq!(first.list_state_nodes().len(), 3 + 6);
    let cases: [(Change, &str); 3] = [
        (|it| it.set_replica_count(5, &[]), "split is in progress"),
        (|it| it.remove_node(REPLICA), "leaves when the split"),
        (
            |it| it.move_node(REPLICA, Some("d.example"), None).map(drop),
            "leaves when the split",
        ),
    ];
    for (change, expected) in cases {
        let error = apply_change(directory.path(), change).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }

    let config = apply_change(directory.path(), complete_change)
        .unwrap()
        .config;
    assert!(!config.nodes.contains_key(&REPLICA));
    assert_eq!(config.targets[1].replicas, [1000, 1001, 1002].into());
    let move_child: Change = |it| {
        it.move_node(parse_name("state-1-1000"), Some("d.example"), None)
            .map(drop)
    };
    apply_change(directory.path(), move_child).unwrap();
    let error = apply_change(directory.path(), split_partitions).unwrap_err();
    assert!(error.to_string().contains("are changing"), "{error}");
    apply_change(directory.path(), complete_change).unwrap();
    let config = apply_change(directory.path(), split_partitions)
        .unwrap()
        .config;
    assert_eq!(config.parents[1].replicas, [1001, 1002, 1003].into());
    assert_eq!(config.targets[3].replicas, [2000, 2001, 2002].into());
}

/// The files are those that version 0.1.0 wrote for a test cluster.
#[test]
fn credentials_of_version_1_are_rotated_and_revoked() {
    let (directory, fixtures) = (TempDir::new().unwrap(), Path::new("tests/fixtures"));
    let credentials = directory.path().join("credentials");
    fs::create_dir(&credentials).unwrap();
    for entry in fs::read_dir(fixtures.join("directory-v1")).unwrap() {
        let entry = entry.unwrap();
        let is_config = entry.file_name() == "cluster.toml";
        let target = if is_config {
            directory.path()
        } else {
            &credentials
        }
        .join(entry.file_name());
        fs::copy(entry.path(), &target).unwrap();
        fs::set_permissions(target, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    }
    let read_certificate = || {
        CertificateDer::from_pem_slice(&fs::read(credentials.join("admin.crt")).unwrap()).unwrap()
    };
    let original = read_certificate();
    let changes: [(Change, _); 3] = [
        (|it| it.rotate_credentials("admin"), [true, true]),
        (|it| it.revoke_previous_credentials("admin"), [false, true]),
        (|it| it.revoke_credentials("admin"), [false, false]),
    ];
    for (change, expected) in changes {
        let cluster = apply_change(directory.path(), change).unwrap();
        let verifier = cluster
            .load_credentials(Identity::Node(NodeId::Shard(0)))
            .unwrap();
        let is_valid = |certificate| verifier.verify_certificate(certificate).is_ok();
        assert_eq!([&original, &read_certificate()].map(is_valid), expected);
        assert_eq!(cluster.load_credentials(ADMIN).is_ok(), expected[1]);
    }
}

#[test]
fn watcher_reports_each_change_once_and_refuses_what_is_no_successor() {
    let (directory, cluster) = create_cluster();
    let (path, original) = (
        directory.path().join("cluster.toml"),
        cluster.config.to_toml(),
    );
    let mut reverted = cluster.config.clone();
    reverted.revision = 2;
    let mut watcher = DirectoryWatcher::new(cluster, ADMIN);
    let changed = apply_change(directory.path(), |it| it.remove_node(NodeId::Shard(1))).unwrap();
    let change = watcher.poll_change().unwrap().unwrap();
    assert!(change.cluster.config == changed.config && change.credentials.is_ok());
    assert!(watcher.poll_change().unwrap().is_none());
    let current = changed.config.to_toml();
    for (text, expected) in [
        (original.clone(), "revision 1 was loaded"),
        (reverted.to_toml(), "never reused"),
        (current.replace("\"test\"", "\"other\""), "runtime"),
        (current[..current.len() / 2].to_owned(), "is invalid"),
    ] {
        fs::write(&path, text).unwrap();
        let message = watcher.poll_change().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    fs::write(&path, format!("\u{feff}{}", current.replace('\n', "\r\n"))).unwrap();
    assert_eq!(
        watcher.poll_change().unwrap().unwrap().cluster.config,
        changed.config
    );
}

fn read_certificate(cluster: &Cluster, name: &str) -> CertificateDer<'static> {
    let path = (cluster.get_credentials_directory()).join(format!("{name}.crt"));
    CertificateDer::from_pem_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn removed_node_stays_revoked_and_can_be_revoked_later() {
    let (revoke, remove): (Change, Change) = (
        |it| it.revoke_credentials("shard-1"),
        |it| it.remove_node(NodeId::Shard(1)),
    );
    for changes in [[revoke, remove], [remove, revoke]] {
        let (directory, cluster) = create_cluster();
        let certificate = read_certificate(&cluster, "shard-1");
        let [_, cluster] = changes.map(|change| apply_change(directory.path(), change).unwrap());
        let verifier = cluster.load_credentials(ADMIN).unwrap();
        let error = verifier.verify_certificate(&certificate).unwrap_err();
        assert!(error.to_string().contains("shard-1 is revoked"), "{error}");
    }
}

#[test]
fn truncated_file_that_loses_a_revocation_is_invalid() {
    let (directory, _) = create_cluster();
    let cluster = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap();
    let text = cluster.config.to_toml();
    for length in 0..text.len() {
        fs::write(directory.path().join("cluster.toml"), &text[..length]).unwrap();
        if let Ok(truncated) = Cluster::open(directory.path()) {
            assert_eq!(truncated.config.credentials, cluster.config.credentials);
        }
    }
}

#[test]
fn flipped_bit_changes_no_value_that_only_commands_change() {
    let (directory, _) = create_cluster();
    let cluster = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap();
    let select_values = |Cluster { config, .. }: Cluster| {
        let replication = (
            config.history_id.0 == config.cluster_id,
            config.min_tolerance,
            config.initial_replica_count,
        );
        (
            config.revision,
            config.credentials,
            config.targets,
            replication,
        )
    };
    let text = cluster.config.to_toml().into_bytes();
    for bit in 0..text.len() * 8 {
        let mut damaged = text.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        fs::write(directory.path().join("cluster.toml"), damaged).unwrap();
        if let Ok(damaged) = Cluster::open(directory.path()) {
            assert_eq!(select_values(damaged), select_values(cluster.clone()));
        }
    }
}

#[test]
fn edits_of_tuning_addresses_and_formatting_keep_the_file_valid() {
    let (directory, _) = create_cluster();
    let cluster = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap();
    let text = cluster.config.to_toml();
    for edited in [
        text.clone() + "\n[tuning.link]\nprobe_delay = \"2ms\"",
        text.replace("c.example", "d.example"),
        text.replace(" = ", "=").replace('\n', "\r\n"),
        text.trim_end().to_owned(),
        text.split_once('\n').unwrap().1.to_owned(),
    ] {
        fs::write(directory.path().join("cluster.toml"), edited).unwrap();
        let opened = Cluster::open(directory.path()).unwrap();
        assert_eq!(opened.config.credentials, cluster.config.credentials);
    }
}

#[test]
fn removal_that_deleted_the_record_holds_back_no_later_revocation() {
    let (directory, _) = create_cluster();
    let rotated = apply_change(directory.path(), |it| it.rotate_credentials("shard-1")).unwrap();
    let certificate = read_certificate(&rotated, "shard-1");
    let is_refused = |cluster: &Cluster| {
        let verifier = cluster.load_credentials(ADMIN).unwrap();
        verifier.verify_certificate(&certificate).is_err()
    };
    let loaded = apply_change(directory.path(), |it| it.revoke_credentials("shard-1")).unwrap();
    let mut removed =
        apply_change(directory.path(), |it| it.remove_node(NodeId::Shard(1))).unwrap();
    removed.config.credentials.clear();
    fs::write(
        directory.path().join("cluster.toml"),
        removed.config.to_toml(),
    )
    .unwrap();
    apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap();
    let successor = loaded.open_successor().unwrap();
    assert!(successor.config.get_credential_record("query").is_revoked());
    assert!(is_refused(&successor));
    let revoked = apply_change(directory.path(), |it| it.revoke_credentials("shard-1")).unwrap();
    assert!(is_refused(&revoked));
}

#[test]
fn file_without_a_loaded_revocation_is_no_successor_and_a_restart_restores_it() {
    let (directory, _) = create_cluster();
    let cluster = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap();
    cluster.store_revocations(REPLICA).unwrap();
    let mut config = cluster.config.clone();
    config.credentials.clear();
    fs::write(directory.path().join("cluster.toml"), config.to_toml()).unwrap();
    let error = cluster.open_successor().unwrap_err();
    assert!(
        error.to_string().contains("lacks the revocation"),
        "{error}"
    );
    for (cluster_id, expected) in [(config.cluster_id, true), (Hash::ZERO, false)] {
        let mut restarted = Cluster::open(directory.path()).unwrap();
        restarted.config.cluster_id = cluster_id;
        restarted.restore_revocations(REPLICA).unwrap();
        let record = restarted.config.get_credential_record("query");
        assert_eq!(record.is_revoked(), expected);
    }
}

#[test]
fn revoked_authority_is_refused_while_it_is_still_in_the_authority_file() {
    let (directory, cluster) = create_cluster();
    let old_certificate = read_certificate(&cluster, "admin");
    let old_credentials = cluster.load_credentials(ADMIN).unwrap();
    apply_change(directory.path(), |it| it.rotate_credentials("ca")).unwrap();
    let path = cluster.get_credentials_directory().join("ca.crt");
    let both_authorities = fs::read(&path).unwrap();
    let changes: [Change; 2] = [
        |it| (it.list_active_names().iter()).try_for_each(|name| it.rotate_credentials(name)),
        |it| it.revoke_previous_credentials("ca"),
    ];
    let [_, cluster] = changes.map(|change| apply_change(directory.path(), change).unwrap());
    fs::write(path, both_authorities).unwrap();
    let verifier = cluster.load_credentials(ADMIN).unwrap();
    (verifier.verify_certificate(&read_certificate(&cluster, "admin"))).unwrap();
    verifier.verify_certificate(&old_certificate).unwrap_err();
    let error = (old_credentials
        .apply_revocations(&cluster.config)
        .verify_certificate(&old_certificate))
    .unwrap_err();
    assert!(error.to_string().contains("of ca is revoked"), "{error}");
}

#[test]
fn credentials_from_before_a_rotation_are_not_current() {
    let changes: [(Change, _); 2] = [
        (|it| it.rotate_credentials("admin"), "admin.crt"),
        (|it| it.rotate_credentials("ca"), "ca.crt"),
    ];
    for (change, expected) in changes {
        let (directory, cluster) = create_cluster();
        let previous = cluster.load_credentials(ADMIN).unwrap();
        let cluster = apply_change(directory.path(), change).unwrap();
        let error = cluster.check_credentials_current(&previous).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        (cluster.check_credentials_current(&cluster.load_credentials(ADMIN).unwrap())).unwrap();
    }
}

#[test]
fn change_after_an_interrupted_one_reaches_the_bundles_and_completes_it() {
    let (directory, cluster) = create_cluster();
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    add_shard(&mut editor, "a.example", None).unwrap();
    editor.move_node(NodeId::Shard(0), None, None).unwrap();
    let mut config = editor.config().clone();
    config.revision = 1;
    fs::write(directory.path().join("cluster.toml"), config.to_toml()).unwrap();
    drop(editor);
    let open_bundle = |node| Cluster::open(cluster.get_host_bundle(&config.nodes[&node].host));

    let key_path = cluster.get_credentials_directory().join("ca.key");
    let offline_path = directory.path().join("offline.key");
    fs::rename(&key_path, &offline_path).unwrap();
    let error = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap_err();
    assert!(error.to_string().contains("ca.key"), "{error}");
    let bundle = open_bundle(NodeId::Shard(2)).unwrap();
    assert!(bundle.config.get_credential_record("query").is_revoked());

    fs::rename(offline_path, key_path).unwrap();
    apply_change(directory.path(), |_| Ok(())).unwrap();
    for node in [NodeId::Shard(0), NodeId::Shard(2)] {
        (open_bundle(node)
            .unwrap()
            .load_credentials(Identity::Node(node)))
        .unwrap();
    }
}

#[test]
fn authority_key_that_others_may_read_signs_nothing() {
    let (directory, cluster) = create_cluster();
    let path = cluster.get_credentials_directory().join("ca.key");
    fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
    let error = apply_change(directory.path(), |it| it.rotate_credentials("admin")).unwrap_err();
    assert!(error.to_string().contains("mode 600, not 644"), "{error}");
}

#[test]
fn stored_revocations_with_any_flipped_bit_are_ignored_and_rewritten() {
    let (directory, _) = create_cluster();
    let cluster = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap();
    cluster.store_revocations(REPLICA).unwrap();
    let path = directory.path().join("data/revocations/state-0-0.toml");
    let content = fs::read(&path).unwrap();
    for bit_index in 0..content.len() * 8 {
        let (mut damaged, mut restarted) = (content.clone(), cluster.clone());
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        fs::write(&path, damaged).unwrap();
        let integrity = restarted.restore_revocations(REPLICA).unwrap();
        assert_eq!(restarted.config, cluster.config);
        assert_eq!(integrity, RevocationsIntegrity::Damaged);
    }
    cluster.store_revocations(REPLICA).unwrap();
    assert_eq!(fs::read(path).unwrap(), content);
}

#[test]
fn next_change_completes_an_interrupted_rotation_of_the_authority() {
    let changes: [Change; 2] = [
        |it| it.revoke_credentials("query"),
        |it| it.rotate_credentials("query"),
    ];
    for name in ["ca.crt.partial", "ca.key.partial"] {
        for change in changes {
            let (directory, cluster) = create_cluster();
            let blocking_path = cluster.get_credentials_directory().join(name);
            fs::create_dir(&blocking_path).unwrap();
            apply_change(directory.path(), |it| it.rotate_credentials("ca")).unwrap_err();
            fs::remove_dir(blocking_path).unwrap();
            let cluster = apply_change(directory.path(), change).unwrap();
            let credentials = cluster.load_credentials(ADMIN).unwrap();
            cluster.check_credentials_current(&credentials).unwrap();
            apply_change(directory.path(), |it| it.rotate_credentials("admin")).unwrap();
        }
    }
}

#[test]
fn outdated_authority_file_does_not_replace_a_key_that_has_signed() {
    let (directory, cluster) = create_cluster();
    let path = cluster.get_credentials_directory().join("ca.crt");
    let outdated = fs::read(&path).unwrap();
    apply_change(directory.path(), |it| it.rotate_credentials("ca")).unwrap();
    apply_change(directory.path(), |it| it.rotate_credentials("shard-0")).unwrap();
    fs::write(path, outdated).unwrap();
    let credentials = read_credentials(&cluster);
    apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap_err();
    assert_eq!(read_credentials(&cluster), credentials);
}

#[test]
fn rotation_that_an_earlier_build_interrupted_completes_as_the_refusal_advises() {
    let (directory, cluster) = create_cluster();
    let marker_path = cluster.get_credentials_directory().join("ca.pending");
    let blocking_path = marker_path.with_file_name("ca.key.partial");
    fs::create_dir(&blocking_path).unwrap();
    apply_change(directory.path(), |it| it.rotate_credentials("ca")).unwrap_err();
    fs::remove_dir(blocking_path).unwrap();
    fs::remove_file(&marker_path).unwrap();
    let error = apply_change(directory.path(), |it| it.rotate_credentials("query")).unwrap_err();
    let advice = "write the line 1 to ca.pending";
    assert!(error.to_string().contains(advice), "{error}");

    fs::write(&marker_path, "1\r\n").unwrap();
    let cluster = apply_change(directory.path(), |it| it.rotate_credentials("query")).unwrap();
    let credentials = cluster.load_credentials(ADMIN).unwrap();
    cluster.check_credentials_current(&credentials).unwrap();
    assert!(!marker_path.exists());
}

#[test]
fn older_copy_with_a_current_configuration_creates_no_second_authority() {
    let (directory, cluster) = create_cluster();
    let credentials_directory = cluster.get_credentials_directory();
    let entries = fs::read_dir(&credentials_directory).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let older_files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    apply_change(directory.path(), |it| it.rotate_credentials("ca")).unwrap();
    apply_change(directory.path(), |it| it.rotate_credentials("shard-0")).unwrap();
    let authority_path = credentials_directory.join("ca.crt");
    let current_authorities = fs::read_to_string(&authority_path).unwrap();
    for (content, path) in older_files {
        fs::write(path, content).unwrap();
    }
    let credentials = read_credentials(&cluster);
    let error = apply_change(directory.path(), |it| it.revoke_credentials("query")).unwrap_err();
    assert!(error.to_string().contains("older copy"), "{error}");
    assert_eq!(read_credentials(&cluster), credentials);

    fs::write(&authority_path, &current_authorities).unwrap();
    apply_change(directory.path(), |it| it.rotate_credentials("ca")).unwrap();
    let authorities = fs::read_to_string(authority_path).unwrap();
    assert!(authorities.starts_with(current_authorities.trim_end()));
    let shard = Identity::Node(NodeId::Shard(0));
    let cluster = Cluster::open(directory.path()).unwrap();
    let credentials = cluster.load_credentials(shard).unwrap();
    cluster.check_credentials_current(&credentials).unwrap();
}

#[test]
fn previous_keys_of_a_client_are_revoked_without_its_bundle() {
    let (directory, _) = create_cluster();
    let changes: [Change; 2] = [
        |it| it.add_client("indexer", ClientRole::Query),
        |it| it.rotate_credentials("indexer"),
    ];
    let [_, cluster] = changes.map(|it| apply_change(directory.path(), it).unwrap());
    fs::remove_dir_all(cluster.get_client_bundle("indexer")).unwrap();
    let revoke_keys: Change = |it| it.revoke_previous_credentials("indexer");
    let cluster = apply_change(directory.path(), revoke_keys).unwrap();
    let record = cluster.config.get_credential_record("indexer");
    assert_eq!((record.min_generation, record.generation), (1, 1));
    let revoke_authority: Change = |it| it.revoke_previous_credentials("ca");
    let error = apply_change(directory.path(), revoke_authority).unwrap_err();
    let expected = "the authority of indexer is unknown";
    assert!(error.to_string().contains(expected), "{error}");
}

#[test]
fn revocation_of_previous_keys_fails_if_the_directory_lacks_the_latest_certificate() {
    let (directory, cluster) = create_cluster();
    let paths = ["admin.crt", "admin.key"].map(|it| cluster.get_credentials_directory().join(it));
    let old_files = paths.map(|path| (fs::read(&path).unwrap(), path));
    let old_certificate = read_certificate(&cluster, "admin");
    let rotate_key: Change = |it| it.rotate_credentials("admin");
    let revoke_keys: Change = |it| it.revoke_previous_credentials("admin");
    apply_change(directory.path(), rotate_key).unwrap();
    for (content, path) in old_files {
        fs::write(path, content).unwrap();
    }
    let error = apply_change(directory.path(), revoke_keys).unwrap_err();
    let expected = "has generation 0, but cluster.toml has 1";
    assert!(error.to_string().contains(expected), "{error}");
    let [_, cluster] =
        [rotate_key, revoke_keys].map(|it| apply_change(directory.path(), it).unwrap());
    let verifier = cluster.load_credentials(ADMIN).unwrap();
    verifier.verify_certificate(&old_certificate).unwrap_err();
}

#[test]
fn older_copy_that_lacks_an_issued_key_is_refused_until_it_has_that_generation() {
    let cases: [(Change, _); 3] = [
        (|it| it.rotate_credentials("admin"), "1 of admin"),
        (|it| it.rotate_credentials("ca"), "1 of ca"),
        (
            |it| it.add_client("indexer", ClientRole::Query),
            "0 of indexer",
        ),
    ];
    for (issue_key, expected) in cases {
        let (directory, older) = create_cluster();
        let running = apply_change(directory.path(), issue_key).unwrap();
        running.store_revocations(REPLICA).unwrap();
        let path = directory.path().join("cluster.toml");
        fs::write(path, older.config.to_toml()).unwrap();
        let mut restarted =
            apply_change(directory.path(), |it| it.revoke_credentials("admin")).unwrap();
        let records = restarted.config.credentials.clone();
        restarted.restore_revocations(REPLICA).unwrap();
        assert_eq!(restarted.config.credentials, records);
        restarted.restore_generations(REPLICA).unwrap();
        for loaded in [&running, &restarted] {
            let message = loaded.open_successor().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
        apply_change(directory.path(), issue_key).unwrap();
        for loaded in [running, restarted] {
            loaded.open_successor().unwrap();
        }
    }
}

#[test]
fn rotation_in_an_older_copy_replaces_the_key_that_another_copy_issued() {
    let (directory, older) = create_cluster();
    let rotate_key: Change = |it| it.rotate_credentials("admin");
    let revoke_keys: Change = |it| it.revoke_previous_credentials("admin");
    let loaded = apply_change(directory.path(), rotate_key).unwrap();
    let certificate = read_certificate(&loaded, "admin");
    let path = directory.path().join("cluster.toml");
    fs::write(path, older.config.to_toml()).unwrap();
    for change in [rotate_key, revoke_keys] {
        apply_change(directory.path(), change).unwrap();
    }
    let successor = loaded.open_successor().unwrap();
    successor.store_revocations(REPLICA).unwrap();
    let rotated_again = apply_change(directory.path(), rotate_key).unwrap();
    let mut restarted = loaded.clone();
    restarted.restore_revocations(REPLICA).unwrap();
    for cluster in [&successor, &rotated_again, &restarted] {
        let verifier = cluster.load_credentials(Identity::Node(REPLICA)).unwrap();
        let error = verifier.verify_certificate(&certificate).unwrap_err();
        assert!(error.to_string().contains("admin is revoked"), "{error}");
    }

    // The same revocation in the other copy would make its key valid again.
    let mut other = loaded.config;
    let record = other.credentials.get_mut("admin").unwrap();
    (record.min_generation, record.min_key, other.revision) = (1, record.key, 9);
    fs::write(directory.path().join("cluster.toml"), other.to_toml()).unwrap();
    let error = successor.open_successor().unwrap_err();
    assert!(
        error.to_string().contains("lacks the revocation"),
        "{error}"
    );
}

#[test]
fn next_change_issues_an_interrupted_client_certificate_but_none_for_a_removed_bundle() {
    let changes: [Change; 2] = [
        |it| it.add_client("indexer", ClientRole::Admin),
        |it| it.rotate_credentials("indexer"),
    ];
    for name in ["admin.key.partial", "admin.crt.partial"] {
        let (directory, cluster) = create_cluster();
        let bundle_path = cluster.get_client_bundle("indexer");
        let key_path = cluster.get_credentials_directory().join("ca.key");
        let offline_path = directory.path().join("offline.key");
        for change in changes {
            let blocking_path = bundle_path.join("credentials").join(name);
            fs::create_dir_all(&blocking_path).unwrap();
            apply_change(directory.path(), change).unwrap_err();
            fs::remove_dir(blocking_path).unwrap();
            fs::rename(&key_path, &offline_path).unwrap();
            apply_change(directory.path(), |_| Ok(())).unwrap_err();
            fs::rename(&offline_path, &key_path).unwrap();

            apply_change(directory.path(), |_| Ok(())).unwrap();
            let bundle = Cluster::open(&bundle_path).unwrap();
            let credentials = bundle.load_credentials(ADMIN).unwrap();
            bundle.check_credentials_current(&credentials).unwrap();

            fs::remove_dir_all(&bundle_path).unwrap();
            apply_change(directory.path(), |_| Ok(())).unwrap();
            assert!(!bundle.has_credentials(ADMIN));
        }
    }
}

#[test]
fn older_copy_gives_no_bundle_a_key_that_its_configuration_revokes() {
    let rotate_keys: Change =
        |it| (it.list_active_names().iter()).try_for_each(|name| it.rotate_credentials(name));
    let revoke_keys: Change = |it| {
        (it.list_active_names().iter()).try_for_each(|name| it.revoke_previous_credentials(name))
    };
    for has_own_rotation in [false, true] {
        let (directory, cluster) = create_cluster();
        let config_path = directory.path().join("cluster.toml");
        if has_own_rotation {
            apply_change(directory.path(), rotate_keys).unwrap();
            fs::write(&config_path, cluster.config.to_toml()).unwrap();
        }
        let older_files = read_credentials(&cluster);
        let [_, loaded] =
            [rotate_keys, revoke_keys].map(|it| apply_change(directory.path(), it).unwrap());
        let valid_certificate = read_certificate(&loaded, "admin");
        for (path, content) in older_files {
            fs::write(path, content).unwrap();
        }

        let key_path = cluster.get_credentials_directory().join("ca.key");
        let offline_path = directory.path().join("offline.key");
        fs::rename(&key_path, &offline_path).unwrap();
        apply_change(directory.path(), |_| Ok(())).unwrap_err();
        assert_eq!(
            Cluster::open(directory.path()).unwrap().config,
            loaded.config
        );
        fs::rename(offline_path, key_path).unwrap();

        apply_change(directory.path(), |_| Ok(())).unwrap();
        let successor = loaded.open_successor().unwrap();
        let verifier = successor.load_credentials(ADMIN).unwrap();
        verifier.verify_certificate(&valid_certificate).unwrap();
        for (&node, address) in &successor.config.nodes {
            let bundle = Cluster::open(successor.get_host_bundle(&address.host)).unwrap();
            let credentials = bundle.load_credentials(Identity::Node(node)).unwrap();
            credentials.check_holder(credentials.holder()).unwrap();
        }
    }
}

#[test]
fn new_node_gets_no_port_that_conflicts_with_the_probes_of_another() {
    let (directory, mut cluster) = create_cluster();
    (cluster
        .config
        .tuning
        .apply_assignment("health.port_offset=10"))
    .unwrap();
    fs::write(
        directory.path().join("cluster.toml"),
        cluster.config.to_toml(),
    )
    .unwrap();
    let mut editor = ClusterEditor::open(directory.path()).unwrap();
    let NodeAddress { host, port } = &cluster.config.nodes[&REPLICA];
    for port in [port - 10, port + 10] {
        let error = add_shard(&mut editor, host, Some(port)).unwrap_err();
        assert!(error.to_string().contains("health.port_offset"), "{error}");
    }
    (0..25).for_each(|_| add_shard(&mut editor, host, None).unwrap());
    let addresses = editor.config().nodes.values().filter(|it| it.host == *host);
    let ports = Vec::from_iter(addresses.map(|it| it.port));
    assert!(
        !ports.iter().any(|port| ports.contains(&(port + 10))),
        "{ports:?}"
    );
}
