//! What a row that is left out still does. A request for "do not disclose" protects its person, and a death or text that
//! was not understood keeps them from being called alive.
//!
//! These go on the entries that have the row's name. If there are none, they get one of the `stand_ins`. A PFIF element
//! also reaches its person by their id, so it needs no name.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, EntryId, RecordId, RecordView, Request, WITHHELD, WITHHELD_AS};
use floodline_names::Agreement;
use floodline_sheets::{Flaw, Row, Sheet, UNDECODED, comparable, one_line};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::cells::digest;
use super::people::{ASKED_TO_WITHHOLD, elements};
use super::{is_alarming, people, rows, stand_ins, stay};
use crate::age::Age;
use crate::device::{Device, Extent, Purpose};
use crate::entry::Entry;
use crate::exchange::pfif::{Element, our_status, source_of};
use crate::exchange::understanding::{Reader, unread_in};
use crate::exchange::{BATCH, Import};
use crate::fields::seen;
use crate::imported::import_key;
use crate::people::YEARS_OUT_FOR_A_STRANGER;
use crate::problem::{Outcome, Problem};
use crate::unread::{Clearing, Unread};

/// What a row says that must outlast it, and of whom, as far as the row can be read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Facts {
    pub line: u64,
    /// For a PFIF element: the key of its person's id, or their record if the id is one of this fleet's.
    pub(super) person: Vec<EntryId>,
    pub(super) name: String,
    pub(super) age: String,
    pub(super) sex: String,
    /// The place of a roster's row, in its comparable form.
    pub(super) roster: Option<String>,
    pub(super) withholds: bool,
    pub(super) is_dead: bool,
    /// The code of its import, and what stands for its cells.
    import: String,
    pub(super) source: [u32; 2],
    /// The whole row, if it tells of a death or has text that is neither understood nor cleared.
    text: Option<String>,
    /// It gets a stand-in if no entry has its name.
    covers_later_entries: bool,
    pub(super) row_keys: Vec<EntryId>,
    /// The lines of the file that could be of the same person.
    pub(super) namesakes: Vec<u64>,
}

#[derive(Debug, Default)]
pub struct Honoured {
    marked: BTreeSet<EntryId>,
    pub remarks: Vec<(u64, String)>,
    pub waiting: Vec<(String, Unread)>,
}

impl Facts {
    fn ages(&self) -> Age {
        Age::of([Value::from(&*self.age)].iter())
    }

    fn person(row: Row, now: i64) -> Self {
        let decoded = |text: String| if text.contains(UNDECODED) { String::new() } else { text };
        let (name, age) = (decoded(rows::name(row).unwrap_or_default()), decoded(rows::age(row, now)));
        Self { line: row.line(), name, age, sex: rows::sex(row).into(), ..Self::default() }
    }

    pub(super) fn unread(&self) -> Unread {
        self.text.as_ref().map(|text| Unread::left_out(&self.import, self.line, self.source, text)).unwrap_or_default()
    }

    /// For a row that may be of somebody who has been erased, so that nothing of it may be quoted.
    pub fn without_its_text(self) -> Self {
        Self { text: self.text.as_ref().map(|_| say!("exchange.row_not_quoted")), covers_later_entries: false, ..self }
    }

    /// Who a PFIF person is.
    pub fn pfif_person(person: &Element) -> Self {
        let name = match person.get("full_name").lines().next() {
            Some(name) => name.into(),
            None => one_line(&format!("{} {}", person.get("given_name"), person.get("family_name"))),
        };
        let sex =
            [("female", "f"), ("male", "m")].into_iter().find(|it| it.0 == person.get("sex")).unwrap_or_default().1;
        let name = if name.contains(UNDECODED) { String::new() } else { name };
        Self { line: person.line, name, age: person.get("age").into(), sex: sex.into(), ..Self::default() }
    }

    /// The facts of a PFIF person or note, if it has any. `who` is its person, as far as the file has described them.
    pub fn of_element(element: &Element, who: Self, code: &str, import: &Import) -> Option<Self> {
        let (id, status) = (element.get("person_record_id"), element.get("status"));
        let is_dead = our_status(&status.to_lowercase()) == "dead" || stay::may_tell_of_a_death(status);
        let unread = unread_in(element, element.get("text"), code);
        let waits = unread.marks(&RecordId::default().into(), None, &import.clearing).1.is_some();
        let text = one_line(&format!("{status} {}", unread.to_text()));
        let key = (!id.is_empty()).then(|| EntryId::imported_as(&import_key(false, id)));
        ((is_dead || waits) && !element.extra.is_retracted).then(|| Self {
            line: element.line,
            person: key.into_iter().chain(source_of(id)).collect(),
            is_dead,
            import: code.into(),
            source: source_of_element(element),
            // A person's own description comes again with them.
            covers_later_entries: is_dead || element.is_note || is_alarming(&text),
            text: Some(text),
            ..who
        })
    }

