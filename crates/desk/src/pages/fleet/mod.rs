//! The pages on which a shelter's staff look after devices: listing, inviting and ruling on them, and using drives.

mod devices;
mod drive;
mod invite;

use axum::Router;
use axum::routing::{get, post};
use maud::{Markup, html};

use super::frame::Page;
use crate::visit::Visit;
use crate::words::term;

/// Each tab's address, and its wording under `fleet_tab`.
const TABS: [(&str, &str); 3] = [(devices::ADDRESS, "devices"), (invite::ADDRESS, "invite"), (drive::ADDRESS, "drive")];

pub fn routes() -> Router {
    Router::new()
        .route(devices::ADDRESS, get(devices::list))
        .route("/devices/{number}", get(devices::one).post(devices::rule))
        .route(invite::ADDRESS, get(invite::page).post(invite::create))
        .route("/invite/end", post(invite::end))
        .route(drive::ADDRESS, get(drive::page).post(drive::start))
}

fn tab(visit: &Visit, name: &str, body: Markup) -> Page {
    let body = html! {
        div.heading {
            h1 { (term("fleet_tab", name)) }
            div.tabs { @for (address, name) in TABS {
                a.button href=(address) aria-current=[(address == visit.uri.path()).then_some("page")] { (term("fleet_tab", name)) }
            } }
        }
        (body)
    };
    Page::new("devices", term("fleet_tab", name), body)
}
