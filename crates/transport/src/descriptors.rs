//! Keeps accepted connections from using the file descriptors that storage needs.

use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;

/// The lowest hard `RLIMIT_NOFILE` at which the connection limits, 3,264 in all, apply in full.
const FULL_DESCRIPTOR_LIMIT: u64 = 8192;
/// One in this many descriptors, the highest ones, is never held by an accepted connection.
const RESERVE_DIVISOR: u64 = 8;

fn get_descriptor_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    limit.min(FULL_DESCRIPTOR_LIMIT)
}

/// Returns `connection_limit`, reduced in proportion if the hard `RLIMIT_NOFILE` is below 8,192, so
/// that such connections take at most a third of the descriptors.
pub fn scale_connection_limit(connection_limit: usize) -> usize {
    (connection_limit as u64 * get_descriptor_limit()).div_ceil(FULL_DESCRIPTOR_LIMIT) as usize
}

/// Returns `connection_limit` for the connections that carry blocks, reduced to a third of the hard
/// `RLIMIT_NOFILE`. The last third remains for peers and files.
pub fn cap_connection_limit(connection_limit: usize) -> usize {
    connection_limit.min(get_descriptor_limit() as usize / 3)
}

/// Returns whether `stream` has a reserved descriptor. The kernel assigns the lowest free number, so
/// all others are then in use, for example by evicted connections whose tasks have not yet run.
pub(crate) fn has_reserved_descriptor(stream: &TcpStream) -> bool {
    (getrlimit(Resource::Nofile).current)
        .is_some_and(|limit| stream.as_raw_fd() as u64 >= limit - limit / RESERVE_DIVISOR)
}
