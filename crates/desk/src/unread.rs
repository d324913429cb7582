//! Imported text that the importer did not understand. It may tell of a death or ask for secrecy, in any language, so its
//! person is not shown to the public until staff have read it and cleared it.
//!
//! The text is a mark on its entry, `unread/DIGEST`. Clearing it adds `cleared/DIGEST`, or `cleared/DIGEST/COLUMN` for one
//! of its columns. No mark is ever replaced, so desks that clear while they are apart cannot conflict, the same text stays
//! cleared when it is imported again, and any other text waits afresh.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{
    Edit, EntryId, Kind, MAX_FIELDS, RecordId, RecordView, Request, SHORT_OBJECT_CHARS, is_long_value,
};
use floodline_sheets::comparable;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::device::Device;
use crate::entry::Entry;
use crate::exchange::is_around_the_rows;
use crate::ids::fingerprint;
use crate::problem::Outcome;
use crate::unscreened::{self, EARLIER};

pub const UNREAD: &str = "unread/";
pub const CLEARED: &str = "cleared/";
/// Begins the digest of text that is all [`Wait::Prose`].
const PROSE: &str = "prose-";
/// Begins the digest of a row that was left out.
const ROW: &str = "row-";
const LEFT_OUT: &str = "row left out";
/// A mark quotes at most this much of one text, and of all of a row's, so that a row of any size still fits in one write.
const MAX_QUOTED_BYTES: (usize, usize) = (1000, 4000);
/// A row with more columns than this has the rest under one label.
const MAX_COLUMNS: usize = 60;
const MAX_LABEL_CHARS: usize = 60;

/// What an entry waits for. Each is graver than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    #[default]
    Nothing,
    /// A PFIF file's descriptions and notes, which a PFIF export gives back word for word.
    Prose,
    Text,
}

/// The texts of one row, or of one PFIF person or note, that were not understood.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// The code of the import that brought them.
    pub import: String,
    pub line: u64,
    /// By the heading of each one's column.
    pub texts: BTreeMap<String, String>,
    /// Stands for the whole texts. It is empty if there are none.
    #[serde(skip)]
    digest: String,
}

/// What a person has read, and found to be no reason to keep anybody from the public.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Clearing {
    pub all: bool,
    pub columns: BTreeSet<String>,
    pub lines: BTreeSet<u64>,
}

/// An entry that waits, with the texts that have not been cleared. It has none if they have not reached this device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiting {
    /// Nothing in an import's report.
    pub entry: Option<EntryId>,
    pub name: String,
    #[serde(flatten)]
    pub unread: Unread,
}

impl Clearing {
    fn covers(&self, line: u64, column: &str) -> bool {
        self.all || self.lines.contains(&line) || self.columns.iter().any(|it| comparable(it) == comparable(column))
    }
}

fn is_set(view: &RecordView, field: &str) -> bool {
    view.values(field).any(|it| it.value == true && !it.revoked)
}

fn quoted(text: &str, bytes: usize) -> String {
    if text.len() <= bytes { text.into() } else { format!("{}…", &text[..text.floor_char_boundary(bytes)]) }
}

