//! A place and its camp. Many camps have a "Clinic", so a place's name alone does not say where somebody is.
//!
//! The camp is worked out when a record is read, so records need not store it.

use std::collections::BTreeSet;
use std::fmt;

use serde_json::Value;

use crate::{DeviceId, EntryId, Kind, MESSAGE, READ, RESTORED, RecordId, RecordView, SAME, SOURCE_DATE, ValueView};

/// The field that holds the name of a place.
pub const PLACE: &str = "place";
/// The field that gives a place's camp, where that is not its writer's home camp. Empty text means that it is not known.
pub const CAMP: &str = "camp";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub name: String,
    /// Empty if it is not known.
    pub camp: String,
}

fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.trim().into(),
        other => other.to_string(),
    }
}

impl Place {
    /// A record's first place, which is empty if it has none. Use `all` wherever a dispute must not be hidden.
    pub fn of(view: &RecordView) -> Self {
        Self::all(view).into_iter().next().unwrap_or_default()
    }

    /// Every concurrent place of a record, once each. A roster or a supply with no place still has its camp.
    pub fn all(view: &RecordView) -> Vec<Self> {
        let (mut all, mut keys) = (Vec::from_iter(view.values(PLACE).map(Self::in_value)), BTreeSet::new());
        let is_alone = all.len() == 1;
        all.retain(|place| !place.name.is_empty() && (is_alone || keys.insert(place.key())));
        if all.is_empty() && belongs_to_a_camp(view) && !view.pending.iter().any(|field| field == PLACE) {
            let camp = stated_camp(view, view.values(CAMP)).or_else(|| view.camp.clone()).unwrap_or_default();
            all.extend(Some(Self { name: String::new(), camp }).filter(|place| !place.is_empty()));
        }
        all
    }

    /// The place in one value of the field `PLACE`.
    pub fn in_value(value: &ValueView) -> Self {
        Self { name: text(&value.value), camp: value.camp.clone().unwrap_or_default() }
    }

    pub fn is_empty(&self) -> bool {
        self.name.is_empty() && self.camp.is_empty()
    }

    /// The camp and the name, without differences of case or spacing. Two places with the same key are one place.
    pub fn key(&self) -> (String, String) {
        let plain = |text: &str| text.split_whitespace().collect::<Vec<_>>().join(" ").to_lowercase();
        (plain(&self.camp), plain(&self.name))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&*self.name, &*self.camp) {
            (only, "") | ("", only) => f.write_str(only),
            (name, camp) => write!(f, "{name} ({camp})"),
        }
    }
}

/// A roster or a supply stays in the camp where it was made, whoever corrects its place. A person moves.
fn belongs_to_a_camp(view: &RecordView) -> bool {
    matches!(view.kind, Some(Kind::Roster | Kind::Supply))
}

/// What these values of `CAMP` say, if there are any. A camp that has not arrived yet is given as not known.
fn stated_camp<'a>(view: &RecordView, values: impl Iterator<Item = &'a ValueView>) -> Option<String> {
    let mut camps: Vec<_> = values.map(|camp| text(&camp.value)).collect();
    camps.sort();
    camps.dedup();
    (!camps.is_empty() || view.pending.iter().any(|field| field == CAMP)).then(|| camps.join(" / "))
}

