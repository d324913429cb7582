//! The page on which an administrator pairs staff's own browsers, and signs them out.

use axum::response::Redirect;
use axum::{Extension, Form};
use maud::{Markup, html};

use super::form::{self, Typed};
use super::qr;
use super::staff::{check_own_password, own_password, tab};
use crate::address::Path;
use crate::browsers::{self, CODE_LASTS, listener};
use crate::host::addresses_of;
use crate::problem::{Outcome, Problem};
use crate::staff;
use crate::visit::{Visit, Visitor};
use crate::words::{duration, since};

const ADDRESS: &str = "/staff/browsers";

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let (paired, signed_in) = (browsers::all(&visit.device).await?, staff::at_browsers(&visit.device).await?);
    let body = html! {
        p.lead { (say!("browsers.lead")) }
        div.columns.even {
            section #pairing .card.sheet data-live { h2 { (say!("browsers.pair")) } (pairing(&visit)) }
            section #paired .card.sheet data-live {
                h2 { (say!("browsers.paired")) }
                @if paired.is_empty() { p { (say!("browsers.none")) } }
                ul.pairs.events { @for (id, browser) in &paired { li {
                    @let (by, user) = (&browser.paired, signed_in.get(id));
                    div {
                        strong { bdi { (user.cloned().unwrap_or_else(|| say!("browsers.nobody"))) } } " " (browser.kind) br;
                        small { (say!("browsers.paired_by", name = by.name, when = since(by.at, visit.device.now()))) " · " bdi dir="ltr" { (by.address) } }
                    }
                    (form::action(&format!("{ADDRESS}/{id}/sign-out"), html! {
                        button data-confirm=(say!("browsers.sign_out_sure", name = user.unwrap_or(&by.name))) { (say!("browsers.sign_out")) }
                    }))
                } } }
            }
        }
    };
    Ok(visit.show(tab(&visit, "browsers", body).live()).await)
}

/// The code is only ever on the laptop's own screen, so whoever is paired has stood at the desk.
fn pairing(visit: &Visit) -> Markup {
    html! {
        @match visit.desk.pairing_code.current().zip(visit.desk.listener.get()) {
            _ if !visit.is_local => p { (say!("browsers.at_the_laptop")) },
            Some((code, listener)) => {
                @let addresses = if listener.address.ip().is_loopback() { Ok(vec![listener.address]) } else { addresses_of(listener.address) };
                (qr::at_one_of(visit, addresses, "https", &format!("/pair?code={code}")).unwrap_or_else(|why_not| why_not))
                ol { li { (say!("browsers.step_scan")) } li { (say!("browsers.step_warning")) } li { (say!("browsers.step_sign_in")) } }
                p.aside { (say!("browsers.fingerprint")) }
                p { code #fingerprint dir="ltr" { (listener.fingerprint) } }
                (form::action("/staff/browsers/end", html! { div.actions { button { (say!("browsers.end")) } } }))
            },
            None => (form::action(ADDRESS, html! {
                p { (say!("browsers.code_lasts", duration = duration(CODE_LASTS.as_secs()))) }
                (own_password(visit))
                button.primary { (say!("browsers.begin")) }
            })),
        }
    }
}

pub async fn begin_pairing(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    if !visit.is_local {
        return Err(Problem::invalid(say!("browsers.at_the_laptop")));
    }
    check_own_password(&visit, &typed).await?;
    listener::open(&visit.desk).await?;
    visit.desk.pairing_code.begin();
    Ok(Redirect::to(ADDRESS))
}

pub async fn end_pairing(Extension(visit): Visitor) -> Redirect {
    visit.desk.pairing_code.end();
    Redirect::to(ADDRESS)
}

/// It asks for no password, since it is for a phone that has just been lost, and shuts nobody out of the laptop.
pub async fn sign_out(Extension(visit): Visitor, Path(id): Path<String>) -> Outcome<Redirect> {
    // The phone may have the code in its history.
    visit.desk.pairing_code.end();
    browsers::unpair(&visit.device, id, visit.actor()).await?;
    Ok(Redirect::to(ADDRESS))
}
