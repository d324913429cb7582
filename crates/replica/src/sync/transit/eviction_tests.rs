//! Copies in transit, held to the promise that nothing is evicted before it is custodied elsewhere.

use floodline_fleet::{Applicant, Authority, DistrictMap, Enrolment};
use floodline_record::{Timestamp, Writer};

use super::*;
use crate::Checks;
use crate::custody::holdings::{Holdings, Lane};
use crate::gossip::state::{Content, GossipState, Notice, Topic};
use crate::membership::Membership;
use crate::version::{Position, Stream};

const ROOM: TransitRoom = TransitRoom { total: 400, pinned: 400, last_resort: 100 };

fn body_range(n: u32) -> BodyRange {
    let stream = Stream(Writer { device: DeviceId(1), incarnation: 0 });
    BodyRange { lane: Lane::Creates, span: Position { stream, n }.into() }
}

/// A drone, in a fleet of itself, a phone and some shelters.
struct Carrier {
    transit: Transit,
    cx: Context,
    membership: Membership,
    gossip: GossipState,
    fleet: Vec<Enrolment>,
}

const PHONE: usize = 1;
const SHELTERS: [usize; 3] = [2, 3, 4];

impl Carrier {
    fn among(shelters: usize) -> Self {
        Self::in_districts(shelters, &[])
    }

    /// Only in a fleet of several districts may an uncustodied segment take more than its share of the disk.
    fn on_a_border() -> Self {
        Self::in_districts(3, &["hills", "coast"])
    }

    fn in_districts(shelters: usize, districts: &[&str]) -> Self {
        let roles = [Role::Drone, Role::Handheld].into_iter().chain(vec![Role::Shelter; shelters]);
        let fleet = Authority::found("valley", Timestamp(0), [255; 32]).enrol(roles.zip(0_u8..).map(|(role, n)| {
            let camp = (!role.is_vehicle()).then(|| format!("camp-{n}"));
            Applicant { name: format!("device-{n}"), role, camp, seed: [n; 32] }
        }));
        let mut membership = Membership::new(&fleet[0], Checks::default());
        if !districts.is_empty() {
            let mut map = DistrictMap::default();
            districts.iter().for_each(|name| _ = map.find_or_add(name).unwrap());
            membership.map = Some(map.into());
        }
        Self {
            transit: Transit::default(),
            cx: Context::in_memory(),
            membership,
            gossip: GossipState::default(),
            fleet,
        }
    }

    fn id(&self, device: usize) -> DeviceId {
        self.fleet[device].certificate.claims.device
    }

    /// Returns whether it took the bundle, which has 100 bytes.
    fn offer_bundle(&mut self, body_range: BodyRange, worth: f32) -> bool {
        let (source, logged) = (self.id(PHONE), VersionVector::default());
        let retention =
            Elsewhere::new(self.id(0), &self.membership, &self.gossip, &logged).retention_of_bundle(body_range);
        let fits = self.transit.has_room_for_bundle(100, worth, retention, ROOM);
        if fits {
            self.transit.put_bundle(&mut self.cx, body_range, &[0; 100], (source, worth), retention);
        }
        fits
    }

    fn offer_segment(&mut self, span: Span) -> bool {
        let (source, logged) = (self.id(PHONE), VersionVector::default());
        let elsewhere = Elsewhere::new(self.id(0), &self.membership, &self.gossip, &logged);
        self.transit.put_segment(&mut self.cx, (span, &[0xff; 100]), source, &elsewhere, ROOM)
    }

    fn hear_receipt(&mut self, holder: usize, body_range: BodyRange) {
        let (pin, held) = ((Topic::Holdings(Default::default()), self.id(holder)), Holdings::from_iter([body_range]));
        let notice = Notice::sign(&self.fleet[holder].secret, pin, 1, &held);
        self.gossip.pin(&mut self.membership, notice.into(), Content::Holdings(held));
    }

    /// Restarts, and ends a contact two weeks later, when nobody is waiting for anything.
    fn review(&mut self) {
        self.transit = Transit::open(&*self.cx.disk, self.cx.now);
        self.transit.review_custody(&Elsewhere::new(
            self.id(0),
            &self.membership,
            &self.gossip,
            &VersionVector::default(),
        ));
        self.transit.review(&mut *self.cx.disk, &Log::default(), KEEP_FOR + KEEP_FOR, |_| true);
    }

    /// The bytes that are left once it has dropped all that it may.
    fn squeeze(&mut self) -> u64 {
        self.review();
        self.transit.trim(&mut *self.cx.disk, &Log::default(), 0);
        self.transit.bytes()
    }
}

#[test]
fn a_full_carrier_refuses_a_new_bundle_instead_of_dropping_an_undelivered_one() {
    let mut carrier = Carrier::among(3);
    assert!(carrier.offer_bundle(body_range(1), 0.5) && carrier.offer_bundle(body_range(2), 0.5));
    assert!(!carrier.offer_bundle(body_range(3), 0.9));
    assert_eq!(carrier.squeeze(), 200);
}

