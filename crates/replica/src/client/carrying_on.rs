//! Carrying on without updates that this device has shown, and that no log has any more.
//!
//! A hub could then only show it older versions, so it does not, and the device keeps to its cache. Only a person
//! can end that. What the cache alone still had is then written again, and so are the device's own writes that
//! depend on what was lost. Each new write names the one that it stands in for.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, Refusal, Reply, Request};
use floodline_record::{About, Body, Field, Origin, Original, Record, RecordId, Slot, UpdateId, Value, add_origin};
use rand_chacha::rand_core::RngCore;

use super::{Seen, values};
use crate::Replica;
use crate::client::read;
use crate::link::message::{Answer, Refresh};
use crate::log::Handed;
use crate::member::{LostEdits, Outbox, refresh};
use crate::membership::Membership;
use crate::repair::awaits_lost_positions;
use crate::storage::eviction::Use;
use crate::storage::migrations::LateMarker;
use crate::storage::rows::encode;
use crate::version::{HighWaterMarks, Span, VersionVector};

/// The positions in the cache that its hub has given up on.
#[derive(Default)]
pub(crate) struct Loss {
    pub positions: Vec<Span>,
    is_accepted: bool,
}

impl Loss {
    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    /// All that a cache with this vector has, but for what was lost.
    pub fn surviving(&self, cache: &VersionVector) -> Seen {
        let mut base = cache.clone();
        for lost in self.positions.iter().filter(|lost| cache.get(lost.stream) <= lost.last) {
            base.lower(lost.stream, lost.first.saturating_sub(1));
        }
        Seen { base, updates: HighWaterMarks::default() }
    }
}

/// What is left to do once the cache has taken the refresh that goes back.
pub(crate) struct Parting {
    own: HighWaterMarks,
    last_copies: Vec<LastCopy>,
}

/// A record as this device showed it before going back, with its own latest writes.
struct LastCopy {
    id: RecordId,
    record: Record,
    bodies: BTreeMap<UpdateId, Body>,
    lost: LostEdits,
}

impl LastCopy {
    /// The updates whose values it has.
    fn writes(&self) -> BTreeSet<UpdateId> {
        self.record.fields.values().flat_map(|field| &field.values).map(|value| value.by).collect()
    }

    /// Stand-ins for the lost amounts, but for those that another device has written again.
    fn edits_restoring_amounts(&self, theirs: &Record) -> Vec<Edit> {
        let due = self.lost.edits.iter().filter(|edit| !edit.amounts.is_empty() && !theirs.has_amounts_of(edit.id));
        // A marker cannot name the removal that its amount followed, but an amount of zero does.
        let was_restarted = |name: &str| {
            let [ours, theirs] = [&self.record, theirs].map(|it| it.fields.get(name).and_then(|it| it.values.first()));
            ours.zip(theirs).is_some_and(|(ours, theirs)| {
                (ours.by, &ours.slot, &theirs.slot) == (theirs.by, &Slot::Restarted, &Slot::Removed)
            })
        };
        let stand_ins = due.map(|edit| {
            let restarted = edit.amounts.iter().filter(|(name, _)| was_restarted(name));
            let add = restarted.map(|(name, _)| (name.to_string(), 0)).collect();
            Edit { set: edit.original().markers(), add, ..Edit::default() }
        });
        stand_ins.collect()
    }

