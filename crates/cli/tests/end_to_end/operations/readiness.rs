//! What HTTP probes, gRPC health checks and systemd learn of a node's readiness.

use std::{
    io::{ErrorKind, Read, Write},
    net::TcpStream,
    os::unix::net::UnixDatagram,
};

use kiroa_types::NodeId;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use crate::fixture::{Fixture, Process, TIMEOUT, assert_refused, wait_until};

pub(super) const PORT_OFFSET: u16 = 20;
const REPLICA: NodeId = NodeId::State {
    partition: 0,
    replica: 0,
};

fn create_fixture(port_offset: u16) -> Fixture {
    let layout = "--shards 1 --partitions 1 --replicas 3";
    Fixture::create(
        "tiny",
        &format!("{layout} --set health.port_offset={port_offset}"),
    )
}

/// Returns the HTTP status of `path`, or `None` if the node does not answer.
pub(super) fn get_http_status(fixture: &Fixture, node: NodeId, path: &str) -> Option<u16> {
    let port = fixture.cluster.config.nodes[&node].port + PORT_OFFSET;
    let (mut stream, mut response) = (TcpStream::connect(("127.0.0.1", port)).ok()?, String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").ok()?;
    stream.read_to_string(&mut response).ok()?;
    response.split(' ').nth(1)?.parse().ok()
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn get_grpc_status(fixture: &Fixture) -> Option<i32> {
    let mut client = HealthClient::new(fixture.open_client().get_channel(REPLICA).unwrap());
    Some(
        client
            .check(HealthCheckRequest::default())
            .await
            .ok()?
            .get_ref()
            .status,
    )
}

#[test]
fn replica_is_ready_only_when_it_votes() {
    let mut fixture = create_fixture(PORT_OFFSET);
    let path = fixture.directory.path().join("notify");
    let systemd = UnixDatagram::bind(&path).unwrap();
    let mut command = fixture.create_command(&format!("node --name {REPLICA}"));
    let _replica = Process(command.env("NOTIFY_SOCKET", path).spawn().unwrap());
    let mut others = fixture.list_nodes();
    others.retain(|&node| node != REPLICA);

    // One of three replicas loads its state, but no coordinator is elected.
    fixture.supervisor.start_nodes(others.drain(..2)).unwrap();
    wait_until("the replica has loaded its state", || {
        fixture.poll_status()["replicas"][0]["standing"] == "unverified"
    });
    let get_statuses = |fixture: &Fixture, node| {
        ["/livez", "/readyz", "/metrics"].map(|path| get_http_status(fixture, node, path))
    };
    assert_eq!(get_statuses(&fixture, REPLICA), [200, 503, 404].map(Some));
    assert_eq!(
        get_grpc_status(&fixture),
        Some(ServingStatus::NotServing.into())
    );
    let mut report = [0; 64];
    systemd.set_nonblocking(true).unwrap();
    assert_eq!(
        systemd.recv(&mut report).unwrap_err().kind(),
        ErrorKind::WouldBlock
    );

    fixture.supervisor.start_nodes(others).unwrap();
    systemd.set_nonblocking(false).unwrap();
    systemd.set_read_timeout(Some(TIMEOUT)).unwrap();
    let length = systemd.recv(&mut report).unwrap();
    assert_eq!(&report[..length], b"READY=1");
    wait_until("every node is ready", || {
        let is_ready = |node| get_statuses(&fixture, node) == [200, 200, 404].map(Some);
        fixture.list_nodes().into_iter().all(is_ready)
            && get_grpc_status(&fixture) == Some(ServingStatus::Serving.into())
    });
}

#[test]
fn spare_is_ready_without_a_vote_and_a_new_replica_is_not() {
    let mut fixture = create_fixture(PORT_OFFSET);
    let spare = fixture.change_cluster("add-spare 0")[0];
    let learner = fixture.change_cluster("move state-0-0")[0];
    fixture
        .supervisor
        .start_nodes([NodeId::Coordinator(0), spare, learner])
        .unwrap();
    wait_until("the spare is ready", || {
        get_http_status(&fixture, spare, "/readyz") == Some(200)
    });
    wait_until("the new replica has loaded its disk", || {
        let replicas = &fixture.poll_status()["replicas"];
        let mut replicas = replicas.as_array().into_iter().flatten();
        replicas.any(|it| it["node"] == learner.to_string() && it["standing"] == "empty")
    });
    assert_eq!(get_http_status(&fixture, learner, "/readyz"), Some(503));
}

#[test]
fn port_offset_that_gives_no_free_port_is_refused() {
    for (port_offset, cause) in [(1, "the port of shard-0"), (u16::MAX, "a port above 65535")] {
        let fixture = create_fixture(port_offset);
        assert_refused(
            &mut fixture.create_command("node --name coordinator-0"),
            cause,
        );
    }
}
