//! Simulated devices with a trick between them and their radio.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use floodline_disk::Disk;
use floodline_fleet::{Applicant, Authority, Certificate, Enrolment, Role};
use floodline_lab::device::{Call, Device, DiskUse, Input, Output, Tampering, Trouble, Turn};
use floodline_lab::{Founding, Host, LabError, Settings, Simulator, Time};
use floodline_replica::{Heard, LinkId, Millis, Now, WIRE_VERSION};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::noise::End;

/// The links that a trick dials itself are numbered from here.
const FIRST_OWN_LINK: u64 = 1 << 40;
/// How a message to a hub begins, and then one that mentions a fresh write.
const TO_HUB: u8 = 4;
const COPYING: u8 = 13;
const REQUEST: u8 = 0;
const BOAST_EVERY: Millis = Millis::seconds(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Changes encrypted bytes.
    Garble,
    /// Changes, drops and repeats its messages before they are encrypted.
    Forge,
    /// The same, and on half of the links that it dials, claims to have just what its peer has.
    Mimic,
    /// Keeps telling its hub of heavy writes that it never made, and that are nearly overdue.
    Boast,
    /// Goes silent part of the way through each link, and keeps it open.
    Stall,
    /// Opens 300 links to every beacon, and sends the beginning of a frame on each.
    Swarm,
    /// Announces the last beacon that it heard, and answers nobody.
    Echo,
    /// Dials again, and sends the bytes of an earlier link.
    Replay,
    /// Shakes hands with a certificate from another fleet, or with its key and the number of one of the founders.
    Impostor,
}

/// What the tricks got out of honest devices.
#[derive(Default)]
pub struct Haul {
    pub tries: AtomicU64,
    /// On links that no enrolled key was behind.
    pub most_bytes_on_a_link: AtomicU64,
    pub plaintext_bytes: AtomicU64,
    /// Messages that were altered on a link that an honest device had welcomed: by the handheld, and by the drone.
    pub forgeries: [AtomicU64; 2],
    /// Links that an honest device welcomed when told that the rogue had just what it had.
    pub mimicries: AtomicU64,
    /// Handshakes with an honest device that the rogue dialled and finished: with a certificate, and with a number.
    pub introductions: [AtomicU64; 2],
}

/// The simulator, with a trick played by each device whose name ends in 9.
pub struct Rogues {
    pub trick: Trick,
    pub haul: Arc<Haul>,
}

impl Host for Rogues {
    fn devices(&self, founding: &Founding, settings: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        let devices = Simulator.devices(founding, settings)?.into_iter().zip(&founding.members);
        let corrupt = |(inner, enrolment): (Box<dyn Device>, &Enrolment)| match is_rogue(&enrolment.certificate) {
            false => inner,
            true => Box::new(Rogue {
                inner,
                trick: self.trick,
                haul: self.haul.clone(),
                enrolment: if self.trick == Trick::Impostor { impostor(enrolment) } else { enrolment.clone() },
                members: founding.members.clone(),
                rng: ChaCha8Rng::seed_from_u64(settings.seed),
                links: BTreeMap::new(),
                recorded: Vec::new(),
                next_boast: Millis(0),
                outputs: Vec::new(),
            }),
        };
        Ok(devices.map(corrupt).collect())
    }

    fn reports_commits(&self) -> bool {
        true
    }
}

fn is_rogue(certificate: &Certificate) -> bool {
    certificate.claims.name.ends_with('9')
}

fn impostor(member: &Enrolment) -> Enrolment {
    let applicant = Applicant { name: "guest".into(), role: member.certificate.claims.role, camp: None, seed: [7; 32] };
    let foreign = Authority::found("another", member.fleet.founded, [9; 32]).enrol([applicant]).remove(0);
    Enrolment { fleet: member.fleet.clone(), ..foreign }
}

struct Rogue {
    inner: Box<dyn Device>,
    trick: Trick,
    haul: Arc<Haul>,
    enrolment: Enrolment,
    /// Everyone's keys, only so as to pose as the peer to the honest device inside.
    members: Vec<Enrolment>,
    rng: ChaCha8Rng,
    links: BTreeMap<LinkId, Link>,
    /// The most that it has sent on one link.
    recorded: Vec<u8>,
    next_boast: Millis,
    outputs: Vec<Output>,
}

#[derive(Default)]
struct Link {
    dialled: bool,
    sent: Vec<u8>,
    received: u64,
    stalls_after: usize,
    /// An honest device has spoken on it, as none does until it has accepted the handshake.
    welcomed: bool,
    is_to_hub: bool,
    /// Facing the peer, and facing the device inside.
    outer: Option<End>,
    inner: Option<End>,
    /// From the device inside: bytes that wait for `inner`, and then plaintext short of a message.
    early: Vec<u8>,
    plain: Vec<u8>,
    messages: Vec<Vec<u8>>,
}

