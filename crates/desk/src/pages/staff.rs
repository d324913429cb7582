//! The list of who may sign in, and with which role.

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_api::AccessScope;
use maud::{Markup, html};

use super::form::{self, Typed};
use super::frame::Page;
use super::sign_in::{PROTECT, credentials, password, try_password};
use crate::problem::{Outcome, Problem};
use crate::staff::Member;
use crate::visit::{Visit, Visitor};
use crate::words::term;
use crate::{protection, staff};

/// Each tab's address, and its wording under `staff_tab`.
const TABS: [(&str, &str); 3] = [("/staff", "accounts"), ("/staff/browsers", "browsers"), ("/staff/log", "log")];
const OWN_PASSWORD: &str = "own_password";
const ROLE: &str = "role";
/// The form that sets a password also adds accounts, and must not change the role of one that exists.
const ROLE_IF_NEW: &str = "role_if_new";

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let typed = &Typed::default();
    let members = staff::members(&visit.device).await?;
    let body = html! {
        @if let Some(done) = ["saved", "role_changed", "removed", "protected"].into_iter().find(|it| *it == visit.query().get("done")) {
            p.notice.done role="status" { (term("staff", done)) }
        }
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
                    div.fields { (role_input(ROLE_IF_NEW, say!("staff.role_if_new"))) }
                    (own_password(&visit))
                    button.primary { (say!("form.save")) }
                }))
            }
            @if !members.is_empty() {
                section.card.sheet {
                    h2 { (say!("staff.role_title")) }
                    dl.facts { @for role in AccessScope::ROLES.map(AccessScope::name) {
                        dt { (term("staff_role", role)) } dd { (term("staff_role_may", role)) }
                    } }
                    (form::action("/staff/role", html! {
                        div.fields {
                            label.field {
                                span.label { (say!("staff.account")) }
                                select name="name" required {
                                    option value="" {}
                                    @for Member { name, .. } in &members { option value=(name) { (name) } }
                                }
                            }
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
pub async fn check_own_password(visit: &Visit, typed: &Typed) -> Outcome<()> {
    if let (Some(_), Some(Member { name, .. })) = (&visit.token, &visit.staff) {
        let own_password = typed.0.get(OWN_PASSWORD).map_or("", String::as_str);
        try_password(visit, name, own_password).await?;
    }
    Ok(())
}

/// Takes a password out of those that unlock the device, before its account is removed or given a `role` that may not.
async fn withdraw_unlocking(visit: &Visit, name: &str, role: Option<AccessScope>) -> Outcome<()> {
    if role.is_some_and(|role| Member { name: name.into(), role }.may_unlock()) {
        return Ok(());
    }
    // An account that must stay as it is must keep its way in.
    staff::check_change(&visit.device, name, role).await?;
    protection::remove_password(&visit.desk, name).await
}

/// As `staff::add`, and it keeps the passwords that unlock the device in step.
pub async fn save_account(
    visit: &Visit,
    name: &str,
    password: &str,
    role: Option<AccessScope>,
    protects: bool,
) -> Outcome<()> {
    staff::check_credentials(name, password)?;
    // The first account is made by its owner.
    let by = visit.desk.handle.actor(visit.staff.as_ref().map_or(name, |staff| &staff.name), visit.address);
    if role.is_some() {
        withdraw_unlocking(visit, name, role).await?;
    }
    if staff::add(&visit.desk.hashing, &visit.device, name, password, role, by).await?.may_unlock() {
        protection::set_password(&visit.desk, name, password, protects).await?;
    }
    Ok(())
}

pub async fn add(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    check_own_password(&visit, &typed).await?;
    let (name, existing) = (typed.get("name"), staff::member(&visit.device, typed.get("name")).await?);
    if let Some(nearly_it) = existing.as_ref().filter(|member| member.name != name) {
        return Err(Problem::invalid(say!("staff.name_taken", name = nearly_it.name)));
    }
    let if_new = existing.is_none().then(|| typed.get(ROLE_IF_NEW));
    let role = [typed.get(ROLE)].into_iter().chain(if_new).find(|text| !text.is_empty()).map(read_role).transpose()?;
    save_account(&visit, name, password(&typed), role, typed.get(PROTECT) == "yes").await?;
    Ok(Redirect::to("/staff?done=saved"))
}

pub async fn set_role(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    check_own_password(&visit, &typed).await?;
    let (name, role) = (typed.get("name"), read_role(typed.get(ROLE))?);
    withdraw_unlocking(&visit, name, Some(role)).await?;
    staff::set_role(&visit.device, name, role, visit.actor()).await?;
    let is_own = name == visit.staff_name();
    Ok(Redirect::to(if is_own && role != AccessScope::Admin { "/" } else { "/staff?done=role_changed" }))
}

pub async fn protect(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (Some(_), Some(Member { name, .. }), Some(own_password)) =
        (&visit.token, &visit.staff, typed.0.get(OWN_PASSWORD))
    else {
        return Err(Problem::invalid(say!("staff.wrong")));
    };
    check_own_password(&visit, &typed).await?;
    protection::set_password(&visit.desk, name, own_password, true).await?;
    Ok(Redirect::to("/staff?done=protected"))
}

pub async fn remove(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    check_own_password(&visit, &typed).await?;
    withdraw_unlocking(&visit, typed.get("name"), None).await?;
    staff::remove(&visit.device, typed.get("name"), visit.actor()).await?;
    Ok(Redirect::to("/staff?done=removed"))
}
