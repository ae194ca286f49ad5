//! Loopback ports for temporary clusters.

use std::{
    fs, io,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

/// Candidates for the first port, below Linux's default ephemeral range.
const BASE_PORTS: Range<u16> = 10_000..30_000;
const MAX_ATTEMPTS: usize = 100;

/// Returns the part of [`BASE_PORTS`] whose reservations end below `ephemeral_ports`, a text such as
/// `32768 60999`, because any connection can take a port of that range. Returns all if none does.
fn select_base_ports(ephemeral_ports: &str, port_count: usize) -> Range<u16> {
    let first_port = ephemeral_ports.split_whitespace().next();
    let end = first_port.and_then(|it| it.parse::<usize>().ok()?.checked_sub(port_count));
    match end.and_then(|it| u16::try_from(it).ok()) {
        Some(end) if BASE_PORTS.start < end => BASE_PORTS.start..end.min(BASE_PORTS.end),
        _ => BASE_PORTS,
    }
}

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
        let ephemeral_ports = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
        let base_ports = select_base_ports(&ephemeral_ports.unwrap_or_default(), port_count);
        Self::reserve_within(base_ports, port_count)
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
    fn reservations_end_below_the_ephemeral_ports_if_possible() {
        assert_eq!(select_base_ports("16384\t32767\n", 40), 10_000..16_344);
        for ephemeral_ports in ["32768\t60999\n", "1024\t65535\n", ""] {
            assert_eq!(select_base_ports(ephemeral_ports, 40), BASE_PORTS);
        }
    }

    #[test]
    fn port_with_a_listener_on_another_loopback_address_is_not_reserved() {
        let listener = TcpListener::bind("127.0.0.2:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        PortReservation::reserve_within(port..port + 1, 1).unwrap_err();
    }
}
