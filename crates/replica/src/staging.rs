//! A shortcut to the state of a fleet that made its first records together, at one site with one hub.
//!
//! It writes what the ordinary path would have left on each disk once everything had settled, but
//! signs a run where that path signs every update, and can work in parallel.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::Create;
use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, DistrictId, Enrolment, Role};
use floodline_record::{
    Body, DeviceId, Draft, Kind, MAX_PACKED, MAX_PACKED_WEIGHT, Record, RecordId, Target, Timestamp, Update, UpdateId,
    Writer, pack,
};

use crate::Millis;
use crate::bodies::{BodyStore, Bundle, Provenance};
use crate::custody::COPIES;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::custody::volumes::Volume;
use crate::gossip::state::{Notice, Topic};
use crate::index::Index;
use crate::log::{Base, Chain, Log, Proof, Sealed, Segment};
use crate::member::{Cache, Cut, Outbox, Pinning};
use crate::membership::Site;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::{HighWaterMarks, Span, Stream, VersionVector};

/// Hands out ids and positions, which must be done in order.
#[derive(Default)]
pub struct Numbering {
    heads: HighWaterMarks,
    positions: u32,
}

pub struct Numbers {
    pub ids: Vec<RecordId>,
    first_position: u32,
}

impl Numbering {
    /// For one batch, given the writer of each of its records.
    pub fn take(&mut self, writers: impl Iterator<Item = DeviceId>) -> Numbers {
        let next = |device| {
            let writer = Writer { device, incarnation: 0 };
            let id = UpdateId { writer, seq: self.heads.get(writer) + 1 };
            self.heads.add(id);
            id
        };
        let numbers = Numbers { ids: writers.map(next).collect(), first_position: self.positions + 1 };
        self.positions += numbers.ids.len() as u32;
        numbers
    }
}

/// Records that one camp's devices made.
pub struct Batch(Vec<Part>);

struct Part {
    segment: Segment,
    sealed: Vec<u8>,
    /// The head of its writer's chain at each update.
    heads: Vec<Chain>,
    bodies: Vec<Option<Body>>,
    bundles: Vec<(BodyRange, Vec<u8>)>,
}

fn member(members: &[Enrolment], device: DeviceId) -> &Enrolment {
    let index = members.binary_search_by_key(&device, |member| member.certificate.claims.device);
    &members[index.expect("every writer is a member")]
}

fn claims(members: &[Enrolment]) -> impl Iterator<Item = &Claims> {
    members.iter().map(|member| &member.certificate.claims)
}

/// Nothing in a fleet of one district.
fn district(device: &Enrolment) -> Option<DistrictId> {
    device.fleet.map.as_ref().filter(|map| map.is_divided())?.first_district(&device.certificate.claims)
}

fn stream(members: &[Enrolment]) -> Stream {
    let hub = claims(members).min_by_key(|claims| (std::cmp::Reverse(claims.role), claims.device));
    Stream(Writer { device: hub.map(|hub| hub.device).unwrap_or_default(), incarnation: 0 })
}

impl Batch {
    /// `members` is the whole fleet, in order. Any `about` is ignored.
    pub fn new(
        members: &[Enrolment],
        numbers: &Numbers,
        at: Timestamp,
        creates: Vec<Create>,
    ) -> Result<Self, floodline_record::BadWrite> {
        let (mut parts, mut writes, mut weight, mut first) = (Vec::new(), Vec::new(), 0, numbers.first_position);
        for (create, &id) in creates.into_iter().zip(&numbers.ids) {
            let (draft, target) =
                (Draft { set: create.fields, ..Draft::default() }, Target::Create { kind: create.kind, about: None });
            let write = draft.into_update(id, at, target, &Record::default())?;
            weight += write.0.weight();
            if weight > MAX_PACKED_WEIGHT / 2 || writes.len() == MAX_PACKED {
                let part = Part::seal(members, first, std::mem::take(&mut writes));
                (first, weight) = (part.segment.span.last + 1, write.0.weight());
                parts.push(part);
            }
            writes.push(write);
        }
        parts.extend((!writes.is_empty()).then(|| Part::seal(members, first, writes)));
        Ok(Self(parts))
    }
}

