//! The part of a record that comes with a search's hit: the record's own fields, and those of the guest who was found.

use std::collections::BTreeSet;

use floodline_api::{EntryId, OF_GUEST};
use floodline_record::{Excerpt, GUEST, HEADLINE_FIELDS, Record, RecordId, departed_guest, departed_notes};

/// A roster with more fields of its own than this shows only its headline fields with each guest.
const MAX_HEADLINE_FIELDS: usize = 256;

/// Goes through a roster once, so that each of its hits costs only as much as that guest's fields.
pub(super) struct Headlines {
    /// It has at least the shared fields, and those of the guests who will be asked for.
    whole: Record,
    field_count: usize,
    /// The fields that belong to no guest.
    shared: Record,
}

fn is_shared(name: &str) -> bool {
    !name.starts_with(GUEST) && !name.starts_with(OF_GUEST) && departed_guest(name).is_none()
}

/// Tells which stored fields the headlines of these `fields` need.
pub(super) fn needed_for(fields: &BTreeSet<String>) -> impl Fn(&[u8]) -> bool {
    let marks = Vec::from_iter(fields.iter().map(|field| EntryId::of_field(RecordId::default(), field).mark("")));
    move |name| match name {
        _ if name.starts_with(GUEST.as_bytes()) => fields.iter().any(|field| field.as_bytes() == name),
        _ if name.starts_with(OF_GUEST.as_bytes()) => marks.iter().any(|mark| name.starts_with(mark.as_bytes())),
        _ => true,
    }
}

impl Headlines {
    /// The excerpt must have the fields that are [`needed_for`] the hits.
    pub fn new(excerpt: Excerpt) -> Self {
        Self { shared: excerpt.abridged(is_shared), field_count: excerpt.field_count(), whole: excerpt.record }
    }

    /// The record without the guests other than the one in `field`.
    pub fn of(&self, field: &str) -> Record {
        let mut record = self.shared.clone();
        let Some(guest) = field.strip_prefix(GUEST) else { return record };
        // Each guest's hit has a copy of the shared fields, so those must be bounded. The ones that name this guest stay.
        if record.fields.len() > MAX_HEADLINE_FIELDS {
            let of_guest = format!("/{guest}/");
            record.abridge(|name| HEADLINE_FIELDS.contains(&name) || name.contains(&of_guest));
        }
        let (marks, notes) = (EntryId::of_field(RecordId::default(), field).mark(""), departed_notes(field));
        let own = self.whole.fields.get(field).map(|values| (field, values));
        let own = own.into_iter().chain(self.whole.fields_under(&marks)).chain(self.whole.fields_under(&notes));
        record.fields.extend(own.map(|(name, values)| (name.into(), values.clone())));
        if record.fields.len() == self.field_count { self.whole.clone() } else { record }
    }
}

/// As [`Headlines::of`], for one hit.
pub fn headline(record: Record, field: &str) -> Record {
    if !field.starts_with(GUEST) && record.fields.keys().all(|name| is_shared(name)) {
        return record;
    }
    Headlines::new(record.into()).of(field)
}
