//! Which bundles to offer to which peer, and how urgently.
//!
//! A bundle is not addressed. It is lasting at *any* three shelters in different camps, so a carrier is
//! worth the sum of its best scores for the camps that could still count.
//!
//! Word of a delivery takes a day to get round, so carriers that all press on with one bundle fill the passes with
//! fourth and fifth copies. So one is *charged* with it, and the others race it with whatever room is left.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::{Claims, Role};
use floodline_record::DeviceId;
use rand_chacha::rand_core::RngCore;

use super::body_store::{Manifest, Provenance};
use super::is_light;
use super::offer_queue::Relation;
use crate::bodies::score::Reach;
use crate::camp::election::Duty;
use crate::custody::backing::Backing;
use crate::custody::headcount::Headcount;
use crate::custody::holdings::{BodyRange, Holdings, Lane};
use crate::custody::{COPIES, Holders};
use crate::gossip::state::GossipState;
use crate::link::message::{Bond, Load, Offer, Urgency};
use crate::link::{Links, Peer};
use crate::membership::{Membership, Site};
use crate::storage::budget::Budget;
use crate::storage::eviction::Use;
use crate::sync::transit::{CarriedBundle, Elsewhere, Retention};
use crate::{LinkId, Millis, Policy, Replica};

/// A bundle that has not been heard of for this long is given to any carrier again.
const PATIENCE: Millis = Millis::hours(36);
/// After this long, to any carrier that could bring it to another site.
const RESTLESS: Millis = Millis::hours(8);
/// A keeper leaves a bundle to its hub for this long, and as long again for each carrier that has it.
const LEFT_AFTER: Millis = Millis::hours(24);
/// A carrier that is worth this many times the best so far is charged as well.
const OUTDOES: f32 = 3.0;
/// The copies that `Policy::Spray` hands out.
const SPRAY_COPIES: usize = 3;
/// A bundle that shelters and vehicles have not made three copies of in this long falls back on handhelds.
const SHORT_AFTER: Millis = Millis::hours(8);

/// One bundle, as the device that holds it sees it.
struct Case<'a> {
    body_range: BodyRange,
    manifest: &'a Manifest,
    holders: Holders<'a>,
    sites: BTreeSet<Site>,
}

/// Whether a bundle has yet to reach the holders that make it lasting. One of edits is also due at any shelter among the
/// `waiting` peers, which have no other carrier that can bring it.
pub(crate) fn is_due_somewhere(
    body_range: BodyRange,
    gossip: &GossipState,
    membership: &Membership,
    waiting: &[DeviceId],
) -> bool {
    let lacks = |&device: &DeviceId| {
        membership.get(device).is_some_and(|it| it.role == Role::Shelter)
            && !gossip.holders(body_range).any(|it| it == device)
    };
    let holders = Holders::sufficient(membership, gossip.holders(body_range));
    (body_range.lane != Lane::Remains && !(holders.is_spread() && holders.is_custodied()))
        || (body_range.lane != Lane::Creates && waiting.iter().any(lacks))
}

/// Whether a vehicle should not pledge a bundle that has this many other `copies`. In a fleet of one shelter and one vehicle,
/// a pledge relieves no phone and is never taken over. The room is then kept for the bundles that need a third copy.
pub(crate) fn is_surplus(me: &Claims, membership: &Membership, budget: impl FnOnce() -> Budget, copies: usize) -> bool {
    let mut firm = membership.certificates().filter(|it| it.claims.role > Role::Handheld);
    me.role.is_vehicle() && copies >= COPIES && firm.nth(COPIES - 1).is_none() && !budget().is_nearly_empty()
}

/// The sites that a handheld hub is better placed to reach than this device is. Two routes may meet only in its camp.
fn sites_beyond(membership: &Membership, peer: &Peer, own_reach: &Reach) -> BTreeSet<Site> {
    let is_bridge = peer.role == Role::Handheld && peer.bond == Bond::Far;
    let nearer = peer.reach.iter().filter(|&(camp, score)| is_bridge && score > own_reach.to(camp));
    nearer.map(|(camp, _)| Site::Camp(camp)).filter(|site| membership.shelter_sites().contains(site)).collect()
}

