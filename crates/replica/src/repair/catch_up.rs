//! What neighbours remember of this device, by which it can tell an old or empty disk from a restart.
//!
//! A shelter's own receipts come back to it from its neighbours, and it answers nothing until its log has what they
//! name. A receipt travels ahead of the log, so it may name offsets that were on the lost disk alone. The shelter
//! therefore waits only for the part that can still be fetched: what its camp has, and what a vehicle has shown that it
//! has. Whatever else was on another disk is left to `remembered`, and session tokens protect the clients that saw more.
//!
//! A neighbour by a thin link has no receipts, and sends back the shelter's version vector instead (`thin::neighbours`).

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::DeviceId;

use crate::camp::election;
use crate::context::Context;
use crate::districts::Surroundings;
use crate::link::Links;
use crate::link::message::Bond;
use crate::log::indexed::IndexedLog;
use crate::storage::rows::Rows;
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::{HighWaterMarks, VersionVector};
use crate::{LinkId, Millis};

/// `CatchUp::pledged`, in `Table::Retries`, which outlives a repair. The receipt that it came from is replaced at once.
const PLEDGED: &[u8] = b"once pledged";
/// For this long after a start, whatever a shelter's camp has may be what the shelter had.
const SUSPECT_AFTER_START: Millis = Millis::minutes(5);
/// A camp's members dial their hub within a second or two of hearing it. This long after the first has said what its
/// log has, the others are taken to have done so too. A hub that is still behind then lets a keeper take over.
const CAMP_GATHERS_WITHIN: Millis = Millis::seconds(5);

/// The logs of the neighbours in this device's camp that it is linked to now.
#[derive(Default)]
pub(crate) struct CampLogs {
    /// All that any of them has.
    pub union: VersionVector,
    /// One of them has sent all that it can.
    pub is_any_drained: bool,
}

impl CampLogs {
    pub fn of(links: &Links, exchanges: &Exchanges) -> Self {
        let mut camp = Self::default();
        for (&id, exchange) in exchanges.iter() {
            if links.peer(id).is_some_and(|peer| peer.bond == Bond::Camp) {
                camp.union.merge(&exchange.confirmed);
                camp.is_any_drained |= exchange.peer_drained;
            }
        }
        camp
    }
}

pub(crate) struct CatchUp {
    started: Millis,
    /// What a shelter's log once had, by a receipt of its own that its disk has forgotten.
    pledged: VersionVector,
    /// What its camp said that it has just after the start. That is worth a short wait, but is no reason to refuse.
    suspected: VersionVector,
    /// The part of `suspected` that some neighbour had from another device. The rest may only be what lone phones
    /// numbered for themselves, and a shelter can be their hub while it fetches that.
    shared: VersionVector,
    /// When it last began to lack what it had pledged, or what its camp has shared.
    behind_since: Millis,
    /// When a neighbour in its camp first said what it has, in this run.
    camp_first_heard: Option<Millis>,
    /// What peers from outside the camp have had beyond this log, in this run. It exists, so a vehicle can bring it.
    elsewhere: VersionVector,
    /// The shelter has found that it lost a disk, and its peers have yet to say which cores it may have had.
    has_lost_disk: bool,
    /// The writes that the device must have made, as its hub remembers them.
    pub heads: HighWaterMarks,
}

impl CatchUp {
    pub fn open(disk: &dyn Disk, now: Millis) -> Self {
        let pledged: VersionVector = disk.load(Table::Retries, PLEDGED).unwrap_or_default();
        Self {
            started: now,
            has_lost_disk: !pledged.is_empty(),
            pledged,
            suspected: VersionVector::default(),
            shared: VersionVector::default(),
            behind_since: now,
            camp_first_heard: None,
            elsewhere: VersionVector::default(),
            heads: HighWaterMarks::default(),
        }
    }

    /// Whether `review` has anything to do.
    pub fn is_waiting(&self) -> bool {
        !self.pledged.is_empty() || !self.suspected.is_empty() || self.has_lost_disk
    }

