//! One search box over reports, sightings and rosters.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{Found, GUEST, Hit, Place, Scope, Search};
use floodline_names::{LIKELY, THRESHOLD, fold};
use maud::{Markup, html};

use super::form::{self, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::parts::{self, entry_line};
use super::{coverage, describe, kiosk};
use crate::address::address;
use crate::entry::{Entry, EntryId};
use crate::news::Person;
use crate::people::Graph;
use crate::privacy::{Caution, cautions};
use crate::problem::{Outcome, Problem};
use crate::screened::Screened;
use crate::stash::TOKEN;
use crate::visit::{Visit, Visitor};
use crate::words::term;

const HITS: u32 = 60;
/// When more were asked for.
const MANY_HITS: u32 = 600;
const PEOPLE: usize = 20;
const MANY_PEOPLE: usize = 200;
const LESS_ALIKE: usize = 10;
/// An age is often a guess.
const YEARS_OUT: u32 = 5;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    if visit.staff.is_none() {
        return kiosk::page(&visit).await;
    }
    let query = visit.query();
    let name = query.get("q");
    let is_filtered = ["age", "sex", "place"].iter().any(|filter| !query.get(filter).is_empty());
    let wants_all = !query.get("all").is_empty();
    let limit = if is_filtered || wants_all { MANY_HITS } else { HITS };
    let now = visit.device.now();
    // One word is only part of a name, so its hits all score low.
    let floor = if name.split_whitespace().count() == 1 { THRESHOLD } else { LIKELY };
    let mut traced =
        visit.device.search_for(Search { name: name.into(), limit, departed: true, ..Search::default() }).await?;
    // Guests who have left come after everybody else, so that they crowd nobody out. Most searches meet none.
    let may_have_left =
        |hit: &Hit| hit.field.starts_with(GUEST) && Entry::of_hit(hit, now).is_none_or(|it| it.has_left());
    let mut found = match traced.hits.iter().any(may_have_left) {
        true => visit.device.search(name, limit, false).await?,
        false => traced.clone(),
    };
    let stops_above = |found: &Found, floor| found.more && found.hits.last().is_none_or(|last| last.score >= floor);
    let mut is_cut_short = stops_above(&found, floor);
    if is_cut_short && is_filtered {
        found = visit.device.search_all(name, floor, false).await?;
        is_cut_short = found.more;
    }

    if stops_above(&traced, LIKELY) {
        if is_filtered {
            traced = visit.device.search_all(name, LIKELY, true).await?;
        }
        is_cut_short |= traced.more;
    }
    let has_left = |hit: &Hit| hit.score >= LIKELY && Entry::of_hit(hit, now).is_some_and(|it| it.has_left());
    found.hits.extend(traced.hits.into_iter().filter(has_left));

    let (ages, place) = (query.age(), fold(query.get("place")));
    let is_there = |it: &Place| place.split(' ').all(|word| fold(&it.to_string()).contains(word));
    let could_be = |entry: &Entry| entry.could_be(ages, query.get("sex"), YEARS_OUT);
    let fits = |person: &Screened<Person>| {
        person.entries.iter().any(could_be)
            && person.entries.iter().any(|entry| place.is_empty() || entry.places.iter().any(is_there))
    };
    let likely = found.hits.iter().filter(|hit| hit.score >= floor);
    let likely: BTreeSet<_> = likely.map(|hit| EntryId::of_field(hit.record, &hit.field)).collect();
    let is_close = |person: &Screened<Person>| person.entries.iter().any(|entry| likely.contains(&entry.id));
    let entries: Vec<_> = found.hits.iter().filter_map(|hit| Entry::of_hit(hit, now)).collect();
    let mut graph = Graph::around(&visit.device, entries.clone(), now).await?;
    let (people, hidden) = visit.screen_people(&mut graph, &mut found, &entries, &likely).await;
    let (mut close, mut others): (Vec<_>, Vec<_>) = people.into_iter().filter(fits).partition(is_close);
    let room = if wants_all { MANY_PEOPLE } else { PEOPLE };
    let has_more = close.len() > room || is_cut_short;
    close.truncate(room);
    others.truncate(LESS_ALIKE);
    let lacks_links = graph.cut_short;
    let shown = close.iter().chain(&others).map(|person| person.principal().id.clone()).collect();
    let cautions = cautions(&visit.device, &mut graph, shown).await?;
    let leads = leads(&visit, &found).await?;
    let subject = describe::linking(&visit, &query).await?;
    let card =
        |person: &Screened<Person>| card(person, &graph, cautions.get(&person.principal().id), subject.as_ref(), now);

    let body = html! {
        h1 { (say!("find.title")) }
        (describe::linking_notice(subject.as_ref()))
        (search_box(&query, is_filtered))
        div.columns {
            div {
                div #results data-live {
                    @if !query.0.contains_key("q") && !query.get(TOKEN).is_empty() {
                        p #forgotten .notice.warning { (say!("find.forgotten")) }
                    } @else if name.is_empty() { (welcome()) } @else {
                        (parts::links_lacking(lacks_links)) (hidden.notice())
                        @if close.is_empty() {
                            @if !is_cut_short && hidden.is_nobody() { (no_match(name, is_filtered)) }
                        } @else {
                            h2 { (say!("find.people", n = close.len())) }
                            @for person in &close { (card(person)) }
                        }
                        @if has_more {
                            p { (say!("find.more")) }
                            @if !wants_all { a.button href={ (visit.uri) "&all=1" } { (say!("find.show_more")) } }
                        }
                        @for (entry, name) in &leads { (lead(entry, name)) }
                        (next_steps(&visit, &query, &found))
                        @if !others.is_empty() {
                            h2 { (say!("find.less_alike")) }
                            @for person in &others { (card(person)) }
                        }
                    }
                }
                @if visit.may_open("/describe") { a.button href=(describe::search_address("/describe", subject.as_ref())) { (say!("describe.title")) } }
            }
            aside #coverage data-live { (coverage::show(&found.coverage, &visit.device)) }
        }
    };
    let page = Page::new("find", say!("find.title"), body);
    Ok(visit.show(if limit == HITS { page.live() } else { page }).await)
}

