//! The list of who may sign in.

use axum::response::Redirect;
use axum::{Extension, Form};
use maud::{Markup, html};

use super::form::{self, Typed};
use super::frame::Page;
use super::sign_in::{PROTECT, credentials, password};
use crate::problem::{Outcome, Problem};
use crate::visit::{Visit, Visitor};
use crate::{protection, staff};

const OWN_PASSWORD: &str = "own_password";

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let typed = &Typed::default();
    let names = staff::names(&visit.device).await?;
    let body = html! {
        h1 { (say!("section.staff")) }
        p.lead { (say!("staff.lead")) }
        div.columns.even {
            @if protection::is_unprotected(&visit.desk) && visit.token.is_some() {
                section.card.sheet {
                    h2 { (say!("protection.title")) }
                    (form::action("/staff/protect", html! {
                        p { (say!("protection.unprotected")) " " (say!("protection.offer_means")) }
                        (own_password(&visit))
                        button.primary { (say!("protection.offer")) }
                    }))
                }
            }
            section.card.sheet {
                h2 { (say!("staff.add_title")) }
                (form::post("/staff", typed, html! {
                    (credentials(typed, true))
                    (own_password(&visit))
                    button.primary { (say!("form.save")) }
                }))
            }
            @if !names.is_empty() {
                section.card.sheet {
                    h2 { (say!("staff.remove_title")) }
                    (form::action("/staff/remove", html! {
                        // The first button is the one that Enter presses.
                        button hidden disabled {}
                        (own_password(&visit))
                        table { tbody { @for name in &names { tr {
                            th scope="row" { bdi { (name) } }
                            td.end {
                                button name="name" value=(name) data-confirm=(say!("staff.remove_sure", name = name)) { (say!("staff.remove")) }
                            }
                        } } } }
                    }))
                }
            }
        }
    };
    Ok(visit.show(Page::new("staff", say!("section.staff"), body)).await)
}

/// The input that `check_own_password` reads.
pub fn own_password(visit: &Visit) -> Markup {
    html! {
        @if visit.token.is_some() {
            div.fields { label.field {
                span.label { (say!("staff.own_password")) }
                input type="password" name=(OWN_PASSWORD) required autocomplete="off";
            } }
        }
    }
}

/// A desk that was left signed in must not give whoever finds it a lasting way in, or a way to shut others out.
pub async fn check_own_password(visit: &Visit, typed: &Typed) -> Outcome<()> {
    if let (Some(_), Some(name)) = (&visit.token, &visit.staff) {
        let own_password = typed.0.get(OWN_PASSWORD).map_or("", String::as_str);
        visit.desk.wrong_passwords.take(visit.address)?;
        staff::check_password(&visit.desk.hashing, &visit.device, name, own_password).await?;
        visit.desk.wrong_passwords.give_back(visit.address);
    }
    Ok(())
}

pub async fn add(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    check_own_password(&visit, &typed).await?;
    let is_nearly_it =
        |name: &String| name != typed.get("name") && name.to_lowercase() == typed.get("name").to_lowercase();
    if let Some(name) = staff::names(&visit.device).await?.into_iter().find(is_nearly_it) {
        return Err(Problem::invalid(say!("staff.name_taken", name = name)));
    }
    staff::add(&visit.desk.hashing, &visit.device, typed.get("name"), password(&typed)).await?;
    protection::set_password(&visit.desk, typed.get("name"), password(&typed), typed.get(PROTECT) == "yes").await?;
    Ok(Redirect::to("/staff"))
}

pub async fn protect(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (Some(_), Some(name), Some(own_password)) = (&visit.token, &visit.staff, typed.0.get(OWN_PASSWORD)) else {
        return Err(Problem::invalid(say!("staff.wrong")));
    };
    check_own_password(&visit, &typed).await?;
    protection::set_password(&visit.desk, name, own_password, true).await?;
    Ok(Redirect::to("/staff"))
}

pub async fn remove(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    check_own_password(&visit, &typed).await?;
    // The only account is never removed, and must keep its way in.
    if staff::names(&visit.device).await?.len() > 1 {
        protection::remove_password(&visit.desk, typed.get("name")).await?;
    }
    staff::remove(&visit.device, typed.get("name")).await?;
    Ok(Redirect::to("/staff"))
}
