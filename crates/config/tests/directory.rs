//! Creating and reading cluster directories.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt, path::Path, time::Duration};

use kiroa_config::{
    ClientRole, Cluster, ClusterSpec, ConfigError, Hosts, Identity, Tuning, build_topology,
    write_cluster,
};
use kiroa_types::{ClusterMembers, Hash, Header, HistoryId, NodeId};
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use tempfile::tempdir;
use webpki::KeyUsage;

const FIXTURE: &str = include_str!("fixtures/cluster.toml");
const VERSION_2_FIXTURE: &str = include_str!("fixtures/cluster-v2.toml");
/// Version 2, after the move of a sole replica.
const MOVED_FIXTURE: &str = include_str!("fixtures/cluster-v2-moved.toml");
const VERSION_3_FIXTURE: &str = include_str!("fixtures/cluster-v3.toml");

fn build_spec(hosts: &[&str]) -> ClusterSpec {
    ClusterSpec {
        runtime: "test".to_owned(),
        rules: Default::default(),
        topology: build_topology(2, 5, 4, 3).unwrap(),
        hosts: Hosts {
            shared: hosts.iter().map(|&host| host.into()).collect(),
            ..Hosts::default()
        },
        base_port: 7400,
        base: Header::from_genesis_root(Hash([3; 32])),
        genesis_digest: Hash([2; 32]),
        genesis_file: Some("{}".to_owned().into()),
        tuning: Tuning::default(),
        clients: Default::default(),
    }
}

fn create_cluster(directory: &Path, spec: &ClusterSpec) -> Result<Cluster, ConfigError> {
    write_cluster(directory, spec, &|_, _| Ok(()))
}

fn open_text(text: &str) -> Result<Cluster, ConfigError> {
    let directory = tempdir().unwrap();
    fs::write(directory.path().join("cluster.toml"), text).unwrap();
    Cluster::open(directory.path())
}

/// Lists the stems of the private keys, after checking that only their owner can read them.
fn list_keys(cluster_directory: &Path) -> BTreeSet<String> {
    let paths = fs::read_dir(cluster_directory.join("credentials"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().unwrap() == "key")
        .inspect(|path| assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600))
        .map(|path| path.file_stem().unwrap().to_str().unwrap().to_owned())
        .collect()
}

#[test]
fn files_of_every_version_open_and_survive_a_rewrite() {
    for (text, revision, replica_count, state_host) in [
        (FIXTURE, 0, 1, "db.example"),
        (VERSION_2_FIXTURE, 1, 3, "127.0.0.1"),
        (MOVED_FIXTURE, 1, 1, "127.0.0.2"),
    ] {
        let config = open_text(text).unwrap().config;
        assert_eq!(config.history_id, HistoryId(config.cluster_id));
        assert_eq!(config.initial_replica_count, replica_count);
        let mut expected = ClusterMembers {
            revision,
            ..ClusterMembers::new(config.topology)
        };
        expected.targets[0].zones = (0..replica_count)
            .map(|replica| (replica, state_host.to_owned()))
            .collect();
        expected.targets[0].hosts = expected.targets[0].zones.clone();
        assert_eq!(config.list_members(), expected);
        assert_eq!(open_text(&config.to_toml()).unwrap().config, config);
    }
    let base = open_text(FIXTURE).unwrap().config.base;
    assert_eq!(base, Header::from_genesis_root(Hash([3; 32])));
    assert_eq!(
        open_text(VERSION_3_FIXTURE).unwrap().config.to_toml(),
        VERSION_3_FIXTURE
    );
}

