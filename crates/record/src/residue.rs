//! Counting every one of the rivals under an id, once each.
//!
//! A stand-in can restate a rival's values. It cannot restate the rest, the rival's *residue*: its amounts, its kind, and its
//! part in the version. Each replica has counted one rival's already, and only its log knows whose. So a shelter writes a
//! *settling edit*, which only names the shared id, and each log advises the record of the residues that it has under that id.
//! A settling edit with no signed rivals behind it therefore changes nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::again::is_marker;
use crate::twins::NOTE;
use crate::{AGAIN, Action, Change, Draft, Record, Update, UpdateId, original_in};

/// Ends the name of a settling edit's marker.
const SETTLES: &str = "/rivals";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Residue(Update);

fn bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the parts of a record encode")
}

impl Residue {
    pub fn of(rival: &Update) -> Self {
        let stays = |it: &&Change| it.is_amount() || (is_marker(&it.field) && !matches!(it.action, Action::SetLong(_)));
        let changes = rival.changes.iter().filter(stays).cloned().collect();
        Self(Update { changes, replaces: Vec::new(), body: None, ..*rival })
    }

    fn note(&self) -> Box<str> {
        format!("{NOTE}~{}", &blake3::hash(&bytes(self)).to_hex()[..32]).into()
    }

    /// The edit that would have the record count it. Nothing if one has done so.
    pub fn settling_edit(&self, record: &Record) -> Option<Draft> {
        let set = BTreeMap::from([(format!("{AGAIN}{}{SETTLES}", self.0.id), true.into())]);
        (!record.fields.contains_key(&self.note())).then(|| Draft { set, seen: Some(Vec::new()), ..Draft::default() })
    }
}

impl Update {
    /// The rivals' id, if this is a settling edit.
    pub fn settles(&self) -> Option<UpdateId> {
        self.changes.first().filter(|it| it.field.ends_with(SETTLES)).and_then(|marker| original_in(&marker.field))
    }
}

impl Record {
    /// Counts a residue, unless it has been counted before, or `is_applied` as a part of its whole update.
    pub(crate) fn count_residue(&mut self, residue: &Residue, is_applied: bool) {
        if self.fields.contains_key(&residue.note()) {
            return;
        }
        if !is_applied {
            let created = self.origin.filter(|_| self.has_create());
            self.apply(&residue.0);
            self.origin = self.origin.into_iter().chain(created).min_by_key(bytes);
            // Values are in the order of their ids, which rivals share.
            for change in residue.0.changes.iter().filter(|change| !change.is_amount()) {
                if let Some(marker) = self.fields.get_mut(&change.field) {
                    marker.values.chunk_by_mut(|a, b| a.by == b.by).for_each(|rivals| rivals.sort_by_key(bytes));
                }
            }
        }
        self.note(residue.note());
        self.note_valueless(residue.0.id);
    }
}
