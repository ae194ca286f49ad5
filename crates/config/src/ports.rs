//! Loopback ports for temporary clusters.

use std::{
    io,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

/// Candidates for the first port, below Linux's ephemeral range.
const BASE_PORTS: Range<u16> = 10_000..30_000;
const MAX_ATTEMPTS: usize = 100;

/// Consecutive loopback TCP ports that were free. It holds the UDP ports of the same numbers, so
/// no other reservation on the machine overlaps it, even while a node is down.
#[derive(Debug)]
pub struct PortReservation {
    /// The first port.
    pub base_port: u16,
    _sockets: Vec<UdpSocket>,
}

impl PortReservation {
    /// Reserves `port_count` ports at a random position.
    pub fn new(port_count: usize) -> io::Result<Self> {
        Self::reserve_within(BASE_PORTS, port_count)
    }

    fn reserve_within(base_ports: Range<u16>, port_count: usize) -> io::Result<Self> {
        let reserve_port = |port| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
            // A node may listen on any address, and the wildcard conflicts with each of them.
            TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).map(|_| socket)
        };
        let mut attempts =
            std::iter::repeat_with(|| rand::random_range(base_ports.clone())).take(MAX_ATTEMPTS);
        let reservation = attempts.find_map(|base_port| {
            let sockets = (base_port..).take(port_count).map(reserve_port);
            Some(Self {
                base_port,
                _sockets: sockets.collect::<Result<_, _>>().ok()?,
            })
        });
        reservation.ok_or_else(|| {
            io::Error::other(format!(
                "found no {port_count} consecutive free ports in {base_ports:?}"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_with_a_listener_on_another_loopback_address_is_not_reserved() {
        let listener = TcpListener::bind("127.0.0.2:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        PortReservation::reserve_within(port..port + 1, 1).unwrap_err();
    }
}
