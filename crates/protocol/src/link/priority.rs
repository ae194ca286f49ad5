//! The order in which bulk messages leave a link that cannot carry them all at once.

use crate::Message;

/// A lower value leaves first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// The message belongs to no block, or to the control channel, which keeps the order of arrival.
    Immediate,
    /// The block at this height needs the message.
    Height(u64),
    /// The message belongs to a query, which its coordinator repeats or fails.
    Query,
    /// The message only fills a cache or measures a path, so its loss delays no block.
    Optional,
}

impl Priority {
    pub(super) fn classify_message(message: &Message) -> Self {
        match message {
            Message::Session(envelope) => Self::Height(envelope.get_height()),
            Message::Run(run) => Self::Height(run.height),
            Message::Query { .. } | Message::QueryReply { .. } => Self::Query,
            Message::StoreKeys(_)
            | Message::OpenKeys { .. }
            | Message::OpenBuckets { .. }
            | Message::BatchSummary(_)
            | Message::EarlyRead { .. }
            | Message::EarlyValues { .. }
            | Message::StoreTemplate { .. }
            | Message::PathProbe(_) => Self::Optional,
            _ => Self::Immediate,
        }
    }
}