    /// If it cannot tell which amounts were lost, it sets each count that it last showed beside the one that survives.
    /// A person then sees that they disagree. A count that it last showed as cleared is disputed by a removal.
    fn edit_disputing_counts(&self, theirs: &Record) -> Option<Edit> {
        let counts = |field: &Field| Vec::from_iter(field.values.iter().filter_map(|value| field.count(value)));
        let disputed = self.record.fields.iter().filter(|_| !self.lost.are_all).filter_map(|(name, ours)| {
            let surviving = theirs.fields.get(name).cloned().unwrap_or_default();
            let count = if ours.values.is_empty() { ours.added } else { *counts(ours).first()? };
            let differs = ours.added != surviving.added && !counts(&surviving).contains(&count);
            differs.then(|| (name.to_string(), count.into()))
        });
        let set: BTreeMap<_, _> = disputed.collect();
        let cleared = self.record.fields.iter().filter(|(name, ours)| {
            let is_lost = |removal: &Value| theirs.includes(self.id, removal.by) != Some(true);
            let has_come_back = |surviving: &Field| {
                ours.added != surviving.added && surviving.values.iter().all(|value| value.slot != Slot::Removed)
            };
            let was_cleared = ours.is_gone() && ours.values.iter().all(is_lost);
            !self.lost.are_all && was_cleared && theirs.fields.get(*name).is_some_and(has_come_back)
        });
        let unset: Vec<_> = cleared.map(|(name, _)| name.to_string()).collect();
        (!set.is_empty() || !unset.is_empty()).then(|| Edit { set, unset, seen: Some(Vec::new()), ..Edit::default() })
    }
}

/// The record that it is about may have been lost too.
fn add_lost_origin(set: &mut BTreeMap<String, serde_json::Value>, id: RecordId, Origin { kind, about, .. }: Origin) {
    add_origin(set, id, kind, about.map(|about| About { seen: false, ..about }));
}

/// A lost create that has no value left to write again must still give the record its kind.
fn edit_restoring_origin(
    outbox: &Outbox,
    LastCopy { id, record: ours, .. }: &LastCopy,
    theirs: &Record,
) -> Option<Edit> {
    let origin = ours.origin.filter(|_| theirs.origin.is_none() && outbox.get(*id).is_none())?;
    let mut set = Original { id: *id, at: origin.at, amounts: Vec::new(), absorbed: Vec::new() }.markers();
    add_lost_origin(&mut set, *id, origin);
    Some(Edit { set, seen: Some(Vec::new()), ..Edit::default() })
}

/// Writes an update's values again if it was lost, or if what they replaced was, so that older ones have come back.
/// It replaces only what the last copy had seen replaced, so a value that was written meanwhile stays beside it.
fn edit_restoring(
    outbox: &Outbox,
    membership: &Membership,
    last: &LastCopy,
    by: UpdateId,
    theirs: &Record,
) -> Option<Edit> {
    let LastCopy { id, record: ours, bodies, lost } = last;
    // Those in the outbox are written again from there.
    let is_lost = theirs.includes(*id, by) != Some(true) && outbox.get(by).is_none();
    let lost_origin = ours.origin.filter(|_| is_lost && ours.original(by) == *id);
    let (mut restored, mut replaced) = (ours.clone(), Vec::new());
    restored.fields.retain(|name, field| {
        let surviving = theirs.fields.get(name).cloned().unwrap_or_default();
        let writes = surviving.values.iter().map(|value| value.by);
        // Another device may have written it again already.
        let (same, mut older): (Vec<_>, Vec<_>) = writes.partition(|&it| theirs.original(it) == ours.original(by));
        older.retain(|&old| ours.includes(*id, old) == Some(true) && field.values.iter().all(|it| it.by != old));
        let has_all_amounts = lost.are_all || field.added == surviving.added;
        field.values.retain(|value| {
            let is_missing = is_lost && same.is_empty() && surviving.values.iter().all(|it| it.slot != value.slot);
            // A stocktake may have absorbed amounts that have not been written again.
            let is_sound = value.absorbed == 0 || has_all_amounts;
            value.by == by && is_sound && (is_missing || (!same.is_empty() && !older.is_empty()))
        });
        field.added = if lost_origin.is_some() { 0 } else { surviving.added };
        let is_restored = !field.values.is_empty() && values::values(membership, ours, field, bodies).is_some();
        replaced.extend(older.into_iter().chain(same).filter(|_| is_restored));
        is_restored
    });
    let mut edit = (!restored.fields.is_empty()).then(|| values::as_edit(membership, &restored, bodies))?;
    let at = restored.fields.values().flat_map(|field| &field.values).map(|value| value.at).next()?;
    edit.set.extend(Original { id: ours.original(by), at, amounts: Vec::new(), absorbed: Vec::new() }.markers());
    lost_origin.into_iter().for_each(|origin| add_lost_origin(&mut edit.set, *id, origin));
    Some(Edit { seen: Some(replaced), ..edit })
}

