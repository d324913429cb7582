//! Writing about a person: reports, sightings, corrections and marks.

use std::collections::BTreeMap;

use axum::extract::Path;
use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, Kind, RecordView};
use maud::{Markup, html};
use serde_json::{Value, json};

use super::form::{self, AGE, Input, NAME, PLACE, SEX, Shape, Typed, hidden, seen_text};
use super::frame::Page;
use super::parts::icon;
use super::{address, rosters};
use crate::device::Device;
use crate::entry::{Entry, EntryId, SAME, Source, WITHHELD};
use crate::fields::{seen, setting, text};
use crate::fingerprint;
use crate::guard::{Visit, Visitor};
use crate::people::{self, follow_links};
use crate::problem::{Outcome, Problem};
use crate::watches::{self, Watch};

const CONTACT: Input = Input::new("contact", Shape::Line);
const DESCRIPTION: Input = Input::new("description", Shape::Prose);
const NOTES: Input = Input::new("text", Shape::Prose);
const SEEN_AS: Input =
    Input::new("status", Shape::Choice(&["alive", "injured", "dead"])).labelled("seen_as").required();
const STATUS: Input = Input::new("status", Shape::Choice(&["missing", "alive", "injured", "dead", "reunited"]));

const REPORT: &[Input] = &[NAME, AGE, SEX, PLACE.labelled("last_seen"), DESCRIPTION, CONTACT.labelled("family")];
const SIGHTING: &[Input] = &[NAME, SEEN_AS, PLACE.labelled("seen_at").required(), AGE, SEX, NOTES, CONTACT];

fn new_form(section: &'static str, inputs: &[Input], [title, lead, submit]: [String; 3], typed: &Typed) -> Page {
    let body = html! {
        h1 { (title) }
        p.lead { (lead) }
        div.card.sheet {
            (form::post(&format!("/{section}"), typed, html! {
                (hidden("about", typed.get("about")))
                (form::inputs(inputs, typed))
                label.check {
                    input type="checkbox" name=(WITHHELD) value="yes" checked[!typed.get(WITHHELD).is_empty()];
                    span { span.label { (say!("record.withheld")) } span.hint { (say!("record.withheld_means")) } }
                }
                button.primary { (submit) }
            }))
        }
    };
    Page::new(section, title, body)
}

fn report_page(typed: &Typed) -> Page {
    new_form("report", REPORT, [say!("report.title"), say!("report.lead"), say!("report.submit")], typed)
}

fn sighting_page(typed: &Typed) -> Page {
    new_form("sighting", SIGHTING, [say!("sighting.title"), say!("sighting.lead"), say!("sighting.submit")], typed)
}

fn new_fields(typed: &Typed, inputs: &[Input]) -> Outcome<BTreeMap<String, Value>> {
    let mut fields = typed.fields(inputs)?;
    fields.extend((!typed.get(WITHHELD).is_empty()).then(|| (WITHHELD.into(), true.into())));
    Ok(fields)
}

pub async fn report_form(Extension(visit): Visitor) -> Markup {
    visit.show(report_page(&visit.query())).await
}

pub async fn report(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let file = async {
        let mut fields = new_fields(&typed, REPORT)?;
        fields.insert("status".into(), "missing".into());
        let written = visit.device.create(Kind::Person, None, fields, typed.key()).await?;
        let watch = Watch { report: Some(written.record), ..watch(&visit, &typed) };
        watches::start(&visit.desk, &visit.device, written.record.to_string(), watch).await?;
        let entry = written.record.into();
        let next = address(&entry);
        Ok(visit.wrote(&written, entry, say!("sent.report", name = typed.get("name")), &next).await)
    };
    visit.or_again(file.await, report_page(&typed)).await
}

pub fn watch(visit: &Visit, typed: &Typed) -> Watch {
    Watch {
        name: typed.get("name").into(),
        age: typed.get("age").parse().ok(),
        sex: typed.get("sex").into(),
        family: typed.get("contact").into(),
        since: visit.device.now(),
        ..Watch::default()
    }
}

