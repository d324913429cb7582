//! What may leave the staff's hands: on the kiosk, on paper, or in a file.
//!
//! "Do not disclose" protects a person, not a record. Whoever logs a new sighting may not know of the mark, so it
//! also covers entries that nobody has linked, but that matching would suggest. `Screen` is the one rule for that,
//! and it fails closed: where something is not known, the person is withheld, and a device that may lack a mark lets
//! nobody out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{Coverage, Found, Place, Scope};
use floodline_fleet::Role;
use floodline_names::{Agreement, Lookalikes, compare};
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::device::{Device, Extent, Purpose, worth_offering};
use crate::entry::{Entry, EntryId, Source, TOLD_BY};
use crate::exchange::Twins;
use crate::marked_names::MarkedNames;
use crate::news::Person;
use crate::people::{Graph, YEARS_OUT_FOR_A_STRANGER};
use crate::problem::{Outcome, Problem};
use crate::seen::{FUTURE_S, Seen};
use crate::tray;
use crate::unread::Wait;

/// The kiosk does not answer to initials or to one part of a name, so it cannot be used to browse. Nor does it guess.
const KIOSK_AGREEMENT: Agreement = Agreement::Likely;
const KIOSK_PEOPLE: usize = 8;
/// How many hits are looked into at a time, until there are enough people.
const KIOSK_BATCH: usize = 32;
/// A name is looked for in a longer text as a run of at most this many words.
const MAX_WORDS_OF_A_MENTION: usize = 3;

/// Decides who is withheld. Keep one for the length of an export: it notices marks and entries that arrive meanwhile.
#[derive(Default)]
pub struct Screen {
    marked: Arc<MarkedNames>,
    /// The names of each listed guest's twins, and of the entries that are linked to one, as a list and for looking up.
    twins: (BTreeSet<(String, EntryId)>, Lookalikes<EntryId>),
    /// The names on the tray's cards that ask for a mark, as a list and for looking up.
    asked: (Vec<String>, Lookalikes<()>),
    withheld_count: u64,
    /// The gravest unread text with which somebody may still be let out, because it goes out with them.
    passes_on: Wait,
    /// Those of the last page that were left out only because of unread text.
    waiting: BTreeSet<EntryId>,
}

impl Screen {
    /// Fails if this device may lack a mark.
    pub async fn open(device: &Device) -> Outcome<Self> {
        let mut screen = Self::default();
        screen.refresh(device).await?;
        Ok(screen)
    }

    /// For a file that gives such text word for word.
    pub fn passing_on(self, passes_on: Wait) -> Self {
        Self { passes_on, ..self }
    }

    pub fn is_waiting(&self, id: &EntryId) -> bool {
        self.waiting.contains(id)
    }

    async fn refresh(&mut self, device: &Device) -> Outcome<()> {
        // A card's mark is written before the card leaves the tray, so reading in this order misses neither.
        let asked = device.rows(|rows| Ok(tray::withheld_names(rows))).await?;
        let source = device.marks().await?.map_err(Problem::may_lack_marks)?;
        if !self.marked.are_from(&source) {
            (self.marked, self.twins) = (device.names_in(source), (BTreeSet::new(), Lookalikes::for_marks()));
        }
        if asked != self.asked.0 {
            let mut names = Lookalikes::for_marks();
            asked.iter().for_each(|name| names.add(name, ()));
            self.asked = (asked, names);
        }
        self.add_twins(device).await
    }

    /// The device's lists follow the links in records. No record links twin guests, and either may have been renamed.
    async fn add_twins(&mut self, device: &Device) -> Outcome<()> {
        let guests = || self.marked.listed.iter().filter(|id| id.guest.is_some() && !id.is_a_key());
        let all = Twins::of_guests_on(&device.unscreened(), guests().map(|guest| guest.record).collect()).await?;
        let twins = BTreeSet::from_iter(guests().filter_map(|guest| all.get(guest)).flat_map(|it| it.copies.clone()));
        let mut graph = Graph::new(device.now());
        graph.look_up(device, twins.clone()).await?;
        if graph.cut_short {
            return Err(Problem::may_lack_marks(floodline_api::Doubt::NoAnswer));
        }
        for entry in graph.circles(&twins).into_iter().flatten().filter_map(|id| graph.known(id)) {
            for name in entry.names.iter().filter(|_| !self.marked.listed.contains(&entry.id)) {
                if self.twins.0.insert((name.clone(), entry.id.clone())) {
                    self.twins.1.add(name, entry.id.clone());
                }
            }
        }
        Ok(())
    }