impl Replica {
    pub(super) fn carry_on(&mut self) -> Result<Reply, Refusal> {
        // Writes that were made after a repair depend on what was shown before it, which the person now gives up on. They
        // are written again, but only once a shelter or a vehicle has failed to bring that.
        let may_part = self.has_cache() && !self.is_read_only && self.loss.positions.is_empty();
        if may_part
            && !self.repair_wait.needs_carrier()
            && awaits_lost_positions(&*self.cx.disk, &self.outbox, self.local().vector())
        {
            self.repair_wait.end(&mut *self.cx.disk);
            self.part_with_lost(Parting { own: self.cache.cut.heads.clone(), last_copies: Vec::new() });
            return Ok(Reply::Done);
        }
        if self.waits_after_repair() && self.loss.positions.is_empty() {
            if may_part && self.withholding().is_rolled_back() {
                self.recorder().rest_on_view();
            }
            self.repair_wait.end(&mut *self.cx.disk);
            if self.past.is_behind(self.log.vector()) {
                self.past.give_up_past(&mut self.cx);
            }
            return Ok(Reply::Done);
        }
        if self.loss.positions.is_empty() {
            return Err(Refusal::Invalid("nothing that this device has shown has been given up for lost".into()));
        }
        self.loss.is_accepted = true;
        self.subscribe_afresh();
        Ok(Reply::Done)
    }

    /// Nothing if there is no room to write the last values again. The person is then asked again.
    pub(crate) fn prepare_to_part(&mut self, refresh: &Refresh) -> Option<Parting> {
        let (device, included) = (self.me.device, self.cache.cut.heads.clone());
        self.cache.fold(&mut *self.cx.disk, |id| id.writer.device == device && !included.has(id));
        let (mut last_copies, mut bytes) = (Vec::new(), 0);
        for (id, copy) in refresh.copies.iter().filter(|(id, _)| self.cache.pinning(*id).is_some()) {
            let (last, mut next) = (self.last_copy(*id, copy), copy.clone());
            let unplaced = self.outbox.beyond().filter(|own| own.record() == *id && !refresh.heads.has(own.id));
            unplaced.for_each(|own| next.apply(own));
            let values = last
                .writes()
                .into_iter()
                .filter_map(|by| edit_restoring(&self.outbox, &self.membership, &last, by, &next));
            let edits = values.chain(last.edits_restoring_amounts(&next)).chain(last.edit_disputing_counts(&next));
            let edits = edits.chain(edit_restoring_origin(&self.outbox, &last, &next));
            // Each takes room in the outbox and in the cache.
            let more: usize = edits.map(|edit| 2 * encode(&edit.set).len() + 1024).sum();
            last_copies.extend((more > 0).then_some(last));
            // What it has only borrowed is written again if there is room left.
            bytes += if self.cache.owns(*id) { more } else { 0 };
        }
        last_copies.sort_by_key(|last| !self.cache.owns(last.id));
        // The refresh takes its room first.
        self.loss.is_accepted =
            bytes == 0 || self.make_room_for(Use::OwnWrite, bytes as u64 + refresh::room_for(&*self.cx.disk, refresh));
        self.loss.is_accepted.then(|| Parting { own: refresh.heads.clone(), last_copies })
    }

