//! Long lists of records: sorted and filtered as a whole, and shown a page at a time.

use std::collections::BTreeMap;

use floodline_api::{HeldBack, ITEM, Kind, RecordView, Scope, SortKey, Window};
use maud::{Markup, html};

use super::form::Typed;
use super::icons::icon;
use super::{coverage, parts};
use crate::address::escaped;
use crate::device::Device;
use crate::problem::{Outcome, Problem};
use crate::stash::TOKEN;
use crate::visit::Visit;

/// One page of the records of a kind that contain what was typed in the filter.
pub struct List {
    /// In the list's order.
    pub rows: Vec<(SortKey, RecordView)>,
    /// The last row of the page before, unless this is the first.
    pub previous: Option<SortKey>,
    /// Unless this is the last page: the last row that it accounts for, and the row after that.
    pub next: Option<(SortKey, SortKey)>,
    pub scope: Scope,
    pub held_back: Option<HeldBack>,
    /// The page shows people, and some of their links could not be followed.
    pub lacks_links: bool,
}

/// The part of the list that a page's address asks for. A position that the desk has forgotten leads to the first
/// page, so that no row is skipped.
pub fn window(visit: &Visit) -> Window {
    let query = visit.query();
    let mut window = Window::new(query.get("q"), visit.device.camp());
    let position = visit.desk.staff_stash.get(query.get("after")).unwrap_or_default();
    let record = position.get("record").and_then(|record| record.parse().ok());
    window.after = position.get("text").cloned().zip(record).map(|(text, record)| SortKey { text, record });
    window
}

impl List {
    /// The first `rows` records in the window, out of all that the device has.
    pub async fn read(device: &Device, kind: Kind, mut window: Window, rows: usize) -> Outcome<Self> {
        let (mut first, mut after) = (BTreeMap::new(), None);
        let (mut scope, mut held_back) = (None, None);
        loop {
            // One row more shows whether the list goes on.
            let listing = device.list_sorted(kind, after, &window, rows + 1).await?;
            // The hub answered for only some of its records, so there is no telling what the page would lack.
            if *scope.get_or_insert(listing.coverage.scope) != listing.coverage.scope {
                return Err(Problem::no_answer());
            }
            held_back = held_back.or(listing.coverage.held_back);
            first.extend(listing.records.into_iter().filter_map(|summary| Some((window.key(&summary)?, summary))));
            if let Some(beyond) = first.keys().nth(rows).cloned() {
                first.retain(|key, _| *key <= beyond);
                window.before = Some(beyond);
            }
            after = listing.next;
            if after.is_none() {
                break;
            }
        }
        let beyond = if first.len() > rows { first.pop_last() } else { None };
        let next = first.keys().next_back().cloned().zip(beyond.map(|(key, _)| key));
        let mut rows = Vec::new();
        for (key, summary) in first {
            let view = device.filled_in(summary, |field| field == ITEM).await?;
            if window.may_fit(&view) {
                rows.push((key, view));
            }
        }
        let (keys, views): (Vec<_>, _) = rows.into_iter().unzip();
        let merged = crate::exchange::Twins::merge(device, views).await?;
        let rows = keys.into_iter().zip(merged).filter_map(|(key, view)| Some((key, view?))).collect();
        let scope = scope.expect("there has been a reply");
        Ok(Self { rows, previous: window.after, next, scope, held_back, lacks_links: false })
    }

    /// Says, on screen and on paper, that rows are left out before this page or by a filter.
    pub fn head(&self, query: &Typed) -> Markup {
        html! {
            @if self.previous.is_some() {
                p.notice { span { (say!("list.continued")) } a.screen-only href=(first_page(query)) { (say!("list.first")) } }
            }
            @if !query.get("q").is_empty() { p.paper-only { (say!("list.filtered")) } }
        }
    }

    /// `is_empty` is whether the page shows no row, since it may have left some of the records out.
    pub fn foot(&self, visit: &Visit, is_empty: bool) -> Markup {
        let query = visit.query();
        html! {
            @if is_empty {
                p.empty {
                    @if self.next.is_some() || self.previous.is_some() { (say!("list.none_on_this_page")) }
                    @else if query.get("q").is_empty() { (say!("list.none")) }
                    @else { (say!("list.none_fit")) }
                }
            }
            @if let Some((last, _)) = &self.next {
                // A key has a person's name in it, which must stay out of the browser's history.
                @let after = visit.desk.staff_stash.put(&[("text", &last.text), ("record", &last.record.to_string())]);
                p.notice {
                    span { (say!("list.continues")) }
                    a.button href={ (first_page(&query)) "&after=" (after) } { (say!("list.next")) }
                }
            }
            (self.caveats())
            p.aside { (coverage::scope(self.scope, &visit.device)) }
        }
    }

    fn caveats(&self) -> Markup {
        html! {
            (parts::links_lacking(self.lacks_links))
            (coverage::held_back(self.held_back.as_ref()))
        }
    }
}

fn first_page(query: &Typed) -> String {
    let filter = if query.get(TOKEN).is_empty() { "q" } else { TOKEN };
    format!("?{filter}={}", escaped(query.get(filter)))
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
    let date = crate::seen::local(now).strftime("%F %R");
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
        let (scope, held_back) =
            (Scope::AllArrived, Some(HeldBack { writes: 1, waits_for: vec!["hill-phone".into()] }));
        let list = List { rows: Vec::new(), previous: None, next: None, scope, held_back, lacks_links: true };
        let caveats = list.caveats().into_string();
        assert!(caveats.contains("hill-phone") && caveats.contains("could not be followed"), "{caveats}");
    }
}
