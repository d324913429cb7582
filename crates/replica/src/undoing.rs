//! Finding what a revoked device overwrote, so that a person can write it again. For a device that is only lost, that
//! is just what it overwrote with long values that never arrived.
//!
//! A record keeps no history, but a shelter's log does. It is read twice: for the device's edits, and then for every
//! update to the records that they touched.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, EntryId, GUEST, RESTORED, SAME, Stamp, ValueView, WITHHELD, WITHHELD_AS};
use floodline_record::{AGAIN, Action, DeviceId, Field, Record, RecordId, Slot, Timestamp, Update, UpdateId, Value};
use serde::{Deserialize, Serialize};

use crate::Replica;
use crate::log::Position;

/// The items of the log, or the records, that one step deals with.
const STEP: usize = 32;
/// The longest name of a field that leaves room for `RESTORED` before it.
const MAX_DATED_FIELD_BYTES: usize = 87;

/// A search that is under way.
pub struct Undoing {
    device: DeviceId,
    since: Timestamp,
    /// Where it is in the log, in the first pass and then in the second. A pass that is over has nothing.
    passes: [Option<Position>; 2],
    suspect: BTreeSet<UpdateId>,
    /// The updates to each record that has a suspect edit, in causal order.
    histories: BTreeMap<RecordId, Vec<Update>>,
    collected: BTreeSet<UpdateId>,
    pub undone: Undone,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Undone {
    /// Each writes one earlier value again, in place of the suspect ones.
    pub edits: Vec<(RecordId, Edit)>,
    /// Fields whose earlier value is long, and not on this device.
    pub elsewhere: Vec<(RecordId, String)>,
    /// Fields whose name leaves no room for a stamp, and whose earlier value was not a shelter's.
    pub by_hand: Vec<(RecordId, String)>,
    /// Counts that the device added to, or took from. Only a new count can put those right.
    pub counts: Vec<(RecordId, String)>,
}

impl Undoing {
    /// For the edits that the device itself stamped with that time or later.
    pub fn new(device: DeviceId, since: Timestamp) -> Self {
        let (suspect, histories, collected, undone) = Default::default();
        Self { device, since, passes: [Some(0); 2], suspect, histories, collected, undone }
    }
}

impl Replica {
    /// Does a short step of the search. Returns whether there is more to do.
    pub fn go_on_undoing(&mut self, search: &mut Undoing) -> bool {
        let Some((pass, from)) = search.passes.iter().enumerate().find_map(|(pass, at)| Some((pass, (*at)?))) else {
            for _ in 0..STEP {
                let Some((id, history)) = search.histories.pop_first() else { return false };
                self.plan_undoing(id, &history, &search.suspect, &mut search.undone);
            }
            return true;
        };
        let items: Vec<_> =
            self.log.items_from(from).take(STEP).map(|(position, item)| (position, item.span)).collect();
        search.passes[pass] = items.last().map(|(position, _)| position + 1);
        for (_, span) in items {
            let roll = &self.roll;
            let has_body = |id| self.hold.has_body(&*self.disk, id);
            self.log.visit(&*self.disk, span, |_, update| {
                let writer = update.id.writer.device;
                if pass == 0 {
                    let is_unreadable = || roll.is_lost(writer) && update.body.is_some() && !has_body(update.id);
                    let is_its = writer == search.device && (roll.is_revoked(writer) || is_unreadable());
                    let is_for_it = || update.stands_for().any(|original| original.writer.device == search.device);
                    let is_its = is_its || (roll.is_revoked(search.device) && is_for_it());
                    if is_its && !update.is_create() && update.at >= search.since {
                        search.suspect.insert(update.id);
                        search.histories.entry(update.record()).or_default();
                    }
                } else if let Some(history) = search.histories.get_mut(&update.record())
                    && search.collected.insert(update.id)
                {
                    history.push(update.clone());
                }
            });
        }
        true
    }