fn camp_of<'a>(
    view: &RecordView,
    camps: &crate::Details<'a>,
    place: &'a ValueView,
    home_camp: impl Fn(DeviceId) -> Option<String>,
) -> Option<String> {
    if belongs_to_a_camp(view) {
        return stated_camp(view, view.values(CAMP)).or_else(|| view.camp.clone());
    }
    let written = view.stamp(PLACE, place)?;
    let stamp = |field, value: &ValueView| view.stamp(field, value).unwrap_or(written);
    let is_with_it = |field, value: &ValueView| value.by == place.by || stamp(field, value).by == written.by;
    // Another system's place may be anywhere, whichever camp imported it.
    let is_imported = view.values(SOURCE_DATE).any(|date| is_with_it(SOURCE_DATE, date))
        || (written.by == view.id && view.fields.contains_key(SOURCE_DATE));
    // A revoked device's word on who first wrote a place is not taken, but nor is the place its own.
    let is_put_back =
        place.revoked && view.values(&format!("{RESTORED}{PLACE}")).any(|note| note.by == Some(written.by));
    let own = stated_camp(view, camps.of(place))
        .or_else(|| home_camp(written.by.writer.device).filter(|_| !is_imported && !is_put_back));
    let doubtful = camps.doubtful_for(place).map(|camp| text(&camp.value));
    let camps = BTreeSet::from_iter(doubtful.chain(own).filter(|camp| !camp.is_empty()));
    Some(Vec::from_iter(camps).join(" / "))
}

impl RecordView {
    /// Fills in `camp` for each value of the record's place, and of what camps write to each other.
    /// `home_camp` names the camp in which a device is enrolled.
    pub fn with_camps(mut self, home_camp: impl Fn(DeviceId) -> Option<String>) -> Self {
        let (places, stated) = (self.fields.get(PLACE).into_iter().flatten(), self.details(CAMP, PLACE));
        let camps: Vec<_> =
            places.map(|place| camp_of(&self, &stated, place, &home_camp).filter(|_| !place.removed)).collect();
        for (place, camp) in self.fields.get_mut(PLACE).into_iter().flatten().zip(camps) {
            place.camp = camp.filter(|camp| !camp.is_empty());
        }
        for field in Vec::from_iter(self.fields.keys().filter(|field| is_between_camps(self.id, field)).cloned()) {
            // A value that was written again, or put back, is still from its first writer's camp.
            let camp = |value| home_camp(self.stamp(&field, value)?.by.writer.device);
            let camps = Vec::from_iter(self.fields[&field].iter().map(camp));
            self.fields.get_mut(&field).into_iter().flatten().zip(camps).for_each(|(value, camp)| value.camp = camp);
        }
        self
    }
}