    /// The entries that have had a name which covers this one, and that are listed or are a listed guest's twins.
    fn bearers(&mut self, name: &str) -> impl Iterator<Item = (EntryId, Agreement)> {
        let twins = self.twins.1.of(name).into_iter().map(|(entry, agreement)| (entry.clone(), agreement));
        self.marked.like(name).into_iter().chain(twins)
    }

    /// Those of the entries that may go on paper or into a file, with the graph that tells whose they are.
    /// Give it a page of entries at a time.
    pub async fn public(&mut self, device: &Device, mut entries: Vec<Entry>, now: i64) -> Outcome<(Vec<Entry>, Graph)> {
        let mut graph = Graph::around(device, entries.clone(), now).await?;
        let mut withheld =
            self.withheld(device, &mut graph, entries.iter().map(|entry| entry.id.clone()).collect()).await?;
        for entry in &entries {
            if self.has_a_marked_name_in_its_place(device, &mut graph, entry).await? {
                withheld.insert(entry.id.clone());
            }
        }
        let expired = may_have_expired(device, &graph, entries.iter().map(|entry| &entry.id));
        entries.retain(|entry| graph.shown(&entry.id).is_some() && !expired.contains(&entry.id));
        self.withheld_count += entries.extract_if(.., |entry| withheld.contains(&entry.id)).count() as u64;
        let waits = |id: &EntryId| graph.shown(id).is_some_and(|it| it.wait > self.passes_on);
        let waiting = in_a_circle_with(&graph, entries.iter().map(|entry| &entry.id), waits);
        self.waiting = entries.extract_if(.., |entry| waiting.contains(&entry.id)).map(|entry| entry.id).collect();
        Ok((entries, graph))
    }

    /// How many entries `public` has left out because of a mark.
    pub fn withheld_count(&self) -> u64 {
        self.withheld_count
    }

    /// The entries that are or were marked, or linked to a mark, and that have had a name like this entry's.
    pub fn marks_like(&mut self, entry: &Entry) -> BTreeSet<EntryId> {
        let mut bearers = BTreeSet::new();
        for name in &entry.names {
            bearers.extend(self.bearers(name).map(|(bearer, _)| bearer));
        }
        bearers
    }

    /// Takes out of an entry's relatives each who could be a marked person, since the entry would tell where they are.
    /// Gives the entries whose marks decide that.
    pub async fn screen_relatives(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        entry: &mut Entry,
    ) -> Outcome<BTreeSet<EntryId>> {
        let (mut all, mut public) = (BTreeSet::new(), String::new());
        for relative in entry.appearance.relatives.split_inclusive([',', ';', '،', '、', '，']) {
            // A name may have other words beside it, as in "her mother Ana Ruiz".
            let words: Vec<_> = relative.split_whitespace().collect();
            let mut bearers = BTreeSet::new();
            for name in words.windows(2).chain(words.windows(3)).chain([&words[..]]) {
                bearers.extend(self.bearers(&name.join(" ")).map(|(bearer, _)| bearer));
            }
            graph.look_up(device, bearers.clone()).await?;
            if !self.has_a_mark(graph, &bearers) {
                public += relative;
            }
            all.extend(bearers);
        }
        entry.appearance.relatives = public.trim_matches([',', ';', ' ']).into();
        Ok(all)
    }

    /// Whether an entry's place tells where a marked person is, as in "Tent 12, with Ana Ruiz". A guest's is the roster's.
    async fn has_a_marked_name_in_its_place(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        entry: &Entry,
    ) -> Outcome<bool> {
        Ok(entry.source != Source::Guest && self.names_somebody(device, graph, &entry.place.name, 0).await?)
    }

