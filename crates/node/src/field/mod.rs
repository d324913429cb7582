//! The real surroundings: the system's clocks, beacons over UDP, and links over TCP.

mod announcement;
mod announcer;
mod broadcast;
mod cadence;
mod discovery;
mod door;
mod earshot;
mod headquarters;
mod link;
mod lookahead;
mod memberships;
mod pace;
mod patience;
mod ports;
mod reachability;
mod return_addresses;
mod thin;
mod unread;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodline_disk::DiskError;
use floodline_fleet::Role;
use floodline_platform::boot_clock;
use floodline_replica::{Action, Address, Heard, HubTag, LinkId, Millis, Now, Replica, Workers};
use tokio::net::TcpStream;
use tokio::runtime;
use tokio::sync::{mpsc, watch};

use self::announcement::Seal;
use self::announcer::Announcer;
pub use self::broadcast::Knocker;
use self::cadence::{Cadence, TrafficMeter};
use self::discovery::Discovery;
use self::earshot::InRange;
pub use self::headquarters::Caller;
use self::link::Link;
pub use self::lookahead::CHUNK;
use self::ports::Ports;
pub use self::reachability::Reachability;
use self::unread::{Arrival, Unread};
use self::watchdog::{Stopwatch, Watchdog};
use crate::{Bell, Config, Handle, Pulse, StartError, Surroundings};

/// Bounds the bytes that have been read and not yet taken by the replica's thread, at this many chunks.
const MAX_REPORTS: usize = 32;
/// Clients wait while the replica digests what it has received, so it begins no further step after the first of
/// these. The second is for when reports pile up, so that a disk that is slow to sync does not slow a pass.
const RECEIVE_FOR: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(30));
const CLOCK_MAY_STAND: Duration = Duration::from_millis(100);

/// What the sockets' thread tells the replica's.
enum Report {
    Accepted(TcpStream),
    Thin(thin::Connected),
    Link(Serial, link::Report),
}

/// Names a link. A replica's own ids start again when it is reopened, and so could be mistaken.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Serial(u64);

#[derive(Clone)]
struct Reporter {
    reports: mpsc::Sender<Report>,
    bell: Bell,
    stopwatch: Stopwatch,
}

impl Reporter {
    async fn report(&self, report: Report) {
        let _ = self.reports.send(report).await;
        self.stopwatch.start();
        self.bell.ring();
    }
}

pub struct Field {
    /// For the replica's options.
    pub workers: Workers,
    /// On the boot clock.
    started: Duration,
    /// When the replica's clock was set, unless clients have had a turn to themselves since.
    ticked: Option<Instant>,
    address: SocketAddr,
    runtime: runtime::Handle,
    reporter: Reporter,
    reports: mpsc::Receiver<Report>,
    unread: Unread,
    watchdog: Watchdog,
    in_range: watch::Receiver<BTreeMap<Address, InRange>>,
    reachability: Reachability,
    hub_tag: watch::Sender<Option<HubTag>>,
    headquarters: watch::Sender<Vec<String>>,
    members_in_range: watch::Receiver<BTreeSet<HubTag>>,
    /// The hosts whose beacons stop being heard.
    silenced: tokio::sync::broadcast::Sender<IpAddr>,
    /// Tells discovery which devices to watch closely.
    dialled: mpsc::UnboundedSender<Address>,
    traffic: TrafficMeter,
    links: BTreeMap<Serial, (LinkId, Link)>,
    serials: HashMap<LinkId, Serial>,
    /// The links that may have gained bytes to send, or room for them, since the last `transmit`.
    ready: BTreeSet<Serial>,
    last_serial: Serial,
    /// Dials that could not even be started.
    stillborn: Vec<LinkId>,
}

