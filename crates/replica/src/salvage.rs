//! Starting again from the intact rows of a damaged disk.
//!
//! Nothing intact is thrown away. Slices and parcels become *strays*, and each is taken back as soon as
//! the log has all that it needs: at once up to the first gap, and the rest when others have refilled it.
//! Nobody may have what was loose, so those writes are handed in again if the gap stays.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{DeviceId, Record};

use crate::cargo::{Hold, Parcel, Provenance};
use crate::client::Seen;
use crate::holdings::{Holdings, Lot};
use crate::link::LOCAL;
use crate::log::{Entry, Handed, Position, Proof, Sealed, Slice, Write};
use crate::member::{Grip, Outbox, Pocket};
use crate::room::Use;
use crate::rows::{Rows, decode, encode, number_in};
use crate::timers::Timer;
use crate::vector::{Span, Stream, Vector};
use crate::{Millis, Replica};

const STRAY_SLICE: &[u8] = b"stray slice ";
const STRAY_PARCEL: &[u8] = b"stray parcel ";
/// For a slice that was sealed here, and is or may become a stray: each write's own signature and past, which a slice leaves out.
const STRAY_PASTS: &[u8] = b"stray pasts ";
/// About this much is taken back in one poll, so that clients are served meanwhile.
const BATCH_BYTES: usize = 256 << 10;

/// Makes a disk that has only the intact rows of its irreplaceable tables into one that a replica can open.
/// It may be run again on its own result. The caller commits.
pub fn salvage(disk: &mut dyn Disk) {
    seal_loose(disk);
    Strays::set_aside(disk);

    // The next hub is asked for copies of these.
    let mut pocket = Pocket::open(disk, DeviceId::default());
    for record in Outbox::salvage(disk) {
        pocket.keep(disk, record, Grip::Blind, &Record::default());
    }
}

fn seal_loose(disk: &mut dyn Disk) {
    let mut streams = BTreeMap::<Stream, (Vec<Vec<u8>>, Vec<Entry>)>::new();
    disk.each(Table::Loose, &[], |key, entry: Entry| {
        let (keys, entries) = streams.entry(entry.place.stream).or_default();
        keys.push(key.to_vec());
        entries.push(entry);
    });
    for (keys, entries) in streams.values() {
        let mut from = 0;
        while from < entries.len() {
            let (count, slice) = Slice::seal_next(&entries[from..]);
            let run = &entries[from..][..count];
            disk.put(Table::Slices, &keys[from], &slice);
            save_pasts(disk, &keys[from], run);
            Parcel::wrap_entries(run).iter().for_each(|parcel| disk.save(Table::Parcels, &encode(&parcel.lot), parcel));
            from += run.len();
        }
    }
    disk.clear(Table::Loose, &[]);
}

fn save_pasts(disk: &mut dyn Disk, slice_key: &[u8], entries: &[Entry]) {
    let pasts: Vec<_> = entries.iter().map(|entry| (entry.write.proof, &entry.past)).collect();
    disk.save(Table::State, &[STRAY_PASTS, slice_key].concat(), &pasts);
}

/// Rows that are on the disk, but not yet in the log or the hold.
#[derive(Default)]
pub(crate) struct Strays {
    slices: BTreeMap<Position, (Span, Vector)>,
    parcels: BTreeSet<Lot>,
}

impl Strays {
    /// Makes strays of all the slices and parcels on a disk.
    pub fn set_aside(disk: &mut dyn Disk) {
        let mut rows = Vec::new();
        disk.each(Table::Slices, &[], |key, Sealed { span, needs, .. }| {
            rows.push(([STRAY_SLICE, key].concat(), encode(&(span, needs))));
        });
        rows.extend(disk.keys(Table::Parcels, &[]).iter().map(|key| ([STRAY_PARCEL, key].concat(), vec![0])));
        rows.iter().for_each(|(key, value)| disk.put(Table::State, key, value));
    }

    pub fn open(disk: &dyn Disk) -> Self {
        let mut strays = Self::default();
        disk.each(Table::State, STRAY_SLICE, |key, slice| _ = strays.slices.insert(number_in(key), slice));
        disk.each(Table::State, STRAY_PARCEL, |key, ()| strays.parcels.extend(decode::<Lot>(key)));
        strays
    }

    pub fn is_empty(&self) -> bool {
        self.slices.is_empty() && self.parcels.is_empty()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.slices.values().map(|&(span, _)| span)
    }

    /// The parcels whose summaries are here too.
    pub fn whole(&self) -> impl Iterator<Item = Lot> + '_ {
        let summaries: Holdings = self.spans().flat_map(Lot::both).collect();
        self.parcels.iter().copied().filter(move |&lot| summaries.covers(lot))
    }

    /// The log must keep clear of the positions before this.
    pub fn end(&self) -> Position {
        self.slices.last_key_value().map_or(0, |(position, _)| position + 1)
    }
}

impl Replica {
    pub(crate) fn review_strays(&mut self) {
        if !self.strays.is_empty() {
            self.timers.set(Timer::Reclaim, self.now + Millis(1));
        }
    }

    /// Takes back the strays that fit in now, and lets go of those that are no longer needed.
    pub(crate) fn reclaim_strays(&mut self) {
        let mut bytes = 0;
        for position in self.strays.slices.keys().copied().collect::<Vec<_>>() {
            bytes += if bytes < BATCH_BYTES { self.reclaim_slice(position).unwrap_or(0) } else { 0 };
        }
        for lot in self.strays.parcels.clone() {
            bytes += if bytes < BATCH_BYTES { self.reclaim_parcel(lot).unwrap_or(0) } else { 0 };
        }
        if bytes > 0 {
            self.cargo_changed();
            self.review_strays();
            if self.strays.is_empty() {
                self.review_keeping();
            }
            self.timers.set(Timer::PublishHoldings, self.now + Millis::seconds(1));
        }
    }

