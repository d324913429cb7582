//! Who must be kept from the public, from volunteers, and off paper and files. `screened` makes outlets ask this file.
//!
//! "Do not disclose" protects a person, not a record. Whoever logs a new sighting may not know of the mark, so it
//! also covers entries that nobody has linked, but that matching would suggest. `Screen` is the one rule for that,
//! and it fails closed: where something is not known, the person is withheld, and a device that may lack a mark lets
//! nobody out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodline_names::fold;
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::entry::{Entry, EntryId};
use crate::exchange::Twins;
use crate::marked_people::{MarkedPerson, Separations, card_covers};
use crate::people::Graph;
use crate::problem::{Outcome, Problem};
use crate::protected_names::{Matches, ProtectedNames};
use crate::screened::Texts;
use crate::seen::FUTURE_S;
use crate::tray;
use crate::unread::Wait;

/// A run of words inside an entry's name is somebody else's only if it leaves this many, so that a namesake with a second
/// surname can still be freed by their age.
const WORDS_OF_A_NAME: usize = 2;

/// Decides who is withheld. Keep one for the length of an export: it notices marks and entries that arrive meanwhile.
#[derive(Default)]
pub struct Screen {
    pub names: ProtectedNames,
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

    /// From now on `names.take_consulted` gives what each look-up has found.
    pub fn noting_what_it_consults(mut self) -> Self {
        self.names.take_consulted();
        self
    }

    pub fn is_waiting(&self, id: &EntryId) -> bool {
        self.waiting.contains(id)
    }

    /// Reads the marks again.
    pub async fn refresh(&mut self, device: &Device) -> Outcome<()> {
        // A card's mark is written before the card leaves the tray, so reading in this order misses neither.
        let asked = device.rows(|rows| Ok(tray::requests(rows))).await?;
        let (source, doubt) = device.known_marks().await?;
        self.may_lack_marks = doubt.is_some();
        if let Some(doubt) = doubt.filter(|_| !self.is_lenient) {
            return Err(Problem::may_lack_marks(doubt));
        }
        self.names.update(device, source, asked);
        self.add_twins(device).await.or_else(|problem| {
            self.may_lack_marks = true;
            if self.is_lenient { Ok(()) } else { Err(problem) }
        })
    }

    /// The device's lists follow the links in records. No record links twin guests, and either may have been renamed.
    async fn add_twins(&mut self, device: &Device) -> Outcome<()> {
        let guests = || self.names.listed().iter().filter(|id| id.guest.is_some() && !id.is_a_key());
        let all = Twins::of_guests_on(&device.unscreened(), guests().map(|guest| guest.record).collect()).await?;
        let twins = BTreeSet::from_iter(guests().filter_map(|guest| all.get(guest)).flat_map(|it| it.copies.clone()));
        let mut graph = Graph::new(device.now());
        graph.look_up(device, twins.clone()).await?;
        if graph.cut_short {
            return Err(Problem::may_lack_marks(floodline_api::Doubt::NoAnswer));
        }
        for entry in graph.circles(&twins).into_iter().flatten().filter_map(|id| graph.known(id)) {
            entry.names.iter().for_each(|name| self.names.add_twin(name, &entry.id));
        }
        Ok(())
    }

    /// The entries that have had a name which covers this one, and that are listed or are a listed guest's twins.
    pub fn bearers(&mut self, name: &str) -> Vec<EntryId> {
        self.names.like(name).entries.into_iter().map(|bearer| bearer.of).collect()
    }

    /// Those of these entries, which are in the graph, that may go on paper or into a file.
    pub async fn let_out(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        ids: Vec<EntryId>,
    ) -> Outcome<BTreeSet<EntryId>> {
        self.refresh(device).await?;
        self.let_out_as_read(device, graph, ids).await
    }

