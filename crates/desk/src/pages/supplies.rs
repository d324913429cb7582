//! What each shelter has, and receiving it and handing it out.

use axum::response::{Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, Kind, Place, RecordId, RecordView};
use maud::{Markup, html};

use super::form::{self, Input, PLACE, Shape, Typed, hidden};
use super::frame::Page;
use super::list::{self, List};
use super::parts;
use super::{Path, address, escaped};
use crate::fields::{field, is_disputed};
use crate::guard::Visitor;
use crate::problem::Outcome;
use crate::words::ago;

const MOST: u32 = 100_000_000;
const AMOUNT: Input = Input::new("amount", Shape::Number(MOST)).required();
const INPUTS: &[Input] = &[
    PLACE.labelled("shelter").required(),
    Input::new("item", Shape::Line).required(),
    Input::new("quantity", Shape::Number(MOST)).required(),
    Input::new("unit", Shape::Code),
];
const ROWS: usize = 150;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let query = visit.query();
    let mut list = List::read(&visit.device, Kind::Supply, &query, ROWS, |_| true).await?;
    let place = |supply: &RecordView| Place::of(supply).key();
    list.records.sort_by_cached_key(|supply| (place(supply), field(supply, "item").to_lowercase()));
    let body = html! {
        div.heading { h1 { (say!("section.supplies")) } a.button href="#new" { (say!("supplies.new")) } }
        (list::filter(&query, say!("supplies.filter")))
        @for shelter in list.records.chunk_by(|a, b| place(a) == place(b)) {
            table.card.supplies {
                caption { h2 { (parts::place(&Place::of(&shelter[0]))) } }
                thead { tr {
                    th { (say!("field.item")) } th.end { (say!("field.quantity")) } th { (say!("list.updated")) } td.screen-only {}
                } }
                tbody { @for supply in shelter { (row(supply, &query)) } }
            }
        }
        (list.foot(&query, list.records.is_empty()))
        (new_supply(&Typed::default()))
    };
    Ok(visit.show(Page::new("supplies", say!("section.supplies"), body)).await)
}

fn row(supply: &RecordView, query: &Typed) -> Markup {
    let item = Some(field(supply, "item")).filter(|item| !item.is_empty()).unwrap_or_else(|| say!("record.on_its_way"));
    let is_overdrawn =
        supply.value("quantity").and_then(|quantity| quantity.as_i64()).is_some_and(|quantity| quantity < 0);
    html! {
        tr {
            th scope="row" {
                a href=(address(&supply.id.into())) { bdi { (item) } }
                @if supply.fields.keys().any(|field| is_disputed(supply, field)) { " " (parts::disputed()) }
            }
            td.end.quantity.overdrawn[is_overdrawn] { strong { (field(supply, "quantity")) } " " bdi { (field(supply, "unit")) } }
            td.when { (ago(supply.age.seconds)) }
            td.screen-only.count { (form::action(&format!("/supplies/{}", supply.id), html! {
                @for name in ["q", "after"] { (hidden(name, query.get(name))) }
                (hidden("item", &item))
                // The first button is the one that Enter presses, and neither way may be taken by accident.
                button hidden disabled {}
                input name="amount" inputmode="numeric" required placeholder=(say!("field.amount"))
                    aria-label=(say!("supplies.amount_of", item = item));
                button name="way" value="in" { (say!("supplies.receive")) }
                button name="way" value="out" { (say!("supplies.hand_out")) }
            })) }
        }
    }
}

fn new_supply(typed: &Typed) -> Markup {
    html! {
        section #new .card.sheet {
            h2 { (say!("supplies.new")) }
            (form::post("/supplies", typed, html! { (form::inputs(INPUTS, typed)) button.primary { (say!("supplies.create")) } }))
        }
    }
}

pub async fn create(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let create = async {
        let written = visit.device.create(Kind::Supply, None, typed.fields(INPUTS)?, typed.key()).await?;
        let what = say!("sent.received", amount = typed.get("quantity"), item = typed.get("item"));
        Ok(visit
            .wrote(&written, written.record.into(), what, &format!("/supplies?q={}", escaped(typed.get("place"))))
            .await)
    };
    visit.or_again(create.await, Page::new("supplies", say!("supplies.new"), new_supply(&typed))).await
}

/// An amount, not a new total, so that what others hand out meanwhile still counts.
pub async fn count(Extension(visit): Visitor, Path(id): Path<RecordId>, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let amount = AMOUNT.read(typed.get("amount"))?.and_then(|amount| amount.as_i64()).unwrap_or_default();
    let (change, what) = match typed.get("way") {
        "out" => (-amount, say!("sent.handed_out", amount = amount, item = typed.get("item"))),
        _ => (amount, say!("sent.received", amount = amount, item = typed.get("item"))),
    };
    let edit = Edit { add: [("quantity".into(), change)].into(), ..Edit::default() };
    let written = visit.device.edit(id, edit, Vec::new(), typed.key()).await?;
    let next = format!("/supplies?q={}&after={}", escaped(typed.get("q")), escaped(typed.get("after")));
    Ok(visit.wrote(&written, id.into(), what, &next).await)
}
