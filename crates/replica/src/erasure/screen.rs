//! The one rule for what an erasure hides. Every reply passes through it, and every client's write is checked by it.
//!
//! It hides the entries that an erasure names, and their *stragglers*: entries that were made as the same person's, such
//! as a sighting that was on its way when the erasure was ordered. Links to a hidden entry stay, since they are what other
//! people's records say of themselves.

use std::collections::BTreeMap;

use floodline_api::{
    Edit, EntryId, IMPORT_KEY, Reading, RecordView, Refusal, Reply, Request, SAME, StrandedWrite, is_explicit_false,
};
use floodline_membership::erasures::Erasures;
use floodline_record::RecordId;
use serde_json::Value;

use super::kin::Kin;
use crate::client::Presenter;

pub(crate) struct Screen<'a> {
    erasures: &'a Erasures,
    kin: Kin<'a>,
    /// Otherwise reads, lists and links keep what is erased, and only flag it.
    is_screened: bool,
}

impl<'a> Screen<'a> {
    /// It remembers what it has read, so make one for each request.
    pub fn new(presenter: &'a Presenter<'a>, is_screened: bool) -> Self {
        Self { erasures: &presenter.membership.erasures, kin: Kin::new(presenter), is_screened }
    }

    /// Whether that field of that record is a named entry's, or is a copy of a message from one's page.
    fn hides_field(&self, record: RecordId, field: &str) -> bool {
        EntryId::possible_owners(record, field).any(|owner| self.erasures.hides(&owner))
            || EntryId::sending(field).is_some_and(|subject| self.erasures.hides(&subject))
    }

    /// Notes in a view which of its entries are hidden.
    fn flag(&mut self, view: &mut RecordView) {
        view.is_erased = self.kin.hides_record(view);
        view.erased = self.kin.hidden_guests(view);
        view.fields.retain(|field, _| EntryId::sending(field).is_none_or(|subject| !self.kin.hides(&subject)));
    }

    /// Takes the hidden guests out of a view. Returns whether any of it may be shown.
    fn admits(&mut self, view: &mut RecordView) -> bool {
        self.flag(view);
        if view.is_erased || view.erased.is_empty() {
            return !view.is_erased;
        }
        let (id, erased) = (view.id, &view.erased);
        let is_erased = |owner: EntryId| owner.guest_field().is_some_and(|guest| erased.contains_key(&guest));
        let stays = |field: &String| !EntryId::possible_owners(id, field).any(is_erased);
        view.fields.retain(|field, _| stays(field));
        view.pending.retain(stays);
        view.pending_values.retain(|field, _| stays(field));
        view.withheld.retain(|field, _| stays(field));
        view.departed.retain(|field, _| stays(field));
        view.left_as.retain(|field, _| stays(field));
        true
    }

    fn strip(&self, record: RecordId, edit: &mut Edit) {
        edit.set.retain(|field, _| !self.hides_field(record, field));
        edit.unset.retain(|field| !self.hides_field(record, field));
        edit.add.retain(|field, _| !self.hides_field(record, field));
    }

    pub fn admits_stranded(&mut self, write: &mut StrandedWrite) -> bool {
        let is_a_straggler = write.kind.is_some() && self.would_straggle(write.about, &write.changes.set);
        self.strip(write.record, &mut write.changes);
        self.strip(write.record, &mut write.again);
        !is_a_straggler && !self.kin.hides(&write.record.into())
    }

    fn reading(&mut self, id: RecordId, reading: Reading) -> Reading {
        match reading {
            Reading::Whole(mut view) | Reading::Partial(mut view) => match self.admits(&mut view) {
                false => Reading::Erased,
                true => Reading::of(view),
            },
            Reading::UnavailableHere { mut own_edits, mut own_writes } => {
                let edits = own_edits.iter_mut().chain(own_writes.iter_mut().filter_map(|own| own.edit.as_mut()));
                edits.for_each(|edit| self.strip(id, edit));
                Reading::UnavailableHere { own_edits, own_writes }
            }
            Reading::Erased => Reading::Erased,
        }
    }

    /// `asked` is the record of a read.
    pub fn reply(mut self, asked: Option<RecordId>, mut reply: Reply) -> Reply {
        if self.erasures.is_empty() {
            return reply;
        }
        match &mut reply {
            Reply::Reading(Reading::Whole(view) | Reading::Partial(view)) if !self.is_screened => self.flag(view),
            Reply::Listing(listing) if !self.is_screened => listing.records.iter_mut().for_each(|view| self.flag(view)),
            Reply::Links(_) if !self.is_screened => {}
            Reply::Reading(reading) => {
                *reading = self.reading(asked.unwrap_or_default(), std::mem::replace(reading, Reading::Erased))
            }
            Reply::Found(found) => found.hits.retain_mut(|hit| {
                let entry = EntryId::of_field(hit.record, &hit.field);
                match &mut hit.summary {
                    Some(view) => self.admits(view) && !view.has_erased(&entry),
                    None => !self.kin.hides(&entry),
                }
            }),
            Reply::Listing(listing) => listing.records.retain_mut(|view| self.admits(view)),
            Reply::Changes(page) => {
                page.erased.extend(page.records.extract_if(.., |view| !self.admits(view)).map(|view| view.id))
            }
            // An import finds its earlier record by a key, and must learn that the record has been erased.
            Reply::Links(links) => links
                .pairs
                .retain(|(one, other)| one.is_a_key() || !(self.erasures.hides(one) || self.erasures.hides(other))),
            // `HiddenWrites` has screened these, since it knows the creates that no record has yet.
            Reply::Stranded(_) => {}
            // An erasure must not lift a mark, which also covers the person's entries that nobody has linked.
            Reply::Marks(_) => {}
            // Staff must see whom they are deciding on.
            Reply::Erasure(_) | Reply::Erasures(_) => {}
            Reply::Written(_) | Reply::Stage(_) | Reply::Status(_) | Reply::Overview(_) | Reply::Done => {}
        }
        reply
    }

    /// The answer to a request that is about an erased entry, which needs nothing else of the device.
    pub fn preempt(mut self, request: &Request) -> Option<Result<Reply, Refusal>> {
        if self.erasures.is_empty() {
            return None;
        }
        let is_refused = match request {
            Request::Read(record) | Request::Fetch(record) => {
                let is_hidden = self.is_screened && self.erasures.hides(&(*record).into());
                return is_hidden.then_some(Ok(Reply::Reading(Reading::Erased)));
            }
            Request::Create(create) => self.would_straggle(create.about, &create.fields),
            Request::Edit(record, edit) => {
                let mut fields = edit.set.keys().chain(&edit.unset).chain(edit.add.keys()).chain(edit.keep.keys());
                fields.any(|field| self.hides_field(*record, field))
            }
            _ => false,
        };
        is_refused.then_some(Err(Refusal::Erased))
    }

    /// Whether a create with these fields would be a hidden person's.
    fn would_straggle(&mut self, about: Option<RecordId>, fields: &BTreeMap<String, Value>) -> bool {
        let is_erased_import = |key: &str| self.erasures.hides(&EntryId::imported_as(key));
        let linked = fields.iter().filter(|(_, value)| !is_explicit_false(value));
        let linked = linked.filter_map(|(field, _)| field.strip_prefix(SAME)?.parse().ok());
        fields.get(IMPORT_KEY).and_then(Value::as_str).is_some_and(is_erased_import)
            || linked.chain(about.map(EntryId::from)).any(|subject| self.kin.hides(&subject))
    }
}
