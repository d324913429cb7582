//! The overview for staff: the camps and the vehicles, the totals, and the ferry planner.

mod alarms;
mod chart;
mod map;
mod plan;
mod table;
mod totals;
mod traffic;

use axum::http::header;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Extension, Form, Router};
use floodline_api::{Coordinates, Locate, Overview};
use floodline_fleet::Role;
use maud::{Markup, html};

use super::form::{self, Typed};
use super::frame::Page;
use crate::address::Path;
use crate::problem::{Outcome, Problem};
use crate::visit::{Visit, Visitor};

pub fn routes() -> Router {
    Router::new()
        .route("/overview", get(page))
        .route("/overview/position", post(locate))
        .route("/overview/totals", get(totals::page))
        .route("/overview/plan", get(plan::page))
        .route("/overview/plan/{token}/{file}", get(plan::export))
        .route("/overview/{file}", get(export))
}

fn is_shelter(visit: &Visit) -> bool {
    visit.desk.handle.claims().role == Role::Shelter
}

/// Counting every record, and planning, take more memory and battery than other devices can spare.
fn require_shelter(visit: &Visit) -> Outcome<()> {
    if is_shelter(visit) { Ok(()) } else { Err(Problem::invalid(say!("overview.only_at_a_shelter"))) }
}

/// A page of the overview, under the links to the others.
fn framed(visit: &Visit, body: Markup) -> Page {
    let tabs = [
        ("/overview", say!("overview.tab_map")),
        ("/overview/totals", say!("overview.tab_totals")),
        ("/overview/plan", say!("overview.tab_plan")),
    ];
    let body = html! {
        div.heading {
            h1 { (say!("section.overview")) }
            @if is_shelter(visit) {
                div.tabs { @for (path, title) in tabs {
                    a.button href=(path) aria-current=[(visit.uri.path() == path).then_some("page")] { (title) }
                } }
            }
        }
        (body)
    };
    Page::new("overview", say!("section.overview"), body)
}

async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let overview = visit.device.overview().await?;
    let unplaced = overview.places().filter(|camp| map::drawn_at(camp).is_none()).count();
    let body = html! {
        @if !is_shelter(&visit) { p.notice { (say!("overview.only_at_a_shelter")) } }
        (alarms::notices(&overview))
        @if !overview.unprotected.is_empty() && !visit.is_demonstration() {
            details.notice.warning {
                summary { (say!("protection.others", n = overview.unprotected.len())) }
                p { @for (at, name) in overview.unprotected.iter().enumerate() { @if at > 0 { ", " } bdi { (name) } } }
            }
        }
        @if unplaced > 0 { p.notice.warning { (say!("overview.unplaced", n = unplaced)) } }
        @for (camp, at) in overview.camps.iter().filter_map(|camp| Some((&camp.name, camp.unconfirmed_position?))) {
            div.notice.warning.partial {
                span { (say!("overview.unconfirmed", camp = camp, position = format!("{:.4}, {:.4}", at.latitude, at.longitude))) }
                @if may_locate(&visit) {
                    (form::action("/overview/position", html! {
                        (form::hidden("camp", camp))
                        (form::hidden("latitude", &at.latitude.to_string()))
                        (form::hidden("longitude", &at.longitude.to_string()))
                        button { (say!("overview.confirm_position")) }
                    }))
                }
            }
        }
        (map::of_traffic(&overview))
        @for table in traffic::tables(&overview) { (table.show()) }
        @if may_locate(&visit) { (position_form(&overview)) }
    };
    Ok(visit.show(framed(&visit, body)).await)
}

fn may_locate(visit: &Visit) -> bool {
    is_shelter(visit) && floodline_node::permission_for("POST", "/overview/position").is_some_and(|it| visit.may(it))
}

fn position_form(overview: &Overview) -> Markup {
    let mut camps = Vec::from_iter(overview.places());
    camps.sort_by_key(|camp| camp.position.is_some());
    html! {
        section.card.sheet {
            h2 { (say!("overview.locate")) }
            (form::action("/overview/position", html! {
                p { (say!("overview.locate_hint")) }
                div.fields.figures-form {
                    label.field {
                        span.label { (say!("overview.camp")) }
                        select name="camp" { @for camp in camps { option value=(camp.name) { (camp.name) } } }
                    }
                    label.field { span.label { (say!("overview.latitude")) } input name="latitude" required dir="ltr"; }
                    label.field { span.label { (say!("overview.longitude")) } input name="longitude" required dir="ltr"; }
                }
                button.primary { (say!("form.save")) }
            }))
        }
    }
}

async fn locate(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let [latitude, longitude] = ["latitude", "longitude"].map(|name| typed.get(name).parse().unwrap_or(f64::NAN));
    let position = Coordinates { latitude, longitude };
    if !position.is_valid() {
        return Err(Problem::invalid(say!("overview.bad_position")));
    }
    visit.device.locate(Locate { camp: typed.get("camp").into(), position }).await?;
    Ok(Redirect::to("/overview"))
}

async fn export(Extension(visit): Visitor, Path(file): Path<String>) -> Outcome<Response> {
    let overview = visit.device.overview().await?;
    let tables = match &*file {
        totals::PEOPLE_FILE | totals::STOCK_FILE => totals::tables(&visit, &overview).await?,
        _ => traffic::tables(&overview),
    };
    let table = tables.iter().find(|table| table.file == file).ok_or_else(Problem::no_such_page)?;
    Ok(csv_download(table.file, &table.csv()))
}

/// The byte order mark makes a spreadsheet read the file as UTF-8.
fn csv_download(file: &'static str, text: &str) -> Response {
    download(file, "text/csv; charset=utf-8", format!("\u{feff}{text}"))
}

fn download(file: &'static str, kind: &str, text: String) -> Response {
    let disposition = format!("attachment; filename=\"{file}\"");
    ([(header::CONTENT_TYPE, kind), (header::CONTENT_DISPOSITION, &disposition)], text).into_response()
}
