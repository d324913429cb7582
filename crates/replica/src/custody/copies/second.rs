//! Second copies, for a camp that has no room to put writes on three disks.
//!
//! A write that no neighbour could pledge is on its writer's disk alone. One neighbour then keeps a copy in part of the
//! room that it has reserved for its own writes. The copy is whole if any neighbour has room for the text, and otherwise
//! has only the signed summary, so that the family still finds the name.
//!
//! If the writer goes missing or loses its disk, the neighbour hands the copy to a vehicle. Otherwise the writer hands
//! the write over itself. Either way, the neighbour drops its copy only once that is custodied elsewhere.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_record::{MAX_WRITE_BYTES, UpdateId, Writer, deflate, inflate};
use serde::{Deserialize, Serialize};

use crate::Millis;
use crate::custody::holdings::BodyRange;
use crate::inventory::SharedKey;
use crate::log::{Handed, Log};
use crate::storage::budget::{Budget, CopySize};
use crate::storage::rows::{Rows, decode, encode};
use crate::storage::trailing::Trailing;
use crate::version::HighWaterMarks;

const PREFIX: &[u8] = SharedKey::SECOND_COPIES;
/// A writer that has been away for less may only be restarting. A copy that is handed over needlessly is placed twice.
const MISSING_AFTER: Millis = Millis::hours(1);
/// So that the list of them is one message.
const MAX_COPIES: usize = 1 << 14;

#[derive(Serialize, Deserialize)]
struct Row {
    summary: Handed,
    compressed_body: Trailing<Vec<u8>>,
}

impl Row {
    fn of(handed: &Handed) -> Self {
        let mut summary = handed.clone();
        let compressed_body = Trailing(summary.write.body.take().map(|body| deflate(&encode(&body))));
        Self { summary, compressed_body }
    }

    fn size(&self) -> CopySize {
        let text = self.compressed_body.0.as_ref().map_or(0, Vec::len) as u64;
        CopySize { summary: encode(&self.summary).len() as u64, text }
    }

    fn into_handed(mut self) -> Handed {
        let open = |bytes: Vec<u8>| decode(&inflate(&bytes, 4 * MAX_WRITE_BYTES).ok()?);
        self.summary.write.body = self.compressed_body.0.and_then(open);
        self.summary
    }
}

/// What the hub last said of a writer.
#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Present,
    /// The hub has called it absent whenever it was asked since then.
    AbsentSince(Millis),
}

#[derive(Default)]
pub(crate) struct SecondCopies {
    rows: BTreeMap<UpdateId, CopySize>,
    total: CopySize,
    writers: BTreeMap<Writer, Presence>,
}

/// How far a write has got without the second copy, as a vehicle or a shelter knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reached {
    NoLog,
    /// Its log has the summary. A firm holder is a vehicle or a shelter that has the text too.
    Log {
        has_firm_holder: bool,
        is_summary_custodied: bool,
    },
    /// Its log has let go of the summary, which is therefore safe. It can no longer tell who holds the text.
    BelowFloor,
    Custody,
}

/// What a vehicle or a shelter says of a holder's second copies.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress(BTreeMap<UpdateId, Reached>);

impl Progress {
    pub fn of(disk: &dyn Disk, log: &Log, writes: Vec<UpdateId>, reached: impl Fn(BodyRange) -> Reached) -> Self {
        let (logged, lacking): (BTreeSet<_>, _) = writes.into_iter().partition(|&id| log.heads().has(id));
        let mut progress: BTreeMap<_, _> = lacking.into_iter().map(|id| (id, Reached::NoLog)).collect();
        for device in BTreeSet::from_iter(logged.iter().map(|id| id.writer.device)) {
            let mut earlier = HighWaterMarks::default();
            for last in log.heads().of(device).lasts() {
                let first = logged.range(UpdateId { seq: 0, ..last }..=last).next();
                earlier.add(first.map_or(last, |&first| UpdateId { seq: first.seq.saturating_sub(1), ..first }));
            }
            for (id, lane, position) in log.positions_of_writes(disk, device, &earlier, |it| logged.contains(&it.id)) {
                // A write may have been placed more than once.
                let furthest = progress.entry(id).or_insert(Reached::NoLog);
                *furthest = reached(BodyRange { lane, span: position.into() }).max(*furthest);
            }
        }
        for id in logged {
            progress.entry(id).or_insert(Reached::BelowFloor);
        }
        Self(progress)
    }
}

