use floodline_api::{
    Confirm, Create, EntryId, Erase, ErasureId, ErasureRuling, ErasureState, Follow, Kind, Reading, Refusal, Reply,
    Request, Undo,
};
use floodline_fleet::Authority;
use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_membership::erasures::{Act, Step, confirm_as_fleet};
use floodline_record::{RecordId, Timestamp};
use serde_json::json;

use crate::gossip::state::{Notice, Topic};
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::testbed::Testbed;

pub(super) const NORTH: usize = 0;
pub(super) const SOUTH: usize = 1;
pub(super) const EAST: usize = 2;
pub(super) const TRUCK: usize = 3;
pub(super) const PHONE: usize = 4;

pub(super) fn valley() -> Testbed {
    Testbed::divided(&[Shelter, Shelter, Shelter, Truck, Handheld].map(|role| (role, Some(0))))
}

impl Testbed {
    pub(super) fn tour(&mut self) {
        [NORTH, SOUTH, EAST, NORTH, SOUTH].into_iter().for_each(|camp| self.meet(TRUCK, camp));
    }

    fn rule(&mut self, device: usize, ruling: ErasureRuling) -> Result<floodline_api::Erasure, Refusal> {
        let Reply::Erasure(erasure) = self.try_to_ask(device, Request::Erasure(ruling))? else { panic!("no erasure") };
        Ok(erasure)
    }

    pub(crate) fn erase(&mut self, device: usize, entries: &[EntryId]) -> ErasureId {
        self.rule(device, ErasureRuling::Order(Erase { entries: entries.into(), ..Erase::default() })).unwrap().id
    }

    pub(super) fn confirm(&mut self, device: usize, id: ErasureId) -> Result<ErasureState, Refusal> {
        self.rule(device, ErasureRuling::Confirm(id, Confirm::default())).map(|erasure| erasure.state)
    }

    pub(crate) fn confirm_with_key(&mut self, device: usize, id: ErasureId, seed: u8) -> Result<ErasureState, Refusal> {
        let digest = self.devices[device].membership.erasures.get(id).unwrap().dossier().digest();
        let signature = confirm_as_fleet(&Authority::found("province", Timestamp(0), [seed; 32]), &digest);
        let confirm = Confirm { fleet_signature: Some(signature.0), ..Confirm::default() };
        self.rule(device, ErasureRuling::Confirm(id, confirm)).map(|erasure| erasure.state)
    }

    pub(crate) fn undo(&mut self, device: usize, id: ErasureId) -> Result<ErasureState, Refusal> {
        self.rule(device, ErasureRuling::Undo(id, Undo::default())).map(|erasure| erasure.state)
    }

    fn states(&self, id: ErasureId) -> Vec<ErasureState> {
        self.devices[..PHONE].iter().map(|it| it.membership.erasures.get(id).unwrap().state()).collect()
    }

    pub(crate) fn is_erased(&mut self, device: usize, record: RecordId) -> bool {
        self.ask(device, Request::Read(record)) == Reply::Reading(Reading::Erased)
    }
}

/// North has ordered the erasure of a sighting, and every shelter has heard.
pub(super) fn ordered() -> (Testbed, RecordId, ErasureId) {
    let mut bed = valley();
    let ana = bed.create(NORTH, json!({"name": "Ana Ruiz"}));
    let id = bed.erase(NORTH, &[ana.into()]);
    bed.tour();
    (bed, ana, id)
}

#[test]
fn an_erasure_hides_at_once_outlasts_a_restart_and_is_undone_from_any_shelter() {
    let (mut bed, ana, id) = ordered();
    assert_eq!(bed.erase(NORTH, &[ana.into()]), id, "a repeat made a second erasure");
    bed.restart(SOUTH, false);
    assert!([NORTH, SOUTH, EAST, TRUCK].iter().all(|&device| bed.is_erased(device, ana)));
    let edit = serde_json::from_value(json!({"set": {"place": "Mill"}})).unwrap();
    assert_eq!(bed.try_to_ask(SOUTH, Request::Edit(ana, edit)), Err(Refusal::Erased));
    assert_eq!(bed.undo(TRUCK, id), Err(Refusal::NotAShelter));

    assert_eq!(bed.undo(EAST, id), Ok(ErasureState::Undone));
    bed.tour();
    assert_eq!(bed.read(NORTH, ana).unwrap().value("name"), Some(&json!("Ana Ruiz")));
    assert!(bed.confirm(SOUTH, id).is_err());
    assert_ne!(bed.erase(NORTH, &[ana.into()]), id);
}

#[test]
fn only_another_camp_or_the_fleets_key_makes_it_final() {
    let (mut bed, _, id) = ordered();
    bed.skip(crate::Millis::hours(24 * 30));
    assert!(bed.confirm(NORTH, id).is_err() && bed.confirm(TRUCK, id).is_err());
    assert!(bed.confirm_with_key(NORTH, id, 7).is_err());
    assert_eq!(bed.states(id), [ErasureState::Ordered; 4]);
    assert_eq!(bed.confirm(SOUTH, id), Ok(ErasureState::Confirmed));
    bed.meet(TRUCK, SOUTH);
    assert!(bed.undo(SOUTH, id).is_err());
    // An undo that is made before the news arrives is too late.
    assert_eq!(bed.undo(NORTH, id), Ok(ErasureState::Undone));
    bed.tour();
    assert_eq!(bed.states(id), [ErasureState::Final; 4]);

    let (mut bed, _, id) = ordered();
    assert_eq!(bed.confirm_with_key(NORTH, id, 255), Ok(ErasureState::Final));
}

