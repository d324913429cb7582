//! Finding what a revoked device overwrote, so that a person can write it again. For a device that is only lost, that
//! is just what it overwrote with long values that never arrived.
//!
//! A record keeps no history, but a shelter's log does. It is read twice: for the device's edits, and then for every
//! update to the records that they touched.

mod departures;
mod details;
mod lineage;
mod lost_texts;

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, EntryId, GUEST, LEFT_AS, RESTORED, SAME, Stamp, ValueView, WITHHELD, WITHHELD_AS};
use floodline_record::{
    AGAIN, Action, Change, DeviceId, Field, Original, Record, RecordId, Slot, Timestamp, Update, UpdateId, Value,
};
use serde::{Deserialize, Serialize};
use serde_json::Value as JsonValue;

use self::details::Details;
use self::lineage::Lineage;
pub(super) use self::lost_texts::LostTexts;
use self::lost_texts::Turn;
use crate::bodies::BodyReader;
use crate::client::authority::{is_by_revoked, is_by_revoked_shelter, is_by_shelter, is_in_force};
use crate::custody::holdings::{BodyRange, Lane};
use crate::encounters::positions::Positions;
use crate::log::Offset;
use crate::member::LocalView;
use crate::membership::Membership;
use crate::version::Span;

/// The items of the log, or the records, that one step deals with.
const STEP: usize = 32;
/// The longest name of a field that leaves room for `RESTORED` before it.
const MAX_DATED_FIELD_BYTES: usize = 87;

/// A search that is under way.
pub struct Undoing {
    device: DeviceId,
    since: Timestamp,
    /// Where it is in the log, in the first pass and then in the second. A pass that is over has nothing.
    passes: [Option<Offset>; 2],
    suspect: BTreeSet<UpdateId>,
    /// Those of them whose bodies never came here, and are covered by another device's receipt.
    pledged: BTreeSet<UpdateId>,
    /// The updates to each record that has a suspect edit, in causal order.
    histories: BTreeMap<RecordId, Vec<Update>>,
    collected: BTreeSet<UpdateId>,
    /// The records whose texts are to be sent for.
    wanted: BTreeMap<RecordId, Turn>,
    pub undone: Undone,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Undone {
    /// Each writes one earlier value again, in place of the suspect ones.
    pub edits: Vec<(RecordId, Edit)>,
    /// For each count among those, the sum of its amounts when its edit was worked out. See [`Replica::put_back`].
    #[serde(default)]
    pub sums: Vec<(RecordId, String, i64)>,
    /// Fields whose earlier value is long, and not on this device.
    pub elsewhere: Vec<(RecordId, String)>,
    /// Fields whose present value is long, and may be on another device. They have been sent for, and stay as they are.
    pub awaited: Vec<(RecordId, String)>,
    /// Those for which there was no room among the device's requests. They have their turn when the search is repeated.
    #[serde(default)]
    pub queued: Vec<(RecordId, String)>,
    /// Fields that cannot be put back, such as one whose name leaves no room for the stamp that its earlier value needs.
    pub by_hand: Vec<(RecordId, String)>,
    /// Counts that the device added to, or took from. Only a new count can put those right.
    pub counts: Vec<(RecordId, String)>,
    /// Fields that a final erasure has destroyed, so that there is nothing to put back.
    #[serde(default)]
    pub erased: Vec<(RecordId, String)>,
    /// The positions that a revoked shelter gave camps before the theft. Each is to be set again.
    #[serde(default)]
    pub positions: Vec<floodline_api::Locate>,
}

/// One field of a record that has a suspect edit.
struct FieldPlan<'a> {
    id: RecordId,
    name: &'a str,
    record: &'a Record,
    history: &'a [Update],
    tainted: Option<&'a Tainted>,
    /// Its present values that are to go, and the rest.
    void: Vec<&'a Value>,
    sound: Vec<&'a Value>,
}

/// The values of one guest's field that have details from a thief, by their updates. Each has what it would be without
/// those, if that can be told.
type Tainted = BTreeMap<UpdateId, Option<JsonValue>>;

impl Undoing {
    /// For the edits that the device itself stamped with that time or later.
    pub fn new(device: DeviceId, since: Timestamp) -> Self {
        let (suspect, pledged, histories, collected, wanted, undone) = Default::default();
        Self { device, since, passes: [Some(0); 2], suspect, pledged, histories, collected, wanted, undone }
    }

    /// Adds an update to its record's history, if that record has a suspect edit.
    fn collect(&mut self, update: &Update) {
        if let Some(history) = self.histories.get_mut(&update.record())
            && self.collected.insert(update.id)
        {
            history.push(update.clone());
        }
    }
}

/// The stamp that an update wrote in a `RESTORED` field.
fn stamp_by(stamps: &Field, by: UpdateId) -> Option<Stamp> {
    match &stamps.values.iter().find(|it| it.by == by)?.slot {
        Slot::Short(stamp) => Stamp::deserialize(stamp.parse()).ok(),
        _ => None,
    }
}

/// When a value was written, or first written if a shelter has put it back.
pub(crate) fn first_stamp(membership: &Membership, record: &Record, field: &str, value: &Value) -> Stamp {
    let stamps = record.fields.get(&*[RESTORED, field].concat());
    let believed = stamps.filter(|_| is_by_shelter(membership, record, value.by));
    believed.and_then(|stamps| stamp_by(stamps, value.by)).unwrap_or(Stamp { at: value.at.0, by: value.by })
}

/// Gives a value that has been put back the standing of its first writer, in place of the shelter's.
pub(crate) fn credit_first_writer(membership: &Membership, record: &Record, field: &str, value: &mut ValueView) {
    let Some(stamps) = value.by_shelter.then(|| record.fields.get(&*[RESTORED, field].concat())).flatten() else {
        return;
    };
    if let Some(Stamp { by, .. }) = value.by.and_then(|by| stamp_by(stamps, by)) {
        value.by_shelter = is_by_shelter(membership, record, by);
        value.revoked = is_by_revoked(membership, record, by);
        value.by_revoked_shelter = is_by_revoked_shelter(membership, record, by);
    } else if ["age", "sex", "expires"].contains(&field) || field.starts_with(GUEST) || field.contains(SAME) {
        // A shelter's word in these can take protection away or hide a record, and a handheld may have overwritten the stamp.
        value.by_shelter = stamps.values.iter().all(|stamp| is_by_shelter(membership, record, stamp.by));
    }
}

/// The first writing of a value that this update has put back. Any device can write a stamp, so only a shelter's
/// is believed.
fn stamp_in(membership: &Membership, record: &Record, update: &Update, field: &str) -> Option<Stamp> {
    let change = update.changes.iter().find(|change| change.field.strip_prefix(RESTORED) == Some(field))?;
    let Action::Set(stamp) = &change.action else { return None };
    Stamp::deserialize(stamp.parse()).ok().filter(|_| is_by_shelter(membership, record, update.id))
}

