//! Who wrote each detail of a guest. A guest is one value, so an edit to one detail copies the others.

use std::collections::BTreeMap;

use floodline_record::UpdateId;
use serde_json::{Map, Value as JsonValue};

/// The details of one of a guest's values.
#[derive(Clone, Default)]
pub(super) struct Details {
    /// Each change to each detail, oldest first, with its writer. A detail may have been taken out.
    changes: BTreeMap<String, Vec<(UpdateId, Option<JsonValue>)>>,
    /// The updates whose details cannot be taken back: the one that checked the guest in, and any before a value that
    /// cannot be read here.
    untraced: Vec<UpdateId>,
}

impl Details {
    /// The details of a value that `by` wrote in place of one with the `earlier` details. A value that is put back
    /// returns each detail to the change that first wrote it. `value` is missing if it cannot be read.
    pub fn after(
        earlier: Option<&Self>,
        by: UpdateId,
        value: Option<&Map<String, JsonValue>>,
        puts_back: bool,
    ) -> Self {
        let mut details = earlier.cloned().unwrap_or_default();
        if details.changes.is_empty() || value.is_none() {
            let writers = std::mem::take(&mut details.changes).into_values().flatten().map(|(writer, _)| writer);
            details.untraced.extend(writers.chain([by]));
        }
        let Some(value) = value else { return details };
        value.keys().for_each(|key| _ = details.changes.entry(key.clone()).or_default());
        for (key, changes) in &mut details.changes {
            let new = value.get(key);
            match changes.iter().rposition(|(_, old)| old.as_ref() == new) {
                Some(at) if puts_back || at + 1 == changes.len() => changes.truncate(at + 1),
                None if puts_back && new.is_none() => changes.clear(),
                _ if changes.is_empty() && new.is_none() => {}
                _ => changes.push((by, new.cloned())),
            }
        }
        details
    }

    /// Whether a thief wrote any of them, or may have.
    pub fn are_tainted(&self, is_thiefs: impl Fn(UpdateId) -> bool) -> bool {
        let lasts = self.changes.values().filter_map(|changes| changes.last()).map(|&(writer, _)| writer);
        lasts.chain(self.untraced.iter().copied()).any(is_thiefs)
    }

    /// The value with each detail as it was before a thief changed it. Nothing if that cannot be told.
    pub fn without_thiefs(&self, is_thiefs: impl Fn(UpdateId) -> bool) -> Option<JsonValue> {
        let details = self.changes.iter().filter_map(|(key, changes)| {
            Some((key.clone(), changes.iter().rfind(|(writer, _)| !is_thiefs(*writer))?.1.clone()?))
        });
        (!self.untraced.iter().any(|&writer| is_thiefs(writer))).then(|| details.collect())
    }
}
