//! Who is staying where.

use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, GUEST, Kind, Place, RecordId, RecordView};
use maud::{Markup, html};
use serde_json::{Map, Value};

use super::form::{self, AGE, Input, NAME, PLACE, SEX, Shape, Typed, hidden, seen_text};
use super::frame::Page;
use super::icons::icon;
use super::list::{self, List};
use super::parts;
use super::{Path, address};
use crate::entry::{Entry, EntryId};
use crate::fields::{seen, setting, text};
use crate::guard::{Visit, Visitor};
use crate::people::{keep_check_in, keep_identity};
use crate::privacy::Screen;
use crate::problem::{Outcome, Problem};
use crate::words::{ago, since, term};

pub const GUEST_INPUTS: &[Input] = &[NAME, AGE, Input::new("bed", Shape::Code), SEX];
const ROSTER_INPUTS: &[Input] = &[PLACE.labelled("shelter").required()];
const ROWS: usize = 60;
/// The rosters lately used at this desk, which come first among the valley's thousands.
const AT_HAND: &str = "rosters";
const MAX_AT_HAND: usize = 6;

pub async fn all(Extension(visit): Visitor) -> Outcome<Markup> {
    let (query, device) = (visit.query(), &visit.device);
    let mut at_hand = Vec::new();
    if query.get("q").is_empty() && query.get("after").is_empty() {
        for roster in device.rows(|rows| Ok(rows.get::<Vec<RecordId>>(AT_HAND).unwrap_or_default())).await? {
            at_hand.extend(device.read(roster).await?);
        }
    }
    let mut list = List::read(device, Kind::Roster, &query, ROWS, |_| true).await?;
    list.records.sort_by_cached_key(|roster| Place::of(roster).key());
    let others = list.records.iter().filter(|roster| at_hand.iter().all(|shown| shown.id != roster.id));
    let body = html! {
        h1 { (say!("section.rosters")) }
        (list::filter(&query, say!("rosters.filter")))
        div.tiles.rosters {
            @for roster in at_hand.iter().chain(others) {
                a href={ "/rosters/" (roster.id) } {
                    strong { (parts::places(&Place::all(roster))) }
                    span { (say!("rosters.guests", n = roster.guests())) }
                    small { (say!("rosters.updated", when = ago(roster.age.seconds))) }
                }
            }
        }
        (list.foot(&query, list.records.is_empty()))
        (new_roster(&Typed::default()))
    };
    Ok(visit.show(Page::new("rosters", say!("section.rosters"), body)).await)
}

fn new_roster(typed: &Typed) -> Markup {
    html! {
        section.card.sheet {
            h2 { (say!("rosters.new")) }
            (form::post("/rosters", typed, html! { (form::inputs(ROSTER_INPUTS, typed)) button.primary { (say!("rosters.create")) } }))
        }
    }
}

/// Only a convenience, so a failure is not reported.
async fn keep_at_hand(visit: &Visit, roster: RecordId) {
    let work = visit.device.rows(move |rows| {
        let others = rows.get::<Vec<RecordId>>(AT_HAND).into_iter().flatten().filter(|other| *other != roster);
        rows.put(AT_HAND, &[roster].into_iter().chain(others).take(MAX_AT_HAND).collect::<Vec<_>>())
    });
    let _ = work.await;
}

pub async fn create(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let create = async {
        let written = visit.device.create(Kind::Roster, None, typed.fields(ROSTER_INPUTS)?, typed.key()).await?;
        keep_at_hand(&visit, written.record).await;
        let (what, next) = (say!("sent.roster", place = typed.get("place")), format!("/rosters/{}", written.record));
        Ok(visit.wrote(&written, written.record.into(), what, &next).await)
    };
    visit.or_again(create.await, Page::new("rosters", say!("rosters.new"), new_roster(&typed))).await
}

async fn open(visit: &Visit, roster: RecordId, now: i64) -> Outcome<(RecordView, Vec<Entry>)> {
    let roster = visit
        .device
        .read(roster)
        .await?
        .filter(|view| view.kind == Some(Kind::Roster))
        .ok_or_else(Problem::not_here)?;
    let mut guests = Entry::all_in(&roster, now);
    guests.sort_by_cached_key(|guest| guest.name.to_lowercase());
    Ok((roster, guests))
}

