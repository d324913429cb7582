//! Reaching everyone on every network that this device has.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use if_addrs::IfAddr;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use super::announcement::MAX_BYTES;
use super::ports;
use crate::Config;
use crate::joining::{ANSWER, KNOCK};

/// Every IPv6 interface is in this group, and has an address of its own without any DHCP server.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// The interfaces are listed afresh each time, so one that has just come up is used at once.
pub fn everyone(config: &Config) -> BTreeSet<SocketAddr> {
    let (allowed, port) = (&config.interfaces, config.discovery_port);
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    interfaces
        .filter(|interface| allowed.is_empty() || allowed.contains(&interface.name))
        .filter_map(|interface| match &interface.addr {
            IfAddr::V4(v4) if v4.prefixlen < 31 => {
                Some((Ipv4Addr::from_bits(v4.ip.to_bits() | !v4.netmask.to_bits()), port).into())
            }
            IfAddr::V6(v6) if v6.ip.is_unicast_link_local() => {
                Some(SocketAddrV6::new(ALL_NODES, port, 0, interface.index?).into())
            }
            _ => None,
        })
        .collect()
}

/// This fails when a network has just gone, and there is nothing to be done about that.
pub fn send(socket: &UdpSocket, datagram: &[u8], mut to: SocketAddr) {
    if let (IpAddr::V4(ip), Ok(SocketAddr::V6(_))) = (to.ip(), socket.local_addr()) {
        to.set_ip(ip.to_ipv6_mapped().into());
    }
    let sent = socket2::SockRef::from(socket).send_to(datagram, &to.into());
    // Datagrams that are queued at an interface count against their socket, so one interface that has stopped sending
    // fills the socket for all the others.
    if sent.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
        let _ = ports::twin_of(socket).and_then(|twin| twin.send_to(datagram, &to.into()));
    }
}

pub async fn receive(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut datagram = [0; MAX_BYTES];
    loop {
        match socket.recv_from(&mut datagram).await {
            Ok((length, mut from)) => {
                // A socket of both kinds gives IPv4 addresses an IPv6 disguise.
                from.set_ip(from.ip().to_canonical());
                return (datagram[..length].to_vec(), from);
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

/// Looks for shelters that are giving out codes.
pub struct Knocker<'a> {
    socket: UdpSocket,
    config: &'a Config,
}

impl<'a> Knocker<'a> {
    pub fn new(config: &'a Config) -> io::Result<Self> {
        Ok(Self { socket: ports::udp((config.links.ip(), 0).into(), false)?, config })
    }

    /// Returns those that answer within `patience`.
    pub async fn knock(&self, patience: Duration) -> BTreeSet<SocketAddr> {
        everyone(self.config).into_iter().for_each(|to| send(&self.socket, KNOCK, to));
        let mut shelters = BTreeSet::new();
        let listen = async {
            loop {
                let (datagram, from) = receive(&self.socket).await;
                shelters.extend((datagram == ANSWER).then_some(from));
            }
        };
        let _: Result<(), _> = timeout(patience, listen).await;
        shelters
    }
}
