//! Which of this computer's addresses to answer a fixed peer from.
//!
//! The system picks one by its routes. If the peer lists another, its NAT drops the answer, or it does not know whose the
//! answer is. So a peer that gets no answer says which address it is asking.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};

use tokio::net::UdpSocket;

use super::{broadcast, ports, thin};

/// A peer that has been forgotten misses one answer, and then says again which address it asks.
const MAX_PEERS: usize = 1024;

/// The peers for which the system would pick the wrong address, oldest first.
#[derive(Default)]
pub struct ReturnAddresses(VecDeque<(SocketAddr, IpAddr)>);

impl ReturnAddresses {
    pub fn note(&mut self, peer: SocketAddr, asked: IpAddr) {
        self.0.retain(|&(other, _)| other != peer);
        self.0.extend((thin::source_for(peer) != Some(asked)).then_some((peer, asked)));
        if self.0.len() > MAX_PEERS {
            self.0.pop_front();
        }
    }

    pub fn send(&self, socket: &UdpSocket, datagram: &[u8], to: SocketAddr) -> io::Result<()> {
        // An address that cannot be bound is that of a router which forwards the port, and translates the answer.
        let asked = self.0.iter().find(|&&(peer, _)| peer == to);
        match asked.and_then(|&(_, asked)| ports::twin_at(socket, asked).ok()) {
            Some(twin) => floodline_platform::send_to(&twin, datagram, to),
            None => broadcast::send(socket, datagram, to),
        }
    }
}
