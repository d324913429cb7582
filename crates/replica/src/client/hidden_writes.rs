//! Stranded and held-back writes that an erasure hides.
//!
//! Such a write is still listed, by its id and its markers, so that it can be written again and archived. When a client
//! sends that back, the device adds the hidden part. The stand-in is hidden just as its original would have been.

use std::collections::BTreeSet;

use floodline_api::{Create, Edit, EntryId, Refusal, Request, SAME, Stranded, StrandedWrite};
use floodline_record::{RecordId, original_in};

use super::stranded::{StrandedWrites, is_copy_of_create};
use crate::erasure::Screen;

pub(super) struct HiddenWrites<'a, 'b> {
    stranded: StrandedWrites<'a>,
    screen: &'a mut Screen<'b>,
    /// The records that lead to no hidden create.
    cleared: BTreeSet<RecordId>,
}

/// With nothing but its markers.
fn bare(whole: &StrandedWrite) -> StrandedWrite {
    let changes = Edit { seen: whole.changes.seen.clone(), key: whole.changes.key.clone(), ..Edit::default() };
    let markers = whole.again.set.iter().filter(|(name, _)| original_in(name) == Some(whole.update));
    let again = Edit { set: markers.map(|(name, value)| (name.clone(), value.clone())).collect(), ..changes.clone() };
    StrandedWrite { changes, again, ..whole.clone() }
}

/// The record that it edits, or those that a create says it is of.
fn subjects_of(write: &StrandedWrite) -> Vec<RecordId> {
    let linked = write.changes.set.keys().filter_map(|field| field.strip_prefix(SAME)?.parse::<EntryId>().ok());
    match write.kind {
        Some(_) => linked.map(|entry| entry.record).chain(write.about).collect(),
        None => vec![write.record],
    }
}

impl<'a, 'b> HiddenWrites<'a, 'b> {
    pub fn new(stranded: StrandedWrites<'a>, screen: &'a mut Screen<'b>) -> Self {
        Self { stranded, screen, cleared: BTreeSet::new() }
    }

    /// A hidden create that the write rests on, and that is not in any record yet. The screen cannot know of it.
    fn hidden_create_under(&mut self, write: &StrandedWrite) -> Option<RecordId> {
        let (mut due, mut met) = (subjects_of(write), BTreeSet::new());
        while let Some(record) = due.pop() {
            if !self.cleared.contains(&record)
                && met.insert(record)
                && let Some(create) = self.stranded.unshown_create(record)
            {
                if !self.screen.admits_stranded(&mut create.clone()) {
                    return Some(record);
                }
                due.extend(subjects_of(&create));
            }
        }
        self.cleared.append(&mut met);
        None
    }

    /// A write as a client is shown it.
    fn shown(&mut self, whole: &StrandedWrite) -> StrandedWrite {
        let mut shown = whole.clone();
        if !self.screen.admits_stranded(&mut shown) || self.hidden_create_under(whole).is_some() {
            shown = bare(whole);
        }
        StrandedWrite { hidden: shown != *whole, ..shown }
    }

    pub fn screen(&mut self, mut page: Stranded) -> Stranded {
        if !self.stranded.membership.erasures.is_empty() {
            page.writes.iter_mut().for_each(|write| *write = self.shown(write));
        }
        page
    }

    /// If a request writes a listed write again, this gives it the hidden part. Returns whether it is such a request.
    pub fn complete(&mut self, request: &mut Request) -> Result<bool, Refusal> {
        let set = match &*request {
            _ if self.stranded.membership.erasures.is_empty() => return Ok(false),
            Request::Create(Create { fields: set, .. }) | Request::Edit(_, Edit { set, .. }) => set,
            _ => return Ok(false),
        };
        for original in BTreeSet::from_iter(set.keys().filter_map(|name| original_in(name))) {
            let Some(whole) = self.stranded.stranded_or_held_back(original) else { continue };
            // More of it may have been hidden when it was listed.
            let forms = [self.shown(&whole), bare(&whole)];
            let is_a_copy = forms.into_iter().any(|form| match &*request {
                Request::Create(create) => is_copy_of_create(&form, create),
                Request::Edit(record, edit) => self.stranded.is_copy_of(form, *record, edit),
                _ => false,
            });
            if !is_a_copy {
                continue;
            }
            if let Some(create) = self.hidden_create_under(&whole) {
                return Err(Refusal::Invalid(format!(
                    "write {create} again first, or an erasure could not hide this write"
                )));
            }
            match request {
                Request::Edit(_, edit) => (edit.set, edit.unset) = (whole.again.set, whole.again.unset),
                Request::Create(create) => create.fields = whole.again.set,
                _ => {}
            }
            return Ok(true);
        }
        Ok(false)
    }
}