/// The record that a history leads to, and the lineage of each of its fields.
fn replay(membership: &Membership, history: &[Update]) -> (Record, BTreeMap<Box<str>, Lineage>) {
    let (mut record, mut lineages) = (Record::default(), BTreeMap::<_, Lineage>::new());
    for update in history {
        let fields = update.changes.iter().map(|change| &change.field).filter(|field| update.rewrites(field));
        let writers = |name| record.fields.get(name).into_iter().flat_map(|it: &Field| &it.values).map(|it| it.by);
        let before: Vec<_> = fields.map(|name| (name, Vec::from_iter(writers(name)))).collect();
        record.apply(update);
        for (name, mut replaced) in before {
            let values = &record.fields[name].values;
            let Some(value) = values.iter().find(|value| value.by == update.id) else { continue };
            // It may name a value that a concurrent edit has replaced already, and replace a twin without naming it.
            replaced.retain(|&by| values.iter().all(|value| value.by != by));
            replaced.extend(update.replaces_in(name));
            let first = stamp_in(membership, &record, update, name).map(|stamp| stamp.by);
            let first = first.filter(|_| !departures::is_interim(membership, &record, history, update, name));
            lineages.entry(name.clone()).or_default().add(value.clone(), first, replaced);
        }
    }
    (record, lineages)
}

fn first_writing(membership: &Membership, plan: &FieldPlan, value: &Value) -> JsonValue {
    let update = plan.history.iter().rfind(|update| update.id == value.by);
    let earlier = update.and_then(|update| stamp_in(membership, plan.record, update, plan.name));
    serde_json::json!(earlier.unwrap_or(Stamp { at: value.at.0, by: value.by }))
}

/// For a field that had no value before the void ones.
fn edit_emptying(membership: &Membership, plan: &FieldPlan) -> Edit {
    let FieldPlan { name, record, .. } = *plan;
    let mut edit = Edit { seen: Some(Vec::new()), ..Edit::default() };
    // A name travels in the summary, so it is not lost with the rest of a long value.
    let named = plan.void.iter().find_map(|&value| match &value.slot {
        Slot::Long { name: Some(json), .. } if !is_by_revoked(membership, record, value.by) => {
            Some((value, json.parse()))
        }
        _ => None,
    });
    if let Some((value, person)) = named {
        let json =
            if name.starts_with(GUEST) && person.is_string() { serde_json::json!({ "name": person }) } else { person };
        edit.set.insert(name.into(), json);
        let stamp = || (format!("{RESTORED}{name}"), first_writing(membership, plan, value));
        edit.set.extend((name.len() <= MAX_DATED_FIELD_BYTES).then(stamp));
    } else {
        edit.unset.push(name.into());
        // Honest amounts count though nothing was there to add them to.
        let honest = plan.history.iter().filter(|update| !is_by_revoked(membership, record, update.id));
        let amounts = honest.filter(|update| update.original() == update.id).flat_map(amounts_in);
        let sum = amounts.filter(|(field, _)| field == name).fold(0, |sum, (_, amount)| amount.wrapping_add(sum));
        add_to_count(&mut edit, name, sum);
    }
    edit
}

/// Of the `suspect` updates, those that are a record's create or another device's edit, written again. Undoing one
/// would undo its original too. One that differs from an original that is here is forged, and is left out.
/// Each comes with whether its original is here.
fn true_copies<'a>(
    membership: &Membership,
    history: &'a [Update],
    suspect: &BTreeSet<UpdateId>,
) -> Vec<(&'a Update, bool)> {
    let is_revoked = |id: UpdateId| membership.is_revoked(id.writer.device);
    let stand_ins = history.iter().filter(|it| suspect.contains(&it.id) && it.original() != it.id);
    let copies = stand_ins.filter(|it| match it.origin() {
        Some(_) => is_revoked(it.id) || is_revoked(it.original()),
        None => is_revoked(it.id) && !is_revoked(it.original()),
    });
    let checked = copies.filter_map(|copy| {
        let Some(original) = history.iter().find(|it| it.id == copy.original()) else { return Some((copy, false)) };
        let mut changes =
            copy.changes.iter().filter(|change| !change.field.starts_with(AGAIN) && change.action != Action::Add(0));
        let is_copied =
            |it: &Change| original.changes.iter().any(|old| (&old.field, &old.action) == (&it.field, &it.action));
        changes.all(is_copied).then_some((copy, true))
    });
    checked.collect()
}

/// The updates that put a suspect value back when another stolen device's edits were undone, and those edits.
fn putting_back(
    membership: &Membership,
    record: &Record,
    history: &[Update],
    suspect: &BTreeSet<UpdateId>,
) -> BTreeSet<UpdateId> {
    let is_revoked = |id: UpdateId| is_by_revoked(membership, record, id);
    // The revoked devices' updates so far, and those that put their values back.
    let (mut found, mut thieves) = (BTreeSet::new(), Vec::new());
    for update in history {
        let stamps = update.changes.iter().filter_map(|change| match &change.action {
            Action::Set(stamp) if is_by_shelter(membership, record, update.id) => {
                Some((change.field.strip_prefix(RESTORED)?, Stamp::deserialize(stamp.parse()).ok()?.by))
            }
            _ => None,
        });
        let stamps: Vec<_> = stamps.filter(|&(_, first)| is_revoked(first)).collect();
        for &(field, first) in stamps.iter().filter(|(_, first)| suspect.contains(first)) {
            let between = thieves.iter().copied().rev().take_while(|&id| id != first).collect();
            found.extend(&overwritten_by(&update.replaces_in(field), field, history, &between) & &between);
            found.insert(update.id);
        }
        thieves.extend((is_revoked(update.id) || !stamps.is_empty()).then_some(update.id));
    }
    found
}

/// What a search reads.
pub(super) struct Undoer<'a> {
    pub local: LocalView<'a>,
    pub bodies: BodyReader<'a>,
    pub membership: &'a Membership,
    pub lost_texts: LostTexts<'a>,
}