    /// Whether some neighbouring words of a text are likely to be a marked person's name, and leave `spare` others.
    async fn names_somebody(&mut self, device: &Device, graph: &mut Graph, text: &str, spare: usize) -> Outcome<bool> {
        let words = Vec::from_iter(
            text.split(|it: char| it.is_whitespace() || ",;()/&+،、，".contains(it)).filter(|it| !it.is_empty()),
        );
        let mut bearers = BTreeSet::new();
        let longest = MAX_WORDS_OF_A_MENTION.min(words.len().saturating_sub(spare));
        for run in (1..=longest).flat_map(|length| words.windows(length)) {
            let (name, least) = (run.join(" "), if run.len() == 1 { Agreement::Same } else { Agreement::Likely });
            if self.asked.1.of(&name).iter().any(|&(_, agreement)| agreement >= least) {
                return Ok(true);
            }
            bearers.extend(self.bearers(&name).filter(|it| it.1 >= least).map(|it| it.0));
        }
        graph.look_up(device, bearers.clone()).await?;
        Ok(self.has_a_mark(graph, &bearers))
    }

    /// Those of these entries, which are in the graph, that a mark covers.
    async fn withheld(&mut self, device: &Device, graph: &mut Graph, ids: Vec<EntryId>) -> Outcome<BTreeSet<EntryId>> {
        // The marks are read after the entries, so they are at least as new.
        self.refresh(device).await?;
        let mut alike = BTreeMap::<EntryId, BTreeSet<EntryId>>::new();
        for entry in graph.circles(&ids).into_iter().flatten().filter_map(|id| graph.known(id)) {
            alike.entry(entry.id.clone()).or_insert_with(|| self.marks_like(entry));
        }
        graph.look_up(device, alike.values().flatten().cloned().collect()).await?;
        // These have a name that a card in the tray asks to withhold, or a marked name beside their own.
        let mut named = BTreeSet::new();
        for id in alike.keys() {
            for name in graph.known(id).map(|entry| entry.names.clone()).unwrap_or_default() {
                if !self.asked.1.of(&name).is_empty() || self.names_somebody(device, graph, &name, 2).await? {
                    named.insert(id.clone());
                }
            }
        }
        if graph.cut_short {
            return Err(Problem::may_lack_marks(floodline_api::Doubt::NoAnswer));
        }
        let is_covered = |id: &EntryId| {
            let mut alike = alike.get(id).into_iter().flatten();
            named.contains(id)
                || self.is_marked(graph, id)
                || alike.any(|other| self.shares_protection(graph, id, other))
        };
        Ok(in_a_circle_with(graph, &ids, is_covered))
    }

    /// Whether any of these entries is marked, or may be of a person who is.
    fn has_a_mark(&self, graph: &Graph, ids: &BTreeSet<EntryId>) -> bool {
        graph.circles(ids).into_iter().flatten().any(|id| self.is_marked(graph, id))
    }

    /// A mark outlasts its person's erasure. One whose record is not here cannot be seen to have been lifted, and nor can
    /// one that release 0.3.0 has destroyed: that left nothing of any of the person's entries.
    fn is_marked(&self, graph: &Graph, id: &EntryId) -> bool {
        let erased = || graph.circle(id).into_iter().filter_map(|id| graph.known(id)).filter(|it| it.is_erased);
        let is_unknown = |entry: &Entry| {
            entry.is_erased && entry.is_stripped && !erased().any(|it| !it.is_stripped && it.names.is_empty())
        };
        self.marked.held_back.contains(id)
            || graph.known(id).is_some_and(Entry::is_withheld)
            || (self.marked.listed.contains(id) && graph.known(id).is_none_or(is_unknown))
    }

    /// Whether `other`, which has or had a name like this entry's, is of a marked person who could be this one.
    fn shares_protection(&self, graph: &Graph, id: &EntryId, other: &EntryId) -> bool {
        let theirs = graph.circle(other);
        let marked: Vec<_> = theirs.iter().filter(|id| self.is_marked(graph, id)).collect();
        // Any of the person's entries may have the right age and sex, whichever of them has the name.
        let could_be = theirs.iter().any(|other| match (graph.known(id), graph.known(other)) {
            (Some(entry), Some(other)) if entry.has_trusted_traits && other.has_trusted_traits => {
                entry.could_be(other.ages, &other.sex, YEARS_OUT_FOR_A_STRANGER)
            }
            _ => true,
        });
        could_be && marked.into_iter().any(|marked| !is_ruled_out(graph, id, other) && !is_ruled_out(graph, id, marked))
    }
}

