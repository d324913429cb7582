//! A report becomes a PFIF person, and a sighting a note: on its report's person, or else on one made for it.

use floodline_api::{Kind, RecordView};

use super::Download;
use super::pfif::{Element, FOOT, FOREIGN_ID, FOREIGN_PERSON, FOREIGN_REST, HEAD, OUR_DOMAIN, SEXES, STATUSES};
use crate::device::Device;
use crate::entry::{EXPIRES, Entry, SOURCE_DATE, Source, rfc_3339};
use crate::fields::{field, text};
use crate::people::Graph;
use crate::privacy::Screen;
use crate::problem::Outcome;

pub async fn export(device: &Device, download: &Download) -> Outcome<()> {
    let now = device.now();
    let mut screen = Screen::open(device).await?;
    download.write(HEAD.into()).await?;
    for kind in [Kind::Person, Kind::Sighting] {
        let mut records = device.every(kind);
        while let Some(page) = records.next_page(|_| true).await? {
            let entries = page.values().filter_map(|view| Entry::new(view.id.into(), view, now)).collect();
            let (entries, graph) = screen.public(device, entries, now).await?;
            for entry in &entries {
                let elements = elements(device, &page[&entry.id.record], entry, &graph, now).await?;
                download.write(elements.iter().map(Element::to_xml).collect()).await?;
            }
        }
    }
    download.write(FOOT.into()).await
}

async fn elements(device: &Device, view: &RecordView, entry: &Entry, graph: &Graph, now: i64) -> Outcome<Vec<Element>> {
    // Under an id of ours, another system would take it for a second person.
    if view.pending.iter().any(|field| [FOREIGN_ID, FOREIGN_PERSON].contains(&field.as_str())) {
        return Ok(Vec::new());
    }
    let is_foreign = view.fields.contains_key(FOREIGN_ID);
    // A note never changes, so each new status is a new note.
    let version = view.fields.get("status").and_then(|values| values.first()?.by).unwrap_or(view.id);
    if entry.source == Source::Report {
        let mut elements = vec![person(view, entry, now)];
        if !is_foreign || entry.status() != "missing" {
            let note_id = format!("{OUR_DOMAIN}{}.{version}", view.id);
            elements.push(note(Element::default(), view, entry, note_id, id(view), now));
        }
        return Ok(elements);
    }
    if is_foreign {
        return Ok(vec![note(rest(view), view, entry, id(view), field(view, FOREIGN_PERSON), now)]);
    }
    let note_id = format!("{}.{version}", id(view));
    let linked = graph.person(&entry.id).into_iter().flat_map(|person| person.entries);
    for linked in linked.filter(|linked| linked.source == Source::Report) {
        let report = device.read(linked.id.record).await?.filter(|report| report.kind == Some(Kind::Person));
        if let Some(report) = report.filter(|report| !report.pending.iter().any(|field| field == FOREIGN_ID)) {
            return Ok(vec![note(Element::default(), view, entry, note_id, id(&report), now)]);
        }
    }
    Ok(vec![person(view, entry, now), note(Element::default(), view, entry, note_id, id(view), now)])
}

fn id(view: &RecordView) -> String {
    view.value(FOREIGN_ID).map_or_else(|| format!("{OUR_DOMAIN}{}", view.id), text)
}

/// The fields that an import put aside.
fn rest(view: &RecordView) -> Element {
    let rest = view.value(FOREIGN_REST).and_then(|rest| rest.as_object()).into_iter().flatten();
    Element { fields: rest.map(|(field, value)| (field.clone(), text(value))).collect(), ..Element::default() }
}

fn person(view: &RecordView, entry: &Entry, now: i64) -> Element {
    let mut person = rest(view);
    let written = view.fields.values().flatten().map(|value| value.at).max().unwrap_or(now);
    person.set("person_record_id", id(view));
    person.set("entry_date", rfc_3339(now));
    person.set("source_date", view.value(SOURCE_DATE).map_or_else(|| rfc_3339(written), text));
    person.set("expiry_date", field(view, EXPIRES));
    person.set("full_name", &entry.name);
    person.set("description", field(view, "description"));
    person.set("sex", SEXES.iter().find(|sex| sex.1 == entry.sex).map_or("", |sex| sex.0));
    if !person.fields.contains_key("age") {
        person.set("age", entry.age.map(|age| age.to_string()).unwrap_or_default());
    }
    if !view.fields.contains_key(FOREIGN_ID) {
        person.set("source_name", say!("product"));
        person.set("author_name", field(view, "contact"));
    }
    person
}

fn note(mut note: Element, view: &RecordView, entry: &Entry, id: String, person: String, now: i64) -> Element {
    note.is_note = true;
    note.set("note_record_id", id);
    note.set("person_record_id", person);
    note.set("entry_date", rfc_3339(now));
    note.set("source_date", rfc_3339(entry.at));
    note.set("last_known_location", &entry.place);
    note.set("text", field(view, "text"));
    // Several of their statuses are one of ours, so the original is kept while it still holds.
    if !STATUSES.contains(&(note.get("status"), entry.status())) {
        note.set("status", STATUSES.iter().find(|status| status.1 == entry.status()).map_or("", |status| status.0));
    }
    let writer = view.fields.get("status").and_then(|values| values.first()?.device.clone());
    note.fields.entry("author_name".into()).or_insert_with(|| writer.unwrap_or_else(|| say!("product")));
    note.fields.entry("text".into()).or_insert_with(|| crate::words::term("status", entry.status()));
    note
}
