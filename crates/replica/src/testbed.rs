//! A few replicas on one thread, for tests that must reach inside them or stop a contact at an exact point.
//!
//! Each is its own hub, and two meet only when a test says so, until it gathers them all in one place.

use std::collections::BTreeMap;

use floodline_api::{Create, Edit, Kind, RecordView, Refusal, Reply, Request, Response, Session, Written};
use floodline_custody::release::{Grounds, Release, permit};
use floodline_disk::{Damage, Disk, MemoryDisk, Table};
use floodline_fleet::{Applicant, Authority, DistrictId, DistrictMap, Enrolment, MappedCamp, Role};
use floodline_record::{RecordId, Timestamp};
use rand_chacha::rand_core::RngCore;
use serde_json::{Value, json};

use crate::link::message::Bond;
use crate::meter::{Meter, Reading};
use crate::{
    Action, Address, Bookmark, Consignment, Freight, Heard, LinkId, Millis, Now, Options, Replica, Source, Unloaded,
};

const STEP: Millis = Millis(10);
/// What crosses a link in one step, each way. It is about the radio's speed.
const STEP_BYTES: usize = 2500;

pub(crate) struct Testbed {
    pub devices: Vec<Replica>,
    now: Millis,
    beacons: BTreeMap<Address, Vec<u8>>,
    /// The links that the devices have dialled since they were gathered.
    gathered: Option<Vec<Contact>>,
    /// The thin links and those that stay up, which carry bytes at every step.
    thin: Vec<Contact>,
    /// Devices that are heard but take no connection, as behind NAT.
    pub unreachable: Vec<usize>,
    /// Devices whose settings list all the others as peers.
    pub listing: Vec<usize>,
    /// Pairs of devices that do not hear each other.
    pub apart: Vec<[u64; 2]>,
    /// What each device's host keeps outside its disk.
    pub mementos: BTreeMap<usize, crate::Mementos>,
}

/// The two ends of a link, each with its device's index.
#[derive(Clone, Copy)]
pub(crate) struct Contact(pub [(usize, LinkId); 2]);

impl Testbed {
    /// The devices that are not vehicles are all of one camp.
    pub fn new(roles: &[Role]) -> Self {
        let applicants = roles.iter().zip(0_u8..).map(|(&role, n)| {
            let camp = (!role.is_vehicle()).then(|| "north".into());
            Applicant { name: format!("{}-{n}", role.name()), role, camp, seed: [n; 32] }
        });
        let enrolments = Authority::found("valley", Timestamp(0), [255; 32]).enrol(applicants);
        Self::of(enrolments)
    }

    /// Each device has a role and a district. All but the vehicles have a camp each, and a vehicle with no district is
    /// a border carrier. The map names publishers, as an earlier release's did.
    pub fn divided(devices: &[(Role, Option<u8>)]) -> Self {
        let mut authority = Authority::found("province", Timestamp(0), [255; 32]);
        let mut enrolments = authority.enrol(devices.iter().zip(0_u8..).map(|(&(role, _), n)| {
            let camp = (!role.is_vehicle()).then(|| format!("camp-{n}"));
            Applicant { name: format!("{}-{n}", role.name()), role, camp, seed: [n; 32] }
        }));
        let mut map = DistrictMap::default();
        for number in 0..=devices.iter().filter_map(|&(_, district)| district).max().unwrap_or(0).max(1) {
            map.find_or_add(&format!("district-{number}")).unwrap();
        }
        for (claims, &(_, district)) in authority.fleet.members.values().map(|it| &it.claims).zip(devices) {
            match (claims.camp, district.map(DistrictId)) {
                (Some(camp), Some(district)) => {
                    let name = authority.fleet.camp_name(camp).unwrap().clone();
                    map.camps.insert(camp, MappedCamp { name, district, position: None });
                }
                (Some(_), None) => {}
                (None, district) => _ = map.vehicles.insert(claims.device, district),
            }
        }
        map.appoint_publishers(authority.fleet.members.values().map(|it| &it.claims));
        authority.issue_map_to(map, &mut enrolments);
        Self::of(enrolments)
    }

