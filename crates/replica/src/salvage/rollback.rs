//! Not showing older versions from a view that a repair has had to build again.
//!
//! The new view has only what the damage spared, so any record in it may be older than the device has shown it. A
//! client's token says so too, but a new session has none. The repair therefore notes what the device may have shown,
//! and records read as "catching up" until the view has that again. If the damage took some of the rows that would tell,
//! the device waits for what the others name, and for any neighbour's log besides.
//! What a shelter or a vehicle lacks may be gone for good, so the wait for that is bounded.

use std::collections::BTreeSet;

use floodline_api::{Found, Refusal};
use floodline_disk::{Damage, Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_record::{DeviceId, Draft, Record, RecordId, Timestamp, UpdateId, original_in};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Preview;
use crate::board::{Content, Notice};
use crate::client::{NO_REQUEST, Seen, Sights};
use crate::index::MAX_ABOUT_DEPTH;
use crate::link::LOCAL;
use crate::link::message::{Query, ToHub};
use crate::log::{Entry, Handed, Sealed, is_in_the_future};
use crate::member::{Outbox, Pocket, Settled};
use crate::rows::{Rows, decode};
use crate::vector::{Heads, Vector};
use crate::{LinkId, Millis, Replica};

/// In `Table::Retries`, which outlives the next repair too.
const KEY: &[u8] = b"view rolled back";
/// Beside it, on a shelter.
const WATERMARK: &[u8] = b"view rebuilt";
/// Beside it too.
const EVIDENCE: &[u8] = b"view evidence";
/// In `Table::Retries`, from a write that the device makes with no neighbour until it has one or fills a drive.
const ALONE: &[u8] = b"alone since";
/// The first shelter or vehicle that it meets may be behind. A vehicle passes each camp at least this often.
const NEWS_DUE: Millis = Millis::hours(12);

/// A device has one from such a repair until it has caught up with a neighbour, or a person tells it to carry on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rollback {
    /// What the view must have again, besides the writes in the outbox. Nothing if that is not known.
    past: Option<Seen>,
    has_met_neighbour: bool,
    /// When it stops waiting, once a shelter or a vehicle has given it all that it has.
    deadline: Option<Millis>,
}

/// The writes after this one, or all of them, have never left the device.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct AloneSince(Option<UpdateId>);

/// What else the repair found out. It is apart from `Rollback`, whose row an earlier release may have written.
#[derive(Default, Serialize, Deserialize)]
struct Evidence {
    /// If `Rollback::past` is not known, the part of it that intact rows name.
    at_least: Seen,
    alone_since: Option<AloneSince>,
}

impl Evidence {
    fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::Retries, EVIDENCE).unwrap_or_default()
    }

    /// Takes out of `past` the device's writes that were on its disk alone, since nobody can bring those back.
    fn leave_out_unshared(&self, past: &mut Heads, me: DeviceId) {
        let Some(AloneSince(last_shared)) = self.alone_since else { return };
        let before = past.len();
        past.retain(|writer, seq| writer.device != me || last_shared.is_some_and(|last| seq <= last.seq));
        if let Some(last) = last_shared.filter(|_| past.len() < before) {
            past.add(last);
        }
    }
}

/// Tells the records that were made after a shelter's repair from those that it may have shown. Neither part is enough
/// alone, since the damage may have taken the only note of what was shown, and a writer's clock may be fast.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watermark {
    /// The updates that were left in its log, and those that it is known to have shown.
    known: Heads,
    at: Timestamp,
}

impl Watermark {
    pub fn open(disk: &dyn Disk) -> Option<Self> {
        disk.load(Table::Retries, WATERMARK)
    }
}

impl Rollback {
    pub fn open(disk: &dyn Disk) -> Option<Self> {
        disk.load(Table::Retries, KEY)
    }

    /// The disk must still have all its intact rows.
    pub(super) fn note(disk: &mut dyn Disk, me: &Claims, damage: &Damage, damaged: &BTreeSet<Table>) {
        let alone_since = disk.load(Table::Retries, ALONE);
        let (mut shown, mut is_all) = match has_trace_of_others(disk, me.device) {
            true => match past_shown(disk, me, damage, damaged) {
                Some(past) => (past, true),
                None => (part_of_past_shown(disk, me, alone_since), false),
            },
            // It has shown only its own writes, and its outbox has all of those that are left.
            false => (Seen::default(), true),
        };
        if let Some(earlier) = Self::open(disk) {
            is_all &= earlier.past.is_some();
            shown.merge(&earlier.past.unwrap_or_else(|| Evidence::open(disk).at_least));
        }
        let (past, at_least) = if is_all { (Some(shown), Seen::default()) } else { (None, shown) };
        disk.save(Table::Retries, EVIDENCE, &Evidence { at_least, alone_since });
        disk.save(Table::Retries, KEY, &Self { past, has_met_neighbour: false, deadline: None });
        disk.delete(Table::Retries, WATERMARK);
    }
}

fn any_row<T: DeserializeOwned>(disk: &dyn Disk, table: Table, test: impl Fn(T) -> bool) -> bool {
    let mut is_found = false;
    disk.scan(table, &[], &mut |_, row| {
        is_found = decode(row).is_some_and(&test);
        !is_found
    });
    is_found
}

/// Whether any intact row shows that the device has ever had news of another.
fn has_trace_of_others(disk: &dyn Disk, me: DeviceId) -> bool {
    let is_anothers = |id: UpdateId| id.writer.device != me;
    let has_anothers = |seen: &Seen| {
        seen.updates.lasts().any(is_anothers) || seen.base.iter().any(|(stream, _)| stream.0.device != me)
    };
    let pocket = Pocket::open(disk, me);
    let has_anothers_edit = |copy: Record| copy.last_edits().is_none_or(|edits| edits.iter().copied().any(is_anothers));
    has_anothers(&Seen::everything_in(&pocket.cut.vector))
        || has_anothers(&Sights::open(disk, None).seen)
        || Settled::lasts(disk).lasts().next().is_some()
        || any_row(disk, Table::Notices, |notice: Notice| notice.pin.1 != me)
        || any_row(disk, Table::Slices, |slice: Sealed| slice.span.stream.0.device != me)
        || any_row(disk, Table::Loose, |it: Entry| it.place.stream.0.device != me || is_anothers(it.write.update.id))
        || any_row(disk, Table::Outbox, |Handed { needs, seen, .. }| {
            has_anothers(&seen) || has_anothers(&Seen::everything_in(&needs))
        })
        || pocket
            .with_loans()
            .filter_map(|id| Some((id, pocket.get(disk, id)?)))
            .any(|(id, copy)| (is_anothers(id) && copy.has_create()) || has_anothers_edit(copy))
}

