//! The list of people who are still missing: those reports whose person's latest news says so.

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::Kind;
use maud::{Markup, html};

use super::address;
use super::form::Typed;
use super::frame::Page;
use super::icons::icon;
use super::list::{self, List};
use super::parts;
use crate::entry::Entry;
use crate::guard::{Visit, Visitor};
use crate::people::Graph;
use crate::privacy::Screen;
use crate::problem::Outcome;
use crate::words::{since, term};

/// A page ends once it has this many rows, or has looked through so many times as many reports.
const ROWS: usize = 200;
const MAX_BATCHES: usize = 20;

async fn read(visit: &Visit, now: i64) -> Outcome<(List, Vec<Entry>)> {
    let (mut query, mut missing, mut batches, mut lacks_links) = (visit.query(), Vec::new(), 0, false);
    loop {
        // A report that says "alive" may have later news that says "missing", so every report is looked into.
        let list = List::read(&visit.device, Kind::Person, &query, ROWS, |_| true).await?;
        let reports: Vec<_> = list.records.iter().filter_map(|view| Entry::new(view.id.into(), view, now)).collect();
        let graph = Graph::around(&visit.device, reports.clone(), now).await?;
        missing.extend(
            reports.into_iter().filter(|report| {
                graph.person(&report.id).is_some_and(|it| it.is_missing() && !it.is_duplicate(report))
            }),
        );
        batches += 1;
        lacks_links |= graph.cut_short;
        match list.next.filter(|_| list.records.len() == ROWS && missing.len() < ROWS && batches < MAX_BATCHES) {
            Some(next) => _ = query.0.insert("after".into(), next.to_string()),
            None => {
                missing.sort_by_cached_key(|entry: &Entry| entry.name.to_lowercase());
                return Ok((List { lacks_links, ..list }, missing));
            }
        }
    }
}

pub async fn filter(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Redirect {
    Redirect::to(&visit.address_with("/missing", &[("q", typed.get("q"))]))
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let (now, query) = (visit.device.now(), visit.query());
    let (list, entries) = read(&visit, now).await?;
    let body = html! {
        div.heading {
            h1 { (say!("missing.title")) }
            a.button href={ "/missing/print?" (visit.uri.query().unwrap_or_default()) } { (icon("print")) (say!("list.print")) }
        }
        (list::filter_by(&query, say!("missing.filter"), "post"))
        (parts::not_for_paper(table(&entries, now)))
        (list.foot(&query, entries.is_empty()))
    };
    Ok(visit.show(Page::new("missing", say!("missing.title"), body)).await)
}

pub async fn print(Extension(visit): Visitor) -> Outcome<Markup> {
    let now = visit.device.now();
    let (list, entries) = read(&visit, now).await?;
    let (shown, _) = Screen::default().public(&visit.device, entries, now).await?;
    let body = html! { (list::print_heading(&say!("missing.title"), now)) (table(&shown, now)) (list.foot(&visit.query(), shown.is_empty())) };
    Ok(visit.show(Page::new("missing", say!("missing.title"), body)).await)
}

fn table(entries: &[Entry], now: i64) -> Markup {
    html! {
        @if !entries.is_empty() {
            table.card {
                thead { tr {
                    th { (say!("field.name")) } th { (say!("field.age")) } th.wide { (say!("field.sex")) }
                    th { (say!("field.last_seen")) } th.wide { (say!("missing.reported")) }
                } }
                tbody { @for entry in entries {
                    tr {
                        th scope="row" { a href=(address(&entry.id)) { bdi { (entry.title()) } } @if entry.is_withheld() { " " (parts::withheld()) } }
                        td { @if let Some(age) = entry.age { (age) } }
                        td.wide { (term("sex", &entry.sex)) }
                        td { (parts::places(&entry.places)) }
                        td.wide { (since(entry.at, now)) }
                    }
                } }
            }
        }
    }
}
