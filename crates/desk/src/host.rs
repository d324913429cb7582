//! What the desk needs from the program that runs it, beyond the device's records.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use floodline_node::{Config, Folder};

use crate::drives::Drives;

pub struct Host {
    pub folder: Folder,
    /// As the device was started with it.
    pub config: Config,
    pub drives: Arc<dyn Drives>,
}

impl Host {
    /// Where other devices' browsers can reach the desk, or else advice for staff. The list is never empty.
    pub(crate) fn public_addresses(&self) -> Result<Vec<SocketAddr>, String> {
        // The setting may leave the choice of a port to the system.
        let bound = self.folder.addresses().and_then(|addresses| addresses.api).unwrap_or(self.config.api);
        addresses_of((self.config.api.ip(), bound.port()).into())
    }
}

/// The same for any socket that listens.
pub(crate) fn addresses_of(bound: SocketAddr) -> Result<Vec<SocketAddr>, String> {
    let interfaces = || Ok(floodline_platform::interfaces()?.iter().map(|interface| interface.address).collect());
    Ok(reachable(bound.ip(), interfaces)?.into_iter().map(|address| (address, bound.port()).into()).collect())
}

fn reachable(
    listening: IpAddr,
    interfaces: impl FnOnce() -> std::io::Result<Vec<IpAddr>>,
) -> Result<Vec<IpAddr>, String> {
    if listening.is_loopback() {
        return Err(say!("poster.closed"));
    }
    if !listening.is_unspecified() {
        return Ok(vec![listening]);
    }
    let mut addresses = interfaces().map_err(|error| say!("poster.unknown_address", why = error))?;
    addresses.retain(|address| match address {
        IpAddr::V4(address) => !address.is_loopback(),
        // Browsers do not open link-local IPv6 addresses.
        IpAddr::V6(address) => listening.is_ipv6() && !address.is_loopback() && !address.is_unicast_link_local(),
    });
    addresses.sort_by_key(|address| !matches!(address, IpAddr::V4(address) if address.is_private()));
    if addresses.is_empty() { Err(say!("poster.no_network")) } else { Ok(addresses) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_that_a_phone_could_open_are_offered() {
        let offered = |listening: &str, interfaces: &[&str]| {
            let interfaces = || Ok(interfaces.iter().map(|address| address.parse().unwrap()).collect());
            reachable(listening.parse().unwrap(), interfaces).map(|all| format!("{all:?}"))
        };
        let all = ["127.0.0.1", "::1", "fe80::1", "fd00::2", "192.168.4.2"];
        assert_eq!(offered("0.0.0.0", &all).unwrap(), "[192.168.4.2]");
        assert_eq!(offered("::", &all).unwrap(), "[192.168.4.2, fd00::2]");
        assert_eq!(offered("fd00::2", &all).unwrap(), "[fd00::2]");
        assert!(offered("127.0.0.1", &all).unwrap_err().contains("0.0.0.0:7350"));
        assert!(offered("0.0.0.0", &all[..4]).unwrap_err().contains("Wi-Fi"));
    }
}
