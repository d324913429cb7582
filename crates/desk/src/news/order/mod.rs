//! Which of a person's entries are the latest news. It is decided in three steps, and none feeds back into an earlier one:
//!
//! 1. Accounts of the person are ordered. Any part of that order which runs in a circle is left out.
//! 2. A check-out takes the place of the sightings that it ends.
//! 3. Reports as filed, which say only that a family has no news, are weighed against the result.
//!
//! The order is defined between every two accounts, but a person can have thousands. So each account is tried first
//! against those that are likeliest to be later, and the work is usually linear. `tests.rs` has the plain definition.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{DeviceId, UpdateId};

use super::components::Components;
use super::shown::Shown;
use super::timing::{Clock, Timing};
use crate::entry::{Entry, EntryId, Source};
use crate::seen::{CLOCKS_AGREE_WITHIN_S, FUTURE_S};

/// The positions of the entries that no other is known to be later than. There is at least one.
pub fn latest(entries: &[Entry], duplicates: &BTreeSet<EntryId>, now: i64) -> BTreeSet<usize> {
    let order = Order::new(entries, now);
    let entry = |account: usize| order.accounts[account].entry;
    let distinct = order.newest_first.iter().copied().filter(|&it| !duplicates.contains(&entry(it).id));
    let (reports, news): (Vec<_>, Vec<_>) = distinct.partition(|&it| entry(it).is_as_filed);

    let stays = Vec::from_iter(news.iter().copied().filter(|&it| entry(it).source == Source::Guest));
    let mut latest = BTreeSet::new();
    for account in order.maximal(&news) {
        let check_outs = Vec::from_iter(stays.iter().copied().filter(|&guest| ends(entry(guest), entry(account))));
        latest.extend(if check_outs.is_empty() { vec![account] } else { check_outs });
    }

    let has_a_death = latest.iter().any(|&it| entry(it).says("dead"));
    let is_answered = |report| news.iter().any(|&it| order.is_later(it, report) || ends(entry(it), entry(report)));
    let open = Vec::from_iter(reports.iter().copied().filter(|&report| !has_a_death && !is_answered(report)));
    latest.retain(|&it| {
        let rivals = if entry(it).has_news() { &open } else { &reports };
        !rivals.iter().any(|&report| order.is_later(report, it))
    });
    latest.extend(order.maximal(&open));

    match latest.is_empty() {
        // A faulty client has called each entry a copy of another.
        true => (0..entries.len()).collect(),
        false => latest.into_iter().map(|account| order.accounts[account].position).collect(),
    }
}

/// One of an entry's concurrent statuses.
#[derive(Clone, Copy)]
struct Account<'a> {
    entry: &'a Entry,
    /// That of the entry among the person's.
    position: usize,
    timing: &'a Timing,
}

impl Account<'_> {
    /// No comparison takes it to begin later than this.
    fn begins(&self) -> i64 {
        self.timing.span().from.max(self.entry.last_listed.unwrap_or(i64::MIN))
    }

    fn update(&self) -> Option<UpdateId> {
        if let Clock::Writer(update) = self.timing.clock { Some(update) } else { None }
    }
}

struct Order<'a> {
    accounts: Vec<Account<'a>>,
    /// All of them, by their times alone. It decides only which are tried first.
    newest_first: Vec<usize>,
    shown: Shown,
    /// For each account, itself and those that other copies of a guest's row give of the same thing.
    tellings: Vec<Vec<usize>>,
    now: i64,
    #[cfg(test)]
    comparisons: std::cell::Cell<usize>,
}

/// What is latest among some accounts, by each of the measures that `is_dated_later` goes by.
struct Frontier {
    begins: i64,
    /// Each device's undated account with the highest number, and that number.
    last_written: BTreeMap<DeviceId, (u32, usize)>,
}

impl<'a> Order<'a> {
    fn new(entries: &'a [Entry], now: i64) -> Self {
        let of_entry = |(position, entry): (usize, &'a Entry)| {
            entry.timings.iter().map(move |timing| Account { entry, position, timing })
        };
        let accounts: Vec<_> = entries.iter().enumerate().flat_map(of_entry).collect();
        let mut newest_first = Vec::from_iter(0..accounts.len());
        newest_first.sort_by_cached_key(|&at| Reverse((accounts[at].begins(), accounts[at].update(), at)));
        let is_dated = accounts.iter().map(|account| account.timing.seen.is_some()).collect();
        let shown = Shown::new(listed_by_each(&accounts), is_dated, newest_first.iter().rev().copied());
        let copied = Vec::from_iter((0..accounts.len()).filter(|&at| accounts[at].entry.source == Source::Guest));
        let tellings = |at: usize| {
            let own = accounts[at].entry;
            let copies = copied.iter().copied().take_while(|_| !own.twin.copies.is_empty());
            copies.filter(|&other| repeats(own, accounts[other].entry)).chain([at]).collect()
        };
        Self {
            tellings: (0..accounts.len()).map(tellings).collect(),
            accounts,
            newest_first,
            shown,
            now,
            #[cfg(test)]
            comparisons: Default::default(),
        }
    }