/// Whether a field of this record holds a message, a verdict on a match, or a receipt for either.
fn is_between_camps(record: RecordId, field: &str) -> bool {
    let is_its_mark = |prefix| field.starts_with(&EntryId::owning(record, field).mark(prefix));
    [MESSAGE, SAME, READ].into_iter().any(|prefix| field.contains(prefix) && is_its_mark(prefix))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const CREATE: &str = "1-0000000a-1";
    const SOUTHERN_EDIT: &str = "2-0000000b-1";
    const NORTHERN_EDIT: &str = "1-0000000a-2";

    /// Device 1 is in North, and made the record. Each value is a field, its content, its update and its time.
    fn places(kind: &str, values: &[(&str, Value, &str, i64)]) -> Vec<String> {
        let mut fields = json!({});
        for (field, value, by, at) in values {
            let all = fields.as_object_mut().unwrap().entry(*field).or_insert(json!([]));
            all.as_array_mut().unwrap().push(json!({ "value": value, "by": by, "at": at }));
        }
        let view = json!({
            "id": CREATE, "kind": kind, "camp": "North", "fields": fields, "pending": [],
            "version": { "updates": 1, "digest": 0 }, "age": { "seconds": 0, "clock_suspect": false },
        });
        let home_camp = |device: DeviceId| Some(if device.0 == 1 { "North" } else { "South" }.into());
        let view = serde_json::from_value::<RecordView>(view).unwrap().with_camps(home_camp);
        Place::all(&view).iter().map(Place::to_string).collect()
    }

    fn clinic(by: &str, at: i64) -> (&str, Value, &str, i64) {
        (PLACE, "Clinic".into(), by, at)
    }

    #[test]
    fn a_persons_place_is_in_its_writers_camp_and_a_roster_stays_in_its_own() {
        assert_eq!(places("person", &[clinic(SOUTHERN_EDIT, 5)]), ["Clinic (South)"]);
        assert_eq!(places("roster", &[clinic(SOUTHERN_EDIT, 5)]), ["Clinic (North)"]);
        assert_eq!(places("supply", &[]), ["North"]);
        let both = places("person", &[clinic(NORTHERN_EDIT, 5), clinic(SOUTHERN_EDIT, 5)]);
        assert_eq!(both, ["Clinic (North)", "Clinic (South)"]);
    }

    #[test]
    fn a_stated_camp_holds_until_the_person_moves() {
        let far = |by, at| (CAMP, json!("Far"), by, at);
        assert_eq!(places("sighting", &[clinic(CREATE, 0), far(CREATE, 0)]), ["Clinic (Far)"]);
        assert_eq!(places("sighting", &[clinic(CREATE, 0), far(SOUTHERN_EDIT, 0)]), ["Clinic (Far)"]);
        assert_eq!(places("sighting", &[clinic(SOUTHERN_EDIT, 5), far(CREATE, 9)]), ["Clinic (South)"]);
        assert_eq!(places("roster", &[clinic(SOUTHERN_EDIT, 5), far(CREATE, 0)]), ["Clinic (Far)"]);
    }

    #[test]
    fn no_clock_gives_a_place_the_camp_that_another_device_wrote_alone() {
        let camp = (CAMP, json!("East"), NORTHERN_EDIT, 9);
        assert_eq!(places("person", &[clinic(SOUTHERN_EDIT, 5), camp]), ["Clinic (East / South)"]);
    }

    #[test]
    fn a_camp_that_an_earlier_releases_desk_corrected_stays_corrected() {
        let [camp, note] = [CAMP, "history/1"].map(|field| (field, json!("East"), NORTHERN_EDIT, 9));
        assert_eq!(places("person", &[clinic(SOUTHERN_EDIT, 5), camp, note]), ["Clinic (East)"]);
    }

    #[test]
    fn a_place_that_is_kept_does_not_take_the_camp_of_the_one_that_was_rejected() {
        let settlement = "1-0000000a-3";
        let kept = ("kept/place", json!({ "at": 5, "by": SOUTHERN_EDIT }), settlement, 9);
        let rejected = (CAMP, json!("East"), NORTHERN_EDIT, 7);
        assert_eq!(places("person", &[clinic(settlement, 9), kept, rejected]), ["Clinic (South)"]);
    }

    #[test]
    fn a_place_that_a_revoked_shelter_had_put_back_does_not_move_to_its_camp() {
        let value = |value| json!([{ "value": value, "by": SOUTHERN_EDIT, "at": 9, "revoked": true }]);
        let fields =
            json!({ PLACE: value(json!("Clinic")), "restored/place": value(json!({ "at": 0, "by": CREATE })) });
        let view = RecordView { fields: serde_json::from_value(fields).unwrap(), ..RecordView::default() };
        assert_eq!(Place::of(&view.with_camps(|_| Some("South".into()))).to_string(), "Clinic");
    }

    #[test]
    fn an_imported_place_is_not_put_in_the_importers_camp() {
        let date = (SOURCE_DATE, json!("2026-03-01T12:00:00Z"), CREATE, 0);
        assert_eq!(places("sighting", &[clinic(CREATE, 0), date.clone()]), ["Clinic"]);
        assert_eq!(places("sighting", &[clinic(SOUTHERN_EDIT, 5), date]), ["Clinic (South)"]);
    }

    #[test]
    fn settling_a_dispute_in_another_camp_does_not_move_the_place() {
        let kept = ("kept/place", json!({ "at": 5, "by": NORTHERN_EDIT }), SOUTHERN_EDIT, 9);
        assert_eq!(places("person", &[clinic(SOUTHERN_EDIT, 9), kept]), ["Clinic (North)"]);
    }
}
