//! The connections between hosts. `Message` is all that crosses them.

use std::collections::HashMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use floodline_api::RecordId;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Share;
use super::guest::Word;
use crate::engine::labels::Labels;
use crate::{LabError, Progress, Time};

const ALL_STARTED_WITHIN: Duration = Duration::from_secs(300);
/// How often a waiting thread looks whether the run has been stopped.
const POLL: Duration = Duration::from_millis(100);
const MAX_FRAME_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
struct Hello {
    number: usize,
    fingerprint: [u8; 32],
}

#[derive(Serialize, Deserialize)]
enum Message {
    /// Between a guest's host and its conductor.
    Radio(Stay, Word),
    /// The sender has stopped its clocks, and would go on to this time.
    Clock(Time),
    /// The id that one of the scenario's records was given, which a person in another camp may need.
    Named(String, Option<RecordId>),
}

/// A guest, and when its spell starts.
pub type Stay = (usize, i64);

struct Mailbox(Sender<Word>, Option<Receiver<Word>>);

impl Default for Mailbox {
    fn default() -> Self {
        let (sender, receiver) = channel();
        Self(sender, Some(receiver))
    }
}

struct Peer {
    address: String,
    stream: Mutex<TcpStream>,
    /// Closed when the connection is.
    clocks: Mutex<Receiver<Time>>,
}

pub struct Mesh {
    peers: HashMap<usize, Peer>,
    mailboxes: Mutex<HashMap<Stay, Mailbox>>,
    named: Mutex<Vec<(String, Option<RecordId>)>>,
    /// The first host whose connection ended.
    gone: Mutex<Option<usize>>,
    progress: Arc<Progress>,
}

fn write(stream: &mut TcpStream, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    stream.write_all(&frame)
}

fn read<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut frame = vec![0; (u32::from_le_bytes(length) as usize).min(MAX_FRAME_BYTES)];
    stream.read_exact(&mut frame)?;
    postcard::from_bytes(&frame).map_err(io::Error::other)
}

