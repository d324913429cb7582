//! What a form showed when it was opened, which is all that saving it may replace.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Deref;

use floodline_api::{RecordView, UpdateId};

/// One update can write a name that the form showed and a photo that had not arrived. Naming the update would replace
/// both, so the values that were not shown are listed beside the updates.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OnScreen {
    pub updates: Vec<UpdateId>,
    /// For each field, those of `updates` whose value in it was not shown.
    pub unread: BTreeMap<String, BTreeSet<UpdateId>>,
}

impl OnScreen {
    /// The values that `updates` wrote, apart from those in the fields that are pending in this view.
    pub fn new(view: &RecordView, mut updates: Vec<UpdateId>) -> Self {
        updates.sort();
        updates.dedup();
        let mut shown = Self::from(updates);
        for field in &view.pending {
            let writers = match view.pending_values.get(field) {
                Some(values) => {
                    values.awaited.iter().map(|it| it.by).chain(values.here.iter().filter_map(|it| it.by)).collect()
                }
                // A summary does not say whose values are missing.
                None => shown.updates.clone(),
            };
            writers.into_iter().for_each(|by| shown.hide(field, by));
        }
        shown
    }

    /// Notes that the form does not show the value which `by` wrote in this field.
    pub fn hide(&mut self, field: &str, by: UpdateId) {
        if self.updates.contains(&by) {
            self.unread.entry(field.into()).or_default().insert(by);
        }
    }

    /// Notes that the form shows this value, although its field is pending.
    pub fn show(&mut self, field: &str, by: UpdateId) {
        if let Some(writers) = self.unread.get_mut(field) {
            writers.remove(&by);
        }
    }

    /// Reads what `Display` wrote.
    pub fn parse(text: &str) -> Self {
        let (updates, unread) = text.split_once('|').unwrap_or((text, "{}"));
        let updates = updates.split_whitespace().filter_map(|update| update.parse().ok()).collect();
        // If the exceptions cannot be read, the form replaces nothing.
        serde_json::from_str(unread).map_or_else(|_| Self::default(), |unread| Self { updates, unread })
    }
}

/// For an edit of the one field in which these updates' values were shown.
impl From<Vec<UpdateId>> for OnScreen {
    fn from(updates: Vec<UpdateId>) -> Self {
        Self { updates, unread: BTreeMap::new() }
    }
}

impl Deref for OnScreen {
    type Target = [UpdateId];

    fn deref(&self) -> &[UpdateId] {
        &self.updates
    }
}

/// The text of a form's hidden input `seen`.
impl fmt::Display for OnScreen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.updates.iter().map(UpdateId::to_string)).join(" "))?;
        if self.unread.is_empty() { Ok(()) } else { write!(f, " |{}", serde_json::json!(self.unread)) }
    }
}
