//! The `SubmitBlocks` and `UploadRun` calls, without a copy of the transactions.
//!
//! tonic encodes a whole message before it sends the first byte, which takes 0.8 ms for a block of
//! 3.5 MB (journal/client.md). This module supplies the request body instead.

use bytes::{BufMut, Bytes};
use futures::{Stream, StreamExt, future::BoxFuture, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use kiroa_api::{
    ReceiptsEncoding,
    proto::{
        self, block::Content, coordinator_client::CoordinatorClient, shard_client::ShardClient,
    },
};
use prost::Message;
use tonic::{Response, Status, body::Body, codegen::http};
use tower::{ServiceExt, util::MapRequest};

use crate::client::HistoryChannel;

/// The key of a length-delimited field with number 1: `SubmitRequest.block` and `Block.encoded`.
const FIRST_FIELD_KEY: u8 = 0x0a;
/// The key of `UploadRunRequest.content`, a length-delimited field with number 5.
const RUN_CONTENT_KEY: u8 = 0x2a;
/// The first byte of an uncompressed gRPC message.
const UNCOMPRESSED_FLAG: u8 = 0;

fn encode_field_prefix(key: u8, length: usize) -> Vec<u8> {
    let mut prefix = vec![key];
    prost::encode_length_delimiter(length, &mut prefix).expect("a Vec grows as needed");
    prefix
}

/// Returns the gRPC message as a short prefix and the bytes of a whole block, if it has one.
fn encode_request(mut request: proto::SubmitRequest) -> [Bytes; 2] {
    let (message, block_bytes) = match request
        .block
        .as_ref()
        .and_then(|block| block.content.clone())
    {
        Some(Content::Encoded(block_bytes)) => {
            // Protobuf permits fields in any order, so the block can come last.
            request.block = None;
            let inner_prefix = encode_field_prefix(FIRST_FIELD_KEY, block_bytes.len());
            let outer_prefix =
                encode_field_prefix(FIRST_FIELD_KEY, inner_prefix.len() + block_bytes.len());
            (
                [request.encode_to_vec(), outer_prefix, inner_prefix].concat(),
                block_bytes,
            )
        }
        _ => (request.encode_to_vec(), Bytes::new()),
    };
    frame_message(message, block_bytes)
}

fn encode_upload(mut request: proto::UploadRunRequest) -> [Bytes; 2] {
    let content = std::mem::take(&mut request.content);
    let prefix = encode_field_prefix(RUN_CONTENT_KEY, content.len());
    frame_message([request.encode_to_vec(), prefix].concat(), content)
}

/// Returns the chunks of the gRPC message that consists of `head` and `tail`.
fn frame_message(head: Vec<u8>, tail: Bytes) -> [Bytes; 2] {
    let mut prefix = vec![UNCOMPRESSED_FLAG];
    prefix.put_u32((head.len() + tail.len()) as u32);
    prefix.extend(head);
    [prefix.into(), tail]
}

/// Returns a service whose first call has the body `messages`, whatever tonic encodes.
fn replace_body(
    channel: HistoryChannel,
    messages: impl Stream<Item = [Bytes; 2]> + Send + 'static,
) -> MapRequest<HistoryChannel, impl FnMut(http::Request<Body>) -> http::Request<Body>> {
    let list_chunks = |chunks: [Bytes; 2]| chunks.into_iter().filter(|chunk| !chunk.is_empty());
    let frames = (messages.map(list_chunks).flat_map(stream::iter))
        .map(|chunk| Ok::<_, Status>(Frame::data(chunk)));
    let mut body = Body::new(StreamBody::new(frames));
    channel
        .map_request(move |request: http::Request<Body>| request.map(|_| std::mem::take(&mut body)))
}

pub(crate) async fn upload_run(
    channel: HistoryChannel,
    request: proto::UploadRunRequest,
) -> Result<Response<proto::UploadRunResponse>, Status> {
    let mut shard = ShardClient::new(replace_body(
        channel,
        stream::iter([encode_upload(request)]),
    ));
    shard.upload_run(proto::UploadRunRequest::default()).await
}

/// Sends `requests` over `channel`, and returns the stream of the results.
pub(crate) fn open_submit_stream(
    channel: HistoryChannel,
    requests: impl Stream<Item = proto::SubmitRequest> + Send + 'static,
) -> BoxFuture<'static, Result<Response<tonic::Streaming<proto::BlockResult>>, Status>> {
    let mut coordinator =
        CoordinatorClient::new(replace_body(channel, requests.map(encode_request)));
    let request = ReceiptsEncoding::create_lz4_request(stream::empty());
    Box::pin(async move { coordinator.submit_blocks(request).await })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoded_requests_decode_as_the_generated_message() {
        let whole = [0, 125, 126, 127, 128, 3_500_000]
            .map(|length| Content::Encoded(vec![7; length].into()));
        let preloaded = Content::Preloaded(proto::PreloadedBlock {
            height: 3,
            ..Default::default()
        });
        for content in whole.into_iter().chain([preloaded]) {
            let request = proto::SubmitRequest {
                block: Some(proto::Block {
                    content: Some(content),
                }),
                acknowledged_height: 300,
                is_interleaved: true,
                parent_lineage: Some(vec![1; 32].into()),
            };
            let bytes = encode_request(request.clone()).concat();
            assert_eq!(bytes[1..5], (request.encoded_len() as u32).to_be_bytes());
            assert!(proto::SubmitRequest::decode(&bytes[5..]).unwrap() == request);
        }
        let request = proto::UploadRunRequest {
            height: 3,
            content: vec![7; 300].into(),
            ..Default::default()
        };
        let bytes = encode_upload(request.clone()).concat();
        assert_eq!(proto::UploadRunRequest::decode(&bytes[5..]), Ok(request));
    }
}