    fn is_a_death(&self, account: usize) -> bool {
        self.accounts[account].entry.says("dead")
    }

    /// Whether the writer of `one` knew of `other`, from any copy. Only a writer who was shown a death itself knew of it.
    fn knew_of(&self, one: usize, other: usize) -> bool {
        let knows = if self.is_a_death(other) { Shown::lists } else { Shown::reaches };
        self.tellings[other].iter().any(|&telling| knows(&self.shown, one, telling))
    }

    /// An account is later than what its writer had been shown, unless it says when the person was seen.
    fn answers(&self, one: usize, other: usize) -> bool {
        let is_of_now = self.accounts[one].timing.seen.is_none() || !self.accounts[other].entry.has_news();
        is_of_now && self.knew_of(one, other) && !self.shown.reaches(other, one)
    }

    /// Importing a row again is no news. So whatever is later than one copy of a row is later than them all.
    fn is_later(&self, one: usize, other: usize) -> bool {
        #[cfg(test)]
        self.comparisons.update(|count| count + 1);
        let (ours, theirs) = (&self.tellings[one], &self.tellings[other]);
        let any_later = |ours: &[usize], theirs: &[usize]| {
            ours.iter().any(|&one| theirs.iter().any(|&other| self.is_told_later(one, other)))
        };
        any_later(ours, theirs) && (ours.len() == 1 || !(ours.contains(&other) || any_later(theirs, ours)))
    }

    fn is_told_later(&self, one: usize, other: usize) -> bool {
        let (ours, theirs) = (self.accounts[one], self.accounts[other]);
        let is_dated_later = || is_dated_later(ours, theirs, || self.knew_of(one, other), self.now);
        ours.position != theirs.position
            && ours.entry.has_news()
            && (self.answers(one, other) || (!self.answers(other, one) && is_dated_later()))
    }

    /// Whether `one`, which is later than `other`, may take its place. Any account may, unless `other` is a death. That
    /// takes a writer who knew of the death, or somebody who has since seen the person.
    fn may_hide(&self, one: usize, other: usize) -> bool {
        let (ours, theirs) = (self.accounts[one], self.accounts[other]);
        if !self.is_a_death(other) || self.knew_of(one, other) {
            return true;
        }
        match ours.timing.seen {
            _ if ours.timing.is_from_a_file => are_notes_on_one_person(ours.entry, theirs.entry),
            Some(seen) => seen.is_after_in_every_zone(theirs.timing.span()),
            // A form that lists what it showed may have been opened, or first saved, before the death was logged.
            None => ours.timing.follows.is_empty(),
        }
    }

    fn frontier(&self, among: &[usize]) -> Frontier {
        let mut frontier = Frontier { begins: i64::MIN, last_written: BTreeMap::new() };
        for &at in among.iter().flat_map(|&it| &self.tellings[it]) {
            let account = self.accounts[at];
            frontier.begins = frontier.begins.max(account.begins());
            if let Some(update) = account.update().filter(|_| account.timing.seen.is_none()) {
                let last = frontier.last_written.entry(update.writer.device).or_insert((update.seq, at));
                *last = (update.seq, at).max(*last);
            }
        }
        frontier
    }

    /// The last undated account that this one's device wrote, if that came after it.
    fn written_after(&self, account: usize, frontier: &Frontier) -> Option<usize> {
        let update = self.accounts[account].update()?;
        frontier.last_written.get(&update.writer.device).filter(|last| last.0 > update.seq).map(|last| last.1)
    }

    /// False only if none of the accounts behind that frontier `is_later` than this one.
    fn may_have_a_later(&self, account: usize, frontier: &Frontier) -> bool {
        let Account { entry, timing, .. } = self.accounts[account];
        let may_answer = |lister: usize| self.accounts[lister].timing.seen.is_none() || !entry.has_news();
        frontier.begins > timing.span().until
            || (frontier.begins == timing.span().until && entry.is_as_filed)
            || self.written_after(account, frontier).is_some()
            || self.tellings[account].len() > 1
            || self.shown.listers(account).any(may_answer)
    }

