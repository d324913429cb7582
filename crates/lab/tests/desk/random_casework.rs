//! Random casework at three shelters that are apart, and whose clocks are wrong.
//!
//! The model shares no code with the desk. It knows what each act wrote, and which acts each shelter had heard of.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::Kind;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::laptop::Laptop;
use crate::plain::Page;
use crate::seen::hours_ago;

const CAMPS: [&str; 3] = ["North", "South", "East"];
/// Two of them differ by less than the desk's margin for clocks, and the third by much more.
const HOURS_FAST: [i64; 3] = [0, 48, 51];
const PEOPLE: usize = 40;
const ROUNDS: usize = 4;
const ACTS_A_ROUND: usize = 90;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Account {
    status: String,
    day: String,
    place: String,
    camp: String,
}

impl Account {
    /// From an entry's line, such as "Dead Morgue (South) Seen on 2027-01-05". Nothing if it shows a dispute.
    fn read(line: &str) -> Option<Self> {
        let (start, end) = line.split_once(" (").filter(|_| !line.contains("Accounts differ"))?;
        Some(Self {
            status: start.split(' ').next()?.to_lowercase(),
            day: end.split_once("Seen on ").map_or("", |(_, day)| day).into(),
            place: start.rsplit(' ').next()?.into(),
            camp: end.split_once(')')?.0.into(),
        })
    }
}

#[derive(Debug)]
enum Deed {
    /// A status, or a status's date, was given.
    News(Account),
    /// A dispute was settled, or a date was removed. The status is still the one that an earlier act gave.
    Kept(Account),
    RuledOut,
    Marked,
    Other,
}

impl Deed {
    fn account(&self) -> Option<&Account> {
        if let Self::News(account) | Self::Kept(account) = self { Some(account) } else { None }
    }
}

#[derive(Debug)]
struct Act {
    person: usize,
    entry: String,
    deed: Deed,
    /// The earlier acts that its shelter had heard of.
    knew: BTreeSet<usize>,
}

struct World {
    dice: ChaCha8Rng,
    /// Each person's first report is the act with the same number.
    names: Vec<String>,
    acts: Vec<Act>,
    known: [BTreeSet<usize>; 3],
    /// Every account that somebody has given each report and sighting.
    written: BTreeMap<String, BTreeSet<Account>>,
    settlements: usize,
}

impl World {
    fn word(&mut self) -> String {
        let letters = [&b"BDFGKLMNPRSTVZ"[..], b"aiou", b"bdfgklmnprstvz", b"aiou", b"bdfgklmnprstvz"];
        [0, 1, 2, 3, 4, 1, 2, 3, 4].iter().map(|&at| char::from(*letters[at].choose(&mut self.dice).unwrap())).collect()
    }

    fn any_account(&mut self, shelter: usize) -> Account {
        let day = hours_ago(24 * self.dice.gen_range(2..6), "%F");
        Account {
            status: ["alive", "injured", "dead"][self.dice.gen_range(0..3)].into(),
            day: if self.dice.gen_bool(0.3) { day } else { String::new() },
            place: self.word(),
            camp: CAMPS[if self.dice.gen_bool(0.3) { self.dice.gen_range(0..3) } else { shelter }].into(),
        }
    }

