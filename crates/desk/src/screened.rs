//! The type of whatever leaves the staff's hands: for the kiosk, the web, paper, a file or a volunteer.
//!
//! Those outlets take only [`Screened`] values, and only this file makes one. `privacy` decides whom a mark covers. This
//! file applies that to each string that a client wrote, since any of them can name a protected person.

use std::collections::BTreeSet;
use std::ops::Deref;

use floodline_api::{Place, RecordView};
use serde_json::Value;

use crate::device::Device;
use crate::entry::{Entry, EntryId};
use crate::fields::text;
use crate::news::Person;
use crate::people::Graph;
use crate::privacy::{Screen, revealing};
use crate::problem::Outcome;
use crate::visit::Visit;

/// A value that its reader may be shown.
#[derive(Clone)]
pub struct Screened<T>(T);

impl<T> Deref for Screened<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> Screened<T> {
    /// The same in another form. `convert` must add nothing from any record.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Screened<U> {
        Screened(convert(self.0))
    }

    pub fn into_inner(self) -> T {
        self.0
    }
}

/// A value that is shown whole or not at all.
pub trait Texts {
    /// Each of its strings that a client wrote, but for a person's own names, which `privacy` compares as names.
    fn texts(&self) -> Vec<String>;
}

/// A value that is still worth having without some of its lines.
pub trait Prose {
    fn texts_mut(&mut self) -> Vec<&mut String>;
}

impl Texts for String {
    fn texts(&self) -> Vec<String> {
        vec![self.clone()]
    }
}

impl Texts for Place {
    fn texts(&self) -> Vec<String> {
        let Self { name, camp } = self;
        vec![format!("{name} {camp}")]
    }
}

impl<T: Texts> Texts for Vec<T> {
    fn texts(&self) -> Vec<String> {
        self.iter().flat_map(T::texts).collect()
    }
}

/// An entry's `appearance` is not among them, and is taken out of a screened entry.
impl Texts for Entry {
    fn texts(&self) -> Vec<String> {
        let traits = [&self.written_age, &self.sex].into_iter().chain(&self.statuses).cloned();
        self.places.texts().into_iter().chain(traits).collect()
    }
}

/// A roster's would have its guests' own names, so screen its places and its entries instead.
impl Texts for RecordView {
    fn texts(&self) -> Vec<String> {
        let is_a_photo = |value: &&Value| value.as_str().is_some_and(|it| it.starts_with("data:image/"));
        let values = self.fields.values().flatten().map(|it| &it.value).filter(|it| !is_a_photo(it));
        Place::all(self).texts().into_iter().chain(values.map(text)).collect()
    }
}

fn without_prose(mut entry: Entry) -> Entry {
    entry.appearance = Default::default();
    entry
}

impl Screen {
    /// Those of the entries that may go on paper or into a file, with the graph that tells whose they are.
    /// Give it a page of entries at a time.
    pub async fn public(
        &mut self,
        device: &Device,
        entries: Vec<Entry>,
        now: i64,
    ) -> Outcome<(Vec<Screened<Entry>>, Graph)> {
        let mut graph = Graph::around(device, entries.clone(), now).await?;
        let ids = self.let_out(device, &mut graph, entries.iter().map(|entry| entry.id.clone()).collect()).await?;
        let public = entries.into_iter().filter(|entry| ids.contains(&entry.id));
        Ok((public.map(without_prose).map(Screened).collect(), graph))
    }

    /// Nothing if any text of the value names a protected person.
    pub async fn pass<T: Texts>(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        value: T,
    ) -> Outcome<Option<Screened<T>>> {
        for text in value.texts() {
            if !self.protected_in(device, graph, &text, 0).await?.is_empty() {
                return Ok(None);
            }
        }
        Ok(Some(Screened(value)))
    }

    /// Replaces each line that names a protected person. `subject` is whom the value is about, and has been let out, so a
    /// line that has only their name stays.
    pub async fn redact<T: Prose>(
        &mut self,
        device: &Device,
        graph: &mut Graph,
        mut value: T,
        subject: &[String],
    ) -> Outcome<Screened<T>> {
        let is_their_name = |line: &str| subject.iter().any(|name| name.contains(line.trim()));
        for text in value.texts_mut().into_iter().filter(|text| !text.lines().all(is_their_name)) {
            let mentions = self.protected_in(device, graph, text, 0).await?;
            let (mut kept, mut start) = (String::new(), 0);
            for line in text.split_inclusive('\n') {
                let end = start + line.len();
                if is_their_name(line) || mentions.iter().all(|at| at.end <= start || end <= at.start) {
                    kept += line;
                } else {
                    kept += &say!("exchange.line_left_out");
                    kept.extend(line.ends_with('\n').then_some('\n'));
                }
                start = end;
            }
            *text = kept;
        }
        Ok(Screened(value))
    }
}

