//! The slip of paper that a waiting family takes away.
//!
//! It has only what the family has told staff. It is the same whether or not the person is protected, since a slip that
//! differed would tell whoever is looking for them.

use axum::Extension;
use maud::{Markup, html};

use super::frame::Page;
use super::icons::icon;
use super::parts::{traits, traits_of};
use crate::address::{Path, escaped};
use crate::entry::{Entry, EntryId, Source};
use crate::erased::Erased;
use crate::people::Graph;
use crate::problem::{Outcome, Problem};
use crate::seen::local;
use crate::visit::{Visit, Visitor};
use crate::watches::Search;

/// `search` is a report's id, or the id of a search that has no report.
pub fn button(search: &str) -> Markup {
    html! { a.button href={ "/waiting/" (escaped(search)) "/print" } { (icon("print")) (say!("slip.open")) } }
}

/// The name, and the age and sex, of whom a search is for.
async fn sought(visit: &Visit, id: &str) -> Outcome<(String, String)> {
    let refusal = || Problem::new(axum::http::StatusCode::NOT_FOUND, say!("slip.none"));
    if let Ok(report) = id.parse::<EntryId>() {
        let entries = Vec::from_iter(Entry::read(&visit.device, &report, visit.device.now()).await?);
        let (mut entries, _) = visit.screen_entries(&mut Graph::new(visit.device.now()), entries).await;
        let report = entries.pop().filter(|entry| entry.source == Source::Report).ok_or_else(refusal)?;
        return Ok((report.title(), traits_of(&report)));
    }
    let watch = Search { cards: &visit.desk.cards, device: &visit.device, id }.watch().await?;
    let erased = Erased::read(&visit.device).await?;
    let watch = watch.filter(|it| visit.sees_everybody() && !it.is_for_the_erased(&erased)).ok_or_else(refusal)?;
    Ok((watch.name.clone(), traits(watch.ages(), &watch.sex)))
}

pub async fn page(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Markup> {
    let (name, traits) = sought(&visit, &id).await?;
    let has_report = id.parse::<EntryId>().is_ok();
    let body = html! {
        div.heading {
            h1 { (say!("slip.title")) }
            button.primary type="button" data-print { (icon("print")) (say!("list.print")) }
        }
        article.card.slip {
            dl.facts {
                dt { (say!("slip.sought")) } dd { strong { bdi { (name) } } br; (traits) }
                dt { (say!("slip.desk")) } dd { (visit.whereabouts()) }
                dt { (say!("slip.date")) } dd { bdi dir="ltr" { (local(visit.device.now()).strftime("%F %R")) } }
                @if has_report { dt { (say!("slip.reference")) } dd { bdi dir="ltr" { (id) } } }
            }
            p { (say!("slip.keep")) }
            p { (say!("slip.takes_time")) }
            p { @if has_report { (say!("slip.moving")) } @else { (say!("slip.only_here")) } }
        }
    };
    Ok(visit.show(Page::new("waiting", say!("slip.title"), body)).await)
}
