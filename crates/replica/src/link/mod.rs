//! Links: opening them, greeting the peer, passing messages to whatever they are for, and closing them.

mod channel;
pub(crate) mod message;

use floodline_api::{Contact, Traffic};
use floodline_fleet::{Certificate, Role};
use floodline_record::DeviceId;
use rand_chacha::rand_core::RngCore;

use self::channel::{Channel, Event};
pub(crate) use self::channel::{FRAME_BYTES, WIRE_VERSION};
use self::message::{Bond, Hello, Message, Trade};
use crate::board::Versions;
use crate::roll::Fault;
use crate::rows::{decode, encode, fingerprint};
use crate::score::Reach;
use crate::timers::Timer;
use crate::vector::Vector;
use crate::{Action, Address, LinkId, Millis, Replica};

/// A device is its own hub when it has no other. Messages on this link never leave it.
pub(crate) const LOCAL: LinkId = LinkId(0);

const MAX_LINKS: usize = 1024;
/// Links that have not yet proved who they are. The oldest makes way for a newer one.
const MAX_UNPROVEN: usize = 300;
const MAX_LINKS_PER_PEER: usize = 3;
const GREETING_TIME: Millis = Millis::seconds(20);
/// The most that may be queued for a peer that is not reading, and the longest message from one's own hub.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_RECENT_CONTACTS: usize = 16;

pub(crate) struct Link {
    channel: Channel,
    /// Where it was dialled, if this device dialled it.
    pub address: Option<Address>,
    bond: Option<Bond>,
    certified: Option<(DeviceId, Role)>,
    /// What this device's hello gave the fingerprints of.
    told: Option<(Vector, Versions, Versions)>,
    /// Once both have said hello.
    pub peer: Option<Peer>,
    pub opened: Millis,
    pub last_heard: Millis,
    pub received: u64,
    pub sent: u64,
}

impl Link {
    /// A refresh or a base grows with the fleet, so only a peer that has been asked for one may send that much.
    pub fn expect_long_messages(&mut self) {
        self.channel.max_message_bytes = MAX_QUEUED_BYTES;
    }
}

pub(crate) struct Peer {
    pub device: DeviceId,
    pub role: Role,
    pub bond: Bond,
    pub reach: Reach,
    /// The versions of the notices about the roll that it has, once known.
    pub roll_versions: Option<Versions>,
}

/// What turned out to be the same on both sides, and so need not be sent.
#[derive(Default)]
pub(crate) struct Shared {
    pub vector: Option<Vector>,
    pub board: Option<Versions>,
}

impl Replica {
    pub(crate) fn open_link(&mut self, dial: Option<(Address, Bond)>) -> LinkId {
        self.last_link.0 += 1;
        let (id, mut seed) = (self.last_link, [0; 32]);
        self.rng.fill_bytes(&mut seed);
        let link = Link {
            channel: Channel::new(&self.enrolment, dial.is_some(), seed),
            address: dial.map(|(address, _)| address),
            bond: dial.map(|(_, bond)| bond),
            certified: None,
            told: None,
            peer: None,
            opened: self.now,
            last_heard: self.now,
            received: 0,
            sent: 0,
        };
        self.links.insert(id, link);
        self.actions.extend(dial.map(|(address, _)| Action::Dial { link: id, address }));
        self.sendable.extend(dial.map(|_| id));
        self.timers.set(Timer::Greeting(id), self.now + GREETING_TIME);

        let unproven = || self.links.iter().filter(|(_, link)| link.address.is_none() && link.certified.is_none());
        if (self.links.len() > MAX_LINKS || unproven().count() > MAX_UNPROVEN)
            && let Some((&oldest, _)) = unproven().next()
        {
            self.drop_link(oldest, Fault::Overloaded);
        }
        id
    }

    pub(crate) fn peer(&self, link: LinkId) -> Option<&Peer> {
        self.links.get(&link)?.peer.as_ref()
    }

    pub(crate) fn send(&mut self, to: LinkId, message: impl Into<Message>) {
        if to == LOCAL {
            self.loopback.push_back(message.into());
        } else if let Some(link) = self.links.get_mut(&to) {
            link.channel.send(&encode(&message.into()));
            self.sendable.insert(to);
            if link.channel.queued() > MAX_QUEUED_BYTES {
                self.timers.set(Timer::Overflow(to), self.now);
            }
        }
    }

