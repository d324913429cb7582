//! Long lists of records: filtered, a page at a time, and on paper.

use floodline_api::{HeldBack, Kind, RecordId, RecordView, Scope};
use maud::{Markup, html};

use super::form::Typed;
use super::icons::icon;
use super::{coverage, escaped, parts};
use crate::device::Device;
use crate::fields::field;
use crate::problem::Outcome;
use crate::stash::TOKEN;

/// How many records one page of a list may look through.
const MAX_LOOKED_THROUGH: usize = 20_000;
/// What each request counts for at the least, since the device's own pages may be empty.
const LEAST_A_REQUEST: usize = 100;

/// One page of the records of a kind that contain what was typed in the filter.
pub struct List {
    pub records: Vec<RecordView>,
    pub scope: Scope,
    pub held_back: Option<HeldBack>,
    /// The page shows people, and some of their links could not be followed.
    pub lacks_links: bool,
    pub next: Option<RecordId>,
}

impl List {
    pub async fn read(
        device: &Device,
        kind: Kind,
        query: &Typed,
        rows: usize,
        wanted: impl Fn(&RecordView) -> bool,
    ) -> Outcome<Self> {
        let filter = query.get("q").to_lowercase();
        let fits = |view: &RecordView| {
            let text = ["name", "place", "item"].map(|name| field(view, name)).join(" ").to_lowercase();
            filter.split_whitespace().all(|word| text.contains(word))
        };
        let mut list = Self {
            records: Vec::new(),
            scope: Scope::AllArrived,
            held_back: None,
            lacks_links: false,
            next: query.get("after").parse().ok(),
        };
        let mut looked_through = 0;
        loop {
            let listing = device.list(kind, list.next).await?;
            looked_through += listing.records.len().max(LEAST_A_REQUEST);
            for summary in listing.records {
                let view = device.filled_in(summary, |name| name == "item").await?;
                list.records.extend(Some(view).filter(|view| fits(view) && wanted(view)));
            }
            (list.scope, list.next) = (listing.coverage.scope, listing.next);
            list.held_back = listing.coverage.held_back;
            if list.records.len() > rows {
                list.records.truncate(rows);
                list.next = list.records.last().map(|last| last.id);
            }
            if list.next.is_none() || list.records.len() == rows || looked_through >= MAX_LOOKED_THROUGH {
                return Ok(list);
            }
        }
    }

    /// `is_empty` is whether the page shows no row, since it may have left some of the records out.
    pub fn foot(&self, query: &Typed, is_empty: bool) -> Markup {
        html! {
            @if is_empty {
                p.empty {
                    @if self.next.is_some() { (say!("list.none_so_far")) }
                    @else if query.get("q").is_empty() { (say!("list.none")) }
                    @else { (say!("list.none_fit")) }
                }
            }
            @if let Some(next) = self.next {
                p.paper-only { (say!("list.continues")) }
                @let filter = if query.get(TOKEN).is_empty() { "q" } else { TOKEN };
                a.button href={ "?" (filter) "=" (escaped(query.get(filter))) "&after=" (next) } { (say!("list.next")) }
            }
            (parts::links_lacking(self.lacks_links))
            (coverage::held_back(self.held_back.as_ref()))
            p.aside { (coverage::scope(self.scope)) }
        }
    }
}

pub fn filter(query: &Typed, label: String) -> Markup {
    filter_by(query, label, "get")
}

/// A filter that may be given a person's name is posted, so that the name stays out of the address.
pub fn filter_by(query: &Typed, label: String, method: &str) -> Markup {
    html! {
        form.filter role="search" method=(method) autocomplete="off" {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_says_what_it_lacks() {
        let held_back = Some(HeldBack { writes: 1, waits_for: vec!["hill-phone".into()] });
        let list = List { records: Vec::new(), scope: Scope::AllArrived, held_back, lacks_links: true, next: None };
        let foot = list.foot(&Typed::default(), true).into_string();
        assert!(foot.contains("hill-phone") && foot.contains("could not be followed"), "{foot}");
    }
}
