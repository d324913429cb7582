//! One device of a crowd: a replica that is its own hub, and the sockets by which it reaches the headquarters.

use std::future::pending;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use floodline_api::Request;
use floodline_disk::MemoryDisk;
use floodline_fleet::{Enrolment, Role};
use floodline_node::{Caller, wall_clock};
use floodline_replica::{Action, Address, Checks, Heard, LinkId, Millis, Now, Options, Replica};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{sleep_until, timeout};

use crate::LabError;

const CHUNK: usize = 16 << 10;
/// A device that hears no other has made itself a hub by then. It is simulated.
const ALONE_FOR: Millis = Millis::minutes(1);

/// What all the devices have done so far.
#[derive(Default)]
pub struct Tally {
    /// How many records the headquarters has beforehand, and how many there are in all.
    records: (usize, usize),
    complete: AtomicUsize,
    failure: Mutex<Option<LabError>>,
    pub first_news: Mutex<Vec<Duration>>,
    pub linked: AtomicUsize,
    pub dials: AtomicU64,
    pub bytes_down: AtomicU64,
    pub bytes_up: AtomicU64,
}

impl Tally {
    pub fn new(existing: usize, all: usize) -> Self {
        Self { records: (existing, all), ..Self::default() }
    }

    /// Whether that many devices have every record. It is an error if any has failed.
    pub fn is_complete(&self, devices: usize) -> Result<Option<()>, LabError> {
        self.failure.lock().take().map_or(Ok((self.complete.load(Relaxed) == devices).then_some(())), Err)
    }
}

pub struct Dialler {
    replica: Replica,
    caller: Caller,
    name: Address,
    beacon: Vec<u8>,
    /// How many updates its log has.
    updates: usize,
    link: Option<(LinkId, TcpStream)>,
}

/// Asks once for the headquarters' beacon. The socket is not kept, which halves the files that a crowd needs.
async fn ask(caller: Caller, question: Vec<u8>, headquarters: SocketAddr) -> io::Result<Option<Heard>> {
    let (socket, mut answer) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?, [0; 512]);
    socket.send_to(&question, headquarters).await?;
    let length = timeout(Duration::from_secs(1), socket.recv(&mut answer)).await.unwrap_or(Ok(0))?;
    Ok(caller.read_answer(&answer[..length]))
}

/// The next bytes of the link, which are none if it has ended.
async fn read(link: Option<&(LinkId, TcpStream)>) -> Vec<u8> {
    let Some((_, stream)) = link else { return pending().await };
    while stream.readable().await.is_ok() {
        let mut bytes = Vec::with_capacity(CHUNK);
        if !stream.try_read_buf(&mut bytes).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            return bytes;
        }
    }
    Vec::new()
}

impl Dialler {
    pub fn open(
        enrolment: Enrolment,
        checks: Checks,
        seed: [u8; 32],
        write: Option<Request>,
    ) -> Result<Self, LabError> {
        let (caller, claims) = (Caller::of(&enrolment.fleet), &enrolment.certificate.claims);
        let name = Address(claims.device.0.into());
        let disk = Box::new(MemoryDisk::new(if claims.role == Role::Shelter { 32 << 30 } else { 64 << 20 }));
        let at = |steady| Now { wall: wall_clock(), steady };
        let replica = Replica::open(enrolment, disk, Options { checks, ..Options::default() }, seed, at(Millis(0)));
        let mut dialler = Self {
            replica: replica.map_err(LabError::setup)?,
            caller,
            name,
            beacon: Vec::new(),
            updates: 0,
            link: None,
        };
        dialler.poll()?;
        dialler.replica.tick(at(Millis(ALONE_FOR.0 / 2)));
        dialler.poll()?;
        write.into_iter().for_each(|write| _ = dialler.replica.request(write, None));
        dialler.poll()?;
        Ok(dialler)
    }

