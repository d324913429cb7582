//! Finding *rivals*, which are different updates under one id, and writing each again under an id of its own.
//!
//! A replica applies whichever rival it has first, and takes the others for repeats. So a shelter writes a stand-in for
//! each, which replaces the values under the shared id. They are ordinary updates, so every replica, cache and repair ends
//! with the same values: those of all the rivals, side by side. A settling edit does the same for their amounts and kinds.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{Draft, MAX_PACKED, RecordId, Residue, Rival, Update};

use super::COMPARED;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::log::Item;
use crate::log::indexed::IndexedLog;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::{Position, VersionVector};

/// Begins the key of an empty row for the position of each rival that has yet to be written again.
const RIVAL: &[u8] = b"rival ";
/// A step reads repeats from this many items at most, since clients wait meanwhile.
pub(super) const ITEMS_A_STEP: usize = 256;
const WRITES_A_STEP: usize = 16;

/// The items whose repeats the next step compares, and whether more are left.
///
/// A step looks through the whole log for originals, so it takes as many repeats as a segment can have. It takes whole
/// items, so that each is opened once however its repeats are scattered.
fn next_to_compare<'a>(log: &'a IndexedLog, compared: &VersionVector) -> (Vec<&'a Item>, bool) {
    let is_due = |item: &&Item| item.repeats.last().is_some_and(|&(n, _)| n > compared.get(item.span.stream));
    let mut left = log.items_from(0).map(|(_, item)| item).filter(is_due).peekable();
    let (mut due, mut repeats) = (Vec::new(), 0);
    while let Some(item) = left.next_if(|_| due.len() < ITEMS_A_STEP && repeats < MAX_PACKED) {
        repeats += item.repeats.len();
        due.push(item);
    }
    (due, left.peek().is_some())
}

/// Compares some of the updates that the log took for repeats with those that it had under their ids.
pub(crate) fn compare_repeats(cx: &mut Context, log: &IndexedLog) {
    let mut compared: VersionVector = cx.disk.load(Table::State, COMPARED).unwrap_or_default();
    let (due, has_more) = next_to_compare(log, &compared);
    if due.is_empty() {
        return;
    }
    let mut repeats: BTreeMap<_, Vec<(Position, Update)>> = BTreeMap::new();
    for item in due {
        log.visit(&*cx.disk, item.span, |n, update| {
            if item.repeats.binary_search(&(n, update.id)).is_ok() {
                repeats.entry(update.id).or_default().push((Position { stream: item.span.stream, n }, update.clone()));
            }
        });
        compared.raise(item.span.stream, item.span.last);
    }
    let mut rivals = Vec::new();
    log.visit_originals(&*cx.disk, repeats.keys().copied().collect(), |first, original| {
        for (position, repeat) in &repeats[&original.id] {
            if !repeat.is_copy_of(original) && !original.is_copy_of(repeat) {
                rivals.push((original.id.writer.device, [first, *position], [original.record(), repeat.record()]));
            }
        }
    });
    for (device, positions, records) in rivals {
        super::note_fork(&mut *cx.disk, device, &records);
        positions.iter().for_each(|position| cx.disk.save(Table::State, &[RIVAL, &encode(position)].concat(), &()));
    }
    cx.disk.save(Table::State, COMPARED, &compared);
    if has_more {
        super::review_soon(cx);
    }
}

/// The next stand-ins that this shelter should write. A rival's long values wait until it has their body, or until a
/// shelter that has it has written them.
pub(crate) fn stand_ins_due(disk: &mut dyn Disk, log: &IndexedLog, body_store: &BodyStore) -> Vec<(RecordId, Draft)> {
    let mut due = BTreeMap::new();
    for key in disk.keys(Table::State, RIVAL) {
        let Some(position) = decode::<Position>(&key[RIVAL.len()..]).filter(|_| due.len() < WRITES_A_STEP) else {
            break;
        };
        let mut is_done = false;
        log.visit(disk, position.into(), |_, update| {
            let record = log.index().get(disk, update.record()).unwrap_or_default();
            let body = super::bodies_in(disk, log, body_store, position.into()).remove(&update.id);
            let parts = Vec::from_iter(Rival::parts_of(update).filter(|part| !part.is_written_again_in(&record)));
            let residue = Residue::of(update);
            // Rivals with one residue need no edit, and one that the log could not advise on would be written again and again.
            let differs = |rivals: &Vec<(_, Residue)>| rivals.len() > 1 && rivals.iter().any(|it| it.1 == residue);
            let is_advised = || log.rivals_under(disk, [update.id].into()).values().any(differs);
            let settling = residue.settling_edit(&record).filter(|_| is_advised());
            is_done = parts.is_empty() && settling.is_none();
            due.extend(settling.map(|draft| ((update.record(), update.id), draft)));
            for part in parts {
                let draft = part.stand_in(body.as_ref(), |id| log.heads().has(id));
                due.extend(draft.map(|draft| ((update.record(), part.id()), draft)));
            }
        });
        if is_done {
            disk.delete(Table::State, &key);
        }
    }
    due.into_iter().map(|((record, _), draft)| (record, draft)).collect()
}
