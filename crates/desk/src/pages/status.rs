//! How this device is doing.

use axum::Extension;
use axum::response::Redirect;
use floodline_api::{Doubt, FailedLink, LinkFailure, Neighbour, Status, TimeEstimate};
use maud::{Markup, html};

use super::coverage::camps;
use super::form;
use super::frame::Page;
use super::icons::icon;
use crate::problem::Outcome;
use crate::seen::local;
use crate::visit::Visitor;
use crate::words::{ago, bytes, doubt, duration, term};

/// A camp can have 200 phones in range.
const NEIGHBOURS_SHOWN: usize = 25;

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let mut status = visit.device.status().await?;
    status
        .neighbours
        .sort_by_key(|neighbour| (neighbour.role == "handheld", std::cmp::Reverse(neighbour.backlog_bytes)));
    let may_lack_marks = visit.device.marks().await.ok().and_then(Result::err);
    let is_vehicle = matches!(&*status.role, "truck" | "drone");
    let way_on = if status.rolled_back { "/status/carry-on" } else { "/status/new-session" };
    let used = status.capacity_bytes.saturating_sub(status.room_bytes);
    let body = html! {
        h1 { (say!("section.status")) }
        div #status data-live {
            p.lead { bdi { (status.name) } " · " (term("role", &status.role)) " · " (term("duty", &status.duty)) }
            @if status.catching_up || status.rolled_back { (held_up(&say!("device.catching_up"), way_on)) }
            (time(status.time))
            @if crate::accounts::is_unprotected(&visit.desk) && !visit.is_demonstration() {
                p.notice.warning { (icon("warning")) span { (say!("protection.unprotected")) " " a href="/staff" { (say!("protection.title")) } } }
            }
            @if status.needs_upgrade.is_some() { p.notice.warning { (icon("warning")) (say!("device.needs_upgrade")) } }
            @if status.declared_lost { p.notice.warning { (icon("warning")) (say!("device.declared_lost")) } }
            @if status.turned_away_by.is_some() { p.notice.danger { (icon("warning")) (say!("device.turned_away")) } }
            @if status.has_shown_lost { (held_up(&say!("device.has_shown_lost"), "/status/carry-on")) }
            (super::coverage::held_back(status.held_back.as_ref()))
            @if let Some(why) = may_lack_marks.filter(|_| !is_vehicle) { (kiosk_closed(why, &status)) }
            @if status.stranded > 0 { p.notice.danger { (icon("warning")) (say!("device.stranded", n = status.stranded)) } }
            @if status.lost_writes > 0 { p.notice.danger { (icon("warning")) (say!("device.lost_writes", n = status.lost_writes)) } }
            @if status.may_have_lost_more { p.notice.danger { (icon("warning")) (say!("device.may_have_lost_more")) } }
            @if is_vehicle { (driver_advice(&status)) }
            dl.figures.card {
                div { dt { (say!("device.in_range")) } dd { (status.neighbours.len()) } }
                div.attention[status.uncustodied > 0] {
                    dt { (say!("device.uncustodied")) }
                    dd { (status.uncustodied) @if let Some(age) = status.oldest_uncustodied_s { " " small { (say!("device.oldest", when = ago(age))) } } }
                }
                div.attention[status.only_here > 0] { dt { (say!("device.only_here")) } dd { (status.only_here) } }
                div { dt { (say!("device.not_lasting")) } dd { (status.not_lasting) } }
                div.attention[status.refused_writes > 0] { dt { (say!("device.refused_writes")) } dd { (status.refused_writes) } }
                div.attention[status.refused_carries > 0] { dt { (say!("device.refused_carries")) } dd { (status.refused_carries) } }
            }
            div.columns.even {
                div {
                    section.card {
                        h2 { @if is_vehicle { (say!("device.need_a_visit")) } @else { (say!("device.last_heard")) } }
                        (camps(&status.news))
                    }
                    section.card {
                        h2 { (say!("device.disk")) }
                        meter value=(used) max=(status.capacity_bytes) aria-label=(say!("device.disk")) {}
                        p { (say!("device.used", used = bytes(used), capacity = bytes(status.capacity_bytes))) }
                        ul.pairs { @for (purpose, size) in status.disk.iter().filter(|purpose| *purpose.1 > 0) {
                            li { (term("purpose", purpose)) " " span { (bytes(*size)) } }
                        } }
                    }
                }
                div { (failed_links(&status.failed_links)) (neighbours(&status)) (contacts(&status)) }
            }
        }
    };
    Ok(visit.show(Page::new("status", say!("section.status"), body).live()).await)
}

fn time(time: TimeEstimate) -> Markup {
    let day = |at| local(at).date().to_string();
    let [clock, best, earliest, latest] = [time.clock, time.best, time.earliest, time.latest].map(day);
    let warning = match time.is_in_doubt() {
        true => Some(say!("device.time_in_doubt", clock = clock, earliest = earliest, latest = latest)),
        false => (time.best != time.clock).then(|| say!("device.wrong_clock", clock = clock, best = best)),
    };
    html! { @if let Some(warning) = warning { p.notice.warning { (icon("warning")) (warning) } } }
}

