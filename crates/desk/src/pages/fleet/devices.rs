//! The devices that a shelter knows of, and declaring one lost or revoking it.

use std::time::Duration;

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::{DeviceId, Request};
use floodline_fleet::Role;
use floodline_node::{DeviceFilter, KnownDevice};
use maud::{Markup, html};

use super::tab;
use crate::address::Path;
use crate::pages::form::{self, Input, Shape, Typed};
use crate::pages::icons::icon;
use crate::pages::staff::{check_own_password, own_password};
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::{ago, term};

pub const ADDRESS: &str = "/devices";
/// A large camp's devices fit on one page. A province's are found by filtering.
const SHOWN: usize = 300;

const NAME: Input = Input::new("name", Shape::Line).labelled("name_or_number");
const CAMP: Input = Input::new("in", Shape::Line).labelled("enrolled_in");
const VERSION: Input = Input::new("version", Shape::Code);
const SILENT: Input = Input::new("silent_hours", Shape::Number(100_000));
const STATE: Input = Input::new("device_state", Shape::Choice(&["any", "active", "lost", "revoked"]));
const RULING: Input = Input::new("ruling", Shape::Choice(&["lost", "revoke"])).required();

fn filter(query: &Typed) -> Outcome<DeviceFilter> {
    let text = |input: Input| Some(query.get(input.field).to_owned()).filter(|text| !text.is_empty());
    let hours = SILENT.read(query.get(SILENT.field))?.and_then(|hours| hours.as_u64());
    Ok(DeviceFilter {
        name: text(NAME),
        camp: text(CAMP),
        role: None,
        version: text(VERSION),
        silent_for: hours.map(|hours| Duration::from_secs(hours * 3600)),
        state: text(STATE).filter(|state| state != "any"),
    })
}

pub async fn list(Extension(visit): Visitor) -> Outcome<Markup> {
    let (query, mut devices) = (visit.query(), visit.desk.handle.devices().await?);
    let filter = filter(&query)?;
    devices.retain(|known| filter.admits(known));
    devices.sort_by_cached_key(|KnownDevice { enrolled, .. }| {
        (enrolled.camp.as_deref() != Some(visit.device.camp()), enrolled.camp.clone(), enrolled.name.to_lowercase())
    });
    let body = html! {
        details.narrow open[!query.0.is_empty()] {
            summary { (say!("devices.narrow")) }
            form action=(ADDRESS) {
                (form::inputs(&[NAME, CAMP, VERSION, SILENT], &query))
                (form::inputs(&[STATE], &query))
                button { (icon("find")) (say!("find.search")) }
            }
        }
        h2 { (say!("devices.count", n = devices.len())) }
        @if !devices.is_empty() {
            table.card {
                thead { tr {
                    th { (say!("field.name")) }
                    th { (say!("field.version")) }
                    th { (say!("devices.last_heard")) }
                } }
                tbody { @for known in devices.iter().take(SHOWN) { tr {
                    th scope="row" {
                        a href={ (ADDRESS) "/" (known.enrolled.device) } { bdi { (known.enrolled.name) } } " " (state(known))
                        div { small { (identity(known)) } }
                    }
                    td { (version(known)) }
                    td { (last_heard(known)) }
                } } }
            }
        }
        @if devices.len() > SHOWN { p.notice { (say!("devices.more", count = devices.len() - SHOWN)) } }
        p.aside { (say!("devices.first_hand")) }
    };
    Ok(visit.show(tab(&visit, "devices", body)).await)
}

fn identity(KnownDevice { enrolled, .. }: &KnownDevice) -> Markup {
    html! {
        (term("role", enrolled.role.name()))
        @if let Some(camp) = &enrolled.camp { " · " bdi { (camp) } }
        " · " (say!("devices.number", number = enrolled.device))
    }
}

fn state(known: &KnownDevice) -> Markup {
    html! { @if known.state() != "active" { span.pill data-status="disputed" { (term("device_state", known.state())) } } }
}

fn version(known: &KnownDevice) -> String {
    known.version.clone().unwrap_or_else(|| say!("form.not_known"))
}

fn last_heard(known: &KnownDevice) -> String {
    if known.in_range && known.enrolled.lost && !known.enrolled.revoked {
        say!("devices.turned_up")
    } else if known.in_range {
        say!("device.in_range")
    } else {
        known.last_heard_s.map_or_else(|| say!("form.not_known"), ago)
    }
}

pub async fn one(Extension(visit): Visitor, Path(device): Path<DeviceId>) -> Outcome<Markup> {
    let all = visit.desk.handle.devices().await?;
    // An old copy of the fleet's key can give one number to two devices, and a ruling then applies to both.
    let numbered: Vec<_> = all.iter().filter(|known| known.enrolled.device == device).collect();
    let first = numbered.first().ok_or_else(Problem::no_such_page)?;
    let dependants: Vec<_> =
        all.iter().filter(|it| it.enrolled.depends_on(device)).map(|it| &*it.enrolled.name).collect();
    let typed = &Typed::default();
    let body = html! {
        @for known in &numbered {
            section.card.sheet {
                div.who { h2 { bdi { (known.enrolled.name) } } (state(known)) p { (identity(known)) } }
                dl.facts {
                    dt { (say!("field.version")) } dd { (version(known)) }
                    dt { (say!("devices.last_heard")) } dd { (last_heard(known)) }
                    @if let Some(sponsor) = all.iter().find(|it| Some(it.enrolled.device) == known.enrolled.sponsor) {
                        dt { (say!("devices.sponsor")) } dd { bdi { (sponsor.enrolled.name) } }
                    }
                }
            }
        }
        @if first.enrolled.revoked { p.notice.sheet { (say!("devices.is_revoked", number = device)) } }
        @else if device == visit.desk.handle.claims().device { p.notice.sheet { (say!("devices.is_this_one")) } }
        @else {
            @if first.enrolled.lost { p.notice.sheet { (say!("devices.is_lost")) } }
            section.card.sheet.ruling {
                (form::post(visit.uri.path(), typed, html! {
                    (form::inputs(&[RULING], typed))
                    @if numbered.iter().any(|known| known.enrolled.role == Role::Shelter) {
                        p.notice.warning { (icon("warning")) span {
                            (say!("devices.cuts_off"))
                            @if !dependants.is_empty() { " " (say!("devices.dependants", names = dependants.join(", "))) }
                        } }
                    }
                    (own_password(&visit))
                    p { (say!("devices.final")) }
                    button.primary data-confirm=(say!("devices.sure", name = first.enrolled.name)) { (say!("devices.rule")) }
                }))
            }
        }
    };
    Ok(visit.show(tab(&visit, "devices", body)).await)
}

pub async fn rule(
    Extension(visit): Visitor,
    Path(device): Path<DeviceId>,
    Form(typed): Form<Typed>,
) -> Outcome<Redirect> {
    typed.fields(&[RULING])?;
    if device == visit.desk.handle.claims().device {
        return Err(Problem::invalid(say!("devices.is_this_one")));
    }
    check_own_password(&visit, &typed).await?;
    let ruling =
        if typed.get(RULING.field) == "revoke" { Request::Revoke(device) } else { Request::DeclareLost(device) };
    visit.desk.handle.request(ruling, None).await?.result?;
    Ok(Redirect::to(&format!("{ADDRESS}/{device}")))
}