fn key(id: UpdateId) -> Vec<u8> {
    SharedKey::SecondCopy(id).bytes()
}

impl SecondCopies {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut copies = Self::default();
        disk.scan(Table::Answers, PREFIX, &mut |found, row| {
            let row = found.starts_with(PREFIX).then(|| decode::<Row>(row)).flatten();
            if let Some(row) = row.filter(|row| found == key(row.summary.write.update.id)) {
                copies.remember(row.summary.write.update.id, row.size());
            }
            found.starts_with(PREFIX)
        });
        copies
    }

    pub fn decode(row: &[u8]) -> Option<Handed> {
        decode(row).map(Row::into_handed)
    }

    fn remember(&mut self, id: UpdateId, size: CopySize) {
        self.forget(id);
        self.rows.insert(id, size);
        self.total.summary += size.summary;
        self.total.text += size.text;
    }

    fn forget(&mut self, id: UpdateId) {
        let size = self.rows.remove(&id).unwrap_or_default();
        self.total.summary -= size.summary;
        self.total.text -= size.text;
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn ids(&self) -> Vec<UpdateId> {
        self.rows.keys().copied().collect()
    }

    /// Each writer's last write that is copied here. A writer that has lost any of them has lost that one.
    pub fn last_writes(&self) -> HighWaterMarks {
        let mut lasts = HighWaterMarks::default();
        self.rows.keys().for_each(|&id| lasts.add(id));
        lasts
    }

    /// Keeps a verified write, with its text if it comes with that. Returns whether there was room.
    pub fn keep(&mut self, disk: &mut dyn Disk, budget: Budget, handed: &Handed) -> bool {
        let (id, row) = (handed.write.update.id, Row::of(handed));
        let size = row.size();
        if self.rows.get(&id).is_some_and(|kept| kept.text > 0 || size.text == 0) {
            return true;
        }
        let fits = self.rows.len() < MAX_COPIES && budget.has_room_for_second_copy(self.total, size);
        if fits {
            disk.save(Table::Answers, &key(id), &row);
            self.remember(id, size);
        }
        fits
    }

    /// The hub has said which of the writers it has no link to, or have lost their disks.
    pub fn note_absent(&mut self, absent: &BTreeSet<Writer>, now: Millis) {
        let presence = |writer| match self.writers.get(&writer) {
            _ if !absent.contains(&writer) => Presence::Present,
            Some(&since @ Presence::AbsentSince(_)) => since,
            _ => Presence::AbsentSince(now),
        };
        self.writers = self.last_writes().lasts().map(|last| (last.writer, presence(last.writer))).collect();
    }

    /// Drops the copies that are custodied. Returns those that the peer needs, and whose writers are missing.
    pub fn hand_over(&mut self, disk: &mut dyn Disk, progress: &Progress, now: Millis) -> Vec<Handed> {
        let mut due = Vec::new();
        for (&id, &reached) in &progress.0 {
            let Some(&size) = self.rows.get(&id) else { continue };
            let (has_text, writer) = (size.text > 0, self.writers.get(&id.writer).copied());
            let (is_safe, is_needed) = match reached {
                Reached::NoLog => (false, true),
                Reached::Log { is_summary_custodied, .. } if !has_text => (is_summary_custodied, false),
                Reached::Log { has_firm_holder, .. } => (false, !has_firm_holder),
                // A writer that is here answers for its text. A missing one's is placed again, and can then be followed.
                Reached::BelowFloor => (!has_text || writer == Some(Presence::Present), true),
                Reached::Custody => (true, false),
            };
            if is_safe {
                self.forget(id);
                disk.delete(Table::Answers, &key(id));
            } else if is_needed && matches!(writer, Some(Presence::AbsentSince(at)) if now - at >= MISSING_AFTER) {
                due.push(id);
            }
        }
        // A device's numbers go on rising when it starts again as a new writer.
        due.sort_by_key(|id| (id.writer.device, id.seq));
        due.into_iter().filter_map(|id| disk.load(Table::Answers, &key(id))).map(Row::into_handed).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::Role::Handheld;
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, noise};

    const SUMMARY_IS_SAFE: Reached = Reached::Log { has_firm_holder: false, is_summary_custodied: true };
    const TEXT_IS_CARRIED: Reached = Reached::Log { has_firm_holder: true, is_summary_custodied: true };

    fn sighting(has_text: bool) -> Handed {
        let mut bed = Testbed::new(&[Handheld]);
        let id = bed.create(0, json!({"name": "Ana Ruiz", "text": noise(1, 2000)}));
        let mut handed = bed.devices[0].outbox.handed(&*bed.devices[0].cx.disk, id).unwrap();
        handed.write.body.take_if(|_| !has_text);
        handed
    }

    /// Whether a holder that has restarted hands the write over, and whether it keeps it afterwards.
    fn outcome(handed: &Handed, is_missing: bool, reached: Reached) -> (bool, bool) {
        let (id, mut disk) = (handed.write.update.id, MemoryDisk::new(1 << 20));
        let budget = Budget::of(&disk);
        assert!(SecondCopies::default().keep(&mut disk, budget, handed));
        let mut copies = SecondCopies::open(&disk);
        copies.note_absent(&BTreeSet::from_iter(is_missing.then_some(id.writer)), Millis(0));
        assert!(copies.hand_over(&mut disk, &Progress([(id, Reached::NoLog)].into()), Millis(1)).is_empty());
        let due = copies.hand_over(&mut disk, &Progress([(id, reached)].into()), MISSING_AFTER);
        assert!(due.iter().all(|copy| copy == handed));
        (!due.is_empty(), !SecondCopies::open(&disk).is_empty())
    }

    #[test]
    fn a_copy_is_handed_over_only_for_a_missing_writer_and_dropped_once_custodied() {
        for handed in [true, false].map(sighting) {
            assert_eq!(outcome(&handed, false, Reached::NoLog), (false, true));
            assert_eq!(outcome(&handed, true, Reached::NoLog), (true, true));
            assert_eq!(outcome(&handed, true, Reached::Custody), (false, false));
            let logged = Reached::Log { has_firm_holder: true, is_summary_custodied: false };
            assert_eq!(outcome(&handed, true, logged), (false, true));
        }
    }

    #[test]
    fn text_stays_though_its_summary_is_safe() {
        let (whole, bare) = (sighting(true), sighting(false));
        for reached in [SUMMARY_IS_SAFE, Reached::BelowFloor] {
            assert_eq!(outcome(&bare, true, reached), (false, false));
            assert_eq!(outcome(&whole, true, reached), (true, true));
        }
        assert_eq!(outcome(&whole, true, TEXT_IS_CARRIED), (false, true));
    }

    #[test]
    fn a_log_reports_what_it_lacks_and_how_far_the_rest_has_got() {
        let mut bed = Testbed::new(&[Handheld]);
        let logged = bed.create(0, json!({"name": "Ana Ruiz"}));
        bed.wait(Millis::minutes(1));
        let (phone, later) = (&bed.devices[0], UpdateId { seq: logged.seq + 1, ..logged });
        let progress = Progress::of(&*phone.cx.disk, &phone.log, vec![logged, later], |_| TEXT_IS_CARRIED);
        assert_eq!(progress.0, [(logged, TEXT_IS_CARRIED), (later, Reached::NoLog)].into());
    }

    #[test]
    fn a_copy_is_refused_without_room_and_another_parts_row_is_not_taken_for_one() {
        let mut disk = MemoryDisk::new(1000);
        let budget = Budget::of(&disk);
        assert!(!SecondCopies::default().keep(&mut disk, budget, &sighting(false)));
        disk.save(Table::Answers, &key(UpdateId::default()), &vec![7_u16]);
        assert!(SecondCopies::open(&disk).is_empty());
    }
}
