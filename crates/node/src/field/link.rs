//! One connection, which is over TCP unless the link is thin.
//! The replica encrypts, so these are plain bytes.
//!
//! The replica chooses what to send at the moment that it is asked, most urgent first. That choice is worth little
//! if seconds' worth of bytes are already queued, so it is asked only when the socket has nearly run dry.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{Notify, broadcast, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::lookahead::{CHUNK, Lookahead};
use super::{Reachability, Reporter, Serial, pace, patience};

const CONNECT_WITHIN: Duration = Duration::from_secs(4);
/// The head start that each of a device's routes has over the next.
const NEXT_ROUTE_AFTER: Duration = Duration::from_millis(250);
/// With its headers, a segment of this size fits the smallest packet that IPv6 and the usual tunnels must carry.
#[cfg(unix)]
const SMALL_SEGMENT_BYTES: u32 = 1200;

pub enum End {
    Accepted(TcpStream),
    /// It uses small packets if a link to that address has lately broken.
    Dial(Vec<SocketAddr>, Reachability),
    /// A dial to an entry of `peers`, over a path that may carry small packets and lose large ones.
    Listed(Vec<SocketAddr>, Reachability),
    Thin(DuplexStream),
}

pub enum Report {
    Received(Vec<u8>),
    /// The socket wants another chunk, of up to this length.
    Room(usize),
    Closed,
}

/// The replica's thread's side. Dropping it closes the connection.
pub struct Link {
    /// The length of the chunk that the socket is waiting for, or zero.
    pub room: usize,
    pub has_bytes: bool,
    chunks: mpsc::Sender<Vec<u8>>,
    task: AbortHandle,
}

impl Link {
    pub(super) fn spawn(end: End, serial: Serial, reporter: Reporter, silenced: broadcast::Receiver<IpAddr>) -> Self {
        let (chunks, to_send) = mpsc::channel(1);
        let task = tokio::spawn(async move {
            if let Err(error) = carry(end, to_send, silenced, serial, &reporter).await {
                tracing::debug!(%error, "a link has ended");
            }
            reporter.report(super::Report::Link(serial, Report::Closed)).await;
        });
        Self { room: CHUNK, has_bytes: true, chunks, task: task.abort_handle() }
    }