impl Part {
    fn seal(members: &[Enrolment], first: u32, writes: Vec<(Update, Option<Body>)>) -> Self {
        let (updates, bodies): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
        let span = Span { stream: stream(members), first, last: first + updates.len() as u32 - 1 };
        let (start, needs) = (Chain::default(), VersionVector::default());
        let (mut order, mut runs, mut heads) = (Vec::new(), BTreeMap::new(), Vec::new());
        for update in &updates {
            let run = runs.entry(update.id.writer).or_insert_with(|| {
                order.push(update.id.writer);
                (update.id, start)
            });
            *run = (update.id, run.1.as_previous().written(update));
            heads.push(run.1);
        }
        let secret = |device| &member(members, device).secret;
        let sealed = Sealed {
            span,
            needs: needs.clone(),
            // Parts are made in parallel, so `chain_to` signs each again once the one before it is known.
            proof: Proof::of_positions(secret(span.stream.0.device), start, span.end(), start),
            runs: order
                .iter()
                .map(|writer| Proof::of_writes(secret(writer.device), start.as_previous(), runs[writer], None))
                .collect(),
            packed: pack(updates.iter()),
            form: Default::default(),
        };
        let (segment, sealed) = (Segment::new(span, needs, &sealed.runs, updates), encode(&sealed));
        let long = segment
            .entries()
            .zip(&bodies)
            .filter_map(|((n, update), body)| Some((n, Lane::Creates, update.id, body.as_ref()?)));
        let bundles = Bundle::wrap(span, &long.collect::<Vec<_>>())
            .iter()
            .map(|bundle| (bundle.body_range, encode(bundle)))
            .collect();
        Self { segment, sealed, heads, bodies, bundles }
    }

    /// Returns the head of the stream's chain after this part.
    fn chain_to(&mut self, members: &[Enrolment], before: Chain) -> Chain {
        let Segment { span, needs, .. } = &self.segment;
        let head = std::mem::take(&mut self.heads).into_iter().fold(before, |chain, write| chain.placed(needs, write));
        let proof = Proof::of_positions(&member(members, span.stream.0.device).secret, before, span.end(), head);
        self.sealed = encode(&Sealed { proof, ..decode(&self.sealed).expect("it has just been encoded") });
        head
    }

    fn author(&self) -> DeviceId {
        self.segment.updates[0].id.writer.device
    }
}

pub struct Staging {
    parts: Vec<Part>,
    /// For each part, who holds its creates' bodies.
    holders: Vec<BTreeSet<DeviceId>>,
    /// Each with its author's district.
    notices: Vec<(Option<DistrictId>, Notice)>,
    base: Base,
    /// The handhelds that were their camp's keepers.
    keepers: BTreeSet<DeviceId>,
    /// Each device's records, as a part and an index into it.
    written: BTreeMap<DeviceId, Vec<(u32, u32)>>,
}

fn created(update: &Update) -> Record {
    let mut record = Record::default();
    record.apply(update);
    record
}

impl Staging {
    /// `batches` are in the order in which they were numbered.
    pub fn new(members: &[Enrolment], batches: Vec<Batch>) -> Self {
        let mut parts: Vec<_> = batches.into_iter().flat_map(|batch| batch.0).collect();
        parts.iter_mut().fold(Chain::default(), |before, part| part.chain_to(members, before));
        let (mut base, mut written) = (Base::default(), BTreeMap::<_, Vec<_>>::new());
        for (part, number) in parts.iter().zip(0..) {
            base.vector.raise(part.segment.span.stream, part.segment.span.last);
            for (update, index) in part.segment.updates.iter().zip(0..) {
                base.writers.heads.add(update.id);
                written.entry(update.id.writer.device).or_default().push((number, index));
            }
        }

        let mut settled: Vec<_> = claims(members).filter(|claims| !claims.role.is_vehicle()).collect();
        settled.sort_by_key(|claims| (Site::of(claims), std::cmp::Reverse(claims.role)));
        let camps = settled.chunk_by(|a, b| Site::of(a) == Site::of(b));
        let keepers = camps.flat_map(|camp| camp.iter().take(COPIES)).map(|claims| claims.device).collect();
        let holders = parts.iter().map(|part| Self::choose_holders(members, &keepers, part.author())).collect();
        let mut staging = Self { parts, holders, notices: Vec::new(), base, keepers, written };
        for holder in members.iter().filter(|member| member.certificate.claims.role != Role::Handheld) {
            let claims = &holder.certificate.claims;
            let holdings: Holdings = staging.bundles_of(claims).map(|(_, &(body_range, _))| body_range).collect();
            let notice =
                Notice::sign(&holder.secret, (Topic::Holdings(Volume::default()), claims.device), 1, &holdings);
            staging.notices.extend((!staging.parts.is_empty()).then_some((district(holder), notice)));
        }
        staging
    }

