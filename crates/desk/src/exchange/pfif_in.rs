//! A PFIF person becomes a report, and each note a sighting about it.

use std::collections::BTreeMap;

use floodline_api::{Edit, Kind, RecordId, RecordView};
use serde_json::Value;
use tokio::sync::mpsc::Receiver;

use super::pfif::{Element, FOREIGN_ID, FOREIGN_KEY, FOREIGN_PERSON, FOREIGN_REST, OUR_DOMAIN, SEXES, STATUSES};
use super::{Fate, Import};
use crate::entry::{EXPIRES, SAME, SOURCE_DATE, instant, rfc_3339};
use crate::fields::{field, seen};
use crate::problem::{Outcome, Problem};
use crate::{fingerprint, people};

/// How many notes may wait for a person who comes later in the file.
const MAX_EARLY_NOTES: usize = 5000;

type Fields = BTreeMap<String, Value>;

/// What a note takes from its person.
#[derive(Clone, Default)]
struct Subject {
    /// Missing in a dry run, and for a person who has expired.
    record: Option<RecordId>,
    id: String,
    fields: Fields,
}

struct People<'a> {
    import: &'a Import,
    /// The keys of what this file has that was not written, and whether that was because it had expired.
    unwritten: BTreeMap<u128, bool>,
}

pub async fn import(import: &Import, mut elements: Receiver<Outcome<Element>>) -> Outcome<()> {
    let mut people = People { import, unwritten: BTreeMap::new() };
    let (mut early, mut unreadable) = (Vec::new(), None);
    while let Some(element) = elements.recv().await {
        match element {
            Err(problem) => unreadable = Some(problem),
            Ok(note) if note.is_note => match people.subject_of(&note).await? {
                None if early.len() < MAX_EARLY_NOTES => early.push(note),
                subject => import.tally(note.line, people.note(&note, subject.as_ref()).await)?,
            },
            Ok(person) => {
                let outcome = people.person(&person).await;
                let subject = outcome.as_ref().ok().map(|outcome| outcome.1.clone());
                import.tally(person.line, outcome.map(|outcome| outcome.0))?;
                for note in &person.notes {
                    import.tally(note.line, people.note(note, subject.as_ref()).await)?;
                }
            }
        }
    }
    for note in early {
        let subject = people.subject_of(&note).await?;
        import.tally(note.line, people.note(&note, subject.as_ref()).await)?;
    }
    unreadable.map_or(Ok(()), Err)
}