#[test]
fn targets_that_contradict_the_counts_are_invalid() {
    for (old, new, expected) in [
        ("\nreplicas = 3", "\nreplicas = 5", "must have 5 replicas"),
        ("spares = []", "spares = [1]", "distinct indexes"),
        ("next_replica = 4", "next_replica = 3", "below next_replica"),
        (
            "min_tolerance = 1",
            "min_tolerance = 2",
            "above the tolerance",
        ),
        (
            "min_tolerance = 1",
            "min_tolerance = 0",
            "do not match their checksum",
        ),
        ("min_tolerance = 1", "", "required from version 3"),
        (
            "partitions = 1",
            "partitions = 2",
            "1 [[targets]] for 2 partitions",
        ),
    ] {
        let error = open_text(&VERSION_3_FIXTURE.replace(old, new)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn invalid_file_names_the_cause() {
    for (old, new, expected) in [
        ("version = 1", "version = 4", "it has version 4"),
        ("partitions = 1", "partitions = 3", "power of two"),
        ("shards = 1", "shards = 0", "shards must be from 1"),
        ("shards = 1", "shards = 2", "[nodes.shard-1] is missing"),
        ("port = 7401", "port = 7400", "shares the address"),
        (
            "replicas = 1",
            "replicas = 1\ntypo = 1",
            "unknown field `typo`",
        ),
    ] {
        let message = open_text(&FIXTURE.replace(old, new))
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn existing_cluster_is_not_overwritten() {
    let (directory, spec) = (tempdir().unwrap(), build_spec(&[]));
    let created = create_cluster(directory.path(), &spec).unwrap();
    assert!(matches!(
        create_cluster(directory.path(), &spec),
        Err(ConfigError::AlreadyExists(_))
    ));
    assert_eq!(
        Cluster::open(directory.path()).unwrap().config,
        created.config
    );
    fs::remove_file(directory.path().join("cluster.toml")).unwrap();
    assert!(matches!(
        create_cluster(directory.path(), &spec),
        Err(ConfigError::AlreadyExists(_))
    ));
}

#[test]
fn each_bundle_has_only_its_own_keys_and_one_replica_of_a_partition() {
    let directory = tempdir().unwrap();
    let hosts = ["a.example", "b.example", "c.example", "d.example"];
    let config = create_cluster(directory.path(), &build_spec(&hosts))
        .unwrap()
        .config;
    for host in hosts {
        let (bundle, nodes) = (
            directory.path().join("bundles/hosts").join(host),
            config.list_host_nodes(host),
        );
        assert_eq!(
            list_keys(&bundle),
            nodes.iter().map(NodeId::to_string).collect()
        );
        assert_eq!(
            fs::read_dir(bundle.join("data")).unwrap().count(),
            nodes.len()
        );
        assert_eq!(
            fs::read_dir(bundle.join("systemd")).unwrap().count(),
            nodes.len()
        );
        let partitions = nodes.iter().filter_map(|node| match node {
            NodeId::State { partition, .. } => Some(partition),
            _ => None,
        });
        assert_eq!(
            (
                partitions.clone().count(),
                BTreeSet::from_iter(partitions).len()
            ),
            (3, 3)
        );
    }
    assert_ne!(
        config.nodes[&NodeId::Coordinator(0)].host,
        config.nodes[&NodeId::Coordinator(1)].host
    );
    assert_eq!(
        Vec::from_iter(list_keys(&directory.path().join("bundles/client"))),
        ["admin", "query"]
    );
    assert_eq!(
        Vec::from_iter(list_keys(&directory.path().join("bundles/query"))),
        ["query"]
    );
    assert!(list_keys(directory.path()).contains("ca"));
}

#[test]
fn invalid_placement_writes_nothing() {
    for (spec, expected) in [
        (
            build_spec(&["a.example", "b.example"]),
            "never share a host",
        ),
        (
            build_spec(&["A.example", "a.example", "b.example"]),
            "same host",
        ),
        (
            build_spec(&["a.example", "a.example.", "b.example"]),
            "same host",
        ),
        (
            build_spec(&["fd00::1", "FD00:0::01", "fd00::2"]),
            "same host",
        ),
        (
            build_spec(&["127.0.0.1", "::ffff:127.0.0.1", "::2"]),
            "same host",
        ),
        (build_spec(&["127.0.0.1", "localhost", "::2"]), "same host"),
        (build_spec(&["../a"]), "not an IP address or DNS name"),
        (
            ClusterSpec {
                base_port: 65_530,
                ..build_spec(&[])
            },
            "outside 1 to 65535",
        ),
    ] {
        let directory = tempdir().unwrap();
        let message = create_cluster(directory.path(), &spec)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}

#[test]
fn misplaced_or_readable_credentials_are_refused() {
    let directory = tempdir().unwrap();
    let cluster = create_cluster(directory.path(), &build_spec(&[])).unwrap();
    let credentials = cluster.get_credentials_directory();
    let load_error = |identity| cluster.load_credentials(identity).unwrap_err().to_string();
    fs::copy(credentials.join("query.crt"), credentials.join("admin.crt")).unwrap();
    assert!(load_error(Identity::Client(ClientRole::Admin)).contains("not issued to admin"));
    fs::set_permissions(
        credentials.join("shard-0.key"),
        fs::Permissions::from_mode(0o644),
    )
    .unwrap();
    assert!(load_error(Identity::Node(NodeId::Shard(0))).contains("mode 600, not 644"));
}

/// The validity period is a default of `rcgen`, which an update could shorten.
#[test]
fn certificates_do_not_expire_and_only_those_of_nodes_authenticate_a_server() {
    let directory = tempdir().unwrap();
    let cluster = create_cluster(directory.path(), &build_spec(&[])).unwrap();
    let read_certificate = |name: &str| {
        let path = (cluster.get_credentials_directory()).join(format!("{name}.crt"));
        CertificateDer::from_pem_slice(&fs::read(path).unwrap()).unwrap()
    };
    let authority = read_certificate("ca");
    let anchors = [webpki::anchor_from_trusted_cert(&authority).unwrap()];
    let algorithms =
        rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
    for (name, is_node) in [("shard-0", true), ("admin", false), ("query", false)] {
        let encoded = read_certificate(name);
        let certificate = webpki::EndEntityCert::try_from(&encoded).unwrap();
        for year in [1980, 2030, 4000] {
            let time = UnixTime::since_unix_epoch(Duration::from_hours((year - 1970) * 8766));
            let is_valid = |usage| {
                let result = certificate.verify_for_usage(
                    algorithms.all,
                    &anchors,
                    &[],
                    time,
                    usage,
                    None,
                    None,
                );
                result.is_ok()
            };
            assert!(is_valid(KeyUsage::client_auth()), "{name} in {year}");
            assert_eq!(is_valid(KeyUsage::server_auth()), is_node, "{name}");
        }
    }
}

#[test]
fn interrupted_creation_can_be_repeated_but_not_joined() {
    let (directory, spec) = (tempdir().unwrap(), build_spec(&["a", "b", "c"]));
    let path = directory.path();
    let interrupt = |cluster: &Cluster, node| {
        let message = create_cluster(path, &spec).unwrap_err().to_string();
        assert!(message.contains("another process"), "{message}");
        fs::write(cluster.get_data_directory(node).join("stale"), "")?;
        match cluster.directory == path {
            true => Err(std::io::Error::other("interrupted")),
            false => Ok(()),
        }
    };
    write_cluster(path, &spec, &interrupt).unwrap_err();
    assert!(path.join("data/coordinator-0/stale").exists() && Cluster::open(path).is_err());

    create_cluster(path, &spec).unwrap();
    assert!(!path.join("data/coordinator-0/stale").exists());
    let bundle = Cluster::open(path.join("bundles/hosts/a")).unwrap();
    assert_eq!(bundle.config, Cluster::open(path).unwrap().config);

    // Only an unfinished run's files are replaced.
    fs::remove_file(path.join("cluster.toml")).unwrap();
    let result = create_cluster(path, &spec);
    assert!(matches!(result, Err(ConfigError::AlreadyExists(_))));
}

#[test]
fn every_spelling_of_a_loopback_host_listens_on_it_and_a_name_on_both_families() {
    for (host, expected) in [
        ("localhost.", "127.0.0.1:1"),
        ("LOCALHOST", "127.0.0.1:1"),
        ("::ffff:127.0.0.1", "127.0.0.1:1"),
        ("::1", "[::1]:1"),
        ("192.0.2.1", "0.0.0.0:1"),
        ("a.example", "[::]:1"),
    ] {
        let (host, port) = (host.to_owned(), 1);
        let address = kiroa_config::NodeAddress { host, port };
        assert_eq!(address.get_listen_address().to_string(), expected);
    }
}

/// A socket can be bound to a multicast address, as to any other with `ip_nonlocal_bind`.
#[test]
fn address_that_can_be_bound_but_is_on_no_interface_is_not_local() {
    let is_local = ["127.0.0.2", "::ffff:127.0.0.1", "233.252.0.1", "192.0.2.1"]
        .map(|host| kiroa_config::is_local_host(host).unwrap());
    assert_eq!(is_local, [true, true, false, false]);
}
