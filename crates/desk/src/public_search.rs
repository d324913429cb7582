//! What the kiosk and the web tell of a name: only people whom `privacy` lets out, and only news that is safe to read alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{Coverage, Found, KnownHits, Place, RecordId, Scope};
use floodline_fleet::Role;
use floodline_names::{Agreement, compare};

use crate::age::Age;
use crate::device::{Device, Extent, Purpose, worth_offering};
use crate::entry::Entry;
use crate::marked_people::Separations;
use crate::news::Person;
use crate::people::{Graph, YEARS_OUT_FOR_A_STRANGER};
use crate::privacy::{Screen, may_have_expired};
use crate::problem::Outcome;
use crate::screened::{Screened, Texts};
use crate::seen::Seen;
use crate::tray;
use crate::unread::Wait;

/// The kiosk does not answer to initials or to one part of a name, so it cannot be used to browse. Nor does it guess.
const KIOSK_AGREEMENT: Agreement = Agreement::Likely;
const KIOSK_PEOPLE: usize = 8;
/// How many hits are looked into at a time, until there are enough people.
const KIOSK_BATCH: usize = 32;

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

impl Texts for PublicPerson {
    fn texts(&self) -> Vec<String> {
        let Self { name: _, news } = self;
        match news {
            PublicNews::Safe { age: _, places } => places.iter().flat_map(|(place, _)| place.texts()).collect(),
            PublicNews::Missing { at: _ } | PublicNews::AskAtTheDesk => Vec::new(),
        }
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
    pub people: Vec<Screened<PublicPerson>>,
    /// There are more people than the kiosk shows. Those who are withheld do not count.
    pub has_more: bool,
    pub coverage: Coverage,
}

/// A withheld person is left out, exactly as if there were no news of them.
pub async fn kiosk_search(device: &Device, name: &str, now: i64) -> Outcome<PublicResults> {
    let (mut screen, mut graph) = (Screen::open(device).await?, Graph::new(now));
    let mut namesakes = KnownNamesakes::default();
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
    let (mut shown, has_more) = (Vec::<Screened<_>>::new(), people.len() > KIOSK_PEOPLE);
    for person in people.into_iter().take(KIOSK_PEOPLE) {
        let news = news_among_namesakes(device, &mut graph, &person, &mut namesakes).await?;
        let told = |news| PublicPerson { name: person.principal().title(), news };
        let public = match screen.pass(device, &mut graph, told(news)).await? {
            None => screen.pass(device, &mut graph, told(PublicNews::AskAtTheDesk)).await?,
            public => public,
        };
        let Some(public) = public else { continue };
        // Two shelters that were apart may both have accepted one visitor's draft.
        let is_a_double = person.principal().is_from_a_visitor && shown.iter().any(|it| public.repeats(it));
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
        found.entries.iter().map(Arc::as_ref).filter(is_sought).partition(|it| it.left.is_some());
    // Whoever is still there comes first, and may be among those that have not been read.
    departed.retain(|_| found.is_all_read);
    // One person can have thousands of these entries. A circle is screened once, and a person is listed once.
    let (mut public, mut is_public) = (Vec::new(), BTreeMap::new());
    let (mut listed, mut people) = (BTreeSet::new(), 0);
    for batch in present.chunks(KIOSK_BATCH).chain(departed.chunks(KIOSK_BATCH)) {
        // Somebody who has moved on is not listed again for each roster that they have left.
        if batch[0].left.is_some() && people > 0 {
            break;
        }
        let unscreened = Vec::from_iter(batch.iter().copied().filter(|entry| !is_public.contains_key(&entry.id)));
        if !unscreened.is_empty() {
            let ids: Vec<_> = unscreened.iter().map(|entry| entry.id.clone()).collect();
            graph.add_new(device, unscreened).await?;
            let mut kept_back = screen.withheld(device, graph, ids.clone()).await?;
            kept_back.extend(may_have_expired(device, graph, &ids));
            for circle in graph.circles(&ids) {
                let is_free = circle.iter().all(|id| !kept_back.contains(id));
                for id in circle.into_iter().filter(|id| graph.known(id).is_some()) {
                    *is_public.entry(id.clone()).or_insert(true) &= is_free;
                }
            }
        }
        for id in batch.iter().map(|entry| &entry.id).filter(|id| is_public.get(id) == Some(&true)) {
            public.push(id.clone());
            if let Some(person) = (!listed.contains(id)).then(|| graph.whole_person(id)).flatten() {
                listed.extend(person.entries.iter().map(|entry| entry.id.clone()));
                people += 1;
            }
        }
        if people > KIOSK_PEOPLE {
            break;
        }
    }
    Ok(graph.people(&public))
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
    entries: Vec<Arc<Entry>>,
    extent: Extent,
    /// No greater extent would give more.
    is_all_read: bool,
    /// Nothing is missing, apart from what a greater extent would give.
    is_complete: bool,
    coverage: Coverage,
}

/// What one visitor's search has read so far. The people that it shows have like names, and so mostly the same namesakes.
#[derive(Default)]
struct KnownNamesakes {
    by_name: BTreeMap<(String, Agreement), Namesakes>,
    hits: KnownHits,
    /// By the record, the field and the name of each of those hits.
    entries: BTreeMap<(RecordId, String, String), Option<Arc<Entry>>>,
}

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
        if known.by_name.get(&key).is_none_or(|it| !it.is_all_read && it.extent < extent) {
            let found = device.agreeing_beyond(known.hits.clone(), (name, least), extent, purpose).await?;
            let found = Self::of(device, found, known, extent, now);
            match known.by_name.get_mut(&key) {
                // The hub did not answer in time.
                Some(fewer) if fewer.coverage.scope != found.coverage.scope => {
                    (fewer.is_all_read, fewer.is_complete) = (true, false);
                }
                _ => _ = known.by_name.insert(key.clone(), found),
            }
        }
        Ok(&known.by_name[&key])
    }

