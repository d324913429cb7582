//! Sending a sighting's body to the camps that are waiting for that person, before anybody asks for it.
//!
//! Every shelter that holds a sighting's body matches it against the open reports (`matcher`), and gives it a label for
//! each camp that made one (`store`). Labels and bodies then go to the carriers (`link`) that the delivery score
//! (`delays`) prefers (`policy`).
//!
//! These are spare copies. They earn no receipt, may be dropped at any time, and are checked like any answer before
//! they are shown, so no promise rests on them.

mod delays;
mod link;
mod matcher;
mod policy;
mod reporters;
mod store;
#[cfg(test)]
mod tests;
mod walks;

use floodline_disk::{Disk, Table};
use floodline_fleet::{CampId, Claims, DistrictId, Role};
use floodline_record::{DeviceId, Update, UpdateId};

use self::delays::{Advert, Delays, Rule};
pub(crate) use self::link::{Phase, PushLink, PushMessage};
use self::matcher::{Arrival, Match, Matcher};
pub use self::policy::PushPolicy;
use self::store::{Label, Labels};
use self::walks::Walks;
use super::addenda::Hop;
use super::{Answers, BodyStore};
use crate::Millis;
use crate::context::Context;
use crate::districts::Districts;
use crate::gossip::state::GossipState;
use crate::link::Peer;
use crate::link::message::Bond;
use crate::log::indexed::{Growth, IndexedLog};
use crate::membership::{Membership, Site};
use crate::storage::budget::{Budget, Use};
use crate::storage::rows::Rows;
use crate::timers::Timer;

const DELAYS: &[u8] = b"delays";
const WALKS: &[u8] = b"walks";
/// How long a label lasts, within a district and to another one. By then an ask has had time to be answered.
const LIFE: (Millis, Millis) = (Millis::hours(96), Millis::hours(240));

pub(crate) struct Pushes {
    policy: PushPolicy,
    /// Only a shelter knows every report.
    matcher: Option<Matcher>,
    labels: Labels,
    delays: Delays,
    /// Only a phone has any.
    walks: Walks,
}

/// The other parts of the replica that pushing uses.
pub(crate) struct Parts<'a> {
    pub cx: &'a mut Context,
    pub answers: &'a mut Answers,
    pub body_store: &'a BodyStore,
    pub log: &'a IndexedLog,
    pub membership: &'a Membership,
    pub districts: &'a Districts,
    pub me: &'a Claims,
    pub budget: Budget,
}

/// Borrows [`Parts`] field by field, which leaves the replica's other fields free.
macro_rules! parts {
    ($replica:expr) => {
        &mut $crate::bodies::push::Parts {
            budget: $replica.budget(),
            cx: &mut $replica.cx,
            answers: &mut $replica.answers,
            body_store: &$replica.body_store,
            log: &$replica.log,
            membership: &$replica.membership,
            districts: &$replica.districts,
            me: &$replica.me,
        }
    };
}
pub(crate) use parts;

/// The camp in which a device is enrolled, by the one number that the whole fleet uses for it.
fn camp_of(membership: &Membership, device: DeviceId) -> Option<CampId> {
    match membership.site_of(membership.get(device)?) {
        Site::Camp(camp) => Some(camp),
        Site::Alone(_) => None,
    }
}

/// The same, if that camp has a shelter.
fn sheltered_camp(membership: &Membership, device: DeviceId) -> Option<CampId> {
    camp_of(membership, device).filter(|&camp| membership.shelter_sites().contains(&Site::Camp(camp)))
}

impl Parts<'_> {
    /// The camp for which this device takes delivery: a shelter's own, or a phone's if its camp has no shelter.
    fn camp_served_by(&self, device: DeviceId) -> Option<CampId> {
        self.membership.get(device).filter(|it| !it.role.is_vehicle())?;
        self.membership.camp_served_by(device)
    }
}

impl Pushes {
    pub fn open(disk: &dyn Disk, log: &IndexedLog, role: Role, policy: PushPolicy) -> Self {
        Self {
            policy,
            matcher: (role == Role::Shelter && policy != PushPolicy::Off)
                .then(|| Matcher::new(log.vector().is_empty())),
            labels: Labels::open(disk),
            delays: disk.load(Table::State, DELAYS).unwrap_or_default(),
            walks: disk.load(Table::State, WALKS).unwrap_or_default(),
        }
    }