/// At least all that the device has shown, if the intact rows can tell.
fn past_shown(disk: &dyn Disk, me: &Claims, damage: &Damage, damaged: &BTreeSet<Table>) -> Option<Seen> {
    let (cut, is_spared) = (Pocket::open(disk, me.device).cut, |table| !damaged.contains(&table));
    let mut past = Seen::default();
    if is_spared(Table::State) {
        past = noted_as_shown(disk, &cut.heads);
    } else if me.role == Role::Shelter {
        (is_spared(Table::Slices) && is_spared(Table::Loose)).then_some(())?;
        past.base = ends_of_log(disk);
    } else {
        // Each page of the journal has the whole frontier.
        let has_frontier =
            disk.bytes(Table::PocketJournal) > 0 || (Pocket::has_cut(disk) && !damage.may_leave_old_rows);
        (is_spared(Table::PocketJournal) && has_frontier).then_some(())?;
        past.base = cut.frontier;
    }
    if !is_spared(Table::Outbox) && !is_spared(Table::State) {
        // Nothing may name its last writes.
        return None;
    }
    past.updates.merge(&absent_own_writes(disk));
    Some(past)
}

/// What the intact rows name, if they cannot tell all that the device has shown.
fn part_of_past_shown(disk: &dyn Disk, me: &Claims, alone_since: Option<AloneSince>) -> Seen {
    let mut past = noted_as_shown(disk, &Pocket::open(disk, me.device).cut.heads);
    past.updates.merge(&absent_own_writes(disk));
    if me.role == Role::Shelter {
        // It may have shown all that is left of its log, and all that it had given receipts for.
        let mut logged = ends_of_log(disk);
        disk.each(Table::Notices, &[], |_, notice: Notice| {
            if notice.pin.1 == me.device
                && let Some(Content::Holdings(holdings)) = notice.read()
            {
                logged.merge(&holdings.ends());
            }
        });
        // No other device has the places that it gave while it was alone.
        logged.retain(|stream, _| stream.0.device != me.device || alone_since.is_none());
        past.base.merge(&logged);
    }
    past
}

/// `included` has the device's own writes that its pocket includes.
fn noted_as_shown(disk: &dyn Disk, included: &Heads) -> Seen {
    let (mut past, outbox) = (Sights::open(disk, None).seen, Outbox::open(disk, included));
    outbox.pasts().for_each(|more| past.merge(more));
    past.updates.merge(&included.beyond(&outbox.pen.written));
    past
}

fn ends_of_log(disk: &dyn Disk) -> Vector {
    let mut ends = Vector::default();
    disk.each(Table::Slices, &[], |_, Sealed { span, .. }| ends.raise(span.stream, span.last));
    disk.each(Table::Loose, &[], |_, Entry { place, .. }| ends.raise(place.stream, place.n));
    ends
}

/// The device's writes that have left the outbox, or have been lost from it.
fn absent_own_writes(disk: &dyn Disk) -> Heads {
    let mut writes = Settled::lasts(disk);
    Outbox::named_and_absent(disk).into_iter().for_each(|id| writes.add(id));
    writes
}

impl Replica {
    /// Call it before each write. A repair must be able to tell which lost writes another device may have.
    pub(crate) fn note_if_alone(&mut self) {
        if self.links.values().all(|link| link.peer.is_none()) && self.cx.disk.get(Table::Retries, ALONE).is_none() {
            self.cx.disk.save(Table::Retries, ALONE, &AloneSince(self.outbox.pen.last));
        }
    }

    /// From now on, any of the device's writes may be on another disk.
    pub(crate) fn note_not_alone(&mut self) {
        if self.cx.disk.get(Table::Retries, ALONE).is_some() {
            self.cx.disk.delete(Table::Retries, ALONE);
        }
    }

    /// Whether the view may lack an update that the device showed before a repair.
    pub(crate) fn is_rolled_back(&self) -> bool {
        self.rollback.as_ref().is_some_and(|Rollback { past, deadline, .. }| {
            deadline.is_none_or(|deadline| self.cx.now < deadline)
                && !past.as_ref().is_some_and(|past| self.view_has(past))
        })
    }

    /// What the view must have again, if it lacks some of that and the repair could tell what it is.
    pub(super) fn past_to_restore(&self) -> Option<&Seen> {
        self.rollback.as_ref()?.past.as_ref().filter(|_| self.is_rolled_back())
    }

    /// Whether `Request::CarryOn` would end a wait that a repair or a restore began. Even a read-only replica can do that.
    pub fn waits_after_repair(&self) -> bool {
        self.rollback.is_some() || self.is_catching_up()
    }

    /// A hub that is a handheld may never have all that the device had shown.
    pub(crate) fn awaits_a_vehicle_after_repair(&self) -> bool {
        self.has_pocket()
            && self.rollback.as_ref().is_some_and(|it| it.deadline.is_none())
            && self.withholds_after_repair()
    }

    /// Whether some records are not shown because of a repair.
    pub(crate) fn withholds_after_repair(&self) -> bool {
        self.is_rolled_back() || self.awaits_own_write()
    }

    /// Whether the view lacks one of its own intact writes, and no shelter or vehicle has yet been asked for what that
    /// depends on.
    fn awaits_own_write(&self) -> bool {
        self.rollback.as_ref().is_some_and(|it| it.deadline.is_none())
            && self.outbox.salvaged_unshown().any(|write| self.stand_in_for(write).is_none())
    }

    /// The log has taken back all that it can without help.
    pub(super) fn note_log_rebuilt(&mut self) {
        let is_due = self.watermark.is_none() && !self.has_pocket();
        let Some(rollback) = self.rollback.as_ref().filter(|_| is_due) else { return };
        let mut known = self.log.heads().clone();
        rollback.past.iter().for_each(|past| known.merge(&past.updates));
        let watermark = Watermark { known, at: self.cx.wall };
        self.cx.disk.save(Table::Retries, WATERMARK, &watermark);
        self.watermark = Some(watermark);
    }

    /// Whether this record was made after the repair, and so cannot have been shown before it.
    fn is_newer_than_repair(&self, id: RecordId) -> bool {
        let is_beyond = |Watermark { known, at }: &Watermark| {
            let is_later = |made: Timestamp| made > *at && !is_in_the_future(made, self.cx.wall);
            id.writer.device != self.me.device
                && !known.has(id)
                && self.own_copy(id).and_then(|copy| copy.origin).is_some_and(|origin| is_later(origin.at))
        };
        // A repair starts a new pen.
        self.outbox.pen.written.has(id) || self.watermark.as_ref().is_some_and(is_beyond)
    }

