//! One record, with everything that is known of it and everything that can be done about it.

use axum::Extension;
use axum::response::Redirect;
use floodline_api::{
    CAMP, GUEST, Kind, PLACE, Place, RESTORED, RecordView, SEEN_AT, UNACCOMPANIED, UpdateId, WITHHELD_AS,
};
use maud::{Markup, html};
use serde_json::Value;

use super::form::{self, hidden, seen_text};
use super::frame::Page;
use super::icons::icon;
use super::marks::{marked, reunite_button, undo_reunion_button};
use super::others::Others;
use super::parts::{self, field_label, field_value, traits_of};
use super::{case, describe, dispute, photos};
use crate::address::{Path, address, escaped};
use crate::cases::{Case, is_case_field};
use crate::entry::{
    Entry, EntryId, FOLLOWS, KEPT, NOTES, PLACE_FOLLOWS, SAME, SOURCE_DATE, Source, WITHHELD, has_expired,
};
use crate::exchange::{IMPORTED, Twins};
use crate::fields::{field, text};
use crate::news::Person;
use crate::people::Graph;
use crate::photo::{self, PHOTO};
use crate::privacy::Caution;
use crate::problem::{Outcome, Problem};
use crate::seen::Seen;
use crate::unread::{CLEARED, UNREAD, Unread};
use crate::visit::{Visit, Visitor};
use crate::words::ago;