    fn card<'a>(&self, laptop: &'a Laptop, person: usize, entry: &str) -> Page<'a> {
        laptop.page(&format!("/?q={}", self.names[person])).article(&format!("/records/{entry}\""))
    }

    fn shown(&self, laptop: &Laptop, person: usize, entry: &str) -> Option<Account> {
        Account::read(&lines(&self.card(laptop, person, entry)).into_iter().find(|it| it.0 == entry).unwrap().1)
    }

    fn note(&mut self, shelter: usize, person: usize, entry: String, deed: Deed) {
        self.acts.push(Act { person, entry, deed, knew: self.known[shelter].clone() });
        self.known[shelter].insert(self.acts.len() - 1);
    }

    fn report(&mut self, laptop: &Laptop, shelter: usize, person: usize) -> String {
        let place = self.word();
        let entry = laptop.report(&[("name", &self.names[person]), ("age", "40"), ("place", &place)]).to_string();
        let account = Account { status: "missing".into(), day: String::new(), place, camp: CAMPS[shelter].into() };
        self.written.insert(entry.clone(), [account].into());
        entry
    }

    fn act(&mut self, laptop: &Laptop, shelter: usize, person: usize) {
        let (name, report) = (self.names[person].clone(), self.acts[person].entry.clone());
        let theirs = self.known[shelter].iter().map(|&act| &self.acts[act]).filter(|act| act.person == person);
        let entry = Vec::from_iter(theirs).choose(&mut self.dice).unwrap().entry.clone();
        let (new, is_a_guest) = (self.any_account(shelter), entry.contains('.'));
        let confirm = |entry: &str| laptop.page(&format!("/?q={name}&link={report}")).judge(entry, true);
        let (entry, deed) = match self.dice.gen_range(0..30) {
            0..2 => {
                let entry = self.report(laptop, shelter, person);
                confirm(&entry);
                (entry, Deed::Other)
            }
            choice @ 2..9 => {
                let camp = if new.camp == CAMPS[shelter] { "" } else { &new.camp };
                let who = [("name", &*name), ("age", "40"), ("camp", camp)];
                let typed = [who, [("status", &new.status), ("seen_day", &new.day), ("place", &new.place)]].concat();
                let entry = laptop.sighting_of(if choice < 6 { &report } else { "" }, &typed).to_string();
                if choice >= 6 {
                    confirm(&entry);
                }
                self.written.insert(entry.clone(), [new.clone()].into());
                (entry, Deed::News(new))
            }
            9..11 => {
                let roster = json!({ "place": new.place, "guest/1": { "name": name, "age": 40 } });
                let entry = format!("{}.1", laptop.create(Kind::Roster, roster));
                confirm(&entry);
                (entry, Deed::News(Account { status: "alive".into(), day: String::new(), ..new }))
            }
            11 if laptop.record(&report).source.contains("name=\"withheld\" value=\"yes\"") => {
                laptop.record(&report).send("/withhold", &[("withheld", "yes")]);
                (report, Deed::Marked)
            }
            12 if entry != report => {
                laptop.record(&report).judge(&entry, false);
                (entry, Deed::RuledOut)
            }
            _ if is_a_guest => {
                let roster = laptop.page(&format!("/rosters/{}", entry.trim_end_matches(".1")));
                if roster.source.contains("/check-out") {
                    roster.send("/check-out", &[]);
                }
                (entry, Deed::Other)
            }
            _ => {
                let deed = match self.shown(laptop, person, &entry) {
                    Some(old) => self.edit(laptop, shelter, person, &entry, [old, new]),
                    None => self.settle(laptop, person, &entry),
                };
                (entry, deed)
            }
        };
        self.note(shelter, person, entry, deed);
    }

    /// Changes one part of an account. The rest must stay as it was shown.
    fn edit(&mut self, laptop: &Laptop, shelter: usize, person: usize, entry: &str, [old, new]: [Account; 2]) -> Deed {
        assert!(self.written[entry].contains(&old), "{entry}: nobody wrote {old:?}");
        let Account { status, day, place, camp } = new.clone();
        let (typed, expected) = match self.dice.gen_range(0..5) {
            0 => (("place", &*new.place), Account { place, camp: CAMPS[shelter].into(), ..old.clone() }),
            1 => (("camp", &*new.camp), Account { camp, ..old.clone() }),
            2 if old.status != "missing" => (("seen_day", &*new.day), Account { day, ..old.clone() }),
            _ if status == old.status => return Deed::Other,
            _ => (("status", &*new.status), Account { status, day: String::new(), ..old.clone() }),
        };
        laptop.page(&format!("/records/{entry}/edit")).send("/edit", &[typed, ("answer", "now")]);
        assert_eq!(self.shown(laptop, person, entry).as_ref(), Some(&expected), "{entry}: {typed:?} on {old:?}");
        self.written.get_mut(entry).unwrap().insert(expected.clone());
        match expected.status == old.status {
            true if expected.day == old.day => Deed::Other,
            true if expected.day.is_empty() => Deed::Kept(expected),
            _ => Deed::News(expected),
        }
    }

    /// Keeps one side at a time until no dispute is left. The entry must then say what the last of them showed.
    fn settle(&mut self, laptop: &Laptop, person: usize, entry: &str) -> Deed {
        self.settlements += 1;
        for _ in 0..3 {
            let sides = Vec::from_iter(laptop.record(entry).parts("form").filter(|it| it.source.contains("/resolve")));
            let side = sides.choose(&mut self.dice).expect("a dispute can be settled on its page");
            side.send("/resolve", &[]);
            let Some(kept) = self.shown(laptop, person, entry) else { continue };
            let (text, has_status) = (side.text(), side.source.contains("data-status"));
            let day = text.split_once("Seen on ").map_or("", |(_, rest)| &rest[..10]);
            assert!(
                !has_status || (text.to_lowercase().starts_with(&kept.status) && day == kept.day),
                "{text}: {kept:?}"
            );
            assert!(
                !side.source.contains("class=\"camp\"") || text.contains(&format!("{} ({})", kept.place, kept.camp)),
                "{text}: {kept:?}"
            );
            self.written.get_mut(entry).unwrap().insert(kept.clone());
            return Deed::Kept(kept);
        }
        panic!("{entry} cannot be settled: {}", laptop.record(entry).text());
    }

    fn acts_on(&self, shelter: usize, person: usize) -> impl Iterator<Item = (usize, &Act)> + Clone {
        self.known[shelter].iter().map(|&at| (at, &self.acts[at])).filter(move |(_, act)| act.person == person)
    }

    fn is_ruled_out(&self, shelter: usize, of: &Act) -> bool {
        self.acts_on(shelter, of.person).any(|(_, act)| act.entry == of.entry && matches!(act.deed, Deed::RuledOut))
    }

    /// Whether there is a death that nobody who knew of it has contradicted, and that no later day outdates.
    fn has_a_death(&self, shelter: usize, person: usize) -> bool {
        let acts = self.acts_on(shelter, person);
        let news = acts.filter_map(|(at, act)| Some((at, act, act.deed.account()?)));
        let deaths = news.clone().filter(|(_, _, account)| account.status == "dead");
        deaths.clone().any(|(at, death, dead)| {
            let is_kept = matches!(death.deed, Deed::Kept(_));
            let repeated =
                deaths.clone().filter(|(it, act, _)| is_kept && act.entry == death.entry && death.knew.contains(it));
            let tellings = BTreeSet::from_iter(repeated.map(|it| it.0).chain([at]));
            let outdates = |(it, act, other): (usize, &Act, &Account)| {
                let knew = it != at && !act.knew.is_disjoint(&tellings);
                let replaces = act.entry == death.entry && act.knew.contains(&at);
                let is_news = matches!(act.deed, Deed::News(_));
                let contradicts = knew && is_news && act.entry != death.entry && other.status != "dead";
                let is_later = !dead.day.is_empty() && other.day > dead.day;
                replaces || (!self.is_ruled_out(shelter, act) && (contradicts || is_later))
            };
            !self.is_ruled_out(shelter, death) && !news.clone().any(outdates)
        })
    }

    /// Holds a shelter's pages against the model, and gives what they say of each person.
    fn judge(&self, laptop: &Laptop, shelter: usize) -> Vec<String> {
        let published = laptop.says(&["export", "people"]) + &laptop.page("/missing/print").source;
        let judge_one = |person: usize| {
            let (card, kiosk) =
                (self.card(laptop, person, &self.acts[person].entry), laptop.kiosk(&self.names[person]));
            let (text, lines, acts) = (card.text(), lines(&card), self.acts_on(shelter, person));
            let deeds = Vec::from_iter(acts.clone().map(|(_, act)| (&act.entry, &act.deed)));
            for (entry, line) in lines.iter().filter(|(entry, _)| self.written.contains_key(entry)) {
                assert!(
                    Account::read(line).is_none_or(|it| self.written[entry].contains(&it)),
                    "mixed: {line}: {deeds:?}"
                );
            }
            // An entry that has been ruled out is a namesake's.
            let own = acts.clone().filter(|(_, act)| !self.is_ruled_out(shelter, act));
            let accounts =
                own.flat_map(|(_, act)| self.written.get(&act.entry).into_iter().flatten().chain(act.deed.account()));
            let has_a_place = |page: &str| accounts.clone().any(|account| page.contains(&account.place));
            if self.has_a_death(shelter, person) {
                let is_told =
                    lines[0].1.contains("Dead") || (text.contains("Dead") && text.contains("not known which"));
                assert!(is_told && !has_a_place(&kiosk), "a death is hidden: {text}: {deeds:?}");
                let has_a_namesake = acts.clone().any(|(_, act)| matches!(act.deed, Deed::RuledOut));
                assert!(has_a_namesake || !kiosk.contains("Alive"), "the dead are alive: {kiosk}: {deeds:?}");
            }
            if acts.clone().any(|(_, act)| matches!(act.deed, Deed::Marked)) {
                assert!(!has_a_place(&kiosk) && !has_a_place(&published), "a place is public: {kiosk}: {deeds:?}");
            }
            text
        };
        (0..PEOPLE).map(judge_one).chain([format!("{:?}", laptop.fates())]).collect()
    }

    fn meet(&mut self, laptops: &mut [Laptop; 3], pair: [usize; 2]) {
        let [one, other] = laptops.get_disjoint_mut(pair).unwrap();
        one.exchange_with(other);
        [one, other].into_iter().for_each(|laptop| laptop.start_again_with(""));
        let known = &self.known[pair[0]] | &self.known[pair[1]];
        pair.into_iter().for_each(|shelter| self.known[shelter] = known.clone());
    }
}