fn held_up(why: &str, way_on: &str) -> Markup {
    html! {
        div.notice.warning.partial {
            span { (why) }
            (form::action(way_on, html! {
                button data-confirm=(say!("device.carry_on_sure")) { (say!("device.carry_on")) }
            }))
        }
    }
}

/// Only the hub's own staff can overrule its doubt.
fn kiosk_closed(why: Doubt, status: &Status) -> Markup {
    html! {
        div.notice.warning.partial {
            span { (say!("problem.may_lack_marks", why = doubt(why))) }
            @if !matches!(why, Doubt::NoAnswer | Doubt::ReadOnly) && (status.duty == "hub" || status.role == "shelter") {
                (form::action("/status/accept-marks", html! {
                    button data-confirm=(say!("doubt.accept_sure")) { (say!("doubt.accept")) }
                }))
            }
        }
    }
}

pub async fn accept_marks(Extension(visit): Visitor) -> Outcome<Redirect> {
    visit.device.accept_marks().await?;
    Ok(Redirect::to("/status"))
}

/// Forgets what this browser has been shown. Only a person can know that the device will never have it again.
pub async fn new_session(Extension(visit): Visitor) -> Redirect {
    *visit.device.session() = None;
    Redirect::to("/")
}

pub async fn carry_on(Extension(visit): Visitor) -> Outcome<Redirect> {
    visit.device.carry_on().await?;
    Ok(Redirect::to("/status"))
}

pub fn driver_advice(status: &Status) -> Markup {
    html! {
        @match status.neighbours.iter().filter_map(Neighbour::seconds_to_finish).max() {
            None => p.notice { (say!("device.nobody")) },
            Some(0) => p.notice.done.big { (icon("tick")) (say!("device.drive_on")) },
            Some(seconds) => p.notice.match.big { (say!("device.stay", duration = duration(seconds))) },
        }
    }
}

fn failed_links(links: &[FailedLink]) -> Markup {
    let advice = |cause| match cause {
        LinkFailure::NoInterface => say!("link.no_interface"),
        LinkFailure::NoNetwork => say!("link.no_network"),
        LinkFailure::NoBroadcast => say!("link.no_broadcast"),
        LinkFailure::UnknownHost => say!("link.unknown_host"),
        LinkFailure::NoRoute => say!("link.no_route"),
        LinkFailure::NoAnswer => say!("link.no_answer"),
        LinkFailure::NoConnection => say!("link.no_connection"),
        LinkFailure::Refused => say!("link.refused"),
        LinkFailure::Dropped => say!("link.dropped"),
        LinkFailure::ThinLinkDown => say!("link.thin_link_down"),
        LinkFailure::OtherVersion => say!("link.other_version"),
    };
    html! {
        @if !links.is_empty() {
            section.card {
                h2 { (say!("link.failed")) }
                @for link in links.iter().take(NEIGHBOURS_SHOWN) {
                    p.notice.warning { span {
                        @if link.peer.is_some() || !link.cause.is_local() {
                            strong { bdi { (link.peer.clone().unwrap_or_else(|| say!("link.unknown_device"))) } } br;
                        }
                        (advice(link.cause))
                        @if let Some(detail) = &link.detail { br; small { bdi { (detail) } } }
                    } }
                }
                @if links.len() > NEIGHBOURS_SHOWN { p.aside { (say!("device.others", count = links.len() - NEIGHBOURS_SHOWN)) } }
            }
        }
    }
}

fn neighbours(status: &Status) -> Markup {
    html! {
        section.card {
            h2 { (say!("device.in_range")) }
            @if status.neighbours.is_empty() {
                p { @if status.failed_links.is_empty() { (say!("device.nobody")) } @else { (say!("link.none")) } }
            }
            ul.pairs { @for link in status.neighbours.iter().take(NEIGHBOURS_SHOWN) { li {
                div { bdi { (link.name) } " " small { (term("role", &link.role)) } }
                span { @if link.backlog_bytes == 0 { (say!("device.up_to_date")) } @else { (say!("device.backlog", size = bytes(link.backlog_bytes))) } }
            } } }
            @if status.neighbours.len() > NEIGHBOURS_SHOWN { p.aside { (say!("device.others", count = status.neighbours.len() - NEIGHBOURS_SHOWN)) } }
        }
    }
}

fn contacts(status: &Status) -> Markup {
    html! {
        section.card {
            h2 { (say!("device.contacts")) }
            @if status.recent_contacts.is_empty() { p { (say!("device.no_contacts")) } }
            ul.pairs { @for contact in &status.recent_contacts { li {
                div { bdi { (contact.name) } " " small { (ago(contact.ended_s_ago)) } }
                span {
                    (say!("device.moved", size = bytes(contact.bytes), duration = duration(contact.lasted_s)))
                    @if !contact.finished { " · " strong { (say!("device.cut_short")) } }
                }
            } } }
        }
    }
}