    /// Those of some accounts that none of the others is later than. In a circle some time must be wrong, so no time
    /// counts there. Answers still do, since they alone cannot make a circle.
    fn maximal(&self, among: &[usize]) -> Vec<usize> {
        let (frontier, is_among) = (self.frontier(among), BTreeSet::from_iter(among));
        let rivals = |it: usize| (if self.may_have_a_later(it, &frontier) { among } else { &[] }).iter().copied();
        // A circle through an account has only accounts that are later than it, and a recent one has few of those.
        let mut circles = Components::new(self.accounts.len());
        let mut counts_against = |later: usize, earlier: usize| {
            self.answers(later, earlier) || {
                circles.explore(later, rivals, |one, other| self.is_later(other, one));
                circles.of(later) != circles.of(earlier)
            }
        };
        let mut is_hidden = |it: usize| {
            let answers = self.shown.listers(it).filter(|&lister| self.answers(lister, it));
            let likeliest = answers.chain(self.written_after(it, &frontier)).filter(|other| is_among.contains(other));
            let mut later = likeliest.chain(rivals(it)).filter(|&other| self.is_later(other, it));
            later.any(|other| self.may_hide(other, it) && counts_against(other, it))
        };
        let mut standing = Vec::from_iter(among.iter().copied().filter(|&it| !is_hidden(it)));
        // Nothing is lost if a death gives way to later news of it, for as long as that news stands.
        let deaths = Vec::from_iter(standing.iter().copied().filter(|&it| self.is_a_death(it)));
        standing.retain(|&it| {
            !self.may_have_a_later(it, &frontier)
                || !deaths.iter().any(|&death| self.is_later(death, it) && counts_against(death, it))
        });
        standing
    }
}

/// Whether two copies of a guest's row say the same.
fn repeats(one: &Entry, other: &Entry) -> bool {
    one.twin.copies.contains(&other.id)
        && one.statuses == other.statuses
        && !(one.twin.is_outdated || other.twin.is_outdated)
        && (one.twin.is_redundant || other.twin.is_redundant || one.place.key() == other.place.key())
}

/// Whether another system has both under one person. It showed the earlier to the writer of the later.
fn are_notes_on_one_person(one: &Entry, other: &Entry) -> bool {
    let both = one.imported.as_ref().zip(other.imported.as_ref()).filter(|(a, b)| a.is_pfif && b.is_pfif);
    both.is_some_and(|(a, b)| {
        (one.about.is_some() && one.about == other.about) || (a.person_key.is_some() && a.person_key == b.person_key)
    })
}

/// For each account, those that it names as shown to its writer, or was logged in answer to.
fn listed_by_each(all: &[Account]) -> Vec<BTreeSet<usize>> {
    let (mut labelled, mut imported) = (BTreeMap::<&str, Vec<usize>>::new(), BTreeMap::<&str, Vec<usize>>::new());
    for (at, account) in all.iter().enumerate() {
        labelled.entry(&account.timing.label).or_default().push(at);
        account.entry.imported.iter().for_each(|it| imported.entry(&it.key).or_default().push(at));
    }
    let listed_by = |account: &Account| {
        let answered = account.entry.links.iter().filter(|(_, link)| link.is_answer).map(|(it, _)| it.to_string());
        let mut listed = BTreeSet::new();
        for label in account.timing.follows.iter().cloned().chain(answered) {
            for &at in labelled.get(&*label).into_iter().flatten() {
                let Account { entry: named, position, .. } = all[at];
                // An answer to one import of a person or a note is an answer to every other, unless that has later news.
                let is_its_twin = |other: &Entry| {
                    other.is_as_imported()
                        && other.is_twin_of(named)
                        && (!other.supersedes(named) || other.gist() == named.gist())
                };
                let imports = named.imported.iter().flat_map(|it| &imported[&*it.key]);
                listed.extend(imports.filter(|&&other| is_its_twin(all[other].entry)).chain([&at]));
                if account.timing.lists_whole_entries() {
                    let first = all.partition_point(|it| it.position < position);
                    listed.extend(first..first + named.timings.len());
                }
            }
        }
        listed
    };
    all.iter().map(listed_by).collect()
}

