//! The hold: the bodies that this device has pledged to keep.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_context::Millis;
use floodline_context::fault::Fault;
use floodline_context::meter::{self, Work};
use floodline_context::rows::{Rows, decode, encode};
use floodline_context::version::{Position, Span, Stream};
use floodline_disk::{Disk, Table};
use floodline_log::{Checkpoints, Entry, Log};
use floodline_membership::Membership;
use floodline_record::{Body, DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::bundle::Bundle;
use super::unpacked::Unpacked;
use crate::changed_bodies::ChangedBodies;
use crate::holdings::{BodyRange, Holdings, Lane};
use crate::release::{Grounds, Release, permit};
use crate::unjudged::Unjudged;
use crate::volume::Volume;

const SETBACKS: &[u8] = b"setbacks";
/// A camp is normally passed several times in this, so a bundle waits no longer for a particular carrier.
const CARRIER_COMES_WITHIN: Millis = Millis::hours(48);

/// A reader that is further behind than this weighs every bundle again, which then costs little more than the changes would.
const MAX_CHANGES: usize = 1 << 12;

/// Counts the changes to the hold's bundles, and to what is known of their other holders.
#[derive(Clone, Copy, Default)]
pub struct Revision(usize);

/// How a bundle came to be here. The earlier ones put more of the duty to deliver it on this device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Provenance {
    /// It was written in this device's camp.
    Native,
    /// This is the copy that is counted on to reach the three sites.
    Charge,
    /// Other copies are on their way too.
    Spare,
}

/// What is known of a bundle without opening it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub bytes: u32,
    pub provenance: Provenance,
    /// The devices outside the camp that have confirmed a copy from this one.
    pub handed_to: Vec<DeviceId>,
    pub arrived: Millis,
    /// Its age in hours then.
    age: u8,
    /// When it came, or was last handed on.
    pub moved: Millis,
    /// The best score among the carriers that it was handed to.
    pub best_carrier: f32,
    /// How many setbacks there had been when it last moved.
    setbacks: u32,
    /// It has been found to be lasting since the last setback, which saves finding that again.
    #[serde(skip)]
    pub is_lasting: bool,
    /// A handheld hub took it in this run for shelters further on, and no vehicle has taken it from here yet.
    #[serde(skip)]
    pub awaits_a_carrier: bool,
}

/// A bundle is light if it is no more than this, and about as much again as its summaries, which go everywhere anyway.
const LIGHT_BYTES: u64 = 1024;
const LIGHT_BYTES_A_POSITION: u64 = 24;

/// Whether a bundle of that size is a light one of edits.
pub fn is_light(BodyRange { lane, span }: BodyRange, bytes: u32) -> bool {
    let positions = u64::from(span.last.saturating_sub(span.first));
    lane == Lane::Edits && u64::from(bytes) <= LIGHT_BYTES + LIGHT_BYTES_A_POSITION * positions
}

/// Whether a bundle of that size is meant for every shelter.
pub fn spreads(body_range: BodyRange, bytes: u32) -> bool {
    body_range.lane == Lane::Remains || is_light(body_range, bytes)
}

impl Manifest {
    pub fn spreads(&self, body_range: BodyRange) -> bool {
        spreads(body_range, self.bytes)
    }

    /// Of a bundle that was written in this camp at time zero, and has not moved. Tests start from it.
    pub fn native() -> Self {
        Self {
            bytes: 1,
            provenance: Provenance::Native,
            handed_to: Vec::new(),
            arrived: Millis(0),
            age: 0,
            moved: Millis(0),
            best_carrier: 0.0,
            setbacks: 0,
            is_lasting: false,
            awaits_a_carrier: false,
        }
    }

    /// Whether it should stay for the next vehicle, even though it is safe elsewhere and room is short.
    pub fn is_passing_through(&self, now: Millis) -> bool {
        self.awaits_a_carrier && now - self.arrived < CARRIER_COMES_WITHIN
    }

    pub fn age(&self, now: Millis) -> u8 {
        self.age.saturating_add(((now - self.arrived).0 / Millis::hours(1).0).try_into().unwrap_or(u8::MAX))
    }
}

