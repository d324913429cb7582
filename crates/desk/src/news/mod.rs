//! A person's latest news. Every page, alert and export takes it from `Person`, so that none can disagree with another.

mod account;
mod components;
mod duplicates;
mod guests;
mod order;
mod shown;
mod timing;

use std::cmp::Reverse;
use std::collections::BTreeSet;

pub use self::account::{
    BEFORE_REUNION, ShownAccount, Side, account_writers, date_of, has_a_place_apart, has_rival_statuses,
    is_account_field, undoing_reunion,
};
pub use self::guests::{guests_timing, last_listed};
pub use self::timing::{Clock, Timing};
use crate::entry::{DISPUTED, EVERY_STATUS, Entry, EntryId, Source};
use crate::seen::FUTURE_S;

/// So that the list of labels travels with a record's summary. Each takes three more characters than its own.
const MAX_FOLLOWS_CHARS: usize = 158;

/// The entries that are confirmed to be one person's.
#[derive(Clone)]
pub struct Person {
    /// The latest news first.
    pub entries: Vec<Entry>,
    /// How many of them no other is known to be later than.
    latest: usize,
    duplicates: BTreeSet<EntryId>,
    /// One of the entries is linked to another that a verdict keeps apart from this person.
    pub is_contested: bool,
}

/// What has become of a person, as the totals count it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Missing,
    Found,
    Dead,
    /// Dead by one account, and alive by another.
    Disputed,
}

impl Person {
    /// Decides the latest news. An entry is later than whatever it answers, whatever the clocks say. Clocks decide
    /// only the rest, and only where they can be trusted to. If that leaves several, they are all the latest.
    pub fn new(entries: Vec<Entry>, now: i64) -> Self {
        let duplicates = duplicates::among(&entries);
        let latest = order::latest(&entries, &duplicates, now);
        let mut entries: Vec<_> = entries.into_iter().enumerate().collect();
        entries.sort_by_key(|(at, entry)| {
            let is_latest = latest.contains(at);
            let is_misdated = entry.at > now.saturating_add(FUTURE_S);
            (
                !is_latest,
                is_latest && entry.says("dead"),
                is_misdated,
                Reverse(entry.last_listed.unwrap_or(entry.at).max(entry.at)),
                entry.id.clone(),
            )
        });
        let entries = entries.into_iter().map(|(_, entry)| entry).collect();
        Self { entries, latest: latest.len(), duplicates, is_contested: false }
    }

    /// The same person with only some of their entries, and with all that are the latest news.
    pub fn with_only(&self, is_wanted: impl Fn(&Entry) -> bool) -> Self {
        let others = self.entries[self.latest..].iter().filter(|entry| is_wanted(entry));
        let entries = Vec::from_iter(self.latest().iter().chain(others).cloned());
        let is_unchanged = entries.len() == self.entries.len();
        let duplicates = if is_unchanged { self.duplicates.clone() } else { duplicates::among(&entries) };
        Self { entries, duplicates, ..*self }
    }

    /// Nothing if no entry has a status.
    pub fn fate(&self) -> Option<Fate> {
        Some(match self.status() {
            _ if self.is_missing() => Fate::Missing,
            _ if !self.latest().iter().any(Entry::has_news) => return None,
            "dead" => Fate::Dead,
            _ if self.latest().iter().any(|entry| entry.says("dead")) => Fate::Disputed,
            _ => Fate::Found,
        })
    }

    pub fn is_latest(&self, entry: &EntryId) -> bool {
        self.latest().iter().any(|latest| latest.id == *entry)
    }

    /// Whether several entries could each be the latest news, and they differ.
    pub fn has_unknown_order(&self) -> bool {
        let latest = self.latest();
        let has_moved = latest.iter().any(|entry| entry.place.key() != latest[0].place.key());
        latest.len() > 1 && (self.status() == DISPUTED || has_moved)
    }

    /// At least one entry. There are several where their order is not known, and then all must be shown.
    pub fn latest(&self) -> &[Entry] {
        &self.entries[..self.latest]
    }

    /// What the latest entries agree on, or else `DISPUTED`. So it is "dead" only if nothing as late says otherwise.
    pub fn status(&self) -> &str {
        let mut statuses = self.latest().iter().map(Entry::status).filter(|status| *status != "unknown");
        let first = statuses.next().unwrap_or("unknown");
        let is_safe = |status| matches!(status, "alive" | "sheltered");
        if statuses.all(|status| status == first || (is_safe(status) && is_safe(first))) { first } else { DISPUTED }
    }

    /// Whether this is a second import of another of the person's entries.
    pub fn is_duplicate(&self, entry: &Entry) -> bool {
        self.duplicates.contains(&entry.id)
    }

    /// Whether any of the latest news says so.
    pub fn is_missing(&self) -> bool {
        self.latest().iter().any(|entry| entry.says("missing"))
    }

    /// What a new account says that it `follows`, if its writer was shown this person.
    pub fn labels(&self) -> Vec<String> {
        let mut chars = 0;
        let fits = |label: &String| {
            chars += label.len() + 3;
            chars <= MAX_FOLLOWS_CHARS
        };
        [EVERY_STATUS.into()].into_iter().chain(self.entries.iter().flat_map(Entry::labels)).take_while(fits).collect()
    }

    /// The report if there is one, because a family spells the name best.
    pub fn principal(&self) -> &Entry {
        let rank = |entry: &&Entry| (entry.name.is_empty(), entry.source != Source::Report, self.is_duplicate(entry));
        self.entries.iter().min_by_key(rank).expect("a person has an entry")
    }

    /// The entry whose age is given as the person's.
    pub fn aged(&self) -> &Entry {
        let mut entries = [self.principal()].into_iter().chain(&self.entries);
        entries.find(|entry| entry.age.is_some()).unwrap_or(self.principal())
    }

    pub fn age(&self) -> Option<u32> {
        self.aged().age
    }

    pub fn sex(&self) -> &str {
        let mut sexes = [self.principal()].into_iter().chain(&self.entries).map(|entry| &*entry.sex);
        sexes.find(|sex| !sex.is_empty()).unwrap_or("")
    }
}