    /// This phone has met the hub of a camp.
    pub fn note_arrival(&mut self, cx: &mut Context, budget: Budget, camp: CampId) {
        let was_walking = self.walks.go_on(cx.now);
        if self.walks.note(camp, cx.now) && budget.fits(Use::Notice, 0) {
            cx.disk.save(Table::State, WALKS, &self.walks);
        }
        if !was_walking && self.walks.go_on(cx.now) {
            // What it may have heard from vehicles as a hub says nothing of where it walks.
            self.delays.forget();
        }
    }

    /// Whether this phone walks a round between camps. Its hubs then tell it, and hear from it, all that they would a vehicle.
    pub fn is_walker(&self, now: Millis) -> bool {
        self.walks.go_on(now)
    }

    pub fn note_growth(&mut self, cx: &mut Context, membership: &Membership, growth: &Growth) {
        let Some(matcher) = &mut self.matcher else { return };
        for &(report, hub) in &growth.persons {
            reporters::note_placed(&mut *cx.disk, membership, report, hub);
        }
        for arrival in growth.updates.iter().filter_map(|update| Arrival::of(update)) {
            matcher.note(arrival);
            cx.timers.set(Timer::Match, cx.now + Millis(1));
        }
    }

    /// This device now holds the body that created a record.
    pub fn note_body(&mut self, cx: &mut Context, membership: &Membership, me: DeviceId, record: UpdateId) {
        let Some(matcher) = &mut self.matcher else { return };
        let written_in = sheltered_camp(membership, record.writer.device);
        let is_first_shelter = written_in.is_none() || written_in == sheltered_camp(membership, me);
        matcher.note(Arrival::Body { record, is_first_shelter });
        cx.timers.set(Timer::Match, cx.now + Millis(1));
    }

    /// The log has gained a whole entry, which was written in this camp or handed in here.
    pub fn note_entry(&mut self, cx: &mut Context, update: &Update) {
        if let Some(matcher) = &mut self.matcher
            && let Some(arrival) = Arrival::of_body(update)
        {
            matcher.note(arrival);
            cx.timers.set(Timer::Match, cx.now + Millis(1));
        }
    }

    /// Matches a few of the reports and bodies that have arrived, and labels the bodies that some camp is waiting for.
    pub fn match_some(&mut self, parts: &mut Parts) {
        let Some(matcher) = &mut self.matcher else { return };
        let (disk, index) = (&*parts.cx.disk, parts.log.index());
        let matches = matcher.match_some(disk, index, parts.body_store);
        if matcher.has_work() {
            parts.cx.timers.set(Timer::Match, parts.cx.now + Millis(1));
        }
        if matches.is_empty() || !parts.budget.fits(Use::Spare, 0) {
            return;
        }
        let (own, own_camp) = (self.advert(parts), parts.camp_served_by(parts.me.device));
        let addressed = matches.into_iter().flat_map(|Match { sighting, report, probability }| {
            let camps = reporters::waiting_camps(&*parts.cx.disk, parts.membership, parts.districts, report);
            camps.into_iter().filter(|&it| Some(it) != own_camp).map(move |camp| (sighting, camp, probability))
        });
        for (sighting, camp, probability) in Vec::from_iter(addressed) {
            let district = parts.districts.of_camp(camp);
            let label = Label {
                camp,
                doubt: -probability.log10() as u8,
                best_delay: own.delay(camp, district),
                copies: self.policy.copies(),
                hand_overs: 0,
                is_delivered: false,
            };
            self.address(
                parts,
                sighting,
                label,
                if district == parts.districts.own() { LIFE.0 } else { LIFE.1 },
                false,
            );
        }
    }

    /// Labels a body for as long as `life`. Returns whether the body is here, without which nothing is done.
    fn address(&mut self, parts: &mut Parts, id: UpdateId, label: Label, life: Millis, has_just_come: bool) -> bool {
        let disk = &mut *parts.cx.disk;
        let was_asked_for = parts.answers.has_body(id) && !has_just_come && self.labels.of(id).is_none();
        let is_here = parts.answers.copy_from_hold(disk, parts.body_store, parts.log, parts.membership, id);
        if is_here {
            self.labels.add(disk, id, label, parts.cx.now + life, label.is_delivered || was_asked_for);
        }
        is_here
    }

