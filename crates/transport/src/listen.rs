//! The socket on which a node listens.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};

const LISTEN_BACKLOG: u32 = 4096;

/// Listens on `address` in the current tokio runtime. The IPv6 wildcard includes IPv4, and is only
/// IPv4 on a kernel without IPv6.
pub fn create_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => match TcpSocket::new_v6() {
            Err(_) if address.ip().is_unspecified() => {
                return create_listener((Ipv4Addr::UNSPECIFIED, address.port()).into());
            }
            result => {
                let socket = result?;
                SockRef::from(&socket).set_only_v6(false)?;
                socket
            }
        },
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
