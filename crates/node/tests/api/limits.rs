//! Requests above a limit, and too many requests.

use futures::{StreamExt, stream};
use kiroa_api::proto::{self};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{ClientRole, HTTP2_ALPN, Identity};
use kiroa_node::NodeOptions;
use kiroa_protocol::api::{BatchReference, BlockContent};
use kiroa_types::{
    BlockContext, Hash,
    limits::{
        MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS, MAX_QUERY_KEYS, MAX_SLICES,
    },
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tonic::Code;

use crate::{
    cluster::{
        COORDINATOR, TestCluster, connect_coordinator, encode_block, submit_blocks, wrap_bytes,
    },
    retry::{TIMEOUT, expect_refusal, retry_call},
};

/// Opens streams of a height that never commits, and returns once the coordinator refuses one.
async fn saturate_queries(cluster: &TestCluster, role: ClientRole) -> impl Sized {
    let options = ClientOptions {
        role: Some(role),
        ..ClientOptions::default()
    };
    let mut streams = stream::FuturesUnordered::new();
    let open_streams = async || {
        streams.clear();
        // Together, the two roles open more streams than the coordinator keeps requests.
        for _ in 0..17 {
            let client = Client::open(&cluster.cluster.directory, options).unwrap();
            for _ in 0..250 {
                let mut coordinator = connect_coordinator(&client);
                streams.push(async move {
                    let request = proto::StreamResultsRequest { start_height: 1000 };
                    let mut results = coordinator.stream_results(request).await?.into_inner();
                    results.message().await
                });
            }
        }
        streams.next().await.unwrap()
    };
    let refusal = expect_refusal(open_streams).await;
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
    streams
}

#[tokio::test]
async fn saturated_queries_keep_out_neither_blocks_nor_the_other_role_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let _query_streams = saturate_queries(&cluster, ClientRole::Query).await;
    let (heights, error) = submit_blocks(&cluster.admin, vec![encode_block(1, &[])]).await;
    assert_eq!(heights, [1], "{error:?}");
    let request = proto::GetResultRequest {
        height: 1,
        ..Default::default()
    };
    let mut coordinator = connect_coordinator(&cluster.admin);
    retry_call(async || coordinator.get_result(request).await)
        .await
        .unwrap();

    let _admin_streams = saturate_queries(&cluster, ClientRole::Admin).await;
    let (heights, error) = submit_blocks(&cluster.admin, vec![encode_block(2, &[])]).await;
    assert_eq!(heights, [2], "{error:?}");
}

