//! Load from query clients, and from clients without credentials.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kiroa_api::{
    decode_status,
    proto::{self, coordinator_client::CoordinatorClient},
};
use kiroa_config::{ClientRole, HTTP2_ALPN, Identity, Tuning, get_server_name};
use kiroa_node::NodeOptions;
use kiroa_protocol::api::ApiError;
use kiroa_transport::HANDSHAKE_TIMEOUT;
use kiroa_types::limits::MAX_QUERY_KEYS;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tonic::{Code, Status, transport::Channel};

use crate::{
    cluster::{COORDINATOR, STATE, TestCluster, encode_block, get_diagnostics, submit_blocks},
    retry::{TIMEOUT, wait_until},
};

const QUERY: Identity = Identity::Client(ClientRole::Query);

impl TestCluster {
    /// Returns a new connection, after its first call has succeeded.
    async fn check_new_connection(&self, role: ClientRole) -> CoordinatorClient<Channel> {
        let mut coordinator = self.open_connection(role).await;
        let call = coordinator.get_status(proto::GetStatusRequest {});
        timeout(TIMEOUT, call).await.unwrap().unwrap();
        coordinator
    }

    async fn connect_socket(&self) -> TcpStream {
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        setrlimit(Resource::Nofile, limit).unwrap();
        let address = self.cluster.config.nodes[&COORDINATOR].to_string();
        TcpStream::connect(address).await.unwrap()
    }

    async fn check_new_connections(&self) {
        for role in [ClientRole::Admin, ClientRole::Query] {
            self.check_new_connection(role).await;
        }
        let text = self.scrape_metrics(COORDINATOR, &self.cluster, QUERY).await;
        assert!(text.contains("kiroa_disk_free_bytes"), "{text}");
    }

    async fn count_pending_requests(&self) -> u64 {
        get_diagnostics(&self.admin)
            .await
            .sum_values("pending_requests")
    }
}

async fn send_largest_query(coordinator: &CoordinatorClient<Channel>) -> Result<(), Status> {
    let request = proto::GetRecordsRequest {
        keys: vec![vec![0; 32].into(); MAX_QUERY_KEYS],
        height: Some(0),
    };
    coordinator.clone().get_records(request).await.map(drop)
}

