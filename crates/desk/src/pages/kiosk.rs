//! The public's one page. It is given only what `privacy` lets out, and never a record.

use axum::http::StatusCode;
use axum::response::Redirect;
use maud::{Markup, html};

use super::coverage;
use super::form::search_field;
use super::frame::Page;
use super::icons::icon;
use super::parts::{self, status};
use crate::browsers::Channel;
use crate::problem::{Outcome, Problem};
use crate::public_search::{PublicNews, PublicPerson, PublicResults, kiosk_search};
use crate::screened::Screened;
use crate::seen::Seen;
use crate::stash::TOKEN;
use crate::visit::Visit;
use crate::words::since;

fn admit(visit: &Visit) -> Outcome<()> {
    if !visit.has_own_name {
        return Err(Problem::new(StatusCode::FORBIDDEN, say!("problem.other_name")));
    }
    visit.desk.kiosk_searches.take(visit.address)
}

/// The address of the results works once, so neither the Back button nor the history shows them to the next visitor.
pub fn submit(visit: &Visit, name: &str) -> Outcome<Redirect> {
    admit(visit)?;
    Ok(Redirect::to(&format!("/?{TOKEN}={}", visit.desk.kiosk_stash.put_unlinkable(&[("q", name)]))))
}

pub async fn page(visit: &Visit) -> Outcome<Markup> {
    let (query, now) = (visit.query(), visit.device.now());
    let posted = visit.desk.kiosk_stash.take(query.get(TOKEN)).and_then(|mut values| values.remove("q"));
    let name = posted.as_deref().unwrap_or(query.get("q"));
    let mut found = None;
    if !name.is_empty() {
        if posted.is_none() {
            admit(visit)?;
        }
        // The reason for a failure is for staff.
        found = Some(kiosk_search(&visit.device, name, now).await.ok());
    }
    let body = html! {
        h1 { (say!("kiosk.title")) }
        p.lead { (say!("kiosk.lead")) }
        form role="search" method="post" action="/" autocomplete="off" { (search_field(name)) }
        @if let Some(None) = found {
            section #results .card.not-yet data-clears { h2 { (say!("status.ask")) } p { (say!("kiosk.closed")) } }
        }
        @if let Some(Some(PublicResults { people, has_more, coverage: covered })) = found {
            div #results data-clears {
                @if people.is_empty() {
                    section.card.not-yet { h2 { (say!("find.not_yet")) } p { (say!("kiosk.not_yet_why")) } }
                } @else {
                    h2 { (say!("find.people", n = people.len())) }
                    @if has_more { p.notice.warning { (icon("warning")) (say!("kiosk.more")) } }
                    @for person in &people { (card(person, now)) }
                }
                p.notice { (icon("staff")) (say!("kiosk.desk_helps")) }
                aside { (coverage::show_to_the_public(covered, &visit.device)) }
            }
        }
        // The visitors' page keeps drafts in the browser, so it is not for the screen that everybody shares.
        @if visit.is_at_a_shelter() && !visit.is_local && visit.channel == Channel::Plain {
            p.next-steps { a.button href=(super::visitors::ADDRESS) { (icon("tray")) (say!("kiosk.tell")) } }
        }
        p.staff-door { a href="/sign-in" { (say!("staff.sign_in")) } }
    };
    Ok(visit.show(Page::new("", say!("kiosk.title"), body)).await)
}

/// A day with no time is given as that day, since a count of hours would be made up.
fn when(seen: Seen, now: i64) -> String {
    if seen.is_a_day() { say!("person.sighted_on", date = seen.day_and_time().0) } else { since(seen.from, now) }
}

fn card(person: &Screened<PublicPerson>, now: i64) -> Markup {
    html! {
        article.card.person {
            div.who {
                h3 { bdi { (person.name) } }
                @if let PublicNews::Safe { age: (lowest, highest), .. } = person.news {
                    @if lowest < highest { p { (say!("person.between", lowest = lowest, highest = highest)) } }
                    @else { p { (say!("person.years", n = lowest)) } }
                }
            }
            @match &person.news {
                PublicNews::Safe { places, .. } => {
                    @for (place, seen) in places { div.entry {
                        span.standing { (status("alive")) }
                        span.where { strong { (parts::place(place)) } }
                        span.when { (when(*seen, now)) }
                    } }
                    @if places.len() > 1 { p.aside { (say!("person.unknown_order")) } }
                }
                PublicNews::Missing { at } => div.entry {
                    span.standing { (status("missing")) }
                    span.where { (say!("kiosk.missing")) }
                    span.when { (since(*at, now)) }
                },
                PublicNews::AskAtTheDesk => div.entry {
                    span.standing { (status("ask")) }
                    span.where { (say!("kiosk.ask")) }
                },
            }
        }
    }
}
