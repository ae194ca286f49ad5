//! gRPC request messages, read as their bytes arrive.
//!
//! tonic yields a message only when it is complete. For the calls that carry a block, a middleware
//! takes the body away from tonic, so that the service can work on a prefix of the block.

use std::{ops::Range, sync::Arc, time::Duration};

use axum::{body::Body, extract::Request};
use bytes::{Buf, Bytes, BytesMut};
use kiroa_api::encode_status;
use kiroa_protocol::api::ApiError;
use parking_lot::Mutex;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};
use tonic::Status;

use super::{
    body_limits::{limit_idle_time, read_chunk},
    message_budget::MessageBudget,
};

/// The calls whose request has a `Block` as field 1.
const BLOCK_PATHS: [&str; 2] = [
    "/kiroa.v1.Coordinator/SubmitBlocks",
    "/kiroa.v1.Coordinator/Speculate",
];
/// A compression flag and a length.
pub(super) const HEADER_BYTES: usize = 5;
/// A stream frees its buffer after this long without a message.
const BUFFER_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The key of a length-delimited field with number 1: the request's `block` and `Block.encoded`.
const FIRST_FIELD_KEY: usize = 0x0a;
const WIRE_TYPE_MASK: usize = 7;
const VARINT_TYPE: usize = 0;
const LENGTH_DELIMITED_TYPE: usize = 2;
/// A block is only searched for behind this many other fields.
const MAX_SKIPPED_FIELDS: usize = 4;

/// An extension must be `Clone`.
#[derive(Clone)]
struct DetachedReader(Arc<Mutex<Option<MessageReader>>>);

/// Moves the body of a call that carries a block into a [`MessageReader`], and leaves tonic one
/// empty message.
pub(super) fn detach_body(mut request: Request, max_message_bytes: usize) -> Request {
    if BLOCK_PATHS.contains(&request.uri().path()) {
        let body = std::mem::replace(request.body_mut(), Body::from(&[0; HEADER_BYTES][..]));
        let reader = MessageReader::new(body, max_message_bytes);
        (request.extensions_mut()).insert(DetachedReader(Arc::new(Some(reader).into())));
    }
    request
}

pub(super) struct MessageReader {
    chunks: axum::body::BodyDataStream,
    /// The unread part of the last chunk.
    chunk: Bytes,
    /// The received part of the current message. Once the previous message is dropped, its memory
    /// is reused, which saves a page fault for each 4 KiB.
    buffer: BytesMut,
    /// The share of the budget for the memory of `buffer` and of the last message.
    reservation: Option<OwnedSemaphorePermit>,
    max_message_bytes: usize,
}

impl MessageReader {
    fn new(body: Body, max_message_bytes: usize) -> Self {
        Self {
            chunks: body.into_data_stream(),
            chunk: Bytes::new(),
            buffer: BytesMut::new(),
            reservation: None,
            max_message_bytes,
        }
    }

    /// Returns the reader that [`detach_body`] left in `request`.
    pub(super) fn from_request<T>(request: tonic::Request<T>) -> Result<Self, Status> {
        let detached = request.extensions().get::<DetachedReader>();
        (detached.and_then(|detached| detached.0.lock().take()))
            .ok_or_else(|| Status::internal("the request has no detached body"))
    }

    /// Waits until `chunk` is not empty. Returns `false` at the end of the body.
    async fn fill_chunk(&mut self) -> Result<bool, Status> {
        while self.chunk.is_empty() {
            let Some(chunk) = read_chunk(&mut self.chunks).await? else {
                return Ok(false);
            };
            self.chunk = chunk;
        }
        Ok(true)
    }

    /// Waits for more of a message of `byte_count` bytes, and returns all that has arrived.
    pub(super) async fn extend_message(&mut self, byte_count: usize) -> Result<&[u8], Status> {
        if !limit_idle_time(self.fill_chunk()).await? {
            return Err(Status::internal("the request ends inside a message"));
        }
        let length = self.chunk.len().min(byte_count - self.buffer.len());
        self.buffer.extend_from_slice(&self.chunk[..length]);
        self.chunk.advance(length);
        Ok(&self.buffer)
    }

    /// Removes and returns the message if all its `byte_count` bytes have arrived.
    pub(super) fn take_message(&mut self, byte_count: usize) -> Option<Bytes> {
        (self.buffer.len() == byte_count).then(|| self.buffer.split().freeze())
    }

    /// Returns the size of the next message, or `None` at the end of the body.
    pub(super) async fn read_header(&mut self) -> Result<Option<usize>, Status> {
        let has_message = match timeout(BUFFER_IDLE_TIMEOUT, self.fill_chunk()).await {
            Ok(result) => result?,
            Err(_) => {
                self.release_buffer();
                self.fill_chunk().await?
            }
        };
        if !has_message {
            return Ok(None);
        }
        while self.extend_message(HEADER_BYTES).await?.len() < HEADER_BYTES {}
        let header = &mut self.buffer;
        let limit = self.max_message_bytes;
        match (header.get_u8(), header.get_u32() as usize) {
            (1.., _) => Err(Status::unimplemented("compression is not supported")),
            (_, byte_count) if byte_count > limit => Err(encode_status(ApiError::InvalidRequest(
                format!("the message is too large: {byte_count} bytes, above the limit of {limit}"),
            ))),
            (_, byte_count) => Ok(Some(byte_count)),
        }
    }

