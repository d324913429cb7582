//! The list of who may sign in, and with which role.

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::AccessScope;
use floodline_node::Tag;
use maud::{Markup, html};

use super::form::{self, Typed, hidden};
use super::frame::Page;
use super::sign_in::{PROTECT, credentials, password, try_password};
use crate::accounts::{self, Asker, Change, Whose};
use crate::problem::{Outcome, Problem};
use crate::staff::{self, MIN_PASSWORD, Member, Verified};
use crate::visit::{Visit, Visitor};
use crate::words::term;

/// Each tab's address, and its wording under `staff_tab`.
const TABS: [(&str, &str); 3] = [("/staff", "accounts"), ("/staff/browsers", "browsers"), ("/staff/log", "log")];
const OWN_PASSWORD: &str = "own_password";
const ROLE: &str = "role";
/// Only the form that adds an account has this, and that form never changes one that exists.
const ROLE_IF_NEW: &str = "role_if_new";
/// The form that sets a new password has this, and never adds an account.
const EXISTING: &str = "existing";
/// A password that belongs to no account, by its tag in hexadecimal.
const SLOT: &str = "slot";

fn account_input(members: &[Member]) -> Markup {
    html! {
        label.field {
            span.label { (say!("staff.account")) }
            select name="name" required {
                option value="" {}
                @for Member { name, .. } in members { option value=(name) { (name) } }
            }
        }
    }
}

fn hexadecimal(tag: Tag) -> String {
    blake3::Hash::from(tag).to_hex().to_string()
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let typed = &Typed::default();
    let members = staff::members(&visit.device).await?;
    let strangers = visit.desk.handle.accounts().await.strangers().await?;
    let body = html! {
        @if let Some(done) = ["saved", "role_changed", "removed", "protected"].into_iter().find(|it| *it == visit.query().get("done")) {
            p.notice.done role="status" { (term("staff", done)) }
        }
        p.lead { (say!("staff.lead")) }
        div.columns.even {
            @if accounts::is_unprotected(&visit.desk) && visit.token.is_some() {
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
                    div.fields { (role_input(ROLE_IF_NEW, say!("staff.role"))) }
                    (own_password(&visit))
                    button.primary { (say!("form.save")) }
                }))
            }
            @if !members.is_empty() {
                section.card.sheet {
                    h2 { (say!("staff.reset_title")) }
                    (form::action("/staff", html! {
                        (hidden(EXISTING, "yes"))
                        div.fields {
                            (account_input(&members))
                            label.field {
                                span.label { (say!("staff.new_password")) }
                                span.hint { (say!("staff.password_hint", least = MIN_PASSWORD)) }
                                input type="password" name="password" required autocomplete="new-password";
                            }
                        }
                        (own_password(&visit))
                        button { (say!("staff.reset")) }
                    }))
                }
                section.card.sheet {
                    h2 { (say!("staff.role_title")) }
                    dl.facts { @for role in AccessScope::ROLES.map(AccessScope::name) {
                        dt { (term("staff_role", role)) } dd { (term("staff_role_may", role)) }
                    } }
                    (form::action("/staff/role", html! {
                        div.fields {
                            (account_input(&members))
                            (role_input(ROLE, say!("staff.role")))
                        }
                        (own_password(&visit))
                        button { (say!("staff.set_role")) }
                    }))
                }
                section.card.sheet {
                    h2 { (say!("staff.remove_title")) }
                    (form::action("/staff/remove", html! {
                        // The first button is the one that Enter presses.
                        button hidden disabled {}
                        (own_password(&visit))
                        table { tbody { @for Member { name, role } in &members { tr {
                            th scope="row" { bdi { (name) } }
                            td { (term("staff_role", role.name())) }
                            td.end {
                                button name="name" value=(name) data-confirm=(say!("staff.remove_sure", name = name)) { (say!("staff.remove")) }
                            }
                        } } } }
                    }))
                }
            }
            @if !strangers.is_empty() {
                section.card.sheet {
                    h2 { (say!("protection.strangers_title")) }
                    (form::action("/staff/remove", html! {
                        p { (say!("protection.strangers")) }
                        button hidden disabled {}
                        (own_password(&visit))
                        table { tbody { @for stranger in strangers { tr {
                            th scope="row" { bdi { (stranger.name.unwrap_or_else(|| say!("protection.unnamed"))) } }
                            td.end { button name=(SLOT) value=(hexadecimal(stranger.tag)) { (say!("staff.remove")) } }
                        } } } }
                    }))
                }
            }
        }
    };
    Ok(visit.show(tab(&visit, "accounts", body)).await)
}

