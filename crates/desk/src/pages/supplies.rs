//! What each shelter has, and receiving it and handing it out.

use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use floodline_api::{Edit, ITEM, Kind, Place, RecordId, RecordView, SortKey, Window};
use floodline_names::fold;
use maud::{Markup, html};

use super::form::{self, CAMP, Input, PLACE, Shape, Typed, hidden};
use super::frame::Page;
use super::list::{self, List};
use super::question::Question;
use super::{parts, resent};
use crate::address::{Path, address, escaped};
use crate::exchange::Twins;
use crate::fields::{accounts, field, is_disputed, setting};
use crate::problem::{Outcome, Problem};
use crate::screened::Screened;
use crate::stock::{QUANTITY, RECOUNT, amount_note, in_stock, item_key, may_count_an_amount_twice, total_key};
use crate::targets::Target;
use crate::visit::{Visit, Visitor};
use crate::words::ago;

pub const MOST: u32 = 100_000_000;
const AMOUNT: Input = Input::new("amount", Shape::Number(MOST)).required();
const INPUTS: &[Input] = &[
    PLACE.labelled("shelter").required(),
    CAMP,
    Input::new(ITEM, Shape::Line).required(),
    Input::new(QUANTITY, Shape::Number(MOST)).required(),
    Input::new("unit", Shape::Code),
];
const ROWS: usize = 150;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let query = visit.query();
    let list = List::read(&visit.device, Kind::Supply, list::window(&visit), ROWS).await?;
    let (mut gate, mut rows) = (visit.gate().await?, Vec::new());
    for (key, supply) in &list.rows {
        rows.extend(gate.pass(supply.clone()).await?.map(|supply| (key, supply)));
    }
    let body = html! {
        div.heading { h1 { (say!("section.supplies")) } a.button href="#new" { (say!("supplies.new")) } }
        (list::filter(&query, say!("supplies.filter")))
        (list.head(&query))
        div #stock data-live-list {
            @for stock in rows.chunk_by(|a, b| Place::of(&a.1).key() == Place::of(&b.1).key()) { (table(&list, stock, &query, visit.may_open("/supplies/{supply}/edit"))) }
            (list.foot(&visit, rows.is_empty()))
        }
        (new_supply(&visit.with_camp(Typed::default()).await))
    };
    Ok(visit.show(Page::new("supplies", say!("section.supplies"), body).live()).await)
}

/// One place's rows. It says so if the place has more stock than these.
fn table(list: &List, stock: &[(&SortKey, Screened<RecordView>)], query: &Typed, may_correct: bool) -> Markup {
    let (key, place) = (stock[0].0, Place::of(&stock[0].1));
    let has_earlier = list.previous.as_ref().is_some_and(|last| last.shares_a_place_with(key));
    let has_later = list.next.as_ref().is_some_and(|(_, next)| next.shares_a_place_with(key));
    let is_filtered = !fold(query.get("q")).split_whitespace().all(|word| fold(&place.to_string()).contains(word));
    // Desks that are apart cannot ask before they add a second count.
    let item_of = |supply: &RecordView| total_key(&field(supply, ITEM));
    let items = Vec::from_iter(stock.iter().map(|(_, supply)| item_of(supply)).filter(|item| !item.is_empty()));
    let is_repeated = |supply: &RecordView| {
        let item = item_of(supply);
        items.iter().filter(|other| **other == item).count() > 1
    };
    html! {
        table.card.supplies {
            caption {
                h2 { @if place.is_empty() { (say!("person.place_unknown")) } @else { (parts::place(&place)) } }
                @if has_earlier { p.aside { (say!("supplies.has_earlier")) } }
                @if has_later { p.aside { (say!("supplies.has_later")) } }
                @if is_filtered { p.aside { (say!("supplies.filtered")) } }
            }
            thead { tr {
                th { (say!("field.item")) } th.end { (say!("field.quantity")) } th { (say!("list.updated")) } td.screen-only {}
            } }
            tbody { @for (_, supply) in stock { (row(supply, query, is_repeated(supply), may_correct)) } }
        }
    }
}

/// Every count, with its unit.
pub fn stock_text(supply: &RecordView) -> String {
    [QUANTITY, "unit"].map(|field| parts::either(accounts(supply, field))).join(" ").trim().into()
}