impl Undoer<'_> {
    /// Does a short step of the search. Returns whether there is more to do.
    pub fn step(&self, search: &mut Undoing) -> bool {
        let Some((pass, from)) = search.passes.iter().enumerate().find_map(|(pass, at)| Some((pass, (*at)?))) else {
            for _ in 0..STEP {
                let Some((id, history)) = search.histories.pop_first() else {
                    search.undone.positions =
                        Positions::before_theft(search.device, search.since, self.lost_texts.gossip, self.membership);
                    return false;
                };
                self.plan_undoing(id, &history, search);
            }
            return true;
        };
        let items: Vec<_> =
            self.local.log.items_from(from).take(STEP).map(|(position, item)| (position, item.span)).collect();
        search.passes[pass] = items.last().map(|(position, _)| position + 1);
        for (_, span) in items {
            let membership = self.membership;
            let has_body = |id| self.bodies.body_store.has_body(self.local.disk, id);
            self.local.log.visit(self.local.disk, span, |n, update| {
                let writer = update.id.writer.device;
                if pass == 0 {
                    let is_unreadable = || membership.is_lost(writer) && update.body.is_some() && !has_body(update.id);
                    let is_its = writer == search.device && (membership.is_revoked(writer) || is_unreadable());
                    let is_for_it = || update.stands_for().any(|original| original.writer.device == search.device);
                    let is_its = is_its || (membership.is_revoked(search.device) && is_for_it());
                    if is_its && !update.is_create() && update.at >= search.since {
                        search.suspect.insert(update.id);
                        search.histories.entry(update.record()).or_default();
                        let body = BodyRange { lane: Lane::of(update), span: Span { first: n, last: n, ..span } };
                        // A receipt also covers a body that was left out of its bundle because it had been replaced.
                        if !self.bodies.body_store.held().covers(body) && self.lost_texts.is_pledged(body) {
                            search.pledged.insert(update.id);
                        }
                    }
                } else {
                    search.collect(update);
                }
            });
        }
        // A full shelter shows writes of its own that its log has no room for.
        if search.passes == [None; 2] {
            self.local.outbox.beyond().for_each(|update| search.collect(&update));
        }
        true
    }

    fn plan_undoing(&self, id: RecordId, arrived: &[Update], search: &mut Undoing) {
        let Undoing { suspect, pledged, wanted, undone, .. } = search;
        let history = &after_what_they_replace(arrived)[..];
        let (mut record, lineages) = replay(self.membership, history);
        // Edits that claim to replace each other leave no value. One of them is taken to stand until there is another.
        let current = self.local.own_copy(id).filter(|_| history != arrived).unwrap_or_default();
        record.fields.extend(current.fields.into_iter().filter(|(_, field)| !field.values.is_empty()));
        let mut suspect: BTreeSet<_> =
            history.iter().map(|update| update.id).filter(|id| suspect.contains(id)).collect();
        for (copy, is_checked) in true_copies(self.membership, history, &suspect) {
            suspect.remove(&copy.id);
            if !is_checked && copy.origin().is_none() {
                // Only a person can tell whether it is what it claims to be.
                let stands = |name: &&str| record.fields[*name].values.iter().any(|value| value.by == copy.id);
                let names = copy.changes.iter().map(|it| &*it.field).filter(|name| !name.starts_with(AGAIN));
                undone.by_hand.extend(names.filter(stands).map(|name| (id, name.to_owned())));
                undone.counts.extend(amounts_in(copy).map(|(field, _)| (id, field)));
            }
        }
        let put_back = putting_back(self.membership, &record, history, &suspect);
        let is_thiefs =
            |by| put_back.contains(&by) || (suspect.contains(&by) && is_by_revoked(self.membership, &record, by));
        let amounts = history.iter().filter(|update| is_thiefs(update.id)).flat_map(amounts_in);
        undone.counts.extend(BTreeSet::from_iter(amounts.map(|(field, _)| (id, field))));

        let copied =
            self.copied_details(history, |by| suspect.contains(&by) && is_by_revoked(self.membership, &record, by));
        for (name, lineage) in &lineages {
            let field = &record.fields[name];
            // A mark may have been set in good faith, and only a person should lift it. A revoked device cannot have
            // lifted one, whereas anything that a shelter wrote in its place could.
            let is_mark = [WITHHELD, WITHHELD_AS].iter().any(|mark| EntryId::with_mark(id, name, mark).is_some());
            if EntryId::with_mark(id, name, WITHHELD).is_some()
                && field.values.iter().any(|value| is_thiefs(value.by))
                && is_in_force(self.membership, id, &record, field)
            {
                undone.by_hand.push((id, name.to_string()));
            }
            // A stamp belongs to the update that wrote it, so writing it again would only hide that it was tampered with.
            if is_mark
                || name.starts_with(RESTORED)
                || name.starts_with(AGAIN)
                || floodline_record::is_device_note(name)
            {
                continue;
            }
            if self.membership.erasures.condemned.get().takes_field(id, name) {
                let is_changed = field.values.iter().any(|value| suspect.contains(&value.by));
                undone.erased.extend(is_changed.then(|| (id, name.to_string())));
                continue;
            }
            let is_unreadable = |value: &Value| {
                suspect.contains(&value.by) && value.slot != Slot::Removed && self.json_of(field, value).is_none()
            };
            let is_overdue =
                |value: &Value| is_unreadable(value) && !pledged.contains(&value.by) && self.lost_texts.are_overdue(id);
            let unfinished = departures::unfinished(self.membership, &record, history, name, is_thiefs);
            let is_void = |value: &Value| {
                is_thiefs(lineage.first_writer(value.by))
                    || unfinished.contains(&value.by)
                    || (is_overdue(value) && self.lost_texts.have_no_holder_left())
            };
            let is_honest = |by| !is_by_revoked(self.membership, &record, by);
            let mut earlier = lineage.to_bring_back(&field.values, |it| is_void(it) || is_overdue(it), is_honest);
            if field.values.iter().any(|value| is_unreadable(value) && !is_void(value)) {
                // Beside a text that stays, a removal would give staff nothing to read.
                earlier.retain(|value| value.slot != Slot::Removed);
                undone.awaited.extend(earlier.is_empty().then(|| (id, name.to_string())));
                let hidden = lineage.to_bring_back(&field.values, |it| is_void(it) || is_unreadable(it), is_honest);
                let turn = if field.values.iter().any(|value| is_unreadable(value) && pledged.contains(&value.by)) {
                    Turn::HeldElsewhere
                } else if earlier.is_empty() && hidden.iter().any(|value| self.json_of(field, value).is_some()) {
                    Turn::HidesAValue
                } else if self.lost_texts.are_overdue(id) {
                    Turn::Overdue
                } else {
                    Turn::Other
                };
                wanted.entry(id).and_modify(|first| *first = turn.min(*first)).or_insert(turn);
            }
            let mut originals = BTreeSet::new();
            earlier.retain(|value| originals.insert(record.original(lineage.first_writer(value.by))));
            // A count that comes back leaves out the thief's amounts since.
            let with_amounts = |value: &Value| {
                let since = history.iter().rev().take_while(|update| update.id != value.by);
                let stolen = since.filter(|update| is_thiefs(update.id)).flat_map(amounts_in);
                let stolen = stolen.filter(|(field, _)| *field == **name).map(|(_, amount)| amount);
                // A removal that an honest amount followed is a count, even if it has come to zero.
                let is_restarted = history.iter().any(|it| !is_thiefs(it.id) && value.is_restarted_by(it, name));
                let slot = if is_restarted { Slot::Restarted } else { value.slot.clone() };
                Value { slot, absorbed: stolen.fold(value.absorbed, i64::wrapping_add), ..value.clone() }
            };
            let (void, sound) = field.values.iter().partition(|value| is_void(value));
            let plan = FieldPlan { id, name, record: &record, history, tainted: copied.get(name), void, sound };
            self.plan_field(plan, earlier.into_iter().map(with_amounts).collect(), undone);
        }
    }

    fn plan_field(&self, plan: FieldPlan, mut wanted: Vec<Value>, undone: &mut Undone) {
        let FieldPlan { id, name, record, tainted, ref void, ref sound, .. } = plan;
        for &value in sound.iter().filter(|value| tainted.is_some_and(|tainted| tainted.contains_key(&value.by))) {
            if value.slot != Slot::Removed {
                wanted.push(value.clone());
                continue;
            }
            // A guest's details outlast her check-out, and only a later note corrects them.
            let note = EntryId::of_field(id, name).mark(LEFT_AS);
            let is_corrected = |by| plan.history.iter().rev().take_while(|it| it.id != value.by).any(|it| it.id == by);
            let is_noted = match record.fields.get(&*note) {
                Some(note) => note.values.iter().any(|it| !is_corrected(it.by)),
                None => !record.departed_values(name).is_empty(),
            };
            undone.by_hand.extend(is_noted.then_some((id, note)));
        }
        if wanted.is_empty() {
            // A void check-out leaves a past stay, which must go if it has details from a thief.
            let is_harmless = |value: &&Value| tainted.is_none_or(|tainted| !tainted.contains_key(&value.by));
            let is_empty = void.iter().chain(sound).all(|value| value.slot == Slot::Removed);
            if void.is_empty() || (is_empty && void.iter().all(is_harmless)) {
                return;
            }
            // With nothing to bring back, a value that stands beside the void ones takes their place.
            wanted.extend(sound.first().map(|&value| value.clone()));
        }

        let field = &record.fields[name];
        let is_elsewhere = |value: &Value| value.slot != Slot::Removed && self.json_of(field, value).is_none();
        if wanted.iter().any(is_elsewhere) {
            let is_only_suspected = void.is_empty();
            return if is_only_suspected { &mut undone.by_hand } else { &mut undone.elsewhere }.push((id, name.into()));
        }
        let edits: Option<Vec<_>> = wanted.iter().map(|value| self.edit_putting_back(&plan, value)).collect();
        let Some(mut edits) = edits else { return undone.by_hand.push((id, name.into())) };
        if edits.is_empty() {
            edits.push(edit_emptying(self.membership, &plan));
        }
        // Only the last replaces the void values, so a run that is cut short can be repeated.
        let seen = edits.last_mut().and_then(|last| last.seen.as_mut());
        seen.into_iter().for_each(|seen| seen.extend(void.iter().map(|value| value.by)));
        let leaves_no_guest = name.starts_with(GUEST)
            && edits.iter().all(|edit| !edit.unset.is_empty())
            && sound.iter().all(|value| value.slot == Slot::Removed);
        if let Some(unset) = edits.pop_if(|_| leaves_no_guest) {
            let Some(all) = departures::edits(&plan, &wanted, unset) else {
                return undone.by_hand.push((id, name.into()));
            };
            edits = all;
        }
        if !name.starts_with(GUEST) && edits.iter().any(|edit| edit.set.get(name).is_none_or(JsonValue::is_i64)) {
            undone.sums.push((id, name.into(), field.added));
        }
        undone.edits.extend(edits.into_iter().map(|edit| (id, edit)));
    }

    /// A value that is put back must pass neither for new nor for the shelter's, so it goes with its first writing's
    /// stamp. Nothing if there is no room for that, or if it has details from a thief that cannot be taken out.
    fn edit_putting_back(&self, plan: &FieldPlan, value: &Value) -> Option<Edit> {
        let FieldPlan { name, record, tainted, .. } = *plan;
        let (field, mut edit) = (&record.fields[name], Edit { seen: Some(vec![value.by]), ..Edit::default() });
        match value.slot == Slot::Removed && field.count(value).is_none() {
            true => edit.unset.push(name.into()),
            false => {
                let untainted = tainted.and_then(|tainted| tainted.get(&value.by).cloned());
                edit.set.insert(name.into(), untainted.unwrap_or_else(|| self.json_of(field, value))?);
            }
        }
        if name.len() <= MAX_DATED_FIELD_BYTES {
            edit.set.insert(format!("{RESTORED}{name}"), first_writing(self.membership, plan, value));
        } else if value.slot != Slot::Removed && !is_by_shelter(self.membership, record, value.by) {
            return None;
        }
        Some(edit)
    }

    /// For each guest whom a thief has edited, the values that still have the thief's details. A check-out has those of
    /// the value that it removed.
    fn copied_details(&self, history: &[Update], is_thiefs: impl Fn(UpdateId) -> bool) -> BTreeMap<Box<str>, Tainted> {
        let edited = history.iter().filter(|update| is_thiefs(update.id)).flat_map(|update| &update.changes);
        let guests = edited.map(|change| &change.field).filter(|field| field.starts_with(GUEST));
        let mut found: BTreeMap<_, BTreeMap<UpdateId, Details>> = guests.map(|name| (name, BTreeMap::new())).collect();
        let positions: BTreeMap<_, _> = history.iter().enumerate().map(|(at, update)| (update.id, at)).collect();
        let mut record = Record::default();
        for update in history {
            let writers = |name| record.fields.get(name).into_iter().flat_map(|it| &it.values).map(|it| it.by);
            let before: Vec<_> =
                update.changes.iter().map(|it| (&it.field, Vec::from_iter(writers(&it.field)))).collect();
            record.apply(update);
            for (name, stood) in before {
                let (Some(details), Some(field)) = (found.get_mut(name), record.fields.get(name)) else { continue };
                let Some(value) = field.values.iter().find(|value| value.by == update.id) else { continue };
                let first = stamp_in(self.membership, &record, update, name).map(|stamp| stamp.by);
                let has_details = |by: &&UpdateId| details.contains_key(*by);
                // An update may be named for another field's sake, long after its value in this one was replaced.
                let replaces = update.replaces_in(name);
                let named = || replaces.iter().filter(has_details);
                let earlier = named().find(|by| stood.contains(by)).or_else(|| named().max_by_key(|by| positions[*by]));
                // An undo's own set has none of the details of the void values that it replaces.
                let earlier =
                    earlier.filter(|_| !departures::is_interim(self.membership, &record, history, update, name));
                let earlier = earlier.or(first.iter().find(has_details)).map(|by| &details[by]);
                let new = if value.slot == Slot::Removed {
                    earlier.cloned().unwrap_or_default()
                } else {
                    let json = self.json_of(field, value);
                    let by = first.unwrap_or(update.id);
                    Details::after(earlier, by, json.as_ref().and_then(JsonValue::as_object), first.is_some())
                };
                details.insert(update.id, new);
            }
        }
        let tainted = |details: BTreeMap<UpdateId, Details>| {
            let tainted = details.into_iter().filter(|(_, details)| details.are_tainted(&is_thiefs));
            tainted.map(|(by, details)| (by, details.without_thiefs(&is_thiefs))).collect()
        };
        found.into_iter().map(|(name, details)| (name.clone(), tainted(details))).collect()
    }

    fn json_of(&self, field: &Field, value: &Value) -> Option<JsonValue> {
        match (field.count(value), &value.slot) {
            (Some(count), _) => Some(count.into()),
            (_, Slot::Short(json)) => Some(json.parse()),
            (_, Slot::Long { index, digest, .. }) => {
                Some(self.bodies.get(value.by, *digest)?.0.get(usize::from(*index))?.parse())
            }
            (_, Slot::Removed | Slot::Restarted) => None,
        }
    }
}

