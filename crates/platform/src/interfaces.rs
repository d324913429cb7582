//! Listing the network interfaces, and broadcasting on one of them.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};

use if_addrs::IfAddr;
use socket2::Socket;

/// Every IPv6 interface is in this group, and has an address of its own without any DHCP server.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// One address of a network interface.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interface {
    pub name: String,
    pub index: u32,
    pub address: IpAddr,
    pub prefix_length: u8,
}

/// Every address of every interface. Where netlink is denied, as it is to Android's apps, only IPv4 ones are listed.
pub fn interfaces() -> io::Result<Vec<Interface>> {
    let listed = match if_addrs::get_if_addrs() {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        Err(_) => return crate::linux::ipv4_interfaces(),
        listed => listed?,
    };
    let convert = |interface: if_addrs::Interface| {
        let prefix_length = match &interface.addr {
            IfAddr::V4(v4) => v4.prefixlen,
            IfAddr::V6(v6) => v6.prefixlen,
        };
        Some(Interface { index: interface.index?, address: interface.ip(), name: interface.name, prefix_length })
    };
    Ok(listed.into_iter().filter_map(convert).collect())
}

impl Interface {
    /// Point-to-point IPv4 subnets have no broadcasts, and IPv6 ones are sent from the link-local address.
    pub fn can_broadcast(&self) -> bool {
        match self.address {
            IpAddr::V4(_) => self.prefix_length < 31,
            IpAddr::V6(address) => address.is_unicast_link_local(),
        }
    }

    /// Sends a datagram to that port of every host on this interface's network.
    pub fn broadcast(&self, socket: &Socket, datagram: &[u8], port: u16) -> io::Result<()> {
        match self.address {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            IpAddr::V4(source) if !source.is_loopback() => {
                crate::linux::send_limited_broadcast(socket, datagram, port, self.index, source)
            }
            IpAddr::V4(address) => {
                let subnet_broadcast = Ipv4Addr::from_bits(address.to_bits() | self.host_mask());
                send_to(socket, datagram, (subnet_broadcast, port).into())
            }
            IpAddr::V6(_) => send_to(socket, datagram, SocketAddrV6::new(ALL_NODES, port, 0, self.index).into()),
        }
    }

    /// Whether that host is reached by this interface with no router in between.
    pub fn has_in_subnet(&self, host: SocketAddr) -> bool {
        let common_bits = match (self.address, host) {
            (_, SocketAddr::V6(host)) if host.ip().is_unicast_link_local() => return host.scope_id() == self.index,
            (IpAddr::V4(own), SocketAddr::V4(host)) => (own.to_bits() ^ host.ip().to_bits()).leading_zeros(),
            (IpAddr::V6(own), SocketAddr::V6(host)) => (own.to_bits() ^ host.ip().to_bits()).leading_zeros(),
            _ => return false,
        };
        common_bits >= self.prefix_length.into()
    }

    fn host_mask(&self) -> u32 {
        u32::MAX.unbounded_shr(self.prefix_length.into())
    }
}

/// Like `Socket::send_to`, except that a dual-stack socket also takes an IPv4 address.
pub fn send_to(socket: &Socket, datagram: &[u8], to: SocketAddr) -> io::Result<()> {
    socket.send_to(datagram, &in_family_of(local_ip(socket)?, to).into()).map(drop)
}

pub(crate) fn local_ip(socket: &Socket) -> io::Result<IpAddr> {
    Ok(socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidInput)?.ip())
}

pub(crate) fn in_family_of(local: IpAddr, to: SocketAddr) -> SocketAddr {
    match to.ip() {
        IpAddr::V4(ip) if local.is_ipv6() => (ip.to_ipv6_mapped(), to.port()).into(),
        _ => to,
    }
}
