//! The hold: the bodies that this device has pledged to keep.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_disk::{Disk, Table};
use floodline_record::{Body, DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use super::parcel::Parcel;
use super::unpacked::Unpacked;
use crate::Millis;
use crate::custody::holdings::{Holdings, Lane, Lot};
use crate::link::fault::Fault;
use crate::log::{Entry, Log};
use crate::membership::Roll;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::{Place, Span, Stream};

const SETBACKS: &[u8] = b"setbacks";
const CARRIER_COMES_WITHIN: Millis = Millis::hours(48);

/// A reader that is further behind than this weighs every parcel again, which then costs little more than the changes would.
const MAX_CHANGES: usize = 1 << 12;

/// Counts the changes to the hold's parcels, and to what is known of their other holders.
#[derive(Clone, Copy, Default)]
pub(super) struct Revision(usize);

/// How a parcel came to be here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Provenance {
    /// It was written in this device's camp.
    Native,
    /// This is the copy that is counted on to reach the three sites.
    Charge,
    /// Other copies are on their way too.
    Spare,
}

/// What is known of a parcel without opening it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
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

impl Manifest {
    /// Of a parcel that was written in this camp at time zero, and has not moved.
    #[cfg(test)]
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
pub(crate) struct Hold {
    pub parcels: BTreeMap<Lot, Manifest>,
    /// The parcels and the log's loose entries together.
    held: Holdings,
    /// Streams of which more is held than when `take_grown` was last called.
    grown: BTreeSet<Stream>,
    /// Heavy parcels of edits, whose remains are about to be made.
    pub(super) rested: Vec<Lot>,
    /// How often this disk has had word that what was lasting may be so no longer.
    setbacks: u32,
    unpacked: RefCell<Unpacked>,
    revision: Revision,
    /// The parcel of each of the latest revisions.
    changes: VecDeque<Lot>,
}

impl Hold {
    pub fn open(disk: &dyn Disk, log: &Log) -> Self {
        let mut hold = Self { setbacks: disk.load(Table::State, SETBACKS).unwrap_or(0), ..Self::default() };
        disk.each(Table::Manifest, &[], |key, manifest| hold.parcels.extend(decode(key).map(|lot| (lot, manifest))));
        hold.recount(log);
        hold
    }

    fn recount(&mut self, log: &Log) {
        let loose = log.loose_spans().flat_map(Lot::both);
        self.held = self.parcels.keys().copied().chain(loose).collect();
    }

    pub fn held(&self) -> &Holdings {
        &self.held
    }

    pub(super) fn revision(&self) -> Revision {
        self.revision
    }

    /// In order. It is nothing if any parcel may have changed.
    pub(super) fn changed_since(&self, then: Revision) -> Option<Vec<Lot>> {
        let first = self.changes.len().checked_sub(self.revision.0 - then.0)?;
        Some(Vec::from_iter(BTreeSet::from_iter(self.changes.range(first..).copied())))
    }

    fn note_change(&mut self, lot: Lot) {
        if self.changes.len() == MAX_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back(lot);
        self.revision.0 += 1;
    }

    /// Something has happened that may bear on every parcel.
    pub fn note_all_changed(&mut self) {
        self.changes.clear();
        self.revision.0 += 1;
    }

    /// Another device's receipt has replaced an earlier one.
    pub fn note_receipt(&mut self, before: &Holdings, after: &Holdings) {
        for Lot { lane, span } in after.beyond(before).chain(before.beyond(after)) {
            let earlier = self.parcels.range(..=Lot { lane, span: Span { first: span.last, last: u32::MAX, ..span } });
            // This can miss a parcel that has a shorter one within it, which then waits for the next queue.
            let overlaps =
                |lot: &Lot| lot.lane == lane && lot.span.stream == span.stream && lot.span.last >= span.first;
            let lots: Vec<_> = earlier.rev().map(|(&lot, _)| lot).take_while(overlaps).collect();
            lots.into_iter().for_each(|lot| self.note_change(lot));
        }
    }

    pub fn has_any_of(&self, span: Span) -> bool {
        Lot::both(span).into_iter().any(|lot| self.held.touches(lot))
    }

