//! Keeps accepted connections from using the file descriptors that storage needs.

use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;

/// The lowest hard `RLIMIT_NOFILE` at which the connection limits, 3,264 in all, apply in full.
const FULL_DESCRIPTOR_LIMIT: u64 = 8192;
/// One in this many descriptors, the highest ones, is never held by an accepted connection.
const RESERVE_DIVISOR: u64 = 8;

/// Returns `connection_limit`, reduced in proportion if the hard `RLIMIT_NOFILE` is below 8,192, so
/// that clients leave more than half of the descriptors to peers and files.
pub fn scale_connection_limit(connection_limit: usize) -> usize {
    let descriptor_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    (connection_limit as u64 * descriptor_limit.min(FULL_DESCRIPTOR_LIMIT))
        .div_ceil(FULL_DESCRIPTOR_LIMIT) as usize
}

/// Returns whether `stream` has a reserved descriptor. The kernel assigns the lowest free number, so
/// all others are then in use, for example by evicted connections whose tasks have not yet run.
pub(crate) fn has_reserved_descriptor(stream: &TcpStream) -> bool {
    (getrlimit(Resource::Nofile).current)
        .is_some_and(|limit| stream.as_raw_fd() as u64 >= limit - limit / RESERVE_DIVISOR)
}
