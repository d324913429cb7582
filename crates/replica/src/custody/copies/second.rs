//! Second copies, for a camp that has no room to put writes on three disks.
//!
//! A write that no neighbour could pledge is on its writer's disk alone. One neighbour then keeps a copy in part of the
//! room that it has reserved for its own writes. The copy is whole if any neighbour has room for the text, and otherwise
//! has only the signed summary, so that the family still finds the name. A new write gets a third copy in the same way,
//! but never in that reserved room.
//!
//! If the writer goes missing or loses its disk, the neighbour hands the copy to a vehicle. Otherwise the writer hands
//! the write over itself. Either way, the neighbour drops its copy only once that is custodied elsewhere.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) use floodline_custody::release::Reached;
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, MAX_WRITE_BYTES, UpdateId, Writer, deflate, inflate};
use serde::{Deserialize, Serialize};

use super::weighed::Weighed;
use crate::Millis;
use crate::context::Context;
use crate::custody::holdings::BodyRange;
use crate::custody::release::{Grounds, Release, permit};
use crate::inventory::SharedKey;
use crate::log::{Handed, Log};
use crate::storage::budget::{Budget, CopySize};
use crate::storage::rows::{Rows, decode, encode};
use crate::storage::trailing::Trailing;
use crate::version::HighWaterMarks;
use crate::waits::Waits;

const PREFIX: &[u8] = SharedKey::SECOND_COPIES;
/// A writer that has been away for less may only be restarting. A copy that is handed over needlessly is placed twice.
const MISSING_AFTER: Millis = Millis::hours(1);
/// So that the list of them is one message.
const MAX_COPIES: usize = 1 << 14;

/// A write on its way to a neighbour that may keep it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Unpledged {
    pub handed: Handed,
    /// The devices that have it whole, including its writer.
    pub holders: Vec<DeviceId>,
    /// A neighbour that took it under an earlier hub. It is asked first, so that a change of hubs makes no spare copy.
    pub earlier_holder: Option<DeviceId>,
}

/// What a copy adds. As a disk fills, the last of these is refused first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    SecondSummary,
    SecondText,
    Third,
}

impl Unpledged {
    pub fn rank(&self) -> Rank {
        match (self.holders.len(), &self.handed.write.body) {
            (2.., _) => Rank::Third,
            (_, Some(_)) => Rank::SecondText,
            (_, None) => Rank::SecondSummary,
        }
    }
}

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

pub(crate) struct SecondCopies {
    rows: BTreeMap<UpdateId, CopySize>,
    total: CopySize,
    /// The writers that the hub has called absent whenever it was asked since then.
    absent: Waits<Writer>,
    /// The smallest second copy of a text that there has been no room for, or else of a summary.
    refused: Option<CopySize>,
    pub weighed: Weighed,
}

/// What a vehicle or a shelter says of a holder's second copies.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress(BTreeMap<UpdateId, Reached>);

impl Progress {
    pub fn of(
        disk: &dyn Disk,
        log: &Log,
        is_divided: bool,
        writes: Vec<UpdateId>,
        reached: impl Fn(BodyRange) -> Reached,
    ) -> Self {
        let (logged, lacking): (BTreeSet<_>, _) = writes.into_iter().partition(|&id| log.heads().has(id));
        let mut progress: BTreeMap<_, _> = lacking.into_iter().map(|id| (id, Reached::NoLog)).collect();
        for (id, lane, position) in log.positions_of(disk, &logged) {
            // A write may have been placed more than once.
            let furthest = progress.entry(id).or_insert(Reached::NoLog);
            *furthest = reached(BodyRange { lane, span: position.into() }).max(*furthest);
        }
        for id in logged {
            progress.entry(id).or_insert(if is_divided { Reached::Dropped } else { Reached::BelowFloor });
        }
        Self(progress)
    }

    /// A writer's word that these writes of its own are custodied.
    pub fn custodied(writes: Vec<UpdateId>) -> Self {
        Self(writes.into_iter().map(|id| (id, Reached::Custody)).collect())
    }

    /// The writes that the peer can no longer follow. Their writers can.
    pub fn untraced(&self) -> Vec<UpdateId> {
        self.0
            .iter()
            .filter(|(_, reached)| matches!(reached, Reached::BelowFloor | Reached::Dropped))
            .map(|(&id, _)| id)
            .collect()
    }
}

fn key(id: UpdateId) -> Vec<u8> {
    SharedKey::SecondCopy(id).bytes()
}

