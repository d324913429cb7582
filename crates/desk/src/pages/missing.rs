//! The list of people who are still missing: reported, and with no later news that is confirmed to be of them.

use axum::Extension;
use floodline_api::Kind;
use maud::{Markup, html};

use super::address;
use super::frame::Page;
use super::icons::icon;
use super::list::{self, List};
use super::parts;
use crate::entry::Entry;
use crate::guard::{Visit, Visitor};
use crate::people::follow_links;
use crate::privacy::printable;
use crate::problem::Outcome;
use crate::words::{since, term};

const ROWS: usize = 200;

async fn read(visit: &Visit, now: i64) -> Outcome<(List, Vec<Entry>)> {
    let missing = |view: &_| {
        Entry::all_in(view, now).pop().filter(|entry| entry.statuses.iter().any(|status| status == "missing"))
    };
    let list = List::read(&visit.device, Kind::Person, &visit.query(), ROWS, |view| missing(view).is_some()).await?;
    let mut entries = Vec::new();
    for report in list.records.iter().filter_map(missing) {
        let linked = follow_links(&visit.device, vec![report.clone()], now).await?;
        let is_found = |other: &Entry| other.at >= report.at && !["missing", "unknown"].contains(&other.status());
        if !linked[1..].iter().any(is_found) {
            entries.push(report);
        }
    }
    entries.sort_by_cached_key(|entry| entry.name.to_lowercase());
    Ok((list, entries))
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let (now, query) = (visit.device.now(), visit.query());
    let (list, entries) = read(&visit, now).await?;
    let body = html! {
        div.heading {
            h1 { (say!("missing.title")) }
            a.button href={ "/missing/print?" (visit.uri.query().unwrap_or_default()) } { (icon("print")) (say!("list.print")) }
        }
        (list::filter(&query, say!("missing.filter")))
        (table(&entries, now))
        (list.foot(&query, entries.is_empty()))
    };
    Ok(visit.show(Page::new("missing", say!("missing.title"), body)).await)
}

pub async fn print(Extension(visit): Visitor) -> Outcome<Markup> {
    let now = visit.device.now();
    let (list, entries) = read(&visit, now).await?;
    let shown = printable(&visit.device, entries, now).await?;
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
                    tr.screen-only[entry.withheld] {
                        th scope="row" { a href=(address(&entry.id)) { bdi { (entry.title()) } } @if entry.withheld { " " (parts::withheld()) } }
                        td { @if let Some(age) = entry.age { (age) } }
                        td.wide { (term("sex", &entry.sex)) }
                        td { bdi { (entry.place) } }
                        td.wide { (since(entry.at, now)) }
                    }
                } }
            }
        }
    }
}
