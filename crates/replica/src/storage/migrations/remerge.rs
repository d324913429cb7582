//! Merges again the records that a release of format 7 or 8 merged from a later release's drive.
//!
//! Those releases ignored two things: the removal that an amount names, and the origin in a stand-in for a create.
//! The index is corrected from the log. The cache has no log, so it asks its hub for new copies.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;
use floodline_record::{GUEST, Kind, Record, RecordId, Slot, Update};

use crate::context::Context;
use crate::index::Index;
use crate::link::Links;
use crate::link::message::ToHub;
use crate::log::Log;
use crate::member::Cache;
use crate::storage::rows::Rows;

/// Lists the records of which the cache still needs a new copy. Format 9 has this row once its index is correct.
const KEY: &[u8] = b"mended";

fn has_missed_its_origin(id: RecordId, record: &Record) -> bool {
    record.origin.is_none() && record.stand_ins_for_create(id).next().is_some()
}

/// Whether a field other than a guest's is unset, so that an amount may have restarted it.
fn has_removal(record: &Record) -> bool {
    let fields = record.fields.iter().filter(|(name, _)| !name.starts_with(GUEST));
    fields.flat_map(|(_, field)| &field.values).any(|value| value.slot == Slot::Removed)
}

/// Whether it is a supply, or has had an edit of nothing but amounts.
fn seems_to_have_amounts(record: &Record) -> bool {
    record.origin.is_some_and(|origin| origin.kind == Kind::Supply)
        || record.valueless.as_ref().is_none_or(|edits| !edits.is_empty())
}

fn may_need_mending(id: RecordId, record: &Record) -> bool {
    has_removal(record) || has_missed_its_origin(id, record)
}

pub(super) fn remerge_records(disk: &mut dyn Disk, me: &Claims) {
    if disk.get(Table::State, KEY).is_some() {
        return;
    }
    remerge_index(disk, me);
    await_new_copies(disk, me, may_need_mending);
}

/// Has the cache ask its hub for a new copy of each record that `is_doubtful`.
pub(super) fn await_new_copies(disk: &mut dyn Disk, me: &Claims, is_doubtful: fn(RecordId, &Record) -> bool) {
    let cache = Cache::open(disk, me.device);
    let is_doubtful = |&id: &_| cache.get(disk, id).is_some_and(|it| is_doubtful(id, &it));
    await_copies_of(cache.with_leases().filter(is_doubtful).collect(), disk);
}

pub(super) fn await_copies_of(mut doubtful: BTreeSet<RecordId>, disk: &mut dyn Disk) {
    if !doubtful.is_empty() {
        doubtful.extend(awaiting_mended_copies(disk));
        disk.save(Table::State, KEY, &doubtful);
    }
}

/// Updates that are not folded yet are merged by this release, so only the rows matter.
fn remerge_index(disk: &mut dyn Disk, me: &Claims) {
    let log = Log::open(disk);
    let (mut ids, mut stale, mut unknowable) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let (floor, skipped) = (log.floor().clone(), log.base_before(disk, 0));
    disk.each(Table::Records, &[], |key, (_, record): (u32, Record)| {
        let Some(id) = RecordId::from_key(key) else { return };
        stale.extend(has_missed_its_origin(id, &record).then_some(id));
        if has_removal(&record) {
            ids.insert(id);
            unknowable.extend((skipped.may_have_updates_to(id) && seems_to_have_amounts(&record)).then_some(id));
        }
    });
    if ids.is_empty() && stale.is_empty() {
        return;
    }
    let mut index = Index::open(disk, &log, me.role, me.device);
    let now = crate::running_time(disk);
    let names_a_removal = |update: &Update| update.changes.iter().any(|it| it.is_amount() && it.absorbed != 0);
    let found = (!ids.is_empty()).then(|| log.since_to(disk, &floor, &ids, names_a_removal));
    let mut amounts: BTreeMap<_, _> = stale.into_iter().map(|id| (id, Vec::new())).collect();
    found.into_iter().flatten().flatten().for_each(|it| amounts.entry(it.record()).or_default().push(it));

    let mend = |(id, amounts): (RecordId, Vec<Update>)| {
        let before = index.get(disk, id)?;
        let mut record = before.clone();
        amounts.iter().for_each(|update| record.restart_counts(update));
        record.take_origin_from_stand_ins(id);
        // An unfolded edit may have given it its origin by now, but not the links that go with that.
        (record != before || amounts.is_empty()).then_some((id, record))
    };
    let mended: Vec<_> = amounts.into_iter().filter_map(mend).collect();
    if !mended.is_empty() {
        index.fold_all(disk, &log, now);
        index.adopt(disk, mended, now);
    }
    // A small device has let some of their amounts go. A shelter sends another copy when one is wanted.
    if !unknowable.is_empty() && !index.is_complete() {
        index.forget(disk, &log, &unknowable, now);
    }
}

fn awaiting_mended_copies(disk: &dyn Disk) -> BTreeSet<RecordId> {
    disk.load(Table::State, KEY).unwrap_or_default()
}