impl People<'_> {
    async fn person(&mut self, person: &Element) -> Outcome<(Fate, Subject)> {
        let id = required(person, "person_record_id")?;
        let parts = format!("{} {}", person.get("given_name"), person.get("family_name"));
        let name = person.get("full_name").lines().next().unwrap_or(parts.trim());
        let mut fields = common(person, "person_record_id", &["full_name", "description", "sex", "expiry_date"])?;
        let sex = SEXES.iter().find(|sex| sex.0 == person.get("sex")).map_or("", |sex| sex.1);
        let place = ["home_neighborhood", "home_city"].map(|part| person.get(part)).join(", ");
        put(&mut fields, "name", name);
        put(&mut fields, "sex", sex);
        put(&mut fields, "age", person.get("age"));
        put(&mut fields, "place", place.trim_matches([',', ' ']));
        put(&mut fields, "description", person.get("description"));
        put(&mut fields, EXPIRES, &date(person, "expiry_date")?);
        put(&mut fields, "status", "missing");
        let (fate, record) = self.write(Kind::Person, id, None, fields.clone()).await?;
        Ok((fate, Subject { record, id: id.into(), fields }))
    }

    async fn note(&mut self, note: &Element, subject: Option<&Subject>) -> Outcome<Fate> {
        let id = required(note, "note_record_id")?;
        let subject = subject.ok_or_else(|| Problem::invalid(say!("exchange.no_person")))?;
        let mut fields = common(note, "note_record_id", &["person_record_id", "text", "last_known_location"])?;
        let inherited = ["name", "age", "sex", EXPIRES].into_iter();
        fields.extend(inherited.filter_map(|name| Some((name.into(), subject.fields.get(name)?.clone()))));
        let status = STATUSES.iter().find(|status| status.0 == note.get("status")).map_or("unknown", |status| status.1);
        put(&mut fields, "status", status);
        put(&mut fields, "place", note.get("last_known_location"));
        put(&mut fields, "text", note.get("text"));
        put(&mut fields, FOREIGN_PERSON, &subject.id);
        let (fate, record) = self.write(Kind::Sighting, id, subject.record, fields).await?;
        if let (Fate::Added, Some(record), Some(report)) = (&fate, record, subject.record) {
            people::link(&self.import.device, [&report.into(), &record.into()], true, &[], id).await?;
        }
        Ok(fate)
    }

    async fn subject_of(&self, note: &Element) -> Outcome<Option<Subject>> {
        let id = note.get("person_record_id");
        let key = key(Kind::Person, id);
        let mut subject = Subject { id: id.into(), ..Subject::default() };
        if let Some(&expired) = self.unwritten.get(&number(&key)) {
            put(&mut subject.fields, "name", id);
            put(&mut subject.fields, EXPIRES, &if expired { rfc_3339(0) } else { String::new() });
            return Ok(Some(subject));
        }
        Ok(self.existing(id, &key, "").await?.map(|view| {
            let fields =
                view.fields.keys().filter_map(|name| Some((name.clone(), view.value(name)?.clone()))).collect();
            Subject { record: Some(view.id), fields, ..subject }
        }))
    }

    /// The record that a foreign id already has: by this device's own list, or else by name, in case it was
    /// imported at another shelter.
    async fn existing(&self, id: &str, key: &str, name: &str) -> Outcome<Option<RecordView>> {
        let device = &self.import.device;
        let ours = id.strip_prefix(OUR_DOMAIN).and_then(|id| id.split('.').next()?.parse().ok());
        let row = format!("imported/{key}");
        for record in [device.rows(move |rows| Ok(rows.get(&row))).await?, ours].into_iter().flatten() {
            if let Some(view) = device.read(record).await? {
                return Ok(Some(view));
            }
        }
        if name.is_empty() {
            return Ok(None);
        }
        let hits = device.search_all(name, 1.0).await?.hits;
        match hits.into_iter().filter_map(|hit| hit.summary).find(|view| field(view, FOREIGN_KEY) == key) {
            Some(summary) => device.read(summary.id).await,
            None => Ok(None),
        }
    }

    async fn write(
        &mut self,
        kind: Kind,
        id: &str,
        about: Option<RecordId>,
        mut fields: Fields,
    ) -> Outcome<(Fate, Option<RecordId>)> {
        let Import { device, dry_run, now, .. } = self.import;
        let key = key(kind, id);
        let text = |fields: &Fields, name: &str| fields.get(name).map(crate::fields::text).unwrap_or_default();
        let (name, dated) = (text(&fields, "name"), text(&fields, SOURCE_DATE));
        let expired = instant(&text(&fields, EXPIRES)).is_some_and(|expiry| expiry <= *now);
        put(&mut fields, FOREIGN_KEY, &key);

        let (fate, record) = match self.existing(id, &key, &name).await? {
            Some(view) => {
                let newer = field(&view, FOREIGN_KEY) == key && instant(&dated) > instant(&field(&view, SOURCE_DATE));
                if newer && !dry_run {
                    self.pass_expiry_to_notes(&view, &fields).await?;
                    self.update(&view, fields).await?;
                }
                (if newer { Fate::Changed } else { Fate::AlreadyHere }, view.id)
            }
            None if name.is_empty() && !expired => return Err(lacks("full_name")),
            None if expired || *dry_run => {
                let repeated = self.unwritten.insert(number(&key), expired).is_some();
                let fate = if repeated { Fate::AlreadyHere } else { Fate::Added };
                return Ok((if expired { Fate::Expired } else { fate }, None));
            }
            None => (Fate::Added, device.create(kind, about, fields, format!("pfif/{key}")).await?.record),
        };
        if !dry_run {
            let row = format!("imported/{key}");
            device
                .rows(move |rows| if rows.get(&row) == Some(record) { Ok(()) } else { rows.put(&row, &record) })
                .await?;
        }
        Ok((fate, Some(record)))
    }

    /// A note bears its person's name, so it must expire with them, whether or not it is in this file.
    async fn pass_expiry_to_notes(&self, person: &RecordView, fields: &Fields) -> Outcome<()> {
        let expiry: Fields = fields.get(EXPIRES).map(|date| (EXPIRES.into(), date.clone())).into_iter().collect();
        for linked in person.fields.keys().filter_map(|name| name.strip_prefix(SAME)?.parse().ok()) {
            if let Some(note) = self.import.device.read(linked).await?
                && note.about == Some(person.id)
                && note.fields.contains_key(FOREIGN_KEY)
                && note.value(EXPIRES) != fields.get(EXPIRES)
            {
                self.update(&note, expiry.clone()).await?;
            }
        }
        Ok(())
    }

    /// Replaces what the last import wrote. What a volunteer has since corrected stays beside the new value.
    async fn update(&self, view: &RecordView, mut fields: Fields) -> Outcome<()> {
        let imported = seen(view, |name| [FOREIGN_KEY, EXPIRES].contains(&name));
        if !seen(view, |name| name == "status").iter().all(|by| imported.contains(by)) {
            fields.remove("status");
        }
        let unset =
            Some(EXPIRES.to_owned()).filter(|name| view.fields.contains_key(name) && !fields.contains_key(name));
        let edit = Edit { set: fields, unset: unset.into_iter().collect(), ..Edit::default() };
        let key = fingerprint([&*view.id.to_string(), &view.version.updates.to_string()]);
        self.import.device.edit(view.id, edit, imported, key).await.map(drop)
    }
}

