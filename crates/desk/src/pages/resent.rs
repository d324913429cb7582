//! A form that has been saved, and is sent again with changes. Its answer may have been lost, or staff may have gone
//! back to it for the next person.

use std::collections::BTreeMap;

use axum::response::{IntoResponse, Redirect, Response};
use floodline_api::{Edit, RecordId};
use floodline_names::{Agreement, compare};
use serde_json::Value;

use super::form::{Input, NAME, Typed};
use super::question::Question;
use crate::address::address;
use crate::fields::field;
use crate::problem::Outcome;
use crate::sent;
use crate::visit::Visit;

const CORRECTION: &str = "correction";
const ANOTHER: &str = "another";

/// Remembers which record a form has made.
pub async fn note(visit: &Visit, typed: &Typed, record: RecordId) {
    if !typed.get("key").is_empty() {
        sent::note_form(&visit.device, sent::Form { key: typed.get("key").into(), words: typed.fingerprint(), record })
            .await;
    }
}

/// Asks whether the form corrects the record that it made before, and if so corrects it. `fields` has what was typed.
/// Gives nothing if the form is to make a record.
pub async fn correct(
    visit: &Visit,
    section: &'static str,
    typed: &Typed,
    inputs: &[Input],
    fields: &BTreeMap<String, Value>,
) -> Outcome<Option<Response>> {
    // A device that cannot read the earlier record can still save a new one.
    let earlier = sent::forms_with_key(&visit.device, typed.get("key").into()).await.unwrap_or_default();
    let is_new = earlier.iter().all(|form| form.words != typed.fingerprint()) && typed.answer() != ANOTHER;
    let Some(record) = earlier.first().filter(|_| is_new).map(|form| form.record) else { return Ok(None) };
    let Ok(Some(view)) = visit.device.read(record).await else { return Ok(None) };
    let (name, page) = (field(&view, NAME.field), address(&record.into()));
    if compare(&name, typed.get(NAME.field)) == Agreement::Different {
        return Ok(None);
    } else if typed.answer() != CORRECTION {
        let answers = vec![(CORRECTION, say!("question.correct_it")), (ANOTHER, say!("question.save_another"))];
        let question = Question { text: say!("question.resent", name = name), answers, back: page };
        return Ok(Some(visit.ask(section, question, typed).await));
    }
    let mut set = fields.clone();
    set.retain(|field, new| view.values(field).all(|old| old.value != *new));
    let is_cleared = |field: &&str| !fields.contains_key(*field) && view.values(field).any(|it| it.by == Some(record));
    let unset = inputs.iter().map(|input| input.field).filter(is_cleared).map(String::from).collect();
    let edit = Edit { set, unset, ..Edit::default() };
    if edit == Edit::default() {
        return Ok(Some(Redirect::to(&page).into_response()));
    }
    // The form showed none of what other desks have written since, so that stays beside the changes.
    let writers = view.fields.values().flatten().filter_map(|value| value.by);
    let seen = writers.filter(|by| by.writer.device == record.writer.device).collect();
    let written = visit.device.edit(record, edit, seen, typed.key()).await?;
    Ok(Some(visit.wrote(&written, record.into(), say!("sent.edit", name = name), &page).await.into_response()))
}
