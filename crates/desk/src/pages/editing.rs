//! Correcting an entry.

use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, PendingValues, RecordView, SEEN_AT};
use floodline_names::{Agreement, compare, fold};
use maud::{Markup, html};
use serde_json::{Map, Value, json};

use super::form::{
    self, ACCOUNT, AGE, CAMP, CONTACT, DESCRIPTION, Input, LOOKS, NAME, NAME_IF_KNOWN, NOTES, PLACE, RELATIVES,
    SEEN_DAY, SEEN_TIME, SEX, Shape, Typed, UNACCOMPANIED, follows_text, hidden,
};
use super::frame::Page;
use super::icons::icon;
use super::question::{Question, contradictions};
use super::{dispute, marks, parts, photos, rosters};
use crate::address::{Path, address};
use crate::device::Device;
use crate::entry::{Entry, EntryId, FOLLOWS, PLACE_FOLLOWS, Source};
use crate::fields::{seen, setting, values_here, writers_of};
use crate::news::{ShownAccount, account_writers};
use crate::on_screen::OnScreen;
use crate::people::{Graph, keep_check_in};
use crate::photo::{self, PHOTO};
use crate::problem::{Outcome, Problem};
use crate::seen::Seen;
use crate::visit::Visitor;
use crate::words::term;

const STATUS: Input = Input::new("status", Shape::Choice(&["missing", "alive", "injured", "dead", "reunited"]));
const REMOVE_PHOTO: Input = Input::new("remove_photo", Shape::Tick);

/// Begins the name of a hidden input that holds what another had in it when the form was opened.
const WAS: &str = "was-";
/// The hidden input that holds all of a guest's value, as JSON, as it was when the form was opened.
const GUEST_SHOWN: &str = "guest";
/// The hidden input that holds the day and the time of the sighting as they were when the form was opened.
const SEEN_SHOWN: &str = "was-seen";
/// The hidden input that holds the answers to earlier questions about the same form.
const ANSWERED: &str = "answered";
/// The answer that the entry is still of the same person.
const SAME_PERSON: &str = "yes";
/// The answers to when a new status was seen: just now, or at the time that the entry had.
const SEEN_NOW: &str = "now";
const SEEN_THEN: &str = "then";
/// The answers to which camp a changed place is in: this desk's, or the one that the entry had.
const THIS_CAMP: &str = "here";
const SAME_CAMP: &str = "there";

fn has_answer(typed: &Typed, answer: &str) -> bool {
    typed.answer() == answer || typed.get(ANSWERED).split(' ').any(|earlier| earlier == answer)
}

