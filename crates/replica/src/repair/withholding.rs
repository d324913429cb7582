//! What a device withholds and refuses while it waits after a repair, and the events that end the wait.

use floodline_api::{Found, Refusal, Request};
use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_record::{Draft, RecordId, Update, original_in};

use super::catch_up::CampLogs;
use super::remembered::Others;
use super::wait::{View, awaits_lost_positions};
use crate::client::{Loss, NO_REQUEST, Seen, StrandedWrites};
use crate::districts::Surroundings;
use crate::gossip::state::GossipState;
use crate::index::MAX_ABOUT_DEPTH;
use crate::link::message::{Bond, Query, ToHub};
use crate::link::{LOCAL, Links, Peer};
use crate::member::{LocalView, Pinning};
use crate::repair::RepairWait;
use crate::{LinkId, Replica, doubts};

/// A source that has given all that it has.
#[derive(Clone, Copy)]
pub(crate) enum Giver {
    Peer(LinkId),
    /// A drive that another device has filled, and that was taken in with nothing left out.
    Drive,
}

impl Giver {
    fn peer(self, links: &Links) -> Option<&Peer> {
        match self {
            Self::Peer(id) => links.peer(id),
            Self::Drive => None,
        }
    }
}

/// Decides what may be shown while a repair is being made good.
#[derive(Clone, Copy)]
pub(crate) struct Withholding<'a> {
    pub local: LocalView<'a>,
    pub stranded: StrandedWrites<'a>,
    pub repair_wait: &'a RepairWait,
    pub loss: &'a Loss,
}

impl Withholding<'_> {
    /// Whether the view may lack an update that the device showed before a repair.
    pub fn is_rolled_back(&self) -> bool {
        self.repair_wait.is_behind(self.view())
    }

    /// A hub that is a handheld may never have all that the device had shown.
    pub fn awaits_a_vehicle(&self) -> bool {
        self.local.has_cache() && self.repair_wait.needs_carrier() && self.withholds_any()
    }

    /// Whether some records are not shown because of a repair.
    pub fn withholds_any(&self) -> bool {
        self.is_rolled_back() || self.awaits_own_write()
    }

    /// Whether the view lacks a write of the device's own, and nobody has had it written again or given it up.
    pub fn awaits_own_write(&self) -> bool {
        self.repair_wait.past().is_some()
            && (self.local.outbox.salvaged_unshown().any(|write| self.stranded.stand_in_for(write).is_none())
                || self.repair_wait.records_with_gone_edits(self.view()).next().is_some())
    }

    /// Whether a copy of this record, or of one that it is about, may be older than the device showed it before a repair.
    pub fn may_be_rolled_back(&self, id: RecordId) -> bool {
        let wait = &self.repair_wait;
        let is_newer = || match id.writer.device == self.local.me.device {
            true => wait.is_own_and_newer(id, &self.local.outbox.write_cursor.written),
            false => wait.is_newer(id, || Some(self.local.own_copy(id)?.origin?.at), self.stranded.wall),
        };
        if wait.past().is_none() || is_newer() {
            return false;
        }
        let lacks_own_write = |id| {
            self.local.outbox.salvaged_to(id).any(|write| self.stranded.stand_in_for(write).is_none())
                || wait.records_with_gone_edits(self.view()).any(|record| record == id)
        };
        let records =
            || std::iter::successors(Some(id), |&id| self.local.own_copy(id)?.subject()).take(MAX_ABOUT_DEPTH + 1);
        (self.is_rolled_back() && !records().all(|id| wait.is_spared(id) || self.has_regained(id, false)))
            || records().any(lacks_own_write)
    }

    /// Whether a request needs nothing from before the wait began.
    pub fn is_about_new_records(&self, request: &Request) -> bool {
        match *request {
            Request::Create(_) => true,
            Request::Read(id) | Request::Stage(id) | Request::Edit(id, _) => {
                self.repair_wait.is_own_and_newer(id, &self.local.outbox.write_cursor.written)
            }
            _ => false,
        }
    }

    /// What a new write must depend on besides all that the device has shown since the wait began.
    pub fn past_for_a_write(&self, gossip: &GossipState, write: &Update) -> Seen {
        let others = Others { me: self.local.me.device, gossip, membership: self.stranded.membership };
        let mut originals = write.changes.iter().filter_map(|change| original_in(&change.field));
        let is_stand_in = originals.any(|original| original.writer.device == others.me);
        self.repair_wait.past_for_a_write(self.local.disk, others, self.view(), is_stand_in)
    }

    fn view(&self) -> View<'_> {
        View::new(self.local.log, self.local.cache, self.local.has_cache())
    }

    fn has_regained(&self, id: RecordId, only_amounts: bool) -> bool {
        let LocalView { cache, me, .. } = self.local;
        // A repair empties a cache, which has a record again only once a hub has sent its copy.
        (!self.local.has_cache() || cache.pinning(id) == Some(Pinning::Exact))
            && self.local.outbox.salvaged_to(id).next().is_none()
            && self.local.own_copy(id).is_some_and(|copy| copy.has_create())
            && self.repair_wait.has_regained(id, only_amounts, me.device, self.view())
    }

    /// Even a name with no summary may be one that the device has shown corrected. A shelter that has been rolled back
    /// does not claim to cover every record, so it can leave such hits out, as long as the best one is not among them.
    pub fn without_older_hits(&self, mut found: Found) -> Result<Found, Refusal> {
        let older: Vec<_> = found.hits.extract_if(.., |hit| self.may_be_rolled_back(hit.record)).collect();
        let Some(best_older) = older.iter().map(|hit| hit.score).max_by(|a, b| a.total_cmp(b)) else {
            return Ok(found);
        };
        let has_better = found.hits.iter().any(|hit| hit.score > best_older);
        if has_better && !self.local.has_cache() && self.is_rolled_back() {
            Ok(found)
        } else {
            Err(Refusal::CatchingUp)
        }
    }

    /// A stocktake takes the place of the amounts in the device's copy, so one that the copy has lost would be taken off
    /// again. A write that is being written again says for itself which amounts it had.
    pub fn may_recount_wrongly(&self, id: RecordId, draft: &Draft) -> bool {
        self.may_be_rolled_back(id)
            && !self.has_regained(id, true)
            && !self.loss.is_accepted()
            && draft.may_recount(&self.local.own_copy(id).unwrap_or_default())
            && draft.set.keys().all(|field| original_in(field).is_none())
    }
}