#[test]
fn copies_stay_until_three_other_devices_have_them() {
    let mut carrier = Carrier::among(3);
    assert!(carrier.offer_bundle(body_range(1), 0.5) && carrier.offer_segment(body_range(1).span));
    for holder in [0, SHELTERS[0], PHONE, SHELTERS[1]] {
        assert_eq!(carrier.squeeze(), 200);
        carrier.hear_receipt(holder, body_range(1));
    }
    carrier.review();
    assert_eq!(carrier.transit.bytes(), 0);
}

#[test]
fn an_uncustodied_bundle_stays_though_every_pass_has_cut_it_short() {
    let mut carrier = Carrier::among(3);
    assert!(carrier.offer_bundle(body_range(1), 0.5));
    for _ in 0..MAX_SENDS {
        carrier.transit.send_bundle(&*carrier.cx.disk, body_range(1));
        carrier.transit.review(&mut *carrier.cx.disk, &Log::default(), Millis(0), |_| false);
    }
    assert!(carrier.transit.bundles().any(|bundle| bundle.is_suspect));
}

#[test]
fn pinned_segments_that_no_peer_can_take_leave_room_for_earlier_ones() {
    let mut carrier = Carrier::among(1);
    assert!(carrier.offer_segment(body_range(5).span) && !carrier.offer_segment(body_range(6).span));
    assert!(carrier.offer_bundle(body_range(5), 0.5) && carrier.offer_bundle(body_range(6), 0.5));
    carrier.review();
    assert!(carrier.offer_segment(body_range(1).span));
}

#[test]
fn among_few_shelters_a_delivered_segment_stays_until_a_phone_is_its_third_holder() {
    let mut carrier = Carrier::among(2);
    let span = body_range(1).span;
    let has_it = VersionVector::from_iter([(span.stream, span.last)]);
    let [first, second, phone] = [SHELTERS[0], SHELTERS[1], PHONE].map(|device| carrier.id(device));
    assert!(carrier.offer_segment(span));
    [first, second].into_iter().for_each(|shelter| carrier.transit.note_log(&mut *carrier.cx.disk, shelter, &has_it));
    assert_eq!(carrier.squeeze(), 100);

    carrier.transit.note_log(&mut *carrier.cx.disk, first, &VersionVector::default());
    carrier.transit.note_log(&mut *carrier.cx.disk, phone, &has_it);
    assert_eq!(carrier.squeeze(), 100, "a shelter has lost its disk");
    carrier.transit.note_log(&mut *carrier.cx.disk, first, &has_it);
    assert_eq!(carrier.squeeze(), 0);
}

#[test]
fn a_carrier_remembers_across_restarts_who_has_pledged_a_bundle() {
    let mut carrier = Carrier::among(2);
    assert!(carrier.offer_bundle(body_range(1), 0.5));
    for holder in [PHONE, SHELTERS[0], SHELTERS[1]].map(|device| carrier.id(device)) {
        assert_eq!(carrier.squeeze(), 100);
        carrier.transit.note_bundle_holder(&mut *carrier.cx.disk, body_range(1), holder);
    }
    assert_eq!((carrier.squeeze(), carrier.cx.disk.bytes(Table::Answers)), (0, 0));
}

#[test]
fn a_bundle_that_takes_all_the_room_does_not_keep_out_a_segment() {
    let mut carrier = Carrier::among(2);
    carrier.transit.put_bundle(&mut carrier.cx, body_range(1), &[0; 400], (DeviceId(1), 0.5), Retention::Pinned);
    assert!(carrier.offer_segment(body_range(2).span));
}

#[test]
fn a_segment_that_the_log_has_passed_over_stays_until_a_shelter_has_it() {
    let mut carrier = Carrier::among(1);
    let stream = Stream(Writer { device: carrier.id(PHONE), incarnation: 0 });
    let span = Span { stream, first: 1, last: 1 };
    let (logged, log, sheltered) =
        (VersionVector::from_iter([(span.stream, span.last)]), Log::default(), Default::default());
    let pinned = |carrier: &mut Carrier| {
        let elsewhere = Elsewhere::new(carrier.id(0), &carrier.membership, &carrier.gossip, &logged);
        carrier.transit.review_custody(&elsewhere.beside(&log, &sheltered));
        carrier.transit.pinned_bytes()
    };
    assert!(carrier.offer_segment(span));
    assert_eq!(pinned(&mut carrier), 100);
    carrier.hear_receipt(SHELTERS[0], BodyRange { lane: Lane::Creates, span });
    assert_eq!(pinned(&mut carrier), 0);
}

#[test]
fn a_segment_beyond_its_share_stays_until_three_other_devices_have_it() {
    let mut carrier = Carrier::on_a_border();
    carrier.transit.allow_in_memory(200);
    assert!(carrier.offer_segment(body_range(1).span) && carrier.offer_segment(body_range(2).span));
    assert!(!carrier.offer_segment(body_range(3).span));
    // Receipts for the second do not free the first, of which those shelters may have only the core.
    for (n, shelter) in [2, 1].into_iter().flat_map(|n| SHELTERS.map(|shelter| (n, shelter))) {
        assert!(carrier.transit.segment(&*carrier.cx.disk, body_range(n).span).is_some());
        carrier.hear_receipt(shelter, body_range(n));
        let logged = VersionVector::default();
        carrier.transit.review_custody(&Elsewhere::new(carrier.id(0), &carrier.membership, &carrier.gossip, &logged));
        carrier.transit.review(&mut *carrier.cx.disk, &Log::default(), KEEP_FOR + KEEP_FOR, |_| true);
    }
    assert_eq!(carrier.transit.segments().count(), 0);
}