/// Those of these entries whose circles have any entry that passes the test, which is made once for each.
fn in_a_circle_with<'a>(
    graph: &'a Graph,
    ids: impl IntoIterator<Item = &'a EntryId>,
    test: impl Fn(&EntryId) -> bool,
) -> BTreeSet<EntryId> {
    let ids = BTreeSet::from_iter(ids);
    let passing = graph.circles(ids.iter().copied()).into_iter().filter(|circle| circle.iter().any(|id| test(id)));
    passing.flatten().filter(|id| ids.contains(id)).cloned().collect()
}

/// Those of these entries of whose person some entry has expired by the latest time that it may be, or on a revoked
/// device's word. Staff still see such a person.
fn may_have_expired<'a>(
    device: &Device,
    graph: &'a Graph,
    ids: impl IntoIterator<Item = &'a EntryId>,
) -> BTreeSet<EntryId> {
    let time = device.handle.time();
    let may_be_later = time.latest > graph.now().saturating_add(FUTURE_S);
    let has_expired = |entry: &Entry| entry.has_revoked_expiry || (may_be_later && entry.may_expire_by(time.latest));
    in_a_circle_with(graph, ids, |id| graph.get(id).is_some_and(has_expired))
}

/// Why staff must not tell a searcher of an entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Caution {
    /// This device cannot tell whether a mark covers it.
    CannotTell,
    /// It could be of a marked person, though nobody has linked them.
    Alike,
    /// It is marked, or linked to one that is.
    Marked,
}

/// Those of these entries that the kiosk would withhold. Staff can search while the device may lack marks, and are
/// then told so of every entry that is not plainly marked.
pub async fn cautions(device: &Device, graph: &mut Graph, ids: Vec<EntryId>) -> Outcome<BTreeMap<EntryId, Caution>> {
    if ids.is_empty() {
        return Ok(BTreeMap::new());
    }
    graph.look_up(device, ids.iter().cloned().collect()).await?;
    let withheld = Screen::default().withheld(device, graph, ids.clone()).await.ok();
    let marked = in_a_circle_with(graph, &ids, |id| graph.known(id).is_some_and(Entry::is_withheld));
    let caution = |id: &EntryId| match &withheld {
        _ if marked.contains(id) => Some(Caution::Marked),
        Some(withheld) => withheld.contains(id).then_some(Caution::Alike),
        None => Some(Caution::CannotTell),
    };
    Ok(crate::witness::shown(ids.iter().filter_map(|id| Some((id.clone(), caution(id)?))).collect()))
}

/// Those of these entries whose pages could tell where a protected person is: the entries that the kiosk would withhold,
/// and those of anybody who has a marked name in one of their places, or imported text that nobody has read, which may
/// ask for a mark. It fails if this device may lack a mark.
pub async fn revealing(device: &Device, graph: &mut Graph, ids: Vec<EntryId>) -> Outcome<BTreeSet<EntryId>> {
    let mut screen = Screen::default();
    graph.look_up(device, ids.iter().cloned().collect()).await?;
    let mut revealing = screen.withheld(device, graph, ids.clone()).await?;
    let places_of = |id| graph.get(id).into_iter().flat_map(|entry| &entry.places).map(Place::to_string);
    let places = BTreeSet::from_iter(graph.circles(&ids).into_iter().flatten().flat_map(places_of));
    let mut naming = BTreeSet::new();
    for place in places {
        if screen.names_somebody(device, graph, &place, 0).await? {
            naming.insert(place);
        }
    }
    let reveals = |entry: &Entry| {
        (entry.wait > Wait::Nothing && !entry.expired) || entry.places.iter().any(|it| naming.contains(&it.to_string()))
    };
    revealing.extend(in_a_circle_with(graph, &ids, |id| graph.get(id).is_some_and(reveals)));
    Ok(revealing)
}

/// "Not them" frees only the person of whom a shelter said it.
fn is_ruled_out(graph: &Graph, one: &EntryId, other: &EntryId) -> bool {
    let theirs = graph.certainly(other);
    graph.certainly(one).into_iter().any(|ours| theirs.iter().any(|theirs| graph.are_ruled_apart(ours, theirs)))
}

/// All that a kiosk page is given.
pub struct PublicPerson {
    pub name: String,
    pub news: PublicNews,
}

