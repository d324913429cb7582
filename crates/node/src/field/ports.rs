//! Binding the sockets that other devices reach this one by.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use floodline_platform::{allow_quick_restart, share_udp_port};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, UdpSocket};

use crate::{Config, StartError};

pub struct Ports {
    pub address: SocketAddr,
    pub listener: TcpListener,
    /// Has the listener's address, so an announcement's sender is also where to dial.
    pub own: UdpSocket,
    /// Hears broadcasts, as may other devices on the same computer.
    pub shared: Option<UdpSocket>,
}

impl Ports {
    pub fn bind(config: &Config) -> Result<Self, StartError> {
        // A TCP port that the system picks may happen to be taken for UDP.
        let mut tries = if config.links.port() == 0 { 20 } else { 1 };
        let (listener, own) = loop {
            tries -= 1;
            match pair(config.links) {
                Err(_) if tries > 0 => {}
                bound => break bound.map_err(StartError::listening(config.links, "links"))?,
            }
        };
        let address = listener.local_addr().map_err(StartError::listening(config.links, "links"))?;
        let everywhere = (Ipv6Addr::UNSPECIFIED, config.discovery_port).into();
        let shared = config.discovery.then(|| udp(everywhere, true)).transpose();
        Ok(Self {
            address,
            listener,
            own,
            shared: shared.map_err(StartError::listening(everywhere, "discovery_port"))?,
        })
    }
}

fn pair(address: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let socket = bind(address, Type::STREAM, allow_quick_restart)?;
    // A headquarters may be dialled by thousands in one second. The system may allow fewer.
    socket.listen(4096)?;
    let listener = TcpListener::from_std(socket.into())?;
    let own = udp(listener.local_addr()?, false)?;
    Ok((listener, own))
}

pub fn udp(address: SocketAddr, shared: bool) -> io::Result<UdpSocket> {
    let prepare =
        |socket: &Socket| socket.set_broadcast(true).and(if shared { share_udp_port(socket) } else { Ok(()) });
    UdpSocket::from_std(bind(address, Type::DGRAM, prepare)?.into())
}

/// Another socket with the same address, and a send buffer of its own. It must be dropped at once, since it would take
/// the datagrams that arrive for the first.
pub fn twin_of(socket: &UdpSocket) -> io::Result<Socket> {
    twin(socket, socket.local_addr()?)
}

/// The same, on just one of the computer's addresses.
pub fn twin_at(socket: &UdpSocket, address: IpAddr) -> io::Result<Socket> {
    twin(socket, (address, socket.local_addr()?.port()).into())
}

fn twin(socket: &UdpSocket, address: SocketAddr) -> io::Result<Socket> {
    SockRef::from(socket).set_reuse_address(true)?;
    bind(address, Type::DGRAM, |twin| twin.set_broadcast(true).and(twin.set_reuse_address(true)))
}

/// `[::]` takes IPv4 too, and means `0.0.0.0` on a system without IPv6.
fn bind(address: SocketAddr, kind: Type, prepare: impl Fn(&Socket) -> io::Result<()>) -> io::Result<Socket> {
    let socket = match Socket::new(Domain::for_address(address), kind, None) {
        Err(_) if address.ip() == IpAddr::from(Ipv6Addr::UNSPECIFIED) => {
            return bind((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind, prepare);
        }
        socket => socket?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    prepare(&socket)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}
