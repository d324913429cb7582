//! Erasing a person, and the log of erasures, where staff undo or confirm one.

use axum::response::Redirect;
use axum::routing::{get, post};
use axum::{Extension, Form, Json, Router};
use floodline_api::{Confirm, Erase, Erasure, ErasureAct, ErasureId, ErasureRuling, ErasureState, Straggler, Undo};
use maud::{Markup, html};

use super::form::{self, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::parts;
use super::staff::{check_own_password, own_password};
use crate::address::{Path, address};
use crate::device::Device;
use crate::entry::{Entry, EntryId, SAME};
use crate::fields::setting;
use crate::people::Graph;
use crate::problem::{Outcome, Problem};
use crate::visit::{Visit, Visitor};
use crate::words::{since, term};

const ADDRESS: &str = "/erasures";
/// The hidden input that holds the entries which the form showed. One that is linked meanwhile is not erased unseen.
const ENTRIES: &str = "entries";
/// The log shows so many of the erasures that need no decision.
const SETTLED_SHOWN: usize = 100;

pub fn routes() -> Router {
    Router::new()
        .route(ADDRESS, get(log).post(order))
        .route("/erasures/{erasure}", post(decide))
        .route("/records/{entry}/erase", get(form_page))
        .route("/records/{entry}/person", get(entries))
        .route("/records/{entry}/not-erased", post(free))
}

pub fn button(visit: &Visit, entry: &EntryId) -> Markup {
    html! { @if visit.is_at_a_shelter() && visit.may_open(ADDRESS) { a.button href={ (address(entry)) "/erase" } { (icon("erasures")) (say!("erasures.open")) } } }
}

/// Expired entries are hidden from pages, and are a person's data all the same.
async fn entries_of_person(device: &Device, id: &EntryId) -> Outcome<Vec<Entry>> {
    device.read_unless_erased(id).await?;
    let mut graph = Graph::new(device.now());
    graph.look_up(device, [id.clone()].into()).await?;
    let entries = Vec::from_iter(graph.person_even_if_expired(id).into_iter().cloned());
    match (entries.is_empty(), graph.cut_short) {
        (true, _) => Err(Problem::not_here()),
        (_, true) => Err(Problem::no_answer()),
        _ => Ok(entries),
    }
}

/// For the command line and other programs, so that they erase the same entries as the page would.
async fn entries(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Json<serde_json::Value>> {
    let described = |entry: Entry| serde_json::json!({ "entry": entry.id, "names": entry.names });
    let entries = entries_of_person(&visit.device, &id).await?;
    entries.iter().for_each(|entry| crate::witness::shows(&entry.id));
    Ok(Json(entries.into_iter().map(described).collect()))
}

fn entries_input<'a>(entries: impl Iterator<Item = &'a EntryId>) -> Markup {
    hidden(ENTRIES, &serde_json::json!(Vec::from_iter(entries)).to_string())
}

async fn form_page(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Markup> {
    let (entries, now) = (entries_of_person(&visit.device, &id).await?, visit.device.now());
    let name = entries.iter().find(|it| it.id == id && !it.expired).map_or(say!("waiting.name_hidden"), Entry::title);
    let body = html! {
        h1 { (say!("erasures.form_title", name = name)) }
        p.lead { (say!("erasures.form_lead", n = entries.len())) }
        div.card { @for entry in &entries {
            @if entry.expired { p { (say!("record.expired")) } } @else { (parts::entry_line(entry, &name, now)) }
        } }
        section.card.sheet.ruling {
            (form::action(ADDRESS, html! {
                (entries_input(entries.iter().map(|entry| &entry.id)))
                p { (say!("erasures.form_check")) }
                p { (say!("erasures.form_next")) }
                (own_password(&visit))
                button.primary { (icon("erasures")) (say!("erasures.order")) }
            }))
        }
    };
    Ok(visit.show(Page::new("erasures", say!("section.erasures"), body)).await)
}

async fn rule(visit: &Visit, typed: &Typed, ruling: ErasureRuling) -> Outcome<Redirect> {
    check_own_password(visit, typed).await?;
    visit.device.rule_on_erasure(ruling).await?;
    Ok(Redirect::to(ADDRESS))
}

fn staff(visit: &Visit) -> String {
    let name = visit.staff_name();
    name[..name.floor_char_boundary(floodline_api::MAX_STAFF_BYTES)].into()
}

async fn order(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let entries = serde_json::from_str(typed.get(ENTRIES)).map_err(|_| Problem::invalid(say!("problem.bad_link")))?;
    rule(&visit, &typed, ErasureRuling::Order(Erase { entries, staff: staff(&visit) })).await
}

async fn decide(Extension(visit): Visitor, Path(id): Path<ErasureId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let ruling = match typed.get("decision") {
        "undo" => ErasureRuling::Undo(id, Undo { staff: staff(&visit) }),
        "confirm" => ErasureRuling::Confirm(id, Confirm { staff: staff(&visit), fleet_signature: None }),
        _ => return Err(Problem::invalid(say!("problem.bad_link"))),
    };
    rule(&visit, &typed, ruling).await
}

/// Says that a straggler is somebody else, so that it is shown again.
async fn free(Extension(visit): Visitor, Path(id): Path<EntryId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let erased: EntryId = typed.get("other").parse()?;
    visit.device.edit(&id, setting(id.mark(&format!("{SAME}{erased}")), false), Vec::new(), typed.key()).await?;
    Ok(Redirect::to(&address(&id)))
}

fn awaits_a_decision(erasure: &Erasure) -> bool {
    erasure.state == ErasureState::Ordered || !erasure.stragglers.is_empty()
}

async fn log(Extension(visit): Visitor) -> Outcome<Markup> {
    let (open, mut settled): (Vec<_>, Vec<_>) = visit.device.erasures().await?.into_iter().partition(awaits_a_decision);
    // The device names nobody for an undone erasure, but their entries can be read again.
    let undone = settled.iter_mut().take(SETTLED_SHOWN).filter(|erasure| erasure.state == ErasureState::Undone);
    for first in undone.filter_map(|erasure| erasure.entries.first_mut()) {
        let view = visit.device.read(first.entry.record).await?;
        let entry = view.and_then(|view| Entry::new(first.entry.clone(), &view, visit.device.now()));
        first.names = entry.map(|entry| entry.names).unwrap_or_default();
    }
    let body = html! {
        h1 { (say!("section.erasures")) }
        p.lead { (say!("erasures.lead")) }
        @if open.is_empty() && settled.is_empty() { p { (say!("erasures.none")) } }
        @for erasure in open.iter().chain(settled.iter().take(SETTLED_SHOWN)) { (card(&visit, erasure)) }
        @if settled.len() > SETTLED_SHOWN { p.notice { (say!("erasures.more", count = settled.len() - SETTLED_SHOWN)) } }
    };
    Ok(visit.show(Page::new("erasures", say!("section.erasures"), body)).await)
}

fn card(visit: &Visit, erasure: &Erasure) -> Markup {
    let act = |act: &ErasureAct| {
        let who = Vec::from_iter([&*act.staff, &*act.device].into_iter().filter(|part| !part.is_empty())).join(", ");
        html! {
            bdi { (who) } " · " (since(act.at, visit.device.now()))
            @if act.revoked { " " span.pill data-status="disputed" { (term("device_state", "revoked")) } }
        }
    };
    let named = erasure.entries.iter().filter(|it| !it.names.is_empty()).map(|it| &it.entry);
    named.chain(erasure.stragglers.iter().map(|it| &it.entry)).for_each(crate::witness::shows);
    let names = crate::fields::distinct(erasure.entries.iter().flat_map(|entry| entry.names.clone()));
    let state = match erasure.state {
        ErasureState::Ordered => say!("erasures.is_ordered"),
        ErasureState::Confirmed => say!("erasures.is_confirmed"),
        ErasureState::Final => say!("erasures.is_final"),
        ErasureState::Undone if erasure.still_hidden => say!("erasures.is_undone_but_hidden"),
        ErasureState::Undone => say!("erasures.is_undone"),
    };
    let can_confirm = erasure.state == ErasureState::Ordered && erasure.cannot_confirm.is_none();
    html! {
        article.card.sheet.ruling {
            h2 { @if names.is_empty() { (say!("erasures.numbered", id = erasure.id)) } @else { bdi { (names.join(" · ")) } } }
            p { (state) }
            dl.facts {
                dt { (say!("erasures.entries")) } dd { (erasure.entries.len()) }
                dt { (say!("erasures.ordered_by")) } dd { (act(&erasure.ordered)) }
                @if let Some(confirmed) = &erasure.confirmed {
                    dt { (say!("erasures.confirmed_by")) }
                    dd { (act(confirmed)) @if erasure.by_fleet_key { " · " (say!("erasures.fleet_key")) } }
                }
                @if let Some(undone) = &erasure.undone { dt { (say!("erasures.undone_by")) } dd { (act(undone)) } }
            }
            @if matches!(erasure.state, ErasureState::Ordered | ErasureState::Confirmed) {
                (form::action(&format!("{ADDRESS}/{}", erasure.id), html! {
                    @if let Some(why) = erasure.cannot_confirm.as_ref().filter(|_| erasure.state == ErasureState::Ordered) {
                        p.aside { (say!("erasures.cannot_confirm", why = why)) }
                    }
                    // Enter presses a form's first button, and must decide nothing.
                    button hidden disabled {}
                    (own_password(visit))
                    div.actions {
                        button name="decision" value="undo" { (say!("erasures.undo")) }
                        @if can_confirm {
                            button.primary name="decision" value="confirm" data-confirm=(say!("erasures.sure")) { (say!("erasures.confirm")) }
                        }
                    }
                }))
            }
            @if !erasure.stragglers.is_empty() { (stragglers(visit, &erasure.stragglers)) }
        }
    }
}

fn stragglers(visit: &Visit, stragglers: &[Straggler]) -> Markup {
    html! {
        p.notice { (say!("erasures.stragglers")) }
        @for Straggler { entry, names, of } in stragglers {
            (form::action(&(address(entry) + "/not-erased"), html! {
                (hidden("other", &of.to_string()))
                p { bdi { (names.first().cloned().unwrap_or_else(|| say!("person.name_unknown"))) } " " button { (say!("record.not_same")) } }
            }))
        }
        (form::action(ADDRESS, html! {
            (entries_input(stragglers.iter().take(floodline_api::MAX_ERASED_ENTRIES).map(|it| &it.entry)))
            (own_password(visit))
            button { (icon("erasures")) (say!("erasures.order_stragglers")) }
        }))
    }
}