pub(crate) fn note_mended_copies(disk: &mut dyn Disk, cache: &Cache, copied: &[RecordId]) {
    if copied.is_empty() {
        return;
    }
    let mut awaited = awaiting_mended_copies(disk);
    let before = awaited.len();
    awaited.retain(|&id| cache.pinning(id).is_some() && !copied.contains(&id));
    if awaited.len() < before {
        disk.save(Table::State, KEY, &awaited);
    }
}

/// Call it after subscribing. The cache goes on showing its own copies meanwhile.
pub(crate) fn ask_for_mended_copies(cx: &mut Context, cache: &Cache, links: &mut Links) {
    for id in awaiting_mended_copies(&*cx.disk) {
        if cache.pinning(id).is_some() {
            links.tell_hub(cx, ToHub::Watch(id));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Edit;
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::{Original, Timestamp, UpdateId, Writer, add_origin};
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::Replica;
    use crate::link::message::Answer;
    use crate::testbed::{Testbed, released};

    const DESK: usize = 0;
    const PHONE: usize = 1;

    /// Restarts a device with its copies of a record as an earlier release would have merged them.
    fn upgrade(bed: &mut Testbed, device: usize, id: RecordId) {
        let as_before = |mut record: Record| {
            record.origin = record.origin.filter(|_| record.has_create());
            record.fields.retain(|name, _| !floodline_record::is_note(name));
            let values = record.fields.values_mut().flat_map(|field| &mut field.values);
            values.filter(|value| value.slot == Slot::Restarted).for_each(|value| value.slot = Slot::Removed);
            record
        };
        let Replica { cache, log, cx, .. } = &mut bed.devices[device];
        log.fold_all(cx);
        let disk = &mut cx.disk;
        if let Some(record) = log.index().get(&**disk, id) {
            disk.save(Table::Records, &id.to_key(), &(0_u32, as_before(record)));
        }
        if let Some((pinning, record)) = cache.pinning(id).zip(cache.get(&**disk, id)) {
            cache.replace(&mut **disk, id, pinning, &as_before(record));
        }
        crate::storage::migrations::mark_outdated(&mut **disk);
        disk.commit().unwrap();
        bed.restart(device, false);
        bed.wait(Millis::minutes(1));
    }

    /// The phone's count, which the desk has unset and then brought back to zero.
    fn count_of_zero() -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let rice = bed.create(PHONE, json!({"quantity": 100}));
        bed.meet(PHONE, DESK);
        bed.edit(DESK, rice, json!({"unset": ["quantity"]}));
        [5, -5].into_iter().for_each(|amount| _ = bed.edit(DESK, rice, json!({"add": {"quantity": amount}})));
        bed.meet(PHONE, DESK);
        (bed, rice)
    }

    #[test]
    fn a_count_that_came_to_zero_before_the_upgrade_is_mended_from_the_log() {
        let (mut bed, rice) = count_of_zero();
        for device in [DESK, PHONE] {
            upgrade(&mut bed, device, rice);
            assert_eq!(bed.read(device, rice).unwrap().value("quantity"), Some(&json!(0)), "at device {device}");
            assert!(awaiting_mended_copies(&*bed.devices[device].cx.disk).is_empty());
        }
    }

    #[test]
    fn a_phone_that_has_let_the_amounts_go_keeps_its_copy_until_a_shelter_sends_another() {
        let (mut bed, rice) = count_of_zero();
        let Replica { log, cx, .. } = &mut bed.devices[PHONE];
        let offsets: Vec<_> = log.items_from(0).map(|(offset, _)| offset).collect();
        log.drop_segments(cx, &released(&offsets));
        upgrade(&mut bed, PHONE, rice);
        assert!(bed.read(PHONE, rice).is_some());
        bed.restart(PHONE, false);
        bed.gather();
        bed.wait(Millis::minutes(2));
        bed.scatter();
        bed.wait(Millis::minutes(1));
        assert_eq!(bed.read(PHONE, rice).unwrap().value("quantity"), Some(&json!(0)));
    }

    #[test]
    fn a_record_that_was_written_again_before_the_upgrade_gets_its_kind() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let id = UpdateId { writer: Writer { incarnation: 0, ..bed.devices[PHONE].writer }, seq: 1 };
        let mut set = Original { id, at: Timestamp(0), amounts: Vec::new(), absorbed: Vec::new() }.markers();
        set.insert("name".into(), json!("Ana Ruiz"));
        add_origin(&mut set, id, Kind::Person, None);
        bed.devices[DESK].edit(id, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
        bed.meet(PHONE, DESK);
        bed.edit(PHONE, id, json!({"set": {"status": "alive"}}));
        bed.meet(PHONE, DESK);
        for device in [DESK, PHONE] {
            upgrade(&mut bed, device, id);
            assert_eq!(bed.read(device, id).unwrap().kind, Some(Kind::Person), "at device {device}");
        }
    }
}