impl Rogue {
    fn open(&mut self, link: LinkId, dialled: bool) {
        let end = || End::new(&self.enrolment, dialled, link.0.is_multiple_of(2));
        let mut outer = matches!(self.trick, Trick::Forge | Trick::Mimic | Trick::Boast | Trick::Impostor).then(end);
        outer.iter_mut().for_each(|outer| outer.mimics = self.trick == Trick::Mimic && dialled && link.0 % 4 < 2);
        let most = 64 << self.rng.gen_range(0..8);
        self.links.insert(link, Link { dialled, outer, stalls_after: self.rng.gen_range(0..most), ..Link::default() });
        self.haul.tries.fetch_add(u64::from(self.trick == Trick::Impostor), Relaxed);
    }

    fn hear(&mut self, heard: &[Heard]) {
        let (count, bytes) = match self.trick {
            Trick::Swarm => (300, vec![WIRE_VERSION, 0x1f, 0xff, 0]),
            Trick::Replay if !self.recorded.is_empty() => (1, self.recorded.clone()),
            _ => (0, Vec::new()),
        };
        for address in heard.iter().flat_map(|heard| std::iter::repeat_n(heard.address, count)) {
            let link = LinkId(FIRST_OWN_LINK + self.haul.tries.fetch_add(1, Relaxed));
            self.outputs
                .extend([Output::Dial { link, address }, Output::Send { link, bytes: bytes.clone(), more: false }]);
        }
        if let (Trick::Echo, Some(last)) = (self.trick, heard.last()) {
            self.haul.tries.fetch_add(1, Relaxed);
            self.outputs.push(Output::Beacon(Some(last.beacon.clone())));
        }
    }

    /// What the device inside gets of an input.
    fn incoming(&mut self, input: Input) -> Option<Input> {
        let is_stranger = matches!(self.trick, Trick::Swarm | Trick::Echo);
        match &input {
            Input::Hear(heard) => self.hear(heard),
            Input::OpenThin { link, is_dialler, .. } => self.open(*link, *is_dialler),
            Input::Accept(link) => self.open(*link, false),
            Input::Receive(id, bytes) => {
                let link = self.links.entry(*id).or_default();
                link.received += bytes.len() as u64;
                if is_stranger || id.0 & FIRST_OWN_LINK != 0 {
                    self.haul.most_bytes_on_a_link.fetch_max(link.received, Relaxed);
                    return None;
                } else if let Some(outer) = &mut link.outer {
                    let was_open = outer.is_open();
                    let plain = outer.receive(bytes);
                    // What one rogue tells another is no secret, and shows nothing.
                    let is_honest =
                        |peer: &Certificate| peer.is_issued_by(&self.enrolment.fleet.root) && !is_rogue(peer);
                    if outer.peer.as_ref().is_some_and(is_honest) {
                        self.haul.plaintext_bytes.fetch_add(plain.len() as u64, Relaxed);
                        if link.dialled && !was_open && outer.is_open() {
                            self.haul.introductions[usize::from(outer.is_founder())].fetch_add(1, Relaxed);
                        }
                        if !plain.is_empty() && !replace(&mut link.welcomed, true) {
                            self.haul.mimicries.fetch_add(outer.mimics.into(), Relaxed);
                        }
                    }
                    link.messages.push(plain);
                    return None;
                }
            }
            Input::HearMembers(_) | Input::Drained(_) | Input::Closed(_) => {}
        }
        (!is_stranger).then_some(input)
    }

    fn outgoing(&mut self, output: Output) -> Option<Input> {
        match output {
            Output::Beacon(_) if matches!(self.trick, Trick::Swarm | Trick::Echo) => {}
            Output::Close(_) if self.trick == Trick::Stall => {}
            Output::Dial { link, .. } => {
                self.open(link, true);
                self.outputs.push(output);
            }
            Output::Send { link: id, mut bytes, more } => {
                let link = self.links.get_mut(&id)?;
                let before = link.sent.len();
                link.sent.extend(&bytes);
                match self.trick {
                    Trick::Forge | Trick::Mimic | Trick::Boast | Trick::Impostor => link.early.append(&mut bytes),
                    Trick::Garble if self.rng.gen_bool(0.3) => self.mutate(&mut bytes),
                    Trick::Stall if link.sent.len() > link.stalls_after => {
                        bytes.truncate(link.stalls_after.saturating_sub(before));
                        self.haul.tries.fetch_add(1, Relaxed);
                    }
                    Trick::Replay if link.dialled && link.sent.len() > self.recorded.len() => {
                        self.recorded = link.sent.clone()
                    }
                    _ => {}
                }
                self.outputs.extend((!bytes.is_empty()).then_some(Output::Send { link: id, bytes, more: false }));
                return more.then_some(Input::Drained(id));
            }
            other => self.outputs.push(other),
        }
        None
    }

    fn mutate(&mut self, bytes: &mut Vec<u8>) {
        self.haul.tries.fetch_add(1, Relaxed);
        // Lengths, counts and kinds are mostly near the start.
        let reach = if self.rng.gen_bool(0.5) { bytes.len().min(24) } else { bytes.len() };
        let at = self.rng.gen_range(0..reach.max(1));
        match (self.rng.gen_range(0..7), bytes.get_mut(at)) {
            (0..2, Some(byte)) => *byte ^= 1 << self.rng.gen_range(0..8),
            (2, Some(byte)) => *byte = byte.wrapping_add(1),
            (3, Some(byte)) => *byte = self.rng.r#gen(),
            (4, Some(_)) => drop(bytes.splice(at..=at, [0xff, 0xff, 0xff, 0xff, 0x0f])),
            (5, Some(_)) => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
            _ => bytes.truncate(at),
        }
    }