/// A call occupies memory from its first byte, long before the machine sees it.
#[tokio::test]
async fn unfinished_calls_of_query_clients_are_bounded_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let options = ClientOptions {
        role: Some(ClientRole::Query),
        ..ClientOptions::default()
    };
    let open_calls = async || {
        let mut calls = stream::FuturesUnordered::new();
        for _ in 0..9 {
            let client = Client::open(&cluster.cluster.directory, options).unwrap();
            for _ in 0..250 {
                let mut grpc = tonic::client::Grpc::new(client.get_channel(COORDINATOR).unwrap());
                calls.push(async move {
                    let request =
                        tonic::Request::new(stream::pending::<proto::GetRecordsRequest>());
                    let path = "/kiroa.v1.Coordinator/GetRecords".parse().unwrap();
                    let codec = tonic_prost::ProstCodec::<_, proto::GetRecordsResponse>::default();
                    grpc.ready().await.unwrap();
                    grpc.client_streaming(request, path, codec).await
                });
            }
        }
        let first_end = tokio::time::timeout(TIMEOUT, calls.next()).await;
        first_end.unwrap().unwrap()
    };
    let refusal = expect_refusal(open_calls).await;
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
    cluster.query.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn blocks_and_queries_above_each_limit_are_refused_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let context = BlockContext {
        height: 1,
        fee_recipient: [0; 32],
    };
    let encode_lengths = |lengths: &[usize], padding_bytes: usize| {
        let mut bytes = [&1u64.to_le_bytes()[..], &[0; 32]].concat();
        bytes.extend(lengths.iter().flat_map(|&it| (it as u32).to_le_bytes()));
        bytes.resize(bytes.len() + padding_bytes, 0);
        wrap_bytes(bytes)
    };
    let refer_to_batches = |batch_count, transaction_count, shard| {
        let reference = BatchReference {
            digest: Hash::ZERO,
            transaction_count,
            shard,
        };
        let batches = vec![reference; batch_count];
        proto::Block::from(BlockContent::Preloaded { context, batches })
    };
    let excess_count = MAX_BLOCK_TRANSACTIONS + 1;
    let cases = [
        (
            wrap_bytes(vec![0; MAX_BLOCK_BYTES + (2 << 20)]),
            "too large",
        ),
        (encode_lengths(&[MAX_BLOCK_BATCHES + 1], 0), "65536"),
        (
            encode_lengths(&[1, 4 + 4 * excess_count, excess_count], 4 * excess_count),
            "500000",
        ),
        (refer_to_batches(MAX_SLICES + 1, 1, 0), "256"),
        (refer_to_batches(2, u32::MAX, 0), "500000"),
        (encode_block(0, &[]), "height 0"),
    ];
    for (block, expected) in cases {
        let error = submit_blocks(&cluster.admin, vec![block]).await.1.unwrap();
        assert_eq!(error.code(), Code::InvalidArgument, "{error}");
        assert!(error.message().contains(expected), "{error}");
    }
    for (key_count, expected) in [
        (MAX_QUERY_KEYS, None),
        (MAX_QUERY_KEYS + 1, Some("1024")),
        (8 * MAX_QUERY_KEYS, Some("262144")),
    ] {
        let request = proto::GetRecordsRequest {
            keys: vec![vec![0; 32].into(); key_count],
            height: None,
        };
        let mut coordinator = connect_coordinator(&cluster.query);
        let result = retry_call(async || coordinator.get_records(request.clone()).await).await;
        match expected {
            Some(limit) => assert!(result.unwrap_err().message().contains(limit)),
            None => drop(result.unwrap()),
        }
    }
    let largest = encode_block(1, &vec![vec![1]; MAX_BLOCK_TRANSACTIONS]);
    assert_eq!(submit_blocks(&cluster.admin, vec![largest]).await.0, [1]);
}

/// A server that was paused reads many calls and their cancellations at once.
#[tokio::test]
async fn cancelled_calls_do_not_close_their_connection() {
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    const GOAWAY: u8 = 7;
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let mut append_frame = |kind, flags, stream_id: u32, payload: &[u8]| {
        bytes.extend([0, 0, payload.len() as u8, kind, flags]);
        bytes.extend(stream_id.to_be_bytes().iter().chain(payload));
    };
    append_frame(SETTINGS, 0, 0, &[]);
    for stream_id in (1..10_000).step_by(2) {
        // `POST https /` with END_HEADERS, then CANCEL.
        append_frame(HEADERS, 4, stream_id, &[0x83, 0x87, 0x84]);
        append_frame(RST_STREAM, 0, stream_id, &[0, 0, 0, 8]);
    }
    append_frame(PING, 0, 0, &[0; 8]);

    let cluster = TestCluster::start(NodeOptions::default()).await;
    let identity = Identity::Client(ClientRole::Admin);
    let mut stream = cluster
        .connect_tls(COORDINATOR, &cluster.cluster, identity, HTTP2_ALPN)
        .await;
    stream.write_all(&bytes).await.unwrap();
    stream.flush().await.unwrap();
    let mut header = [0; 9];
    while header[3] != PING {
        stream.read_exact(&mut header).await.unwrap();
        assert_ne!(header[3], GOAWAY);
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
        stream
            .read_exact(&mut vec![0; length as usize])
            .await
            .unwrap();
    }
}