impl Replica {
    /// Whether `Request::CarryOn` would end a wait that a repair or a restore began. Even a read-only replica can do that.
    pub fn waits_after_repair(&self) -> bool {
        self.repair_wait.past().is_some() || self.past.is_behind(self.log.vector())
    }

    /// The cache has taken a refresh from this link: its hub's, or a passing vehicle's.
    pub(crate) fn note_refreshed_after_repair(&mut self, from: LinkId) {
        if from != LOCAL {
            self.note_neighbour_after_repair(Giver::Peer(from), Seen::default());
            if let Some(past) = self.repair_wait.past().cloned() {
                self.links.tell_hub(&mut self.cx, ToHub::Query(NO_REQUEST, Query::Vouch(past)));
            }
        }
    }

    fn note_neighbour_after_repair(&mut self, giver: Giver, within_reach: Seen) {
        let is_carrier = giver.peer(&self.links).is_some_and(|peer| peer.role != Role::Handheld);
        let view = View::new(&self.log, &self.cache, self.has_cache());
        self.repair_wait.note_neighbour(&mut *self.cx.disk, within_reach, is_carrier, self.me.device, view);
        self.review_rollback();
    }

    /// The view has moved on, and may have all that was shown.
    pub(crate) fn review_rollback(&mut self) {
        if self.repair_wait.past().is_some() && !self.withholding().is_rolled_back() {
            self.note_past_restored();
        }
    }

    /// The view has all that was shown. Records with a stranded edit may still wait.
    pub(crate) fn note_past_restored(&mut self) {
        self.resume_past(true);
        if self.withholding().awaits_own_write() {
            self.repair_wait.await_only_own_writes(&mut *self.cx.disk);
        } else {
            self.repair_wait.end(&mut *self.cx.disk);
        }
    }

