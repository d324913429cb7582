//! What the pages need to list and count the standing searches, kept in memory so that no page reads them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

use floodline_api::{DeviceId, RecordView};
use tokio::sync::Notify;

use super::Watch;
use crate::entry::{EXPIRES, Entry, instant};
use crate::fields::field;

/// Why a report is no longer searched for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Staff who marked it so on this very device need not be told.
    Reunited {
        is_marked_here: bool,
    },
    Expired,
}

/// Whom a search is for, as its report or its row now says.
#[derive(Clone, Default)]
pub struct Sought {
    pub name: String,
    pub since: i64,
    /// Its family is not known to be at this desk, so it gives way to the others.
    pub is_imported: bool,
    pub ending: Option<Ending>,
    pub expires: Option<i64>,
}

impl Sought {
    pub fn of_report(view: &RecordView, report: &Entry, me: DeviceId) -> Self {
        let values = || view.fields.values().flatten();
        let mut statuses = view.fields.get("status").into_iter().flatten();
        let is_marked_here =
            statuses.any(|status| view.stamp("status", status).is_some_and(|it| it.by.writer.device == me));
        let reunited = (report.status() == "reunited").then_some(Ending::Reunited { is_marked_here });
        Self {
            // Somebody who has expired is named on no page.
            name: if report.expired { say!("waiting.name_hidden") } else { report.title() },
            expires: instant(&field(view, EXPIRES)),
            since: values().map(|value| value.at).min().unwrap_or(report.at),
            is_imported: report.imported.is_some(),
            ending: reunited.or(report.expired.then_some(Ending::Expired)),
        }
    }

    /// For a search with no report, or one whose report is not on this device now.
    pub fn of_row(watch: &Watch) -> Self {
        let name = if watch.name.is_empty() { say!("person.name_unknown") } else { watch.name.clone() };
        Self { name, since: watch.since, ..Self::default() }
    }
}

#[derive(Clone, Default)]
pub struct Card {
    pub sought: Sought,
    has_row: bool,
    is_stopped: bool,
    is_end_noted: bool,
    has_unread: bool,
    /// Some match that is shown needs attention, and not only the notice of one that has been erased.
    has_news_to_show: bool,
    has_undecided: bool,
    /// Some undecided match is an entry other than the report.
    has_possible_match: bool,
    has_confirmed: bool,
}

impl Card {
    pub fn is_open(&self) -> bool {
        !self.is_stopped && self.sought.ending.is_none()
    }

    /// A search that has ended comes back among the open ones until its news has been read.
    pub fn is_listed_as_open(&self) -> bool {
        self.is_open() || (self.has_unread && self.sought.ending != Some(Ending::Expired))
    }

    /// Whether staff have something to read or decide.
    pub fn needs_attention(&self) -> bool {
        match self.sought.ending {
            _ if self.has_unread && self.is_listed_as_open() => true,
            None => self.has_undecided && !self.is_stopped,
            Some(Ending::Expired) if self.is_stopped => false,
            Some(ending) => ending != Ending::Reunited { is_marked_here: true } && !self.is_end_noted,
        }
    }

    fn rank(&self) -> impl Ord + use<> {
        let is_only_a_notice = self.has_unread && !self.has_news_to_show;
        (
            !self.needs_attention(),
            self.sought.is_imported,
            is_only_a_notice,
            !self.has_confirmed,
            Reverse(self.sought.since),
        )
    }
}

/// One page of the open searches, or of those that have ended.
pub struct Listed {
    pub cards: Vec<(String, Card)>,
    pub total: usize,
}

/// How many cards need attention, and the first of them.
#[derive(Default)]
pub struct Alerts {
    pub count: usize,
    pub first: Option<Sought>,
    /// Unless the first is a search with no report.
    pub first_report: Option<crate::entry::EntryId>,
    pub first_has_possible_match: bool,
}

#[derive(Default)]
pub struct Cards {
    state: Mutex<State>,
    adopted_camps: Mutex<Vec<String>>,
    /// Wakes the task when a page has asked for a run.
    pub(super) requested: Notify,
}

#[derive(Default)]
struct State {
    cards: BTreeMap<String, Card>,
    is_complete: bool,
    requested: BTreeSet<String>,
    /// The entries that are erased, and the searches for people who are, which have no cards.
    erased: BTreeSet<String>,
}

impl State {
    fn describe(&mut self, id: String, sought: Sought) {
        if !self.erased.contains(&id) {
            self.cards.entry(id).or_default().sought = sought;
        }
    }
}

