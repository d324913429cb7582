//! What stays in a district and what crosses its borders, apart from the log: notices, scores, asks and bundles.
//!
//! A notice goes to its audience, and to any peer that lists an older version of it. A device lists only the notices
//! that are meant for it. So when an ask is taken down or its author moves, the new version follows the old one wherever
//! that went, and is then never mentioned there again. See journal/districts.md.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::{DistrictId, Role};
use floodline_record::{RecordId, Update, UpdateId};

use super::asking::Asking;
use super::completion::{Completion, Sources};
use super::exports::{self, MAX_AWAITED};
use super::origins::Origins;
use super::receipt_requests::ReceiptRequests;
use super::routes::{RouteTable, Routes};
use super::{AskDetails, Audience, Audiences, Districts, Stays, Surroundings};
use crate::bodies::{Addenda, Answers, BodyStore, FetchRequests};
use crate::context::Context;
use crate::custody::Standing;
use crate::custody::holdings::{BodyRange, Lane};
use crate::gossip::state::{GossipState, NoticeKey, Topic, Versions};
use crate::link::message::SyncMessage;
use crate::link::{Links, Peer};
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::rows::Rows;
use crate::storage::trailing::Trailing;
use crate::sync::Exchanges;
use crate::sync::placed::spans_of;
use crate::timers::Timer;
use crate::version::Position;
use crate::{LinkId, Millis};

const ROUTES: &[u8] = b"routes";
/// The most of its members' writes that a hub asks about in a district with enough shelters, which takes about 100 bytes.
const MAX_AWAITED_AT_HOME: usize = 8;
/// The most positions for which one device sends for receipts. Release 0.3.0 heeds only the first eight.
const MAX_SENT_FOR: usize = 16;

impl Districts {
    /// The versions that this device lists to a peer, or with `None`, to any. Each hears of its own notices, which is how
    /// it learns that its disk is old.
    pub fn versions(&self, gossip: &GossipState, peer: Option<&Peer>) -> Versions {
        let mut versions = gossip.versions(false);
        let is_to_one_district = |peer: &&Peer| self.is_headquarters() && !self.headquarters.contains(peer.device);
        let among = peer.filter(is_to_one_district).map(|peer| peer.district);
        if self.is_divided() && !self.is_short && (among.is_some() || !self.is_headquarters()) {
            let (own, ends) = (among.unwrap_or(self.own()), [Some(self.me.device), peer.map(|peer| peer.device)]);
            versions.retain(|&pin, _| ends.contains(&Some(pin.1)) || gossip.reaches(pin, own));
        }
        versions
    }

    /// Whether a peer that lists no version of a notice is sent it. A district that is short of shelters shares whatever
    /// foreign receipts have reached it.
    pub fn forwards(&self, gossip: &GossipState, pin: NoticeKey, peer: &Peer) -> bool {
        let is_home = self.is_home_of(peer);
        gossip.reaches(pin, if is_home { self.own() } else { peer.district })
            || pin.1 == peer.device
            || (is_home && self.is_short)
            || (self.is_headquarters() && self.headquarters.contains(peer.device))
    }

    /// A headquarters is not one of a record's three shelters, and its asks would load every district's vehicles.
    fn completes_records(&self) -> bool {
        self.me.role == Role::Shelter && !self.is_headquarters()
    }

    fn border_carriers_if_needed(&self, now: Millis) -> Option<Audience> {
        self.needs_neighbours(now).then(|| Audience::Across(self.own().into_iter().collect()))
    }

    /// Scores route bundles, so they cross a border only if bundles must.
    pub fn shares_scores(&self, peer: &Peer) -> bool {
        self.is_home_of(peer) || self.is_short
    }
}

#[derive(Default)]
pub(crate) struct Scoping {
    routes: RouteTable,
    origins: Origins,
    asking: Asking,
    ask_details: AskDetails,
    receipt_requests: ReceiptRequests,
    /// Positions that this hub's members await, each with the other district that has its receipts, if that is known.
    awaited_abroad: Vec<(BodyRange, Option<DistrictId>)>,
    pub completion: Completion,
    /// The bundles whose receipts may have to come from other districts.
    awaited: Vec<BodyRange>,
    /// Some writes whose bundles are here, and that only a headquarters is asked about. It stops passing a bundle on once
    /// any three shelters have it, even if they are in different districts, and this one cannot see that.
    awaited_of_headquarters: Vec<BodyRange>,
    reviews: usize,
    /// This device's district, and whether that was short of shelters, when it last listed its notices to all its peers.
    listed_as: Option<(Option<DistrictId>, bool)>,
}

