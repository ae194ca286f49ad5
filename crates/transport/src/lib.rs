//! Framed mutual TLS between the nodes of a cluster, with fault injection.
//!
//! Two nodes share a control and a bulk [`Connection`](kiroa_protocol::Connection), which the lower
//! [`NodeId`](kiroa_types::NodeId) dials. A frame is its length as a little-endian `u32`, then its
//! encoding. The transport never blocks a sender: it drops frames instead, and the link layer
//! resends them. A node has one port; ALPN separates peers from API clients.

mod accept;
mod budget;
mod connect;
mod counters;
mod delay;
mod descriptors;
mod dial;
mod faults;
mod hello;
mod listen;
mod receive;
mod revocation;
mod send;
#[cfg(test)]
mod tests;
mod timer;
mod transport;

pub use accept::ACCEPT_RETRY_DELAY;
pub use budget::{Admission, ConnectionBudget, ConnectionUse};
pub use connect::{ApiConnection, HANDSHAKE_TIMEOUT, ServerStream};
pub use descriptors::{cap_connection_limit, scale_connection_limit};
pub use dial::Dialer;
pub use faults::{Faults, Stall};
pub use listen::create_listener;
pub use revocation::PeerCertificate;
pub use timer::PreciseTimer;
pub use transport::{Handler, SendBatch, Transport};