pub async fn page(Extension(visit): Visitor, Path(id): Path<RecordId>) -> Outcome<Markup> {
    let now = visit.device.now();
    let (roster, guests) = open(&visit, id, now).await?;
    let place = parts::places_text(&Place::all(&roster));
    let body = html! {
        div.heading {
            h1 { bdi { (place) } }
            a.button href={ "/rosters/" (id) "/print" } { (icon("print")) (say!("list.print")) }
        }
        div.columns.form-first {
            (check_in_form(id, &Typed::default()))
            div #guests data-live {
                p.lead { (say!("rosters.guests", n = roster.guests())) " · " (say!("rosters.updated", when = ago(roster.age.seconds))) }
                @if roster.pending.iter().any(|field| field.starts_with(GUEST)) {
                    a.notice.warning href=(address(&id.into())) { (say!("record.partial")) }
                }
                (parts::not_for_paper(table(&roster, &guests, now, true)))
            }
        }
    };
    Ok(visit.show(Page::new("rosters", place, body).live()).await)
}

fn check_in_form(roster: RecordId, typed: &Typed) -> Markup {
    html! {
        section.card.sheet {
            h2 { (say!("rosters.check_in_title")) }
            (form::post(&format!("/rosters/{roster}"), typed, html! {
                (form::inputs(GUEST_INPUTS, typed)) button.primary { (say!("rosters.check_in")) }
            }))
        }
    }
}

pub async fn print(Extension(visit): Visitor, Path(id): Path<RecordId>) -> Outcome<Markup> {
    let now = visit.device.now();
    let (roster, guests) = open(&visit, id, now).await?;
    let (shown, _) = Screen::default().public(&visit.device, guests, now).await?;
    let place = parts::places_text(&Place::all(&roster));
    let absent = roster.pending.iter().filter(|field| field.starts_with(GUEST)).count();
    let body = html! {
        (list::print_heading(&place, now))
        @if absent > 0 { p.notice.warning { (say!("rosters.print_lacks", count = absent)) } }
        (table(&roster, &shown, now, false))
    };
    Ok(visit.show(Page::new("rosters", place, body)).await)
}

fn table(roster: &RecordView, guests: &[Entry], now: i64, with_actions: bool) -> Markup {
    html! {
        @if guests.is_empty() { p.empty { (say!("rosters.nobody")) } } @else {
            table.card {
                thead { tr {
                    th { (say!("field.name")) } th { (say!("field.age")) } th.wide { (say!("field.sex")) } th { (say!("field.bed")) }
                    @if with_actions { td.screen-only {} } @else { th.wide { (say!("list.updated")) } }
                } }
                tbody { @for guest in guests {
                    @let name = guest.id.guest_field().unwrap_or_default();
                    tr {
                        th scope="row" {
                            a href=(address(&guest.id)) { bdi { (guest.name) } }
                            @if guest.is_withheld() { " " (parts::withheld()) }
                            @if guest.disputed { " " (parts::disputed()) }
                        }
                        td { @if let Some(age) = guest.age { (age) } }
                        td.wide { (term("sex", &guest.sex)) }
                        td { bdi { (text(&roster.value(&name).unwrap_or(&Value::Null)["bed"])) } }
                        @if with_actions {
                            td.screen-only.end { (form::action(&(address(&guest.id) + "/check-out"), html! {
                                (hidden("seen", &seen_text(&seen(roster, |field| field == name))))
                                (hidden("name", &guest.name))
                                button aria-label=(say!("rosters.check_out_who", name = guest.name))
                                    data-confirm=(say!("rosters.check_out_sure", name = guest.name)) { (say!("rosters.check_out")) }
                            })) }
                        } @else {
                            td.wide { (since(guest.at, now)) }
                        }
                    }
                } }
            }
        }
    }
}

pub async fn check_in(Extension(visit): Visitor, Path(id): Path<RecordId>, Form(typed): Form<Typed>) -> Response {
    let check_in = async {
        let guest: Map<_, _> = typed.fields(GUEST_INPUTS)?.into_iter().collect();
        let field = format!("{GUEST}{}", &typed.key()[..10]);
        let entry = EntryId::of_field(id, &field);
        let written = visit.device.edit(id, setting(field, guest), Vec::new(), typed.key()).await?;
        keep_at_hand(&visit, id).await;
        Ok(visit
            .wrote(&written, entry, say!("sent.checked_in", name = typed.get("name")), &format!("/rosters/{id}"))
            .await)
    };
    visit
        .or_again(check_in.await, Page::new("rosters", say!("rosters.check_in_title"), check_in_form(id, &typed)))
        .await
}

pub async fn check_out(
    Extension(visit): Visitor,
    Path(id): Path<EntryId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    keep_check_in(&visit.device, &id).await?;
    keep_identity(&visit.device, &id).await?;
    let edit = Edit { unset: id.guest_field().into_iter().collect(), ..Edit::default() };
    let written = visit.device.edit(id.record, edit, typed.seen(), typed.key()).await?;
    let next = format!("/rosters/{}", id.record);
    Ok(visit.wrote(&written, id, say!("sent.checked_out", name = typed.get("name")), &next).await)
}
