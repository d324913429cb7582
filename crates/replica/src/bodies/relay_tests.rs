//! What a relay drops, and what it refuses, when it is offered more answers than it has room for.

use floodline_disk::{MemoryDisk, Table};
use floodline_fleet::Role::{Handheld, Shelter};
use floodline_record::UpdateId;
use serde_json::json;

use crate::Millis;
use crate::gossip::state::{Asks, Notice, Topic};
use crate::link::LOCAL;
use crate::testbed::{Testbed, noise};

const HOLDER: usize = 0;
const OTHER_SHELTERS: [usize; 2] = [1, 2];
const RELAY: usize = 3;
const ABSENT: usize = 4;
const FAMILY: usize = 5;
const CAPACITY: u64 = 1 << 20;

/// A shelter has written more text than a small phone can hold. The phone has the summaries, and none of the text.
fn road(is_custodied: bool) -> (Testbed, Vec<UpdateId>) {
    let mut bed = Testbed::divided(&[Shelter, Shelter, Shelter, Handheld, Handheld, Handheld].map(|it| (it, Some(0))));
    bed.devices[RELAY].cx.disk = Box::new(MemoryDisk::new(CAPACITY));
    bed.restart(RELAY, false);
    bed.wait(Millis::minutes(1));
    let texts = Vec::from_iter((0..60).map(|n| bed.create(HOLDER, json!({"text": noise(n, 50_000)}))));
    if is_custodied {
        make_custodied(&mut bed);
    }
    (bed, texts)
}

fn make_custodied(bed: &mut Testbed) {
    OTHER_SHELTERS.into_iter().for_each(|shelter| bed.meet(shelter, HOLDER));
}

fn ask(bed: &mut Testbed, asker: usize, texts: &[UpdateId]) {
    let (asker, asks) = (&bed.devices[asker], Asks { bodies: texts.iter().copied().collect(), ..Asks::default() });
    let notice = Notice::sign(&asker.enrolment.secret, (Topic::Asks, asker.me.device), 1, &asks);
    bed.devices[RELAY].take_notice(LOCAL, notice.into()).unwrap();
    bed.meet(RELAY, HOLDER);
}

fn carried(bed: &Testbed, texts: &[UpdateId]) -> Vec<UpdateId> {
    texts.iter().copied().filter(|&id| bed.devices[RELAY].answers.has_body(id)).collect()
}

#[test]
fn answers_take_only_their_share_and_make_way_for_another_asker() {
    let (mut bed, texts) = road(true);
    let (many, few) = texts.split_at(57);
    ask(&mut bed, ABSENT, many);
    let before = carried(&bed, many).len();
    assert!(before < many.len() && bed.devices[RELAY].cx.disk.bytes(Table::Answers) < CAPACITY / 3);
    ask(&mut bed, FAMILY, few);
    assert_eq!(carried(&bed, few), few);
    assert!((before - 6..before).contains(&carried(&bed, many).len()));
}

#[test]
fn an_answer_that_a_relay_has_carried_and_dropped_is_offered_again_on_the_same_link_when_it_is_asked_for() {
    let (mut bed, texts) = road(true);
    ask(&mut bed, ABSENT, &[]);
    bed.stay_linked(RELAY, HOLDER);
    let load = crate::link::message::Load::Body(texts[0]);
    for asker in [FAMILY, ABSENT] {
        let (asker, asks) = (&bed.devices[asker], Asks { bodies: [texts[0]].into(), ..Asks::default() });
        let notice = Notice::sign(&asker.enrolment.secret, (Topic::Asks, asker.me.device), 2, &asks);
        bed.devices[RELAY].take_notice(LOCAL, notice.into()).unwrap();
        bed.wait(Millis::seconds(20));
        assert_eq!(carried(&bed, &texts), texts[..1]);
        let relay = &mut bed.devices[RELAY];
        relay.answers.remove(&mut *relay.cx.disk, crate::testbed::released(&[load]).remove(0));
    }
}

#[test]
fn answers_that_are_not_custodied_stay_and_leave_room_for_others() {
    let (mut bed, texts) = road(false);
    let (many, few) = texts.split_at(57);
    ask(&mut bed, ABSENT, many);
    let before = carried(&bed, many);
    ask(&mut bed, FAMILY, few);
    assert!(!before.is_empty());
    assert_eq!((carried(&bed, &before), carried(&bed, few)), (before.clone(), few.to_vec()));

    let is_proved = |bed: &Testbed| bed.devices[RELAY].bodies().has_custody_proof(before[0]);
    assert!(!is_proved(&bed));
    make_custodied(&mut bed);
    bed.meet(RELAY, HOLDER);
    bed.restart(RELAY, false);
    assert!(is_proved(&bed));
}