    /// Makes room for a message of `byte_count` bytes, or fails with `Busy` if `budget` has none.
    pub(super) fn reserve_buffer(
        &mut self,
        byte_count: usize,
        budget: &MessageBudget,
    ) -> Result<(), Status> {
        if !self.buffer.try_reclaim(byte_count) {
            self.release_buffer();
            // The margin lets the next header and a slightly larger message use this memory.
            let capacity = byte_count + byte_count / 8;
            self.reservation = Some(budget.reserve_bytes(capacity)?);
            self.buffer = BytesMut::with_capacity(capacity);
        }
        Ok(())
    }

    fn release_buffer(&mut self) {
        (self.buffer, self.reservation) = (BytesMut::new(), None);
    }
}

fn take_varint(rest: &mut &[u8]) -> Option<usize> {
    prost::decode_length_delimiter(rest).ok()
}

/// Returns the range of the first `block.encoded` field of a request, once `prefix` shows it. The
/// range may be wrong for a malformed message, or be replaced by a later field.
pub(super) fn locate_block(prefix: &[u8]) -> Option<Range<usize>> {
    let rest = &mut &prefix[..];
    for _ in 0..=MAX_SKIPPED_FIELDS {
        let (key, value) = (take_varint(rest)?, take_varint(rest)?);
        match key & WIRE_TYPE_MASK {
            _ if key == FIRST_FIELD_KEY => {
                take_varint(rest).filter(|&key| key == FIRST_FIELD_KEY)?;
                let (length, start) = (take_varint(rest)?, prefix.len() - rest.len());
                return Some(start..start.checked_add(length)?);
            }
            VARINT_TYPE => {}
            LENGTH_DELIMITED_TYPE => *rest = rest.get(value..)?,
            _ => break,
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use kiroa_api::proto;
    use prost::Message;

    use super::*;

    #[test]
    fn block_is_located_before_or_after_the_other_fields() {
        let block = proto::SubmitRequest {
            block: Some(proto::Block {
                content: Some(proto::block::Content::Encoded(vec![7; 300].into())),
            }),
            ..Default::default()
        };
        let height = proto::SubmitRequest {
            block: None,
            acknowledged_height: u64::MAX,
            is_interleaved: true,
            parent_lineage: Some(vec![1; 32].into()),
        };
        let parent = proto::SpeculateRequest {
            block: None,
            parent_lineage: Some(vec![0x0a; 32].into()),
        };
        for other in [height.encode_to_vec(), parent.encode_to_vec()] {
            for message in [
                [block.encode_to_vec(), other.clone()].concat(),
                [other, block.encode_to_vec()].concat(),
            ] {
                let range = locate_block(&message).unwrap();
                assert_eq!(message[range.clone()], [7; 300]);
                assert_eq!(locate_block(&message[..range.start]), Some(range.clone()));
                assert!((0..range.start).all(|end| locate_block(&message[..end]).is_none()));
            }
        }
    }

    async fn read_error(bytes: &'static [u8]) -> Status {
        let mut reader = MessageReader::new(Body::from(bytes), 100);
        reader.read_header().await.unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn p5_stream_that_stalls_inside_a_message_fails() {
        use futures::{StreamExt, stream};

        let prefix = stream::iter([Ok::<_, Status>(Bytes::from_static(&[0, 0]))]);
        let body = Body::from_stream(prefix.chain(stream::pending()));
        let status = MessageReader::new(body, 100)
            .read_header()
            .await
            .unwrap_err();
        assert_eq!(status.code(), tonic::Code::DeadlineExceeded);
    }

    #[tokio::test(start_paused = true)]
    async fn p5_idle_stream_returns_its_buffer_to_the_budget() {
        use futures::{StreamExt, stream};

        let header = stream::iter([Ok::<_, Status>(Bytes::from_static(&[0, 0, 0, 0, 99]))]);
        let message = stream::iter([Ok(Bytes::from_static(&[7; 99]))]);
        let body = Body::from_stream(header.chain(message).chain(stream::pending()));
        let (mut reader, budget) = (MessageReader::new(body, 100), MessageBudget::default());
        assert_eq!(reader.read_header().await.unwrap(), Some(99));
        reader.reserve_buffer(99, &budget).unwrap();
        reader.extend_message(99).await.unwrap();
        reader.take_message(99).unwrap();
        assert!(budget.reserve_bytes(1 << 30).is_err());
        (timeout(2 * BUFFER_IDLE_TIMEOUT, reader.read_header()).await).unwrap_err();
        assert!(budget.reserve_bytes(1 << 30).is_ok());
    }

    #[tokio::test]
    async fn invalid_headers_name_the_cause() {
        for (bytes, expected) in [
            (&[0, 0, 0, 0, 101][..], "101 bytes, above the limit of 100"),
            (&[1, 0, 0, 0, 1], "compression"),
            (&[0, 0], "ends inside a message"),
        ] {
            let status = read_error(bytes).await;
            assert!(status.message().contains(expected), "{status}");
        }
    }
}
