//! Whether an entry could be of a marked person who has a name like its own. Either may have thousands of entries, so
//! each person is worked out once, and not for each pair of entries.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use crate::entry::{Entry, EntryId};
use crate::people::{Graph, YEARS_OUT_FOR_A_STRANGER};

/// Whether a visitor's card that gives this sex covers an entry with a like name. The rule is the same while the card waits
/// and once it is a record. Age frees nobody, since staff have often guessed an age that the visitor knows.
pub fn card_covers(sex: &str, entry: &Entry) -> bool {
    !entry.has_trusted_traits || !matches!((&*entry.sex, sex), ("f", "m") | ("m", "f"))
}

/// One entry for each combination of what is known of an age and a sex, and of who has said it.
pub fn one_of_each_kind<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let kind = |it: &'a Entry| (it.ages, &it.sex, it.is_from_a_visitor, it.has_trusted_traits);
    BTreeMap::from_iter(entries.into_iter().map(|entry| (kind(entry), entry))).into_values().collect()
}

/// A circle of entries of which at least one is marked, and at least one has or had some name.
pub struct MarkedPerson<'a> {
    bearers: Vec<&'a EntryId>,
    marked: Vec<&'a EntryId>,
    /// Nothing if one of the entries is not on this device, and so may have any age and sex.
    kinds: Option<Vec<&'a Entry>>,
}

impl<'a> MarkedPerson<'a> {
    /// The marked people among those of the entries that have one name.
    pub fn all_among(graph: &'a Graph, bearers: &'a [EntryId], is_marked: impl Fn(&EntryId) -> bool) -> Vec<Self> {
        let bearers = BTreeSet::from_iter(bearers);
        let of_circle = |circle: BTreeSet<&'a EntryId>| Self {
            bearers: circle.iter().copied().filter(|id| bearers.contains(id)).collect(),
            marked: circle.iter().copied().filter(|id| is_marked(id)).collect(),
            kinds: Option::<Vec<_>>::from_iter(circle.iter().map(|id| graph.known(id))).map(one_of_each_kind),
        };
        graph.circles(bearers.iter().copied()).into_iter().map(of_circle).filter(|it| !it.marked.is_empty()).collect()
    }

    /// Any of the person's entries may have the right age and sex, whichever of them has the name.
    pub fn could_be(&self, entry: &'a Entry, verdicts: &Separations<'a>) -> bool {
        let fits = |other: &&Entry| match other.has_trusted_traits {
            true if other.is_from_a_visitor => card_covers(&other.sex, entry),
            true if entry.has_trusted_traits => entry.could_be(other.ages, &other.sex, YEARS_OUT_FOR_A_STRANGER),
            _ => true,
        };
        let any_stands = |others: &[&'a EntryId]| others.iter().any(|other| !verdicts.rule_out(&entry.id, other));
        self.kinds.as_ref().is_none_or(|kinds| kinds.iter().any(fits))
            && any_stands(&self.bearers)
            && any_stands(&self.marked)
    }
}

/// The entries that are `certainly` one person's.
struct Certain<'a> {
    all: BTreeSet<&'a EntryId>,
    /// Those whose own records say "Not them" of anybody.
    objecting: Vec<&'a EntryId>,
}

/// Whom shelters have ruled to be different people.
pub struct Separations<'a> {
    graph: &'a Graph,
    people: RefCell<BTreeMap<&'a EntryId, (&'a EntryId, Rc<Certain<'a>>)>>,
    /// By the entry under which each of the two people was worked out.
    answers: RefCell<BTreeMap<[&'a EntryId; 2], bool>>,
}