    /// The entries that these facts are about, with their records.
    pub(super) async fn entries(&self, device: &Device) -> Outcome<Vec<(Entry, RecordView)>> {
        let (now, mut entries) = (device.now(), BTreeMap::new());
        let hits = if self.name.is_empty() {
            Vec::new()
        } else {
            device.agreeing(&self.name, Agreement::Same, Extent::All, Purpose::Showing).await?.hits
        };
        for hit in hits {
            let entry =
                Entry::of_hit(&hit, now).filter(|it| it.could_be(self.ages(), &self.sex, YEARS_OUT_FOR_A_STRANGER));
            entries.extend(entry.zip(hit.summary).map(|it| (it.0.id.clone(), it)));
        }
        let (keys, own): (Vec<_>, Vec<_>) = self.person.iter().cloned().partition(EntryId::is_a_key);
        let imported = if keys.is_empty() { BTreeSet::new() } else { device.links(keys).await?.pairs };
        for id in imported.into_iter().map(|pair| pair.1).chain(own) {
            let Some(view) = device.read(id.record).await? else { continue };
            // Another person's note may name this one as a duplicate.
            let entry = Entry::new(id.clone(), &view, now).filter(|it| it.about.is_none() || self.person.contains(&id));
            entries.extend(entry.map(|entry| (id, (entry, view))));
        }
        Ok(entries.into_values().filter(|(entry, _)| !entry.expired).collect())
    }

