//! The edits that bring what only a cache's copy of a record has into the copy that survives.
//!
//! Each is worked out from `theirs`, which is the surviving copy with the edits that have been made so far.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::Edit;
use floodline_record::{
    About, Body, Field, GUEST, LostSum, Origin, Original, Record, RecordId, Slot, Timestamp, UpdateId, Value,
    add_origin,
};

use super::values;
use crate::member::{LostEdits, Outbox};
use crate::membership::Membership;
use crate::storage::rows::encode;

/// A record as this device showed it before going back, with its own latest writes.
pub(super) struct LastCopy {
    pub id: RecordId,
    pub record: Record,
    pub bodies: BTreeMap<UpdateId, Body>,
    pub lost: LostEdits,
    /// What the lost amounts come to, if they are not all known one by one.
    pub sum: Option<LostSum>,
}

/// The marker of a stand-in that has no amounts.
fn standing_for(id: UpdateId, at: Timestamp) -> BTreeMap<String, serde_json::Value> {
    Original { id, at, amounts: Vec::new(), absorbed: Vec::new() }.markers()
}

/// The record that it is about may have been lost too.
fn add_lost_origin(set: &mut BTreeMap<String, serde_json::Value>, id: RecordId, Origin { kind, about, .. }: Origin) {
    add_origin(set, id, kind, about.map(|about| About { seen: false, ..about }));
}

impl LastCopy {
    /// The updates whose values it has.
    pub fn writes(&self) -> BTreeSet<UpdateId> {
        self.record.fields.values().flat_map(|field| &field.values).map(|value| value.by).collect()
    }

    /// About what all its edits take, in the outbox and in the cache.
    pub fn room_needed(&self, outbox: &Outbox, membership: &Membership, theirs: &Record) -> u64 {
        let values = self.writes().into_iter().filter_map(|by| self.edit_restoring(outbox, membership, by, theirs));
        let edits = values
            .chain(self.edits_restoring_amounts(theirs))
            .chain(self.edits_restoring_sum(outbox, theirs))
            .chain(self.edits_restoring_check_ins(outbox, theirs))
            .chain(self.edit_restoring_origin(outbox, theirs))
            .chain(self.edit_disputing_counts(theirs));
        edits.map(|edit| 2 * encode(&edit.set).len() as u64 + 1024).sum()
    }

    /// Stand-ins for the lost amounts, but for those that another device has written again.
    pub fn edits_restoring_amounts(&self, theirs: &Record) -> Vec<Edit> {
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
    pub fn edit_disputing_counts(&self, theirs: &Record) -> Option<Edit> {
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

    /// An empty stand-in for each writer's last lost edit, so that every copy notices it turn up, and then the sum.
    pub fn edits_restoring_sum(&self, outbox: &Outbox, theirs: &Record) -> Vec<Edit> {
        let is_own = |edit| outbox.get(edit).is_some();
        let Some((sum, markers)) = self.sum.as_ref().and_then(|sum| Some((sum, sum.markers(theirs, is_own)?))) else {
            return Vec::new();
        };
        let awaited = sum.last_edits().filter(|&last| !is_own(last) && !theirs.has_amounts_of(last));
        let sets = awaited.map(|last| standing_for(last, self.time_of(last, self.record.latest.0))).chain([markers]);
        sets.map(|set| Edit { set, seen: Some(Vec::new()), ..Edit::default() }).collect()
    }

    /// A record has the time of only those updates whose values stand.
    fn time_of(&self, update: UpdateId, otherwise: Timestamp) -> Timestamp {
        let mut values = self.record.fields.values().flat_map(|field| &field.values);
        values.find(|value| value.by == update).map_or(otherwise, |value| value.at)
    }

    /// The values of a field in `theirs` that this copy has seen replaced, as originals or as stand-ins.
    fn outdated<'a>(&self, theirs: &'a Record, name: &str) -> Vec<&'a Value> {
        let ours = &self.record;
        let stands = |original| ours.fields[name].values.iter().any(|value| ours.original(value.by) == original);
        let is_outdated = |value: &&Value| {
            let original = theirs.original(value.by);
            [value.by, original].iter().any(|&it| ours.includes(self.id, it) == Some(true)) && !stands(original)
        };
        theirs.fields.get(name).into_iter().flat_map(|field| &field.values).filter(is_outdated).collect()
    }