impl<'a> Separations<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        Self { graph, people: RefCell::default(), answers: RefCell::default() }
    }

    fn person(&self, id: &'a EntryId) -> (&'a EntryId, Rc<Certain<'a>>) {
        let mut people = self.people.borrow_mut();
        if !people.contains_key(id) {
            let all = self.graph.certainly(id);
            let objects = |id: &&EntryId| {
                self.graph.known(id).is_some_and(|entry| entry.links.values().any(|link| link.says_different))
            };
            let person = Rc::new(Certain { objecting: all.iter().copied().filter(objects).collect(), all });
            person.all.iter().for_each(|&member| _ = people.entry(member).or_insert((id, person.clone())));
        }
        people[id].clone()
    }

    /// "Not them" frees only the person of whom a shelter said it.
    pub fn rule_out(&self, one: &'a EntryId, other: &'a EntryId) -> bool {
        let ((one, ours), (other, theirs)) = (self.person(one), self.person(other));
        let objects = |ours: &Certain, theirs: &Certain| {
            ours.objecting.iter().any(|one| theirs.all.iter().any(|other| self.graph.are_ruled_apart(one, other)))
        };
        let decide = || objects(&ours, &theirs) || objects(&theirs, &ours);
        !(ours.objecting.is_empty() && theirs.objecting.is_empty())
            && *self.answers.borrow_mut().entry([one, other]).or_insert_with(decide)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::made_up;

    fn is_ruled_out(graph: &Graph, one: &EntryId, other: &EntryId) -> bool {
        let theirs = graph.certainly(other);
        graph.certainly(one).into_iter().any(|ours| theirs.iter().any(|theirs| graph.are_ruled_apart(ours, theirs)))
    }

    /// The rule for one pair of entries, of which `other` has or had a name like the first's.
    fn shares_protection(graph: &Graph, marks: &BTreeSet<&EntryId>, id: &EntryId, other: &EntryId) -> bool {
        let theirs = graph.circle(other);
        let could_be = theirs.iter().any(|other| match (graph.known(id), graph.known(other)) {
            (Some(entry), Some(card)) if card.is_from_a_visitor && card.has_trusted_traits => {
                card_covers(&card.sex, entry)
            }
            (Some(entry), Some(other)) if entry.has_trusted_traits && other.has_trusted_traits => {
                entry.could_be(other.ages, &other.sex, YEARS_OUT_FOR_A_STRANGER)
            }
            _ => true,
        });
        let mut marked = theirs.iter().filter(|id| marks.contains(*id));
        could_be && marked.any(|marked| !is_ruled_out(graph, id, other) && !is_ruled_out(graph, id, marked))
    }

    #[test]
    fn whole_people_give_the_answers_that_every_pair_of_entries_does() {
        let mut answers = BTreeMap::<_, usize>::new();
        for seed in 0..3000 {
            let mut dice = ChaCha8Rng::seed_from_u64(seed);
            let entries = made_up::entries(&mut dice, 9);
            let ids = Vec::from_iter(entries.iter().map(|entry| entry.id.clone()));
            // One is linked to, and is not on the device.
            let graph = Graph::linking(entries.into_iter().skip(usize::from(seed % 4 == 0)).collect());
            let marks = BTreeSet::from_iter(ids.iter().filter(|_| dice.gen_bool(0.2)));
            let bearers = Vec::from_iter(ids.iter().filter(|_| dice.gen_bool(0.3)).cloned());
            let people = MarkedPerson::all_among(&graph, &bearers, |id| marks.contains(id));
            let verdicts = Separations::new(&graph);
            for entry in ids.iter().filter_map(|id| graph.known(id)) {
                let is_covered = bearers.iter().any(|other| shares_protection(&graph, &marks, &entry.id, other));
                assert_eq!(people.iter().any(|it| it.could_be(entry, &verdicts)), is_covered, "seed {seed}");
                for other in &ids {
                    let is_apart = is_ruled_out(&graph, &entry.id, other);
                    assert_eq!(verdicts.rule_out(&entry.id, other), is_apart, "seed {seed}");
                    *answers.entry((is_covered, is_apart)).or_default() += 1;
                }
            }
        }
        assert!(answers.len() == 4 && answers.values().all(|&count| count > 500), "{answers:?}");
    }
}