    /// A pocket cannot name other devices' updates, but one that is as new as the log has all of the log's.
    fn view_has(&self, past: &Seen) -> bool {
        let view = self.view_vector();
        past.is_within(self.view_heads(), |base| view.covers(base))
            || (self.has_all(past) && view.covers(self.log.vector()))
    }

    /// Whether a copy of this record, or of one that it is about, may be older than the device showed it before a repair.
    pub(crate) fn may_be_rolled_back(&self, id: RecordId) -> bool {
        let Some(rollback) = self.rollback.as_ref().filter(|_| !self.is_newer_than_repair(id)) else { return false };
        let lacks_own_write = |id| self.outbox.salvaged_to(id).any(|write| self.stand_in_for(write).is_none());
        let records = || std::iter::successors(Some(id), |&id| self.own_copy(id)?.subject()).take(MAX_ABOUT_DEPTH + 1);
        let is_spared = |(preview, past): (&Preview, _)| records().all(|id| preview.spares(id, past));
        (self.is_rolled_back() && !self.preview.as_ref().zip(rollback.past.as_ref()).is_some_and(is_spared))
            || (rollback.deadline.is_none() && records().any(lacks_own_write))
    }

    /// Even a name with no summary may be one that the device has shown corrected. A shelter that has been rolled back
    /// does not claim to cover every record, so it can leave such hits out, as long as the best one is not among them.
    pub(crate) fn without_older_hits(&self, mut found: Found) -> Result<Found, Refusal> {
        let older: Vec<_> = found.hits.extract_if(.., |hit| self.may_be_rolled_back(hit.record)).collect();
        let Some(best_older) = older.iter().map(|hit| hit.score).max_by(|a, b| a.total_cmp(b)) else {
            return Ok(found);
        };
        let has_better = found.hits.iter().any(|hit| hit.score > best_older);
        if has_better && !self.has_pocket() && self.is_rolled_back() { Ok(found) } else { Err(Refusal::CatchingUp) }
    }

    /// A stocktake takes the place of the amounts in the device's copy, so one that the copy has lost would be taken off
    /// again. A write that is being written again says for itself which amounts it had.
    pub(crate) fn may_recount_wrongly(&self, id: RecordId, draft: &Draft) -> bool {
        self.may_be_rolled_back(id)
            && !self.loss.is_accepted()
            && draft.may_recount(&self.own_copy(id).unwrap_or_default())
            && draft.set.keys().all(|field| original_in(field).is_none())
    }

    /// The pocket has taken a refresh from this link: its hub's, or a passing vehicle's.
    pub(crate) fn note_refreshed_after_repair(&mut self, from: LinkId) {
        if from != LOCAL {
            self.note_neighbour_after_repair(from, Seen::default());
        }
        if let Some(past) = self.rollback.as_ref().and_then(|it| it.past.clone()).filter(|_| from != LOCAL) {
            self.tell_hub(ToHub::Query(NO_REQUEST, Query::Vouch(past)));
        }
    }

    /// The log has all that this peer's has.
    pub(crate) fn note_caught_up_after_repair(&mut self, peer: LinkId) {
        if self.rollback.is_some() {
            // Slices that were behind a gap may still be on their way back into the log.
            let within_reach = Seen::everything_in(&self.strays.reach_from(self.log.vector()));
            self.note_neighbour_after_repair(peer, within_reach);
        }
    }

    /// A neighbour has given all that it has. With that, the view will soon have all that is `within_reach`.
    fn note_neighbour_after_repair(&mut self, neighbour: LinkId, within_reach: Seen) {
        let Some(Rollback { past, mut deadline, .. }) = self.rollback.clone() else { return };
        let mut past = past.unwrap_or_else(|| {
            let mut past = Evidence::open(&*self.cx.disk).at_least;
            past.merge(&within_reach);
            past
        });
        if !self.is_handheld(neighbour) && deadline.is_none() {
            deadline = Some(self.cx.now + NEWS_DUE);
            let (me, disk) = (self.me.device, &*self.cx.disk);
            // Its own places were most likely on its disk alone, unless it is a shelter.
            past.base.retain(|stream, _| stream.0.device != me || !self.has_pocket());
            Evidence::open(disk).leave_out_unshared(&mut past.updates, me);
            past.updates.merge(&Settled::lasts(disk));
            past.merge(&within_reach);
        }
        self.set_rollback(Rollback { past: Some(past), has_met_neighbour: true, deadline });
        self.review_rollback();
    }

    fn is_handheld(&self, link: LinkId) -> bool {
        self.peer(link).is_none_or(|peer| peer.role == Role::Handheld)
    }

    /// The view has moved on, and may have all that was shown.
    pub(crate) fn review_rollback(&mut self) {
        match &self.rollback {
            Some(_) if self.is_rolled_back() => {}
            Some(Rollback { deadline: Some(deadline), .. }) if self.cx.now >= *deadline => self.end_rollback(),
            Some(Rollback { has_met_neighbour: true, .. }) => self.note_past_restored(),
            Some(_) => {
                self.resume_past();
                self.set_rollback(Rollback { past: Some(Seen::default()), has_met_neighbour: false, deadline: None })
            }
            None => {}
        }
    }

    /// A neighbour has been asked, and the view has all that was noted. Records with a stranded edit may still wait.
    pub(crate) fn note_past_restored(&mut self) {
        self.resume_past();
        match self.awaits_own_write() {
            true => {
                self.set_rollback(Rollback { past: Some(Seen::default()), has_met_neighbour: true, deadline: None })
            }
            false => self.end_rollback(),
        }
    }

    /// The view has again what was shown before the repair, so later writes can depend on that without being held back
    /// for good. A shelter's writes follow its whole log anyway. Places are left out, since they are lost more easily.
    fn resume_past(&mut self) {
        let past = self.rollback.as_ref().and_then(|it| it.past.as_ref()).filter(|_| self.has_pocket());
        if let Some(updates) = past.map(|past| past.updates.clone()).filter(|updates| !updates.is_empty()) {
            self.note_seen(&Vector::default(), Some(updates.lasts()));
        }
    }

    fn set_rollback(&mut self, rollback: Rollback) {
        if self.rollback.as_ref() != Some(&rollback) {
            self.cx.disk.save(Table::Retries, KEY, &rollback);
            self.rollback = Some(rollback);
        }
    }

