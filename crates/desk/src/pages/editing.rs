//! Correcting an entry.

use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, PendingValues, RecordView};
use maud::{Markup, html};
use serde_json::{Map, Value, json};

use super::form::{
    self, AGE, CONTACT, DESCRIPTION, Input, NAME, NOTES, PLACE, SEX, Shape, Typed, follows_text, hidden, seen_text,
};
use super::frame::Page;
use super::icons::icon;
use super::{Path, address, dispute, rosters};
use crate::entry::{CHECKED_OUT, Entry, EntryId, FOLLOWS, PLACE_FOLLOWS, Source};
use crate::fields::{is_disputed, seen, setting, text, values_here, writers_of};
use crate::guard::Visitor;
use crate::people::{Graph, keep_check_in};
use crate::problem::{Outcome, Problem};

const STATUS: Input = Input::new("status", Shape::Choice(&["missing", "alive", "injured", "dead", "reunited"]));

/// Begins the name of a hidden input that holds what another had in it when the form was opened.
const WAS: &str = "was-";
/// The hidden input that holds all of a guest's value, as JSON, as it was when the form was opened.
const GUEST_SHOWN: &str = "guest";

fn inputs(source: Source) -> &'static [Input] {
    const REPORT: &[Input] = &[NAME, STATUS, PLACE, AGE, SEX, DESCRIPTION, CONTACT.labelled("family")];
    match source {
        Source::Report => REPORT,
        Source::Sighting => &[NAME, STATUS, PLACE, AGE, SEX, NOTES, CONTACT],
        Source::Guest => rosters::GUEST_INPUTS,
    }
}

/// The inputs that this form was opened with, whatever has become of the record since.
fn offered(entry: &Entry, typed: &Typed) -> Vec<Input> {
    inputs(entry.source).iter().copied().filter(|input| typed.0.contains_key(&was(input))).collect()
}

fn was(input: &Input) -> String {
    format!("{WAS}{}", input.field)
}

/// The record's field that an input is, or for a guest is a part of.
fn field_of(entry: &Entry, input: &Input) -> String {
    entry.id.guest_field().unwrap_or(input.field.into())
}

/// An input has room for one value. Any others are shown above the form.
fn page(view: &RecordView, entry: &Entry, typed: &Typed, now: i64) -> Page {
    let (title, inputs) = (say!("record.edit_title", name = entry.title()), offered(entry, typed));
    let mut disputed: Vec<_> = inputs.iter().map(|input| field_of(entry, input)).collect();
    disputed.retain(|field| is_disputed(view, field));
    disputed.dedup();
    let body = html! {
        h1 { (title) }
        div.sheet { @for field in &disputed { (dispute::show(&entry.id, view, field, now)) } }
        div.card.sheet {
            (form::post(&(address(&entry.id) + "/edit"), typed, html! {
                @for name in ["seen", "version", FOLLOWS, PLACE_FOLLOWS, GUEST_SHOWN] { (hidden(name, typed.get(name))) }
                @for name in inputs.iter().map(was) { (hidden(&name, typed.get(&name))) }
                (form::inputs(&inputs, typed))
                div.actions {
                    button.primary { (icon("tick")) (say!("form.save")) }
                    a.button href=(address(&entry.id)) { (say!("form.cancel")) }
                }
            }))
        }
    };
    Page::new("find", say!("record.edit"), body)
}

