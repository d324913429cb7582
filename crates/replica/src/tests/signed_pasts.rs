//! No carrier can change what a write depends on, and no writer can use that to spoil its hub's stream.

use floodline_fleet::Role::{Shelter, Truck};
use floodline_record::{RecordId, Update, UpdateId, Writer};
use serde_json::json;

use crate::client::Seen;
use crate::link::LOCAL;
use crate::log::{Entry, Handed, PreviousHash, Sealed, Segment, ShownChain, SignedPast, Write, WriterSignature};
use crate::storage::rows::{decode, encode};
use crate::testbed::Testbed;
use crate::version::{Position, VersionVector};
use crate::{Freight, Millis, Source};

const NORTH: usize = 0;
const SOUTH: usize = 1;
const BASE: usize = 2;
const TRUCK: usize = 3;

/// The south has shown a record of the north's.
fn valley() -> (Testbed, RecordId) {
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Truck]);
    let ana = bed.create(NORTH, json!({"status": "missing"}));
    bed.meet(NORTH, SOUTH);
    bed.read(SOUTH, ana).unwrap();
    (bed, ana)
}

fn handed(bed: &Testbed, device: usize, id: UpdateId) -> Handed {
    bed.devices[device].outbox.handed(&*bed.devices[device].cx.disk, id).unwrap()
}

fn sighting(bed: &mut Testbed) -> Handed {
    let id = bed.create(SOUTH, json!({"status": "seen"}));
    handed(bed, SOUTH, id)
}

/// The truck places these writes as if they needed nothing, and may alter their run's signature.
fn is_taken(bed: &mut Testbed, writes: &[Handed], alter: impl Fn(&mut WriterSignature)) -> bool {
    let (thief, mut entries) = (&bed.devices[TRUCK], Vec::<Entry>::new());
    for (handed, n) in writes.iter().zip(1..) {
        let (before, position) =
            (entries.last().map(Entry::head).unwrap_or_default(), Position { stream: thief.stream, n });
        entries.push(Entry::sign(&thief.enrolment.secret, before, position, VersionVector::default(), handed.clone()));
    }
    let mut sealed: Sealed = decode(&Segment::seal_next(&entries).1).unwrap();
    alter(&mut sealed.runs[0].signature);
    let is_verified = Segment::verify(&encode(&sealed), &bed.devices[BASE].membership).is_ok();
    if is_verified {
        bed.take_drive(BASE, &[Freight::of_segment(sealed.span, encode(&sealed))], Source::Own);
    }
    writes.iter().any(|handed| bed.read(BASE, handed.write.update.id).is_some())
}

#[test]
fn no_altered_past_gets_a_run_shown_before_what_its_first_write_depends_on() {
    let (mut bed, _) = valley();
    let mut run = [sighting(&mut bed), sighting(&mut bed)];
    let empty = SignedPast::new(&ShownChain::default(), VersionVector::default(), Seen::default());
    for goes_by_ids in [false, true] {
        if goes_by_ids {
            run.iter_mut().for_each(|it| it.write.proof.signature.past.as_mut().unwrap().go_by_ids());
        }
        assert!(!is_taken(&mut bed, &run, |_| {}));
        assert!(!is_taken(&mut bed, &run, |it| it.past = None));
        assert!(!is_taken(&mut bed, &run, |it| it.past = Some(empty.clone().into())));
        assert!(!is_taken(&mut bed, &run, |it| *it = it.without_names()));
        assert!(!is_taken(&mut bed, &run, |it| *it = run[1].write.proof.signature.clone()));
    }
    bed.meet(NORTH, BASE);
    assert!(is_taken(&mut bed, &run, |_| {}));
}

#[test]
fn a_carrier_cannot_place_a_write_before_the_last_one_of_its_devices_previous_run() {
    let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Truck]);
    let earlier = sighting(&mut bed);
    bed.restart(SOUTH, false);
    bed.wait(Millis::minutes(1));
    let mut later = [sighting(&mut bed)];
    later[0].write.proof.signature.past.as_mut().unwrap().go_by_ids();
    assert!(!is_taken(&mut bed, &later, |_| {}));
    bed.devices[BASE].take_waiting(LOCAL, earlier).unwrap();
    assert!(is_taken(&mut bed, &later, |_| {}));
}