    /// What is sealed after a hole becomes a stray if the hole is never filled, and must then be handed in again.
    pub(crate) fn keep_pasts(&mut self, sealed: &[Entry]) {
        if self.hollow.is_some()
            && self.fits(Use::Notice, 0)
            && let Some(position) = sealed.last().and_then(|last| self.log.position_of(last.place))
        {
            save_pasts(&mut *self.disk, &position.to_be_bytes(), sealed);
        }
    }

    /// The log has no holes any more.
    pub(crate) fn drop_kept_pasts(&mut self) {
        let mut kept = Vec::new();
        self.disk.each(Table::State, STRAY_PASTS, |key, _: Vec<(Proof, Seen)>| kept.push(number_in(key)));
        for position in kept.into_iter().filter(|position| !self.strays.slices.contains_key(position)) {
            self.disk.delete(Table::State, &[STRAY_PASTS, &position.to_be_bytes()].concat());
        }
    }

    /// A write behind a gap may depend on nothing in it, or only on updates that have been given other places.
    pub(crate) fn hand_in_strays(&mut self) {
        for position in self.strays.slices.keys().copied().collect::<Vec<_>>() {
            let Some(writes) = self.stray_writes(position) else { continue };
            if !writes.into_iter().all(|handed| self.take_handed(LOCAL, handed).is_ok_and(|had_room| had_room)) {
                return;
            }
            self.disk.delete(Table::State, &[STRAY_PASTS, &position.to_be_bytes()].concat());
        }
    }

    /// The writes of a stray slice that the log lacks, as if their writers had just handed them in.
    fn stray_writes(&self, position: Position) -> Option<Vec<Handed>> {
        let key = position.to_be_bytes();
        let pasts: Vec<(Proof, Seen)> = self.disk.load(Table::State, &[STRAY_PASTS, &key].concat())?;
        let Slice { span, mut needs, updates, .. } = Slice::reopen(&self.disk.get(Table::Slices, &key)?)?;
        let is_within =
            |lot: &&Lot| lot.span.stream == span.stream && (span.first..=span.last).contains(&lot.span.last);
        let parcels = self.strays.parcels.iter().filter(is_within);
        let parcels = parcels.filter_map(|lot| self.disk.load::<Parcel>(Table::Parcels, &encode(lot))?.open());
        let mut bodies: BTreeMap<_, _> = parcels.flatten().collect();
        let mut writes = Vec::new();
        for ((before, update), (proof, seen)) in (span.first - 1..).zip(updates).zip(pasts) {
            needs.raise(span.stream, before);
            let body = bodies.remove(&update.id);
            let (write, witnesses) = (Write { update, body, proof }, vec![span.stream.0.device]);
            if !self.log.heads().has(write.update.id) && write.verify(&self.roll).is_ok() {
                writes.push(Handed { write, needs: needs.clone(), witnesses, seen, after: None });
            }
        }
        Some(writes)
    }

    /// Whether the log has skipped a span, and this device need not hold it.
    fn has_passed(&self, span: Span) -> bool {
        self.me.role != Role::Shelter
            && self.log.floor().get(span.stream) >= span.first
            && self.is_safe_elsewhere(span, self.me.role)
    }

    /// Returns its size, if it is a stray no longer.
    fn reclaim_slice(&mut self, position: Position) -> Option<usize> {
        let (span, needs) = self.strays.slices.get(&position)?;
        let (span, key) = (*span, position.to_be_bytes());
        let (is_skipped, is_needed) = (self.log.vector().has(span), !self.log.retains(span) && !self.has_passed(span));
        if is_needed && !is_skipped && !self.log.vector().admits(span, needs) {
            return None;
        }
        let bytes = self.disk.get(Table::Slices, &key)?;
        if is_needed {
            // It is on the disk already, and takes more room only while it moves.
            let slice = Slice::reopen(&bytes).filter(|_| self.has_room(Use::Refresh, bytes.len() as u64))?;
            if is_skipped {
                self.log.put_back(&mut *self.disk, &slice, &bytes);
            } else {
                let new = self.log.add_slice(&mut *self.disk, &slice, &bytes).ok()?;
                self.log_grew(&new);
            }
        }
        self.disk.delete(Table::Slices, &key);
        self.disk.delete(Table::State, &[STRAY_SLICE, &key].concat());
        self.disk.delete(Table::State, &[STRAY_PASTS, &key].concat());
        self.strays.slices.remove(&position);
        Some(bytes.len())
    }

    fn reclaim_parcel(&mut self, lot: Lot) -> Option<usize> {
        if !self.log.retains(lot.span) && !self.has_passed(lot.span) {
            return None;
        }
        // If the same parcel has come again, its row is the hold's.
        let key = encode(&lot);
        let bytes = self.disk.get(Table::Parcels, &key).filter(|_| !self.hold.parcels.contains_key(&lot));
        match &bytes {
            Some(bytes) if self.log.retains(lot.span) => {
                let bodies = Hold::verify(&*self.disk, &mut self.log, &self.roll, lot, bytes).ok()?;
                self.hold.stow(&mut *self.disk, lot, bytes, &bodies, Provenance::Native, self.now);
            }
            Some(_) => self.disk.delete(Table::Parcels, &key),
            None => {}
        }
        self.disk.delete(Table::State, &[STRAY_PARCEL, &key].concat());
        self.strays.parcels.remove(&lot);
        Some(bytes.map_or(0, |bytes| bytes.len()))
    }
}