    pub(crate) fn fill(&mut self, id: LinkId, room: usize) -> Vec<u8> {
        let mut out = Vec::new();
        while out.len() < room && self.links.contains_key(&id) {
            // Bulk is chosen a frame at a time, as late as possible, so that it is still what matters most.
            while self.links[&id].channel.queued() < FRAME_BYTES / 2
                && let Some(message) = self.next_bulk(id)
                && let Some(link) = self.links.get_mut(&id)
            {
                link.channel.send(&encode(&message));
            }
            let (before, Some(link)) = (out.len(), self.links.get_mut(&id)) else { break };
            link.channel.transmit(&mut out, room);
            link.sent += (out.len() - before) as u64;
            if out.len() == before {
                break;
            }
        }
        out
    }

    pub(crate) fn take_bytes(&mut self, id: LinkId, bytes: &[u8]) -> Result<(), Fault> {
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        link.received += bytes.len() as u64;
        link.last_heard = self.now;
        let events = link.channel.receive(bytes)?;
        self.sendable.extend((link.peer.is_none() && link.channel.queued() > 0).then_some(id));
        for event in events {
            match event {
                _ if !self.links.contains_key(&id) => break,
                Event::Introduced(certificate) => self.introduce(id, &certificate)?,
                Event::Message(bytes, charge) => {
                    let message = decode(&bytes).ok_or(Fault::Garbled)?;
                    self.charge(id, &message, charge as u64);
                    self.dispatch(id, message)?;
                }
            }
        }
        Ok(())
    }

    fn introduce(&mut self, id: LinkId, certificate: &Certificate) -> Result<(), Fault> {
        let (device, role) = (certificate.claims.device, certificate.claims.role);
        if !self.roll.admit(certificate) || device == self.me.device {
            return Err(Fault::Stranger);
        }
        if self.roll.is_revoked(device) {
            return Err(Fault::Revoked);
        }
        let same = self.links.iter().filter(|(_, link)| link.certified == Some((device, role)));
        if let Some((&oldest, _)) = same.rev().nth(MAX_LINKS_PER_PEER - 1) {
            self.drop_link(oldest, Fault::Overloaded);
        }
        let Some(link) = self.links.get_mut(&id) else { return Ok(()) };
        link.certified = Some((device, role));
        if let Some(bond) = link.bond {
            if bond == Bond::Camp {
                link.expect_long_messages();
            }
            self.say_hello(id, bond);
        }
        Ok(())
    }

    fn say_hello(&mut self, id: LinkId, bond: Bond) {
        if bond != Bond::Camp {
            self.prepare_for_contact(bond);
        }
        let dialled = self.links.get(&id).is_some_and(|link| link.address.is_some());
        let (roll, versions) = (self.board.versions(true), self.board.versions(false));
        let hello = Hello {
            bond,
            vector: fingerprint(self.log.vector()),
            roll: fingerprint(&roll),
            board: fingerprint(&versions),
            reach: if bond == Bond::Camp && !dialled { Reach::default() } else { self.scores.reach(self.now) },
            laden: !self.log.vector().is_empty() || !self.waiting.is_empty(),
            room: self.room,
        };
        if let Some(link) = self.links.get_mut(&id) {
            link.told = Some((self.log.vector().clone(), roll, versions));
        }
        self.send(id, Message::Hello(hello));
    }

    fn greet(&mut self, id: LinkId, hello: Hello) -> Result<(), Fault> {
        let link = self.links.get(&id).filter(|link| link.peer.is_none()).ok_or(Fault::OutOfTurn)?;
        let ((device, role), dialled) = (link.certified.ok_or(Fault::OutOfTurn)?, link.address.is_some());
        if if dialled { link.bond != Some(hello.bond) } else { !self.welcomes(hello.bond, role) } {
            return Err(Fault::OutOfTurn);
        }
        if !dialled {
            self.say_hello(id, hello.bond);
        }
        let link = self.links.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        let (vector, roll, board) = link.told.take().ok_or(Fault::OutOfTurn)?;
        let shared = Shared {
            board: Some(board).filter(|board| fingerprint(board) == hello.board),
            vector: Some(vector).filter(|v| fingerprint(v) == hello.vector),
        };
        link.peer = Some(Peer { device, role, bond: hello.bond, reach: hello.reach, roll_versions: None });
        self.timers.cancel(Timer::Greeting(id));
        if fingerprint(&roll) == hello.roll {
            self.compare_rolls(id, roll);
        } else {
            self.send(id, Message::RollVersions(self.board.versions(true)));
        }
        self.note_encounter(id);
        match hello.bond {
            Bond::Camp if dialled => self.attach(Some(id)),
            Bond::Camp => self.admit_guest(id, hello.laden, hello.room),
            Bond::Aside if !role.is_vehicle() && !self.me.role.is_vehicle() => {}
            Bond::Far | Bond::Aside => self.start_exchange(id, shared),
        }
        Ok(())
    }

