//! The public's one page. It is given only what `privacy` lets out, and never a record.

use maud::{Markup, html};

use super::coverage;
use super::find::search_field;
use super::frame::Page;
use super::icons::icon;
use super::parts::status;
use crate::guard::Visit;
use crate::privacy::{PublicNews, PublicPerson, kiosk_search};
use crate::problem::Outcome;
use crate::words::since;

pub async fn page(visit: &Visit) -> Outcome<Markup> {
    let query = visit.query();
    let (name, now) = (query.get("q"), visit.device.now());
    let mut found = None;
    if !name.is_empty() {
        visit.desk.kiosk_searches.take(visit.address)?;
        found = Some(kiosk_search(&visit.device, name, now).await?);
    }
    let body = html! {
        h1 { (say!("kiosk.title")) }
        p.lead { (say!("kiosk.lead")) }
        form role="search" action="/" autocomplete="off" { (search_field(name)) }
        @if let Some((people, covered)) = found {
            div #results data-clears {
                @if people.is_empty() {
                    section.card.not-yet { h2 { (say!("find.not_yet")) } p { (say!("kiosk.not_yet_why")) } }
                } @else {
                    h2 { (say!("find.people", n = people.len())) }
                    @for person in &people { (card(person, now)) }
                }
                p.notice { (icon("staff")) (say!("kiosk.desk_helps")) }
                aside { (coverage::show(&covered)) }
            }
        }
        p.staff-door { a href="/sign-in" { (say!("staff.sign_in")) } }
    };
    Ok(visit.show(Page::new("", say!("kiosk.title"), body)).await)
}

fn card(person: &PublicPerson, now: i64) -> Markup {
    html! {
        article.card.person {
            div.who {
                h3 { bdi { (person.name) } }
                @if let PublicNews::Safe { age, .. } = person.news { p { (say!("person.years", n = age)) } }
            }
            div.entry {
                @match &person.news {
                    PublicNews::Safe { place, at, .. } => {
                        span.standing { (status("alive")) }
                        span.where { bdi { (place) } }
                        span.when { (since(*at, now)) }
                    }
                    PublicNews::Missing { at } => {
                        span.standing { (status("missing")) }
                        span.where { (say!("kiosk.missing")) }
                        span.when { (since(*at, now)) }
                    }
                    PublicNews::AskAtTheDesk => {
                        span.standing { (status("ask")) }
                        span.where { (say!("kiosk.ask")) }
                    }
                }
            }
        }
    }
}
