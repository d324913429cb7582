//! Copies in transit, held to the promise that nothing is evicted before it is custodied elsewhere.

use floodline_fleet::{Applicant, Authority, Enrolment};
use floodline_record::{Timestamp, Writer};

use super::*;
use crate::Checks;
use crate::custody::holdings::{Holdings, Lane};
use crate::gossip::state::{Board, Content, Notice, Topic};
use crate::membership::Roll;
use crate::version::Stream;

const ROOM: TransitRoom = TransitRoom { total: 400, pinned: 400 };

fn lot(n: u32) -> Lot {
    let stream = Stream(Writer { device: DeviceId(1), incarnation: 0 });
    Lot { lane: Lane::Creates, span: Place { stream, n }.into() }
}

/// A drone, in a fleet of itself, a phone and some shelters.
struct Carrier {
    transit: Transit,
    cx: Context,
    roll: Roll,
    board: Board,
    fleet: Vec<Enrolment>,
}

const PHONE: usize = 1;
const SHELTERS: [usize; 3] = [2, 3, 4];

impl Carrier {
    fn among(shelters: usize) -> Self {
        let roles = [Role::Drone, Role::Handheld].into_iter().chain(vec![Role::Shelter; shelters]);
        let fleet = Authority::found("valley", Timestamp(0), [255; 32]).enrol(roles.zip(0_u8..).map(|(role, n)| {
            let camp = (!role.is_vehicle()).then(|| format!("camp-{n}"));
            Applicant { name: format!("device-{n}"), role, camp, seed: [n; 32] }
        }));
        let roll = Roll::new(&fleet[0], Checks::default());
        Self { transit: Transit::default(), cx: Context::in_memory(), roll, board: Board::default(), fleet }
    }

    fn id(&self, device: usize) -> DeviceId {
        self.fleet[device].certificate.claims.device
    }

    /// Returns whether it took the parcel, which has 100 bytes.
    fn offer_parcel(&mut self, lot: Lot, worth: f32) -> bool {
        let (source, logged) = (self.id(PHONE), Vector::default());
        let retention = Elsewhere::new(self.id(0), &self.roll, &self.board, &logged).retention_of_parcel(lot);
        let fits = self.transit.has_room_for_parcel(100, worth, retention, ROOM);
        if fits {
            self.transit.put_parcel(&mut self.cx, lot, &[0; 100], (source, worth), retention);
        }
        fits
    }

    fn offer_slice(&mut self, span: Span) -> bool {
        let (source, logged) = (self.id(PHONE), Vector::default());
        let elsewhere = Elsewhere::new(self.id(0), &self.roll, &self.board, &logged);
        self.transit.put_slice(&mut self.cx, (span, &[0xff; 100]), source, &elsewhere, ROOM)
    }

    fn hear_receipt(&mut self, holder: usize, lot: Lot) {
        let (pin, held) = ((Topic::Holdings(Default::default()), self.id(holder)), Holdings::from_iter([lot]));
        let notice = Notice::sign(&self.fleet[holder].secret, pin, 1, &held);
        self.board.pin(&mut self.roll, notice.into(), Content::Holdings(held));
    }

    /// Restarts, and ends a contact two weeks later, when nobody is waiting for anything.
    fn review(&mut self) {
        self.transit = Transit::open(&*self.cx.disk, self.cx.now);
        self.transit.review_custody(&Elsewhere::new(self.id(0), &self.roll, &self.board, &Vector::default()));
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
fn a_full_carrier_refuses_a_new_parcel_instead_of_dropping_an_undelivered_one() {
    let mut carrier = Carrier::among(3);
    assert!(carrier.offer_parcel(lot(1), 0.5) && carrier.offer_parcel(lot(2), 0.5));
    assert!(!carrier.offer_parcel(lot(3), 0.9));
    assert_eq!(carrier.squeeze(), 200);
}

#[test]
fn copies_stay_until_three_other_devices_have_them() {
    let mut carrier = Carrier::among(3);
    assert!(carrier.offer_parcel(lot(1), 0.5) && carrier.offer_slice(lot(1).span));
    for holder in [0, SHELTERS[0], PHONE, SHELTERS[1]] {
        assert_eq!(carrier.squeeze(), 200);
        carrier.hear_receipt(holder, lot(1));
    }
    carrier.review();
    assert_eq!(carrier.transit.bytes(), 0);
}

#[test]
fn an_uncustodied_parcel_stays_though_every_pass_has_cut_it_short() {
    let mut carrier = Carrier::among(3);
    assert!(carrier.offer_parcel(lot(1), 0.5));
    for _ in 0..MAX_SENDS {
        carrier.transit.send_parcel(&*carrier.cx.disk, lot(1));
        carrier.transit.review(&mut *carrier.cx.disk, &Log::default(), Millis(0), |_| false);
    }
    assert!(carrier.transit.parcels().any(|parcel| parcel.is_suspect));
}

#[test]
fn pinned_slices_that_no_peer_can_take_leave_room_for_earlier_ones() {
    let mut carrier = Carrier::among(1);
    assert!(carrier.offer_slice(lot(5).span) && !carrier.offer_slice(lot(6).span));
    assert!(carrier.offer_parcel(lot(5), 0.5) && carrier.offer_parcel(lot(6), 0.5));
    carrier.review();
    assert!(carrier.offer_slice(lot(1).span));
}

#[test]
fn among_few_shelters_a_delivered_slice_stays_until_its_room_is_needed() {
    let mut carrier = Carrier::among(1);
    let (span, shelter) = (lot(1).span, carrier.id(SHELTERS[0]));
    let has_it = Vector::from_iter([(span.stream, span.last)]);
    assert!(carrier.offer_slice(span));
    carrier.transit.note_shelter(&mut *carrier.cx.disk, shelter, &has_it);
    carrier.review();
    assert_eq!(carrier.transit.droppable_bytes(), 100);

    carrier.transit.note_shelter(&mut *carrier.cx.disk, shelter, &Vector::default());
    assert_eq!(carrier.squeeze(), 100, "the shelter has lost its disk");
    carrier.transit.note_shelter(&mut *carrier.cx.disk, shelter, &has_it);
    assert_eq!(carrier.squeeze(), 0);
}

#[test]
#[should_panic(expected = "evicted with only one other holder")]
fn known_bug_among_few_shelters_a_parcel_stays_until_three_other_devices_have_it() {
    let mut carrier = Carrier::among(2);
    carrier.hear_receipt(SHELTERS[0], lot(1));
    assert!(carrier.offer_parcel(lot(1), 0.5));
    assert_eq!(carrier.squeeze(), 100, "evicted with only one other holder");
}