    fn advert(&mut self, parts: &Parts) -> Advert {
        let camp = parts.camp_served_by(parts.me.device);
        if self.is_walker(parts.cx.now) {
            self.delays.walk_into(parts.districts.own(), parts.cx.now);
        } else if parts.me.role == Role::Handheld {
            self.delays.forget_unless_in(parts.districts.own());
        }
        if let Some((map, camp)) = parts.districts.map().zip(camp) {
            self.delays.seed(map, camp, parts.cx.now);
        }
        self.delays.age(parts.cx.now, parts.districts.own());
        self.delays.advert(camp)
    }

    /// Learns from a peer's delays. Returns them as they are now that the peer has learnt from this device's too.
    fn learn(&mut self, parts: &mut Parts, peer: &Peer, advert: &Advert) -> Advert {
        let rule = if matches!(self.policy, PushPolicy::Prophet { .. }) { Rule::Prophet } else { Rule::Delay };
        let (own, is_same_district) = (self.advert(parts), parts.districts.is_home_of(peer));
        // A member tells its delays only if it knows that it is a walker.
        let is_visitor = peer.role == Role::Handheld
            && peer.bond != Bond::Camp
            && !parts.me.role.is_vehicle()
            && parts.districts.is_divided();
        let vetted = is_visitor.then(|| self.delays.vet_visitor(peer.device, advert, parts.cx.now));
        self.delays.learn_from(peer.device, vetted.as_ref().unwrap_or(advert), is_same_district, rule);
        if parts.budget.fits(Use::Notice, 0) {
            parts.cx.disk.save(Table::State, DELAYS, &self.delays);
        }
        advert.after_learning(&own, is_same_district, rule)
    }

    /// Whether the body is being pushed to the camp of everybody who asks for it, and `receiver` would only relay it.
    /// Such an answer still floods, in case the push fails, but with the room that is left.
    pub fn serves_askers(
        &self,
        gossip: &GossipState,
        membership: &Membership,
        id: UpdateId,
        receiver: DeviceId,
    ) -> bool {
        let is_served = |camp| self.labels.get(id, camp).is_some() && camp_of(membership, receiver) != Some(camp);
        self.labels.of(id).is_some()
            && gossip.askers_of(id).all(|asker| camp_of(membership, asker).is_some_and(is_served))
    }

    /// Nothing unless the peer on a link is in the district, or may bring an addendum nearer to it.
    pub fn hop_to(&self, district: DistrictId, peer: &Peer, link: Option<&PushLink>) -> Option<Hop> {
        match peer.role {
            _ if peer.district != Some(district) => {
                let link = link?;
                let nearer = self.delays.shorter_delay(link.peer_delays.as_ref()?, district).map(Hop::Carrier);
                let travels = peer.role.is_vehicle() || link.is_with_a_walker;
                nearer.or((travels && self.delays.is_far_from(district)).then_some(Hop::Detour))
            }
            Role::Shelter => Some(Hop::Last),
            // A member that goes to no other camp of this district would only hand it back.
            Role::Handheld if peer.bond == Bond::Camp => {
                let (link, theirs) = (link?, link?.peer_delays.as_ref());
                let leads_on = link.is_with_a_walker && theirs.is_some_and(|it| self.delays.has_nearer_camp(it));
                (link.is_to_own_hub || leads_on).then_some(Hop::Carrier(0))
            }
            _ => Some(Hop::Carrier(0)),
        }
    }

    /// Whether a peer is further from a district than this device is, so that it will not bring an addendum there.
    pub fn leads_away(&self, district: DistrictId, link: &PushLink) -> bool {
        link.peer_delays.as_ref().is_some_and(|theirs| self.delays.is_nearer_than(theirs, district))
    }

    pub fn has_label(&self, id: UpdateId) -> bool {
        self.labels.of(id).is_some()
    }

    /// Whether the body has yet to reach some camp, or is waiting here for its family.
    pub fn needs(&self, id: UpdateId) -> bool {
        self.labels.of(id).is_some_and(|it| it.is_kept || it.is_under_way())
    }

    /// Somebody here has sent for the body, so it outlasts any labels for other camps.
    pub fn keep(&mut self, cx: &mut Context, id: UpdateId) {
        self.labels.keep(&mut *cx.disk, id);
    }

    /// Drops the labels that have expired, or all of them if room is `low`. Returns the bodies that were here only for them.
    pub fn expire(&mut self, cx: &mut Context, low: bool) -> Vec<UpdateId> {
        let by = if low { Millis(u64::MAX) } else { cx.now };
        let expired = std::iter::from_fn(|| self.labels.pop_expiring(&mut *cx.disk, by));
        expired.filter(|(_, addressed)| !addressed.is_kept).map(|(id, _)| id).collect()
    }
}