    pub(crate) fn part_with_lost(&mut self, Parting { own, last_copies }: Parting) {
        self.loss = Loss::default();
        self.clients.shown_copies = Default::default();
        self.outbox.give_up_pasts(&mut *self.cx.disk);
        self.recorder().rest_on_view();
        // Its own writes may be among the lost.
        self.cache.cut.heads = own.clone();
        let device = self.me.device;
        self.cache.fold(&mut *self.cx.disk, |id| id.writer.device == device && !own.has(id));
        self.outbox.write_off(&mut *self.cx.disk, &own);
        self.outbox = Outbox::open(&*self.cx.disk, &own);
        self.writer.incarnation = self.cx.rng.next_u32();
        // A count absorbs every amount in the copy that it is written on, so amounts come first, and each edit is
        // worked out from the copy as it is by then.
        for last in &last_copies {
            let edits = last.edits_restoring_amounts(&self.local().own_copy(last.id).unwrap_or_default());
            edits.into_iter().for_each(|edit| self.restore(last.id, Some(edit)));
        }
        self.write_own_again();
        for last in &last_copies {
            for by in last.writes() {
                self.restore(
                    last.id,
                    edit_restoring(
                        &self.outbox,
                        &self.membership,
                        last,
                        by,
                        &self.local().own_copy(last.id).unwrap_or_default(),
                    ),
                );
            }
            self.restore(
                last.id,
                edit_restoring_origin(&self.outbox, last, &self.local().own_copy(last.id).unwrap_or_default()),
            );
            self.restore(last.id, last.edit_disputing_counts(&self.local().own_copy(last.id).unwrap_or_default()));
        }
        self.subscribe_afresh();
    }

    fn restore(&mut self, id: RecordId, edit: Option<Edit>) {
        if let Some(Err(refusal)) = edit.map(|edit| self.edit(id, edit, &Answer::Nothing)) {
            tracing::warn!(record = %id, %refusal, "could not write a lost value again");
        }
    }

    /// Its own writes that depend on what was lost would otherwise be held back for good. It leaves room for new
    /// writes, and lists as stranded those that it does not get to.
    fn write_own_again(&mut self) {
        let (mut renamed, written_off) = (BTreeMap::new(), self.outbox.written_off().map(|(_, number)| number));
        for number in written_off.collect::<BTreeSet<_>>() {
            let Some(Handed { write, .. }) = Outbox::row(&*self.cx.disk, number) else { continue };
            if !self.make_room_for(Use::Notice, 2 * write.bytes()) {
                return;
            }
            let (original, stranded) = (write.update.id, self.stranded().describe(write));
            let written = match (stranded.written_again, stranded.into_request(&renamed)) {
                (Some(stand_in), _) => Ok(stand_in),
                (None, Request::Create(create)) => self.create(create, &Answer::Nothing).map(|written| written.update),
                (None, Request::Edit(id, edit)) => self.edit(id, edit, &Answer::Nothing).map(|written| written.update),
                (None, _) => continue,
            };
            renamed.extend(written.ok().map(|stand_in| (original, stand_in)));
        }
    }

    fn last_copy(&self, id: RecordId, theirs: &Record) -> LastCopy {
        let (record, placed) = (self.local().own_copy(id).unwrap_or_default(), self.cache.get(&*self.cx.disk, id));
        let mut lost = LostEdits::between(&*self.cx.disk, id, &placed.unwrap_or_default(), theirs);
        lost.edits.retain(|edit| self.outbox.get(edit.id).is_none());
        let bodies = record.bodies().into_iter().filter_map(|(by, digest)| {
            Some((by, read::own_body(self.bodies(), &*self.cx.disk, &self.outbox, id, by, digest)?))
        });
        LastCopy { id, bodies: bodies.collect(), record, lost }
    }

    pub(crate) fn mark_old_stand_ins(&mut self) {
        for marker in LateMarker::all(&*self.cx.disk) {
            let Some((record, edit)) = marker.edit(self.local(), &self.stand_ins) else { continue };
            match self.edit(record, edit, &Answer::Nothing) {
                Ok(written) => marker.note_written(&mut *self.cx.disk, &mut self.stand_ins, written.update),
                // The next start tries again.
                Err(refusal) => tracing::warn!(%record, %refusal, "could not mark a write as written again"),
            }
        }
    }
}