    /// Makes later writes depend on the updates that were shown before the repair. The device's own count only once the
    /// view has them again, because the damage may have taken their last copies. A shelter that is still waiting leaves
    /// this to `past_for_a_write`, so that carrying on leaves nothing behind in its history.
    pub(crate) fn resume_past(&mut self, is_restored: bool) {
        let Some(past) = self.repair_wait.past().filter(|_| self.has_cache() || is_restored) else { return };
        let updates = past.updates.lasts().filter(|id| is_restored || id.writer.device != self.me.device);
        let updates: Vec<_> = updates.collect();
        if !updates.is_empty() {
            self.recorder().note_updates(Some(updates));
        }
    }

    /// A peer or a drive has given all that it can. What even a vehicle did not bring may be gone for good.
    pub(crate) fn settle_past(&mut self, giver: Giver) {
        self.review_past();
        if matches!(giver, Giver::Peer(id) if !self.exchanges.has_caught_up_with(&self.log, id)) {
            return;
        }
        if self.repair_wait.past().is_some() {
            // Segments that were behind a gap may still be on their way back into the log.
            let within_reach = Seen::everything_in(&self.orphans.reach_from(self.log.vector()));
            self.note_neighbour_after_repair(giver, within_reach);
        }
        let peer = giver.peer(&self.links);
        if self.orphans.spans().next().is_none() {
            let (me, peer, is_behind) = (self.me.device, peer.map(|it| it.device), self.withholding().is_rolled_back());
            doubts::note_caught_up(&mut *self.cx.disk, &self.log, &self.membership, me, peer, is_behind);
        }
        super::restored_writes::forget_lasting(&mut *self.cx.disk, &self.gossip, &self.membership);
        let is_last_resort = match peer.map(|peer| peer.bond) {
            Some(Bond::Camp) => false,
            // A thin link or a drive may be hours behind the camp's keepers.
            Some(Bond::Thin) | None => {
                !self.past.awaits_its_camp(&self.log, &CampLogs::of(&self.links, &self.exchanges))
            }
            Some(Bond::Far | Bond::Aside | Bond::Handover) => true,
        };
        // Only a peer can list the cores that a shelter has lost.
        let is_waiting = match giver {
            Giver::Peer(_) => self.past.awaits_a_vehicle(self.log.vector()),
            Giver::Drive => self.past.is_behind(self.log.vector()),
        };
        if is_waiting && is_last_resort {
            self.past.give_up_past(&mut self.cx);
        }
    }

    /// The log has grown, a peer has spoken, or time has passed.
    pub(crate) fn review_past(&mut self) {
        let others = Others { me: self.me.device, gossip: &self.gossip, membership: &self.membership };
        let lacked = self.past.lacked(&self.log);
        if !lacked.is_empty() {
            let peers_logs =
                self.exchanges.iter().filter_map(|(&id, it)| Some((self.links.peer(id)?.device, &it.confirmed)));
            let mut inherited = self.outbox.write_cursor.written.clone();
            inherited.retain(|writer, _| writer != self.writer);
            self.repair_wait.await_remembered(&mut *self.cx.disk, &lacked, peers_logs, inherited, others);
        }
        let around = Surroundings { log: &self.log, membership: &self.membership, districts: &self.districts };
        self.past.review_past(&mut self.cx, around, &self.links, &self.exchanges);
        if self.has_cache() || self.repair_wait.past().is_none() {
            return;
        }
        for (&id, _) in self.exchanges.iter().filter(|(_, exchange)| exchange.peer_drained) {
            // What a thin link has brought may still be in its batch.
            let has_all_come = |bond| bond != Bond::Thin || self.exchanges.has_caught_up_with(&self.log, id);
            if let Some(peer) = self.links.peer(id).filter(|peer| has_all_come(peer.bond) && self.orphans.is_empty()) {
                self.repair_wait.note_drained(&mut *self.cx.disk, peer.device);
            }
        }
        if !self.past.is_behind(self.log.vector()) {
            let is_depended_on = |disk: &dyn Disk| awaits_lost_positions(disk, &self.outbox, self.log.vector());
            self.repair_wait.narrow(&mut *self.cx.disk, &self.log, others, is_depended_on);
            self.review_rollback();
        }
        if self.orphans.is_empty() {
            self.repair_wait.note_log_rebuilt(&mut self.cx, &self.log, &self.past);
        }
    }
}