pub async fn sighting_form(Extension(visit): Visitor) -> Markup {
    visit.show(sighting_page(&visit.query())).await
}

pub async fn sighting(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let log = async {
        let about: Option<EntryId> = typed.get("about").parse().ok();
        let mut fields = new_fields(&typed, SIGHTING)?;
        if let Some(about) = &about {
            fields.insert(format!("{SAME}{about}"), true.into());
        }
        let record = about.as_ref().filter(|about| about.guest.is_none()).map(|about| about.record);
        let written = visit.device.create(Kind::Sighting, record, fields, typed.key()).await?;
        let entry: EntryId = written.record.into();
        if let Some(about) = &about {
            people::mark(&visit.device, about, &format!("{SAME}{entry}"), true, &typed.key()).await?;
        }
        let next = address(&entry);
        Ok(visit.wrote(&written, entry, say!("sent.sighting", name = typed.get("name")), &next).await)
    };
    visit.or_again(log.await, sighting_page(&typed)).await
}

async fn open(visit: &Visit, id: &EntryId) -> Outcome<(RecordView, Entry)> {
    let now = visit.device.now();
    let view = visit.device.read(id.record).await?.ok_or_else(Problem::not_here)?;
    let entry = Entry::new(id.clone(), &view, now).ok_or_else(Problem::not_here)?;
    Ok((view, entry))
}

/// A value that is still on its way cannot be corrected.
fn editable(entry: &Entry, view: &RecordView) -> Vec<Input> {
    let inputs: &[Input] = match entry.source {
        Source::Report => &[NAME, STATUS, PLACE, AGE, SEX, DESCRIPTION, CONTACT.labelled("family")],
        Source::Sighting => &[NAME, STATUS, PLACE, AGE, SEX, NOTES, CONTACT],
        Source::Guest => rosters::GUEST_INPUTS,
    };
    inputs.iter().copied().filter(|input| !view.pending.iter().any(|field| field == input.field)).collect()
}

fn edit_page(entry: &Entry, inputs: &[Input], typed: &Typed) -> Page {
    let title = say!("record.edit_title", name = entry.name);
    let body = html! {
        h1 { (title) }
        div.card.sheet {
            (form::post(&(address(&entry.id) + "/edit"), typed, html! {
                @for (name, text) in typed.0.iter().filter(|field| field.0 == "seen" || field.0.starts_with("was-")) { (hidden(name, text)) }
                (form::inputs(inputs, typed))
                div.actions {
                    button.primary { (icon("tick")) (say!("form.save")) }
                    a.button href=(address(&entry.id)) { (say!("form.cancel")) }
                }
            }))
        }
    };
    Page::new("find", title, body)
}