    /// The publisher's whole log as an edition, byte for byte as earlier releases sealed one.
    pub fn edition_by(&self, signers: [usize; 2]) -> Freight {
        use crate::storage::rows::{decode, encode};
        use crate::version::{Span, Stream, VersionVector};
        let [publisher, witness] = signers.map(|it| &self.devices[it]);
        let cut = Vec::from_iter(publisher.log.items_from(0).map(|(_, item)| item.span));
        let mut updates = Vec::new();
        cut.iter()
            .for_each(|&span| _ = publisher.log.visit(&*publisher.cx.disk, span, |_, it| updates.push(it.clone())));
        let packed = floodline_record::Coder::default().encode(&updates, floodline_record::Digests::Omitted);
        let device = floodline_fleet::edition_alias(publisher.me.device);
        let stream = Stream(floodline_record::Writer { device, incarnation: 7 });
        let (span, needs) = (Span { stream, first: 1, last: updates.len() as u32 }, VersionVector::default());
        let (before, district) = (crate::log::Chain::default(), publisher.districts.own().unwrap());
        let draft = encode(&(span, &needs, before, district, &cut));
        let hash = *blake3::Hasher::new().update(&draft).update(&packed).finalize().as_bytes();
        let head = decode(&blake3::hash(&encode(&(hash, witness.me.device))).as_bytes()[..16]).unwrap();
        let proof = crate::log::Proof::of_positions(&publisher.enrolment.secret, before, span.end(), head);
        let imprint = (district, cut, witness.me.device, witness.enrolment.secret.sign("edition witness", &hash));
        let (runs, tag) = (0_u8, 1_u8);
        Freight::of_segment(span, encode(&(span, needs, proof, runs, serde_bytes::Bytes::new(&packed), tag, imprint)))
    }

    pub fn of(enrolments: Vec<Enrolment>) -> Self {
        let open = |(enrolment, n)| {
            let disk = Box::new(MemoryDisk::new(1 << 30));
            Replica::open(
                enrolment,
                disk,
                Options { meter: Meter::counting(), ..Options::default() },
                [n; 32],
                Now::default(),
            )
            .unwrap()
        };
        let devices = enrolments.into_iter().zip(0_u8..).map(open).collect();
        let mut bed = Self {
            devices,
            now: Millis(0),
            beacons: BTreeMap::new(),
            gathered: None,
            thin: Vec::new(),
            unreachable: Vec::new(),
            listing: Vec::new(),
            apart: Vec::new(),
            mementos: BTreeMap::new(),
        };
        bed.wait(Millis::minutes(1));
        bed
    }

    fn step(&mut self) -> Vec<Action> {
        self.now = self.now + STEP;
        let now = Now { wall: Timestamp(self.now.as_seconds() as i64), steady: self.now };
        self.devices.iter_mut().for_each(|device| device.tick(now));
        let mut actions = Vec::new();
        for contact in self.gathered.iter().flatten().chain(&self.thin).copied().collect::<Vec<_>>() {
            actions.extend(self.carry(contact));
        }
        actions.extend((0..self.devices.len()).flat_map(|device| self.poll(device)));
        actions
    }

    fn poll(&mut self, device: usize) -> Vec<Action> {
        let actions = self.devices[device].poll().unwrap();
        for action in &actions {
            match (action, &mut self.gathered) {
                (Action::Remember(memento, bytes), _) => {
                    self.mementos.entry(device).or_default().insert(*memento, bytes.clone());
                }
                (Action::Beacon(beacon), _) => {
                    self.beacons.remove(&Address(device as u64));
                    self.beacons.extend(beacon.clone().map(|beacon| (Address(device as u64), beacon)));
                    self.spread_beacons();
                }
                (&Action::Dial { link, address }, Some(_)) if self.unreachable.contains(&(address.0 as usize)) => {
                    self.devices[device].closed(link);
                }
                (&Action::Dial { link, address }, Some(contacts)) => {
                    let other = address.0 as usize;
                    contacts.push(Contact([(device, link), (other, self.devices[other].accept())]));
                }
                (&Action::Close(link), Some(contacts)) => {
                    let closed = contacts.extract_if(.., |contact| contact.0.contains(&(device, link))).next();
                    closed.into_iter().for_each(|contact| self.cut(contact));
                }
                _ => {}
            }
        }
        actions
    }

