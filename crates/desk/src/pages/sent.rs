//! The writes lately made at this desk, and how safe each is.

use axum::Extension;
use floodline_api::Stage;
use maud::{Markup, html};

use super::frame::Page;
use super::icons::icon;
use super::parts::{caution, ticks};
use crate::address::address;
use crate::people::Graph;
use crate::privacy::cautions;
use crate::problem::Outcome;
use crate::visit::Visitor;
use crate::words::since;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let now = visit.device.now();
    let mut writes = Vec::new();
    for sent in visit.recent_writes().await? {
        writes.push((visit.device.stage(sent.update).await.ok(), sent));
    }
    let entries = writes.iter().map(|(_, sent)| sent.entry.clone()).collect();
    // This page matters most on a device that is cut off or catching up, which may be unable to read any record.
    let cautions = cautions(&visit.device, &mut Graph::new(now), entries).await.ok();
    let body = html! {
        h1 { (say!("sent.title")) }
        div.columns {
            div #writes data-live {
                @if cautions.is_none() { p.notice.warning { (icon("warning")) (say!("sent.marks_unknown")) } }
                @if writes.is_empty() { p.empty { (say!("sent.none")) } } @else {
                    ul.card.pairs.writes { @for (stage, sent) in &writes { li {
                        div {
                            a href=(address(&sent.entry)) { (sent.what) }
                            " " (caution(cautions.as_ref().and_then(|cautions| cautions.get(&sent.entry))))
                            small { bdi { (sent.by) } " · " (since(sent.at, now)) }
                        }
                        @if let Some(stage) = stage { (ticks(*stage)) }
                    } } }
                }
            }
            aside {
                h2 { (say!("sent.key")) }
                dl.key {
                    dt { (ticks(Stage::Saved)) } dd { (say!("sent.saved_means")) }
                    dt { (ticks(Stage::Custodied)) } dd { (say!("sent.custodied_means")) }
                    dt { (ticks(Stage::Lasting)) } dd { (say!("sent.lasting_means")) }
                }
            }
        }
    };
    Ok(visit.show(Page::new("sent", say!("sent.title"), body).live()).await)
}