    /// Stand-ins for the lost check-ins of guests who have left. `edit_restoring` must then check them out again, which
    /// leaves the notes by which they are found. A check-out keeps all that it replaces, so a check-in has to replace any
    /// earlier stay first, even if that check-in has been written again already.
    pub fn edits_restoring_check_ins(&self, outbox: &Outbox, theirs: &Record) -> Vec<Edit> {
        let mut edits = BTreeMap::<_, Edit>::new();
        for (name, field) in self.record.fields_under(GUEST) {
            let Some(check_out) = field.values.iter().find(|value| value.slot == Slot::Removed) else { continue };
            let standing = theirs.fields.get(name).into_iter().flat_map(|field| &field.values);
            let standing: BTreeSet<_> = standing.map(|value| theirs.original(value.by)).collect();
            let [check_ins, departed] = [&self.record, theirs].map(|copy| copy.departed_check_ins(name));
            let mut earlier = self.outdated(theirs, name);
            earlier.retain(|old| !check_ins.contains_key(&theirs.original(old.by)));
            for (by, guest) in check_ins {
                let is_due = if standing.contains(&by) {
                    !earlier.is_empty()
                } else {
                    !departed.contains_key(&by) && self.is_lost(outbox, theirs, by)
                };
                if is_due {
                    let set = || standing_for(by, self.time_of(by, check_out.at));
                    let edit = edits.entry(by).or_insert_with(|| Edit { set: set(), ..Edit::default() });
                    edit.set.insert(name.into(), guest);
                    edit.seen.get_or_insert_default().extend(earlier.iter().map(|old| old.by));
                }
            }
        }
        edits.into_values().collect()
    }

    /// Those in the outbox are written again from there.
    fn is_lost(&self, outbox: &Outbox, theirs: &Record, update: UpdateId) -> bool {
        theirs.includes(self.id, update) != Some(true) && outbox.get(update).is_none()
    }

    /// A lost create that has no value left to write again must still give the record its kind.
    pub fn edit_restoring_origin(&self, outbox: &Outbox, theirs: &Record) -> Option<Edit> {
        let origin = self.record.origin.filter(|_| theirs.origin.is_none() && outbox.get(self.id).is_none())?;
        let mut set = standing_for(self.id, origin.at);
        add_lost_origin(&mut set, self.id, origin);
        Some(Edit { set, seen: Some(Vec::new()), ..Edit::default() })
    }

    /// Writes an update's values again if it was lost, or if what they replaced was, so that older ones have come back.
    /// It replaces only what this copy had seen replaced, so a value that was written meanwhile stays beside it.
    pub fn edit_restoring(
        &self,
        outbox: &Outbox,
        membership: &Membership,
        by: UpdateId,
        theirs: &Record,
    ) -> Option<Edit> {
        let Self { id, record: ours, bodies, lost, .. } = self;
        let (is_lost, original) = (self.is_lost(outbox, theirs, by), ours.original(by));
        let lost_origin = ours.origin.filter(|_| is_lost && original == *id);
        // The device's own lost edits all get stand-ins, which replace each other by name.
        let may_have_replaced_lost = original != *id
            && theirs.includes(*id, by) != Some(true)
            && ours.superseded_in(*id, theirs, []).last_edits().iter().any(|&last| outbox.get(last).is_none());
        let (mut restored, mut replaced) = (ours.clone(), Vec::new());
        restored.fields.retain(|name, field| {
            field.values.retain(|value| value.by == by);
            let Some(value) = field.values.first_mut() else { return false };
            if let Slot::Long { name: Some(headline), .. } = &value.slot
                && !bodies.contains_key(&by)
            {
                // The device was never sent the text, but the person must still be found by name.
                value.slot = Slot::Short(headline.clone());
            }
            let surviving = theirs.fields.get(name).cloned().unwrap_or_default();
            // Another device may have written it again already, or only its name.
            let same = Vec::from_iter(surviving.values.iter().filter(|it| theirs.original(it.by) == original));
            let is_long = |value: &Value| matches!(value.slot, Slot::Long { .. });
            let outdated = self.outdated(theirs, name);
            let is_due = if same.is_empty() {
                is_lost && !theirs.is_superseded(original, name)
            } else {
                !outdated.is_empty()
                    || (is_lost && is_long(value) && !same.iter().any(|twin| is_long(twin)))
                    || (may_have_replaced_lost && !theirs.knows_what_was_replaced_by(original, name))
            };
            // A stocktake may have absorbed amounts that have not been written again.
            let is_sound = value.absorbed == 0 || lost.are_all || field.added == surviving.added;
            field.added = if lost_origin.is_some() { 0 } else { surviving.added };
            let is_restored = is_due && is_sound && values::values(membership, ours, field, bodies).is_some();
            replaced.extend(outdated.iter().chain(&same).map(|old| old.by).filter(|_| is_restored));
            is_restored
        });
        let mut edit = (!restored.fields.is_empty()).then(|| values::as_edit(membership, &restored, bodies))?;
        let at = restored.fields.values().flat_map(|field| &field.values).map(|value| value.at).next()?;
        edit.set.extend(standing_for(original, at));
        if may_have_replaced_lost {
            edit.set.extend(ours.superseded_in(*id, theirs, restored.fields.keys().map(|it| &**it)).markers(original));
        }
        lost_origin.into_iter().for_each(|origin| add_lost_origin(&mut edit.set, *id, origin));
        Some(Edit { seen: Some(replaced), ..edit })
    }
}
