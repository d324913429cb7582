//! Starting a small device's log again, when its floor has given way.
//!
//! A floor stands for places that others keep. If those others are lost, all that the device places afterwards
//! needs what no log has, and nobody can take it. So it sets its slices aside as strays, begins a new stream,
//! and is filled again like a new keeper. Its camp's writers hand in whatever then has no holder.

use floodline_disk::Table;
use floodline_fleet::Role;
use floodline_record::Writer;
use rand_chacha::rand_core::RngCore;

use crate::cargo::Hold;
use crate::link::LOCAL;
use crate::log::Log;
use crate::rows::Rows;
use crate::salvage::Strays;
use crate::vector::{Span, Stream, Vector};
use crate::{Millis, Replica};

/// Carriers may only be out of date, and starting again costs some passes.
const PATIENCE: Millis = Millis::hours(12);
const LEAST_CONTACTS: u32 = 4;

#[derive(Default)]
pub(crate) struct Foundering {
    /// Places in the floor that every carrier has lacked since then, and how many carriers that was.
    doubted: Vector,
    since: Millis,
    contacts: u32,
    has_foundered: bool,
}

impl Foundering {
    pub fn has_happened(&self) -> bool {
        self.has_foundered
    }
}

impl Replica {
    /// The ends of `floor` that no shelter is known to have.
    pub(crate) fn unsupported(&self, floor: &Vector) -> Vector {
        let is_shelter = |device| self.roll.get(device).is_some_and(|it| it.role == Role::Shelter);
        let mut pledged = Vector::default();
        for (_, holdings) in self.board.holdings().iter().filter(|&(&it, _)| is_shelter(it) && !self.roll.is_lost(it)) {
            pledged.merge(&holdings.ends());
        }
        floor.beyond(&pledged)
    }

    /// A carrier has given all that it had, and has `theirs`.
    pub(crate) fn sound_floor(&mut self, theirs: &Vector) {
        let doubt = |floor: &Vector| {
            let mut lacked = floor.beyond(theirs);
            lacked.retain(|stream, n| !self.log.retains(Span { stream, first: theirs.get(stream) + 1, last: n }));
            if lacked.is_empty() { lacked } else { self.unsupported(&lacked) }
        };
        let still = doubt(&self.foundering.doubted);
        self.foundering = match still.is_empty() {
            true => Foundering { doubted: doubt(self.log.floor()), since: self.now, contacts: 1, ..self.foundering },
            false => Foundering { doubted: still, contacts: self.foundering.contacts + 1, ..self.foundering },
        };
    }

    pub(crate) fn review_floor(&mut self) {
        if !self.is_sequencing()
            || self.foundering.contacts < LEAST_CONTACTS
            || self.now - self.foundering.since < PATIENCE
        {
            return;
        }
        tracing::warn!("started the log again, since what it had let go of is no longer safe elsewhere");
        self.foundering = Foundering { has_foundered: true, ..Foundering::default() };
        self.seal_all();
        self.hang_up_all();
        self.index.fold_all(&mut *self.disk, &self.log, self.now);
        let disk = &mut *self.disk;
        Strays::set_aside(disk);
        [Table::Manifest, Table::BodyIndex].into_iter().for_each(|table| disk.clear(table, &[]));
        disk.delete(Table::State, crate::hollow::KEY);
        (self.strays, self.hollow) = (Strays::open(disk), None);
        self.log = Log::cleared(disk, &self.log);
        self.hold = Hold::open(disk, &self.log);
        self.index.start_over(disk, &self.log);
        self.stream = Stream(Writer { incarnation: self.rng.next_u32(), ..self.writer });
        self.hub = Default::default();
        self.attach(Some(LOCAL));
        self.took_office();
        self.review_strays();
    }
}