impl Unread {
    pub fn new<'a>(import: &str, line: u64, all: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let mut whole = BTreeMap::<String, String>::new();
        for (nth, (column, text)) in all.into_iter().enumerate() {
            let label = if nth < MAX_COLUMNS { column.chars().take(MAX_LABEL_CHARS).collect() } else { "…".into() };
            whole.entry(label).and_modify(|first| *first += &format!("; {text}")).or_insert_with(|| text.into());
        }
        if whole.is_empty() {
            return Self::default();
        }
        let parts = Vec::from_iter(whole.iter().flat_map(|(column, text)| [comparable(column), comparable(text)]));
        let room = MAX_QUOTED_BYTES.0.min(MAX_QUOTED_BYTES.1 / whole.len());
        Self {
            import: import.into(),
            line,
            digest: fingerprint(parts.iter().map(String::as_str))[..12].into(),
            texts: whole.into_iter().map(|(column, text)| (column, quoted(&text, room))).collect(),
        }
    }

    /// What an earlier release imported for an entry. It has no line, so a number that stands for the entry takes that place.
    pub fn earlier(id: &EntryId, wait: Wait, texts: Vec<(&str, String)>) -> Self {
        let line = u64::from_str_radix(&fingerprint([&*id.to_string()])[..12], 16).expect("a fingerprint is hex");
        let unread = Self::new(EARLIER, line, texts.iter().map(|(field, text)| (*field, &**text)));
        let unread = Self { digest: EARLIER.into(), ..unread };
        if wait == Wait::Prose { unread.into_prose() } else { unread }
    }

    /// A whole row that an import has left out. `source` stands for its cells.
    pub fn left_out(import: &str, line: u64, source: [u32; 2], text: &str) -> Self {
        Self { digest: Self::left_out_as(source), ..Self::new(import, line, [(LEFT_OUT, text)]) }
    }

    fn left_out_as([first, second]: [u32; 2]) -> String {
        format!("{ROW}{first:08x}{second:08x}")
    }

    /// The mark that ends an entry's wait for a row that was left out, now that the same row is imported for it.
    pub fn no_longer_left_out(source: [u32; 2], id: &EntryId, view: &RecordView) -> Option<(String, Value)> {
        let waiting = Self::all_of(view, id).into_iter().find(|it| it.digest == Self::left_out_as(source))?;
        Some((waiting.cleared(id, None), true.into()))
    }

    pub fn digest(&self) -> &str {
        &self.digest
    }

    pub fn is_left_out(&self) -> bool {
        self.digest.starts_with(ROW)
    }

    pub fn into_prose(self) -> Self {
        Self { digest: format!("{PROSE}{}", self.digest), ..self }
    }

    fn cleared(&self, id: &EntryId, column: Option<&str>) -> String {
        let column = column.map(|it| format!("/{}", &fingerprint([&*comparable(it)])[..8])).unwrap_or_default();
        id.mark(&format!("{CLEARED}{}{column}", self.digest))
    }

    /// The marks that an entry needs for these texts, given those in its record, and the texts that still wait then.
    pub fn marks(
        &self,
        id: &EntryId,
        view: Option<&RecordView>,
        clearing: &Clearing,
    ) -> (BTreeMap<String, Value>, Option<Self>) {
        let is_cleared = |column| view.is_some_and(|view| is_set(view, &self.cleared(id, column)));
        if self.texts.is_empty() || is_cleared(None) {
            return Default::default();
        }
        let open = self
            .texts
            .clone()
            .into_iter()
            .filter(|(column, _)| !view.is_some_and(|view| is_set(view, &self.cleared(id, Some(column)))));
        let (read, texts): (BTreeMap<_, _>, BTreeMap<_, _>) = open.partition(|it| clearing.covers(self.line, &it.0));
        if texts.is_empty() {
            return ([(self.cleared(id, None), true.into())].into(), None);
        }
        let mut marks = BTreeMap::from_iter(read.keys().map(|column| (self.cleared(id, Some(column)), true.into())));
        let field = id.mark(&format!("{UNREAD}{}", self.digest));
        if !view.is_some_and(|view| view.fields.contains_key(&field) || view.pending.contains(&field)) {
            marks.insert(field, self.stored());
        }
        (marks, Some(Self { texts, ..self.clone() }))
    }

    /// The value of its mark. A summary has room for a longer list than text, and no erasure can destroy a summary. So a
    /// mark that quotes a person's long text is padded with spaces until it is long too.
    fn stored(&self) -> Value {
        let mut texts = self.texts.clone();
        let padding =
            (SHORT_OBJECT_CHARS + 1).saturating_sub(json!([self.import, self.line, texts]).to_string().chars().count());
        let is_long =
            |(label, text): &(&String, &mut String)| !is_around_the_rows(label) && is_long_value("", &json!(text));
        if let Some((_, text)) = texts.iter_mut().find(is_long) {
            text.extend(std::iter::repeat_n(' ', padding));
        }
        json!([self.import, self.line, texts])
    }

    /// An entry's marks that have not been cleared, each with the texts that have not.
    pub fn all_of(view: &RecordView, id: &EntryId) -> Vec<Self> {
        let (own, prefix) = (id.mark(""), id.mark(UNREAD));
        let fields = view.fields.range(prefix.clone()..).map(|it| it.0).take_while(|it| it.starts_with(&prefix));
        let waiting = |field: &String| {
            let mut unread = Self { digest: field.strip_prefix(&prefix)?.into(), ..Self::default() };
            if is_set(view, &unread.cleared(id, None)) {
                return None;
            }
            let Some(Ok((import, line, mut texts))) =
                view.value(field).map(<(_, _, BTreeMap<String, String>)>::deserialize)
            else {
                return Some(unread);
            };
            texts.retain(|column, _| !is_set(view, &unread.cleared(id, Some(column))));
            texts.values_mut().for_each(|text| text.truncate(text.trim_end().len()));
            (unread.import, unread.line, unread.texts) = (import, line, texts);
            (!unread.texts.is_empty()).then_some(unread)
        };
        // An entry that has had any of these marks has been screened since, unless the mark is for a row that was left out.
        let is_screened = || {
            let marks = view.fields.range(own.clone()..).map_while(|(field, _)| field.strip_prefix(&own));
            let marks = marks.chain(view.pending.iter().filter_map(|field| field.strip_prefix(&own)));
            let mut digests = marks.filter_map(|mark| mark.strip_prefix(UNREAD).or(mark.strip_prefix(CLEARED)));
            digests.any(|digest| !digest.starts_with(ROW))
        };
        let earlier = unscreened::text_of(view, id).filter(|_| !is_screened());
        fields.chain(&view.pending).filter_map(waiting).chain(earlier).collect()
    }

    pub fn wait(&self) -> Wait {
        if self.digest.starts_with(PROSE) { Wait::Prose } else { Wait::Text }
    }

    /// All of its texts on one line.
    pub fn to_text(&self) -> String {
        Vec::from_iter(self.texts.iter().map(|(column, text)| format!("{column}: {text}"))).join("; ")
    }
}