/// Moves each update ahead of any that arrived first and claim to replace it, since that is how the merge treats them.
/// Where claims form a cycle, the one that closes it is left out.
fn after_what_they_replace(history: &[Update]) -> Vec<Update> {
    let mut left: BTreeMap<_, _> = history.iter().map(|update| (update.id, update)).collect();
    let (mut ordered, mut path, mut on_path) = (Vec::new(), Vec::new(), BTreeSet::new());
    for start in history {
        path.extend(left.remove(&start.id).map(|update| (update, update.replaces.iter())));
        while let Some((update, replaced)) = path.last_mut() {
            on_path.insert(update.id);
            if let Some(earlier) = replaced.find_map(|by| left.remove(by)) {
                path.push((earlier, earlier.replaces.iter()));
                continue;
            }
            let mut update = (*update).clone();
            update.replaces.retain(|by| !on_path.contains(by));
            on_path.remove(&update.id);
            ordered.push(update);
            path.pop();
        }
    }
    ordered
}

/// An update's amounts, with any that it has written again.
fn amounts_in(update: &Update) -> impl Iterator<Item = (String, i64)> {
    let own = Original::of(update).amounts.into_iter().map(|(field, amount)| (field.into(), amount));
    own.chain(update.amounts_written_again())
}

/// Adds to the count that an edit sets. A field that it unsets counts from zero.
pub(super) fn add_to_count(edit: &mut Edit, field: &str, amount: i64) {
    let count = edit.set.get(field).map_or(Some(0), JsonValue::as_i64);
    if let Some(count) = count.filter(|_| amount != 0) {
        edit.unset.retain(|unset| unset != field);
        edit.set.insert(field.into(), count.saturating_add(amount).into());
    }
}

