//! The unit that the transport carries.

use serde::{Deserialize, Serialize};

use crate::Message;

/// Version of the wire format. The transport refuses a peer with another one.
pub const PROTOCOL_VERSION: u16 = 3;

/// Number of independent connections to each peer.
pub const LANE_COUNT: u8 = 2;

/// Maximum size of an encoded frame: a slice that is a whole block, or its reads or output.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// A message, a probe or acknowledgements. The transport may delay, reorder, duplicate or drop it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// The connection to use, below [`LANE_COUNT`].
    pub lane: u8,
    /// Sequences of the peer's frames that arrived.
    pub acknowledgements: Vec<u64>,
    /// Present if the peer must acknowledge this frame.
    pub sequence: Option<u64>,
    /// Whether that acknowledgement may wait for a frame in the other direction.
    pub may_delay_acknowledgement: bool,
    /// Absent in a probe or a pure acknowledgement.
    pub message: Option<Message>,
}

/// Bytes that are not a frame.
#[derive(Debug, thiserror::Error)]
#[error("malformed frame: {0}")]
pub struct FrameError(#[from] postcard::Error);

impl Frame {
    /// Appends the encoding, without a length prefix, to `buffer`.
    pub fn encode(&self, mut buffer: Vec<u8>) -> Vec<u8> {
        buffer.reserve(self.estimate_bytes());
        postcard::to_extend(self, buffer).expect("every field has a known length and Vec grows")
    }

    /// Decodes one frame.
    pub fn decode(bytes: &[u8]) -> Result<Self, FrameError> {
        Ok(postcard::from_bytes(bytes)?)
    }

    /// Returns the approximate encoded size.
    pub fn estimate_bytes(&self) -> usize {
        16 + 8 * self.acknowledgements.len()
            + self.message.as_ref().map_or(0, Message::estimate_bytes)
    }
}
