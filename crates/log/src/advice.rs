//! Telling a record whether a stand-in follows its original, and whether an edit follows all that it replaces. A busy
//! record may be unable to tell either by itself.

use std::collections::{BTreeMap, BTreeSet};

use floodline_context::version::Position;
use floodline_disk::Disk;
use floodline_record::{Record, RecordId, Residue, Update, UpdateId};

use super::{Log, Offset};

/// The records that could only guess at one of these updates, since a log that has forgotten its original's writer could
/// not advise on it. `copy` gives a record as it is before them all.
pub fn needing_advice<'a>(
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
    pub fn rivals_under(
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
    pub fn visit_originals(&self, disk: &dyn Disk, ids: BTreeSet<UpdateId>, mut visit: impl FnMut(Position, &Update)) {
        let mut found: BTreeMap<Offset, BTreeSet<UpdateId>> = BTreeMap::new();
        for id in ids {
            if let Some(offset) = self.first_item_reaching(disk, id) {
                found.entry(offset).or_default().insert(id);
            }
        }
        for (offset, ids) in found {
            let Some(segment) = self.contents(disk, offset) else { continue };
            let originals = segment.entries().filter(|(_, it)| ids.contains(&it.id));
            originals.for_each(|(n, it)| visit(Position { stream: segment.span.stream, n }, it));
        }
        self.close_segment();
    }
}
