//! Load from query clients, and from clients without credentials.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kiroa_api::proto;
use kiroa_client::{Client, ClientError, ClientOptions};
use kiroa_config::{ClientRole, HTTP2_ALPN, Identity, Tuning, get_server_name};
use kiroa_node::NodeOptions;
use kiroa_protocol::api::ApiError;
use kiroa_types::limits::MAX_QUERY_KEYS;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;
use tonic::Code;

use crate::{
    cluster::{
        COORDINATOR, STATE, TestCluster, connect_coordinator, encode_block, get_diagnostics,
        submit_blocks,
    },
    retry::{CallError, retry_call, wait_until},
};

const QUERY: Identity = Identity::Client(ClientRole::Query);

impl TestCluster {
    fn open_client(&self, role: ClientRole) -> Client {
        let options = ClientOptions {
            role: Some(role),
            ..ClientOptions::default()
        };
        Client::open(&self.cluster.directory, options).unwrap()
    }

    async fn connect_socket(&self) -> TcpStream {
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        setrlimit(Resource::Nofile, limit).unwrap();
        let address = self.cluster.config.nodes[&COORDINATOR].to_string();
        TcpStream::connect(address).await.unwrap()
    }

    async fn check_new_connections(&self) -> Result<(), ClientError> {
        for role in [ClientRole::Admin, ClientRole::Query] {
            self.open_client(role).get_status().await?;
        }
        let text = self.scrape_metrics(COORDINATOR, &self.cluster, QUERY).await;
        assert!(text.contains("kiroa_disk_free_bytes"), "{text}");
        Ok(())
    }

    async fn count_pending_requests(&self) -> u64 {
        get_diagnostics(&self.admin)
            .await
            .sum_values("pending_requests")
    }
}

#[tokio::test]
async fn idle_connections_without_credentials_keep_out_nobody_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    // Each attempt opens new sockets, so it cannot succeed because their handshakes have timed out.
    let attempt = async || {
        let mut sockets = Vec::new();
        for _ in 0..2100 {
            sockets.push(cluster.connect_socket().await);
        }
        cluster.check_new_connections().await
    };
    retry_call(attempt).await.unwrap();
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
        let client = cluster.open_client(ClientRole::Query);
        retry_call(async || client.get_status().await)
            .await
            .unwrap();
        idle.push(client);
    }
    retry_call(async || cluster.check_new_connections().await)
        .await
        .unwrap();

    let refusal = loop {
        let mut coordinator = connect_coordinator(&cluster.open_client(ClientRole::Query));
        let request = proto::StreamResultsRequest { start_height: 1000 };
        match retry_call(async || coordinator.stream_results(request).await).await {
            Ok(results) => busy.push((coordinator, results)),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((busy.len(), refusal.code()), (512, Code::ResourceExhausted));
    let admin = cluster.open_client(ClientRole::Admin);
    retry_call(async || admin.get_status().await).await.unwrap();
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
    let send_query = |client: &Client| {
        let mut coordinator = connect_coordinator(client);
        let request = proto::GetRecordsRequest {
            keys: vec![vec![0; 32].into(); MAX_QUERY_KEYS],
            height: Some(0),
        };
        async move { coordinator.get_records(request).await }
    };
    // No query finishes while a partition's answers are discarded.
    let nodes: Vec<_> = cluster.cluster.config.nodes.keys().copied().collect();
    let block_peers = |peers| cluster.block_peers(STATE, &[], peers);
    let are_all_answered = async || {
        block_peers(&nodes).await.unwrap();
        let mut queries: FuturesUnordered<_> =
            (0..100).map(|_| send_query(&cluster.query)).collect();
        while queries.len() > 64 {
            let refusal = queries.next().await.unwrap().unwrap_err();
            if refusal.is_transient() {
                return false;
            }
            assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
        }
        assert!(cluster.count_pending_requests().await <= 2);

        // The abandoned queries give up their permits although the machine has answered none.
        drop(queries);
        let mut queries = FuturesUnordered::new();
        // A refusal ends a query at once. It is possible until the cancellations have arrived.
        wait_until("no query is refused", async || {
            queries = (0..32).map(|_| send_query(&cluster.query)).collect();
            timeout(Duration::from_secs(1), queries.next())
                .await
                .is_err()
        })
        .await;
        assert!(cluster.count_pending_requests().await <= 2);
        block_peers(&[]).await.unwrap();
        let results: Vec<_> = queries.collect().await;
        // On a slow host, a refusal can take longer than that second. The scenario is then repeated.
        for refusal in results.iter().filter_map(|result| result.as_ref().err()) {
            assert!(
                refusal.code() == Code::ResourceExhausted || refusal.is_transient(),
                "{refusal}"
            );
        }
        results.iter().all(Result::is_ok)
    };
    wait_until("every waiting query is answered", are_all_answered).await;
    let (heights, error) = submit_blocks(&cluster.admin, vec![encode_block(1, &[])]).await;
    assert_eq!(heights, [1], "{error:?}");
}

/// A second timeout, which began with the query's turn, would end in `partition_unavailable`.
/// Sends a query `delay` after two that hold every turn for 2 s, and requires `expected` in its error.
async fn assert_queued_query_fails(delay: Duration, expected: &str) {
    let options = NodeOptions {
        is_fault_control_enabled: true,
        ..NodeOptions::default()
    };
    let mut tuning = Tuning::default();
    (tuning.apply_assignment("coordinator.request_timeout=2s")).unwrap();
    let cluster = TestCluster::start_with(options, 1, tuning).await;
    let nodes: Vec<_> = cluster.cluster.config.nodes.keys().copied().collect();
    cluster.block_peers(STATE, &[], &nodes).await.unwrap();
    let send_query = async |delay| {
        tokio::time::sleep(delay).await;
        let request = proto::GetRecordsRequest {
            keys: vec![vec![0; 32].into(); MAX_QUERY_KEYS],
            height: None,
        };
        let mut coordinator = connect_coordinator(&cluster.query);
        coordinator
            .get_records(request)
            .await
            .unwrap_err()
            .message()
            .to_owned()
    };
    // On a slow host, the third query can find no queue. The scenario is then repeated.
    wait_until("the queued query gets the expected error", async || {
        let queries = [Duration::ZERO, Duration::ZERO, delay].map(&send_query);
        let messages = futures::future::join_all(queries).await;
        messages[0].contains("no quorum") && messages[2].contains(expected)
    })
    .await;
}

#[tokio::test]
async fn wait_for_a_turn_counts_against_the_timeout_of_a_query() {
    assert_queued_query_fails(Duration::from_secs(1), &ApiError::Timeout.to_string()).await;
}

#[tokio::test]
async fn query_whose_turn_would_come_too_late_to_run_gets_busy() {
    assert_queued_query_fails(Duration::from_millis(200), "query keys").await;
}