    /// Moves one step's bytes each way.
    fn carry(&mut self, Contact([a, b]): Contact) -> Vec<Action> {
        let mut actions = Vec::new();
        for ((from, sending), (to, receiving)) in [(a, b), (b, a)] {
            actions.extend(self.poll(from));
            let bytes = self.devices[from].transmit(sending, STEP_BYTES).unwrap();
            if !bytes.is_empty() {
                self.devices[to].receive(receiving, &bytes);
            }
        }
        actions
    }

    fn spread_beacons(&mut self) {
        for (device, own) in self.devices.iter_mut().zip(0..).filter(|_| self.gathered.is_some()) {
            let is_apart = |other| self.apart.contains(&[own, other]) || self.apart.contains(&[other, own]);
            let others = self.beacons.iter().filter(|(address, _)| address.0 != own && !is_apart(address.0));
            let is_listed = self.listing.contains(&(own as usize));
            device
                .hear(others.map(|(&address, beacon)| Heard { address, beacon: beacon.clone(), is_listed }).collect());
        }
    }

    /// From now on every device hears every other. A test may first have removed the last ones.
    pub fn gather(&mut self) {
        self.beacons.retain(|address, _| address.0 < self.devices.len() as u64);
        self.gathered = Some(Vec::new());
        self.spread_beacons();
    }

    /// Moves a device's rows to a disk of that capacity, and pads its outbox until that percentage is free.
    pub fn shrink_disk(&mut self, device: usize, capacity: u64, percent_free: u64) {
        let (device, mut disk) = (&mut self.devices[device], MemoryDisk::new(capacity));
        for table in Table::ALL {
            device.cx.disk.scan(table, &[], &mut |key, value| {
                disk.put(table, key, value);
                true
            });
        }
        disk.delete(Table::Outbox, b"ballast");
        disk.put(Table::Outbox, b"ballast", &vec![0; (disk.room() - capacity / 100 * percent_free) as usize]);
        device.cx.disk = Box::new(disk);
        device.make_room();
    }

    /// Opens a device that has no links again, on the same disk.
    pub fn restart(&mut self, device: usize, is_read_only: bool) {
        let mut old = self.devices.remove(device);
        let mementos = self.mementos.get(&device).cloned().unwrap_or_default();
        let (options, mut seed) =
            (Options { is_read_only, mementos, wire: old.cx.wire, meter: old.cx.meter, ..Options::default() }, [0; 32]);
        old.cx.rng.fill_bytes(&mut seed);
        let now = Now { wall: old.cx.wall, steady: self.now };
        self.devices.insert(device, Replica::open(old.enrolment, old.cx.disk, options, seed, now).unwrap());
        self.beacons.remove(&Address(device as u64));
    }

    /// Restarts it as the next release.
    pub fn upgrade(&mut self, device: usize) {
        self.devices[device].cx.wire = crate::Wire::REHEARSAL;
        self.restart(device, false);
        self.wait(Millis::minutes(1));
    }