    /// Whether a vehicle that has given all that it has would end a wait.
    pub fn awaits_a_vehicle(&self, log: &VersionVector) -> bool {
        self.is_behind(log) || self.has_lost_disk
    }

    /// Whether its camp has some of what it is waiting for.
    pub fn awaits_its_camp(&self, log: &IndexedLog, camp: &CampLogs) -> bool {
        let had = log.had(&self.pledged);
        self.pledged.iter().any(|(stream, last)| had.get(stream) < last.min(camp.union.get(stream)))
    }

    pub fn is_behind(&self, log: &VersionVector) -> bool {
        !log.covers(&self.pledged)
    }

    /// The pledged positions that this log does not have.
    pub fn lacked(&self, log: &IndexedLog) -> VersionVector {
        if self.pledged.is_empty() { VersionVector::default() } else { self.pledged.beyond(&log.had(&self.pledged)) }
    }

    pub fn is_suspect(&self, log: &VersionVector, now: Millis) -> bool {
        now - self.started < SUSPECT_AFTER_START && !log.covers(&self.suspected)
    }

    fn lacks_its_camps_past(&self, log: &VersionVector, now: Millis) -> bool {
        self.is_behind(log) || (self.is_suspect(log, now) && !log.covers(&self.shared))
    }

    /// Whether it has been behind for long enough that another device should be the hub.
    pub fn is_lagging(&self, log: &VersionVector, now: Millis) -> bool {
        self.lacks_its_camps_past(log, now) && now - self.behind_since >= CAMP_GATHERS_WITHIN
    }

    /// The next time at which the answers here can change with no other input.
    pub fn next_review(&self, now: Millis) -> Option<Millis> {
        let gathered = self.camp_first_heard.map(|heard| heard + CAMP_GATHERS_WITHIN);
        let lagging = self.is_waiting().then_some(self.behind_since + CAMP_GATHERS_WITHIN);
        let trusted = (!self.suspected.is_empty()).then_some(self.started + SUSPECT_AFTER_START);
        [gathered, lagging, trusted].into_iter().flatten().filter(|&at| at > now).min()
    }

    fn fall_behind(&mut self, log: &VersionVector, now: Millis) {
        if !self.lacks_its_camps_past(log, now) {
            self.behind_since = now;
        }
    }

    /// A neighbour in the camp has said what its log has. Only a shelter suspects its own disk because of that.
    pub fn note_camp_log(
        &mut self,
        peer: DeviceId,
        theirs: &VersionVector,
        log: &VersionVector,
        is_shelter: bool,
        now: Millis,
    ) {
        self.camp_first_heard.get_or_insert(now);
        if is_shelter && now - self.started < SUSPECT_AFTER_START && !log.covers(theirs) {
            self.fall_behind(log, now);
            let mut lacked = theirs.beyond(log);
            self.suspected.merge(&lacked);
            lacked.retain(|stream, _| stream.0.device != peer);
            self.shared.merge(&lacked);
        }
    }

    /// A vehicle, or another camp's hub, has said what its log has.
    pub fn note_far_log(&mut self, theirs: &VersionVector, log: &VersionVector) {
        self.elsewhere.merge(theirs);
        self.elsewhere = self.elsewhere.beyond(log);
    }

    /// A neighbour has a receipt of this shelter's, up to these offsets, that its disk does not remember.
    pub fn note_receipt(&mut self, disk: &mut dyn Disk, ends: &VersionVector, log: &VersionVector, now: Millis) {
        self.fall_behind(log, now);
        self.pledged.merge(ends);
        if self.is_behind(log) {
            disk.save(Table::Retries, PLEDGED, &self.pledged);
        }
    }

    /// All that the device knows it can still fetch. Nothing until its camp has had time to say.
    fn fetchable(&self, camp: &CampLogs, now: Millis) -> Option<VersionVector> {
        let has_gathered = self.camp_first_heard.is_some_and(|heard| now - heard >= CAMP_GATHERS_WITHIN);
        (has_gathered && camp.is_any_drained).then(|| {
            let mut fetchable = camp.union.clone();
            fetchable.merge(&self.elsewhere);
            fetchable
        })
    }

