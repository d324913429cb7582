//! Editions carry each district's news to the others: who publishes, when, and which segments stay at home.
//!
//! `log/edition.rs` has the format. In a fleet of one district, nothing here sends or stores anything.
//! See journal/editions.md.

mod border_calls;
mod publisher;
mod scope;
#[cfg(test)]
mod tests;
mod witness;

use std::cmp::Reverse;

use floodline_disk::Disk;
use floodline_fleet::{DistrictId, Role, SecretKey, Signature};
use floodline_record::DeviceId;

use self::border_calls::BorderCalls;
use self::publisher::{Publisher, unpublished};
pub(crate) use self::scope::Scope;
use self::scope::{Arrivals, OVERDUE_AFTER};
pub(crate) use self::witness::countersign;
use crate::context::Context;
use crate::custody::COPIES;
use crate::districts::Districts;
use crate::link::Links;
use crate::link::message::{Bond, SyncMessage};
use crate::log::{Log, Offset, may_witness};
use crate::membership::Membership;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::{LinkId, Millis};

/// With no border contact of its own, a publisher publishes this often, for the borders elsewhere in its district.
const PUBLISH_EVERY: Millis = Millis::hours(6);
/// The same while a link to another district stays open. Every edition costs the whole province about 200 bytes.
const PUBLISH_ON_LINK_EVERY: Millis = Millis::minutes(10);
/// A publisher that has found no witness for this long gives its segments to a border carrier, which can then be one.
const FIND_WITNESS_WITHIN: Millis = Millis::seconds(20);
/// The first standby takes over after this long without an edition from a higher rank. Each later one waits a day more.
const TAKE_OVER_AFTER_HOURS: u64 = 48;
/// A standby publishes a segment that has waited this long even if editions do come, since their publisher is leaving it out.
const LEFT_OUT_AFTER_HOURS: u64 = 6 * 24;

/// A hub or a vehicle that has changed district offers there the segments that it has held uncovered for this long. Their
/// camps may have lost the road to their old publisher too.
const BRING_ALONG_AFTER: Millis = Millis::hours(48);

/// The parts of a replica that editions read.
#[derive(Clone, Copy)]
pub(crate) struct Surroundings<'a> {
    pub log: &'a Log,
    pub membership: &'a Membership,
    pub districts: &'a Districts,
}

impl Surroundings<'_> {
    /// The publishers of this device's district that are not known to be lost or revoked, highest rank first. The map's order
    /// decides among those at which border carriers call about equally often.
    fn publishers(&self) -> impl Iterator<Item = DeviceId> {
        let district = self.districts.own().and_then(|own| self.districts.map()?.district(own));
        let listed = district.into_iter().flat_map(|it| &it.publishers).copied();
        let mut ranked: Vec<_> = listed.filter(|&it| !self.membership.is_lost(it)).collect();
        ranked.sort_by_key(|it| Reverse(self.membership.border_levels.get(it).copied().unwrap_or(0)));
        ranked.into_iter()
    }
}

pub(crate) struct Editions {
    me: DeviceId,
    arrivals: Arrivals,
    border_calls: BorderCalls,
    publisher: Publisher,
    /// When this device last looked for something to publish.
    last_round: Millis,
    /// While it has something to publish: the end of the log when the round began, and when it last made progress.
    round: Option<(Offset, Millis)>,
    /// The newest link to another district for which it has looked.
    last_border_link: Option<LinkId>,
    /// How many publishers ranked above it then.
    last_rank: Option<usize>,
}

impl Editions {
    pub fn open(disk: &dyn Disk, me: DeviceId) -> Self {
        let (arrivals, publisher) = (Arrivals::open(disk), Publisher::default());
        let border_calls = BorderCalls::open(disk);
        Self {
            me,
            arrivals,
            border_calls,
            publisher,
            last_round: Millis(0),
            round: None,
            last_border_link: None,
            last_rank: None,
        }
    }

    /// What this device should announce of the border carriers' calls.
    pub fn border_level(&self) -> u8 {
        self.border_calls.level()
    }

    /// Whether this device was in that district when the item at this offset came.
    pub fn was_taken_in(&self, district: DistrictId, offset: Offset) -> bool {
        self.arrivals.was_taken_in(district, offset)
    }

    /// The items before this offset have been here for at least `age`, which is at most ten days.
    pub fn older_than(&self, age: Millis, now: Millis) -> Offset {
        self.arrivals.older_than(age, now)
    }