fn inputs(source: Source) -> &'static [Input] {
    const REPORT: &[Input] =
        &[NAME, STATUS, PLACE, CAMP, AGE, SEX, LOOKS, RELATIVES, DESCRIPTION, CONTACT.labelled("family")];
    match source {
        Source::Report => REPORT,
        Source::Sighting => {
            &[NAME_IF_KNOWN, STATUS, PLACE, CAMP, AGE, SEX, UNACCOMPANIED, LOOKS, RELATIVES, NOTES, CONTACT]
        }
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
    let mut fields: Vec<_> = inputs.iter().map(|input| field_of(entry, input)).collect();
    fields.dedup();
    let body = html! {
        h1 { (title) }
        p.lead { (parts::traits_of(entry)) @if !entry.places.is_empty() { " · " (parts::places(&entry.places)) } }
        div.sheet { (dispute::show_all(&entry.id, view, fields.iter().map(String::as_str), now)) }
        div.card.sheet {
            (form::post(&(address(&entry.id) + "/edit"), typed, html! {
                @for name in ["seen", "version", FOLLOWS, PLACE_FOLLOWS, GUEST_SHOWN, ACCOUNT] { (hidden(name, typed.get(name))) }
                @for name in inputs.iter().map(was) { (hidden(&name, typed.get(&name))) }
                (form::inputs(&inputs, typed))
                @if entry.source == Source::Sighting || entry.seen.is_some() {
                    (hidden(SEEN_SHOWN, typed.get(SEEN_SHOWN)))
                    (form::seen_inputs(typed))
                }
                @if entry.source != Source::Guest {
                    @for value in view.values(PHOTO) { @if let Some(photo) = photos::disputed(&entry.id, PHOTO, value) { (photo) } }
                    @if entry.appearance.awaits_photo { p.aside { (say!("record.photo_awaited")) } }
                    (form::photo_input(typed))
                }
                @if entry.appearance.has_photo { (REMOVE_PHOTO.show(typed)) }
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
            typed.0.extend(
                [input.field.into(), was(input)].map(|name| (name, value.map(|it| input.text(it)).unwrap_or_default())),
            );
            shown.push(field);
        }
    }
    // The camp is typed only to change it.
    for name in [CAMP.field.into(), was(&CAMP)] {
        typed.0.entry(name).and_modify(String::clear);
    }
    if let Some((day, time)) = entry.seen.filter(|seen| seen.is_known()).map(|seen| seen.day_and_time()) {
        let inputs = [(SEEN_SHOWN, format!("{day} {time}")), (SEEN_DAY, day), (SEEN_TIME, time)];
        typed.0.extend(inputs.map(|(name, text)| (name.into(), text)));
    }
    let mut seen =
        seen(&view, |field| [FOLLOWS, SEEN_AT, PHOTO].contains(&field) || shown.iter().any(|shown| shown == field));
    let first_here = |field| Some((field, view.pending_values.get(field)?.here.first()?.by?));
    let shown_while_pending: Vec<(&String, _)> = shown.iter().filter_map(first_here).collect();
    seen.extend(shown_while_pending.iter().map(|&(_, by)| by));
    if let Some(field) = id.guest_field() {
        // A guest is one value. Saving replaces only the one that fills the form, since another may have other details.
        let guest = view.fields.get(&field).and_then(|values| values.first());
        typed.0.insert(GUEST_SHOWN.into(), guest.map(|guest| guest.value.to_string()).unwrap_or_default());
        seen = guest.map(|guest| writers_of(&view, &field, &guest.value)).unwrap_or_default();
    } else {
        let graph = Graph::around(&visit.device, vec![entry.clone()], visit.device.now()).await?;
        typed.0.insert(PLACE_FOLLOWS.into(), entry.label.clone());
        typed.0.insert(ACCOUNT.into(), json!(ShownAccount::of(&view, &entry)).to_string());
        seen.extend(account_writers(&view).updates);
        typed.0.insert("version".into(), json!(view.version).to_string());
        typed.0.extend(graph.person(&id).map(|person| (FOLLOWS.into(), follows_text(&person))));
    }
    let mut seen = OnScreen::new(&view, seen);
    shown_while_pending.into_iter().for_each(|(field, by)| seen.show(field, by));
    let undisplayable = view.values(PHOTO).filter(|it| photo::in_value(&it.value).is_none());
    undisplayable.filter_map(|it| it.by).for_each(|by| seen.hide(PHOTO, by));
    typed.0.insert("seen".into(), seen.to_string());
    Ok(visit.show(page(&view, &entry, &typed, visit.device.now())).await)
}

/// Only the fields that were changed, so that others' edits to the rest merge with it.
fn changes(entry: &Entry, typed: &Typed, device: &Device) -> Outcome<Edit> {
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
    match typed.photo()? {
        None if !typed.get(REMOVE_PHOTO.field).is_empty() => edit.unset.push(PHOTO.into()),
        photo => edit.set.extend(photo),
    }
    let clues = [NAME.field, LOOKS.field];
    if edit.unset.iter().any(|field| clues.contains(&&**field)) && clues.iter().all(|it| typed.get(it).is_empty()) {
        return Err(Problem::invalid(say!("sighting.needs_name_or_looks")));
    }
    // A new place is in this desk's camp, but correcting its spelling does not move it. With a new status it is no
    // correction: the person has been found at this camp's place of that name.
    let (old_place, new_place) = (typed.get(&was(&PLACE)), typed.get(PLACE.field));
    let is_corrected = !edit.set.contains_key("status") && !old_place.is_empty() && is_respelling(old_place, new_place);
    if edit.set.contains_key(PLACE.field)
        && entry.place.camp != device.camp()
        && (is_corrected || has_answer(typed, SAME_CAMP))
    {
        edit.set.entry(CAMP.field.into()).or_insert(entry.place.camp.clone().into());
    }
    match typed.seen_at(device.now())? {
        Some(seen) if has_new_time(typed) || has_answer(typed, SEEN_THEN) => {
            _ = edit.set.insert(SEEN_AT.into(), seen.into())
        }
        None if has_new_time(typed) => edit.unset.push(SEEN_AT.into()),
        _ => {}
    }
    edit.set.extend(Seen::zone_note(&edit.set).filter(|_| has_new_time(typed)));
    Ok(edit)
}

fn has_new_time(typed: &Typed) -> bool {
    format!("{} {}", typed.get(SEEN_DAY), typed.get(SEEN_TIME)).trim() != typed.get(SEEN_SHOWN)
}

/// Asks whether a new status corrects a dated sighting, or is news of today.
fn doubt_of_date(entry: &Entry, typed: &Typed, changes: &Edit) -> Option<Question> {
    let date = typed.get(SEEN_SHOWN);
    (changes.set.contains_key(STATUS.field) && !date.is_empty() && !has_new_time(typed)).then(|| Question {
        text: say!("record.old_date", date = date, status = term("status", typed.get(STATUS.field))),
        answers: vec![(SEEN_NOW, say!("record.seen_now")), (SEEN_THEN, say!("record.seen_then", date = date))],
        back: address(&entry.id),
    })
}

/// Asks whether a place in another camp has only been described better, or the person has come to this camp.
fn doubt_of_camp(entry: &Entry, typed: &Typed, changes: &Edit, own_camp: &str) -> Option<Question> {
    let (old, new, camp) = (typed.get(&was(&PLACE)), typed.get(PLACE.field), &entry.place.camp);
    let would_move = changes.set.contains_key(PLACE.field) && !changes.set.contains_key(CAMP.field);
    let own = if own_camp.is_empty() { say!("form.not_known") } else { say!("record.in_camp", camp = own_camp) };
    (would_move && !camp.is_empty() && camp != own_camp && may_be_one_place(old, new) && !is_respelling(old, new)).then(
        || Question {
            text: say!("record.which_camp", old = old, camp = camp, new = new),
            answers: vec![(SAME_CAMP, say!("record.in_camp", camp = camp)), (THIS_CAMP, own)],
            back: address(&entry.id),
        },
    )
}

/// Whether one name contains the other, or they share a word that is longer than an article.
pub fn may_be_one_place(old: &str, new: &str) -> bool {
    let (old, new) = (fold(old), fold(new));
    let is_shared = |word: &str| word.chars().count() > 3 && new.split(' ').any(|other| other == word);
    !old.is_empty() && (new.contains(&old) || old.contains(&new) || old.split(' ').any(is_shared))
}

pub fn is_respelling(old: &str, new: &str) -> bool {
    compare(old, new) >= Agreement::Likely
}

/// Asks before an entry is typed over with somebody else. Any one of a name, an age and a sex may simply have been wrong.
fn doubt_of_person(entry: &Entry, typed: &Typed) -> Option<Question> {
    let differences = contradictions(typed, std::slice::from_ref(entry));
    let was = format!("{} ({})", entry.title(), parts::traits_of(entry));
    (differences.name && differences.count() > 1).then(|| Question {
        text: say!("record.doubt", subject = was, typed = differences.typed),
        answers: vec![(SAME_PERSON, say!("record.save_anyway"))],
        back: address(&entry.id),
    })
}

pub async fn save(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (view, entry) = Entry::open(&visit.device, &id).await?;
    let save = async {
        let mut edit = changes(&entry, &typed, &visit.device)?;
        if edit == Edit::default() {
            return Ok(Redirect::to(&address(&id)).into_response());
        }
        let is_a_reunion = edit.set.get(STATUS.field).is_some_and(|status| status == "reunited");
        let reunited = match is_a_reunion && !visit.device.has_written(id.record, typed.key()).await {
            true => Graph::around(&visit.device, vec![entry.clone()], visit.device.now()).await?.person(&id),
            false => None,
        };
        let questions = [
            reunited.and_then(|person| marks::doubt_of_reunion(&person, &entry)),
            doubt_of_person(&entry, &typed),
            doubt_of_date(&entry, &typed, &edit),
            doubt_of_camp(&entry, &typed, &edit, visit.device.camp()),
        ];
        let is_open = |question: &Question| !question.answers.iter().any(|(answer, _)| has_answer(&typed, answer));
        if let Some(question) = questions.into_iter().flatten().find(is_open) {
            let mut asked = typed.clone();
            asked.0.insert(ANSWERED.into(), format!("{} {}", typed.get(ANSWERED), typed.answer()));
            return Ok(visit.ask("find", question, &asked).await);
        }
        if let Some(field) = id.guest_field() {
            if entry.has_left() {
                return Err(Problem::invalid(say!("record.checked_out_meanwhile")));
            }
            let mut guest: Map<String, Value> = serde_json::from_str(typed.get(GUEST_SHOWN)).unwrap_or_default();
            guest.retain(|name, _| !edit.unset.contains(name));
            guest.extend(edit.set);
            guest.entry("name").or_insert(typed.get("name").into());
            edit = setting(field, guest);
            keep_check_in(&visit.device, &id).await?;
        } else if edit.set.contains_key("status") || edit.set.contains_key(SEEN_AT) {
            edit.set.extend(typed.follows());
        } else if edit.set.contains_key("place")
            && entry.source == Source::Report
            && !typed.get(PLACE_FOLLOWS).is_empty()
        {
            edit.set.insert(PLACE_FOLLOWS.into(), vec![typed.get(PLACE_FOLLOWS)].into());
        }
        let (changes, mut edit) = (edit.clone(), typed.with_account(&edit)?);
        // Filling in a field that was shown empty, and still is, contradicts nobody, whatever else has changed.
        let is_cleared_since = |input: &Input| !typed.get(&was(input)).is_empty() && view.value(input.field).is_none();
        let is_written = |input: &Input| edit.set.contains_key(input.field);
        let opened_at = serde_json::from_str(typed.get("version")).ok();
        let is_contradicted = offered(&entry, &typed).into_iter().filter(is_written).any(|it| is_cleared_since(&it));
        edit.version = opened_at.map(|opened_at| if is_contradicted { opened_at } else { view.version });
        let written = visit.device.edit_account(&view, edit, &changes, typed.seen(), typed.key()).await?;
        Ok(visit
            .wrote(&written, id.clone(), say!("sent.edit", name = entry.title()), &address(&id))
            .await
            .into_response())
    };
    Ok(visit.or_again(save.await, page(&view, &entry, &typed, visit.device.now())).await)
}
