//! A form that has been saved, and is sent again with changes. Its answer may have been lost, or staff may have gone
//! back to it for the next person.

use std::collections::{BTreeMap, BTreeSet};

use axum::response::{IntoResponse, Redirect, Response};
use floodline_api::{CAMP, Edit, ITEM, Kind, PLACE, SEEN_AT, STATUS, WITHHELD, Written};
use floodline_names::{Agreement, compare};
use serde_json::Value;

use super::form::{NAME, Typed};
use super::question::Question;
use crate::address::address;
use crate::entry::{EVERY_STATUS, FOLLOWS};
use crate::fields::field;
use crate::ids::fingerprint;
use crate::problem::Outcome;
use crate::seen::Seen;
use crate::sent;
use crate::stock::QUANTITY;
use crate::visit::Visit;

pub const CORRECTION: &str = "correction";
const ANOTHER: &str = "another";
/// Among a form's fields: what a check-in or an amount has saved, in the words of its own page.
const SAVED: &str = "saved";

type Fields = BTreeMap<String, Value>;

fn fingerprints(fields: &Fields) -> BTreeMap<String, String> {
    fields.iter().map(|(field, value)| (field.clone(), fingerprint([value.to_string().as_str()]))).collect()
}

/// Remembers what a form has written. `fields` has what was typed.
pub async fn note(visit: &Visit, typed: &Typed, fields: &Fields, written: &Written) {
    remember(visit, typed, fingerprints(fields), written).await;
}

/// The same for a form that has edited a roster or a supply. `earlier` gives `saved` back.
pub async fn note_saved(visit: &Visit, typed: &Typed, saved: String, written: &Written) {
    remember(visit, typed, [(SAVED.into(), saved)].into(), written).await;
}

async fn remember(visit: &Visit, typed: &Typed, fields: BTreeMap<String, String>, written: &Written) {
    if !typed.get("key").is_empty() {
        let (key, words) = (typed.get("key").into(), typed.fingerprint());
        let form = sent::Form {
            key,
            words,
            fields,
            record: written.record,
            update: written.update,
            by: visit.staff_name().into(),
        };
        sent::note_form(&visit.device, form).await;
    }
}

/// The last time that a form was saved.
pub struct Earlier {
    pub form: sent::Form,
    pub saved: String,
}

impl Earlier {
    pub fn is_repeated_by(&self, typed: &Typed) -> bool {
        self.form.words == typed.fingerprint()
    }
}

pub async fn earlier(visit: &Visit, typed: &Typed) -> Option<Earlier> {
    let form = sent::forms_with_key(&visit.device, typed.get("key").into()).await.ok()?.into_iter().next()?;
    Some(Earlier { saved: form.fields.get(SAVED)?.clone(), form })
}

/// The retry key for a form that follows `last`. The same words are a new write each time that the form comes back to them.
pub fn key_after(last: &sent::Form, typed: &Typed) -> String {
    let mut keyed = typed.clone();
    keyed.0.insert("corrects".into(), last.update.to_string());
    keyed.key()
}

/// Asks whether the form corrects what it saved before.
pub fn question(text: String, back: String) -> Question {
    Question {
        text,
        answers: vec![(CORRECTION, say!("question.correct_it")), (ANOTHER, say!("question.save_another"))],
        back,
    }
}

/// What has been changed in the form since it was last saved. Only the record's own page lifts a mark.
fn changes(last: &sent::Form, fields: &Fields) -> Edit {
    let (mut set, now) = (fields.clone(), fingerprints(fields));
    set.retain(|field, _| last.fields.get(field) != now.get(field));
    let cleared = last.fields.keys().filter(|&field| !fields.contains_key(field) && field != WITHHELD);
    Edit { set, unset: cleared.cloned().collect(), ..Edit::default() }
}

/// A status goes with its date, and a place with its camp. A correction of either writes both as the form has them, since
/// a new status does not inherit a date, and a new place does not inherit a camp.
fn complete_account(edit: &mut Edit, fields: &Fields, typed: &Typed) {
    for pair in [[STATUS, SEEN_AT], [PLACE, CAMP]] {
        if edit.set.keys().chain(&edit.unset).any(|field| pair.contains(&field.as_str())) {
            edit.set.extend(pair.into_iter().filter_map(|field| Some((field.into(), fields.get(field)?.clone()))));
        }
    }
    if edit.set.contains_key(STATUS) {
        // The form's writer has been shown no more than when it was opened, whatever has been logged since.
        edit.set.extend([typed.follows().unwrap_or((FOLLOWS.into(), vec![EVERY_STATUS].into()))]);
        edit.set.extend(Seen::zone_note(fields));
    }
}

/// Asks whether the form corrects the record that it made before, and if so corrects it. `fields` has what was typed.
/// Gives nothing if the form is to make a record, or is a retry of the one that did.
pub async fn correct(
    visit: &Visit,
    section: &'static str,
    typed: &Typed,
    fields: &Fields,
) -> Outcome<Option<Response>> {
    // A device that cannot read the earlier record can still save a new one.
    let earlier = sent::forms_with_key(&visit.device, typed.get("key").into()).await.unwrap_or_default();
    let words = typed.fingerprint();
    let alike = earlier.iter().find(|form| form.words == words);
    let last = earlier.iter().find(|form| alike.is_none_or(|alike| alike.record == form.record));
    // A check-in or an amount made no record, so its key gives no right to correct one.
    let last = last.filter(|form| !form.fields.contains_key(SAVED));
    let Some(last) = last.filter(|_| typed.answer() != ANOTHER) else { return Ok(None) };
    let (record, page) = (last.record, address(&last.record.into()));
    let is_as_created = alike.is_some_and(|form| form.update == record);
    if last.words == words {
        return Ok((!is_as_created).then(|| Redirect::to(&page).into_response()));
    }
    let Ok(Some(view)) = visit.device.read(record).await else { return Ok(None) };
    let naming = match (section, view.kind) {
        ("rosters", Some(Kind::Roster)) => PLACE,
        ("supplies", Some(Kind::Supply)) => ITEM,
        ("report", Some(Kind::Person)) | ("sighting", Some(Kind::Sighting)) => NAME.field,
        _ => return Ok(None),
    };
    let name = field(&view, naming);
    // A corrected count would take the place of the amounts that have been added since.
    let has_amounts = view.values(QUANTITY).any(|count| count.counted.is_some());
    if has_amounts || (alike.is_none() && compare(&name, typed.get(naming)) == Agreement::Different) {
        return Ok(None);
    } else if typed.answer() != CORRECTION {
        let mut question = question(say!("question.resent", name = name), page);
        // The words that made a record have its retry key, so they cannot make another.
        question.answers.retain(|(answer, _)| *answer != ANOTHER || !is_as_created);
        return Ok(Some(visit.ask(section, question, typed).await));
    }
    let mut edit = changes(last, fields);
    if matches!(view.kind, Some(Kind::Person | Kind::Sighting)) {
        complete_account(&mut edit, fields, typed);
    }
    if edit == Edit::default() {
        return Ok(Some(Redirect::to(&page).into_response()));
    }
    // The form showed nothing that anybody else has written since, even at this desk, so that stays beside the changes.
    let seen = BTreeSet::from_iter(earlier.iter().filter(|form| form.record == record).map(|form| form.update));
    let written = visit.device.edit(&view, edit, Vec::from_iter(seen), key_after(last, typed)).await?;
    note(visit, typed, fields, &written).await;
    Ok(Some(visit.wrote(&written, record.into(), say!("sent.edit", name = name), &page).await.into_response()))
}