    /// A segment before this offset that no edition covers goes to any district.
    pub fn overdue_before(&self, now: Millis) -> Offset {
        self.arrivals.older_than(OVERDUE_AFTER, now)
    }

    /// The log's last item came from a drive. If it is another district's, it is passed on as a border carrier would: only
    /// while no edition covers it. One drive would otherwise flood this district with the other's whole history.
    pub fn note_unloaded(&mut self, disk: &mut dyn Disk, Surroundings { log, membership, districts }: Surroundings) {
        let (Some(own), Some((offset, item))) = (districts.own(), log.items_from(0).next_back()) else { return };
        let origin = membership.camp_of(item.span.stream.0.device).and_then(|camp| districts.of_camp(camp));
        if origin.is_some_and(|origin| origin != own) || log.cuts().is_of_editions(item.span.stream) {
            self.arrivals.begin_stay(disk, offset, None);
            self.arrivals.begin_stay(disk, log.end(), Some(own));
        }
    }

    /// Publishes if that is due, and keeps each exchange's scope up to date. It is called in every poll.
    pub fn advance(&mut self, cx: &mut Context, around: Surroundings, links: &mut Links, exchanges: &mut Exchanges) {
        if !around.districts.is_divided() {
            return;
        }
        if !self.arrivals.is_in(around.districts.own()) {
            self.arrivals.begin_stay(&mut *cx.disk, around.log.end(), around.districts.own());
            // One segment must not have entries of two stays.
            cx.timers.set(Timer::Seal, cx.now);
        }
        self.arrivals.mark(&mut *cx.disk, around.log.end(), cx.now);
        match around.districts.own().filter(|_| around.publishers().any(|it| it == self.me)) {
            Some(district) => {
                self.begin_round_if_due(cx, around, exchanges);
                self.seek_witness(cx, around, district, links, exchanges);
            }
            None => self.round = None,
        }
        for id in exchanges.keys().copied().collect::<Vec<_>>() {
            exchanges.set_scope(id, self.scope(cx.now, around, links, id));
        }
    }

    pub fn scope(&self, now: Millis, around: Surroundings, links: &Links, id: LinkId) -> Scope {
        let Some((link, peer)) = links.get(&id).zip(links.peer(id)).filter(|_| around.districts.is_divided()) else {
            return Scope::default();
        };
        // A keeper must be able to follow a hub that has brought segments from another district. And a camp that a map
        // has moved must be able to give its own shelter its past back.
        let camp_of = |device| around.membership.camp_of(device);
        let is_own_shelter = peer.role == Role::Shelter && camp_of(peer.device) == camp_of(self.me);
        let is_keeper = peer.bond == Bond::Camp && (!link.is_joining() || is_own_shelter);
        let lacks_witness = self.round.is_some_and(|(_, since)| now - since >= FIND_WITNESS_WITHIN);
        let own = around.districts.own();
        let lacks_publisher = own.is_some() && around.publishers().next().is_none();
        // A lone publisher gives a border carrier its segments to witness. One that cannot must take them across as they are.
        let cannot_witness = own.is_none() && !witness::owns_its_tag(around.membership, self.me);
        let uncovered_before = if is_keeper
            || lacks_witness
            || cannot_witness
            || lacks_publisher
            || around.districts.needs_neighbours(now)
        {
            Offset::MAX
        } else if peer.bond == Bond::Far && (own.is_none() || own == peer.district) {
            self.arrivals.older_than(BRING_ALONG_AFTER, now)
        } else {
            self.overdue_before(now)
        };
        // One or two phones on their own cannot make three copies, so any vehicle must take what they have written.
        let is_patrol = around.membership.get(self.me).is_some_and(|me| me.role == Role::Handheld)
            && links.values().filter_map(|it| it.peer.as_ref()).filter(|it| it.bond == Bond::Camp).count() < COPIES - 1;
        self.arrivals
            .scope(self.me, peer.district, uncovered_before, around.log.cuts())
            .sharing_own_if(is_patrol && peer.role.is_vehicle())
    }

