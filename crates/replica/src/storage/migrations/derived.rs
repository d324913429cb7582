//! Derived rows say which code made them, and are made again when this release would make them differently.
//!
//! The code is known by what it derives from a fixed sample, so no version number has to be raised by hand. A change that
//! the sample does not show needs a new line in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_names::NameIndex;
use floodline_record::{About, Draft, Kind, Record, RecordId, Target, Timestamp, UpdateId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{PARTS_OF_A_DISK, load_progress, remerge, save_progress};
use crate::index::{Index, Mentions};
use crate::log::Log;
use crate::storage::rows::{Rows, encode, fingerprint};

/// Each row that is deleted takes memory until the next commit.
const ROWS_A_PART: usize = 8192;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Derivation {
    /// Of how updates are merged into a record.
    pub records: [u8; 4],
    /// Of how names, links and marks are indexed.
    pub names: [u8; 4],
}

pub(super) static CURRENT: LazyLock<Derivation> = LazyLock::new(|| {
    let id = |seq| UpdateId { seq, ..UpdateId::default() };
    let (same, long) = (format!("same/{}", id(99)), "Last seen at the mill. ".repeat(20));
    let writes = [
        (json!({ "name": "Ana Ruiz", "age": 34, "status": "missing", "text": long, "pfif/key": "1" }), None, 0),
        (json!({ "name": "Ana María Ruiz", "alias/1": "Anita", same: true, "withheld": true }), None, 2),
        (json!({ "guest/1": { "name": "Bo Chen", "bed": 4 }, "of/1/withheld": true }), None, -2),
        (json!({ "guest/1": { "name": "Bo Cheng", "notes": long }, "withheld/as": ["Ana"] }), Some("blankets"), 0),
        (json!({ "of/1/left-as": { "names": ["Bo Chen"] }, "withheld": false }), Some("guest/1"), 5),
        (json!({ "blankets": 7, "status": "alive", "place": "School" }), Some("text"), 0),
    ];
    let (mut record, mut merged, mut mentioned) = (Record::default(), Vec::new(), Vec::new());
    for ((set, unset, amount), seq) in writes.into_iter().zip(1..) {
        let draft = Draft {
            set: serde_json::from_value(set).expect("the sample's fields are an object"),
            unset: unset.into_iter().map(String::from).collect(),
            add: (amount != 0).then(|| ("blankets".into(), amount)).into_iter().collect(),
            ..Draft::default()
        };
        let target = match seq {
            1 => Target::Create { kind: Kind::Roster, about: Some(About { record: id(98), seen: true }) },
            _ => Target::Edit(id(1)),
        };
        let (update, _) =
            draft.into_update(id(seq), Timestamp(seq.into()), target, &record).expect("the sample is valid");
        record.apply(&update);
        merged.push(encode(&record));
        let mentions = [Mentions::in_update(&update), Mentions::in_record(id(1), &record)];
        mentioned.extend(mentions.map(|it| (it.links, it.marked, it.names)));
    }
    let postings = NameIndex::stored_form(&[
        "Dr. José-María O'Neil van der Berg Jr.",
        "Nguyễn Thị Đào (Łucja Weiß)",
        "Мария Иванова",
        "Γιώργος Παππάς",
        "عبد الرحمن بن محمد",
        "שרה כהן",
        "राम कुमार",
        "রহিমা খাতুন",
        "முருகன்",
        "สมชาย",
        "አበበ ቢቂላ",
        "王伟",
        "김민준",
        "たなか ハナコ",
        "นางบัว ค\u{e4d}\u{e32}ดี",
        "ဒေါ်ခင်မြ",
        "مُصْطَفَى علی",
    ]);
    let short = |[a, b, c, d, ..]: [u8; 8]| [a, b, c, d];
    Derivation { records: short(fingerprint(&merged)), names: short(fingerprint(&(mentioned, postings))) }
});

/// Has the derived rows made again after the last step, as if other code had made them.
pub(super) fn mark_stale(disk: &mut dyn Disk) {
    let other = Derivation { records: CURRENT.records.map(|byte| !byte), ..*CURRENT };
    let (steps_run, _) = load_progress(disk);
    save_progress(disk, steps_run, Some(other));
}

/// Does a part of the work for rows that were `made_by` other code, and returns whether any is left. Releases up to
/// 0.2.0 do not say which code that was.
pub(super) fn derive_again(disk: &mut dyn Disk, me: &Claims, made_by: Option<Derivation>) -> bool {
    if me.role == Role::Shelter {
        // Its log has every update, and the replica folds whatever the index lacks.
        return drop_some_of_the_index(disk);
    }
    if merge_some_records_again(disk) {
        return true;
    }
    // The steps have done this for the earlier formats.
    if made_by.is_some_and(|it| it.records != CURRENT.records) {
        remerge::await_new_copies(disk, me, |_, _| true);
    }
    NameIndex::rebuild(disk);
    // A vehicle never vouches for marks.
    if !me.role.is_vehicle() {
        let log = Log::open(disk);
        Index::open(disk, &log, me.role, me.device).relink(disk, &log);
    }
    false
}

fn drop_some_of_the_index(disk: &mut dyn Disk) -> bool {
    Index::forget_progress(disk);
    let (mut rows, mut bytes, most) = (Vec::new(), 0, disk.capacity() / PARTS_OF_A_DISK);
    for table in [Table::Names, Table::Records] {
        disk.scan(table, &[], &mut |key, value| {
            rows.push((table, key.to_vec()));
            bytes += (key.len() + value.len()) as u64;
            bytes < most && rows.len() < ROWS_A_PART
        });
    }
    rows.iter().for_each(|(table, key)| disk.delete(*table, key));
    !rows.is_empty()
}

/// A small device's log may have only a record's latest updates. Such a row is left as it is.
fn merge_some_records_again(disk: &mut dyn Disk) -> bool {
    let mut merged = BTreeMap::new();
    disk.each(Table::Records, &[], |key, (_, stored): (u32, Record)| {
        merged.extend(RecordId::from_key(key).map(|id| (id, (stored.version, Record::default()))));
    });
    let (log, ids) = (Log::open(disk), Vec::from_iter(merged.keys().copied()));
    let mut written = 0;
    for some in ids.chunks(ROWS_A_PART) {
        let updates = log.since_to(disk, log.floor(), &BTreeSet::from_iter(some.iter().copied()), |_| true);
        for update in updates.unwrap_or_default() {
            // The later ones have yet to be folded into the row.
            if let Some((_, record)) = merged.get_mut(&update.record()).filter(|(folded, it)| it.version != *folded) {
                record.apply(&update);
            }
        }
        for (id, (folded, record)) in some.iter().filter_map(|id| merged.remove_entry(id)) {
            let stored = disk.load::<(u32, Record)>(Table::Records, &id.to_key());
            if let Some((rank, _)) = stored.filter(|(_, stored)| record.version == folded && record != *stored) {
                let row = encode(&(rank, record));
                disk.put(Table::Records, &id.to_key(), &row);
                written += row.len() as u64;
                if written >= disk.capacity() / PARTS_OF_A_DISK {
                    return true;
                }
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request};
    use floodline_disk::MemoryDisk;

    use super::super::{STEPS, advance};
    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    /// Leaves a device as other code might have, which merged no ages and indexed no marks.
    fn derived_by_other_code(role: Role) -> (Testbed, Vec<RecordId>) {
        let mut bed = Testbed::new(&[role]);
        bed.devices[0].cx.disk = Box::new(MemoryDisk::new(1 << 20));
        bed.restart(0, false);
        bed.wait(Millis::minutes(1));
        let fields = |n| json!({ "name": format!("Ana Ruiz {n}"), "age": 34, "place": "The school by the old mill", "withheld": true });
        let records = (0..400).map(|n| bed.create(0, fields(n))).collect();
        bed.wait(Millis::seconds(5));
        let crate::Replica { log, cx, .. } = &mut bed.devices[0];
        log.fold_all(cx);
        for key in cx.disk.keys(Table::Records, &[]) {
            let (rank, mut record): (u32, Record) = cx.disk.load(Table::Records, &key).unwrap();
            record.fields.remove("age");
            cx.disk.save(Table::Records, &key, &(rank, record));
        }
        cx.disk.clear(Table::Names, b"m");
        save_progress(&mut *cx.disk, STEPS.len(), Some(Derivation { records: [0; 4], names: [0; 4] }));
        (bed, records)
    }

    #[test]
    fn what_other_code_derived_is_made_again_though_the_start_is_killed_after_any_part() {
        for role in [Role::Shelter, Role::Handheld] {
            for parts in 0.. {
                let (mut bed, records) = derived_by_other_code(role);
                let crate::Replica { cx, enrolment, .. } = &mut bed.devices[0];
                let is_unfinished = (0..parts).all(|_| advance(&mut *cx.disk, enrolment, STEPS));
                bed.restart(0, false);
                bed.wait(Millis::minutes(1));
                let crate::Replica { cx, log, .. } = &bed.devices[0];
                assert!(records.iter().all(|&id| log.index().get(&*cx.disk, id).unwrap().fields.contains_key("age")));
                let Reply::Marks(marks) = bed.ask(0, Request::Marks { known: None }) else { panic!("no marks") };
                assert_eq!(marks.entries.unwrap().len(), records.len());
                if !is_unfinished {
                    assert!(parts > 3 || role != Role::Shelter, "the whole index went in one commit");
                    break;
                }
            }
        }
    }
}