pub async fn edit_form(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Markup> {
    let (view, entry) = open(&visit, &id).await?;
    let inputs = editable(&entry, &view);
    let (mut typed, mut shown) = (Typed::default(), Vec::new());
    for input in &inputs {
        // Only the first of several values is in the form, so only it may be replaced.
        let first = view.fields.get(&id.guest_field().unwrap_or(input.field.into())).and_then(|values| values.first());
        shown.extend(first.and_then(|first| first.by));
        let value = first.map(|first| text(if id.guest.is_some() { &first.value[input.field] } else { &first.value }));
        for name in [input.field.into(), format!("was-{}", input.field)] {
            typed.0.insert(name, value.clone().unwrap_or_default());
        }
    }
    shown.sort();
    shown.dedup();
    typed.0.insert("seen".into(), seen_text(&shown));
    Ok(visit.show(edit_page(&entry, &inputs, &typed)).await)
}

/// Writes only the fields that were changed, so that others' edits to the rest merge with it.
pub async fn edit(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (view, entry) = open(&visit, &id).await?;
    let mut inputs = editable(&entry, &view);
    inputs.retain(|input| typed.0.contains_key(&format!("was-{}", input.field)));
    let save = async {
        let mut edit = Edit::default();
        // A browser leaves out a choice that it could not show, such as a status that the form lacks.
        for input in inputs.iter().filter(|input| typed.0.contains_key(input.field)) {
            if typed.get(input.field) != typed.get(&format!("was-{}", input.field)) {
                match input.read(typed.get(input.field))? {
                    Some(value) => drop(edit.set.insert(input.field.into(), value)),
                    None => edit.unset.push(input.field.into()),
                }
            }
        }
        if edit == Edit::default() {
            return Ok(Redirect::to(&address(&id)));
        }
        if let Some(field) = id.guest_field() {
            let mut guest = view.value(&field).and_then(Value::as_object).cloned().unwrap_or_default();
            guest.retain(|name, _| !edit.unset.contains(name));
            guest.extend(edit.set);
            guest.entry("name").or_insert(entry.name.clone().into());
            edit = setting(field, guest);
        }
        let written = visit.device.edit(id.record, edit, typed.seen(), typed.key()).await?;
        Ok(visit.wrote(&written, id.clone(), say!("sent.edit", name = entry.name), &address(&id)).await)
    };
    Ok(visit.or_again(save.await, edit_page(&entry, &inputs, &typed)).await)
}

pub async fn link(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (entry, other) = (open(&visit, &id).await?.1, open(&visit, &typed.get("other").parse()?).await?.1);
    let same = typed.get("same") == "yes";
    let written = people::judge(&visit.device, &id, &other.id, same, &typed.key()).await?;
    let what = if same { say!("sent.linked", name = entry.name) } else { say!("sent.unlinked", name = entry.name) };
    Ok(visit.wrote(&written, id.clone(), what, &address(&id)).await)
}

/// Setting the mark sets it on every linked entry. Lifting it lifts only the marks that were on the screen.
pub async fn withhold(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let (device, entry) = (&visit.device, open(&visit, &id).await?.1);
    let withheld = typed.get(WITHHELD) == "yes";
    let what =
        if withheld { say!("sent.withheld", name = entry.name) } else { say!("sent.released", name = entry.name) };
    let linked = follow_links(device, vec![entry], device.now()).await?;
    let mut written = None;
    for entry in &linked {
        if withheld {
            written = Some(people::mark(device, &entry.id, WITHHELD, true, &typed.key()).await?);
        } else if entry.withheld {
            let (edit, key) =
                (setting(entry.id.mark(WITHHELD), false), fingerprint([&*typed.key(), &entry.id.to_string()]));
            written = Some(device.edit(entry.id.record, edit, typed.seen(), key).await?);
        }
    }
    if withheld && linked.iter().all(|entry| entry.source == Source::Guest) {
        outlast_check_out(device, &linked[0], &typed.key()).await?;
    }
    Ok(match written {
        Some(written) => visit.wrote(&written, id.clone(), what, &address(&id)).await,
        None => Redirect::to(&address(&id)),
    })
}

/// A guest's name goes when they check out, but they must still be protected at their next shelter.
/// So the mark also goes on a sighting of them, which stays.
async fn outlast_check_out(device: &Device, guest: &Entry, key: &str) -> Outcome<()> {
    let facts = json!({
        "name": guest.name, "age": guest.age, "sex": guest.sex, "place": guest.place, "status": "alive",
        WITHHELD: true, format!("{SAME}{}", guest.id): true,
    });
    let known = facts.as_object().cloned().into_iter().flatten().filter(|fact| !text(&fact.1).is_empty());
    let sighting = device.create(Kind::Sighting, None, known.collect(), key.into()).await?.record;
    people::mark(device, &guest.id, &format!("{SAME}{sighting}"), true, key).await.map(drop)
}

pub async fn reunite(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    let entry = open(&visit, &id).await?.1;
    let written = visit.device.edit(id.record, setting("status", "reunited"), typed.seen(), typed.key()).await?;
    watches::stop(&visit.device, id.to_string()).await?;
    Ok(visit.wrote(&written, id.clone(), say!("sent.reunited", name = entry.name), &address(&id)).await)
}

pub fn reunite_button(report: &RecordView) -> Markup {
    form::action(
        &(address(&report.id.into()) + "/reunite"),
        html! {
            (hidden("seen", &seen_text(&seen(report, |field| field == "status"))))
            button.good { (icon("tick")) (say!("record.reunite")) }
        },
    )
}
