//! Inviting volunteers' phones to join the fleet.

use std::time::Duration;

use axum::response::Redirect;
use axum::{Extension, Form};
use floodline_node::{Invitation, InviteError, OpenInvitation};
use maud::{Markup, html};

use super::{devices, tab};
use crate::pages::form::{self, Input, Shape, Typed};
use crate::pages::icons::icon;
use crate::pages::parts::field_label;
use crate::pages::staff::{check_own_password, own_password};
use crate::pages::{downloads, qr};
use crate::problem::{Outcome, Problem};
use crate::visit::{Visit, Visitor};
use crate::words::duration;

pub const ADDRESS: &str = "/invite";
const PHONES: Input = Input::new("phones", Shape::Number(Invitation::MAX_DEVICES)).required();
const MAX_MINUTES: u32 = 60;
const MINUTES: Input = Input::new("minutes", Shape::Number(MAX_MINUTES)).required();

pub async fn page(Extension(visit): Visitor) -> Markup {
    let usual = Typed([(PHONES.field.into(), "1".into()), (MINUTES.field.into(), "10".into())].into());
    let body = html! {
        p.lead { (say!("invite.lead")) }
        div.columns.even {
            section.card { h2 { (say!("invite.install")) } (way_to_the_app(&visit).await) }
            div {
                div #invitations data-live { @for open in visit.desk.handle.open_invitations() { (card(&open)) } }
                section.card.sheet {
                    h2 { (say!("invite.new")) }
                    @match visit.desk.handle.may_invite() {
                        Ok(()) => (form::post(ADDRESS, &usual, html! {
                            (form::inputs(&[PHONES, MINUTES], &usual))
                            (own_password(&visit))
                            button.primary { (say!("invite.create")) }
                        })),
                        Err(error) => p.notice.warning { (icon("warning")) span { (Problem::from(error).advice) } },
                    }
                }
            }
        }
    };
    visit.show(tab(&visit, "invite", body).live()).await
}

async fn way_to_the_app(visit: &Visit) -> Markup {
    html! {
        @match (visit.desk.releases.list().await, qr::of_page(visit, downloads::ADDRESS)) {
            (Err(problem), _) => p.notice.warning { (icon("warning")) span { (problem.advice) } },
            (_, Err(advice)) => (advice),
            (_, Ok(code)) => {
                (code)
                (downloads::app_warning())
                p.aside { a href=(downloads::ADDRESS) { (say!("invite.files")) } }
            }
        }
    }
}

fn card(OpenInvitation { invitation, places_left, joined }: &OpenInvitation) -> Markup {
    // Whole minutes, so that the page is not redrawn under a camera every two seconds.
    let time_left = duration(invitation.expires_in_s.next_multiple_of(60));
    html! {
        section.card {
            @if *places_left == 0 { h2 { (say!("invite.used")) } } @else {
                h2 { (say!("invite.scan")) }
                (qr::code(&invitation.link))
                p.qr-text { bdi { (invitation.code) } }
                p.notice { (say!("invite.left", n = places_left, duration = time_left)) }
                div.actions { (form::action("/invite/end", html! {
                    (form::hidden("code", &invitation.code)) button { (icon("cross")) (say!("invite.end")) }
                })) }
            }
            @if !joined.is_empty() {
                p.aside { (say!("invite.joined", n = joined.len())) }
                ul.pairs { @for (device, name) in joined.iter().rev() { li {
                    a href={ (devices::ADDRESS) "/" (device) } { bdi { (name) } }
                    span { (say!("devices.number", number = device)) }
                } } }
            }
        }
    }
}

impl From<InviteError> for Problem {
    fn from(error: InviteError) -> Self {
        match error {
            InviteError::NotDelegated => Self::invalid(say!("invite.not_delegated")),
            other => Self::invalid(say!("problem.refused", reason = other)),
        }
    }
}

fn count(typed: &Typed, input: Input, most: u32) -> Outcome<u64> {
    let number = input.read(typed.get(input.field)).ok().flatten().and_then(|number| number.as_u64());
    let advice = || Problem::invalid(say!("invite.not_a_count", field = field_label(input.field), most = most));
    number.filter(|&number| number > 0).ok_or_else(advice)
}

pub async fn create(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let (phones, minutes) = (count(&typed, PHONES, Invitation::MAX_DEVICES)?, count(&typed, MINUTES, MAX_MINUTES)?);
    check_own_password(&visit, &typed).await?;
    visit.desk.handle.invite(Duration::from_secs(minutes * 60), phones as u32)?;
    Ok(Redirect::to(ADDRESS))
}

pub async fn end(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    // One that has expired meanwhile needs no ending.
    visit.desk.handle.end_invitation(typed.get("code").parse().map_err(|_| Problem::no_such_page())?);
    Ok(Redirect::to(ADDRESS))
}
