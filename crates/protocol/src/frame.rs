//! The unit that the transport carries.

#[cfg(feature = "next-protocol")]
mod next;

use bytes::Bytes;
use kiroa_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Message, TraceMessage};

/// Maximum size of an encoded frame. The link layer splits larger messages into fragments.
pub const MAX_FRAME_BYTES: usize = 1 << 20;

/// One of the two ordered connections between two nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Connection {
    /// Carries heartbeats, acknowledgements and other small messages.
    #[default]
    Control,
    /// Carries large messages and fragments.
    Bulk,
}

impl Connection {
    /// Both connections, ordered by discriminant.
    pub const ALL: [Self; 2] = [Self::Control, Self::Bulk];
}

/// The part of its route that a frame is on. A route has at most one relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    /// From the origin to the destination.
    #[default]
    Direct,
    /// From the origin to a relay.
    ToRelay {
        /// The node to which the relay forwards the frame.
        destination: NodeId,
    },
    /// From a relay to the destination.
    FromRelay {
        /// The node from which the relay received the frame.
        origin: NodeId,
    },
}

/// A byte range of the encoding of a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// Identifies the message among those from its origin to its destination.
    pub message_id: u64,
    /// Length of the whole encoding.
    pub message_bytes: usize,
    /// Start of the range.
    pub offset: usize,
    /// Content of the range.
    pub bytes: Bytes,
}

/// A message, a fragment, a probe or acknowledgements. The transport may delay, reorder, duplicate
/// or drop it. A relay changes only `hop` and `revocation_count`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// The connection to use on every hop.
    pub connection: Connection,
    /// The position on the route.
    pub hop: Hop,
    /// The number of revocations that the sender of this hop enforces: for the destination on the
    /// way to a relay, and for the origin on the way from one.
    pub revocation_count: u32,
    /// Sequences of the destination's frames that arrived on the same route.
    pub acknowledgements: Vec<u64>,
    /// Present if the destination must acknowledge this frame.
    pub sequence: Option<u64>,
    /// Whether that acknowledgement may wait for a frame in the other direction.
    pub may_delay_acknowledgement: bool,
    /// A message that fits one frame.
    pub message: Option<Message>,
    /// A part of a larger message.
    pub fragment: Option<Fragment>,
    /// Ignored bytes, with which a probe tests the transfer rate.
    pub padding: Bytes,
    /// A message for the receiver's driver.
    pub trace: Option<Box<TraceMessage>>,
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

    /// As [`Self::encode`], in the form of `protocol_version`, which this build must support.
    pub fn encode_for(&self, protocol_version: u16, buffer: Vec<u8>) -> Vec<u8> {
        match protocol_version {
            6 | 7 => self.encode(buffer),
            #[cfg(feature = "next-protocol")]
            8 => next::encode_frame(self, buffer),
            _ => unreachable!("a node stops before it uses protocol {protocol_version}"),
        }
    }

    /// Decodes one frame of any supported protocol version.
    pub fn decode(bytes: &[u8]) -> Result<Self, FrameError> {
        #[cfg(feature = "next-protocol")]
        if let Some(result) = next::decode_frame(bytes) {
            return Ok(result?);
        }
        Ok(postcard::from_bytes(bytes)?)
    }

    /// Returns whether the frame has no content but must be acknowledged.
    pub fn is_probe(&self) -> bool {
        self.sequence.is_some() && self.message.is_none() && self.fragment.is_none()
    }

    /// Returns the approximate encoded size.
    pub fn estimate_bytes(&self) -> usize {
        16 + 8 * self.acknowledgements.len()
            + self.message.as_ref().map_or(0, Message::estimate_bytes)
            + self.fragment.as_ref().map_or(0, |part| part.bytes.len())
            + self.padding.len()
    }
}
