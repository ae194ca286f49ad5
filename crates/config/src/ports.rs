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
        let reserve_port = |port| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(|_| socket)
        };
        let mut attempts =
            std::iter::repeat_with(|| rand::random_range(BASE_PORTS)).take(MAX_ATTEMPTS);
        let reservation = attempts.find_map(|base_port| {
            let sockets = (base_port..).take(port_count).map(reserve_port);
            Some(Self {
                base_port,
                _sockets: sockets.collect::<Result<_, _>>().ok()?,
            })
        });
        reservation.ok_or_else(|| {
            io::Error::other(format!(
                "found no {port_count} consecutive free ports in {BASE_PORTS:?}"
            ))
        })
    }
}