pub async fn form(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Markup> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
    let (mut typed, mut shown) = (Typed::default(), Vec::new());
    for input in inputs(entry.source) {
        let field = field_of(&entry, input);
        // A value that is still on its way cannot be corrected. If it may never come, a new one goes beside it.
        let is_given_up = |values: &PendingValues| id.guest.is_none() && values.awaited.iter().all(|value| value.lost);
        if !view.pending.contains(&field) || view.pending_values.get(&field).is_some_and(is_given_up) {
            let value = values_here(&view, &field).first().map(|first| &first.value).map(|value| match value {
                // A guest may be written as a name alone.
                Value::String(_) if input.field == "name" => value,
                _ if id.guest.is_some() => &value[input.field],
                _ => value,
            });
            typed.0.extend([input.field.into(), was(input)].map(|name| (name, value.map(text).unwrap_or_default())));
            shown.push(field);
        }
    }
    let mut seen = seen(&view, |field| field == FOLLOWS || shown.iter().any(|shown| shown == field));
    seen.extend(shown.iter().filter_map(|field| view.pending_values.get(field)?.here.first()?.by));
    if let Some(field) = id.guest_field() {
        // A guest is one value. Saving replaces only the one that fills the form, since another may have other details.
        let guest = view.fields.get(&field).and_then(|values| values.first());
        typed.0.insert(GUEST_SHOWN.into(), guest.map(|guest| guest.value.to_string()).unwrap_or_default());
        seen = guest.map(|guest| writers_of(&view, &field, &guest.value)).unwrap_or_default();
    } else {
        let graph = Graph::around(&visit.device, vec![entry.clone()], visit.device.now()).await?;
        typed.0.insert(PLACE_FOLLOWS.into(), entry.label.clone());
        typed.0.insert("version".into(), json!(view.version).to_string());
        typed.0.extend(graph.person(&id).map(|person| (FOLLOWS.into(), follows_text(&person))));
    }
    typed.0.insert("seen".into(), seen_text(&seen));
    Ok(visit.show(page(&view, &entry, &typed, visit.device.now())).await)
}

/// Only the fields that were changed, so that others' edits to the rest merge with it.
fn changes(entry: &Entry, typed: &Typed) -> Outcome<Edit> {
    let mut edit = Edit::default();
    for input in offered(entry, typed) {
        // A browser leaves out a choice that it could not show, such as a status that the form lacks.
        if typed.0.contains_key(input.field) && !input.is_unchanged(typed.get(&was(&input)), typed.get(input.field)) {
            match input.read(typed.get(input.field))? {
                Some(value) => drop(edit.set.insert(input.field.into(), value)),
                None => edit.unset.push(input.field.into()),
            }
        }
    }
    Ok(edit)
}

pub async fn save(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
    let save = async {
        let mut edit = changes(&entry, &typed)?;
        if edit == Edit::default() {
            return Ok(Redirect::to(&address(&id)));
        }
        if let Some(field) = id.guest_field() {
            if entry.status() == CHECKED_OUT {
                return Err(Problem::invalid(say!("record.checked_out_meanwhile")));
            }
            let mut guest: Map<String, Value> = serde_json::from_str(typed.get(GUEST_SHOWN)).unwrap_or_default();
            guest.retain(|name, _| !edit.unset.contains(name));
            guest.extend(edit.set);
            guest.entry("name").or_insert(typed.get("name").into());
            edit = setting(field, guest);
            keep_check_in(&visit.device, &id).await?;
        } else if edit.set.contains_key("status") {
            edit.set.extend(typed.follows());
        } else if edit.set.contains_key("place")
            && entry.source == Source::Report
            && !typed.get(PLACE_FOLLOWS).is_empty()
        {
            edit.set.insert(PLACE_FOLLOWS.into(), vec![typed.get(PLACE_FOLLOWS)].into());
        }
        // Filling in a field that was shown empty, and still is, contradicts nobody, whatever else has changed.
        let is_cleared_since = |input: &Input| !typed.get(&was(input)).is_empty() && view.value(input.field).is_none();
        let is_written = |input: &Input| edit.set.contains_key(input.field);
        let opened_at = serde_json::from_str(typed.get("version")).ok();
        let is_contradicted = offered(&entry, &typed).into_iter().filter(is_written).any(|it| is_cleared_since(&it));
        edit.version = opened_at.map(|opened_at| if is_contradicted { opened_at } else { view.version });
        let written = visit.device.edit(id.record, edit, typed.seen(), typed.key()).await?;
        Ok(visit.wrote(&written, id.clone(), say!("sent.edit", name = entry.title()), &address(&id)).await)
    };
    Ok(visit.or_again(save.await, page(&view, &entry, &typed, visit.device.now())).await)
}
