//! Families who are waiting, and the matches that have come for them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::RecordView;
use maud::{Markup, html};

use super::form::{self, AGE, CONTACT, Input, NAME, SEX, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::marks::{reunite_button, verdict_buttons, verdicts_shown};
use super::parts::{self, entry_line, traits};
use super::{Path, address, escaped};
use crate::entry::{Entry, EntryId, Verdict};
use crate::fields::field;
use crate::guard::{Visit, Visitor};
use crate::people::{self, Graph};
use crate::privacy::{Caution, cautions};
use crate::problem::Outcome;
use crate::watches::{self, Match, Watch};
use crate::words::since;

const INPUTS: &[Input] = &[NAME, AGE, SEX, CONTACT.labelled("family")];
const WATCHES_SHOWN: usize = 40;
const MATCHES_SHOWN: usize = 4;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let query = visit.query();
    if query.0.contains_key("name") {
        return Ok(visit.show(form_page(&query)).await);
    }
    let now = visit.device.now();
    visit.device.check_session().await?;
    let mut all = watches::all(&visit.device).await?;
    all.retain(|(_, watch)| !watch.is_reunited);
    all.sort_by_key(|(_, watch)| {
        (watch.undecided() == 0, watch.matches.iter().all(|found| found.verdict != Some(true)), Reverse(watch.since))
    });
    let from = query.get("from").parse().unwrap_or(0usize).min(all.len());
    let (shown, mut cards) = (&all[from..all.len().min(from + WATCHES_SHOWN)], Vec::new());
    let matches = shown.iter().flat_map(|(_, watch)| {
        let with = |verdict| watch.matches.iter().filter(move |found| found.verdict == verdict);
        with(None).take(MATCHES_SHOWN).chain(with(Some(true))).map(|found| found.entry.clone())
    });
    let matches: Vec<_> = matches.collect();
    let cautions = cautions(&visit.device, &mut Graph::new(now), matches).await?;
    for (id, watch) in shown {
        cards.push(card(&visit, id, watch.clone(), &cautions, now).await?);
    }
    let alerts = all.iter().filter(|watch| watch.1.undecided() > 0).count();
    let body = html! {
        div.heading {
            h1 { (say!("waiting.title")) }
            a.button href="/waiting?name=" { (icon("waiting")) (say!("waiting.add")) }
        }
        p #waiting-count .lead data-live role="status" {
            @if alerts == 0 { (say!("waiting.lead")) } @else { (say!("waiting.to_check", n = alerts)) }
        }
        div #watches data-live {
            @if all.is_empty() { p.empty { (say!("waiting.none")) } }
            @for card in cards { (card) }
            @if all.len() > from + WATCHES_SHOWN { a.button href={ "?from=" (from + WATCHES_SHOWN) } { (say!("list.next")) } }
        }
    };
    Ok(visit.show(Page::new("waiting", say!("waiting.title"), body).live()).await)
}

async fn card(
    visit: &Visit,
    id: &str,
    mut watch: Watch,
    cautions: &BTreeMap<EntryId, Caution>,
    now: i64,
) -> Outcome<Markup> {
    let report = match watch.report {
        Some(report) => visit.device.read(report).await?,
        None => None,
    };
    let sought = report.as_ref().and_then(|view| Entry::new(view.id.into(), view, now));
    if let Some((view, report)) = report.as_ref().zip(sought.as_ref()) {
        watch.follow(view, report);
    }
    let watch = &watch;
    let with = |verdict| watch.matches.iter().filter(move |found| found.verdict == verdict);
    let rejected = with(Some(false)).count();
    let is_confirmed = with(Some(true)).next().is_some();
    // A search with no report is for the person whom staff have confirmed.
    let root = sought.as_ref().map(|entry| &entry.id).or(with(Some(true)).next().map(|found| &found.entry));
    let mut graph = Graph::new(now);
    graph.look_up(&visit.device, root.into_iter().cloned().collect()).await?;
    let person = root.and_then(|id| graph.person(id));
    // Of the matches that are confirmed, the latest news comes first.
    let mut confirmed: Vec<_> = with(Some(true)).collect();
    confirmed.sort_by_key(|found| {
        let position = person.iter().flat_map(|person| &person.entries).position(|entry| entry.id == found.entry);
        position.unwrap_or(usize::MAX)
    });
    let mut matches = Vec::new();
    for found in with(None).take(MATCHES_SHOWN).chain(confirmed.into_iter().take(MATCHES_SHOWN)) {
        let view = visit.device.read(found.entry.record).await?;
        matches.push(candidate(id, watch, sought.as_ref(), found, view, cautions.get(&found.entry), now));
    }
    let is_withheld = person.iter().flat_map(|person| &person.entries).any(Entry::is_withheld);
    Ok(html! {
        article.card.watch.alert[watch.undecided() > 0] {
            div.who {
                h2 { bdi { (watch.name) } }
                p { (traits(watch.age, &watch.sex)) }
                @if is_withheld { (parts::withheld()) }
            }
            p.aside {
                (say!("waiting.since", when = since(watch.since, now)))
                @if !watch.family.is_empty() { " " strong { (say!("waiting.family", family = watch.family)) } }
            }
            @if let Some(person) = &person { (parts::unknown_order(person)) }
            @if matches.is_empty() { p { (say!("waiting.still_looking")) } }
            @for found in matches { (found) }
            @if watch.undecided() > MATCHES_SHOWN { p { (say!("waiting.further", n = watch.undecided() - MATCHES_SHOWN)) } }
            div.actions {
                @if let Some(report) = &report {
                    @if let Some(person) = person.as_ref().filter(|_| is_confirmed) { (reunite_button(report, person)) }
                    a.button.quiet href=(address(&report.id.into())) { (say!("waiting.open_report")) }
                }
                // A report's verdicts are undone on its own page.
                @if watch.report.is_none() && rejected > 0 {
                    (form::action(&format!("/waiting/{}/reconsider", escaped(id)), html! {
                        button.quiet { (say!("waiting.reconsider", n = rejected)) }
                    }))
                }
                (form::action(&format!("/waiting/{}/stop", escaped(id)), html! {
                    button.quiet data-confirm=(say!("waiting.stop_sure", name = watch.name)) { (say!("waiting.stop")) }
                }))
            }
        }
    })
}