    /// Those outside the camp who have confirmed a copy of the parcel that has this place.
    pub fn handed_to(&self, lane: Lane, place: Place) -> impl Iterator<Item = DeviceId> {
        let nearest = self.parcels.range(..=Lot { lane, span: Span { last: u32::MAX, ..place.into() } }).next_back();
        let has_it = |lot: &Lot| lot.lane == lane && lot.span.stream == place.stream && lot.span.last >= place.n;
        nearest.filter(|(lot, _)| has_it(lot)).into_iter().flat_map(|(_, manifest)| manifest.handed_to.iter().copied())
    }

    pub fn take_grown(&mut self) -> BTreeSet<Stream> {
        std::mem::take(&mut self.grown)
    }

    /// The log has gained a loose entry, with its body.
    pub fn note_loose(&mut self, disk: &mut dyn Disk, entry: &Entry) {
        let update = &entry.write.update;
        if update.body.is_some() {
            disk.save(Table::BodyIndex, &update.id.to_key(), &(Lane::of(update), entry.place));
        }
        Lot::both(entry.place).into_iter().for_each(|lot| self.held.insert(lot));
        self.grown.insert(entry.place.stream);
    }

    /// Takes over the bodies of entries that the log has just sealed.
    pub fn wrap(&mut self, disk: &mut dyn Disk, entries: &[Entry], now: Millis) {
        for parcel in Parcel::wrap_entries(entries) {
            self.stow(disk, parcel.lot, &encode(&parcel), &[], Provenance::Native, now);
        }
    }

    /// Checks a peer's parcel against the log's summaries. Returns the bodies in it, with their places' numbers.
    pub fn verify(
        disk: &dyn Disk,
        log: &Log,
        roll: &Roll,
        lot: Lot,
        bytes: &[u8],
    ) -> Result<std::sync::Arc<Vec<(u32, UpdateId)>>, Fault> {
        // Its receipt will speak for these summaries, so damage to them must show now, even if the check is shared.
        log.read_rows(disk, lot.span);
        roll.checks.once(&[b"parcel", &encode(&lot), bytes], || {
            Ok(Self::unpack(disk, log, roll, lot, bytes)?.into_iter().map(|(n, id, _)| (n, id)).collect())
        })
    }

    /// The same check, for when the bodies themselves are wanted.
    pub fn unpack(
        disk: &dyn Disk,
        log: &Log,
        roll: &Roll,
        lot: Lot,
        bytes: &[u8],
    ) -> Result<Vec<(u32, UpdateId, Body)>, Fault> {
        let parcel = decode::<Parcel>(bytes).filter(|parcel| parcel.lot == lot).ok_or(Fault::Garbled)?;
        let mut announced = Vec::new();
        let known = log.visit(disk, lot.span, |n, update| {
            announced.extend(update.body.filter(|_| lot.lane.carries(update)).map(|digest| (n, update.id, digest)));
        });
        if known { parcel.verify(roll, announced) } else { Err(Fault::Forged) }
    }

    /// `bodies` are those in it that are not yet indexed.
    pub fn stow(
        &mut self,
        disk: &mut dyn Disk,
        lot: Lot,
        bytes: &[u8],
        bodies: &[(u32, UpdateId)],
        provenance: Provenance,
        now: Millis,
    ) {
        for &(n, id) in bodies {
            disk.save(Table::BodyIndex, &id.to_key(), &(lot.lane, Place { stream: lot.span.stream, n }));
        }
        let manifest = Manifest {
            bytes: bytes.len() as u32,
            provenance,
            handed_to: Vec::new(),
            arrived: now,
            age: 0,
            moved: now,
            best_carrier: 0.0,
            setbacks: self.setbacks,
            is_lasting: false,
            awaits_a_carrier: false,
        };
        disk.put(Table::Parcels, &encode(&lot), bytes);
        disk.save(Table::Manifest, &encode(&lot), &manifest);
        self.parcels.insert(lot, manifest);
        self.note_change(lot);
        self.held.insert(lot);
        self.grown.insert(lot.span.stream);
    }

    pub fn note_setback(&mut self, disk: &mut dyn Disk) {
        self.setbacks = self.setbacks.wrapping_add(1);
        disk.save(Table::State, SETBACKS, &self.setbacks);
        self.parcels.values_mut().for_each(|manifest| manifest.is_lasting = false);
        self.note_all_changed();
    }

    /// Whether there has been a setback since the parcel last moved.
    pub fn is_set_back(&self, manifest: &Manifest) -> bool {
        manifest.setbacks != self.setbacks
    }

