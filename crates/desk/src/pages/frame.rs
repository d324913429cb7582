//! What is around every page: the way to the others, and news that must not be missed.

use axum::Extension;
use axum::extract::Query;
use axum::response::{IntoResponse, Redirect, Response};
use floodline_api::Written;
use maud::{DOCTYPE, Markup, html};

use super::banner::{banner, notice};
use super::form::Typed;
use super::icons::icon;
use super::parts::ticks;
use crate::address::escaped;
use crate::entry::EntryId;
use crate::problem::{Outcome, Problem};
use crate::stash::TOKEN;
use crate::visit::{LOCKED, Visit, Visitor};
use crate::words::term;
use crate::{sent, tray};

/// Each is its page's address, icon and wording.
const SECTIONS: [&str; 17] = [
    "find", "waiting", "report", "sighting", "rosters", "supplies", "missing", "messages", "tray", "overview", "sent",
    "exchange", "status", "devices", "erasures", "staff", "password",
];
/// The sections that other devices do not have.
const AT_SHELTERS: [&str; 3] = ["tray", "devices", "erasures"];
pub const TRAY: &str = "/tray";
/// How many sections fit along the bottom of a phone.
const AT_HAND: usize = 4;

pub struct Page {
    section: &'static str,
    title: String,
    body: Markup,
    is_live: bool,
}

impl Page {
    /// A browser's history keeps the title, so it must not have a person's name.
    pub fn new(section: &'static str, title: String, body: Markup) -> Self {
        Self { section, title, body, is_live: false }
    }

    /// The script asks for it again every few seconds, and swaps in the parts marked `data-live`.
    pub fn live(self) -> Self {
        Self { is_live: true, ..self }
    }
}

impl Visit {
    /// The values after the address's `?`. For staff, those that its token stands for are among them.
    pub fn query(&self) -> Typed {
        let mut query: Typed = Query::try_from_uri(&self.uri).map(|query| query.0).unwrap_or_default();
        if self.staff.is_some() {
            let stashed = self.desk.staff_stash.get(query.get(TOKEN));
            query.0.extend(stashed.into_iter().flatten());
        }
        query
    }

    /// An address for staff, whose values stay out of the browser's history.
    pub fn address_with(&self, path: &str, values: &[(&str, &str)]) -> String {
        format!("{path}?{TOKEN}={}", self.desk.staff_stash.put(values))
    }

    pub async fn show(&self, page: Page) -> Markup {
        self.show_with(page, None).await
    }