impl PublicPerson {
    /// Whether the two have one name and age, and were at the same places at about the same times.
    fn repeats(&self, other: &Self) -> bool {
        let (PublicNews::Safe { age, places }, PublicNews::Safe { age: theirs, places: others }) =
            (&self.news, &other.news)
        else {
            return false;
        };
        let is_same = |((place, seen), (other, at)): (&(Place, Seen), &(Place, Seen))| {
            place.key() == other.key() && seen.from.abs_diff(at.from) <= tray::SAME_TIME_WITHIN_S
        };
        (&self.name, age, places.len()) == (&other.name, theirs, others.len()) && places.iter().zip(others).all(is_same)
    }
}

pub enum PublicNews {
    Safe {
        /// The lowest and the highest.
        age: (u32, u32),
        /// Each place with its time. There are several if it is not known which is the latest.
        places: Vec<(Place, Seen)>,
    },
    Missing {
        at: i64,
    },
    /// The same for a child, an injury, a death and an unknown age, so that it is no sign of any one of them.
    AskAtTheDesk,
}

/// All that a kiosk page is told of a search.
pub struct PublicResults {
    pub people: Vec<PublicPerson>,
    /// There are more people than the kiosk shows. Those who are withheld do not count.
    pub has_more: bool,
    pub coverage: Coverage,
}

/// A withheld person is left out, exactly as if there were no news of them.
pub async fn kiosk_search(device: &Device, name: &str, now: i64) -> Outcome<PublicResults> {
    let (mut screen, mut graph) = (Screen::open(device).await?, Graph::new(now));
    let mut namesakes = BTreeMap::new();
    // Thousands can have a single word among others. They are read only if somebody who is shown has that word alone.
    let least = if worth_offering(name) == Agreement::OnePart { KIOSK_AGREEMENT } else { worth_offering(name) };
    let mut extents = Extent::IN_TURN.into_iter();
    let (people, coverage) = loop {
        let extent = extents.next().unwrap_or(Extent::All);
        let found = Namesakes::find(device, &mut namesakes, (name, least), extent, Purpose::Showing, now).await?;
        let people = first_public(device, &mut screen, &mut graph, name, found).await?;
        if people.len() > KIOSK_PEOPLE || found.is_all_read {
            break (people, found.coverage.clone());
        }
    };
    let (mut shown, has_more) = (Vec::new(), people.len() > KIOSK_PEOPLE);
    for person in people.into_iter().take(KIOSK_PEOPLE) {
        let mut news = news_among_namesakes(device, &mut graph, &person, &mut namesakes).await?;
        for entry in person.latest() {
            if screen.has_a_marked_name_in_its_place(device, &mut graph, entry).await? {
                news = PublicNews::AskAtTheDesk;
            }
        }
        // Two shelters that were apart may both have accepted one visitor's draft.
        let public = PublicPerson { name: person.principal().title(), news };
        let is_a_double = shown.iter().any(|it| public.repeats(it))
            && device.read(person.principal().id.record).await?.is_some_and(|it| it.fields.contains_key(TOLD_BY));
        if !is_a_double {
            shown.push(public);
        }
    }
    Ok(PublicResults { people: shown, has_more, coverage })
}

/// The first people who have this name and are not withheld. There are more than the kiosk shows, or else no others.
async fn first_public(
    device: &Device,
    screen: &mut Screen,
    graph: &mut Graph,
    name: &str,
    found: &Namesakes,
) -> Outcome<Vec<Person>> {
    let is_sought = |entry: &&Entry| entry.names.iter().any(|theirs| compare(name, theirs) >= KIOSK_AGREEMENT);
    let (mut departed, present): (Vec<_>, Vec<_>) =
        found.entries.iter().filter(is_sought).partition(|it| it.left.is_some());
    // Whoever is still there comes first, and may be among those that have not been read.
    departed.retain(|_| found.is_all_read);
    let (mut public, mut people) = (Vec::new(), Vec::new());
    for batch in present.chunks(KIOSK_BATCH).chain(departed.chunks(KIOSK_BATCH)) {
        // Somebody who has moved on is not listed again for each roster that they have left.
        if batch[0].left.is_some() && !people.is_empty() {
            break;
        }
        let ids: Vec<_> = batch.iter().map(|entry| entry.id.clone()).collect();
        graph.add_new(device, batch.iter().copied()).await?;
        let withheld = screen.withheld(device, graph, ids.clone()).await?;
        let expired = may_have_expired(device, graph, &ids);
        public.extend(ids.into_iter().filter(|id| !withheld.contains(id) && !expired.contains(id)));
        people = graph.people(&public);
        if people.len() > KIOSK_PEOPLE {
            break;
        }
    }
    Ok(people)
}

