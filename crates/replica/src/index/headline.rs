//! The part of a record that comes with a search's hit: the record's own fields, and those of the guest who was found.

use floodline_api::{EntryId, OF_GUEST};
use floodline_record::{GUEST, HEADLINE_FIELDS, Record, RecordId, departed_guest, departed_notes};

/// A roster with more fields of its own than this shows only its headline fields with each guest.
const MAX_HEADLINE_FIELDS: usize = 256;

/// Goes through a roster once, so that each of its hits costs only as much as that guest's fields.
pub(super) struct Headlines {
    whole: Record,
    /// The fields that belong to no guest.
    shared: Record,
}

impl Headlines {
    pub fn new(whole: Record) -> Self {
        let mut shared = whole.clone();
        shared
            .abridge(|name| !name.starts_with(GUEST) && !name.starts_with(OF_GUEST) && departed_guest(name).is_none());
        Self { whole, shared }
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
        if record.fields.len() == self.whole.fields.len() { self.whole.clone() } else { record }
    }
}

/// As [`Headlines::of`], for one hit.
pub(crate) fn headline(record: Record, field: &str) -> Record {
    Headlines::new(record).of(field)
}

#[cfg(test)]
mod tests {
    use floodline_api::Search;
    use floodline_fleet::Role;
    use serde_json::{Map, json};

    use crate::testbed::Testbed;

    #[test]
    fn a_hit_has_the_rosters_own_fields_and_its_guests_however_wide_the_roster_is() {
        for columns in [1, 40] {
            let mut bed = Testbed::new(&[Role::Shelter]);
            for place in ["Gym", "Mill"] {
                let roster = bed.create(0, json!({"place": place, "expires": "2090-01-01T00:00:00Z"}));
                for guest in 0..20 {
                    let mut set = Map::from_iter((0..columns).map(|it| (format!("of/{guest}/notes/{it}"), json!(it))));
                    set.insert(format!("guest/{guest}"), json!({"name": "Mohammed Khan"}));
                    bed.edit(0, roster, json!({ "set": set }));
                }
            }
            let (desk, search) =
                (&bed.devices[0], Search { name: "Mohammed Khan".into(), limit: 50, ..Search::default() });
            let matches = desk.log.index().search(&*desk.cx.disk, &desk.log, &search).0;
            assert_eq!(matches.len(), 40);
            for found in matches {
                let (fields, own) = (found.copy.unwrap().fields, format!("{}/", found.field.replace("guest", "of")));
                let others: Vec<_> = fields.keys().map(|it| &**it).filter(|it| !it.starts_with(&own)).collect();
                assert_eq!((others, fields.len()), (vec!["expires", &found.field, "place"], columns + 3));
            }
        }
    }
}