    /// The same without reading the marks again. They must have been read since the entries were.
    pub async fn let_out_as_read(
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
        let mut kept_back = self.covered(device, graph, ids).await?;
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
        self.names.mentioned_in(text, 0).entries.into_iter().map(|mention| mention.of).collect()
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
        let Matches { entries: mut mentions, cards } = self.names.mentioned_in(text, spare);
        let mut found = Vec::from_iter(cards.into_iter().map(|mention| mention.at));
        if !mentions.is_empty() {
            let looked_up = graph.look_up(device, mentions.iter().map(|mention| mention.of.clone()).collect()).await;
            let is_unknown = looked_up.is_err() || graph.cut_short;
            looked_up.or_else(|problem| if self.is_lenient { Ok(()) } else { Err(problem) })?;
            let marked = in_a_circle_with(graph, mentions.iter().map(|it| &it.of), |id| self.is_marked(graph, id));
            mentions.retain(|mention| is_unknown || marked.contains(&mention.of));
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
        self.covered(device, graph, &ids).await
    }

    /// As `withheld`, by the marks as they were last read. Each name is looked up once, however many entries have it.
    async fn covered(&mut self, device: &Device, graph: &mut Graph, ids: &[EntryId]) -> Outcome<BTreeSet<EntryId>> {
        let entries = graph.circles(ids).into_iter().flatten().filter_map(|id| graph.known(id));
        let names = BTreeSet::from_iter(entries.flat_map(|entry| &entry.names));
        let (mut bearers, mut cards, mut beside_a_marked_name) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for name in names {
            let alike = self.names.like(name);
            bearers.insert(name.clone(), Vec::from_iter(alike.entries.into_iter().map(|bearer| bearer.of)));
            cards.insert(name.clone(), alike.cards);
        }
        graph.look_up(device, bearers.values().flatten().cloned().collect()).await?;
        for name in bearers.keys() {
            if !self.protected_in(device, graph, name, WORDS_OF_A_NAME).await?.is_empty() {
                beside_a_marked_name.insert(name);
            }
        }
        if graph.cut_short {
            return Err(Problem::may_lack_marks(floodline_api::Doubt::NoAnswer));
        }
        let (graph, verdicts) = (&*graph, Separations::new(graph));
        let marked_as = |bearers| MarkedPerson::all_among(graph, bearers, |id| self.is_marked(graph, id));
        let namesakes = BTreeMap::from_iter(bearers.iter().map(|(name, bearers)| (name, marked_as(bearers))));
        let is_covered_as = |entry, name: &String| {
            beside_a_marked_name.contains(name)
                || cards.get(name).into_iter().flatten().any(|card| card_covers(&card.of, entry))
                || namesakes.get(name).into_iter().flatten().any(|marked| marked.could_be(entry, &verdicts))
        };
        let is_covered = |id: &EntryId| {
            self.is_marked(graph, id)
                || graph.known(id).is_some_and(|entry| entry.names.iter().any(|name| is_covered_as(entry, name)))
        };
        Ok(in_a_circle_with(graph, ids, is_covered))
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
        self.names.is_held_back(id)
            || graph.known(id).is_some_and(Entry::is_withheld)
            || (self.names.listed().contains(id) && graph.known(id).is_none_or(is_unknown))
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
    let mut revealing = Screen::open(device).await?.kept_back(device, graph, &ids).await?;
    let reveals = |entry: &Entry| entry.wait > Wait::Nothing && !entry.expired;
    revealing.extend(in_a_circle_with(graph, &ids, |id| graph.get(id).is_some_and(reveals)));
    Ok(revealing)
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
        let screen = |lists| Screen { names: ProtectedNames::of(lists), ..Screen::default() };
        let lifted = screen(MarkLists { entries: listed.clone().into(), ..MarkLists::default() });
        let mut held_back = screen(MarkLists { held_back: listed, ..MarkLists::default() });
        assert!(held_back.is_marked(&graph, &entry.id) && !lifted.is_marked(&graph, &entry.id));
        assert_eq!(held_back.bearers("Ana Ruiz"), [entry.id]);
    }
}