impl Cards {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The other camps whose reports stand here, because they have no shelter.
    pub(super) fn adopted_camps(&self) -> MutexGuard<'_, Vec<String>> {
        self.adopted_camps.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Those that need attention come first, and then the latest.
    pub fn list(&self, are_open: bool, from: usize, most: usize) -> Listed {
        let state = self.state();
        let mut all: Vec<_> = state.cards.iter().filter(|(_, card)| card.is_listed_as_open() == are_open).collect();
        let (total, end) = (all.len(), from.saturating_add(most));
        if end < total {
            all.select_nth_unstable_by_key(end, |&(id, card)| (card.rank(), id));
            all.truncate(end);
        }
        all.sort_unstable_by_key(|&(id, card)| (card.rank(), id));
        let page = all.iter().skip(from).take(most).map(|&(id, card)| (id.clone(), card.clone()));
        Listed { cards: page.collect(), total }
    }

    pub fn alerts(&self, are_open: bool) -> Alerts {
        let state = self.state();
        let alerting =
            || state.cards.iter().filter(|(_, card)| card.is_listed_as_open() == are_open && card.needs_attention());
        let (id, first) = alerting().min_by_key(|(_, card)| card.rank()).unzip();
        Alerts {
            count: alerting().count(),
            first: first.map(|card| card.sought.clone()),
            first_report: id.and_then(|id| id.parse().ok()),
            first_has_possible_match: first.is_some_and(|card| card.is_open() && card.has_possible_match),
        }
    }

    /// Whether the reports have been read since the device started, and since its feed last skipped changes.
    pub fn is_complete(&self) -> bool {
        self.state().is_complete
    }

    pub(super) fn set_complete(&self, is_complete: bool) {
        self.state().is_complete = is_complete;
    }

    /// Has a search run next, if there is one with this id.
    pub fn request_run(&self, id: &str) {
        let mut state = self.state();
        if state.cards.contains_key(id) {
            state.requested.insert(id.into());
            self.requested.notify_one();
        }
    }

    pub(super) fn take_requests(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.state().requested)
    }

    pub(super) fn has_row(&self, id: &str) -> bool {
        self.state().cards.get(id).is_some_and(|card| card.has_row)
    }

    pub(super) fn ids(&self) -> Vec<String> {
        self.state().cards.keys().cloned().collect()
    }

    /// The searches whose reports have reached their expiry in this period, of which no write tells.
    pub(super) fn expiring(&self, period: std::ops::RangeInclusive<i64>) -> Vec<String> {
        let is_due = |card: &Card| card.sought.expires.is_some_and(|expiry| period.contains(&expiry));
        self.state().cards.iter().filter(|(_, card)| is_due(card)).map(|(id, _)| id.clone()).collect()
    }

    pub(super) fn describe(&self, id: &str, sought: Sought) {
        self.state().describe(id.into(), sought);
    }

    pub(super) fn set_erased(&self, erased: BTreeSet<String>) {
        let mut state = self.state();
        state.cards.retain(|id, _| !erased.contains(id));
        state.erased = erased;
    }

    pub(super) fn is_erased(&self, id: &str) -> bool {
        self.state().erased.contains(id)
    }

    /// Pages run on other threads, and see all of these or none.
    pub(super) fn describe_all(&self, reports: Vec<(String, Sought)>) {
        let mut state = self.state();
        for (id, sought) in reports {
            state.describe(id, sought);
        }
    }

    pub(super) fn follow_row(&self, id: &str, watch: Option<&Watch>) {
        let mut state = self.state();
        if let Some(watch) = watch.filter(|_| !state.erased.contains(id)) {
            let new = || Card { sought: Sought::of_row(watch), ..Card::default() };
            let card = state.cards.entry(id.into()).or_insert_with(new);
            (card.is_stopped, card.is_end_noted) = (watch.is_stopped, watch.is_end_noted);
            card.has_row = true;
            card.has_unread = watch.matches.iter().any(|found| found.needs_attention(false));
            card.has_news_to_show = watch.shown().any(|found| found.needs_attention(true));
            card.has_undecided = watch.shown().any(|found| found.verdict.is_none());
            let mut undecided = watch.shown().filter(|found| found.verdict.is_none());
            card.has_possible_match = undecided.any(|found| Some(found.entry.record) != watch.report);
            card.has_confirmed = watch.shown().any(|found| found.verdict == Some(true));
        } else if let Some(card) = state.cards.get_mut(id) {
            *card = Card { sought: std::mem::take(&mut card.sought), ..Card::default() };
        }
    }

    pub(super) fn remove(&self, id: &str) {
        self.state().cards.remove(id);
    }
}