/// The receipts of the shelters at each of these sites.
fn receipts_at<'a>(gossip: &'a GossipState, membership: &Membership, sites: BTreeSet<Site>) -> Vec<Vec<&'a Holdings>> {
    let mut receipts: BTreeMap<_, _> = sites.into_iter().map(|site| (site, Vec::new())).collect();
    if !receipts.is_empty() {
        for (&device, holdings) in gossip.holdings() {
            if let Some(shelter) =
                membership.get(device).filter(|it| it.role == Role::Shelter && !membership.is_lost(device))
            {
                receipts.entry(membership.site_of(shelter)).and_modify(|at_site| at_site.push(holdings));
            }
        }
    }
    receipts.into_values().collect()
}

/// Whether a bundle that is meant for every shelter has had time to reach some sites, and has not reached them all.
fn is_due_at(now: Millis, sites: &[Vec<&Holdings>], body_range: BodyRange, manifest: &Manifest) -> bool {
    Millis::hours(manifest.age(now).into()) >= RESTLESS
        && sites.iter().any(|receipts| !receipts.iter().any(|it| it.covers(body_range)))
}

fn case<'a>(
    now: Millis,
    me: DeviceId,
    membership: &'a Membership,
    body_range: BodyRange,
    manifest: &'a Manifest,
    pledgers: impl Iterator<Item = DeviceId>,
) -> Case<'a> {
    let others = pledgers.filter(|&holder| holder != me);
    let holders = Holders::sufficient(membership, others.chain([me]));
    let mut sites = holders.sites();
    if now - manifest.moved < Millis::minutes(1) {
        // A shelter that has only just taken it may not have said so yet.
        sites.extend(Holders::new(membership, manifest.handed_to.last().copied()).sites());
    }
    Case { body_range, manifest, holders, sites }
}

/// The site of a handheld's own camp, while no shelter is its hub. Any shelter there may have been destroyed.
fn unattended_site(me: &Claims, links: &Links, membership: &Membership) -> Option<Site> {
    let has_shelter = links.upstream.and_then(|hub| links.peer(hub)).is_some_and(|hub| hub.role == Role::Shelter);
    (me.role == Role::Handheld && !has_shelter).then(|| membership.site_of(me))
}

/// Whether a bundle has further to go, and its only shelter is at the `unattended` site. It is then routed as if it had none.
fn is_orphaned(holders: &Holders, unattended: Option<Site>) -> bool {
    unattended.is_some_and(|site| holders.sites() == BTreeSet::from([site]) && !holders.is_spread())
}

/// A shelter is where a bundle is going. One that happens to be visiting is not counted on to take it further.
fn may_carry(membership: &Membership, device: DeviceId) -> bool {
    membership.get(device).is_some_and(|device| device.role != Role::Shelter)
}

/// A carrier's scores for the sites that have a shelter, the best first.
struct Prospects(Vec<(Site, f32)>);

impl Prospects {
    fn new(membership: &Membership, reach: &Reach) -> Self {
        let scores = reach.iter().map(|(camp, score)| (Site::Camp(camp), score));
        let mut scores = Vec::from_iter(scores.filter(|(site, _)| membership.shelter_sites().contains(site)));
        scores.sort_by(|a, b| b.1.total_cmp(&a.1));
        Self(scores)
    }

    /// The sum of its best scores for the sites that a bundle still needs, given the `sites` that have it.
    fn worth(&self, sites: &BTreeSet<Site>) -> f32 {
        let lacking = self.0.iter().filter(|(site, _)| !sites.contains(site));
        lacking.take(COPIES.saturating_sub(sites.len())).map(|(_, score)| score).sum()
    }
}

fn worth(membership: &Membership, reach: &Reach, sites: &BTreeSet<Site>) -> f32 {
    Prospects::new(membership, reach).worth(sites)
}

/// Whether a bundle has reached every site with no vehicle's receipt. Its carrier is then too full to give one, and cannot
/// bring the next until a phone is the third holder.
fn has_come_unpledged(manifest: &Manifest, holders: &Holders) -> bool {
    let has_only_shelters = holders.count() > 1 && holders.count() == holders.sites().len();
    manifest.provenance != Provenance::Native && has_only_shelters && holders.is_spread()
}

/// This device and one peer: all that the urgency of an offer depends on, besides the bundle.
struct Encounter<'a> {
    now: Millis,
    membership: &'a Membership,
    policy: Policy,
    /// The random number that `Policy::Random` goes by.
    luck: u64,
    role: Role,
    duty: Duty,
    own_reach: &'a Reach,
    peer: &'a Peer,
    peer_is_own_hub: bool,
    peer_is_keeper: bool,
    /// The peer's and this device's, once some bundle has needed them.
    prospects: OnceCell<[Prospects; 2]>,
}

