//! The plain definition of each step, which compares every two accounts.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::entry::{EVERY_STATUS, Link};
use crate::made_up::{self, NOW, plain, update};
use crate::news::duplicates;
use crate::seen::Seen;

fn plainly_listed_by(account: &Account, all: &[Account]) -> BTreeSet<usize> {
    let answered = account.entry.links.iter().filter(|(_, link)| link.is_answer).map(|(other, _)| other.to_string());
    let labels = Vec::from_iter(account.timing.follows.iter().cloned().chain(answered));
    let is_meant = |other: usize, at: usize| {
        let (named, theirs) = (all[at], all[other].entry);
        let is_its_twin = theirs.is_as_imported()
            && theirs.is_twin_of(named.entry)
            && (!theirs.supersedes(named.entry) || theirs.gist() == named.entry.gist());
        other == at || is_its_twin || (all[other].position == named.position && account.timing.lists_whole_entries())
    };
    let named = Vec::from_iter((0..all.len()).filter(|&at| labels.contains(&all[at].timing.label)));
    (0..all.len()).filter(|&other| named.iter().any(|&at| is_meant(other, at))).collect()
}

/// The nodes that one edge or more lead to.
fn reached(start: usize, nodes: usize, has_edge: impl Fn(usize, usize) -> bool) -> BTreeSet<usize> {
    let (mut reached, mut next) = (BTreeSet::new(), vec![start]);
    while let Some(at) = next.pop() {
        next.extend((0..nodes).filter(|&to| has_edge(at, to) && reached.insert(to)));
    }
    reached
}

/// It also says whether there was a circle.
fn plainly_maximal(order: &Order, among: &[usize]) -> (Vec<usize>, bool) {
    let is_later = |one, other| among.contains(&other) && order.is_later(one, other);
    let comes_round = |from, to| reached(from, order.accounts.len(), is_later).contains(&to);
    let outdates = |one, other| is_later(one, other) && (!comes_round(other, one) || order.answers(one, other));
    let is_hidden = |it| among.iter().any(|&other| outdates(other, it) && order.may_hide(other, it));
    let standing = Vec::from_iter(among.iter().copied().filter(|&it| !is_hidden(it)));
    let is_restated = |it| standing.iter().any(|&other| order.is_a_death(other) && outdates(other, it));
    (standing.iter().copied().filter(|&it| !is_restated(it)).collect(), among.iter().any(|&it| comes_round(it, it)))
}

#[test]
fn each_shortcut_gives_what_comparing_every_two_accounts_does() {
    let (mut circles, mut with_duplicates) = (0, 0);
    for seed in 0..6000 {
        let entries = made_up::entries(&mut ChaCha8Rng::seed_from_u64(seed), 9);
        let superseded = entries.iter().filter(|entry| entries.iter().any(|other| other.supersedes(entry)));
        let superseded = BTreeSet::from_iter(superseded.map(|entry| entry.id.clone()));
        assert_eq!(duplicates::among(&entries), superseded, "seed {seed}");
        with_duplicates += usize::from(!superseded.is_empty());

        let order = Order::new(&entries, NOW);
        let (all, count) = (&order.accounts, order.accounts.len());
        let listed = Vec::from_iter(all.iter().map(|account| plainly_listed_by(account, all)));
        assert_eq!(listed_by_each(all), listed, "seed {seed}");
        for one in 0..count {
            let leads_to = |at: usize, to| (at == one || all[at].timing.seen.is_none()) && listed[at].contains(&to);
            let shown = BTreeSet::from_iter((0..count).filter(|&other| order.shown.reaches(one, other)));
            assert_eq!(shown, reached(one, count, leads_to), "seed {seed}");
        }
        let (reports, news): (Vec<_>, Vec<_>) = order.newest_first.iter().partition(|&&it| all[it].entry.is_as_filed);
        for among in [reports, news, Vec::from_iter((0..count).filter(|at| at % 3 > 0))] {
            let (maximal, has_a_circle) = plainly_maximal(&order, &among);
            assert_eq!(order.maximal(&among), maximal, "seed {seed}");
            circles += usize::from(has_a_circle);
        }
    }
    assert!(circles > 150 && with_duplicates > 150, "{circles} and {with_duplicates}");
}

#[test]
fn thousands_of_sightings_take_a_few_comparisons_each() {
    const SIGHTINGS: usize = 3000;
    type Shape = fn(usize, &mut Entry);
    let logged_at_a_desk: Shape = |nth, entry| {
        let shown = (nth.saturating_sub(6).max(1)..nth).map(|earlier| update(earlier as u32 % 5, earlier).to_string());
        entry.timings[0].follows = shown.chain([EVERY_STATUS.into()]).collect();
    };
    let dead: Shape = |_, entry| entry.statuses = vec!["dead".into()];
    let on_one_day: Shape = |_, entry| entry.timings[0].seen = Some(Seen::between(NOW - 90_000, NOW - 80_000));
    let each_in_its_hour: Shape = |nth, entry| entry.timings[0].seen = Some(Seen::moment(3600 * nth as i64));
    let shapes: [(&[Shape], usize); 7] = [
        (&[], 5),
        (&[logged_at_a_desk], 1),
        (&[logged_at_a_desk, dead], 1),
        (&[on_one_day], SIGHTINGS),
        (&[logged_at_a_desk, on_one_day, dead], SIGHTINGS),
        (&[each_in_its_hour], 1),
        (&[logged_at_a_desk, each_in_its_hour], 1),
    ];
    for (at, (shapes, latest)) in shapes.into_iter().enumerate() {
        let sighting = |nth: usize| {
            let mut entry = plain(update(nth as u32 % 5, nth), NOW - 100 + nth as i64 / 100);
            entry.links.insert(update(1, 1).into(), Link { is_answer: nth > 1, ..Link::default() });
            shapes.iter().for_each(|shape| shape(nth, &mut entry));
            entry
        };
        let entries = Vec::from_iter((1..=SIGHTINGS).map(sighting));
        let order = Order::new(&entries, NOW);
        assert_eq!(order.maximal(&order.newest_first).len(), latest, "shape {at}");
        let work = (order.comparisons.get() / SIGHTINGS, order.shown.rows_worked_out());
        assert!(work.0 < 20 && work.1 < 20, "shape {at} took {work:?}");
    }
}