impl Scoping {
    pub fn open(disk: &dyn Disk, membership: &Membership) -> Self {
        if !membership.is_divided() {
            return Self { completion: Completion::open(disk), ..Self::default() };
        }
        Self {
            routes: disk.load(Table::State, ROUTES).unwrap_or_default(),
            origins: Origins::open(disk),
            asking: Asking::open(disk),
            completion: Completion::open(disk),
            receipt_requests: ReceiptRequests::open(disk),
            ..Self::default()
        }
    }

    /// Where a notice of this device's goes. A district that is short of shelters needs the whole fleet's help.
    pub fn audiences(&self, districts: &Districts, topic: Topic, now: Millis) -> Option<Audiences> {
        let details = || Trailing((!self.ask_details.is_empty()).then(|| self.ask_details.clone()));
        let home = match districts.own() {
            // One district needs audiences only to say which asks are unhurried.
            _ if !districts.is_divided() && topic == Topic::Asks && !self.ask_details.is_empty() => {
                return Some(Audiences { details: details(), ..Audience::Fleet.into() });
            }
            _ if !districts.is_divided() => return None,
            _ if districts.is_short => Some(Audience::Fleet),
            own => own.map(Audience::District),
        };
        match topic {
            Topic::Holdings(_) | Topic::Anchor => Some(home.unwrap_or(Audience::Neighbours).into()),
            Topic::Asks => {
                let near = home.into_iter().chain(districts.border_carriers_if_needed(now)).reduce(Audience::with);
                let general = if self.asking.has_overdue_inquiry(now) { Some(Audience::Fleet) } else { near };
                Some(Audiences {
                    general: general.unwrap_or(Audience::Neighbours),
                    bodies: self.asking.bodies(),
                    details: details(),
                })
            }
            _ => None,
        }
    }

    pub fn routes(&self, districts: &Districts, now: Millis) -> Routes {
        self.routes.advertise(districts.own(), now)
    }

    pub fn learn_routes(&mut self, cx: &mut Context, districts: &Districts, peer: &Peer, routes: Routes) {
        // A phone may be in another district when it passes them on.
        let own = districts.own().filter(|_| districts.me.role != Role::Handheld);
        self.routes.learn(routes, peer.district, own, cx.now);
        cx.disk.save(Table::State, ROUTES, &self.routes);
    }

    /// This device's district, the other one, and those between.
    pub fn audience_to(&self, districts: &Districts, other: DistrictId) -> Audience {
        self.routes.audience(districts.own(), other)
    }

    /// The district in which a body was placed. Nothing in a fleet of one district.
    pub fn origin_of(&self, membership: &Membership, body: UpdateId) -> Option<DistrictId> {
        self.origins.of(membership, body).filter(|_| membership.is_divided())
    }

    /// Decides where each of this device's asks goes. The bodies of a district that is short of shelters may be anywhere.
    pub fn address_asks(
        &mut self,
        cx: &mut Context,
        districts: &Districts,
        membership: &Membership,
        requests: &FetchRequests,
    ) {
        let asks = &requests.asks();
        self.ask_details.unhurried = asks.bodies.iter().map(|&body| requests.is_unhurried(body)).collect();
        if districts.is_divided() {
            self.ask_details.receipts = self.receipt_requests.asks(cx.elapsed(), |body_range| {
                let placed_in = membership.first_district(body_range.span.stream.0.device);
                placed_in.map_or(Audience::Fleet, |district| self.audience_to(districts, district))
            });
            let audience = |home: Option<_>| home.map_or(Audience::Fleet, |it| self.audience_to(districts, it));
            let awaited = Vec::from_iter(self.awaited_abroad.iter().map(|&(at, home)| (at, audience(home))));
            self.ask_details.receipts.extend(awaited);
            self.ask_details.receipts.truncate(MAX_SENT_FOR);
            let carriers = districts.border_carriers_if_needed(cx.now);
            let mut asking = std::mem::take(&mut self.asking);
            asking.review(cx, asks, |body| {
                // A neighbour may have carried the body's segment out, so its core alone does not say where it is.
                let places = [self.origins.of(membership, body), membership.first_district(body.writer.device)];
                let routes = places.into_iter().flatten().map(|district| self.audience_to(districts, district));
                routes
                    .chain(carriers.clone())
                    .reduce(Audience::with)
                    .filter(|_| !districts.is_short)
                    .unwrap_or(Audience::Fleet)
            });
            self.asking = asking;
        }
    }

    pub fn asks_for_receipts(&self) -> bool {
        !self.ask_details.receipts.is_empty()
    }