    pub(super) fn mark(&self) -> [(&'static str, Value); 3] {
        [(WITHHELD, json!(true)), (ASKED_TO_WITHHOLD, json!(true)), (WITHHELD_AS, json!([self.name]))]
    }

    /// Whether the entry has yet to be marked for this row. An entry is marked only once, so that a lifting stands.
    fn is_a_new_mark(&self, entry: &Entry, view: &RecordView) -> bool {
        self.withholds && !entry.is_withheld() && !view.fields.contains_key(&entry.id.mark(ASKED_TO_WITHHOLD))
    }

    /// The write that gives an entry these facts, unless it has them, and the text that it then waits for.
    fn edit(&self, entry: &Entry, view: &RecordView) -> (Option<Request>, Option<Unread>) {
        let is_new = self.is_a_new_mark(entry, view);
        let (mut set, waiting) = self.unread().marks(&entry.id, Some(view), &Clearing::default());
        set.extend(self.mark().into_iter().filter(|_| is_new).map(|(mark, value)| (entry.id.mark(mark), value)));
        let seen = Some(seen(view, |field| is_new && field.starts_with(&entry.id.mark(WITHHELD))));
        ((!set.is_empty()).then(|| Request::Edit(view.id, Edit { set, seen, ..Edit::default() })), waiting)
    }

    /// Writes these facts on that entry, if it `has_had_the_name` or they prove to be about it.
    pub(super) async fn put_on(&self, device: &Device, id: &EntryId, has_had_the_name: bool) -> Outcome<()> {
        let entries = match has_had_the_name {
            true => {
                let view = device.read(id.record).await?.ok_or_else(Problem::no_answer)?;
                Vec::from_iter(Entry::new(id.clone(), &view, device.now()).map(|entry| (entry, view)))
            }
            false => self.entries(device).await?,
        };
        let edits = entries.iter().filter(|(entry, _)| entry.id == *id).filter_map(|it| self.edit(&it.0, &it.1).0);
        write(device, edits.collect()).await
    }
}

/// A stand-in is refused if it has been erased before, and that is no fault.
async fn write(device: &Device, writes: Vec<Request>) -> Outcome<()> {
    let mut failures = device.write_all(writes).await.into_iter().filter_map(Result::err);
    failures.find(|problem| !problem.is_erased()).map_or(Ok(()), Err)
}

/// Stands for what a PFIF element says, whatever its dates are and whether or not it has an id.
pub fn source_of_element(element: &Element) -> [u32; 2] {
    let said = ["status", "text", "description"].map(|field| element.get(field)).join("\t");
    [digest(element.get("person_record_id")), digest(&said)]
}

fn is_in_this_table(row: &Row) -> bool {
    !matches!(row.flaw(), Some(Flaw::OtherTable { .. }))
}

/// The facts of each row that has any, in case it is left out.
pub fn read(sheet: &Sheet, reader: &Reader, import: &Import) -> Vec<Facts> {
    let facts = |row: Row| {
        let is_dead = match sheet.wants("left") {
            true => stay::read(row, None, import.now).is_ok_and(|stay| stay.is_dead),
            false => people::status(row, import.now) == Ok(Some("dead")),
        };
        let may_be_dead = ["status", "died"].iter().any(|it| stay::may_tell_of_a_death(row.text(it)));
        let (unread, withholds) = (reader.unread(row), rows::is_withheld(row));
        let waits = unread.marks(&RecordId::default().into(), None, &import.clearing).1.is_some();
        let (may_be_dead, is_unread) = (is_dead || may_be_dead, is_dead || may_be_dead || waits);
        (is_unread || withholds).then(|| {
            let text = one_line(&Vec::from_iter(row.cells().map(|it| it.1)).join(", "));
            // A title is nobody, and a list that lacks all its statuses will be imported again whole.
            let is_set_aside =
                row.flaw().is_some_and(Flaw::is_a_doubt) || !(sheet.wants("left") || sheet.has("status"));
            let by_text = stand_ins::key_of_text(row, &unread).filter(|_| !may_be_dead);
            Facts {
                withholds,
                is_dead,
                roster: sheet.wants("left").then(|| comparable(row.text("place"))),
                import: reader.import.clone(),
                source: rows::source(row),
                covers_later_entries: withholds || may_be_dead || !is_set_aside || is_alarming(&text),
                text: is_unread.then_some(text),
                row_keys: [stand_ins::key_of_cells(row)].into_iter().chain(by_text).collect(),
                ..Facts::person(row, import.now)
            }
        })
    };
    let mut all = Vec::from_iter(sheet.rows().filter(is_in_this_table).filter_map(facts));
    let asking = all.iter().enumerate().filter(|(_, it)| it.withholds || it.is_dead);
    let by_name: BTreeMap<_, _> = asking.map(|(at, it)| (comparable(&it.name), at)).collect();
    for other in sheet.rows().take_while(|_| !by_name.is_empty()).map(|row| Facts::person(row, import.now)) {
        if let Some(facts) = by_name.get(&comparable(&other.name)).map(|&at| &mut all[at])
            && facts.ages().is_within(YEARS_OUT_FOR_A_STRANGER, other.ages())
            && (facts.sex == other.sex || facts.sex.is_empty() || other.sex.is_empty())
        {
            facts.namesakes.push(other.line);
        }
    }
    all
}

/// The same for Person Finder's CSV, in which every row that asks for "do not disclose" is left out.
pub fn read_person_finders(sheet: &Sheet) -> Vec<Facts> {
    let facts = |person: Element| Facts { withholds: true, covers_later_entries: true, ..Facts::pfif_person(&person) };
    let asking = sheet.rows().filter(is_in_this_table).filter(|&row| rows::is_withheld(row));
    asking.filter_map(|row| elements(row).into_iter().next()).map(facts).collect()
}

/// Stores the facts of each line that was `left_out`. An entry gets each only once, so importing the file again undoes no
/// lifting and no clearing. If the run `is_dry`, nothing is written.
pub async fn honour(import: &Import, all: &[Facts], left_out: &BTreeSet<u64>, is_dry: bool) -> Outcome<Honoured> {
    let (mut honoured, mut writes, mut names) = (Honoured::default(), Vec::new(), BTreeSet::new());
    for facts in all.iter().filter(|it| left_out.contains(&it.line)) {
        let Facts { line, name, person, withholds, namesakes, .. } = facts;
        // A row must find what an earlier row of its name has written.
        if !names.insert(comparable(name)) || writes.len() >= BATCH {
            write(&import.device, std::mem::take(&mut writes)).await?;
            names = [comparable(name)].into();
        }
        let mut is_here = namesakes.iter().any(|line| !left_out.contains(line));
        let (mut is_protected, mut waits) = (is_here, None);
        for (entry, view) in &facts.entries(&import.device).await? {
            (is_here, is_protected) = (true, is_protected || facts.is_a_new_mark(entry, view) || entry.is_withheld());
            let (edit, waiting) = facts.edit(entry, view);
            waits = waits.or(waiting.map(|unread| (entry.title(), unread)));
            honoured.marked.extend(edit.is_some().then(|| entry.id.clone()));
            writes.extend(edit.filter(|_| !is_dry));
        }
        let is_identified = !name.is_empty() || !person.is_empty();
        if !is_here && is_identified && facts.covers_later_entries {
            let (marks, waiting) = facts.unread().marks(&RecordId::default().into(), None, &Clearing::default());
            (is_protected, waits) = (true, waiting.map(|unread| (name.clone(), unread)));
            writes.extend((!is_dry).then(|| stand_ins::create(facts, marks)));
        }
        honoured.waiting.extend(waits);
        let remark = match is_protected {
            true => say!("exchange.withheld_anyway", name = name),
            false => say!("exchange.not_withheld"),
        };
        honoured.remarks.extend(withholds.then_some((*line, remark)));
    }
    write(&import.device, writes).await?;
    Ok(honoured)
}

impl Honoured {
    pub fn report(self, import: &Import) {
        self.remarks.into_iter().for_each(|(line, remark)| import.remark(line, remark));
        self.waiting.into_iter().for_each(|(name, unread)| import.list_waiting(&name, unread, true));
    }
}
