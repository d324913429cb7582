//! Reading and exporting the access log.

use std::collections::BTreeMap;

use axum::Extension;
use axum::http::header;
use axum::response::IntoResponse;
use floodline_node::{AccessEvent, Act};
use floodline_sheets::csv_line;
use maud::{Markup, html};

use super::icons::icon;
use super::staff::tab;
use crate::address::address;
use crate::device::Device;
use crate::entry::{Entry, EntryId, rfc_3339};
use crate::exchange::Twins;
use crate::problem::Outcome;
use crate::seen::local;
use crate::visit::Visitor;
use crate::words::term;

const ROWS: usize = 100;
/// Few enough that reading them does not hold up the device's other work.
const EXPORTED_TOGETHER: usize = 2000;
/// Programs may go by position, so new columns go last.
const COLUMNS: [&str; 7] = ["time", "device", "who", "address", "act", "subject", "detail"];

/// A page of events, and the place at which the next page starts.
async fn read(device: &Device, from: u128, rows: usize) -> Outcome<(Vec<Option<AccessEvent>>, Option<u128>)> {
    let mut events = device.rows(move |stored| Ok(stored.0.events(from, rows + 1))).await?;
    let next = events.drain(rows.min(events.len())..).next().map(|(place, _)| place);
    Ok((events.into_iter().map(|(_, event)| event).collect(), next))
}

fn entry_of(event: &AccessEvent) -> Option<EntryId> {
    let is_of_a_person = [Act::SawProtected, Act::SawUnscreened].iter().any(|act| act.name() == event.act);
    event.subject.parse().ok().filter(|_| is_of_a_person)
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let (device, from) = (&visit.device, u128::from_str_radix(visit.query().get("from"), 16).unwrap_or(0));
    let (events, next) = read(device, from, ROWS).await?;
    // The log has no names. They are read now, and a device gives none for somebody who has been erased.
    let mut names = BTreeMap::from_iter(events.iter().flatten().filter_map(entry_of).map(|id| (id, None)));
    for of_one_record in Vec::from_iter(names.iter_mut()).chunk_by_mut(|one, other| one.0.record == other.0.record) {
        let Ok(Some(view)) = Twins::read(device, of_one_record[0].0.record).await else { continue };
        for (id, name) in of_one_record {
            **name = Entry::new(id.clone(), &view, device.now()).map(|entry| entry.title());
        }
    }
    let may_have_lost_some = device.rows(|rows| Ok(rows.0.may_have_lost_some())).await?;
    let body = html! {
        p.lead { (say!("access_log.lead")) }
        @if may_have_lost_some { p.notice.warning { (icon("warning")) (say!("access_log.may_lack_some")) } }
        p.way-out { a.button href="/staff/log.csv" download { (icon("download")) (say!("access_log.export")) } }
        @if events.is_empty() { p.empty { (say!("access_log.none")) } } @else {
            ul.card.pairs.events { @for event in &events { li {
                @if let Some(event) = event { (line(event, &names)) } @else { (say!("access_log.damaged")) }
            } } }
        }
        @if let Some(next) = next { div.actions { a.button href=(format!("/staff/log?from={next:x}")) { (say!("access_log.earlier")) } } }
    };
    Ok(visit.show(tab(&visit, "log", body)).await)
}

fn line(event: &AccessEvent, names: &BTreeMap<EntryId, Option<String>>) -> Markup {
    let by = &event.by;
    html! {
        div {
            strong { @if by.name.is_empty() { (say!("access_log.nobody")) } @else { bdi { (by.name) } } }
            " · " (term("act", &event.act))
            @if !event.subject.is_empty() { ": " }
            @match entry_of(event) {
                Some(id) => a href=(address(&id)) { bdi { (names[&id].as_ref().unwrap_or(&event.subject)) } },
                None => bdi { (event.subject) },
            }
            @if !event.detail.is_empty() { " (" (term("staff_role", &event.detail)) ")" }
        }
        small { bdi dir="ltr" { (local(by.at).strftime("%F %T")) } " · " bdi { (by.device) } " · " bdi dir="ltr" { (by.address) } }
    }
}

/// The file leaves the desk, so it gives people only by their ids.
pub async fn export(Extension(visit): Visitor) -> Outcome<impl IntoResponse> {
    let (mut file, mut next) = (format!("\u{feff}{}", csv_line(COLUMNS)), Some(0));
    while let Some(from) = next {
        let events;
        (events, next) = read(&visit.device, from, EXPORTED_TOGETHER).await?;
        for event in events {
            file += &match event {
                Some(AccessEvent { by, act, subject, detail }) => {
                    csv_line([rfc_3339(by.at), by.device, by.name, by.address.to_string(), act, subject, detail])
                }
                None => csv_line(["", "", "", "", "damaged", "", ""]),
            };
        }
    }
    let name = "attachment; filename=access-log.csv";
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8"), (header::CONTENT_DISPOSITION, name)], file))
}
