//! A person's latest news. Every page, alert and export takes it from `Person`, so that none can disagree with another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::entry::{Clock, DISPUTED, EVERY_STATUS, Entry, Source};
use crate::seen::{CLOCKS_AGREE_WITHIN_S, FUTURE_S};

/// So that the list of labels travels with a record's summary. Each takes three more characters than its own.
const MAX_FOLLOWS_CHARS: usize = 158;

/// The entries that are confirmed to be one person's.
pub struct Person {
    /// The latest news first.
    pub entries: Vec<Entry>,
    /// How many of them no other is known to be later than.
    latest: usize,
}

/// Whether `one` was written after `other`, going by what is known of their clocks.
fn is_dated_later(one: &Entry, other: &Entry, now: i64) -> bool {
    if ends(one, other) || ends(other, one) {
        return ends(one, other);
    }
    let mut times = [(other.span().until, other.clock)].into_iter().chain(other.other_times.iter().copied());
    times.all(|time| is_later_than_status(one, other, time, now))
}

/// The same for one of the other entry's statuses, which was written `at` some time by some `clock`.
fn is_later_than_status(one: &Entry, other: &Entry, (at, clock): (i64, Clock), now: i64) -> bool {
    let is_about_it = one.about.is_some_and(|about| other.id == about.into());
    match (one.clock, clock) {
        (Clock::Unknown, _) | (_, Clock::Unknown) => false,
        // The order in which sightings were typed in says nothing of the order in which they were made.
        _ if one.seen.is_some() || other.seen.is_some() => {
            let is_one_clock = match (one.clock, clock) {
                (Clock::Writer(a), Clock::Writer(b)) => a.writer.device == b.writer.device,
                _ => false,
            };
            let is_stated = |entry: &Entry| entry.seen.is_some() || entry.clock == Clock::Foreign;
            let is_exact = is_one_clock || other.is_as_filed || (is_stated(one) && is_stated(other));
            let error = if is_exact { 0 } else { CLOCKS_AGREE_WITHIN_S };
            !one.is_as_filed && one.at <= now.saturating_add(FUTURE_S) && one.span().from > at.saturating_add(error)
        }
        (Clock::Writer(a), Clock::Writer(b)) if a.writer.device == b.writer.device && a.seq != b.seq => {
            // A device numbers its writes in order, unless it has lost its disk. Then its clock must agree.
            a.seq > b.seq && (a.writer == b.writer || one.at >= at)
        }
        _ if one.at > now.saturating_add(FUTURE_S) => false,
        // An export gives one date to notes whose order is not known.
        (Clock::Foreign, Clock::Foreign) if other.source == Source::Sighting => one.at > at,
        // A report as it was filed says only that the family had no news yet.
        _ if other.is_as_filed && !one.says("missing") => one.at >= at,
        // The answer does not say which of the entry's statuses its writer had seen.
        _ if is_about_it && !one.lists_what_it_follows && one.at > at => true,
        (Clock::Foreign, Clock::Foreign) => one.at > at,
        _ => one.at > at.saturating_add(CLOCKS_AGREE_WITHIN_S),
    }
}

/// A stay is not one moment. It answers a report that was filed during it, and its end is the end of any sighting
/// that was logged at the same place meanwhile. It says nothing of other news from that time.
fn ends(guest: &Entry, other: &Entry) -> bool {
    let Some(left) = guest.left.or(guest.may_have_left) else {
        return guest.status() == "sheltered" && other.is_as_filed;
    };
    let is_before_it = match other.clock {
        _ if other.seen.is_some() || guest.is_left_backdated => other.span().until <= left.at,
        _ if other.follows.contains(&left.by.to_string()) => false,
        Clock::Writer(by) if by.writer == left.by.writer => by.seq < left.by.seq,
        _ => other.at <= left.at || other.follows.contains(&guest.label),
    };
    let is_there = guest.left.is_some()
        && other.source == Source::Sighting
        && other.status() == "alive"
        && other.place.key() == guest.place.key();
    is_before_it && (other.is_as_filed || is_there)
}

/// A sighting at a guest's shelter may have been logged in answer to their check-in, and yet their check-out ends it.
fn put_check_outs_last(entries: &mut [Entry]) {
    for guest in 0..entries.len() {
        let is_ended = |at: &usize| entries[*at].source == Source::Sighting && ends(&entries[guest], &entries[*at]);
        for at in (0..entries.len()).filter(is_ended).collect::<Vec<_>>() {
            let (check_in, sighting) = (entries[guest].label.clone(), entries[at].label.clone());
            entries[at].follows.retain(|label| *label != check_in);
            entries[guest].follows.push(sighting);
        }
    }
}

