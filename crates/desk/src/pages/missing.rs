//! The list of people who are still missing: those reports whose person's latest news says so.

use std::collections::{BTreeMap, BTreeSet};

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{Kind, MAX_RESULTS};
use maud::{Markup, html};

use super::form::Typed;
use super::frame::Page;
use super::icons::icon;
use super::list::{self, List};
use super::parts;
use crate::address::address;
use crate::entry::{DISPUTED, Entry, EntryId};
use crate::people::Graph;
use crate::privacy::{Caution, Screen, cautions};
use crate::problem::Outcome;
use crate::screened::Screened;
use crate::visit::{Visit, Visitor};
use crate::words::{since, term};

const ROWS: usize = 200;
/// How many reports a page takes from each pass over the device's records, until it has its rows. Most people may have
/// been found, and each pass reads every report, so there are few passes and the later ones take many.
const BATCHES: [usize; 4] = [2 * ROWS, LARGEST_BATCH, LARGEST_BATCH, LARGEST_BATCH];
const LARGEST_BATCH: usize = MAX_RESULTS as usize - 1;

/// A page of the list.
struct Missing {
    list: List,
    reports: Vec<Entry>,
    /// The reports of people of whom some news that is as late says something other than "missing".
    doubted: BTreeSet<EntryId>,
    /// The reports that are linked to an entry which is not on this device, and which may have later news.
    incomplete: BTreeSet<EntryId>,
    graph: Graph,
}

async fn read(visit: &Visit, now: i64) -> Outcome<Missing> {
    let mut window = list::window(visit);
    let (previous, mut batches) = (window.after.clone(), BATCHES.into_iter().peekable());
    let (mut reports, mut doubted, mut graph) = (Vec::new(), BTreeSet::new(), Graph::new(now));
    let mut incomplete = BTreeSet::new();
    loop {
        let batch = batches.next().expect("the last batch ends the page");
        let mut list = List::read(&visit.device, Kind::Person, window.clone(), batch).await?;
        // A report that says "alive" may have later news that says "missing", so every report is looked into.
        let entries = list.rows.iter().filter_map(|(_, view)| Entry::new(view.id.into(), view, now));
        graph.add(&visit.device, entries.collect()).await?;
        for (key, view) in &list.rows {
            let id = view.id.into();
            let Some((report, person)) = graph.shown(&id).zip(graph.person(&id)) else { continue };
            if !person.is_missing() || person.is_duplicate(report) {
                continue;
            }
            if reports.len() == ROWS {
                list.next = window.after.clone().map(|last| (last, key.clone()));
                break;
            }
            incomplete.extend((!graph.absent(&person).is_empty()).then(|| id.clone()));
            doubted.extend((person.status() == DISPUTED).then_some(id));
            reports.push(report.clone());
            window.after = Some(key.clone());
        }
        match &list.next {
            Some((last, _)) if reports.len() < ROWS && batches.peek().is_some() => window.after = Some(last.clone()),
            _ => {
                let list = List { previous, lacks_links: graph.cut_short, ..list };
                return Ok(Missing { list, reports, doubted, incomplete, graph });
            }
        }
    }
}

pub async fn filter(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Redirect {
    Redirect::to(&visit.address_with("/missing", &[("q", typed.get("q"))]))
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let (now, query) = (visit.device.now(), visit.query());
    let Missing { list, reports, doubted, incomplete, mut graph } = read(&visit, now).await?;
    let (reports, _) = visit.screen_entries(&mut graph, reports).await;
    let cautions = cautions(&visit.device, &mut graph, reports.iter().map(|it| it.id.clone()).collect()).await?;
    let body = html! {
        div.heading {
            h1 { (say!("missing.title")) }
            a.button href={ "/missing/print?" (visit.uri.query().unwrap_or_default()) } { (icon("print")) (say!("list.print")) }
        }
        (list::filter_by(&query, say!("missing.filter"), "post"))
        (list.head(&query))
        (parts::not_for_paper(table(&reports, [&doubted, &incomplete], &cautions, now)))
        (list.foot(&visit, reports.is_empty()))
    };
    Ok(visit.show(Page::new("missing", say!("missing.title"), body)).await)
}

pub async fn print(Extension(visit): Visitor) -> Outcome<Markup> {
    let now = visit.device.now();
    let Missing { list, reports, doubted, incomplete, .. } = read(&visit, now).await?;
    let listed = reports.len();
    let (shown, _) = Screen::default().public(&visit.device, reports, now).await?;
    let body = html! {
        (list::print_heading(&say!("missing.title"), now))
        @if shown.len() < listed { p.notice.screen-only { (say!("unread.not_printed", n = listed - shown.len())) } }
        (list.head(&visit.query()))
        (table(&shown, [&doubted, &incomplete], &BTreeMap::new(), now))
        (list.foot(&visit, shown.is_empty()))
    };
    Ok(visit.show(Page::new("missing", say!("missing.title"), body)).await)
}

fn table(
    reports: &[Screened<Entry>],
    [doubted, incomplete]: [&BTreeSet<EntryId>; 2],
    cautions: &BTreeMap<EntryId, Caution>,
    now: i64,
) -> Markup {
    html! {
        @if !reports.is_empty() {
            table.card {
                thead { tr {
                    th { (say!("field.name")) } th { (say!("field.age")) } th.wide { (say!("field.sex")) }
                    th { (say!("field.last_seen")) } th.wide { (say!("missing.reported")) }
                } }
                tbody { @for report in reports {
                    tr {
                        th scope="row" {
                            a href=(address(&report.id)) { (parts::names(report)) }
                            " " (parts::caution(cautions.get(&report.id)))
                            @if report.disputed || doubted.contains(&report.id) { " " (parts::disputed()) }
                            @if incomplete.contains(&report.id) { " " small { (say!("missing.incomplete")) } }
                        }
                        td { (report.age_text()) }
                        td.wide { (term("sex", &report.sex)) }
                        td.place { (parts::places(&report.places)) }
                        td.wide { (since(report.at, now)) }
                    }
                } }
            }
        }
    }
}
