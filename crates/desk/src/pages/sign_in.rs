//! Signing in and out.

use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use maud::{Markup, html};

use super::form::{self, Input, Shape, Typed, hidden};
use super::frame::Page;
use crate::guard::{Visit, Visitor};
use crate::problem::Outcome;
use crate::staff::{self, MIN_PASSWORD};

/// Stands in for a sign-in's token in a browser that has been left to the public.
const KIOSK: &str = "kiosk";
const NAME: Input = Input::new("name", Shape::Line).labelled("staff_name").required();

pub fn credentials(typed: &Typed, is_new: bool) -> Markup {
    html! {
        div.fields {
            (NAME.show(typed))
            label.field {
                span.label { (say!("field.password")) }
                @if is_new { span.hint { (say!("staff.password_hint", least = MIN_PASSWORD)) } }
                input type="password" name="password" required autocomplete=(if is_new { "new-password" } else { "off" });
            }
        }
    }
}

/// Not trimmed, as other text is.
pub fn password(typed: &Typed) -> &str {
    typed.0.get("password").map_or("", String::as_str)
}

/// Whoever sets a device up is at the device, and becomes its first member of staff.
async fn sign_in_page(visit: &Visit, typed: &Typed) -> Outcome<Page> {
    let is_first = staff::names(&visit.device).await?.is_empty();
    let is_lost = is_first && !staff::is_new_desk(&visit.device).await?;
    let body = html! {
        h1 { (say!("staff.sign_in")) }
        div.card.sheet {
            (form::post("/sign-in", typed, html! {
                (hidden("next", typed.get("next")))
                @if visit.is_demonstration() {
                    p { (say!("staff.demonstration_lead")) }
                    button.primary { (say!("staff.enter")) }
                } @else if is_lost {
                    p { (say!("staff.lost")) }
                } @else if is_first && !visit.is_local {
                    p { (say!("staff.none_yet")) }
                } @else {
                    @if is_first { p { (say!("staff.first")) } }
                    (credentials(typed, is_first))
                    button.primary { (say!("staff.enter")) }
                }
            }))
        }
        p.staff-door { a href="/" { (say!("staff.back")) } }
    };
    Ok(Page::new("staff", say!("staff.sign_in"), body))
}

pub async fn form(Extension(visit): Visitor) -> Outcome<Markup> {
    Ok(visit.show(sign_in_page(&visit, &visit.query()).await?).await)
}

pub async fn submit(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Response> {
    let (desk, device, name) = (&visit.desk, &visit.device, typed.get("name"));
    let sign_in = async {
        if visit.is_demonstration() {
            return Ok(String::new());
        }
        desk.wrong_passwords.take(visit.address)?;
        if visit.is_local && staff::is_new_desk(device).await? {
            staff::add(desk, device, name, password(&typed)).await?;
        }
        staff::sign_in(desk, device, name, password(&typed))
            .await
            .inspect(|_| desk.wrong_passwords.give_back(visit.address))
    };
    let token = match sign_in.await {
        Ok(token) => token,
        Err(problem) => return Ok(visit.or_again(Err(problem), sign_in_page(&visit, &typed).await?).await),
    };
    let is_ours = |next: &&str| {
        next.starts_with('/')
            && !next.starts_with("//")
            && next.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'\\')
    };
    let mut response = Redirect::to(Some(typed.get("next")).filter(is_ours).unwrap_or("/")).into_response();
    visit.set_cookie(&mut response, "staff", &token);
    Ok(response)
}

pub async fn sign_out(Extension(visit): Visitor) -> Response {
    let outcome = staff::sign_out(&visit.device, visit.token.as_deref().unwrap_or_default()).await;
    let mut response = outcome.map(|()| Redirect::to("/")).into_response();
    visit.set_cookie(&mut response, "staff", KIOSK);
    response
}
