//! How much a search or a list covered, and how fresh the news from each camp is.

use floodline_api::{CampNews, Coverage, HeldBack, Scope};
use maud::{Markup, html};

use crate::device::Device;
use crate::words::ago;

/// News older than this is marked as old.
const OLD_NEWS_S: u64 = 24 * 3600;

pub fn show(coverage: &Coverage, device: &Device) -> Markup {
    html! {
        h2 { (say!("coverage.title")) }
        p {
            (scope(coverage.scope, device))
            @if let Some(neighbour) = &coverage.copy_of { " " (say!("coverage.copy_of", device = neighbour)) }
        }
        (held_back(coverage.held_back.as_ref()))
        (camps(&coverage.news))
    }
}

/// A phone is often named after its volunteer, and the public has no use for where each device is.
pub fn show_to_the_public(mut coverage: Coverage, device: &Device) -> Markup {
    coverage.news.iter_mut().for_each(|camp| camp.device = None);
    show(&coverage, device)
}

pub fn held_back(held: Option<&HeldBack>) -> Markup {
    html! {
        @if let Some(held) = held { p.notice { (say!("coverage.held_back", devices = held.waits_for.join(", "))) } }
    }
}

pub fn scope(scope: Scope, device: &Device) -> String {
    match scope {
        Scope::AllArrived => say!("coverage.all_arrived"),
        _ if device.handle.claims().role.is_vehicle() => say!("coverage.not_the_cargo"),
        Scope::Recent => say!("coverage.recent"),
        Scope::OwnRecords => say!("coverage.own_records"),
    }
}

/// The longest silent first.
pub fn camps(news: &[CampNews]) -> Markup {
    let mut news: Vec<_> = news.iter().collect();
    news.sort_by_key(|camp| std::cmp::Reverse(camp.age_s.unwrap_or(u64::MAX)));
    html! {
        ul.camps {
            @for camp in news {
                li.old[camp.age_s.is_none_or(|age| age > OLD_NEWS_S)] {
                    bdi { (camp.camp) } " " span {
                        @if let Some(age) = camp.age_s { (ago(age)) }
                        @else if !camp.clock_suspect { (say!("coverage.never")) }
                        @if camp.clock_suspect { " " (say!("coverage.clock_suspect")) }
                    }
                    @if let Some(device) = &camp.device { " " small { (say!("coverage.from", device = device)) } }
                }
            }
        }
    }
}
