//! Filling the gaps in what a device holds, each of which may need an eviction first: holes in its log, bodies that
//! have been parted from their summaries, the remains of bundles, and third copies that no shelter or truck can make.

use std::collections::BTreeSet;

use floodline_fleet::Role;

use super::{BodyStore, Bundle, Provenance};
use crate::Replica;
use crate::bodies::push::parts;
use crate::bodies::{remains, reuniting};
use crate::custody::COPIES;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::hub::signer;
use crate::link::fault::Fault;
use crate::link::message::Load;
use crate::log::Segment;
use crate::storage::eviction::{Room, Use};
use crate::storage::log_holes::{may_forget, on_three_other_disks, wants_again};
use crate::storage::rows::{decode, encode};
use crate::timers::Timer;
use crate::version::{Position, Span};

impl Replica {
    /// The runs of positions that have too few holders, if this keeper or vehicle has room to be one more.
    pub(crate) fn gaps(&self) -> impl Iterator<Item = Span> + '_ {
        let holds = self.keeper || self.me.role.is_vehicle();
        let is_able = holds && self.room == Room::Ample && self.membership.has_few_shelters();
        let pledges = self.gossip.holdings().values().filter(move |_| is_able);
        let body_ranges = pledges.flat_map(Holdings::body_ranges).filter(|body_range| body_range.lane != Lane::Remains);
        let runs = body_ranges.flat_map(move |body_range| {
            let from = move |first| {
                let rest = BodyRange { span: Span { first, ..body_range.span }, ..body_range };
                let all = self.gossip.holdings().values().chain([self.body_store.held()]);
                let last = all.map(|holdings| holdings.alike_until(rest)).fold(body_range.span.last, u32::min);
                BodyRange { span: Span { last, ..rest.span }, ..body_range }
            };
            let next = move |run: &BodyRange| (run.span.last < body_range.span.last).then(|| from(run.span.last + 1));
            std::iter::successors(Some(from(body_range.span.first)), next)
        });
        runs.filter(|&it| {
            !self.body_store.held().covers(it) && self.gossip.holders_of(&self.membership, it).count() < COPIES
        })
        .map(|it| it.span)
    }

    /// On a very small disk, one bundle can be too large for a device that is half empty.
    pub(crate) fn would_keep_part(&self, load: Load) -> bool {
        let is_short = |body_range: BodyRange| self.gossip.holders_of(&self.membership, body_range).count() < COPIES;
        self.fits(Use::Spare, 0)
            && self.membership.has_few_shelters()
            && matches!(load, Load::Bundle(body_range) if body_range.lane != Lane::Remains && is_short(body_range))
    }

    /// Keeps the rest of such a bundle after what is held already, or the first half of that, and so on.
    pub(crate) fn keep_part(&mut self, load: Load, bytes: &[u8]) -> Result<(), Fault> {
        let Load::Bundle(body_range) = load else { return Ok(()) };
        if !self.would_keep_part(load) || !self.log.retains(body_range.span) {
            return Ok(());
        }
        self.log.read_rows(&*self.cx.disk, body_range.span);
        let unpacked = BodyStore::unpack(&*self.cx.disk, &self.log, &self.membership, body_range, bytes)?;
        let (positions, bodies): (Vec<_>, Vec<_>) =
            unpacked.iter().map(|(n, id, body)| ((*n, *id), (*id, body))).unzip();
        let up_to = |next: Option<&(u32, _)>, first| BodyRange {
            span: Span { first, last: next.map_or(body_range.span.last, |(n, _)| n - 1), ..body_range.span },
            ..body_range
        };
        let is_held =
            |&count: &usize| self.body_store.held().covers(up_to(positions.get(count), body_range.span.first));
        let held = (1..positions.len()).take_while(is_held).count();
        let first = if held == 0 { body_range.span.first } else { positions[held].0 };
        let (positions, bodies) = (&positions[held..], &bodies[held..]);
        let counts = std::iter::successors(Some(bodies.len()), |count| Some(count / 2)).take_while(|&count| count > 0);
        let checkpoints = decode::<Bundle>(bytes).and_then(|it| it.checkpoints.0).unwrap_or_default();
        let mut parts = counts.map(|count| {
            let part = up_to(positions.get(count), first);
            (part, count, encode(&Bundle::with_checkpoints(part, &bodies[..count], &checkpoints)))
        });
        if let Some((part, count, bytes)) = parts.find(|(.., bytes)| self.fits(Use::Carry, bytes.len() as u64)) {
            self.body_store.store_bundle(
                &mut *self.cx.disk,
                part,
                &bytes,
                &positions[..count],
                Provenance::Spare,
                self.cx.now,
            );
            self.cx.timers.set(Timer::PublishHoldings, self.cx.now);
        }
        Ok(())
    }

    /// Pledges the updates that have no body, and so are whole in the log, wherever they are short of holders. Their
    /// bundles may never be offered here, since other updates' bodies make those too large for a full carrier.
    pub(crate) fn pledge_summaries(&mut self) {
        if self.me.role == Role::Shelter || !self.membership.has_few_shelters() || self.room == Room::Ample {
            return;
        }
        let is_short = |&body_range: &BodyRange| {
            let holders = self.gossip.holders_of(&self.membership, body_range);
            !self.body_store.held().covers(body_range) && !holders.sites().is_empty() && !holders.is_custodied()
        };
        let body_ranges =
            self.log.signed_items().filter(|(_, item)| item.sealed).flat_map(|(_, item)| BodyRange::both(item.span));
        for body_range in body_ranges.filter(is_short).collect::<Vec<_>>() {
            if self.fits(Use::Notice, 0) {
                self.body_store.store_bodiless(&mut *self.cx.disk, &self.log, body_range, self.cx.now);
            }
        }
    }

    /// Then it deals with vehicles itself, since its hub may have no room. A shelter that has room takes all that a
    /// vehicle brings and offers it to its keepers, so a second link would only share the pass with it.
    pub(crate) fn could_stop_a_gap(&self) -> bool {
        let has_shelter = self.duty.hub_beacon(&self.hearing).is_some_and(|hub| hub.role == Role::Shelter && hub.fit);
        !has_shelter && self.gaps().next().is_some()
    }

    pub(crate) fn review_remains(&mut self) {
        if self.me.role == Role::Shelter && !self.past.is_behind(self.log.vector()) {
            remains::list_rested(&mut self.body_store, &mut self.cx, &self.membership);
            self.addenda.list_new_bundles(parts!(self));
        }
    }

    pub(crate) fn store_next_remains(&mut self) {
        if self.addenda.make_some(parts!(self), &self.scoping, &self.stays, &self.enrolment.secret) {
            self.exchanges.invalidate_offers();
        }
        // A district that needs its neighbours' shelters sends them its remains.
        let is_abroad = |first| {
            !self.districts.needs_neighbours(self.cx.now)
                && self.scoping.origin_of(&self.membership, first).is_some_and(|it| Some(it) != self.districts.own())
        };
        let me = (self.me.device, &self.enrolment.secret);
        if let Some(bundle) = remains::take_remains(&mut self.body_store, &*self.cx.disk, &self.log, me, is_abroad) {
            let (remains, bytes) = (bundle.body_range, encode(&bundle));
            if self.make_room_for(Use::Spare, bytes.len() as u64) {
                self.body_store.store_bundle(&mut *self.cx.disk, remains, &bytes, &[], Provenance::Spare, self.cx.now);
                self.exchanges.invalidate_offers();
            }
        }
        remains::thin_soon(&mut self.cx, &self.body_store);
    }

    pub(crate) fn reunite_bodies(&mut self) {
        if !self.log_reset.is_blocked(&self.cx) {
            return;
        }
        let bare = reuniting::bare_summaries(self.bodies(), &self.gossip);
        let mut orphaned = reuniting::orphaned_bodies(&*self.cx.disk, &mut self.orphans, &bare);
        for (span, update) in bare {
            let (id, lane) = (update.id, Lane::of(&update));
            let body = orphaned.remove(&id).or_else(|| self.body_store.body(&*self.cx.disk, &self.log, id));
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

    pub(crate) fn review_holes(&mut self) {
        if !self.log_holes.has_any() {
            return;
        }
        self.sheltered.find(&self.gossip, &self.membership, &self.log);
        let elsewhere = on_three_other_disks(&self.gossip, self.me.device, &self.membership, &self.log);
        let is_safe = |span| {
            elsewhere.has(span) || may_forget(self.me.role, &self.membership, &self.gossip, &self.sheltered, span)
        };
        if self.log_holes.close(&mut *self.cx.disk, &self.log, is_safe) {
            signer!(self).give_latest_receipts(&mut self.cx, &mut self.links, &self.exchanges);
            self.hub.review_all_awaited(&mut self.cx, &mut self.links, &mut self.exchanges);
            self.publish_holdings();
        }
    }

    /// The first position in each stream whose segment it wants again.
    pub(crate) fn wanted_again(&self) -> Vec<Position> {
        let gaps = self.gaps().filter_map(|gap| self.log.first_missing(gap)).map(Span::from);
        let wanted: BTreeSet<_> = self
            .log_holes
            .spans()
            .chain(gaps)
            .filter(|&span| wants_again(self.me.role, &self.membership, &self.gossip, &self.log, self.room, span))
            .collect();
        let mut firsts: Vec<_> =
            wanted.into_iter().map(|span| Position { stream: span.stream, n: span.first }).collect();
        firsts.dedup_by_key(|position| position.stream);
        firsts
    }

    /// Returns whether there was room.
    pub(crate) fn keep_again(&mut self, segment: &Segment, bytes: &[u8]) -> bool {
        let length = bytes.len() as u64;
        let fits = self.make_room_for(Use::Summaries, length);
        if fits {
            self.membership.erasures.condemned.note(segment.updates.iter().map(|update| &**update));
            self.log.put_back(&mut *self.cx.disk, segment, bytes);
            self.review_holes();
        }
        fits
    }
}