impl Field {
    pub fn start(config: &Config, handle: &Handle) -> Result<Self, StartError> {
        if !config.thin_links.is_empty() && handle.claims().role != Role::Shelter {
            return Err(StartError::ThinLinkNeedsShelter);
        }
        let Ports { address, listener, own, shared } = Ports::bind(config)?;
        let (sender, reports) = mpsc::channel(MAX_REPORTS);
        let (beacon, silenced) = (watch::Sender::new(None), tokio::sync::broadcast::Sender::new(64));
        let (watchdog, watching) = Watchdog::new(beacon.clone());
        let reporter = Reporter { reports: sender, bell: handle.bell.clone(), stopwatch: watchdog.stopwatch().clone() };
        let hub_tag = watch::Sender::new(None);
        let cadence = Cadence::new(handle.claims().role.is_vehicle(), Instant::now().into());
        let name = Address(u64::from_le_bytes(crate::random()));
        let thin_networks = thin::ThinNetworks::of(config, name);
        let announcer = Announcer {
            socket: Arc::new(own),
            config: Arc::new(config.clone()),
            seal: Seal::of(handle.fleet()),
            name,
            beacon: beacon.subscribe(),
            cadence: cadence.clone(),
            reachability: handle.reachability.clone(),
            thin_networks: thin_networks.clone(),
        };
        handle.reachability.watch(config, Instant::now().into());
        let headquarters = watch::Sender::default();
        handle.spawn_vital(headquarters::look_for(announcer.clone(), headquarters.subscribe(), hub_tag.subscribe()));
        let discovery = Discovery::new(announcer, handle.clone(), shared, hub_tag.subscribe(), silenced.clone());
        let (dialled, dials) = mpsc::unbounded_channel();
        let (in_range, members_in_range) = (discovery.in_range(), discovery.members_in_range());
        handle.spawn_vital(discovery.run(dials, floodline_platform::DeadlineTimer::new().map_err(StartError::Timer)?));
        handle.spawn_vital(door::answer(listener, reporter.clone(), handle.clone(), thin_networks.clone()));
        for link in &config.thin_links {
            handle.spawn_vital(thin::maintain(
                link.clone(),
                reporter.clone(),
                thin_networks.clone(),
                handle.reachability.clone(),
            ));
        }
        handle.spawn_vital(watching);
        handle.spawn_vital(handle.last_heard.clone().watch_for_sleep());
        Ok(Self {
            started: boot_clock(),
            ticked: None,
            workers: workers_for(handle.claims().role, handle.bell.clone()),
            address,
            runtime: runtime::Handle::current(),
            reporter,
            reports,
            unread: Unread::new(handle.claims().role),
            watchdog,
            in_range,
            reachability: handle.reachability.clone(),
            hub_tag,
            headquarters,
            members_in_range,
            silenced,
            dialled,
            traffic: TrafficMeter::new(cadence),
            links: BTreeMap::new(),
            serials: HashMap::new(),
            ready: BTreeSet::new(),
            last_serial: Serial::default(),
            stillborn: Vec::new(),
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn open(&mut self, id: LinkId, end: link::End) {
        self.last_serial.0 += 1;
        let _context = self.runtime.enter();
        let link = Link::spawn(end, self.last_serial, self.reporter.clone(), self.silenced.subscribe());
        self.links.insert(self.last_serial, (id, link));
        self.serials.insert(id, self.last_serial);
        self.ready.insert(self.last_serial);
    }

    fn close(&mut self, id: LinkId) {
        if let Some(serial) = self.serials.remove(&id) {
            self.links.remove(&serial);
        }
    }

    fn take(&mut self, report: Report, replica: &mut Replica) {
        match report {
            Report::Accepted(stream) => self.open(replica.accept(), link::End::Accepted(stream)),
            Report::Thin(thin::Connected { class, is_dialler, stream }) => {
                self.open(replica.open_thin(class, is_dialler), link::End::Thin(stream));
            }
            Report::Link(serial, report) => {
                let Some((_, link)) = self.links.get_mut(&serial) else { return };
                match report {
                    link::Report::Received(bytes) => {
                        self.traffic.count(bytes.len());
                        self.unread.push(serial, Arrival::Bytes(bytes));
                    }
                    link::Report::Room(room) => {
                        link.room = room;
                        self.ready.insert(serial);
                    }
                    link::Report::Closed => self.unread.push(serial, Arrival::Closed),
                }
            }
        }
    }

    /// Returns whether anything was unread.
    fn deliver_next_unread(&mut self, replica: &mut Replica) -> bool {
        let Some((serial, arrival, behind)) = self.unread.pop() else { return false };
        match (self.links.get(&serial), arrival) {
            (Some(&(id, _)), Arrival::Bytes(bytes)) => replica.begin_receiving(id, &bytes, behind),
            (Some(&(id, _)), Arrival::Closed) => {
                self.close(id);
                replica.closed(id);
            }
            (None, _) => {}
        }
        true
    }

    fn receiving_time(&self) -> Duration {
        let chunks = self.reports.len() + self.unread.bytes() / CHUNK;
        if chunks < MAX_REPORTS / 2 { RECEIVE_FOR.0 } else { RECEIVE_FOR.1 }
    }
}

/// A thread for each piece of work. A handheld has no memory to spare for them.
fn workers_for(role: Role, bell: Bell) -> Workers {
    if role == Role::Handheld {
        return Workers::default();
    }
    Workers::new(move |work| {
        let bell = bell.clone();
        floodline_platform::spawn_or_run(move || {
            work();
            bell.ring();
        });
    })
}

impl Surroundings for Field {
    fn now(&mut self) -> Now {
        Now { wall: crate::wall_clock(), steady: Millis(boot_clock().saturating_sub(self.started).as_millis() as u64) }
    }

    fn deliver(&mut self, replica: &mut Replica) {
        self.watchdog.stopwatch().start();
        replica.tick(self.now());
        self.ticked = Some(Instant::now());
        self.stillborn.drain(..).for_each(|id| replica.closed(id));
        if self.in_range.has_changed().unwrap_or(false) {
            let heard = |(address, peer): (&Address, &InRange)| Heard {
                address: *address,
                beacon: peer.beacon.clone(),
                is_listed: self.reachability.lists_any(&peer.routes),
            };
            let heard = self.in_range.borrow_and_update().iter().map(heard).collect();
            replica.hear(heard);
        }
        if self.members_in_range.has_changed().unwrap_or(false) {
            replica.hear_members(self.members_in_range.borrow_and_update().clone());
        }
        let began = Instant::now();
        self.workers.take_awaited();
        while began.elapsed() < self.receiving_time() {
            for _ in 0..self.reports.len() {
                if self.unread.has_room()
                    && let Ok(report) = self.reports.try_recv()
                {
                    self.take(report, replica);
                }
            }
            if !replica.go_on_receiving() {
                if !self.deliver_next_unread(replica) {
                    return;
                }
            } else if self.workers.take_awaited() {
                // The worker rings when it has finished.
                return;
            }
        }
        self.reporter.bell.ring();
    }

    fn pulse(&self) -> Pulse {
        self.watchdog.pulse.clone()
    }

    fn ignores_events(&self) -> bool {
        true
    }

    fn gives_way(&mut self) -> bool {
        self.watchdog.stopwatch().start();
        // Whatever rang for this turn still needs one.
        self.reporter.bell.ring();
        self.ticked.take().is_some_and(|ticked| ticked.elapsed() < CLOCK_MAY_STAND)
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Beacon(beacon) => self.watchdog.announce(beacon),
            Action::HubTag(hub_tag) => _ = self.hub_tag.send_replace(hub_tag),
            Action::Headquarters(addresses) => _ = self.headquarters.send_replace(addresses),
            Action::Dial { link, address } => {
                let _ = self.dialled.send(address);
                let routes = self.in_range.borrow().get(&address).map(|peer| peer.routes.clone());
                match routes {
                    Some(routes) if self.reachability.lists_any(&routes) => {
                        self.open(link, link::End::Listed(routes, self.reachability.clone()));
                    }
                    Some(routes) => self.open(link, link::End::Dial(routes, self.reachability.clone())),
                    None => self.stillborn.push(link),
                }
            }
            Action::Sendable(id) => {
                if let Some((_, link)) = self.serials.get(&id).and_then(|serial| self.links.get_mut(serial)) {
                    link.has_bytes = true;
                    self.ready.insert(self.serials[&id]);
                }
            }
            Action::Close(id) => self.close(id),
            Action::Respond { .. } | Action::Staged { .. } | Action::News(_) | Action::Erasures => {}
            Action::Remember(..) => {}
            Action::Present { .. } | Action::Absent(_) => {}
        }
    }

    fn transmit(&mut self, replica: &mut Replica) -> Result<(), DiskError> {
        while let Some(serial) = self.ready.pop_first() {
            let Some((id, link)) = self.links.get_mut(&serial).filter(|(_, link)| link.has_bytes && link.room > 0)
            else {
                continue;
            };
            let mut chunk = Vec::new();
            while link.has_bytes && chunk.len() < link.room / 2 {
                let bytes = replica.transmit(*id, link.room - chunk.len())?;
                link.has_bytes = !bytes.is_empty();
                chunk.extend(bytes);
            }
            self.traffic.count(chunk.len());
            link.send(chunk);
        }
        Ok(())
    }

    fn patience(&mut self, wake: Option<Millis>) -> Option<Duration> {
        self.watchdog.end_turn();
        if !self.stillborn.is_empty() {
            return Some(Duration::ZERO);
        }
        wake.map(|wake| Duration::from_millis((wake - self.now().steady).0))
    }

    fn reset(&mut self, _: &DiskError) {
        self.ticked = None;
        self.links.clear();
        self.serials.clear();
        self.stillborn.clear();
        self.watchdog.announce(None);
        self.in_range.mark_changed();
    }
}
