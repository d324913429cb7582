//! Bringing a body back to its summary, when that has been given another place without it.
//!
//! The body's own parcel is behind a lost place, so nobody can take it. But a summary's digest vouches for its body at
//! any place, so whoever has the body can make a parcel for the new one.

use std::collections::BTreeMap;

use floodline_disk::Table;
use floodline_record::Update;

use super::{Parcel, Provenance};
use crate::Replica;
use crate::custody::holdings::{Lane, Lot};
use crate::storage::eviction::Use;
use crate::storage::rows::{Rows, encode};
use crate::version::Span;

impl Replica {
    /// Each bare summary is a slice by itself.
    fn bare_summaries(&mut self) -> Vec<(Span, Update)> {
        let is_held = |lot| self.hold.held().covers(lot) || self.board.holders_of(&self.roll, lot).count() > 0;
        let spans = self.log.items_from(0).map(|(_, item)| item.span).filter(|span| span.first == span.last);
        let unheld: Vec<_> = spans.filter(|&span| !Lot::both(span).into_iter().all(is_held)).collect();
        let mut bare = Vec::new();
        for span in unheld {
            self.log.visit(&*self.cx.disk, span, |_, update| bare.extend(update.body.map(|_| (span, update.clone()))));
        }
        bare
    }

    pub(crate) fn reunite_bodies(&mut self) {
        if !self.foundering.is_blocked(self.cx.now) {
            return;
        }
        let bare = self.bare_summaries();
        let mut astray = BTreeMap::new();
        if bare.iter().any(|(_, update)| !self.strays.lacked.contains(&update.id)) {
            let parcels =
                self.strays.parcels().filter_map(|lot| self.cx.disk.load::<Parcel>(Table::Parcels, &encode(lot)));
            let bodies = parcels.filter_map(|parcel| parcel.open()).flatten();
            astray.extend(bodies.filter(|(id, _)| bare.iter().any(|(_, update)| update.id == *id)));
            self.strays.lacked =
                bare.iter().map(|(_, update)| update.id).filter(|id| !astray.contains_key(id)).collect();
        }
        for (span, update) in bare {
            let (id, lane) = (update.id, Lane::of(&update));
            let body = astray.remove(&id).or_else(|| self.hold.body(&*self.cx.disk, &self.log, id));
            let Some(body) = body.filter(|body| update.matches(Some(body))) else { continue };
            if self.hold.held().covers(Lot { lane, span }) || !self.make_room_for(Use::Carry, body.bytes() as u64) {
                continue;
            }
            for parcel in Parcel::wrap(span, &[(span.first, lane, id, &body)]) {
                let bodies = Vec::from_iter((parcel.lot.lane == lane).then_some((span.first, id)));
                self.hold.stow(
                    &mut *self.cx.disk,
                    parcel.lot,
                    &encode(&parcel),
                    &bodies,
                    Provenance::Native,
                    self.cx.now,
                );
            }
            self.exchanges.cargo_changed();
        }
    }
}
