//! Pieces that several pages show.

use floodline_api::{CampNews, Coverage, Kind, RecordId, RecordView, Scope, Stage};
use maud::{Markup, html};

use super::form::Typed;
use super::{address, escaped};
use crate::device::Device;
use crate::entry::{Entry, Source};
use crate::problem::Outcome;
use crate::words::{ago, since, term};

/// News older than this is marked as old.
const OLD_NEWS_S: u64 = 24 * 3600;
/// How many records one page of a list may look through.
const MAX_LOOKED_THROUGH: usize = 20_000;

pub fn icon(name: &str) -> Markup {
    let path = match name {
        "find" => "M17 10.5a6.5 6.5 0 1 1-13 0 6.5 6.5 0 0 1 13 0M15.5 15.5 21 21",
        "waiting" => "M4 17h16l-2-3v-4a6 6 0 0 0-12 0v4zM10 21h4",
        "report" => "M13 8a4 4 0 1 1-8 0 4 4 0 0 1 8 0M2 21a7 6 0 0 1 14 0M19.5 8v6M16.5 11h6",
        "sighting" => "M2 12q10-14 20 0-10 14-20 0M14.5 12a2.5 2.5 0 1 1-5 0 2.5 2.5 0 0 1 5 0",
        "rosters" => "M3 5v15M3 16h18v4M21 16v-3a3 3 0 0 0-3-3h-7v6M7 12v.1",
        "supplies" => "M4 7.5 12 3l8 4.5v9L12 21l-8-4.5zM4 7.5l8 4.5 8-4.5M12 12v9",
        "missing" => "M9 6h12M9 12h12M9 18h12M4 6v.1M4 12v.1M4 18v.1",
        "sent" => "m2 13 5 5L17 6M13 17l1 1 8-10",
        "exchange" => "M4 8h15l-4-4M20 16H5l4 4",
        "status" => "M2 12h5l3-8 4 16 3-8h5",
        "staff" => "M4 4h16v16H4zM14 10a2 2 0 1 1-4 0 2 2 0 0 1 4 0M8 17a4 2 0 0 1 8 0",
        "more" => "M4 6h16M4 12h16M4 18h16",
        "lock" => "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",
        "print" => "M7 8V3h10v5M7 17H3V8h18v9h-4M7 13h10v8H7z",
        "edit" => "m4 20 1-5L16 4l4 4L9 19zM13 7l4 4",
        "warning" => "M12 3 2 20h20zM12 10v4M12 17v.1",
        "download" => "M12 3v12l-5-5M12 15l5-5M4 20h16",
        "cross" => "M6 6l12 12M18 6 6 18",
        _ => "m4 13 5 5L20 6",
    };
    html! { svg.icon viewBox="0 0 24 24" aria-hidden="true" { path d=(path) {} } }
}

pub fn ticks(stage: Stage) -> Markup {
    let (reached, name) = match stage {
        Stage::Saved => (1, "saved"),
        Stage::Custodied => (2, "custodied"),
        Stage::Lasting => (3, "lasting"),
    };
    html! {
        span.ticks data-stage=(name) {
            svg viewBox="0 0 46 18" aria-hidden="true" {
                @for tick in 0..3 { path.reached[tick < reached] d={ "m" (2 + 13 * tick) " 10 5 5 10-12" } {} }
            }
            (term("stage", name))
        }
    }
}

pub fn status(status: &str) -> Markup {
    html! { span.pill data-status=(status) { (term("status", status)) } }
}

/// A status, with whatever else a volunteer must know before reading it out.
pub fn standing(entry: &Entry) -> Markup {
    html! {
        (status(entry.status()))
        @if entry.disputed { (disputed()) }
    }
}

pub fn disputed() -> Markup {
    html! { span.pill data-status="disputed" { (icon("warning")) (say!("record.disputed")) } }
}

pub fn withheld() -> Markup {
    html! { span.pill data-status="withheld" { (icon("lock")) (say!("record.withheld")) } }
}

/// Age and sex, as far as they are known.
pub fn traits(age: Option<u32>, sex: &str) -> String {
    let age = age.map_or_else(|| say!("person.age_unknown"), |age| say!("person.years", n = age));
    if sex.is_empty() { age } else { format!("{age} · {}", term("sex", sex)) }
}

pub fn what_and_when(entry: &Entry, now: i64) -> String {
    let when = since(entry.at, now);
    match entry.source {
        Source::Report => say!("person.reported", when = when),
        Source::Sighting => say!("person.sighted", when = when),
        Source::Guest => say!("person.checked_in", when = when),
    }
}

