//! What is the same for everybody who has ever been linked by any route: their entries, and the version of their elements.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Erasure, RecordId, RecordView};

use crate::device::Device;
use crate::entry::{Entry, EntryId, Source};
use crate::erased::Erased;
use crate::exchange::pfif::fleet_mark;
use crate::imported::{Edition, Version, imports_of};
use crate::people::Graph;
use crate::privacy::Screen;
use crate::problem::{Outcome, Problem};
use crate::screened::Texts;

/// Whole records, with what erasures hide.
pub type Views = BTreeMap<RecordId, RecordView>;

/// An erasure and its undo write to no record, and yet each makes a later version of a person.
#[derive(Default)]
pub struct ErasureActs {
    /// When each order and each undo of an entry's erasure was made.
    times: BTreeMap<EntryId, Vec<i64>>,
    /// The reports and sightings that are erased now.
    pub hidden: BTreeSet<EntryId>,
}

impl ErasureActs {
    pub fn of(erasures: &[Erasure]) -> Self {
        let mut acts = Self {
            hidden: Erased::of(erasures).hidden().filter(|it| it.guest.is_none()).cloned().collect(),
            ..Self::default()
        };
        for erasure in erasures {
            for listed in &erasure.entries {
                let times = [&erasure.ordered].into_iter().chain(&erasure.undone).map(|act| act.at);
                acts.times.entry(listed.entry.clone()).or_default().extend(times);
            }
        }
        acts
    }
}

pub struct Case {
    /// In the order of their ids, and without any protected relatives. Erased and expired ones are among them.
    pub entries: Vec<Entry>,
    pub revised: i64,
    pub edition: Option<Edition>,
    /// The part of the edition's updates that is to the case's own records and erasures.
    pub own_updates: u64,
    /// The version rests on some record that may one day have no part in it: a mark's, or a twin guest's.
    pub may_fall: bool,
    /// An export may once have left out news that is here now, because of a verdict, an erasure or a withdrawal.
    pub has_a_past: bool,
    pub fleet: String,
    pub now: i64,
}

impl Case {
    /// The graph must have followed every link. Afterwards `views` has the record of each of the case's entries.
    pub async fn read(
        device: &Device,
        graph: &mut Graph,
        screen: &mut Screen,
        erasures: &ErasureActs,
        views: &mut Views,
        id: &EntryId,
    ) -> Outcome<Self> {
        let mut entries = Vec::from_iter(graph.ever_linked(id).cloned());
        read_into(views, device, entries.iter().map(|entry| &entry.id)).await?;
        // The version rests on all of these alike, so a placeholder for any one of them is as late as the whole person.
        // A mark on a namesake withdraws this person, and lifting it brings them back, so each makes a later version.
        let names = BTreeSet::from_iter(entries.iter().flat_map(|entry| &entry.names));
        let mut marks = BTreeSet::from_iter(names.into_iter().flat_map(|name| screen.bearers(name)));
        let mut texts = BTreeSet::new();
        for entry in &mut entries {
            marks.extend(screen.screen_relatives(device, graph, entry).await?);
            let own = if entry.source == Source::Guest { entry.texts() } else { views[&entry.id.record].texts() };
            texts.extend(own.into_iter().filter(|text| !entry.names.contains(text)));
        }
        // So does a mark on somebody whom a text names, since that line is then left out.
        marks.extend(texts.iter().flat_map(|text| screen.marks_in(text)));
        graph.look_up(device, marks.clone()).await?;
        let marks = graph.circles(&marks).into_iter().flatten().filter_map(|id| graph.known(id));
        let all = Vec::from_iter(entries.iter().chain(marks));
        read_into(views, device, all.iter().map(|entry| &entry.id)).await?;

        let acts = Vec::from_iter(entries.iter().filter_map(|entry| erasures.times.get(&entry.id)).flatten().copied());
        let (fleet, records) = (fleet_mark(device), BTreeSet::from_iter(all.iter().map(|entry| entry.id.record)));
        let edition = device.is_shelter().then(|| Edition {
            fleet: u64::from_str_radix(&fleet, 16).expect("a fleet's mark is 12 hex digits"),
            updates: records.iter().map(|id| u64::from(views[id].version.updates)).sum::<u64>() + acts.len() as u64,
        });
        let own = BTreeSet::from_iter(entries.iter().map(|entry| entry.id.record));
        let own_updates = own.iter().map(|id| u64::from(views[id].version.updates)).sum::<u64>() + acts.len() as u64;
        let may_fall = all.len() > entries.len() || entries.iter().any(|entry| !entry.twin.copies.is_empty());
        let is_revised_note = |it: &Entry| it.source == Source::Sighting && views[&it.id.record].version.updates > 1;
        let is_judged = |it: &Entry| it.links.values().any(|link| link.says_same || link.says_different);
        let has_a_past = !acts.is_empty() || entries.iter().any(|it| is_judged(it) || is_revised_note(it));
        let revised = all.iter().map(|entry| revised_at(entry, &views[&entry.id.record])).chain(acts).max();
        Ok(Self {
            revised: revised.unwrap_or_default(),
            entries,
            edition,
            own_updates,
            may_fall,
            has_a_past,
            fleet,
            now: graph.now(),
        })
    }

    pub fn entry(&self, id: &EntryId) -> Option<&Entry> {
        self.entries.binary_search_by(|entry| entry.id.cmp(id)).ok().map(|at| &self.entries[at])
    }
}

/// When an entry's record was last changed, here or before it was imported. Importing it is no change, unless it had
/// no date. A wrong clock can put this in the future, where it must stay, or else it would fall when that is put right.
pub fn revised_at(entry: &Entry, view: &RecordView) -> i64 {
    let Some(version) = Version::of(view).time().filter(|_| entry.imported.is_some()) else { return view.age.at };
    let (values, imports) = (view.fields.values().flatten(), imports_of(view));
    let (imported, local): (Vec<_>, Vec<_>) = values.partition(|it| it.by.is_some_and(|by| imports.contains(&by)));
    let since = Some(view.age.at).filter(|latest| imported.iter().all(|value| value.at < *latest));
    local.iter().map(|value| value.at).chain(since).fold(version, i64::max)
}

/// Adds the records of these entries, unless they are there.
pub async fn read_into(views: &mut Views, device: &Device, entries: impl Iterator<Item = &EntryId>) -> Outcome<()> {
    let unread = BTreeSet::from_iter(entries.map(|id| id.record).filter(|record| !views.contains_key(record)));
    for view in device.read_all(&Vec::from_iter(unread)).await? {
        let view = view.ok_or_else(Problem::no_answer)?;
        views.insert(view.id, view);
    }
    Ok(())
}