#[tokio::test]
async fn idle_connections_without_credentials_keep_out_nobody_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let connect_beside_idle_sockets = async || {
        let mut sockets = Vec::new();
        for _ in 0..2100 {
            sockets.push(cluster.connect_socket().await);
        }
        cluster.check_new_connections().await;
    };
    // A slower attempt proves nothing, because the node has closed the idle sockets by then.
    wait_until("clients connect before a handshake times out", async || {
        let attempt = timeout(HANDSHAKE_TIMEOUT, connect_beside_idle_sockets());
        attempt.await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn idle_and_busy_query_connections_keep_out_neither_metrics_nor_the_admin_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let credentials = cluster.cluster.load_credentials(QUERY).unwrap();
    let connector = TlsConnector::from(credentials.build_client_config(HTTP2_ALPN));
    let (mut unused, mut idle, mut busy) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..600 {
        let socket = cluster.connect_socket().await;
        let handshake = connector.connect(get_server_name(COORDINATOR), socket);
        unused.push(handshake.await.unwrap());
        idle.push(cluster.check_new_connection(ClientRole::Query).await);
    }
    cluster.check_new_connections().await;

    let refusal = loop {
        let mut coordinator = cluster.open_connection(ClientRole::Query).await;
        let request = proto::StreamResultsRequest { start_height: 1000 };
        match coordinator.stream_results(request).await {
            Ok(results) => busy.push((coordinator, results)),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((busy.len(), refusal.code()), (512, Code::ResourceExhausted));
    cluster.check_new_connection(ClientRole::Admin).await;
    wait_until("the coordinator is ready", async || {
        let text = (cluster.scrape_metrics(COORDINATOR, &cluster.cluster, QUERY)).await;
        assert!(text.contains("kiroa_coordinator_ready"), "{text}");
        text.contains("kiroa_coordinator_ready 1")
    })
    .await;
    assert!(cluster.count_pending_requests().await <= 1);
}

#[tokio::test]
async fn excess_queries_are_refused_and_abandoned_ones_never_reach_the_machine_p5() {
    let options = NodeOptions {
        is_fault_control_enabled: true,
        ..NodeOptions::default()
    };
    // The default timeout would release the permits of abandoned queries, and so hide a leak.
    let mut tuning = Tuning::default();
    tuning
        .apply_assignment("coordinator.request_timeout=10m")
        .unwrap();
    let cluster = TestCluster::start_with(options, 1, tuning).await;
    let coordinator = cluster.open_connection(ClientRole::Query).await;
    let send_query = || send_largest_query(&coordinator);
    let nodes: Vec<_> = cluster.cluster.config.nodes.keys().copied().collect();
    let block_peers = async |peers| cluster.block_peers(STATE, &[], peers).await.unwrap();
    // Returns the 64 admitted ones of `query_count` queries. No query finishes while a partition's
    // answers are discarded.
    let fill_queue = async |query_count| {
        block_peers(&nodes).await;
        let mut queries = FuturesUnordered::from_iter((0..query_count).map(|_| send_query()));
        while queries.len() > 64 {
            let result = timeout(TIMEOUT, queries.next()).await.unwrap();
            let refusal = result.unwrap().unwrap_err();
            assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
        }
        assert!(cluster.count_pending_requests().await <= 2);
        queries
    };
    drop(fill_queue(100).await);
    assert!(cluster.count_pending_requests().await <= 2);
    block_peers(&[]).await;
    // Turns are granted in order, so no abandoned query remains once a later one has its answer.
    let is_answered = async || timeout(TIMEOUT, send_query()).await.unwrap().is_ok();
    wait_until("a query is answered", is_answered).await;

    // Each leaked permit would cause a further refusal.
    let queries = fill_queue(65).await;
    block_peers(&[]).await;
    for result in queries.collect::<Vec<_>>().await {
        result.unwrap();
    }
    let (heights, error) = submit_blocks(&cluster.admin, vec![encode_block(1, &[])]).await;
    assert_eq!(heights, [1], "{error:?}");
}

/// One leaked permit would keep the last stream of the second round out for ever.
#[tokio::test]
async fn cancelled_streams_return_all_permits_of_their_client() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let mut connections = Vec::new();
    for _ in 0..16 {
        connections.push(cluster.open_connection(ClientRole::Query).await);
    }
    let open_stream = async |index: usize| {
        let request = proto::StreamResultsRequest { start_height: 1000 };
        let mut coordinator = connections[index % connections.len()].clone();
        let result = coordinator.stream_results(request).await;
        (result.inspect_err(|it| assert_eq!(it.code(), Code::ResourceExhausted, "{it}"))).ok()
    };
    let wait_for_stream = async |index| {
        let mut stream = None;
        wait_until("a permit is free", async || {
            stream = open_stream(index).await;
            stream.is_some()
        })
        .await;
        stream
    };
    for _ in 0..2 {
        let _streams = futures::future::join_all((0..2048).map(&wait_for_stream)).await;
        assert!(open_stream(0).await.is_none());
    }
}

/// The commit comes in the second half of the timeout. The query that follows it then waits for its
/// turn behind others, each of which takes a round trip.
#[tokio::test]
async fn wait_for_a_commit_counts_against_the_timeout_of_its_result() {
    let mut options = NodeOptions::default();
    options.faults.latency = Duration::from_millis(100);
    let mut tuning = Tuning::default();
    (tuning.apply_assignment("coordinator.request_timeout=8s")).unwrap();
    let cluster = TestCluster::start_with(options, 1, tuning).await;
    let coordinator = cluster.open_connection(ClientRole::Query).await;
    let get_result = async {
        let request = proto::GetResultRequest {
            height: 1,
            is_waiting: true,
            ..Default::default()
        };
        coordinator.clone().get_result(request).await
    };
    let commit_behind_queries = async {
        sleep(Duration::from_secs(4)).await;
        let mut queries =
            FuturesUnordered::from_iter((0..64).map(|_| send_largest_query(&coordinator)));
        queries.next().await;
        let (heights, error) = submit_blocks(&cluster.admin, vec![encode_block(1, &[])]).await;
        assert_eq!(heights, [1], "{error:?}");
        queries
    };
    let (result, _queries) = tokio::join!(get_result, commit_behind_queries);
    assert_eq!(decode_status(&result.unwrap_err()), Some(ApiError::Timeout));
}