    /// This hub leaves some writes at positions that were given elsewhere. It sends for the receipts of those `samples` that
    /// other districts keep, in place of any that it sent for before.
    pub fn await_receipts(
        &mut self,
        cx: &mut Context,
        around: Surroundings,
        gossip: &GossipState,
        samples: Vec<BodyRange>,
    ) {
        let Surroundings { log, membership, districts } = around;
        let home = |at: BodyRange| {
            let by_receipts = || {
                gossip.holders(at).find_map(|holder| match gossip.audience_of_receipts(holder)? {
                    &Audience::District(district) => Some(district),
                    _ => None,
                })
            };
            // The map does not know of hubs that have moved.
            log.home_of_core(at.span.end())
                .or_else(by_receipts)
                .or_else(|| membership.first_district(at.span.stream.0.device))
        };
        let abroad =
            samples.into_iter().map(|at| (at, home(at))).filter(|&(_, it)| it.is_none() || it != districts.own());
        let mut abroad = Vec::from_iter(abroad.take(MAX_SENT_FOR));
        abroad.sort_unstable();
        if self.awaited_abroad != abroad {
            self.awaited_abroad = abroad;
            cx.timers.set(Timer::PublishAsks, cx.now);
        }
    }

    /// A member has lost these writes with its disk, and may want to release their records.
    pub fn send_for_receipts(
        &mut self,
        cx: &mut Context,
        gossip: &GossipState,
        membership: &Membership,
        writes: impl FnOnce(&dyn Disk) -> Vec<(UpdateId, Lane, Position)>,
    ) {
        if membership.is_divided()
            && !cx.is_read_only
            && let writes @ [_, ..] = &writes(&*cx.disk)[..]
        {
            self.receipt_requests.add(cx, writes, |at| gossip.holders_of(membership, at).is_custodied());
        }
    }

    /// The log has gained updates, from a core of that district, or with `None`, from this district's own streams.
    pub fn note_updates(
        &mut self,
        cx: &mut Context,
        districts: &Districts,
        membership: &Membership,
        log: &IndexedLog,
        from_abroad: Option<DistrictId>,
        updates: &[&Arc<Update>],
    ) {
        if let Some(origin) = from_abroad.or(districts.own()) {
            for update in updates.iter().filter(|update| update.body.is_some()) {
                self.origins.note(&mut *cx.disk, membership, update.id, origin);
            }
        }
        if districts.completes_records() {
            updates.iter().for_each(|update| self.completion.note(cx, log, update));
        }
    }

    /// This device has stored a bundle of that age in hours. If it has come late, the other bodies of its records
    /// may never follow unasked.
    pub fn note_bundle(&mut self, cx: &mut Context, around: Surroundings, body_range: BodyRange, age: u8) {
        let Surroundings { log, districts, .. } = around;
        let is_usual = !districts.is_short && Millis::hours(age.into()) < exports::ADRIFT_AFTER;
        if districts.completes_records() && body_range.lane != Lane::Remains && !is_usual {
            let mut records = Vec::new();
            log.visit(&*cx.disk, body_range.span, |_, update| {
                records.extend((update.body.is_some() && Lane::of(update) == body_range.lane).then(|| update.record()));
            });
            records.into_iter().for_each(|record| self.completion.note_body(cx, record));
        }
    }

    /// This device has gained these bodies. A review does not wait for a first body from another district, so the records of
    /// such bodies are noted again.
    pub fn note_gained(&mut self, cx: &mut Context, around: Surroundings, mut bodies: Vec<(Position, UpdateId)>) {
        let Surroundings { log, membership, districts } = around;
        if !districts.is_divided() || !districts.completes_records() {
            return;
        }
        // The review may have been made in the shelter's last district. A body that comes longer after the move is late.
        let moved_at = districts.learner.moved_at;
        let has_just_moved = moved_at != Millis::default() && cx.now - moved_at < exports::ADRIFT_AFTER;
        bodies.retain(|&(_, body)| has_just_moved || self.origin_of(membership, body) != districts.own());
        let mut records = Vec::new();
        for span in spans_of(bodies.into_iter().map(|(position, _)| position)) {
            log.visit(&*cx.disk, span, |_, update| records.push(update.record()));
        }
        records.into_iter().for_each(|record| self.completion.note_body(cx, record));
    }

    /// The records that this device should ask for, so that they are whole at three shelters.
    pub fn records_to_complete(
        &mut self,
        cx: &mut Context,
        districts: &Districts,
        (gossip, membership): (&GossipState, &Membership),
        log: &IndexedLog,
        (body_store, answers, addenda): (&BodyStore, &Answers, &mut Addenda),
    ) -> BTreeSet<RecordId> {
        if districts.completes_records() {
            let origin = &|body| self.origins.of(membership, body).filter(|_| membership.is_divided());
            let (home, lag) = (districts.own(), addenda.lag(cx.now));
            let known = RefCell::new(BTreeMap::new());
            let has_three_sites =
                &|it| *known.borrow_mut().entry(it).or_insert_with(|| !exports::is_short(gossip, membership, it));
            let sources = Sources { log, body_store, answers, home, origin, has_three_sites, lag };
            let strays = self.completion.review(cx, sources);
            addenda.list_strays(cx, strays);
        }
        self.completion.wanted()
    }