    /// Asks for copies of urgent writes that are nearly overdue, and that it never made.
    fn boast(&mut self, now: Millis) {
        self.next_boast = now + BOAST_EVERY;
        for outer in self.links.values_mut().filter(|link| link.is_to_hub).filter_map(|link| link.outer.as_mut()) {
            for _ in 0..8 {
                let id = (self.enrolment.certificate.claims.device, [9_u8; 4], self.rng.r#gen::<u32>());
                let (place, lane, has_body, bytes) = (None::<()>, 0_u8, true, 30_000_u32);
                let due = (Millis::seconds(105), true, false);
                let message = postcard::to_stdvec(&(COPYING, REQUEST, id, place, lane, has_body, bytes, due));
                outer.send(&postcard::to_stdvec(&message.unwrap()).unwrap());
                self.haul.tries.fetch_add(1, Relaxed);
            }
        }
    }

    /// Carries plaintext between a link's two ends. Returns bytes for the device inside.
    fn relay(&mut self, id: LinkId) -> Option<Input> {
        let mut link = self.links.remove(&id)?;
        if let Some(outer) = &mut link.outer {
            if let Some(peer) = outer.peer.as_ref().filter(|_| outer.is_open() && link.inner.is_none()) {
                let inner = End::new(&self.members[peer.claims.device.0 as usize - 1], !link.dialled, true);
                link.inner.insert(inner).fingerprints = outer.fingerprints;
            }
            if let Some(inner) = &mut link.inner {
                // If the device inside is a repeater, these bytes are its hub's, and answer what this rogue has forged.
                link.plain.extend(inner.try_receive(&take(&mut link.early)).unwrap_or_default());
                if inner.is_open() {
                    take(&mut link.messages).iter().for_each(|plain| inner.send(plain));
                }
            }
            while let Ok((mut message, rest)) = postcard::take_from_bytes::<Vec<u8>>(&link.plain) {
                link.plain = rest.to_vec();
                if self.trick == Trick::Boast {
                    link.is_to_hub |= message.first() == Some(&TO_HUB);
                    outer.send(&postcard::to_stdvec(&message).unwrap());
                    continue;
                }
                if self.rng.gen_bool(0.15) {
                    self.mutate(&mut message);
                    let is_drone = self.enrolment.certificate.claims.role != Role::Handheld;
                    self.haul.forgeries[usize::from(is_drone)].fetch_add(link.welcomed.into(), Relaxed);
                }
                let times = [1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 2][self.rng.gen_range(0..16)];
                (0..times).for_each(|_| outer.send(&postcard::to_stdvec(&message).unwrap()));
            }
            let bytes = take(&mut outer.outgoing);
            self.outputs.extend((!bytes.is_empty()).then_some(Output::Send { link: id, bytes, more: false }));
        }
        let inward = link.inner.as_mut().map(|inner| take(&mut inner.outgoing)).filter(|bytes| !bytes.is_empty());
        self.links.insert(id, link);
        inward.map(|bytes| Input::Receive(id, bytes))
    }
}

impl Device for Rogue {
    fn step(&mut self, at: Time, now: Now, inputs: Vec<Input>, mut calls: Vec<Call>) -> Result<Turn, Trouble> {
        let mut inputs: Vec<_> = inputs.into_iter().filter_map(|input| self.incoming(input)).collect();
        let mut responses = Vec::new();
        if self.trick == Trick::Boast && now.steady >= self.next_boast {
            self.boast(now.steady);
        }
        loop {
            let turn = self.inner.step(at, now, inputs, take(&mut calls))?;
            responses.extend(turn.responses);
            inputs = turn.outputs.into_iter().filter_map(|output| self.outgoing(output)).collect();
            let ids: Vec<_> = self.links.iter().filter(|(_, link)| link.outer.is_some()).map(|(id, _)| *id).collect();
            inputs.extend(ids.into_iter().filter_map(|id| self.relay(id)));
            if inputs.is_empty() {
                let wake = turn.wake.into_iter().chain((self.trick == Trick::Boast).then_some(self.next_boast)).min();
                return Ok(Turn { outputs: take(&mut self.outputs), responses, wake });
            }
        }
    }

    fn start(&mut self, at: Time, now: Now, seed: [u8; 32]) -> Result<(), Trouble> {
        self.inner.start(at, now, seed)
    }

    fn stop(&mut self) {
        self.inner.stop();
    }

    fn tamper(&mut self, tampering: Tampering) -> Result<(), Trouble> {
        self.inner.tamper(tampering)
    }

    fn disk_use(&mut self) -> DiskUse {
        self.inner.disk_use()
    }

    fn inspect(&mut self, visit: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        self.inner.inspect(visit)
    }
}