    fn plan_undoing(&mut self, id: RecordId, history: &[Update], suspect: &BTreeSet<UpdateId>, undone: &mut Undone) {
        let mut now = Record::default();
        history.iter().for_each(|update| now.apply(update));
        let put_back = self.putting_back(&now, history, suspect);
        let its_own = history.iter().map(|update| update.id).filter(|id| suspect.contains(id));
        let suspect = &(&its_own.collect::<BTreeSet<_>>() | &put_back);
        let (mut clean, mut counts) = (Record::default(), BTreeSet::new());
        for update in history {
            if !suspect.contains(&update.id) {
                clean.apply(update);
            } else if self.is_by_revoked(&now, update.id) {
                counts.extend(update.amounts_written_again().map(|(field, _)| field));
                let amounts = update.changes.iter().filter(|change| matches!(change.action, Action::Add(_)));
                counts.extend(amounts.map(|change| change.field.to_string()));
            }
        }
        undone.counts.extend(counts.into_iter().map(|field| (id, field)));

        for (name, field) in &now.fields {
            let is_bad = |value: &&Value| {
                let is_unreadable = || value.slot != Slot::Removed && self.json_of(field, value).is_none();
                let is_thiefs = self.is_by_revoked(&now, value.by) || put_back.contains(&value.by);
                suspect.contains(&value.by) && (is_thiefs || is_unreadable())
            };
            let (bad, good): (Vec<_>, Vec<_>) = field.values.iter().partition(is_bad);
            // A mark may have been set in good faith, and only a person should lift it. A revoked device cannot have
            // lifted one, whereas anything that a shelter wrote in its place could.
            let is_mark = [WITHHELD, WITHHELD_AS].iter().any(|mark| EntryId::with_mark(id, name, mark).is_some());
            // A stamp belongs to the update that wrote it, so writing it again would only hide that it was tampered with.
            if bad.is_empty() || is_mark || name.starts_with(RESTORED) || name.starts_with(AGAIN) {
                continue;
            }
            let seen: Vec<_> = bad.iter().map(|value| value.by).collect();
            // An honest update that replaced a suspect value has also replaced whatever that had overwritten.
            let is_honest = |it: &&Update| !suspect.contains(&it.id) && it.changes.iter().any(|it| it.field == *name);
            let corrected: Vec<_> = history.iter().filter(is_honest).flat_map(|it| it.replaces.clone()).collect();
            let overwritten =
                &overwritten_by(&seen, name, history, suspect) - &overwritten_by(&corrected, name, history, suspect);
            let before = clean.fields.get(name).cloned().unwrap_or_default();
            let earlier: Vec<_> =
                before.values.iter().filter(|it| overwritten.contains(&it.by) && it.slot != Slot::Removed).collect();
            // With nothing to bring back, a value that stands beside the suspect ones takes their place.
            let (source, wanted) = match earlier.is_empty() {
                true => (field, good.into_iter().filter(|value| value.slot != Slot::Removed).take(1).collect()),
                false => (&before, earlier),
            };
            if name.len() > MAX_DATED_FIELD_BYTES && wanted.iter().any(|it| !self.is_by_shelter(&now, it.by)) {
                undone.by_hand.push((id, name.to_string()));
                continue;
            }
            let edit = Edit { seen: Some(seen.clone()), ..Edit::default() };
            if wanted.is_empty() && bad.iter().any(|value| value.slot != Slot::Removed) {
                let removal = before.values.iter().find(|it| overwritten.contains(&it.by));
                let set = removal.and_then(|old| first_writing(&clean, name, old)).into_iter().collect();
                undone.edits.push((id, Edit { set, unset: vec![name.to_string()], ..edit.clone() }));
            }
            match wanted.iter().map(|value| self.json_of(source, value)).collect::<Option<Vec<_>>>() {
                Some(values) => undone.edits.extend(wanted.iter().zip(values).map(|(old, value)| {
                    let seen = Some(seen.iter().copied().chain([old.by]).collect());
                    let set = [(name.to_string(), value)].into_iter().chain(first_writing(&clean, name, old)).collect();
                    (id, Edit { set, seen, ..Edit::default() })
                })),
                None => undone.elsewhere.push((id, name.to_string())),
            }
        }
    }

