//! The other entries that a person's page shows: those that are the same person, might be, or are said not to be.

use std::cmp::Reverse;

use floodline_names::LIKELY;
use maud::{Markup, html};

use super::address;
use super::form::{self, hidden};
use super::marks::verdict_buttons;
use super::parts::{entry_line, traits};
use crate::device::Device;
use crate::entry::Entry;
use crate::people::{YEARS_OUT_FOR_A_STRANGER, follow_links};
use crate::problem::Outcome;

const HITS: u32 = 40;
/// How many possible duplicates are offered.
const SUGGESTIONS: usize = 5;

pub struct Others {
    /// Confirmed to be this person, newest first. The page's own entry is among them.
    pub same: Vec<Entry>,
    /// Alike, and not yet judged.
    maybe: Vec<Entry>,
    /// Alike, and judged to be somebody else, which may have been a mistake.
    rejected: Vec<Entry>,
}

impl Others {
    pub async fn find(device: &Device, entry: &Entry, now: i64) -> Outcome<Self> {
        let same = follow_links(device, vec![entry.clone()], now).await?;
        let mut others = Self { same, maybe: Vec::new(), rejected: Vec::new() };
        // A link may be written on the other entry alone, as `about` is, and then only its name leads to it.
        for hit in device.search(&entry.name, HITS, false).await?.hits {
            let is_new = |other: &Entry| others.same.iter().all(|known| known.id != other.id);
            let Some(other) = Entry::of_hit(&hit, now).filter(is_new) else { continue };
            let could_be = hit.score >= LIKELY && other.could_be(entry.age, &entry.sex, YEARS_OUT_FOR_A_STRANGER);
            match entry.verdict_on(&other) {
                Some(true) => others.same.push(other),
                Some(false) => others.rejected.push(other),
                None if could_be && others.maybe.len() < SUGGESTIONS => others.maybe.push(other),
                None => {}
            }
        }
        others.same.sort_by_key(|entry| Reverse(entry.at));
        Ok(others)
    }

    pub fn show(&self, entry: &Entry, now: i64) -> Markup {
        let verdict = |other: &Entry, buttons: Markup| {
            let contents = html! { (hidden("other", &other.id.to_string())) div.actions { (buttons) } };
            form::action(&(address(&entry.id) + "/link"), contents)
        };
        let card = |other: &Entry, buttons: Markup| {
            html! {
                article.card.person {
                    div.who { h3 { bdi { (other.name) } } p { (traits(other.age, &other.sex)) } }
                    (entry_line(other, &other.name, now))
                    (verdict(other, buttons))
                }
            }
        };
        let undo = |same: &str, words: String| html! { button.quiet name="same" value=(same) { (words) } };
        html! {
            @if self.same.len() > 1 { h2 { (say!("record.same_person")) } }
            @for other in self.same.iter().filter(|other| other.id != entry.id) {
                div.card.person {
                    (entry_line(other, &entry.name, now))
                    @if entry.verdict_on(other).is_some() { (verdict(other, undo("no", say!("record.unlink")))) }
                }
            }
            @if !self.maybe.is_empty() { h2 { (say!("record.maybe_same")) } }
            @for other in &self.maybe { (card(other, verdict_buttons())) }
            @if !self.rejected.is_empty() { h2 { (say!("record.rejected")) } }
            @for other in &self.rejected { (card(other, undo("yes", say!("record.relink")))) }
        }
    }
}
