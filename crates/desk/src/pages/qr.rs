//! QR codes, and the addresses at which the camp's phones can open this desk.

use std::fmt::Write;
use std::net::SocketAddr;

use maud::{Markup, html};
use qrcode::{Color, QrCode};

use super::icons::icon;
use crate::address::escaped;
use crate::visit::Visit;

/// The blank border that the standard asks for, in modules.
const QUIET_ZONE: usize = 4;

pub fn code(link: &str) -> Markup {
    let code = QrCode::new(link).expect("a link is far shorter than a QR code's limit");
    let (width, mut path) = (code.width(), String::new());
    for (at, _) in code.to_colors().iter().enumerate().filter(|(_, colour)| **colour == Color::Dark) {
        let _ = write!(path, "M{} {}h1v1h-1z", at % width + QUIET_ZONE, at / width + QUIET_ZONE);
    }
    let side = width + 2 * QUIET_ZONE;
    html! {
        svg.qr viewBox={ "0 0 " (side) " " (side) } role="img" aria-label=(link) shape-rendering="crispEdges" {
            rect width=(side) height=(side) fill="#fff" {}
            path d=(path) fill="#000" {}
        }
    }
}

/// The code and the address of one of this desk's public pages, or else why no phone could open it.
/// On a device with several networks, staff choose the one that the phones are on.
pub fn of_page(visit: &Visit, path: &str) -> Result<Markup, Markup> {
    at_one_of(visit, visit.desk.host.public_addresses(), "http", path)
}

/// The same for a page that is served at these addresses.
pub fn at_one_of(
    visit: &Visit,
    addresses: Result<Vec<SocketAddr>, String>,
    scheme: &str,
    path: &str,
) -> Result<Markup, Markup> {
    let addresses = addresses.map_err(|advice| html! { p.notice.warning { (icon("warning")) span { (advice) } } })?;
    let asked = visit.query().get("at").parse().ok();
    let chosen = asked.filter(|asked| addresses.contains(asked)).unwrap_or(addresses[0]);
    let link = format!("{scheme}://{chosen}{path}");
    Ok(html! {
        @if addresses.len() > 1 {
            div.screen-only {
                p.aside { (say!("poster.which_network")) }
                div.tabs { @for address in &addresses {
                    a.button href={ (visit.uri.path()) "?at=" (escaped(&address.to_string())) }
                        aria-current=[(*address == chosen).then_some("true")] { (address.ip()) }
                } }
            }
        }
        (code(&link))
        p.qr-text { bdi { (link) } }
    })
}
