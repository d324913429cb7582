//! Reaching everyone on every network that this device has.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use if_addrs::IfAddr;
use socket2::{SockRef, Socket};
use tokio::net::UdpSocket;
use tokio::time::timeout;

use super::announcement::MAX_BYTES;
use super::ports;
use crate::Config;
use crate::joining::{ANSWER, KNOCK};

/// Every IPv6 interface is in this group, and has an address of its own without any DHCP server.
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// Where a datagram is sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Address(SocketAddr),
    /// 255.255.255.255 on one interface. Unlike a subnet's own broadcast address, it reaches hosts whose netmask differs.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    LimitedBroadcast {
        port: u16,
        interface: u32,
        source: Ipv4Addr,
    },
}

/// The interfaces are listed afresh each time, so one that has just come up is used at once. None `allowed` means all.
pub fn everyone(allowed: &[String], port: u16) -> BTreeSet<Target> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    interfaces
        .filter(|interface| allowed.is_empty() || allowed.contains(&interface.name))
        .filter_map(|interface| match &interface.addr {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            IfAddr::V4(v4) if v4.prefixlen < 31 && !v4.is_loopback() => {
                Some(Target::LimitedBroadcast { port, interface: interface.index?, source: v4.ip })
            }
            IfAddr::V4(v4) if v4.prefixlen < 31 => {
                Some(Target::Address((Ipv4Addr::from_bits(v4.ip.to_bits() | !v4.netmask.to_bits()), port).into()))
            }
            IfAddr::V6(v6) if v6.ip.is_unicast_link_local() => {
                Some(Target::Address(SocketAddrV6::new(ALL_NODES, port, 0, interface.index?).into()))
            }
            _ => None,
        })
        .collect()
}

pub fn send_to_everyone(socket: &UdpSocket, datagram: &[u8], config: &Config) {
    for target in everyone(&config.interfaces, config.discovery_port) {
        // This fails when a network has just gone, and there is nothing to be done about that.
        let _ = send_to_target(socket, datagram, target);
    }
}

pub fn send(socket: &UdpSocket, datagram: &[u8], to: SocketAddr) -> io::Result<()> {
    send_to_target(socket, datagram, Target::Address(to))
}

fn send_to_target(socket: &UdpSocket, datagram: &[u8], target: Target) -> io::Result<()> {
    let local = socket.local_addr()?;
    match send_now(&SockRef::from(socket), local, datagram, target) {
        // Datagrams that are queued at an interface count against their socket, so one interface that has stopped
        // sending fills the socket for all the others.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            send_now(&ports::twin_of(socket)?, local, datagram, target)
        }
        outcome => outcome,
    }
}

fn send_now(socket: &Socket, local: SocketAddr, datagram: &[u8], target: Target) -> io::Result<()> {
    let in_sockets_family = |to: SocketAddr| match to.ip() {
        IpAddr::V4(ip) if local.is_ipv6() => (ip.to_ipv6_mapped(), to.port()).into(),
        _ => to,
    };
    match target {
        Target::Address(to) => socket.send_to(datagram, &in_sockets_family(to).into()).map(drop),
        #[cfg(any(target_os = "linux", target_os = "android"))]
        Target::LimitedBroadcast { port, interface, source } => {
            use std::os::fd::AsRawFd;

            use nix::libc::{in_addr, in_pktinfo};
            use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

            // Others dial the sender's address, so it must be one that this device listens on.
            let source = match local.ip().to_canonical() {
                IpAddr::V4(bound) if !bound.is_unspecified() => bound,
                _ => source,
            };
            let route = in_pktinfo {
                ipi_ifindex: interface.cast_signed(),
                ipi_spec_dst: in_addr { s_addr: u32::from_ne_bytes(source.octets()) },
                ipi_addr: in_addr { s_addr: 0 },
            };
            let to = SockaddrStorage::from(in_sockets_family((Ipv4Addr::BROADCAST, port).into()));
            let (bytes, control) = ([io::IoSlice::new(datagram)], [ControlMessage::Ipv4PacketInfo(&route)]);
            sendmsg(socket.as_raw_fd(), &bytes, &control, MsgFlags::empty(), Some(&to))?;
            Ok(())
        }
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
        send_to_everyone(&self.socket, KNOCK, self.config);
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