    /// Works out what needs other districts' shelters. `writes` are those that this hub's members are waiting to hear of.
    pub fn review(
        &mut self,
        cx: &mut Context,
        (districts, stays): (&mut Districts, &Stays),
        (gossip, membership): (&GossipState, &Membership),
        links: &Links,
        body_store: &BodyStore,
        writes: impl Iterator<Item = BodyRange>,
    ) {
        districts.save(&mut *cx.disk);
        districts.is_short = membership.has_few_shelters()
            || districts.learner.served().any(|district| exports::is_short(gossip, membership, district));
        if districts.is_headquarters() {
            districts.province = exports::Province::review(districts, gossip, membership, links);
        }
        self.awaited = exports::unsettled((districts, stays), gossip, membership, body_store, cx.now);
        // At home the receipts usually come unasked. The answer for a few writes is whole volumes, which cover many more.
        let most = if districts.is_short || districts.own().is_none() { MAX_AWAITED } else { MAX_AWAITED_AT_HOME };
        let (held, elsewhere): (Vec<_>, Vec<_>) = writes.partition(|&body_range| body_store.held().covers(body_range));
        let sent_for = BTreeSet::from_iter(self.awaited_abroad.iter().map(|&(at, _)| at));
        let still_awaited = BTreeSet::from_iter(elsewhere.iter().chain(&held).filter(|it| sent_for.contains(it)));
        self.reviews += 1;
        self.awaited.extend(exports::sample(&elsewhere, most, self.reviews));
        self.awaited_of_headquarters = exports::sample(&held, MAX_AWAITED_AT_HOME, self.reviews);
        self.receipt_requests.review(cx, |at| gossip.holders_of(membership, at).is_custodied());
        if self.awaited_abroad.extract_if(.., |(at, _)| !still_awaited.contains(&*at)).count() > 0 {
            // Other writes of those streams may take their places.
            cx.timers.set(Timer::Roundup, cx.now);
            cx.timers.set(Timer::PublishAsks, cx.now + Millis::seconds(1));
        }
        let askers = gossip.asks().keys().filter(|&&asker| !membership.is_revoked(asker));
        let wanted = askers.flat_map(|&asker| gossip.receipts_wanted(asker, districts.own()).take(MAX_SENT_FOR));
        self.awaited.extend(wanted.filter(|&at| gossip.holders_of(membership, at).standing() < Standing::Settled));
        // Some may never settle, and must not keep the newest from being asked about.
        let excess = self.awaited.len().saturating_sub(MAX_AWAITED);
        if excess > 0 {
            self.awaited.drain(MAX_AWAITED / 2..MAX_AWAITED / 2 + excess);
        }
    }

    /// Brings the peers on open links up to date with the last review.
    pub fn tell_peers(
        &mut self,
        cx: &mut Context,
        districts: &Districts,
        gossip: &GossipState,
        membership: &Membership,
        links: &mut Links,
        exchanges: &Exchanges,
    ) {
        let now_as = (districts.own(), districts.is_short);
        let has_changed = self.listed_as.replace(now_as) != Some(now_as);
        if has_changed {
            cx.timers.set(Timer::PublishHoldings, cx.now);
            cx.timers.set(Timer::PublishAsks, cx.now);
        }
        for (&id, _) in exchanges.iter().filter(|(_, exchange)| exchange.is_joined()) {
            if has_changed {
                links.send(cx, id, SyncMessage::Recall(districts.versions(gossip, links.peer(id))));
            }
            self.ask_for_receipts(cx, gossip, membership, links, id);
        }
    }

    fn ask_for_receipts(
        &self,
        cx: &mut Context,
        gossip: &GossipState,
        membership: &Membership,
        links: &mut Links,
        id: LinkId,
    ) {
        let is_to_headquarters = links.peer(id).is_some_and(|peer| membership.is_headquarters(peer.device));
        let held = self.awaited_of_headquarters.iter().filter(|_| is_to_headquarters);
        let awaited = Vec::from_iter(held.chain(&self.awaited).copied().take(MAX_AWAITED));
        // A thin link carries no receipts.
        if !awaited.is_empty() && links.class(id).is_none() {
            let known = exports::proofs(gossip, membership, &awaited).into_iter().map(|pin| (pin, gossip.version(pin)));
            links.send(cx, id, SyncMessage::Unsettled(awaited, known.collect()));
        }
    }
}
