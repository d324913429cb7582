//! Bringing a body back to its summary, when that has been given another position without it.
//!
//! The body's own bundle is behind a lost position, so nobody can take it. But a summary's digest vouches for its body at
//! any position, so whoever has the body can make a bundle for the new one.

use std::collections::BTreeMap;

use floodline_disk::Table;
use floodline_record::Update;

use super::{Bundle, Provenance};
use crate::Replica;
use crate::custody::holdings::{BodyRange, Lane};
use crate::storage::eviction::Use;
use crate::storage::rows::{Rows, encode};
use crate::version::Span;

impl Replica {
    /// Each bare summary is a segment by itself.
    fn bare_summaries(&mut self) -> Vec<(Span, Update)> {
        let is_held = |body_range| {
            self.body_store.held().covers(body_range)
                || self.gossip.holders_of(&self.membership, body_range).count() > 0
        };
        let spans = self.log.items_from(0).map(|(_, item)| item.span).filter(|span| span.first == span.last);
        let unheld: Vec<_> = spans.filter(|&span| !BodyRange::both(span).into_iter().all(is_held)).collect();
        let mut bare = Vec::new();
        for span in unheld {
            self.log.visit(&*self.cx.disk, span, |_, update| bare.extend(update.body.map(|_| (span, update.clone()))));
        }
        bare
    }

    pub(crate) fn reunite_bodies(&mut self) {
        if !self.log_reset.is_blocked(self.cx.now) {
            return;
        }
        let bare = self.bare_summaries();
        let mut astray = BTreeMap::new();
        if bare.iter().any(|(_, update)| !self.orphans.lacked.contains(&update.id)) {
            let bundles = self
                .orphans
                .bundles()
                .filter_map(|body_range| self.cx.disk.load::<Bundle>(Table::Bundles, &encode(body_range)));
            let bodies = bundles.filter_map(|bundle| bundle.open()).flatten();
            astray.extend(bodies.filter(|(id, _)| bare.iter().any(|(_, update)| update.id == *id)));
            self.orphans.lacked =
                bare.iter().map(|(_, update)| update.id).filter(|id| !astray.contains_key(id)).collect();
        }
        for (span, update) in bare {
            let (id, lane) = (update.id, Lane::of(&update));
            let body = astray.remove(&id).or_else(|| self.body_store.body(&*self.cx.disk, &self.log, id));
            let Some(body) = body.filter(|body| update.matches(Some(body))) else { continue };
            if self.body_store.held().covers(BodyRange { lane, span })
                || !self.make_room_for(Use::Carry, body.bytes() as u64)
            {
                continue;
            }
            for bundle in Bundle::wrap(span, &[(span.first, lane, id, &body)]) {
                let bodies = Vec::from_iter((bundle.body_range.lane == lane).then_some((span.first, id)));
                self.body_store.store_bundle(
                    &mut *self.cx.disk,
                    bundle.body_range,
                    &encode(&bundle),
                    &bodies,
                    Provenance::Native,
                    self.cx.now,
                );
            }
            self.exchanges.invalidate_offers();
        }
    }
}