impl Encounter<'_> {
    /// What the peer and this device are worth to a bundle that those `sites` have.
    fn worths(&self, sites: &BTreeSet<Site>) -> [f32; 2] {
        let both = || [&self.peer.reach, self.own_reach].map(|reach| Prospects::new(self.membership, reach));
        self.prospects.get_or_init(both).each_ref().map(|it| it.worth(sites))
    }

    /// How urgently to offer the peer a bundle that is not yet settled, if at all. The camp has `in_camp` copies of it.
    /// It `is_set_back` if some holder may have been lost since it last moved.
    fn urgency(&self, case: &Case, in_camp: usize, is_set_back: bool) -> Option<Urgency> {
        let Self { peer, membership, luck, .. } = *self;
        let Case { manifest, sites, .. } = case;
        let (native, homeless) = (manifest.provenance == Provenance::Native, sites.is_empty());
        let handed_to = || manifest.handed_to.iter().filter(|&&device| !membership.is_lost(device));
        let seeks_holders = self.duty == Duty::Hub || (self.duty == Duty::Carrier && peer.bond == Bond::Far);
        if peer.bond == Bond::Camp {
            // The camp keeps three copies of what it wrote, until firmer holders have taken over.
            let keeps = self.peer_is_own_hub || self.peer_is_keeper;
            if !keeps {
                return None;
            }
            // Whatever its shelters have lost starts out again as if it had been written here.
            let is_ours = native || (homeless && self.peer_is_own_hub);
            if is_ours && !case.holders.relieve(Role::Handheld) && (in_camp < COPIES || peer.role == Role::Shelter) {
                return Some(Urgency::Custody);
            }
        } else if native && seeks_holders && in_camp + handed_to().count() < COPIES {
            // Whoever else is in range makes up the number.
            return Some(Urgency::Custody);
        }
        // No further shelter will make the third copy, so there is nothing to wait for. Those that it was handed to may
        // have let go since, and only their receipts count.
        let falls_to_vehicles = peer.role.is_vehicle() && case.holders.is_spread();
        if !homeless
            && !case.holders.is_custodied()
            && (falls_to_vehicles
                || has_come_unpledged(manifest, &case.holders)
                || self.now - manifest.arrived >= SHORT_AFTER)
        {
            return Some(Urgency::Delivery);
        }
        if peer.role == Role::Shelter {
            let adds_a_site =
                membership.get(peer.device).is_some_and(|shelter| !sites.contains(&membership.site_of(shelter)));
            // It has had no receipt for the last bundles of a pass, but it knows where it left them.
            let has_delivered =
                Holders::new(membership, manifest.handed_to.iter().copied()).sites().union(sites).count() >= COPIES;
            return match manifest.provenance {
                _ if homeless => Some(Urgency::Custody),
                // Of two laptops in a camp, only the hub meets vehicles.
                _ if self.peer_is_own_hub && !case.holders.is_spread() => Some(Urgency::Delivery),
                _ if sites.len() >= COPIES || !(adds_a_site || case.holders.is_spread()) => None,
                _ if has_delivered => Some(Urgency::Spare),
                Provenance::Spare if matches!(self.policy, Policy::Score | Policy::Charge) => Some(Urgency::Race),
                _ => Some(Urgency::Delivery),
            };
        }
        if sites.len() >= COPIES {
            return None;
        }

        let [worth, own_worth] = self.worths(sites);
        // A handheld stays in its camp unless its score says otherwise, and has little room to waste.
        let travels = peer.role.is_vehicle() || worth > own_worth;
        if !travels && !matches!(self.policy, Policy::Flood | Policy::Random) {
            // A vehicle with the better score may have no room in its passes. Another route may go on from this camp.
            // Scores fade with each change of carrier, so in the end a camp with none is tried too.
            let waited = self.now - manifest.arrived;
            let may_lead_on = worth > 0.0 || (!case.holders.is_spread() && waited >= PATIENCE + PATIENCE);
            let is_stuck = self.role.is_vehicle() && waited >= PATIENCE;
            let is_untried = peer.bond == Bond::Far && !manifest.handed_to.contains(&peer.device);
            return (is_stuck && may_lead_on && is_untried).then_some(Urgency::Spread);
        }
        // It may have been lasting, heard of or not, and then no carrier that had it has it now.
        let fallen = is_set_back && worth > 0.0;
        // Its receipts do not cover the bundle, so a vehicle that once took it has lost its disk, or will decline.
        let has_lost_it =
            peer.role.is_vehicle() && manifest.handed_to.contains(&peer.device) && !case.holders.is_spread();
        let impatient =
            fallen || has_lost_it || self.now - manifest.moved >= if worth > 0.0 { RESTLESS } else { PATIENCE };
        // Each of a camp's three holders may meet a different vehicle.
        let is_on_its_way = homeless && !self.role.is_vehicle() && case.holders.has_firm();
        let first =
            native && (has_lost_it || !(is_on_its_way || handed_to().any(|&device| may_carry(membership, device))));
        let chosen = match self.policy {
            Policy::Flood => true,
            Policy::Random => crate::storage::rows::fingerprint(&(luck, case.body_range))[0] < 128,
            Policy::Spray | Policy::Charge => (native && manifest.handed_to.len() < SPRAY_COPIES) || impatient,
            // Delegation: a further copy goes only to a carrier better than any so far.
            Policy::Score if native => first || homeless || impatient || worth > manifest.best_carrier,
            Policy::Score => impatient || (self.role != Role::Shelter && worth > own_worth.max(manifest.best_carrier)),
        };
        let outdoes =
            self.policy == Policy::Score && native && !is_on_its_way && worth > OUTDOES * manifest.best_carrier;
        chosen.then_some(match (homeless, first) {
            (true, true) => Urgency::Custody,
            _ if first || outdoes => Urgency::Departure,
            (true, _) => Urgency::Race,
            (false, _) => Urgency::Spare,
        })
    }
}