/// Whether `one` is later than `other`, going by their times and by what is known of their clocks.
fn is_dated_later(one: Account, other: Account, was_shown: impl Fn() -> bool, now: i64) -> bool {
    let (ours, theirs) = (one.timing, other.timing);
    let on_one_device = match (ours.clock, theirs.clock) {
        (Clock::Unknown, _) | (_, Clock::Unknown) => return false,
        (Clock::Writer(a), Clock::Writer(b)) if a.writer.device == b.writer.device => Some((a, b)),
        _ => None,
    };
    // Two stamps of one device that have the same doubt are out by the same amount.
    let span = if on_one_device.is_some() && ours.doubt_s == theirs.doubt_s && ours.is_stated() == theirs.is_stated() {
        Timing::span
    } else {
        Timing::widest_span
    };
    // A later listing says where somebody now is, but a register may be too stale to know of bad news.
    let listed = one.entry.last_listed.filter(|_| one.entry.status() == "sheltered" && other.entry.status() == "alive");
    let (from, until) = (span(ours).from.max(listed.unwrap_or(i64::MIN)), span(theirs).until);
    // The order in which sightings were typed in says nothing of the order in which they were made.
    let are_undated = ours.seen.is_none() && theirs.seen.is_none();
    if let Some((a, b)) = on_one_device {
        // A device numbers its writes in order, unless it has lost its disk. Then its clock must agree.
        let is_written_later = a.seq > b.seq && (a.writer == b.writer || ours.written >= theirs.written);
        let [ours_is_of_now, theirs_is_of_now] = [ours, theirs].map(|it| it.seen.is_none() && it.backdated.is_none());
        if is_written_later && ours_is_of_now && (theirs.seen.is_none() || !one.entry.is_as_filed) {
            return true;
        } else if ours_is_of_now
            && theirs_is_of_now
            && (a.writer == b.writer || !other.entry.is_as_filed || from == until)
        {
            return false;
        }
    }
    if from > now.saturating_add(FUTURE_S) || (one.entry.is_as_filed && !are_undated) {
        return false;
    }
    let are_foreign = (ours.clock, theirs.clock) == (Clock::Foreign, Clock::Foreign);
    // An export gives one date to notes whose order is not known.
    let are_notes = are_foreign && other.entry.source == Source::Sighting;
    if other.entry.is_as_filed && !are_notes && !(are_undated && one.entry.says("missing")) {
        return from >= until;
    }
    if ours.is_stated() && theirs.is_stated() {
        // A day is cut short at the time of its writing, which only that device's clock gave.
        return from
            > if on_one_device.is_some() || are_foreign { until } else { theirs.seen.map_or(until, |it| it.end()) };
    }
    let is_beyond_error = from > until.saturating_add(CLOCKS_AGREE_WITHIN_S);
    // A clock can be wrong by any amount, so it puts nothing after a death of which the writer did not know. Even
    // another death could itself be contradicted, and would then take this one with it.
    if other.entry.says("dead") {
        return is_beyond_error && was_shown();
    }
    // Such an answer does not say which of the entry's statuses its writer had seen.
    let is_about_it = ours.follows.is_empty() && one.entry.about.is_some_and(|about| other.entry.id == about.into());
    is_beyond_error || (from > until && (on_one_device.is_some() || (are_undated && is_about_it)))
}

/// A stay is not one moment. It answers a report that was filed during it, and its end is the end of any sighting
/// that was logged at the same place meanwhile. It says nothing of other news from that time.
fn ends(guest: &Entry, other: &Entry) -> bool {
    let Some(left) = guest.left.or(guest.may_have_left) else {
        return guest.source == Source::Guest && !guest.has_left() && other.is_as_filed;
    };
    let mut copies = guest.twin.copies.iter().chain([&guest.id]);
    let is_an_answer = copies.any(|copy| other.links.get(copy).is_some_and(|link| link.is_answer));
    let is_before_it = |timing: &Timing| match timing.clock {
        _ if timing.seen.is_some() || guest.is_left_backdated => timing.widest_span().until <= left.at,
        _ if timing.follows.contains(&left.by.to_string()) => false,
        Clock::Writer(by) if by.writer == left.by.writer => by.seq < left.by.seq,
        _ => {
            timing.written.saturating_add(timing.doubt_s) <= left.at.saturating_sub(guest.left_doubt_s)
                || is_an_answer
                || timing.follows.contains(&guest.label)
        }
    };
    let is_there = guest.left.is_some()
        && other.source == Source::Sighting
        && other.status() == "alive"
        && other.places.len() <= 1
        && other.place.key() == guest.place.key();
    (other.is_as_filed || is_there) && other.timings.iter().all(is_before_it)
}
