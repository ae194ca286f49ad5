//! Calls that hold a node's memory, because their client stops sending or reading.

use futures::{StreamExt, stream};
use kiroa_api::proto::{self, diagnostics_client::DiagnosticsClient};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{ClientRole, HTTP2_ALPN, Identity};
use kiroa_node::NodeOptions;
use kiroa_types::{NodeId, limits::MAX_BLOCK_BYTES};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::client::TlsStream;
use tonic::Code;

use crate::{
    cluster::{COORDINATOR, SHARD, TestCluster, encode_block, get_diagnostics, submit_blocks},
    retry::{TIMEOUT, expect_refusal, retry_call, wait_until},
};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

/// Opens `call_count` calls of `path` with the body `prefix`, on a connection that accepts one byte
/// of each response. `data_flags` are those of the frame with `prefix`.
async fn open_calls(
    cluster: &TestCluster,
    (node, role): (NodeId, ClientRole),
    path: &str,
    call_count: u32,
    (prefix, data_flags): (&[u8], u8),
) -> TlsStream<TcpStream> {
    let mut headers = Vec::new();
    for (name, value) in [
        (":method", "POST"),
        (":scheme", "https"),
        (":authority", "node.kiroa"),
        (":path", path),
        ("content-type", "application/grpc"),
    ] {
        headers.extend([0, name.len() as u8].iter().chain(name.as_bytes()));
        headers.extend([value.len() as u8].iter().chain(value.as_bytes()));
    }
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let mut append_frame = |kind, flags, stream_id: u32, payload: &[u8]| {
        bytes.extend([0, 0, payload.len() as u8, kind, flags]);
        bytes.extend(stream_id.to_be_bytes().iter().chain(payload));
    };
    // SETTINGS_INITIAL_WINDOW_SIZE is 1.
    append_frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 1]);
    for stream_id in (1..2 * call_count).step_by(2) {
        append_frame(HEADERS, END_HEADERS, stream_id, &headers);
        append_frame(DATA, data_flags, stream_id, prefix);
    }
    let identity = Identity::Client(role);
    let mut stream = (cluster.connect_tls(node, &cluster.cluster, identity, HTTP2_ALPN)).await;
    stream.write_all(&bytes).await.unwrap();
    stream.flush().await.unwrap();
    stream
}

/// Reads frames until `frame_count` of them had the type `kind` and all of `flags`.
async fn wait_for_frames(stream: &mut TlsStream<TcpStream>, kind: u8, flags: u8, frame_count: u32) {
    let (mut header, mut remaining_count) = ([0; 9], frame_count);
    while remaining_count > 0 {
        stream.read_exact(&mut header).await.unwrap();
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
        let mut payload = vec![0; length as usize];
        stream.read_exact(&mut payload).await.unwrap();
        remaining_count -= u32::from(header[3] == kind && header[4] & flags == flags);
    }
}

#[tokio::test]
async fn unread_diagnostics_count_against_the_query_limit_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let path = "/kiroa.v1.Diagnostics/GetDiagnostics";
    // The message has `trace_index = 0`.
    let request = (&[0, 0, 0, 0, 2, 8, 0][..], END_STREAM);
    let mut stream = open_calls(
        &cluster,
        (COORDINATOR, ClientRole::Query),
        path,
        64,
        request,
    )
    .await;
    (timeout(TIMEOUT, wait_for_frames(&mut stream, DATA, 0, 64)).await).unwrap();
    let mut service = DiagnosticsClient::new(cluster.query.get_channel(COORDINATOR).unwrap());
    let mut call = async |trace_index| {
        (service.get_diagnostics(proto::GetDiagnosticsRequest { trace_index })).await
    };
    let refusal = expect_refusal(async || call(Some(0)).await).await;
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
    retry_call(async || call(None).await).await.unwrap();
    get_diagnostics(&cluster.admin).await;
    drop(stream);
    wait_until("the limit is free", async || call(Some(0)).await.is_ok()).await;
}

/// The 17 messages of each kind declare more than 1 GiB, and never arrive.
#[tokio::test]
async fn incomplete_blocks_and_runs_are_bounded_in_bytes_p5() {
    let prefix = [&[0][..], &(MAX_BLOCK_BYTES as u32).to_be_bytes()].concat();
    for (node, path) in [
        (COORDINATOR, "/kiroa.v1.Coordinator/SubmitBlocks"),
        (COORDINATOR, "/kiroa.v1.Coordinator/Speculate"),
        (COORDINATOR, "/kiroa.v1.Coordinator/ForwardRun"),
        (SHARD, "/kiroa.v1.Shard/PreloadBatch"),
        (SHARD, "/kiroa.v1.Shard/UploadRun"),
    ] {
        let cluster = TestCluster::start(NodeOptions::default()).await;
        let mut stream =
            open_calls(&cluster, (node, ClientRole::Admin), path, 17, (&prefix, 0)).await;
        // After 60 s, the idle timeout would end every call.
        let refusal = wait_for_frames(&mut stream, HEADERS, END_STREAM, 1);
        timeout(TIMEOUT / 3, refusal).await.expect(path);
        drop(stream);
        wait_until("a block commits", async || {
            submit_blocks(&cluster.admin, vec![encode_block(1, &[])])
                .await
                .0
                == [1]
        })
        .await;
    }
}

#[tokio::test]
async fn unfinished_calls_of_admin_clients_are_bounded_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let open_calls = async || {
        let mut calls = stream::FuturesUnordered::new();
        for _ in 0..33 {
            let client =
                Client::open(&cluster.cluster.directory, ClientOptions::default()).unwrap();
            for _ in 0..250 {
                let mut grpc = tonic::client::Grpc::new(client.get_channel(COORDINATOR).unwrap());
                calls.push(async move {
                    let request = tonic::Request::new(stream::pending::<proto::AbandonRequest>());
                    let path = "/kiroa.v1.Coordinator/Abandon".parse().unwrap();
                    let codec = tonic_prost::ProstCodec::<_, proto::AbandonResponse>::default();
                    grpc.ready().await.unwrap();
                    grpc.client_streaming(request, path, codec).await
                });
            }
        }
        timeout(TIMEOUT, calls.next()).await.unwrap().unwrap()
    };
    let refusal = expect_refusal(open_calls).await;
    assert!(refusal.message().contains("8192"), "{refusal}");
}
