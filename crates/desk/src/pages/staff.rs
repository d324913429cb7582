//! The list of who may sign in.

use axum::response::Redirect;
use axum::{Extension, Form};
use maud::{Markup, html};

use super::form::{self, Typed};
use super::frame::Page;
use super::sign_in::{credentials, password};
use crate::guard::Visitor;
use crate::problem::Outcome;
use crate::staff;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let typed = &Typed::default();
    let names = staff::names(&visit.device).await?;
    let body = html! {
        h1 { (say!("section.staff")) }
        p.lead { (say!("staff.lead")) }
        div.columns.even {
            section.card.sheet {
                h2 { (say!("staff.add_title")) }
                (form::post("/staff", typed, html! { (credentials(typed, true)) button.primary { (say!("form.save")) } }))
            }
            @if !names.is_empty() {
                table.card { tbody { @for name in &names { tr {
                    th scope="row" { bdi { (name) } }
                    td.end { (form::action("/staff/remove", html! {
                        button name="name" value=(name) data-confirm=(say!("staff.remove_sure", name = name)) { (say!("staff.remove")) }
                    })) }
                } } } }
            }
        }
    };
    Ok(visit.show(Page::new("staff", say!("section.staff"), body)).await)
}

pub async fn add(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    staff::add(&visit.desk, &visit.device, typed.get("name"), password(&typed)).await?;
    Ok(Redirect::to("/staff"))
}

pub async fn remove(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    staff::remove(&visit.device, typed.get("name")).await?;
    Ok(Redirect::to("/staff"))
}
