//! Which of a person's entries are the latest news. It is decided in three steps, and none feeds back into an earlier one:
//!
//! 1. Accounts of the person are ordered. Any part of that order which runs in a circle is left out.
//! 2. A check-out takes the place of the sightings that it ends.
//! 3. Reports as filed, which say only that a family has no news, are weighed against the result.

use std::collections::{BTreeMap, BTreeSet};

use super::timing::{Clock, Timing};
use crate::entry::{Entry, Source};
use crate::seen::{CLOCKS_AGREE_WITHIN_S, FUTURE_S};

/// The positions of the entries that no other is known to be later than. There is at least one.
pub fn latest(entries: &[Entry], now: i64) -> BTreeSet<usize> {
    let order = Order::new(entries, now);
    let entry = |account: usize| order.accounts[account].entry;
    let distinct = (0..order.accounts.len()).filter(|&it| !entries.iter().any(|twin| twin.supersedes(entry(it))));
    let (reports, news): (Vec<_>, Vec<_>) = distinct.partition(|&it| entry(it).is_as_filed);

    let mut latest = BTreeSet::new();
    for account in order.maximal(&news) {
        let check_outs = Vec::from_iter(news.iter().copied().filter(|&guest| ends(entry(guest), entry(account))));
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

struct Order<'a> {
    accounts: Vec<Account<'a>>,
    /// For each account, those that it names as shown to its writer.
    listed: Vec<BTreeSet<usize>>,
    /// For each account, those that it names, and those that they answer in turn.
    shown: Vec<BTreeSet<usize>>,
    /// For each account, itself and those that other copies of a guest's row give of the same thing.
    tellings: Vec<Vec<usize>>,
    now: i64,
}

impl<'a> Order<'a> {
    fn new(entries: &'a [Entry], now: i64) -> Self {
        let of_entry = |(position, entry): (usize, &'a Entry)| {
            entry.timings.iter().map(move |timing| Account { entry, position, timing })
        };
        let accounts: Vec<_> = entries.iter().enumerate().flat_map(of_entry).collect();
        let mut labelled = BTreeMap::<&str, Vec<usize>>::new();
        for (at, account) in accounts.iter().enumerate() {
            labelled.entry(&account.timing.label).or_default().push(at);
        }
        let listed: Vec<_> = accounts.iter().map(|account| listed_by(account, &accounts, &labelled)).collect();
        let reach = |start: usize| {
            let (mut reached, mut next) = (BTreeSet::new(), vec![start]);
            while let Some(at) = next.pop() {
                // A dated account may be older than what its writer saw, so an answer to it is no answer to those.
                if at == start || accounts[at].timing.seen.is_none() {
                    next.extend(listed[at].iter().filter(|&&earlier| reached.insert(earlier)));
                }
            }
            reached
        };
        let tellings = |at: usize| {
            let own = accounts[at].entry;
            let copies = (0..accounts.len()).take_while(|_| !own.twin.copies.is_empty());
            copies.filter(|&other| repeats(own, accounts[other].entry)).chain([at]).collect()
        };
        let all = 0..accounts.len();
        Self { shown: all.clone().map(reach).collect(), tellings: all.map(tellings).collect(), listed, accounts, now }
    }

    fn is_a_death(&self, account: usize) -> bool {
        self.accounts[account].entry.says("dead")
    }

    /// Whether the writer of `one` knew of `other`, from any copy. Only a writer who was shown a death itself knew of it.
    fn knew_of(&self, one: usize, other: usize) -> bool {
        let known = &(if self.is_a_death(other) { &self.listed } else { &self.shown })[one];
        self.tellings[other].iter().any(|telling| known.contains(telling))
    }

    /// An account is later than what its writer had been shown, unless it says when the person was seen.
    fn answers(&self, one: usize, other: usize) -> bool {
        let is_of_now = self.accounts[one].timing.seen.is_none() || !self.accounts[other].entry.has_news();
        is_of_now && self.knew_of(one, other) && !self.shown[other].contains(&one)
    }

    /// Importing a row again is no news. So whatever is later than one copy of a row is later than them all.
    fn is_later(&self, one: usize, other: usize) -> bool {
        let (ours, theirs) = (&self.tellings[one], &self.tellings[other]);
        let any_later = |ours: &[usize], theirs: &[usize]| {
            ours.iter().any(|&one| theirs.iter().any(|&other| self.is_told_later(one, other)))
        };
        any_later(ours, theirs) && (ours.len() == 1 || !(ours.contains(&other) || any_later(theirs, ours)))
    }

    fn is_told_later(&self, one: usize, other: usize) -> bool {
        let (ours, theirs) = (self.accounts[one], self.accounts[other]);
        let is_dated_later = || is_dated_later(ours, theirs, self.knew_of(one, other), self.now);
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

    /// Those of some accounts that none of the others is later than. In a circle some time must be wrong, so no time
    /// counts there. Answers still do, since they alone cannot make a circle.
    fn maximal(&self, among: &[usize]) -> Vec<usize> {
        let is_later = |one: usize, other: usize| self.is_later(among[one], among[other]);
        let circles = strongly_connected(among.len(), is_later);
        let outdates = |one: usize, other: usize| {
            is_later(one, other) && (circles[one] != circles[other] || self.answers(among[one], among[other]))
        };
        let all = 0..among.len();
        let is_hidden = |it| all.clone().any(|other| outdates(other, it) && self.may_hide(among[other], among[it]));
        let standing = Vec::from_iter(all.clone().filter(|&it| !is_hidden(it)));
        // Nothing is lost if a death gives way to later news of it, for as long as that news stands.
        let is_restated = |it| standing.iter().any(|&other| self.is_a_death(among[other]) && outdates(other, it));
        standing.iter().filter(|&&it| !is_restated(it)).map(|&it| among[it]).collect()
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

/// The accounts that one names as shown to its writer, or was logged in answer to.
fn listed_by(account: &Account, all: &[Account], labelled: &BTreeMap<&str, Vec<usize>>) -> BTreeSet<usize> {
    let answered = account.entry.links.iter().filter(|(_, link)| link.is_answer).map(|(other, _)| other.to_string());
    let mut listed = BTreeSet::new();
    for label in account.timing.follows.iter().cloned().chain(answered) {
        for &at in labelled.get(&*label).into_iter().flatten() {
            let named = all[at];
            let is_meant_too = |other: &Account| {
                // An answer to one import of a person or a note is an answer to every other, unless that has later news.
                let is_its_twin = other.entry.is_as_imported()
                    && other.entry.is_twin_of(named.entry)
                    && (!other.entry.supersedes(named.entry) || other.entry.gist() == named.entry.gist());
                is_its_twin || (other.position == named.position && account.timing.lists_whole_entries())
            };
            listed.extend((0..all.len()).filter(|&other| other == at || is_meant_too(&all[other])));
        }
    }
    listed
}

/// Whether `one` is later than `other`, going by their times and by what is known of their clocks.
fn is_dated_later(one: Account, other: Account, was_shown: bool, now: i64) -> bool {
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
        return is_beyond_error && was_shown;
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

/// Kosaraju's algorithm. Two nodes get the same number if each can be reached from the other.
fn strongly_connected(nodes: usize, has_edge: impl Fn(usize, usize) -> bool) -> Vec<Option<usize>> {
    let (mut is_visited, mut finished) = (vec![false; nodes], Vec::new());
    for root in 0..nodes {
        let mut path = Vec::from_iter((!is_visited[root]).then_some((root, 0..nodes)));
        while let Some((node, untried)) = path.last_mut() {
            is_visited[*node] = true;
            match untried.find(|&next| !is_visited[next] && has_edge(*node, next)) {
                Some(next) => path.push((next, 0..nodes)),
                None => finished.extend(path.pop().map(|(node, _)| node)),
            }
        }
    }
    let mut components = vec![None; nodes];
    for root in finished.into_iter().rev() {
        let mut next = Vec::from_iter(components[root].is_none().then_some(root));
        while let Some(node) = next.pop() {
            components[node] = Some(root);
            for (other, component) in components.iter_mut().enumerate() {
                if component.is_none() && has_edge(other, node) {
                    *component = Some(root);
                    next.push(other);
                }
            }
        }
    }
    components
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_of_one_circle_share_a_component() {
        let edges = [(0, 1), (1, 2), (2, 3), (3, 1), (3, 4), (4, 5), (5, 4)];
        let components = strongly_connected(7, |from, to| edges.contains(&(from, to)));
        let firsts = components.iter().map(|it| components.iter().position(|other| other == it).unwrap());
        assert_eq!(Vec::from_iter(firsts), [0, 1, 1, 1, 4, 4, 6]);
    }
}