/// Each entry on a person's card, with its line.
pub fn lines(card: &Page) -> Vec<(String, String)> {
    let line = |link: Page| Some((link.source.split_once("/records/")?.1.split_once('"')?.0.into(), link.text()));
    card.parts("a").filter_map(line).collect()
}

fn play(seed: u64) {
    let (names, acts, known, written) = Default::default();
    let mut world = World { dice: ChaCha8Rng::seed_from_u64(seed), names, acts, known, written, settlements: 0 };
    let (mut laptops, mut hours_fast) = (Laptop::three_camps(), HOURS_FAST);
    hours_fast.shuffle(&mut world.dice);
    laptops.iter_mut().zip(hours_fast).for_each(|(laptop, hours)| laptop.set_clock_ahead(hours * 3600));
    for person in 0..PEOPLE {
        let name = format!("{} {}", world.word(), world.word());
        world.names.push(name);
        let report = world.report(&laptops[0], 0, person);
        world.note(0, person, report, Deed::Other);
    }
    [[1, 0], [2, 0]].into_iter().for_each(|pair| world.meet(&mut laptops, pair));
    for round in 0..ROUNDS {
        for _ in 0..ACTS_A_ROUND {
            let (shelter, person) = (world.dice.gen_range(0..3), world.dice.gen_range(0..PEOPLE));
            world.act(&laptops[shelter], shelter, person);
        }
        world.meet(&mut laptops, [round % 3, (round + 1) % 3]);
        world.judge(&laptops[round % 3], round % 3);
    }
    [[0, 1], [1, 2], [2, 0]].into_iter().for_each(|pair| world.meet(&mut laptops, pair));

    // Each shelter has had the acts in another order. Their clocks are put right, so that they give the same ages.
    laptops.iter_mut().for_each(|laptop| laptop.set_clock_ahead(252 * 3600));
    let answers = [0, 1, 2].map(|shelter| world.judge(&laptops[shelter], shelter));
    for others in &answers[1..] {
        answers[0].iter().zip(others).for_each(|(ours, theirs)| assert_eq!(ours, theirs));
    }
    let deaths = (0..PEOPLE).filter(|&person| world.has_a_death(0, person)).count();
    assert!(deaths >= 5 && world.settlements >= 5, "too easy: {deaths} deaths, {} settlements", world.settlements);
}

/// `CASEWORK_SEED` plays another history.
#[test]
fn shelters_agree_and_hide_no_death_mix_no_accounts_and_give_away_nobody() {
    play(std::env::var("CASEWORK_SEED").map_or(1, |seed| seed.parse().unwrap()));
}
