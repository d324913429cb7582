//! Random casework on namesakes at three shelters that are apart, with twin imports, erasures and undos.
//!
//! It needs no model of who is who. It compares what a shelter says with an erasure and without it.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::EntryId;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::erasing::json_of;
use crate::erasing_one::{erase, make_final};
use crate::exchange::import;
use crate::laptop::Laptop;
use crate::random_casework::lines;
use crate::until;

const NAMES: [&str; 5] = ["Kwame Mensah", "Tomas Keller", "Olga Petrova", "Fatima Noor", "Helen Brandt"];
const ROSTERS: usize = 3;
const ROUNDS: usize = 3;
const ACTS_A_ROUND: usize = 45;
const TRIALS_A_ROUND: usize = 4;

/// What a shelter says of everybody.
#[derive(Debug, PartialEq)]
struct Said {
    /// Each person's entries with their statuses, the latest news first, and whether staff are warned of a mark.
    people: BTreeSet<(Vec<(String, String)>, bool)>,
    /// The sightings whose places are exported.
    exported: BTreeSet<String>,
    /// The same for the kiosk.
    on_kiosk: BTreeSet<String>,
    fates: [u32; 4],
}

impl Said {
    fn entries(&self) -> BTreeSet<&String> {
        self.people.iter().flat_map(|(entries, _)| entries).map(|(entry, _)| entry).collect()
    }

    /// Every entry of the people who have any of these.
    fn people_of(&self, named: &BTreeSet<String>) -> BTreeSet<&String> {
        let theirs = self.people.iter().filter(|(entries, _)| entries.iter().any(|(entry, _)| named.contains(entry)));
        theirs.flat_map(|(entries, _)| entries).map(|(entry, _)| entry).collect()
    }
}

struct World {
    dice: ChaCha8Rng,
    /// The reports and sightings.
    made: Vec<String>,
    /// Each sighting's place, which no other has.
    places: BTreeMap<String, String>,
    /// The entry from whose page each sighting was logged.
    subjects: BTreeMap<String, String>,
    /// How many trials erased several entries, a guest with a copy, and somebody under a mark. Then the stragglers.
    tried: [usize; 4],
}

fn named_by(erasure: &Value) -> BTreeSet<String> {
    erasure["entries"].as_array().unwrap().iter().map(|it| it["entry"].as_str().unwrap().to_owned()).collect()
}

fn set(desk: &Laptop, entry: &str, mark: &str, value: bool) {
    let entry: EntryId = entry.parse().unwrap();
    desk.edit(entry.record, json!({ "set": { entry.mark(mark): value } }));
}

impl World {
    /// Ids differ between runs, so these are in the order in which they were made, with guests first.
    fn entries_called(&self, desk: &Laptop, name: &str) -> Vec<String> {
        let cards = desk.page(&format!("/?q={name}")).parts("article");
        let mut entries = Vec::from_iter(cards.flat_map(|card| lines(&card)).map(|(entry, _)| entry));
        entries
            .sort_by_key(|it| (self.made.iter().position(|made| made == it), it.split('.').nth(1).map(String::from)));
        entries
    }

    fn said(&self, desk: &Laptop) -> Said {
        let mut people = BTreeSet::new();
        for card in NAMES.iter().flat_map(|name| desk.page(&format!("/?q={name}")).parts("article")) {
            let status = |(entry, line): (String, String)| (entry, line.split(' ').next().unwrap().to_owned());
            let is_covered = card.source.contains("data-status=\"withheld\"");
            people.insert((lines(&card).into_iter().map(status).collect(), is_covered));
        }
        // Among more namesakes than the kiosk lists, it may give any.
        let answered = NAMES.into_iter().filter(|name| desk.page(&format!("/?q={name}")).parts("article").len() <= 8);
        let ask = |name| {
            let mut answer = String::new();
            until("the kiosk's ration allows a search", || {
                answer = desk.kiosk(name);
                answer.contains("How fresh")
            });
            answer
        };
        let giving =
            |text: String| self.places.iter().filter(|it| text.contains(it.1)).map(|it| it.0.clone()).collect();
        let (exported, on_kiosk) = (desk.says(&["export", "people"]), answered.map(ask).collect());
        Said { people, exported: giving(exported), on_kiosk: giving(on_kiosk), fates: desk.fates() }
    }

    fn act(&mut self, desk: &Laptop) {
        let name = *NAMES.choose(&mut self.dice).unwrap();
        let entries = self.entries_called(desk, name);
        let two = Vec::from_iter(entries.choose_multiple(&mut self.dice, 2).cloned());
        match (self.dice.gen_range(0..20), &two[..]) {
            (0..3, _) => {
                let (roster, status) = (self.dice.gen_range(0..ROSTERS), ["", "", "dead"][self.dice.gen_range(0..3)]);
                let row = |at: usize, status| format!("North,Hall {roster},{},40,{status}\n", NAMES[roster + at]);
                import(
                    desk,
                    "rosters",
                    &format!("camp,place,name,age,status\n{}{}{}", row(0, status), row(1, ""), row(2, "")),
                );
            }
            (3..5, _) => self.made.push(desk.report(&[("name", name), ("age", "40")]).to_string()),
            (choice @ 5..10, [one, other]) => {
                set(desk, one, &format!("same/{other}"), choice < 8);
                set(desk, other, &format!("same/{one}"), choice < 8);
            }
            (10, [one, ..]) if NAMES[..2].contains(&name) => set(desk, one, "withheld", self.dice.gen_bool(0.7)),
            (choice, _) => {
                let (place, status) = (format!("Spot{}x", self.places.len()), ["alive", "alive", "dead"][choice % 3]);
                let subject = two.first().filter(|_| choice < 18).cloned().unwrap_or_default();
                let typed = [("name", name), ("age", "40"), ("status", status), ("place", &place)];
                let entry = desk.sighting_of(&subject, &typed).to_string();
                self.made.push(entry.clone());
                self.places.insert(entry.clone(), place);
                self.subjects.insert(entry, subject);
            }
        }
    }

