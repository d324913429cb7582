//! The other entries that a person's page shows: those that are the same person, might be, or are said not to be.

use std::collections::{BTreeMap, BTreeSet};

use maud::{Markup, html};

use super::form::{self, hidden};
use super::icons::icon;
use super::marks::{verdict_buttons, verdicts_shown};
use super::parts::{self, entry_line, traits_of};
use super::photos;
use super::reasons::reasons;
use crate::address::address;
use crate::device::{Depth, Device};
use crate::entry::{Entry, EntryId, Source, Verdict};
use crate::matching::{self, Candidate};
use crate::news::Person;
use crate::people::Graph;
use crate::privacy::{Caution, cautions};
use crate::problem::Outcome;

/// How many possible duplicates are offered at a time.
const SUGGESTIONS: usize = 5;

pub struct Others {
    /// The page's own entry is among this person's.
    pub person: Person,
    /// Alike, or linked by a route that a "Not them" has broken, and not yet judged.
    maybe: Vec<Entry>,
    /// Judged to be somebody else, which may have been a mistake.
    rejected: Vec<Entry>,
    /// Judged both ways.
    disputed: Vec<Entry>,
    /// For each entry that was found by its name.
    probabilities: BTreeMap<EntryId, f32>,
    /// For the page's own entry, and each of the others that is shown.
    pub cautions: BTreeMap<EntryId, Caution>,
    /// The people of those entries.
    graph: Graph,
}

fn is_an_open_report(entry: &Entry) -> bool {
    entry.is_a_familys_report() && entry.status() != "reunited"
}

impl Others {
    /// `graph` is the one around `entry`, and `person` is the entry's.
    pub async fn find(device: &Device, entry: &Entry, person: Person, graph: &Graph, now: i64) -> Outcome<Self> {
        let mut linked: Vec<_> = graph.possibly(&entry.id).into_iter().chain(graph.neighbours(&entry.id)).collect();
        let mut placed: BTreeSet<_> = person.entries.iter().map(|entry| entry.id.clone()).collect();
        linked.retain(|id| !entry.links.contains_key(id) && !placed.contains(id));
        let mut candidates: Vec<_> = linked.into_iter().filter_map(|id| graph.shown(id).cloned()).collect();
        for id in entry.links.keys().filter(|id| !id.is_a_key() && !placed.contains(id)) {
            candidates.extend(Entry::read(device, id, now).await?);
        }
        let (mut alike, mut probabilities) = (Vec::new(), BTreeMap::new());
        for Candidate { entry: other, linkage, .. } in
            matching::candidates(device, &entry.person(), Depth::Best).await?
        {
            let is_shown = |other: &Entry| !other.expired && (linkage.is_likely || entry.verdict_on(other).is_some());
            if let Some(other) = other.filter(is_shown) {
                probabilities.entry(other.id.clone()).or_insert(linkage.probability);
                alike.push(other);
            }
        }
        // Guests who have left are offered last.
        alike.sort_by_key(|other| other.has_left());
        candidates.extend(alike);

        let candidates = crate::people::without_hidden_notes(device, candidates).await?;
        let mut others = Self {
            person,
            maybe: Vec::new(),
            rejected: Vec::new(),
            disputed: Vec::new(),
            cautions: BTreeMap::new(),
            graph: Graph::new(now),
            probabilities,
        };
        for other in candidates.into_iter().filter(|other| placed.insert(other.id.clone())) {
            match entry.verdict_on(&other) {
                Some(Verdict::Different) => others.rejected.push(other),
                // Another verdict keeps apart two entries that are linked.
                Some(Verdict::Disputed | Verdict::Same) => others.disputed.push(other),
                None => others.maybe.push(other),
            }
        }
        if entry.source != Source::Report {
            others.maybe.sort_by_key(|other| !is_an_open_report(other));
        }
        // A hit has only a summary, and so no photo.
        for other in others.maybe.iter_mut().take(SUGGESTIONS).filter(|other| other.appearance.awaits_photo) {
            *other = Entry::read(device, &other.id, now).await?.unwrap_or_else(|| other.clone());
        }
        let shown =
            others.maybe.iter().take(SUGGESTIONS).chain(&others.rejected).chain(&others.disputed).chain([entry]);
        let shown = shown.map(|entry| entry.id.clone()).collect();
        others.cautions = cautions(device, &mut others.graph, shown).await?;
        Ok(others)
    }

    /// Copies of one report, which shelters have imported or accepted while they were apart, count once.
    pub fn open_reports(&self) -> usize {
        let open = Vec::from_iter(self.maybe.iter().filter(|other| is_an_open_report(other)));
        let is_a_copy = |one: &Entry, of: &Entry| one.is_twin_of(of) || one.ties().shares_a_draft_with(of.ties());
        (0..open.len()).filter(|&at| !open[..at].iter().any(|earlier| is_a_copy(open[at], earlier))).count()
    }

    pub fn show(&self, entry: &Entry, now: i64) -> Markup {
        let verdict = |other: &Entry, buttons: Markup| {
            let contents = html! {
                (hidden("other", &other.id.to_string())) (verdicts_shown(entry, other)) div.actions { (buttons) }
            };
            form::action(&(address(&entry.id) + "/link"), contents)
        };
        let card = |other: &Entry, buttons: Markup| {
            html! {
                article.card.person {
                    div.who {
                        h3 { bdi { (other.title()) } }
                        p { (traits_of(other)) }
                        (parts::caution(self.cautions.get(&other.id)))
                    }
                    (entry_line(other, &other.name, now))
                    (parts::other_news(other, &self.graph, |_| false, now))
                    (reasons(&entry.person(), &other.person(), self.probabilities.get(&other.id).copied()))
                    (photos::side_by_side([entry, other]))
                    (verdict(other, buttons))
                }
            }
        };
        let undo = |same: &str, words: String| html! { button.quiet name="same" value=(same) { (words) } };
        html! {
            @if !self.disputed.is_empty() {
                h2 { (say!("record.verdicts_differ")) }
                p.notice.warning { (icon("warning")) (say!("record.verdicts_differ_why")) }
            }
            @for other in &self.disputed { (card(other, verdict_buttons())) }
            @if self.person.entries.len() > 1 { h2 { (say!("record.same_person")) } (parts::doubts(&self.person)) }
            @for other in self.person.entries.iter().filter(|other| other.id != entry.id) {
                div.card.person {
                    (entry_line(other, &entry.name, now))
                    (verdict(other, undo("no", say!("record.unlink"))))
                }
            }
            @if !self.maybe.is_empty() { h2 { (say!("record.maybe_same")) } }
            @for other in self.maybe.iter().take(SUGGESTIONS) { (card(other, verdict_buttons())) }
            @if self.maybe.len() > SUGGESTIONS { p { (say!("waiting.further", n = self.maybe.len() - SUGGESTIONS)) } }
            @if !self.rejected.is_empty() { h2 { (say!("record.rejected")) } }
            @for other in &self.rejected { (card(other, undo("yes", say!("record.relink")))) }
        }
    }
}
