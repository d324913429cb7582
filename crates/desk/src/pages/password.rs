//! Staff change their own passwords.

use axum::response::Redirect;
use axum::{Extension, Form};
use maud::{Markup, html};

use super::form::{self, Typed};
use super::frame::Page;
use super::sign_in::password;
use super::staff::{ask_for, own_password};
use crate::accounts::{Change, Whose};
use crate::problem::{Outcome, Problem};
use crate::staff::MIN_PASSWORD;
use crate::visit::Visitor;

pub async fn form(Extension(visit): Visitor) -> Markup {
    let body = html! {
        h1 { (say!("section.password")) }
        p.lead { (say!("staff.password_lead")) }
        div.card.sheet {
            (form::action("/password", html! {
                (own_password(&visit))
                div.fields { label.field {
                    span.label { (say!("staff.new_password")) }
                    span.hint { (say!("staff.password_hint", least = MIN_PASSWORD)) }
                    input type="password" name="password" required autocomplete="new-password";
                } }
                button.primary { (say!("form.save")) }
            }))
        }
    };
    visit.show(Page::new("password", say!("section.password"), body)).await
}

pub async fn change(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    if visit.token.is_none() {
        return Err(Problem::invalid(say!("staff.no_account")));
    }
    let (name, password) = (visit.staff_name().into(), password(&typed).into());
    let change = Change::Password { whose: Whose::Existing, name, password, role: None, protects: false };
    ask_for(&visit, &typed, change).await.map(|_| Redirect::to("/sign-in"))
}
