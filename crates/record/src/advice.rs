//! What a log tells a record about the order of updates, which a busy record may be unable to tell by itself.
//!
//! Advice goes with an update as its last changes, under names that no write can have. It is not signed, and a signed
//! update that has any is not well formed.

use crate::twins::{arrival_note, is_note};
use crate::{Action, Change, Json, Residue, TurnedUp, Update, UpdateId};

const AWAITED: &str = "again\0!";
const RESIDUES: &str = "again\0~";
const TURNED_UP: &str = "again\0+";

#[derive(Default)]
pub struct Advice {
    /// For a stand-in: whether its original has been applied before it.
    pub(crate) follows_original: Option<bool>,
    /// The updates that it claims to replace, and that have not been applied before it. They are in order.
    pub(crate) awaited: Vec<UpdateId>,
    /// For a settling edit: the rivals' residues, each with whether the log applied that rival.
    pub(crate) residues: Vec<(Residue, bool)>,
    /// For a sum of lost amounts: those that have been applied before it.
    pub(crate) turned_up: Option<TurnedUp>,
}

fn change(field: Box<str>, value: &serde_json::Value) -> Change {
    Change { field, action: Action::Set(Json::new(value)), absorbed: 0 }
}

impl Update {
    /// A copy of a stand-in that tells a record whether its original has been applied before it.
    pub fn with_advice(&self, follows_original: bool) -> Self {
        let mut advised = self.clone();
        advised.changes.push(change(arrival_note(self.original()), &follows_original.into()));
        advised
    }

    /// A copy that tells a record which of the updates that it replaces have yet to come. Any other advice follows this.
    pub fn awaiting(&self, awaited: &[UpdateId]) -> Self {
        let mut advised = self.clone();
        advised.changes.push(change(AWAITED.into(), &serde_json::json!(awaited)));
        advised
    }

    /// A copy of a sum of lost amounts that tells a record how much of it has been applied before it.
    pub fn following(&self, turned_up: &TurnedUp) -> Self {
        let mut advised = self.clone();
        advised.changes.push(change(TURNED_UP.into(), &serde_json::json!(turned_up)));
        advised
    }

    /// A copy of a settling edit that tells a record of the residues, and of which the log has applied.
    pub fn with_residues(&self, residues: &[(Residue, bool)]) -> Self {
        let mut advised = self.clone();
        advised.changes.push(change(RESIDUES.into(), &serde_json::json!(residues)));
        advised
    }

    /// Whether it is a stand-in or a sum with no advice, or a settling edit. The advice on that holds only for the
    /// record that the adviser made from its own log, since any other copy may have had another rival.
    pub fn lacks_advice(&self) -> bool {
        let is_other = |last: &Change| !is_note(&last.field) || *last.field == *AWAITED;
        let has_originals = self.original() != self.id || !self.summed_edits().is_empty();
        self.settles().is_some() || (has_originals && self.changes.last().is_some_and(is_other))
    }

    /// The update as it was signed, and the advice. Nothing if it has none.
    pub fn split_advice(&self) -> Option<(Self, Advice)> {
        let signed = self.changes.iter().rposition(|it| !is_note(&it.field)).map_or(0, |last| last + 1);
        let (changes, notes) = Some(self.changes.split_at(signed)).filter(|(_, notes)| !notes.is_empty())?;
        let mut advice = Advice::default();
        for note in notes {
            let value = note.text();
            match &*note.field {
                TURNED_UP => advice.turned_up = serde_json::from_str(value).ok(),
                AWAITED => advice.awaited = serde_json::from_str(value).unwrap_or_default(),
                RESIDUES => advice.residues = serde_json::from_str(value).unwrap_or_default(),
                _ => advice.follows_original = Some(value == "true"),
            }
        }
        advice.awaited.sort_unstable();
        Some((Self { changes: changes.to_vec(), replaces: self.replaces.clone(), ..*self }, advice))
    }
}
