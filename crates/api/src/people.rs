//! The one rule for which entries are the same person. The desk shows people by it, and a device decides by it whom an
//! erasure covers.
//!
//! Two entries are tied by a link that somebody has made, by being copies of one imported row, or by coming from one
//! visitor's draft. A like name and age never ties them.

use std::collections::{BTreeMap, BTreeSet};

use crate::{EntryId, RecordView, SAME, UpdateId, is_explicit_false};

/// A list that holds the id of the entry that an imported record is a copy of.
pub const COPY_OF: &str = "pfif/copy";

/// What one entry's record says of whether another entry is the same person.
#[derive(Clone, Debug, Default)]
pub struct Link {
    /// The entry was logged as an answer to the other. Any verdict overrules that.
    pub is_answer: bool,
    /// Two imports made the two entries from one row. Any verdict overrules that too.
    pub is_copy: bool,
    pub says_same: bool,
    pub says_different: bool,
    /// Some of it was written by a handheld, or by a device that has been revoked.
    pub is_untrusted: bool,
    /// The updates that a new verdict must name as seen, to take the place of these.
    pub seen: Vec<UpdateId>,
}

impl Link {
    /// The links that are written on an entry. No record says which guests are copies: see [`crate::TellingKeys`].
    pub fn all_of(id: &EntryId, view: &RecordView) -> BTreeMap<EntryId, Self> {
        let mut links = BTreeMap::<EntryId, Self>::new();
        if let Some(about) = view.about.filter(|_| id.guest.is_none()) {
            links.entry(about.into()).or_default().is_answer = true;
        }
        let prefix = id.mark(SAME);
        for (field, values) in view.fields.range(prefix.clone()..).take_while(|(field, _)| field.starts_with(&prefix)) {
            let Ok(other) = field[prefix.len()..].parse() else { continue };
            let link = links.entry(other).or_default();
            for value in values {
                let is_true = value.value == true || value.value == "true";
                let is_created = value.by.is_some_and(|by| view.is_create(by));
                link.is_answer |= is_true && is_created;
                link.says_same |= is_true && !is_created;
                link.says_different |= is_explicit_false(&value.value);
                link.is_untrusted |= !value.by_shelter;
                link.seen.extend(value.by);
            }
        }
        links.remove(id);
        links
    }

    /// Whether anybody or anything has tied the two entries on this side.
    pub fn ties(&self) -> bool {
        self.is_answer || self.is_copy || self.says_same
    }
}

/// What the two records of a pair of entries say together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Same,
    Different,
    /// People have said both. The two stay apart until somebody settles it.
    Disputed,
}

/// All that the rule needs to know of one entry.
#[derive(Clone, Copy)]
pub struct Ties<'a> {
    pub id: &'a EntryId,
    pub is_report: bool,
    pub links: &'a BTreeMap<EntryId, Link>,
    /// Its `IMPORT_KEY`.
    pub import_key: Option<&'a str>,
    /// The entry in its `COPY_OF`.
    pub copy_of: Option<&'a EntryId>,
}

impl<'a> Ties<'a> {
    /// This entry's own links to the other. An imported note names a duplicate of its person by their key, since they may
    /// be imported after it.
    fn links_to(self, other: Self) -> [Option<&'a Link>; 2] {
        let key = other.import_key.filter(|_| self.import_key.is_some());
        [self.links.get(other.id), key.and_then(|key| self.links.get(&EntryId::imported_as(key)))]
    }