    fn any_entry(&mut self, desk: &Laptop) -> String {
        let all = NAMES.map(|name| self.entries_called(desk, name)).concat();
        all.choose(&mut self.dice).unwrap().clone()
    }

    /// Erases somebody, and then undoes that or makes it final.
    fn try_erasing(&mut self, desk: &Laptop, entry: String, is_for_good: bool) {
        let before = self.said(desk);
        let erasure = json_of(desk, &["erase", &entry, "--yes"]);
        let (id, gone) = (erasure["id"].as_str().unwrap(), before.people_of(&[entry.clone()].into()));
        let (theirs, others): (Vec<_>, Vec<_>) = before.people.iter().partition(|it| gone.contains(&it.0[0].0));
        let named = named_by(&erasure);
        self.tried[0] += usize::from(gone.len() > 1);
        self.tried[1] += usize::from(named.len() > gone.len());
        self.tried[2] += usize::from(theirs[0].1);
        let check = || {
            let after = self.said(desk);
            assert_eq!(Vec::from_iter(&after.people), others, "after erasing {entry}, who had {gone:?}");
            let stays = |entry: &&String| !gone.contains(entry);
            assert!(after.exported.iter().eq(before.exported.iter().filter(stays)), "{entry}: {before:?} {after:?}");
            // An erased namesake's death no longer keeps the kiosk from answering. A mark still does.
            assert!(before.on_kiosk.iter().filter(stays).all(|it| after.on_kiosk.contains(it)), "{before:?} {after:?}");
            assert!(after.on_kiosk.is_subset(&after.exported), "{entry}: {after:?}");
        };
        check();
        if is_for_good {
            make_final(desk, id);
            check();
        } else {
            desk.says(&["erasures", "undo", id, "--yes"]);
            assert_eq!(self.said(desk), before, "after erasing {entry} and undoing that");
        }
    }

    /// Undoes the orders that stood while the other shelters went on working, to see whom they had hidden.
    fn undo_all(&mut self, desk: &Laptop, orders: &[String]) {
        let (before, all) = (self.said(desk), json_of(desk, &["erasures"]));
        let ours = all.as_array().unwrap().iter().filter(|it| orders.iter().any(|id| it["id"] == **id));
        let named = BTreeSet::from_iter(ours.flat_map(named_by));
        orders.iter().for_each(|id| drop(desk.says(&["erasures", "undo", id, "--yes"])));
        let after = self.said(desk);
        let (theirs, shown) = (after.people_of(&named), before.entries());
        let others = Vec::from_iter(after.people.iter().filter(|it| !theirs.contains(&it.0[0].0)));
        assert!(others.iter().all(|it| before.people.contains(it)), "{named:?}: {before:?} {after:?}");
        for entry in theirs.iter().filter(|entry| !named.contains(**entry)) {
            let is_made_as_theirs =
                self.subjects.get(*entry).is_some_and(|it| theirs.contains(it) && !shown.contains(it));
            assert!(!is_made_as_theirs || !shown.contains(entry), "{entry} was shown: {named:?}: {after:?}");
            self.tried[3] += usize::from(!shown.contains(entry));
        }
    }
}

fn meet(desks: &mut [Laptop; 3]) {
    for pair in [[0, 1], [1, 2], [0, 1]] {
        let [one, other] = desks.get_disjoint_mut(pair).unwrap();
        one.exchange_with(other);
        one.start_again_with("");
    }
}

fn play(seed: u64) {
    let (made, places, subjects, tried) = Default::default();
    let (mut world, mut desks) =
        (World { dice: ChaCha8Rng::seed_from_u64(seed), made, places, subjects, tried }, Laptop::three_camps());
    for round in 0..ROUNDS {
        let mut orders = Vec::new();
        for _ in 0..round * 2 {
            orders.push(erase(&desks[round], world.any_entry(&desks[round])));
        }
        for _ in 0..ACTS_A_ROUND {
            let shelter = world.dice.gen_range(0..3);
            world.act(&desks[shelter]);
        }
        meet(&mut desks);
        let said = desks.each_ref().map(|desk| world.said(desk));
        assert!(said[0] == said[1] && said[1] == said[2], "the shelters disagree: {said:?}");
        world.undo_all(&desks[round], &orders);
        for trial in 0..TRIALS_A_ROUND {
            // A start renews the kiosk's ration of searches.
            desks[round].start_again();
            let (desk, is_for_good) = (&desks[round], round == ROUNDS - 1 && trial > 0);
            let entry = world.any_entry(desk);
            // A mark covers every namesake, so few are set by chance. The last person who is destroyed always has one.
            if is_for_good && trial == TRIALS_A_ROUND - 1 {
                set(desk, &entry, "withheld", true);
            }
            world.try_erasing(desk, entry, is_for_good);
        }
        meet(&mut desks);
    }
    assert!(world.tried.iter().all(|&count| count > 0), "too easy: {:?}", world.tried);
}

/// `CASEWORK_SEED` plays another history.
#[test]
fn an_erasure_changes_nothing_about_anybody_else_and_its_undo_changes_nothing_at_all() {
    play(std::env::var("CASEWORK_SEED").map_or(1, |seed| seed.parse().unwrap()));
}
