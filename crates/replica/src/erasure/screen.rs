//! The one rule for what an erasure hides. Every reply passes through it, and every client's write is checked by it.
//!
//! It hides the entries that an erasure names, and their *stragglers*: records whose own creates say that they are of the
//! same person, such as a sighting that was on its way when the erasure was ordered. A later link hides nothing, or any
//! phone could hide anybody by linking them to an erased person.

use std::collections::BTreeMap;

use floodline_api::{
    Edit, EntryId, IMPORT_KEY, Reading, RecordView, Refusal, Reply, Request, SAME, StrandedWrite, is_explicit_false,
};
use floodline_membership::erasures::Erasures;
use floodline_record::RecordId;
use serde_json::Value;

#[derive(Clone, Copy)]
pub(crate) struct Screen<'a>(pub &'a Erasures);

impl Screen<'_> {
    /// The hidden entry that a create with these fields is of. `is_ruled_out` says if staff have since denied a link.
    fn subject_of_create<'v>(
        self,
        about: Option<RecordId>,
        fields: impl Iterator<Item = (&'v String, &'v Value)>,
        is_ruled_out: impl Fn(&EntryId) -> bool,
    ) -> Option<EntryId> {
        let named = fields.filter_map(|(field, value)| match field.strip_prefix(SAME) {
            Some(other) => other.parse().ok().filter(|_| !is_explicit_false(value)),
            None => value.as_str().filter(|_| field == IMPORT_KEY).map(EntryId::imported_as),
        });
        named.chain(about.map(EntryId::from)).find(|entry| self.0.hides(entry) && !is_ruled_out(entry))
    }

    /// The hidden entry or import key of which this record is a straggler.
    pub fn subject_of(self, view: &RecordView) -> Option<EntryId> {
        let values = view.fields.iter().flat_map(|(field, values)| values.iter().map(move |value| (field, value)));
        let created = values.filter(|(_, it)| it.by.is_some_and(|by| view.is_create(by)));
        let is_ruled_out =
            |other: &EntryId| view.values(&format!("{SAME}{other}")).any(|it| is_explicit_false(&it.value));
        self.subject_of_create(view.about, created.map(|(field, it)| (field, &it.value)), is_ruled_out)
    }

    /// Whether that field of that record is a hidden entry's.
    fn hides_field(self, record: RecordId, field: &str) -> bool {
        self.0.hides(&EntryId::owning(record, field))
    }

    /// Takes the hidden guests, and the links to hidden entries, out of a view. Returns whether any of it may be shown.
    fn admits(self, view: &mut RecordView) -> bool {
        let id = view.id;
        if self.0.hides(&id.into()) || self.subject_of(view).is_some() {
            return false;
        }
        let is_link_to_hidden =
            |field: &str| EntryId::linked_by(id, field).is_some_and(|(_, other)| self.0.hides(&other));
        view.fields.retain(|field, _| !is_link_to_hidden(field));
        let guests = self.0.hidden_guests(id);
        if guests.is_empty() {
            return true;
        }
        let stays = |field: &String| !self.hides_field(id, field);
        view.fields.retain(|field, _| stays(field));
        view.pending.retain(stays);
        view.pending_values.retain(|field, _| stays(field));
        view.withheld.retain(|field, _| stays(field));
        view.departed.retain(|field, _| stays(field));
        view.left_as.retain(|field, _| stays(field));
        view.erased = guests.into_iter().filter_map(|(guest, prints)| Some((guest.guest_field()?, prints))).collect();
        true
    }

    fn strip(self, record: RecordId, edit: &mut Edit) {
        edit.set.retain(|field, _| !self.hides_field(record, field));
        edit.unset.retain(|field| !self.hides_field(record, field));
        edit.add.retain(|field, _| !self.hides_field(record, field));
    }

    pub fn admits_stranded(self, write: &mut StrandedWrite) -> bool {
        let is_a_straggler =
            write.kind.is_some() && self.subject_of_create(write.about, write.changes.set.iter(), |_| false).is_some();
        self.strip(write.record, &mut write.changes);
        self.strip(write.record, &mut write.again);
        !is_a_straggler && !self.0.hides(&write.record.into())
    }

    fn reading(self, id: RecordId, reading: Reading) -> Reading {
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
    pub fn reply(self, asked: Option<RecordId>, mut reply: Reply) -> Reply {
        if self.0.is_empty() {
            return reply;
        }
        match &mut reply {
            Reply::Reading(reading) => {
                *reading = self.reading(asked.unwrap_or_default(), std::mem::replace(reading, Reading::Erased))
            }
            Reply::Found(found) => found.hits.retain_mut(|hit| {
                !self.hides_field(hit.record, &hit.field) && hit.summary.as_mut().is_none_or(|view| self.admits(view))
            }),
            Reply::Listing(listing) => listing.records.retain_mut(|view| self.admits(view)),
            Reply::Changes(page) => {
                page.erased.extend(page.records.extract_if(.., |view| !self.admits(view)).map(|view| view.id))
            }
            // An import finds its earlier record by a key, and must learn that the record has been erased.
            Reply::Links(links) => {
                links.pairs.retain(|(one, other)| one.is_a_key() || !(self.0.hides(one) || self.0.hides(other)))
            }
            Reply::Stranded(stranded) => {
                stranded.writes.iter_mut().for_each(|write| crate::client::screened(self, write))
            }
            // An erasure must not lift a mark, which also covers the person's entries that nobody has linked.
            Reply::Marks(_) => {}
            // Staff must see whom they are deciding on.
            Reply::Erasure(_) | Reply::Erasures(_) => {}
            Reply::Written(_) | Reply::Stage(_) | Reply::Status(_) | Reply::Overview(_) | Reply::Done => {}
        }
        reply
    }

    /// The answer to a request that is about an erased entry, which needs nothing else of the device.
    pub fn preempt(self, request: &Request) -> Option<Result<Reply, Refusal>> {
        if self.0.is_empty() {
            return None;
        }
        let is_refused = match request {
            Request::Read(record) | Request::Fetch(record) => {
                return self.0.hides(&(*record).into()).then_some(Ok(Reply::Reading(Reading::Erased)));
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

    fn would_straggle(self, about: Option<RecordId>, fields: &BTreeMap<String, Value>) -> bool {
        self.subject_of_create(about, fields.iter(), |_| false).is_some()
    }
}