/// One line of a person's news, which opens its record.
pub fn entry_line(entry: &Entry, under_name: &str, now: i64) -> Markup {
    html! {
        a.entry href=(address(&entry.id)) {
            span.standing { (standing(entry)) }
            span.where {
                @if entry.place.is_empty() { (say!("person.place_unknown")) } @else { bdi { (entry.place) } }
                @if entry.name != under_name { small { (say!("person.as", name = entry.name)) } }
            }
            span.when { (what_and_when(entry, now)) }
        }
    }
}

/// How much a search or a list covered, and how fresh the news from each camp is.
pub fn coverage(coverage: &Coverage) -> Markup {
    html! {
        h2 { (say!("coverage.title")) }
        p {
            (scope(coverage.scope))
            @if let Some(neighbour) = &coverage.copy_of { " " (say!("coverage.copy_of", device = neighbour)) }
        }
        (camps(&coverage.news))
    }
}

pub fn scope(scope: Scope) -> String {
    match scope {
        Scope::AllArrived => say!("coverage.all_arrived"),
        Scope::Recent => say!("coverage.recent"),
        Scope::OwnRecords => say!("coverage.own_records"),
    }
}

/// The longest silent first.
pub fn camps(news: &[CampNews]) -> Markup {
    let mut news: Vec<_> = news.iter().collect();
    news.sort_by_key(|camp| std::cmp::Reverse(camp.age_s.unwrap_or(u64::MAX)));
    html! {
        ul.camps {
            @for camp in news {
                li.old[camp.age_s.is_none_or(|age| age > OLD_NEWS_S)] {
                    bdi { (camp.camp) } " " span { (camp.age_s.map_or_else(|| say!("coverage.never"), ago)) }
                }
            }
        }
    }
}

/// One page of the records of a kind that contain what was typed in the filter.
pub struct Sheet {
    pub records: Vec<RecordView>,
    pub scope: Scope,
    next: Option<RecordId>,
}

impl Sheet {
    pub async fn read(
        device: &Device,
        kind: Kind,
        query: &Typed,
        rows: usize,
        wanted: impl Fn(&RecordView) -> bool,
    ) -> Outcome<Self> {
        let filter = query.get("q").to_lowercase();
        let fits = |view: &RecordView| {
            let text = ["name", "place", "item"].map(|name| crate::fields::field(view, name)).join(" ").to_lowercase();
            filter.split_whitespace().all(|word| text.contains(word))
        };
        let mut sheet = Self { records: Vec::new(), scope: Scope::AllArrived, next: query.get("after").parse().ok() };
        let mut looked_through = 0;
        loop {
            let listing = device.list(kind, sheet.next).await?;
            looked_through += listing.records.len().max(100);
            for summary in listing.records {
                let view = device.filled_in(summary, |field| field == "item").await?;
                sheet.records.extend(Some(view).filter(|view| fits(view) && wanted(view)));
            }
            (sheet.scope, sheet.next) = (listing.coverage.scope, listing.next);
            if sheet.records.len() > rows {
                sheet.records.truncate(rows);
                sheet.next = sheet.records.last().map(|last| last.id);
            }
            if sheet.next.is_none() || sheet.records.len() == rows || looked_through >= MAX_LOOKED_THROUGH {
                return Ok(sheet);
            }
        }
    }

    pub fn foot(&self, query: &Typed) -> Markup {
        html! {
            @if self.records.is_empty() { p.empty { (say!("list.none")) } }
            @if let Some(next) = self.next {
                p.paper-only { (say!("list.continues")) }
                a.button href={ "?q=" (escaped(query.get("q"))) "&after=" (next) } { (say!("list.next")) }
            }
            p.aside { (scope(self.scope)) }
        }
    }
}

pub fn filter(query: &Typed, label: String) -> Markup {
    html! {
        form.filter role="search" {
            input type="search" name="q" value=(query.get("q")) aria-label=(label) placeholder=(label) dir="auto";
            button { (icon("find")) (say!("list.filter")) }
        }
    }
}

/// The heading of a list that is meant for paper.
pub fn print_heading(title: &str, now: i64) -> Markup {
    let date = jiff::Timestamp::from_second(now).unwrap_or_default().strftime("%Y-%m-%d %H:%M");
    html! {
        div.heading {
            h1 { bdi { (title) } }
            button.primary type="button" data-print { (icon("print")) (say!("list.print")) }
        }
        p.lead { (say!("list.printed", date = date)) }
        p.notice.screen-only { (icon("lock")) (say!("list.leaves_out")) }
    }
}