    /// Returns the actions that concern links.
    fn poll(&mut self) -> Result<Vec<Action>, LabError> {
        let mut actions = self.replica.poll().map_err(LabError::setup)?;
        for action in &mut actions {
            match action {
                Action::Beacon(beacon) => self.beacon = beacon.take().unwrap_or_default(),
                Action::News(updates) => self.updates += updates.len(),
                _ => {}
            }
        }
        actions.retain(|action| matches!(action, Action::Dial { .. } | Action::Close(_)));
        Ok(actions)
    }

    /// It looks for the headquarters from `way_out` on, and stays linked until it is dropped.
    pub async fn run(mut self, way_out: Instant, headquarters: SocketAddr, tally: Arc<Tally>) {
        sleep_until(way_out.into()).await;
        let Err(failure) = self.stay_online(way_out, headquarters, &tally).await;
        tally.failure.lock().get_or_insert(failure);
    }

    async fn stay_online(
        &mut self,
        way_out: Instant,
        headquarters: SocketAddr,
        tally: &Tally,
    ) -> Result<std::convert::Infallible, LabError> {
        let now = || Now { wall: wall_clock(), steady: ALONE_FOR + Millis(way_out.elapsed().as_millis() as u64) };
        let (own, mut next_question, mut has_first_news, mut is_complete) = (self.updates, way_out, false, false);
        loop {
            let wake = self.replica.next_wake().map(|at| way_out + Duration::from_millis((at - ALONE_FOR).0));
            let bytes = tokio::select! {
                bytes = read(self.link.as_ref()) => Some(bytes),
                () = sleep_until(wake.unwrap_or(next_question).min(next_question).into()) => None,
            };
            let mut heard = None;
            if Instant::now() >= next_question {
                let question = self.caller.question(self.name, self.beacon.clone());
                heard = ask(self.caller, question, headquarters).await.map_err(LabError::setup)?;
                next_question = Instant::now() + if heard.is_some() { Caller::ASK_EVERY } else { Caller::LOOK_EVERY };
            }
            self.replica.tick(now());
            heard.into_iter().for_each(|heard| self.replica.hear(vec![heard]));
            match bytes.zip(self.link.as_ref()) {
                Some((bytes, &(id, _))) if bytes.is_empty() => {
                    self.hang_up(tally);
                    self.replica.closed(id);
                }
                Some((bytes, &(id, _))) => {
                    tally.bytes_down.fetch_add(bytes.len() as u64, Relaxed);
                    self.replica.receive(id, &bytes);
                }
                None => {}
            }
            self.act(headquarters, tally).await?;
            if self.updates - own >= tally.records.0 && !std::mem::replace(&mut has_first_news, true) {
                tally.first_news.lock().push(way_out.elapsed());
            }
            if self.updates >= tally.records.1 && !std::mem::replace(&mut is_complete, true) {
                tally.complete.fetch_add(1, Relaxed);
            }
        }
    }

    fn hang_up(&mut self, tally: &Tally) {
        if self.link.take().is_some() {
            tally.linked.fetch_sub(1, Relaxed);
        }
    }

    /// Does what the replica says, and sends all that it has.
    async fn act(&mut self, headquarters: SocketAddr, tally: &Tally) -> Result<(), LabError> {
        for action in self.poll()? {
            match action {
                Action::Dial { link, .. } => {
                    self.hang_up(tally);
                    let stream = TcpStream::connect(headquarters).await.map_err(LabError::setup)?;
                    stream.set_nodelay(true).map_err(LabError::setup)?;
                    self.link = Some((link, stream));
                    tally.dials.fetch_add(1, Relaxed);
                    tally.linked.fetch_add(1, Relaxed);
                }
                Action::Close(link) if self.link.as_ref().is_some_and(|&(id, _)| id == link) => self.hang_up(tally),
                _ => {}
            }
        }
        while let Some((id, stream)) = &mut self.link {
            let bytes = self.replica.transmit(*id, CHUNK).map_err(LabError::setup)?;
            // A link that has failed is noticed by the next read.
            if bytes.is_empty() || stream.write_all(&bytes).await.is_err() {
                break;
            }
            tally.bytes_up.fetch_add(bytes.len() as u64, Relaxed);
        }
        Ok(())
    }
}
