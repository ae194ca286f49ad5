//! The frames of the stand-in for protocol 8, which a build of protocol 7 cannot decode.
//!
//! They begin with a tag and the message. So they differ in every message, as a real change may.

use super::{Connection, Frame};
use crate::Message;

/// A frame of protocol 7 begins with its [`Connection`], so none begins with this.
const TAG: u8 = Connection::ALL.len() as u8;

pub(super) fn encode_frame(frame: &Frame, mut buffer: Vec<u8>) -> Vec<u8> {
    let mut rest = frame.clone();
    buffer.push(TAG);
    postcard::to_extend(&(rest.message.take(), rest), buffer).expect("Vec grows")
}

/// Returns `None` for a frame of protocol 7.
pub(super) fn decode_frame(bytes: &[u8]) -> Option<postcard::Result<Frame>> {
    let result = postcard::from_bytes::<(Option<Message>, Frame)>(bytes.strip_prefix(&[TAG])?);
    Some(result.map(|(message, rest)| Frame { message, ..rest }))
}