    pub(crate) fn dispatch(&mut self, id: LinkId, message: Message) -> Result<(), Fault> {
        match message {
            Message::Hello(hello) => self.greet(id, hello),
            _ if id != LOCAL && self.peer(id).is_none() => Err(Fault::OutOfTurn),
            Message::RollVersions(versions) => {
                self.compare_rolls(id, versions);
                Ok(())
            }
            Message::Notice(notice) => self.take_notice(id, notice),
            Message::Exchange(message) => self.trade(id, message),
            Message::ToHub(message) => self.serve(id, message),
            Message::ToMember(message) if self.upstream == Some(id) => self.heed(message),
            Message::ToMember(_) => Err(Fault::OutOfTurn),
        }
    }

    fn note_encounter(&mut self, id: LinkId) {
        let Some(Link { peer: Some(peer), address, .. }) = self.links.get(&id) else { return };
        let is_hub =
            !peer.role.is_vehicle() && (peer.bond == Bond::Far || (peer.bond == Bond::Camp && address.is_some()));
        if let Some(camp) = self.roll.camp_of(peer.device).filter(|_| is_hub) {
            self.scores.meet(camp, self.now);
        }
        if peer.bond == Bond::Far {
            self.scores.learn(&peer.reach, self.now);
        }
        if is_hub || peer.bond == Bond::Far {
            self.save_scores();
        }
    }

    pub(crate) fn traffic(&mut self, id: LinkId) -> &mut Traffic {
        let in_camp = self.links.get(&id).and_then(|link| link.peer.as_ref().map(|peer| peer.bond).or(link.bond));
        if in_camp == Some(Bond::Camp) { &mut self.tally.camp } else { &mut self.tally.contact }
    }

    fn charge(&mut self, id: LinkId, message: &Message, bytes: u64) {
        if let Message::Exchange(Trade::Piece(_)) = message {
            // What a load was worth is known only when it is whole.
            return self.exchanges.get_mut(&id).map_or((), |exchange| exchange.uncharged += bytes);
        }
        let traffic = match message {
            Message::Hello(Hello { bond: Bond::Camp, .. }) => &mut self.tally.camp,
            _ => self.traffic(id),
        };
        match message {
            Message::Hello(hello) => {
                let scores = bytes.min(encode(&hello.reach).len() as u64);
                traffic.scores += scores;
                traffic.handshakes += bytes - scores;
            }
            Message::Notice(_) => traffic.receipts += bytes,
            Message::Exchange(Trade::Entry(_) | Trade::Waiting(_)) => traffic.bodies += bytes,
            Message::Exchange(_) | Message::RollVersions(_) => traffic.bookkeeping += bytes,
            Message::ToHub(_) | Message::ToMember(_) => traffic.lookups += bytes,
        }
    }

    pub(crate) fn drop_link(&mut self, id: LinkId, fault: Fault) {
        if self.links.contains_key(&id) {
            match fault {
                Fault::OutOfTurn => tracing::debug!(link = id.0, "dropped a peer: {fault}"),
                _ => tracing::warn!(link = id.0, "dropped a peer: {fault}"),
            }
            self.hang_up(id);
        }
    }

    pub(crate) fn hang_up(&mut self, id: LinkId) {
        if self.links.contains_key(&id) {
            self.actions.push(Action::Close(id));
            self.forget_link(id);
        }
    }

    pub(crate) fn forget_link(&mut self, id: LinkId) {
        let Some(wasted) = self.links.get(&id).map(|link| link.channel.wasted() as u64) else { return };
        self.traffic(id).cut += wasted;
        if self.upstream == Some(id) {
            // A long stay counts as one more encounter, as of its end.
            self.note_encounter(id);
        }
        let finished = self.end_exchange(id);
        self.dismiss_guest(id);
        self.sendable.remove(&id);
        self.timers.cancel(Timer::Greeting(id));
        let Some(link) = self.links.remove(&id) else { return };
        if let Some(peer) = link.peer.as_ref().filter(|peer| peer.bond != Bond::Camp) {
            let (lasted_s, bytes) = ((self.now - link.opened).as_seconds(), link.received + link.sent);
            let contact = Contact { name: self.roll.name(peer.device), ended_s_ago: 0, lasted_s, bytes, finished };
            self.tally.contacts.truncate(MAX_RECENT_CONTACTS - 1);
            self.tally.contacts.push_front((self.now, contact));
        }
        self.link_ended(id, &link);
    }
}
