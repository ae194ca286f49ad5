//! The `SubmitBlocks` call, without a copy of the block.
//!
//! tonic encodes a whole message before it sends the first byte, which takes 0.8 ms for a block of
//! 3.5 MB (journal/client.md). This module supplies the request body instead.

use bytes::{BufMut, Bytes};
use futures::{Stream, StreamExt, TryFutureExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use kiroa_api::proto::{self, block::Content, coordinator_client::CoordinatorClient};
use prost::Message;
use tonic::{Response, Status, body::Body, codegen::http, transport::Channel};
use tower::ServiceExt;

/// The key of a length-delimited field with number 1: `SubmitRequest.block` and `Block.encoded`.
const FIRST_FIELD_KEY: u8 = 0x0a;
/// The first byte of an uncompressed gRPC message.
const UNCOMPRESSED_FLAG: u8 = 0;

fn encode_field_prefix(length: usize) -> Vec<u8> {
    let mut prefix = vec![FIRST_FIELD_KEY];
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
            let inner_prefix = encode_field_prefix(block_bytes.len());
            let outer_prefix = encode_field_prefix(inner_prefix.len() + block_bytes.len());
            (
                [request.encode_to_vec(), outer_prefix, inner_prefix].concat(),
                block_bytes,
            )
        }
        _ => (request.encode_to_vec(), Bytes::new()),
    };
    let mut prefix = vec![UNCOMPRESSED_FLAG];
    prefix.put_u32((message.len() + block_bytes.len()) as u32);
    prefix.extend(message);
    [prefix.into(), block_bytes]
}

/// Sends `requests` over `channel` and yields the results.
pub(crate) fn open_submit_stream(
    channel: Channel,
    requests: impl Stream<Item = proto::SubmitRequest> + Send + 'static,
) -> impl Stream<Item = Result<proto::BlockResult, Status>> {
    let chunks = requests.flat_map(|request| {
        stream::iter(
            encode_request(request)
                .into_iter()
                .filter(|chunk| !chunk.is_empty()),
        )
    });
    let frames = chunks.map(|chunk| Ok::<_, Status>(Frame::data(chunk)));
    let mut body = Body::new(StreamBody::new(frames));
    let replace_body =
        move |request: http::Request<Body>| request.map(|_| std::mem::take(&mut body));
    let mut coordinator = CoordinatorClient::new(channel.map_request(replace_body));
    let call = async move { coordinator.submit_blocks(stream::empty()).await };
    call.map_ok(Response::into_inner).try_flatten_stream()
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
            };
            let bytes = encode_request(request.clone()).concat();
            assert_eq!(bytes[1..5], (request.encoded_len() as u32).to_be_bytes());
            assert!(proto::SubmitRequest::decode(&bytes[5..]).unwrap() == request);
        }
    }
}
