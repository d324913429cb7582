//! The updates that a device writes again when a person tells it to carry on.
//!
//! No client sent such a stand-in, but it must say exactly what its original said. So the history records it under the
//! original's id, and every clause that binds the original then binds the stand-in. Any other update with markers keeps
//! its own id, and breaks `Intact`. A version that includes both a stand-in and its original breaks `Version`, so a
//! scenario may carry on only without what is gone for good.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use floodline_api::{DeviceId, OwnWrite, UpdateId};
use floodline_record::{Action, Change, Update, original_in};

use crate::history::{Event, History, View, What};
use crate::judging::digest;

#[derive(Default)]
pub struct StandIns {
    /// When each device was first told to.
    carried_on: HashMap<DeviceId, Duration>,
    /// By the stand-in's id.
    originals: HashMap<UpdateId, UpdateId>,
}

impl StandIns {
    pub fn allow(&mut self, device: DeviceId, at: Duration) {
        self.carried_on.entry(device).or_insert(at);
    }

    /// The original that a field of the update `by` names, if that update may stand in for it.
    fn original(&mut self, field: &str, by: UpdateId) -> Option<UpdateId> {
        let device = by.writer.device;
        let original =
            original_in(field).filter(|it| it.writer.device == device && self.carried_on.contains_key(&device))?;
        Some(*self.originals.entry(by).or_insert(original))
    }

    /// The update that this one claims to repeat, if it is a stand-in.
    pub fn as_original(&mut self, update: &Update) -> Option<Update> {
        let id = update.changes.iter().find_map(|change| self.original(&change.field, update.id))?;
        let values = update.changes.iter().filter(|change| original_in(&change.field) != Some(id)).cloned();
        let amount =
            |(field, amount): (String, _)| Change { field: field.into(), action: Action::Add(amount), absorbed: 0 };
        Some(Update {
            id,
            changes: values.chain(update.amounts_written_again().map(amount)).collect(),
            ..update.clone()
        })
    }

    pub fn translate_view(&mut self, view: &mut View) {
        let mut renamed = HashMap::new();
        view.fields.retain(|(field, values)| {
            let by = values.first().and_then(|value| value.by);
            let pair = by.and_then(|by| Some((by, self.original(field, by)?)));
            renamed.extend(pair);
            pair.is_none()
        });
        for (&stand_in, &original) in &renamed {
            view.version.digest = view.version.digest.wrapping_sub(digest(stand_in)).wrapping_add(digest(original));
        }
        for by in view.fields.iter_mut().flat_map(|(_, values)| values).filter_map(|value| value.by.as_mut()) {
            *by = renamed.get(by).copied().unwrap_or(*by);
        }
    }

    pub fn translate_own_write(&mut self, mut own: OwnWrite) -> OwnWrite {
        let (stand_in, Some(edit)) = (own.update, &mut own.edit) else { return own };
        edit.set.retain(|field, marker| {
            let Some(original) = self.original(field, stand_in) else { return true };
            own.update = original;
            edit.add.extend(marker["field"].as_str().map(String::from).zip(marker["add"].as_i64()));
            false
        });
        own
    }

    /// Bodies and stages have no markers, and may be seen before their summaries, so they are renamed last.
    pub fn translate_rest(&self, history: &mut History) {
        let bodies = history.rows.iter_mut().flatten().map(|piece| &mut piece.id);
        let stages = history.events.iter_mut().filter_map(|event| match &mut event.what {
            What::Reached(id, _) => Some(id),
            _ => None,
        });
        for id in bodies.chain(stages) {
            *id = self.originals.get(id).copied().unwrap_or(*id);
        }
        for original in
            BTreeSet::from_iter(self.originals.values().map(|id| (id.seq, *id))).into_iter().map(|(_, id)| id)
        {
            let device = original.writer.device;
            let at = self.carried_on[&device];
            let position = history.events.partition_point(|event| event.at <= at);
            history.events.insert(position, Event { at, device, what: What::WroteAgain(original) });
        }
    }
}