    /// What this entry's record and the other's say of the two.
    pub fn links_with(self, other: Self) -> impl Iterator<Item = &'a Link> + Clone {
        [self.links_to(other), other.links_to(self)].into_iter().flatten().flatten()
    }

    /// Whether these two are the same person, if anybody has said.
    pub fn verdict_on(self, other: Self) -> Option<Verdict> {
        let any = |says: fn(&Link) -> bool| self.links_with(other).any(says);
        match (any(|link| link.says_same), any(|link| link.says_different)) {
            (true, true) => Some(Verdict::Disputed),
            (false, true) => Some(Verdict::Different),
            (true, false) => Some(Verdict::Same),
            (false, false) => {
                (any(Link::ties) || self.is_twin_of(other) || self.shares_a_draft_with(other)).then_some(Verdict::Same)
            }
        }
    }

    /// Whether two imports made these records from one person or note.
    pub fn is_twin_of(self, other: Self) -> bool {
        let has_same_key = self.import_key.is_some() && self.import_key == other.import_key;
        self.id != other.id && self.is_report == other.is_report && has_same_key
    }

    /// The keys of the visitors' drafts that this entry was made from.
    pub fn drafts(self) -> impl Iterator<Item = &'a EntryId> {
        let keys = self.links.range(EntryId::imported_as("")..).take_while(|(id, _)| id.is_a_key());
        keys.filter(move |(_, link)| link.is_answer && self.import_key.is_none()).map(|(key, _)| key)
    }

    /// Whether two desks that were apart made these from one visitor's draft.
    pub fn shares_a_draft_with(self, other: Self) -> bool {
        self.id != other.id && self.drafts().any(|ours| other.drafts().any(|theirs| ours == theirs))
    }

    /// Whether this entry was the other's person from its making. A later link does not count.
    fn was_made_as(self, other: Self) -> bool {
        let mut own = self.links_to(other).into_iter().flatten();
        own.any(|link| link.is_answer || link.is_copy) || self.shares_a_draft_with(other)
    }

    /// Of two ties that cannot both stand, the greater gives way.
    fn weakness(self, other: Self) -> (bool, bool, bool) {
        let is_judged = self.links_with(other).any(|link| link.says_same);
        // A verdict on one import of a row, a person or a note then holds for every other.
        let is_one_entry = self.is_twin_of(other)
            || self.links_with(other).any(|link| link.is_copy)
            || self.copy_of == Some(other.id)
            || other.copy_of == Some(self.id);
        (!is_one_entry, !is_judged, !self.is_report && !other.is_report)
    }
}

/// Some entries, sorted into people.
pub struct People<'a> {
    /// In the order of their ids.
    entries: Vec<Ties<'a>>,
    /// The positions of each two entries that are tied, the lower first.
    pairs: BTreeSet<(usize, usize)>,
    /// For each entry, a number that stands for its person.
    person: Vec<usize>,
}

