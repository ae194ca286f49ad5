//! The TCP options and statistics that concern lost packets.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
    time::Duration,
};

use rustix::time::{ClockId, clock_getres};

/// Linux 6.15 and later have this option.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// Added to the round trip. The kernel's default is 200 ms.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(10);

/// Makes TCP repeat the lost last packet of a message within about 10 ms. A probe exposes such a
/// loss sooner, but not if it is lost too or the congestion window holds it back. A kernel
/// without the option keeps its default.
pub fn shorten_retransmission_timeout(socket: &impl AsRawFd) -> io::Result<()> {
    match set_min_retransmission_timeout(socket, compute_min_timeout(get_kernel_tick())) {
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => Ok(()),
        result => result,
    }
}

/// Returns the length of a jiffy, which is the resolution of the coarse clock.
fn get_kernel_tick() -> Duration {
    Duration::try_from(clock_getres(ClockId::MonotonicCoarse)).expect("a resolution is positive")
}

/// The kernel refuses less than two ticks, which are 20 ms with `CONFIG_HZ=100`.
fn compute_min_timeout(tick: Duration) -> Duration {
    MIN_RETRANSMISSION_TIMEOUT.max(2 * tick)
}

fn set_min_retransmission_timeout(socket: &impl AsRawFd, timeout: Duration) -> io::Result<()> {
    let value = timeout.as_micros() as libc::c_int;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimum_retransmission_timeout_is_one_that_the_kernel_accepts() {
        let milliseconds = [1, 4, 10]
            .map(Duration::from_millis)
            .map(compute_min_timeout);
        assert_eq!(milliseconds, [10, 10, 20].map(Duration::from_millis));
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        shorten_retransmission_timeout(&socket).unwrap();
        let get_error = |timeout| {
            let result = set_min_retransmission_timeout(&socket, timeout);
            result.err().and_then(|error| error.raw_os_error())
        };
        let errors = [1, 2].map(|tick_count| get_error(get_kernel_tick() * tick_count));
        assert!(
            errors == [Some(libc::EINVAL), None] || errors == [Some(libc::ENOPROTOOPT); 2],
            "{errors:?}"
        );
    }
}