    /// The author's own shelter and two that its camp happened on. A fleet with few shelters makes up the number.
    fn choose_holders(members: &[Enrolment], keepers: &BTreeSet<DeviceId>, author: DeviceId) -> BTreeSet<DeviceId> {
        let home = Site::of(&member(members, author).certificate.claims);
        let mut candidates: Vec<_> =
            claims(members).filter(|c| c.role != Role::Handheld || keepers.contains(&c.device)).collect();
        let luck = |claims: &Claims| {
            crate::storage::rows::fingerprint(&(member(members, author).certificate.claims.camp, claims.device))
        };
        let is_abroad = |claims: &Claims| district(member(members, claims.device)) != district(member(members, author));
        candidates.sort_by_cached_key(|claims| {
            (std::cmp::Reverse(claims.role), Site::of(claims) != home, is_abroad(claims), luck(claims))
        });
        let mut sites = BTreeSet::new();
        let (apart, rest): (Vec<&Claims>, Vec<_>) =
            candidates.iter().partition(|c| c.role == Role::Shelter && sites.insert(Site::of(c)));
        apart.into_iter().chain(rest).take(COPIES).map(|claims| claims.device).collect()
    }

    fn bundles_of<'a>(&'a self, device: &'a Claims) -> impl Iterator<Item = (&'a Part, &'a (BodyRange, Vec<u8>))> {
        self.parts.iter().zip(&self.holders).flat_map(move |(part, holders)| {
            let holds = move |body_range: &BodyRange| {
                holders.contains(&device.device) || (body_range.lane == Lane::Edits && device.role != Role::Handheld)
            };
            part.bundles.iter().filter(move |(body_range, _)| holds(body_range)).map(move |bundle| (part, bundle))
        })
    }

    fn fill_log(&self, disk: &mut dyn Disk, role: Role, device: DeviceId) {
        let mut log = Log::open(disk);
        let mut index = Index::open(disk, &log, role, device);
        for part in &self.parts {
            let new = log
                .add_segment(disk, &part.segment, &part.sealed, None)
                .expect("batches are in the order of their numbers");
            index.merge(disk, &log, &new, Millis(0));
            index.fold_all(disk, &log, Millis(0));
            commit(disk);
        }
    }

    pub fn fill_pool(&self, pool: &crate::Pool) {
        self.parts.iter().for_each(|part| pool.add(&Vec::from_iter(&part.segment.updates)));
    }

    /// The devices that share `checks` then share the segments too, and need not decode them.
    pub fn share_segments(&self, checks: &crate::Checks) {
        self.parts.iter().for_each(|part| part.segment.remember(&part.sealed, checks));
    }

    /// Writes and commits the rows that devices of that role start with alike, so that they can be copied or shared.
    pub fn fill_common(&self, role: Role, disk: &mut dyn Disk) {
        self.fill_log(disk, role, DeviceId::default());
        commit(disk);
    }

    /// Whether a device starts with its role's common rows, made on a disk like this one. Every shelter does.
    pub fn has_common(&self, device: &Claims, disk: &dyn Disk) -> bool {
        match device.role {
            Role::Shelter => true,
            Role::Handheld => self.keepers.contains(&device.device) && self.fits_on(disk),
            // A vehicle indexes what its own crew has written.
            _ => !self.written.contains_key(&device.device),
        }
    }

    /// Writes and commits one device's rows. A shelter's disk must already have the common ones, and another's may.
    pub fn fill(&self, device: &Enrolment, disk: &mut dyn Disk) {
        let claims = &device.certificate.claims;
        if self.parts.is_empty() {
            return;
        }
        if claims.role != Role::Handheld || self.keepers.contains(&claims.device) {
            match claims.role {
                _ if disk.bytes(Table::Segments) > 0 => {}
                Role::Handheld if !self.fits_on(disk) => self.fill_keeper(device, disk),
                role => self.fill_log(disk, role, claims.device),
            }
            let (own, is_divided) = (district(device), device.fleet.map.as_ref().is_some_and(|map| map.is_divided()));
            for (district, notice) in &self.notices {
                if !is_divided || notice.pin.1 == claims.device || (own.is_some() && *district == own) {
                    disk.save(Table::Notices, &encode(&notice.pin), notice);
                }
            }
            self.fill_body_store(claims, disk);
        }
        self.fill_own(claims, disk);
        crate::storage::migrations::mark_current(disk);
        commit(disk);
    }

    fn fits_on(&self, disk: &dyn Disk) -> bool {
        let mut bytes = 0;
        self.parts.iter().flat_map(|part| &part.segment.updates).all(|update| {
            bytes += update.weight() as u64;
            bytes < disk.capacity() / 3
        })
    }

    /// A keeper that had no room for everything has kept its own camp's records, the busier kinds first.
    fn fill_keeper(&self, device: &Enrolment, disk: &mut dyn Disk) {
        let claims = &device.certificate.claims;
        let mut log = Log::open(disk);
        let mut index = Index::open(disk, &log, claims.role, claims.device);
        log.skip_to(disk, self.base.clone());
        index.start_over(disk, &log);
        crate::doubts::note_skip(disk);
        let is_local = |part: &&Part| {
            device.fleet.members.get(&part.author()).is_some_and(|author| author.claims.camp == claims.camp)
        };
        for kind in [Kind::Roster, Kind::Supply, Kind::Person, Kind::Sighting] {
            for part in self.parts.iter().filter(is_local) {
                let of_kind =
                    part.segment.updates.iter().filter(|update| update.target == Target::Create { kind, about: None });
                if disk.bytes(Table::Records) < disk.capacity() / 9 {
                    index.adopt(disk, of_kind.map(|update| (update.id, created(update))).collect(), Millis(0));
                    commit(disk);
                }
            }
        }
    }

    fn fill_body_store(&self, claims: &Claims, disk: &mut dyn Disk) {
        let mut body_store = BodyStore::default();
        for (number, (part, (body_range, bytes))) in self.bundles_of(claims).enumerate() {
            let inside = |(n, update): &(u32, &Update)| {
                body_range.lane == Lane::Creates
                    && (body_range.span.first..=body_range.span.last).contains(n)
                    && update.body.is_some()
            };
            let bodies: Vec<_> = part.segment.entries().filter(inside).map(|(n, update)| (n, update.id)).collect();
            body_store.store_bundle(disk, *body_range, bytes, &bodies, Provenance::Charge, Millis(0));
            if number % 64 == 63 {
                commit(disk);
            }
        }
    }

    fn fill_own(&self, claims: &Claims, disk: &mut dyn Disk) {
        let own = self.written.get(&claims.device).into_iter().flatten();
        let own = own.map(|&(part, index)| (&self.parts[part as usize], index as usize));
        if let Some((part, index)) = own.clone().next_back() {
            Outbox::start_after(disk, part.segment.updates[index].id);
        }
        for (part, index) in own.clone() {
            let id = part.segment.updates[index].id;
            part.bodies[index].iter().for_each(|body| Cache::put_body(disk, id, id, body));
        }
        if claims.role == Role::Shelter {
            return;
        }
        let mut cache = Cache::open(disk, claims.device);
        let (vector, heads) = (self.base.vector.clone(), self.base.writers.heads.of(claims.device));
        cache.cut = Cut { frontier: vector.clone(), vector, heads, ..Cut::default() };
        for (part, index) in own {
            let update = &part.segment.updates[index];
            cache.keep(disk, update.id, Pinning::Exact, &created(update));
        }
        cache.fold(disk, |_| false);
    }
}

fn commit(disk: &mut dyn Disk) {
    disk.commit().expect("the records that exist at the start must fit on their devices");
}