    pub(crate) fn end_rollback(&mut self) {
        if self.rollback.take().is_some() {
            self.cx.disk.delete(Table::Retries, KEY);
            self.cx.disk.delete(Table::Retries, EVIDENCE);
        }
        if self.watermark.take().is_some() {
            self.cx.disk.delete(Table::Retries, WATERMARK);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Kind, List, Refusal, Reply, Request, Status};
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use super::*;
    use crate::Now;
    use crate::link::message::Answer;
    use crate::testbed::Testbed;

    const DAMAGED: usize = 0;
    const DESK: usize = 1;
    const STRANGER: usize = 2;

    /// The versions of a record that new sessions are shown in the next half minute.
    fn versions(bed: &mut Testbed, record: RecordId) -> BTreeSet<u32> {
        (0..3000).filter_map(|_| bed.shown(DAMAGED, record)).map(|view| view.version.updates).collect()
    }

    fn last_row(bed: &Testbed, table: Table) -> Vec<u8> {
        bed.devices[DAMAGED].cx.disk.keys(table, &[]).pop().unwrap()
    }

    /// A device that has shown a record's create and its edit, which are in two slices of its log, and is now alone.
    fn after_showing_an_edit(role: Role) -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[role, Shelter, Handheld]);
        // A vehicle shows only its crew's records.
        let writer = if role.is_vehicle() { DAMAGED } else { DESK };
        let ana = bed.create(writer, json!({ "name": "Ana Ruiz", "status": "missing" }));
        bed.meet(DAMAGED, DESK);
        bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
        (bed, ana)
    }

    fn lose_last_slice_and(bed: &mut Testbed, tables: &[Table]) {
        let edit = last_row(bed, Table::Slices);
        bed.repair(DAMAGED, |table, key| tables.contains(&table) || (table == Table::Slices && key == edit));
    }

    #[test]
    fn no_role_shows_what_is_left_of_a_record_until_a_neighbour_has_brought_the_rest() {
        for role in [Handheld, Shelter, Truck] {
            for tables in [&[Table::State][..], &[Table::PocketJournal], &[Table::State, Table::PocketJournal]] {
                let (mut bed, ana) = after_showing_an_edit(role);
                lose_last_slice_and(&mut bed, tables);
                assert_eq!(versions(&mut bed, ana), [].into(), "{role:?} without {tables:?}");
                let list = Request::List(List { kind: Kind::Sighting, after: None, limit: 10, window: None });
                assert_eq!(bed.try_to_ask(DAMAGED, list), Err(Refusal::CatchingUp));
                let new = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
                assert!(bed.read(DAMAGED, new).is_some());

                // Neither a restart nor a second repair makes it forget.
                bed.restart(DAMAGED, false);
                assert_eq!(versions(&mut bed, ana), [].into(), "{role:?} without {tables:?}");
                bed.repair(DAMAGED, |table, _| table == Table::PocketJournal);
                assert_eq!(versions(&mut bed, ana), [].into(), "{role:?} without {tables:?}");

                bed.meet(DAMAGED, DESK);
                assert_eq!(versions(&mut bed, ana), [2].into(), "{role:?} without {tables:?}");
                assert!(bed.devices[DAMAGED].rollback.is_none());
            }
        }
    }

    #[test]
    fn a_device_whose_log_has_all_that_it_showed_needs_no_neighbour() {
        for (role, lost) in [(Handheld, Table::PocketJournal), (Shelter, Table::State), (Truck, Table::State)] {
            let (mut bed, ana) = after_showing_an_edit(role);
            bed.repair(DAMAGED, |table, _| table == lost);
            assert_eq!(versions(&mut bed, ana), [2].into(), "{role:?}");
        }
    }

    #[test]
    fn a_handheld_that_lacks_what_was_shown_does_not_end_the_wait() {
        let (mut bed, ana) = after_showing_an_edit(Handheld);
        lose_last_slice_and(&mut bed, &[Table::PocketJournal]);
        bed.wait(Millis::minutes(1));
        bed.meet(DAMAGED, STRANGER);
        assert_eq!(versions(&mut bed, ana), [].into());
    }

    #[test]
    fn a_member_of_a_camp_with_no_laptop_waits_for_a_write_that_is_gone_only_until_a_vehicle_passes() {
        let mut bed = Testbed::new(&[Handheld, Handheld, Truck]);
        let truck = bed.devices.pop().unwrap();
        bed.gather();
        bed.wait(Millis::minutes(1));
        let member = bed.devices.iter().position(|phone| phone.upstream != Some(LOCAL)).unwrap();
        let rice = bed.create(member, json!({ "quantity": 100 }));
        bed.wait(Millis::minutes(1));
        bed.scatter();
        bed.edit(member, rice, json!({ "add": { "quantity": -30 } }));
        let gone = bed.devices[member].cx.disk.keys(Table::Outbox, &[]).pop().unwrap();
        bed.repair(member, |table, key| {
            matches!(table, Table::Parity | Table::Loose | Table::Waiting) || (table == Table::Outbox && key == gone)
        });
        bed.gather();
        bed.wait(Millis::minutes(2));
        assert!(bed.devices[member].upstream.is_some_and(|hub| hub != LOCAL) && bed.shown(member, rice).is_none());

        bed.devices.push(truck);
        bed.restart(2, false);
        bed.wait(Millis::minutes(1));
        assert_eq!(bed.shown(member, rice).map(|view| view.version.updates), Some(1));
    }

    #[test]
    fn a_phone_that_has_come_to_a_shelter_which_lacks_what_it_showed_waits_for_as_long_as_a_vehicle_takes() {
        const FAR_DESK: usize = 2;
        for is_brought in [true, false] {
            let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
            let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
            bed.meet(FAR_DESK, DESK);
            bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
            bed.meet(DAMAGED, DESK);
            assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
            bed.repair(DAMAGED, |table, _| matches!(table, Table::PocketJournal | Table::Slices | Table::Loose));

            bed.meet(DAMAGED, FAR_DESK);
            assert_eq!(versions(&mut bed, ana), [].into());
            if is_brought {
                bed.meet(FAR_DESK, DESK);
                bed.meet(DAMAGED, FAR_DESK);
            } else {
                bed.wait(NEWS_DUE);
            }
            assert_eq!(versions(&mut bed, ana), [if is_brought { 2 } else { 1 }].into());
        }
    }

    #[test]
    #[should_panic(expected = "it does not depend on what the phone had shown")]
    fn known_bug_a_new_sessions_write_after_a_repair_depends_on_what_was_shown_before() {
        let (mut bed, ana) = after_showing_an_edit(Handheld);
        lose_last_slice_and(&mut bed, &[Table::PocketJournal]);
        let sighting = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
        let phone = &bed.devices[DAMAGED];
        let seen = phone.outbox.handed(&*phone.cx.disk, sighting).unwrap().seen;
        let edit = UpdateId { seq: ana.seq + 1, ..ana };
        assert!(seen.updates.has(edit), "it does not depend on what the phone had shown");
    }

    #[test]
    fn once_a_repaired_phone_has_caught_up_its_writes_depend_on_what_it_showed_before() {
        let (mut bed, ana) = after_showing_an_edit(Handheld);
        lose_last_slice_and(&mut bed, &[Table::PocketJournal]);
        bed.wait(Millis::minutes(1));
        bed.meet(DAMAGED, DESK);
        let sighting = bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
        let phone = &bed.devices[DAMAGED];
        let seen = phone.outbox.handed(&*phone.cx.disk, sighting).unwrap().seen;
        assert!(seen.updates.has(UpdateId { seq: ana.seq + 1, ..ana }));
    }

    /// A shelter loses an edit that it has shown, and those rows too, and then meets a truck that has been nowhere.
    fn versions_after_an_empty_truck(lost: &[Table]) -> BTreeSet<u32> {
        let mut bed = Testbed::new(&[Shelter, Shelter, Truck]);
        let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
        bed.meet(DAMAGED, DESK);
        bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
        lose_last_slice_and(&mut bed, lost);
        bed.wait(Millis::minutes(1));
        bed.meet(STRANGER, DAMAGED);
        versions(&mut bed, ana)
    }

    #[test]
    fn a_truck_that_lacks_what_a_shelter_showed_does_not_end_the_wait() {
        assert_eq!(versions_after_an_empty_truck(&[]), [].into());
    }

    #[test]
    fn a_shelter_that_has_lost_its_state_waits_for_what_its_receipts_name() {
        assert!(!versions_after_an_empty_truck(&[Table::State]).contains(&1), "an older version is shown");
    }

    #[test]
    fn a_device_that_has_lost_part_of_its_state_waits_for_what_the_rest_says_was_shown() {
        for role in [Handheld, Shelter] {
            let mut bed = Testbed::new(&[role, Shelter, Shelter]);
            let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
            [DAMAGED, STRANGER].into_iter().for_each(|device| bed.meet(device, DESK));
            bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
            bed.meet(DAMAGED, DESK);
            assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
            let lost = [Table::Slices, Table::PocketJournal, Table::Notices];
            bed.repair(DAMAGED, |table, key| lost.contains(&table) || (table == Table::State && key != b"seen"));
            bed.repair(DAMAGED, |table, _| table == Table::State);
            bed.wait(Millis::minutes(1));
            bed.meet(DAMAGED, STRANGER);
            assert_eq!(versions(&mut bed, ana), [].into(), "{role:?}");
            bed.meet(DAMAGED, DESK);
            assert_eq!(versions(&mut bed, ana), [2].into(), "{role:?}");
        }
    }

    #[test]
    #[should_panic(expected = "an older version is shown")]
    fn known_bug_a_shelter_that_cannot_tell_what_it_showed_shows_nothing_older_after_meeting_a_truck() {
        let versions = versions_after_an_empty_truck(&[Table::State, Table::Notices]);
        assert!(!versions.contains(&1), "an older version is shown");
    }

    #[test]
    fn an_empty_truck_does_not_end_a_shelters_wait_for_its_own_edit_that_a_handheld_has() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
        let ana = bed.create(1, json!({ "name": "Ana Ruiz", "status": "missing" }));
        bed.meet(1, DAMAGED);
        bed.edit(DAMAGED, ana, json!({ "set": { "status": "alive" } }));
        bed.meet(1, DAMAGED);
        assert_eq!([DAMAGED, 1].map(|device| bed.read(device, ana).unwrap().version.updates), [2; 2]);
        lose_last_slice_and(&mut bed, &[Table::Outbox, Table::Parity]);
        assert_eq!(versions(&mut bed, ana), [].into());
        bed.meet(STRANGER, DAMAGED);
        assert!(!versions(&mut bed, ana).contains(&1), "an older version is shown");
        bed.meet(1, DAMAGED);
        assert_eq!(versions(&mut bed, ana), [2].into());
    }

    /// The phone loses an edit that its camp has, and perhaps a later write, which it made alone after a restart.
    #[test]
    fn a_phone_at_another_camp_waits_for_its_own_edit_that_has_left_it_but_not_for_a_write_that_never_did() {
        const FAR_DESK: usize = 2;
        for writes_alone in [false, true] {
            let mut bed = Testbed::new(&[Handheld, Shelter, Shelter]);
            let ana = bed.create(DESK, json!({ "name": "Ana Ruiz", "status": "missing" }));
            bed.meet(FAR_DESK, DESK);
            bed.meet(DAMAGED, DESK);
            bed.edit(DAMAGED, ana, json!({ "set": { "status": "alive" } }));
            bed.meet(DAMAGED, DESK);
            assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
            if writes_alone {
                bed.restart(DAMAGED, false);
                bed.create(DAMAGED, json!({ "name": "Bo Chen" }));
            }
            let lost = [Table::Outbox, Table::Parity, Table::Slices, Table::Loose, Table::PocketJournal];
            bed.repair(DAMAGED, |table, _| lost.contains(&table));
            bed.wait(Millis::minutes(1));
            bed.meet(DAMAGED, FAR_DESK);
            assert_eq!(versions(&mut bed, ana), [].into(), "{writes_alone}");
            bed.meet(FAR_DESK, DESK);
            bed.meet(DAMAGED, FAR_DESK);
            assert_eq!(versions(&mut bed, ana), [2].into(), "{writes_alone}");
        }
    }

    #[test]
    fn a_search_gives_no_name_from_a_record_that_may_be_older() {
        let (mut bed, _) = after_showing_an_edit(Shelter);
        lose_last_slice_and(&mut bed, &[]);
        bed.wait(Millis::minutes(1));
        let search = Request::Search(serde_json::from_value(json!({ "name": "Ana Ruiz", "limit": 5 })).unwrap());
        assert_eq!(bed.try_to_ask(DAMAGED, search), Err(Refusal::CatchingUp));
    }

    #[test]
    fn a_search_finds_a_new_record_beside_an_earlier_one_with_a_like_name() {
        let (mut bed, _) = after_showing_an_edit(Shelter);
        lose_last_slice_and(&mut bed, &[]);
        bed.wait(Millis::minutes(1));
        let new = bed.create(DAMAGED, json!({ "name": "Ana Ruis" }));
        let search = |name| Request::Search(serde_json::from_value(json!({ "name": name, "limit": 5 })).unwrap());
        let Reply::Found(found) = bed.ask(DAMAGED, search("Ana Ruis")) else { panic!("nothing was found") };
        assert_eq!(Vec::from_iter(found.hits.iter().map(|hit| hit.record)), [new]);
        assert_ne!(found.coverage.scope, floodline_api::Scope::AllArrived);
        assert_eq!(bed.try_to_ask(DAMAGED, search("Ana Ruiz")), Err(Refusal::CatchingUp));
    }

    #[test]
    fn a_stocktake_waits_for_a_hand_out_that_damage_has_taken() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let rice = bed.create(DESK, json!({ "quantity": 100 }));
        bed.meet(DAMAGED, DESK);
        bed.edit(DESK, rice, json!({ "add": { "quantity": -20 } }));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, rice).unwrap();
        lose_last_slice_and(&mut bed, &[]);
        let stocktake = || Request::Edit(rice, serde_json::from_value(json!({ "set": { "quantity": 75 } })).unwrap());
        assert_eq!(bed.try_to_ask(DAMAGED, stocktake()), Err(Refusal::CatchingUp));
        bed.meet(DAMAGED, DESK);
        bed.ask(DAMAGED, stocktake());
        assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(75)));
    }

    /// Damage takes a sighting that no other device has, and so strands the hand-out that follows it.
    fn strand_a_hand_out(bed: &mut Testbed, device: usize, rice: RecordId) {
        bed.create(device, json!({ "name": "Ana Ruiz" }));
        bed.edit(device, rice, json!({ "add": { "quantity": -30 } }));
        bed.wait(Millis::seconds(5));
        let last_but_one = |table| bed.devices[device].cx.disk.keys(table, &[]).into_iter().nth_back(1);
        let lost = [Table::Outbox, Table::Loose].map(|table| (table, last_but_one(table)));
        bed.repair(device, |table, key| table == Table::Parity || lost.contains(&(table, Some(key.to_vec()))));
    }

    fn status(bed: &mut Testbed, device: usize) -> Status {
        let Reply::Status(status) = bed.ask(device, Request::Status) else { panic!("there is always a status") };
        *status
    }

    #[test]
    #[should_panic(expected = "it still waits after repair 2")]
    fn known_bug_a_second_repair_does_not_wait_for_a_write_that_the_first_knew_to_be_gone() {
        let mut bed = Testbed::new(&[Handheld, Shelter]);
        let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
        bed.meet(DAMAGED, DESK);
        for repair in 1..=2 {
            bed.wait(Millis::seconds(120));
            strand_a_hand_out(&mut bed, DAMAGED, rice);
            let Reply::Stranded(mut list) = bed.ask(DAMAGED, Request::Stranded { from: 0 }) else { panic!() };
            bed.ask(DAMAGED, list.writes.pop().unwrap().into_request(&Default::default()));
            bed.meet(DAMAGED, DESK);
            assert!(!status(&mut bed, DAMAGED).rolled_back, "it still waits after repair {repair}");
        }
    }

    #[test]
    fn a_handheld_with_no_news_does_not_end_the_wait_for_a_stranded_hand_out() {
        for way_on in ["write again", "carry on", "truck"] {
            let mut bed = Testbed::new(&[Shelter, Handheld, Truck]);
            let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
            strand_a_hand_out(&mut bed, DAMAGED, rice);
            assert_eq!(versions(&mut bed, rice), [].into());
            bed.meet(DAMAGED, 1);
            assert!(!versions(&mut bed, rice).contains(&1), "an older version is shown");
            bed.restart(DAMAGED, false);
            assert_eq!(versions(&mut bed, rice), [].into());
            assert!(status(&mut bed, DAMAGED).rolled_back);

            match way_on {
                "write again" => {
                    let Reply::Stranded(mut list) = bed.ask(DAMAGED, Request::Stranded { from: 0 }) else { panic!() };
                    bed.ask(DAMAGED, list.writes.remove(0).into_request(&Default::default()));
                }
                "carry on" => _ = bed.ask(DAMAGED, Request::CarryOn),
                _ => bed.meet(STRANGER, DAMAGED),
            }
            let count = if way_on == "write again" { 70 } else { 100 };
            assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(count)), "{way_on}");
            assert!(!status(&mut bed, DAMAGED).rolled_back, "{way_on}");
        }
    }

    #[test]
    fn a_member_of_a_camp_with_no_laptop_waits_for_a_stranded_hand_out_until_a_vehicle_passes() {
        let mut bed = Testbed::new(&[Handheld, Handheld, Truck]);
        let truck = bed.devices.pop().unwrap();
        let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
        strand_a_hand_out(&mut bed, DAMAGED, rice);
        // The other phone is a hub by the time that this one starts.
        bed.gather();
        for _ in 0..4 {
            assert_eq!(versions(&mut bed, rice), [].into());
        }
        assert!(bed.devices[DAMAGED].upstream.is_some_and(|hub| hub != LOCAL));

        bed.devices.push(truck);
        bed.restart(2, false);
        bed.wait(Millis::minutes(1));
        assert_eq!(versions(&mut bed, rice), [1].into());
    }

    #[test]
    fn a_shelter_that_has_lost_a_write_of_its_own_shows_the_reports_that_are_made_afterwards() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let rice = bed.create(1, json!({ "quantity": 100 }));
        bed.meet(1, DAMAGED);
        bed.read(DAMAGED, rice).unwrap();
        strand_a_hand_out(&mut bed, DAMAGED, rice);
        bed.gather();
        bed.wait(Millis::minutes(1));
        let report = bed.create(1, json!({ "name": "Li Wei", "people": 2 }));
        bed.wait(Millis::seconds(5));
        assert_eq!(versions(&mut bed, report), [1].into(), "a new report is withheld");
        let search = Request::Search(serde_json::from_value(json!({ "name": "Li Wei", "limit": 5 })).unwrap());
        assert!(matches!(bed.ask(DAMAGED, search), Reply::Found(found) if found.hits.len() == 1));
        bed.edit(DAMAGED, report, json!({ "set": { "people": 3 } }));

        bed.scatter();
        bed.restart(DAMAGED, false);
        assert_eq!([report, rice].map(|id| versions(&mut bed, id)), [[2].into(), [].into()]);

        // To the next repair, it is an earlier record.
        let lost = [Table::Outbox, Table::Loose].map(|table| (table, last_row(&bed, table)));
        bed.repair(DAMAGED, |table, key| lost.contains(&(table, key.to_vec())));
        assert!(!versions(&mut bed, report).contains(&1), "an older version is shown");
    }

    #[test]
    fn an_earlier_record_does_not_pass_for_a_new_one_when_it_comes_back_or_its_writers_clock_is_fast() {
        for (is_create_lost, ahead_s) in [(true, 0), (false, 20), (true, 20)] {
            let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
            let now = Now { wall: Timestamp(bed.devices[DESK].cx.wall.0 + ahead_s), steady: bed.devices[DESK].cx.now };
            bed.devices[DESK].tick(now);
            let create = serde_json::from_value(json!({ "kind": "sighting", "fields": { "name": "Ana Ruiz" } }));
            let ana = bed.devices[DESK].create(create.unwrap(), &Answer::Nothing).unwrap().record;
            [DAMAGED, STRANGER].into_iter().for_each(|device| bed.meet(device, DESK));
            bed.edit(DESK, ana, json!({ "set": { "status": "alive" } }));
            bed.meet(DAMAGED, DESK);
            assert_eq!(bed.read(DAMAGED, ana).unwrap().version.updates, 2);
            lose_last_slice_and(&mut bed, if is_create_lost { &[Table::Slices] } else { &[] });
            bed.wait(Millis::seconds(1));
            bed.meet(DAMAGED, STRANGER);
            assert!(bed.devices[DAMAGED].own_copy(ana).is_some());
            assert_eq!(versions(&mut bed, ana), [].into(), "{is_create_lost}, {ahead_s}");
        }
    }

    #[test]
    fn a_repaired_shelter_on_a_full_drive_catches_up_with_its_camp() {
        shows_an_untouched_record_on_a_full_drive(&[]);
    }

    #[test]
    #[should_panic(expected = "its intact records are withheld")]
    fn known_bug_a_shelter_on_a_full_drive_that_has_lost_its_state_too_catches_up_with_its_camp() {
        shows_an_untouched_record_on_a_full_drive(&[Table::State]);
    }

    fn shows_an_untouched_record_on_a_full_drive(lost: &[Table]) {
        let (mut bed, _) = after_showing_an_edit(Shelter);
        let untouched = bed.create(DESK, json!({ "name": "Bo Chen" }));
        bed.meet(DAMAGED, DESK);
        let last = bed.create(DESK, json!({ "name": "Li Wei" }));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, last).unwrap();
        lose_last_slice_and(&mut bed, lost);
        bed.restart(DAMAGED, true);
        bed.devices[DAMAGED].reclaim_while(|| true).unwrap();
        bed.gather();
        bed.wait(Millis::minutes(1));
        assert_eq!(versions(&mut bed, untouched), [1].into(), "its intact records are withheld");
    }

    /// The lost slice is in the middle of the log. An intact one behind it has an edit that was shown too.
    #[test]
    fn a_repaired_shelter_on_a_full_drive_shows_no_record_that_may_be_older() {
        for has_the_lost_slice in [true, false] {
            let mut bed = Testbed::new(&[Shelter, Shelter, Shelter]);
            let [ana, bo, li] = ["Ana Ruiz", "Bo Chen", "Li Wei"].map(|name| bed.create(DESK, json!({ "name": name })));
            let about_ana = json!({ "kind": "sighting", "about": ana, "fields": { "place": "Mill" } });
            let Reply::Written(sighting) = bed.ask(DESK, Request::Create(serde_json::from_value(about_ana).unwrap()))
            else {
                panic!("not a write")
            };
            [DAMAGED, STRANGER].into_iter().for_each(|device| bed.meet(device, DESK));
            for record in [ana, bo] {
                bed.edit(DESK, record, json!({ "set": { "status": "alive" } }));
                bed.meet(DAMAGED, DESK);
                assert_eq!(bed.read(DAMAGED, record).unwrap().version.updates, 2);
            }
            let lost = bed.devices[DAMAGED].cx.disk.keys(Table::Slices, &[]).into_iter().nth_back(1).unwrap();
            bed.repair(DAMAGED, |table, key| table == Table::Slices && key == lost);
            bed.restart(DAMAGED, true);
            bed.devices[DAMAGED].reclaim_while(|| true).unwrap();
            let entries = bed.devices[DAMAGED].log.vector().total();
            bed.devices.remove(if has_the_lost_slice { STRANGER } else { DESK });
            bed.restart(1, false);
            bed.gather();
            bed.wait(Millis::minutes(1));
            let shown = [ana, sighting.record, bo, li].map(|id| bed.shown(DAMAGED, id).is_some());
            assert_eq!(shown, [false, false, false, has_the_lost_slice]);
            assert_eq!(bed.devices[DAMAGED].log.vector().total(), entries);
        }
    }

    /// A lone shelter on which damage has stranded a hand-out of 30 from 100.
    fn with_a_stranded_hand_out() -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
        bed.create(DAMAGED, json!({ "name": "Ana Ruiz" }));
        bed.edit(DAMAGED, rice, json!({ "add": { "quantity": -30 } }));
        bed.wait(Millis::seconds(5));
        let second_row = |table| (table, bed.devices[DAMAGED].cx.disk.keys(table, &[]).swap_remove(1));
        let lost = [Table::Outbox, Table::Loose].map(second_row);
        bed.repair(DAMAGED, |table, key| lost.contains(&(table, key.to_vec())));
        (bed, rice)
    }

    fn setting(record: RecordId, fields: serde_json::Value) -> Request {
        Request::Edit(record, serde_json::from_value(json!({ "set": fields })).unwrap())
    }

    fn write_again(bed: &mut Testbed) -> Result<Reply, Refusal> {
        let Reply::Stranded(mut list) = bed.ask(DAMAGED, Request::Stranded { from: 0 }) else { panic!("no list") };
        bed.try_to_ask(DAMAGED, list.writes.remove(0).into_request(&Default::default()))
    }

    #[test]
    fn a_stranded_hand_out_is_not_taken_off_a_later_stocktake() {
        for (role, repairs_again) in [(Shelter, false), (Shelter, true), (Handheld, false), (Handheld, true)] {
            let mut bed = Testbed::new(&[role]);
            let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
            strand_a_hand_out(&mut bed, DAMAGED, rice);
            bed.wait(Millis::minutes(1));
            bed.ask(DAMAGED, Request::CarryOn);
            if repairs_again {
                bed.repair(DAMAGED, |table, _| matches!(table, Table::State | Table::PocketJournal));
                bed.wait(Millis::minutes(1));
                bed.ask(DAMAGED, Request::CarryOn);
            }
            let stocktake = || setting(rice, json!({ "quantity": 65 }));
            let outcome = bed.try_to_ask(DAMAGED, stocktake());
            bed.ask(DAMAGED, setting(rice, json!({ "shelves": 2 })));
            write_again(&mut bed).unwrap();
            if let Err(refusal) = outcome {
                assert!(refusal.to_string().contains("stranded --write-again"), "{refusal}");
                bed.ask(DAMAGED, stocktake());
            }
            assert_eq!(bed.read(DAMAGED, rice).unwrap().value("quantity"), Some(&json!(65)), "{role:?}");
        }
    }

    #[test]
    fn a_stranded_amount_that_cannot_be_written_again_does_not_block_stocktakes() {
        let mut bed = Testbed::new(&[Shelter]);
        let rice = bed.create(DAMAGED, json!({ "quantity": 100, "sacks": 10 }));
        bed.edit(DAMAGED, rice, json!({ "add": { "sacks": -1 } }));
        bed.edit(DAMAGED, rice, json!({ "set": { "sacks": 8 }, "add": { "quantity": -30 } }));
        bed.wait(Millis::seconds(5));
        let second_row = |table| (table, bed.devices[DAMAGED].cx.disk.keys(table, &[]).swap_remove(1));
        let lost = [Table::Outbox, Table::Loose].map(second_row);
        bed.repair(DAMAGED, |table, key| table == Table::Parity || lost.contains(&(table, key.to_vec())));
        bed.wait(Millis::minutes(1));
        bed.ask(DAMAGED, Request::CarryOn);
        assert!(write_again(&mut bed).is_err());
        bed.ask(DAMAGED, setting(rice, json!({ "quantity": 65 })));
    }

    #[test]
    fn a_shelter_doubts_its_marks_for_as_long_as_it_waits() {
        let mut bed = Testbed::new(&[Shelter, Shelter, Truck]);
        let ana = bed.create(DESK, json!({ "name": "Ana Ruiz" }));
        bed.meet(DAMAGED, DESK);
        bed.edit(DESK, ana, json!({ "set": { "withheld": true } }));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, ana).unwrap();
        lose_last_slice_and(&mut bed, &[]);
        bed.wait(Millis::minutes(1));
        bed.meet(STRANGER, DAMAGED);
        assert_eq!(bed.devices[DAMAGED].marks_in_index(None).doubt, Some(floodline_api::Doubt::Repaired));
        bed.meet(DAMAGED, DESK);
        assert_eq!(bed.devices[DAMAGED].marks_in_index(None).doubt, None);
    }

    /// A shelter on an empty disk hears from a phone of its receipt for an entry, which the phone does not have.
    #[test]
    fn a_restart_does_not_end_a_restored_shelters_wait_and_a_person_can() {
        for carries_on in [true, false] {
            let (mut bed, ana) = after_showing_an_edit(Shelter);
            let pledged = bed.devices[DAMAGED].hold.held().clone();
            bed.devices[DAMAGED].cx.disk = Box::new(floodline_disk::MemoryDisk::new(1 << 30));
            bed.restart(DAMAGED, false);
            bed.devices[DAMAGED].learn_of_past(&pledged);
            for _ in 0..2 {
                assert_eq!(bed.try_to_ask(DAMAGED, Request::Read(ana)), Err(Refusal::CatchingUp));
                bed.restart(DAMAGED, false);
            }
            match carries_on {
                true => _ = bed.ask(DAMAGED, Request::CarryOn),
                false => bed.meet(DAMAGED, DESK),
            }
            for _ in 0..2 {
                assert_eq!(bed.read(DAMAGED, ana).map(|view| view.version.updates), (!carries_on).then_some(2));
                bed.restart(DAMAGED, false);
            }
        }
    }

    #[test]
    fn a_stocktake_waits_for_a_stranded_hand_out() {
        let (mut bed, rice) = with_a_stranded_hand_out();
        assert_eq!(bed.try_to_ask(DAMAGED, setting(rice, json!({ "quantity": 65 }))), Err(Refusal::CatchingUp));
    }

    #[test]
    fn a_repaired_device_sets_no_age_that_a_lost_amount_would_be_added_to() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ana = bed.create(DESK, json!({ "age": 30 }));
        bed.meet(DAMAGED, DESK);
        bed.edit(DESK, ana, json!({ "add": { "age": 1 } }));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, ana).unwrap();
        lose_last_slice_and(&mut bed, &[]);
        assert_eq!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "age": 31 }))), Err(Refusal::CatchingUp));
    }

    #[test]
    #[should_panic(expected = "an age is refused")]
    fn known_bug_a_repaired_device_takes_an_edit_that_sets_a_number_which_is_no_count() {
        let (mut bed, ana) = after_showing_an_edit(Shelter);
        lose_last_slice_and(&mut bed, &[]);
        assert!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "status": "alive" }))).is_ok());
        assert!(bed.try_to_ask(DAMAGED, setting(ana, json!({ "age": 34 }))).is_ok(), "an age is refused");
    }

    #[test]
    fn a_repaired_device_clears_text_but_no_field_that_may_be_a_count() {
        let mut bed = Testbed::new(&[Shelter, Shelter]);
        let ana = bed.create(DESK, json!({ "place": "Mill", "blankets": 2, "age": 30 }));
        bed.edit(DESK, ana, json!({ "add": { "age": 1 } }));
        bed.meet(DAMAGED, DESK);
        bed.edit(DESK, ana, json!({ "add": { "blankets": 1, "meals": 1, "age": 1 } }));
        bed.meet(DAMAGED, DESK);
        bed.read(DAMAGED, ana).unwrap();
        lose_last_slice_and(&mut bed, &[]);
        let clearing = |field| Request::Edit(ana, serde_json::from_value(json!({ "unset": [field] })).unwrap());
        for field in ["blankets", "meals", "age"] {
            assert_eq!(bed.try_to_ask(DAMAGED, clearing(field)), Err(Refusal::CatchingUp), "{field}");
            assert_eq!(bed.try_to_ask(DAMAGED, setting(ana, json!({ field: 5 }))), Err(Refusal::CatchingUp), "{field}");
        }
        bed.ask(DAMAGED, clearing("place"));
    }

    #[test]
    fn a_person_can_have_a_lone_device_carry_on() {
        let (mut bed, ana) = after_showing_an_edit(Shelter);
        lose_last_slice_and(&mut bed, &[]);
        assert_eq!(versions(&mut bed, ana), [].into());
        bed.ask(DAMAGED, Request::CarryOn);
        bed.restart(DAMAGED, false);
        assert_eq!(versions(&mut bed, ana), [1].into());
    }

    /// The hand-out follows the lost sighting, so it looks stranded until the hub has brought that back.
    #[test]
    fn a_phone_beside_its_hub_shows_no_older_count_while_it_gets_a_lost_write_back() {
        let mut bed = Testbed::new(&[Handheld, Shelter]);
        bed.gather();
        bed.wait(Millis::minutes(1));
        let rice = bed.create(DAMAGED, json!({ "quantity": 100 }));
        bed.create(DAMAGED, json!({ "name": "Ana Ruiz" }));
        bed.edit(DAMAGED, rice, json!({ "add": { "quantity": -30 } }));
        bed.wait(Millis::seconds(5));
        bed.scatter();
        let second_row = |table| (table, bed.devices[DAMAGED].cx.disk.keys(table, &[]).swap_remove(1));
        let lost = [Table::Outbox, Table::Loose].map(second_row);
        bed.repair(DAMAGED, |table, key| lost.contains(&(table, key.to_vec())));
        assert_eq!(versions(&mut bed, rice), [].into());
        bed.gather();
        assert_eq!(versions(&mut bed, rice), [2].into());
    }
}
