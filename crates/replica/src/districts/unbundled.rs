//! Segments whose bundles were all lost with their hub's disk.
//!
//! An update with no body is whole in its segment, so it can still become lasting. But a published segment crosses a border
//! only with a bundle. So a holder that cannot count on its district makes an empty bundle for one such update, and that
//! takes the whole segment to three shelters.

use floodline_fleet::Role;

use super::Districts;
use crate::Millis;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::holdings::BodyRange;
use crate::editions::{Editions, Surroundings};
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
fn is_cut_off(districts: &Districts, editions: &Editions, offset: Offset, now: Millis) -> bool {
    districts.needs_neighbours(now) || districts.own().is_none_or(|own| !editions.was_taken_in(own, offset))
}

impl Unbundled {
    pub fn review(
        &mut self,
        cx: &mut Context,
        Surroundings { log, membership, districts }: Surroundings,
        editions: &Editions,
        gossip: &GossipState,
        body_store: &mut BodyStore,
    ) {
        if !districts.is_divided() || districts.me.role < Role::Truck || cx.now < self.next_review {
            return;
        }
        self.next_review = cx.now + REVIEW_EVERY;
        let is_pledged = |body_range| {
            gossip.holdings().iter().any(|(&holder, held)| held.touches(body_range) && !membership.is_lost(holder))
        };
        let end = editions.older_than(GIVEN_UP_AFTER, cx.now);
        for (offset, item) in log.items_from(0).take_while(|&(offset, _)| offset < end) {
            if log.cuts().covered(item.span.stream) >= item.span.last
                && is_cut_off(districts, editions, offset, cx.now)
                && !body_store.has_any_of(item.span)
                && !BodyRange::both(item.span).into_iter().any(is_pledged)
            {
                let mut bodiless = None;
                log.visit_stubs(&*cx.disk, item.span, |n, stub| {
                    let span = Span { first: n, last: n, ..item.span };
                    bodiless = bodiless.or(stub.body.is_none().then_some(BodyRange { lane: stub.lane, span }));
                });
                if let Some(body_range) = bodiless {
                    body_store.store_bodiless(&mut *cx.disk, log, body_range, cx.now);
                }
            }
        }
    }
}
