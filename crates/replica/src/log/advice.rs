//! Telling a record whether a stand-in follows its original, and whether an edit follows all that it replaces. A busy
//! record may be unable to tell either by itself.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{Record, RecordId, Residue, Update, UpdateId};

use super::{ItemRow, Log, Offset};
use crate::storage::rows::{decode, number_in};
use crate::version::Position;

/// The records that could only guess at one of these updates, since a log that has forgotten its original's writer could
/// not advise on it. `copy` gives a record as it is before them all.
pub(crate) fn needing_advice<'a>(
    updates: impl Iterator<Item = &'a Update> + Clone,
    copy: impl Fn(RecordId) -> Option<Record>,
) -> BTreeSet<RecordId> {
    let unadvised: BTreeSet<_> = updates.clone().filter(|it| it.lacks_advice()).map(Update::record).collect();
    let mut copies: BTreeMap<_, _> = unadvised.into_iter().map(|id| (id, copy(id).unwrap_or_default())).collect();
    let mut needing = BTreeSet::new();
    for update in updates {
        if let Some(record) = copies.get_mut(&update.record()) {
            needing.extend(record.needs_advice_on(update).then(|| update.record()));
            record.apply(update);
        }
    }
    needing
}

impl Log {
    /// Gives advice with those of `due` that need any, and returns each with its index. They are the updates in this log
    /// that some copies of records have yet to apply, in order.
    pub fn advise(&self, disk: &dyn Disk, due: &[&Update]) -> Vec<(usize, Update)> {
        let mut advised = self.advise_on_false_claims(due);
        for (index, follows_original) in self.advise_on_stand_ins(disk, due) {
            advised.insert(index, advised.get(&index).unwrap_or(due[index]).with_advice(follows_original));
        }
        for (index, turned_up) in self.advise_on_sums(disk, due) {
            advised.insert(index, advised.get(&index).unwrap_or(due[index]).following(&turned_up));
        }
        let rivals = self.rivals_under(disk, due.iter().filter_map(|update| update.settles()).collect());
        for (index, edit) in due.iter().enumerate().filter(|_| !rivals.is_empty()) {
            let Some(rivals) = edit.settles().and_then(|id| rivals.get(&id)) else { continue };
            let to_its_record = rivals.iter().filter(|(record, _)| *record == edit.record());
            let residues = Vec::from_iter(to_its_record.map(|(_, residue)| (residue.clone(), *residue == rivals[0].1)));
            advised.insert(index, advised.get(&index).unwrap_or(edit).with_residues(&residues));
        }
        advised.into_iter().collect()
    }

    /// The record and the residue of each update under each of these ids. The one that the log applied comes first.
    pub(super) fn rivals_under(
        &self,
        disk: &dyn Disk,
        ids: BTreeSet<UpdateId>,
    ) -> BTreeMap<UpdateId, Vec<(RecordId, Residue)>> {
        let mut rivals = BTreeMap::new();
        if ids.is_empty() {
            return rivals;
        }
        self.visit_originals(disk, ids, |_, first| {
            _ = rivals.entry(first.id).or_insert(vec![(first.record(), Residue::of(first))])
        });
        for (position, id) in self.repeats() {
            if let Some(rivals) = rivals.get_mut(&id) {
                self.visit(disk, position.into(), |_, repeat| {
                    rivals.extend(Some((repeat.record(), Residue::of(repeat))).filter(|it| !rivals.contains(it)));
                });
            }
        }
        rivals
    }

    /// An honest edit follows all that it replaces, and needs none.
    fn advise_on_false_claims(&self, due: &[&Update]) -> BTreeMap<usize, Update> {
        let (mut advised, mut later) = (BTreeMap::new(), BTreeSet::new());
        for (index, edit) in due.iter().enumerate().rev().filter(|(_, update)| !update.is_create()) {
            let is_awaited = |&id: &UpdateId| later.contains(&id) || !self.writers.may_have(id);
            let awaited = Vec::from_iter(edit.replaces.iter().copied().filter(is_awaited));
            advised.extend((!awaited.is_empty()).then(|| (index, edit.awaiting(&awaited))));
            later.insert(edit.id);
        }
        advised
    }

