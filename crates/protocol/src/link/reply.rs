//! The reply to a peer's poll, which travels with that poll's acknowledgement (journal/wakeups.md).
//!
//! It has no sequence, timer or copy, and is never acknowledged. If it is late, so is the
//! acknowledgement. The peer then probes, and the answer to each probe repeats the reply.

use super::Route;
use crate::{Frame, Message};

#[derive(Debug, Default)]
pub(super) enum PollReply {
    #[default]
    None,
    /// A poll has arrived on this route, and no frame has left since.
    Expected(Route),
    Due(Route, Message),
    Sent(Message),
}

impl PollReply {
    pub(super) fn record_frame(&mut self, route: Route, frame: &Frame) {
        let is_poll = frame.message.as_ref().is_some_and(Message::is_poll);
        *self = match std::mem::take(self) {
            _ if is_poll => Self::Expected(route),
            Self::Sent(message) if frame.is_probe() => Self::Due(route, message),
            // Later probes concern that message.
            Self::Sent(_) if frame.message.is_some() => Self::None,
            state => state,
        };
    }

    /// Takes `message` if it is the expected reply, and otherwise returns it.
    pub(super) fn offer_message(&mut self, message: Message) -> Option<Message> {
        match *self {
            Self::Expected(route) if message.is_poll_reply() => {
                *self = Self::Due(route, message);
                None
            }
            _ => Some(message),
        }
    }

    pub(super) fn poll_frame(&mut self) -> Option<(Route, Frame)> {
        match std::mem::take(self) {
            Self::None | Self::Expected(_) => None,
            Self::Sent(message) => {
                *self = Self::Sent(message);
                None
            }
            Self::Due(route, message) => {
                *self = Self::Sent(message.clone());
                let frame = Frame {
                    message: Some(message),
                    ..Frame::default()
                };
                Some((route, frame))
            }
        }
    }
}