impl Replica {
    /// By rank, and among equals the oldest first. Of the hold's bundles, it has the first `count` that have not been offered.
    pub(crate) fn offers_for(&mut self, id: LinkId, count: usize) -> Vec<Offer> {
        let mut offers: Vec<_> = self.answers_for(id);
        let is_thrifty = self.exchanges.get(&id).is_some_and(|it| it.is_thrifty);
        offers.retain(|offer| !(is_thrifty && offer.is_unhurried()));
        if self.exchanges.is_thin(id) || is_thrifty {
            return offers;
        }
        let (luck, own_reach) = (self.cx.rng.next_u64(), self.scores.reach(self.cx.now));
        let Some(peer) = self.links.peer(id) else { return Vec::new() };
        let mut queue = self.exchanges.offer_queue(id).map(std::mem::take).unwrap_or_default();
        let (theirs, mut lasting) = (self.gossip.holdings().get(&peer.device), Vec::new());
        let members = Headcount::new(|stream| self.hub.members_receipts(&self.membership, stream));
        let peers_receipt = Headcount::new(|_| theirs);
        // Weighing a bundle is slow, and a shelter may hold ten thousand that are not yet lasting.
        let only_keeps = self.hub.is_keeper(id) && !self.hub.is_carrier(id) && peer.role == Role::Handheld;
        // Among few shelters a walker may stay too full to be a keeper for good. It then carries bundles in transit.
        let takes_bundles = self.hub.is_keeper(id) || (self.hub.is_walker(id) && self.membership.has_few_shelters());
        let only_reads =
            peer.bond == Bond::Camp && peer.role == Role::Handheld && !takes_bundles && self.links.upstream != Some(id);
        let only_native = only_keeps && !self.membership.has_few_shelters();
        let (exchange, is_home) =
            (self.exchanges.get(&id), self.districts.is_home_of(peer) || self.districts.is_headquarters());
        // Within its district, a peer that lacks a bundle's summaries may carry it in transit. An export goes only where its
        // summaries have gone, since a copy in transit abroad would never hear that it can be dropped.
        let has_summaries = |span| exchange.is_some_and(|exchange| exchange.peer_has(&self.log, span));
        let is_local = |span| is_home && exchange.is_none_or(|exchange| exchange.shares_segment(&self.log, span));
        let is_adrift = |body_range, manifest: &Manifest| {
            let travels =
                peer.bond != Bond::Camp || self.links.upstream == Some(id) || peer.reach.iter().nth(1).is_some();
            self.districts.is_adrift(&self.stays, body_range, manifest, self.cx.now) && travels
        };
        let is_walker = self.hub.is_walker(id);
        let may_want = |body_range, manifest: &Manifest| !only_reads || (is_walker && is_adrift(body_range, manifest));
        let is_open = |body_range: BodyRange, manifest: &Manifest| {
            let is_its_business = || manifest.provenance == Provenance::Native && 1 + members.of(body_range) < COPIES;
            // A camp that cannot make three copies takes the help of any vehicle.
            let lacks_copies =
                || is_its_business() && !self.gossip.holders_of(&self.membership, body_range).is_custodied();
            let is_its_turn = || self.districts.exports_to(peer) || is_adrift(body_range, manifest);
            let goes_abroad = || {
                (self.districts.exports(&self.stays, body_range, manifest, self.cx.now) || lacks_copies())
                    && is_its_turn()
            };
            let stays_here = is_home && self.districts.took_since_moving(manifest);
            // A phone whose log is stuck may be the only way on, and can carry the bundle and its segment in memory.
            let can_take =
                || has_summaries(body_range.span) || (peer.role == Role::Handheld && is_adrift(body_range, manifest));
            (!only_native || is_its_business() || is_adrift(body_range, manifest))
                && (is_local(body_range.span) || ((stays_here || goes_abroad()) && can_take()))
                && !self.exchanges.has_offered(id, Load::Bundle(body_range))
        };
        // A drone may have let go before a truck lost its copy, and be destroyed before it can say so.
        let firms_up = peer.role >= Role::Truck && self.membership.has_few_shelters();
        let wants_everything = exchange.is_some_and(|exchange| exchange.wants_everything);
        let bridged = receipts_at(&self.gossip, &self.membership, sites_beyond(&self.membership, peer, &own_reach));
        let encounter = Encounter {
            now: self.cx.now,
            membership: &self.membership,
            policy: self.policy,
            luck,
            role: self.me.role,
            duty: self.duty,
            own_reach: &own_reach,
            peer,
            peer_is_own_hub: self.links.upstream == Some(id),
            peer_is_keeper: takes_bundles,
            prospects: OnceCell::new(),
        };
        let unattended = unattended_site(&self.me, &self.links, &self.membership);
        let relation = Relation {
            duty: self.duty,
            is_own_hub: encounter.peer_is_own_hub,
            is_keeper: encounter.peer_is_keeper,
            is_carrier: self.hub.is_carrier(id),
            departures: self.hub.departures(),
        };
        let outdated = queue.take_outdated(&self.body_store, relation).take_while(|_| !only_reads || is_walker);
        for (body_range, manifest) in outdated.filter(|&(at, it)| may_want(at, it)) {
            let known_lasting = body_range.lane == Lane::Remains || (manifest.is_lasting && !firms_up);
            let spreads = manifest.spreads(body_range)
                && (peer.role != Role::Handheld || is_due_at(self.cx.now, &bridged, body_range, manifest));
            let spreads = wants_everything || (spreads && self.districts.spreads_to(peer, manifest));
            // The cheapest tests come first, since most of a backlog fails one of them.
            if (known_lasting && !spreads) || peers_receipt.of(body_range) > 0 || !is_open(body_range, manifest) {
                continue;
            }
            let case = (!known_lasting).then(|| {
                case(
                    self.cx.now,
                    self.me.device,
                    &self.membership,
                    body_range,
                    manifest,
                    self.gossip.holders(body_range),
                )
            });
            let case = case.map(|found| {
                if !is_orphaned(&found.holders, unattended) {
                    return found;
                }
                let carriers = self.gossip.holders(body_range).filter(|&holder| may_carry(&self.membership, holder));
                self::case(self.cx.now, self.me.device, &self.membership, body_range, manifest, carriers)
            });
            // Where few camps have a shelter, a camp's second laptop makes up the three.
            let needs_a_shelter = firms_up
                && peer.role == Role::Shelter
                && case.as_ref().is_some_and(|case| !case.holders.relieve(Role::Truck));
            let spreads = spreads || needs_a_shelter;
            let (urgency, age) = match case {
                Some(case) if case.holders.standing() < crate::custody::Standing::Settled => {
                    // A camp's other laptop may have the record's create, and an absent shelter can put lasting off for good.
                    let next_door =
                        (wants_everything || (spreads && peer.bond == Bond::Camp)).then_some(Urgency::Spread);
                    // A member counts only itself: its hub declines what the camp has enough of.
                    let in_camp = 1 + members.of(body_range);
                    let urgency = encounter.urgency(&case, in_camp, self.body_store.is_set_back(manifest));
                    let urgency = match urgency.or(next_door) {
                        // A busy phone has no room for spare copies, but keeps some for what is passing through.
                        None | Some(Urgency::Spare) if !case.holders.is_spread() && is_adrift(body_range, manifest) => {
                            Some(Urgency::Spread)
                        }
                        urgency => urgency,
                    };
                    (urgency, manifest.age(self.cx.now))
                }
                _ => {
                    lasting.push(body_range);
                    let is_frail = case.is_some_and(|case| firms_up && !case.holders.relieve(Role::Drone));
                    // A handheld's little room is for what it has not had yet. The rest may only be waiting for their receipts.
                    let is_untried = peer.role == Role::Handheld && !manifest.handed_to.contains(&peer.device);
                    // Age brings a light bundle forward.
                    let ages = is_light(body_range, manifest.bytes) && (peer.role != Role::Handheld || is_untried);
                    let age = if ages { manifest.age(self.cx.now).max(is_untried.into()) } else { is_untried.into() };
                    ((spreads || is_frail).then_some(Urgency::Spread), age)
                }
            };
            if let Some(urgency) = urgency {
                // Only among few shelters can a carrier need to count on phones.
                let is_holder = self.membership.has_few_shelters() && self.log.retains(body_range.span);
                let others = || members.of(body_range).min(COPIES);
                let copies = if is_holder { 1 + others() as u8 } else { 0 };
                queue.insert(
                    body_range,
                    Offer { urgency, load: Load::Bundle(body_range), bytes: manifest.bytes, age, copies },
                );
            }
        }
        offers.extend(queue.first(count, |body_range| !self.exchanges.has_offered(id, Load::Bundle(body_range))));
        if let Some(kept) = self.exchanges.offer_queue(id) {
            *kept = queue;
        }
        let is_a_stop = peer.bond != Bond::Camp || self.exchanges.is_with_a_walker(id);
        let may_offer = |body_range: BodyRange| {
            is_home || self.exchanges.get(&id).is_some_and(|it| it.peer_has(&self.log, body_range.span))
        };
        for CarriedBundle { body_range, bytes, source, is_suspect } in
            self.transit.bundles().filter(|it| is_a_stop && may_offer(it.body_range))
        {
            let holders = self.gossip.holders_of(&self.membership, body_range);
            let sites = holders.sites();
            // With few shelters, its third copy may have to be a handheld's.
            let is_short = holders.is_spread() && !holders.is_custodied();
            let [worth, own_worth] = encounter.worths(&sites);
            let travels = worth > own_worth || (!self.me.role.is_vehicle() && source != Some(peer.device));
            if (peer.role == Role::Shelter || travels || is_short)
                && !theirs.is_some_and(|theirs| theirs.covers(body_range))
            {
                let urgency = if is_suspect {
                    Urgency::Spread
                } else if sites.is_empty() {
                    Urgency::Custody
                } else {
                    Urgency::Delivery
                };
                offers.push(Offer::new(urgency, Load::Bundle(body_range), bytes));
            }
        }
        // Within their district addenda go to every shelter and carrier. A camp's other phones would only hand them back.
        if peer.bond == Bond::Far || peer.role == Role::Shelter || encounter.peer_is_own_hub || self.hub.is_walker(id) {
            let addenda =
                self.addenda.offers(self.cx.now, |to| self.pushes.hop_to(to, peer, self.exchanges.pushing(id)));
            offers.extend(
                addenda.filter(|it| {
                    !self.peer_copies.has(peer.device, it.load) && !self.exchanges.has_offered(id, it.load)
                }),
            );
        }
        for body_range in lasting {
            self.body_store.bundles.entry(body_range).and_modify(|manifest| manifest.is_lasting = true);
        }
        offers.sort_by_key(|offer| (offer.rank(), Reverse(offer.age)));
        offers
    }