    pub fn note_age(&mut self, disk: &mut dyn Disk, lot: Lot, age: u8) {
        if let Some(manifest) = self.parcels.get_mut(&lot).filter(|manifest| manifest.age != age) {
            manifest.age = age;
            disk.save(Table::Manifest, &encode(&lot), manifest);
        }
    }

    pub fn note_handed(&mut self, disk: &mut dyn Disk, lot: Lot, to: DeviceId, score: f32, now: Millis) {
        const MAX_REMEMBERED: usize = 16;
        if let Some(manifest) = self.parcels.get_mut(&lot) {
            if manifest.handed_to.len() < MAX_REMEMBERED && !manifest.handed_to.contains(&to) {
                manifest.handed_to.push(to);
            }
            manifest.best_carrier = manifest.best_carrier.max(score);
            manifest.moved = now;
            manifest.setbacks = self.setbacks;
            disk.save(Table::Manifest, &encode(&lot), manifest);
            self.note_change(lot);
        }
    }

    /// Pledges the updates of a lot that have no body, and so are whole in the log. Returns whether there were any.
    pub fn stow_bodiless(&mut self, disk: &mut dyn Disk, log: &Log, lot: Lot, now: Millis) -> bool {
        let (mut runs, mut is_open) = (Vec::<Span>::new(), false);
        log.visit(disk, lot.span, |n, update| match (Lane::of(update) == lot.lane, &update.body, runs.last_mut()) {
            (false, ..) => {}
            (true, Some(_), _) => is_open = false,
            (true, None, Some(run)) if is_open => run.last = n,
            (true, None, _) => {
                runs.push(Span { first: n, last: n, ..lot.span });
                is_open = true;
            }
        });
        runs.retain(|&span| !self.held.covers(Lot { span, ..lot }));
        for &span in &runs {
            let lot = Lot { span, ..lot };
            self.stow(disk, lot, &encode(&Parcel::new(lot, &[])), &[], Provenance::Spare, now);
        }
        !runs.is_empty()
    }

    /// Lets go of parcels that are safe elsewhere.
    pub fn evict(&mut self, disk: &mut dyn Disk, log: &Log, lots: &[Lot]) {
        let mut bodies = Vec::new();
        for lot in lots {
            let parcel = disk.load::<Parcel>(Table::Parcels, &encode(lot));
            bodies.extend(parcel.and_then(|parcel| parcel.open()).into_iter().flatten().map(|(id, _)| id));
            disk.delete(Table::Parcels, &encode(lot));
            disk.delete(Table::Manifest, &encode(lot));
            self.parcels.remove(lot);
            self.note_change(*lot);
        }
        if !lots.is_empty() {
            self.recount(log);
            self.unpacked.take();
        }
        for id in bodies.into_iter().filter(|&id| !self.has_body(disk, id)).collect::<Vec<_>>() {
            disk.delete(Table::BodyIndex, &id.to_key());
        }
    }

    /// The place of an update whose body is or was here.
    pub fn place_of(disk: &dyn Disk, id: UpdateId) -> Option<Place> {
        disk.load::<(Lane, Place)>(Table::BodyIndex, &id.to_key()).map(|(_, place)| place)
    }

    pub fn has_body(&self, disk: &dyn Disk, id: UpdateId) -> bool {
        let found = disk.load::<(Lane, Place)>(Table::BodyIndex, &id.to_key());
        found.is_some_and(|(lane, place)| self.held.covers(Lot { lane, span: place.into() }))
    }

    pub fn body(&self, disk: &dyn Disk, log: &Log, id: UpdateId) -> Option<Body> {
        let (lane, Place { stream, n }) = disk.load(Table::BodyIndex, &id.to_key())?;
        if let Some(entry) = log.entry(disk, Place { stream, n }) {
            return entry.write.body;
        }
        let starting_at = |first, last| Lot { lane, span: Span { stream, first, last } };
        let mut before = self.parcels.range(starting_at(0, 0)..=starting_at(n, u32::MAX)).rev();
        let (lot, _) = before.find(|(lot, _)| lot.span.last >= n)?;
        // The row is read in any case, since that is how damage to it shows.
        let row = disk.get(Table::Parcels, &encode(lot))?;
        self.unpacked.borrow_mut().get_or(id, disk.capacity(), || decode::<Parcel>(&row)?.body(id))
    }
}
