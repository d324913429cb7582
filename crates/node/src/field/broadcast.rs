//! Reaching everyone on every network that this device has.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use floodline_api::{FailedLink, LinkFailure};
use floodline_platform::Interface;
use socket2::{SockRef, Socket};
use tokio::net::UdpSocket;
use tokio::time::timeout;

use super::announcement::MAX_BYTES;
use super::ports;
use crate::Config;
use crate::joining::{ANSWER, KNOCK};

/// The interfaces are listed afresh each time, so one that has just come up is used at once. None `allowed` means all.
fn networks(allowed: &[String]) -> io::Result<Vec<Interface>> {
    let mut interfaces = floodline_platform::interfaces()?;
    interfaces.retain(|it| it.can_broadcast() && (allowed.is_empty() || allowed.contains(&it.name)));
    Ok(interfaces)
}

/// Fails unless the datagram was sent on some network. Loopback counts as one only if the settings name it.
/// `is_spared` is given each network, with all the others, and says whether to leave it out on purpose.
pub fn send_to_everyone(
    socket: &UdpSocket,
    datagram: &[u8],
    config: &Config,
    is_spared: impl Fn(&Interface, &[Interface]) -> bool,
) -> Result<(), FailedLink> {
    let refused = |interface: Option<&Interface>, error: io::Error| FailedLink {
        peer: interface.map(|interface| interface.name.clone()),
        cause: LinkFailure::NoBroadcast,
        detail: Some(error.to_string()),
    };
    let are_named = !config.interfaces.is_empty();
    let mut outcome = Err(match are_named {
        true => FailedLink { peer: Some(config.interfaces.join(", ")), cause: LinkFailure::NoInterface, detail: None },
        false => FailedLink { peer: None, cause: LinkFailure::NoNetwork, detail: None },
    });
    let networks = networks(&config.interfaces).map_err(|error| refused(None, error))?;
    for network in &networks {
        let sent = match is_spared(network, &networks) {
            true => Ok(()),
            false => without_blocking(socket, |socket| network.broadcast(socket, datagram, config.discovery_port)),
        };
        if are_named || !network.address.is_loopback() {
            outcome = outcome.or(sent.map_err(|error| refused(Some(network), error)));
        }
    }
    outcome
}

pub fn send(socket: &UdpSocket, datagram: &[u8], to: SocketAddr) -> io::Result<()> {
    without_blocking(socket, |socket| floodline_platform::send_to(socket, datagram, to))
}

fn without_blocking(socket: &UdpSocket, send: impl Fn(&Socket) -> io::Result<()>) -> io::Result<()> {
    match send(&SockRef::from(socket)) {
        // Datagrams that are queued at an interface count against their socket, so one interface that has stopped
        // sending fills the socket for all the others.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => send(&ports::twin_of(socket)?),
        outcome => outcome,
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
        // If this fails, no shelter answers, and the caller says so.
        let _ = send_to_everyone(&self.socket, KNOCK, self.config, |_, _| false);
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