pub async fn page(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Markup> {
    if !visit.sees_everybody() {
        return super::screened::record_page(&visit, &id).await;
    }
    let now = visit.device.now();
    let view = Twins::read(&visit.device, id.record).await?;
    let entry = view.as_ref().and_then(|view| Entry::new(id.clone(), view, now));
    let graph = Graph::around(&visit.device, entry.iter().cloned().collect(), now).await?;
    let person = graph.person(&id);
    let is_a_person = entry.is_some() && person.is_some();
    let is_erased = entry.is_none() && visit.device.read_unless_erased(&id).await.is_err_and(|it| it.is_erased());
    let (title, contents) = match (&view, entry.as_ref().zip(person)) {
        _ if is_erased => (say!("erasures.erased"), html! { p.lead { (say!("erasures.erased_why")) } }),
        (None, _) => (
            say!("record.unavailable"),
            html! { (ask_for(&visit, &id, say!("record.unavailable_why"), say!("record.send_for"))) },
        ),
        (Some(view), None) if entry.is_some() || has_expired(view, now) => {
            (say!("record.expired"), html! { p.lead { (say!("record.expired_why")) } })
        }
        (Some(view), Some((entry, person))) => {
            let title = if entry.name.is_empty() { person.principal().title() } else { entry.title() };
            (title, about_a_person(&visit, view, entry, person, &graph, now).await?)
        }
        (Some(view), None) => {
            let title = [field(view, "item"), parts::places_text(&Place::all(view))]
                .into_iter()
                .find(|title| !title.is_empty());
            let contents = html! {
                (contents(&visit, &id, view, None, now))
                @if view.kind == Some(Kind::Roster) { a.button href={ "/rosters/" (view.id) } { (icon("rosters")) (say!("rosters.open")) } }
            };
            (title.unwrap_or_else(|| say!("record.untitled")), contents)
        }
    };
    let body = html! {
        div #record data-live { h1 { bdi { (title) } } (contents) }
        @if is_a_person { div.columns.after-record { (case::message_form(&id)) } }
    };
    Ok(visit.show(Page::new("find", say!("record.untitled"), body).live()).await)
}

async fn about_a_person(
    visit: &Visit,
    view: &RecordView,
    entry: &Entry,
    person: Person,
    graph: &Graph,
    now: i64,
) -> Outcome<Markup> {
    let is_latest = person.is_latest(&entry.id);
    let messages = case::messages(&Case::read(&visit.device, &person).await?, &visit.device, now).await?;
    let others = Others::find(&visit.device, entry, person, graph, now).await?;
    let marked = marked(graph, &entry.id);
    let marks = marked.own.iter().flat_map(|entry| entry.mark.clone()).flatten();
    let marks = (!marked.own.is_empty()).then(|| marks.collect());
    Ok(html! {
        p.summary {
            (parts::standing(entry)) span { (traits_of(entry)) } span { (parts::what_and_when(entry, now)) }
            (parts::caution(others.cautions.get(&entry.id).filter(|it| **it != Caution::Marked)))
        }
        @if !is_latest { p.notice { (say!("record.later_news")) } }
        @for unread in Unread::all_of(view, &entry.id) {
            p.notice.warning { span { (say!("unread.on_record")) " " bdi { (unread.to_text()) } " " a href=(super::unread::ADDRESS) { (say!("unread.open")) } } }
        }
        (parts::links_lacking(graph.cut_short))
        (parts::absent(graph, &others.person))
        @if marks.is_some() || !marked.others.is_empty() {
            p.notice.withheld {
                (icon("lock"))
                span {
                    strong { (say!("record.withheld")) } " " (say!("record.withheld_advice"))
                    @if marks.is_none() {
                        " " (say!("record.covered_by"))
                        @for other in &marked.others { " " a href=(address(&other.id)) { bdi { (other.title()) } } }
                    }
                }
            }
        }
        div.columns {
            div { (contents(visit, &entry.id, view, Some(entry), now)) (others.show(entry, now)) (messages) }
            aside.deeds { (deeds(visit, view, entry, &others.person, marks)) }
        }
    })
}

pub(super) fn sighting_button(visit: &Visit, entry: &Entry) -> Markup {
    let (form, about) = (visit.address_with("/sighting", &[("name", &entry.name)]), entry.id.to_string());
    // The device forgets what the address stands for when it restarts, and the link must outlast that.
    html! { a.button href={ (form) "&about=" (escaped(&about)) } { (icon("sighting")) (say!("record.log_sighting")) } }
}

fn deeds(visit: &Visit, view: &RecordView, entry: &Entry, person: &Person, marks: Option<Vec<UpdateId>>) -> Markup {
    let here = address(&entry.id);
    html! {
        @if entry.status() == "reunited" { (undo_reunion_button(view)) }
        @else if entry.source == Source::Report { (reunite_button(view, entry, person)) }
        (sighting_button(visit, entry))
        @if entry.source == Source::Report { (super::slip::button(&entry.id.to_string())) }
        @if !entry.has_left() { a.button href={ (here) "/edit" } { (icon("edit")) (say!("record.edit")) } }
        @if entry.source == Source::Guest { a.button href={ "/rosters/" (view.id) } { (icon("rosters")) (say!("rosters.open")) } }
        a.button href=(describe::search_address(if entry.name.is_empty() { "/describe" } else { "/" }, Some(entry))) {
            (icon("find")) (say!("record.find_match"))
        }
        a.button href={ (here) "/history" } { (icon("history")) (say!("case.history")) }
        (form::action(&format!("{here}/withhold"), html! {
            @if let Some(marks) = &marks {
                (hidden("seen", &seen_text(marks)))
                button name=(WITHHELD) value="no" data-confirm=(say!("record.release_sure")) { (say!("record.release")) }
            } @else {
                @if entry.left.is_some() && person.principal().name.is_empty() {
                    label.field { span.hint { (say!("record.name_to_withhold")) } input name="name" dir="auto" autocomplete="off" required; }
                }
                button name=(WITHHELD) value="yes" { (icon("lock")) (say!("record.withheld")) }
            }
        }))
        (super::erasures::button(visit, &entry.id))
    }
}

/// Whether a field is for people to read, and belongs to this entry.
fn is_shown(id: &EntryId, field: &str) -> bool {
    match id.guest_field() {
        Some(guest) => field == guest || field == "place" || field.starts_with(&id.mark(NOTES)),
        None => {
            ![WITHHELD, WITHHELD_AS, SOURCE_DATE, FOLLOWS, PLACE_FOLLOWS].contains(&field)
                && !field.starts_with(IMPORTED)
                && !is_case_field(field)
                && ![SAME, RESTORED, KEPT, UNREAD, CLEARED, "of/", "pfif/"].iter().any(|mark| field.starts_with(mark))
        }
    }
}

fn contents(visit: &Visit, id: &EntryId, view: &RecordView, entry: Option<&Entry>, now: i64) -> Markup {
    let mut fields: Vec<_> = view.fields.keys().filter(|field| is_shown(id, field)).collect();
    fields.sort_by_key(|field| (*field != "place", *field == "contact"));
    let is_in_heading = |field: &str| {
        ["name", "status", "age", "sex", CAMP, UNACCOMPANIED].contains(&field)
            || (field == SEEN_AT && view.values(field).all(|it| Seen::parse(&text(&it.value)).is_some()))
            || (id.guest.is_none() && field.starts_with(GUEST))
    };
    let writer = fields.iter().flat_map(|field| &view.fields[*field]).max_by_key(|value| value.at);
    html! {
        (dispute::show_all(id, view, fields.iter().map(|field| field.as_str()), now))
        @for (field, values) in view.pending_values.iter().filter(|(field, values)| is_shown(id, field) && !values.here.is_empty()) {
            (dispute::show_pending(id, field, values, now))
        }
        @if !view.pending.is_empty() || view.kind.is_none() { (ask_for(visit, id, say!("record.partial"), say!("record.fetch"))) }
        div.card {
            dl.facts {
                @for field in fields.iter().filter(|field| !dispute::covers(id, view, field) && !is_in_heading(field)) {
                    @match view.value(field) {
                        Some(Value::Object(guest)) if id.guest.is_some() => @for (name, value) in guest.iter().filter(|part| !is_in_heading(part.0)) {
                            dt { (field_label(name)) } dd dir="auto" { (text(value)) }
                        },
                        Some(_) if *field == PHOTO && photo::of(view).is_some() => { dt { (field_label(field)) } dd { (photos::photo(id)) } },
                        Some(_) if *field == PLACE => {
                            dt { (field_label(field)) }
                            dd { (entry.map_or_else(|| parts::places(&Place::all(view)), parts::whereabouts)) }
                        },
                        Some(value) => { dt { (field_label(field)) } dd { (field_value(field, value)) } },
                        None => {}
                    }
                }
                @for field in view.pending.iter().filter(|field| is_shown(id, field)) {
                    dt { (field_label(field)) } dd.pending { (say!("record.on_its_way")) }
                }
            }
            p.aside {
                (say!("record.version", when = ago(view.age.seconds), number = view.version.updates))
                @if let Some(device) = writer.and_then(|value| value.device.as_ref()) { " " (say!("record.written_on", device = device)) }
                @if let Some((age, device)) = view.news_age_s.zip(view.news_from.as_ref()) {
                    " " (say!("record.news_age", when = ago(age), device = device))
                }
                @if let Some(neighbour) = &view.copy_of { " " (say!("coverage.copy_of", device = neighbour)) }
            }
            @if view.age.clock_suspect { p.notice.warning { (icon("warning")) (say!("record.clock_suspect")) } }
            @if view.revoked { p.notice.warning { (icon("warning")) (say!("record.revoked")) } }
        }
    }
}

pub(super) fn ask_for(visit: &Visit, id: &EntryId, why: String, button: String) -> Markup {
    html! {
        div.notice.partial {
            @if visit.query().get("asked").is_empty() {
                span { (why) }
                (form::action(&(address(id) + "/fetch"), html! { button.primary { (icon("download")) (button) } }))
            } @else {
                (say!("record.asked"))
            }
        }
    }
}

pub async fn fetch(Extension(visit): Visitor, Path(id): Path<EntryId>) -> Outcome<Redirect> {
    visit
        .device
        .fetch(id.record)
        .await?
        .map_err(|reason| Problem::invalid(say!("problem.refused", reason = reason)))?;
    Ok(Redirect::to(&(address(&id) + "?asked=1")))
}
