//! Renaming a roster, and renaming or recounting a supply.

use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, ITEM, Kind, Place, RecordId, RecordView};
use maud::{Markup, html};
use serde_json::json;

use super::form::{self, CAMP, Input, PLACE, Shape, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::{dispute, rosters, supplies};
use crate::address::Path;
use crate::exchange::Twins;
use crate::fields::{field, seen};
use crate::on_screen::OnScreen;
use crate::problem::{Outcome, Problem};
use crate::stock::{self, QUANTITY, may_count_an_amount_twice, recount_note};
use crate::visit::{Visit, Visitor};

const SHELTER: Input = PLACE.labelled("shelter").required();
/// It starts empty, so that a change of name never writes a count that nobody has made.
const RECOUNT: Input = Input::new(QUANTITY, Shape::Number(supplies::MOST)).labelled("recount");
const OF_A_SUPPLY: &[Input] =
    &[RECOUNT, Input::new(ITEM, Shape::Line).required(), Input::new("unit", Shape::Code), SHELTER, CAMP];
/// The hidden input that holds the notes for a stock of several copies, as they were when the form was opened.
const TWINS: &str = "twins";

fn inputs(view: &RecordView) -> &'static [Input] {
    if view.kind == Some(Kind::Supply) { OF_A_SUPPLY } else { &[SHELTER] }
}

fn was(input: &Input) -> String {
    format!("was-{}", input.field)
}

/// The record as it is stored, and as the lists show it.
async fn open(visit: &Visit, id: RecordId) -> Outcome<(RecordView, RecordView)> {
    let is_wanted = |view: &RecordView| matches!(view.kind, Some(Kind::Roster | Kind::Supply));
    let view = visit.device.read(id).await?.filter(is_wanted).ok_or_else(Problem::not_here)?;
    Ok((view.clone(), Twins::merge_one(&visit.device, view).await?))
}

/// The page that lists the record, once it is at `place`.
fn listed_at(view: &RecordView, place: &Place) -> String {
    if view.kind == Some(Kind::Supply) { supplies::address_of(place) } else { format!("/rosters/{}", view.id) }
}

fn page(listed: &RecordView, typed: &Typed, now: i64) -> Page {
    let is_supply = listed.kind == Some(Kind::Supply);
    let (section, title) = if is_supply {
        ("supplies", say!("supplies.correct_title"))
    } else {
        ("rosters", say!("rosters.rename_title"))
    };
    let inputs = inputs(listed);
    let body = html! {
        h1 { (title) }
        @if is_supply { p.lead { (say!("supplies.now", item = field(listed, ITEM), stock = supplies::stock_text(listed))) } }
        @if may_count_an_amount_twice(listed) { p.notice.warning { (say!("supplies.late_amount")) } }
        div.sheet { (dispute::show_all(&listed.id.into(), listed, inputs.iter().map(|input| input.field), now)) }
        div.card.sheet {
            (form::post(&format!("/{section}/{}/edit", listed.id), typed, html! {
                @for name in ["seen", "version", TWINS] { (hidden(name, typed.get(name))) }
                @for name in inputs.iter().map(was) { (hidden(&name, typed.get(&name))) }
                (form::inputs(inputs, typed))
                div.actions {
                    button.primary { (icon("tick")) (say!("form.save")) }
                    a.button href=(listed_at(listed, &Place::of(listed))) { (say!("form.cancel")) }
                }
            }))
        }
    };
    Page::new(section, title, body)
}

pub async fn form(Extension(visit): Visitor, Path(id): Path<RecordId>) -> Outcome<Markup> {
    let ((view, listed), mut typed) = (open(&visit, id).await?, Typed::default());
    for input in inputs(&view).iter().filter(|input| input.field != QUANTITY) {
        typed.0.extend([input.field.into(), was(input)].map(|name| (name, field(&view, input.field))));
    }
    let shown = seen(&view, |field| field == stock::RECOUNT || inputs(&view).iter().any(|input| input.field == field));
    typed.0.insert("seen".into(), OnScreen::new(&view, shown).to_string());
    typed.0.insert("version".into(), json!(view.version).to_string());
    typed.0.insert(TWINS.into(), json!(Twins::notes_for_a_recount(&listed)).to_string());
    Ok(visit.show(page(&listed, &typed, visit.device.now())).await)
}

/// A recount replaces only the count that the form showed. If an amount has arrived since, both counts are kept.
pub async fn save(Extension(visit): Visitor, Path(id): Path<RecordId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (view, listed) = open(&visit, id).await?;
    let save = async {
        let mut edit = Edit::default();
        for input in inputs(&view).iter().filter(|it| !it.is_unchanged(typed.get(&was(it)), typed.get(it.field))) {
            match input.read(typed.get(input.field))? {
                Some(value) => drop(edit.set.insert(input.field.into(), value)),
                None => edit.unset.extend((input.field != QUANTITY).then(|| input.field.into())),
            }
        }
        let mut place = Place { name: typed.get(SHELTER.field).into(), ..Place::of(&view) };
        if edit.set.contains_key(CAMP.field) || edit.unset.iter().any(|field| field == CAMP.field) {
            place.camp = typed.place(view.camp.as_deref().unwrap_or_default()).camp;
        }
        if edit == Edit::default() {
            return Ok(Redirect::to(&listed_at(&view, &place)).into_response());
        }
        let twins = rosters::twins_of(&visit.device, &view).await?;
        let renamed = Vec::from_iter(twins.iter().map(|twin| twin.id).chain([id]));
        if view.kind == Some(Kind::Roster)
            && typed.answer().is_empty()
            && let Ok(Some(question)) = rosters::second_roster(&visit, &typed, &place, &renamed).await
        {
            return Ok(visit.ask("rosters", question, &typed).await);
        }
        if let Some(count) = edit.set.get(QUANTITY) {
            edit.set.insert(stock::RECOUNT.into(), recount_note(count, &typed.fingerprint()[..6]));
            edit.set.extend(serde_json::from_str::<Vec<(String, _)>>(typed.get(TWINS)).unwrap_or_default());
        }
        // The twins go first, so that sending the form again after a failure still finds those that have the old name.
        let is_as_shown = Place::of(&view).name == typed.get(&was(&SHELTER));
        for twin in twins.iter().filter(|_| is_as_shown) {
            let key = crate::ids::fingerprint([&*typed.key(), &twin.id.to_string()]);
            let shown = crate::fields::seen(twin, |field| field == SHELTER.field);
            visit.device.edit(twin, edit.clone(), shown, key).await?;
        }
        edit.version = serde_json::from_str(typed.get("version")).ok();
        let mut written = visit.device.edit(&view, edit.clone(), typed.seen(), typed.key()).await;
        // If an amount has come since the form was opened, the last recount stays beside this one. The device cannot
        // keep that count and replace the note that was written with it, and the dispute says all that the note would.
        if written.is_err() && edit.set.remove(stock::RECOUNT).is_some() {
            written = visit.device.edit(&view, edit, typed.seen(), typed.key()).await;
        }
        let written = written?;
        let name = if view.kind == Some(Kind::Supply) { typed.get(ITEM) } else { &place.name };
        Ok(visit
            .wrote(&written, id.into(), say!("sent.edit", name = name), &listed_at(&view, &place))
            .await
            .into_response())
    };
    Ok(visit.or_again(save.await, page(&listed, &typed, visit.device.now())).await)
}
