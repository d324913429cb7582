//! Signing in and out.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Extension, Form};
use floodline_node::Act;
use maud::{Markup, html};

use super::form::{self, Input, Shape, Typed, hidden};
use super::frame::Page;
use crate::accounts::{self, Asker, Change, Whose};
use crate::problem::{Outcome, Problem};
use crate::staff::{self, MIN_PASSWORD, Verified};
use crate::visit::{Visit, Visitor};

/// Stands in for a sign-in's token in a browser that has been left to the public.
const KIOSK: &str = "kiosk";
pub const PROTECT: &str = "protect";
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

/// Checks a password, within the ration of guesses, and logs a wrong one.
pub async fn try_password(visit: &Visit, name: &str, password: &str) -> Outcome<Verified> {
    let (desk, device) = (&visit.desk, &visit.device);
    desk.wrong_passwords.take(visit.address)?;
    let checked = staff::check_password(&desk.hashing, device, name, password).await;
    match &checked {
        Ok(_) => desk.wrong_passwords.give_back(visit.address),
        Err(problem) if problem.status == StatusCode::UNAUTHORIZED => {
            // What was typed for a name may be a password, or a missing person.
            let account = staff::account(device, name).await?.map(|account| account.name).unwrap_or_default();
            desk.handle.log_acts(&visit.actor(), vec![(Act::WrongPassword, account)]).await?;
        }
        Err(_) => {}
    }
    checked
}

/// Signs in somebody whose password `try_password` has passed, and gives the token for their browser.
pub async fn begin(visit: &Visit, verified: Verified) -> Outcome<String> {
    let actor = visit.desk.handle.actor(&verified.member.name, visit.address);
    accounts::sign_in(&visit.desk, actor, verified, visit.channel.browser()).await
}

/// Whoever sets a device up is at the device, and may make its first account in a browser. Once the device has any
/// record to protect, being first at its keyboard is not enough, and it takes the command.
async fn may_make_first_account(visit: &Visit) -> Outcome<bool> {
    let device = &visit.device;
    if !visit.is_local || !accounts::is_new_desk(&visit.desk).await? {
        return Ok(false);
    }
    let status = device.status().await?;
    let is_alone = status.neighbours.is_empty() && status.news.iter().all(|news| news.age_s.is_none());
    Ok(is_alone && status.entries == 0 && status.not_lasting == 0)
}

async fn sign_in_page(visit: &Visit, typed: &Typed) -> Outcome<Page> {
    let is_first = staff::members(&visit.device).await?.is_empty();
    let is_lost = is_first && visit.device.rows(|rows| Ok(rows.0.may_have_lost_some())).await?;
    let body = html! {
        h1 { (say!("staff.sign_in")) }
        div.card.sheet {
            (form::post("/sign-in", typed, html! {
                (hidden("next", typed.get("next")))
                @if visit.is_demonstration() {
                    p { (say!("staff.demonstration_lead")) }
                    button.primary { (say!("staff.enter")) }
                } @else if !visit.may_sign_in() {
                    p { (say!("staff.not_here")) }
                } @else if is_lost {
                    p { (say!("staff.lost")) }
                } @else if is_first && !may_make_first_account(visit).await? {
                    p { (say!("staff.none_yet")) }
                } @else {
                    @if is_first { p { (say!("staff.first")) } }
                    (credentials(typed, is_first))
                    @if is_first && accounts::is_unprotected(&visit.desk) {
                        label.check {
                            input type="checkbox" name=(PROTECT) value="yes" checked;
                            span { span.label { (say!("protection.offer")) } span.hint { (say!("protection.offer_means")) } }
                        }
                    }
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
    let name = typed.get("name");
    let sign_in = async {
        if visit.is_demonstration() {
            return Ok(String::new());
        }
        if !visit.may_sign_in() {
            return Err(Problem::new(StatusCode::FORBIDDEN, say!("staff.not_here")));
        }
        if may_make_first_account(&visit).await? {
            let asker = Asker { actor: visit.desk.handle.actor(name, visit.address), verified: None };
            let (name, password, protects) = (name.into(), password(&typed).into(), typed.get(PROTECT) == "yes");
            let first = Change::Password { whose: Whose::First, name, password, role: None, protects };
            accounts::change(&visit.desk, asker, first).await?;
        }
        begin(&visit, try_password(&visit, name, password(&typed)).await?).await
    };
    let token = match sign_in.await {
        Ok(token) => token,
        Err(problem) => return Ok(visit.or_again(Err::<(), _>(problem), sign_in_page(&visit, &typed).await?).await),
    };
    let is_ours = |next: &&str| {
        next.starts_with('/')
            && !next.starts_with("//")
            && next.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'\\')
    };
    let mut response = Redirect::to(Some(typed.get("next")).filter(is_ours).unwrap_or("/")).into_response();
    visit.set_cookie(&mut response, "staff", &token);
    visit.unlock(&mut response);
    Ok(response)
}

pub async fn sign_out(Extension(visit): Visitor) -> Response {
    let outcome = staff::sign_out(&visit.device, visit.token.as_deref().unwrap_or_default()).await;
    let mut response = outcome.map(|()| Redirect::to("/")).into_response();
    visit.set_cookie(&mut response, "staff", KIOSK);
    response
}