#[test]
fn one_stolen_shelter_makes_no_erasure_final() {
    let (mut bed, _, id) = ordered();
    bed.undo(NORTH, id).unwrap();
    bed.tour();
    for (thief, step, author) in [
        (NORTH, Step::Confirmed, NORTH),
        (NORTH, Step::Final, NORTH),
        (SOUTH, Step::Final, SOUTH),
        (SOUTH, Step::Final, PHONE),
        (TRUCK, Step::Confirmed, TRUCK),
        (SOUTH, Step::Confirmed, SOUTH),
    ] {
        let (signer, poster) = (&bed.devices[thief], &bed.devices[author]);
        let act = Act { by: signer.me.device, staff: String::new(), at: Timestamp(0) };
        let order = bed.devices[NORTH].membership.erasures.get(id).unwrap().dossier();
        let dossier = order.confirmed(&signer.enrolment.secret, act, None);
        let notice = Notice::sign(&poster.enrolment.secret, (Topic::Erasure(id, step), poster.me.device), 1, &dossier);
        let is_valid = (thief, step) == (SOUTH, Step::Confirmed);
        assert_eq!(
            bed.devices[EAST].take_notice(LOCAL, notice.into()),
            if is_valid { Ok(()) } else { Err(Fault::Forged) }
        );
    }
    bed.tour();
    assert_eq!(bed.states(id), [ErasureState::Undone; 4], "an order that had been undone was confirmed");
}

#[test]
fn only_a_persons_entries_that_are_here_can_be_erased() {
    let mut bed = valley();
    let fields = [("guest/1".into(), json!("Ana Ruiz"))].into();
    let create = Request::Create(Create { kind: Kind::Roster, about: None, fields, key: None });
    let Reply::Written(roster) = bed.ask(NORTH, create) else { panic!("not written") };
    let (roster, far) = (roster.record, bed.create(SOUTH, json!({"name": "Bo Chen"})));
    for entries in [vec![], vec![roster.into()], vec![EntryId::of_field(roster, "guest/2")], vec![far.into()]] {
        let refused = bed.rule(NORTH, ErasureRuling::Order(Erase { entries, ..Erase::default() }));
        assert!(matches!(refused, Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_sighting_that_was_on_its_way_is_hidden_until_staff_say_that_it_is_somebody_else() {
    let mut bed = valley();
    let (ana, bo) = (bed.create(NORTH, json!({"name": "Ana Ruiz"})), bed.create(SOUTH, json!({"name": "Bo Chen"})));
    bed.tour();
    let id = bed.erase(NORTH, &[ana.into()]);
    let late = bed.create(SOUTH, json!({"name": "Anna Ruiz", format!("same/{ana}"): true}));
    bed.edit(SOUTH, bo, json!({"set": {format!("same/{ana}"): true}}));
    bed.tour();
    assert!(bed.is_erased(NORTH, late) && !bed.is_erased(NORTH, bo));
    let listed = super::Clerk(bed.devices[NORTH].presenter()).describe(id).unwrap().stragglers;
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| (it.entry, it.of))), [(late.into(), ana.into())]);
    bed.edit(NORTH, late, json!({"set": {format!("same/{ana}"): false}, "seen": []}));
    assert!(bed.read(NORTH, late).is_some());
}

#[test]
fn a_follower_of_the_feed_is_told_once_of_an_erasure_and_of_its_undoing() {
    let (mut bed, mut cursor) = (valley(), None);
    let mut next_page = |bed: &mut Testbed| {
        let request = Request::Changes(Follow { cursor: cursor.take(), ..Follow::default() });
        let Reply::Changes(page) = bed.ask(NORTH, request) else { panic!("no page") };
        cursor = Some(page.cursor);
        (Vec::from_iter(page.records.iter().map(|view| view.id)), page.erased)
    };
    let ana = bed.create(NORTH, json!({"name": "Ana Ruiz"}));
    assert_eq!(next_page(&mut bed), (vec![ana], vec![]));
    let id = bed.erase(NORTH, &[ana.into()]);
    assert_eq!(next_page(&mut bed), (vec![], vec![ana]));
    assert_eq!(next_page(&mut bed), (vec![], vec![]));
    bed.undo(NORTH, id).unwrap();
    assert_eq!(next_page(&mut bed), (vec![ana], vec![]));
}

#[test]
fn a_write_that_was_made_before_an_erasure_is_answered_as_before_when_it_is_sent_again() {
    let mut bed = valley();
    let ana = bed.create(NORTH, json!({"name": "Ana Ruiz"}));
    let edit = |key: &str| Request::Edit(ana, serde_json::from_value(json!({"set": {"age": 4}, "key": key})).unwrap());
    let Reply::Written(first) = bed.ask(NORTH, edit("first")) else { panic!("not written") };
    bed.erase(NORTH, &[ana.into()]);
    assert_eq!(
        bed.try_to_ask(NORTH, edit("first")),
        Ok(Reply::Written(floodline_api::Written { retried: true, ..first }))
    );
    assert_eq!(bed.try_to_ask(NORTH, edit("second")), Err(Refusal::Erased));
}