impl SecondCopies {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut copies = Self {
            rows: BTreeMap::new(),
            total: CopySize::default(),
            absent: Waits::open(disk, "missing writers"),
            refused: None,
            weighed: Weighed::default(),
        };
        disk.scan(Table::Answers, PREFIX, &mut |found, row| {
            let row = found.starts_with(PREFIX).then(|| decode::<Row>(row)).flatten();
            if let Some(row) = row.filter(|row| found == key(row.summary.write.update.id)) {
                copies.remember(row.summary.write.update.id, row.size());
            }
            found.starts_with(PREFIX)
        });
        copies
    }

    /// The row with its write changed, if `change` says that it has changed it.
    pub fn rewritten(row: &[u8], change: impl FnOnce(&mut Handed) -> bool) -> Option<Vec<u8>> {
        let mut handed = Self::decode(row)?;
        change(&mut handed).then(|| encode(&Row::of(&handed)))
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

    fn remove(&mut self, disk: &mut dyn Disk, release: Release<UpdateId>) {
        self.forget(release.copy());
        disk.delete(Table::Answers, &key(release.copy()));
    }

    pub fn is_whole(&self, disk: &dyn Disk, id: UpdateId) -> bool {
        let row = self.rows.get(&id).and_then(|_| disk.load::<Row>(Table::Answers, &key(id)));
        row.is_some_and(|row| row.compressed_body.0.is_some() || row.summary.write.update.body.is_none())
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
        let is_kept = self.keep_if(disk, handed, |_, size| budget.has_room_for_second_copy(size));
        let size = (!is_kept).then(|| self.weighed.size(handed, || Row::of(handed).size()));
        let refused = self.refused.into_iter().chain(size);
        self.refused = refused.min_by_key(|size| (size.text == 0, size.summary + size.text));
        is_kept
    }

    /// Whether a copy that was refused would fit now. The device may still be full, so nothing else tells its hub.
    pub fn take_regained_room(&mut self, budget: Budget) -> bool {
        self.refused.take_if(|size| budget.has_room_for_second_copy(*size)).is_some()
    }

    /// The same, in the room that a copy of its rank may have.
    pub fn keep_ranked(&mut self, disk: &mut dyn Disk, budget: Budget, copy: &Unpledged) -> bool {
        match copy.rank() {
            Rank::Third => self.keep_if(disk, &copy.handed, |used, size| budget.has_room_for_third_copy(used, size)),
            _ => self.keep(disk, budget, &copy.handed),
        }
    }

    fn keep_if(&mut self, disk: &mut dyn Disk, handed: &Handed, has_room: impl Fn(CopySize, CopySize) -> bool) -> bool {
        let (id, row) = (handed.write.update.id, LazyCell::new(|| Row::of(handed)));
        let size = self.weighed.size(handed, || row.size());
        if self.rows.get(&id).is_some_and(|kept| kept.text > 0 || size.text == 0) {
            return true;
        }
        let fits = self.rows.len() < MAX_COPIES && has_room(self.total, size);
        if fits {
            disk.save(Table::Answers, &key(id), &*row);
            self.remember(id, size);
        }
        fits
    }

    /// The hub has said which of the writers it has no link to, or have lost their disks.
    pub fn note_absent(&mut self, cx: &mut Context, absent: &BTreeSet<Writer>) {
        let lasts = self.last_writes();
        self.absent.keep_only(cx, lasts.lasts().map(|last| last.writer).filter(|writer| absent.contains(writer)));
    }

    /// Drops the copies that are custodied. Returns those that the peer needs, and whose writers are missing.
    pub fn hand_over(&mut self, cx: &mut Context, progress: &Progress) -> Vec<Handed> {
        let (now, disk) = (cx.elapsed(), &mut *cx.disk);
        let mut due = Vec::new();
        for (&id, &reached) in &progress.0 {
            let Some(&size) = self.rows.get(&id) else { continue };
            let has_text = size.text > 0;
            let is_needed = match reached {
                // A write that is placed again can be followed again.
                Reached::NoLog | Reached::BelowFloor | Reached::Dropped => true,
                Reached::Log { has_text: peer_has_text, .. } => has_text && !peer_has_text,
                Reached::Custody => false,
            };
            if let Some(release) = permit(id, Grounds::Reported { reached, has_text }) {
                self.remove(disk, release);
            } else if is_needed && self.absent.waited(id.writer, now) >= MISSING_AFTER {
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
    use crate::meter::{self, Work};
    use crate::testbed::{Testbed, noise};

    const SUMMARY_IS_SAFE: Reached = Reached::Log { has_text: false, is_summary_custodied: true };
    const TEXT_IS_CARRIED: Reached = Reached::Log { has_text: true, is_summary_custodied: true };

    fn sighting(has_text: bool) -> Handed {
        let mut bed = Testbed::new(&[Handheld]);
        let id = bed.create(0, json!({"name": "Ana Ruiz", "text": noise(1, 2000)}));
        let mut handed = bed.devices[0].outbox.handed(&*bed.devices[0].cx.disk, id).unwrap();
        handed.write.body.take_if(|_| !has_text);
        handed
    }

    /// Whether a holder that restarts between passes hands the write over, and whether it keeps it afterwards.
    fn outcome(handed: &Handed, is_missing: bool, reached: Reached) -> (bool, bool) {
        let (id, mut cx) = (handed.write.update.id, Context::in_memory());
        let (budget, restart) = (Budget::of(&*cx.disk), |cx: &Context| SecondCopies::open(&*cx.disk));
        assert!(restart(&cx).keep(&mut *cx.disk, budget, handed));
        restart(&cx).note_absent(&mut cx, &BTreeSet::from_iter(is_missing.then_some(id.writer)));
        cx.now = Millis(1);
        assert!(restart(&cx).hand_over(&mut cx, &Progress([(id, Reached::NoLog)].into())).is_empty());
        cx.now = MISSING_AFTER;
        let due = restart(&cx).hand_over(&mut cx, &Progress([(id, reached)].into()));
        assert!(due.iter().all(|copy| copy == handed));
        (!due.is_empty(), !restart(&cx).is_empty())
    }

    #[test]
    fn a_copy_is_handed_over_only_for_a_missing_writer_and_dropped_once_custodied() {
        for handed in [true, false].map(sighting) {
            assert_eq!(outcome(&handed, false, Reached::NoLog), (false, true));
            assert_eq!(outcome(&handed, true, Reached::NoLog), (true, true));
            assert_eq!(outcome(&handed, true, Reached::Custody), (false, false));
            let logged = Reached::Log { has_text: true, is_summary_custodied: false };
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
    fn a_summary_stays_if_a_carrier_may_have_dropped_only_its_core() {
        let bare = sighting(false);
        assert_eq!(outcome(&bare, false, Reached::Dropped), (false, true));
        assert_eq!(outcome(&bare, true, Reached::Dropped), (true, true));
        let id = bare.write.update.id;
        assert_eq!(Progress([(id, Reached::Dropped)].into()).untraced(), [id]);
    }

    #[test]
    fn text_stays_though_its_writer_is_present_and_a_carrier_has_let_go_of_its_summary() {
        assert_eq!(outcome(&sighting(true), false, Reached::BelowFloor), (false, true));
    }

    #[test]
    fn a_writer_releases_the_second_copies_of_only_its_custodied_writes() {
        for (first, is_custodied) in [(Handheld, false), (floodline_fleet::Role::Shelter, true)] {
            let (writer, holder) = (1, 2);
            let mut bed = Testbed::new(&[first, Handheld, Handheld]);
            bed.gather();
            let id = bed.create(writer, json!({"name": "Ana Ruiz", "text": noise(1, 2000)}));
            bed.wait(Millis::minutes(2));
            let handed = bed.devices[writer].outbox.handed(&*bed.devices[writer].cx.disk, id).unwrap();
            let phone = &mut bed.devices[holder];
            let budget = phone.budget();
            assert!(phone.second_copies.keep(&mut *phone.cx.disk, budget, &handed));
            phone.send(phone.links.upstream.unwrap(), super::super::Copying::AreCustodied(phone.me.device, vec![id]));
            bed.wait(Millis::seconds(5));
            assert_eq!(bed.devices[holder].second_copies.is_empty(), is_custodied);
        }
    }

    #[test]
    fn a_log_reports_what_it_lacks_and_how_far_the_rest_has_got() {
        let mut bed = Testbed::new(&[Handheld]);
        let logged = bed.create(0, json!({"name": "Ana Ruiz"}));
        bed.wait(Millis::minutes(1));
        let (phone, later) = (&bed.devices[0], UpdateId { seq: logged.seq + 1, ..logged });
        let progress = Progress::of(&*phone.cx.disk, &phone.log, false, vec![logged, later], |_| TEXT_IS_CARRIED);
        assert_eq!(progress.0, [(logged, TEXT_IS_CARRIED), (later, Reached::NoLog)].into());
    }

    #[test]
    fn a_copy_that_keeps_coming_back_is_verified_and_compressed_once_unless_it_has_been_altered() {
        let mut bed = Testbed::new(&[Handheld]);
        let id = bed.create(0, json!({"name": "Ana Ruiz", "text": noise(1, 2000)}));
        let (phone, mut disk) = (&bed.devices[0], MemoryDisk::new(1000));
        let (mut handed, mut copies) = (phone.outbox.handed(&*phone.cx.disk, id).unwrap(), SecondCopies::open(&disk));
        let mut refuse = || {
            let ((), work) = meter::counting(|| {
                let budget = Budget::of(&disk);
                copies.weighed.verify(&handed, &phone.membership).unwrap();
                assert!(!copies.keep(&mut disk, budget, &handed));
            });
            [work[Work::Signature], work[Work::CompressedByte]]
        };
        assert!(matches!([refuse(), refuse()], [[1..=2, 2000..3000], [0, 0]]));
        handed.write.update.at.0 += 1;
        assert!(copies.weighed.verify(&handed, &phone.membership).is_err());
    }

    #[test]
    fn a_copy_is_refused_without_room_and_another_parts_row_is_not_taken_for_one() {
        let mut disk = MemoryDisk::new(1000);
        disk.put(Table::Bundles, &[], &[0; 700]);
        let budget = Budget::of(&disk);
        assert!(!SecondCopies::open(&disk).keep(&mut disk, budget, &sighting(false)));
        disk.save(Table::Answers, &key(UpdateId::default()), &vec![7_u16]);
        assert!(SecondCopies::open(&disk).is_empty());
    }
}