    /// What an offered bundle is worth carrying in transit, on top of the bytes that are `expected`. It is nothing if the
    /// hold can take it, or will be able to soon, or if it has got where it was going.
    pub(crate) fn worth_in_transit(
        &self,
        id: LinkId,
        body_range: BodyRange,
        offer: Offer,
        expected: u64,
    ) -> Option<(f32, Retention)> {
        let is_far =
            self.links.peer(id).is_some_and(|peer| peer.bond == Bond::Far) && !self.links.is_on_foot(self.me.role, id);
        let walks = self.links.upstream == Some(id) && self.exchanges.is_with_a_walker(id);
        let is_a_link = is_far || (walks && self.membership.has_few_shelters());
        let carries = self.me.role.is_vehicle() || (self.me.role == Role::Handheld && is_a_link);
        let (bytes, budget) = (u64::from(offer.bytes) + expected, self.budget());
        // With three shelters, what is pledged is let go in the end, and so makes room.
        let stays_full = || {
            self.membership.has_few_shelters()
                && !budget.fits(if offer.urgency < Urgency::Spare { Use::Carry } else { Use::Spare }, bytes)
        };
        let is_new = !self.body_store.held().covers(body_range) && !self.transit.has_bundle(body_range);
        if !carries
            || !is_new
            || (self.log.retains(body_range.span)
                && !stays_full()
                && !is_surplus(&self.me, &self.membership, || budget, offer.copies.into()))
        {
            return None;
        }
        let holders = self.gossip.holders_of(&self.membership, body_range);
        let worth = match holders.sites() {
            // This is more than any sum of scores, and the next is less.
            sites if sites.is_empty() => 1.0 + COPIES as f32,
            _ if holders.is_spread() && !holders.is_custodied() => -0.5,
            sites => worth(&self.membership, &self.scores.reach(self.cx.now), &sites),
        };
        let waiting = Vec::from_iter(self.transit.needs.peers());
        let retention =
            Elsewhere::new(self.me.device, &self.membership, &self.gossip, self.log_holes.sound_vector(&self.log))
                .retention_of_bundle(body_range);
        // One that every shelter has may never find a third holder, and must leave room for those that are undelivered.
        let is_in_the_way = worth < 0.0 && self.transit.pinned_bytes() + bytes > budget.for_transit().pinned / 4;
        (is_due_somewhere(body_range, &self.gossip, &self.membership, &waiting)
            && !(is_in_the_way && retention == Retention::Pinned)
            && self.transit.has_room_for_bundle(bytes, worth, retention, budget.for_transit()))
        .then_some((worth, retention))
    }