/// More namesakes can only turn news into "ask at the desk". So they are read until they do, or else until all have been.
async fn news_among_namesakes(
    device: &Device,
    graph: &mut Graph,
    person: &Person,
    namesakes: &mut KnownNamesakes,
) -> Outcome<PublicNews> {
    let mut news = public_news(person, &Around::NOBODY);
    for extent in Extent::IN_TURN {
        if matches!(news, PublicNews::AskAtTheDesk) {
            break;
        }
        let around = Around::find(device, graph, person, namesakes, extent).await?;
        news = public_news(person, &around);
        if around.is_all_read {
            return Ok(news);
        }
    }
    // Reading tens of thousands would let anybody keep the device busy for seconds.
    Ok(PublicNews::AskAtTheDesk)
}

fn public_news(person: &Person, around: &Around) -> PublicNews {
    let is_doubtful = person.latest().iter().any(|entry| entry.disputed || entry.status() == "unknown")
        || person.latest().iter().any(|entry| !entry.span().is_known())
        || person.entries.iter().any(|entry| entry.revoked);
    let only_missing = person.entries.iter().all(|entry| entry.status() == "missing");
    match (person.status(), person.age()) {
        _ if around.has_a_death || is_doubtful => PublicNews::AskAtTheDesk,
        ("missing", _) if only_missing && !around.lacks_their_news => PublicNews::Missing { at: person.latest()[0].at },
        _ if person.latest().iter().any(|entry| entry.place_is_stale) => PublicNews::AskAtTheDesk,
        ("alive" | "sheltered", Some(age)) if !around.has_a_child && around.is_complete => {
            let mut places: Vec<(Place, Seen)> = Vec::new();
            for entry in person.latest() {
                if places.iter().all(|(place, _)| place.key() != entry.place.key()) {
                    places.push((entry.place.clone(), entry.time_seen().unwrap_or(entry.span())));
                }
            }
            let aged = [person.principal()].into_iter().chain(&person.entries).find(|entry| entry.age.is_some());
            let highest = if let Some(Age::Years(_, highest)) = aged.map(|entry| entry.ages) { highest } else { age };
            PublicNews::Safe { age: (age, highest), places }
        }
        _ => PublicNews::AskAtTheDesk,
    }
}

/// The entries under names like one name, the most alike first.
struct Namesakes {
    entries: Vec<Entry>,
    extent: Extent,
    /// No greater extent would give more.
    is_all_read: bool,
    /// Nothing is missing, apart from what a greater extent would give.
    is_complete: bool,
    coverage: Coverage,
}

type KnownNamesakes = BTreeMap<(String, Agreement), Namesakes>;

impl Namesakes {
    /// Those whose names agree at `least` so well. It searches only if more are wanted than are `known`.
    async fn find<'a>(
        device: &Device,
        known: &'a mut KnownNamesakes,
        (name, least): (&str, Agreement),
        extent: Extent,
        purpose: Purpose,
        now: i64,
    ) -> Outcome<&'a Self> {
        let key = (name.to_owned(), least);
        if known.get(&key).is_none_or(|it| !it.is_all_read && it.extent < extent) {
            let found = Self::of(device, device.agreeing(name, least, extent, purpose).await?, extent, now);
            match known.get_mut(&key) {
                // The hub did not answer in time.
                Some(fewer) if fewer.coverage.scope != found.coverage.scope => {
                    (fewer.is_all_read, fewer.is_complete) = (true, false);
                }
                _ => _ = known.insert(key.clone(), found),
            }
        }
        Ok(&known[&key])
    }

    fn of(device: &Device, found: Found, extent: Extent, now: i64) -> Self {
        let has_leads = found.hits.iter().any(|hit| hit.summary.is_none());
        // A shelter covers less than all only after a repair, when it leaves earlier records out.
        let is_shelter = device.handle.claims().role == Role::Shelter;
        let is_covered =
            found.coverage.scope == Scope::AllArrived || (found.coverage.scope == Scope::Recent && !is_shelter);
        Self {
            entries: found.hits.iter().filter_map(|hit| Entry::of_hit(hit, now)).collect(),
            extent,
            is_all_read: !found.more || extent == Extent::All,
            is_complete: (!found.more || extent < Extent::All) && !has_leads && is_covered,
            coverage: found.coverage,
        }
    }
}