/// A search is posted, so that the name stays out of the address.
pub async fn submit(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    if visit.staff.is_none() {
        return kiosk::submit(&visit, typed.get("q"));
    }
    Ok(Redirect::to(
        &visit.address_with("/", &["q", "age", "sex", "place", describe::LINK].map(|name| (name, typed.get(name)))),
    ))
}

fn search_box(query: &Typed, is_filtered: bool) -> Markup {
    html! {
        form role="search" method="post" action="/" autocomplete="off" {
            (form::search_field(query.get("q")))
            (hidden(describe::LINK, query.get(describe::LINK)))
            details.narrow open[is_filtered] {
                summary { (say!("find.narrow")) }
                div.fields {
                    (form::AGE.labelled("about_age").show(query))
                    label.field.short {
                        span.label { (say!("field.sex")) }
                        select name="sex" {
                            option value="" { (say!("find.any")) }
                            @for sex in ["f", "m"] { option value=(sex) selected[query.get("sex") == sex] { (term("sex", sex)) } }
                        }
                    }
                    (form::PLACE.show(query))
                    button { (say!("list.filter")) }
                }
            }
        }
    }
}

fn welcome() -> Markup {
    html! {
        p.lead { (say!("find.welcome")) }
        div.tiles {
            a href="/report" { (icon("report")) span { (say!("report.title")) } }
            a href="/sighting" { (icon("sighting")) span { (say!("sighting.title")) } }
            a href="/rosters" { (icon("rosters")) span { (say!("rosters.tile")) } }
            a href="/supplies" { (icon("supplies")) span { (say!("supplies.tile")) } }
        }
    }
}

fn no_match(name: &str, is_filtered: bool) -> Markup {
    html! {
        section.card.not-yet {
            h2 { (say!("find.not_yet")) }
            p { (say!("find.not_yet_why", name = name)) }
            @if is_filtered { p { (say!("find.filtered")) } }
        }
    }
}

fn next_steps(visit: &Visit, query: &Typed, found: &Found) -> Markup {
    let name = query.get("q");
    html! {
        div.actions.next-steps {
            @if visit.may_open("/waiting") { a.button href=(visit.address_with("/waiting", &[("name", name)])) { (icon("waiting")) (say!("find.keep_looking")) } }
            a.button href=(visit.address_with("/report", &[("name", name)])) { (icon("report")) (say!("report.title")) }
            @if found.coverage.scope != Scope::AllArrived && query.get("asked").is_empty() {
                (form::action("/ask-a-shelter", html! { (hidden("q", name)) button { (say!("find.send_out")) } }))
            }
        }
        @if !query.get("asked").is_empty() { p.notice { (say!("find.sent_out")) } }
    }
}

/// Names that have passed through this camp without their records.
async fn leads(visit: &Visit, found: &Found) -> Outcome<Vec<(EntryId, Screened<String>)>> {
    let hits =
        Vec::from_iter(found.hits.iter().filter(|hit| hit.summary.is_none() && hit.score >= LIKELY).take(PEOPLE));
    let mut leads = Vec::new();
    if !hits.is_empty() {
        let mut gate = visit.gate().await?;
        for hit in hits {
            leads.extend(
                gate.pass(hit.name.clone()).await?.map(|name| (EntryId::of_field(hit.record, &hit.field), name)),
            );
        }
    }
    Ok(leads)
}

fn lead(entry: &EntryId, name: &Screened<String>) -> Markup {
    html! {
        article.card.person {
            h3 { bdi { (name.as_str()) } }
            p { (say!("find.lead")) }
            (form::action(&(address(entry) + "/fetch"), html! { button { (icon("download")) (say!("record.send_for")) } }))
        }
    }
}

fn card(
    person: &Screened<Person>,
    graph: &Graph,
    caution: Option<&Caution>,
    subject: Option<&Entry>,
    now: i64,
) -> Markup {
    let name = &person.principal().title();
    html! {
        article.card.person {
            div.who {
                h3 { bdi { (name) } }
                p { (parts::traits_of_person(person)) }
                (parts::caution(caution))
            }
            (parts::doubts(person))
            (parts::absent(graph, person))
            @for entry in &person.entries { (entry_line(entry, name, now)) }
            @if let Some(subject) = subject.filter(|subject| person.entries.iter().all(|entry| entry.id != subject.id)) {
                (describe::link_button(subject, person.principal(), &person.entries))
            }
        }
    }
}

pub async fn send_out(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let found = visit.device.search(typed.get("q"), HITS, true).await?;
    if !found.sent_out && found.coverage.scope != Scope::AllArrived {
        return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, say!("find.not_sent_out")));
    }
    Ok(Redirect::to(&(visit.address_with("/", &[("q", typed.get("q"))]) + "&asked=1")))
}