    /// What a handheld pledges to the whole valley: only the bundles whose custody may hang on its copy.
    pub(crate) fn stopgaps(&self) -> Holdings {
        let mut backing = self.gossip.backing(&self.membership);
        // A small carrier takes a bundle in parts, and has room for the next only once the first has its three holders.
        let is_partly_delivered = |body_range| {
            let mut receipts = self.membership.shelters().filter_map(|it| self.gossip.holdings().get(&it.device));
            self.membership.has_few_shelters() && receipts.any(|held| held.touches(body_range))
        };
        let is_short = |&(&body_range, manifest): &(&BodyRange, &Manifest)| {
            let others =
                || Holders::new(&self.membership, self.gossip.holders(body_range).filter(|&it| it != self.me.device));
            // Whoever gave it this copy may have waited already.
            let has_waited = Millis::hours(manifest.age(self.cx.now).into()) >= SHORT_AFTER;
            (has_waited || (self.membership.has_few_shelters() && has_come_unpledged(manifest, &others())))
                && match backing(body_range) {
                    Backing::NoShelter => is_partly_delivered(body_range),
                    backing => backing == Backing::Short,
                }
        };
        self.log_holes.pledgeable(
            &self.log,
            &self.body_store.bundles.iter().filter(is_short).map(|(&body_range, _)| body_range).collect(),
        )
    }

