//! Segments whose bundles were lost with their hub's disk.
//!
//! An update with no body is whole in its segment, so it can still become lasting. But a whole segment crosses a border
//! only with a bundle. So a holder that cannot count on its district makes an empty bundle for one such update, and that
//! takes the whole segment to three shelters.

use floodline_fleet::Role;

use super::exports::STRANDED_AFTER;
use super::{Districts, Stays, Surroundings};
use crate::Millis;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::Holders;
use crate::custody::holdings::BodyRange;
use crate::gossip::state::GossipState;
use crate::log::Offset;
use crate::version::Span;

/// A bundle that still exists has nearly always earned some receipt within this time of its segment.
const GIVEN_UP_AFTER: Millis = Millis::hours(4 * 24);
/// A review walks through the log.
const REVIEW_EVERY: Millis = Millis::hours(24);

#[derive(Default)]
pub(crate) struct Unbundled {
    next_review: Millis,
}

/// Whether the item at that offset is not flooding a district that has three shelters.
fn is_cut_off(districts: &Districts, stays: &Stays, offset: Offset, now: Millis) -> bool {
    let is_abroad = || districts.own().is_none_or(|own| !stays.was_taken_in(own, offset));
    !districts.is_headquarters() && (districts.needs_neighbours(now) || is_abroad())
}

impl Unbundled {
    pub fn review(
        &mut self,
        cx: &mut Context,
        Surroundings { log, membership, districts }: Surroundings,
        stays: &Stays,
        gossip: &GossipState,
        body_store: &mut BodyStore,
    ) {
        if !districts.is_divided() || districts.me.role < Role::Truck || cx.now < self.next_review {
            return;
        }
        self.next_review = cx.now + REVIEW_EVERY;
        let [end, stranded] = [GIVEN_UP_AFTER, STRANDED_AFTER].map(|age| stays.older_than(age, cx.now));
        for (offset, item) in log.signed_items().take_while(|&(offset, _)| offset < end) {
            let is_pledged = |body_range| {
                let pledgers = gossip.holdings().iter().filter(|(_, held)| held.touches(body_range));
                let holders = Holders::sufficient(membership, pledgers.map(|(&holder, _)| holder));
                // Holders that have not delivered it in this long may be gone, with nobody knowing.
                if offset < stranded { holders.is_spread() } else { holders.count() > 0 }
            };
            let is_bundled = |span| body_store.has_any_of(span) || BodyRange::both(span).into_iter().any(is_pledged);
            // A keeper may have sealed only the first entries, as a shorter segment. Its bundles bring nothing after those.
            if item.sealed
                && !log.cuts().is_of_editions(item.span.stream)
                && is_cut_off(districts, stays, offset, cx.now)
                && !is_bundled(item.span.end().into())
            {
                let mut last = None;
                log.visit_stubs(&*cx.disk, item.span, |n, stub| {
                    let span = Span { first: n, last: n, ..item.span };
                    last = stub.body.is_none().then_some(BodyRange { lane: stub.lane, span }).or(last);
                });
                if let Some(body_range) = last.filter(|it| !is_bundled(Span { first: it.span.first, ..item.span })) {
                    body_store.store_bodiless(&mut *cx.disk, log, body_range, cx.now);
                }
            }
        }
    }
}