    pub async fn show_with(&self, page: Page, problem: Option<&Problem>) -> Markup {
        let Page { section, title, body, is_live } = page;
        let (is_staff, sections) = (self.staff.is_some(), Vec::from_iter(self.sections()));
        let refresh = match is_live {
            true => self.uri.to_string(),
            false => format!("/news?section={section}&sent={}", escaped(self.query().get("sent"))),
        };
        let news = if is_staff {
            self.news(section).await
        } else {
            html! {}
        };
        html! {
            (DOCTYPE)
            html lang=(say!("language")) dir=(say!("direction")) {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    meta name="theme-color" content="#0b2a3c";
                    title { (title) " · " (say!("product")) }
                    link rel="stylesheet" href="/desk.css";
                    link rel="icon" href="/desk.svg";
                    script src="/desk.js" defer {}
                }
                body.staff[is_staff].public[!is_staff] data-refresh=[is_staff.then_some(refresh)]
                    data-offline=(say!("problem.offline")) data-locked=(say!("frame.locked_offline"))
                    data-lock-cookie=(self.cookie_name(LOCKED)) data-rank=[is_staff.then(|| self.rank())] {
                    a.skip href="#main" { (say!("frame.skip")) }
                    header {
                        a.brand href="/" { img src="/desk.svg" alt="" width="32" height="32"; (say!("product")) }
                        p.here { (self.whereabouts()) }
                        @if is_staff {
                            nav aria-label=(say!("frame.sections")) {
                                @for (at, name) in sections.iter().enumerate() { (link(name, section, at < AT_HAND)) }
                                (link("more", if sections.iter().take(AT_HAND).any(|it| *it == section) { section } else { "more" }, true))
                            }
                            (sign_out(self.staff_name()))
                        }
                    }
                    main #main {
                        p #stale .notice.warning role="status" hidden { (say!("frame.stale")) }
                        @if is_staff {
                            p #locked .notice.warning role="status" {
                                span { (say!("frame.locked")) " " a href="/sign-in" target="_blank" { (say!("frame.unlock")) } }
                            }
                        }
                        (news)
                        p #problem .notice.danger role="alert" tabindex="-1" hidden[problem.is_none()] {
                            @if let Some(problem) = problem { (problem.advice) }
                        }
                        (body)
                    }
                }
            }
        }
    }

    /// Notes a write, and goes on to a page that shows its ticks.
    pub async fn wrote(&self, written: &Written, entry: EntryId, what: String, next: &str) -> Redirect {
        sent::note(&self.device, written, entry, what, self.staff_name().into()).await;
        Redirect::to(&format!("{next}{}sent={}", if next.contains('?') { '&' } else { '?' }, written.update))
    }

    /// After a failure, shows the form again with what was typed.
    pub async fn or_again(&self, outcome: Outcome<impl IntoResponse>, form: Page) -> Response {
        match outcome {
            Ok(response) => response.into_response(),
            Err(problem) => (problem.status, self.show_with(form, Some(&problem)).await).into_response(),
        }
    }

    pub async fn problem_page(&self, problem: Problem) -> Response {
        let body = html! {
            h1 { (say!("problem.title")) }
            p.lead { (say!("problem.go_back")) }
            a.button href="/" { (icon("find")) (say!("section.find")) }
        };
        (problem.status, self.show_with(Page::new("", say!("problem.title"), body), Some(&problem)).await)
            .into_response()
    }

    fn sections(&self) -> impl Iterator<Item = &'static str> {
        let is_offered = |section: &&str| match *section {
            // An administrator sets every password under "staff".
            "password" => self.token.is_some() && !self.may_open("/staff"),
            _ => self.may_open(&address_of(section)) && (self.is_at_a_shelter() || !AT_SHELTERS.contains(section)),
        };
        SECTIONS.into_iter().filter(is_offered)
    }

    pub(super) fn whereabouts(&self) -> Markup {
        let (claims, fleet) = (self.desk.handle.claims(), self.desk.handle.fleet());
        let camp = claims.camp.and_then(|camp| fleet.camp_name(camp));
        html! { @if let Some(camp) = camp { bdi { (camp) } " · " } bdi { (claims.name) } }
    }

    /// A page is still worth showing if these cannot be had.
    async fn news(&self, section: &str) -> Markup {
        let mut just_sent = None;
        if let Ok(update) = self.query().get("sent").parse() {
            let noted = self.recent_writes().await.unwrap_or_default().into_iter().find(|sent| sent.update == update);
            just_sent = noted.zip(self.device.stage(update).await.ok());
        }
        let mut in_tray = 0;
        if self.is_at_a_shelter() && self.sees_everybody() && section != "tray" {
            in_tray = self.device.rows(|rows| Ok(tray::tickets(rows).len())).await.unwrap_or_default();
        }
        html! {
            // An alert may name a protected person, so a page for paper has none, and nor has a volunteer's.
            @if self.sees_everybody() && !self.uri.path().ends_with("/print") {
                div #alerts data-live role="status" {
                    @if section != "waiting" { (banner(&self.desk.cards)) }
                    @let unread = self.desk.inbox.count();
                    @if section != "messages" && unread > 0 { (notice("/messages", say!("case.alert", n = unread))) }
                    @if in_tray > 0 { (notice(TRAY, say!("tray.alert", n = in_tray))) }
                }
            }
            div #just-sent data-live role="status" {
                @if let Some((sent, stage)) = just_sent { p.notice.done { span { (sent.what) } (ticks(stage)) } }
            }
        }
    }
}

fn address_of(section: &str) -> String {
    format!("/{}", if section == "find" { "" } else { section })
}

fn link(section: &str, current: &str, at_hand: bool) -> Markup {
    html! {
        a.at-hand[at_hand] data-section=(section) href=(address_of(section))
            aria-current=[(section == current).then_some("page")] {
            (icon(section)) span { (term("section", section)) }
        }
    }
}

fn sign_out(name: &str) -> Markup {
    html! {
        form.sign-out method="post" action="/sign-out" {
            p { (say!("staff.signed_in", name = name)) }
            button { (icon("lock")) (say!("staff.sign_out")) }
        }
    }
}

pub async fn news(Extension(visit): Visitor) -> Markup {
    visit.news(visit.query().get("section")).await
}

/// The sections that do not fit along the bottom of a phone.
pub async fn more(Extension(visit): Visitor) -> Markup {
    let body = html! {
        h1 { (say!("section.more")) }
        div.tiles { @for section in visit.sections().skip(AT_HAND) { (link(section, "", false)) } }
        (sign_out(visit.staff_name()))
    };
    visit.show(Page::new("more", say!("section.more"), body)).await
}
