//! The log advises the merge where a record alone cannot tell whether it has an update.

use floodline_api::Edit;
use floodline_fleet::Role::{Handheld, Shelter};
use floodline_record::{Draft, Original, Record, RecordId, Target, Timestamp, UpdateId};
use serde_json::json;

use crate::link::message::Answer;
use crate::log::{Entry, Handed, PreviousHash, Segment, Write};
use crate::testbed::{Testbed, released};
use crate::version::{Position, Stream};

/// The record has edits from four later runs of the thief, and so cannot tell whether it has the one that is claimed.
#[test]
fn shelters_agree_on_a_false_claim_that_their_record_cannot_judge() {
    let (mut bed, thief) = (Testbed::new(&[Shelter, Shelter, Handheld]), 2);
    let ana = bed.create(0, json!({"status": "missing"}));
    bed.meet(0, 1);
    let (device, secret) = (bed.devices[thief].me.device, bed.devices[thief].enrolment.secret.clone());
    let id = |run| UpdateId { writer: floodline_record::Writer { device, incarnation: run }, seq: run };
    let segment = |run, replaces| {
        let draft = Draft { set: [("status".into(), json!(run))].into(), seen_elsewhere: replaces, ..Draft::default() };
        let (update, _) = draft.into_update(id(run), Timestamp(0), Target::Edit(ana), &Record::default()).unwrap();
        let (write, (needs, witnesses, seen, after)) =
            (Write::sign(&secret, PreviousHash::default(), update, None), Default::default());
        let (handed, position) =
            (Handed { write, needs, witnesses, seen, after }, Position { stream: Stream(id(run).writer), n: 1 });
        let entry = Entry::sign(&secret, Default::default(), position, Default::default(), handed);
        crate::Freight::of_segment(position.into(), Segment::seal_next(&[entry]).1)
    };
    let (claimed, claim) = (segment(1, vec![]), segment(6, vec![id(1)]));
    for (shelter, last) in [[&claimed, &claim], [&claim, &claimed]].into_iter().enumerate() {
        let drive = Vec::from_iter((2..6).map(|run| segment(run, vec![])).chain(last.map(Clone::clone)));
        bed.take_drive(shelter, &drive, crate::Source::Own);
    }
    for _ in 0..2 {
        let [north, south] = [0, 1].map(|shelter| bed.devices[shelter].local().own_copy(ana).unwrap());
        assert_eq!((north.version.updates, &north.fields), (7, &south.fields));
        bed.restart(1, false);
    }
}

const RULER: usize = 0;
const DESK: usize = 1;
const WRITER: usize = 2;
const READER: usize = 3;

/// A hand-out of 10, in a new run of the device.
fn hand_out(bed: &mut Testbed, record: RecordId) -> UpdateId {
    let device = &mut bed.devices[WRITER];
    (device.writer.incarnation, device.outbox.chain) =
        (device.writer.incarnation.wrapping_add(1), PreviousHash::default());
    bed.edit(WRITER, record, json!({"add": {"quantity": -10}})).update
}

/// What a shelter and a handheld count, when a stand-in for the hand-out `original` follows four later ones.
fn counts(original: impl Fn(&mut Testbed, RecordId) -> UpdateId) -> [Option<i64>; 2] {
    let mut bed = Testbed::new(&[Shelter, Shelter, Handheld, Handheld]);
    let rice = bed.create(READER, json!({"quantity": 100}));
    [RULER, DESK, WRITER].into_iter().for_each(|device| bed.meet(READER, device));
    let id = original(&mut bed, rice);
    (0..4).for_each(|_| _ = hand_out(&mut bed, rice));
    [DESK, READER].into_iter().for_each(|device| bed.meet(WRITER, device));

    let amounts = vec![("quantity".into(), -10)];
    let set = Original { id, at: Timestamp(0), amounts, absorbed: Vec::new() }.markers();
    bed.devices[RULER].edit(rice, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
    [DESK, READER].map(|device| {
        bed.meet(RULER, device);
        bed.read(device, rice)?.value("quantity")?.as_i64()
    })
}

#[test]
fn an_amount_counts_once_though_later_runs_hide_whether_its_original_came() {
    assert_eq!(counts(hand_out), [Some(50); 2], "the original is here");
    let lost = |bed: &mut Testbed, _| {
        let writer = floodline_record::Writer { incarnation: 0, ..bed.devices[WRITER].writer };
        UpdateId { writer, seq: 1 }
    };
    assert_eq!(counts(lost), [Some(50); 2], "the original is lost");
}

#[test]
fn an_update_to_another_record_is_never_taken_for_the_original() {
    assert_eq!(counts(|bed, _| bed.create(WRITER, json!({"name": "Ana Ruiz"}))), [Some(50); 2]);
}

/// A handheld has just taken a new report, and then a stand-in for its own count on which its log cannot advise.
fn unadvised() -> (Testbed, RecordId, RecordId) {
    let mut bed = Testbed::new(&[Shelter, Shelter, Handheld, Handheld]);
    let rice = bed.create(READER, json!({"quantity": 100}));
    [RULER, WRITER].into_iter().for_each(|device| bed.meet(READER, device));
    let lost = UpdateId { writer: floodline_record::Writer { incarnation: 0, ..bed.devices[WRITER].writer }, seq: 1 };
    (0..9).for_each(|_| _ = hand_out(&mut bed, rice));
    bed.meet(WRITER, READER);
    assert_eq!(bed.read(READER, rice).unwrap().version.updates, 10);
    let crate::Replica { log, cx, .. } = &mut bed.devices[READER];
    let offsets: Vec<_> = log.items_from(0).map(|(offset, _)| offset).collect();
    log.drop_segments(cx, &released(&offsets));
    assert!(log.writers.is_unsure_of(lost));
    let report = bed.create(RULER, json!({"name": "Ana Ruiz"}));

    let amounts = vec![("quantity".into(), -10)];
    let set = Original { id: lost, at: Timestamp(0), amounts, absorbed: Vec::new() }.markers();
    bed.devices[RULER].edit(rice, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
    bed.meet(WRITER, RULER);
    bed.meet_until(RULER, READER, |devices| devices[READER].log.vector().covers(devices[RULER].log.vector()));
    (bed, rice, report)
}

#[test]
#[should_panic(expected = "one record holds up another")]
fn known_bug_a_handheld_whose_log_cannot_advise_on_one_record_shows_another() {
    let (mut bed, _, report) = unadvised();
    bed.wait(crate::Millis::minutes(1));
    assert!(bed.read(READER, report).is_some(), "one record holds up another");
}

#[test]
fn a_handheld_whose_log_cannot_advise_shows_no_guess_and_gets_a_shelters_copy() {
    let (mut bed, rice, _) = unadvised();
    let count = |bed: &mut Testbed| {
        let view = bed.read(READER, rice).expect("its own record stays readable");
        (view.version.updates, view.value("quantity").and_then(|count| count.as_i64()))
    };
    let shown = count(&mut bed);
    assert!(shown.0 == 10 || shown == (11, Some(0)), "it shows {shown:?}");
    for _ in 0..2 {
        bed.wait(crate::Millis::minutes(1));
        bed.meet(RULER, READER);
    }
    assert_eq!(count(&mut bed), (11, Some(0)));
}
