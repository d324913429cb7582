//! Network calls that only Linux and Android have.

use std::ffi::CStr;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsRawFd;

use nix::libc::{self, ifconf, ifreq, in_addr, in_pktinfo, sockaddr};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use socket2::{Domain, Socket, Type};

use crate::interfaces::{Interface, in_family_of, local_ip};

/// Far more IPv4 addresses than a phone has. The kernel leaves out any beyond these.
const MAX_ADDRESSES: usize = 64;

/// Lists the interfaces with the ioctls of netdevice(7), which Android allows to apps although it denies them netlink.
pub fn ipv4_interfaces() -> io::Result<Vec<Interface>> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    // SAFETY: `ifreq` is plain data, for which all zeroes are valid.
    let mut entries: [ifreq; MAX_ADDRESSES] = unsafe { std::mem::zeroed() };
    let mut list = ifconf {
        ifc_len: size_of_val(&entries) as libc::c_int,
        ifc_ifcu: libc::__c_anonymous_ifc_ifcu { ifcu_req: entries.as_mut_ptr() },
    };
    // SAFETY: the kernel writes at most `ifc_len` bytes to `entries`.
    if unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFCONF as _, &raw mut list) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let filled = &entries[..list.ifc_len as usize / size_of::<ifreq>()];
    Ok(filled.iter().filter_map(|entry| describe(&socket, entry)).collect())
}

/// Returns `None` if the interface has gone since it was listed.
fn describe(socket: &Socket, entry: &ifreq) -> Option<Interface> {
    let query = |request: libc::c_ulong| {
        let mut answer = *entry;
        // SAFETY: both requests read the name in one `ifreq`, and write only its union.
        (unsafe { libc::ioctl(socket.as_raw_fd(), request as _, &raw mut answer) } == 0).then_some(answer.ifr_ifru)
    };
    let (index, netmask) = (query(libc::SIOCGIFINDEX)?, query(libc::SIOCGIFNETMASK)?);
    // SAFETY: each union is read as the member that its request filled, and the kernel ends each name with a zero.
    unsafe {
        Some(Interface {
            name: CStr::from_ptr(entry.ifr_name.as_ptr()).to_string_lossy().into_owned(),
            index: index.ifru_ifindex.cast_unsigned(),
            address: ipv4(entry.ifr_ifru.ifru_addr).into(),
            prefix_length: ipv4(netmask.ifru_netmask).to_bits().leading_ones() as u8,
        })
    }
}

fn ipv4(address: sockaddr) -> Ipv4Addr {
    let [_port, _, a, b, c, d, ..] = address.sa_data.map(|byte| byte.to_ne_bytes()[0]);
    Ipv4Addr::new(a, b, c, d)
}

/// Sends to 255.255.255.255 on one interface. Unlike a subnet's broadcast, that reaches hosts whose netmask differs.
pub fn send_limited_broadcast(
    socket: &Socket,
    datagram: &[u8],
    port: u16,
    interface: u32,
    source: Ipv4Addr,
) -> io::Result<()> {
    let local = local_ip(socket)?;
    // Others dial the sender's address, so it must be one that the socket listens on.
    let source = match local.to_canonical() {
        IpAddr::V4(bound) if !bound.is_unspecified() => bound,
        _ => source,
    };
    let route = in_pktinfo {
        ipi_ifindex: interface.cast_signed(),
        ipi_spec_dst: in_addr { s_addr: u32::from_ne_bytes(source.octets()) },
        ipi_addr: in_addr { s_addr: 0 },
    };
    let to = SockaddrStorage::from(in_family_of(local, (Ipv4Addr::BROADCAST, port).into()));
    let (bytes, control) = ([io::IoSlice::new(datagram)], [ControlMessage::Ipv4PacketInfo(&route)]);
    sendmsg(socket.as_raw_fd(), &bytes, &control, MsgFlags::empty(), Some(&to))?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ioctls_list_the_same_ipv4_interfaces_as_netlink() {
        let mut by_netlink = crate::interfaces().unwrap();
        by_netlink.retain(|interface| interface.address.is_ipv4());
        assert!(by_netlink.iter().any(|interface| interface.address.is_loopback() && interface.prefix_length == 8));
        let mut by_ioctl = ipv4_interfaces().unwrap();
        by_ioctl.sort();
        by_netlink.sort();
        assert_eq!(by_ioctl, by_netlink);
    }
}