    fn advise_on_stand_ins(&self, disk: &dyn Disk, due: &[&Update]) -> Vec<(usize, bool)> {
        let is_stand_in = |&(_, update): &(usize, &Update)| update.original() != update.id;
        let stand_ins: Vec<_> = due.iter().copied().enumerate().filter(is_stand_in).collect();
        if stand_ins.is_empty() {
            return Vec::new();
        }
        let indexes: BTreeMap<_, _> = due.iter().enumerate().map(|(index, update)| (update.id, index)).collect();
        let originals = stand_ins.iter().map(|(_, update)| update.original());
        let records = self.records_of(disk, originals.filter(|&id| self.heads().has(id)).collect());
        let advised = stand_ins.into_iter().filter(|(_, update)| !self.writers.is_unsure_of(update.original()));
        let advised = advised.map(|(index, update)| {
            let original = update.original();
            // A false marker may name an update to another record.
            let follows_original = self.heads().has(original)
                && indexes.get(&original).is_none_or(|&at| at < index)
                && records.get(&original).is_none_or(|&record| record == update.record());
            (index, follows_original)
        });
        advised.collect()
    }

    /// The records that these updates are to, for those whose summaries are still on the disk.
    pub fn records_of(&self, disk: &dyn Disk, ids: BTreeSet<UpdateId>) -> BTreeMap<UpdateId, RecordId> {
        let mut records = BTreeMap::new();
        self.visit_originals(disk, ids, |_, update| _ = records.insert(update.id, update.record()));
        records
    }

    /// Visits each of these updates where the log first had it, if that summary is still on the disk.
    pub fn visit_originals(
        &self,
        disk: &dyn Disk,
        mut ids: BTreeSet<UpdateId>,
        mut visit: impl FnMut(Position, &Update),
    ) {
        let mut found: BTreeMap<Offset, BTreeSet<UpdateId>> = BTreeMap::new();
        if !ids.is_empty() {
            // A writer's updates enter a log in order, so the first item that reaches one has it.
            disk.scan(Table::Items, &[], &mut |key, row| {
                for last in decode::<ItemRow>(row).iter().flat_map(|item_row| item_row.heads.lasts()) {
                    for id in ids.extract_if(UpdateId { seq: 0, ..last }..=last, |_| true) {
                        found.entry(number_in(key)).or_default().insert(id);
                    }
                }
                !ids.is_empty()
            });
        }
        for (offset, ids) in found {
            let Some(segment) = self.contents(disk, offset) else { continue };
            let originals = segment.entries().filter(|(_, it)| ids.contains(&it.id));
            originals.for_each(|(n, it)| visit(Position { stream: segment.span.stream, n }, it));
        }
        self.close_segment();
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Edit;
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::{Draft, Original, Target, Timestamp};
    use serde_json::json;

    use super::*;
    use crate::link::message::Answer;
    use crate::log::{Entry, Handed, PreviousHash, Segment, Write};
    use crate::testbed::Testbed;
    use crate::version::Stream;

    /// The record has edits from four later runs of the thief, and so cannot tell whether it has the one that is claimed.
    #[test]
    fn shelters_agree_on_a_false_claim_that_their_record_cannot_judge() {
        let (mut bed, thief) = (Testbed::new(&[Shelter, Shelter, Handheld]), 2);
        let ana = bed.create(0, json!({"status": "missing"}));
        bed.meet(0, 1);
        let (device, secret) = (bed.devices[thief].me.device, bed.devices[thief].enrolment.secret.clone());
        let id = |run| UpdateId { writer: floodline_record::Writer { device, incarnation: run }, seq: run };
        let segment = |run, replaces| {
            let draft =
                Draft { set: [("status".into(), json!(run))].into(), seen_elsewhere: replaces, ..Draft::default() };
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
        let lost =
            UpdateId { writer: floodline_record::Writer { incarnation: 0, ..bed.devices[WRITER].writer }, seq: 1 };
        (0..9).for_each(|_| _ = hand_out(&mut bed, rice));
        bed.meet(WRITER, READER);
        assert_eq!(bed.read(READER, rice).unwrap().version.updates, 10);
        let crate::Replica { log, cx, .. } = &mut bed.devices[READER];
        let offsets: Vec<_> = log.items_from(0).map(|(offset, _)| offset).collect();
        log.drop_segments(cx, &offsets);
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
}
