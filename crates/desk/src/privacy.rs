//! Who must be kept from the public, from volunteers, and off paper and files. `screened` makes outlets ask this file.
//!
//! "Do not disclose" protects a person, not a record. Whoever logs a new sighting may not know of the mark, so it
//! also covers entries that nobody has linked, but that matching would suggest. `Screen` is the one rule for that,
//! and it fails closed: where something is not known, the person is withheld, and a device that may lack a mark lets
//! nobody out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use floodline_names::fold;
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::entry::{Entry, EntryId};
use crate::exchange::Twins;
use crate::marked_names::MarkedNames;
use crate::mentions::NameSet;
use crate::people::{Graph, YEARS_OUT_FOR_A_STRANGER};
use crate::problem::{Outcome, Problem};
use crate::screened::Texts;
use crate::seen::FUTURE_S;
use crate::tray::{self, Request};
use crate::unread::Wait;

/// A run of words inside an entry's name is somebody else's only if it leaves this many, so that a namesake with a second
/// surname can still be freed by their age.
const WORDS_OF_A_NAME: usize = 2;

/// Decides who is withheld. Keep one for the length of an export: it notices marks and entries that arrive meanwhile.
#[derive(Default)]
pub struct Screen {
    marked: Arc<MarkedNames>,
    /// The names of each listed guest's twins, and of the entries that are linked to one, as a list and for looking up.
    twins: (BTreeSet<(String, EntryId)>, NameSet<EntryId>),
    /// The tray's cards that ask for a mark, and their positions in that list by name.
    asked: (Vec<Request>, NameSet<usize>),
    /// It goes by the marks that the device has, even if it may lack others.
    is_lenient: bool,
    may_lack_marks: bool,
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

