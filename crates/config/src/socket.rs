//! The TCP options and statistics that concern lost packets.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
};

/// Linux 6.15 and later have this option.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// Added to the round trip. The kernel's default is 200 ms.
const MIN_RETRANSMISSION_MICROSECONDS: libc::c_int = 10_000;

/// Makes TCP repeat the lost last packet of a message within about 10 ms. A probe exposes such a
/// loss sooner, but not if it is lost too or the congestion window holds it back.
pub fn shorten_retransmission_timeout(socket: &impl AsRawFd) -> io::Result<()> {
    let value = MIN_RETRANSMISSION_MICROSECONDS;
    // SAFETY: the kernel only reads `value`, whose size is passed with it.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MIN_US,
            (&raw const value).cast(),
            size_of_val(&value) as libc::socklen_t,
        )
    };
    (result == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}

/// Returns the number of packets that `socket` has received ahead of a missing one. It is 0 before
/// Linux 5.4, and wraps around.
pub fn count_out_of_order_packets(socket: RawFd) -> io::Result<u32> {
    Ok(read_tcp_information(socket)?.tcpi_rcv_ooopack)
}

/// Returns the number of bytes that the peer of `socket` has acknowledged.
pub fn count_acknowledged_bytes(socket: RawFd) -> io::Result<u64> {
    Ok(read_tcp_information(socket)?.tcpi_bytes_acked)
}

fn read_tcp_information(socket: RawFd) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    let mut information: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut byte_count = size_of_val(&information) as libc::socklen_t;
    // SAFETY: the kernel writes at most `byte_count` bytes to `information`.
    let result = unsafe {
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut information).cast(),
            &mut byte_count,
        )
    };
    (result == 0)
        .then_some(information)
        .ok_or_else(io::Error::last_os_error)
}
