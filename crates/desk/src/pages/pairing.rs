//! The one page that a browser gets by HTTPS until it has been paired.

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use maud::html;

use super::form::{self, Typed, hidden};
use super::frame::Page;
use super::sign_in::{self, credentials, password, try_password};
use crate::browsers::{self, Browser, Channel};
use crate::problem::Problem;
use crate::visit::{PAIRED, Visit, Visitor};

const CODE: &str = "code";

fn has_the_code(visit: &Visit, typed: &Typed) -> bool {
    visit.channel != Channel::Plain && visit.desk.pairing_code.is(typed.get(CODE))
}

fn page(visit: &Visit, typed: &Typed) -> Page {
    let body = html! {
        h1 { (say!("pairing.title")) }
        div.card.sheet {
            @if has_the_code(visit, typed) {
                (form::post("/pair", typed, html! {
                    (hidden(CODE, typed.get(CODE)))
                    p { (say!("pairing.lead")) }
                    (credentials(typed, false))
                    button.primary { (say!("staff.enter")) }
                }))
            } @else if typed.get(CODE).is_empty() {
                p { (say!("pairing.unpaired")) }
            } @else {
                p { (say!("pairing.ended")) }
            }
        }
    };
    Page::new("staff", say!("pairing.title"), body)
}

pub async fn form(Extension(visit): Visitor) -> Response {
    match visit.channel {
        Channel::Paired(_) => Redirect::to(if visit.staff.is_some() { "/" } else { "/sign-in" }).into_response(),
        _ => visit.show(page(&visit, &visit.query())).await.into_response(),
    }
}

pub async fn submit(Extension(visit): Visitor, headers: HeaderMap, Form(typed): Form<Typed>) -> Response {
    let pair = async {
        if !has_the_code(&visit, &typed) {
            return Err(Problem::invalid(say!("pairing.ended")));
        }
        let verified = try_password(&visit, typed.get("name"), password(&typed)).await?;
        let (mut paired, mut response) = (visit.clone(), Redirect::to("/").into_response());
        if visit.channel == Channel::Unpaired {
            let user_agent = headers.get(header::USER_AGENT).and_then(|it| it.to_str().ok()).unwrap_or_default();
            let browser = Browser::new(visit.desk.handle.actor(&verified.member.name, visit.address), user_agent);
            let (secret, channel) = browsers::pair(&visit.device, browser).await?;
            paired.channel = channel;
            paired.set_cookie(&mut response, PAIRED, &secret);
        }
        paired.set_cookie(&mut response, "staff", &sign_in::begin(&paired, verified).await?);
        paired.unlock(&mut response);
        Ok(response)
    };
    visit.or_again(pair.await, page(&visit, &typed)).await
}