    /// Ends the wait if the log has every pledged offset that can still be fetched.
    pub fn review(&mut self, disk: &mut dyn Disk, log: &VersionVector, camp: &CampLogs, now: Millis) {
        let has_what_is_left = |fetchable: VersionVector| {
            self.pledged.iter().all(|(stream, last)| log.get(stream) >= last.min(fetchable.get(stream)))
        };
        if !self.is_behind(log) || self.fetchable(camp, now).is_some_and(has_what_is_left) {
            self.stop_waiting(disk);
        }
        if !self.is_suspect(log, now) {
            (self.suspected, self.shared) = Default::default();
        }
    }

    /// Makes do with what the log has.
    pub fn stop_waiting(&mut self, disk: &mut dyn Disk) {
        if !std::mem::take(&mut self.pledged).is_empty() {
            disk.delete(Table::Retries, PLEDGED);
        }
    }

    /// A peer has said what it has.
    pub(crate) fn suspect_past(
        &mut self,
        cx: &mut Context,
        role: Role,
        log: &IndexedLog,
        links: &Links,
        id: LinkId,
        theirs: &VersionVector,
    ) {
        // A peer that has been in another district has segments that this log needs only as editions.
        let theirs = &theirs.iter().filter(|&(stream, n)| n > log.cuts().covered(stream)).collect();
        if let Some(peer) = links.peer(id).filter(|peer| peer.bond == Bond::Camp) {
            self.note_camp_log(peer.device, theirs, log.vector(), role == Role::Shelter, cx.now);
        } else {
            self.note_far_log(theirs, log.vector());
        }
        if self.is_waiting() {
            cx.timers.set(Timer::Lag, cx.now);
        }
    }

    /// A peer remembers that this device had these positions, and its disk does not.
    pub(crate) fn learn_of_past(&mut self, cx: &mut Context, role: Role, log: &IndexedLog, had: &VersionVector) {
        if role == Role::Shelter {
            crate::doubts::note_older_disk(&mut *cx.disk, log, had);
            self.note_receipt(&mut *cx.disk, had, log.vector(), cx.now);
            self.note_lost_disk(cx, role);
        }
    }

    pub(crate) fn note_lost_disk(&mut self, cx: &mut Context, role: Role) {
        if role == Role::Shelter {
            self.has_lost_disk = true;
            cx.timers.set(Timer::Lag, cx.now);
        }
    }

    /// No receipt names a core. So the shelter is taken to have shown all the news of other districts that any peer has
    /// listed, and doubts its marks until it has that again.
    fn await_cores(&mut self, cx: &mut Context, around: Surroundings, camp: &CampLogs) {
        let Surroundings { log, membership, districts } = around;
        let mut listed = camp.union.clone();
        listed.merge(&self.elsewhere);
        let mut foreign = listed.beyond(log.vector());
        foreign.retain(|stream, n| {
            let home = membership.first_district(stream.0.device);
            districts.is_divided() && (home.is_none() || home != districts.own()) && n > self.pledged.get(stream)
        });
        if !foreign.is_empty() {
            crate::doubts::note_older_disk(&mut *cx.disk, log, &foreign);
            self.note_receipt(&mut *cx.disk, &foreign, log.vector(), cx.now);
        }
        self.has_lost_disk = self.fetchable(camp, cx.now).is_none();
    }

    /// Makes do with what the log has.
    pub(crate) fn give_up_past(&mut self, cx: &mut Context) {
        self.has_lost_disk = false;
        self.stop_waiting(&mut *cx.disk);
        election::reconsider(cx);
        cx.timers.set(Timer::Lag, cx.now);
        cx.timers.set(Timer::Requests, cx.now);
    }