/// The updates whose values of `field` were replaced by those in `bad`, directly or through other suspect updates.
fn overwritten_by(
    bad: &[UpdateId],
    field: &str,
    history: &[Update],
    suspect: &BTreeSet<UpdateId>,
) -> BTreeSet<UpdateId> {
    let mut found: BTreeSet<_> = bad.iter().copied().collect();
    for update in history.iter().rev().filter(|update| suspect.contains(&update.id)) {
        if found.contains(&update.id) && update.rewrites(field) {
            // Replacing a stand-in replaces its original too, even if the marker is false.
            found.extend(update.replaces_in(field).into_iter().chain([update.original()]));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::{Draft, Target};
    use serde_json::json;

    use super::*;
    use crate::link::message::Answer;
    use crate::log::{Handed, PreviousHash, Write};
    use crate::testbed::Testbed;

    pub(super) const DESK: usize = 0;
    pub(super) const PHONE: usize = 1;

    #[test]
    fn a_revoked_devices_edit_is_undone_though_a_ruling_wrote_it_again() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(DESK, json!({"name": "Ana Ruiz", "status": "alive"}));
        bed.meet(PHONE, DESK);
        let id = bed.edit(PHONE, report, json!({"set": {"status": "dead"}, "add": {"meals": 2}})).update;
        let original = Original { id, at: Timestamp(0), amounts: vec![("meals".into(), 2)], absorbed: Vec::new() };
        let mut set = original.markers();
        set.insert("status".into(), json!("dead"));
        // As after a ruling whose original has since arrived. A client could no longer ask for it.
        bed.devices[DESK].edit(report, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
        bed.ask(DESK, Request::Revoke(id.writer.device));

        let mut search = Undoing::new(id.writer.device, Timestamp(i64::MIN));
        while bed.devices[DESK].go_on_undoing(&mut search) {}
        assert_eq!(search.undone.counts, [(report, "meals".to_owned())]);
        let [(_, edit)] = &search.undone.edits[..] else { panic!("{:?}", search.undone.edits) };
        assert_eq!(edit.set["status"], "alive");
    }

    #[test]
    fn a_value_is_put_back_under_an_erasure_that_may_be_undone_and_is_named_under_a_final_one() {
        let mut bed = Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(0))]);
        let [ana, bo] =
            ["Ana Ruiz", "Bo Chen"].map(|name| bed.create(DESK, json!({"name": name, "status": "missing"})));
        bed.meet(1, DESK);
        [ana, bo].into_iter().for_each(|report| _ = bed.edit(1, report, json!({"set": {"status": "dead"}})));
        let [pending, final_one] = [ana, bo].map(|report| bed.erase(1, &[report.into()]));
        bed.meet(1, DESK);
        bed.confirm_with_key(DESK, final_one, 255).unwrap();

        let Undone { edits, erased, .. } = plan(&mut bed, 1);
        let [(record, edit)] = &edits[..] else { panic!("{edits:?}") };
        assert_eq!((*record, erased), (ana, vec![(bo, "status".into())]));
        assert_eq!(bed.devices[DESK].put_back(bo, edit.clone(), "status", None), Err(floodline_api::Refusal::Erased));
        bed.devices[DESK].put_back(ana, edit.clone(), "status", None).unwrap();
        assert!(bed.is_erased(DESK, ana));
        bed.undo(DESK, pending).unwrap();
        assert_eq!(bed.read(DESK, ana).unwrap().value("status"), Some(&json!("missing")));
    }

    /// Revokes a phone, and works out how to undo all its edits.
    pub(super) fn plan(bed: &mut Testbed, phone: usize) -> Undone {
        let thief = bed.devices[phone].me.device;
        bed.ask(DESK, Request::Revoke(thief));
        let mut search = Undoing::new(thief, Timestamp(i64::MIN));
        while bed.devices[DESK].go_on_undoing(&mut search) {}
        search.undone
    }

    pub(super) fn undo(bed: &mut Testbed, phone: usize) -> Undone {
        let undone = plan(bed, phone);
        undone.edits.iter().for_each(|(record, edit)| _ = bed.ask(DESK, Request::Edit(*record, edit.clone())));
        undone
    }

    /// The desk makes a record, and the phone then edits it.
    pub(super) fn vandalised(fields: JsonValue, edit: JsonValue) -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let record = bed.create(DESK, fields);
        bed.meet(PHONE, DESK);
        bed.read(PHONE, record).unwrap();
        bed.edit(PHONE, record, edit);
        bed.meet(PHONE, DESK);
        (bed, record)
    }

    /// Has the phone sign an edit of `status` that replaces whichever updates it likes, as a modified program could.
    fn forge(bed: &mut Testbed, record: RecordId, replaces: &[UpdateId]) -> UpdateId {
        let set = [("status".into(), json!("dead"))].into();
        let draft = Draft { set, seen: Some(Vec::new()), seen_elsewhere: replaces.into(), ..Draft::default() };
        let phone = &mut bed.devices[PHONE];
        let (id, chain) = match phone.outbox.write_cursor.last {
            Some(last) => (UpdateId { seq: last.seq + 1, ..last }, phone.outbox.chain),
            None => (UpdateId { writer: phone.writer, seq: 1 }, PreviousHash::default()),
        };
        let (update, body) = draft.into_update(id, phone.cx.wall, Target::Edit(record), &Record::default()).unwrap();
        let write = Write::sign(&phone.enrolment.secret, chain, update, body);
        let (needs, witnesses, seen) = (phone.local().frontier().clone(), Vec::new(), Default::default());
        let handed = Handed { write, needs, witnesses, seen, after: phone.outbox.write_cursor.last };
        phone.outbox.add(&mut *phone.cx.disk, handed, phone.cx.now);
        phone.hand_in();
        id
    }

    fn statuses(bed: &mut Testbed, device: usize, record: RecordId) -> JsonValue {
        bed.read(device, record).unwrap().fields["status"].iter().map(|it| it.value.clone()).collect()
    }

    #[test]
    fn a_value_that_was_falsely_replaced_before_it_arrived_is_put_back() {
        const FAR: usize = 2;
        let mut bed = Testbed::new(&[Shelter, Handheld, Shelter]);
        let report = bed.create(DESK, json!({"status": "missing"}));
        [PHONE, FAR].into_iter().for_each(|device| bed.meet(device, DESK));
        let alive = bed.edit(FAR, report, json!({"set": {"status": "alive"}})).update;
        forge(&mut bed, report, &[report, alive]);
        [PHONE, FAR].into_iter().for_each(|device| bed.meet(device, DESK));
        assert_eq!([DESK, FAR].map(|desk| statuses(&mut bed, desk, report)), [json!(["dead"]), json!(["dead"])]);
        undo(&mut bed, PHONE);
        assert_eq!(statuses(&mut bed, DESK, report), json!(["alive"]));
    }

    #[test]
    fn an_edit_that_follows_a_false_claim_on_its_id_stands() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(DESK, json!({"status": "missing"}));
        bed.meet(PHONE, DESK);
        forge(&mut bed, report, &Vec::from_iter((0..9).map(|n| UpdateId { seq: report.seq + n, ..report })));
        bed.meet(PHONE, DESK);
        for status in ["alive", "reunited"] {
            bed.edit(DESK, report, json!({"set": {"status": status}}));
            assert_eq!(statuses(&mut bed, DESK, report), json!([status]));
        }
    }

    #[test]
    fn what_two_edits_that_replace_each_other_overwrote_is_put_back_once() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(DESK, json!({"status": "alive"}));
        bed.meet(PHONE, DESK);
        let second = UpdateId { writer: bed.devices[PHONE].writer, seq: 2 };
        let first = forge(&mut bed, report, &[second]);
        assert_eq!(forge(&mut bed, report, &[report, first]), second);
        bed.meet(PHONE, DESK);
        undo(&mut bed, PHONE);
        assert_eq!(statuses(&mut bed, DESK, report), json!(["alive"]));
        assert!(plan(&mut bed, PHONE).edits.is_empty());
    }

    #[test]
    fn a_thiefs_mark_stays_and_is_listed() {
        let (mut bed, sighting) = vandalised(json!({"name": "Ana Ruiz"}), json!({"set": {WITHHELD: true}}));
        assert_eq!(undo(&mut bed, PHONE).by_hand, [(sighting, WITHHELD.to_owned())]);
        assert!(bed.read(DESK, sighting).unwrap().withheld.contains_key(WITHHELD));
    }

    #[test]
    fn a_stamp_that_a_thief_wrote_is_not_believed() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let stamp = json!({"at": 0, "by": bed.create(DESK, json!({"name": "Bo Chen"}))});
        let sighting = bed.create(PHONE, json!({"place": "Old quarry", "restored/place": stamp}));
        bed.edit(PHONE, sighting, json!({"set": {"place": "Mill"}}));
        bed.meet(PHONE, DESK);
        undo(&mut bed, PHONE);
        let place = &bed.read(DESK, sighting).unwrap().fields["place"][0];
        assert_eq!((&place.value, place.by_shelter, place.revoked), (&json!("Old quarry"), false, true));
    }

    #[test]
    fn amounts_that_come_while_a_count_is_being_put_back_still_count() {
        for (start, count) in [(json!({"quantity": 5000}), 4993), (json!({"item": "rice"}), -7)] {
            let (mut bed, rice) = vandalised(start, json!({"set": {"quantity": 9000}}));
            bed.edit(DESK, rice, json!({"add": {"quantity": -3}}));
            let Undone { edits, sums, .. } = plan(&mut bed, PHONE);
            bed.edit(DESK, rice, json!({"add": {"quantity": -4}}));
            let ([(_, edit)], [(_, field, sum)]) = (&edits[..], &sums[..]) else { panic!("{edits:?} {sums:?}") };
            bed.devices[DESK].put_back(rice, edit.clone(), field, Some(*sum)).unwrap();
            assert_eq!(bed.read(DESK, rice).unwrap().value("quantity"), Some(&json!(count)));
        }
    }

    #[test]
    fn details_are_traced_through_an_edit_of_two_guests() {
        let lina = |age: u8, bed: u8| json!({"name": "Lina Haddad", "age": age, "bed": bed});
        let guests = |lina, bed: u8| json!({"guest/1": lina, "guest/2": {"name": "Bo Chen", "bed": bed}});
        let by_thief = [(DESK, json!({"guest/1": lina(7, 1)})), (PHONE, guests(lina(7, 9), 8))];
        let by_staff = [(PHONE, json!({"guest/1": lina(30, 1)})), (DESK, guests(lina(30, 9), 8))];
        for (edits, age, bed_number) in [(by_thief, 7, 1), (by_staff, 70, 9)] {
            let mut bed = Testbed::new(&[Shelter, Handheld]);
            let roster = bed.create(DESK, guests(lina(70, 1), 2));
            for (device, set) in edits {
                bed.meet(PHONE, DESK);
                bed.read(device, roster).unwrap();
                bed.edit(device, roster, json!({"set": set}));
            }
            bed.meet(PHONE, DESK);
            let mut noted = bed.read(DESK, roster).unwrap().value("guest/1").unwrap().clone();
            noted["needs"] = json!("Insulin");
            bed.edit(DESK, roster, json!({"set": {"guest/1": noted}}));
            undo(&mut bed, PHONE);
            let mut expected = lina(age, bed_number);
            expected["needs"] = json!("Insulin");
            assert_eq!(bed.read(DESK, roster).unwrap().value("guest/1"), Some(&expected));
        }
    }

    #[test]
    fn a_thiefs_details_of_a_guest_are_put_back_though_staff_have_changed_another_since() {
        let guest = |age: u8, bed: u8| json!({"guest/1": {"name": "Lina Haddad", "age": age, "bed": bed}});
        let (mut bed, roster) = vandalised(guest(7, 1), json!({"set": guest(37, 1)}));
        bed.edit(DESK, roster, json!({"set": guest(37, 2)}));
        undo(&mut bed, PHONE);
        assert_eq!(bed.read(DESK, roster).unwrap().value("guest/1"), Some(&guest(7, 2)["guest/1"]));

        // Staff may enter the same age themselves.
        bed.edit(DESK, roster, json!({"set": guest(37, 2)}));
        let again = plan(&mut bed, PHONE);
        assert!(again.edits.is_empty() && again.by_hand.is_empty());
    }

    #[test]
    fn a_guest_whom_a_thief_made_up_is_listed_if_staff_have_changed_her_since() {
        let guest = |bed: u8| json!({"set": {"guest/1": {"name": "Lina Haddad", "age": 37, "bed": bed}}});
        let (mut bed, roster) = vandalised(json!({"place": "Hall"}), guest(1));
        bed.edit(DESK, roster, guest(2));
        assert_eq!(undo(&mut bed, PHONE).by_hand, [(roster, "guest/1".to_owned())]);
    }

    #[test]
    fn an_undo_knows_of_a_full_shelters_writes_that_its_log_has_no_room_for() {
        let stolen = json!({"set": {"status": "dead", "place": "Weir"}});
        let (mut bed, report) = vandalised(json!({"status": "missing", "place": "Hall"}), stolen);
        bed.shrink_disk(DESK, 16 << 20, 10);
        let correction = bed.edit(DESK, report, json!({"set": {"status": "reunited"}})).update;
        assert!(!bed.devices[DESK].log.heads().has(correction));
        assert_eq!([(); 2].map(|()| undo(&mut bed, PHONE).edits.len()), [1, 0]);
        let view = bed.read(DESK, report).unwrap();
        let values = |field| Vec::from_iter(view.values(field).map(|it| &it.value));
        assert_eq!([values("status"), values("place")], [["reunited"], ["Hall"]]);
    }

    #[test]
    fn an_amount_does_not_correct_a_thiefs_count() {
        let stolen = json!({"set": {"quantity": 5000, "unit": "g"}});
        let (mut bed, rice) = vandalised(json!({"quantity": 100, "unit": "kg"}), stolen);
        bed.edit(DESK, rice, json!({"set": {"unit": "kg"}, "add": {"quantity": -3}}));
        undo(&mut bed, PHONE);
        assert_eq!(bed.read(DESK, rice).unwrap().value("quantity"), Some(&json!(97)));
    }

    #[test]
    fn a_count_of_zero_after_an_unset_comes_back_only_if_its_amounts_were_honest() {
        for (adder, count) in [(DESK, Some(json!(0))), (PHONE, None)] {
            let mut bed = Testbed::new(&[Shelter, Handheld]);
            let rice = bed.create(DESK, json!({"item": "rice", "quantity": 100}));
            bed.edit(DESK, rice, json!({"unset": ["quantity"]}));
            bed.meet(PHONE, DESK);
            for amount in [5, -5] {
                bed.edit(adder, rice, json!({"add": {"quantity": amount}}));
            }
            bed.meet(PHONE, DESK);
            bed.edit(PHONE, rice, json!({"set": {"quantity": 10}}));
            bed.meet(PHONE, DESK);
            undo(&mut bed, PHONE);
            assert_eq!(bed.read(DESK, rice).unwrap().value("quantity"), count.as_ref());
            assert!(plan(&mut bed, PHONE).edits.is_empty());
        }
    }

    #[test]
    fn undoing_two_thieves_by_turns_ends_with_the_honest_value() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let reports: Vec<_> = (0..16).map(|_| bed.create(DESK, json!({"status": "missing"}))).collect();
        // Each bit of a report's number says which phone makes that edit to it.
        for (bit, phone) in (0..4).flat_map(|bit| [(bit, 1), (bit, 2)]) {
            bed.meet(phone, DESK);
            for (_, &report) in reports.iter().enumerate().filter(|(number, _)| 1 + (number >> bit & 1) == phone) {
                bed.read(phone, report);
                bed.edit(phone, report, json!({"set": {"status": format!("false {bit}")}}));
            }
            bed.meet(phone, DESK);
        }
        let undone = [1, 2, 1, 2, 1, 2, 1].map(|phone| undo(&mut bed, phone).edits.len());
        assert_eq!(undone[5..], [0, 0]);
        for report in reports {
            let status = &bed.read(DESK, report).unwrap().fields["status"];
            assert_eq!(Vec::from_iter(status.iter().map(|it| &it.value)), ["missing"]);
        }
    }

    /// Each step is a device and its edit to `place`, which is made before it has met the desk again if it says so.
    fn place_after_undoing(steps: &[(usize, JsonValue, bool)], turns: [usize; 2]) -> Vec<JsonValue> {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let report = bed.create(DESK, json!({"place": "Hall"}));
        let meet_all = |bed: &mut Testbed| [1, 2, 1].into_iter().for_each(|phone| bed.meet(phone, DESK));
        meet_all(&mut bed);
        for (device, edit, is_passed_on) in steps {
            bed.read(*device, report);
            bed.edit(*device, report, edit.clone());
            is_passed_on.then(|| meet_all(&mut bed));
        }
        let undone: Vec<_> = (0..6).map(|turn| undo(&mut bed, turns[turn % 2]).edits.len()).collect();
        assert_eq!(undone[4..], [0, 0]);
        bed.read(DESK, report).unwrap().fields.remove("place").into_iter().flatten().map(|it| it.value).collect()
    }

    #[test]
    fn an_honest_value_comes_back_once_however_two_thieves_overwrote_it() {
        let (set, unset) = (json!({"set": {"place": "Weir"}}), json!({"unset": ["place"]}));
        let beside = json!({"set": {"place": "Mill"}, "seen": []});
        let stories = [
            vec![(1, set.clone(), true), (2, unset.clone(), true), (1, unset, true)],
            vec![(1, beside.clone(), true), (2, set.clone(), true), (1, beside, true)],
            vec![(1, set.clone(), false), (2, set, true)],
        ];
        for (steps, turns) in stories.iter().flat_map(|steps| [(steps, [1, 2]), (steps, [2, 1])]) {
            assert_eq!(place_after_undoing(steps, turns), ["Hall"], "{steps:?}, undone for {turns:?}");
        }
    }

    #[test]
    fn an_undo_that_is_cut_short_between_two_disputed_values_can_be_repeated() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(DESK, json!({"place": "Hall"}));
        bed.edit(DESK, report, json!({"set": {"place": "Mill"}, "seen": []}));
        bed.meet(PHONE, DESK);
        bed.read(PHONE, report).unwrap();
        bed.edit(PHONE, report, json!({"set": {"place": "Weir"}}));
        bed.meet(PHONE, DESK);
        let first = plan(&mut bed, PHONE).edits.remove(0).1;
        bed.ask(DESK, Request::Edit(report, first));
        undo(&mut bed, PHONE);
        let places = &bed.read(DESK, report).unwrap().fields["place"];
        assert_eq!(Vec::from_iter(places.iter().map(|it| &it.value)), ["Hall", "Mill"]);
    }

    #[test]
    fn an_expiry_that_was_put_back_is_not_a_shelters_without_its_stamp() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let report = bed.create(DESK, json!({"name": "Ana Ruiz"}));
        for (phone, date) in [(2, "2020-01-01"), (PHONE, "2021-01-01")] {
            bed.meet(phone, DESK);
            bed.edit(phone, report, json!({"set": {"expires": date}}));
            bed.meet(phone, DESK);
        }
        undo(&mut bed, PHONE);
        bed.meet(2, DESK);
        bed.edit(2, report, json!({"unset": ["restored/expires"]}));
        bed.meet(2, DESK);
        let expiry = &bed.read(DESK, report).unwrap().fields["expires"][0];
        assert_eq!((&expiry.value, expiry.by_shelter), (&json!("2020-01-01"), false));
    }

    #[test]
    fn a_childs_age_that_two_thieves_changed_is_put_back_though_staff_have_moved_her_bed() {
        let guest = |age: u8, bed: u8| json!({"guest/1": {"name": "Lina Haddad", "age": age, "bed": bed}});
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let roster = bed.create(DESK, guest(7, 1));
        for phone in [1, 2] {
            bed.meet(phone, DESK);
            bed.read(phone, roster).unwrap();
            bed.edit(phone, roster, json!({"set": guest(36 + phone as u8, 1)}));
            bed.meet(phone, DESK);
        }
        bed.edit(DESK, roster, json!({"set": guest(38, 2)}));
        assert_eq!([2, 1, 2].map(|phone| undo(&mut bed, phone).edits.len()), [1, 1, 0]);
        assert_eq!(bed.read(DESK, roster).unwrap().value("guest/1"), Some(&guest(7, 2)["guest/1"]));
    }

    #[test]
    fn a_thiefs_details_that_were_kept_at_a_check_out_are_listed() {
        let guest = |name: &str| json!({"guest/1": {"name": name}});
        let (mut bed, roster) = vandalised(guest("Lina Haddad"), json!({"set": guest("Zed Nobody")}));
        let note = EntryId::of_field(roster, "guest/1").mark(LEFT_AS);
        bed.edit(DESK, roster, json!({"unset": ["guest/1"]}));
        assert_eq!(undo(&mut bed, PHONE).by_hand, [(roster, note.clone())]);
        bed.edit(DESK, roster, json!({"set": {&note: {"names": ["Lina Haddad"]}}}));
        assert!(undo(&mut bed, PHONE).by_hand.is_empty());
    }

    /// A device writes another's update again, without the check that a client's request would get.
    fn write_again(bed: &mut Testbed, device: usize, record: RecordId, id: UpdateId, status: &str) {
        let mut set = Original { id, at: Timestamp(0), amounts: Vec::new(), absorbed: Vec::new() }.markers();
        set.insert(if id == record { "status" } else { "place" }.into(), json!(status));
        if id == record {
            floodline_record::add_origin(&mut set, id, floodline_record::Kind::Sighting, None);
        }
        bed.devices[device].edit(record, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
    }

    #[test]
    fn what_a_revoked_device_wrote_again_for_another_is_not_undone() {
        let mut bed = Testbed::new(&[Shelter, Shelter, Handheld]);
        let report = bed.create(2, json!({"status": "missing"}));
        let edit = bed.edit(2, report, json!({"set": {"place": "Mill"}})).update;
        write_again(&mut bed, 1, report, report, "missing");
        write_again(&mut bed, 1, report, edit, "Mill");
        bed.meet(1, DESK);
        let undone = undo(&mut bed, 1);
        assert_eq!((undone.edits.len(), undone.by_hand), (0, vec![(report, "place".to_owned())]));

        bed.meet(2, DESK);
        let undone = undo(&mut bed, 1);
        assert!(undone.edits.is_empty() && undone.by_hand.is_empty());
        let view = bed.read(DESK, report).unwrap();
        assert_eq!((view.value("status"), view.value("place")), (Some(&json!("missing")), Some(&json!("Mill"))));
        assert!(!view.fields["place"][0].revoked, "the original is flagged for its stand-in's writer");
    }

    #[test]
    fn twins_are_put_back_as_one_value() {
        let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
        let report = bed.create(2, json!({"status": "missing"}));
        write_again(&mut bed, DESK, report, report, "missing");
        [2, PHONE].into_iter().for_each(|phone| bed.meet(phone, DESK));
        bed.edit(PHONE, report, json!({"set": {"status": "dead"}}));
        bed.meet(PHONE, DESK);
        undo(&mut bed, PHONE);
        assert_eq!(
            Vec::from_iter(bed.read(DESK, report).unwrap().fields["status"].iter().map(|it| &it.value)),
            ["missing"]
        );
    }

    #[test]
    fn a_thiefs_hidden_note_does_not_flag_a_record_once_its_value_is_undone() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let report = bed.create(DESK, json!({"status": "alive", "place": "Ford"}));
        bed.edit(DESK, report, json!({"set": {"place": "School"}}));
        bed.meet(PHONE, DESK);
        bed.read(PHONE, report).unwrap();
        bed.edit(PHONE, report, json!({"set": {"status": "dead"}}));
        bed.meet(PHONE, DESK);
        assert!(bed.read(DESK, report).unwrap().fields["status"][0].after.is_some());
        undo(&mut bed, PHONE);
        let view = bed.read(DESK, report).unwrap();
        assert_eq!((view.value("status"), view.revoked), (Some(&json!("alive")), false));
    }
}