#[derive(Default)]
pub struct BodyStore {
    pub bundles: BTreeMap<BodyRange, Manifest>,
    /// The bundles and the log's loose entries together.
    held: Holdings,
    /// Streams of which more is held than when `take_grown` was last called.
    grown: BTreeSet<Stream>,
    /// The bodies that have come, by whatever way, since `take_gained` was last called.
    gained: Vec<(Position, UpdateId)>,
    pub changed_bodies: ChangedBodies,
    /// Heavy bundles of edits, whose remains are about to be made.
    pub rested: Vec<BodyRange>,
    /// How often this disk has had word that what was lasting may be so no longer.
    setbacks: u32,
    unpacked: RefCell<Unpacked>,
    revision: Revision,
    /// The bundle of each of the latest revisions.
    changes: VecDeque<BodyRange>,
    /// Nothing until the first eviction, and so always on a shelter.
    unjudged: RefCell<Option<Unjudged>>,
    /// The bundles by the week in which they came, unless some have gone since that was last needed.
    by_volume: OnceCell<BTreeMap<Volume, Holdings>>,
}

impl BodyStore {
    pub fn open(disk: &dyn Disk, log: &Log) -> Self {
        let mut body_store = Self { setbacks: disk.load(Table::State, SETBACKS).unwrap_or(0), ..Self::default() };
        disk.each(Table::Manifest, &[], |key, manifest| {
            body_store.bundles.extend(decode(key).map(|body_range| (body_range, manifest)))
        });
        body_store.recount(log);
        body_store
    }

    fn recount(&mut self, log: &Log) {
        let loose = log.loose_spans().flat_map(BodyRange::both);
        self.held = self.bundles.keys().copied().chain(loose).collect();
    }

    pub fn held(&self) -> &Holdings {
        &self.held
    }

    /// The bundles, by the week in which they came.
    pub fn by_volume(&self) -> &BTreeMap<Volume, Holdings> {
        self.by_volume.get_or_init(|| {
            meter::count(Work::Item, self.bundles.len());
            let mut volumes = BTreeMap::<_, Vec<_>>::new();
            for (&body_range, manifest) in &self.bundles {
                volumes.entry(Volume::at(manifest.arrived)).or_default().push(body_range);
            }
            volumes.into_iter().map(|(volume, held)| (volume, Holdings::from_iter(held))).collect()
        })
    }