impl<'a> People<'a> {
    /// `candidates` must have every pair that is tied, in either order, and may have others. The time taken is about
    /// proportional to their number.
    ///
    /// Two entries that somebody has called different people are never in one person, by any route. Some tie on the
    /// route then gives way: one that was only logged before one that was judged, and a report's own last.
    /// If a report has equally good ties to both, neither is its person's.
    pub fn sort(
        entries: impl IntoIterator<Item = Ties<'a>>,
        candidates: impl IntoIterator<Item = (&'a EntryId, &'a EntryId)>,
    ) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| entry.id);
        let mut people = Self { person: Vec::from_iter(0..entries.len()), entries, pairs: BTreeSet::new() };
        for (one, other) in candidates {
            if let Some((a, b)) = people.position(one).zip(people.position(other))
                && people.entries[a].verdict_on(people.entries[b]) == Some(Verdict::Same)
            {
                people.pairs.insert((a.min(b), a.max(b)));
            }
        }
        people.join();
        people
    }

    fn position(&self, id: &EntryId) -> Option<usize> {
        self.entries.binary_search_by_key(&id, |entry| entry.id).ok()
    }

    /// For each entry, those that a verdict keeps apart from it.
    fn rivals(&self) -> Vec<Vec<usize>> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (at, entry) in self.entries.iter().enumerate() {
            entry.import_key.into_iter().for_each(|key| by_key.entry(EntryId::imported_as(key)).or_default().push(at));
        }
        let mut rivals = vec![Vec::new(); self.entries.len()];
        for (at, entry) in self.entries.iter().enumerate() {
            for (id, _) in entry.links.iter().filter(|(_, link)| link.says_different) {
                let with_that_key = by_key.get(id).filter(|_| entry.import_key.is_some()).into_iter().flatten();
                for rival in with_that_key.copied().chain(self.position(id)) {
                    rivals[at].push(rival);
                    rivals[rival].push(at);
                }
            }
        }
        rivals
    }

    fn join(&mut self) {
        let (mut rivals, entries) = (self.rivals(), &self.entries);
        let weakness = |a: usize, b: usize| entries[a].weakness(entries[b]);
        let is_undecided = |report: usize, one: usize| {
            let is_as_good = |&rival: &usize| {
                self.pairs.contains(&(report.min(rival), report.max(rival)))
                    && weakness(report, one) == weakness(report, rival)
            };
            entries[report].is_report && rivals[one].iter().any(is_as_good)
        };
        let mut pairs = Vec::from_iter(self.pairs.iter().filter(|&&(a, b)| !is_undecided(a, b) && !is_undecided(b, a)));
        pairs.sort_by_cached_key(|&&(a, b)| (weakness(a, b), a, b));

        let mut members = Vec::from_iter((0..entries.len()).map(|at| vec![at]));
        for &(a, b) in pairs {
            let mut two = [self.person[a], self.person[b]];
            two.sort_by_key(|&person| members[person].len());
            let [smaller, larger] = two;
            if smaller != larger && rivals[smaller].iter().all(|&rival| self.person[rival] != larger) {
                let (joining, their_rivals) =
                    (std::mem::take(&mut members[smaller]), std::mem::take(&mut rivals[smaller]));
                joining.iter().for_each(|&member| self.person[member] = larger);
                members[larger].extend(joining);
                rivals[larger].extend(their_rivals);
            }
        }
    }

    /// Each entry, with a number that is the same for all of one person's.
    pub fn iter(&self) -> impl Iterator<Item = (&'a EntryId, usize)> {
        self.entries.iter().map(|entry| entry.id).zip(self.person.iter().copied())
    }

    /// The *stragglers* among these entries, each with the entry that it was made as. A straggler is not erased itself, but
    /// was made as an entry that is, or as another straggler, and is still an erased entry's person.
    ///
    /// A later link makes no straggler, or any phone could hide anybody by linking them to an erased person.
    pub fn stragglers(&self, is_erased: impl Fn(&EntryId) -> bool) -> BTreeMap<&'a EntryId, &'a EntryId> {
        let mut made_as = vec![Vec::new(); self.entries.len()];
        for (entry, subject) in self.pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            made_as[subject].extend(self.entries[entry].was_made_as(self.entries[subject]).then_some(entry));
        }
        let mut next = Vec::from_iter((0..self.entries.len()).filter(|&at| is_erased(self.entries[at].id)));
        let (erased_people, mut stragglers) =
            (BTreeSet::from_iter(next.iter().map(|&at| self.person[at])), BTreeMap::new());
        while let Some(subject) = next.pop() {
            for &at in made_as[subject].iter().filter(|&&at| erased_people.contains(&self.person[at])) {
                let id = self.entries[at].id;
                if !is_erased(id) && !stragglers.contains_key(id) {
                    stragglers.insert(id, self.entries[subject].id);
                    next.push(at);
                }
            }
        }
        stragglers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RecordId;

    fn id(seq: usize) -> EntryId {
        RecordId { seq: seq as u32, ..RecordId::default() }.into()
    }

    /// Entry 0 is a report. Each link is written on its first entry: `a` for an answer, `y` and `n` for a verdict.
    fn sorted<T>(count: usize, written: &[(usize, char, usize)], look: impl FnOnce(People) -> T) -> T {
        let (ids, mut links) = (Vec::from_iter((0..count).map(id)), vec![BTreeMap::<_, Link>::new(); count]);
        for &(one, kind, other) in written {
            let link = links[one].entry(id(other)).or_default();
            *match kind {
                'a' => &mut link.is_answer,
                'y' => &mut link.says_same,
                _ => &mut link.says_different,
            } = true;
        }
        let ties =
            |at: usize| Ties { id: &ids[at], is_report: at == 0, links: &links[at], import_key: None, copy_of: None };
        look(People::sort((0..count).map(ties), written.iter().map(|&(one, _, other)| (&ids[one], &ids[other]))))
    }

    fn firsts(people: People) -> Vec<usize> {
        people.person.iter().map(|own| people.person.iter().position(|it| it == own).unwrap()).collect()
    }

    #[test]
    fn the_weakest_tie_gives_way_to_a_verdict_and_a_report_takes_neither_of_two_equals() {
        assert_eq!(sorted(3, &[(1, 'y', 0), (2, 'a', 1), (0, 'n', 2)], firsts), [0, 0, 2]);
        assert_eq!(sorted(3, &[(1, 'y', 0), (2, 'a', 0), (1, 'n', 2)], firsts), [0, 0, 2]);
        assert_eq!(sorted(3, &[(1, 'y', 0), (2, 'y', 0), (1, 'n', 2)], firsts), [0, 1, 2]);
    }

    #[test]
    fn a_straggler_is_made_as_the_erased_person_at_any_remove_and_is_still_that_person() {
        let stragglers =
            |people: People| Vec::from_iter(people.stragglers(|it| *it == id(0)).into_keys().map(|it| it.record.seq));
        assert_eq!(sorted(5, &[(1, 'a', 0), (2, 'a', 1), (3, 'y', 2), (4, 'a', 3)], stragglers), [1, 2]);
        assert_eq!(sorted(4, &[(1, 'a', 0), (2, 'a', 1), (3, 'y', 2), (0, 'n', 3)], stragglers), [1]);
    }
}
