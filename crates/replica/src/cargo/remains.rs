//! Making every record whole at the shelters that hold its create.
//!
//! Each of a record's bodies is lasting at whichever three shelters it reaches first, so the edits' bodies go on
//! to every shelter. A light parcel of them goes as it is. A heavy one is mostly values that are soon replaced, so
//! it rests, and then only its *remains* go on: the bodies that are still current.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::Table;
use floodline_fleet::Role;

use super::hold::{Manifest, Provenance};
use super::parcel::Parcel;
use crate::holdings::{Lane, Lot};
use crate::room::Use;
use crate::rows::{Rows, encode};
use crate::timers::Timer;
use crate::{Millis, Replica};

/// A parcel is light if it is no more than this, and about as much again as its summaries, which go everywhere anyway.
const LIGHT_BYTES: u64 = 1024;
const LIGHT_BYTES_A_PLACE: u64 = 24;
/// The more there is to spread, the longer it pays to wait for some of it to be replaced.
const REST_AN_HOUR_FOR_BYTES: u64 = 256 << 10;
const LONGEST_REST: Millis = Millis::hours(72);

impl Manifest {
    /// Whether the parcel is meant for every shelter.
    pub fn spreads(&self, Lot { lane, span }: Lot) -> bool {
        match lane {
            Lane::Creates => false,
            Lane::Edits => {
                u64::from(self.bytes) <= LIGHT_BYTES + LIGHT_BYTES_A_PLACE * u64::from(span.last - span.first)
            }
            Lane::Remains => true,
        }
    }
}

impl Replica {
    /// Lists the heavy parcels that have rested, and whose remains no other shelter has sent.
    pub(crate) fn review_remains(&mut self) {
        if self.me.role != Role::Shelter || self.is_catching_up() {
            return;
        }
        let is_left = |&(&lot, manifest): &(&Lot, &Manifest)| {
            lot.lane == Lane::Edits && !manifest.spreads(lot) && !self.hold.held().covers(lot.remains())
        };
        let heavy: Vec<_> = self.hold.parcels.iter().filter(is_left).collect();
        let bytes: u64 = heavy.iter().map(|(_, manifest)| u64::from(manifest.bytes)).sum();
        let rest = LONGEST_REST.min(Millis::hours(bytes / REST_AN_HOUR_FOR_BYTES));
        let rested = heavy.into_iter().filter(|(_, manifest)| self.now - manifest.arrived >= rest);
        self.hold.rested = rested.map(|(&lot, _)| lot).collect();
        self.thin_soon();
    }

    /// The pause between parcels is when the host serves its clients.
    fn thin_soon(&mut self) {
        if !self.hold.rested.is_empty() {
            self.timers.set(Timer::Thin, self.now + Millis(1));
        }
    }

    pub(crate) fn thin_next(&mut self) {
        if let Some(lot) = self.hold.rested.pop() {
            self.thin(lot);
        }
        self.thin_soon();
    }

    fn thin(&mut self, lot: Lot) -> Option<()> {
        let disk = &*self.disk;
        let (mut bodies, mut records) = (disk.load::<Parcel>(Table::Parcels, &encode(&lot))?.open()?, BTreeMap::new());
        let mut current = BTreeSet::new();
        let known = self.log.visit(disk, lot.span, |_, update| {
            if lot.lane.carries(update) {
                let needed = records.entry(update.record()).or_insert_with(|| {
                    self.index.get(disk, update.record()).map(|record| record.bodies()).unwrap_or_default()
                });
                current.extend(needed.contains_key(&update.id).then_some(update.id));
            }
        });
        bodies.retain(|(id, _)| current.contains(id));
        let bytes = encode(&Parcel::remains(lot.span, &bodies, self.me.device, &self.enrolment.secret));
        (known && self.has_room(Use::Spare, bytes.len() as u64)).then(|| {
            self.hold.stow(&mut *self.disk, lot.remains(), &bytes, &[], Provenance::Spare, self.now);
            self.cargo_changed();
        })
    }
}