fn listen(address: &str) -> io::Result<TcpListener> {
    let own = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let any = SocketAddr::from((Ipv4Addr::UNSPECIFIED, own.port()));
    let listener = TcpListener::bind(if own.ip().is_loopback() || own.is_ipv6() { own } else { any })?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn greet(stream: &mut TcpStream, ours: &Hello) -> io::Result<Hello> {
    stream.set_nonblocking(false)?;
    stream.set_nodelay(true)?;
    // A host that loses power says nothing, and the others must not wait for it for ever.
    let probes = socket2::TcpKeepalive::new().with_time(Duration::from_secs(20)).with_interval(Duration::from_secs(5));
    socket2::SockRef::from(&*stream).set_tcp_keepalive(&probes)?;
    stream.set_read_timeout(Some(ALL_STARTED_WITHIN))?;
    write(stream, ours)?;
    let theirs = read(stream)?;
    stream.set_read_timeout(None)?;
    Ok(theirs)
}

/// Each host calls those before it, and is then called by those after it.
fn connect(share: &Share, hello: &Hello, progress: &Progress) -> Result<HashMap<usize, TcpStream>, LabError> {
    let Share { number, hosts } = share;
    let own = hosts.get(*number).ok_or_else(|| LabError::Setup("shares count from 0, one for each host".into()))?;
    let listener = listen(own).map_err(|error| LabError::Setup(format!("cannot listen on {own}: {error}")))?;
    let (began, mut streams) = (Instant::now(), HashMap::new());
    while let Some(awaited) = (0..hosts.len()).find(|host| host != number && !streams.contains_key(host)) {
        let stream =
            if awaited < *number { TcpStream::connect(&hosts[awaited]) } else { listener.accept().map(|it| it.0) };
        match stream.and_then(|mut stream| Ok((greet(&mut stream, hello)?, stream))) {
            Ok((theirs, stream)) if theirs.fingerprint == hello.fingerprint => {
                _ = streams.insert(theirs.number, stream)
            }
            Ok((Hello { number, .. }, _)) => {
                return Err(LabError::Setup(format!("share {number} was given another scenario, or other options")));
            }
            Err(_) if progress.is_interrupted() => return Err(LabError::Interrupted),
            Err(error) if began.elapsed() > ALL_STARTED_WITHIN => {
                let address = &hosts[awaited];
                return Err(LabError::Setup(format!(
                    "start share {awaited} at {address}: it did not answer ({error})"
                )));
            }
            Err(_) => std::thread::sleep(POLL),
        }
    }
    Ok(streams)
}

impl Mesh {
    pub fn join(share: &Share, fingerprint: [u8; 32], progress: Arc<Progress>) -> Result<Arc<Self>, LabError> {
        let (mut peers, mut readers) = (HashMap::new(), Vec::new());
        for (host, stream) in connect(share, &Hello { number: share.number, fingerprint }, &progress)? {
            let (clock, clocks) = channel();
            readers.push((host, stream.try_clone().map_err(LabError::setup)?, clock));
            peers.insert(
                host,
                Peer { address: share.hosts[host].clone(), stream: stream.into(), clocks: clocks.into() },
            );
        }
        let (mailboxes, named, gone) = Default::default();
        let mesh = Arc::new(Self { peers, mailboxes, named, gone, progress });
        for (host, stream, clock) in readers {
            let mesh = mesh.clone();
            std::thread::spawn(move || mesh.sort_mail(host, stream, clock));
        }
        Ok(mesh)
    }

    fn sort_mail(&self, host: usize, stream: TcpStream, clock: Sender<Time>) {
        let mut stream = BufReader::with_capacity(1 << 16, stream);
        while let Ok(message) = read(&mut stream) {
            match message {
                Message::Radio(stay, word) => _ = self.mailboxes.lock().entry(stay).or_default().0.send(word),
                Message::Clock(time) => _ = clock.send(time),
                Message::Named(label, id) => self.named.lock().push((label, id)),
            }
        }
        self.gone.lock().get_or_insert(host);
    }

    /// A failure shows when the connection's reader meets it.
    fn send(&self, host: usize, message: &Message) {
        let _ = write(&mut self.peers[&host].stream.lock(), message);
    }

    /// Any thread that is waiting for another host gives up, here and there.
    pub fn close(&self) {
        self.peers.values().for_each(|peer| _ = peer.stream.lock().shutdown(Shutdown::Both));
    }

    fn lost(&self, host: usize) -> LabError {
        LabError::Setup(format!("share {host}, at {}, has stopped: see why there", self.peers[&host].address))
    }

    fn still_going(&self) -> Result<(), LabError> {
        match *self.gone.lock() {
            _ if self.progress.is_interrupted() => Err(LabError::Interrupted),
            Some(host) => Err(self.lost(host)),
            None => Ok(()),
        }
    }

    /// Waits for every host to get here, and returns the latest of their times.
    pub fn agree(&self, mut time: Time) -> Result<Time, LabError> {
        self.peers.keys().for_each(|&host| self.send(host, &Message::Clock(time)));
        for (&host, peer) in &self.peers {
            time = time.max(loop {
                match peer.clocks.lock().recv_timeout(POLL) {
                    Ok(theirs) => break theirs,
                    Err(std::sync::mpsc::RecvTimeoutError::Disconnected) => return Err(self.lost(host)),
                    Err(_) if self.progress.is_interrupted() => return Err(LabError::Interrupted),
                    Err(_) => {}
                }
            });
        }
        Ok(time)
    }

    pub fn announce(&self, label: &str, id: Option<RecordId>) {
        let message = Message::Named(label.into(), id);
        self.peers.keys().for_each(|&host| self.send(host, &message));
    }

    /// Takes in what the others have announced.
    pub(in crate::engine) fn learn(&self, labels: &Labels) {
        for (label, id) in self.named.lock().drain(..) {
            labels.get(&label).inspect(|label| label.decide(id));
        }
    }

    pub(in crate::engine) fn learn_until(&self, labels: &Labels, known: impl Fn() -> bool) -> Result<(), LabError> {
        // Hundreds of camps may be waiting for a host that is behind, and must not keep the processors busy.
        let mut pause = Duration::from_micros(500);
        loop {
            self.learn(labels);
            if known() {
                return Ok(());
            }
            self.still_going()?;
            std::thread::sleep(pause);
            pause = POLL.min(pause * 9 / 8);
        }
    }

    pub fn line(self: &Arc<Self>, host: usize, stay: Stay) -> Line {
        let inbox = self.mailboxes.lock().entry(stay).or_default().1.take().expect("a stay has one line at each end");
        Line { mesh: self.clone(), host, stay, inbox }
    }
}

/// One end of the conversation about one guest, for one spell.
pub struct Line {
    mesh: Arc<Mesh>,
    host: usize,
    stay: Stay,
    inbox: Receiver<Word>,
}

impl Line {
    pub fn say(&self, word: Word) {
        self.mesh.send(self.host, &Message::Radio(self.stay, word));
    }

    pub fn hear(&self) -> Result<Word, LabError> {
        loop {
            match self.inbox.recv_timeout(POLL) {
                Ok(word) => return Ok(word),
                Err(_) => self.mesh.still_going()?,
            }
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.mesh.mailboxes.lock().remove(&self.stay);
    }
}
