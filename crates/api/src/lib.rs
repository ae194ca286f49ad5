//! The gRPC API: generated messages, clients and servers, and conversions to and from
//! [`kiroa_protocol::api`].
//!
//! Domain types convert to messages with `From`. Messages convert back with `TryFrom`, which
//! validates them and fails with [`ApiError::InvalidRequest`](kiroa_protocol::api::ApiError).

mod compression;
mod convert;
mod diagnostics;
mod error;
mod history;
mod read_ahead;
mod tolerance;

pub use compression::ReceiptsEncoding;
pub use convert::{parse_hash, parse_required};
pub use diagnostics::{format_stage, parse_stage};
pub use error::{ERROR_TRAILER, RETRYABLE_TRAILER, decode_status, encode_status};
pub use history::{HISTORY_HEADER, HistoryInterceptor, check_history_header};
pub use read_ahead::ReadAhead;
pub use tolerance::{TOLERANCE_HEADER, ToleranceBound};

/// The code generated from `proto/kiroa/v1/kiroa.proto`.
#[allow(missing_docs, reason = "self-explanatory fields have no comment")]
pub mod proto {
    tonic::include_proto!("kiroa.v1");
}

/// The encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Maximum size of one gRPC message: the largest block with its envelope.
pub const MAX_MESSAGE_BYTES: usize = kiroa_types::limits::MAX_BLOCK_BYTES + (1 << 20);
/// HTTP/2 window of a client. It is large enough that a usual response never waits for credit.
pub const HTTP2_WINDOW_BYTES: u32 = 32 << 20;
/// A node's window for one request. Those of a connection's 256 streams together stay below 2 GiB,
/// the largest window that HTTP/2 permits.
pub const HTTP2_REQUEST_WINDOW_BYTES: u32 = (8 << 20) - 1;
/// Maximum HTTP/2 frame size. A coordinator sees an arriving block in steps of this size.
pub const HTTP2_FRAME_BYTES: u32 = 128 << 10;