    fn of(device: &Device, found: Found, known: &mut KnownNamesakes, extent: Extent, now: i64) -> Self {
        let (mut entries, mut has_leads) = (Vec::new(), false);
        for hit in &found.hits {
            let key = (hit.record, hit.field.clone(), hit.name.clone());
            if hit.summary.is_some() {
                known.hits.add(hit);
                known.entries.insert(key.clone(), Entry::of_hit(hit, now).map(Arc::new));
            }
            match known.entries.get(&key) {
                Some(entry) => entries.extend(entry.clone()),
                None => has_leads = true,
            }
        }
        // A shelter covers less than all only after a repair, when it leaves earlier records out.
        let is_shelter = device.handle.claims().role == Role::Shelter;
        let is_covered =
            found.coverage.scope == Scope::AllArrived || (found.coverage.scope == Scope::Recent && !is_shelter);
        Self {
            entries,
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
        let traits = crate::marked_people::one_of_each_kind(&person.entries);
        for name in person.entries.iter().flat_map(|entry| &entry.names).collect::<BTreeSet<_>>() {
            let sought = (name.as_str(), worth_offering(name));
            let found = Namesakes::find(device, namesakes, sought, extent, Purpose::Screening, graph.now()).await?;
            let could_be_them = |other: &&Entry| {
                traits.iter().any(|entry| entry.could_be(other.ages, &other.sex, YEARS_OUT_FOR_A_STRANGER))
            };
            let alike = Vec::from_iter(found.entries.iter().map(Arc::as_ref).filter(could_be_them));
            ids.extend(alike.iter().map(|entry| entry.id.clone()));
            graph.add_new(device, alike).await?;
            is_complete &= found.is_complete;
            is_all_read &= found.is_all_read;
        }

        let linked = graph.possibly(own);
        is_complete &= !graph.cut_short && linked.iter().all(|id| graph.get(id).is_some());
        let verdicts = Separations::new(graph);
        let others = ids.iter().filter(|id| !linked.contains(id) && !verdicts.rule_out(own, id));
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
