//! A thin link over TCP. The end that lists it dials the other's ordinary port, and begins by stating the link's class.
//! Each end then gives the name in its announcements, so that the other knows them under any address.

use std::io;
use std::time::Duration;

use floodline_replica::{Address, LinkClass};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::ThinNetworks;
use super::meter::Meter;
use crate::config::LEAST_BITS_PER_S;
use crate::field::announcer::look_up;
use crate::field::{Reporter, patience};

/// The first byte of the connection. An ordinary link begins with the wire version.
pub const GREETING: u8 = 0xe2;
/// A probe and its answer take about 110 bytes, so an idle link costs at most 6 bit/s.
const PROBE_AFTER: Duration = Duration::from_secs(300);
const PROBE_AGAIN: Duration = Duration::from_secs(60);
const PROBES: u32 = 5;
/// The headers of a packet and of its acknowledgement, by IPv6 with timestamps.
const PACKET_BYTES: usize = 2 * 72;
/// Opening a connection, exchanging names, and closing it.
const CONNECTION_BYTES: usize = 5 * PACKET_BYTES;
/// The other end has this long to give its name, and the time for so many bytes, which allows for queues and lost packets.
const ANSWER_WITHIN: Duration = Duration::from_secs(40);
const ANSWER_BEHIND_BYTES: u64 = 8 << 10;

pub(super) async fn dial(
    peer: &str,
    meter: &Meter,
    reporter: &Reporter,
    networks: &ThinNetworks,
    note_up: impl Fn(),
) -> io::Result<()> {
    let addresses = look_up(peer.into()).await?;
    addresses.iter().for_each(|&address| networks.note_listed(address));
    meter.count(PACKET_BYTES);
    let mut socket = timeout(ANSWER_WITHIN, TcpStream::connect(&addresses[..])).await??;
    meter.count(CONNECTION_BYTES);
    let class = meter.class();
    let (rate, budget) = (class.bits_per_s.to_be_bytes(), class.bytes_per_day.unwrap_or(0).to_be_bytes());
    socket.write_all(&[&[GREETING][..], &rate, &budget, &networks.own_name.0.to_be_bytes()].concat()).await?;
    keep_alive(&socket)?;
    let _open = networks.note_link(socket.peer_addr()?, read_name(&mut socket, class).await?);
    note_up();
    carry(socket, class, meter, true, reporter).await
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
    let (bits_per_s, budget) = (socket.read_u32().await?, socket.read_u64().await?);
    let meter = Meter::new(LinkClass { bits_per_s, bytes_per_day: (budget > 0).then_some(budget) });
    // The replica remembers what a link with a budget owes, and must not do that for a stranger.
    let class = LinkClass { bits_per_s: meter.class().usable_bits_per_s() as u32, bytes_per_day: None };
    if class.usable_bits_per_s() < LEAST_BITS_PER_S {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let open = networks.note_link(socket.peer_addr()?, Address(socket.read_u64().await?));
    keep_alive(&socket)?;
    socket.write_u64(networks.own_name.0).await?;
    // The replica bounds the links that have not proved who they are, and this task ends with its link.
    tokio::spawn(async move {
        let _open = open;
        carry(socket, class, &meter, false, &reporter).await
    });
    Ok(())
}

fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AGAIN).with_retries(PROBES);
    // No probe is sent while bytes are unacknowledged, as they stay once a router has forgotten the connection.
    patience::set_limit(socket, Some(PROBE_AFTER + PROBE_AGAIN * (PROBES - 1)))?;
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

async fn carry(
    mut socket: TcpStream,
    class: LinkClass,
    meter: &Meter,
    is_dialler: bool,
    reporter: &Reporter,
) -> io::Result<()> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    SockRef::from(&socket).set_tcp_notsent_lowat(super::QUEUE_BYTES as u32)?;
    let (mut from_replica, mut to_replica) = split(super::hand_over(reporter, class, is_dialler).await);
    let (mut from_peer, mut to_peer) = socket.split();
    tokio::select! {
        ended = receive(&mut from_peer, &mut to_replica, meter) => ended,
        ended = send(&mut from_replica, &mut to_peer, meter) => ended,
    }
}

/// Each read is taken to be one packet, since the other end writes no more than this at a time.
async fn receive(
    peer: &mut (impl AsyncRead + Unpin),
    replica: &mut (impl AsyncWrite + Unpin),
    meter: &Meter,
) -> io::Result<()> {
    let mut bytes = [0; super::QUEUE_BYTES];
    loop {
        let Ok(length) = timeout(PROBE_AFTER, peer.read(&mut bytes)).await else {
            // Both ends may have sent a probe.
            meter.count(2 * PACKET_BYTES);
            continue;
        };
        let length @ 1.. = length? else { return Ok(()) };
        meter.count(length + PACKET_BYTES);
        replica.write_all(&bytes[..length]).await?;
    }
}

async fn send(
    replica: &mut (impl AsyncRead + Unpin),
    peer: &mut (impl AsyncWrite + Unpin),
    meter: &Meter,
) -> io::Result<()> {
    let mut bytes = [0; super::QUEUE_BYTES];
    loop {
        meter.next_turn().await;
        let length @ 1.. = replica.read(&mut bytes).await? else { return Ok(()) };
        peer.write_all(&bytes[..length]).await?;
        meter.count(length + PACKET_BYTES);
        meter.end_turn();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_headers_of_both_directions_count_against_the_budget() {
        const BUDGET: usize = 500_000;
        let meter = Meter::new(LinkClass { bits_per_s: 2400, bytes_per_day: Some(BUDGET as u64) });
        let (mut sent, mut received) = (Vec::new(), Vec::new());
        receive(&mut &[0; 100_000][..], &mut received, &meter).await.unwrap();
        let day = Duration::from_secs(24 * 60 * 60);
        timeout(day, send(&mut tokio::io::repeat(0), &mut sent, &meter)).await.unwrap_err();
        let payload = sent.len() + received.len();
        let billed = payload + payload / super::super::QUEUE_BYTES * PACKET_BYTES;
        assert!(billed.abs_diff(BUDGET) < BUDGET / 100, "{billed} bytes crossed in a day");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn unacknowledged_bytes_end_a_link_within_ten_minutes() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        keep_alive(&socket).unwrap();
        assert!(SockRef::from(&socket).tcp_user_timeout().unwrap().is_some_and(|limit| limit.as_secs() <= 600));
    }

    #[tokio::test(start_paused = true)]
    async fn a_dial_that_is_accepted_and_never_answered_is_given_up() {
        let (mut socket, _silent) = tokio::io::duplex(64);
        let class = LinkClass { bits_per_s: 2400, bytes_per_day: None };
        let outcome = timeout(Duration::from_secs(90), read_name(&mut socket, class)).await.expect("it still waits");
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