    fn begin_round_if_due(&mut self, cx: &mut Context, around: Surroundings, exchanges: &Exchanges) {
        let border = exchanges.iter().rfind(|(_, it)| it.bond != Bond::Camp && it.scope.is_foreign()).map(|it| *it.0);
        self.border_calls.review(&mut *cx.disk, cx.now, border.is_some());
        let interval = if border.is_some() { PUBLISH_ON_LINK_EVERY } else { PUBLISH_EVERY };
        // The carrier may itself bring the ruling that promotes this device.
        let rank = around.publishers().take_while(|&it| it != self.me).count();
        let is_promoted = self.last_rank.replace(rank).is_some_and(|before| rank < before);
        if is_promoted || border > self.last_border_link || cx.now >= self.last_round + interval {
            (self.last_round, self.last_border_link) = (cx.now, border.max(self.last_border_link));
            if self.is_its_turn(around, cx.now) {
                self.round = Some((around.log.end(), self.round.map_or(cx.now, |(_, since)| since)));
                cx.timers.set(Timer::Seal, cx.now);
            } else {
                self.round = None;
            }
        }
        cx.timers.set(Timer::Editions, self.last_round + interval);
    }

    /// Whether there is something to publish, and no higher rank can be counted on for it. Two publishers at once cost
    /// bytes, and nothing else.
    fn is_its_turn(&self, around: Surroundings, now: Millis) -> bool {
        let log = around.log;
        let Some((oldest, _)) = unpublished(log, self.arrivals.divided_from()).next() else { return false };
        let seniors: Vec<_> = around.publishers().take_while(|&it| it != self.me).collect();
        if seniors.is_empty() {
            return true;
        }
        let latest_by = |publishers: &[DeviceId]| {
            let mut editions = log.items_from(0).filter(|(_, item)| log.cuts().is_of_editions(item.span.stream));
            editions
                .rfind(|(_, item)| publishers.contains(&around.membership.signer_of(item.span.stream)))
                .map(|(offset, _)| offset)
        };
        let older_than = |hours| self.arrivals.older_than(Millis::hours(hours + 24 * (seniors.len() as u64 - 1)), now);
        let latest_senior = latest_by(&seniors);
        latest_by(&[self.me]) > latest_senior
            || oldest.max(latest_senior.unwrap_or(0)) < older_than(TAKE_OVER_AFTER_HOURS)
            || oldest < older_than(LEFT_OUT_AFTER_HOURS)
    }

    fn seek_witness(
        &mut self,
        cx: &mut Context,
        Surroundings { log, membership, .. }: Surroundings,
        district: DistrictId,
        links: &mut Links,
        exchanges: &Exchanges,
    ) {
        let (Some((end, since)), from) = (self.round, self.arrivals.divided_from()) else { return };
        if cx.now < since + FIND_WITNESS_WITHIN {
            cx.timers.set(Timer::Editions, since + FIND_WITNESS_WITHIN);
        }
        if self.publisher.awaits_witness(cx, |link| exchanges.contains_key(&link)) {
            return;
        }
        let Some((_, first)) = unpublished(log, from).next().filter(|&(offset, _)| offset < end) else {
            self.round = None;
            return;
        };
        let mut able: Vec<_> = exchanges
            .iter()
            .filter_map(|(&id, exchange)| Some((id, links.peer(id)?.device, exchange)))
            .filter(|&(_, device, _)| may_witness(membership, device, self.me))
            .filter(|(.., it)| it.confirmed.has(first.span) && it.confirmed.covers(log.cuts().frontier()))
            .collect();
        // A camp's own radio has time to spare, and each new witness adds a stream to every log in the province.
        able.sort_by_key(|&(_, device, exchange)| {
            (exchange.bond != Bond::Camp, !self.publisher.has_stream_with(device))
        });
        if let Some((id, device, exchange)) = able.into_iter().find(|&(id, ..)| self.publisher.may_ask(cx, id))
            && let Some(draft) =
                self.publisher.propose(cx, log, (self.me, district), from, (id, device, &exchange.confirmed))
        {
            links.send(cx, id, SyncMessage::Draft(Box::new(draft)));
        }
    }

    /// Takes a witness's answer. Returns the sealed edition, which the caller adds to the log.
    pub fn take_countersignature(
        &mut self,
        cx: &Context,
        around: Surroundings,
        secret: &SecretKey,
        witness: (LinkId, DeviceId),
        signature: Option<Signature>,
    ) -> Option<Vec<u8>> {
        let edition = self.publisher.take_answer(cx, around.log, around.membership, secret, witness, signature)?;
        self.round = self.round.map(|(end, _)| (end, cx.now));
        Some(edition)
    }

    /// The disk had no room for an edition, so the next attempt waits for the next round.
    pub fn give_up_round(&mut self) {
        self.round = None;
    }
}