/// Visits each entry on this device that waits, once for each of its marks.
async fn each(device: &Device, mut visit: impl FnMut(&RecordView, Entry, Unread)) -> Outcome<()> {
    for kind in [Kind::Roster, Kind::Person, Kind::Sighting] {
        let mut all = device.every(kind);
        while let Some(page) = all.next_page(|field| field.contains(UNREAD)).await? {
            for view in page.into_values() {
                let unscreened = view.fields.keys().filter_map(|field| unscreened::entry_marked_by(&view, field));
                let unscreened = BTreeSet::from_iter(unscreened);
                let view = &device.filled_in(view, |_| !unscreened.is_empty()).await?;
                let marks = view.fields.keys().chain(&view.pending).filter(|field| field.contains(UNREAD));
                for id in BTreeSet::from_iter(marks.map(|field| EntryId::owning(view.id, field)).chain(unscreened)) {
                    for unread in Unread::all_of(view, &id) {
                        let entry = Entry::new(id.clone(), view, device.now());
                        entry.into_iter().for_each(|entry| visit(view, entry, unread.clone()));
                    }
                }
            }
        }
    }
    Ok(())
}

/// Everybody who waits, by import and line.
pub async fn list(device: &Device) -> Outcome<Vec<Waiting>> {
    let mut all = Vec::new();
    each(device, |_, entry, unread| all.push(Waiting { name: entry.title(), entry: Some(entry.id), unread })).await?;
    all.sort_by(|a, b| (&a.unread.import, a.unread.line).cmp(&(&b.unread.import, b.unread.line)));
    Ok(all)
}

/// How many entries of an import a clearing has freed, and how many still wait.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cleared {
    pub freed: u64,
    pub waiting: u64,
}

/// Clears texts that one import brought. Texts that have not reached this device cannot have been read here, and stay.
pub async fn clear(device: &Device, import: &str, clearing: &Clearing) -> Outcome<Cleared> {
    let (mut writes, mut cleared) = (BTreeMap::<RecordId, Vec<_>>::new(), Cleared::default());
    each(device, |view, entry, unread| {
        if unread.import == import {
            let (marks, rest) = unread.marks(&entry.id, Some(view), clearing);
            *if rest.is_some() { &mut cleared.waiting } else { &mut cleared.freed } += 1;
            writes.entry(view.id).or_default().extend(marks);
        }
    })
    .await?;
    let edit = |record, set| Request::Edit(record, Edit { set, seen: Some(Vec::new()), ..Edit::default() });
    let edits = writes.iter().flat_map(|(&record, marks)| {
        marks.chunks(MAX_FIELDS / 4).map(move |marks| edit(record, marks.iter().cloned().collect()))
    });
    for batch in Vec::from_iter(edits).chunks(crate::exchange::BATCH) {
        device.write_all(batch.to_vec()).await.into_iter().collect::<Outcome<Vec<_>>>()?;
    }
    Ok(cleared)
}