#[test]
fn a_segment_that_is_needed_takes_the_disk_from_delivered_ones_and_outlasts_a_restart() {
    let (mut carrier, log) = (Carrier::among(3), Log::default());
    carrier.transit.allow_in_memory(1000);
    SHELTERS.into_iter().for_each(|shelter| carrier.hear_receipt(shelter, body_range(5)));
    (1..=4).for_each(|n| assert!(carrier.offer_segment(body_range(n).span)));
    let (peer, has) = ((DeviceId(99), Role::Shelter), VersionVector::from_iter([(body_range(4).span.stream, 4)]));
    carrier.transit.needs.note_stall(Millis(0));
    carrier.transit.needs.note_contact(peer, has, Vec::new(), &log, Millis(0));

    assert!(carrier.offer_segment(body_range(5).span));
    carrier.transit.trim(&mut *carrier.cx.disk, &log, ROOM.total);
    assert!(Transit::open(&*carrier.cx.disk, Millis(0)).segment(&*carrier.cx.disk, body_range(5).span).is_some());
}

#[test]
fn among_few_shelters_a_bundle_stays_until_three_other_devices_have_it() {
    let mut carrier = Carrier::among(2);
    carrier.hear_receipt(SHELTERS[0], body_range(1));
    assert!(carrier.offer_bundle(body_range(1), 0.5));
    assert_eq!(carrier.squeeze(), 100, "evicted with only one other holder");
}

/// No shelter would take a false bundle, so no receipt ever speaks of one.
#[test]
#[should_panic(expected = "false bundles keep their room")]
fn limit_bundles_that_no_peer_ever_accepts_make_way_for_others() {
    let mut carrier = Carrier::among(3);
    for false_bundle in [1, 2].map(body_range) {
        assert!(carrier.offer_bundle(false_bundle, 0.5));
        (0..MAX_SENDS).for_each(|_| _ = carrier.transit.send_bundle(&*carrier.cx.disk, false_bundle));
    }
    carrier.review();
    assert!(carrier.offer_bundle(body_range(3), 0.9), "false bundles keep their room");
}

#[test]
fn a_segment_that_is_larger_than_its_share_crosses_a_border_on_the_disk_or_not_at_all() {
    let mut carrier = Carrier::on_a_border();
    carrier.transit.allow_in_memory(1000);
    let (span, source, logged) = (body_range(1).span, carrier.id(PHONE), VersionVector::default());
    let elsewhere = Elsewhere::new(carrier.id(0), &carrier.membership, &carrier.gossip, &logged);
    assert!(!carrier.transit.put_segment(&mut carrier.cx, (span, &[0xff; 500]), source, &elsewhere, ROOM));
    let room = TransitRoom { last_resort: 500, ..ROOM };
    assert!(carrier.transit.put_segment(&mut carrier.cx, (span, &[0xff; 500]), source, &elsewhere, room));
    carrier.review();
    assert!(carrier.transit.segment(&*carrier.cx.disk, span).is_some(), "it was only in memory");
}

#[test]
fn in_one_district_only_a_custodied_segment_is_kept_in_memory() {
    let mut carrier = Carrier::among(3);
    carrier.transit.allow_in_memory(1000);
    assert!(carrier.offer_segment(body_range(1).span));
    assert!(!carrier.offer_segment(body_range(2).span), "a restart would drop it before it is custodied");
}

#[test]
#[should_panic(expected = "it was only in memory")]
fn known_bug_a_custodied_segment_that_is_larger_than_the_disks_room_outlasts_a_restart() {
    let (mut carrier, log) = (Carrier::among(3), Log::default());
    carrier.transit.allow_in_memory(1000);
    SHELTERS.into_iter().for_each(|shelter| carrier.hear_receipt(shelter, body_range(1)));
    carrier.transit.needs.note_stall(Millis(0));
    let (span, source, nothing) = (body_range(1).span, carrier.id(PHONE), VersionVector::default());
    carrier.transit.needs.note_contact((DeviceId(99), Role::Shelter), nothing.clone(), Vec::new(), &log, Millis(0));
    let elsewhere = Elsewhere::new(carrier.id(0), &carrier.membership, &carrier.gossip, &nothing);
    assert!(carrier.transit.put_segment(&mut carrier.cx, (span, &[0xff; 500]), source, &elsewhere, ROOM));
    carrier.transit.trim(&mut *carrier.cx.disk, &log, ROOM.total);
    assert!(carrier.transit.segment(&*carrier.cx.disk, span).is_some());
    let restarted = Transit::open(&*carrier.cx.disk, Millis(0));
    assert!(restarted.segment(&*carrier.cx.disk, span).is_some(), "it was only in memory");
}