    /// Restarts it after a repair that could not copy the rows that are `lost`.
    pub fn repair(&mut self, device: usize, lost: impl Fn(Table, &[u8]) -> bool) {
        let old = &mut self.devices[device];
        let mut fresh = MemoryDisk::new(old.cx.disk.capacity());
        for table in crate::tables_to_salvage(old.me.role) {
            old.cx.disk.scan(table, &[], &mut |key, value| {
                if !lost(table, key) {
                    fresh.put(table, key, value);
                }
                true
            });
        }
        let bytes_before = Table::ALL.map(|table| old.cx.disk.bytes(table)).to_vec();
        crate::salvage(&mut fresh, &old.enrolment, &Damage { bytes_before, ..Damage::default() });
        old.cx.disk = Box::new(fresh);
        self.restart(device, false);
    }

    /// Restarts it on an empty disk, with nothing left outside it either.
    pub fn wipe(&mut self, device: usize) {
        self.mementos.remove(&device);
        self.devices[device].cx.disk = Box::new(MemoryDisk::new(1 << 30));
        self.restart(device, false);
        self.wait(Millis::minutes(1));
    }

    pub fn fill_drive(&mut self, device: usize) -> Vec<Freight> {
        let (mut drive, mut next) = (Vec::new(), Some(Bookmark::default()));
        while let Some(from) = next {
            let loaded = self.devices[device].load(from);
            drive.extend(loaded.freight);
            next = loaded.next;
        }
        drive
    }

    /// Goes round the drive as `floodline drive take` does. Returns what is left out in the end.
    pub fn take_drive(&mut self, device: usize, drive: &[Freight], source: Source) -> Unloaded {
        let mut consignment = Consignment { freight: drive.to_vec(), source, after_segments: false, last_box: [1; 16] };
        loop {
            let unloaded = self.devices[device].unload(&consignment).unwrap();
            self.wait(Millis::seconds(2));
            if unloaded.new == 0 && std::mem::replace(&mut consignment.after_segments, true) {
                self.devices[device].finish_unloading((unloaded == Unloaded::default()).then_some(&[[1; 16]]));
                return unloaded;
            }
        }
    }

    /// The links that are open stay so, but carry nothing more.
    pub fn freeze_links(&mut self) {
        self.gathered = Some(Vec::new());
    }

    /// From now on no device hears another.
    pub fn scatter(&mut self) {
        self.gathered.take().into_iter().flatten().for_each(|contact| self.cut(contact));
        self.devices.iter_mut().for_each(|device| device.hear(Vec::new()));
    }

    /// The device's work since this was last asked, and its costliest step.
    pub fn work(&self, device: usize) -> Reading {
        self.devices[device].cx.meter.read()
    }

    pub fn wait(&mut self, span: Millis) {
        (0..span.0 / STEP.0).for_each(|_| drop(self.step()));
    }

    /// Lets a long time pass, in steps of some minutes. No link may be open.
    pub fn skip(&mut self, span: Millis) {
        let until = self.now + span;
        while self.now < until {
            self.now = self.now + Millis::minutes(10);
            self.step();
        }
    }

    pub fn ask(&mut self, device: usize, request: Request) -> Reply {
        self.try_to_ask(device, request).unwrap()
    }

    pub fn try_to_ask(&mut self, device: usize, request: Request) -> Result<Reply, Refusal> {
        self.ask_in_session(device, request, None).result
    }

    pub fn ask_in_session(&mut self, device: usize, request: Request, session: Option<&Session>) -> Response {
        self.devices[device].request(request, session);
        loop {
            for action in self.step() {
                if let Action::Respond { response, .. } = action {
                    return response;
                }
            }
        }
    }

    fn write(&mut self, device: usize, request: Request) -> Written {
        let Reply::Written(written) = self.ask(device, request) else { panic!("not a write") };
        written
    }