    /// For warning staff, and for what is not about people. It must let no person out.
    pub async fn by_known_marks(device: &Device) -> Outcome<Self> {
        let mut screen = Self { is_lenient: true, ..Self::default() };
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
        let asked = device.rows(|rows| Ok(tray::requests(rows))).await?;
        let (source, doubt) = device.known_marks().await?;
        self.may_lack_marks = doubt.is_some();
        if let Some(doubt) = doubt.filter(|_| !self.is_lenient) {
            return Err(Problem::may_lack_marks(doubt));
        }
        if !self.marked.are_from(&source) {
            (self.marked, self.twins) = (device.names_in(source), Default::default());
        }
        if asked != self.asked.0 {
            let mut names = NameSet::default();
            asked.iter().enumerate().for_each(|(position, request)| names.add(&request.name, position));
            self.asked = (asked, names);
        }
        self.add_twins(device).await.or_else(|problem| {
            self.may_lack_marks = true;
            if self.is_lenient { Ok(()) } else { Err(problem) }
        })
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
    fn bearers(&mut self, name: &str) -> Vec<EntryId> {
        [self.marked.names().like(name), self.twins.1.like(name)].concat()
    }

    /// Those of these entries, which are in the graph, that may go on paper or into a file.
    pub async fn let_out(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        ids: Vec<EntryId>,
    ) -> Outcome<BTreeSet<EntryId>> {
        let (withheld, expired) = (self.kept_back(device, graph, &ids).await?, may_have_expired(device, graph, &ids));
        let mut ids =
            BTreeSet::from_iter(ids.into_iter().filter(|id| graph.shown(id).is_some() && !expired.contains(id)));
        self.withheld_count += ids.intersection(&withheld).count() as u64;
        ids.retain(|id| !withheld.contains(id));
        self.waiting = in_a_circle_with(graph, &ids, |id| graph.shown(id).is_some_and(|it| it.wait > self.passes_on));
        ids.retain(|id| !self.waiting.contains(id));
        ids.iter().for_each(|id| crate::witness::shows_checked(id, None));
        Ok(ids)
    }

    /// Those of these entries that a mark covers, and those of anybody who has a protected name in a text of any of their
    /// entries, as in "Tent 12, with Ana Ruiz".
    async fn kept_back(&mut self, device: &Device, graph: &mut Graph, ids: &[EntryId]) -> Outcome<BTreeSet<EntryId>> {
        let mut kept_back = self.withheld(device, graph, ids.to_vec()).await?;
        let entries = graph.circles(ids).into_iter().flatten().filter_map(|id| graph.get(id));
        let (texts, mut naming) = (BTreeSet::from_iter(entries.flat_map(Entry::texts)), BTreeSet::new());
        for text in texts {
            if !self.protected_in(device, graph, &text, 0).await?.is_empty() {
                naming.insert(text);
            }
        }
        if !naming.is_empty() {
            let names_somebody = |entry: &Entry| entry.texts().iter().any(|text| naming.contains(text));
            kept_back.extend(in_a_circle_with(graph, ids, |id| graph.get(id).is_some_and(names_somebody)));
        }
        Ok(kept_back)
    }

    /// How many entries `public` has left out because of a mark.
    pub fn withheld_count(&self) -> u64 {
        self.withheld_count
    }

    /// The entries that are or were marked, or linked to a mark, and that have had a name like this entry's.
    pub fn marks_like(&mut self, entry: &Entry) -> BTreeSet<EntryId> {
        let mut bearers = BTreeSet::new();
        for name in &entry.names {
            bearers.extend(self.bearers(name));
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
                bearers.extend(self.bearers(&name.join(" ")));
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

    /// The entries that are or were marked, or linked to a mark, and whose names are in this text.
    pub fn marks_in(&mut self, text: &str) -> BTreeSet<EntryId> {
        let mentions = self.marked.names().mentions(text, 0).into_iter().chain(self.twins.1.mentions(text, 0));
        mentions.map(|mention| mention.of).collect()
    }

    /// Where a text has the name of a protected person, with `spare` other words beside it. The coordinator has named the
    /// camps, so their names are nobody's.
    pub async fn protected_in(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        text: &str,
        spare: usize,
    ) -> Outcome<Vec<Range<usize>>> {
        let mut found = Vec::from_iter(self.asked.1.mentions(text, spare).into_iter().map(|mention| mention.at));
        let mut mentions = self.marked.names().mentions(text, spare);
        mentions.extend(self.twins.1.mentions(text, spare));
        if !mentions.is_empty() {
            let looked_up = graph.look_up(device, mentions.iter().map(|mention| mention.of.clone()).collect()).await;
            let is_unknown = looked_up.is_err() || graph.cut_short;
            looked_up.or_else(|problem| if self.is_lenient { Ok(()) } else { Err(problem) })?;
            mentions.retain(|mention| is_unknown || self.has_a_mark(graph, &[mention.of.clone()].into()));
            found.extend(mentions.into_iter().map(|mention| mention.at));
        }
        found.retain(|at| device.handle.fleet().camps.iter().all(|camp| fold(camp) != fold(&text[at.clone()])));
        Ok(found)
    }

    /// Those of these entries, which are in the graph, that a mark covers.
    pub async fn withheld(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        ids: Vec<EntryId>,
    ) -> Outcome<BTreeSet<EntryId>> {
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
                let cards = self.asked.1.like(&name);
                let is_asked_for = |entry| cards.iter().any(|&card| card_covers(&self.asked.0[card].sex, entry));
                if graph.known(id).is_some_and(is_asked_for)
                    || !self.protected_in(device, graph, &name, WORDS_OF_A_NAME).await?.is_empty()
                {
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
            (Some(entry), Some(card)) if card.is_from_a_visitor && card.has_trusted_traits => {
                card_covers(&card.sex, entry)
            }
            (Some(entry), Some(other)) if entry.has_trusted_traits && other.has_trusted_traits => {
                entry.could_be(other.ages, &other.sex, YEARS_OUT_FOR_A_STRANGER)
            }
            _ => true,
        });
        could_be && marked.into_iter().any(|marked| !is_ruled_out(graph, id, other) && !is_ruled_out(graph, id, marked))
    }
}

/// Whether a visitor's card that gives this sex covers an entry with a like name. The rule is the same while the card waits
/// and once it is a record. Age frees nobody, since staff have often guessed an age that the visitor knows.
fn card_covers(sex: &str, entry: &Entry) -> bool {
    !entry.has_trusted_traits || !matches!((&*entry.sex, sex), ("f", "m") | ("m", "f"))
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
pub fn may_have_expired<'a>(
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
    let mut screen = Screen { is_lenient: true, ..Screen::default() };
    let withheld = screen.withheld(device, graph, ids.clone()).await.ok();
    let marked = in_a_circle_with(graph, &ids, |id| graph.known(id).is_some_and(Entry::is_withheld));
    let is_covered = |id: &EntryId| withheld.as_ref().is_some_and(|withheld| withheld.contains(id));
    let caution = |id: &EntryId| match &withheld {
        _ if marked.contains(id) => Some(Caution::Marked),
        Some(_) if !screen.may_lack_marks => is_covered(id).then_some(Caution::Alike),
        _ => Some(Caution::CannotTell),
    };
    // The log goes by the marks that are known, whatever others the device may lack.
    ids.iter()
        .for_each(|id| crate::witness::shows_checked(id, caution(id).max(is_covered(id).then_some(Caution::Alike))));
    Ok(ids.iter().filter_map(|id| Some((id.clone(), caution(id)?))).collect())
}

/// Those of these entries whose pages could tell where a protected person is: the entries that the kiosk would withhold,
/// and those of anybody who has a marked name in one of their texts, or imported text that nobody has read, which may
/// ask for a mark. It fails if this device may lack a mark.
pub async fn revealing(device: &Device, graph: &mut Graph, ids: Vec<EntryId>) -> Outcome<BTreeSet<EntryId>> {
    graph.look_up(device, ids.iter().cloned().collect()).await?;
    let mut revealing = Screen::default().kept_back(device, graph, &ids).await?;
    let reveals = |entry: &Entry| entry.wait > Wait::Nothing && !entry.expired;
    revealing.extend(in_a_circle_with(graph, &ids, |id| graph.get(id).is_some_and(reveals)));
    Ok(revealing)
}

/// "Not them" frees only the person of whom a shelter said it.
pub fn is_ruled_out(graph: &Graph, one: &EntryId, other: &EntryId) -> bool {
    let theirs = graph.certainly(other);
    graph.certainly(one).into_iter().any(|ours| theirs.iter().any(|theirs| graph.are_ruled_apart(ours, theirs)))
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
        assert_eq!(held_back.bearers("Ana Ruiz"), [entry.id]);
    }
}