    pub fn send(&mut self, chunk: Vec<u8>) {
        if !chunk.is_empty() {
            self.room = 0;
            // The one place in the queue is free, or else the link has ended and is about to say so.
            let _ = self.chunks.try_send(chunk);
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn carry(
    end: End,
    chunks: mpsc::Receiver<Vec<u8>>,
    silenced: broadcast::Receiver<IpAddr>,
    serial: Serial,
    reporter: &Reporter,
) -> io::Result<()> {
    let (written, spoken, arrived) = (Notify::new(), Notify::new(), Notify::new());
    let (stream, dialled) = match end {
        End::Accepted(stream) => (stream, None),
        End::Dial(routes, reachability) => {
            let is_narrow = reachability.may_be_narrow(&routes, Instant::now());
            (timeout(CONNECT_WITHIN, connect(routes.clone(), is_narrow)).await??, Some((routes, reachability)))
        }
        End::Listed(routes, reachability) => {
            (timeout(CONNECT_WITHIN, connect(routes.clone(), true)).await??, Some((routes, reachability)))
        }
        End::Thin(stream) => return carry_thin(stream, chunks, serial, reporter).await,
    };
    let (opened, route) = (Instant::now(), stream.peer_addr()?);
    stream.set_nodelay(true)?;
    limit_unsent(&stream, CHUNK)?;
    let outcome = tokio::select! {
        ended = read(&stream, &spoken, &arrived, serial, reporter) => ended,
        ended = write(&stream, chunks, [&written, &spoken], serial, reporter) => ended,
        Err(error) = patience::watch(&stream, &written, &arrived, silenced) => Err(error),
        never = pace::keep_sending(&stream) => match never {},
    };
    if let Some(((routes, reachability), error)) = dialled.zip(outcome.as_ref().err()) {
        // If the other end's packets are the ones that are lost, it gives up first, and this end's link is reset.
        reachability.note_break(route, Instant::now());
        if error.kind() == io::ErrorKind::TimedOut {
            reachability.note_stall(&routes, opened, Instant::now());
        }
    }
    outcome
}

/// The kernel sizes the buffer for the bytes in flight. A fixed one would cap the rate at its size in each round trip.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn limit_unsent(stream: &TcpStream, chunk: usize) -> io::Result<()> {
    SockRef::from(stream).set_tcp_notsent_lowat(chunk as u32)
}

/// Here one buffer also holds the bytes in flight, so it has room for a round trip of about a third of a second.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn limit_unsent(stream: &TcpStream, chunk: usize) -> io::Result<()> {
    SockRef::from(stream).set_send_buffer_size(6 * chunk)
}

/// The task at the stream's other end has the socket or the serial device, and its timeouts.
async fn carry_thin(
    stream: DuplexStream,
    mut chunks: mpsc::Receiver<Vec<u8>>,
    serial: Serial,
    reporter: &Reporter,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let read = async {
        let mut bytes = Vec::with_capacity(CHUNK);
        while reader.read_buf(&mut bytes).await? > 0 {
            reporter.report(super::Report::Link(serial, Report::Received(bytes.clone()))).await;
            bytes.clear();
        }
        Ok(())
    };
    let write = async {
        while let Some(chunk) = chunks.recv().await {
            writer.write_all(&chunk).await?;
            reporter.report(super::Report::Link(serial, Report::Room(CHUNK))).await;
        }
        Ok(())
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}

/// A tunnel on the way to a far peer, or a camp's mesh, may drop large packets and say nothing. Both ends keep to the size that is set here.
async fn connect_to(route: SocketAddr, is_narrow: bool) -> io::Result<TcpStream> {
    let socket = if route.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    #[cfg(unix)]
    if is_narrow && !route.ip().to_canonical().is_loopback() {
        SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
    }
    #[cfg(not(unix))]
    let _ = is_narrow;
    socket.connect(route).await
}

async fn connect(routes: Vec<SocketAddr>, is_narrow: bool) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    for (place, route) in (0..).zip(routes) {
        attempts.spawn(async move {
            sleep(NEXT_ROUTE_AFTER * place).await;
            connect_to(route, is_narrow).await
        });
    }
    let mut outcome = Err(io::ErrorKind::NotFound.into());
    while outcome.is_err()
        && let Some(attempt) = attempts.join_next().await
    {
        outcome = attempt?;
    }
    outcome
}

async fn read(
    stream: &TcpStream,
    spoken: &Notify,
    arrived: &Notify,
    serial: Serial,
    reporter: &Reporter,
) -> io::Result<()> {
    let mut reading = pace::Reading::begin();
    loop {
        // The buffer is made only when there are bytes for it, so that hundreds of idle links cost nothing.
        stream.readable().await?;
        let mut bytes = Vec::with_capacity(CHUNK);
        match stream.try_read_buf(&mut bytes) {
            Ok(0) => return Ok(()),
            Ok(length) => {
                arrived.notify_one();
                bytes.shrink_to_fit();
                reporter.report(super::Report::Link(serial, Report::Received(bytes))).await;
                reading.count(length);
                if length < CHUNK {
                    reading.pause(spoken).await;
                }
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

async fn write(
    stream: &TcpStream,
    mut chunks: mpsc::Receiver<Vec<u8>>,
    to_tell: [&Notify; 2],
    serial: Serial,
    reporter: &Reporter,
) -> io::Result<()> {
    let (mut lookahead, mut room) = (Lookahead::begin(), CHUNK);
    while let Some(chunk) = chunks.recv().await {
        to_tell.into_iter().for_each(Notify::notify_one);
        let mut rest = chunk.as_slice();
        while !rest.is_empty() {
            stream.writable().await?;
            match stream.try_write(rest) {
                Ok(length) => rest = &rest[length..],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        if std::mem::replace(&mut room, lookahead.next_chunk(chunk.len())) != room {
            limit_unsent(stream, room)?;
        }
        reporter.report(super::Report::Link(serial, Report::Room(room))).await;
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::{BorrowedFd, RawFd};

    use tokio::net::TcpListener;

    use super::*;
    use crate::Bell;

    /// How long this process's socket with that local address would trust a silent peer, once that has been set.
    fn timeout_of(local: SocketAddr) -> Option<Duration> {
        let names = std::fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| name.to_str()?.parse::<RawFd>().ok()).find_map(|number| {
            // SAFETY: it is only asked about, and a descriptor that has been closed meanwhile gives an error.
            let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
            let socket = SockRef::from(&descriptor);
            socket.local_addr().ok()?.as_socket().filter(|address| *address == local)?;
            socket.tcp_user_timeout().ok()?
        })
    }

    /// Makes a socket lose every packet that is longer than a bare acknowledgement. Its own bytes go on flowing.
    fn lose_data(stream: &TcpStream) {
        let (load_length, jump_if_greater, keep_bytes) = (0x80, 0x25, 0x06);
        let program = [(load_length, 0, 0), (jump_if_greater, 1, 100), (keep_bytes, 0, u32::MAX), (keep_bytes, 0, 0)];
        let program = program.map(|(code, skip, operand)| socket2::SockFilter::new(code, skip, 0, operand));
        SockRef::from(stream).attach_filter(&program).unwrap();
    }

    /// On a slow uplink, a phone's acknowledgements wait behind its own upload. Here they never come at all.
    #[tokio::test]
    async fn a_link_with_unacknowledged_bytes_is_kept_for_as_long_as_bytes_arrive_on_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let phone = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (end, silenced) = (End::Accepted(listener.accept().await.unwrap().0), broadcast::Sender::new(1));
        let (reports, mut reported) = mpsc::channel(1);
        let mut link = Link::spawn(
            end,
            Serial(1),
            Reporter { reports, bell: Bell::default(), stopwatch: Default::default() },
            silenced.subscribe(),
        );
        lose_data(&phone);
        link.send(vec![0; 500]);

        let upload = async {
            for _ in 0..250 {
                phone.writable().await.unwrap();
                phone.try_write(&[0; 10]).expect("a working link is given up");
                sleep(Duration::from_millis(100)).await;
            }
        };
        let closed =
            async { while !matches!(reported.recv().await, Some(crate::field::Report::Link(_, Report::Closed))) {} };
        tokio::pin!(closed);
        tokio::select! {
            () = upload => {}
            () = &mut closed => panic!("a working link is given up"),
        }
        timeout(Duration::from_secs(90), closed).await.expect("a dead link is kept");
    }

    #[tokio::test]
    async fn the_end_that_dialled_gives_up_on_a_dead_link_within_a_minute() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (reports, _reported) = mpsc::channel(1);
        let (end, silenced) =
            (End::Dial(vec![listener.local_addr().unwrap()], Reachability::default()), broadcast::Sender::new(1));
        let _link = Link::spawn(
            end,
            Serial(1),
            Reporter { reports, bell: Bell::default(), stopwatch: Default::default() },
            silenced.subscribe(),
        );
        let (_accepted, dialler) = listener.accept().await.unwrap();
        let set = async {
            loop {
                match timeout_of(dialler) {
                    Some(timeout) => return timeout,
                    None => sleep(Duration::from_millis(5)).await,
                }
            }
        };
        assert!(timeout(Duration::from_secs(90), set).await.unwrap() < Duration::from_secs(60));
    }
}