    /// Shows eviction each bundle that may have enough holders, with its size. If `may_have_enough` says that one has too
    /// few, it is not shown again until a receipt speaks of it, or the membership changes.
    pub fn judge(&self, membership: &Membership, mut may_have_enough: impl FnMut(BodyRange, u32) -> bool) {
        let (mut unjudged, membership) = (self.unjudged.borrow_mut(), membership.revision + membership.admitted());
        unjudged.take_if(|it| it.membership != membership);
        let unjudged = unjudged.get_or_insert_with(|| Unjudged::all_of(&self.bundles, membership));
        unjudged.catch_up(&self.bundles);
        meter::count(Work::Item, unjudged.bundles.len());
        unjudged.bundles.retain(|&body_range, &mut bytes| may_have_enough(body_range, bytes));
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// In order. It is nothing if any bundle may have changed.
    pub fn changed_since(&self, then: Revision) -> Option<Vec<BodyRange>> {
        let first = self.changes.len().checked_sub(self.revision.0 - then.0)?;
        Some(Vec::from_iter(BTreeSet::from_iter(self.changes.range(first..).copied())))
    }

    fn note_change(&mut self, body_range: BodyRange) {
        if self.changes.len() == MAX_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back(body_range);
        self.revision.0 += 1;
    }

    /// Something has happened that may bear on every bundle.
    pub fn note_all_changed(&mut self) {
        self.changes.clear();
        self.unjudged.take();
        self.revision.0 += 1;
    }

    /// Another device's receipt has replaced an earlier one.
    pub fn note_receipt(&mut self, before: &Holdings, after: &Holdings) {
        let gained = Vec::from_iter(after.beyond(before));
        if let Some(unjudged) = self.unjudged.get_mut() {
            gained.iter().for_each(|&body_range| unjudged.note_holder(body_range));
        }
        for BodyRange { lane, span } in gained.into_iter().chain(before.beyond(after)) {
            let earlier =
                self.bundles.range(..=BodyRange { lane, span: Span { first: span.last, last: u32::MAX, ..span } });
            // This can miss a bundle that has a shorter one within it, which then waits for the next queue.
            let overlaps = |body_range: &BodyRange| {
                body_range.lane == lane && body_range.span.stream == span.stream && body_range.span.last >= span.first
            };
            let body_ranges: Vec<_> = earlier.rev().map(|(&body_range, _)| body_range).take_while(overlaps).collect();
            body_ranges.into_iter().for_each(|body_range| self.note_change(body_range));
        }
    }

    pub fn has_any_of(&self, span: Span) -> bool {
        BodyRange::both(span).into_iter().any(|body_range| self.held.touches(body_range))
    }

    /// Those outside the camp who have confirmed a copy of the bundle that has this position.
    pub fn handed_to(&self, lane: Lane, position: Position) -> impl Iterator<Item = DeviceId> {
        let nearest =
            self.bundles.range(..=BodyRange { lane, span: Span { last: u32::MAX, ..position.into() } }).next_back();
        let has_it = |body_range: &BodyRange| {
            body_range.lane == lane && body_range.span.stream == position.stream && body_range.span.last >= position.n
        };
        nearest
            .filter(|(body_range, _)| has_it(body_range))
            .into_iter()
            .flat_map(|(_, manifest)| manifest.handed_to.iter().copied())
    }

    pub fn take_grown(&mut self) -> BTreeSet<Stream> {
        std::mem::take(&mut self.grown)
    }

    pub fn take_gained(&mut self) -> Vec<(Position, UpdateId)> {
        std::mem::take(&mut self.gained)
    }

    /// The log has gained a loose entry, with its body.
    pub fn note_loose(&mut self, disk: &mut dyn Disk, entry: &Entry) {
        let update = &entry.write.update;
        if update.body.is_some() {
            disk.save(Table::BodyIndex, &update.id.to_key(), &(Lane::of(update), entry.position));
            self.changed_bodies.note(update.id);
            self.gained.push((entry.position, update.id));
        }
        BodyRange::both(entry.position).into_iter().for_each(|body_range| self.held.insert(body_range));
        self.grown.insert(entry.position.stream);
    }

    /// Takes over the bodies of entries that the log has just sealed.
    pub fn store_native(&mut self, disk: &mut dyn Disk, bundles: &[Bundle], now: Millis) {
        for bundle in bundles {
            self.store_bundle(disk, bundle.body_range, &encode(bundle), &[], Provenance::Native, now);
        }
    }

    /// Checks a peer's bundle against the log's summaries. Returns the bodies in it, with their positions' numbers.
    pub fn verify(
        disk: &dyn Disk,
        log: &Log,
        membership: &Membership,
        body_range: BodyRange,
        bytes: &[u8],
    ) -> Result<std::sync::Arc<Vec<(u32, UpdateId)>>, Fault> {
        // Its receipt will speak for these summaries, so damage to them must show now, even if the check is shared.
        log.read_rows(disk, body_range.span);
        let check = || {
            Ok(Self::unpack(disk, log, membership, body_range, bytes)?.into_iter().map(|(n, id, _)| (n, id)).collect())
        };
        // Whether a tombstone passes depends on what this device has heard, so that check is not shared.
        if !membership.erasures.condemned.get().is_empty() {
            return check().map(std::sync::Arc::new);
        }
        membership.checks.once(&[b"parcel", &encode(&body_range), bytes], check)
    }

    /// The same check, for when the bodies themselves are wanted.
    pub fn unpack(
        disk: &dyn Disk,
        log: &Log,
        membership: &Membership,
        body_range: BodyRange,
        bytes: &[u8],
    ) -> Result<Vec<(u32, UpdateId, Body)>, Fault> {
        let bundle = decode::<Bundle>(bytes).filter(|bundle| bundle.body_range == body_range).ok_or(Fault::Garbled)?;
        let mut announced = Vec::new();
        let known = log.visit_bodies(disk, body_range.span, |n, stub, digest| {
            let is_in_lane = (stub.lane == Lane::Creates) == (body_range.lane == Lane::Creates);
            announced.extend(is_in_lane.then_some((n, stub.id, digest)));
        });
        // The sweep of a new erasure may have yet to read these summaries.
        if !membership.erasures.condemned.progress().2 {
            log.visit(disk, body_range.span, |_, update| _ = membership.erasures.condemned.note([update]));
        }
        if known { bundle.verify(membership, announced) } else { Err(Fault::Forged) }
    }

    /// `bodies` are those in it that are not yet indexed.
    pub fn store_bundle(
        &mut self,
        disk: &mut dyn Disk,
        body_range: BodyRange,
        bytes: &[u8],
        bodies: &[(u32, UpdateId)],
        provenance: Provenance,
        now: Millis,
    ) {
        for &(n, id) in bodies {
            self.changed_bodies.note(id);
            self.gained.push((Position { stream: body_range.span.stream, n }, id));
            disk.save(
                Table::BodyIndex,
                &id.to_key(),
                &(body_range.lane, Position { stream: body_range.span.stream, n }),
            );
        }
        let replaced = self.remove_bundles_within(disk, body_range);
        let manifest = Manifest {
            bytes: bytes.len() as u32,
            provenance: replaced.iter().map(|it| it.provenance).fold(provenance, Ord::min),
            handed_to: Vec::new(),
            arrived: now,
            age: 0,
            moved: now,
            best_carrier: 0.0,
            setbacks: self.setbacks,
            is_lasting: false,
            awaits_a_carrier: false,
        };
        disk.put(Table::Bundles, &encode(&body_range), bytes);
        disk.save(Table::Manifest, &encode(&body_range), &manifest);
        if let Some(unjudged) = self.unjudged.get_mut() {
            unjudged.bundles.insert(body_range, manifest.bytes);
        }
        if self.bundles.insert(body_range, manifest).is_some() {
            self.by_volume.take();
        } else if let Some(volumes) = self.by_volume.get_mut() {
            volumes.entry(Volume::at(now)).or_default().insert(body_range);
        }
        self.note_change(body_range);
        self.held.insert(body_range);
        self.grown.insert(body_range.span.stream);
    }

    /// Two devices may cut the same bodies into different bundles. One that is about to be stored replaces those within it.
    fn remove_bundles_within(&mut self, disk: &mut dyn Disk, whole: BodyRange) -> Vec<Manifest> {
        let at = |n| BodyRange { span: Span { first: n, last: n, ..whole.span }, ..whole };
        let starting_within = self.bundles.range(at(whole.span.first)..=at(whole.span.last)).map(|(&part, _)| part);
        // Two shelters' remains may leave out different bodies.
        let is_within =
            |part: &BodyRange| *part != whole && part.span.last <= whole.span.last && part.lane != Lane::Remains;
        let releases =
            Vec::from_iter(starting_within.filter(is_within).filter_map(|it| permit(it, Grounds::Duplicate)));
        releases.into_iter().filter_map(|release| self.remove_bundle(disk, release)).collect()
    }

    fn remove_bundle(&mut self, disk: &mut dyn Disk, release: Release<BodyRange>) -> Option<Manifest> {
        let body_range = release.copy();
        disk.delete(Table::Bundles, &encode(&body_range));
        disk.delete(Table::Manifest, &encode(&body_range));
        self.note_change(body_range);
        self.by_volume.take();
        if let Some(unjudged) = self.unjudged.get_mut() {
            unjudged.bundles.remove(&body_range);
        }
        self.bundles.remove(&body_range)
    }

    pub fn note_setback(&mut self, disk: &mut dyn Disk) {
        self.setbacks = self.setbacks.wrapping_add(1);
        disk.save(Table::State, SETBACKS, &self.setbacks);
        self.bundles.values_mut().for_each(|manifest| manifest.is_lasting = false);
        self.note_all_changed();
    }

    /// Whether there has been a setback since the bundle last moved.
    pub fn is_set_back(&self, manifest: &Manifest) -> bool {
        manifest.setbacks != self.setbacks
    }

    pub fn note_age(&mut self, disk: &mut dyn Disk, body_range: BodyRange, age: u8) {
        if let Some(manifest) = self.bundles.get_mut(&body_range).filter(|manifest| manifest.age != age) {
            manifest.age = age;
            disk.save(Table::Manifest, &encode(&body_range), manifest);
        }
    }

    pub fn note_handed(&mut self, disk: &mut dyn Disk, body_range: BodyRange, to: DeviceId, score: f32, now: Millis) {
        const MAX_REMEMBERED: usize = 16;
        if let Some(manifest) = self.bundles.get_mut(&body_range) {
            if manifest.handed_to.len() < MAX_REMEMBERED && !manifest.handed_to.contains(&to) {
                manifest.handed_to.push(to);
            }
            manifest.best_carrier = manifest.best_carrier.max(score);
            manifest.moved = now;
            manifest.setbacks = self.setbacks;
            disk.save(Table::Manifest, &encode(&body_range), manifest);
            self.note_change(body_range);
        }
    }

    /// Pledges the updates of a lot that have no body, and so are whole in the log. Returns whether there were any.
    pub fn store_bodiless(&mut self, disk: &mut dyn Disk, log: &Log, body_range: BodyRange, now: Millis) -> bool {
        if !log.retains(body_range.span) {
            return false;
        }
        let (mut runs, mut is_open) = (Vec::<Span>::new(), false);
        log.visit(disk, body_range.span, |n, update| {
            match (Lane::of(update) == body_range.lane, &update.body, runs.last_mut()) {
                (false, ..) => {}
                (true, Some(_), _) => is_open = false,
                (true, None, Some(run)) if is_open => run.last = n,
                (true, None, _) => {
                    runs.push(Span { first: n, last: n, ..body_range.span });
                    is_open = true;
                }
            }
        });
        runs.retain(|&span| !self.held.covers(BodyRange { span, ..body_range }));
        for &span in &runs {
            let body_range = BodyRange { span, ..body_range };
            self.store_bundle(disk, body_range, &encode(&Bundle::new(body_range, &[])), &[], Provenance::Spare, now);
        }
        !runs.is_empty()
    }

    /// Lets go of bundles that are safe elsewhere.
    pub fn evict(&mut self, disk: &mut dyn Disk, log: &Log, releases: &[Release<BodyRange>]) {
        let mut bodies = Vec::new();
        for &release in releases {
            let body_range = &release.copy();
            let bundle = disk.load::<Bundle>(Table::Bundles, &encode(body_range));
            bodies.extend(bundle.and_then(|bundle| bundle.open()).into_iter().flatten().map(|(id, _)| id));
            self.remove_bundle(disk, release);
        }
        if !releases.is_empty() {
            self.recount(log);
            self.unpacked.take();
        }
        for id in bodies.into_iter().filter(|&id| !self.has_body(disk, id)).collect::<Vec<_>>() {
            self.changed_bodies.note(id);
            disk.delete(Table::BodyIndex, &id.to_key());
        }
    }

    /// The position of an update whose body is or was here.
    pub fn place_of(disk: &dyn Disk, id: UpdateId) -> Option<Position> {
        disk.load::<(Lane, Position)>(Table::BodyIndex, &id.to_key()).map(|(_, position)| position)
    }

    pub fn has_body(&self, disk: &dyn Disk, id: UpdateId) -> bool {
        let found = disk.load::<(Lane, Position)>(Table::BodyIndex, &id.to_key());
        found.is_some_and(|(lane, position)| self.held.covers(BodyRange { lane, span: position.into() }))
    }

    fn bundle_at(&self, lane: Lane, Position { stream, n }: Position) -> Option<&BodyRange> {
        let starting_at = |first, last| BodyRange { lane, span: Span { stream, first, last } };
        let mut before = self.bundles.range(starting_at(0, 0)..=starting_at(n, u32::MAX)).rev();
        before.find(|(body_range, _)| body_range.span.last >= n).map(|(body_range, _)| body_range)
    }

    /// Every bundle that may have one of these bodies. Those that two devices cut differently can overlap.
    pub fn bundles_with(&self, disk: &dyn Disk, log: &Log, ids: BTreeSet<UpdateId>) -> Vec<BodyRange> {
        let indexed = ids.iter().filter_map(|&id| Self::place_of(disk, id));
        let repeated = log.repeats().filter(|(_, id)| ids.contains(id)).map(|(position, _)| position);
        let mut positions = BTreeSet::from_iter(indexed.chain(repeated).map(|it| (it.stream, it.n)));
        // The index has only one position of a write that was placed twice, and it may not be the first.
        let twice = BTreeSet::from_iter(log.repeats().map(|(_, id)| id).filter(|id| ids.contains(id)));
        log.visit_originals(disk, twice, |position, _| _ = positions.insert((position.stream, position.n)));
        let has_it = |BodyRange { span, .. }: &BodyRange| {
            positions.range((span.stream, span.first)..).next().is_some_and(|&at| at <= (span.stream, span.last))
        };
        self.bundles.keys().copied().filter(has_it).collect()
    }

    pub fn forget_unpacked(&mut self) {
        self.unpacked.take();
    }

    /// Those of the bundle that has this body.
    pub fn checkpoints(&self, disk: &dyn Disk, id: UpdateId) -> Checkpoints {
        let bundle =
            disk.load(Table::BodyIndex, &id.to_key()).and_then(|(lane, position)| self.bundle_at(lane, position));
        bundle.map(|&body_range| Bundle::stored_checkpoints(disk, body_range)).unwrap_or_default()
    }

    pub fn body(&self, disk: &dyn Disk, log: &Log, id: UpdateId) -> Option<Body> {
        let (lane, position) = disk.load(Table::BodyIndex, &id.to_key())?;
        if let Some(entry) = log.entry(disk, position) {
            return entry.write.body;
        }
        let body_range = self.bundle_at(lane, position)?;
        // The row is read in any case, since that is how damage to it shows.
        let row = disk.get(Table::Bundles, &encode(body_range))?;
        self.unpacked.borrow_mut().body_in(row, id, disk.capacity())
    }
}