/// An entry is taken to be later than the news that its writer had been shown, unless it says when the person was seen.
/// That time then decides which of the two comes first, and if it cannot, neither does.
fn order_by_time_seen(entries: &mut [Entry]) {
    for dated in 0..entries.len() {
        let Some(seen) = entries[dated].seen else { continue };
        for shown in (0..entries.len()).filter(|&shown| shown != dated) {
            let (label, span) = (entries[shown].label.clone(), entries[shown].span());
            // A report says only that a family had no news, which cannot put an earlier death in doubt.
            let is_answer = entries[shown].is_as_filed && entries[dated].says("dead");
            if !entries[dated].follows.contains(&label) || span.until <= seen.from || is_answer {
                continue;
            }
            entries[dated].follows.retain(|other| *other != label);
            if span.from > seen.until && !entries[shown].is_as_filed {
                let labels: Vec<_> = entries[dated].labels().collect();
                entries[shown].follows.extend(labels);
            }
        }
    }
}

/// The positions of the entries that the one at `start` was written in answer to, directly or not.
fn followed(entries: &[Entry], positions: &BTreeMap<&str, usize>, start: usize) -> BTreeSet<usize> {
    let (mut reached, mut next) = (BTreeSet::new(), vec![start]);
    while let Some(at) = next.pop() {
        for label in &entries[at].follows {
            let has_seen = |label: &String| !entries[at].lists_every_status() || entries[at].follows.contains(label);
            let saw_all = |it: &usize| entries[*it].other_labels.iter().all(has_seen);
            let earlier = positions.get(&**label).copied().filter(saw_all);
            next.extend(earlier.filter(|&earlier| earlier != start && reached.insert(earlier)));
        }
    }
    reached
}

impl Person {
    /// Decides the latest news. An entry is later than whatever it answers, whatever the clocks say. Clocks decide
    /// only the rest, and only where they can be trusted to. If that leaves several, they are all the latest.
    pub fn new(mut entries: Vec<Entry>, now: i64) -> Self {
        order_by_time_seen(&mut entries);
        put_check_outs_last(&mut entries);
        let all = 0..entries.len();
        let positions = entries.iter().map(|entry| &*entry.label).zip(0..).collect();
        let followed: Vec<_> = all.clone().map(|at| followed(&entries, &positions, at)).collect();
        let is_duplicate: Vec<_> = entries.iter().map(|entry| entries.iter().any(|it| it.supersedes(entry))).collect();
        let has_news = |at: &usize| entries[*at].status() != "unknown" && !is_duplicate[*at];
        // An answer to one import of a person or a note is an answer to every other.
        let stands_for = |one: usize, at: usize| {
            let (twin, entry) = (&entries[one], &entries[at]);
            let has_later_news = entry.supersedes(twin) && entry.news() != twin.news();
            one == at || (entry.is_as_imported() && entry.is_twin_of(twin) && !has_later_news)
        };
        let answered: BTreeSet<_> = all.clone().filter(has_news).flat_map(|later| followed[later].clone()).collect();
        let is_answered = |at: usize| is_duplicate[at] || answered.iter().any(|&one| stands_for(one, at));
        let is_outdated = |at: usize| {
            let mut others = all.clone().filter(has_news).filter(|other| !followed[at].contains(other));
            others.any(|other| is_dated_later(&entries[other], &entries[at], now))
        };
        // Wrong clocks, or a faulty client, can make a circle in which everything is earlier than something.
        let unanswered: BTreeSet<_> = all.clone().filter(|&at| !is_answered(at)).collect();
        let current: BTreeSet<_> = unanswered.iter().copied().filter(|&at| !is_outdated(at)).collect();
        let latest = [current, unanswered].into_iter().find(|set| !set.is_empty()).unwrap_or_else(|| all.collect());

        let mut entries: Vec<_> = entries.into_iter().enumerate().collect();
        entries.sort_by_key(|(at, entry)| {
            let is_latest = latest.contains(at);
            let is_misdated = entry.at > now.saturating_add(FUTURE_S);
            (!is_latest, is_latest && entry.says("dead"), is_misdated, Reverse(entry.at), entry.id.clone())
        });
        Self { entries: entries.into_iter().map(|(_, entry)| entry).collect(), latest: latest.len() }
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
        self.entries.iter().any(|other| other.supersedes(entry))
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

    pub fn age(&self) -> Option<u32> {
        self.principal().age.or_else(|| self.entries.iter().find_map(|entry| entry.age))
    }

    pub fn sex(&self) -> &str {
        let mut sexes = [self.principal()].into_iter().chain(&self.entries).map(|entry| &*entry.sex);
        sexes.find(|sex| !sex.is_empty()).unwrap_or("")
    }
}