/// What is said of a person, and of everybody who could be them.
struct Around {
    has_a_death: bool,
    has_a_child: bool,
    /// No entry that could say otherwise was out of reach.
    is_complete: bool,
    /// One that is linked to the person was.
    lacks_their_news: bool,
    /// Otherwise it is of only the first namesakes, and can justify nothing but "ask at the desk".
    is_all_read: bool,
}

impl Around {
    /// What is known before any namesake has been read.
    const NOBODY: Self =
        Self { has_a_death: false, has_a_child: false, is_complete: true, lacks_their_news: false, is_all_read: false };

    async fn find(
        device: &Device,
        graph: &mut Graph,
        person: &Person,
        namesakes: &mut KnownNamesakes,
        extent: Extent,
    ) -> Outcome<Self> {
        let (own, mut ids, mut is_complete, mut is_all_read) = (&person.principal().id, Vec::new(), true, true);
        for name in person.entries.iter().flat_map(|entry| &entry.names).collect::<BTreeSet<_>>() {
            let sought = (name.as_str(), worth_offering(name));
            let found = Namesakes::find(device, namesakes, sought, extent, Purpose::Screening, graph.now()).await?;
            let could_be_them = |other: &&Entry| {
                person.entries.iter().any(|entry| entry.could_be(other.ages, &other.sex, YEARS_OUT_FOR_A_STRANGER))
            };
            let alike = Vec::from_iter(found.entries.iter().filter(could_be_them));
            ids.extend(alike.iter().map(|entry| entry.id.clone()));
            graph.add_new(device, alike).await?;
            is_complete &= found.is_complete;
            is_all_read &= found.is_all_read;
        }

        let linked = graph.possibly(own);
        is_complete &= !graph.cut_short && linked.iter().all(|id| graph.get(id).is_some());
        let others = ids.iter().filter(|id| !linked.contains(id) && !is_ruled_out(graph, own, id));
        let others = graph.circles(others).into_iter().flatten();
        let has_lost_age = linked.iter().filter_map(|id| graph.get(id)).any(|entry| entry.has_lost_age);
        let all: Vec<_> = others.chain(linked).filter_map(|id| graph.get(id)).collect();
        let earliest = device.handle.time().earliest;
        Ok(Self {
            has_a_death: all.iter().any(|entry| entry.says("dead") || entry.may_have_bad_news)
                // Text that nobody has read may tell of one.
                || all.iter().any(|entry| entry.wait > Wait::Nothing && !entry.expired),
            has_a_child: has_lost_age || all.iter().any(|entry| entry.may_be_a_child(earliest)),
            is_complete,
            lacks_their_news: !graph.absent(person).is_empty(),
            is_all_read,
        })
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::MarkedEntry;
    use serde_json::json;

    use super::*;
    use crate::device::MarkLists;
    use crate::entry::tests::sighting;

    #[test]
    fn a_mark_that_is_held_back_counts_though_its_record_shows_none() {
        let view = sighting(json!({}));
        let entry = Entry::new(view.id.into(), &view, 0).unwrap();
        let listed = vec![MarkedEntry { entry: entry.id.clone(), names: ["Ana Ruiz".into()].into() }];
        let graph = Graph::of(entry.clone());
        let screen = |lists| Screen { marked: Arc::new(MarkedNames::new(lists)), ..Screen::default() };
        let lifted = screen(MarkLists { entries: listed.clone().into(), ..MarkLists::default() });
        let mut held_back = screen(MarkLists { held_back: listed, ..MarkLists::default() });
        assert!(held_back.is_marked(&graph, &entry.id) && !lifted.is_marked(&graph, &entry.id));
        assert_eq!(Vec::from_iter(held_back.bearers("Ana Ruiz")), [(entry.id, Agreement::Same)]);
    }
}