pub fn tab(visit: &Visit, name: &str, body: Markup) -> Page {
    let body = html! {
        div.heading {
            h1 { (term("staff_tab", name)) }
            div.tabs { @for (address, name) in TABS.into_iter().filter(|tab| tab.1 != "browsers" || visit.is_at_a_shelter()) {
                a.button href=(address) aria-current=[(address == visit.uri.path()).then_some("page")] { (term("staff_tab", name)) }
            } }
        }
        (body)
    };
    Page::new("staff", term("staff_tab", name), body)
}

fn role_input(name: &str, label: String) -> Markup {
    html! {
        label.field {
            span.label { (label) }
            select name=(name) { @for role in AccessScope::ROLES { option value=(role) { (term("staff_role", role.name())) } } }
        }
    }
}

fn read_role(text: &str) -> Outcome<AccessScope> {
    let role = AccessScope::ROLES.into_iter().find(|role| role.name() == text);
    role.ok_or_else(|| Problem::invalid(say!("problem.required", field = say!("staff.role"))))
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
/// A token needs no password.
pub async fn check_own_password(visit: &Visit, typed: &Typed) -> Outcome<Option<Verified>> {
    let (Some(_), Some(Member { name, .. })) = (&visit.token, &visit.staff) else { return Ok(None) };
    try_password(visit, name, typed.0.get(OWN_PASSWORD).map_or("", String::as_str)).await.map(Some)
}

/// Makes a change, if the form has the asker's own password.
pub async fn ask_for(visit: &Visit, typed: &Typed, change: Change) -> Outcome<Redirect> {
    let asker = Asker { actor: visit.actor(), verified: check_own_password(visit, typed).await? };
    let done = match change {
        Change::Password { .. } => "saved",
        Change::Role(..) => "role_changed",
        Change::Removal(_) | Change::Withdrawal(_) => "removed",
        Change::Protection => "protected",
    };
    accounts::change(&visit.desk, asker, change).await?;
    Ok(Redirect::to(&format!("/staff?done={done}")))
}

pub async fn add(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let whose = match (typed.get(ROLE_IF_NEW), typed.get(EXISTING)) {
        ("", "") => Whose::NewOrExisting,
        ("", _) => Whose::Existing,
        _ => Whose::New,
    };
    let role = [ROLE, ROLE_IF_NEW].map(|input| typed.get(input)).into_iter().find(|text| !text.is_empty());
    let (name, password) = (typed.get("name").into(), password(&typed).into());
    let (role, protects) = (role.map(read_role).transpose()?, typed.get(PROTECT) == "yes");
    ask_for(&visit, &typed, Change::Password { whose, name, password, role, protects }).await
}

pub async fn set_role(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (name, role) = (typed.get("name"), read_role(typed.get(ROLE))?);
    let back = ask_for(&visit, &typed, Change::Role(name.into(), role)).await?;
    Ok(if name == visit.staff_name() && role != AccessScope::Admin { Redirect::to("/") } else { back })
}

pub async fn protect(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    ask_for(&visit, &typed, Change::Protection).await
}

pub async fn remove(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let change = match blake3::Hash::from_hex(typed.get(SLOT)) {
        Ok(tag) => Change::Withdrawal(tag.into()),
        Err(_) => Change::Removal(typed.get("name").into()),
    };
    ask_for(&visit, &typed, change).await
}