    /// The updates that put a suspect value back when another stolen device's edits were undone, and those edits.
    fn putting_back(&self, record: &Record, history: &[Update], suspect: &BTreeSet<UpdateId>) -> BTreeSet<UpdateId> {
        let is_revoked = |id: UpdateId| self.is_by_revoked(record, id);
        let mut found = BTreeSet::new();
        for (at, update) in history.iter().enumerate().filter(|(_, it)| self.is_by_shelter(record, it.id)) {
            for change in &update.changes {
                let (Some(field), Action::Set(stamp)) = (change.field.strip_prefix(RESTORED), &change.action) else {
                    continue;
                };
                let Ok(Stamp { by: first, .. }) = Stamp::deserialize(stamp.parse()) else { continue };
                if suspect.contains(&first) && is_revoked(first) {
                    let between = history[..at].iter().rev().map(|it| it.id).take_while(|&id| id != first);
                    let thieves = between.filter(|&id| is_revoked(id)).collect();
                    found.extend(&overwritten_by(&update.replaces, field, history, &thieves) & &thieves);
                    found.insert(update.id);
                }
            }
        }
        found
    }

    /// Gives a value that has been put back the standing of its first writer, in place of the shelter's.
    pub(crate) fn credit_first_writer(&self, record: &Record, field: &str, value: &mut ValueView) {
        let Some(stamps) = record.fields.get(&*format!("{RESTORED}{field}")).filter(|_| value.by_shelter) else {
            return;
        };
        let first = stamps.values.iter().find(|it| Some(it.by) == value.by).and_then(|stamp| match &stamp.slot {
            Slot::Short(stamp) => Stamp::deserialize(stamp.parse()).ok(),
            _ => None,
        });
        if let Some(Stamp { by, .. }) = first {
            value.by_shelter = self.is_by_shelter(record, by);
            value.revoked = self.is_by_revoked(record, by);
        } else if ["age", "sex"].contains(&field) || field.starts_with(GUEST) || field.contains(SAME) {
            // A shelter's word in these can take protection away, and a handheld may have overwritten the stamp.
            value.by_shelter = stamps.values.iter().all(|stamp| self.is_by_shelter(record, stamp.by));
        }
    }

    fn json_of(&self, field: &Field, value: &Value) -> Option<serde_json::Value> {
        match (field.count(value), &value.slot) {
            (Some(count), _) => Some(count.into()),
            (_, Slot::Short(json)) => Some(json.parse()),
            (_, Slot::Long { index, digest, .. }) => {
                Some(self.body(value.by, *digest)?.0.get(usize::from(*index))?.parse())
            }
            (_, Slot::Removed) => None,
        }
    }
}

/// A value that is put back must pass neither for new nor for the shelter's, so it goes with its first writing's stamp.
fn first_writing(record: &Record, field: &str, value: &Value) -> Option<(String, serde_json::Value)> {
    let name = (field.len() <= MAX_DATED_FIELD_BYTES).then(|| format!("{RESTORED}{field}"))?;
    let earlier = record.fields.get(&*name).and_then(|stamps| stamps.values.iter().find(|it| it.by == value.by));
    let stamp = match earlier.map(|stamp| &stamp.slot) {
        Some(Slot::Short(stamp)) => stamp.parse(),
        _ => serde_json::json!(Stamp { at: value.at.0, by: value.by }),
    };
    Some((name, stamp))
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
        if found.contains(&update.id) && update.changes.iter().any(|change| &*change.field == field) {
            found.extend(&update.replaces);
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::Original;
    use serde_json::json;

    use super::*;
    use crate::link::message::Answer;
    use crate::testbed::Testbed;

    const DESK: usize = 0;
    const PHONE: usize = 1;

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
}