    /// A peer has confirmed a copy.
    pub(crate) fn note_handed(&mut self, id: LinkId, body_range: BodyRange) {
        if self
            .body_store
            .bundles
            .get_mut(&body_range)
            .is_some_and(|manifest| std::mem::take(&mut manifest.awaits_a_carrier))
        {
            self.exchanges.invite_swap(&mut self.cx, id);
        }
        let (Some(peer), Some(manifest)) = (self.links.peer(id), self.body_store.bundles.get(&body_range)) else {
            return;
        };
        let is_under_way = body_range.lane != Lane::Remains && !manifest.is_lasting;
        if peer.bond != Bond::Camp && (is_under_way || (peer.role == Role::Handheld && self.me.role.is_vehicle())) {
            let (device, worth): (DeviceId, _) = (
                peer.device,
                worth(
                    &self.membership,
                    &peer.reach,
                    &case(
                        self.cx.now,
                        self.me.device,
                        &self.membership,
                        body_range,
                        manifest,
                        self.gossip.holders(body_range),
                    )
                    .sites,
                ),
            );
            let worth = if may_carry(&self.membership, device) { worth } else { 0.0 };
            self.body_store.note_handed(&mut *self.cx.disk, body_range, device, worth, self.cx.now);
        }
    }

    /// Whether this member has business with a passing vehicle that its hub cannot do for it.
    pub(crate) fn needs_a_vehicle(&self) -> bool {
        match self.me.role {
            // A handheld is its hub only while it is behind, and may have let go of what it lacks.
            Role::Shelter => {
                self.past.is_behind(self.log.vector())
                    || self
                        .links
                        .upstream
                        .and_then(|hub| self.links.peer(hub))
                        .is_some_and(|hub| hub.role == Role::Handheld)
            }
            _ => {
                let unattended = unattended_site(&self.me, &self.links, &self.membership);
                let hub = self.links.upstream.and_then(|hub| self.links.peer(hub));
                let is_left = |(&body_range, manifest): (&BodyRange, &Manifest)| {
                    let holders = Holders::sufficient(&self.membership, self.gossip.holders(body_range));
                    let has_waited =
                        |carriers: usize| self.cx.now - manifest.moved >= Millis(LEFT_AFTER.0 * (1 + carriers as u64));
                    if holders.sites().is_empty() || is_orphaned(&holders, unattended) {
                        // Its hub may have skipped the segment, and then cannot take the bundle.
                        return !self.keeper || self.is_full() || has_waited(holders.count());
                    }
                    // The shelters and vehicles that pledged it may be gone, with nobody knowing.
                    let is_at_hub =
                        hub.is_some_and(|hub| self.gossip.holders(body_range).any(|holder| holder == hub.device));
                    body_range.lane != Lane::Remains && !holders.is_spread() && !is_at_hub && has_waited(0)
                };
                self.could_stop_a_gap()
                    || self.waiting.stuck_waiting(self.cx.elapsed(), &self.duty, &self.hearing).next().is_some()
                    || self.body_store.bundles.iter().any(is_left)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use floodline_fleet::{Applicant, Authority};
    use floodline_record::{Timestamp, Writer};

    use super::*;
    use crate::Checks;
    use crate::version::{Span, Stream};

    const SHELTERS: [usize; 4] = [0, 1, 2, 3];
    const PHONE: usize = 4;
    const TRUCK: usize = 5;
    const OTHER_PHONE: usize = 6;

    /// Four camps with a shelter each, two with only a phone, and a truck.
    fn fleet() -> (Membership, Vec<Claims>) {
        let roles = [Shelter, Shelter, Shelter, Shelter, Handheld, Truck, Handheld];
        let applicants = roles.into_iter().zip(0_u8..).map(|(role, n)| {
            let camp = (!role.is_vehicle()).then(|| format!("camp-{n}"));
            Applicant { name: format!("device-{n}"), role, camp, seed: [n; 32] }
        });
        let enrolments = Authority::found("valley", Timestamp(0), [255; 32]).enrol(applicants);
        let claims = enrolments.iter().map(|it| it.certificate.claims.clone()).collect();
        (Membership::new(&enrolments[PHONE], Checks::default()), claims)
    }

    #[test]
    fn urgency_of_a_bundle_that_a_phone_wrote_as_its_camps_hub() {
        let (membership, devices) = fleet();
        let [first, second, third, fourth] = SHELTERS;
        // The peer, the bundle's other holders, its copies in the camp, and the urgency.
        let table: [(usize, &[usize], usize, _); 7] = [
            (OTHER_PHONE, &[], 1, Some(Urgency::Custody)),
            (OTHER_PHONE, &[], 3, None),
            (first, &[], 3, Some(Urgency::Custody)),
            (TRUCK, &[], 3, Some(Urgency::Custody)),
            (TRUCK, &[first], 3, Some(Urgency::Departure)),
            (second, &[first], 3, Some(Urgency::Delivery)),
            (fourth, &[first, second, third], 3, None),
        ];
        let (now, me, manifest) = (Millis(0), devices[PHONE].device, Manifest::native());
        let stream = Stream(Writer { device: me, incarnation: 0 });
        let body_range = BodyRange { span: Span { stream, first: 1, last: 1 }, lane: Lane::Creates };
        for (row, (peer, holders, in_camp, expected)) in table.into_iter().enumerate() {
            let Claims { device, role, .. } = devices[peer];
            let encounter = Encounter {
                prospects: OnceCell::new(),
                now,
                membership: &membership,
                policy: Policy::Score,
                luck: 0,
                role: Handheld,
                duty: Duty::Hub,
                own_reach: &Reach::default(),
                peer: &Peer {
                    device,
                    role,
                    bond: Bond::Far,
                    district: None,
                    reach: Reach::default(),
                    membership_versions: None,
                },
                peer_is_own_hub: false,
                peer_is_keeper: false,
            };
            let case = case(now, me, &membership, body_range, &manifest, holders.iter().map(|&it| devices[it].device));
            assert_eq!(encounter.urgency(&case, in_camp, false), expected, "row {row}");
        }
    }
}