fn row(supply: &Screened<RecordView>, query: &Typed, is_repeated: bool, may_correct: bool) -> Markup {
    let item = parts::either(accounts(supply, ITEM));
    let item = if item.is_empty() { say!("record.on_its_way") } else { item };
    let places = Place::all(supply);
    html! {
        tr {
            // Only the cells are kept up to date, so that an amount which is being typed stays.
            th scope="row" id={ "item-" (supply.id) } data-live {
                a href=(address(&supply.id.into())) { bdi { (item) } }
                @if supply.fields.keys().any(|field| field != RECOUNT && is_disputed(supply, field)) { " " (parts::disputed()) }
                @if may_count_an_amount_twice(supply) { " " small.overdrawn { (say!("supplies.late_amount")) } }
                @if is_repeated { " " small { (say!("supplies.listed_twice")) } }
                @if places.len() > 1 { " " small { (parts::places(&places)) } }
            }
            td.end.quantity id={ "count-" (supply.id) } data-live {
                span.overdrawn[in_stock(supply).is_some_and(|count| count < 0)] {
                    strong { (parts::either(accounts(supply, QUANTITY))) } " " bdi { (parts::either(accounts(supply, "unit"))) }
                }
            }
            td.when id={ "when-" (supply.id) } data-live {
                (ago(supply.age.seconds))
                @if may_correct { span.screen-only { " · " a href={ "/supplies/" (supply.id) "/edit" } { (say!("supplies.correct")) } } }
            }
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

/// The page that lists a place's stock.
pub fn address_of(place: &Place) -> String {
    format!("/supplies?q={}", escaped(&format!("{} {}", place.name, place.camp)))
}

/// Asks before a place is given a second count of one item, since neither count would then be its stock.
async fn second_count(visit: &Visit, typed: &Typed, place: &Place) -> Outcome<Option<Question>> {
    let (device, item) = (&visit.device, item_key(typed.get(ITEM)));
    let window = Window::new(&format!("{place} {item}"), device.camp());
    let mut question = None;
    for (_, supply) in List::read(device, Kind::Supply, window, ROWS).await?.rows {
        let is_there = Place::all(&supply).iter().any(|its| fold(&its.to_string()) == fold(&place.to_string()));
        if !is_there || accounts(&supply, ITEM).iter().all(|its| item_key(its) != item) {
            continue;
        }
        if device.has_written(supply.id, typed.key()).await {
            return Ok(None);
        }
        let Some(supply) = visit.gate().await?.pass(supply).await? else { continue };
        question = Some(Question {
            text: say!("supplies.second", place = place, item = field(&supply, ITEM), stock = stock_text(&supply)),
            answers: vec![("yes", say!("supplies.add_anyway"))],
            back: address_of(place),
        });
    }
    Ok(question)
}

pub async fn create(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Response {
    let create = async {
        let (fields, place) = (typed.fields(INPUTS)?, typed.place(visit.device.camp()));
        if let Some(response) = resent::correct(&visit, "supplies", &typed, &fields).await? {
            return Ok(response);
        }
        // A device that cannot list its stock can still save a new item.
        if typed.answer().is_empty()
            && let Ok(Some(question)) = second_count(&visit, &typed, &place).await
        {
            return Ok(visit.ask("supplies", question, &typed).await);
        }
        let written = visit.device.create(Kind::Supply, None, fields.clone(), typed.key()).await?;
        resent::note(&visit, &typed, &fields, &written).await;
        let what = say!("sent.received", amount = typed.get(QUANTITY), item = typed.get(ITEM));
        Ok(visit.wrote(&written, written.record.into(), what, &address_of(&place)).await.into_response())
    };
    visit.or_again(create.await, Page::new("supplies", say!("supplies.new"), new_supply(&typed))).await
}

/// A correction to nothing goes the way of the button that was pressed.
fn described(change: i64, item: &str, way: &str) -> String {
    match change {
        ..=0 if change < 0 || way == "out" => say!("sent.handed_out", amount = -change, item = item),
        _ => say!("sent.received", amount = change, item = item),
    }
}

/// An amount, not a new total, so that what others hand out meanwhile still counts.
pub async fn count(Extension(visit): Visitor, Path(id): Path<RecordId>, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (device, item) = (&visit.device, typed.get(ITEM));
    let amount = AMOUNT.read(typed.get("amount"))?.and_then(|amount| amount.as_i64()).unwrap_or_default();
    let next = format!("/supplies?q={}&after={}", escaped(typed.get("q")), escaped(typed.get("after")));
    let change = if typed.get("way") == "out" { -amount } else { amount };
    let (mut added, mut key) = (change, typed.key());
    if let Some(earlier) = resent::earlier(&visit, &typed).await.filter(|it| it.form.record == id) {
        let saved = earlier.saved.parse().unwrap_or_default();
        if earlier.is_repeated_by(&typed) {
            return Ok(Redirect::to(&next).into_response());
        } else if typed.answer().is_empty() {
            let question =
                resent::question(say!("supplies.resent", what = described(saved, item, typed.get("way"))), next);
            return Ok(visit.ask("supplies", question, &typed).await);
        }
        added -= if typed.answer() == resent::CORRECTION { saved } else { 0 };
        key = resent::key_after(&earlier.form, &typed);
    } else if amount == 0 {
        return Err(Problem::invalid(say!("supplies.no_amount")));
    }
    if change < 0
        && typed.answer().is_empty()
        && let Ok(Some(supply)) = Twins::read(device, id).await
        && supply.kind == Some(Kind::Supply)
        && in_stock(&supply).is_some_and(|count| count < amount)
        && let Some(supply) = visit.gate().await?.pass(supply).await?
        && !device.has_written(id, typed.key()).await
    {
        let text = say!("supplies.overdraws", amount = amount, item = item, stock = stock_text(&supply));
        let question = Question { text, answers: vec![("yes", say!("supplies.hand_out_anyway"))], back: next };
        return Ok(visit.ask("supplies", question, &typed).await);
    }
    // A device that cannot read the supply can still log an amount.
    let (note, seen) =
        device.read(id).await.ok().flatten().map_or((serde_json::json!([]), Vec::new()), |it| amount_note(&it));
    let edit = Edit { add: [(QUANTITY.into(), added)].into(), ..setting(RECOUNT, note) };
    let written = match device.edit(Target::supply(id), edit, seen, key.clone()).await {
        // The form was saved before, with another note.
        Err(_) if device.has_written(id, key).await => return Ok(Redirect::to(&next).into_response()),
        written => written?,
    };
    resent::note_saved(&visit, &typed, change.to_string(), &written).await;
    Ok(visit.wrote(&written, id.into(), described(change, item, typed.get("way")), &next).await.into_response())
}
