//! A thin link over TCP. The end that lists it dials the other's ordinary port, and begins by stating the link's class.
//! Each end then gives the name in its announcements, so that the other knows them under any address.

use std::io;
use std::time::Duration;

use floodline_replica::{Address, LinkClass};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, copy, split};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::ThinNetworks;
use crate::config::LEAST_BITS_PER_S;
use crate::field::Reporter;
use crate::field::announcer::look_up;

/// The first byte of the connection. An ordinary link begins with the wire version.
pub const GREETING: u8 = 0xe2;
/// A probe and its answer take about 110 bytes, so an idle link costs at most 6 bit/s.
const PROBE_AFTER: Duration = Duration::from_secs(300);
const PROBE_AGAIN: Duration = Duration::from_secs(60);
const PROBES: u32 = 5;
/// The other end has this long to give its name, and the time for so many bytes, which allows for queues and lost packets.
const ANSWER_WITHIN: Duration = Duration::from_secs(40);
const ANSWER_BEHIND_BYTES: u64 = 8 << 10;

pub(super) async fn dial(peer: &str, class: LinkClass, reporter: &Reporter, networks: &ThinNetworks) -> io::Result<()> {
    let addresses = look_up(peer.into()).await?;
    addresses.iter().for_each(|&address| networks.note_listed(address));
    let mut socket = TcpStream::connect(&addresses[..]).await?;
    let usable = class.usable_bits_per_s() as u32;
    socket.write_all(&[&[GREETING][..], &usable.to_be_bytes(), &networks.own_name.0.to_be_bytes()].concat()).await?;
    keep_alive(&socket)?;
    let _open = networks.note_link(socket.peer_addr()?, read_name(&mut socket, class).await?);
    carry(socket, class, true, reporter).await
}

/// A relay on the way may accept a connection, answer its keepalives and carry nothing.
async fn read_name(socket: &mut (impl AsyncRead + Unpin), class: LinkClass) -> io::Result<Address> {
    let crossing = Duration::from_secs(ANSWER_BEHIND_BYTES * 8 / u64::from(class.bits_per_s.max(1)));
    Ok(Address(timeout(ANSWER_WITHIN + crossing, socket.read_u64()).await??))
}

/// Takes a connection whose first byte, which is still unread, is `GREETING`.
pub(in crate::field) async fn accept(
    mut socket: TcpStream,
    reporter: Reporter,
    networks: &ThinNetworks,
) -> io::Result<()> {
    socket.read_u8().await?;
    let class = LinkClass { bits_per_s: socket.read_u32().await?, bytes_per_day: None };
    if class.usable_bits_per_s() < LEAST_BITS_PER_S {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let open = networks.note_link(socket.peer_addr()?, Address(socket.read_u64().await?));
    keep_alive(&socket)?;
    socket.write_u64(networks.own_name.0).await?;
    // The replica bounds the links that have not proved who they are, and this task ends with its link.
    tokio::spawn(async move {
        let _open = open;
        carry(socket, class, false, &reporter).await
    });
    Ok(())
}

fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AGAIN).with_retries(PROBES);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

async fn carry(mut socket: TcpStream, class: LinkClass, is_dialler: bool, reporter: &Reporter) -> io::Result<()> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    SockRef::from(&socket).set_tcp_notsent_lowat(super::QUEUE_BYTES as u32)?;
    let (mut from_replica, mut to_replica) = split(super::hand_over(reporter, class, is_dialler).await);
    let (mut from_peer, mut to_peer) = socket.split();
    tokio::select! {
        ended = copy(&mut from_peer, &mut to_replica) => ended.map(drop),
        ended = copy(&mut from_replica, &mut to_peer) => ended.map(drop),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_dial_that_is_accepted_and_never_answered_is_given_up() {
        let (mut socket, _silent) = tokio::io::duplex(64);
        let class = LinkClass { bits_per_s: 2400, bytes_per_day: None };
        let outcome = timeout(Duration::from_secs(90), read_name(&mut socket, class)).await.expect("it still waits");
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