/// Screens the places and the stock on one page, or in one part of a file.
///
/// A desk that is cut off must go on handing out supplies and checking guests in. So where a [`Screen`] for people
/// refuses on a device that may lack a mark, this goes by the marks that the device has.
pub struct Gate<'a> {
    device: &'a Device,
    /// Missing for a reader who may see everybody.
    screen: Option<Screen>,
    graph: Graph,
}

impl<'a> Gate<'a> {
    pub async fn for_the_public(device: &'a Device) -> Outcome<Self> {
        Ok(Self { device, screen: Some(Screen::by_known_marks(device).await?), graph: Graph::new(device.now()) })
    }

    /// Nothing if the reader may not see the value.
    pub async fn pass<T: Texts>(&mut self, value: T) -> Outcome<Option<Screened<T>>> {
        match &mut self.screen {
            Some(screen) => screen.pass(self.device, &mut self.graph, value).await,
            None => Ok(Some(Screened(value))),
        }
    }
}

/// Whom a page has left out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hidden {
    Nobody,
    Somebody,
    /// This device cannot tell who is protected.
    Everybody,
}

/// Which of some entries a visitor may see. A caseworker sees all, and `witness` logs those who are protected.
pub struct Sight {
    asked: BTreeSet<EntryId>,
    hidden: BTreeSet<EntryId>,
    why: Hidden,
    sees_everybody: bool,
}

impl Sight {
    pub fn hides(&self, id: &EntryId) -> bool {
        self.hidden.contains(id) || !self.asked.contains(id)
    }

    /// The reason to give if one of these is wanted.
    pub fn hidden_among<'a>(&self, ids: impl IntoIterator<Item = &'a EntryId>) -> Hidden {
        if ids.into_iter().any(|id| self.hidden.contains(id)) { self.why } else { Hidden::Nobody }
    }

    pub fn entry(&self, entry: Entry) -> Option<Screened<Entry>> {
        (!self.hides(&entry.id)).then(|| Screened(if self.sees_everybody { entry } else { without_prose(entry) }))
    }

    /// The people of those of these entries that are not hidden. An entry is hidden with all that are linked to it.
    pub fn people<'a>(&self, graph: &Graph, ids: impl IntoIterator<Item = &'a EntryId>) -> Vec<Screened<Person>> {
        let mut people = graph.people(ids.into_iter().filter(|id| !self.hides(id)));
        for entry in people.iter_mut().flat_map(|person| &mut person.entries).filter(|_| !self.sees_everybody) {
            entry.appearance = Default::default();
        }
        people.into_iter().map(Screened).collect()
    }
}

impl Visit {
    pub async fn gate(&self) -> Outcome<Gate<'_>> {
        match self.sees_everybody() {
            true => Ok(Gate { device: &self.device, screen: None, graph: Graph::new(self.device.now()) }),
            false => Gate::for_the_public(&self.device).await,
        }
    }

    pub async fn sight(&self, graph: &mut Graph, ids: Vec<EntryId>) -> Sight {
        let (asked, sees_everybody) = (BTreeSet::from_iter(ids.iter().cloned()), self.sees_everybody());
        if sees_everybody || ids.is_empty() {
            return Sight { asked, hidden: BTreeSet::new(), why: Hidden::Nobody, sees_everybody };
        }
        let (mut hidden, why) = match revealing(&self.device, graph, ids).await {
            Ok(hidden) => (hidden, Hidden::Somebody),
            Err(_) => (asked.clone(), Hidden::Everybody),
        };
        // Any id that is no guest's reads as a nameless one who has left, so a protected guest's would stand out.
        let is_made_up = |id: &&EntryId| graph.get(id).is_some_and(|entry| entry.has_left() && entry.name.is_empty());
        hidden.extend(asked.iter().filter(is_made_up).cloned());
        Sight { asked, hidden, why, sees_everybody }
    }

    /// Those of the entries that this visitor may see.
    pub async fn screen_entries(&self, graph: &mut Graph, entries: Vec<Entry>) -> (Vec<Screened<Entry>>, Hidden) {
        let sight = self.sight(graph, entries.iter().map(|entry| entry.id.clone()).collect()).await;
        let hidden = sight.hidden_among(entries.iter().map(|entry| &entry.id));
        (entries.into_iter().filter_map(|entry| sight.entry(entry)).collect(), hidden)
    }
}
