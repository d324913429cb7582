//! The notices that tell staff, on any page, that a waiting family has news.

use maud::{Markup, html};

use super::icons::icon;
use crate::watches::{Cards, Ending, Sought};

/// The page of searches that have ended.
pub const ENDED: &str = "/waiting?ended=";

/// What every other page of the staff's says, if any family has news.
pub fn banner(cards: &Cards) -> Markup {
    let (open, ended) = (cards.alerts(true), cards.alerts(false));
    let names_the_ended =
        ended.count == 1 && ended.first.iter().any(|it| matches!(it.ending, Some(Ending::Reunited { .. })));
    open.first_report
        .iter()
        .chain(ended.first_report.iter().filter(|_| names_the_ended))
        .for_each(crate::witness::shows);
    html! {
        @if let Some(Sought { name, .. }) = &open.first {
            (notice("/waiting", match (open.first_has_possible_match, open.count - 1) {
                (true, 0) => say!("waiting.alert", name = name),
                (true, others) => say!("waiting.alerts", n = others, name = name),
                (false, 0) => say!("waiting.alert_news", name = name),
                (false, others) => say!("waiting.alerts_news", n = others, name = name),
            }))
        }
        @if ended.count > 1 { (notice(ENDED, say!("waiting.ended_unread", n = ended.count))) }
        @else if let Some(sought) = &ended.first { (notice(ENDED, why_it_ended(sought))) }
    }
}

pub fn notice(address: &str, words: String) -> Markup {
    html! { a.notice.match href=(address) { (icon("waiting")) span { (words) } span.go { (say!("waiting.look")) } } }
}

pub fn why_it_ended(sought: &Sought) -> String {
    match sought.ending {
        Some(Ending::Reunited { .. }) => say!("waiting.ended_reunited", name = sought.name),
        Some(Ending::Expired) => say!("waiting.ended_expired"),
        None => say!("waiting.ended_stopped"),
    }
}