    pub fn create(&mut self, device: usize, fields: Value) -> RecordId {
        let fields = serde_json::from_value(fields).unwrap();
        self.write(device, Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })).record
    }

    pub fn edit(&mut self, device: usize, record: RecordId, edit: Value) -> Written {
        self.write(device, Request::Edit(record, serde_json::from_value::<Edit>(edit).unwrap()))
    }

    pub fn read(&mut self, device: usize, record: RecordId) -> Option<RecordView> {
        let Reply::Reading(reading) = self.ask(device, Request::Read(record)) else { panic!("not a reading") };
        reading.view().cloned()
    }

    /// As `read`, for a device that may be catching up.
    pub fn shown(&mut self, device: usize, record: RecordId) -> Option<RecordView> {
        match self.try_to_ask(device, Request::Read(record)) {
            Ok(Reply::Reading(reading)) => reading.view().cloned(),
            Err(Refusal::CatchingUp) => None,
            other => panic!("not a reading: {other:?}"),
        }
    }

    pub fn connect(&mut self, dialler: usize, other: usize) -> Contact {
        let link = self.devices[dialler].open_link(Some((Address(other as u64), Bond::Far)));
        Contact([(dialler, link), (other, self.devices[other].accept())])
    }

    /// Opens a link that carries bytes at every step.
    pub fn stay_linked(&mut self, dialler: usize, other: usize) {
        let contact = self.connect(dialler, other);
        self.keep_carrying(contact);
    }

    /// From now on the link carries bytes at every step, and either end may hang up.
    pub fn keep_carrying(&mut self, contact: Contact) {
        self.thin.push(contact);
    }

    pub fn connect_thin(&mut self, dialler: usize, other: usize, class: crate::LinkClass) -> Contact {
        let contact = Contact([dialler, other].map(|end| (end, self.devices[end].open_thin(class, end == dialler))));
        self.thin.push(contact);
        contact
    }

    /// Moves bytes for that long, or until `is_done`. Neither end may hang up.
    pub fn run(&mut self, Contact([a, b]): Contact, span: Millis, is_done: impl Fn(&[Replica]) -> bool) {
        for _ in 0..span.0 / STEP.0 {
            self.carry(Contact([a, b]));
            self.step();
            let is_open = |&(device, link): &(usize, LinkId)| self.devices[device].links.contains_key(&link);
            assert!([a, b].iter().all(is_open), "the link was dropped");
            if is_done(&self.devices) {
                return;
            }
        }
    }

    pub fn cut(&mut self, contact: Contact) {
        self.thin.retain(|thin| thin.0 != contact.0);
        contact.0.into_iter().for_each(|(device, link)| self.devices[device].closed(link));
    }

    /// A pass of 30 seconds, which ends early if `is_done`.
    pub fn meet_until(&mut self, dialler: usize, other: usize, is_done: impl Fn(&[Replica]) -> bool) {
        let contact = self.connect(dialler, other);
        self.run(contact, Millis::seconds(30), is_done);
        self.cut(contact);
    }

    pub fn meet(&mut self, dialler: usize, other: usize) {
        self.meet_until(dialler, other, |_| false);
    }
}

pub(crate) fn copy_of(disk: &dyn Disk) -> Box<MemoryDisk> {
    let mut copy = Box::new(MemoryDisk::new(disk.capacity()));
    for table in Table::ALL {
        disk.scan(table, &[], &mut |key, row| {
            copy.put(table, key, row);
            true
        });
    }
    copy
}

/// Text that is the same for the same seed, and hardly compresses.
pub(crate) fn noise(seed: usize, bytes: usize) -> Value {
    let mut random = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut random);
    json!(random.iter().map(|byte| char::from(b'0' + byte % 40)).collect::<String>())
}

pub fn doubt_about_marks(device: &mut Replica) -> Option<floodline_api::Doubt> {
    let Replica { cx, me, log, waiting, stand_ins, fetch_requests, past, .. } = device;
    let can_vouch = !me.role.is_vehicle() && !past.is_suspect(log.vector(), cx.now);
    crate::client::marks::marks_in_index(cx, log, waiting, stand_ins, fetch_requests, can_vouch, None).doubt
}

/// Lets a test drop copies to set a scene.
pub(crate) fn released<T: Copy>(copies: &[T]) -> Vec<Release<T>> {
    copies.iter().filter_map(|&copy| permit(copy, Grounds::Duplicate)).collect()
}