    /// The log has grown or time has passed, and the device may have caught up.
    pub(crate) fn review_past(&mut self, cx: &mut Context, around: Surroundings, links: &Links, exchanges: &Exchanges) {
        if !self.is_waiting() {
            return;
        }
        let (log, camp) = (around.log, CampLogs::of(links, exchanges));
        if self.has_lost_disk {
            self.await_cores(cx, around, &camp);
        }
        // Reads need only the updates. Segments that an edition covers may never come, since they stay in their district.
        let mut had = log.had(&self.pledged);
        had.merge(&log.had(&self.suspected));
        self.review(&mut *cx.disk, &had, &camp, cx.now);
        if let Some(at) = self.next_review(cx.now) {
            cx.timers.set(Timer::Lag, at);
        }
        election::reconsider(cx);
        cx.timers.set(Timer::Requests, cx.now);
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::Writer;

    use super::*;
    use crate::version::Stream;

    const GATHERED: Millis = CAMP_GATHERS_WITHIN;

    fn up_to(last: u32) -> VersionVector {
        let mut vector = VersionVector::default();
        vector.raise(Stream(Writer { device: DeviceId(1), incarnation: 7 }), last);
        vector
    }

    /// An empty shelter that has heard from a keeper with 80 offsets that it once had 100.
    fn wiped() -> (CatchUp, MemoryDisk) {
        let mut disk = MemoryDisk::new(1 << 20);
        let mut shelter = CatchUp::open(&disk, Millis(0));
        shelter.note_camp_log(DeviceId(2), &up_to(80), &up_to(0), true, Millis(0));
        shelter.note_receipt(&mut disk, &up_to(100), &up_to(0), Millis(0));
        (shelter, disk)
    }

    fn is_behind_after_review(shelter: (CatchUp, MemoryDisk), log: u32, camp: (u32, bool), now: Millis) -> bool {
        let (mut shelter, mut disk) = shelter;
        shelter.review(&mut disk, &up_to(log), &CampLogs { union: up_to(camp.0), is_any_drained: camp.1 }, now);
        let is_behind = shelter.is_behind(&up_to(log));
        assert_eq!(CatchUp::open(&disk, now).is_behind(&up_to(log)), is_behind, "a restart changes the answer");
        is_behind
    }

    #[test]
    fn it_waits_for_what_its_camp_has_and_no_more() {
        assert!(is_behind_after_review(wiped(), 79, (80, true), GATHERED));
        assert!(!is_behind_after_review(wiped(), 80, (80, true), GATHERED));
    }

    #[test]
    fn it_stays_the_hub_while_it_lacks_only_what_a_lone_phone_numbered_for_itself() {
        for (peer, steps_down) in [(DeviceId(1), false), (DeviceId(2), true)] {
            let mut shelter = CatchUp::open(&MemoryDisk::new(1 << 20), Millis(0));
            shelter.note_camp_log(peer, &up_to(80), &up_to(0), true, Millis(0));
            assert!(shelter.is_suspect(&up_to(0), GATHERED));
            assert_eq!(shelter.is_lagging(&up_to(0), GATHERED), steps_down);
        }
    }

    #[test]
    fn it_does_not_wait_for_what_it_never_pledged() {
        assert!(!is_behind_after_review(wiped(), 100, (120, false), Millis(0)));
    }

    #[test]
    fn it_waits_until_its_camp_has_had_its_say() {
        assert!(is_behind_after_review(wiped(), 80, (80, true), GATHERED - Millis(1)));
        assert!(is_behind_after_review(wiped(), 80, (0, false), Millis::hours(100)));
        assert_eq!(wiped().0.next_review(Millis(0)), Some(GATHERED));
    }

    #[test]
    fn it_waits_for_what_a_vehicle_had_no_time_to_give_it() {
        let (mut shelter, disk) = wiped();
        shelter.note_far_log(&up_to(90), &up_to(0));
        assert!(is_behind_after_review((shelter, disk), 80, (80, true), GATHERED));
    }
}