fn key(kind: Kind, id: &str) -> String {
    fingerprint([if kind == Kind::Person { "person" } else { "note" }, id])
}

fn number(key: &str) -> u128 {
    u128::from_str_radix(key, 16).expect("a fingerprint is 24 hex digits")
}

/// The fields that people and notes share, and whatever is not `used` otherwise.
fn common(element: &Element, id: &str, used: &[&str]) -> Outcome<Fields> {
    if let Some(flaw) = &element.flaw {
        return Err(Problem::invalid(flaw.clone()));
    }
    let mut fields = Fields::new();
    put(&mut fields, FOREIGN_ID, element.get(id));
    put(&mut fields, SOURCE_DATE, &date(element, "source_date")?);
    let contact = ["author_name", "author_phone", "author_email"].map(|part| element.get(part));
    put(&mut fields, "contact", &contact.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(", "));
    let rest = element.fields.keys().filter(|name| *name != id && !used.contains(&name.as_str()));
    fields.insert(FOREIGN_REST.into(), rest.map(|name| (name.clone(), Value::from(element.get(name)))).collect());
    Ok(fields)
}

fn put(fields: &mut Fields, name: &str, text: &str) {
    let number = text.parse::<u32>().ok().filter(|_| name == "age");
    if !text.is_empty() {
        fields.insert(name.into(), number.map_or(text.into(), Value::from));
    }
}

fn date(element: &Element, field: &str) -> Outcome<String> {
    match element.get(field) {
        "" => Ok(String::new()),
        text => instant(text).map(rfc_3339).ok_or_else(|| Problem::invalid(say!("exchange.bad_date", field = field))),
    }
}

fn required<'a>(element: &'a Element, field: &str) -> Outcome<&'a str> {
    Some(element.get(field)).filter(|text| !text.is_empty()).ok_or_else(|| lacks(field))
}

fn lacks(field: &str) -> Problem {
    Problem::invalid(say!("exchange.lacks", field = field))
}