fn candidate(
    id: &str,
    watch: &Watch,
    report: Option<&Entry>,
    found: &Match,
    view: Option<RecordView>,
    caution: Option<&Caution>,
    now: i64,
) -> Markup {
    let entry = view.as_ref().and_then(|view| Entry::new(found.entry.clone(), view, now));
    let pair = report.zip(entry.as_ref());
    let is_the_report = watch.report.is_some_and(|report| found.entry == report.into());
    html! {
        section.candidate.confirmed[found.verdict.is_some()] {
            p.eyebrow {
                @if is_the_report { (say!("waiting.news")) }
                @else if found.verdict.is_some() { (say!("waiting.confirmed")) }
                @else { (say!("waiting.possible")) }
            }
            @if pair.is_some_and(|(report, entry)| report.verdict_on(entry) == Some(Verdict::Disputed)) {
                p.notice.warning { (icon("warning")) (say!("record.verdicts_differ_why")) }
            }
            @match (&entry, &view) {
                (Some(entry), Some(view)) => {
                    // A roster may not have kept the name of a guest who has left.
                    @let title = match entry.name.is_empty() && entry.id.guest.is_some() {
                        true => say!("waiting.guest_like", name = watch.name),
                        false => entry.title(),
                    };
                    div.who {
                        h3 { bdi { (title) } }
                        p { (traits(entry.age, &entry.sex)) }
                        @if entry.is_withheld() { (parts::withheld()) } @else { (parts::caution(caution)) }
                    }
                    (entry_line(entry, &entry.name, now))
                    @if !view.pending.is_empty() { p.aside { (say!("waiting.details_coming")) } }
                    @else if !field(view, "text").is_empty() { p.prose.excerpt dir="auto" { (field(view, "text")) } }
                }
                _ => p { a href=(address(&found.entry)) { (say!("waiting.not_shown", name = watch.name)) } },
            }
            @if found.verdict.is_none() || watch.report.is_none() {
                (form::action(&format!("/waiting/{}/decide", escaped(id)), html! {
                    (hidden("entry", &found.entry.to_string()))
                    (hidden("report", &watch.report.map(|report| report.to_string()).unwrap_or_default()))
                    (hidden("name", &watch.name))
                    @if let Some(entry) = &entry { (hidden("news", &entry.news())) }
                    @if let Some((report, entry)) = pair { (verdicts_shown(report, entry)) }
                    div.actions {
                        @if is_the_report { button.primary name="same" value="yes" { (icon("tick")) (say!("waiting.noted")) } }
                        @else if found.verdict.is_some() { button.quiet name="same" value="no" { (say!("record.unlink")) } }
                        @else { (verdict_buttons()) }
                    }
                }))
            }
        }
    }
}

fn form_page(typed: &Typed) -> Page {
    let body = html! {
        h1 { (say!("waiting.add")) }
        p.lead { (say!("waiting.add_lead")) }
        div.card.sheet {
            (form::post("/waiting", typed, html! { (form::inputs(INPUTS, typed)) button.primary { (say!("waiting.start")) } }))
        }
    };
    Page::new("waiting", say!("waiting.add"), body)
}

/// A search for whoever a form describes.
pub fn watch(visit: &Visit, typed: &Typed) -> Watch {
    Watch {
        name: typed.get("name").into(),
        age: typed.get("age").parse().ok(),
        sex: typed.get("sex").into(),
        family: typed.get("contact").into(),
        since: visit.device.now(),
        ..Watch::default()
    }
}

pub async fn start(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let start = async {
        typed.fields(INPUTS)?;
        watches::start(&visit.desk, &visit.device, typed.key(), watch(&visit, &typed)).await?;
        Ok(Redirect::to("/waiting"))
    };
    visit.or_again(start.await, form_page(&typed)).await
}

/// For a report the verdict is also written down, so that other shelters need not judge it again.
pub async fn decide(Extension(visit): Visitor, Path(id): Path<String>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (entry, same, name): (EntryId, _, _) =
        (typed.get("entry").parse()?, typed.get("same") == "yes", typed.get("name"));
    let mut next = Redirect::to("/waiting");
    if let Some(report) = typed.get("report").parse().ok().filter(|report: &EntryId| *report != entry) {
        let written = people::judge(&visit.device, [&report, &entry], same, &typed.seen(), &typed.key()).await?;
        let what = if same { say!("sent.linked", name = name) } else { say!("sent.unlinked", name = name) };
        next = visit.wrote(&written, report, what, "/waiting").await;
    }
    watches::decide(&visit.device, id, entry, Some(same), typed.0.get("news").cloned()).await?;
    visit.desk.watches_changed.notify_one();
    Ok(next)
}

pub async fn reconsider(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    watches::reconsider(&visit.device, id).await?;
    Ok(Redirect::to("/waiting"))
}

pub async fn stop(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    watches::stop(&visit.device, id).await?;
    Ok(Redirect::to("/waiting"))
}
