//! Reading and clearing the imported text that was not understood. The command line uses the same addresses.

use std::collections::{BTreeMap, BTreeSet};

use axum::response::Redirect;
use axum::{Extension, Form, Json};
use maud::{Markup, html};

use super::form::{self, Typed, hidden};
use super::frame::Page;
use crate::address::{Path, address};
use crate::device::Device;
use crate::exchange::Progress;
use crate::problem::Outcome;
use crate::unread::{self, Cleared, Clearing, Waiting};
use crate::unscreened::EARLIER;
use crate::visit::Visitor;

pub const ADDRESS: &str = "/unread";
/// These begin the names of an import's options.
pub const CLEAR_COLUMN: &str = "clear.column.";
pub const CLEAR_LINE: &str = "clear.line.";
/// How many of an import's rows are shown. Clearing some brings up the next.
const MAX_ROWS_SHOWN: usize = 200;

/// What an import's report says of the people who wait. In a check, its boxes are further controls of the import's form.
pub fn in_report(progress: &Progress, clearing: &Clearing) -> Markup {
    let tick = |name: String, is_ticked: bool, label: String| {
        html! { label.check { input type="checkbox" form="import" name=(name) value="true" checked[is_ticked]; span dir="auto" { (label) } } }
    };
    let has_cleared = clearing.all || !clearing.columns.is_empty() || !clearing.lines.is_empty();
    html! {
        @if progress.waiting > 0 || (progress.dry_run && has_cleared) {
            section.card.sheet #unread {
                h2 { (say!("unread.title")) }
                @if progress.waiting > 0 { p.notice.warning { (say!("unread.waiting", n = progress.waiting)) } }
                @if progress.dry_run {
                    p { (say!("unread.advice")) }
                    (rows(&progress.unread, |it| tick(format!("{CLEAR_LINE}{}", it.unread.line), false, say!("unread.clear_row"))))
                    @for (column, n) in &progress.unread_columns {
                        (tick(format!("{CLEAR_COLUMN}{column}"), false, say!("unread.clear_column", column = column, n = *n)))
                    }
                    @for column in &clearing.columns {
                        (tick(format!("{CLEAR_COLUMN}{column}"), true, say!("unread.cleared_column", column = column)))
                    }
                    @for line in &clearing.lines { (tick(format!("{CLEAR_LINE}{line}"), true, say!("unread.cleared_line", line = line))) }
                    (tick("clear".into(), clearing.all, say!("unread.clear_all")))
                } @else {
                    div.actions { a.button href=(ADDRESS) { (say!("unread.open")) } }
                }
            }
        }
    }
}

fn rows(all: &[Waiting], control: impl Fn(&Waiting) -> Markup) -> Markup {
    html! {
        @if !all.is_empty() {
            table.unread {
                thead { tr { th { (say!("exchange.line")) } th { (say!("unread.text")) } td {} } }
                tbody { @for it in all.iter().take(MAX_ROWS_SHOWN) { tr {
                    th scope="row" { @if it.unread.import != EARLIER { (it.unread.line) } }
                    td {
                        @match &it.entry {
                            Some(entry) => a href=(address(entry)) { bdi { (it.name) } },
                            None => strong { bdi { (it.name) } },
                        }
                        @for (column, text) in &it.unread.texts { div { bdi { (column) } ": " bdi { (text) } } }
                    }
                    td { (control(it)) }
                } } }
            }
        }
        @if all.len() > MAX_ROWS_SHOWN { p.aside { (say!("unread.more", count = MAX_ROWS_SHOWN)) } }
    }
}

async fn waiting(device: &Device) -> Outcome<Vec<Waiting>> {
    let all = unread::list(device).await?;
    all.iter().filter_map(|it| it.entry.as_ref()).for_each(crate::witness::shows);
    Ok(all)
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let all = waiting(&visit.device).await?;
    let body = html! {
        h1 { (say!("unread.title")) }
        p.lead { @if all.is_empty() { (say!("unread.nobody")) } @else { (say!("unread.advice")) } }
        @for waiting in all.chunk_by(|a, b| a.unread.import == b.unread.import) { (import(waiting)) }
    };
    Ok(visit.show(Page::new("exchange", say!("unread.title"), body)).await)
}

fn import(waiting: &[Waiting]) -> Markup {
    let code = &waiting[0].unread.import;
    let people = BTreeSet::from_iter(waiting.iter().map(|it| &it.entry)).len();
    if code.is_empty() {
        return html! { section.card { p { (say!("unread.on_its_way")) } (rows(waiting, |_| html! {})) } };
    }
    let button = |name: &str, value: &str, label: String| {
        form::action(ADDRESS, html! { (hidden("import", code)) button name=(name) value=(value) { (label) } })
    };
    let mut columns = BTreeMap::<_, u64>::new();
    waiting.iter().flat_map(|it| it.unread.texts.keys()).for_each(|column| *columns.entry(column).or_default() += 1);
    html! {
        section.card.sheet {
            h2 { @if code == EARLIER { (say!("unread.earlier")) } @else { (say!("unread.import", code = code)) } }
            p.notice.warning { (say!("unread.waiting", n = people)) }
            (rows(waiting, |it| button("line", &it.unread.line.to_string(), say!("unread.clear_row"))))
            div.actions {
                @for (column, n) in columns { (button("column", column, say!("unread.clear_column", column = column, n = n))) }
                (button("all", "true", say!("unread.clear_all")))
            }
        }
    }
}

pub async fn submit(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let clearing = Clearing {
        all: typed.get("all") == "true",
        columns: Some(typed.get("column")).filter(|it| !it.is_empty()).map(String::from).into_iter().collect(),
        lines: typed.get("line").parse().into_iter().collect(),
    };
    unread::clear(&visit.device, typed.get("import"), &clearing).await?;
    Ok(Redirect::to(ADDRESS))
}

pub async fn list(Extension(visit): Visitor) -> Outcome<Json<Vec<Waiting>>> {
    waiting(&visit.device).await.map(Json)
}

pub async fn clear(
    Extension(visit): Visitor,
    Path(import): Path<String>,
    Json(clearing): Json<Clearing>,
) -> Outcome<Json<Cleared>> {
    unread::clear(&visit.device, &import, &clearing).await.map(Json)
}
