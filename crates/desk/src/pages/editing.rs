//! Correcting an entry.

use axum::extract::Path;
use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, RecordView};
use maud::{Markup, html};
use serde_json::Value;

use super::form::{self, AGE, CONTACT, DESCRIPTION, Input, NAME, NOTES, PLACE, SEX, Shape, Typed, hidden, seen_text};
use super::frame::Page;
use super::icons::icon;
use super::{address, rosters};
use crate::entry::{Entry, EntryId, Source};
use crate::fields::{setting, text};
use crate::guard::Visitor;
use crate::problem::Outcome;

const STATUS: Input = Input::new("status", Shape::Choice(&["missing", "alive", "injured", "dead", "reunited"]));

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

pub async fn form(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Markup> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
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
pub async fn save(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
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