#[test]
fn a_backlog_that_is_placed_by_its_ids_is_one_run_that_other_logs_take() {
    let (mut bed, ana) = valley();
    let writes = [handed(&bed, NORTH, ana), sighting(&mut bed), sighting(&mut bed), sighting(&mut bed)];
    writes.iter().for_each(|it| bed.devices[TRUCK].take_waiting(LOCAL, it.clone()).unwrap());
    bed.meet(TRUCK, BASE);
    assert!(writes.iter().all(|it| bed.read(BASE, it.write.update.id).is_some()));
    assert_eq!(bed.devices[BASE].log.items_from(0).count(), 1);
}

#[test]
fn a_writer_whose_frontier_is_sometimes_long_does_not_end_segments() {
    let (mut bed, ana) = valley();
    let template = sighting(&mut bed).write.update;
    bed.create(BASE, json!({"status": "seen"}));
    let others = [NORTH, SOUTH, BASE].map(|hub| (bed.devices[hub].stream, 1));
    [NORTH, SOUTH, BASE].into_iter().for_each(|hub| bed.meet(TRUCK, hub));
    let (secret, mut before) = (bed.devices[SOUTH].enrolment.secret.clone(), PreviousHash::default());
    let (writer, mut shown) = (Writer { incarnation: 7, ..template.id.writer }, ShownChain::default());
    let mut after = None;
    for (seq, streams) in (1..).zip([1, 3, 1, 3]) {
        let update = Update { id: UpdateId { writer, seq }, ..template.clone() };
        let seen = Seen { updates: [(ana.writer, ana.seq)].into_iter().collect(), ..Seen::default() };
        let past = (others[..streams].iter().copied().collect(), Vec::new(), seen);
        let write = crate::log::WellFormed::check(update, None, &bed.devices[SOUTH].membership).unwrap();
        let handed = Handed::sign(&secret, (after, before, &shown), write, past);
        (after, before) = (Some(handed.write.update.id), handed.write.head().as_previous());
        shown = handed.write.proof.past().unwrap().next_chain();
        bed.devices[TRUCK].take_waiting(LOCAL, handed).unwrap();
    }
    let truck = &mut bed.devices[TRUCK];
    truck.seal_all();
    let spans = truck.log.items_from(0).map(|(_, item)| item.span).filter(|span| span.stream == truck.stream);
    assert_eq!(Vec::from_iter(spans.map(|span| (span.first, span.last))), [(1, 4)]);
}

#[test]
fn a_writer_that_breaks_the_chain_of_its_past_spoils_no_segment() {
    let (mut bed, ana) = valley();
    let template = sighting(&mut bed).write.update;
    let unmet = VersionVector::from_iter([(bed.devices[NORTH].stream, 1)]);
    let (secret, mut before) = (bed.devices[SOUTH].enrolment.secret.clone(), PreviousHash::default());
    for (seq, needs) in (1..).zip([VersionVector::default(), VersionVector::default(), unmet.clone(), unmet]) {
        let update = Update { id: UpdateId { seq, ..template.id }, ..template.clone() };
        let previous = (None, before, &ShownChain::following(Some(ana)));
        let write = crate::log::WellFormed::check(update, None, &bed.devices[SOUTH].membership).unwrap();
        let handed = Handed::sign(&secret, previous, write, (needs, Vec::new(), Seen::default()));
        before = handed.write.head().as_previous();
        bed.devices[TRUCK].take_waiting(LOCAL, handed).unwrap();
    }
    let honest = bed.create(TRUCK, json!({"status": "seen"}));
    bed.meet(TRUCK, BASE);
    assert!(bed.read(BASE, honest).is_some());
}

#[test]
fn a_write_of_an_earlier_release_keeps_its_bytes_and_its_past() {
    let (mut bed, _) = valley();
    let Handed { write: Write { update, .. }, needs, witnesses, seen, after } = sighting(&mut bed);
    let (south, before) = (&bed.devices[SOUTH], PreviousHash::default());
    let signature = south.enrolment.secret.sign("write", &encode(&(update.id, before.written(&update))));
    let row = encode(&((update, None::<()>, before, signature), &needs, witnesses, &seen, after));
    let old: Handed = decode(&row).unwrap();
    assert_eq!((old.write.verify(&south.membership), encode(&old), old.needs, old.seen), (Ok(()), row, needs, seen));
}
