//! Who a request from the web counts against.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use axum::http::HeaderMap;
use ipnet::IpNet;

pub fn is_proxy(address: IpAddr, proxies: &[IpNet]) -> bool {
    proxies.iter().any(|proxy| proxy.contains(&address.to_canonical()))
}

/// Each proxy adds the address that it heard from to the end of `X-Forwarded-For`. Whatever comes before the last address
/// that is not a proxy's was written by the caller, and is not believed.
pub fn caller(peer: IpAddr, headers: &HeaderMap, proxies: &[IpNet]) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").iter();
    let mut hops = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b',')).rev();
    let mut caller = peer;
    while is_proxy(caller, proxies)
        && let Some(hop) = hops.next().and_then(address_in)
    {
        caller = hop;
    }
    match caller.to_canonical() {
        // One subscriber has at least this many addresses.
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Some proxies give the port too.
fn address_in(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.parse().map(|socket: SocketAddr| socket.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forwarded_address_is_believed_only_from_a_proxy() {
        for (peer, lines, expected) in [
            ("192.0.2.1", &["192.0.2.9"][..], "192.0.2.1"),
            ("10.0.0.1", &["192.0.2.7, 192.0.2.9"], "192.0.2.9"),
            ("::ffff:10.0.0.1", &["192.0.2.7", "192.0.2.9:4431, 10.0.0.2"], "192.0.2.9"),
            ("10.0.0.1", &["192.0.2.7, unknown"], "10.0.0.1"),
            ("10.0.0.1", &["é, 192.0.2.9"], "192.0.2.9"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("2001:db8:1:2:3:4:5:6", &[], "2001:db8:1:2::"),
        ] {
            let mut headers = HeaderMap::new();
            lines.iter().for_each(|line| _ = headers.append("x-forwarded-for", line.as_bytes().try_into().unwrap()));
            let found = caller(peer.parse().unwrap(), &headers, &["10.0.0.0/24".parse().unwrap()]);
            assert_eq!(found.to_string(), expected, "{lines:?}");
        }
    }
}
